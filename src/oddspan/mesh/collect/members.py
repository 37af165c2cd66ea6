"""An aggregator's own readings in a round: those of its cluster's members."""

from typing import Final

from oddspan.mesh.collect.digest import Digest
from oddspan.mesh.collect.reports import Question, Report, combine, label_of
from oddspan.mesh.collect.trunk import Call
from oddspan.mesh.collect.values import Kinds, Values
from oddspan.mesh.routes import Route

_DESERTED_PART: Final = 4
"""With under one member in so many it has likely missed a new schedule, and lets their values go on by name.
Another aggregator may have counted a copy of one, and the gateway could then use none of them."""


class Members:
    __slots__ = ("_kinds", "_outdated", "_route", "_withheld", "digest", "kept")

    def __init__(self, kinds: Kinds) -> None:
        self._kinds, self.digest = kinds, Digest(kinds)
        self._outdated: dict[int, int] = {}
        """Those whose readings a call has called outdated, with their versions then."""
        self.open(Route())

    def open(self, route: Route) -> None:
        self._route = route
        self.kept: Values = {}
        self._withheld: Values = {}

    def keep(self, held: Values) -> None:
        """Take its members' values out of these."""
        cluster, count, outdated = self._route.cluster, self._kinds.count, self._outdated
        if not cluster:
            return
        own = [key for key in held if key // count in cluster.members]
        if len(own) * _DESERTED_PART < len(cluster.members):
            return
        self.kept = {key: held.pop(key) for key in own}
        # Otherwise every round would need a further pass, until the last letter of a revision has come.
        self._outdated = {sensor: each for sensor, each in outdated.items() if sensor in cluster.members}
        for key in [key for key in self.kept if key // count in outdated] if outdated else ():
            if self._kinds.version(self.kept[key]) == outdated[key // count]:
                self._withheld[key] = self.kept.pop(key)
            else:
                del self._outdated[key // count]

    def leave_out(self, call: Call) -> None:
        count = self._kinds.count
        self.kept = {key: value for key, value in self.kept.items() if key // count not in call.forget}
        for key in [key for key in self.kept if key // count in call.outdated]:
            value = self._withheld[key] = self.kept.pop(key)
            self._outdated[key // count] = self._kinds.version(value)

    def answer(self, question: Question, reports: list[Report]) -> list[Report]:
        """As `combine`. A relay has no members, and leaves the reports as they are."""
        route = self._route
        if not route.cluster:
            return reports
        label = label_of(route.schedule, route.cluster, self.kept, self._withheld, self._kinds)
        return combine(label, self.digest, self.kept, question, reports)
