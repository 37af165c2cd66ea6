// The tabs beside the sensor panel, and the lists of flagged and watched sensors and of pending rounds.

import { absentList } from "./absent.js";
import { amend, sensorLink } from "./address.js";
import { alarmList, unsavedNews } from "./alarms.js";
import { byId, fill, h, note, pages, row, section, symbol, table } from "./dom.js";
import { exceedanceList } from "./exceedances.js";
import { along, count, measure, nearest, plural, reading } from "./format.js";
import { lateList, verdictSection } from "./late.js";
import { logList, showLogFilter } from "./log.js";
import { revisionList } from "./revisions.js";
import { holds } from "./roster.js";
import { MARK_NAMES } from "./scene.js";
import { pinButton, whyWatched } from "./trend.js";
import { worksList } from "./works.js";

const unlisted = (total, listed, { path }) => total > listed && note(`${count(total - listed)} more are listed at ${path}.`);

function terms(channel) {
  const { threshold, top } = channel;
  return note(
    `A reading’s distance is the gap to its ${nearest(channel)} other reading (k). `,
    threshold !== null && `An outlier’s is at least ${measure(threshold, channel)} (d). `,
    top !== null && `“Rank only” is among the ${count(top)} of greatest distance, but no outlier.`,
  );
}

function flaggedIn(channel, { scene: whole, selected, changed }) {
  const scene = whole.of(channel);
  const verdict = scene?.view.channels[channel.name];
  const asks = channel.threshold !== null || channel.top !== null;
  const query = [
    asks && `k = ${channel.k}`,
    channel.threshold !== null && `d = ${measure(channel.threshold, channel)}`,
    ...Object.entries(channel.limits).map(([name, value]) => `${name} = ${measure(value, channel)}`),
    channel.values_are !== "raw" && `${channel.values_are} values`,
  ];
  const title = [channel.name, query.filter(Boolean).join(", ")];
  if (!verdict || scene.view.status === "refused") return section(...title, note("No verdict."));
  if (asks && verdict.too_few) return section(...title, note("Too few readings to have a distance."));
  const doubt =
    scene.view.status === "incomplete" &&
    note("The round is incomplete: this channel may have outliers that it did not prove.");
  const quiet = verdict.beyond.length ? "Nothing else is flagged." : "Nothing is flagged.";
  if (verdict.flagged === 0) return section(...title, doubt || note(quiet));
  const line = ({ sensor }) => {
    const flag = scene.flags.get(sensor);
    const kind = flag.fresh ? "fresh" : "flagged";
    const standing = flag.threshold
      ? [symbol(kind), MARK_NAMES[kind], flag.certain === false && ", not certain"]
      : h("span", { class: "note" }, "Rank only");
    const numbers = [
      along(flag),
      reading(flag.value, channel),
      reading(flag.distance, channel),
      flag.rank ?? "",
    ];
    return row([sensorLink(sensor), standing, ...numbers], sensor === selected);
  };
  const [shown, turner] = pages(`flagged ${channel.name}`, verdict.flags, changed);
  const headings = [
    ["Sensor"],
    ["Flag"],
    ["At", "right spare"],
    ["Value", "right"],
    ["Distance", "right"],
    ["Rank", "right spare"],
  ];
  return section(
    ...title,
    doubt,
    terms(channel),
    turner,
    table(headings, shown.map(line)),
    unlisted(verdict.flagged, verdict.flags.length, scene),
  );
}

/** A round has the values of the furthest alone. */
function beyondLimits(channel, { scene: whole, roster, selected, changed }) {
  const scene = whole.of(channel);
  return (scene?.view.channels[channel.name]?.beyond ?? []).map(({ limit, sensors, furthest }) => {
    const line = ({ sensor, value }) =>
      row([sensorLink(sensor), value === undefined ? "–" : reading(value, channel)], sensor === selected);
    const nearer = roster.within(sensors).filter(({ name }) => !furthest.some(({ sensor }) => sensor === name));
    const all = [...furthest, ...nearer.map(({ name }) => ({ sensor: name }))];
    const [shown, turner] = pages(`beyond ${limit} ${channel.name}`, all, changed);
    return section(
      `${channel.name}: ${plural(sensors.count, "reading")} beyond a limit`,
      `${limit} = ${measure(channel.limits[limit], channel)}`,
      turner,
      table([["Sensor"], ["Value", "right"]], shown.map(line)),
      unlisted(sensors.count, all.length, scene),
    );
  });
}

/** Each sensor counts once, in however many lists it is. A wider limit's sensors are beyond the narrow one too. */
function flagsOf({ flagged, flags, beyond }) {
  const widest = (side) => beyond.filter(({ limit }) => limit.startsWith(side)).sort((a, b) => b.sensors.count - a.sensors.count)[0];
  const groups = ["low", "high"].flatMap((side) => widest(side)?.sensors ?? []);
  const twice = flags.filter(({ number }) => groups.some((sensors) => holds(sensors, number))).length;
  return groups.reduce((sum, sensors) => sum + sensors.count, flagged - twice);
}

function flaggedList(context) {
  const { channels } = context.site;
  const beyond = channels.flatMap((channel) => beyondLimits(channel, context));
  return [...beyond, ...channels.map((channel) => flaggedIn(channel, context))];
}

function pendingList({ pending, status }) {
  return [
    note("Decided but not saved: these may still change. Their alarms are listed as unsaved."),
    status?.pending > pending.length &&
      note(
        status.serving
          ? `These are the oldest ${count(pending.length)} of ${count(status.pending)}.`
          : `These are ${count(pending.length)} of ${count(status.pending)}. Some may be saved elsewhere.`,
      ),
    pending.toReversed().map((each) => verdictSection(`Round ${each.round}`, each)),
  ];
}

function watchedList({ watched, selected, act, changed }) {
  if (!watched) return note("Loading.");
  if (watched.length === 0) return note("No sensor is watched. Pin one in its panel to follow its values.");
  const line = (each) => {
    const { name } = each.place;
    const unpin = each.pin && pinButton(name, true, act, "list");
    return row([sensorLink(name), each.channel, whyWatched(each), unpin], name === selected);
  };
  const [shown, turner] = pages("watched", watched, changed);
  return [
    note("The exact values of these sensors are fetched and saved in every round."),
    turner,
    table([["Sensor"], ["Channel", "spare"], ["Why", "words"], ["", "right"]], shown.map(line)),
  ];
}

const ofRound = (list) => (context) => (context.scene ? list(context) : note("There is no round to show."));

const TABS = [
  {
    title: "Alarms",
    size: ({ alarms, unsaved }) =>
      alarms && alarms.counts.new + alarms.counts.standing + unsavedNews(alarms, unsaved),
    content: alarmList,
    ofNow: true,
  },
  {
    title: "Flagged",
    size: ({ scene }) =>
      scene?.sides.flatMap(({ view }) => Object.values(view.channels)).reduce((sum, each) => sum + flagsOf(each), 0),
    content: ofRound(flaggedList),
  },
  {
    title: "Absent",
    size: ({ scene }) => scene?.sides.reduce((sum, { view }) => sum + view.unreached.count + view.no_reading.count + view.lost_relays.count, 0),
    content: ofRound((context) => context.scene.sides.map((scene) => absentList({ ...context, scene }))),
  },
  { title: "Watched", size: ({ watched }) => watched?.length, content: watchedList, ofNow: true },
  { title: "Log", size: () => null, content: logList },
  {
    title: "Exceedances",
    size: () => null,
    content: exceedanceList,
    when: ({ site, chosen }) => chosen.tab === "exceedances" || site.channels.some(({ limits }) => Object.keys(limits).length > 0),
  },
  { title: "Revisions", size: () => null, content: revisionList },
  {
    title: "Works",
    size: ({ works }) => works?.filter(({ state }) => state !== "over").length || null,
    content: worksList,
  },
  { title: "Links", size: () => null, content: ({ mesh, selected }) => mesh.linkList(selected), ofNow: true, when: ({ site }) => !site.wired },
  { title: "Batteries", size: () => null, content: ({ mesh, selected }) => mesh.batteryList(selected), ofNow: true, when: ({ site }) => !site.wired },
  { title: "Late", size: ({ status }) => status.late, content: lateList, when: ({ status }) => status?.late > 0 },
  {
    title: "Pending",
    size: ({ status }) => status?.pending,
    content: pendingList,
    when: ({ pending }) => pending,
  },
];

const nameOf = (tab) => tab.title.toLowerCase();

export function showLists(context) {
  const tabs = TABS.filter((tab) => tab.when?.(context) ?? !tab.when);
  const chosen = tabs.find((tab) => nameOf(tab) === context.chosen.tab) ?? tabs[0];
  const button = (tab) => {
    const size = tab.size(context);
    const attributes = {
      role: "tab",
      "aria-selected": String(tab === chosen),
      "aria-controls": "list",
      "data-key": nameOf(tab),
      tabindex: tab === chosen ? 0 : -1,
    };
    return h(
      "button",
      attributes,
      tab.title,
      tab.ofNow && context.held && " now",
      size != null && h("span", { class: "size" }, count(size)),
    );
  };
  fill(byId("tabs"), tabs.map(button));
  showLogFilter(context.chosen, [logList, exceedanceList].includes(chosen.content));
  byId("list").setAttribute("aria-label", chosen.title);
  fill(byId("list"), chosen.content(context));
}

export function watchTabs() {
  const choose = (button) => {
    amend({ tab: button.dataset.key === nameOf(TABS[0]) ? null : button.dataset.key });
    button.focus();
    byId("list").scrollTop = 0;
  };
  byId("tabs").addEventListener(
    "click",
    ({ target }) => target.closest("button") && choose(target.closest("button")),
  );
  byId("tabs").addEventListener("keydown", ({ key, target }) => {
    const all = byId("tabs");
    if (key === "ArrowRight") choose(target.nextElementSibling ?? all.firstElementChild);
    if (key === "ArrowLeft") choose(target.previousElementSibling ?? all.lastElementChild);
  });
}
