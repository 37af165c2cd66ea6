// Every reason not to take the page at face value: lost contact, stale, pending, past, or not exact.

import { roundLink } from "./address.js";
import { byId, fill, h } from "./dom.js";
import { count, duration, moment, plural, sentence } from "./format.js";

const LATE_ROUNDS = 2.5;
const LEAST_PATIENCE_S = 10;

/** Seconds since the last round, if the next is overdue. A cluster may run at any speed. */
function overdue({ since_saved_s, pace_s }, site, newest) {
  // A station that has saved nothing since it started has only the round's own time to go by.
  const age = since_saved_s ?? (Date.now() - Date.parse(newest.time)) / 1000;
  return age > Math.max(LEAST_PATIENCE_S, LATE_ROUNDS * (pace_s ?? site.round_seconds)) ? age : null;
}

const banner = (kind, title, ...words) =>
  h("p", { class: `banner ${kind}` }, h("strong", null, title), " ", words);

function why({ reason, awaiting }) {
  return [sentence(reason), awaiting.length > 0 && ` Waiting for ${awaiting.join(", ")}.`];
}

function aboutCluster({ stations, site, newest, late, pending }) {
  const { status } = stations;
  const shown = newest ? ` The page stops at round ${newest.round}, ${moment(newest.time)}.` : "";
  if (stations.current.locked) return banner("warning", "Locked.", "The station needs a token.", shown);
  if (status === undefined) return banner("plain", "Connecting.");
  if (status === null) return banner("warning", "No station answers.", "Still trying.", shown);
  if (!status.serving) return banner("warning", "No station has caught up.", why(status), shown);
  // In a healthy cluster every round is pending for a moment.
  if (!status.saving) {
    const waiting =
      status.pending > 0 && ` ${plural(status.pending, "round")} pending, which may still change.`;
    const look = pending && " They are listed under Pending.";
    return banner("warning", "Rounds are not being saved.", why(status), waiting, look, shown);
  }
  if (late)
    return banner("warning", "Stale.", `Round ${status.last_saved} is saved but does not arrive.`, shown);
  if (status.last_saved === null) return banner("plain", "Waiting for the first round.");
  if (!newest || !site) return banner("plain", "Loading.");
  const age = overdue(status, site, newest);
  // In coarse steps, as a screen reader speaks every change.
  return (
    age && banner("warning", "Stale.", `No new round for over ${duration(Math.floor(age / 10) * 10)}.`, shown)
  );
}

function aboutAddress({ round, newest, missing }) {
  if (round === null) return null;
  const back = roundLink(null, "Back to live");
  if (missing) return banner("plain", `Round ${round} has not been saved.`, back);
  const behind =
    newest && newest.round > round ? `The newest is ${plural(newest.round - round, "round")} later. ` : "";
  return banner("plain", `Held at round ${round}.`, behind, back);
}

function aboutVerdict({ view }) {
  if (view?.status === "refused")
    return banner("warning", `Round ${view.round} has no verdict.`, sentence(view.reason));
  if (view?.status !== "incomplete") return null;
  const meaning = `The outliers shown are proved over ${count(view.covered)} readings, but there may be more.`;
  return banner("warning", `Round ${view.round} is not exact.`, sentence(view.reason), " ", meaning);
}

function aboutFailures({ stations, failures }) {
  if (!stations.status?.serving) return null;
  return [...failures].map(([what, error]) =>
    banner("warning", `Could not load ${what}.`, sentence(error.message), " Still trying."),
  );
}

function aboutSettings({ stations: { status } }) {
  return status?.warning ? banner("warning", "Check the settings.", sentence(status.warning)) : null;
}

export function showBanners(state) {
  const parts = [aboutCluster, aboutSettings, aboutFailures, aboutAddress, aboutVerdict];
  fill(byId("banners"), ...parts.map((about) => about(state)));
}
