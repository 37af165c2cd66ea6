// The round and the stations at a glance.

import { byId, figure, fill, h, symbol } from "./dom.js";
import { count, coverage, moment } from "./format.js";
import { isExact, outlierCount } from "./scene.js";

const STATUSES = {
  complete: ["Complete", "Exact, over every sensor", ""],
  partial: ["Partial", "Exact over the covered readings", ""],
  incomplete: ["Incomplete", "There may be more outliers", "warning"],
  refused: ["Refused", "No verdict", "warning"],
};

function alarmFigure(alarms) {
  if (!alarms) return figure("New alarms", "–", "Not loaded");
  const { new: fresh = 0, standing = 0, returned = 0, shelved = 0 } = alarms.counts;
  const others = [
    `${count(standing)} standing`,
    returned && `${count(returned)} returned`,
    shelved && `${count(shelved)} shelved`,
  ];
  const value = [fresh > 0 && symbol("new"), count(fresh)];
  return figure("New alarms", value, others.filter(Boolean).join(" · "), fresh > 0 ? "alarm" : "");
}

function roundFigures(site, { view, before, flags }) {
  const refused = view.status === "refused";
  const fresh = [...flags.values()].filter((flag) => flag.fresh).length;
  const news = before && isExact(before) && !refused ? `${count(fresh)} new since the round before` : "";
  const outliers = `${view.status === "incomplete" ? "≥ " : ""}${count(outlierCount(view))}`;
  const absent = [
    view.unreached.count > 0 && `${count(view.unreached.count)} unreached`,
    view.no_reading.count > 0 && `${count(view.no_reading.count)} no reading`,
  ].filter(Boolean);
  const decided = view.decided_after_s === null ? "" : ` in ${view.decided_after_s.toFixed(1)} s`;
  const [date, time] = [moment(view.time).slice(0, 10), moment(view.time).slice(11)];
  return [
    figure("Outliers", refused ? "–" : outliers, news),
    figure("Verdict", ...STATUSES[view.status]),
    figure(
      "Coverage",
      [view.unreached.count > 0 && symbol("unreached"), coverage(view.covered, site.sensors)],
      [`${count(view.covered)} of ${count(site.sensors)}`, ...absent].join(" · "),
    ),
    figure(`Round ${view.round}`, time, refused ? date : `${date} · decided${decided}`),
  ];
}

export function showSummary(site, scene, alarms) {
  fill(byId("summary"), alarmFigure(alarms), scene && roundFigures(site, scene));
  const fresh = alarms?.counts.new ?? 0;
  document.title = `${fresh > 0 ? `(${count(fresh)} new) ` : ""}${site.name} · oddspan`;
}

function role({ name, status }) {
  if (!status) return status === null ? "silent" : "…";
  if (!status.serving) return "catching up";
  if (status.leader === name) return "leader";
  return status.pair.includes(name) ? "pair" : status.pair.length > 0 ? "spare" : "waiting";
}

export function showStations({ all, current }) {
  const named = all.filter((station) => station.name !== null).sort((a, b) => a.name.localeCompare(b.name));
  const item = (station) =>
    h(
      "li",
      {
        class: (station.status === null || station.status?.serving === false) && "warning",
        "aria-current": station === current && "true",
        title: station === current && "This page reads from here",
      },
      h("strong", null, station.name),
      ` ${role(station)}`,
    );
  fill(byId("stations"), named.map(item));
}
