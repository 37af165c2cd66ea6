// An alarm or one of its events in words, as the alarm list, the log and a sensor's history all put it.

import { h } from "./dom.js";
import { measure, moment, number, plural, reading } from "./format.js";

export const ABSENCES = {
  unreached: "unreached",
  no_reading: "with no reading",
  low_battery: "with a low battery",
  stuck: "stuck at one value",
};

export function alarmTitle({ id, alarm, kind, channel, sensors, works, raised_for: raisedFor, beyond_now: now }) {
  if (!works && !sensors.count && !raisedFor) return alarm ?? id; // A restore has lost its sensors' names.
  if (kind === "outlier") return sensors.names[0];
  if (kind === "limit") {
    const { count, names } = now?.sensors.count > 0 ? now.sensors : sensors;
    return `${count === 1 ? names[0] : plural(count, "sensor")} ${now?.sensors.count === 0 ? "that had been " : ""}beyond a limit of ${channel}`;
  }
  if (kind === "drift") return `${sensors.count === 1 ? sensors.names[0] : plural(sensors.count, "sensor")} drifting`;
  if (works) return `Works ${works.id}: ${plural(sensors.count, "sensor")}`;
  if (sensors.count === 0) return `${plural(raisedFor, "sensor")} back after being ${ABSENCES[kind]}`;
  return `${sensors.count === 1 ? sensors.names[0] : plural(sensors.count, "sensor")} ${ABSENCES[kind]}`;
}

export function severityTag({ kind, severity }) {
  const scale =
    kind === "outlier"
      ? "1 at the threshold, and 1 more for each doubling"
      : `1 more for each tenfold of sensors${kind === "limit" ? ", and more beyond the wider limits" : ""}`;
  return h("span", { class: "severity", title: scale }, `Severity ${severity}`);
}

/** `settings` are the channel's when the reading was taken. */
export function outlierWords({ reading: { value, distance }, settings: channel }) {
  if (distance === null) return measure(value, channel);
  const times = channel.threshold > 0 ? ` (${(distance / channel.threshold).toFixed(1)} × d)` : "";
  return `${measure(value, channel)}, distance ${reading(distance, channel)}${times}`;
}

export const driftWords = ({ sensor, value, expected, unit, day }) =>
  `${sensor} read ${`${number(value)} ${unit}`.trim()} on ${day}, where its past gives ${number(expected)}`;

const DOUBT = "Other sensors are unreached, so it may only lack its twins";
const DISPROVED = "A fuller verdict has shown that the readings which raised it were ordinary";
const LATE = "Verdicts that were saved too late for a round’s number raised it";

const tag = (title, word) => [" ", h("span", { class: "severity doubt", title }, word)];

export const doubtTag = ({ uncertain, late, disproved }) => [
  disproved ? tag(DISPROVED, "Disproved") : uncertain && tag(DOUBT, "Uncertain"),
  late && tag(LATE, "Late"),
];

/** How many sensors were beyond each limit when the alarm was last raised, and the furthest. */
export function limitWords({ beyond: { sensors, furthest }, settings }) {
  const beyond = ([name, many]) => {
    const limit = name in settings.limits ? ` (${measure(settings.limits[name], settings)})` : "";
    return `${plural(many, "sensor")} ${name.startsWith("low") ? "below" : "above"} ${name}${limit}`;
  };
  const worst = furthest ? `; furthest ${furthest.sensor} at ${measure(furthest.value, settings)}` : "";
  return Object.entries(sensors).map(beyond).join(", ") + worst;
}

/** Why it ended as it did, or why it can be reset. */
export function reasonWords(alarm) {
  const { reason, ended_by_revision: revision } = alarm;
  if (revision !== null) return [h("strong", null, "Ended through a revision"), `: ${reason}`];
  if (alarm.resettable) return [h("strong", null, "Can be reset"), `: ${reason}`];
  const isActiveOutlier = alarm.kind === "outlier" && alarm.cleared_round === null;
  return isActiveOutlier && reason !== null && [h("strong", null, "Check its neighbours"), `: ${reason}`];
}

const ACTIONS = {
  acknowledged: "Acknowledged",
  shelved: "Shelved",
  unshelved: "Unshelved",
  reset: "Reset",
  works_planned: "Planned",
  works_ended: "Ended",
  revised: "Saved",
  pinned: "Pinned",
  unpinned: "Unpinned",
};

/** Who did what, and what they wrote. A program may act without a name. */
export const actionWords = ({ change, until, operator, comment }) => [
  ACTIONS[change],
  Boolean(until) && ` until ${moment(until)}`,
  operator !== "" && [" by ", h("bdi", null, operator)],
  comment !== "" && [": ", h("q", null, comment)],
];

/** The actions on an alarm, the oldest first. The shelf that holds it may have been put on an earlier one. */
export function remarks({ actions, shelved }) {
  const listed = actions.some((action) => JSON.stringify(action) === JSON.stringify(shelved));
  return [...(shelved && !listed ? [shelved] : []), ...actions].map((action) =>
    h("div", { class: "remark" }, h("time", null, moment(action.time)), " ", actionWords(action)),
  );
}
