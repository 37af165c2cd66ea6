// One sensor's flags, absences and alarms over time.

import { link, roundLink } from "./address.js";
import { byId, fill, h, note, row, symbol, table } from "./dom.js";
import { count, duration, moment, percent, secondsBetween } from "./format.js";
import { doubtTag, reasonWords, remarks, severityTag } from "./wording.js";

const KINDS = {
  threshold: "Outlier",
  top: "In the top list",
  unreached: "Unreached",
  no_reading: "No reading",
};
const ALARMS = {
  outlier: "Outlier alarm",
  limit: "Limit alarm",
  unreached: "Unreached alarm",
  no_reading: "No-reading alarm",
  low_battery: "Low-battery alarm",
  stuck: "Stuck-gauge alarm",
  drift: "Drift alarm",
};
const PAGE_RUNS = 50;
const LEAST_ROUNDS = 120;

let page = { name: null, before: null };

/** The page of history to show: the newest, unless the operator has gone back in this sensor's. */
export function historyPath(name) {
  if (page.name !== name) page = { name, before: null };
  const query = new URLSearchParams({ name, limit: PAGE_RUNS });
  if (page.before !== null) query.set("before", page.before);
  return `/api/sensor?${query}`;
}

function lanes({ runs, round, next }) {
  const last = page.before === null ? round : Math.max(...runs.map((run) => run.last_round));
  const earliest = Math.min(...runs.map((run) => run.first_round));
  // Where older runs are not loaded, an empty stretch would pass for a quiet one.
  const first =
    next === null ? Math.max(0, Math.min(earliest, last - LEAST_ROUNDS)) : runs.at(-1).first_round;
  const share = (rounds) => `${(100 * rounds) / (last - first + 1)}%`;
  const stretch = (run) => {
    const from = Math.max(first, run.first_round);
    const element = h("span", { class: run.kind, title: `Rounds ${run.first_round}–${run.last_round}` });
    element.style.left = share(from - first);
    element.style.width = share(run.last_round - from + 1);
    return element;
  };
  const lane = ([kind, title]) => {
    const own = runs.filter((run) => run.kind === kind && run.last_round >= first);
    return own.length > 0 && [h("span", null, title), h("div", { class: "lane" }, own.map(stretch))];
  };
  const ends = h(
    "div",
    { class: "ends" },
    h("span", null, `round ${first}`),
    h("span", null, `round ${last}`),
  );
  return h(
    "div",
    { class: "lanes", "aria-hidden": "true" },
    Object.entries(KINDS).map(lane),
    h("span"),
    ends,
  );
}

const isAbsence = ({ kind }) => kind === "unreached" || kind === "no_reading";

/** A run goes on through the rounds that cannot tell. These are they, as far as `runs` shows. */
function unknownRounds(run, runs) {
  const overlap = (other) => Math.min(run.last_round, other.last_round) - Math.max(run.first_round, other.first_round) + 1;
  const gaps = runs.filter((other) => other.kind !== run.kind && (isAbsence(run) ? other.kind === "unreached" : isAbsence(other)));
  const inside = gaps.filter((other) => overlap(other) > 0);
  // One absence can lie within another.
  const outer = inside.filter((one) => !inside.some((other) => other.first_round < one.first_round && one.last_round < other.last_round));
  return outer.reduce((sum, other) => sum + overlap(other), 0);
}

function runRow(run, runs, intervalSeconds) {
  const ends = [
    roundLink(run.first_round, run.first_round, run.kind),
    run.last_round > run.first_round && ["–", roundLink(run.last_round, run.last_round, run.kind)],
  ];
  const unknown = unknownRounds(run, runs);
  return row([
    KINDS[run.kind],
    [ends, unknown > 0 && h("span", { class: "note" }, `, but for ${count(unknown)} in which it was ${isAbsence(run) ? "unreached" : "absent"}`)],
    moment(run.first),
    duration(secondsBetween(run.first, run.last) + intervalSeconds),
  ]);
}

/** `rises` are the sensor's own events. A shared limit alarm may be older than the sensor's part in it. */
function episode(alarm, rises) {
  const when = (round, time) => alarm.fed ? `the fed round of ${moment(time)}` : [roundLink(round, `round ${round}`, alarm.id), ` (${moment(time)})`];
  const own = alarm.kind === "limit" && rises.find((each) => each.alarm === alarm.id);
  const joined = own && (alarm.fed ? Date.parse(own.time) > Date.parse(alarm.raised) : own.round > alarm.raised_round) && [", and for this sensor in ", when(own.round, own.time)];
  const raised = [when(alarm.raised_round, alarm.raised), joined];
  const cleared = alarm.cleared !== null && [", cleared in ", when(alarm.cleared_round, alarm.cleared)];
  const again = alarm.escalated && [", again in ", when(alarm.escalated.round, alarm.escalated.time)];
  const company = alarm.raised_for > 1 && ` (one of ${count(alarm.raised_for)} sensors)`;
  const why = reasonWords(alarm);
  return h(
    "li",
    null,
    symbol(alarm.state),
    h(
      "div",
      null,
      `${ALARMS[alarm.kind]} raised in `,
      raised,
      again,
      cleared,
      company,
      " ",
      severityTag(alarm),
      doubtTag(alarm),
      why && h("div", { class: "remark" }, why),
      remarks(own ? { ...alarm, actions: alarm.actions.filter(({ round }) => round >= own.round) } : alarm),
    ),
  );
}

function batteryWords({ left_share, time, dead, unreached_since }) {
  const report = `${percent(left_share)} left, reported ${moment(time)}`;
  if (dead) return `Battery: dead. It had ${report}, and is unreached since ${moment(unreached_since)}`;
  if (unreached_since) return `Battery: not known. It had ${report}; unreached since ${moment(unreached_since)}`;
  return `Battery: ${report}`;
}

export function showHistory(history, rises, intervalSeconds, held, changed) {
  byId("history").hidden = !history;
  if (!history) return;
  const turn = (words, before) => {
    const onclick = () => {
      page.before = before;
      changed();
    };
    return h("button", { "data-key": words, "data-before": before, onclick }, words);
  };
  const headings = [["Was"], ["Rounds"], ["From"], ["For", "right"]];
  const rows = history.runs.map((run) => runRow(run, history.runs, intervalSeconds));
  const log = link({ tab: "log", about: history.place.name, from: null, to: null });
  const pages = [
    h(
      "a",
      {
        href: log,
        class: "note",
        "data-key": "log",
        onclick: () => byId("tabs").scrollIntoView({ block: "center" }),
      },
      "Its events in the log",
    ),
    page.before !== null && turn("Newest", null),
    history.next !== null && turn("Older", history.next),
  ];
  fill(
    byId("history-lanes"),
    h("header", null, h("h3", null, "History", held && [" ", h("span", { class: "note" }, "up to now")]), h("div", { class: "actions" }, pages)),
    history.fed && note("Its channel is fed, so its alarms and its trend tell its past."),
    rows.length > 0 ? lanes(history) : !history.fed && note("Never an outlier and never absent."),
    history.battery && note(batteryWords(history.battery)),
  );
  fill(
    byId("history-rows"),
    h("ul", { class: "episodes" }, history.alarms.map((alarm) => episode(alarm, rises))),
    rows.length > 0 && table(headings, rows),
  );
}
