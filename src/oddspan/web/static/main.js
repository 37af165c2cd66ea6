// The page is a function of its address and of what the stations have said. Anything that changes either
// calls `changed`, and `render` then asks for what it lacks and shows what it has.

import { token } from "./token.js";

import { address, amend, go } from "./address.js";
import { unsavedNews } from "./alarms.js";
import { showArchive } from "./archive.js";
import { showBanners } from "./banners.js";
import { showCaller } from "./caller.js";
import { showControls, watchControls } from "./controls.js";
import { byId, fill, legend } from "./dom.js";
import { Elevation } from "./elevation.js";
import { openAtLink, revealSensor, watchFind } from "./find.js";
import { measure, where } from "./format.js";
import { fedStaleness, staleness } from "./freshness.js";
import { showHealth } from "./health.js";
import { historyPath, showHistory } from "./history.js";
import { showLists, watchTabs } from "./lists.js";
import { watchLogFilter } from "./log.js";
import { Mesh } from "./mesh.js";
import { Notes } from "./notes.js";
import { pastPath, showPast, withPast } from "./past.js";
import { Resource } from "./resource.js";
import { holds, RELAY, Roster } from "./roster.js";
import { MARK_NAMES } from "./scene.js";
import { fedPath, noRound, sceneOf, sideOf } from "./sides.js";
import { showSnapshots, watchSnapshots } from "./snapshots.js";
import { HOME, Stations } from "./stations.js";
import { Stream } from "./stream.js";
import { showStations, showSummary } from "./summary.js";
import { showTimeline, timelinePath } from "./timeline.js";
import { showTrend, trendPath, twins, watchTrendControls, withRises } from "./trend.js";
import { showWhy } from "./why.js";

const MOST_ALARMS = 1000;
const MOST_PENDING = 240;

let renderDue = false;
let pressing = false;
let behind = false;
let roster, elevation, scene, suggestion, meshless;

const stations = new Stations(changed);
const stream = new Stream(stations, changed);
const resources = new Map();
const failures = new Map();
const notes = new Notes(stations, changed);
const mesh = new Mesh(stations, want, changed);
const act = (...what) => notes.open(...what);
const { promise: ready, resolve: becomeReady } = Promise.withResolvers();

/** The status tells of a round before the stream brings it. */
const newestRound = () => stream.newest?.round ?? stations.status?.last_saved ?? undefined;

/** Renders soon, once for any number of changes. A timer, since a hidden tab's title still counts alarms. */
function changed() {
  if (renderDue) return;
  renderDue = true;
  setTimeout(() => {
    renderDue = false;
    // Replacing a button between press and release would lose the click.
    if (!pressing) render();
  }, 10);
}

/** The latest answer about `what`. See Resource. */
function want(what, path, version) {
  if (!resources.has(what)) resources.set(what, new Resource(stations, changed));
  const answer = resources.get(what).get(path, version);
  if (answer.error) failures.set(what, answer.error);
  behind ||= answer.stale;
  return answer;
}

function describe(place) {
  const flag = scene?.flags.get(place.name);
  const kind = scene?.kinds.get(place.name) ?? scene?.absence(place);
  const facts = [
    MARK_NAMES[kind],
    flag ? measure(flag.value, flag.channel) : place.channel?.name,
    where(place),
  ];
  return facts.filter(Boolean).join(" · ");
}

function setUp() {
  byId("main").hidden = false;
  byId("report-command").textContent = `oddspan report ${HOME} --out report.html`;
  elevation = new Elevation(describe, ({ name }) => {
    go({ sensor: name });
    revealSensor();
  });
}

/** Draws the site under this revision, once that has loaded. */
function wantRoster(revision) {
  if (roster?.site.revision === revision) return;
  const site = want("the round’s site", `/api/site?revision=${revision}`).value;
  const layout = want("the layout", `/api/layout?revision=${revision}`).value;
  if (!site || !layout) return;
  if (!roster) setUp();
  roster = new Roster(site, layout);
  const kinds = Object.entries(MARK_NAMES).filter(([kind]) => roster.byChannel.has(RELAY) || !["relay", "lost"].includes(kind));
  fill(byId("elevation-legend"), legend([...kinds, ["gateway", "Gateway"]]));
  byId("site-name").textContent = site.name;
  elevation.place(roster.places, site.gateways);
  offerMatches();
}

/** The round that the address names, and the one before it. */
function chosenRounds(round) {
  // A station that has not caught up gives no stream.
  if (round === null && !stream.newest && stations.status?.stale) round = stations.status.last_saved;
  if (round === null) return { view: stream.newest, before: stream.before };
  const saved = round <= (stations.status?.last_saved ?? -1);
  const { value: view, missing } = want("the round", `/api/rounds/${round}/view`, saved);
  const before = view && round > 0 ? want("the round before", `/api/rounds/${round - 1}/view`).value : null;
  return { view, before, missing };
}

/** Until the operator chooses a sensor: the newest alarm or, without one, a flag for as long as it lasts. */
function suggest() {
  const alarm = scene.marks.new.find(({ name }) => scene.flags.has(name)) ?? scene.marks.new[0];
  if (alarm) suggestion = alarm.name;
  else if (!scene.flags.has(suggestion)) [suggestion] = scene.flags.keys();
  return suggestion;
}

function renderSensor(site, name, version, held) {
  const { value: history, missing } = name ? want("the sensor’s history", historyPath(name), version) : {};
  const channel = roster.site.channels.find((each) => each.name === history?.channel);
  // The history is of now, and the roster of the round shown.
  const listed = history && (roster.sampled ? channel && { ...history.place, channel } : roster.find(name));
  const place = scene?.flags.get(name) ?? listed;
  const instead = missing
    ? `No sensor is called ${name}.`
    : history
      ? `${name} is not in this round’s roster${history.retired ? ", and is retired now" : ""}.`
      : name
        ? "Loading."
        : "Choose a sensor to see more of it.";
  const alarm = !held && history?.alarms.find(({ kind, cleared }) => ["outlier", "limit", "drift"].includes(kind) && cleared === null);
  showWhy(scene, place, instead, alarm);
  const shared = history?.alarms.find(({ kind, raised_for: raisedFor }) => kind === "limit" && raisedFor > 1);
  const query = shared && new URLSearchParams({ alarm: shared.id, limit: MOST_ALARMS });
  const events = (shared && want("its limit alarm’s events", `/api/events?${query}`, version).value) || [];
  const rises = events.filter(({ change, sensors }) => change === "raised" && holds(sensors, history.place.number));
  showHistory(history, rises, site.interval_seconds, held, changed);
  return { place, episodes: history?.alarms };
}

function wantAlarms(version) {
  const alarms = want("the alarms", `/api/alarms?limit=${MOST_ALARMS}`, version).value;
  // A flood must not push a shelf out of reach, as it silences its sensor until someone ends it.
  const crowded = alarms?.alarms.length >= MOST_ALARMS && alarms.counts.shelved > 0;
  const shelves =
    crowded && want("the shelves", `/api/alarms?state=shelved&limit=${MOST_ALARMS}`, version).value;
  // Nor may one that only awaits its reset bury the damage that is still listed.
  const buried = alarms?.alarms.length >= MOST_ALARMS && alarms.resettable > 0;
  const rest = buried && want("the other alarms", `/api/alarms?resettable=false&limit=${MOST_ALARMS}`, version).value;
  if (rest && rest.notes >= alarms.notes) {
    const known = new Set(alarms.alarms.map(({ id }) => id));
    alarms.alarms.push(...rest.alarms.filter(({ id }) => !known.has(id)));
  }
  return { alarms, shelves };
}

function wantUnsaved(status) {
  if (!status || status.saving || status.pending === 0) return { pending: null, unsaved: [] };
  const version = `${status.name} ${status.last_saved} ${status.pending}`;
  return {
    pending: want("pending rounds", `/api/pending?limit=${MOST_PENDING}`, version).value,
    unsaved: want("unsaved alarms", "/api/pending/alarms", version).value ?? [],
  };
}

function renderSite(site, chosen, stale) {
  const { round, sensor } = chosen;
  const { status } = stations;
  notes.follow(status);
  // A hidden tab has no stream, so versions come from the status as well.
  const saved = Math.max(status?.last_saved ?? -1, stream.newest?.round ?? -1);
  const version = `${saved} ${status?.notes} ${notes.saved}`;
  const { alarms, shelves } = wantAlarms(version);
  const { pending, unsaved } = wantUnsaved(status);
  const { view: own, before, missing } = chosenRounds(round);
  const path = (round === null || own) && fedPath(site, status, round !== null && own);
  const fedView = (path && want("the fed round", path, status.fed).value) || undefined;
  const view = own ?? (fedView && status.last_saved === null ? (meshless?.time === fedView.time ? meshless : (meshless = noRound(fedView))) : own);
  const marked = round === null ? alarms : null;
  // While a round loads, the last one stays on the page under its own number.
  if (missing) scene = undefined;
  // Either side may be ahead by a revision, and the later one has every sensor's number.
  const revision = view && Math.max(view.revision, fedView?.revision ?? 0);
  if (view) wantRoster(revision);
  const isNew = scene?.view !== view || scene?.before !== before || scene?.alarms !== marked || scene?.sides[1]?.view !== fedView;
  if (view && revision === roster.site.revision && isNew) scene = sceneOf(roster, view, before, marked, fedView);

  const selected = sensor ?? (scene && suggest());
  // A suggestion depends on what this page has seen, so a link to a held round must name it.
  if (!sensor && selected && round !== null && scene.view.round === round) amend({ sensor: selected });
  const held = round !== null;
  const { place, episodes } = renderSensor(site, selected, version, held);
  const watched = want("the watch list", "/api/watched", version).value;
  const gauge = place?.channel === RELAY ? undefined : place;
  const pinned = gauge && twins(place, watched, chosen, roster);
  const trend = gauge && want("the trend", trendPath(place.name, pinned.drawn, chosen), gauge.channel.fed ? status?.fed : saved).value;
  elevation.show(scene?.allMarks, place);
  mesh.follow(roster, saved);
  elevation.connect(mesh.lines(chosen.tab, selected));
  mesh.showSensor(!held && scene && !place?.channel.fed && place?.name, place && ["unreached", "lost"].includes(scene?.absence(place)));
  const past = gauge && want("the sensor’s past", pastPath(place.name), version).value;
  const snapshots = want("the snapshots", "/api/snapshots", version).value;
  showTrend(gauge, { trend: withRises(withPast(trend, past), place?.name, episodes), snapshots, watched, pinned, chosen, act });
  showPast(site.wired || gauge?.channel.fed ? undefined : gauge, past, { newest: saved, intervalSeconds: site.interval_seconds, act, changed });
  showArchive(gauge, trend, { want, newest: stream.newest, notes: status?.notes });
  showSnapshots({
    ...{ listed: snapshots, round: scene?.view.round ?? undefined, held: round, selected: place?.name, alarms, stale },
    ...{ roster, stations, want, version, act, changed },
  });
  byId("elevation-note").textContent = [
    ...(scene?.omissions ?? []),
    unsaved.length > 0 && "unsaved alarms are not marked",
  ]
    .filter(Boolean)
    .join("; ");
  // By the true time, works begin and end in a standstill too. It counts in steps of 10 s.
  const works = want("the works", "/api/works", `${version} ${status?.now?.slice(0, -2)}`).value;
  const fedStale = fedStaleness(stations, site);
  const lastFed = round === null ? fedView : status?.last_fed && want("the last fed round", "/api/fed/view", status.fed).value;
  const newestFed = { channels: {}, ...lastFed, fed: true, stale: Boolean(fedStale) || !lastFed };
  showSummary(roster.site, scene, alarms, { held, stale, fedStale, works, status, unsaved: unsavedNews(alarms, unsaved) });
  showLists({
    ...{ site: roster.site, roster, scene, newest: stream.newest && { ...stream.newest, stale }, status, alarms, shelves, pending, unsaved },
    ...{ newestFed, chosen, selected, held, watched, works, act, changed, mesh },
    // These are asked for only while their tab is open.
    absences: () =>
      held && round < saved
        ? want("the absences", `/api/absences?round=${round}`)
        : want("the absences", "/api/absences", saved),
    events: (path) => want("the log", path, version),
    exceedances: (what, path) => want(what, path, version),
    late: (path) => want("the late verdicts", path, status.late),
    pins: () => want("the pins", "/api/pins?limit=1000", version),
    revisions: () => want("the revisions", "/api/revisions", version),
  });
  showTimeline(want("the timeline", timelinePath(round ?? saved, saved), saved).value, scene?.view.round);
  mesh.showMissing(stream.newest?.unreached.count + stream.newest?.lost_relays.count > 0);
  showHealth(want("mesh health", "/api/health", saved).value, sideOf(site, false));
  return { scene, missing, pending, loaded: Boolean((scene || missing) && alarms) };
}

function render() {
  failures.clear();
  behind = false;
  const chosen = address();
  const asking = stations.status || roster;
  const site = asking ? want("the site", "/api/site", `${stream.newest?.revision ?? 0} ${stations.status?.fed > 0}`).value : undefined;
  if (site) stations.add(site.stations);
  if (site && !roster) wantRoster(site.revision);
  const stale = staleness(stations, stream, site);
  const shown = roster ? renderSite(site, chosen, stale) : {};
  if (roster && (stations.status?.serving || stations.status?.stale)) becomeReady();
  showControls(chosen.round, newestRound());
  showStations(stations);
  if (stations.status) showCaller(stations, want("your role", "/api/me", `${token()} ${stations.status.notes}`).value);
  else if (stations.current.locked) showCaller(stations, undefined, true);
  showBanners({ ...shown, fedStale: fedStaleness(stations, site), stations, site: roster?.site ?? site, failures, stale, behind, round: chosen.round, newest: stream.newest });
  if (roster) openAtLink(shown.loaded);
}

watchControls(newestRound, ready);
const offerMatches = watchFind(() => roster);
watchTabs();
watchLogFilter();
watchTrendControls();
watchSnapshots();
addEventListener("hashchange", changed);
addEventListener("pointerdown", ({ button, target }) => {
  pressing = button === 0 && target.closest("main a, main button") !== null;
});
for (const release of ["pointerup", "pointercancel", "blur"]) {
  addEventListener(release, () => {
    pressing = false;
    changed();
  });
}
changed();
