"""Meter telemetry that hosts send to the stations. It is shown to operators, and never affects a verdict.

A report's size grows with gateways and hops, not with sensors, and so does a station's work in merging them.
"""

from collections import Counter
from collections.abc import Callable, Sequence
from typing import Final

import numpy as np
from msgspec import Struct
from numpy.typing import NDArray

from oddspan.protocol import life
from oddspan.protocol.life import Basis, ChargeRecord, Loads, Ring
from oddspan.site.survey import Survey

BUSIEST: Final = 10
NAMED_SINGLE_PARENTS: Final = 100
SETTLING_ROUNDS: Final = 20
"""A mesh that reboots as a whole scans and rejoins for some rounds. That says nothing of its lasting cost."""
BINS_PER_E: Final = 50
"""Charges are counted in bins 2% wide, so the merged median is within 1%."""


class SensorLoad(Struct, frozen=True, array_like=True, gc=False):
    """A row of `Loads`, and the share of its battery that is left."""

    sensor: int
    ring: int
    radio_uc: float
    quiet_uc: float
    rest_uc: float
    left_share: float = 1


class HostHealth(Struct, frozen=True, array_like=True):
    host: int
    round: int
    sensors: int
    air_bytes: int
    raw_bytes: float
    """What raw collection of this host's powered sensors would have sent in this round."""
    air_bytes_total: int
    raw_bytes_total: float
    busiest: tuple[SensorLoad, ...]
    worst: tuple[SensorLoad, ...]
    """The first to run out in each ring. Hosts may share a ring, so only a station can compare them."""
    rings: dict[int, Ring]
    radio_bins: dict[int, int]
    single_parent_count: int
    single_parents: tuple[int, ...]
    basis: Basis
    """Its rounds are those that the host has recorded, across restarts."""
    worst_unrelieved: tuple[SensorLoad, ...] = ()
    """The first to run out if each sensor goes on spending as it has."""
    empty: int = 0
    """How many of its batteries are."""


class Gauge:
    """Makes a host's reports. `sensors` are its sensors' numbers; `single_parents` may name others too.

    Where relays take turns, `rings` gives each sensor's. So many of the sensors are `fed`, and have no radio.
    """

    def __init__(
        self,
        host: int,
        sensors: NDArray[np.int64],
        single_parents: NDArray[np.int64],
        rings: NDArray[np.int64] | None = None,
        shift_rounds: int = 0,
        fed: int = 0,
    ) -> None:
        self._host, self._fed = host, fed
        self._sensors = sensors
        self._single_parents = np.intersect1d(sensors, single_parents)
        self._air_bytes = 0
        self._raw_bytes = 0.0
        self._rings = np.zeros_like(sensors) if rings is None else rings
        self._shift_rounds = shift_rounds
        self.record = ChargeRecord(len(sensors))
        self._settled_round = 0

    def take_over(self, old: "Gauge") -> None:
        """Carry on from the gauge of its first sensors."""
        self.record, self._settled_round = old.record, old._settled_round
        self._air_bytes, self._raw_bytes = old._air_bytes, old._raw_bytes
        self.record.grow(len(self._sensors))

    def reboot(self, round: int) -> None:
        """Every node does so in this round."""
        self._settled_round = round + SETTLING_ROUNDS

    def report(
        self,
        round: int,
        air_bytes: int,
        raw_bytes: float,
        radio_uc: NDArray[np.float64],
        total_uc: NDArray[np.float64],
        left_share: NDArray[np.float64] | float = 1,
        batteries: NDArray[np.float64] | float = 1,
    ) -> HostHealth:
        """Call once a round, with that round's bytes, each sensor's charge in it, and what it has left."""
        if round >= self._settled_round:
            self._air_bytes += air_bytes
            self._raw_bytes += raw_bytes
            self.record.add(radio_uc, total_uc)
        loads = self.record.loads(self._sensors, self._rings)
        # One that has only just got power has met no cost but a one-off, so it has no life to project yet.
        loads = loads.where(loads.radio_uc + loads.rest_uc > 0)
        live = np.isin(self._sensors, loads.sensor)
        left, size = (np.broadcast_to(each, len(live))[live] for each in (left_share, batteries))
        basis, rings = Basis(self.record.rounds, self._shift_rounds), life.rings_of(loads)
        soonest = np.argsort(left * size / life.projected_uc(loads, basis, rings), kind="stable")

        def rows(chosen: NDArray[np.intp]) -> tuple[SensorLoad, ...]:
            return tuple(map(SensorLoad, *(column[chosen].tolist() for column in (*loads, left))))

        radio_uc = loads.radio_uc
        bins, counts = np.unique(np.rint(np.log1p(radio_uc) * BINS_PER_E).astype(int), return_counts=True)
        return HostHealth(
            host=self._host,
            round=round,
            sensors=len(self._sensors) - self._fed,
            air_bytes=int(air_bytes),
            raw_bytes=float(raw_bytes),
            air_bytes_total=int(self._air_bytes),
            raw_bytes_total=float(self._raw_bytes),
            busiest=rows(np.argsort(-radio_uc, kind="stable")[:BUSIEST]),
            worst=rows(soonest[np.unique(loads.ring[soonest], return_index=True)[1]]),
            rings=rings,
            radio_bins=dict(zip(bins.tolist(), counts.tolist(), strict=True)),
            single_parent_count=len(self._single_parents),
            single_parents=tuple(self._single_parents[:NAMED_SINGLE_PARENTS].tolist()),
            basis=basis,
            worst_unrelieved=rows(np.argsort(left * size / (radio_uc + loads.rest_uc), kind="stable")[:1]),
            empty=int(np.count_nonzero(np.asarray(left_share) <= 0)),
        )


def basis_of(reports: Sequence[HostHealth]) -> Basis:
    return min((report.basis for report in reports), key=lambda basis: basis.rounds, default=Basis(0, 0))


def projected_uc(
    rows: Sequence[SensorLoad],
    reports: Sequence[HostHealth],
    rule: Callable[[Loads, Basis, dict[int, Ring]], life.Floats] = life.projected_uc,
) -> list[float]:
    """The lasting charge a round of some sensors that these reports name."""
    if not rows:
        return []
    loads = Loads._make(np.array([getattr(row, field) for row in rows]) for field in Loads._fields)
    rings = life.joined(report.rings for report in reports)
    charges: list[float] = rule(loads, basis_of(reports), rings).tolist()
    return charges


def single_parents(survey: Survey) -> NDArray[np.int64]:
    """The gateway's own sensors that hear only one node fewer hops from it, that node being a sensor."""
    hops, parents = hops_and_parents(survey)
    return np.asarray(survey.nodes[(parents == 1) & (hops > 1)], np.int64)


def hops_and_parents(survey: Survey) -> tuple[NDArray[np.int64], NDArray[np.int64]]:
    """By position: the fewest hops to the gateway, or -1 in another's mesh; the neighbours with fewer."""
    a = np.repeat(np.arange(len(survey.nodes)), np.diff(survey.starts))
    b = survey.peers
    usable = survey.own[a] & (survey.loss < 1)
    a, b = a[usable], b[usable]
    hops = np.full(len(survey.nodes), -1)
    parents = np.zeros(len(survey.nodes), np.int64)
    hops[-1] = depth = 0
    while len(reached := a[(hops[b] == depth) & (hops[a] < 0)]):
        depth += 1
        hops[reached] = depth
        np.add.at(parents, reached, 1)
    return hops, parents


def median_radio_uc(reports: Sequence[HostHealth]) -> float | None:
    bins: Counter[int] = Counter()
    for report in reports:
        bins.update(report.radio_bins)
    remaining = bins.total() / 2
    for index in sorted(bins):
        remaining -= bins[index]
        if remaining <= 0:
            return float(np.expm1(index / BINS_PER_E))
    return None
