"""One saved value for each sensor, in arrays: a feed's verdict brings thousands of them."""

from functools import lru_cache
from typing import Final, NamedTuple

import numpy as np
from msgspec import Struct
from numpy.typing import NDArray

from oddspan.alarms.events import StoredSample
from oddspan.log.decision import Decision
from oddspan.log.values import value_columns
from oddspan.site.model import Site

MOST_SAMPLES: Final = 20_000
"""Unless one verdict has more. More gives more alarms a value from before, but enlarges checkpoints."""
_FIELDS: Final = 6
SENSOR, INSTANT, VALUE, ROUND, REVISION, TIME_MS = range(_FIELDS)
_UNDATED: Final = -(2**63)

Table = NDArray[np.int64]
"""A row for each of the fields above, and a column for each sensor, in rising order."""


def table_of(decision: Decision, site: Site, instant: int, round: int, time_ms: int | None) -> Table:
    """Of the values that a verdict has saved. An earlier release could save those of unknown sensors."""
    sensors, values = value_columns(decision)
    known = slice(*np.searchsorted(sensors, [0, site.sensors]))
    in_use = site.in_use(sensors[known])
    table = np.empty((_FIELDS, np.count_nonzero(in_use)), np.int64)
    table[SENSOR], table[INSTANT], table[VALUE] = sensors[known][in_use], instant, values[known][in_use]
    table[ROUND], table[REVISION] = round, site.revision
    table[TIME_MS] = _UNDATED if time_ms is None else time_ms
    return table


def column_of(sensor: int, instant: int, sample: StoredSample) -> Table:
    time_ms = _UNDATED if sample.time_ms is None else sample.time_ms
    return np.array([[sensor, instant, *sample[:3], time_ms]], np.int64).T


def find(table: Table, sensors: NDArray[np.int64]) -> tuple[NDArray[np.intp], NDArray[np.bool_]]:
    """The columns that these sensors have or would have, and whether they have them."""
    known = table[SENSOR]
    if len(known) and known[-1] - known[0] == len(known) - 1:  # A feed's usually has every sensor.
        columns = (sensors - known[0]).clip(0, len(known))
    else:
        columns = np.searchsorted(known, sensors)
    return columns, np.append(known, -1)[columns] == sensors


def samples_in(table: Table, sensors: list[int]) -> dict[int, tuple[int, StoredSample]]:
    """By sensor, with their instants."""
    columns, is_there = find(table, np.array(sensors, np.int64))
    return {
        sensor: (instant, StoredSample(value, round, revision, None if time_ms == _UNDATED else time_ms))
        for sensor, instant, value, round, revision, time_ms in table[:, columns[is_there]].T.tolist()
    }


class Samples(Struct, omit_defaults=True):
    data: bytearray | None = None

    @property
    def table(self) -> Table:
        return np.frombuffer(self.data or bytearray(), "<i8").reshape(_FIELDS, -1)

    def put(self, new: Table, is_taken: NDArray[np.bool_] | bool = True) -> None:
        """Those that are taken replace their sensors' older ones."""
        columns, is_there = find(table := self.table, new[SENSOR])
        newer = np.flatnonzero(is_there & is_taken)
        newer = newer[new[INSTANT].take(newer) >= table[INSTANT].take(columns[newer])]
        places = columns[newer]
        for old, own in zip(table[INSTANT:], new[INSTANT:], strict=True):  # Row by row is quicker.
            old[places] = own[newer]
        if (is_added := ~is_there & is_taken).any():
            table = np.insert(table, columns[is_added], new[:, is_added], axis=1)
            newest = np.argsort(table[INSTANT], kind="stable")[-max(MOST_SAMPLES, new.shape[1]) :]
            self.data = bytearray(table[:, np.sort(newest)].tobytes())


class Scales(NamedTuple):
    """By sensor, under one revision."""

    zero: NDArray[np.float64]
    resolution: NDArray[np.float64]
    per_kelvin: NDArray[np.float64]
    unit: NDArray[np.str_]


@lru_cache(16)
def scales_of(site: Site) -> Scales:
    sensors, units = np.arange(site.sensors), np.array([each.unit for each in site.channels])
    return Scales(
        site.zeros(sensors), site.resolutions(sensors), site.per_kelvin(sensors), units[site.channel_of]
    )


def steps_under(table: Table, site: Site, latest: Site) -> NDArray[np.float64]:
    """Its values in the steps of `site`, or NaN where a revision has changed what they mean."""
    steps, is_other = table[VALUE].astype(float), table[REVISION] != site.revision
    for revision in np.unique(table[REVISION, is_other]).tolist():
        own, then = np.flatnonzero(table[REVISION] == revision), under(latest, revision)
        steps[own] = np.nan
        if then.revision == revision:
            own = own[table[SENSOR, own] < site.sensors]
            own = own[site.measures(table[SENSOR, own]) & then.measures(table[SENSOR, own])]
            old, new = (Scales._make(row[table[SENSOR, own]] for row in scales_of(x)) for x in (then, site))
            moved = np.rint((table[VALUE, own] * old.resolution + old.zero - new.zero) / new.resolution)
            steps[own] = np.where((old.per_kelvin == new.per_kelvin) & (old.unit == new.unit), moved, np.nan)
    return np.asarray(steps)


def measures_alike(sensor: int, revision: int, site: Site) -> bool:
    """Whether the same readings give it the same distance under that earlier revision as under this one."""
    if revision >= site.revision:
        return True
    then = under(site, revision)
    return _are_alike(then, int(then.channel_of[sensor]), site, int(site.channel_of[sensor]))


@lru_cache(64)
def _are_alike(old: Site, old_channel: int, new: Site, new_channel: int) -> bool:
    def terms(site: Site, channel: int) -> object:
        sensors, own = np.flatnonzero(site.channel_of == channel), site.channels[channel]
        sensors = sensors[site.measures(sensors)]
        return own.k, own.unit, sensors.tobytes(), site.gauging(sensors).tobytes()

    return terms(old, old_channel) == terms(new, new_channel)


def under(site: Site, revision: int) -> Site:
    """That revision's site, unless it is later than this one."""
    while site.previous and site.revision > revision:
        site = site.previous
    return site
