// The values by which an operator decides on a reset: in an alarm's row, and as a table to choose from.
//
// The station says whether each value is back. One that is not back can only be chosen by itself.

import { byId, fill, h, note, pages, row, table, toFirstPage } from "./dom.js";
import { count, measure, moment, number, plural, sentence } from "./format.js";
import { alarmTitle, driftWords } from "./wording.js";

const MOST_RESET = 10_000;
const PAGE_ALARMS = 1000;
const VALUES = ["Before", "Raised at", "Latest", "Moved since raised"];

/** How far the sensor's own reading has moved since the rise. A new zero is no move, and a new slope hides it. */
function moved({ values }) {
  const [then, latest] = [values?.raised, values?.latest];
  if (!then || latest.time === then.time || latest.settings.unit !== then.settings.unit) return null;
  if (latest.per_kelvin !== then.per_kelvin) return null;
  return latest.value + latest.zero - (then.value + then.zero);
}

const GRAVITY = ["not back", "unknown", "back"];
const those = (back, alarms) => alarms.filter((alarm) => alarm.back === back);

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
    if (alarms) this.#take({ alarms, seen: { round: seen.round, notes: seen.notes } });
    else allResettable(stations).then(this.#take.bind(this), this.#fail.bind(this));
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
    const size = (alarm) => Math.abs(alarm.move ?? moved(alarm) ?? 0) / (alarm.values?.latest.settings.threshold || 1);
    const known = alarms.map((alarm) => ({ ...alarm, back: alarm.back ?? "unknown" }));
    this.#alarms = known.toSorted((a, b) => GRAVITY.indexOf(a.back) - GRAVITY.indexOf(b.back) || size(b) - size(a));
    this.#seen = seen;
    this.#trouble = alarms.length === 0 && "No alarm can be reset now.";
    this.#choose(those("back", alarms), alarms.length === 1);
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
    const drift = alarm.drifts?.[0] && `: ${driftWords(alarm.drifts[0])}`;
    const shown = drift ?? (alarm.beyond?.furthest && `; the values are those of ${alarm.beyond.furthest.sensor}`);
    const samples = ["before", "raised", "latest"].map((which) => sampleCell(alarm, which, this.#seen.round));
    const why = sentence(alarm.back_reason ?? "this station does not say whether it is back");
    const mark = alarm.back === "back" ? note(why) : h("strong", { class: "not-back" }, alarm.back === "unknown" && "Unknown. ", why);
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
    const [back, unknown] = [those("back", all), those("unknown", all)];
    const headings = [["Alarm"], ...VALUES.map((each) => [each, "number"])];
    fill(
      byId("note-review"),
      all.length > 1 &&
        h(
          "div",
          { class: "actions" },
          note(`${count(this.#chosen.size)} of ${plural(all.length, "alarm")} chosen`),
          back.length > 0 && button(back.length < all.length ? `Choose the ${count(back.length)} back` : "Choose all", back, true),
          unknown.length > 0 && button(`Choose the ${count(unknown.length)} unknown`, unknown, true),
          button("Choose none", all, false),
        ),
      h("div", { class: "scrolling" }, table(headings, shown.map((alarm) => this.#line(alarm)))),
      turner,
    );
  }
}
