"""Answers a station's questions about the mesh: it chooses the meshes, and gathers what is known of them."""

from bisect import bisect_left
from collections.abc import AsyncIterator, Awaitable, Callable
from functools import cache, partial
from typing import Final, Protocol, TypeVar

import numpy as np

from oddspan.api.backend import Backend, Unavailable
from oddspan.api.mesh import BatteryForecast, BatteryForecasts, MeshLink, MeshLinks, MeshRoutes, Missing
from oddspan.detect.exact import Ints
from oddspan.diagnostics.atlas import Atlas, ChartCache, way_of
from oddspan.diagnostics.batteries import forecasts
from oddspan.diagnostics.links import LinkTable, described, routes_of
from oddspan.diagnostics.log_facts import LogFacts
from oddspan.diagnostics.missing import Absentees
from oddspan.errors import UserError
from oddspan.history.index import AlarmIndex
from oddspan.history.views import AlarmViews
from oddspan.log.decision import revision_of
from oddspan.site.links import Links
from oddspan.site.model import Site

WHOLE_SENSORS: Final = 100_000
"""A larger site is answered for one gateway at a time."""
_HOMELESS: Final = -1
_AT_ONCE: Final = 2000
"""Rows of an export. Other clients get their turn between two such parts."""

T = TypeVar("T")


class OnThread(Protocol):
    async def __call__(self, work: Callable[[], T], /) -> T: ...


class Inspector:
    """For one request. Each question is `about` one sensor, one gateway's mesh, or with None the site."""

    def __init__(
        self,
        backend: Backend,
        views: AlarmViews,
        site: Site,
        rounds: int,
        charts: ChartCache,
        ask: Callable[[Callable[[AlarmIndex], LogFacts]], Awaitable[LogFacts]],
        work: OnThread,
    ) -> None:
        """`site` is that of the last of so many `rounds`. `work` runs each function on the same thread."""
        self._backend, self._views, self._site, self._rounds = backend, views, site, rounds
        self._charts, self._ask, self._work = charts, ask, work

    async def links(self, about: int | None, only_poor: bool, offset: int, limit: int) -> MeshLinks:
        atlas, _, nodes = await self._open(about)
        return await self._work(
            lambda: LinkTable(atlas, self._radio_links(nodes)).page(only_poor, offset, limit)
        )

    async def routes(self, about: int | None) -> MeshRoutes:
        atlas, _, nodes = await self._open(about)

        def find() -> MeshRoutes:
            if about is not None and about < self._site.sensors:
                return described(atlas, way_of(atlas.parents, about))
            return routes_of(atlas, nodes.tolist())

        return await self._work(find)

    async def missing(self, about: int | None, limit: int) -> Missing:
        atlas, around, nodes = await self._open(about, widely=True)
        facts = await self._facts(around)
        return await self._work(lambda: Absentees(atlas, facts, around).listing(nodes, limit))

    async def batteries(self, about: int | None, offset: int, limit: int) -> BatteryForecasts:
        atlas, sensors, _ = await self._open(about)
        found = await self._forecasts(atlas, sensors)
        if about is not None and about < self._site.sensors:
            found = [each for each in found if each.sensor == self._site.names[about]]
        return BatteryForecasts(
            self._rounds - 1 if self._rounds else None, len(found), found[offset:][:limit]
        )

    async def all_links(self) -> AsyncIterator[list[MeshLink]]:
        """Each once, some at a time."""

        def own(atlas: Atlas, sensors: Ints) -> LinkTable:
            links = self._radio_links(sensors)
            return LinkTable(atlas, links.where(np.isin(links.a, sensors)))

        async for part in self._each_mesh():
            table = await self._work(partial(own, *part))
            for first in range(0, len(table), _AT_ONCE):
                yield await self._work(partial(table.rows, slice(first, first + _AT_ONCE)))

    async def all_batteries(self) -> AsyncIterator[list[BatteryForecast]]:
        async for part in self._each_mesh():
            found = await self._forecasts(*part)
            for first in range(0, len(found), _AT_ONCE):
                yield found[first : first + _AT_ONCE]

    def _radio_links(self, nodes: Ints) -> Links:
        links = self._site.links(nodes)
        return links.where(np.zeros(len(links.a), bool)) if self._site.wired else links

    async def _each_mesh(self) -> AsyncIterator[tuple[Atlas, Ints]]:
        meshes = self._all_meshes()
        for some in [meshes] if self._site.sensors <= WHOLE_SENSORS else ([mesh] for mesh in meshes):
            yield await self._of(some)

    async def _forecasts(self, atlas: Atlas, sensors: Ints) -> list[BatteryForecast]:
        facts = await self._facts(sensors)
        return await self._work(partial(forecasts, atlas, facts, sensors))

    async def _open(self, about: int | None, widely: bool = False) -> tuple[Atlas, Ints, Ints]:
        """With the sensors of the meshes that bear on the question, and those that it is about."""
        site = self._site
        atlas, sensors = await self._of(await self._work(partial(self._meshes, about, widely)))
        if about is None:
            return atlas, sensors, sensors
        if about < site.sensors:
            return atlas, sensors, np.array([about])
        return atlas, sensors, await self._work(partial(site.members, about - site.sensors))

    def _all_meshes(self) -> list[int]:
        site = self._site
        return [*np.flatnonzero(site.in_use(site.sensors + np.arange(site.gateways))).tolist(), _HOMELESS]

    def _meshes(self, about: int | None, widely: bool) -> list[int]:
        site = self._site
        if site.sensors <= WHOLE_SENSORS and (about is None or widely):
            return self._all_meshes()
        if about is None:
            raise UserError(f"this site has over {WHOLE_SENSORS:,} sensors, so name a gateway or a sensor")
        home = int(site.home_of([about])[0])
        return sorted({home, *(site.neighbour_gateways(home) if widely and home != _HOMELESS else ())})

    async def _of(self, meshes: list[int]) -> tuple[Atlas, Ints]:
        site = self._site
        asked = {*meshes} - {_HOMELESS}
        near = await self._work(lambda: sorted(asked.union(*map(site.neighbour_gateways, asked))))
        held = await self._backend.holdings(near)

        def gather() -> tuple[Atlas, Ints]:
            # A neighbour bears on the question only if it has taken sensors in.
            holdings = {
                mesh: each
                for mesh, each in held.items()
                if mesh in asked or ((chart := self._charts.of(each.deposit)) and chart.foreign_sensors)
            }
            # A generated site gives every sensor a home.
            parts = [site.members(mesh) for mesh in meshes if mesh != _HOMELESS or not site.settings.bridge]
            sensors = np.sort(np.concatenate(parts))
            return Atlas(site, self._views, self._rounds - 1, holdings, self._charts), sensors[
                site.side().in_use(sensors)
            ]

        return await self._work(gather)

    async def _facts(self, sensors: Ints) -> LogFacts:
        return await self._ask(lambda index: LogFacts.of(index, sensors, self._installed))

    def _installed(self, sensors: Ints) -> Ints:
        """The round since which each has been in the roster."""

        @cache
        def revision_in(number: int) -> int:
            for entry in self._backend.rounds(number, 1):
                return revision_of(entry.body)
            raise Unavailable("this station is copying its log again")

        rounds = np.zeros(len(sensors), np.int64)
        for site in self._site.lineage()[:-1]:
            if (lacked := (sensors >= site.sensors) | ~site.in_use(sensors.clip(max=site.sensors))).any():
                rounds[lacked] = bisect_left(range(self._rounds), site.revision + 1, key=revision_in)
        return rounds
