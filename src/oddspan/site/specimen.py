"""Some readings of a file, by which it is known again under any dates, settings or further records.

They are compared cell by cell, so a mended cell, a marker of no value or a column that comes or goes costs
only its own part of the evidence.
"""

from ast import literal_eval
from collections.abc import Iterator
from datetime import datetime, timedelta
from itertools import groupby
from typing import Annotated, Final, NamedTuple, Self

import numpy as np
from msgspec import Meta, Struct, structs
from numpy.typing import NDArray

from oddspan.site.limits import MAX_ROUNDS
from oddspan.site.model import Site
from oddspan.site.settings import ReadingsSettings

SENSORS: Final = 16
MAJORITY: Final = 2
"""In the same file, so many cells agree for each that has been mended."""
_CANDIDATES: Final = 1024
"""The sensors are chosen among so many, with a preference for those whose readings vary."""
_SCATTER: Final = 2654435761
ENDS: Final = 16
"""So many records are kept from each end. The last are those that a next download may overlap."""
_BETWEEN: Final = [each << power for power in range(2, 22) for each in (4, 5, 6, 7)]
"""The same records in a file of any length."""
_DATING: Final = "time_zone", "start_time", "date_order", "time_format", "interval_seconds"
_ROUNDING: Final = timedelta(milliseconds=0.5)
"""A log's times are whole milliseconds."""

Values = NDArray[np.float64]
Ints = NDArray[np.int64]
_Records = Annotated[int, Meta(ge=0, le=MAX_ROUNDS)]


class Likeness(NamedTuple):
    """Cells that agree and cells that differ. A single round decides nothing, as it may have been mended."""

    agreeing: int = 0
    differing: int = 0
    same: bool = False
    other: bool = False

    @property
    def doubt(self) -> float:
        return self.differing / max(self.agreeing + self.differing, 1)


class Cells:
    """Known readings, by round and sensor. NaN is none, and says nothing."""

    def __init__(self, rounds: Ints, sensors: Ints, values: Values, slack: Values | float = 0.0) -> None:
        self.rounds, self.sensors, self.values, self.slack = rounds, sensors, values, slack
        self.telling = ~np.isnan(values) & (values != np.array([*map(_usual, values.T)]))
        """Only a change is evidence, as a steady gauge's reading fits any file at any place."""
        apart = 1.9 * np.broadcast_to(slack, values.shape)[1:]
        self.telling[1:] &= ~(np.abs(values[1:] - values[:-1]) <= apart)
        self.in_steps: Cells | None = None
        """The same to half a step, which no verdict can tell from them."""

    def last(self, count: int) -> "Cells":
        """The last so many rounds that have readings."""
        rows = np.flatnonzero(~np.isnan(self.values).all(axis=1))
        rows = rows[np.argsort(self.rounds[rows])[-count:]]
        slack = np.broadcast_to(self.slack, self.values.shape)
        cells = Cells(self.rounds[rows], self.sensors, self.values[rows], slack[rows])
        cells.telling = self.telling[rows]
        return cells

    def rounded(self, found: Values) -> "Cells | None":
        """As far as a file with these readings can bear them out, if it has more decimals or fewer.

        None too if whole records then recur, as they would fit other files and places.
        """
        if np.any(self.slack):
            return None
        own, its = (np.array([*map(_last_place, each.T)]) for each in (self.values, found))
        if not (places := np.where(own == its, 0, np.maximum(own, its))).any():
            return None
        cells = Cells(self.rounds, self.sensors, self.values, 0.501 * places)
        shown = np.where(places > 0, np.rint(self.values / np.where(places > 0, places, 1)), self.values)
        cells.telling = Cells(self.rounds, self.sensors, shown).telling
        rows = [row for row, _ in groupby((row + 0.0).tobytes() for row in shown if not np.isnan(row).all())]
        return cells if len(set(rows)) == len(rows) else None

    def likeness(self, found: Values, reached: NDArray[np.bool_]) -> Likeness:
        """`found` are a file's readings in the same cells. It must bear out most rounds that it `reached`."""
        errors = np.abs(found - self.values)
        agree, differ = (errors <= self.slack) & self.telling, errors > self.slack
        agreeing, differing = int(agree.sum()), int(differ.sum())
        borne_out = np.where(agree, self.values, np.nan)[agree.any(axis=1)]
        most = 2 * len(borne_out) > int(np.count_nonzero(self.telling.any(axis=1) & reached))
        same = most and len({row.tobytes() for row in borne_out}) > 1 and agreeing >= MAJORITY * differing
        other = bool(differ.any(axis=1).sum() > 1) and differing > agreeing
        if not same and self.in_steps:
            unexplained = errors > 0.501 * np.array([*map(_last_place, found.T)])
            if (rough := self.in_steps.likeness(np.where(unexplained, np.inf, found), reached)).same:
                return rough
        rounded = self.rounded(found) if differing and not same else None
        if rounded and (rough := rounded.only_rounded(found, reached)).same:
            return rough
        return Likeness(agreeing, differing, same, other)

    def only_rounded(self, found: Values, reached: NDArray[np.bool_]) -> Likeness:
        """Readings that are merely alike, as those of the next day, often miss by one in the last place."""
        errors = np.abs(found - self.values)
        differ, compared = errors > self.slack, (errors >= 0).sum(axis=0)
        rescaled = 2 * differ.sum(axis=0) > compared
        missed = (differ & (errors <= 3 * self.slack))[:, ~rescaled].any(axis=1)
        if missed.sum() > 1 or (1 + MAJORITY) * rescaled.sum() > np.count_nonzero(compared):
            return Likeness()
        likeness = self.likeness(np.where(rescaled, np.nan, found), reached)
        return Likeness() if likeness.agreeing < SENSORS else likeness


def _last_place(values: Values) -> float:
    """The unit of the last decimal that any of them has."""
    values = values[np.isfinite(values)]
    return next((10.0**-n for n in range(12) if np.allclose(values.round(n), values, 1e-14, 0)), 0)


def _usual(values: Values) -> float:
    distinct, counts = np.unique(values[~np.isnan(values)], return_counts=True)
    return float(distinct[counts.argmax()]) if counts.max(initial=0) > 1 else np.nan


def _dated_by(stated: ReadingsSettings) -> str:
    return ascii([getattr(stated, key) for key in _DATING])


def _former_starts(site: Site) -> Iterator[tuple[str, datetime]]:
    now = site.reads_by
    if site.recording and site.start and not now.start_time:
        for zone in dict.fromkeys(each.settings.readings.time_zone for each in site.lineage()):
            stated = structs.replace(now, time_zone=zone)
            if zone != now.time_zone and (start := site.recording.contents(stated).start):
                yield _dated_by(stated), start


class Specimen(Struct, frozen=True, array_like=True, tag="specimen"):
    """A readings file, as a host plays it."""

    first_round: Annotated[int, Meta(ge=-MAX_ROUNDS, le=MAX_ROUNDS)]
    length: _Records
    start: Annotated[datetime, Meta(tz=True)] | None
    interval_s: Annotated[float, Meta(ge=1e-6, le=1e12)]
    dated_by: str
    """The settings that can move its dates."""
    records: tuple[_Records, ...]
    sensors: tuple[Annotated[int, Meta(ge=0, le=2**40)], ...]
    values: bytes
    resolutions: tuple[float, ...]
    former_starts: tuple[tuple[str, Annotated[datetime, Meta(tz=True)]], ...] = ()
    """Its `dated_by` and `start` in each time zone that an earlier revision had."""

    def __post_init__(self) -> None:
        sizes = len(self.values), len(self.resolutions)
        if sizes != (8 * len(self.records) * len(self.sensors), len(self.sensors)):
            raise ValueError("a specimen's values do not fill its records")

    @classmethod
    def of(cls, site: Site) -> Self | None:
        """None without a readings file. Raises NoScratchError."""
        if not site.recording:
            return None
        length = site.rounds - site.first_round
        wanted = {*range(ENDS), *_BETWEEN, *range(length - ENDS, length)}
        records = sorted(each for each in wanted if 0 <= each < length)
        sensors = np.flatnonzero(site.in_use(np.arange(site.sensors)))
        sensors = sensors[np.argsort(sensors * _SCATTER % 2**32)[:_CANDIDATES]]
        read = site.values(sensors)
        values = np.array([read(site.first_round + each) for each in records])
        varying = np.fmax.reduce(values) > np.fmin.reduce(values)
        chosen = np.lexsort((np.isnan(values).all(axis=0), ~varying))[:SENSORS]
        return cls(
            site.first_round,
            length,
            site.start,
            float(site.interval_s),
            _dated_by(site.reads_by),
            tuple(records),
            tuple(sensors[chosen].tolist()),
            values[:, chosen].astype("<f8").tobytes(),
            tuple(map(float, site.resolutions(sensors[chosen]))),
            tuple(_former_starts(site)),
        )

    def cells(self, before: float = np.inf) -> Cells:
        """Of the rounds before that one."""
        values = np.frombuffer(self.values, "<f8").reshape(len(self.records), len(self.sensors))
        rounds = self.first_round + np.array(self.records, np.int64)
        values = np.where(rounds[:, None] < before, values, np.nan)
        cells = Cells(rounds, np.array(self.sensors), values)
        cells.in_steps = Cells(cells.rounds, cells.sensors, values, 0.501 * np.array(self.resolutions))
        return cells

    def likeness(self, other: "Specimen", begins: int = 0, before: float = np.inf) -> Likeness:
        """Of the records that both have kept, if the other `begins` with that one of these."""
        own, its = self.cells(before), np.array(other.records, np.int64) + begins
        found = np.full(own.values.shape, np.nan)
        _, rows, its_rows = np.intersect1d(self.records, its, return_indices=True)
        _, columns, its_columns = np.intersect1d(self.sensors, other.sensors, return_indices=True)
        found[np.ix_(rows, columns)] = other.cells().values[np.ix_(its_rows, its_columns)]
        return own.likeness(found, np.isin(self.records, its))

    def likeness_in_log(self, other: "Specimen", end: int) -> Likeness:
        """A file that has what was played before `end` is the same, whatever has become of the rest."""
        played = self.likeness(other, before=end)
        return played if played.same else self.likeness(other)

    def read_by(self, others: ReadingsSettings) -> ReadingsSettings:
        """The settings that dated it, and for the rest these."""
        return structs.replace(others, **dict(zip(_DATING, literal_eval(self.dated_by), strict=True)))

    def time_of(self, number: int) -> datetime | None:
        return self.start and self.start + timedelta(seconds=(number - self.first_round) * self.interval_s)


def records_until(last: datetime, start: datetime, interval_s: float) -> int:
    """How many of a file's records are no later than `last`. Below 0 if there is a gap before them."""
    return (last + _ROUNDING - start) // timedelta(seconds=interval_s) + 1


def without_gap(first_round: int, unbegun: int) -> int:
    """A restart reboots every sensor. If there is time between downloads, they get one round to rejoin in."""
    return min(first_round, unbegun + 1)
