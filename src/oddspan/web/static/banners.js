// Every reason not to take the page at face value: lost contact, stale, pending, past, thin, not exact,
// or unable to alarm.

import { roundLink } from "./address.js";
import { banner, byId, fill } from "./dom.js";
import { count, moment, plural, sentence } from "./format.js";

const names = (things) => things.map(({ name }) => name).join(", ");

function aboutCluster({ stations: { status }, stale, behind, site, newest, pending }) {
  const shown = newest && ` The page stops at round ${newest.round}, ${moment(newest.time)}.`;
  if (stale) return banner("warning", ...stale, pending && " They are listed under Pending.", shown);
  if (behind) return banner("warning", "Stale.", "This station could not catch up with the others, so the page may lack new alarms and actions.");
  if (status === undefined) return banner("plain", "Connecting.");
  if (status.last_saved === null) return banner("plain", "Waiting for the first round.");
  return newest && site ? null : banner("plain", "Loading.");
}

function aboutAddress({ round, newest, missing, scene }) {
  if (round === null) return null;
  const back = roundLink(null, "Back to live");
  if (missing) return banner("plain", `Round ${round} has not been saved.`, back);
  if (scene && scene.view.round !== round)
    return banner("plain", `Round ${round} has not loaded.`, `The page still shows round ${scene.view.round}. `, back);
  const behind =
    newest && newest.round > round ? `The newest is ${plural(newest.round - round, "round")} later. ` : "";
  return banner("plain", `Held at round ${round}.`, behind, back);
}

const aboutFeed = ({ fedStale }) => fedStale?.length > 0 && banner("warning", ...fedStale);

const ofEachSide = (about) => ({ scene }) => scene?.sides.map(about);

function aboutVerdict({ view, title }) {
  if (view.round === null) return null;
  if (view.status === "refused") return banner("warning", sentence(`${title} has no verdict`), sentence(view.reason));
  if (view.status !== "incomplete") return null;
  const meaning = `The outliers shown are proved over ${count(view.covered)} readings, but there may be more.`;
  return banner("warning", `Round ${view.round} is not exact.`, sentence(view.reason), " ", meaning);
}

function aboutCoverage(scene) {
  if (!scene.thin && !scene.resting.length) return null;
  return banner(
    scene.thin ? "warning" : "plain",
    sentence(`${scene.title} covers ${count(scene.view.covered)} of ${plural(scene.site.sensors, "sensor")}`),
    scene.resting.length > 0 && `${plural(scene.resting.length, "sensor")} ${scene.resting.length > 1 ? "are" : "is"} not due in every round. `,
    scene.unjudged.length > 0 && `Too few readings to judge ${names(scene.unjudged)}. `,
    scene.sparse.length > 0 &&
      `Many readings of ${names(scene.sparse)} are missing: outliers may be among them, and others may only lack their twins.`,
  );
}

const aboutCriteria = ({ stations: { status } }) =>
  status?.cannot_alarm.map((words) => banner("warning", "Damage can go without an alarm.", sentence(words)));

function aboutFailures({ stations, failures }) {
  if (!stations.status?.serving) return null;
  return [...failures].map(([what, error]) =>
    banner("warning", `Could not load ${what}.`, sentence(error.message), " Still trying."),
  );
}

/** Of every station: the one that should send the webhook may not be the one that the page reads from. */
function aboutStations({ stations: { all } }) {
  const warning = all.filter(({ status }) => status?.warning);
  return [...Map.groupBy(warning, ({ status }) => status.warning)].map(([words, stations]) =>
    banner("warning", `Trouble at station ${names(stations)}.`, sentence(words)),
  );
}

export function showBanners(state) {
  const parts = [aboutCluster, aboutFeed, aboutStations, aboutFailures, aboutAddress, ...[aboutVerdict, aboutCoverage].map(ofEachSide), aboutCriteria];
  fill(byId("banners"), ...parts.map((about) => about(state)));
}
