// The values by which an operator decides on a reset: in an alarm's row, and as a table to choose from.
//
// The page never calls a sensor sound. It marks those whose values show that they are not, and those are reset
// only if they are chosen one by one.

import { byId, fill, h, note, pages, row, table, toFirstPage } from "./dom.js";
import { count, measure, moment, number, plural } from "./format.js";
import { alarmTitle } from "./wording.js";

const MOST_RESET = 10_000;
const PAGE_ALARMS = 1000;
const VALUES = ["Before", "Raised at", "Latest", "Moved since raised"];

/** How far the sensor's own reading has moved since a sample. A new zero is no move, and a new slope hides it. */
function moved({ values }, since = "raised") {
  const [then, latest] = [values?.[since], values?.latest];
  if (!then || latest.time === then.time || latest.settings.unit !== then.settings.unit) return null;
  if (latest.per_kelvin !== then.per_kelvin) return null;
  return latest.value + latest.zero - (then.value + then.zero);
}

const isWithin = (value, { limits, resolution }) =>
  Object.entries(limits).every(([name, at]) => (name.startsWith("low") ? at - value : value - at) < resolution / 2);

/**
 * Why it is not known to be back, if so. Back is within a threshold of its reading before the alarm or, without that,
 * a threshold or more from the one that raised it. For a limit alarm, it is within the limits that it passed.
 */
function markOfValues(alarm) {
  const { before, raised, latest } = alarm.values ?? {};
  const d = latest?.settings.threshold ?? alarm.settings?.threshold;
  const [then, isLimit] = [before ?? raised, alarm.kind === "limit"];
  if (!(d || isLimit) || !then || latest.time === then.time || alarm.disproved) return null;
  const isBack = (by) =>
    by !== null && (isLimit ? isWithin(then.value + by, then.settings) : Math.abs(by) < d === Boolean(before));
  if (isBack(moved(alarm, before ? "before" : "raised"))) return null;
  return latest.settings.unit !== then.settings.unit || isBack(latest.value - then.value)
    ? "Its baseline or unit has changed, which can hide damage"
    : "Its value has not come back";
}

/** A limit alarm has only its furthest sensor's values, which cannot show what a revision hides of the others. */
const hasUnseen = ({ kind, sensors }) => kind === "limit" && sensors.count > 1;

function markOfUnseen({ sensors, raised_round: raised, values }, revisions) {
  const isOwn = ([low, high]) => !sensors.exact || sensors.ranges.some(([start, stop]) => start < high && low < stop);
  const then = revisions.findLast(({ round }) => round !== null && round <= raised) ?? revisions[0];
  if (revisions.some(({ revision, rebased }) => revision > then.revision && rebased?.some(isOwn)))
    return "One of its sensors has a new baseline, which can hide damage";
  const now = values?.latest.settings;
  const limits = then.channels.find(({ name }) => name === now?.name)?.limits ?? {};
  return Object.entries(limits).some(([name, at]) => now.limits[name] !== at) && "Its limits have changed, which can hide damage";
}

async function withUnseen(stations, { alarms, seen }) {
  const revisions = alarms.some(hasUnseen) && (await stations.ask("/api/revisions"));
  return { alarms: alarms.map((alarm) => ({ ...alarm, unseen: hasUnseen(alarm) && markOfUnseen(alarm, revisions) })), seen };
}

const markOf = (alarm) => markOfValues(alarm) || alarm.unseen;

const unmarked = (alarms) => alarms.filter((alarm) => !markOf(alarm));

function movedWords(alarm) {
  const by = moved(alarm);
  return by === null ? "–" : `${by > 0 ? "+" : ""}${measure(by, alarm.values.latest.settings)}`;
}

const otherBaseline = (sample, { raised }) =>
  ["zero", "per_kelvin"]
    .filter((term) => sample[term] !== raised[term])
    .map((term) => h("strong", null, ` with ${term} ${number(sample[term])}, not ${number(raised[term])}`));

/** `which` is "before", "raised" or "latest". */
export function sampleWords({ values }, which) {
  const sample = values?.[which];
  return sample && [measure(sample.value, sample.settings), ...otherBaseline(sample, values)];
}

function sampleCell(alarm, which, round) {
  const sample = alarm.values?.[which];
  if (!sample) return h("span", { class: "note" }, "not saved");
  const old = which === "latest" && sample.round < round && h("strong", null, `${plural(round - sample.round, "round")} old`);
  return [sampleWords(alarm, which), h("time", null, moment(sample.time).replace(" UTC", "")), old];
}

/** Every alarm that can be reset, as far as one request can reset them, and where the first page was read. */
async function allResettable(stations) {
  const alarms = [];
  for (let seen; ; ) {
    const query = new URLSearchParams({ resettable: true, limit: PAGE_ALARMS, after: alarms.at(-1)?.id ?? "" });
    const page = await stations.ask(`/api/alarms?${query}`);
    seen ??= { round: page.round, notes: page.notes };
    alarms.push(...page.alarms);
    if (page.alarms.length < PAGE_ALARMS || alarms.length >= MOST_RESET) return { alarms, seen };
  }
}

/** The table in the dialog. It does not follow later rounds, so a reset is of exactly what was seen. */
export class Review {
  #alarms = [];
  #seen;
  #chosen = new Set();
  #trouble = "Loading.";
  #isOpen = true;
  #changed;

  /** Of one alarm as it was `seen` in a list or, without one, of all that can be reset. */
  constructor(stations, changed, alarms, seen) {
    this.#changed = changed;
    toFirstPage("review");
    this.#show();
    const given = alarms && { alarms, seen: { round: seen.round, notes: seen.notes } };
    const load = async () => withUnseen(stations, given || (await allResettable(stations)));
    if (alarms && !alarms.some(hasUnseen)) this.#take(given);
    else load().then(this.#take.bind(this), this.#fail.bind(this));
  }

  get fields() {
    return { alarms: [...this.#chosen], ...this.#seen, partial: this.#chosen.size > 1 };
  }

  titleOf(id) {
    return alarmTitle(this.#alarms.find((alarm) => alarm.id === id));
  }

  close() {
    this.#isOpen = false;
    fill(byId("note-review"));
  }

  #take({ alarms, seen }) {
    const size = (alarm) => Math.abs(moved(alarm) ?? 0) / (alarm.values?.latest.settings.threshold || 1);
    this.#alarms = alarms.toSorted((a, b) => !markOf(a) - !markOf(b) || size(b) - size(a));
    this.#seen = seen;
    this.#trouble = alarms.length === 0 && "No alarm can be reset now.";
    this.#choose(unmarked(alarms), alarms.length === 1);
  }

  #fail({ message }) {
    this.#trouble = `The alarms could not be loaded: ${message}`;
    this.#show();
  }

  #choose(alarms, chosen) {
    for (const { id } of alarms) this.#chosen[chosen ? "add" : "delete"](id);
    this.#show();
    this.#changed();
  }

  #line(alarm) {
    const box = h("input", {
      type: "checkbox",
      checked: this.#chosen.has(alarm.id),
      "data-key": `choose ${alarm.id}`,
      onchange: ({ target }) => this.#choose([alarm], target.checked),
    });
    const shown = alarm.beyond?.furthest && `; the values are those of ${alarm.beyond.furthest.sensor}`;
    const samples = ["before", "raised", "latest"].map((which) => sampleCell(alarm, which, this.#seen.round));
    const mark = markOf(alarm) && h("strong", { class: "not-back" }, markOf(alarm));
    const line = row([[h("label", null, box, alarmTitle(alarm), shown), mark], ...samples, movedWords(alarm)]);
    VALUES.forEach((label, at) => (line.cells[at + 1].dataset.label = label));
    return line;
  }

  #show() {
    if (!this.#isOpen) return;
    if (this.#trouble) return fill(byId("note-review"), note(this.#trouble));
    const all = this.#alarms;
    const [shown, turner] = pages("review", all, () => this.#show());
    const button = (words, alarms, chosen) =>
      h("button", { type: "button", "data-key": words, onclick: () => this.#choose(alarms, chosen) }, words);
    const marked = all.length - unmarked(all).length;
    const headings = [["Alarm"], ...VALUES.map((each) => [each, "number"])];
    fill(
      byId("note-review"),
      all.length > 1 &&
        h(
          "div",
          { class: "actions" },
          note(`${count(this.#chosen.size)} of ${plural(all.length, "alarm")} chosen`),
          turner && button("Choose this page", unmarked(shown), true),
          marked < all.length && button(marked ? `Choose all but the ${count(marked)} marked` : "Choose all", unmarked(all), true),
          button("Choose none", all, false),
        ),
      h("div", { class: "scrolling" }, table(headings, shown.map((alarm) => this.#line(alarm)))),
      turner,
    );
  }
}
