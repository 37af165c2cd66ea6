"""What a channel's past shows about where its sensors belong, though their own values were never saved.

More than k sensors that fail alike at once are never listed, and look like any sound crowd. Only their
channel tells: it has more crowds than its sensors formed when they were first heard.
"""

from collections.abc import Container, Iterable
from typing import Self

from msgspec import Struct

from oddspan.legacy.judged import Judged, ValueRange, count_by_channel, is_among, without
from oddspan.legacy.outline import FEW
from oddspan.legacy.warmth import LEAP
from oddspan.log.decision import Ranges, ranges
from oddspan.log.values import Value


class ChannelCensus(Struct):
    """Of one channel. Its ranges may hold other channels' sensors too. Everything is in steps."""

    groups: int
    """Into so many its readings fell, apart from proved outliers."""
    gap: float
    """The threshold that parted them."""
    uncounted: Ranges
    """The sensors that had no reading then, or have been displaced since. They may form further crowds."""
    unplaced: Ranges
    """Those not known to have lain in its only crowd since their last alarm, or displacement."""
    unheard: Ranges
    """Those that no verdict since has covered, before the present round."""
    width: float = 0
    """The greatest that its only crowd had when any were found in it."""
    parted: Ranges | None = None
    """While its only crowd is split, who was missing when that last showed."""

    @classmethod
    def of(cls, round: Judged, channel: int, proved: Container[int]) -> Self:
        gap = round.site.channels[channel].threshold_steps or 1
        everyone = [(0, round.site.sensors)]
        return cls(len(_groups(round, channel, proved, gap)), gap, round.missing, everyone, everyone)

    def recount(self, round: Judged, channel: int, proved: Container[int]) -> None:
        """If the round leaves room for fewer unknown crowds."""
        least = round.site.channels[channel].k + 1
        room = count_by_channel(round.site, self.uncounted)[channel] // least if self.uncounted else 0
        if room and round.missing_by_channel[channel] // least < room and round.bands(channel):
            groups = len(_groups(round, channel, proved, self.gap))
            self.groups, self.uncounted = min(groups, self._most_crowds(round, channel)), round.missing

    def has_new_crowd(self, round: Judged, channel: int, proved: Container[int]) -> bool | None:
        """None if so many sensors are missing that it may stand in for one of the old."""
        settings = round.site.channels[channel]
        gap = max(self.gap, settings.threshold_steps or 1)
        if count_crowds(round, channel, proved, gap) > self._most_crowds(round, channel):
            return True
        lost = count_by_channel(round.site, without(round.missing, self.uncounted))[channel]
        return None if lost > max(settings.k, FEW * round.size(channel)) else False

    def follow_parting(self, round: Judged, channel: int, suspect: Container[int]) -> None:
        """For a channel that had only one crowd. It has one again only if no second can be missing."""
        if len(round.crowds(channel, suspect)) > 1:
            self.parted = round.missing
        elif self.parted is not None:
            lost = count_by_channel(round.site, without(round.missing, self.parted))[channel]
            self.parted = self.parted if lost else None

    def _most_crowds(self, round: Judged, channel: int) -> int:
        heard = count_by_channel(round.site, without(self.uncounted, round.missing))[channel]
        return self.groups + heard // (round.site.channels[channel].k + 1)

    def can_place(self, round: Judged, channel: int, suspect: Iterable[int]) -> bool:
        return bool(self.unplaced) and round.has_regained(without(self.unplaced, ranges(suspect)), channel)

    def place(self, round: Judged, channel: int, lone: ValueRange) -> None:
        """If every reading outside the only crowd has come by name, all other sensors lie in it."""
        threshold = round.site.channels[channel].threshold_steps or 1
        bands = [b for b in round.bands(channel) if max(lone.gap(b.low), lone.gap(b.high)) > threshold]
        spans = [ValueRange(band.low, band.high) for band in bands]
        values = round.values_by_channel[channel].values()
        named = [each.sensor for each in values if any(not span.gap(each.value) for span in spans)]
        if not any(band.at_least for band in bands) and sum(band.count for band in bands) <= len(named):
            found = without(self.unplaced, ranges(named, round.missing))
            if count_by_channel(round.site, found)[channel]:
                self.width = max(self.width, lone.high - lone.low)
            self.unplaced = without(self.unplaced, found)

    def has_left(self, known: Value, lone: ValueRange, threshold: int) -> bool:
        """Whether it has moved out of the only crowd, and that has not just shrunk away from it."""
        shrunk = max(self.width - (lone.high - lone.low), 0)
        return lone.gap(known.value) > shrunk + LEAP * threshold and not is_among(known.sensor, self.unplaced)

    def unplace(self, sensor: int) -> None:
        self.unplaced = ranges([sensor], self.unplaced)

    def revised(self, scale: float, displaced: Ranges, added: Ranges) -> "ChannelCensus":
        uncounted, unplaced = (ranges((), [*each, *displaced]) for each in (self.uncounted, self.unplaced))
        gap, width = self.gap * scale, self.width * scale
        unheard = ranges((), [*self.unheard, *added])
        return ChannelCensus(self.groups, gap, uncounted, unplaced, unheard, width, self.parted)


def count_crowds(round: Judged, channel: int, proved: Container[int], gap: float) -> int:
    return sum(count > round.site.channels[channel].k for count in _groups(round, channel, proved, gap))


def _groups(round: Judged, channel: int, proved: Container[int], gap: float) -> list[int]:
    """The size of each group that is not all proved outliers. Noise proves some at the edge of any."""
    unproved = round.groups(channel, proved, gap)
    groups = round.groups(channel, (), gap).items()
    return [count for span, count in groups if any(not span.gap(each.low) for each in unproved)]
