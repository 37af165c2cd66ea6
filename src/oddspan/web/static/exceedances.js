// Each time that a channel's readings passed a limit, the newest first. It shares the log's filter.

import { roundLink, sensorLink } from "./address.js";
import { byId, h, note, row, section, table } from "./dom.js";
import { clock, count, day, duration, measure, moment, plural, secondsBetween } from "./format.js";

const PAGE = 50;
const NAMED = 12;
const HEADINGS = [
  ["UTC", "time"],
  ["Limit", "subject"],
  ["Peak and members", "words"],
];

/** For the filter in force, the time before which each page that the operator has turned to began. */
let turned = { filter: null, untils: [] };
/** The one whose members are all shown. */
let opened = null;

const keyOf = ({ time, channel, limit }) => `${time} ${channel} ${limit.startsWith("low")}`;

function path({ from, to, about }) {
  const filter = JSON.stringify([from, to, about]);
  if (turned.filter !== filter) turned = { filter, untils: [] };
  const query = new URLSearchParams({ limit: PAGE, members: NAMED });
  const until = turned.untils.at(-1) ?? (to && `${to}T23:59:59.999999Z`);
  if (from) query.set("since", `${from}T00:00:00Z`);
  if (until) query.set("until", until);
  if (about) query.set("sensor", about);
  return `/api/exceedances?${query}`;
}

/** All members of one. Those of the same time and channel are on one page. */
function wholePath({ time, channel }) {
  const until = new Date(Date.parse(time) + 1).toISOString();
  return `/api/exceedances?${new URLSearchParams({ until, channel, limit: 1 })}`;
}

/** Without its date, if that is the first one's. */
const after = (first, time) => (day(time) === day(first) ? clock(time) : moment(time));

const lasted = (first, last) => (last === first ? "In one round" : `For ${duration(secondsBetween(first, last))}, last at ${after(first, last)}`);

function limitWords({ channel, limit, settings, time, last_time: last, limit_time: from, limit_last_time: to }) {
  const value = limit in settings.limits ? ` (${measure(settings.limits[limit], settings)})` : "";
  const way = limit.startsWith("low") ? "below" : "above";
  const head = [h("bdi", null, channel), ` ${way} ${limit}${value}`];
  if (!from || (from === time && to === last)) return [...head, note(lasted(time, last))];
  return [...head, note(`${lasted(from, to)}, from ${after(time, from)}`), note(`${lasted(time, last)}, ${way} ${limit.split("_")[0]}`)];
}

function peakWords({ peak, settings, time }, key) {
  if (!peak) return "No value is saved, as eight others lay further out";
  const when = after(time, peak.time);
  return [h("strong", null, measure(peak.value, settings)), " by ", sensorLink(peak.sensor, `${key} peak`), ` at ${when}`];
}

export function exceedanceList({ chosen, roster, exceedances, changed }) {
  const about = chosen.about && (roster.meant(chosen.about) ?? chosen.about);
  const { value, missing } = exceedances("the exceedances", path({ ...chosen, about }));
  if (missing) return note(about ? `No sensor is called ${about}.` : "This station’s release keeps no exceedances.");
  if (!value) return note("Loading.");
  const button = (words, key, change) => {
    const onclick = () => {
      change();
      changed();
    };
    return h("button", { "data-key": key, onclick }, words);
  };
  const turn = (words, untils) =>
    button(words, `${words} ${untils.at(-1)}`, () => {
      turned.untils = untils;
      byId("list").scrollTop = 0;
    });
  const line = (each) => {
    const key = keyOf(each);
    const whole = opened === key && exceedances("an exceedance’s members", wholePath(each)).value;
    const { members } = (whole && whole.find((other) => keyOf(other) === key)) || each;
    return row([
      each.round === null ? clock(each.time) : roundLink(each.round, clock(each.time), key),
      limitWords(each),
      [
        peakWords(each, key),
        each.sensors > 1 && note(plural(each.sensors, "sensor"), ":"),
        (each.sensors > 1 || !each.peak) && h("div", { class: "names" }, members.map((name) => sensorLink(name, key))),
        each.sensors > members.length && button(`Show all ${count(each.sensors)}`, `all ${key}`, () => (opened = key)),
      ],
    ]);
  };
  const isFiltered = chosen.from || chosen.to || about;
  return [
    value.length === 0 &&
      note(turned.untils.length > 0 ? "There are no older ones." : isFiltered ? "No exceedances match the filter." : "No reading has passed a limit."),
    [...Map.groupBy(value, ({ time }) => day(time))].map(([date, own]) => section(date, "", table(HEADINGS, own.map(line)))),
    h(
      "div",
      { class: "actions" },
      turned.untils.length > 0 && turn("Newer", turned.untils.slice(0, -1)),
      value.length >= PAGE && turn("Older", [...turned.untils, value.at(-1).time]),
    ),
  ];
}
