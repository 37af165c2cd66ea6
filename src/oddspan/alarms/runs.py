"""Sensors' runs of rounds in a list, and how they are filed so that an index finds those of one sensor.

A run of absence, or its alarm, can hold millions of sensors. It is filed under the aligned power-of-two
blocks that tile its range, at most two of each size. A sensor lies in one block of each size, so its history
is a few look-ups.
"""

from collections.abc import Iterator
from itertools import compress
from typing import Literal, NamedTuple

from msgspec import Struct, field

from oddspan.alarms.latch import Condition
from oddspan.alarms.stretches import joined, marked, overlay
from oddspan.log.decision import Decision, Ranges, ranges
from oddspan.site.model import Site

RunKind = Literal["threshold", "top", "unreached", "no_reading"]
Evidence = list[tuple[int, int, Condition]]


class ListRun(NamedTuple):
    """The sensors from `start` up to `stop` were in one list in rounds `first` and `last`.

    No round between them showed otherwise.
    """

    kind: RunKind
    start: int
    stop: int
    first: int
    last: int


class Runs(Struct, omit_defaults=True):
    rounds: int = 0
    """The round after the last one that it has taken."""
    open: dict[RunKind, list[tuple[int, int, tuple[int, int]]]] = field(default_factory=dict)
    """The stretches whose runs have not ended, with the first and last round of each so far."""

    def take(self, decision: Decision, site: Site, only_absences: bool = False) -> list[ListRun]:
        """Returns the runs that the round ends. One that cannot tell ends none."""
        self.rounds, ended = decision.round + 1, []
        has_verdict = decision.status in ("complete", "partial")
        lists = absences(decision, site) if only_absences else self._evidence(decision, site)
        before, self.open = self.open, {}
        for kind, evidence in lists.items():
            # Any round that does not list a sensor as absent has heard it.
            tells = has_verdict or kind in ("unreached", "no_reading")
            going = []
            for start, stop, rounds, said in overlay(before.get(kind, []), evidence):
                if said is Condition.PRESENT:
                    going.append((start, stop, (rounds[0] if rounds else decision.round, decision.round)))
                elif rounds and (said is Condition.UNKNOWN or not tells):
                    going.append((start, stop, rounds))
                elif rounds:
                    ended.append(ListRun(kind, start, stop, *rounds))
            self.open[kind] = joined(going)
        return ended

    def listed(self, kind: RunKind) -> list[tuple[int, int, int]]:
        """The stretches that were in a list in the last round, and since which round."""
        return [(a, b, first) for a, b, (first, last) in self.open.get(kind, []) if last == self.rounds - 1]

    def open_runs(self, sensor: int) -> list[ListRun]:
        return [
            ListRun(kind, start, stop, *rounds)
            for kind, stretches in self.open.items()
            for start, stop, rounds in stretches
            if start <= sensor < stop
        ]

    def _evidence(self, decision: Decision, site: Site) -> dict[RunKind, Evidence]:
        """For each list, the sensors that are in it, and those of which the round cannot tell."""
        channels = decision.channels
        unjudged: list[int] = []
        if too_few := {index for index, channel in enumerate(channels) if channel.too_few}:
            followed = [*self.open.get("top", ()), *self.open.get("threshold", ())]
            unjudged = [s for a, b, _ in followed for s in range(a, min(b, site.sensors))]
            unjudged = [s for s in unjudged if site.channel_of[s] in too_few]
            unjudged = list(compress(unjudged, site.in_use(unjudged)))
        unknown = ranges(unjudged, [*_unreached(decision, site), *decision.no_reading])
        return {
            "threshold": _said([(o.sensor, o.sensor + 1) for c in channels for o in c.threshold], unknown),
            "top": _said([(o.sensor, o.sensor + 1) for c in channels for o in c.top], unknown),
            **absences(decision, site),
        }


def absences(decision: Decision, site: Site) -> dict[RunKind, Evidence]:
    unreached = _unreached(decision, site)
    return {"unreached": _said(unreached, []), "no_reading": _said(decision.no_reading, unreached)}


def _unreached(decision: Decision, site: Site) -> Ranges:
    return site.roster if decision.status == "refused" else decision.unreached


def _said(present: Ranges, unknown: Ranges) -> Evidence:
    evidence = [*marked(present, Condition.PRESENT), *marked(unknown, Condition.UNKNOWN)]
    return sorted(evidence, key=lambda stretch: stretch[0])


def blocks_tiling(start: int, stop: int) -> Iterator[int]:
    while start < stop:
        fits = 1 << (stop - start).bit_length() - 1
        size = min(start & -start or fits, fits)
        yield _block(start, size)
        start += size


def blocks_holding(sensor: int, sensors: int) -> list[int]:
    return [_block(sensor >> level << level, 1 << level) for level in range(sensors.bit_length())]


def _block(start: int, size: int) -> int:
    """Twice its middle, which no other aligned block shares."""
    return 2 * start + size
