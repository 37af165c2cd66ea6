// The log: every change of alarms, works and the site, with who, when and why, the newest first. The address holds its filter.

import { amend, link, roundLink, sensorLink } from "./address.js";
import { byId, h, note, row, section, table } from "./dom.js";
import { matchList } from "./find.js";
import { clock, day, moment, sentence } from "./format.js";
import { holds } from "./roster.js";
import { actionWords, alarmTitle, doubtTag, limitWords, outlierWords, severityTag } from "./wording.js";
import { worksDuring } from "./works.js";

const PAGE_EVENTS = 100;
const NEWEST = Number.MAX_SAFE_INTEGER;
const DAY_MS = 86_400_000;
const FIELDS = ["from", "to", "about"];

/** For the filter in force, the last event of each page that the operator has turned from. */
let turned = { filter: null, ends: [] };
/** The last filter that the station knew no sensor by. */
let inexact = null;

function logPath({ from, to, about }) {
  const filter = JSON.stringify([from, to, about]);
  if (turned.filter !== filter) turned = { filter, ends: [] };
  // One more than a page tells whether there is another.
  const query = new URLSearchParams({ limit: PAGE_EVENTS + 1, before: turned.ends.at(-1)?.number ?? NEWEST });
  if (from) query.set("since", `${from}T00:00:00Z`);
  if (to) query.set("until", `${to}T23:59:59.999999Z`);
  if (about) query.set("sensor", about);
  return `/api/events?${query}`;
}

const worksPeriod = ({ start, end }) =>
  start === end ? "Called off" : `Out of service from ${moment(start)} until ${moment(end)}`;

function happened(event) {
  if (event.works) return [actionWords(event.action), note(worksPeriod(event.works))];
  if (event.change === "confirmed") return "Confirmed: it is an outlier whatever the unreached sensors read";
  if (event.change === "hidden") return `Can be reset: ${event.reason}`;
  if (event.change === "merged") return `Merged: ${event.reason}`;
  if (event.action) return actionWords(event.action);
  if (event.change === "cleared") return event.reason ? `Cleared: ${event.reason}` : "Cleared";
  if (event.change === "unshelved") return "Its shelf ran out";
  return [
    event.escalated ? "Raised again" : "Raised",
    event.shelved && " while shelved",
    event.reading && ` at ${outlierWords(event)}`,
    event.beyond && ` with${event.escalated ? ", in all so far," : ""} ${limitWords(event)}`,
    " ",
    severityTag(event),
    doubtTag(event),
    event.reason && note(sentence(event.reason)),
  ];
}

/** Nothing is called exactly this, among present and retired sensors. */
function unknown(typed, roster) {
  const names = roster.search(typed);
  if (names.length === 0) return note(`No sensor is called ${typed}.`);
  const choice = (name) => h("a", { href: link({ about: name }), "data-key": `about ${name}` }, name);
  return [note(`Several sensors match ${typed}. Choose one:`), matchList(names, choice)];
}

/** What has happened without an event: revisions, pins, and works that ran their time. */
function otherEntries(revisions, pins, works) {
  const revised = ({ revision, round, time, changes, operator, comment }) => ({
    ...{ round, time, title: `Revision ${revision}` },
    words: [actionWords({ change: "revised", operator, comment }), changes.map((change) => note(sentence(change)))],
  });
  const pinned = (pin, place) => ({
    ...{ time: pin.time, title: sensorLink(pin.sensor, `pin ${place}`) },
    words: actionWords({ ...pin, change: pin.pinned ? "pinned" : "unpinned" }),
  });
  const ranOut = ({ id, sensors, end }) => ({ time: end, title: alarmTitle({ works: { id }, sensors }), words: "Ran out" });
  return [
    ...revisions.filter(({ revision, round }) => revision > 0 && round !== null).map(revised),
    ...pins.map(pinned),
    ...works.filter(({ state, ended }) => state === "over" && !ended).map(ranOut),
  ];
}

/** Events keep their own order, which their times need not have. Each other entry goes before the first that is older. */
function merged(events, others) {
  const left = others.toSorted((a, b) => Date.parse(b.time) - Date.parse(a.time));
  const newerThan = ({ time }) => left.splice(0, left.filter((each) => Date.parse(each.time) > Date.parse(time)).length);
  return [...events.flatMap((event) => [...newerThan(event), event]), ...left];
}

export function logList({ chosen, roster, events, revisions, pins, works, act, changed }) {
  // As typed first: it may be the whole name of a sensor that the roster lacks.
  const typed = chosen.about;
  const about = typed && typed === inexact ? (roster.meant(typed) ?? typed) : typed;
  const { value, missing } = events(logPath({ ...chosen, about }));
  if (missing && inexact !== typed) {
    inexact = typed;
    changed();
  } else if (missing) return unknown(typed, roster);
  if (!value) return note("Loading.");
  const page = value.toReversed().slice(0, PAGE_EVENTS);
  const sensor = about && roster.find(about);
  const isAbout = (sensors) => !about || holds(sensors, sensor?.number);
  const turn = (words, ends) => {
    const onclick = () => {
      turned.ends = ends;
      byId("list").scrollTop = 0;
      changed();
    };
    return h("button", { "data-key": words, "data-ends": ends.map(({ number }) => number).join(), onclick }, words);
  };
  const entry = (event) => ({
    ...event,
    title: event.reading ? sensorLink(alarmTitle(event), event.number) : alarmTitle(event),
    words: happened(event),
  });
  const line = ({ round, fed, time, number, title, words }) =>
    row([round === undefined || fed ? clock(time) : roundLink(round, clock(time), number), title, words]);
  const headings = [
    ["UTC", "time"],
    ["Alarm", "subject"],
    ["What happened", "words"],
  ];
  const its = works?.filter(({ sensors }) => isAbout(sensors));
  const until = chosen.to ? Date.parse(chosen.to) + DAY_MS : Infinity;
  // A page reaches from its oldest event up to the oldest of the page before.
  const first = value.length > PAGE_EVENTS ? Date.parse(page.at(-1).time) + 1 : Date.parse(chosen.from ?? "") || -Infinity;
  const stop = turned.ends.length > 0 ? Date.parse(turned.ends.at(-1).time) + 1 : until;
  const pinnings = (pins().value ?? []).filter((each) => !about || each.sensor === about);
  const others = otherEntries(revisions().value ?? [], pinnings, its ?? []);
  // A shared alarm may have had events before this sensor joined it.
  const own = page.filter(({ sensors }) => !sensor || !sensors.exact || isAbout(sensors));
  const shown = merged(own.map(entry), others.filter(({ time }) => first <= Date.parse(time) && Date.parse(time) < stop));
  return [
    chosen.from && its && worksDuring(its, Date.parse(chosen.from), until, act),
    shown.length === 0 && note(chosen.from || chosen.to || about ? "No events match the filter." : "No events."),
    [...Map.groupBy(shown, ({ time }) => day(time))].map(([date, own]) =>
      section(date, "", table(headings, own.map(line))),
    ),
    h(
      "div",
      { class: "actions" },
      turned.ends.length > 0 && turn("Newer", turned.ends.slice(0, -1)),
      value.length > PAGE_EVENTS && turn("Older", [...turned.ends, page.at(-1)]),
    ),
  ];
}

export function showLogFilter(chosen, open) {
  byId("log-filter").hidden = !open;
  for (const name of FIELDS) {
    if (document.activeElement !== byId(`log-${name}`)) byId(`log-${name}`).value = chosen[name] ?? "";
  }
}

export function watchLogFilter() {
  byId("log-filter").addEventListener("change", ({ target }) =>
    amend({ [target.name]: target.value.trim() || null }),
  );
}
