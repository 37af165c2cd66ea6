"""Seeded logs of overloads and lasting damage, and their exceedances by a computation of its own.

A log has a late logger whose verdicts come shuffled and repeated, slow gauges, sensors that go missing,
rounds without a verdict, standstills and a revised limit. The computation goes sensor by sensor through
all the readings at once, and shares no code with the product's rule.
"""

import math
import random
from datetime import UTC, datetime
from itertools import pairwise
from typing import NamedTuple

import numpy as np
from msgspec import structs

from harness.sites import write_site
from harness.web.fake import START, decide, decide_exactly
from oddspan.log.decision import ranges
from oddspan.log.values import Value, decode_values, encode_values
from oddspan.site.load import load_site

LIMITS = {"low_low": -80, "low": -40, "high": 40, "high_high": 80}
CHANNELS = "strain", "tilt"
ROUND_MS, SLOW_PACE, LISTED = 30_000, 4, 8
_LATE = math.inf


class Told(NamedTuple):
    """What one verdict knows. A late one has an infinite `round`."""

    round: float
    time_ms: int
    limits: dict
    values: dict
    saved: set
    """The sensors whose values it holds, beside the furthest eight."""


def limited_site(folder, sensors=24, off_rounds=10, slow=(), readings=None):
    """Even sensors read strain, and odd ones tilt."""
    readings = np.zeros((1, sensors)) if readings is None else readings
    sensors = readings.shape[1]
    channels = {name: {"k": 2, "threshold": 30, **LIMITS} for name in CHANNELS}
    links = [(sensor, sensors) for sensor in range(sensors)]
    site = write_site(folder / "site", readings, links, channels=channels)
    due = ", ".join(f"S{sensor} = {30 * SLOW_PACE}" for sensor in slow)
    with (site.folder / "site.toml").open("a") as settings:
        settings.write(
            f"[alarms]\noff_rounds = {off_rounds}\n" + f"[readings]\ndue_seconds = {{{due}}}\n" * bool(due)
        )
    return load_site(site.folder)


def time_ms(round):
    return 1000 * int(START.timestamp()) + ROUND_MS * round


def save_readings(log, readings, **more):
    """A round for each row."""
    for row in readings:
        number = log.tip.rounds
        decision = decide_exactly(log.site, number, row, **more)
        log.save(structs.replace(decision, time_ms=time_ms(number), revision=log.site.revision))


class Overloads:
    def __init__(self, seed, folder, off_rounds=None, slow=True):
        self._draw = draw = random.Random(seed)
        self.sensors, self.off_rounds = draw.choice([6, 24, 90]), off_rounds or draw.choice([1, 3, 10])
        self.slow = draw.sample(range(self.sensors), draw.choice([0, 0, 3]) * slow)
        self.site = limited_site(folder, self.sensors, self.off_rounds, self.slow)
        self.told = []
        self.lost = []
        """Stretches of rounds whose late verdicts never come."""
        self._watched = set(range(0, self.sensors, random.Random(-seed).choice([1, 3, self.sensors])))

    def play(self, log):
        """Saves the verdicts, and yields after each."""
        draw, sensors = self._draw, self.sensors
        rounds = draw.choice([60, 150, 400])
        readings, missing = self._readings(rounds), self._missing(rounds)
        laggards = set(draw.sample(range(sensors), draw.choice([0, 2, sensors // 2])))
        revised_at, limits, slot, waiting = draw.randrange(2 * rounds), LIMITS, 0, []
        for number in range(rounds):
            slot += 1 + (draw.random() < 0.01) * draw.choice([5, 100])
            if number == revised_at:
                limits = LIMITS | {"high": 55}
                log.edit(toml={"high = 40": "high = 55"})
            when = {"time_ms": time_ms(slot), "revision": log.site.revision}
            gone = set(np.flatnonzero(missing[number]).tolist())
            lagging = laggards if number // 40 % 3 else set()
            if draw.random() < 0.03:
                decision, values = decide(log.site, number, status="refused"), {}
            else:
                decision, values = self._judged(log, number, readings[number], gone | lagging)
            log.save(structs.replace(decision, **when))
            self.told.append(Told(number, when["time_ms"], limits, values, _saved(decision)))
            for row in [readings[number], readings[number] + 25 * draw.random()][
                : draw.choice([1] * 9 + [2])
            ]:
                if lagging and not any(number in each for each in self.lost):
                    decision, values = self._judged(log, number, row.round(), gone)
                    told = Told(_LATE, time_ms(slot), limits, values, _saved(decision))
                    waiting.append((structs.replace(decision, **when), told))
            yield
            if draw.random() < 0.04 or number == rounds - 1:
                draw.shuffle(waiting)
                count = len(waiting) if number == rounds - 1 else draw.randint(0, len(waiting))
                for decision, told in waiting[:count]:
                    log.save_late(decision)
                    self.told.append(told)
                    yield
                del waiting[: max(0, count - 1)]

    def _judged(self, log, number, row, gone):
        values = {sensor: float(value) for sensor, value in enumerate(row) if sensor not in gone}
        saved = encode_values(Value(each, int(row[each]), None) for each in self._watched - gone)
        return structs.replace(decide_exactly(log.site, number, row, ranges(gone)), values=saved), values

    def _readings(self, rounds):
        draw, sensors = self._draw, self.sensors
        readings = np.random.default_rng(draw.getrandbits(32)).normal(0, 3, (rounds, sensors))
        for _ in range(draw.randint(0, rounds // 12)):
            first, lasts = draw.randrange(rounds), draw.choice([1, 1, 2, 5, 30, rounds])
            load, travel = draw.choice([-100, -50, 40, 50, 70, 120]), draw.choice([0, 0, 1, 4])
            many = draw.choice([1, 2] if lasts > 5 else [1, 3, sensors // 2, sensors])
            for place, sensor in enumerate(draw.sample(range(sensors), many)):
                readings[first + travel * place :][:lasts, sensor] += load
        return readings.round()

    def _missing(self, rounds):
        draw = self._draw
        missing = np.random.default_rng(draw.getrandbits(32)).random((rounds, self.sensors)) < 0.02
        for _ in range(draw.randint(0, 6)):
            first, gone = draw.randrange(rounds), draw.sample(range(self.sensors), self.sensors // 3)
            missing[first : first + draw.choice([3, 15, 50]), gone] = True
        for sensor in self.slow:
            missing[np.arange(rounds) % SLOW_PACE > 0, sensor] = True
        return missing

    def expected(self):
        """In the form of `summary`."""
        rounds = [each for each in self.told if each.round != _LATE]
        lengths = {}
        for at, each in enumerate(rounds):
            steps = np.diff([other.time_ms for other in rounds[max(0, at - 3) : at + 1]])
            lengths[each.round] = int(min(steps)) if at >= 3 else ROUND_MS
        found = []
        for channel, name in enumerate(CHANNELS):
            for sign, names in (1, ("high", "high_high")), (-1, ("low", "low_low")):
                overruns = [
                    overrun
                    for limit in names
                    for sensor in range(channel, self.sensors, 2)
                    for overrun in self._overruns(sensor, limit, sign, lengths)
                ]
                groups, reach_ms = [], -math.inf
                for overrun in sorted(overruns, key=lambda overrun: overrun[2][0].time_ms):
                    first = overrun[2][0]
                    now = {each[:2] for each in overruns if each[2][0].time_ms == first.time_ms}
                    had = {x[:2] for each in groups[-1:] for x in each if x[2][0].time_ms < first.time_ms}
                    if first.time_ms > reach_ms or now & had:
                        groups, reach_ms = [*groups, []], -math.inf
                    groups[-1].append(overrun)
                    pause_ms = (self.off_rounds + 0.5) * lengths.get(first.round, ROUND_MS)
                    reach_ms = max(reach_ms, first.time_ms + pause_ms)
                found += (_described(name, sign, names, group) for group in groups)
        return sorted(found, key=str)

    def _overruns(self, sensor, limit, sign, lengths):
        def is_beyond(told):
            return sensor in told.values and sign * told.values[sensor] > sign * told.limits[limit]

        read_ms = sorted({each.time_ms for each in self.told if sensor in each.values})
        beyond_ms = {each.time_ms for each in self.told if is_beyond(each)}
        lasts_until = {a: b for a, b in pairwise(read_ms) if b in beyond_ms}
        overruns, reach_ms = [], -math.inf
        for told in sorted(filter(is_beyond, self.told), key=lambda each: (each.time_ms, each.round)):
            overruns += [(sensor, limit, [])] * (told.time_ms > reach_ms)
            overruns[-1][2].append(told)
            due_ms = max(lengths.get(told.round, ROUND_MS), SLOW_PACE * ROUND_MS * (sensor in self.slow))
            pause_ms = (self.off_rounds + 0.5) * due_ms
            reach_ms = max(reach_ms, told.time_ms + pause_ms, lasts_until.get(told.time_ms, 0))
        return overruns


def _saved(decision):
    listed = (each for channel in decision.channels for each in (*channel.threshold, *channel.top))
    return {each.sensor for each in (*listed, *decode_values(decision.values))}


def _described(channel, sign, limits, overruns):
    def is_listed(sensor, told):
        others = [(-sign * value, each) for each, value in told.values.items() if each % 2 == sensor % 2]
        return sensor in told.saved or sorted(others).index((-sign * told.values[sensor], sensor)) < LISTED

    widest = max((limit for _, limit, _ in overruns), key=limits.index)
    peaks = [
        (-sign * told.values[sensor], told.time_ms, sensor)
        for sensor, _, own in overruns
        for told in own
        if is_listed(sensor, told)
    ]
    widest_ms = [told.time_ms for _, limit, own in overruns for told in own if limit == widest]
    inward, peak_ms, sensor = min(peaks, default=(None,) * 3)
    first_ms, round = min((own[0].time_ms, own[0].round) for *_, own in overruns)
    return (
        _iso(first_ms),
        None if round == _LATE else round,
        _iso(max(own[-1].time_ms for *_, own in overruns)),
        channel,
        widest,
        [f"S{each}" for each in sorted({sensor for sensor, *_ in overruns})],
        (f"S{sensor}", -sign * inward, _iso(peak_ms)) if peaks else None,
        _iso(min(widest_ms)),
        _iso(max(widest_ms)),
    )


def _iso(ms):
    return f"{datetime.fromtimestamp(ms / 1000, UTC):%Y-%m-%dT%H:%M:%SZ}"


def summary(exceedances):
    """Of the product's."""
    found = [
        (
            e.time,
            e.round,
            e.last_time,
            e.channel,
            e.limit,
            e.members,
            e.peak and tuple(vars(e.peak).values()),
            e.limit_time,
            e.limit_last_time,
        )
        for e in exceedances
    ]
    return sorted(found, key=str)
