"""The survey's links with what has been measured of them, and the routes that use them."""

from typing import Literal

import numpy as np

from oddspan.api.mesh import MeshLink, MeshLinks, MeshRoute, MeshRoutes
from oddspan.detect.exact import Ints
from oddspan.diagnostics.atlas import Atlas, Hop, share, way_of
from oddspan.mesh.gateway.logbook import POOR_LOSS
from oddspan.site.links import Links


class LinkTable:
    def __init__(self, atlas: Atlas, surveyed: Links) -> None:
        self._atlas, self._surveyed = atlas, surveyed
        a, b, _ = surveyed
        self._measured, self._homes = atlas.measured(a, b), atlas.meshes_of(a)
        self._poor = self._measured.loss > POOR_LOSS
        pairs = ((node, each) for node, own in atlas.parents.items() for each in own if each is not None)
        used = [min(pair) << 32 | max(pair) for pair in pairs]
        self._in_use = np.isin(a << 32 | b, used)

    def __len__(self) -> int:
        return len(self._poor)

    def page(self, only_poor: bool, offset: int, limit: int) -> MeshLinks:
        poor, loss, surveyed = self._poor, self._measured.loss, self._surveyed.loss
        order = np.lexsort((np.nan_to_num(surveyed - loss), ~self._in_use, ~poor))
        return MeshLinks(
            count=len(poor),
            measured=int(np.isfinite(loss).sum()),
            poor=int(poor.sum()),
            poor_in_use=int((poor & self._in_use).sum()),
            newly_poor=int((poor & (2 * surveyed < loss)).sum()),
            links=self.rows((order[poor[order]] if only_poor else order)[offset:][:limit]),
            sources=self._atlas.sources,
        )

    def rows(self, chosen: Ints | slice) -> list[MeshLink]:
        atlas, names, rows = self._atlas, self._atlas.site.names, []
        census = {mesh: atlas.time(chart.census) for mesh, chart in atlas.charts.items()}
        columns = (
            each[chosen].tolist() for each in (self._homes, *self._surveyed, *self._measured, self._in_use)
        )
        for home, a, b, surveyed, forth, back, loss, seated, in_use in zip(*columns, strict=True):
            found: tuple[float, Literal["census", "traffic", "survey"], str | None] = surveyed, "survey", None
            if seated >= 0:
                found = round(loss, 2), "traffic", atlas.time(seated)
            elif loss == loss:
                found = round(loss, 2), "census", census[home]
            ways = share(forth), share(back)
            rows.append(MeshLink(names[a], names[b], *found, surveyed, *ways, in_use, loss > POOR_LOSS))
        return rows


def routes_of(atlas: Atlas, sensors: list[int]) -> MeshRoutes:
    """A sensor that has a seat and also serves the trunk has two."""
    parents = atlas.parents
    hops = [
        Hop(sensor, parent, on_trunk)
        for sensor in filter(parents.__contains__, sensors)
        for parent, on_trunk in zip(parents[sensor], (False, True), strict=True)
        if parent is not None
    ]
    return described(atlas, hops)


def described(atlas: Atlas, hops: list[Hop]) -> MeshRoutes:
    parents, site = atlas.parents, atlas.site
    losses = atlas.measured([hop.sensor for hop in hops], [hop.parent for hop in hops]).loss.tolist()

    def route(hop: Hop, loss: float) -> MeshRoute:
        way = way_of(parents, hop.sensor, hop.on_trunk)
        return MeshRoute(
            site.names[hop.sensor],
            site.names[hop.parent],
            "trunk" if hop.on_trunk else "cluster",
            len(way) if way[-1].parent >= site.sensors else None,
            share(loss),
        )

    return MeshRoutes(list(map(route, hops, losses)), atlas.sources)
