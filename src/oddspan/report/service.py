"""How well a period was monitored: the time that had a whole verdict, the gaps, and whose readings it held.

Each round stands for the time up to the next one or, before a standstill, for its own interval. Both
availability and coverage are means over the period's time, in which a standstill counts as nothing.
Starts and ends are places on an `Axis`, as a log's times can go back.
"""

from collections import Counter
from collections.abc import Callable, Iterable, Iterator, Sequence
from dataclasses import dataclass
from datetime import datetime
from itertools import groupby
from typing import Final, Literal, NamedTuple

import numpy as np
from numpy.typing import NDArray

from oddspan.api.models import Intervals, Overview, Round, Status
from oddspan.report.losses import Losses
from oddspan.report.plot import Axis
from oddspan.site import limits

_STANDSTILL: Final = 1.5
"""Two rounds that lie so many usual intervals apart have a standstill between them."""
_EVEN_SHARE: Final = 0.75
"""Of the steps between slow records. An earlier version may have dated some rounds otherwise."""
_ROUNDING_MS: Final = 1.5

Lack = Literal["standstill", "refused", "incomplete", "blind", "part"]


class Gap(NamedTuple):
    """A time without an exact verdict on the whole structure. `rounds` is empty for a standstill."""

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


class Beat(NamedTuple):
    """What tells a round's interval."""

    round: int
    time_s: float
    refused: bool

    @classmethod
    def of(cls, round: Round) -> "Beat":
        return cls(round.round, seconds(round.time), round.status == "refused")


class Pace(NamedTuple):
    """The intervals of a period's rounds, and the rounds beside them."""

    own_s: NDArray[np.float64]
    before: tuple[float, float] | None
    """The time and the interval of the round before."""
    next_s: float | None
    """The time of the round after."""


class Period(NamedTuple):
    """How far the period reaches beyond its rounds, where the time there is known to have had none."""

    since_s: float | None = None
    until_s: float | None = None
    present: Status | None = None
    """The station's, if the last round is its newest."""
    before: Beat = Beat(0, 0, False)
    """The round before it, for a period that has none of its own."""


class _Tally(NamedTuple):
    round: int
    time_s: float
    status: str
    reason: str | None
    covered: int
    missing: int
    revision: int
    too_few: tuple[str, ...]
    channels: int

    @property
    def exact(self) -> bool:
        return self.status in ("complete", "partial")


def seconds(time: str) -> float:
    return datetime.fromisoformat(time).timestamp()


def usual_interval_s(rounds: Iterable[Round], site: Overview, status: Status | None) -> float:
    """The site's own. Records that were logged by the hour are played one a round.

    A source without the readings does not know that, but such rounds are then exactly one step apart, as
    outages seldom are.
    """
    if status and status.now:
        return site.round_seconds
    if (stated_s := max(site.interval_seconds or 0, site.round_seconds)) > site.round_seconds:
        return stated_s
    steps = Counter(np.diff([seconds(each.time) for each in rounds]).round(3).tolist())
    step_s = min(steps, key=lambda each: -steps[each], default=0)
    share = _EVEN_SHARE if step_s > limits.MAX_ROUND_SECONDS else 1
    return max(step_s, stated_s) if steps[step_s] >= max(2, share * steps.total()) else stated_s


def intervals_s(
    beats: Sequence[Beat], usual_s: float, site: Overview, status: Status | None
) -> NDArray[np.float64]:
    """Each round's own, as a logger's earlier downloads may have had other intervals."""
    own_s = _guessed_s(beats, usual_s, site, status)
    return own_s if site.intervals is None else _stated_s(beats, own_s, site.intervals, site.round_seconds)


def _stated_s(
    beats: Sequence[Beat], guessed_s: NDArray[np.float64], stated: Intervals, round_seconds: float
) -> NDArray[np.float64]:
    """Two downloads can give a round the same time. The last that has a record for it counts."""
    rounds, times_s, _ = map(np.array, zip(*beats, strict=True))
    own_s = np.where(rounds < stated.former_rounds, guessed_s, round_seconds)
    recorded = np.zeros(len(beats), bool)
    for each in stated.downloads:
        records = rounds - each.first_round
        fits = np.abs(each.start_ms + 1000 * (records * each.interval_seconds - times_s)) <= _ROUNDING_MS
        own_s[fits & ((records >= 0) | ~recorded)] = each.interval_seconds
        recorded |= fits & (records >= 0)
    return own_s


def _guessed_s(
    beats: Sequence[Beat], usual_s: float, site: Overview, status: Status | None
) -> NDArray[np.float64]:
    """For the rounds of earlier versions, which saved no intervals.

    The rounds of one download are exactly one step apart, even in an outage. So a step that repeats is an
    interval, and holds until another does. Unless the site's records are slow, a long one may instead be
    a run of outages, and counts as that. A later download begins with a refused round, so the step into one
    starts no run.
    """
    if status and status.now:
        return np.full(len(beats), usual_s)
    slow = (site.interval_seconds or 0) > site.round_seconds
    _, times_s, refused = map(np.array, zip(*beats, strict=True))
    steps_s = np.diff(times_s, append=times_s[-1] + usual_s).round(3)
    same = steps_s[1:] == steps_s[:-1]
    starts = same & (refused[:-1] | ~refused[1:])
    repeats = (np.append(False, same) | np.append(starts, False)) & (steps_s > 0)
    shown = repeats & (slow | (steps_s <= usual_s))
    latest = np.maximum.accumulate(np.where(shown, np.arange(len(steps_s)), -1))
    return np.where(latest < 0, usual_s, np.maximum(steps_s[latest], site.round_seconds))


@dataclass
class Service:
    axis: Axis
    start_s: float
    end_s: float
    first_interval_s: float
    last_interval_s: float
    statuses: Counter[str]
    gaps: list[Gap]
    thinnest: _Tally | None
    small_channels: list[str]
    """Those with too few sensors to be judged even when none is missing. That is no gap."""
    _edges_s: NDArray[np.float64]
    _totals_s: NDArray[np.float64]
    """The time that was available, and that was covered, up to each edge."""

    @classmethod
    def of(
        cls,
        rounds: Iterable[Round],
        losses: Losses,
        intervals: Callable[[list[Beat]], Pace],
        period: Period,
    ) -> "Service":
        """`losses` is filled on the way."""
        tallies = []
        for each in rounds:
            tallies.append(_tally(each))
            losses.take(each, tallies[-1].time_s)
        times_s = [each.time_s for each in tallies]
        beats = [Beat(each.round, each.time_s, each.status == "refused") for each in tallies]
        own_s, before, next_s = intervals(beats or [period.before])
        losses.close(own_s[[at for at, each in enumerate(tallies) if each.exact]])
        first_s, usual_s = max(float(own_s[0]), before[1] if before else 0), float(own_s[-1])
        axis = Axis(times_s, np.roll(own_s, 1))
        starts_s = axis.places_s
        followed = np.diff(starts_s, append=np.inf) <= _STANDSTILL * own_s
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
        shares = [
            (not lack, each.exact * each.covered / max(1, each.covered + each.missing))
            for each, lack in zip(tallies, lacks, strict=True)
        ]
        totals_s = np.cumsum([(0, 0), *(np.reshape(shares, (-1, 2)) * (ends_s - starts_s)[:, None])], axis=0)
        gaps = [*_runs(tallies, lacks, starts_s, ends_s), *_standstills(starts_s, ends_s, start_s, end_s)]
        return cls(
            axis,
            start_s,
            end_s,
            first_s,
            usual_s,
            Counter(each.status for each in tallies),
            sorted(gaps, key=lambda gap: gap.start_s),
            max((each for each in tallies if each.exact), key=lambda each: each.missing, default=None),
            sorted(set().union(*losses.small.values())),
            np.concatenate([[start_s], np.column_stack([starts_s, ends_s]).ravel(), [end_s]]),
            totals_s.repeat(2, axis=0).T,
        )

    @property
    def outages(self) -> int:
        """Gaps that follow one another without a break, as at a restart, count as one."""
        ends_s = {gap.end_s for gap in self.gaps if gap.end_s > gap.start_s}
        return len({gap.start_s for gap in self.gaps} - ends_s)

    @property
    def lost_s(self) -> float:
        return sum(gap.end_s - gap.start_s for gap in self.gaps)

    @property
    def stopped_s(self) -> float:
        """When the gaps began that lead without a break up to the period's end, but for those of a part."""
        start_s = self.end_s
        for gap in reversed(self.gaps):
            start_s = gap.start_s if gap.end_s >= start_s and gap.what != "part" else start_s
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


def _tally(round: Round) -> _Tally:
    counts = round.covered, len(round.unreached) + len(round.no_reading)
    too_few = tuple(name for name, verdict in round.channels.items() if verdict.too_few)
    head = round.round, seconds(round.time), round.status, round.reason
    return _Tally(*head, *counts, round.revision, too_few, len(round.channels))


def _lack(tally: _Tally, losses: Losses) -> tuple[Lack, tuple[str, ...]] | None:
    if not tally.exact:
        return "refused" if tally.status == "refused" else "incomplete", (
            tally.reason,
        ) if tally.reason else ()
    nothing_judged = len(tally.too_few) == tally.channels
    blind = tuple(
        name for name in tally.too_few if nothing_judged or name not in losses.small[tally.revision]
    )
    if losses.lacks_a_part(tally.round) and not nothing_judged:
        return "part", blind
    return ("blind", blind) if blind else None


def _start(period: Period, first_s: float, before: tuple[float, float] | None) -> float:
    """The time for which the round before stands belongs to that round's period."""
    if period.since_s is None or before is None or first_s - before[0] <= _STANDSTILL * before[1]:
        return first_s
    return max(period.since_s, sum(before))


def _end(period: Period, last_s: float, interval_s: float, next_s: float | None) -> tuple[float, float]:
    """Until when the last round stands, and the end of the period."""
    due_s, until_s = last_s + interval_s, period.until_s
    if next_s is not None:
        if 0 <= next_s - last_s <= _STANDSTILL * interval_s:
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
    overdue = not status.now and (status.since_saved_s is None or missed > _STANDSTILL)
    stopped = not status.saving or (status.reason is not None and (status.leader == status.name or overdue))
    if status.now:
        return max(seconds(status.now), end_s + stopped * usual_s)
    return end_s + stopped * max(1, status.pending, missed) * usual_s


def _runs(
    tallies: list[_Tally],
    lacks: list[tuple[Lack, tuple[str, ...]] | None],
    starts_s: NDArray[np.float64],
    ends_s: NDArray[np.float64],
) -> Iterator[Gap]:
    """A standstill cuts a run of rounds in two, so that no time counts twice."""
    stretches = np.cumsum(np.append(False, starts_s[1:] > ends_s[:-1])).tolist()
    kinds = [lack[0] if lack else None for lack in lacks]
    for (what, _), group in groupby(range(len(tallies)), lambda at: (kinds[at], stretches[at])):
        if what:
            run = list(group)
            reasons = dict.fromkeys(reason for at in run if (lack := lacks[at]) for reason in lack[1])
            rounds = range(tallies[run[0]].round, tallies[run[-1]].round + 1)
            yield Gap(float(starts_s[run[0]]), float(ends_s[run[-1]]), rounds, what, list(reasons))


def _standstills(
    starts_s: NDArray[np.float64], ends_s: NDArray[np.float64], start_s: float, end_s: float
) -> Iterator[Gap]:
    for from_s, to_s in zip([start_s, *ends_s.tolist()], [*starts_s.tolist(), end_s], strict=True):
        if to_s > from_s:
            yield Gap(from_s, to_s, range(0), "standstill", [])
