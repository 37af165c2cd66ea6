"""Holding medians against the readings that they were taken of, without any of the product's arithmetic."""

from collections import defaultdict
from datetime import UTC, datetime, timedelta
from statistics import median

import numpy as np

from harness.sites import random_site
from oddspan.site.load import load_site

FOUR_HOURS_S = 4 * 3600
UNDATED_START = datetime(2027, 1, 1, tzinfo=UTC)


def standing(rows):
    """By sensor and block, the row that an archive keeps."""
    kept = {}
    for row in rows:
        if (key := (row.sensor, row.block)) not in kept or row.rank > kept[key].rank:
            kept[key] = row
    return kept


def rows_in(batches):
    return [row for batch in batches for row in batch.rows]


class Truth:
    """`values` and `celsius` go by round and sensor, and `times_s` by round."""

    def __init__(self, values, celsius, times_s):
        self.values, self.celsius, self.rounds = values, celsius, defaultdict(list)
        for number, time_s in enumerate(times_s):
            self.rounds[int(time_s // FOUR_HOURS_S)].append(number)

    def medians(self, sensor, block, resolution):
        pairs = [(self.values[n][sensor], self.celsius[n][sensor]) for n in self.rounds.get(block, ())]
        values = [round(value / resolution) * resolution for value, _ in pairs if value == value]
        warmth = [round(celsius, 2) for value, celsius in pairs if value == value and celsius == celsius]
        return median(values) if values else None, median(warmth) if warmth else None

    def check(self, row, resolution):
        value, celsius = self.medians(row.sensor, row.block, resolution)
        if row.value is None:
            assert row.gap.name != "NONE", row
            assert row.gap.name != "NO_READING" or value is None, row
            return
        assert value is not None, row
        assert abs(row.value - value) < resolution / 1000, (row, value)
        assert (row.temperature is None) == (celsius is None), (row, celsius)
        assert celsius is None or abs(row.temperature - celsius) < 1e-6, (row, celsius)


def weather(sensors, times_s, seed=0):
    """Raw values that follow the day's warmth, with holes in both."""
    rng, days = np.random.default_rng([seed, 7]), np.asarray(times_s)[:, None] / 86400
    celsius = 12 + 6 * np.sin(2 * np.pi * days) + rng.normal(0, 2, sensors)
    values = rng.normal(600, 30, sensors) + 3 * celsius + rng.normal(0, 3, celsius.shape)
    celsius = (celsius + rng.normal(0, 0.1, celsius.shape)).round(2)
    values[rng.random(values.shape) < 0.02], celsius[rng.random(values.shape) < 0.02] = np.nan, np.nan
    return values.round(3), celsius


def write_dated(path, table, times):
    names = ",".join(f"S{sensor}" for sensor in range(len(table[0])))
    rows = (",".join("" if each != each else repr(each) for each in row) for row in table.tolist())
    path.write_text(
        f"time,{names}\n" + "".join(f"{t.isoformat()},{row}\n" for t, row in zip(times, rows, strict=True))
    )


def weathered_site(folder, sensors, rounds, *, start, interval_s, seed=0, shape="strip", **more):
    """A mesh with dated readings and temperatures, and their `Truth`."""
    times = [start + timedelta(seconds=interval_s * number) for number in range(rounds)]
    values, celsius = weather(sensors, times_s := [each.timestamp() for each in times], seed)
    random_site(folder, shape, sensors, rounds=1, seed=seed, **more)
    write_dated(folder / "readings.csv", values, times)
    write_dated(folder / "temperatures.csv", celsius, times)
    return load_site(folder), Truth(values.tolist(), celsius.tolist(), times_s)
