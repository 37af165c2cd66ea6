// The round and the stations at a glance.

import { byId, figure, fill, h, symbol } from "./dom.js";
import { clock, count, coverage, day, plural } from "./format.js";
import { hasLimits, isExact, outlierCount } from "./scene.js";
import { worksOn } from "./works.js";

function alarmFigure(alarms, fresh, unsaved, held, cannotAlarm) {
  const label = held ? "New alarms now, not in this round" : "New alarms";
  if (!alarms && unsaved === 0) return figure(label, "–", "Not loaded");
  const { standing, returned, shelved } = alarms?.counts ?? {};
  const others = [
    unsaved && `${count(unsaved)} unsaved`,
    alarms && `${count(standing)} standing`,
    returned && `${count(returned)} returned`,
    shelved && `${count(shelved)} shelved`,
    cannotAlarm && "not every channel can alarm",
  ];
  const value = [fresh > 0 && symbol("new"), count(fresh)];
  return figure(label, value, others.filter(Boolean).join(" · "), fresh > 0 ? "alarm" : cannotAlarm ? "warning" : "");
}

// Each of these gives a figure's value, its detail, and whether it is a warning.

function outliers(site, { view, before, flags, unjudged, thin }) {
  const asked = site.channels.filter(({ threshold }) => threshold !== null);
  if (view.status === "refused") return ["–", "", false];
  if (asked.length === 0) return ["–", "No channel has a threshold", false];
  if (asked.every((channel) => unjudged.includes(channel))) return ["–", "Too few readings", thin];
  const fresh = [...flags.values()].filter((flag) => flag.fresh).length;
  const detail = [
    before && isExact(before) && `${count(fresh)} new since the round before`,
    thin && `among only ${plural(view.covered, "reading")}`,
  ];
  const value = `${view.status === "incomplete" ? "≥ " : ""}${count(outlierCount(view))}`;
  return [value, detail.filter(Boolean).join(" · "), thin];
}

function beyondLimits({ view, beyond, thin }) {
  if (view.status === "refused") return ["–", "", false];
  const channels = Object.keys(view.channels).filter((name) => view.channels[name].beyond.length > 0);
  const detail = [channels.join(", "), thin && `among only ${plural(view.covered, "reading")}`];
  return [`${view.status === "incomplete" ? "≥ " : ""}${count(beyond)}`, detail.filter(Boolean).join(" · "), beyond > 0 || thin];
}

function verdict(site, { view, unjudged, thin }) {
  if (view.status === "refused") return ["Refused", "No verdict", true];
  if (view.status === "incomplete") return ["Incomplete", "There may be more outliers", true];
  const status = view.status === "complete" ? "Complete" : "Partial";
  if (unjudged.length > 0) return [status, `${plural(unjudged.length, "channel")} not judged`, thin];
  if (view.covered === site.sensors) return [status, "Exact, over every sensor", false];
  if (view.status === "complete") return [status, `All were heard; ${count(view.no_reading.count)} had no reading`, thin];
  return [status, `Exact, but without ${plural(site.sensors - view.covered, "sensor")}`, thin];
}

function covered(site, { view, thin, marks }, works) {
  const absent = [...marks.unreached, ...marks.silent];
  const excused = absent.filter((place) => worksOn(works, place, view)).length;
  const detail = [
    `${count(view.covered)} of ${count(site.sensors)}`,
    view.unreached.count > 0 && `${count(view.unreached.count)} unreached`,
    view.no_reading.count > 0 && `${count(view.no_reading.count)} no reading`,
    excused > 0 && marks.unreached.length === view.unreached.count && `${count(excused)} out of service`,
  ];
  const value = [view.unreached.count > 0 && symbol("unreached"), coverage(view.covered, site.sensors)];
  return [value, detail.filter(Boolean).join(" · "), thin || view.status === "refused"];
}

function roundFigures(scene, works, stale) {
  const { site, isFed } = scene;
  const { round, time, status, decided_after_s, revision } = scene.view;
  if (round === null) return figure("The mesh", "–", "No round yet", "warning");
  const name = isFed ? "Fed round" : `Round ${round}`;
  const show = (words, [value, detail, warning]) => {
    const label = site.fed_sensors > 0 ? `${words}, ${isFed ? "fed" : "mesh"}` : words;
    // A stale round's figures would be read as those of now.
    return stale
      ? figure(label, "Unknown", [`${name} had: `, value], "warning")
      : figure(label, value, detail, warning ? "warning" : "");
  };
  const decided = status === "refused" || isFed ? "" : ` · decided in ${decided_after_s.toFixed(1)} s`;
  return [
    show("Outliers", outliers(site, scene)),
    site.channels.some(hasLimits) && show("Beyond a limit", beyondLimits(scene)),
    show("Verdict", verdict(site, scene)),
    show("Coverage", covered(site, scene, works)),
    figure(name, `${clock(time)} UTC`, day(time) + decided + (revision ? ` · revision\u00a0${revision}` : "")),
  ];
}

export function showSummary(site, scene, alarms, { held, stale, fedStale, works, status, unsaved }) {
  const fresh = (alarms?.counts.new ?? 0) + unsaved;
  fill(
    byId("summary"),
    alarmFigure(alarms, fresh, unsaved, held, status?.cannot_alarm.length > 0),
    scene && roundFigures(scene, works, stale && !held),
  );
  const fed = scene?.sides[1];
  byId("fed-summary").hidden = !fed;
  fill(byId("fed-summary"), fed && roundFigures(fed, works, fedStale && !held));
  const news = [(stale || fedStale) && "stale", fresh > 0 && `${count(fresh)} new`].filter(Boolean);
  document.title = `${news.length > 0 ? `(${news.join(", ")}) ` : ""}${site.name} · oddspan`;
}

function role({ name, status }) {
  if (!status) return status === null ? "silent" : "…";
  if (!status.serving) return "catching up";
  if (status.stations?.length > 0 && !status.stations.includes(name)) return "copy";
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
