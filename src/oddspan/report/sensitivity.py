"""The smallest changes that each channel would catch, from the histograms of some of the period's rounds."""

import math
from collections.abc import Iterable
from typing import Final, NamedTuple

import numpy as np
from numpy.typing import NDArray

from oddspan.api.models import Bucket, ChannelInfo, Histograms, Revision
from oddspan.detect.distances import least_changes

_PROBES: Final = 9
"""The readings of a round that are moved, evenly through its ranking."""
_MOST_COUNTED: Final = 1000
"""Readings that stand for the fullest bucket."""


class Sensitivity(NamedTuple):
    """Each change is None if nothing in the channel's settings would catch it."""

    channel: ChannelInfo
    known: bool
    """Whether any of those rounds had its readings, and the results tell its range."""
    fall: float | None = None
    rise: float | None = None
    common_fall: float | None = None
    common_rise: float | None = None
    """These two are of many sensors at once, which only a limit sees."""


def sensitivities(revision: Revision, rounds: Iterable[Histograms]) -> list[Sensitivity]:
    exact = [each.channels for each in rounds if each.status in ("complete", "partial")]
    return [
        _of(
            channel,
            revision.value_ranges[channel.name] or (-np.inf, np.inf),
            [buckets for each in exact if channel.name in each and (buckets := each[channel.name].buckets)],
        )
        if channel.name in revision.value_ranges
        else Sensitivity(channel, False)
        for channel in revision.channels
    ]


def _of(channel: ChannelInfo, valid: tuple[float, float], histograms: list[list[Bucket]]) -> Sensitivity:
    if not histograms:
        return Sensitivity(channel, False)
    limits = [(name, value / channel.resolution) for name, value in channel.limits.items()]
    low = max((steps for name, steps in limits if name.startswith("low")), default=-np.inf)
    high = min((steps for name, steps in limits if name.startswith("high")), default=np.inf)
    changes = []
    for buckets in histograms:
        typical = np.quantile(_readings(channel, buckets), (np.arange(_PROBES) + 0.5) / _PROBES).round()
        ordered = _crowded(channel, buckets)
        for value in typical:
            by_limit, by_query = np.maximum([high - value + 1, value - low + 1], 0), (np.inf, np.inf)
            if channel.threshold is not None and len(ordered) > channel.k:
                threshold = round(channel.threshold / channel.resolution)
                by_query = least_changes(value, ordered, channel.k, threshold)
            room = valid[1] / channel.resolution - value, value - valid[0] / channel.resolution
            by_limit, by_both = (
                np.where(each > room, np.inf, each) for each in (by_limit, np.minimum(by_limit, by_query))
            )
            changes.append([*by_both, *by_limit])
    rise, fall, common_rise, common_fall = (
        None if steps == np.inf else float(f"{steps * channel.resolution:.2g}")
        for steps in np.quantile(changes, 0.5, axis=0, method="higher")
    )
    return Sensitivity(channel, True, fall, rise, common_fall, common_rise)


def _readings(channel: ChannelInfo, buckets: list[Bucket]) -> NDArray[np.float64]:
    """In steps, spread evenly within each bucket, and fewer in proportion if they are many."""
    scale = min(_MOST_COUNTED / max(each.count for each in buckets), 1)
    spread = (np.linspace(each.low, each.high, math.ceil(scale * each.count) + 2)[1:-1] for each in buckets)
    return np.concatenate([*spread]) / channel.resolution


def _crowded(channel: ChannelInfo, buckets: list[Bucket]) -> NDArray[np.float64]:
    """Readings in steps that hide at least what the true ones do, so that no figure promises too much."""

    def places(bucket: Bucket) -> NDArray[np.float64]:
        spaces = (bucket.high - bucket.low) / (channel.threshold or np.inf)
        count = channel.k + 1 if bucket.at_least else min(bucket.count, channel.k + 1)
        points = 1 if bucket.low == bucket.high else min(math.ceil(spaces), _MOST_COUNTED) + 1
        return np.linspace(bucket.low, bucket.high, points).repeat(count)

    return np.rint(np.concatenate([*map(places, buckets)]) / channel.resolution)
