"""A feed has every value, so alarms ask it a second query. The saved verdict stays as it is.

A reading is apart if under k *peers* lie within d of it, or if its verdict lists it as certain. Peers are the
channel's other sensors, each at its latest reading within `carry_seconds`, or within its `due_seconds` if
that is longer. So gauges that report in turn are compared, and a late logger leaves nobody without twins.
A verdict's certainty leaves out the slow sensors that are at rest, so it does not count where any is a peer.

Failed members must not hide one another. So sensors in a serious spell are no peers, unless they are over a
quarter of the channel. So many are more likely a wrong threshold. `failures.py` says which they are.

Any other verdict has every value only around the readings that failed members may hide, as `detect/crowds.py`
explains. Those are asked the same query.
"""

from collections.abc import Iterator
from functools import lru_cache
from typing import NamedTuple

import numpy as np
from msgspec import Struct, structs
from numpy.typing import NDArray

from oddspan.alarms.samples import INSTANT, SENSOR, VALUE, Table, steps_under
from oddspan.detect import spans
from oddspan.detect.crowds import MOST_FAILED, WholeSpan, company
from oddspan.detect.exact import StepOutlier
from oddspan.log.decision import PEAKS, ChannelVerdict, Decision, members
from oddspan.site.due import slow_stretches
from oddspan.site.model import Site, within

Steps = NDArray[np.float64]


class ChannelReadings(NamedTuple):
    """Some or all of those that one verdict has, or carries."""

    sensors: NDArray[np.intp]
    values: Steps
    is_asked: NDArray[np.bool_]
    """The others can only be peers."""
    known: int
    """How many the whole channel has."""
    lacking: int
    """How many of its sensors were unreached."""


class SmallCrowds(Struct, array_like=True):
    """The `ChannelReadings` that failed members could be hiding, and those next to them."""

    data: bytes
    known: int
    lacking: int
    threshold: int = 0

    @property
    def table(self) -> Table:
        return np.frombuffer(self.data, "<i8").reshape(3, -1)


class Compared(NamedTuple):
    decision: Decision
    """With the threshold lists of the second query."""
    among_failed: set[int]
    """Those that it lists only because the sensors near them are no peers."""
    crowds: dict[int, SmallCrowds]
    """By channel."""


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
    carry_rounds = np.maximum(
        _paces(site)[last[SENSOR]], site.settings.feed.carry_seconds / site.round_seconds
    )
    last = last[:, abs(instant - last[INSTANT]) <= carry_rounds]
    steps[last[SENSOR]], steps[own[SENSOR]] = steps_under(last, site, latest), own[VALUE]
    channels, among_failed, crowds = [*decision.channels], set[int](), {}
    for index, (channel, sensors) in enumerate(zip(site.channels, _members(site), strict=True)):
        if channel.threshold_steps is None:
            continue
        sensors, lacking = sensors[~np.isnan(steps[sensors])], int(is_unreached[sensors].sum())
        values, k, d = steps[sensors], channel.k, channel.threshold_steps
        whole = ChannelReadings(sensors, values, is_read[sensors], len(sensors), lacking)
        if small := _small_crowds(whole, k, d):
            crowds[index] = small
        is_peer = ~is_failed[sensors]
        if not _may_leave_out(int(is_failed[sensors].sum()), len(sensors), k):
            is_peer[:] = True
        if (is_peer.all() and whole.is_asked.all()) or len(sensors) <= k:
            continue
        listed = {each.sensor: each for each in _apart(whole, is_peer, k, d)}
        any_rests = (_paces(site)[sensors[~whole.is_asked]] > 1).any()
        proved = {each.sensor: each for each in channels[index].threshold if each.certain and not any_rests}
        channels[index] = ChannelVerdict(False, [*(listed | proved).values()], [], channels[index].beyond)
        if doubtful := [sensor for sensor in listed if sensor not in proved]:
            among_failed.update(np.array(doubtful)[company(steps[doubtful], np.sort(values), d) > k].tolist())
    return Compared(structs.replace(decision, channels=channels), among_failed, crowds)


def compared_within(
    decision: Decision, own: Table, whole: list[WholeSpan], failed: list[int], site: Site
) -> Compared:
    """For a verdict that has saved every value only in these spans.

    At worst k peers lie just outside each. So it lists no reading wrongly, but a distance may be too short.
    """
    channels, among_failed, crowds = [*decision.channels], set[int](), {}
    for index in {int(site.channel_of[each.sensor]) for each in whole}:
        edges = spans.of(each[1:] for each in whole if site.channel_of[each.sensor] == index)
        is_inside = (site.channel_of[own[SENSOR]] == index) & spans.touches(edges, own[VALUE], own[VALUE])
        sensors, values = own[[SENSOR, VALUE]][:, is_inside]
        listed = channels[index].threshold
        inside = [sensors, values, ~np.isin(sensors, [each.sensor for each in listed])]
        beyond = (edges + np.array([-1, 1])).repeat(site.channels[index].k)
        table = np.hstack([inside, [np.full_like(beyond, -1), beyond, np.zeros_like(beyond)]])
        lacking, blank = (
            int(within(np.array(each, np.int64).ravel(), _members(site)[index]).sum())
            for each in (decision.unreached, decision.no_reading)
        )
        known = len(_members(site)[index]) - lacking - blank
        d = site.channels[index].threshold_steps or 1
        crowds[index] = SmallCrowds(table.astype("<i8").tobytes(), known, lacking, d)
        apart = [*apart_in({index: crowds[index]}, failed, site)]
        channels[index] = channels[index]._replace(threshold=[*listed, *apart])
        among_failed.update(each.sensor for each in apart)
    return Compared(structs.replace(decision, channels=channels), among_failed, crowds)


def apart_in(crowds: dict[int, SmallCrowds], failed: list[int], site: Site) -> Iterator[StepOutlier]:
    """What `compared` would have added to its lists, had it known of these failed sensors."""
    for index, own in crowds.items():
        channel, (sensors, values, is_asked) = site.channels[index], own.table
        if _may_leave_out(int((site.channel_of[failed] == index).sum()), own.known, channel.k):
            part = ChannelReadings(sensors, values.astype(float), is_asked > 0, own.known, own.lacking)
            yield from _apart(part, ~np.isin(sensors, failed), channel.k, channel.threshold_steps or 1)


def _may_leave_out(failed: int, known: int, k: int) -> bool:
    return failed <= MOST_FAILED * known and known - failed > k


def _apart(own: ChannelReadings, is_peer: NDArray[np.bool_], k: int, d: int) -> list[StepOutlier]:
    values, peers = own.values, np.sort(own.values[is_peer])
    if len(peers) <= k:
        return []
    suspects = np.flatnonzero(own.is_asked & (~is_peer | _is_sparse(values, peers, k, d)))
    near = company(values[suspects], peers, d) - is_peer[suspects]
    apart, is_certain = suspects[near < k], near[near < k] + own.lacking < k
    columns = own.sensors[apart], values[apart], _distances(values[apart], peers, k + is_peer[apart])
    rows = zip(*np.array(columns, np.int64).tolist(), is_certain.tolist(), strict=True)
    return [*map(StepOutlier._make, rows)]


def _small_crowds(own: ChannelReadings, k: int, d: int) -> SmallCrowds | None:
    """A gap of d parts two crowds. One is small if it could have under k peers, and lists none as it is."""
    ordered = np.sort(own.values)
    sizes = np.diff(np.flatnonzero(np.diff(ordered, prepend=-np.inf, append=np.inf) >= d))
    is_small = sizes <= k + MOST_FAILED * own.known
    if not (is_small & (sizes > k)).any():
        return None
    order, is_small = np.argsort(own.values), np.repeat(is_small, sizes)
    is_near = (
        np.convolve(is_small, np.ones(2 * k + 3))[k + 1 : -k - 1] > 0
    )  # Distances are measured to these.
    table = np.array([own.sensors[order], ordered, own.is_asked[order] & is_small], "<i8")[:, is_near]
    return SmallCrowds(table.tobytes(), own.known, own.lacking, d)


def _is_sparse(values: Steps, peers: Steps, k: int, d: int) -> NDArray[np.bool_]:
    """Whether each is a peer's without k others within d on one side. Only those need counting."""
    is_tight, ends = peers[k:] - peers[:-k] < d, np.zeros(k, bool)
    sparse = np.append(peers[~(np.append(is_tight, ends) | np.append(ends, is_tight))], np.inf)
    return np.asarray(sparse.take(np.searchsorted(sparse, values), mode="clip") == values)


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
def _paces(site: Site) -> NDArray[np.int64]:
    """The rounds between each slow sensor's readings, and 0 for the others."""
    rounds = np.zeros(site.sensors, np.int64)
    for start, stop, pace in slow_stretches(site):
        rounds[start:stop] = pace
    return rounds
