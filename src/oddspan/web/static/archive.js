// A sensor's whole past from the archive, beside its neighbours' and its temperature.

import { chart, scale } from "./canvas.js";
import { byId, fill, h, note } from "./dom.js";
import { count, day, plural } from "./format.js";
import { lines, timeAxis } from "./trend.js";

const MARGIN = { left: 52, right: 10, top: 20, bottom: 22, between: 10 };
const BLOCK_MS = 4 * 3_600_000;
const REFRESH_MS = 600_000;
// The most weeks for which each interval serves, its length, and its words.
const INTERVALS = [
  { weeks: 5, name: "4h", ms: BLOCK_MS, words: "each four hours" },
  { weeks: 260, name: "1d", ms: 6 * BLOCK_MS, words: "each day" },
  { weeks: Infinity, name: "1w", ms: 42 * BLOCK_MS, words: "each week" },
];
const GAPS = {
  no_reading: "without a reading",
  restarted: "after a restart",
  no_clock: "without the mesh’s time",
  revised: "around a revision",
  no_room: "whose readings were not all kept",
};

const path = (names, ...more) => `/api/archive?${new URLSearchParams([...names.map((name) => ["sensor", name]), more])}`;

function gapWords(gaps) {
  const counts = new Map();
  for (const { reason } of gaps) counts.set(reason, (counts.get(reason) ?? 0) + 1);
  const reasons = [...counts].map(([reason, blocks]) => `${count(blocks)} ${GAPS[reason] ?? reason}`);
  return `${plural(gaps.length, "block")} of four hours ${gaps.length === 1 ? "has" : "have"} no median: ${reasons.join(", ")}.`;
}

/** From one point to the next, so that neither creep nor a step bends it. */
function perKelvin(rows) {
  const known = rows.filter((row) => row?.temperature != null);
  const steps = known.slice(1).map((row, at) => [row.value - known[at].value, row.temperature - known[at].temperature]);
  const sum = (term) => steps.reduce((total, step) => total + term(...step), 0);
  return sum((value, kelvin) => value * kelvin) / sum((_, kelvin) => kelvin * kelvin) || 0;
}

function changesLessHeat(rows) {
  const slope = perKelvin(rows);
  const rest = rows.map((row) => (row && (row.temperature !== null || !slope) ? row.value - slope * row.temperature : null));
  const firsts = rest.filter((value) => value !== null).slice(0, 7).sort((a, b) => a - b);
  return rest.map((value) => (value === null ? null : value - firsts[firsts.length >> 1]));
}

function draw(pen, width, height, { moments, stepMs, panels }) {
  const [left, right, floor] = [MARGIN.left, width - MARGIN.right, height - MARGIN.bottom];
  const ends = [moments[0], moments.at(-1)];
  const toX = scale(...ends, left, right);
  const breaks = moments.map((time, at) => time - moments[at - 1] > stepMs);
  const tall = (floor + MARGIN.between) / panels.length;
  panels.forEach(([title, columns], at) => {
    const box = { left, right, top: at * tall + MARGIN.top, floor: (at + 1) * tall - MARGIN.between };
    lines(pen, moments.map(toX), columns, { title, ...box, breaks });
  });
  timeAxis(pen, ends, toX, left, right, floor);
}

const show = chart(byId("archive-chart"), draw);

let drawn = {};

function showRows(rows, gaps, names, { unit }, interval) {
  const times = [...new Set(rows.map(({ time }) => time))];
  const series = names.map((name) => {
    const own = new Map(rows.filter(({ sensor }) => sensor === name).map((row) => [row.time, row]));
    return times.map((time) => own.get(time));
  });
  const column = (own, field) => own.map((row) => row?.[field] ?? null);
  const [celsius, inUnit] = [column(series[0], "temperature"), unit && `, in ${unit}`];
  const isWarm = celsius.some((each) => each !== null);
  const panels = [
    [`Change${isWarm ? " that the temperature does not explain" : ""}${inUnit}`, series.map(changesLessHeat)],
    [`Its raw value${inUnit}`, [column(series[0], "value")]],
    isWarm && ["Its temperature, in °C", [celsius]],
  ];
  show({ moments: times.map(Date.parse), stepMs: interval.ms, panels: panels.filter(Boolean) });
  const entry = (name, at) => h("li", null, h("span", { class: `stroke dash-${at}`, "aria-hidden": "true" }), h("bdi", null, name));
  fill(
    byId("archive-notes"),
    h("ul", { class: "legend" }, names.map(entry)),
    note(`Medians of ${interval.words}, from ${day(times[0])} to ${day(times.at(-1))}.`),
    gaps?.length > 0 && note(gapWords(gaps)),
  );
}

/** `trend` names the neighbours. Years take a while to read, so they are asked for only when they may have grown. */
export function showArchive(place, trend, { want, newest, notes }) {
  const isEmpty = !place || drawn.name !== place.name;
  const version = isEmpty ? notes : `${Math.floor(Date.parse(newest?.time) / BLOCK_MS)} ${Math.floor(Date.now() / REFRESH_MS)}`;
  const weeks = place && want("the sensor’s archive", path([place.name], "interval", "1w"), version).value;
  const names = trend?.series.map((each) => each.place.name);
  const interval = weeks?.length > 0 && INTERVALS.find((each) => weeks.length <= each.weeks);
  const rows = interval && names && want("its neighbours’ archive", path(names, "interval", interval.name), version).value;
  const gaps = interval && want("the sensor’s gaps", path([place.name], "form", "gaps"), version).value;
  byId("archive").hidden = isEmpty && !rows;
  if (!rows?.length || (rows === drawn.rows && gaps === drawn.gaps)) return;
  drawn = { name: place.name, rows, gaps };
  showRows(rows, gaps, names, place.channel, interval);
}
