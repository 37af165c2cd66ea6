// Whether the newest round on the page is the state of the structure now, and if not, why not.

import { duration, plural, sentence } from "./format.js";

const LATE_ROUNDS = 2.5;
const LEAST_PATIENCE_S = 10;

// A station that restarts forgets when the last round came, and how often rounds come. The page does not.
const seen = { round: undefined, at: undefined, arrived: false, pace_s: null };

function watch({ last_saved, pace_s }) {
  seen.pace_s = pace_s ?? seen.pace_s;
  const round = last_saved ?? -1;
  if (round <= seen.round) return;
  Object.assign(seen, { round, at: performance.now(), arrived: seen.round !== undefined });
}

/** A cluster may run at any speed and a round may bear any date, so only waiting tells that one is late. */
function overdue({ since_saved_s }, site) {
  const age = Math.max(since_saved_s ?? 0, (performance.now() - seen.at) / 1000);
  // In coarse steps, as a screen reader speaks every change.
  if (age > Math.max(LEAST_PATIENCE_S, LATE_ROUNDS * (seen.pace_s ?? site.round_seconds)))
    return `No new round for over ${duration(Math.floor(age / 10) * 10)}.`;
  return since_saved_s === null && !seen.arrived ? "No round has come since this station started." : null;
}

const why = ({ reason, awaiting }) =>
  `${sentence(reason)}${awaiting.length > 0 ? ` Waiting for ${awaiting.join(", ")}.` : ""}`;

/** A title and the cause while no new round can be counted on. Otherwise null. */
export function staleness({ current, all, status }, { late }, site) {
  if (current.locked) return ["Locked.", "The station needs a token."];
  if (status === undefined) return null;
  if (status === null) return ["No station answers.", "Still trying."];
  if (!status.serving) return ["No station has caught up.", why(status)];
  watch(status);
  if (!status.saving) {
    const waiting =
      status.pending > 0 ? ` ${plural(status.pending, "round")} pending, which may still change.` : "";
    return ["Rounds are not being saved.", why(status) + waiting];
  }
  if (late) return ["Stale.", `Round ${status.last_saved} is saved but does not arrive.`];
  // Only the leader needs the hosts.
  const { reason } = all.find(({ name }) => name === status.leader)?.status ?? status;
  if (reason) return [site?.fed_sensors ? "The mesh has no rounds." : "No rounds are being made.", sentence(reason)];
  const wait = site && status.last_saved !== null && overdue(status, site);
  return wait ? ["Stale.", wait] : null;
}

/** The same for the fed channels beside a mesh. It has no words where `staleness` has the cause. */
export function fedStaleness({ all, status }, site) {
  if (!site?.fed_sensors || status === undefined) return null;
  if (!status?.serving || !status.saving) return [];
  const { feed_standstill: cause } = all.find(({ name }) => name === status.leader)?.status ?? status;
  return cause ? ["The fed channels have no rounds.", sentence(cause)] : null;
}
