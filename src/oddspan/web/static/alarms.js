// The alarm list: new apart from standing, with what an operator can do to each.

import { roundLink, sensorLink } from "./address.js";
import { h, note, pages, section, symbol } from "./dom.js";
import { along, count, duration, moment, plural, secondsBetween } from "./format.js";
import { sampleWords } from "./review.js";
import { ABSENCES, alarmTitle, doubtTag, driftWords, limitWords, outlierWords, reasonWords, remarks, severityTag } from "./wording.js";

// For each state: its heading, what that means, and what can be done.
const GROUPS = {
  new: ["New", "not acknowledged", ["acknowledge", "shelve"]],
  returned: ["Returned", "cleared before anyone acknowledged them", ["acknowledge", "shelve"]],
  standing: ["Standing", "acknowledged, and still active", ["shelve"]],
  shelved: ["Shelved", "set aside for a time", ["unshelve"]],
};
const VERBS = { acknowledge: "Acknowledge", shelve: "Shelve", unshelve: "Unshelve", reset: "Reset" };
const MOST_NAMES = 3;

// Severities of different kinds do not compare, and what the structure does comes before what the mesh does.
const rank = ({ kind }) => ({ limit: 0, outlier: 1, drift: 2 })[kind] ?? 3;
const isOver = ({ kind, resettable }) => Boolean(resettable) && kind !== "drift";
const worstFirst = (alarms) =>
  alarms.toSorted((a, b) => isOver(a) - isOver(b) || a.uncertain - b.uncertain || rank(a) - rank(b) || b.severity - a.severity);

const sensorTitle = (alarm, place) => [
  sensorLink(alarmTitle(alarm), alarm.id ?? `unsaved ${alarm.alarm}`),
  h("span", { class: "note" }, ` ${alarm.channel}`, place && ` at ${along(place)}`),
];

function ago(round, time, newest, key) {
  const age = secondsBetween(time, newest?.time ?? time);
  // An age counts from the newest round, so it is true only while that round is the present.
  const words = newest?.stale ? moment(time) : age > 0 ? `${duration(age)} ago` : "just now";
  if (newest?.fed) return h("span", { class: "when", title: moment(time) }, words);
  return Object.assign(roundLink(round, words, key), { className: "when", title: `Round ${round}, ${moment(time)}` });
}

/** Its sensor as an outlier of the newest round, in whichever channel it is now. */
function latest({ place }, newest) {
  for (const { flags, settings } of Object.values(newest?.channels ?? {})) {
    const reading = flags.find(({ number, threshold }) => threshold && number === place.number);
    if (reading) return { reading, settings };
  }
  return null;
}

function aboutSample(label, alarm, newest) {
  const which = label.toLowerCase();
  const sample = alarm.values?.[which];
  const key = `${which} ${alarm.id}`;
  return sample && [`${label} `, sampleWords(alarm, which), " · ", ago(sample.round, sample.time, newest, key)];
}

function aboutOutlier(alarm, { newest }) {
  const { id, escalated } = alarm;
  const now = alarm.cleared === null && latest(alarm, newest);
  return [
    sensorTitle(alarm, alarm.place),
    now ? [`Latest ${outlierWords(now)}`, newest.stale && [" · ", ago(newest.round, newest.time, newest, `now ${id}`)]] : alarm.cleared === null && aboutSample("Latest", alarm, newest),
    alarm.cleared !== null && ["Cleared ", ago(alarm.cleared_round, alarm.cleared, newest, id)],
    escalated && [
      h("strong", null, "Raised again"),
      ` at ${outlierWords(escalated)} · `,
      ago(escalated.round, escalated.time, newest, id),
    ],
    [`Raised at ${outlierWords(alarm)} · `, ago(alarm.raised_round, alarm.raised, newest, id)],
    aboutSample("Before", alarm, newest),
  ];
}

function namedSensors({ id, sensors }) {
  const names = sensors.names.slice(0, MOST_NAMES);
  const more = sensors.count > names.length && ` and ${count(sensors.count - names.length)} more`;
  return [names.map((name, at) => [at > 0 && ", ", sensorLink(name, id)]), more, names.length > 0 && " · "];
}

/** Those of a limit alarm's sensors that are no longer beyond a limit. */
function others({ sensors, beyond_now: now }, roster) {
  const rest = sensors.count - now.sensors.count;
  if (roster.sampled || !sensors.exact) return rest > 0 && ` · ${count(rest)} more had been`;
  const back = roster.within(sensors).length - roster.within(now.sensors).length;
  const words = (many, what) => many > 0 && ` · ${plural(many, "other")} ${many === 1 ? "is" : "are"} ${what}`;
  return [words(back, "back"), words(rest - back, "retired")];
}

function aboutLimit(alarm, { newest, roster }) {
  const { id, beyond, beyond_now: now, channel } = alarm;
  const still = now?.sensors.count > 0;
  const settings = newest?.channels[channel]?.settings ?? alarm.settings;
  const again = alarm.fed ? secondsBetween(alarm.raised, beyond.time) > 0 : beyond.round > alarm.raised_round;
  const latest = alarm.cleared === null && aboutSample("Latest", alarm, newest);
  const by = beyond.newest && ` by ${beyond.newest.sensor}`;
  return [
    h("strong", null, alarmTitle(alarm)),
    still && `Now ${limitWords({ beyond: { sensors: now.limits, furthest: now.furthest }, settings })}. It can be reset once all have been back for a while.`,
    [
      namedSensors(still ? { id, sensors: now.sensors } : alarm),
      "Raised ",
      ago(alarm.raised_round, alarm.raised, newest, id),
      still && others(alarm, roster),
    ],
    [again && [h("strong", null, "Raised again"), " ", ago(beyond.round, beyond.time, newest, id), by, ". In all so far: "], limitWords(alarm)],
    latest && beyond.furthest && [`${beyond.furthest.sensor}: `, latest],
    alarm.cleared !== null && ["Cleared ", ago(alarm.cleared_round, alarm.cleared, newest, id)],
  ];
}

function aboutAbsence(alarm, { newest }) {
  const { id, kind, sensors, raised_for: raisedFor } = alarm;
  const still = alarm.cleared === null ? sensors.count : 0;
  const some = still > 0 && still < raisedFor ? `${count(still)} of ` : "";
  const all = plural(raisedFor, "sensor");
  const over = { low_battery: "with a new battery", stuck: "moving again" }[kind] ?? `back after being ${ABSENCES[kind]}`;
  const title = still === 0 && !alarm.ended_by_revision ? `${all} ${over}` : `${some}${all} ${ABSENCES[kind]}`;
  const waiting = still === 0 && alarm.cleared === null && " · clears if they stay";
  return [
    h("strong", null, title),
    [
      namedSensors(alarm),
      "Raised ",
      ago(alarm.raised_round, alarm.raised, newest, id),
      alarm.cleared !== null && [" · cleared ", ago(alarm.cleared_round, alarm.cleared, newest, id)],
      waiting,
    ],
  ];
}

function aboutDrift(alarm, { newest }) {
  const { id, drifts, sensors } = alarm;
  const named = drifts.length > 0 ? { ...sensors, names: drifts.map(({ sensor }) => sensor) } : sensors;
  return [
    h("strong", null, alarmTitle(alarm)),
    ...drifts.slice(0, MOST_NAMES).map(driftWords),
    [namedSensors({ id, sensors: named }), "Raised ", ago(alarm.raised_round, alarm.raised, newest, id)],
    alarm.cleared !== null && ["Cleared ", ago(alarm.cleared_round, alarm.cleared, newest, id)],
  ];
}

const ABOUT = { outlier: aboutOutlier, limit: aboutLimit, drift: aboutDrift };

const lines = (alarm, title, facts) => [
  h("div", null, title, " ", severityTag(alarm), doubtTag(alarm)),
  facts.map((fact) => fact && h("div", { class: "note" }, fact)),
];

const listWith = (state, { alarms, shelves }) => (state === "shelved" && shelves) || alarms;

function item(alarm, context) {
  const [title, ...facts] = (ABOUT[alarm.kind] ?? aboutAbsence)(alarm, alarm.fed ? { ...context, newest: context.newestFed } : context);
  const button = (verb) =>
    h(
      "button",
      {
        "data-key": `${verb} ${alarm.id}`,
        "aria-label": `${VERBS[verb]} ${alarmTitle(alarm)}`,
        onclick: () => context.act(verb, [alarm], listWith(alarm.state, context)),
      },
      VERBS[verb],
    );
  return h(
    "li",
    { class: alarm.place && alarm.place.name === context.selected && "selected" },
    symbol(alarm.state),
    h("div", null, lines(alarm, title, [...facts, reasonWords(alarm)]), remarks(alarm)),
    h("div", { class: "actions" }, GROUPS[alarm.state][2].map(button), alarm.resettable && button("reset")),
  );
}

function group(state, context) {
  const [title, meaning, verbs] = GROUPS[state];
  const total = context.alarms.counts[state] ?? 0;
  const listed = listWith(state, context).alarms.filter((alarm) => alarm.state === state);
  if (total === 0 && state !== "new") return null;
  const [shown, turner] = pages(`${state} alarms`, worstFirst(listed), context.changed);
  const which = listed.length === total ? "all" : "the newest";
  const all = { "data-key": `all ${state}`, onclick: () => context.act("acknowledge", listed, context.alarms) };
  return h(
    "section",
    { class: `group ${state}`, "aria-label": `${title} alarms` },
    h(
      "header",
      null,
      h("h3", null, `${title} ${count(total)} `, h("span", { class: "note" }, meaning)),
      verbs.includes("acknowledge") &&
        listed.length > 1 &&
        h("button", all, `Acknowledge ${which} ${count(listed.length)}`),
    ),
    total === 0 && note("No new alarms."),
    turner,
    h(
      "ul",
      null,
      shown.map((alarm) => item(alarm, context)),
    ),
    total > listed.length && note(`${count(total - listed.length)} more are not shown.`),
  );
}

function unsavedGroup({ roster, unsaved, changed }) {
  const line = (change) => {
    const { kind, reading, escalated, shelved, round, time } = change;
    const title =
      kind === "outlier"
        ? sensorTitle(change, roster.within(change.sensors)[0])
        : h("strong", null, alarmTitle(change));
    const at = reading ? ` at ${outlierWords(change)}` : "";
    const raised = `${escalated ? "Raised again" : "Raised"}${shelved ? " while shelved" : ""}${at}`;
    return h(
      "li",
      null,
      symbol(shelved ? "shelved" : "new"),
      h("div", null, lines(change, title, [raised, change.beyond && `${change.escalated ? "In all so far: " : ""}${limitWords(change)}`, `Pending ${change.fed ? "fed round" : `round ${round}`}, ${moment(time)}`])),
    );
  };
  const [shown, turner] = pages("unsaved alarms", worstFirst(unsaved.toReversed()), changed);
  const meaning = "from pending rounds; they can be acknowledged once those are saved";
  return section(
    `Unsaved ${count(unsaved.length)}`,
    meaning,
    turner,
    h("ul", { class: "unsaved" }, shown.map(line)),
  );
}

/** How many alarms that only pending rounds raise are neither shelved nor among the new ones already. */
export function unsavedNews(alarms, unsaved) {
  const known = new Set(alarms?.alarms.filter(({ state }) => state === "new").map(({ id }) => id));
  return new Set(
    unsaved.filter(({ alarm, shelved }) => !shelved && !known.has(alarm)).map(({ alarm }) => alarm),
  ).size;
}

function resetting({ alarms, act }) {
  const review = { "data-key": "review", onclick: () => act("reset") };
  const words = `${plural(alarms.resettable, "alarm")} can be reset.`;
  return h("div", { class: "actions" }, note(words), h("button", review, "Review and reset"));
}

export function alarmList(context) {
  return [
    context.held && note("These are the alarms of now, not of the round shown."),
    context.unsaved.length > 0 && unsavedGroup(context),
    context.alarms?.resettable > 0 && resetting(context),
    context.alarms
      ? Object.keys(GROUPS).map((state) => group(state, context))
      : note("The alarms have not been loaded yet."),
  ];
}
