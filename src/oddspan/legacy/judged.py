"""What one round shows of its sensors and their crowds. Everything is in steps."""

from bisect import bisect, bisect_left
from collections import defaultdict
from collections.abc import Callable, Container, Iterable, Sequence
from dataclasses import dataclass
from functools import cached_property, lru_cache
from itertools import islice
from operator import attrgetter
from typing import Final, NamedTuple

import numpy as np

from oddspan.api.views import values_in_roster
from oddspan.detect.exact import StepOutlier
from oddspan.log.decision import Band, Decision, Explanation, Ranges, ranges
from oddspan.log.values import Value
from oddspan.site.model import Site

_VALUE: Final = attrgetter("value")


class ValueRange(NamedTuple):
    """The values from `low` to `high`, both included."""

    low: float
    high: float

    def gap(self, value: float) -> float:
        return max(self.low - value, value - self.high, 0)

    def scaled(self, scale: float) -> "ValueRange":
        return ValueRange(self.low * scale, self.high * scale)


class Return(NamedTuple):
    """The sensors from `start` up to `stop` have a reading again, after an absence from round `first` on."""

    start: int
    stop: int
    first: int


@dataclass
class Judged:
    """One round, with the site under its revision. Whatever is slow to decode waits until it is needed."""

    decision: Decision
    site: Site
    explain: Callable[[], Explanation]
    find_returns: Callable[[], Iterable[Return]]

    @property
    def has_verdict(self) -> bool:
        return self.decision.status in ("complete", "partial")

    @cached_property
    def listed(self) -> dict[int, StepOutlier]:
        return {
            outlier.sensor: outlier for channel in self.decision.channels for outlier in channel.threshold
        }

    @cached_property
    def values(self) -> dict[int, Value]:
        return values_in_roster(self.decision, self.site)

    @cached_property
    def values_by_channel(self) -> dict[int, dict[int, Value]]:
        parted: dict[int, dict[int, Value]] = defaultdict(dict)
        for channel, each in zip(
            self.site.channels_of([*self.values]).tolist(), self.values.values(), strict=True
        ):
            parted[channel][each.sensor] = each
        return parted

    @cached_property
    def _rising(self) -> dict[int, list[Value]]:
        return {
            channel: sorted(each.values(), key=_VALUE) for channel, each in self.values_by_channel.items()
        }

    @cached_property
    def explanation(self) -> Explanation:
        return self.explain()

    @cached_property
    def returns_by_channel(self) -> dict[int, list[Return]]:
        parted: dict[int, list[Return]] = defaultdict(list)
        for each in self.find_returns():
            for channel in np.unique(self.site.channel_of[each.start : each.stop]).tolist():
                parted[channel].append(each)
        return parted

    @cached_property
    def missing(self) -> Ranges:
        """The sensors of which it has no reading, for whatever reason."""
        return ranges((), [*self.decision.unreached, *self.decision.no_reading])

    @cached_property
    def missing_by_channel(self) -> list[int]:
        return count_by_channel(self.site, self.missing)

    def channel(self, sensor: int) -> int:
        """-1 for one that only a later revision has. A round can come after one under that."""
        return int(self.site.channel_of[sensor]) if sensor < self.site.sensors else -1

    def threshold(self, sensor: int) -> int:
        return self.site.channels[self.channel(sensor)].threshold_steps or 1

    def k(self, sensor: int) -> int:
        return self.site.channels[self.channel(sensor)].k

    def bands(self, channel: int) -> Sequence[Band]:
        return self.explanation.histograms[channel] if self.explanation.histograms else []

    def near(self, known: Value | StepOutlier) -> list[Value]:
        """The other saved readings within the threshold of this one, the nearest first."""
        peers, threshold = self._rising.get(self.channel(known.sensor), []), self.threshold(known.sensor)
        low, high = known.value - threshold, known.value + threshold
        near = peers[bisect(peers, low, key=_VALUE) : bisect_left(peers, high, key=_VALUE)]
        others = (each for each in near if each.sensor != known.sensor)
        return sorted(others, key=lambda each: (abs(each.value - known.value), each.sensor))

    def proves(self, outlier: StepOutlier) -> bool:
        """Whether it is an outlier whatever is missing. `certain` covers only the unreached sensors."""
        channel = self.channel(outlier.sensor)
        if not outlier.certain or not self.missing_by_channel[channel]:
            return outlier.certain
        return len(self.near(outlier)) + self.missing_by_channel[channel] < self.site.channels[channel].k

    def has_regained(self, missing: Ranges, channel: int) -> bool:
        """Whether it has a reading of a sensor of that channel which was `missing` in another round."""
        return self._has_more(missing, self.missing, channel)

    def lacks_the_same(self, missing: Ranges, channel: int) -> bool:
        return not (self.has_regained(missing, channel) or self._has_more(self.missing, missing, channel))

    def _has_more(self, these: Ranges, those: Ranges, channel: int) -> bool:
        return any((self.site.channel_of[a:b] == channel).any() for a, b in without(these, those))

    def hears_most(self, channel: int) -> bool:
        return 2 * self.missing_by_channel[channel] < self.size(channel)

    def size(self, channel: int) -> int:
        return _sizes(self.site)[channel]

    def crowds(self, channel: int, suspect: Container[int]) -> list[ValueRange]:
        """Those of sound readings, in rising order.

        Six slack hangers must not vouch for each other, so suspects count only if no other crowd is left.
        """
        sound = self.headcounts(channel, suspect)
        if sound or not self.bands(channel) or self.decision.channels[channel].threshold:
            return [*sound]
        return [*self.headcounts(channel, ())]

    def headcounts(self, channel: int, without: Container[int]) -> dict[ValueRange, int]:
        """Where more than k readings lie with no gap of a threshold between them, and at least how many."""
        settings = self.site.channels[channel]
        groups = self.groups(channel, without, settings.threshold_steps or 1)
        return {span: count for span, count in groups.items() if count > settings.k}

    def groups(self, channel: int, without: Container[int], gap: float) -> dict[ValueRange, int]:
        """Where any number of readings lie with no such gap between them, and at least how many."""
        settings, bands = self.site.channels[channel], self.bands(channel)
        values = self.values_by_channel[channel].values()
        left_out = sorted(each.value for each in values if each.sensor in without)
        groups: list[tuple[int, int, int]] = []
        for band in bands:
            low, count = band.low, band.count - bisect(left_out, band.high) + bisect_left(left_out, band.low)
            if (count := max(count, band.at_least * (settings.k + 1))) <= 0:
                continue
            if groups and low - groups[-1][1] < gap:
                low, _, before = groups.pop()
                count += before
            groups.append((low, band.high, count))
        return {ValueRange(low, high): count for low, high, count in groups}


def is_among(sensor: int, sensors: Ranges) -> bool:
    return any(start <= sensor < stop for start, stop in sensors)


def without(these: Ranges, those: Ranges) -> Ranges:
    left: Ranges = []
    for start, stop in these:
        edges = [start]
        for a, b in islice(those, bisect(those, start, key=lambda each: each[1]), None):
            if a >= stop:
                break
            edges += a, b
        left += [(a, b) for a, b in zip(edges[::2], [*edges[1::2], stop], strict=True) if a < b]
    return left


def count_by_channel(site: Site, sensors: Ranges) -> list[int]:
    channels = np.concatenate([site.channel_of[:0], *(site.channel_of[a:b] for a, b in sensors)])
    counts: list[int] = np.bincount(channels, minlength=len(site.channels)).tolist()
    return counts


@lru_cache(4)
def _sizes(site: Site) -> list[int]:
    return count_by_channel(site, site.roster)
