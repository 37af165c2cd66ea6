// Verdicts that are no rounds: those that were saved too late for a number, and those that are still pending.

import { sensorLink } from "./address.js";
import { h, note, section } from "./dom.js";
import { count, moment, plural } from "./format.js";

const MOST_NAMES = 20;
const PAGE_VERDICTS = 20;

/** The first verdict of the page that the operator has turned to. Null follows the newest. */
let turnedTo = null;

export function verdictSection(title, { round, time, status, covered, channels }) {
  const verdicts = Object.values(channels);
  const outliers = verdicts.flatMap(({ threshold }) => threshold.map(({ sensor }) => sensor));
  const beyond = new Set(verdicts.flatMap(({ beyond = [] }) => beyond.flatMap(({ sensors }) => sensors)));
  const names = [...new Set([...beyond, ...outliers])];
  const facts = [
    moment(time),
    status,
    `${count(covered)} covered`,
    plural(outliers.length, "outlier"),
    beyond.size > 0 && `${count(beyond.size)} beyond a limit`,
  ];
  return section(
    title,
    facts.filter(Boolean).join(", "),
    h("div", { class: "names" }, names.slice(0, MOST_NAMES).map((name) => sensorLink(name, round))),
    names.length > MOST_NAMES && note(`and ${count(names.length - MOST_NAMES)} more`),
  );
}

export function lateList({ status, late, changed }) {
  const newestPage = Math.max(0, status.late - PAGE_VERDICTS);
  const first = turnedTo ?? newestPage;
  const { value: verdicts } = late(`/api/late?after=${first - 1}&limit=${PAGE_VERDICTS}`);
  if (!verdicts) return note("Loading.");
  const stop = first + verdicts.length;
  const turn = (words, to) => {
    const onclick = () => {
      turnedTo = to === newestPage ? null : to;
      changed();
    };
    return h("button", { "data-key": words, "data-to": to, onclick }, words);
  };
  return [
    note("These verdicts are saved, but reached the other stations too late to get a round’s number. They can raise an alarm, and end none."),
    h(
      "div",
      { class: "actions" },
      note(`${count(first + 1)}–${count(stop)} of ${count(status.late)}`),
      stop < status.late && turn("Newer", stop),
      first > 0 && turn("Older", Math.max(0, first - PAGE_VERDICTS)),
    ),
    verdicts.toReversed().map((each) => verdictSection(`Late verdict ${each.round}`, each)),
  ];
}
