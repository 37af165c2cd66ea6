"""The second query that alarms ask behind a feed, by a plain count from the true values."""

import numpy as np

from harness.promises.truth import EXACT


def is_fed(round, truth):
    return round["status"] in EXACT and round["decided_after_s"] == 0 and truth.feed["save_values"]


def apart(values, is_read, is_failed, unreached, k, d):
    """Of one channel, whose `values` are each sensor's latest, or NaN. None if it has too few to compare.

    Otherwise by sensor: its value, its distance, whether that is certain, and whether k others are near.
    """
    is_known = ~np.isnan(values)
    is_peer = is_known & ~is_failed
    if 4 * is_failed.sum() > is_known.sum() or is_peer.sum() <= k:
        is_peer = is_known
    if is_peer.sum() <= k:
        return None
    found = {}
    for sensor in np.flatnonzero(is_read).tolist():
        gaps = np.where(np.arange(len(values)) == sensor, np.inf, abs(values - values[sensor]))
        if (near := np.sum(gaps[is_peer] < d)) < k:
            distance = np.sort(gaps[is_peer])[k - 1]
            found[sensor] = values[sensor], distance, near + unreached < k, np.sum(gaps < d) >= k
    return found


class Peers:
    """Takes a site's rounds in their order. It knows no `due_seconds` and no late verdicts."""

    def __init__(self, sensors):
        self._read_in, self._read_under = np.full(sensors, -np.inf), [None] * sensors
        self.values = np.full(sensors, np.nan)
        """The latest, while they are carried."""
        self.judged = np.zeros(sensors, bool)
        """The sensors whose readings of the last round had enough others to be compared with."""

    def take(self, round, truth, listed, failed):
        """Returns the readings that are apart, in the form of `listed`, and those in a failed crowd."""
        number, unreached = round["round"], truth.mask(round["unreached"])
        is_read = truth.in_use & ~unreached & ~truth.mask(round["no_reading"])
        for sensor in np.flatnonzero(is_read):
            self._read_in[sensor], self._read_under[sensor] = number, truth
        is_carried = (number - self._read_in) * truth.round_seconds <= truth.feed["carry_seconds"]
        self.values = np.array([self._steps(s, truth) if own else np.nan for s, own in enumerate(is_carried)])
        found, crowded, self.judged = dict(listed), set(), np.zeros_like(is_read)
        for name in (name for name, query in truth.channels.items() if "threshold" in query):
            sensors = np.flatnonzero((truth.channel_of == name) & truth.in_use).tolist()
            terms = unreached[sensors].sum(), truth.channels[name]["k"], truth.d(sensors[0])
            own = apart(self.values[sensors], is_read[sensors], np.isin(sensors, [*failed]), *terms)
            self.judged[sensors] = is_read[sensors] & (own is not None)
            for place, sensor in enumerate(sensors) if own is not None else ():
                if sensor in listed and listed[sensor][2]:
                    continue
                found.pop(sensor, None)
                if place in own:
                    found[sensor] = own[place][:3]
                    crowded |= {sensor} if own[place][3] else set()
        return found, crowded

    def _steps(self, sensor, truth):
        """Its latest reading, in the steps of now."""
        then = self._read_under[sensor]
        units = {each.query(sensor).get("unit", "") for each in (then, truth) if each.in_use[sensor]}
        if len(units) > 1 or then.per_kelvin[sensor] != truth.per_kelvin[sensor]:
            return np.nan
        level = then.steps[int(self._read_in[sensor]), sensor] * then.step[sensor] + then.zero[sensor]
        return np.rint((level - truth.zero[sensor]) / truth.step[sensor])
