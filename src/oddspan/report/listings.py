"""How far out each outlier last lay. An alarm's events tell only of the moments at which it rose."""

from collections.abc import Iterable
from typing import NamedTuple

from oddspan.api.models import ChannelInfo, Revision, Round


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


def beyond_limits(verdict: Round) -> dict[str, str]:
    """Each such sensor's channel."""
    channels = verdict.channels.items()
    return {sensor: name for name, channel in channels for each in channel.beyond for sensor in each.sensors}


class Listings:
    """It takes verdicts in order."""

    def __init__(self, revisions: Iterable[Revision]) -> None:
        self._settings = {(each.revision, own.name): own for each in revisions for own in each.channels}
        self.latest: dict[str, Listing] = {}
        self.lasting: set[str] = set()
        """The sensors that no verdict since their latest listing has shown to be ordinary."""
        self.beyond: dict[str, str] = {}
        """Those that none has shown to be back within its limits, each with its channel."""
        self.first_beyond: dict[str, str] = {}
        """When each sensor first passed a limit, the earliest first."""

    def of(self, verdict: Round) -> dict[str, Listing]:
        return {
            each.sensor: Listing(
                verdict.round, verdict.time, each.value, each.distance, self._settings[verdict.revision, name]
            )
            for name, channel in verdict.channels.items()
            for each in channel.threshold
        }

    def take(self, verdict: Round) -> Round:
        if verdict.status in ("complete", "partial"):
            unjudged = {name for name, channel in verdict.channels.items() if channel.too_few}
            missing = {*verdict.unreached, *verdict.no_reading}
            self.lasting = {
                name
                for name in self.lasting
                if name in missing or self.latest[name].settings.name in unjudged
            }
            self.beyond = {name: channel for name, channel in self.beyond.items() if name in missing}
        listed = self.of(verdict)
        for sensor, channel in beyond_limits(verdict).items():
            self.beyond[sensor] = channel
            self.first_beyond.setdefault(sensor, verdict.time)
        self.latest |= listed
        self.lasting.update(listed)
        return verdict
