"""A feed has every value, so alarms ask it a second query. The saved verdict stays as it is.

A reading is apart if under k *peers* lie within d of it, or if its verdict lists it as certain. Peers are the
channel's other sensors, each at its latest reading within `carry_seconds`, or within its `due_seconds` if
that is longer. So gauges that report in turn are compared, and a late logger leaves nobody without twins.

Failed members must not hide one another. So sensors in a serious spell are no peers, unless they are over a
quarter of the channel. So many are more likely a wrong threshold.
"""

from functools import lru_cache
from typing import Final, NamedTuple

import numpy as np
from msgspec import structs
from numpy.typing import NDArray

from oddspan.alarms.samples import INSTANT, SENSOR, VALUE, Table, steps_under
from oddspan.detect.exact import StepOutlier
from oddspan.log.decision import PEAKS, ChannelVerdict, Decision, members
from oddspan.site.due import slow_stretches
from oddspan.site.model import Site

_MOST_FAILED: Final = 1 / 4

Steps = NDArray[np.float64]


class Compared(NamedTuple):
    decision: Decision
    """With the threshold lists of the second query."""
    among_failed: set[int]
    """Those that it lists only because the sensors near them are no peers."""


def has_every_value(decision: Decision, values: int, site: Site) -> bool:
    """A feed judges at once, in slot 0, and no mesh can."""
    is_fed = decision.decided_slot == 0 and decision.status in ("complete", "partial")
    return (
        is_fed and site.settings.feed.save_values and decision.reason != PEAKS and values == decision.covered
    )


def compared(
    decision: Decision, own: Table, last: Table, instant: int, failed: list[int], site: Site, latest: Site
) -> Compared:
    """`own` has the verdict's values, and `last` each sensor's latest from other verdicts."""
    steps = np.full(site.sensors, np.nan)
    is_read, is_failed, is_unreached = np.zeros((3, site.sensors), bool)
    is_read[own[SENSOR]] = is_failed[failed] = is_unreached[[*members(decision.unreached)]] = True
    last = last[:, : np.searchsorted(last[SENSOR], site.sensors)]
    last = last.take(np.flatnonzero(~is_read[last[SENSOR]]), axis=1)
    last = last[:, abs(instant - last[INSTANT]) <= _carry_rounds(site)[last[SENSOR]]]
    steps[last[SENSOR]], steps[own[SENSOR]] = steps_under(last, site, latest), own[VALUE]
    channels, among_failed = [*decision.channels], set[int]()
    for index, (channel, sensors) in enumerate(zip(site.channels, _members(site), strict=True)):
        is_known = ~np.isnan(steps[sensors])
        is_peer = is_known & ~is_failed[sensors]
        if is_failed[sensors].sum() > _MOST_FAILED * is_known.sum() or is_peer.sum() <= channel.k:
            is_peer = is_known
        is_same = (is_peer == is_read[sensors]).all() and (is_peer == is_known).all()
        if channel.threshold_steps is None or is_same or is_peer.sum() <= channel.k:
            continue
        values, k, d = steps[sensors], channel.k, channel.threshold_steps
        peers = np.sort(values[is_peer])
        suspects = np.flatnonzero(is_read[sensors] & (~is_peer | _is_sparse(values, peers, k, d)))
        near = _company(values[suspects], peers, d) - is_peer[suspects]
        apart, is_certain = suspects[near < k], near[near < k] + is_unreached[sensors].sum() < k
        columns = sensors[apart], values[apart], _distances(values[apart], peers, k + is_peer[apart])
        rows = zip(*np.array(columns, np.int64).tolist(), is_certain.tolist(), strict=True)
        listed = {each.sensor: each for each in map(StepOutlier._make, rows)}
        proved = {each.sensor: each for each in channels[index].threshold if each.certain}
        channels[index] = ChannelVerdict(False, [*(listed | proved).values()], [], channels[index].beyond)
        if doubtful := [at for at in apart.tolist() if sensors[at] not in proved]:
            company = _company(values[doubtful], np.sort(values[is_known]), d) - 1
            among_failed.update(sensors[doubtful][company >= k].tolist())
    return Compared(structs.replace(decision, channels=channels), among_failed)


def _is_sparse(values: Steps, peers: Steps, k: int, d: int) -> NDArray[np.bool_]:
    """Whether each is a peer's without k others within d on one side. Only those need counting."""
    is_tight, ends = peers[k:] - peers[:-k] < d, np.zeros(k, bool)
    sparse = np.append(peers[~(np.append(is_tight, ends) | np.append(ends, is_tight))], np.inf)
    return np.asarray(sparse.take(np.searchsorted(sparse, values), mode="clip") == values)


def _company(values: Steps, peers: Steps, d: int) -> NDArray[np.intp]:
    """How many of the sorted peers lie within d of each value."""
    return np.searchsorted(peers, values + d) - np.searchsorted(peers, values - d, "right")


def _distances(values: Steps, peers: Steps, ranks: NDArray[np.intp]) -> Steps:
    """From each value to the one of the sorted peers that is the nearest by its rank, counted from 1."""
    reach = int(ranks.max(initial=1))
    padded = np.concatenate([np.full(reach, -np.inf), peers, np.full(reach, np.inf)])
    around = padded[np.searchsorted(padded, values)[:, None] + np.arange(-reach, reach)]
    return np.asarray(np.sort(abs(around - values[:, None]))[np.arange(len(values)), ranks - 1])


@lru_cache(8)
def _members(site: Site) -> list[NDArray[np.intp]]:
    in_use = site.measures(np.arange(site.sensors))
    return [np.flatnonzero(in_use & (site.channel_of == index)) for index in range(len(site.channels))]


@lru_cache(8)
def _carry_rounds(site: Site) -> NDArray[np.float64]:
    rounds = np.full(site.sensors, site.settings.feed.carry_seconds / site.round_seconds)
    for start, stop, pace in slow_stretches(site):
        rounds[start:stop] = np.maximum(rounds[start:stop], pace)
    return rounds
