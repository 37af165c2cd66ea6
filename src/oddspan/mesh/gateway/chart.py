"""What a deposit tells an engineer of its mesh. A station works that out only when somebody asks."""

from typing import NamedTuple

import numpy as np

from oddspan.errors import DecodeError
from oddspan.mesh.census import GRADES
from oddspan.mesh.gateway.deposits import opened
from oddspan.mesh.gateway.logbook import LastHeard, Parents, SeatLoss
from oddspan.mesh.gateway.shifts import records_in
from oddspan.mesh.planner.estimates import COUNTS
from oddspan.mesh.planner.graph import Floats, Ints
from oddspan.protocol.radio import FREQUENCIES
from oddspan.protocol.wire import Deposit


class Measured(NamedTuple):
    """By link. NaN is not known."""

    forth: Floats
    back: Floats
    """The parts of the census's probes that were lost from its first end to its second, and the other way."""
    loss: Floats
    """The one loss, both ways, that takes as many tries. A seat's failures overrule the census."""
    seated: Ints
    """The round in which those were reported, or -1."""


class Chart(NamedTuple):
    """Nodes go by their addresses."""

    gateway: int
    """The row of the one that has made it."""
    round: int
    parents: dict[int, Parents]
    issued: dict[int, int]
    """The round since which each has had those."""
    partings: dict[int, LastHeard]
    drain_uc: dict[int, float]
    """What it reckons that each sensor has lately spent in a round."""
    census: int
    edges: Ints
    """Rising, as in `Graph.keys`: those whose probes were counted."""
    lost: Floats
    seats: dict[tuple[int, int], SeatLoss]
    foreign_sensors: list[int]

    def parents_in(self, sensor: int, number: int) -> Parents | None:
        """For the round in which a missing sensor was last heard. None if that is not on record."""
        if (parting := self.partings.get(sensor)) and parting.round >= number:
            return parting.parents
        return self.parents[sensor] if self.issued.get(sensor, number + 1) <= number else None

    def measured(self, a: Ints, b: Ints) -> Measured:
        forth, back = (_look_up(self.edges, self.lost, keys) for keys in (a << 32 | b, b << 32 | a))
        passing = [1 - np.where(np.isnan(own), other, own) for own, other in ((forth, back), (back, forth))]
        seats = sorted((low << 32 | high, *each) for (low, high), each in self.seats.items())
        keys, wanted = (
            np.array([each[0] for each in seats], np.int64),
            np.minimum(a, b) << 32 | np.maximum(a, b),
        )
        seated, loss = (
            _look_up(keys, np.array([each[at] for each in seats], float), wanted) for at in (1, 2)
        )
        loss = np.where(np.isnan(loss), 1 - np.sqrt(passing[0] * passing[1]), loss)
        return Measured(forth, back, loss, np.nan_to_num(seated, nan=-1).astype(np.int64))


def _look_up(keys: Ints, values: Floats, wanted: Ints) -> Floats:
    at = np.searchsorted(keys, wanted)
    return np.where(np.append(keys, -1)[at] == wanted, np.append(values, 0)[at], np.nan)


def chart_of(deposit: Deposit) -> Chart:
    """Raises DecodeError if the deposit is damaged, or is of another firmware."""
    (ledger, *_), links = opened(deposit)
    try:
        counts, wear = records_in(links.estimates, (COUNTS,)), records_in(links.wear, ())
    except ValueError as error:
        raise DecodeError(f"damaged deposit: {error}") from error
    order = np.argsort(counts["key"])
    edges, grades = counts["key"][order], counts["row"][order, -1].astype(np.int64) - 1
    # A node of which nobody heard a probe may have had no power. That measures none of its links.
    probed = edges[(grades >= 0) & (grades < len(GRADES) - 1)] >> 32
    known = (grades >= 0) & np.isin(edges >> 32, probed)
    routes = ledger.current.routes
    return Chart(
        gateway=deposit.gateway,
        round=deposit.round,
        parents={node: Parents.of(route) for node, route in routes.items()},
        issued={node: route.issued for node, route in routes.items()},
        partings=ledger.logbook.partings,
        drain_uc=dict(zip(wear["key"].tolist(), wear["row"].tolist(), strict=True)),
        census=links.census,
        edges=edges[known],
        lost=np.array(GRADES).take(grades[known], mode="clip") / FREQUENCIES,
        seats=ledger.logbook.seats,
        foreign_sensors=sorted(ledger.foreign_sensors & routes.keys()),
    )
