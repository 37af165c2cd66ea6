"""Projecting each battery's life from a record of any length.

A short record catches a few relays on shift and the rest at leisure. Nobody knows yet whether those will be
relieved, so the life that users are given assumes that they never are: see `cautious_uc`.

The life if relays do take fair turns can err either way, so it is never shown: see `projected_uc`. A warning
needs a site that falls short even if that figure is as wrong as its record allows: see `hopeful_uc`.
The mean of a *ring*, the sensors that are equally many hops from one gateway, is right almost at once.
So the record is carried on to a whole day, in which each sensor

1. keeps what it has spent so far, less one-off costs;
2. for the rest of the day takes an even share of its ring's work, with a margin, as turns come unevenly;
3. spends no less than in its own quiet stretches, once the record is long enough to have given it a rest.
"""

from collections.abc import Iterable, Mapping
from typing import Final, NamedTuple

import numpy as np
from msgspec import Struct, msgpack
from numpy.typing import NDArray

from oddspan.site.model import Site

Floats = NDArray[np.float64]

YEAR_S: Final = 365 * 86_400
LEAST_YEARS: Final = 3
WHOLE_ROUNDS: Final = 2880
"""From so many rounds on, a sensor's own mean is its projection."""
TOO_EARLY: Final = f"too early to tell, as relays may yet take turns; {WHOLE_ROUNDS:,} rounds will show it"
"""Of a life that is too short by `cautious_uc`, but not by `hopeful_uc`."""
ONE_OFF_ROUNDS: Final = 8
"""A cost that a sensor has met in no more rounds than this is a one-off. A reboot's scan takes one to four.
More would forgive more reboots, and would hide a relay's shift that is no longer than this."""
ONE_OFF_SHARE: Final = 0.25
"""In a short record, at most this share of the rounds are one-offs."""
MOST_HOPS: Final = 256
"""A ring's number is its gateway's row times this, plus its hops."""
_STRETCHES: Final = 8
"""The record is cut into at least half as many equal stretches."""
_MANY_STRETCHES: Final = 7
_RESTED_SHIFTS: Final = 3
"""In a record of so many shifts, a relay that can be relieved has been."""
_MARGIN_DEVIATIONS: Final = 2
"""Of a day's mean within a ring. Less overstates the life on poor links, and more understates it on good."""
_TRUST_POWER: Final = 1 / 3
"""A record of a part of a day vouches for that part, to this power, of the radio's charge: a fifth after 25
rounds, and half after 360. The first rounds hold a census and routes from the survey, which do not last."""


class Loads(NamedTuple):
    """By sensor. Charges are for a round."""

    sensor: NDArray[np.int64]
    ring: NDArray[np.int64]
    radio_uc: Floats
    """The mean, without one-off costs."""
    quiet_uc: Floats
    """The radio's mean in a quiet stretch of the record."""
    rest_uc: Floats
    """For sampling and sleep."""

    def where(self, rows: NDArray[np.intp] | NDArray[np.bool_]) -> "Loads":
        return Loads._make(column[rows] for column in self)


class Basis(Struct, frozen=True, array_like=True):
    """What a projection rests on."""

    rounds: int
    shift_rounds: int
    """0 where relays never change."""

    @property
    def own_weight(self) -> float:
        return min(1, self.rounds / WHOLE_ROUNDS) if self.shift_rounds else 1


class Ring(Struct, frozen=True, array_like=True, gc=False):
    """Sums over some of a ring's sensors, so that hosts which share a ring can add theirs up."""

    sensors: int
    radio_uc: float
    radio_squares: float
    rest_uc: float
    least_radio_uc: float

    def plus(self, other: "Ring") -> "Ring":
        return Ring(
            self.sensors + other.sensors,
            self.radio_uc + other.radio_uc,
            self.radio_squares + other.radio_squares,
            self.rest_uc + other.rest_uc,
            min(self.least_radio_uc, other.least_radio_uc),
        )


class ChargeRecord:
    """What each sensor's radio has spent, in a few numbers a sensor however long the record grows."""

    def __init__(self, sensors: int) -> None:
        self.rounds = 0
        self._dearest_uc = np.zeros((ONE_OFF_ROUNDS + 1, sensors))
        """Each column falls."""
        self._stretches_uc = np.zeros((_STRETCHES, sensors))
        self._stretch_rounds = 1
        self._rest_uc, self._live = np.zeros(sensors), np.zeros(sensors, bool)

    def grow(self, sensors: int) -> None:
        """To so many. The new ones count as having spent what the median sensor has."""
        more, middle = (0, sensors - len(self._live)), len(self._live) // 2
        median = np.argsort(self.mean_uc())[middle : middle + 1]
        self._dearest_uc, self._stretches_uc = (
            np.hstack([each, each[:, median].repeat(more[1], 1)])
            if each.size
            else np.pad(each, ((0, 0), more))
            for each in (self._dearest_uc, self._stretches_uc)
        )
        self._rest_uc, self._live = np.pad(self._rest_uc, more), np.pad(self._live, more)

    def dump(self) -> bytes:
        table = np.vstack([self._dearest_uc, self._stretches_uc, self._rest_uc, self._live])
        return msgpack.encode((self.rounds, self._stretch_rounds, table.astype("<f4").tobytes()))

    def load(self, dump: bytes) -> None:
        """That of a record of the same sensors."""
        self.rounds, self._stretch_rounds, cells = msgpack.decode(dump)
        rows = len(self._dearest_uc), len(self._dearest_uc) + _STRETCHES
        table = np.frombuffer(cells, "<f4").astype(float).reshape(rows[1] + 2, len(self._live))
        self._dearest_uc, self._stretches_uc, (self._rest_uc, live) = np.split(table, rows)
        self._live = live > 0

    def add(self, charge_uc: Floats, total_uc: Floats) -> None:
        """A round's charge by radio, and in all."""
        stretches, self._rest_uc, self._live = self._stretches_uc, total_uc - charge_uc, total_uc > 0
        stretches[self.rounds // self._stretch_rounds] += charge_uc
        self.rounds += 1
        if self.rounds == _STRETCHES * self._stretch_rounds:
            stretches[: _STRETCHES // 2], stretches[_STRETCHES // 2 :] = stretches[::2] + stretches[1::2], 0
            self._stretch_rounds *= 2
        for kept in self._dearest_uc:
            kept[:], charge_uc = np.maximum(kept, charge_uc), np.minimum(kept, charge_uc)

    def loads(self, sensors: NDArray[np.int64], rings: NDArray[np.int64]) -> Loads:
        """Of those that have power. The others have no life to project, and relieve nobody."""
        return Loads(sensors, rings, self.mean_uc(), self._quiet_uc(), self._rest_uc).where(self._live)

    def mean_uc(self) -> Floats:
        """With its few dearest rounds counted as the next dearest.

        One scan costs as much as a thousand quiet rounds, which spoils a plain mean for hours. A median would
        miss all the work of a relay that rests for more than half of the time.
        """
        one_offs = min(ONE_OFF_ROUNDS, int(self.rounds * ONE_OFF_SHARE))
        excess_uc = (self._dearest_uc[:one_offs] - self._dearest_uc[one_offs]).sum(axis=0)
        return np.asarray((self._stretches_uc.sum(axis=0) - excess_uc) / max(1, self.rounds))

    def _quiet_uc(self) -> Floats:
        """The mean of its cheapest stretch. Among many that is often just a lucky one, so then the second.

        The last counts once it is half full, as a relay may only just have been relieved.
        """
        lengths = (self.rounds - self._stretch_rounds * np.arange(_STRETCHES)).clip(1, self._stretch_rounds)
        counted = max(1, int(self.rounds / self._stretch_rounds + 0.5))
        means_uc = np.sort((self._stretches_uc / lengths[:, None])[:counted], axis=0)
        return np.asarray(means_uc[counted // _MANY_STRETCHES])


def years_of(charge_uc: float, site: Site) -> float:
    """How long the site's battery lasts at this charge a round. For another, divide by `Site.batteries`."""
    return site.battery.capacity_uc / charge_uc * site.round_seconds / YEAR_S


def is_too_short(charge_uc: float, site: Site) -> bool:
    return bool(years_of(charge_uc, site) < LEAST_YEARS)


def life_words(charge_uc: float, site: Site) -> str:
    years = years_of(charge_uc, site)
    if years > 100:  # As on mains power.
        return "100 years or more"
    hours = years * YEAR_S / 3600
    return (
        f"{years:.1f} years"
        if years >= 1
        else f"{hours / 24:.0f} days"
        if hours >= 48
        else f"{hours:.1f} hours"
    )


def rings_of(loads: Loads) -> dict[int, Ring]:
    numbers, place = np.unique(loads.ring, return_inverse=True)
    least_uc = np.full(len(numbers), np.inf)
    np.minimum.at(least_uc, place, loads.radio_uc)
    sums = (np.bincount(place, each) for each in (None, loads.radio_uc, loads.radio_uc**2, loads.rest_uc))
    columns = (column.tolist() for column in (numbers, *sums, least_uc))
    return {number: Ring(*figures) for number, *figures in zip(*columns, strict=True)}


def joined(parts: Iterable[Mapping[int, Ring]]) -> dict[int, Ring]:
    whole: dict[int, Ring] = {}
    for part in parts:
        for number, ring in part.items():
            whole[number] = whole[number].plus(ring) if number in whole else ring
    return whole


def projected_uc(
    loads: Loads, basis: Basis, rings: Mapping[int, Ring] | None = None, margin: float = _MARGIN_DEVIATIONS
) -> Floats:
    """Each one's lasting charge a round, in all. Pass `rings` if these are not all of the sensors."""
    rings = rings or rings_of(loads)
    numbers, place = np.unique(loads.ring, return_inverse=True)
    table = np.array([_means(rings[number]) for number in numbers.tolist()]).reshape(-1, 4)
    radio_uc, deviation_uc, rest_uc, least_uc = table[place].T
    # Turns fall about by chance, so a day's means lie closer together than the record's, by this factor.
    narrowing = (max(basis.rounds, basis.shift_rounds) / WHOLE_ROUNDS) ** 0.5
    shared_uc = np.where(
        loads.ring % MOST_HOPS == 1,
        # The gateway picks its least worn neighbour, so they wear alike, but for those dear to sample.
        np.maximum(radio_uc + rest_uc - loads.rest_uc, least_uc),
        radio_uc + margin * deviation_uc * narrowing,
    )
    lasting_uc = basis.own_weight * loads.radio_uc + (1 - basis.own_weight) * shared_uc
    if basis.own_weight < 1 and basis.rounds >= _RESTED_SHIFTS * basis.shift_rounds:
        lasting_uc = np.maximum(lasting_uc, loads.quiet_uc)
    return np.asarray(lasting_uc + loads.rest_uc)


def cautious_uc(loads: Loads, basis: Basis, rings: Mapping[int, Ring] | None = None) -> Floats:
    """As `projected_uc`, but no sensor is taken to spend less in future than it has so far."""
    return np.asarray(np.maximum(loads.radio_uc + loads.rest_uc, projected_uc(loads, basis, rings)))


def hopeful_uc(loads: Loads, basis: Basis, rings: Mapping[int, Ring] | None = None) -> Floats:
    """As `projected_uc`, but with no more of the radio's charge than the record vouches for."""
    radio_uc = projected_uc(loads, basis, rings) - loads.rest_uc
    return np.asarray(loads.rest_uc + radio_uc * basis.own_weight**_TRUST_POWER)


def _means(ring: Ring) -> tuple[float, float, float, float]:
    radio_uc = ring.radio_uc / ring.sensors
    deviation_uc = max(0, ring.radio_squares / ring.sensors - radio_uc**2) ** 0.5
    return radio_uc, deviation_uc, ring.rest_uc / ring.sensors, ring.least_radio_uc
