"""Months of medians with known slow damage, and the rule for drift written out day by day."""

from statistics import median
from typing import NamedTuple

import numpy as np
from msgspec.structs import replace

from harness.archives import FIRST_BLOCK, save_medians
from harness.sites import write_site
from harness.web.fake import decide
from harness.web.helpers import eventually
from oddspan.alarms.drifts import DAY_MS, DriftCheck
from oddspan.protocol.medians import MedianBatch, MedianRow
from oddspan.site.lines import fit_lines
from oddspan.site.load import load_site

FIRST_DAY = FIRST_BLOCK // 6
CHANNELS = {
    "strain": {"unit": "µε", "resolution": 0.1, "drift": 8},
    "tension": {"unit": "kN", "resolution": 0.1, "drift": "2%", "drift_days": 4},
}
"""Even sensors read strain, and odd ones tension."""


class Months(NamedTuple):
    values: np.ndarray
    celsius: np.ndarray
    """Both by block and sensor."""
    damaged: dict
    """The day on which each one's damage begins."""

    def batch(self, days, sensors=None, revision=0):
        def row(block, sensor):
            value, celsius = self.values[block, sensor].item(), self.celsius[block, sensor].item()
            return MedianRow(
                sensor, FIRST_BLOCK + block, value, None if np.isnan(celsius) else celsius, revision
            )

        sensors, blocks = sensors or range(self.values.shape[1]), range(6 * days.start, 6 * days.stop)
        return MedianBatch([row(b, s) for b in blocks for s in sensors if np.isfinite(self.values[b, s])])


def creeping_site(folder, sensors, **channels):
    links = [(sensor, sensors) for sensor in range(sensors)]
    site = write_site(folder / "site", np.zeros((1, sensors)), links, channels=CHANNELS | channels)
    (site.folder / "temperatures.csv").write_text((site.folder / "readings.csv").read_text())
    return load_site(site.folder)


def sound_months(seed, sensors, days):
    """The last two sensors have no thermometer, and do not feel the heat."""
    rng, day = np.random.default_rng(seed), np.arange(6 * days)[:, None] / 6
    weather = np.repeat(rng.normal(0, 3, (days, 1)), 6, 0)
    celsius = (
        10 + 12 * np.sin(day / 58 + seed) + weather + 3 * np.sin(2 * np.pi * day) + rng.normal(0, 1, sensors)
    )
    celsius[:, -2:] = np.nan
    heat = np.nan_to_num(rng.uniform(-4, 4, sensors) * celsius)
    values = rng.uniform(380, 420, sensors) + heat + rng.normal(0, 0.7, celsius.shape)
    return Months(values.round(2), celsius.round(2), {})


def damaged_months(seed, sensors, days):
    """A third of the sensors creep or step. Sound ones bear loads of three days, and all have gaps."""
    rng, (values, celsius, damaged) = np.random.default_rng([seed, 1]), sound_months(seed, sensors, days)
    for sensor in range(sensors):
        start = 6 * int(rng.integers(30, days - 70))
        since = np.arange(6 * days - start) / 6
        if rng.random() < 1 / 3:
            damaged[sensor] = start // 6
            values[start:, sensor] += rng.choice([-1, 1]) * (0.7 * since if rng.random() < 0.5 else 20)
        else:
            values[start : start + 18, sensor] += 30
        values[(gap := rng.integers(6 * days)) : gap + rng.integers(6 * 20), sensor] = np.nan
    values[rng.random(values.shape) < 0.1] = np.nan
    return Months(values, celsius, damaged)


def _days_of(months, sensor, first_day=0):
    """By day, its value and its temperature."""
    days = {}
    for day in range(first_day, len(months.values) // 6):
        if blocks := [b for b in range(6 * day, 6 * day + 6) if np.isfinite(months.values[b, sensor])]:
            days[day] = [median(table[b, sensor] for b in blocks) for table in months[:2]]
    return days


def _lent(others, week, days):
    """The channel's temperature on each of the days, each thermometer less its offset in the week's past."""
    pasts = [{day: own[1] for day, own in each.items() if week - 378 <= day < week - 14} for each in others]
    steady = [each for each in pasts if len(each) >= 0.95 * max(map(len, pasts))]
    usual = {day: median(each[day] for each in steady if day in each) for day in set().union(*steady)}
    apart = [[each[day] - usual[day] for day in each if day in usual] for each in pasts]
    lenders = [(each, median(own)) for each, own in zip(others, apart, strict=True) if own]
    return [
        median([each[day][1] - less for each, less in lenders if day in each] or [np.nan]) for day in days
    ]


def rising_days(months, sensor, first_day=0):
    """The days that complete the sensor's first run, and each further one at twice the last distance."""
    size, share, needed = (8, 0, 7) if sensor % 2 == 0 else (0, 0.02, 4)
    days, sensors = _days_of(months, sensor, first_day), months.values.shape[1]
    others = [_days_of(months, other) for other in range(sensor % 2, sensors - 2, 2) if sensor >= sensors - 2]
    sides, lines, bar, last_week = [], {}, 1, np.inf
    for day in list(days):
        week = min(day - day % 7, last_week)
        if others and week not in lines:
            days = {
                each: [own[0], lent]
                for (each, own), lent in zip(days.items(), _lent(others, week, days), strict=True)
            }
        value, celsius = days[day]
        past = [[*days[each], 1, 1] for each in range(week - 14 - 364, week - 14) if each in days]
        if len(past) < 14:
            continue
        line = lines[week] = lines.get(week) or fit_lines(np.array(past)[:, :, None])
        away = (value - line.level - np.nan_to_num(line.per_kelvin * (celsius - line.middle_c))).item()
        excess = abs(away) / (size + share * abs(line.level.item()))
        sides.append(np.sign(away) * (excess > bar))
        if abs(sum(sides[-needed:])) == needed:
            yield day
            sides, bar, last_week = [], 2 * excess, week


def rising_day(months, sensor, first_day=0):
    return next(rising_days(months, sensor, first_day), None)


def live(cluster, months, days, **more):
    """A fake station gets these days' medians at their end, and has checked them when this returns."""
    decision = decide(cluster.site, cluster.tip.rounds)
    cluster.save(replace(decision, time_ms=(FIRST_DAY + days.stop) * DAY_MS, revision=cluster.site.revision))
    save_medians(cluster, [months.batch(days, revision=cluster.site.revision, **more)])
    if cluster.site.judges_drift:
        eventually(lambda: FIRST_DAY + days.stop in [each.today for each in cluster.notes_of(DriftCheck)])
