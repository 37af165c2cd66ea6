"""How far out each outlier last lay. An alarm's events tell only of the moments at which it rose."""

from collections.abc import Iterable, Iterator
from dataclasses import replace
from heapq import merge
from typing import NamedTuple

from oddspan.api.intervals import seconds, time_in
from oddspan.api.models import ChannelInfo, LimitName, Revision, Round, RoundsOutline
from oddspan.api.times import iso
from oddspan.exceedances.rule import WIDE


class Listing(NamedTuple):
    round: int
    time: str
    value: float
    distance: float
    settings: ChannelInfo

    @property
    def thresholds(self) -> float:
        """Its distance in multiples of d, by which channels with different units compare."""
        return self.distance / (self.settings.threshold or self.settings.resolution)


class Overshoot(NamedTuple):
    """A sensor's reading beyond a limit. Only the furthest eight of a verdict have a `value`."""

    limit: LimitName
    value: float | None
    settings: ChannelInfo

    @property
    def gravity(self) -> tuple[bool, float]:
        return self.limit in WIDE, 0 if self.value is None else thresholds_beyond(self.value, self.settings)


def thresholds_beyond(value: float, settings: ChannelInfo) -> float:
    """How far it lies outside the limits, in multiples of d or, without a d, in tenths of their range.

    A channel that has limits on one side only has the range from there to zero.
    """
    low = max((each for name, each in settings.limits.items() if name.startswith("low")), default=None)
    high = min((each for name, each in settings.limits.items() if name.startswith("high")), default=None)
    outside = max(0, 0 if low is None else low - value, 0 if high is None else value - high)
    return outside / (settings.threshold or abs((high or 0) - (low or 0)) / 10 or settings.resolution)


def beyond_limits(verdict: Round) -> dict[str, str]:
    """Each such sensor's channel."""
    channels = verdict.channels.items()
    return {sensor: name for name, channel in channels for each in channel.beyond for sensor in each.sensors}


def _order(verdict: Round | RoundsOutline) -> tuple[float, int]:
    """Of those on one moment, the fullest has the last word."""
    return seconds(verdict.time), verdict.covered if isinstance(verdict, Round) else 0


class Listings:
    """What a period's verdicts last showed of each sensor."""

    def __init__(self, revisions: Iterable[Revision]) -> None:
        self._settings = {(each.revision, own.name): own for each in revisions for own in each.channels}
        self.latest: dict[str, Listing] = {}
        self.lasting: set[str] = set()
        """The sensors that no verdict since their latest listing has shown to be ordinary."""
        self.beyond: dict[str, Overshoot] = {}
        """Those that none has shown to be back within their limits."""
        self._unread: dict[bool, set[str]] = {}
        """Those that every exact verdict lacked, once there has been one, by whether a side is fed."""

    def was_read(self, sensor: str, fed: bool) -> bool:
        return fed in self._unread and sensor not in self._unread[fed]

    def passing(
        self, rounds: Iterable[Round | RoundsOutline], late: Iterable[Round]
    ) -> Iterator[Round | RoundsOutline]:
        """Takes both in the order of their times, and passes the rounds on."""
        tagged = ((each, True) for each in rounds), ((each, False) for each in sorted(late, key=_order))
        number = 0
        for verdict, is_round in merge(*tagged, key=lambda each: _order(each[0])):
            if isinstance(verdict, RoundsOutline):
                self._take_outline(verdict)
            else:
                number = verdict.round if is_round else number
                self._take(verdict if is_round else replace(verdict, round=number))
            if is_round:
                yield verdict

    def of(self, verdict: Round) -> dict[str, Listing]:
        return {
            each.sensor: Listing(
                verdict.round, verdict.time, each.value, each.distance, self._settings[verdict.revision, name]
            )
            for name, channel in verdict.channels.items()
            for each in channel.threshold
        }

    def _take_outline(self, outline: RoundsOutline) -> None:
        """Each sensor that it lists has been read again by its last round."""
        self._read_all_but({name for name, n in outline.missed.items() if n == outline.rounds}, outline.last)
        for name, (channel, round, value, distance) in outline.listed.items():
            time_s, settings = time_in(outline, round), self._settings[outline.last.revision, channel]
            self.latest[name] = Listing(round, iso(int(1000 * time_s + 0.5)), value, distance, settings)

    def _read_all_but(self, missing: set[str], verdict: Round) -> None:
        unjudged = {name for name, channel in verdict.channels.items() if channel.too_few}
        self._unread[verdict.fed] = self._unread.get(verdict.fed, missing) & missing

        def is_lacking(name: str, channel: ChannelInfo) -> bool:
            return name in missing or channel.fed != verdict.fed

        channels = ((name, self.latest[name].settings) for name in self.lasting)
        self.lasting = {name for name, own in channels if is_lacking(name, own) or own.name in unjudged}
        self.beyond = {name: own for name, own in self.beyond.items() if is_lacking(name, own.settings)}

    def _take(self, verdict: Round) -> None:
        if verdict.status in ("complete", "partial"):
            self._read_all_but({*verdict.unreached, *verdict.no_reading}, verdict)
        listed = self.of(verdict)
        for name, channel in verdict.channels.items():
            settings = self._settings[verdict.revision, name]
            # The wider limit comes last, and so stays.
            for breach in sorted(channel.beyond, key=lambda each: len(each.limit)):
                self.beyond |= dict.fromkeys(breach.sensors, Overshoot(breach.limit, None, settings))
                for each in breach.furthest:
                    self.beyond[each.sensor] = self.beyond[each.sensor]._replace(value=each.value)
        self.latest |= listed
        self.lasting.update(listed)
