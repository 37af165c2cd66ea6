// Snapshots: taking one, its progress, and its readings drawn on the structure.

import { go, roundLink, sensorLink } from "./address.js";
import { axis, chart, colour, line, scale, stamp, text, ticks } from "./canvas.js";
import { byId, fill, h, note, symbol } from "./dom.js";
import { chooseView, nearest } from "./elevation.js";
import { revealSensor } from "./find.js";
import { count, measure, moment, number, plural } from "./format.js";
import { askedBy } from "./past.js";
import { Roster } from "./roster.js";

const MARGIN = { left: 50, right: 14, top: 38, bottom: 34 };
const KEY_PX = 120;
const SHADES = 8;
const MOST_NAMES = 5;
// The colours end here, or one broken gauge would leave all others grey.
const COLOURED_SHARE = 0.99;
const EXPORT_PATIENCE_MS = 60_000;

/** What the operator has chosen, by the id of its control. */
const chosen = new Map();
let [drawn, spots, lastHeld] = [[], undefined, null];

/** The middle of the values, and how far from it the colours end. */
function spread(dots) {
  const at = (values, share) => Float64Array.from(values).sort()[Math.ceil(share * (values.length - 1))] ?? 0;
  const values = dots.map(({ value }) => value);
  const middle = at(values, 0.5);
  const gaps = values.map((value) => Math.abs(value - middle));
  return { middle, reach: at(gaps, COLOURED_SHARE) || at(gaps, 1) };
}

function shades() {
  const [low, middle, high] = ["absent", "pruned", "alarm"].map(colour);
  return Array.from({ length: 2 * SHADES + 1 }, (_, at) => {
    const level = (hex, part) => parseInt(hex.slice(part, part + 2), 16);
    const [end, share] = [at < SHADES ? low : high, Math.abs(at / SHADES - 1)];
    return `rgb(${[1, 3, 5].map((part) => level(middle, part) * (1 - share) + level(end, part) * share)})`;
  });
}

function draw(pen, width, height, { roster, channel, dots, lacking, middle, reach }) {
  const { along, up } = chooseView(roster.places, roster.site.gateways);
  const [left, right, floor] = [MARGIN.left, width - MARGIN.right, height - MARGIN.bottom];
  const [toX, toY] = [scale(along.low, along.high, left, right), scale(up.low, up.high, floor, MARGIN.top)];
  const metres = (value) => `${number(value)} m`;
  for (const level of ticks(up.low, up.high, (floor - MARGIN.top) / 30)) {
    line(pen, colour("grid"), left, toY(level), right, toY(level));
    text(pen, colour("muted"), metres(level), left - 8, toY(level), "right");
  }
  axis(pen, ticks(along.low, along.high, (right - left) / 70), toX, metres, left, right, floor + 10);

  const places = [...dots, ...lacking];
  const [xs, ys] = [places.map((each) => toX(each.position[along.axis])), places.map((each) => toY(each.position[up.axis]))];
  spots = { places, xs, ys };
  const [inks, gap, least] = [shades(), stamp(pen, "silent"), dots.length > width ? 2 : 5];
  places.forEach(({ value }, at) => {
    if (value === null) return gap(xs[at], ys[at]);
    const share = reach ? (value - middle) / reach : 0;
    const size = least + 2 * Math.min(3, Math.abs(share));
    pen.fillStyle = inks[SHADES + Math.round(SHADES * Math.max(-1, Math.min(1, share)))];
    pen.fillRect(xs[at] - size / 2, ys[at] - size / 2, size, size);
  });
  if (dots.length === 0) return;
  const ends = [`≤ ${measure(middle - reach, channel)}`, `≥ ${measure(middle + reach, channel)}`];
  const [before, after] = ends.map((words) => pen.measureText(words).width + 6);
  const key = Math.max(inks.length, Math.min(KEY_PX, width - before - after));
  const start = (width - key + before - after) / 2;
  inks.forEach((ink, at) => {
    pen.fillStyle = ink;
    pen.fillRect(start + (at * key) / inks.length, 6, key / inks.length + 1, 10);
  });
  text(pen, colour("muted"), ends[0], start - 6, 12, "right");
  text(pen, colour("muted"), ends[1], start + key + 6, 12, "left");
}

const show = chart(byId("snapshot-map"), draw);

/** Fills a list of [value, words], and returns the value that is chosen in it. */
function choose(id, options, changed, usual = options[0]?.[0]) {
  const select = byId(id);
  fill(select, options.map(([value, words]) => h("option", { value }, words)));
  select.hidden = options.length < 2;
  select.onchange = () => {
    chosen.set(id, select.value);
    changed();
  };
  const [value] = options.find(([each]) => String(each) === chosen.get(id)) ?? [usual];
  select.value = value;
  return value;
}

const names = (sensors, all, key) => [
  sensors.slice(0, MOST_NAMES).map((name, at) => [at > 0 && ", ", sensorLink(name, key)]),
  all > MOST_NAMES && ", …",
];

function showMap(snapshot, earlier, roster, channel) {
  if ([snapshot, earlier, roster, channel].every((each, at) => each === drawn[at])) return;
  drawn = [snapshot, earlier, roster, channel];
  const byName = ({ readings }) => new Map(readings.filter((each) => each.channel === channel.name).map((each) => [each.sensor, each]));
  const [now, before] = [byName(snapshot), earlier && byName(earlier)];
  const places = roster.places.flatMap((place) => {
    const [own, base] = [now.get(place.name), before ? before.get(place.name)?.value : 0];
    if (!own || own.reason === "pending") return [];
    return [{ ...place, channel, value: own.value === null || base == null ? null : own.value - base }];
  });
  const { dots = [], lacking = [] } = Object.groupBy(places, ({ value }) => (value === null ? "lacking" : "dots"));
  const { middle, reach } = spread(dots);
  dots.sort((a, b) => Math.abs(a.value - middle) - Math.abs(b.value - middle));
  show({ roster, channel, dots, lacking, middle, reach });
  const furthest = dots.slice(-MOST_NAMES).reverse();
  fill(
    byId("snapshot-furthest"),
    dots.length > 0 && [
      `Furthest from the median of ${measure(middle, channel)}: `,
      furthest.map(({ name, value }, at) => [at > 0 && ", ", sensorLink(name, "furthest"), ` ${measure(value, channel)}`]),
    ],
    earlier && earlier.revision !== snapshot.revision && ". The site was revised between the two, so a change may be a new baseline.",
  );
}

/** `held` is the round that the page holds, if any. */
function showCounts(snapshot, held, stale) {
  const { round, time, state, sensors, values, recovered, lacking, readings } = snapshot;
  const pending = lacking.find(({ reason }) => reason === "pending")?.count ?? 0;
  Object.assign(byId("snapshot-progress"), { hidden: state !== "fetching", max: sensors, value: sensors - pending });
  const lack = ({ reason, count: many, why }) => {
    if (reason === "pending") return note(`${plural(many, "reading")} ${stale ? "still to come, and none can while no rounds are made" : why}.`);
    const own = readings.filter((each) => each.reason === reason).map(({ sensor }) => sensor);
    return note(symbol("silent"), `${plural(many, "reading")} ${why} (`, names(own, many, reason), ").");
  };
  fill(
    byId("snapshot-notes"),
    h(
      "p",
      null,
      h("strong", null, `${count(values)} of ${count(sensors)} readings`),
      [" of ", roundLink(round, `round ${round}`, "snapshot"), `, ${moment(time)}. `],
      h("span", { class: "note" }, askedBy(snapshot)),
    ),
    held !== null && held !== round && note(h("strong", null, `This is not round ${held}, which the page shows.`)),
    recovered > 0 && note(`${count(recovered)} recovered from sensors that were unreached in that round.`),
    lacking.map(lack),
  );
}

async function download(stations, round) {
  byId("snapshot-error").textContent = "";
  try {
    const answer = await stations.open(`/api/snapshots/${round}/csv`, AbortSignal.timeout(EXPORT_PATIENCE_MS));
    const href = URL.createObjectURL(await answer.blob());
    h("a", { href, download: `snapshot-${round}.csv` }).click();
    URL.revokeObjectURL(href);
  } catch (error) {
    byId("snapshot-error").textContent = `Not exported: ${error.message}`;
  }
}

export function watchSnapshots() {
  const canvas = byId("snapshot-map");
  const under = ({ offsetX, offsetY }) => spots && nearest([spots], offsetX, offsetY);
  canvas.addEventListener("pointermove", (event) => {
    const { name, value, channel } = under(event) ?? {};
    canvas.title = name ? `${name}: ${value === null ? "no value" : measure(value, channel)}` : "";
  });
  canvas.addEventListener("click", (event) => {
    const place = under(event);
    if (!place) return;
    go({ sensor: place.name });
    revealSensor();
  });
}

/** Its readings are loaded again only when its counts have changed. */
function wantSnapshot(want, what, round, version) {
  const counts = want(`${what}’s progress`, `/api/snapshots/${round}?readings=false`, version).value;
  return counts && want(what, `/api/snapshots/${round}`, JSON.stringify(counts)).value;
}

/** A snapshot is drawn under its own revision, which need not be the page's. */
function wantRoster(want, revision, known) {
  const held = [known, drawn[2]].find((each) => each?.site.revision === revision);
  if (held) return held;
  const site = want("the snapshot’s site", `/api/site?revision=${revision}`).value;
  const layout = want("the snapshot’s layout", `/api/layout?revision=${revision}`).value;
  return site && layout && new Roster(site, layout);
}

/** `round`, `selected` and `roster` are what the page shows. */
export function showSnapshots({ listed = [], round, held, selected, alarms, stale, roster: known, stations, want, version, act, changed }) {
  // A choice is for the round at which it was made.
  if (held !== lastHeld) chosen.clear();
  lastHeld = held;
  const option = (each) => [each.round, `Round ${each.round}, ${moment(each.time)}`];
  const usual = (listed.find((each) => each.round === round) ?? listed[0])?.round;
  const shown = choose("snapshot-choice", listed.map(option), changed, usual);
  const others = listed.filter((each) => each.round < shown).map((each) => [each.round, `Change since round ${each.round}`]);
  const since = choose("snapshot-since", [["", "Values"], ...others], changed);
  const snapshot = shown !== undefined && wantSnapshot(want, "the snapshot", shown, version);
  const earlier = since === "" ? null : wantSnapshot(want, "the earlier snapshot", since, version);
  const roster = snapshot && wantRoster(want, snapshot.revision, known);
  const channels = roster ? roster.site.channels : [];
  const likely = [alarms?.alarms.find(({ id }) => id === snapshot?.alarm)?.channel, roster && roster.find(selected)?.channel.name, channels[0]?.name];
  const meant = likely.find((name) => channels.some((each) => each.name === name));
  const name = choose("snapshot-channel", channels.map((each) => [each.name, each.name]), changed, meant);

  byId("snapshot-take").disabled = round === undefined;
  byId("snapshot-take").onclick = () => {
    chosen.set("snapshot-choice", String(round));
    act("snapshot", round, selected);
  };
  Object.assign(byId("snapshot-export"), { hidden: !snapshot, onclick: () => download(stations, shown) });
  byId("snapshot-content").hidden = !roster || earlier === undefined;
  if (!roster || earlier === undefined) return;
  showCounts(snapshot, held, stale);
  showMap(snapshot, earlier, roster, channels.find((each) => each.name === name));
}
