// Planned works: their list, the fields that plan them, and whom they put out of service in a round.

import { sensorLink } from "./address.js";
import { byId, h, note, pages, section } from "./dom.js";
import { count, moment, number, plural } from "./format.js";
import { holds } from "./roster.js";
import { actionWords } from "./wording.js";

const MOST_NAMES = 5;
/** Stands for a limit that was left empty. */
const FAR_M = 1e9;
const AXES = ["x", "y", "z"];
// For each state: its heading, and the button and the dialog that end it.
const GROUPS = { active: ["Active", "End", "end"], planned: ["Planned", "Call off", "callOff"], over: ["Over"] };

/** The works that have this sensor out of service in a round, if any. */
export const worksOn = (works, { number }, { time }) =>
  works?.find(
    ({ start, end, ended, sensors }) =>
      Date.parse(start) <= Date.parse(time) &&
      Date.parse(time) < Date.parse(end) &&
      !(ended && Date.parse(ended.time) < Date.parse(time)) &&
      holds(sensors, number),
  );

/** What the dialog's fields ask for. */
export function planning() {
  const typed = (name) => byId(`works-${name}`).value.trim();
  const limits = AXES.filter((axis) => typed(`${axis}-low`) || typed(`${axis}-high`)).map((axis) => [
    axis,
    [Number(typed(`${axis}-low`) || -FAR_M), Number(typed(`${axis}-high`) || FAR_M)],
  ]);
  const lines = typed("sensors").split("\n");
  return {
    sensors: lines.map((line) => line.trim()).filter(Boolean),
    region: limits.length > 0 ? Object.fromEntries(limits) : null,
    start: typed("start") || null,
    end: typed("end"),
  };
}

const signed = (change, signature) =>
  h("div", { class: "remark" }, h("time", null, moment(signature.time)), " ", actionWords({ change, ...signature }));

/** When they began and ended, in ms. Works that were called off end no later than they begin. */
const lasted = ({ start, end, ended }) => [Date.parse(start), Math.min(Date.parse(end), Date.parse(ended?.time ?? end))];

function period(works) {
  const [from, until] = lasted(works);
  if (until <= from) return `Called off. Planned from ${moment(from)} until ${moment(works.end)}`;
  return `From ${moment(from)} until ${moment(until)}${works.ended ? `, instead of ${moment(works.end)}` : ""}`;
}

function item(works, act) {
  const { id, state, sensors, region, planned, ended } = works;
  const names = sensors.names.slice(0, MOST_NAMES);
  const limits = AXES.filter((axis) => region?.[axis]).map((axis) => {
    const [low, high] = region[axis];
    return `${axis}${low > -FAR_M ? ` from ${number(low)}` : ""}${high < FAR_M ? ` to ${number(high)}` : ""} m`;
  });
  const [, verb, dialog] = GROUPS[state];
  const button = { "data-key": `end ${id}`, "aria-label": `${verb} works ${id}`, onclick: () => act(dialog, id) };
  return h(
    "li",
    null,
    h("span"),
    h(
      "div",
      null,
      h("div", null, h("strong", null, `Works ${id}: ${plural(sensors.count, "sensor")}`), " ", limits.join(", ")),
      h("div", { class: "note" }, period(works)),
      h(
        "div",
        { class: "note" },
        names.map((name, at) => [at > 0 && ", ", sensorLink(name, id)]),
        sensors.count > names.length && ` and ${count(sensors.count - names.length)} more`,
      ),
      signed("works_planned", planned),
      ended && signed("works_ended", ended),
    ),
    h("div", { class: "actions" }, verb && h("button", button, verb)),
  );
}

/** The works that were planned before a span of time, and reach into it. */
export function worksDuring(works, since, until, act) {
  const during = (each) => {
    const [from, to] = lasted(each);
    return Date.parse(each.planned.time) < since && Math.max(from, since) < Math.min(to, until);
  };
  const items = works.filter(during).map((each) => item(each, act));
  return items.length > 0 && section("Works", "planned earlier, for these days", h("ul", { class: "works" }, items));
}

export function worksList({ works, act, changed }) {
  if (!works) return note("Loading.");
  const group = ([state, [title]]) => {
    const listed = works.filter((each) => each.state === state);
    const [shown, turner] = pages(`${state} works`, listed, changed);
    const items = shown.map((each) => item(each, act));
    return listed.length > 0 && section(title, "", turner, h("ul", { class: `works ${state}` }, items));
  };
  return [
    h(
      "header",
      null,
      note("A sensor that is out of service raises no alarm for its absence."),
      h("button", { "data-key": "plan", onclick: () => act("plan") }, "Plan works"),
    ),
    Object.entries(GROUPS).map(group),
  ];
}
