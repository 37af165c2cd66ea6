"""The shape of an exceedance in answers and files."""

from dataclasses import dataclass

from oddspan.api.models import ChannelInfo, LimitName


@dataclass(frozen=True)
class Peak:
    """The furthest reading of an exceedance."""

    sensor: str
    value: float
    time: str


@dataclass(frozen=True)
class Exceedance:
    """So many `sensors` of a channel passed its upper limits together, or its lower ones.

    They read beyond them from `time` to `last_time`. `limit` is the widest that they passed anew, and they
    read beyond that from `limit_time` to `limit_last_time`. `round` is that of the first reading, or null if
    only a late verdict has it. `members` names them in the order of their numbers. `peak` is null if no
    verdict has saved a value of theirs. `settings` are the channel's at the peak, or else at the beginning.
    """

    time: str
    round: int | None
    last_time: str
    channel: str
    limit: LimitName
    sensors: int
    members: list[str]
    peak: Peak | None
    settings: ChannelInfo
    limit_time: str | None = None
    limit_last_time: str | None = None
