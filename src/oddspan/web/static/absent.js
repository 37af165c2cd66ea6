// The sensors that a round lacks: where they are and for how long, the longest first.

import { sensorLink } from "./address.js";
import { h, note, pages, row, section, table } from "./dom.js";
import { along, count, duration, secondsBetween, sentence } from "./format.js";
import { MARK_NAMES } from "./scene.js";
import { worksOn } from "./works.js";

const KINDS = [
  ["unreached", "unreached", "their readings are not in this round"],
  ["no_reading", "silent", "heard, but they had none"],
  ["lost_relays", "lost", "not heard; relays measure nothing"],
];

/** Each place with the absence that it was in by round `round`, if that is known. Both lists rise. */
function matched(places, absences, round) {
  let at = 0;
  return places.map((place) => {
    while (absences[at]?.stop <= place.number) at++;
    const absence = absences[at];
    return { place, absence: absence?.start <= place.number && absence.first_round <= round && absence };
  });
}

export function absentList({ scene: { site, view, marks, title, path, isFed }, absences, works, selected, changed }) {
  if (view.status === "refused")
    return note(sentence(`${title} ${view.round === null ? "has had no round" : "was refused"}, so it has no sensor’s reading`));
  const { value: known } = isFed ? {} : absences();
  const lasted = (absence) => absence && duration(secondsBetween(absence.first, view.time) + site.interval_seconds);
  const named = (place) => [
    sensorLink(place.name),
    worksOn(works, place, view) && h("span", { class: "note" }, " out of service"),
  ];
  const line = ({ place, absence }) =>
    row(
      [named(place), place.channel.name, along(place), along(place, 2), lasted(absence)],
      place.name === selected,
    );
  const headings = [
    ["Sensor"],
    ["Channel", "spare"],
    ["At", "right"],
    ["Height", "right spare"],
    ["For", "right"],
  ];
  const since = ({ absence }) => (absence ? absence.first_round : view.round + 1);
  const part = ([kind, mark, meaning]) => {
    const absent = matched(marks[mark], known?.[mark === "lost" ? "unreached" : kind] ?? [], view.round);
    absent.sort((a, b) => since(a) - since(b) || a.place.position[0] - b.place.position[0]);
    const [shown, turner] = pages(isFed ? `fed ${kind}` : kind, absent, changed);
    const unlisted = view[kind].count - absent.length;
    return section(
      `${MARK_NAMES[mark]}${isFed ? ", fed," : ""} ${count(view[kind].count)}`,
      meaning,
      turner,
      shown.length > 0 && table(headings, shown.map(line)),
      unlisted > 0 && note(`This is a sample. ${path} names the other ${count(unlisted)}.`),
    );
  };
  return KINDS.filter(([kind, mark]) => mark !== "lost" || view[kind].count > 0).map(part);
}
