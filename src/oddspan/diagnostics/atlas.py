"""The charts of some meshes, in the site's numbers, as of one round."""

from collections import OrderedDict
from collections.abc import Mapping
from contextlib import suppress
from functools import cached_property
from typing import Final, NamedTuple

import numpy as np
from numpy.typing import ArrayLike

from oddspan.api.holdings import Holding
from oddspan.api.mesh import MeshSource
from oddspan.detect.exact import Ints
from oddspan.errors import DecodeError
from oddspan.history.views import AlarmViews
from oddspan.mesh.gateway.chart import Chart, Measured, chart_of
from oddspan.mesh.gateway.logbook import Parents
from oddspan.protocol.wire import Deposit
from oddspan.site.model import Site

_KEPT_SENSORS: Final = 120_000
"""In all the charts that are kept, at about 500 bytes each."""


class ChartCache:
    """For one thread."""

    def __init__(self) -> None:
        self._kept = OrderedDict[int, tuple[Deposit, Chart]]()

    def of(self, deposit: Deposit | None) -> Chart | None:
        if deposit is None:
            return None
        kept = self._kept
        if (held := kept.get(deposit.gateway)) and held[0] == deposit:
            return held[1]
        with suppress(DecodeError):
            kept[deposit.gateway] = deposit, (chart := chart_of(deposit))
            kept.move_to_end(deposit.gateway)
            while len(kept) > 1 and len(kept) * len(chart.parents) > _KEPT_SENSORS:
                kept.popitem(last=False)
            return chart
        return None


class Atlas:
    def __init__(
        self, site: Site, views: AlarmViews, round: int, holdings: Mapping[int, Holding], cache: ChartCache
    ) -> None:
        """`round` is the last saved one, or -1."""
        self.site, self.views, self.round, self._holdings = site, views.of(site), round, holdings
        own = {mesh: each.deposit for mesh, each in holdings.items() if each.deposit}
        # The routes of a deputy's adopted mesh lead through its other meshes.
        deposits = {mesh: each for each in own.values() for mesh in each.meshes if mesh < site.gateways} | own
        self.charts = {mesh: chart for mesh, each in deposits.items() if (chart := cache.of(each))}
        gateways = site.sensors + np.arange(site.gateways)
        self._gateways = dict(zip(site.addresses(gateways).tolist(), gateways.tolist(), strict=True))

    def numbered(self, parents: Parents) -> Parents:
        """From their addresses. One that only a later revision has is left out."""
        gateways, sensors = self._gateways, self.site.sensors
        return Parents(*(None if n is None else gateways.get(n, n if n < sensors else None) for n in parents))

    def meshes_of(self, sensors: ArrayLike) -> Ints:
        """Their homes, but for a foreign sensor the mesh that has taken it in."""
        meshes = np.array(self.site.home_of(sensors), np.int64)
        for mesh, chart in self.charts.items():
            meshes[np.isin(sensors, chart.foreign_sensors)] = mesh
        return meshes

    def charts_of(self, sensors: Ints) -> list[Chart | None]:
        return [self.charts.get(mesh) for mesh in self.meshes_of(sensors).tolist()]

    @cached_property
    def parents(self) -> dict[int, Parents]:
        served = [(chart, self.site.members(mesh).tolist()) for mesh, chart in self.charts.items()]
        served += [(chart, chart.foreign_sensors) for chart in self.charts.values()]
        return {
            sensor: self.numbered(chart.parents[sensor])
            for chart, sensors in served
            for sensor in sensors
            if sensor in chart.parents and sensor < self.site.sensors
        }

    def measured(self, a: ArrayLike, b: ArrayLike) -> Measured:
        """The links between these nodes. Each of `a` is a sensor."""
        homes, ends = self.meshes_of(a), [self.site.addresses(each) for each in (a, b)]
        forth, back, loss = np.full((3, len(homes)), np.nan)
        whole = Measured(forth, back, loss, np.full(len(homes), -1))
        for mesh in self.charts.keys() & set(np.unique(homes).tolist()):
            own = homes == mesh
            for column, part in zip(
                whole, self.charts[mesh].measured(ends[0][own], ends[1][own]), strict=True
            ):
                column[own] = part
        return whole

    def is_answering(self, mesh: int) -> bool | None:
        answered = self._holdings.get(mesh, Holding()).answered
        return None if answered < 0 else answered >= self.round

    def time(self, round: int) -> str:
        return self.views.time(max(round, 0))

    def in_words(self, round: int) -> str:
        return f"{self.time(round)[:19].replace('T', ' ')} UTC"

    @property
    def sources(self) -> list[MeshSource]:
        names, first = self.site.names, self.site.sensors

        def source(mesh: int) -> MeshSource:
            head = names[first + mesh], self.is_answering(mesh)
            if not (chart := self.charts.get(mesh)) or chart.gateway >= self.site.gateways:
                return MeshSource(*head, None, None, None)
            census = self.time(chart.census) if len(chart.edges) else None
            return MeshSource(*head, names[first + chart.gateway], self.time(chart.round), census)

        return [source(mesh) for mesh in sorted(self._holdings)]


class Hop(NamedTuple):
    sensor: int
    parent: int
    on_trunk: bool


def way_of(parents: Mapping[int, Parents], sensor: int, on_trunk: bool = False) -> list[Hop]:
    """Towards the gateway, as far as these parents lead. Mends that are on their way can make a loop."""
    way: dict[Hop, None] = {}
    while own := parents.get(sensor):
        on_trunk = on_trunk or own.seat is None
        parent = own.trunk if on_trunk else own.seat
        if parent is None or (hop := Hop(sensor, parent, on_trunk)) in way:
            break
        way[hop], sensor = None, parent
    return list(way)


def share(value: float) -> float | None:
    """As it is served. Sixteen probes give no more digits."""
    return None if value != value else round(value, 2)
