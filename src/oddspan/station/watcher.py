"""The watch list that goes out with the standing plan.

Sending a plan costs the busiest relay as much as several rounds of watching. So the list changes with the
plan, for nothing, and by itself only if a pressing sensor is missing or the others have waited long enough.
A round whose plan lacks a value that is due, as after a revision or a restart, asks for it.
So does one that lacks the names near a failed member, as `detect/crowds.py` explains, or the values
of `newcomers.py`.
"""

from collections.abc import Iterable, Sequence
from dataclasses import replace
from itertools import compress
from typing import Final

from msgspec import structs

from oddspan.alarms.stretches import union
from oddspan.api.backend import Wanted
from oddspan.detect.cost import ChannelState
from oddspan.detect.crowds import naming_lane
from oddspan.detect.query import HIGHEST, NAMES, Lane, Query
from oddspan.detect.watch import Watch
from oddspan.log.decision import Decision, Ranges
from oddspan.site.model import Site
from oddspan.station.lockstep_alarms import LockstepAlarms
from oddspan.station.newcomers import Breaches, Newcomers

PATIENCE_ROUNDS: Final = 24
"""How long a change that is not pressing waits for a new plan to ride with."""
REST_ROUNDS: Final = 4
"""Between two lists that alarms press for. A pin never waits."""


class Watcher:
    def __init__(self, site: Site) -> None:
        self.told: Wanted | None = None
        """From the saved alarms and pins."""
        self.alarms: LockstepAlarms | None = None
        """Asked where nobody tells it."""
        self._newcomers = Newcomers()
        self._has_reviewed = False
        self._site = site
        self._watches: list[Watch] = [()] * site.lane_count
        self._plan: Query | None = None
        """The plan with which the list last went out."""
        self._waited = self._rest = 0
        self._inherited: list[int] = []
        """Those that were watched before this station began. Until it is told, any of them may be pinned."""
        self._due: frozenset[int] = frozenset()
        """The pinned, and those that were on the list before it last went out and are on it still."""
        self._knew_pins = False
        """When it last went out, or could have."""
        self._failed: tuple[tuple[int, int], ...] = ()

    def succeed(self, before: "Watcher") -> None:
        """Carries on from the watcher under an earlier revision."""
        self._due = before._due | before._held()
        self._inherited, self._has_reviewed = before._inherited, before._has_reviewed
        self._failed, self._newcomers = before._failed, before._newcomers

    def adopt(self, held: Query) -> Query:
        """Takes over the list that the mesh holds, and returns the plan without it."""
        self._watches = [lane.watch for lane in held.lanes]
        if not self._has_reviewed:
            self._inherited = sorted(self._held() | self._due)
        self._plan = Query(tuple(replace(lane, watch=()) for lane in held.lanes))
        return self._plan

    def attach(self, plan: Query) -> Query:
        return Query(tuple(map(_watching, plan.lanes, self._watches)))

    def saved(self, breaches: Breaches) -> list[int]:
        """The sensors whose values a verdict saves, if it has them."""
        return [*(self.told.sensors if self.told else ()), *self._newcomers.hidden(breaches)]

    def lacking(
        self, scenes: Sequence[ChannelState], breaches: Breaches, absent: Ranges, fresh: bool
    ) -> list[int]:
        """The sensors whose values are due, and not in these scenes. `fresh` is in a leader's first round."""
        due = self._due
        if self.told and (fresh or not self._knew_pins):
            due = self.told.pinned.union(due.intersection(self.told.sensors))
        due = due.union(self._newcomers.hidden(breaches))
        for scene in scenes:
            due = due.difference(scene.finding.histogram.watched, scene.finding.histogram.named)
        return [s for s in self._in_use(due) if not any(start <= s < stop for start, stop in absent)]

    @property
    def failed(self) -> list[dict[int, int]]:
        """By lane, as in `Wanted`."""
        failed = dict(self.told.failed if self.told else self._failed)
        return [{s: failed[s] for s in own} for own in self._by_lane(self._in_use(failed))]

    def naming(self, scenes: Sequence[ChannelState]) -> Query:
        """Asks for the names in failed crowds that these scenes lack."""
        return Query(tuple(map(naming_lane, scenes, self.failed)))

    def query_for(self, sensors: list[int], naming: Query) -> Query:
        watches = (tuple((each, 0) for each in own) for own in self._by_lane(sensors))
        return Query(tuple(map(_watching, naming.lanes, watches)))

    def review(self, decision: Decision, scenes: Sequence[ChannelState], plan: Query) -> None:
        """At the end of a round, with the plan that is about to go out."""
        wanted, self._has_reviewed = self.told or self._untold(decision), True
        before, self._failed = self._held() | self._due, wanted.failed
        absent = union(decision.unreached, decision.no_reading)
        self._newcomers.note(
            [each.beyond for each in decision.channels], absent, self._site.alarms.off_rounds
        )
        if wanted.outdated:
            kept = [*dict.fromkeys([*sorted(wanted.pinned), *sorted(before), *wanted.sensors])]
            del kept[self._site.alarms.watched_sensors :]
            wanted = Wanted(tuple(kept), wanted.pressing.intersection(kept), wanted.pinned)
        sensors = self._in_use(wanted.sensors)  # It may be told early.
        self._due = wanted.pinned.union(before).intersection(sensors)
        self._knew_pins = self.told is not None and not wanted.outdated
        # One that a revision has moved is not heard on the list of its old lane.
        filed = zip(self._watches, self._by_lane(self._in_use(before)), strict=True)
        held = {sensor for watch, own in filed for sensor in dict(watch).keys() & own}
        self._waited = 0 if self._held() == set(sensors) else self._waited + 1
        self._rest -= 1
        pressing = wanted.pressing.intersection(sensors)
        pressed = not self._due <= held or (self._rest <= 0 and not pressing <= held)
        if plan == self._plan and not pressed and self._waited < PATIENCE_ROUNDS:
            return
        self._rest = REST_ROUNDS if plan == self._plan else self._rest
        self._plan, self._waited = plan, 0
        self._watches = [*map(_with_guesses, self._by_lane(sensors), scenes, plan.lanes)]

    def _untold(self, decision: Decision) -> Wanted:
        site, inherited = self._site, frozenset(self._inherited)
        if self.alarms is None:
            return Wanted(tuple(self._inherited), inherited, inherited)
        channels = [decision.channels[lane] for lane in site.lanes]
        own = structs.replace(decision, channels=channels, revision=site.revision)
        return self.alarms.wanted(own, site, self._inherited)

    def _held(self) -> set[int]:
        return {sensor for watch in self._watches for sensor, _ in watch}

    def _in_use(self, sensors: Iterable[int]) -> list[int]:
        known = sorted(sensor for sensor in sensors if sensor < self._site.sensors)
        return [*compress(known, self._site.measures(known))] if known else []

    def _by_lane(self, sensors: list[int]) -> list[list[int]]:
        parted: list[list[int]] = [[] for _ in range(self._site.lane_count)]
        for sensor, lane in zip(sensors, self._site.lanes_of(sensors).tolist(), strict=True):
            parted[lane].append(sensor)
        return parted


def _watching(lane: Lane, watch: Watch) -> Lane:
    watched = dict(watch)
    return replace(
        lane, watch=watch, regulars=tuple(each for each in lane.regulars if each[0] not in watched)
    )


def _with_guesses(sensors: list[int], scene: ChannelState, lane: Lane) -> Watch:
    """The lane's own, or the last reading. A lane without regulars has found no gain in those of names."""
    histogram, unit = scene.finding.histogram, (scene.bar + 1) // 2

    def guess(reading: int) -> int:
        rounded = round(reading / unit) * unit
        needless = not lane.regulars and any(
            low <= reading <= high for low, high, *_ in lane.scale(NAMES).zones
        )
        return 0 if needless or abs(rounded) > HIGHEST else rounded

    known = histogram.named | histogram.watched | dict(lane.regulars)
    return tuple((sensor, guess(known.get(sensor, 0))) for sensor in sensors)
