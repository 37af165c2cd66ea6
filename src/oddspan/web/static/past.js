// What a sensor read before its alarm, from its own history: a week by the hour, and two hours by the round.

import { chart, colour, line, scale, text } from "./canvas.js";
import { byId, fill, h, note } from "./dom.js";
import { inUnits, moment, plural, reading } from "./format.js";
import { lines, timeAxis } from "./trend.js";

const MARGIN = { left: 52, right: 10, top: 20, bottom: 22 };
const WEEK_HOURS = 169;
const WEEK_SHARE = 0.42;

/** The round of the history that the operator has chosen, by sensor. */
const chosen = new Map();

export const pastPath = (name) => `/api/histories?${new URLSearchParams({ name })}`;

/** Each history leaves out what the one before it has. */
const merged = (histories, kind, channel) =>
  histories.toReversed().flatMap((history) => history[kind].filter((each) => each.channel === channel));

/** The trend, with fetched readings in the rounds that saved none. */
export function withPast(trend, histories) {
  if (!trend || !histories?.length) return trend;
  const known = new Map(merged(histories, "readings", trend.channel).map(({ round, value }) => [round, value]));
  const [own, ...others] = trend.series;
  const values = own.values.map((value, at) => value ?? known.get(trend.rounds[at]) ?? null);
  return { ...trend, series: [{ ...own, values }, ...others] };
}

function draw(pen, width, height, { parts, alarm }) {
  const edges = parts.length > 1 ? [0, WEEK_SHARE * width, width] : [0, width];
  const floor = height - MARGIN.bottom;
  parts.forEach(({ title, points, step }, at) => {
    const [left, right] = [edges[at] + MARGIN.left, edges[at + 1] - MARGIN.right];
    const moments = points.map(({ time }) => Date.parse(time));
    const ends = [moments[0], moments.at(-1)];
    const toX = scale(...ends, left, right);
    const breaks = points.map(({ round }, place) => round - points[place - 1]?.round > step);
    const values = points.map(({ value }) => value);
    if (alarm && at === parts.length - 1) line(pen, colour("alarm"), right + 4, MARGIN.top, right + 4, floor, 2);
    lines(pen, moments.map(toX), [values], { title: "", left, right, top: MARGIN.top, floor, breaks });
    text(pen, colour("muted"), title, edges[at], MARGIN.top - 12, "left");
    timeAxis(pen, ends, toX, left, right, floor);
  });
  if (alarm) text(pen, colour("alarm"), "Alarm", width, MARGIN.top - 12, "right");
}

const show = chart(byId("past-chart"), draw);

/** Who or what has asked for a history or a snapshot. */
export const askedBy = ({ alarm, asked, operator, comment }) =>
  alarm
    ? `Asked for by the alarm ${alarm}.`
    : [
        `Asked for at ${moment(asked)}`,
        operator !== "" && [" by ", h("bdi", null, operator)],
        comment === "" ? "." : [": ", h("q", null, comment)],
      ];

function partsOf(histories, { round: last, hour_rounds: hour }, channel, intervalSeconds) {
  const part = (kind, title, hours, step) => {
    const within = merged(histories, kind, channel).filter(({ round }) => round <= last && round > last - hours * hour);
    const points = [...new Map(within.map((each) => [each.round, each])).values()];
    return { title, step, points: points.sort((a, b) => a.round - b.round) };
  };
  // A sensor counts hours by its rounds, and a slow logger's record may stand for more than a round's time.
  const hours = Math.round((hour * intervalSeconds) / 360) / 10;
  const parts = [part("medians", hours === 1 ? "Hourly medians" : `Medians of ${hours} h`, WEEK_HOURS, hour), part("readings", "Every reading", 2, 1)];
  return parts.filter(({ points }) => points.length > 0);
}

/** Of every history that the chart draws on, as a later one does not ask again for what an earlier one lacked. */
const lacksOf = (histories, shown) =>
  histories
    .filter(({ round }) => round <= shown.round && round > shown.round - WEEK_HOURS * shown.hour_rounds)
    .map(({ round, time, lacking }) =>
      lacking.map((each) => note(round < shown.round && `Up to ${moment(time)}: `, `${plural(each.count, "value")} ${each.why}.`)),
    );

/** `histories` is undefined until it has loaded. `newest` is the last saved round. */
export function showPast(place, histories, { newest, intervalSeconds, act, changed }) {
  byId("past").hidden = !(place && histories);
  if (!(place && histories)) return;
  const { name, channel } = place;
  const shown = histories.find(({ round }) => round === chosen.get(name)) ?? histories[0];
  const parts = shown ? partsOf(histories, shown, channel.name, intervalSeconds) : [];
  const choice = byId("past-choice");
  choice.hidden = histories.length < 2;
  fill(choice, histories.map(({ round, time }) => h("option", { value: round }, `Up to ${moment(time)}`)));
  choice.value = shown?.round;
  choice.onchange = () => {
    chosen.set(name, Number(choice.value));
    changed();
  };
  byId("past-fetch").onclick = () => {
    chosen.delete(name);
    act("fetch", name, newest);
  };
  fill(
    byId("past-title"),
    shown?.alarm ? "Before the alarm " : "Its past ",
    h("span", { class: "note" }, `from the sensor’s memory${shown ? inUnits(channel) : ""}`),
  );
  const points = parts.flatMap((each) => each.points);
  const course = ({ title, points: own }) =>
    `${title}: ${reading(own[0].value, channel)} → ${reading(own.at(-1).value, channel)}. `;
  fill(
    byId("past-notes"),
    shown && note(parts.map(course), askedBy(shown)),
    points.some(({ revision }) => revision !== points[0].revision) &&
      note("The site was revised in this span. Each value is under the baseline of its own round."),
    shown && lacksOf(histories, shown),
  );
  byId("past-chart").hidden = parts.length === 0;
  if (parts.length > 0) show({ parts, alarm: shown.alarm && points.at(-1).round === shown.round });
}
