// The values by which an operator decides on a reset: in an alarm's row, and as a table to choose from.
//
// The page draws no conclusion from them. A sensor that was mended has moved since its alarm rose, and one that
// merely stopped being an outlier has not; but so has one that has failed further.

import { byId, fill, h, note, pages, row, table } from "./dom.js";
import { count, measure, moment, number, plural } from "./format.js";
import { alarmTitle } from "./wording.js";

const MOST_RESET = 10_000;
const PAGE_ALARMS = 1000;

/** How far the sensor's own reading has moved since it raised the alarm. A new zero is no move, and a new slope hides it. */
function moved({ values }) {
  const { raised, latest } = values ?? {};
  if (!raised || latest.time === raised.time || latest.settings.unit !== raised.settings.unit) return null;
  if (latest.per_kelvin !== raised.per_kelvin) return null;
  return latest.value + latest.zero - (raised.value + raised.zero);
}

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

/** Every alarm that can be reset, as far as one request can reset them, and the round of the first page. */
async function allResettable(stations) {
  const alarms = [];
  for (let round; ; ) {
    const query = new URLSearchParams({ resettable: true, limit: PAGE_ALARMS, after: alarms.at(-1)?.id ?? "" });
    const page = await stations.ask(`/api/alarms?${query}`);
    round ??= page.round;
    alarms.push(...page.alarms);
    if (page.alarms.length < PAGE_ALARMS || alarms.length >= MOST_RESET) return { alarms, round };
  }
}

/** The table in the dialog. It does not follow later rounds, so a reset is of exactly what was seen. */
export class Review {
  #alarms = [];
  #round;
  #chosen = new Set();
  #trouble = "Loading.";
  #isOpen = true;

  /** Of one alarm as it was `seen` in a list or, without one, of all that can be reset. */
  constructor(stations, alarms, seen) {
    this.#show();
    if (alarms) this.#take({ alarms, round: seen.round });
    else allResettable(stations).then(this.#take.bind(this), this.#fail.bind(this));
  }

  get fields() {
    return { alarms: [...this.#chosen], round: this.#round, partial: this.#chosen.size > 1 };
  }

  close() {
    this.#isOpen = false;
    fill(byId("note-review"));
  }

  #take({ alarms, round }) {
    const size = (alarm) => Math.abs(moved(alarm) ?? 0) / (alarm.values?.latest.settings.threshold || 1);
    this.#alarms = alarms.toSorted((a, b) => size(b) - size(a));
    this.#round = round;
    this.#trouble = alarms.length === 0 && "No alarm can be reset now.";
    this.#choose(alarms, alarms.length === 1);
  }

  #fail({ message }) {
    this.#trouble = `The alarms could not be loaded: ${message}`;
    this.#show();
  }

  #choose(alarms, chosen) {
    for (const { id } of alarms) this.#chosen[chosen ? "add" : "delete"](id);
    this.#show();
  }

  #line(alarm) {
    const box = h("input", {
      type: "checkbox",
      checked: this.#chosen.has(alarm.id),
      "data-key": `choose ${alarm.id}`,
      onchange: ({ target }) => this.#choose([alarm], target.checked),
    });
    const shown = alarm.beyond?.furthest && `; the values are those of ${alarm.beyond.furthest.sensor}`;
    const samples = ["before", "raised", "latest"].map((which) => sampleCell(alarm, which, this.#round));
    return row([h("label", null, box, alarmTitle(alarm), shown), ...samples, movedWords(alarm)]);
  }

  #show() {
    if (!this.#isOpen) return;
    if (this.#trouble) return fill(byId("note-review"), note(this.#trouble));
    const all = this.#alarms;
    const [shown, turner] = pages("review", all, () => this.#show());
    const button = (words, alarms, chosen) =>
      h("button", { type: "button", "data-key": words, onclick: () => this.#choose(alarms, chosen) }, words);
    const headings = [["Alarm"], ...["Before", "Raised at", "Latest", "Moved since raised"].map((each) => [each, "number"])];
    fill(
      byId("note-review"),
      all.length > 1 &&
        h(
          "div",
          { class: "actions" },
          note(`${count(this.#chosen.size)} of ${plural(all.length, "alarm")} chosen`),
          turner && button("Choose this page", shown, true),
          button("Choose all", all, true),
          button("Choose none", all, false),
        ),
      h("div", { class: "scrolling" }, table(headings, shown.map((alarm) => this.#line(alarm)))),
      turner,
    );
  }
}
