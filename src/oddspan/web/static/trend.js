// A sensor's value and distance over time, beside its neighbours', and the button that pins it.

import { amend, roundLink, sensorLink } from "./address.js";
import { axis, chart, colour, line, scale, text, ticks } from "./canvas.js";
import { byId, fill, h, note } from "./dom.js";
import { clock, count, day, inUnits, moment, number, reading } from "./format.js";

const MARGIN = { left: 52, right: 10, top: 20, bottom: 22, between: 30 };
const VALUE_SHARE = 0.6;
const HOURS = { "2h": 2, day: 24, week: 168, month: 720, all: Infinity };
const TICK_MINUTES = [1, 2, 5, 10, 15, 30, 60, 120, 180, 360, 720, 1440];
// The same as `.stroke` in theme.css.
const DASHES = [[], [], [6, 3], [2, 2], [8, 3, 2, 3], [12, 4], [1, 4], [4, 6]];
const NO_TWIN = "none";

/** The sensors that were pinned when the page last looked. */
let pinsSeen;

/**
 * The names of the other pinned sensors of its channel, the nearest first, and the one that is drawn. One that
 * the address names is drawn even if it has been unpinned since, unless it was chosen for another channel.
 */
export function twins({ name, position, channel }, watched, { beside }, roster) {
  const away = ({ place }) => Math.hypot(...place.position.map((metres, axis) => metres - position[axis]));
  const names = (watched ?? [])
    .filter((each) => each.pin && each.channel === channel.name && each.place.name !== name)
    .sort((a, b) => away(a) - away(b))
    .map(({ place }) => place.name);
  // Choosing no twin says nothing of one that is pinned later.
  const newcomer = pinsSeen && names.find((each) => !pinsSeen.has(each));
  if (watched) pinsSeen = new Set(watched.filter(({ pin }) => pin).map(({ place }) => place.name));
  if (beside === NO_TWIN && newcomer) amend({ beside: newcomer });
  if (names.includes(beside)) return { names, drawn: beside };
  const named = roster.find(beside);
  if (beside === null || beside === name || (named && named.channel.name !== channel.name))
    return { names, drawn: names[0] };
  return named ? { names: [...names, beside], drawn: beside } : { names };
}

/** `last` is the round that is held, if any. */
export function trendPath(name, beside, { span, round: last }) {
  const seconds = Math.min(Number.MAX_SAFE_INTEGER, (HOURS[span] ?? 2) * 3600);
  const query = { name, seconds, ...(last !== null && { last }), ...(beside && { beside }) };
  return `/api/sensor/trend?${new URLSearchParams(query)}`;
}

/** A long trend is a sample of rounds. This adds the readings that raised the sensor's alarms. */
export function withRises(trend, name, alarms = []) {
  if (!trend) return trend;
  const rises = alarms.flatMap(({ raised_round: round, raised: time, reading, settings, escalated, beyond }) => [
    { round, time, reading, settings },
    escalated,
    beyond && { ...beyond, reading: beyond.furthest, settings },
  ]);
  const drawn = structuredClone(trend);
  for (const { round, time, reading: own, settings } of rises.filter((each) => each?.reading?.sensor === name)) {
    const at = drawn.rounds.findIndex((each) => each >= round);
    if (at < 1 || drawn.rounds[at] === round || time > drawn.times[at] || time < drawn.times[at - 1]) continue;
    if (settings.name !== trend.channel || settings.threshold !== drawn.thresholds[at]) continue;
    const add = (column, value) => column.splice(at, 0, value);
    add(drawn.rounds, round);
    add(drawn.times, time);
    add(drawn.thresholds, settings.threshold);
    drawn.series.forEach(({ values, distances }, place) => {
      add(values, place ? undefined : own.value);
      add(distances, place ? undefined : (own.distance ?? undefined));
    });
  }
  return drawn;
}

export function timeAxis(pen, [first, last], toX, left, right, y) {
  const most = Math.max(1, (right - left) / 90);
  const step = TICK_MINUTES.map((each) => each * 60_000).find((each) => (last - first) / each <= most);
  const [unit, many] = step ? [step, Infinity] : [86_400_000, most];
  const [low, high] = [Math.ceil(first / unit), Math.floor(last / unit)];
  const marks = low > high ? [] : ticks(low, high, Math.min(many, high - low)).map((each) => each * unit);
  const label = (time) => (time % 86_400_000 ? clock(time).slice(0, 5) : day(time));
  axis(pen, marks, toX, label, left, right, y);
}

/** A reading with none beside it is a dot, as it would make no line. None leads to a point that `breaks` marks. */
function stroke(pen, xs, ys, place, breaks, isTwin) {
  pen.strokeStyle = pen.fillStyle = colour(isTwin ? "absent" : place ? "refined" : "ink");
  pen.lineWidth = place && !isTwin ? 1.25 : 2;
  pen.setLineDash(isTwin ? [] : DASHES[place]);
  pen.beginPath();
  ys.forEach((y, at) => {
    if (y === null) return;
    if (ys[at - 1] != null && !breaks[at]) return pen.lineTo(xs[at], y);
    pen.moveTo(xs[at], y);
    if (ys[at + 1] == null || breaks[at + 1]) pen.fillRect(xs[at] - 1.5, y - 1.5, 3, 3);
  });
  pen.stroke();
  pen.setLineDash([]);
}

/** Returns the map to heights. `also` are values that the scale must hold. A line passes over an undefined one. */
export function lines(pen, xs, columns, { title, left, right, top, floor, breaks, twin, also = [] }) {
  const known = [...columns.flat(), ...also].filter((value) => value != null);
  const [low, high] = [Math.min(...known), Math.max(...known)];
  const toY = scale(low, high, floor - 3, top + 3);
  text(pen, colour("muted"), title, 0, top - 12, "left");
  for (const value of ticks(low, high, (floor - top) / 22)) {
    line(pen, colour("grid"), left, toY(value), right, toY(value));
    text(pen, colour("muted"), number(value), left - 6, toY(value), "right");
  }
  for (const [place, column] of [...columns.entries()].reverse()) {
    const own = (all) => all.filter((_, at) => column[at] !== undefined);
    const ys = own(column).map((value) => (value === null ? null : toY(value)));
    stroke(pen, own(xs), ys, place, own(breaks), place === twin);
  }
  return toY;
}

/** Neighbours may read at very different levels, which would flatten every line. */
function changes(values) {
  const first = values.find((value) => value != null);
  return values.map((value) => (value == null ? value : value - first));
}

function draw(pen, width, height, { series, rounds, times, thresholds, after_standstill, channel, asChange, twin }) {
  const [left, right, floor] = [MARGIN.left, width - MARGIN.right, height - MARGIN.bottom];
  const moments = times.map(Date.parse);
  const breaks = rounds.map((round) => after_standstill.includes(round));
  const ends = [moments[0], moments.at(-1)];
  const toX = scale(...ends, left, right);
  const [xs, middle] = [moments.map(toX), floor * VALUE_SHARE];
  const [values, distances] = ["values", "distances"].map((name) => series.map((each) => each[name]));
  const title = `${asChange ? "Change since each one’s first value" : "Value"}${inUnits(channel)}`;
  lines(pen, xs, asChange ? values.map(changes) : values, { title, left, right, top: MARGIN.top, floor: middle, breaks, twin });
  const lower = { title: "Distance, where it is known", left, right, top: middle + MARGIN.between, floor, breaks, twin };
  const toY = lines(pen, xs, distances, { ...lower, also: [0, ...thresholds] });
  // Each d reaches from the first point that was judged by it up to the next change.
  const steps = [...thresholds.keys()].filter((at) => thresholds[at] !== thresholds[at - 1]);
  steps.forEach((at, step) => {
    const [d, from, to] = [thresholds[at], at ? xs[at] : left, xs[steps[step + 1]] ?? right];
    if (d !== null) line(pen, colour("warning"), from, toY(d), to, toY(d));
  });
  if (thresholds.at(-1) !== null) text(pen, colour("strong"), "d", right + 2, toY(thresholds.at(-1)), "left");
  timeAxis(pen, ends, toX, left, right, floor);
}

const show = chart(byId("trend-chart"), draw);

/** Each series in words: its first and last value in the span. An old last value has its time. */
function entry({ place, values }, at, channel, times, twin) {
  const known = values.filter((value) => value != null).map((value) => reading(value, channel));
  const course = known.length > 1 ? `${known[0]} → ${known.at(-1)}` : (known[0] ?? "no values");
  const last = values.findLastIndex((value) => value != null);
  const age = last >= 0 && last < values.length - 1 && ` as of ${moment(times[last])}`;
  const name = at ? sensorLink(place.name, "trend") : h("strong", { class: "name" }, place.name);
  return h("li", null, h("span", { class: at === twin ? "stroke twin" : `stroke dash-${at}`, "aria-hidden": "true" }), name, " ", course, age);
}

/** Why a sensor is on the watch list. */
export const whyWatched = ({ why, pin }) =>
  pin
    ? [
        `Pinned at ${moment(pin.time)}`,
        pin.operator !== "" && [" by ", h("bdi", null, pin.operator)],
        pin.comment !== "" && [": ", h("q", null, pin.comment)],
      ]
    : { alarm: "In alarm", neighbour: "Near a sensor that is pinned or in alarm", witness: "Shows what heat does to a channel with an alarm" }[why];

export function pinButton(name, pinned, act, key = "") {
  const [verb, word] = pinned ? ["unpin", "Unpin"] : ["pin", "Pin"];
  const attributes = { "data-key": `pin ${key} ${name}`, "aria-label": `${word} ${name}` };
  return h("button", { ...attributes, onclick: () => act(verb, name) }, word);
}

function inSnapshots({ rounds }, snapshots = []) {
  const within = snapshots.find(({ round }) => rounds[0] <= round && round <= rounds.at(-1));
  return within && [" See the snapshot of ", roundLink(within.round, `round ${within.round}`, "trend"), "."];
}

/** `trend` and `watched` are undefined until they have loaded. */
export function showTrend(place, { trend, snapshots, watched, pinned, chosen: { span, plot, round }, act }) {
  byId("trend").hidden = !place;
  if (!place) return;
  const own = watched?.find((each) => each.place.name === place.name);
  byId("trend-span").value = Object.hasOwn(HOURS, span) ? span : "2h";
  byId("trend-change").checked = plot === "change";
  byId("trend-twins").hidden = pinned.names.length === 0;
  fill(byId("trend-beside"), [...pinned.names, NO_TWIN].map((name) => h("option", { value: name }, name)));
  byId("trend-beside").value = pinned.drawn ?? NO_TWIN;
  fill(byId("trend-pin"), watched && pinButton(place.name, own?.why === "pinned", act));
  const unwatched = "Not watched, so it has values only from rounds in which they came anyway.";
  const drawn = trend?.series.some(({ values }) => values.some((value) => value != null));
  const twin = trend?.series.findIndex((each) => each.place.name === pinned.drawn);
  fill(
    byId("trend-notes"),
    drawn &&
      h(
        "ul",
        { class: "legend" },
        trend.series.map((each, at) => entry(each, at, place.channel, trend.times, twin)),
      ),
    !drawn && note(trend ? ["No round in this span has saved its value.", inSnapshots(trend, snapshots)] : "Loading."),
    watched && note(round !== null && "Now, not in the round shown: ", own ? ["Watched in every round. ", whyWatched(own)] : unwatched),
    drawn && trend.step > 1 && note(`One round in ${count(trend.step)} is drawn, and each reading that raised an alarm.`),
  );
  byId("trend-chart").hidden = !drawn;
  if (drawn) show({ ...trend, channel: place.channel, asChange: plot === "change", twin });
}

export function watchTrendControls() {
  byId("trend-beside").addEventListener("change", ({ target }) => amend({ beside: target.value }));
  byId("trend-change").addEventListener("change", ({ target }) =>
    amend({ plot: target.checked ? "change" : null }),
  );
  byId("trend-span").addEventListener("change", ({ target }) =>
    amend({ span: target.value === "2h" ? null : target.value }),
  );
}
