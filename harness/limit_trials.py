"""A seeded trial of a feed's limits: fast, usual and hourly loggers amid overloads, restarts and restores.

It holds each record against the limits itself, and compares that with the log.

1. A round's verdicts list a sensor beyond a limit just if one of its records of that round was.
2. They do so in the step that reads the first such record of a channel and a limit, unless that sensor had
   been beyond in the round before. Otherwise they do so within the usual wait. If a delivery takes several
   steps, the first such record is whichever the feed reads first.
3. The peak of each unbroken run of such rounds is in the log, and each value there is a record's.
4. No round has many verdicts, however fast its loggers are.
"""

import math
import random
from collections import Counter, defaultdict
from contextlib import closing
from dataclasses import dataclass, field
from datetime import UTC, datetime
from itertools import groupby

from harness.feeds import Bench, append
from oddspan.log.decision import members
from oddspan.log.values import values_of
from oddspan.site.load import load_site

START_S = datetime(2027, 3, 25, 8, tzinfo=UTC).timestamp()
ROUND_S, USUAL_S, ROUNDS = 30, 15, 14
LIMITS = {"low_low": (-1, -200), "low": (-1, -100), "high": (1, 100), "high_high": (1, 200)}
CHANNELS = "deck", "tower"
MOST_VERDICTS = 16


@dataclass
class _Logger:
    sensors: list[str]
    step_s: float
    upload_s: int
    """It delivers at multiples of this."""
    made: int = 0
    waiting: list = field(default_factory=list)


class LimitTrial:
    def __init__(self, seed, folder):
        self._draw, self._folder = (draw := random.Random(seed)), folder
        self._loggers = [
            _Logger(
                [f"S{n}{x}" for x in "abc"], draw.choice([0.25, 1, 1, 7, 30]), draw.choice([1, 1, 1, 200])
            )
            for n in range(draw.randint(1, 3))
        ]
        self._names = [name for each in self._loggers for name in each.sensors]
        self._channels = {name: draw.choice(CHANNELS) for name in self._names}
        self._channels |= dict(zip(self._names, CHANNELS, strict=False))
        self._zeros = {name: 3000 + draw.randrange(1000) for name in self._names}
        """They keep each raw value clear of a marker such as 999, which is no reading."""
        self._loads = []
        for _ in range(draw.randint(1, 6)):
            start_s, lasts_s = draw.uniform(0, ROUNDS * ROUND_S), draw.choice([0.3, 2, 10, 45, 300])
            size, whose = (
                draw.choice([-250, -130, 95, 130, 250]),
                draw.sample(self._names, draw.randint(1, 3)),
            )
            self._loads.append((start_s, start_s + lasts_s, size, whose))
        self._values = defaultdict(list)
        """By round and sensor, those that have been delivered, less their zeros."""
        self._due_s = {}
        """By round, sensor and limit: when the log must list it."""

    def _site(self):
        (folder := self._folder / "site").mkdir()
        limits = "".join(f"{name} = {bound}\n" for name, (_, bound) in LIMITS.items())
        channels = "".join(f"[channels.{x}]\nresolution = 1\nk = 1\n{limits}" for x in CHANNELS)
        late = "[feed]\nlate_seconds = 250\n" * any(each.upload_s > 1 for each in self._loggers)
        if self._draw.random() < 0.5:
            own = ((n, 250 if each.upload_s > 1 else USUAL_S) for n, each in enumerate(self._loggers))
            late = "".join(
                f'[sources.s{n}]\npaths = "../loggers/{n}.csv"\nlate_seconds = {s}\n' for n, s in own
            )
        (folder / "site.toml").write_text(f"round_seconds = {ROUND_S}\n{late}{channels}")
        rows = "".join(f"{x},{self._channels[x]},0,0,0,{self._zeros[x]}\n" for x in self._names)
        (folder / "sensors.csv").write_text(f"sensor,channel,x,y,z,zero\n{rows}")
        (folder / "gateways.csv").write_text("gateway,x,y,z\nlogger,0,0,0\n")
        return load_site(folder, live=True)

    def _value(self, name, at_s):
        load = sum(
            size for start_s, end_s, size, whose in self._loads if start_s <= at_s < end_s and name in whose
        )
        return load + self._draw.randint(-20, 20)

    def _deliver(self, logger, path, before_s, now_s, is_last):
        """Returns the round, sensor and limit of each new passing."""
        while (at_s := logger.made * logger.step_s) <= now_s:
            logger.waiting.append((at_s, [self._value(name, at_s) for name in logger.sensors]))
            logger.made += 1
        if before_s // logger.upload_s == now_s // logger.upload_s and not is_last:
            return
        lines = [] if path.exists() else [",".join(["time", *logger.sensors])]
        for at_s, values in logger.waiting:
            stamp = datetime.fromtimestamp(START_S + at_s, UTC).isoformat(timespec="milliseconds")
            own = dict(zip(logger.sensors, values, strict=True))
            lines.append(",".join([stamp, *(str(value + self._zeros[x]) for x, value in own.items())]))
            for name, value in own.items():
                self._values[place := math.ceil(at_s / ROUND_S - 0.5), name].append(value)
                yield from ((place, name, x) for x in _passed(value) if (place, name, x) not in self._due_s)
        append(path, "".join(f"{line}\n" for line in lines))
        logger.waiting.clear()

    def play(self):
        """Returns the log's verdicts."""
        draw, home = self._draw, self._folder / "loggers"
        home.mkdir()
        undeclared = [] if (site := self._site()).settings.sources else [home]
        with closing(Bench(self._folder / "feed", site, *undeclared, now_s=START_S)) as bench:
            before_s, now_s, backup = -1, 0, bench.backup()
            while before_s < ROUNDS * ROUND_S:
                bench.now_s, new = START_S + now_s, {}
                for number, logger in enumerate(self._loggers):
                    path, is_last = home / f"{number}.csv", now_s >= ROUNDS * ROUND_S
                    new |= dict.fromkeys(self._deliver(logger, path, before_s, now_s, is_last))
                urgent = self._expect([*new], now_s)
                bench.step()
                is_sliced = bench.has_unread
                bench.run()
                bench.save()
                listed = self._listed(bench)
                for key in urgent if is_sliced else ():
                    if any(self._kind(each) == self._kind(key) for each in listed & urgent):
                        self._due_s[key] = _usual_s(key[0], now_s)
                late = [key for key, due_s in self._due_s.items() if due_s <= now_s and key not in listed]
                assert not late, f"at {now_s} s, no verdict lists {late}"
                if (chance := draw.random()) < 0.01:
                    backup = bench.backup()
                elif chance < 0.03:
                    bench.restore(backup) if chance < 0.02 else bench.restart()
                    self._due_s = {key: max(due_s, now_s + 4 * USUAL_S) for key, due_s in self._due_s.items()}
                before_s, now_s = now_s, now_s + draw.randint(1, 5)
            for _ in range(3):
                bench.run(200)
                bench.save()
            self._check(bench)
            return [each for each, _ in bench.saved]

    def _kind(self, key):
        return key[0], self._channels[key[1]], key[2]

    def _expect(self, new, now_s):
        """Returns those that are due at once."""
        earlier, urgent = {*map(self._kind, self._due_s)}, set()
        for key in new:
            place, name, limit = key
            stands = any(limit in _passed(value) for value in self._values.get((place - 1, name), ()))
            if not stands and self._kind(key) not in earlier:
                urgent.add(key)
            self._due_s[key] = now_s if key in urgent else _usual_s(place, now_s)
        return urgent

    def _listed(self, bench):
        return {
            (_place(verdict), bench.history.site.names[sensor], breach.limit)
            for verdict, _ in bench.saved
            for channel in verdict.channels
            for breach in channel.beyond
            for sensor in members(breach.sensors)
        }

    def _check(self, bench):
        assert self._listed(bench) == self._due_s.keys()
        saved = defaultdict(set)
        for verdict, _ in bench.saved:
            for sensor, each in values_of(verdict).items():
                saved[key := (_place(verdict), bench.history.site.names[sensor])].add(each.value)
                assert each.value in self._values[key], f"{key} never read {each.value}"
        for name in self._names:
            for limit in "low", "high":
                sign, rounds = LIMITS[limit][0], range(ROUNDS + 2)
                for is_beyond, run in groupby(rounds, lambda n, key=(name, limit): (n, *key) in self._due_s):
                    keys = [(place, name) for place in run]
                    true, shown = (
                        [sign * x for key in keys for x in own[key]] for own in (self._values, saved)
                    )
                    assert not is_beyond or max(true) == max(shown), f"the peak of {keys} is missing"
        place, count = Counter(_place(each) for each, _ in bench.saved).most_common(1)[0]
        assert count <= MOST_VERDICTS, f"round {place} has {count} verdicts"


def _usual_s(place, now_s):
    return max(now_s, place * ROUND_S) + USUAL_S + 5


def _passed(value):
    return [name for name, (sign, bound) in LIMITS.items() if sign * value > sign * bound]


def _place(verdict):
    return round((verdict.time_ms / 1000 - START_S) / ROUND_S)
