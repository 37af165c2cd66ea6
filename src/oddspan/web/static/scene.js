// What one round means for each sensor: its flag, whether that is new, and its mark on the elevation.

import { clock, count } from "./format.js";
import { holds, RELAY } from "./roster.js";

// A mesh in good order lacks about one reading in a hundred at worst.
const MOST_MISSING_SHARE = 0.05;

const outliersOf = (view) =>
  Object.values(view.channels).flatMap(({ flags }) => flags.filter((flag) => flag.threshold));

/** Whether `view` shows that this sensor was read and was no outlier. Missing data shows nothing. */
function wasClear(view) {
  const whole = Object.values(view?.channels ?? {}).every(({ flags, flagged }) => flags.length === flagged);
  if (!view || !isExact(view) || !whole) return () => false;
  const outliers = new Set(outliersOf(view).map((flag) => flag.number));
  return (number) =>
    !outliers.has(number) && !holds(view.unreached, number) && !holds(view.no_reading, number);
}

export const isExact = (view) => view.status === "complete" || view.status === "partial";

/** A reading beyond the wider limit is beyond the narrower too. */
const onSide = ({ beyond }, side) =>
  Math.max(0, ...beyond.filter(({ limit }) => limit.startsWith(side)).map(({ sensors }) => sensors.count));

export const hasLimits = ({ limits }) => Object.keys(limits).length > 0;

/** Limits judge any number of readings. */
export const needsDistances = (channel) => channel.threshold !== null || !hasLimits(channel);

export const outlierCount = (view) =>
  Object.values(view.channels).reduce((sum, each) => sum + each.outliers, 0);

export class Scene {
  /** `before` is the round before `view`, if it is at hand. Only the newest round has `alarms`. */
  constructor(site, roster, view, before, alarms, isFed = false) {
    Object.assign(this, { site, view, before, alarms, isFed });
    /** Itself, and that of the fed channels beside a mesh. */
    this.sides = [this];
    /** What its round is called within a sentence. */
    this.title = isFed ? `the fed round of ${clock(view.time)} UTC` : view.round === null ? "the mesh" : `round ${view.round}`;
    /** Where it is served whole. */
    this.path = isFed ? `/api/fed?since_ms=${Date.parse(view.time)}&limit=1` : `/api/rounds/${view.round}`;
    const clearBefore = wasClear(before);
    /** Places with their `channel`, their reading, and `fresh` for an outlier that was none a round ago. */
    this.flags = new Map();
    for (const channel of site.channels) {
      for (const flag of view.channels[channel.name]?.flags ?? []) {
        const fresh = flag.threshold && clearBefore(flag.number);
        this.flags.set(flag.sensor, { ...flag, name: flag.sensor, channel, fresh });
      }
    }

    this.marks = { new: [], standing: [], shelved: [], beyond: [], fresh: [], flagged: [] };
    /** The kind of mark of each sensor whose reading is flagged or in alarm. */
    this.kinds = new Map();
    const mark = (kind, place) => {
      if (this.kinds.has(place.name)) return;
      this.kinds.set(place.name, kind);
      this.marks[kind].push(place);
    };
    /** Each way in which the marks are less than the whole truth, in words. */
    this.omissions = roster.sampled
      ? [`grey and blue sensors are a sample of all ${count(site.sensors)}`]
      : [];
    // An overload may last a single round, so a limit alarm also marks the sensor that last raised it.
    const placesOf = ({ kind, place, sensors, cleared, beyond, beyond_now: now }) => {
      if (cleared !== null) return [];
      if (kind === "drift") return roster.within(sensors);
      if (kind !== "limit") return kind === "outlier" ? [place] : [];
      const newest = roster.within(sensors).filter(({ name }) => name === beyond.newest?.sensor);
      return now?.sensors.count > 0 ? [...roster.within(now.sensors), ...newest] : roster.within(sensors);
    };
    for (const state of alarms ? ["new", "standing", "shelved"] : []) {
      const listed = alarms.alarms.filter((alarm) => alarm.state === state);
      // Marking only some of a flood would make it seem to be in one part of the structure.
      if (listed.length < (alarms.counts[state] ?? 0))
        this.omissions.push(`too many ${state} alarms to mark`);
      else for (const alarm of listed) for (const place of placesOf(alarm)) mark(state, place);
    }
    if (outliersOf(view).length < outlierCount(view))
      this.omissions.push("only the furthest outliers are marked");
    const breaches = Object.values(view.channels).flatMap(({ beyond }) => beyond);
    for (const { sensors } of breaches) for (const place of roster.within(sensors)) mark("beyond", place);
    /** How many readings are beyond a limit. */
    this.beyond = Object.values(view.channels).reduce((sum, each) => sum + onSide(each, "low") + onSide(each, "high"), 0);
    for (const flag of this.flags.values()) if (flag.threshold) mark(flag.fresh ? "fresh" : "flagged", flag);
    // A refused round lists every sensor as unreached, which says nothing about any one of them.
    this.marks.unreached = view.status === "refused" ? [] : roster.within(view.unreached);
    this.marks.lost = view.status === "refused" ? [] : roster.within(view.lost_relays);
    this.marks.relay = roster.byChannel.get(RELAY) ?? [];
    this.marks.silent = roster.within(view.no_reading);

    const judged = site.channels.filter((each) => !(view.channels[each.name]?.too_few && needsDistances(each)));
    const overdue = alarms?.alarms.filter(({ kind, cleared }) => ["unreached", "no_reading"].includes(kind) && cleared === null);
    const rests = ({ number }) => holds({ ranges: site.slow ?? [] }, number) && !overdue?.some(({ sensors }) => holds(sensors, number));
    const lacking = [...this.marks.unreached, ...this.marks.silent];
    /** Those without a reading that are not due in every round, and that no alarm says are overdue. */
    this.resting = lacking.filter(rests);
    const missing = Map.groupBy(lacking.filter((place) => !rests(place)), ({ channel }) => channel);
    const lacksMany = (channel) =>
      missing.get(channel)?.length > MOST_MISSING_SHARE * roster.byChannel.get(channel)?.length;
    // Ranges that are only a sample cannot tell the channels apart.
    const allLackMany =
      !(view.unreached.exact && view.no_reading.exact) &&
      view.covered < (1 - MOST_MISSING_SHARE) * site.sensors;
    /** The channels with too few readings for a verdict, and those of the rest that lack many. */
    this.unjudged = site.channels.filter((channel) => !judged.includes(channel));
    this.sparse = judged.filter((channel) => allLackMany || lacksMany(channel));
    const onlyRests = (channel) => !missing.has(channel) && this.resting.some((place) => place.channel === channel);
    this.thin = this.sparse.length > 0 || !this.unjudged.every(onlyRests);
  }

  /** Takes in the flags and the marks of the fed channels. */
  add(fed) {
    this.sides.push(fed);
    for (const [name, flag] of fed.flags) this.flags.set(name, flag);
    for (const kind of ["beyond", "fresh", "flagged"]) this.marks[kind].push(...fed.marks[kind]);
    for (const [name, kind] of fed.kinds) this.kinds.set(name, kind);
  }

  /** What to draw, of both sides. */
  get allMarks() {
    const both = (kind) => this.sides.flatMap(({ marks }) => marks[kind]);
    return (this.drawn ??= { ...this.marks, unreached: both("unreached"), silent: both("silent") });
  }

  /** The scene of a channel's side, if that has a round to show. */
  of(channel) {
    return channel.fed ? this.sides[1] : this;
  }

  /** Its kind of mark, if this round has no reading of the sensor. */
  absence({ number, channel }) {
    if (channel.fed && !this.isFed) return this.sides[1]?.absence({ number, channel }) ?? null;
    if (channel === RELAY) return holds(this.view.lost_relays, number) ? "lost" : "relay";
    if (holds(this.view.unreached, number)) return "unreached";
    return holds(this.view.no_reading, number) ? "silent" : null;
  }
}

/** What each kind of mark is called. */
export const MARK_NAMES = {
  new: "New alarm",
  standing: "Standing alarm",
  shelved: "Shelved alarm",
  beyond: "Beyond a limit",
  fresh: "New outlier",
  flagged: "Outlier",
  unreached: "Unreached",
  silent: "No reading",
  relay: "Relay",
  lost: "Lost relay",
};
