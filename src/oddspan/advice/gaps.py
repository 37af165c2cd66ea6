"""Joining the sensors that have no path to a gateway, across the narrowest gaps."""

from math import ceil
from typing import Final, NamedTuple

import numpy as np
from scipy.sparse import csr_array
from scipy.sparse.csgraph import connected_components
from scipy.spatial import KDTree

from oddspan.advice.changes import with_radio
from oddspan.mesh.planner.graph import Floats, Ints
from oddspan.site.tables import TableSite

MOST_GAPS: Final = 20
_MOST_RELAYS: Final = 5
"""Beyond a wider gap, the sensors get a gateway of their own."""
_SPACING: Final = 0.95
"""Of a radio's reach. Positions are rounded."""


class BridgedGap(NamedTuple):
    near: str
    far: str
    metres: float
    sensors: int
    """Beyond it."""
    radios: list[str]


def reach_of_radios(site: TableSite) -> tuple[float, float]:
    """In metres, with the loss within it. Of a survey, these are the medians of its better half."""
    radio, (a, b, loss) = site.settings.radio, site.links(np.arange(len(site.names)))
    if "links.csv" not in site.paths and radio.range_m and radio.loss is not None:
        return radio.range_m, radio.loss
    good = loss <= np.median(loss[loss < 1])
    metres = np.linalg.norm(site.positions(a[good]) - site.positions(b[good]), axis=1)
    return max(1, float(np.median(metres))), round(float(np.median(loss[good])), 2)


def bridge(site: TableSite) -> tuple[TableSite, list[BridgedGap]]:
    gaps, (reach_m, loss) = list[BridgedGap](), reach_of_radios(site)
    while site.stranded.any() and len(gaps) < MOST_GAPS:
        nodes, names = np.arange(len(site.names)), set(site.names)
        places, joined, cut_off = (
            site.positions(nodes),
            nodes[site.home_of(nodes) >= 0],
            np.flatnonzero(site.stranded),
        )
        widths, nearest = KDTree(places[joined]).query(places[cut_off])
        first = int(np.argmin(widths))
        near, far = int(joined[np.asarray(nearest)[first]]), int(cut_off[first])
        island, metres = _island(site, far), float(np.min(widths))
        ends = site.names[near], site.names[far]
        if (relays := max(1, ceil(metres / reach_m / _SPACING) - 1)) > _MOST_RELAYS:
            middle = island[np.linalg.norm(places[island] - places[island].mean(axis=0), axis=1).argmin()]
            site = _placed(site, places[middle], [middle], reach_m, loss, True)
        else:
            for number, place in enumerate(np.linspace(places[near], places[far], relays + 2)[1:-1], 1):
                peers = [site.sensors - 1 if number > 1 else near, *[far] * (number == relays)]
                site = _placed(site, place.round(1), peers, reach_m, loss, False)
        gaps.append(
            BridgedGap(*ends, metres, len(island), [each for each in site.names if each not in names])
        )
    return site, gaps


def _island(site: TableSite, sensor: int) -> Ints:
    links, size = site.links(np.flatnonzero(site.stranded)), len(site.names)
    a, b, loss = links.where(links.loss < 1)
    parts = connected_components(csr_array((np.ones(len(loss)), (a, b)), (size, size)), directed=False)[1]
    return np.flatnonzero(parts == parts[sensor])


def _placed(
    site: TableSite, place: Floats, peers: list[int], reach_m: float, loss: float, is_gateway: bool
) -> TableSite:
    """Where the site has a survey, the radio is taken to hear only these peers."""
    heard = np.array(peers)
    if "links.csv" not in site.paths:
        metres = np.linalg.norm(site.positions(nodes := np.arange(len(site.names))) - place, axis=1)
        heard = np.flatnonzero((metres <= reach_m) & ~site.is_fed(nodes))
    return with_radio(site, place, heard, np.full(len(heard), loss), is_gateway)
