// The site's revisions, the newest first.

import { roundLink, sensorLink } from "./address.js";
import { h, note, pages, section } from "./dom.js";
import { moment, plural } from "./format.js";
import { ABSENCES } from "./wording.js";

const MOST_ENDED = 20;

/** An id begins with the alarm's kind. */
function ended({ ended_alarms: ids, ended_count: all, ended_sensors: names }) {
  const title = (id) => [id in names ? sensorLink(names[id], id) : id, id.split("-")[0] in ABSENCES && ` (${ABSENCES[id.split("-")[0]]})`];
  const titles = ids.slice(0, MOST_ENDED).map((id, at) => [at > 0 && ", ", title(id)]);
  const count = h("strong", null, `It ended ${plural(all, "alarm")}: `);
  return h("p", { class: "change" }, count, titles, all > titles.length && " and more");
}

export function revisionList({ revisions, scene, changed }) {
  const { value: all } = revisions();
  if (!all) return note("Loading.");
  const since = ({ revision, round, time }) => {
    if (round !== null) return ["from ", roundLink(round, `round ${round}`, revision), `, ${moment(time)}`];
    const overtaken = all.some((later) => later.revision > revision && later.round !== null);
    return overtaken ? "revised again before any round" : "saved, and not yet in force";
  };
  const item = (each) => {
    const first = `The site as it began: ${plural(each.sensors, "sensor")} in ${plural(each.channels.length, "channel")}`;
    return section(
      `Revision ${each.revision}`,
      [since(each), each.revision === scene?.view.revision && " · that of the round shown"],
      each.operator !== "" && note("Saved by ", h("bdi", null, each.operator)),
      each.comment && h("p", { class: "remark" }, h("q", null, each.comment)),
      (each.revision === 0 ? [first] : each.changes).map((change) => h("p", { class: "change" }, change)),
      each.ended_alarms?.length > 0 && ended(each),
    );
  };
  const [shown, turner] = pages("revisions", all.toReversed(), changed);
  return [turner, shown.map(item), note("To change the site, edit its files and run “oddspan revise”.")];
}
