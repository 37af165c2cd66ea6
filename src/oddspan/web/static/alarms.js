// The alarm list: new apart from standing, with what an operator can do to each.

import { roundLink, sensorLink } from "./address.js";
import { h, note, pages, symbol } from "./dom.js";
import { along, count, duration, measure, moment, plural, reading, secondsBetween } from "./format.js";
import { shared } from "./roster.js";

// For each state: its heading, what that means, and what can be done.
const GROUPS = {
  new: ["New", "not acknowledged", ["acknowledge", "shelve"]],
  returned: ["Returned", "cleared before anyone acknowledged them", ["acknowledge", "shelve"]],
  standing: ["Standing", "acknowledged, and still active", ["shelve"]],
  shelved: ["Shelved", "set aside for a time", ["unshelve"]],
};
const VERBS = { acknowledge: "Acknowledge", shelve: "Shelve", unshelve: "Unshelve" };
const ABSENCES = { unreached: "unreached", no_reading: "with no reading" };
const MOST_NAMES = 3;

export function alarmTitle({ kind, place, sensors }) {
  if (kind === "outlier") return place.name;
  return `${sensors.count === 1 ? sensors.names[0] : plural(sensors.count, "sensor")} ${ABSENCES[kind]}`;
}

/** Who did what to an alarm, and what they wrote. */
export function remarks({ acknowledged, shelved }) {
  const remark = (done, { operator, comment }) =>
    h(
      "div",
      { class: "remark" },
      `${done} by `,
      h("bdi", null, operator),
      comment && [": ", h("q", null, comment)],
    );
  return [
    acknowledged && remark("Acknowledged", acknowledged),
    shelved && remark(`Shelved until ${moment(shelved.until)}`, shelved),
  ];
}

function aboutOutlier(alarm, { site, newest }) {
  const channel = site.channels.find(({ name }) => name === alarm.channel);
  const flags = alarm.cleared === null ? newest?.channels[channel.name]?.flags : null;
  const now = flags?.find(({ number }) => number === alarm.place.number);
  const { value, distance } = now ?? alarm.reading;
  const times = channel.threshold > 0 ? ` (${(distance / channel.threshold).toFixed(1)} × d)` : "";
  return [
    [
      sensorLink(alarm.place.name, alarm.id),
      h("span", { class: "note" }, ` ${channel.name} at ${along(alarm.place)}`),
    ],
    `${now ? "Now" : "Raised at"} ${measure(value, channel)}, distance ${reading(distance, channel)}${times}`,
  ];
}

/** An alarm outlasts its cause by some rounds. Null if the newest round cannot tell. */
function stillAbsent({ kind, sensors, cleared }, newest) {
  if (cleared !== null) return 0;
  if (!newest) return null;
  const absent = kind === "unreached" ? [newest.unreached] : [newest.unreached, newest.no_reading];
  const sets = absent.filter((set) => set.count > 0);
  if (!sets.every((set) => set.exact && sensors.exact)) return null;
  return sets.reduce((sum, set) => sum + shared(sensors, set), 0);
}

function aboutAbsence(alarm, { newest }) {
  const { id, kind, sensors } = alarm;
  const still = stillAbsent(alarm, newest);
  const some = still > 0 && still < sensors.count ? `${count(still)} of ` : "";
  const all = plural(sensors.count, "sensor");
  const title = still === 0 ? `${all} back after being ${ABSENCES[kind]}` : `${some}${all} ${ABSENCES[kind]}`;
  const waiting = still === 0 && alarm.cleared === null && " · clears if they stay";
  const names = sensors.names.slice(0, MOST_NAMES);
  const more = sensors.count > names.length && ` and ${count(sensors.count - names.length)} more`;
  return [
    h("strong", null, title),
    [names.map((name, at) => [at > 0 && ", ", sensorLink(name, id)]), more, waiting],
  ];
}

function item(alarm, context) {
  const [title, facts] = (alarm.kind === "outlier" ? aboutOutlier : aboutAbsence)(alarm, context);
  const age = secondsBetween(alarm.raised, context.newest?.time ?? alarm.raised);
  const raised = roundLink(alarm.raised_round, age > 0 ? `${duration(age)} ago` : "just now", alarm.id);
  raised.className = "when";
  raised.title = `Raised in round ${alarm.raised_round}, ${moment(alarm.raised)}`;
  const button = (verb) =>
    h(
      "button",
      {
        "data-key": `${verb} ${alarm.id}`,
        "aria-label": `${VERBS[verb]} ${alarmTitle(alarm)}`,
        onclick: () => context.act(verb, [alarm]),
      },
      VERBS[verb],
    );
  return h(
    "li",
    { class: alarm.place && alarm.place.name === context.selected && "selected" },
    symbol(alarm.state),
    h("div", null, h("div", null, title), h("div", { class: "note" }, facts, " · ", raised), remarks(alarm)),
    h("div", { class: "actions" }, GROUPS[alarm.state][2].map(button)),
  );
}

function group(state, context) {
  const [title, meaning, verbs] = GROUPS[state];
  const total = context.alarms.counts[state] ?? 0;
  const listed = context.alarms.alarms.filter((alarm) => alarm.state === state);
  if (total === 0 && state !== "new") return null;
  const [shown, turner] = pages(`${state} alarms`, listed, context.changed);
  const which = listed.length === total ? "all" : "the newest";
  const all = { "data-key": `all ${state}`, onclick: () => context.act("acknowledge", listed) };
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

/** `context` has the `site`, the `alarms`, the `newest` round's view, the `selected` name, `act` and `changed`. */
export function alarmList(context) {
  if (!context.alarms) return note("The alarms have not been loaded yet.");
  return [
    context.held && note("These are the alarms of now, not of the round shown."),
    Object.keys(GROUPS).map((state) => group(state, context)),
  ];
}
