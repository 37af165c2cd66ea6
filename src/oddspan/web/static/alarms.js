// The alarm list: new apart from standing, with what an operator can do to each.

import { roundLink, sensorLink } from "./address.js";
import { h, note, symbol } from "./dom.js";
import { along, count, duration, measure, moment, plural, reading } from "./format.js";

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
const MOST_ROWS = 100;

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

function aboutOutlier(alarm, { site, flags }) {
  const channel = site.channels.find(({ name }) => name === alarm.channel);
  const now = flags?.get(alarm.place.name);
  const { value, distance } = now ?? alarm.reading;
  const times = channel.threshold > 0 ? ` (${(distance / channel.threshold).toFixed(1)} × d)` : "";
  return [
    [
      sensorLink(alarm.place.name, alarm.id),
      h("span", { class: "note" }, ` ${channel.name} at ${along(alarm.place)}`),
    ],
    `${now ? "" : "Raised at "}${measure(value, channel)}, distance ${reading(distance, channel)}${times}`,
  ];
}

function aboutAbsence({ id, kind, sensors }) {
  const names = sensors.names.slice(0, MOST_NAMES);
  const more = sensors.count > names.length && ` and ${count(sensors.count - names.length)} more`;
  return [
    h("strong", null, `${plural(sensors.count, "sensor")} ${ABSENCES[kind]}`),
    [names.map((name, at) => [at > 0 && ", ", sensorLink(name, id)]), more],
  ];
}

function item(alarm, context) {
  const [title, facts] = alarm.kind === "outlier" ? aboutOutlier(alarm, context) : aboutAbsence(alarm);
  const age = (context.alarms.round - alarm.raised_round) * context.site.round_seconds;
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
  const shown = listed.slice(0, MOST_ROWS);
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
    h(
      "ul",
      null,
      shown.map((alarm) => item(alarm, context)),
    ),
    total > shown.length && note(`${count(total - shown.length)} more are not shown.`),
  );
}

/** `context` has the `site`, the `alarms`, the newest round's `flags`, the `selected` name and `act`. */
export function alarmList(context) {
  if (!context.alarms) return note("The alarms have not been loaded yet.");
  return [
    context.held && note("These are the alarms of now, not of the round shown."),
    Object.keys(GROUPS).map((state) => group(state, context)),
  ];
}
