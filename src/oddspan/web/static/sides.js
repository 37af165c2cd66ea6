// A site with fed channels beside its mesh: each side has its own round, and the page shows both.

import { Scene } from "./scene.js";

const NONE = { count: 0, ranges: [], exact: true, names: [] };

/** Stands for the mesh's round until it has had one, so that the fed channels show meanwhile. */
export const noRound = (fed) => ({
  ...{ round: null, time: fed.time, revision: fed.revision, status: "refused", reason: "the mesh has had no round yet" },
  ...{ covered: 0, passes: 0, channels: {}, unreached: NONE, no_reading: NONE, lost_relays: NONE },
});

/** The site as if it had only the channels of one side. */
export function sideOf(site, fed) {
  if (!site.fed_seconds) return site;
  const channels = site.channels.filter((channel) => channel.fed === fed);
  if (!fed) return { ...site, channels, sensors: site.sensors - site.fed_sensors };
  return { ...site, channels, sensors: site.fed_sensors, interval_seconds: site.fed_seconds };
}

/** Of the feed's newest round or, beside a held round of the mesh, of the nearest to that. */
export function fedPath({ fed_seconds: seconds }, status, held) {
  if (!seconds || !status?.last_fed) return null;
  if (!held) return "/api/fed/view";
  const [since, until] = [-500, 500].map((share) => Math.round(Date.parse(held.time) + share * seconds));
  return `/api/fed/view?since_ms=${since}&until_ms=${until}`;
}

/** The mesh's scene. With a `fedView`, it has that side's flags and marks too. */
export function sceneOf(roster, view, before, alarms, fedView) {
  const scene = new Scene(sideOf(roster.site, false), roster, view, before, alarms);
  if (fedView) scene.add(new Scene(sideOf(roster.site, true), roster, fedView, null, alarms, true));
  return scene;
}
