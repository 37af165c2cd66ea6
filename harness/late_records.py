"""A site's records, split among loggers or gateways, and delayed, repeated and reordered on their way.

`Records` knows every true value, and gives the verdicts in the order in which a log would save them.
"""

import random
from typing import NamedTuple

import numpy as np
from msgspec import structs

from harness.sites import write_site
from oddspan.feed.judge import CentralJudge
from oddspan.log.decision import Decision, refused
from oddspan.site.load import load_site

SENSORS, LOGGERS, TICKS, CALM = 18, 3, 260, 60
"""No damage begins, and no delay, in the last `CALM` ticks."""
THRESHOLD, LOW, HIGH, HIGH_HIGH = 50, -900, 900, 4000
START_MS, ROUND_MS = 1_800_000_000_000, 30_000
CHANNEL = {"k": 2, "threshold": THRESHOLD, "low": LOW, "high": HIGH, "high_high": HIGH_HIGH}


class Verdict(NamedTuple):
    tick: int
    late: bool
    decision: Decision
    sensors: frozenset
    """Those whose records it had."""


def site_with(folder, on_rounds, off_rounds):
    links = [(sensor, SENSORS) for sensor in range(SENSORS)]
    site = write_site(folder, np.zeros((1, SENSORS)), links, channels={"strain": CHANNEL})
    with (site.folder / "site.toml").open("a") as settings:
        settings.write(f"[alarms]\non_rounds = {on_rounds}\noff_rounds = {off_rounds}\n")
    return load_site(site.folder)


class Records:
    """If it is `swinging`, damage may alternate between two values. If `crowded`, hangers also fail alike."""

    def __init__(self, folder, seed, swinging=False, crowded=False):
        self._swinging = swinging
        self.dice = dice = random.Random(seed)
        self.site = site_with(folder, *dice.choice([(3, 10), (3, 10), (2, 6), (5, 12)]))
        self._judge, self.is_fed = CentralJudge(self.site), dice.random() < 0.6
        order = dice.sample(range(SENSORS), SENSORS)
        self.loggers = [frozenset(order[first::LOGGERS]) for first in range(LOGGERS)]
        # Some hangers read like so few others that a missing logger makes them look like outliers.
        self.levels = levels = [600 if sensor < 12 else 200 for sensor in range(SENSORS)]
        self.rows = np.array([[level + dice.randrange(9) for level in levels] for _ in range(TICKS)], float)
        damaged = dice.sample([*range(9), 12, 13], dice.randint(2, 6))
        for sensor in damaged[:2] if crowded else damaged:
            self._damage(sensor, levels[sensor])
        for sensor in dice.sample(sorted({*range(9)} - {*damaged[:2]}), 4) if crowded else ():
            first = dice.randrange(5, TICKS - CALM - 20)
            self.rows[first : min(first + dice.choice([8, 40, TICKS, TICKS]), TICKS - CALM), sensor] = -300

    def in_time(self):
        return [self._verdict(tick, frozenset(range(SENSORS))) for tick in range(TICKS)]

    def delivered(self):
        return self._fed() if self.is_fed else self._partitioned()

    def _damage(self, sensor, level):
        dice, tick = self.dice, self.dice.randrange(5, 80)
        own = 150 * (sensor + 1)  # So that no two fail alike.
        while tick < TICKS - CALM:
            ticks = np.arange(tick, min(tick + dice.choice([1, 2, 3, 4, 8, 25, 70]), TICKS - CALM))
            values = [level + 130, level - 130, 800 + own, -800 - own, 4000 + own, 20_000 + own, np.nan]
            value = dice.choice(values)
            self.rows[[each for each in ticks if dice.random() < dice.choice([1, 1, 0.7])], sensor] = value
            if self._swinging and dice.random() < 0.6:
                other, share = dice.choice(values), dice.choice([0.3, 0.5, 0.7])
                self.rows[[each for each in ticks if dice.random() < share], sensor] = other
            tick = ticks[-1] + dice.choice([1, 1, 3, 9, 14, 40])

    def _delays(self):
        """By tick, for one logger: how many rounds its record is late."""
        dice, delays = self.dice, np.zeros(TICKS)
        for _ in range(dice.choice([0, 1, 2, 3])):
            first = dice.randrange(1, TICKS - CALM)
            ticks = np.arange(first, min(first + dice.choice([1, 4, 15, 40, 150]), TICKS - CALM))
            back = ticks[-1] + dice.choice([0.5, 0.5, 3, 25])
            delays[ticks] = dice.choice(
                [
                    np.full(len(ticks), dice.choice([0.5, 1.5, 4, 18])),
                    back - ticks + (ticks - first) * dice.choice([0.001, 0.05]),
                    back - ticks + (ticks[-1] - ticks) * 0.001,
                    back - ticks + np.array([dice.random() for _ in ticks]),
                    np.array([dice.choice([0, 0, 1, 7]) * dice.random() for _ in ticks]),
                ]
            )
        return delays

    def _fed(self):
        """Each late record gives a verdict among all that have come for its tick."""
        delays, had, found = [self._delays() for _ in self.loggers], {}, []
        rounds = [(tick, tick, None) for tick in range(TICKS)]
        late = [(t + own[t], t, n) for n, own in enumerate(delays) for t in range(TICKS) if own[t]]
        for _, tick, logger in sorted(rounds + late, key=lambda each: each[0]):
            prompt = (self.loggers[n] for n, own in enumerate(delays) if not own[tick])
            had[tick] = frozenset().union(*prompt) if logger is None else had[tick] | self.loggers[logger]
            found.append(self._verdict(tick, had[tick], logger is not None))
        return found

    def _partitioned(self):
        """A station that was cut off or paused has verdicts of its own. Gateways may begin a new clock."""
        dice, found, everyone = self.dice, [], frozenset(range(SENSORS))
        delays, clock, origin = np.maximum(self._delays(), self._delays()), 1, 0
        is_skipped, skipping = dice.random() < 0.5, False
        for tick, delay in enumerate(delays):
            some = frozenset().union(*dice.sample(self.loggers, dice.randint(1, 2)))
            if skipping and not delay:
                clock, origin = clock + 1, tick
            skipping = is_skipped and bool(delay)
            if not skipping:
                own = dice.choice([frozenset(), some]) if delay else everyone
                found.append((tick, self._verdict(tick, own, False, clock, origin)))
            for sensors in [everyone] * bool(delay) + [some] * (dice.random() < 0.1):
                when = tick + (delay if sensors == everyone else dice.choice([0.5, 5, 30]))
                found.append((when, self._verdict(tick, sensors, True, clock, origin)))
        return [verdict for _, verdict in sorted(found, key=lambda each: each[0])]

    def _verdict(self, tick, sensors, late=False, clock=1, origin=0):
        unreached = np.array([each not in sensors for each in range(SENSORS)])
        steps = np.where(unreached, np.nan, self.rows[tick])
        if sensors:
            distance = self._judge.distances(steps[None])[0]
            decision = self._judge.decision(0, steps, distance, None, unreached, explained=False)
            decision = decision if self.is_fed else structs.replace(decision, reason=None, decided_slot=940)
        else:
            decision = refused(0, "nothing came", SENSORS, 1)
        named = structs.replace(
            decision, round=tick - origin, clock=clock, time_ms=START_MS + ROUND_MS * tick
        )
        return Verdict(tick, late, named, sensors)
