"""Stands in for the index of alarms in lockstep, where no wall clock may say in which round an alarm counts.

It only tells whom to watch and whose history to fetch. The events still come from the index.
"""

from collections.abc import Iterable

from oddspan.alarms.events import Rise
from oddspan.alarms.rules import Tracker
from oddspan.alarms.watched import wanted
from oddspan.api.backend import Wanted
from oddspan.log.decision import Decision
from oddspan.site.model import Site


class LockstepAlarms:
    def __init__(self) -> None:
        self._tracker = Tracker()
        self._rises: dict[int, list[Rise]] = {}
        """By round, until they are asked for."""

    def wanted(self, decision: Decision, site: Site, pins: Iterable[int]) -> Wanted:
        self._take(decision, site)
        return wanted(site, self._tracker, pins)

    def rises(self, decision: Decision, site: Site) -> list[Rise]:
        self._take(decision, site)
        return self._rises.pop(decision.round, [])

    def _take(self, decision: Decision, site: Site) -> None:
        if decision.round >= self._tracker.rounds:
            self._rises[decision.round] = self._tracker.take(decision, site).raised
