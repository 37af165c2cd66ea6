"""Meter telemetry that hosts send to the stations. It is shown to operators, and never affects a verdict.

A report's size does not depend on the number of sensors, so neither does a station's work in merging them.
"""

from collections import Counter
from collections.abc import Sequence
from typing import Final

import numpy as np
from msgspec import Struct
from numpy.typing import NDArray

from oddspan.site.survey import Survey

BUSIEST: Final = 10
NAMED_SINGLE_PARENTS: Final = 100
BINS_PER_E: Final = 50
"""Charges are counted in bins 2% wide, so the merged median is within 1%."""
ONE_OFF_ROUNDS: Final = 8
"""A cost that a sensor has met in no more rounds than this is a one-off. A reboot's scan takes one to four.
More would forgive more reboots, and would hide a relay's shift that is no longer than this."""
ONE_OFF_SHARE: Final = 0.25
"""In a short record, at most this share of the rounds are one-offs."""


class SensorLoad(Struct, frozen=True, array_like=True):
    """Recurring charge a round."""

    sensor: int
    radio_uc: float
    total_uc: float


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
    worst: SensorLoad | None
    radio_bins: dict[int, int]
    single_parent_count: int
    single_parents: tuple[int, ...]
    rounds: int
    """How many rounds the loads rest on: those since the host started."""


class RecurringCharge:
    """Each sensor's mean charge a round, with its few dearest rounds counted as the next dearest.

    One scan costs as much as a thousand quiet rounds, which spoils a plain mean for hours. A median would
    miss all the work of a relay that rests for more than half of the time.
    """

    def __init__(self, sensors: int) -> None:
        self.rounds = 0
        self._sum_uc = np.zeros(sensors)
        self._dearest_uc = np.zeros((ONE_OFF_ROUNDS + 1, sensors))
        """Each column falls."""

    def add(self, charge_uc: NDArray[np.float64]) -> None:
        self.rounds += 1
        self._sum_uc += charge_uc
        for kept in self._dearest_uc:
            kept[:], charge_uc = np.maximum(kept, charge_uc), np.minimum(kept, charge_uc)

    def mean_uc(self) -> NDArray[np.float64]:
        one_offs = min(ONE_OFF_ROUNDS, int(self.rounds * ONE_OFF_SHARE))
        excess_uc = (self._dearest_uc[:one_offs] - self._dearest_uc[one_offs]).sum(axis=0)
        return np.asarray((self._sum_uc - excess_uc) / self.rounds)


class Gauge:
    """Makes a host's reports. `sensors` are its sensors' numbers; `single_parents` may name others too."""

    def __init__(self, host: int, sensors: NDArray[np.int64], single_parents: NDArray[np.int64]) -> None:
        self._host = host
        self._sensors = sensors
        self._single_parents = np.intersect1d(sensors, single_parents)
        self._air_bytes = 0
        self._raw_bytes = 0.0
        self._radio = RecurringCharge(len(sensors))

    def report(
        self,
        round: int,
        air_bytes: int,
        raw_bytes: float,
        radio_uc: NDArray[np.float64],
        total_uc: NDArray[np.float64],
    ) -> HostHealth:
        """Call once a round, with that round's bytes and each sensor's charge in it."""
        self._air_bytes += air_bytes
        self._raw_bytes += raw_bytes
        self._radio.add(radio_uc)
        rest_uc, radio_uc = total_uc - radio_uc, self._radio.mean_uc()
        total_uc = radio_uc + rest_uc

        def load(row: np.intp) -> SensorLoad:
            return SensorLoad(int(self._sensors[row]), float(radio_uc[row]), float(total_uc[row]))

        bins, counts = np.unique(np.rint(np.log1p(radio_uc) * BINS_PER_E).astype(int), return_counts=True)
        return HostHealth(
            host=self._host,
            round=round,
            sensors=len(self._sensors),
            air_bytes=int(air_bytes),
            raw_bytes=float(raw_bytes),
            air_bytes_total=int(self._air_bytes),
            raw_bytes_total=float(self._raw_bytes),
            busiest=tuple(load(row) for row in np.argsort(-radio_uc, kind="stable")[:BUSIEST]),
            worst=load(total_uc.argmax()) if len(total_uc) else None,
            radio_bins=dict(zip(bins.tolist(), counts.tolist(), strict=True)),
            single_parent_count=len(self._single_parents),
            single_parents=tuple(self._single_parents[:NAMED_SINGLE_PARENTS].tolist()),
            rounds=self._radio.rounds,
        )


def single_parents(survey: Survey) -> NDArray[np.int64]:
    """The gateway's own sensors that hear only one node fewer hops from it, that node being a sensor."""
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
    return np.asarray(survey.nodes[(parents == 1) & (hops > 1)], np.int64)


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
