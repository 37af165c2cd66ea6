"""How well a period was monitored: the rounds that had an exact verdict, the gaps, and whom they covered."""

from collections import Counter
from collections.abc import Iterable, Iterator
from dataclasses import dataclass
from datetime import datetime
from itertools import groupby
from typing import Final, NamedTuple

import numpy as np

from oddspan.api.models import Round

_STANDSTILL: Final = 1.5
"""Two rounds that lie so many usual intervals apart have a standstill between them."""


class Gap(NamedTuple):
    """A time without an exact verdict. `rounds` is empty for a standstill."""

    start_s: float
    end_s: float
    rounds: range
    what: str
    reasons: list[str]


class Slice(NamedTuple):
    start_s: float
    end_s: float
    available: float
    coverage: float | None


class _Tally(NamedTuple):
    round: int
    time_s: float
    status: str
    reason: str | None
    covered: int
    missing: int

    @property
    def exact(self) -> bool:
        return self.status in ("complete", "partial")


def seconds(time: str) -> float:
    return datetime.fromisoformat(time).timestamp()


@dataclass
class Service:
    """Each round stands for the usual interval after its time."""

    start_s: float
    end_s: float
    statuses: Counter[str]
    gaps: list[Gap]
    absences: Counter[str]
    """By sensor, the exact rounds that did not cover it."""
    _exact: list[_Tally]

    @classmethod
    def of(
        cls, rounds: Iterable[Round], round_s: float, since_s: float | None, until_s: float | None
    ) -> "Service":
        """`since_s` and `until_s` widen the period, where a standstill reaches over its ends."""
        tallies, absences = [], Counter[str]()
        for each in rounds:
            missing = [*each.unreached, *each.no_reading]
            tallies.append(
                _Tally(each.round, seconds(each.time), each.status, each.reason, each.covered, len(missing))
            )
            absences.update(missing if tallies[-1].exact else ())
        # Records that were logged by the hour are played one a round.
        steps = np.diff([each.time_s for each in tallies])
        interval_s = (
            max(round_s, float(np.quantile(steps, 0.25, method="lower"))) if len(steps) > 1 else round_s
        )
        start_s, end_s = tallies[0].time_s, tallies[-1].time_s + interval_s
        start_s = since_s if since_s is not None and start_s - since_s > interval_s else start_s
        end_s = until_s if until_s is not None and until_s - end_s > interval_s else end_s
        gaps = sorted(
            [*_inexact(tallies, interval_s), *_standstills(tallies, interval_s, start_s, end_s)], key=_start
        )
        statuses = Counter(each.status for each in tallies)
        return cls(start_s, end_s, statuses, gaps, absences, [each for each in tallies if each.exact])

    @property
    def exact_rounds(self) -> int:
        return len(self._exact)

    @property
    def lost_s(self) -> float:
        return sum(gap.end_s - gap.start_s for gap in self.gaps)

    @property
    def available(self) -> float:
        return 1 - self.lost_s / (self.end_s - self.start_s)

    @property
    def coverage(self) -> float | None:
        return _coverage(self._exact)

    @property
    def thinnest(self) -> _Tally | None:
        return max(self._exact, key=lambda each: each.missing, default=None)

    def slices(self, most: int) -> list[Slice]:
        edges = np.linspace(self.start_s, self.end_s, min(most, self.statuses.total()) + 1).tolist()
        cuts = np.searchsorted([each.time_s for each in self._exact], edges).tolist()
        slices = []
        for start_s, end_s, first, stop in zip(edges, edges[1:], cuts, cuts[1:], strict=False):
            lost_s = sum(max(0, min(end_s, gap.end_s) - max(start_s, gap.start_s)) for gap in self.gaps)
            slices.append(
                Slice(start_s, end_s, 1 - lost_s / (end_s - start_s), _coverage(self._exact[first:stop]))
            )
        return slices


def _start(gap: Gap) -> float:
    return gap.start_s


def _coverage(tallies: list[_Tally]) -> float | None:
    covered, missing = sum(each.covered for each in tallies), sum(each.missing for each in tallies)
    return covered / (covered + missing) if covered + missing else None


def _inexact(tallies: list[_Tally], interval_s: float) -> Iterator[Gap]:
    """A standstill cuts a run of such rounds in two, so that no time counts twice."""
    stretches = np.cumsum(np.diff([each.time_s for each in tallies], prepend=0) > _STANDSTILL * interval_s)
    for (status, _), group in groupby(zip(tallies, stretches, strict=True), lambda at: (at[0].status, at[1])):
        if not (run := [each for each, _ in group])[0].exact:
            reasons = list(dict.fromkeys(each.reason for each in run if each.reason))
            rounds = range(run[0].round, run[-1].round + 1)
            yield Gap(run[0].time_s, run[-1].time_s + interval_s, rounds, status, reasons)


def _standstills(tallies: list[_Tally], interval_s: float, start_s: float, end_s: float) -> Iterator[Gap]:
    ends = [start_s, *(each.time_s + interval_s for each in tallies)]
    for from_s, to_s in zip(ends, [*(each.time_s for each in tallies), end_s], strict=True):
        if to_s - from_s > (_STANDSTILL - 1) * interval_s:
            yield Gap(from_s, to_s, range(0), "standstill", [])
