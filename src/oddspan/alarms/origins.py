"""The evidence on which homes rest: sensors' earlier values, and their channels' crowds."""

from collections.abc import Collection, Container
from typing import Final

from msgspec import Struct, field

from oddspan.alarms.judged import Judged, Span
from oddspan.alarms.revised import Terms
from oddspan.alarms.warmth import LEAP
from oddspan.log.decision import Outlier, Ranges
from oddspan.log.values import Value

MEMORY_ROUNDS: Final = 120
"""For so long a saved value shows where its sensor belongs. In more, temperature could mislead."""
WIDEST: Final = 10
"""In thresholds. To lie somewhere in a wider crowd does not show that a sensor is back."""
_RECOUNT_ROUNDS: Final = 8
_FRESH_ROUNDS: Final = 8
"""An older value cannot show that a sensor has not moved, as temperature may have made up for the move."""


class Origins(Struct, omit_defaults=True):
    recent: dict[int, tuple[int, float]] = field(default_factory=dict)
    """By sensor, the last round that saved its value while it was not suspect, and that value in steps."""
    plain: dict[str, bool] = field(default_factory=dict)
    """By channel, whether it has only one crowd. None is judged while a crowd could be missing."""
    counts: dict[str, list[tuple[Span, int]]] = field(default_factory=dict)
    """For the others, while relays count them in full, each crowd of the last round and its readings."""
    missing: Ranges = field(default_factory=list)
    """From the last round that had a verdict."""

    def remember(self, round: Judged, suspect: Container[int]) -> None:
        number = round.decision.round
        if not number % MEMORY_ROUNDS:
            self.recent = {s: known for s, known in self.recent.items() if known[0] >= number - MEMORY_ROUNDS}
        for sensor, known in round.values.items():
            if sensor not in suspect:
                before = self.before(sensor, round)
                if before is None or not _has_deserted(known, before, round):
                    before = known.value
                self.recent[sensor] = number, before
        if round.decision.status not in ("complete", "partial"):
            return
        counted, self.counts, self.missing = self.counts, {}, round.missing
        for index, channel in enumerate(round.site.channels):
            due = channel.name in counted or not number % _RECOUNT_ROUNDS
            if due and self.plain.get(channel.name) is False and (counts := _full_counts(round, index)):
                self.counts[channel.name] = [*counts.items()]

    def recall(self, round: Judged, suspect: Container[int]) -> None:
        for sensor, value in round.decision.earlier:
            if sensor not in suspect and self.before(sensor, round) is None:
                self.recent[sensor] = round.decision.round - 1, value

    def left(self, round: Judged, channel: int) -> Span | None:
        """The crowd that the round's newly suspect sensors have left, if only one has lost any."""
        before = self.counts.get(round.site.channels[channel].name)
        if not before or not round.lacks_the_same(self.missing, channel):
            return None
        now, losers = _full_counts(round, channel), list[Span]()
        for was, count in before:
            heirs = [crowd for crowd in now if crowd.low <= was.high and was.low <= crowd.high]
            if len(heirs) != 1:
                return None
            losers += heirs * (now[heirs[0]] < count)
        return _narrow(losers[0], round, channel) if len(losers) == 1 else None

    def is_sudden(self, first: Outlier, round: Judged) -> bool:
        """Whether it has come to lie far from the others with no change in who is missing."""
        far = first.distance >= LEAP * round.threshold(first.sensor)
        return far and round.lacks_the_same(self.missing, round.channel(first.sensor))

    def before(self, sensor: int, round: Judged) -> float | None:
        seen, value = self.recent.get(sensor, (0, None))
        return value if seen >= round.decision.round - MEMORY_ROUNDS else None

    def company(self, sensor: int, round: Judged) -> list[int]:
        """The sensors that read like it when its earlier value was saved."""
        (seen, value), threshold = self.recent[sensor], round.threshold(sensor)
        if seen < round.decision.round - _FRESH_ROUNDS:
            return []
        near = (
            s for s, known in self.recent.items() if known[0] >= seen and abs(known[1] - value) < threshold
        )
        return [each for each in near if round.channel(each) == round.channel(sensor)]

    def survey(self, round: Judged, suspect: Collection[int], odd: Container[int]) -> None:
        """A channel's first whole view decides. Later, damage could pass for a crowd, or break one up.

        So only a channel without any suspect sensor gets another chance. `odd` are the suspects that
        make no crowd. The others may have been listed only because one of theirs was missing.
        """
        if round.decision.status not in ("complete", "partial"):
            return
        for index, channel in enumerate(round.site.channels):
            known = self.plain.get(channel.name)
            if known or (known is False and round.decision.round % MEMORY_ROUNDS):
                continue
            if known is False and any(round.channel(sensor) == index for sensor in suspect):
                continue
            if not channel.threshold_steps or (spare := channel.k - round.missing_by_channel[index]) < 0:
                continue
            listed = round.decision.channels[index].threshold
            if round.bands(index) and (spare == channel.k or all(len(round.near(o)) < spare for o in listed)):
                self.plain[channel.name] = len(round.crowds(index, odd)) == 1

    def lone_crowd(self, round: Judged, channel: int, crowds: list[Span]) -> Span | None:
        """The one in which all sound sensors of the channel belong, if the round shows such a crowd."""
        settings = round.site.channels[channel]
        if len(crowds) != 1 or not self.plain.get(settings.name) or not round.hears_most(channel):
            return None
        return _narrow(crowds[0], round, channel)

    def revise(self, terms: Terms) -> None:
        scales = {sensor: terms.scale(sensor) for sensor in self.recent if sensor not in terms.moved}
        self.recent = {
            sensor: (seen, value * scale)
            for sensor, (seen, value) in self.recent.items()
            if (scale := scales.get(sensor))
        }
        self.plain = {new: self.plain[old] for old, new in terms.kept_channels() if old in self.plain}
        self.counts = {name: [] for name in self.counts}


def _has_deserted(known: Value, before: float, round: Judged) -> bool:
    """Whether it has leapt straight into another crowd, and left its own behind. No verdict shows that."""
    threshold = round.threshold(known.sensor)
    if abs(known.value - before) <= WIDEST * threshold:
        return False
    crowds = round.headcounts(round.channel(known.sensor), round.listed)
    return any(crowd.gap(before) <= threshold < crowd.gap(known.value) for crowd in crowds)


def _narrow(crowd: Span, round: Judged, channel: int) -> Span | None:
    return (
        crowd
        if crowd.high - crowd.low <= WIDEST * (round.site.channels[channel].threshold_steps or 1)
        else None
    )


def _full_counts(round: Judged, channel: int) -> dict[Span, int]:
    return (
        {} if any(band.at_least for band in round.bands(channel)) else round.headcounts(channel, round.listed)
    )
