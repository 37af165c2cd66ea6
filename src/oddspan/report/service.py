"""How well a period was monitored: the time that had a whole verdict, the gaps, and whose readings it held.

Each round stands for the time up to the next one or, before a standstill, for its own interval. Both
availability and coverage are means over the period's time, in which a standstill counts as nothing.
Nor does time of which the log cannot tell whether it was a standstill.
Starts and ends are places on an `Axis`, as a log's times can go back.
"""

from collections import Counter
from collections.abc import Callable, Iterable, Iterator
from dataclasses import dataclass, replace
from itertools import chain, groupby, pairwise
from typing import Literal, NamedTuple

import numpy as np
from numpy.typing import ArrayLike, NDArray

from oddspan.api.intervals import STANDSTILL, RoundTime, seconds, time_in
from oddspan.api.models import Round, RoundsOutline, Status
from oddspan.report.losses import Losses
from oddspan.report.plot import Axis
from oddspan.site.alarming import Criteria

Lack = Literal["standstill", "unknown", "refused", "incomplete", "blind", "part"]


class ServiceGap(NamedTuple):
    """A time without an exact verdict on the whole structure. `rounds` is empty between two rounds."""

    start_s: float
    end_s: float
    rounds: range
    what: Lack
    reasons: list[str]
    """For `blind` rounds and a `part`, the channels that had too few readings."""


class Slice(NamedTuple):
    start_s: float
    end_s: float
    available: float
    coverage: float


class RoundIntervals(NamedTuple):
    """The intervals of a period's rounds, and the rounds beside them."""

    own_s: NDArray[np.float64]
    before: tuple[float, float] | None
    """The time and the interval of the round before."""
    next_s: float | None
    """The time of the round after."""
    stated: list[bool]
    """Whether the log has the interval of the round before, and of each of the period's own."""


class Margins(NamedTuple):
    """How far the period reaches beyond its rounds, where the time there is known to have had none."""

    since_s: float | None = None
    until_s: float | None = None
    present: Status | None = None
    """The station's, if the last round is its newest."""
    before: RoundTime = RoundTime(0, 0)
    """The round before it, for a period that has none of its own."""


class _Tally(NamedTuple):
    """Of a round. That of an outline has its thinnest one's number, time and `missing`."""

    round: int
    time_s: float
    status: str
    reason: str | None
    covered: int
    missing: int
    covered_share: float
    revision: int
    too_few: tuple[str, ...]
    outline: RoundsOutline | None = None

    @property
    def exact(self) -> bool:
        return self.status in ("complete", "partial")


@dataclass
class Availability:
    axis: Axis
    start_s: float
    end_s: float
    first_interval_s: float
    last_interval_s: float
    statuses: Counter[str]
    gaps: list[ServiceGap]
    thinnest: _Tally | None
    last_exact: _Tally | None
    _edges_s: NDArray[np.float64]
    _totals_s: NDArray[np.float64]
    """The time that was available, and that was covered, up to each edge."""

    @classmethod
    def of(
        cls,
        rounds: Iterable[Round | RoundsOutline],
        losses: Losses,
        intervals: Callable[[ArrayLike], RoundIntervals],
        period: Margins,
    ) -> "Availability":
        """`losses` is filled on the way."""
        tallies = [
            _tally(each, following, losses) for each, following in pairwise(chain(rounds, [None])) if each
        ]
        owners, numbers, times_s = _each_round(tallies)
        own_s, before, next_s, stated = intervals(
            np.column_stack([numbers, times_s]) if tallies else [period.before]
        )
        losses.close()
        first_s, usual_s = max(float(own_s[0]), before[1] if before else 0), float(own_s[-1])
        axis = Axis(times_s, np.roll(own_s, 1))
        starts_s = axis.places_s
        followed = np.diff(starts_s, append=np.inf) <= STANDSTILL * own_s
        ends_s = np.where(followed, np.roll(starts_s, -1), starts_s + own_s)
        last_s = tallies[-1].time_s if tallies else period.before.time_s
        stood_s, end_s = _end(period, last_s, usual_s, next_s)
        if tallies:
            start_s = _start(period, float(starts_s[0]), before)
            ends_s[-1] = starts_s[-1] + (stood_s - last_s)
            end_s = float(ends_s[-1]) + (end_s - stood_s)
        else:
            start_s = max(stood_s, period.since_s or stood_s)

        lacks = [_lack(each, losses) for each in tallies]
        shares = [(not lack, each.covered_share) for each, lack in zip(tallies, lacks, strict=True)]
        served_s = np.reshape(shares, (-1, 2))[owners] * (ends_s - starts_s)[:, None]
        totals_s = np.concatenate([[(0, 0)], served_s]).cumsum(axis=0)
        # After its newest round, a station knows by itself whether it stands still.
        known = [*stated[: len(owners)], stated[-1] or next_s is None]
        between = _standstills(starts_s, ends_s, start_s, end_s, known)
        gaps = [*_runs(numbers, [lacks[each] for each in owners.tolist()], starts_s, ends_s), *between]
        statuses = Counter(each.status for each in tallies if not each.outline)
        for outline in (each.outline for each in tallies if each.outline):
            statuses.update(complete=outline.complete, partial=outline.rounds - outline.complete)
        return cls(
            axis,
            start_s,
            end_s,
            first_s,
            usual_s,
            statuses,
            sorted(gaps, key=lambda gap: gap.start_s),
            max((each for each in tallies if each.exact), key=lambda each: each.missing, default=None),
            next((each for each in reversed(tallies) if each.exact), None),
            np.concatenate([[start_s], np.column_stack([starts_s, ends_s]).ravel(), [end_s]]),
            totals_s.repeat(2, axis=0).T,
        )

    @classmethod
    def without_rounds(cls, other: "Availability") -> "Availability":
        """For a side that stood still for all of the other's time."""
        gap, edges_s = (
            ServiceGap(other.start_s, other.end_s, range(0), "standstill", []),
            other._edges_s[[0, -1]],
        )
        bare = replace(other, statuses=Counter(), gaps=[gap], thinnest=None, last_exact=None)
        return replace(bare, _edges_s=edges_s, _totals_s=np.zeros((2, 2)))

    def beside(self, other: "Availability", from_start: bool = True, to_end: bool = True) -> "Availability":
        """Over the other side's time too, in which this one stood still. A round's length is no gap."""
        early_s = (self.start_s - other.start_s) * from_start
        late_s = (other.axis.time_s(other.end_s, end=True) - self.axis.time_s(self.end_s, end=True)) * to_end
        slack_s = STANDSTILL * (self.last_interval_s + other.last_interval_s)
        start_s, end_s = (
            self.start_s - early_s * (early_s > slack_s),
            self.end_s + late_s * (late_s > slack_s),
        )
        before, after = (
            [ServiceGap(*span, range(0), "standstill", [])] * (span[0] < span[1])
            for span in ((start_s, self.start_s), (self.end_s, end_s))
        )
        edges_s = np.concatenate([[start_s], self._edges_s, [end_s]])
        wider = replace(self, start_s=start_s, end_s=end_s, gaps=[*before, *self.gaps, *after])
        return replace(wider, _edges_s=edges_s, _totals_s=np.pad(self._totals_s, ((0, 0), (1, 1)), "edge"))

    @property
    def outages(self) -> int:
        """Gaps that follow one another without a break, as at a restart, count as one."""
        ends_s = {gap.end_s for gap in self.gaps if gap.end_s > gap.start_s}
        return len({gap.start_s for gap in self.gaps} - ends_s)

    @property
    def lost_s(self) -> float:
        return sum(gap.end_s - gap.start_s for gap in self.gaps)

    @property
    def unknown_s(self) -> float:
        return sum(gap.end_s - gap.start_s for gap in self.gaps if gap.what == "unknown")

    @property
    def stopped_s(self) -> float:
        """When the gaps began that lead without a break up to the period's end, but for those of a part."""
        start_s = self.end_s
        for gap in reversed(self.gaps):
            if gap.end_s >= start_s and gap.what not in ("part", "unknown"):
                start_s = gap.start_s
        return start_s

    @property
    def whole(self) -> Slice:
        return self.slices(1)[0]

    def slices(self, most: int) -> list[Slice]:
        edges_s = np.linspace(self.start_s, self.end_s, min(most, self.statuses.total() or 1) + 1)
        shares = (
            np.diff(np.interp(edges_s, self._edges_s, own)) / np.diff(edges_s) for own in self._totals_s
        )
        columns = edges_s[:-1], edges_s[1:], *(each.round(9) for each in shares)
        return list(map(Slice, *(each.tolist() for each in columns)))


def _each_round(tallies: list[_Tally]) -> tuple[NDArray[np.int64], NDArray[np.int64], NDArray[np.float64]]:
    """Its place among the tallies, its number and its time."""

    def extent(tally: _Tally) -> tuple[int, int, float, float]:
        if not (outline := tally.outline):
            return 1, tally.round, tally.time_s, 0
        first_s = seconds(outline.time)
        return outline.rounds, outline.first, first_s, (seconds(outline.last.time) - first_s) / outline.rounds

    counts, firsts, firsts_s, steps_s = np.reshape([*map(extent, tallies)], (-1, 4)).T
    owners = np.arange(len(tallies)).repeat(counts.astype(np.int64))
    places = np.arange(len(owners)) - (counts.cumsum() - counts)[owners]
    return owners, (firsts[owners] + places).astype(np.int64), firsts_s[owners] + places * steps_s[owners]


def _tally(round: Round | RoundsOutline, following: Round | RoundsOutline | None, losses: Losses) -> _Tally:
    if isinstance(round, RoundsOutline):
        last, thinnest = round.last, (round.thinnest, time_in(round, round.thinnest), "partial", None)
        too_few = tuple(name for name, verdict in last.channels.items() if verdict.too_few)
        share = losses.take_outline(round)
        return _Tally(*thinnest, last.covered, round.most_missed, share, last.revision, too_few, round)
    missing, share, resting = losses.take(round, following if isinstance(following, Round) else None)
    too_few = tuple(
        name for name, verdict in round.channels.items() if verdict.too_few and name not in resting
    )
    head = round.round, seconds(round.time), round.status, round.reason
    return _Tally(*head, round.covered, missing, share, round.revision, too_few)


def _lack(tally: _Tally, losses: Losses) -> tuple[Lack, tuple[str, ...]] | None:
    if not tally.exact:
        reasons = (tally.reason,) if tally.reason else ()
        return "refused" if tally.status == "refused" else "incomplete", reasons
    criteria = losses.criteria[tally.revision]
    has_limits = any(each.has_limit for each in criteria.values())
    nothing_judged = len(tally.too_few) == len(criteria) and not (has_limits and tally.covered)

    def needs_distances(channel: Criteria) -> bool:
        return not channel.too_small and (channel.has_threshold or not channel.has_limit)

    blind = tuple(name for name in tally.too_few if nothing_judged or needs_distances(criteria[name]))
    if losses.lacks_a_part(tally.round) and not nothing_judged:
        return "part", blind
    return ("blind", blind) if blind else None


def _start(period: Margins, first_s: float, before: tuple[float, float] | None) -> float:
    """The time for which the round before stands belongs to that round's period."""
    if period.since_s is None or before is None or first_s - before[0] <= STANDSTILL * before[1]:
        return first_s
    return max(period.since_s, sum(before))


def _end(period: Margins, last_s: float, interval_s: float, next_s: float | None) -> tuple[float, float]:
    """Until when the last round stands, and the end of the period."""
    due_s, until_s = last_s + interval_s, period.until_s
    if next_s is not None:
        if 0 <= next_s - last_s <= STANDSTILL * interval_s:
            return next_s, next_s
        return due_s, max(due_s, min(next_s, until_s or due_s))
    if period.present:
        now_s = _site_time_s(period.present, due_s, interval_s)
        until_s = now_s if until_s is None else min(until_s, now_s)
    # The next round may still be on its way.
    return due_s, until_s if until_s is not None and until_s - due_s >= interval_s else due_s


def _site_time_s(status: Status, end_s: float, usual_s: float) -> float:
    """One that is not played in real time has moved on by the rounds that an outage has cost."""
    missed = (status.since_saved_s or 0) / status.pace_s - 1 if status.pace_s else 0
    # Only the leader needs the gateways. Another's reason counts if no round comes.
    overdue = not status.now and (status.since_saved_s is None or missed > STANDSTILL)
    has_reason = status.reason is not None and not status.indexing
    stopped = not status.saving or (has_reason and (status.leader == status.name or overdue))
    if status.now:
        return max(seconds(status.now) - status.records_lag_s, end_s + stopped * usual_s)
    return end_s + stopped * max(1, status.pending, missed) * usual_s


def _runs(
    numbers: NDArray[np.int64],
    lacks: list[tuple[Lack, tuple[str, ...]] | None],
    starts_s: NDArray[np.float64],
    ends_s: NDArray[np.float64],
) -> Iterator[ServiceGap]:
    """A standstill cuts a run of rounds in two, so that no time counts twice."""
    stretches = np.cumsum(np.append(False, starts_s[1:] > ends_s[:-1])).tolist()
    kinds = [lack[0] if lack else None for lack in lacks]
    for (what, _), group in groupby(range(len(lacks)), lambda at: (kinds[at], stretches[at])):
        if what:
            run = list(group)
            reasons = dict.fromkeys(reason for at in run if (lack := lacks[at]) for reason in lack[1])
            rounds = range(numbers[run[0]], numbers[run[-1]] + 1)
            yield ServiceGap(float(starts_s[run[0]]), float(ends_s[run[-1]]), rounds, what, list(reasons))


def _standstills(
    starts_s: NDArray[np.float64],
    ends_s: NDArray[np.float64],
    start_s: float,
    end_s: float,
    known: list[bool],
) -> Iterator[ServiceGap]:
    edges_s = [start_s, *ends_s.tolist()], [*starts_s.tolist(), end_s]
    for from_s, to_s, is_known in zip(*edges_s, known, strict=True):
        if to_s > from_s:
            yield ServiceGap(from_s, to_s, range(0), "standstill" if is_known else "unknown", [])
