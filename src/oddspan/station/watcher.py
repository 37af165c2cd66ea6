"""The watch list that goes out with the standing plan.

Sending a plan costs the busiest relay as much as several rounds of watching. So the list changes with the
plan, for nothing, and by itself only if a pressing sensor is missing or the others have waited long enough.
"""

from collections.abc import Sequence
from dataclasses import replace
from typing import Final

from msgspec import structs

from oddspan.alarms import watched
from oddspan.alarms.rules import Tracker
from oddspan.api.backend import Wanted
from oddspan.detect.cost import Scene
from oddspan.detect.query import HIGHEST, NAMES, Lane, Query
from oddspan.detect.watch import Watch
from oddspan.log.decision import Decision, Explanation
from oddspan.site.model import Site

PATIENCE_ROUNDS: Final = 24
"""How long a change that is not pressing waits for a new plan to ride with."""
REST_ROUNDS: Final = 4
"""Between two lists that alarms press for. A pin never waits."""


class Watcher:
    def __init__(self, site: Site) -> None:
        self.told: Wanted | None = None
        """From the saved alarms and pins; any thread may set it. Without it, its own decisions say."""
        self.tracker = Tracker()
        """Of its own decisions. The watcher under the next revision carries on with it."""
        self._site = site
        self._watches: list[Watch] = [()] * site.lane_count
        self._plan: Query | None = None
        """The plan with which the list last went out."""
        self._waited = self._rest = 0
        self._inherited: list[int] = []
        """Those that were watched before this station began. Until it is told, any of them may be pinned."""

    def adopt(self, held: Query) -> Query:
        """Takes over the list that the mesh holds, and returns the plan without it."""
        self._watches = [lane.watch for lane in held.lanes]
        if not self.tracker.rounds:
            self._inherited = [sensor for watch in self._watches for sensor, _ in watch]
        self._plan = Query(tuple(replace(lane, watch=()) for lane in held.lanes))
        return self._plan

    def attach(self, plan: Query) -> Query:
        return Query(
            tuple(replace(lane, watch=own) for lane, own in zip(plan.lanes, self._watches, strict=True))
        )

    def review(self, decision: Decision, scenes: Sequence[Scene], plan: Query) -> None:
        """At the end of a round, with the plan that is about to go out."""
        if self.told is None and decision.round >= self.tracker.rounds:
            lanes, bands = self._site.lanes, decision.explanation.histograms
            channels = [decision.channels[lane] for lane in lanes]
            explanation = Explanation([bands[lane] for lane in lanes if bands])
            self.tracker.take(
                structs.replace(decision, channels=channels, explanation=explanation), self._site
            )
        wanted = self.told or watched.wanted(self._site, self.tracker, self._inherited)
        held = {sensor for watch in self._watches for sensor, _ in watch}
        if wanted.outdated:
            kept = [*dict.fromkeys([*sorted(wanted.pinned), *sorted(held), *wanted.sensors])]
            del kept[self._site.alarms.watched_sensors :]
            wanted = Wanted(tuple(kept), wanted.pressing.intersection(kept), wanted.pinned)
        self._waited = 0 if held == set(wanted.sensors) else self._waited + 1
        self._rest -= 1
        pressed = not wanted.pinned <= held or (self._rest <= 0 and not wanted.pressing <= held)
        if plan == self._plan and not pressed and self._waited < PATIENCE_ROUNDS:
            return
        self._rest = REST_ROUNDS if plan == self._plan else self._rest
        self._plan, self._waited, sensors = plan, 0, sorted(wanted.sensors)
        sensors = [sensor for sensor in sensors if sensor < self._site.sensors]  # It may be told early.
        lanes = self._site.lanes_of(sensors).tolist()
        self._watches = [
            _with_guesses([s for s, own in zip(sensors, lanes, strict=True) if own == row], *pair)
            for row, pair in enumerate(zip(scenes, plan.lanes, strict=True))
        ]


def _with_guesses(sensors: list[int], scene: Scene, lane: Lane) -> Watch:
    """The last reading, about as coarse as the deciding distance. None for one that the lane would name."""
    picture, unit, naming = scene.finding.picture, scene.bar, lane.scale(NAMES).zones

    def guess(reading: int) -> int:
        rounded = round(reading / unit) * unit
        needless = abs(rounded) > HIGHEST or any(zone.low <= reading <= zone.high for zone in naming)
        return 0 if needless else rounded

    last = picture.named | picture.watched
    return tuple((sensor, guess(last.get(sensor, 0))) for sensor in sensors)
