"""The centralized computation that the benchmarks hold verdicts against. It uses nothing from `detect`."""

from typing import NamedTuple

import numpy as np


class Claim(NamedTuple):
    """One channel's verdict. The lists hold (sensor, value, distance), in steps."""

    too_few: bool
    threshold: list
    top: list
    certain: list


def distances(ordered, k):
    """A reading and its k nearest are a run of the sorted readings, so take the best such run."""
    best, runs = np.full(len(ordered), np.inf), len(ordered) - k
    for before in range(k + 1):
        own, into = ordered[before : before + runs], best[before : before + runs]
        np.minimum(into, np.maximum(own - ordered[:runs], ordered[k:] - own), out=into)
    return best


def channel_fault(channel, claim, sensors, values, absent, finished):
    """What is wrong with the claim about these covered readings, or None."""
    if claim.too_few != (len(values) <= channel.k):
        return "too_few is wrong"
    if claim.too_few:
        return "lists without a distance" if claim.threshold or claim.top else None
    ordered = np.sort(values)
    # More than k + 1 equal readings, or than a whole top list, change no distance and no rank.
    enough = max(channel.k + 1, channel.top or 0)
    ordered = ordered[np.append(np.ones(enough, bool), ordered[enough:] != ordered[:-enough])[: len(ordered)]]
    gaps = distances(ordered, channel.k)
    threshold = np.inf if channel.threshold_steps is None else channel.threshold_steps
    top = min(channel.top or 0, len(values))
    far = gaps >= min(threshold, np.partition(gaps, -top)[-top] if top else np.inf)
    rows = np.flatnonzero(np.isin(values, ordered[far]))
    own = gaps[np.searchsorted(ordered, values[rows])]
    order = np.lexsort((rows, -own))[: max(top, np.count_nonzero(own >= threshold))]
    ranking = list(zip(sensors[rows][order].tolist(), values[rows][order], own[order], strict=True))
    outliers = [entry for entry in ranking if entry[2] >= threshold]
    if not finished:
        listed, top = set(claim.threshold), min(top, len(claim.top))
        outliers = [entry for entry in outliers if entry in listed]
    if claim.threshold != outliers:
        return "the threshold list is wrong"
    if claim.top != ranking[:top]:
        return "the top list is wrong"
    for (_, value, _), certain in zip(claim.threshold, claim.certain, strict=True):
        near = np.searchsorted(ordered, value + threshold) - np.searchsorted(ordered, value - threshold + 1)
        if (certain and threshold and near - 1 + absent >= channel.k) or not (certain or absent):
            return "`certain` is wrong"
    return None


class Oracle:
    def __init__(self, site):
        self._site = site
        self._readings = site.readings(np.arange(site.sensors))
        self._members = [np.flatnonzero(site.channel_of == row) for row in range(len(site.channels))]

    def decision_fault(self, decision):
        """What is wrong with a Decision, or None."""

        def numbers(ranges):
            return np.concatenate([np.arange(0), *(np.arange(*each) for each in ranges)])

        def entries(found):
            return [(each.sensor, each.value, each.distance) for each in found]

        claims = [
            Claim(v.too_few, entries(v.threshold), entries(v.top), [each.certain for each in v.threshold])
            for v in decision.channels
        ]
        return self._fault(decision, numbers(decision.unreached), numbers(decision.no_reading), claims)

    def numbers(self, listed):
        """Of a served list of names, or of ranges in a roster that no revision has reordered."""
        number = self._site.number
        if not listed or isinstance(listed[0], str):
            return np.fromiter(map(number, listed), np.int64)
        return np.concatenate([np.arange(number(each.first), number(each.last) + 1) for each in listed])

    def round_fault(self, round):
        """What is wrong with a Round, as a station serves it, or None."""
        number, numbers = self._site.number, self.numbers

        def claim(channel):
            def entries(found, step=channel.resolution):
                return [
                    (number(e.sensor), np.rint(e.value / step), np.rint(e.distance / step)) for e in found
                ]

            v = round.channels[channel.name]
            return Claim(v.too_few, entries(v.threshold), entries(v.top), [e.certain for e in v.threshold])

        claims = [claim(channel) for channel in self._site.channels]
        return self._fault(round, numbers(round.unreached), numbers(round.no_reading), claims)

    def _fault(self, record, unreached, no_reading, claims):
        if record.status == "refused":
            empty = not record.covered and not any(claim.threshold or claim.top for claim in claims)
            return None if empty else "a refusal with a verdict"
        values = self._readings(record.round)
        covered, heard = np.ones((2, len(values)), bool)
        covered[unreached] = covered[no_reading] = heard[unreached] = False
        if not record.covered == covered.sum() == len(values) - len(unreached) - len(no_reading):
            return "the coverage does not add up"
        if np.isnan(values[covered]).any() or not np.isnan(values[no_reading]).all():
            return "no_reading is wrong"
        finished = record.status != "incomplete"
        if finished and (record.status == "partial") != bool(len(unreached)):
            return "the status is wrong"
        for channel, claim, members in zip(self._site.channels, claims, self._members, strict=True):
            sensors, absent = members[covered[members]], np.count_nonzero(~heard[members])
            if fault := channel_fault(channel, claim, sensors, values[sensors], absent, finished):
                return f"{channel.name}: {fault}"
        return None
