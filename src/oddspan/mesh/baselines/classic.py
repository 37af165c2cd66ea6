"""The `classic` baseline's part in the mesh: every sensor aggregates, so each query floods the whole tree."""

from math import ceil
from typing import Any

from oddspan.mesh.baselines.rotation import SpinesGateway
from oddspan.mesh.collect import relay
from oddspan.mesh.collect.messages import FIRST_PLAN
from oddspan.mesh.collect.values import Kinds
from oddspan.mesh.mac.link import Route
from oddspan.mesh.radio import Steps
from oddspan.mesh.sensor import Sensor


class Counts(relay.Counts):
    def __init__(self, kinds: Kinds) -> None:
        super().__init__(kinds)
        self.most_forwarded, self.most_planless = 1, 0


class ClassicSensor(Sensor):
    """It starts with the plan and takes it into each new tree, where only the spine would be sent it."""

    __slots__ = ("_plan",)

    def __init__(self, *installed: Any) -> None:
        super().__init__(*installed)
        self._plan = FIRST_PLAN, self._first_plan

    def _round(self, reading: int | None) -> Steps[None]:
        self._plan, route = self.relay.plan or self._plan, self.link.route
        # A leaf of the gateway has nothing to merge or pass on, and calls to hundreds would not fit a round.
        self.relay.plan = self._plan if route.parent_ring or route.children else None
        return super()._round(reading)

    def _move(self, route: Route) -> None:
        self._plan = self.relay.plan or self._plan
        super()._move(route)


class ClassicGateway(SpinesGateway):
    @staticmethod
    def spines(sensors: int) -> int:
        """A pull may name most of a spine's sensors, and must leave time for the round's other passes."""
        return ceil(sensors / 1500)
