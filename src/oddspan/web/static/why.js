// Why a reading was flagged, or why there is nothing to say about it.

import { bar, byId, figure, fill, h, note, symbol } from "./dom.js";
import { measure, nearest, reading, sentence, where } from "./format.js";
import { showHistogram } from "./histogram.js";
import { holds } from "./roster.js";
import { MARK_NAMES, needsDistances } from "./scene.js";

function flagged(flag) {
  const { channel, distance } = flag;
  const d = channel.threshold;
  const gap = `The ${nearest(channel)} other ${channel.name} reading is ${measure(distance, channel)} away.`;
  const verdict = flag.threshold
    ? "That is at least d, the channel’s threshold, so this is an outlier."
    : `${d === null ? "This channel has no threshold" : "That is less than d, the channel’s threshold"}, so it is listed for its rank only.`;
  const doubt =
    flag.certain === false && " It is not proved to stay one, whatever the unreached sensors read.";
  const longest = Math.max(distance, d ?? 0) * 1.1;
  const against = d > 0 && [`${(distance / d).toFixed(1)} × d`, bar(distance / longest, d / longest)];
  return [
    h(
      "div",
      { class: "figures" },
      figure("Value", reading(flag.value, channel), [channel.unit, channel.values_are].filter(Boolean).join(", ")),
      figure(
        "Distance",
        reading(distance, channel),
        flag.rank ? `rank ${flag.rank} in its channel` : channel.unit,
      ),
      against && figure(`Against d = ${reading(d, channel)}`, ...against),
    ),
    h("p", null, gap, " ", verdict, doubt),
  ];
}

/** The widest limit that it is beyond, in words. */
function limitPassed({ name, number, channel }, verdict) {
  const breaches = verdict.beyond.filter(({ sensors }) => holds(sensors, number));
  const breach = breaches.find(({ limit }) => limit.includes("_")) ?? breaches[0];
  if (!breach) return null;
  const own = breach.furthest.find(({ sensor }) => sensor === name);
  const limit = `${breach.limit} = ${measure(channel.limits[breach.limit], channel)}`;
  return `${own ? `${measure(own.value, channel)}, ` : ""}beyond the limit ${limit}.`;
}

function unflagged(scene, place, verdict) {
  const { title } = scene;
  const { status, unreached, no_reading } = scene.view;
  const absence = scene.absence(place);
  if (status === "refused") return sentence(`${title} has no verdict`);
  if (absence === "unreached") return `Unreached in ${title}: the verdict does not cover it.`;
  if (absence === "relay") return `Heard in ${title}. A relay measures nothing.`;
  if (absence === "lost") return `Not heard in ${title}. A relay measures nothing, but others may depend on it.`;
  if (absence === "silent") return `Heard in ${title}, but it had no reading.`;
  if (!verdict) return `Its channel is not in ${title}.`;
  const passed = limitPassed(place, verdict);
  if (passed) return `In ${title} it read ${passed}`;
  if (verdict.too_few && needsDistances(place.channel)) return `In ${title} its channel had too few readings to have a distance.`;
  const sets = [unreached, no_reading, ...verdict.beyond.map(({ sensors }) => sensors)];
  if (sets.some(({ exact }) => !exact) || verdict.flagged > verdict.flags.length) {
    return sentence(`${title} is too large to show whole. This sensor’s history below is exact`);
  }
  if (status === "incomplete") return `Not proved an outlier in ${title}, which is incomplete.`;
  return `Covered and not flagged in ${title}.`;
}

/** Not being flagged does not clear an alarm: damage can look ordinary beside other damage. */
const standing = (alarm) =>
  h(
    "p",
    null,
    h("strong", null, alarm.kind === "outlier" ? "Its alarm stands" : `Its ${alarm.kind} alarm stands`),
    alarm.resettable ? `: ${alarm.reason}.` : " until someone resets it, which is possible once enough rounds in a row have not listed it.",
  );

/** `place` has its `channel`. Without a place, `instead` says why there is none. `alarm` is its active one. */
export function showWhy(whole, place, instead, alarm) {
  const scene = place ? whole?.of(place.channel) : whole;
  const kind =
    place && scene?.view.status !== "refused" && (scene?.kinds.get(place.name) ?? scene?.absence(place));
  fill(
    byId("sensor-title"),
    place ? h("span", { class: "name" }, place.name) : "Sensor",
    kind && h("span", { class: "kind" }, symbol(kind), MARK_NAMES[kind]),
  );
  const flag = place && scene?.flags.get(place.name);
  const verdict = place && scene?.view.channels[place.channel.name];
  const passed = flag && verdict && limitPassed(place, verdict);
  fill(
    byId("why"),
    place ? note(`${place.channel.name} at ${where(place)}`) : note(instead),
    place && scene && [
      alarm && !flag?.threshold && standing(alarm),
      flag ? flagged(flag) : h("p", null, unflagged(scene, place, verdict)),
    ],
    passed && h("p", null, `It also read ${passed}`),
  );
  showHistogram(place?.channel, verdict, flag, scene?.view.passes);
}
