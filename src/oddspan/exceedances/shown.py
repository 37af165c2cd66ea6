"""A burst as it is served."""

from collections.abc import Callable

import numpy as np

from oddspan.api.exceedances import Exceedance, Peak
from oddspan.api.models import ChannelInfo
from oddspan.api.times import iso
from oddspan.exceedances.rule import NO_ROUND, Burst, sign_of


def shown(
    burst: Burst,
    name: Callable[[int], str],
    channels: Callable[[int], list[ChannelInfo]],
    most_members: int | None = None,
) -> Exceedance:
    """`name` gives a sensor's, and `channels` a revision's."""
    bits = np.frombuffer(burst.sensors.to_bytes(burst.sensors.bit_length() // 8 + 1, "little"), np.uint8)
    members = np.flatnonzero(np.unpackbits(bits, bitorder="little"))
    beginning, peak = burst.beginning, burst.peak
    settled = peak or beginning
    return Exceedance(
        iso(beginning.time_ms),
        None if beginning.round == NO_ROUND else beginning.round,
        iso(burst.last_ms),
        beginning.channel,
        burst.limit,
        len(members),
        list(map(name, members[:most_members].tolist())),
        Peak(name(peak.sensor), -sign_of(burst.limit) * peak.inward, iso(peak.time_ms)) if peak else None,
        next(each for each in channels(settled.revision) if each.name == settled.channel),
        *map(iso, burst.limit_ms),
    )
