"""A seeded trial of a feed: unlike loggers with faults of their own, amid revisions, restarts and restores.

It knows each true value. Every sound record must end up in the log once, in the round of its own time and
under that round's revision. Nothing else may be there, and each unfit line must be held with a cause. So one
logger's faults change nothing for another's records. The stations and the broker are stand-ins.
"""

import random
import re
from collections import defaultdict
from contextlib import closing
from datetime import UTC, datetime

from harness.feeds import Bench
from harness.made_loggers import ZONE, FileLogger, TopicLogger
from oddspan.log.values import values_of
from oddspan.site.load import load_site

RECORDS = 36
SPRING_S = datetime(2027, 3, 25, 8, tzinfo=UTC).timestamp()
AUTUMN_S = datetime(2027, 10, 30, 22, tzinfo=UTC).timestamp()
PER_UNIT = 1000


def _site(folder, zeros, round_s):
    """Each verdict lists every sensor, so that two verdicts differ if any of their values do."""
    folder.mkdir()
    channel = f"[channels.strain]\nresolution = {1 / PER_UNIT}\nk = 1\nthreshold = 50\ntop = 30\n"
    (folder / "site.toml").write_text(
        f'round_seconds = {round_s}\n[readings]\ntime_zone = "{ZONE}"\n{channel}'
    )
    rows = "".join(f"{name},strain,{name[1:]},0,0,{zero}\n" for name, zero in sorted(zeros.items()))
    (folder / "sensors.csv").write_text(f"sensor,channel,x,y,z,zero\n{rows}")
    (folder / "gateways.csv").write_text("gateway,x,y,z\nlogger,0,0,0\n")
    return load_site(folder, live=True)


class Trial:
    def __init__(self, seed, folder, dated=True):
        self._dated = dated
        self._draw, self._folder = (draw := random.Random(seed)), folder
        self._is_autumn = draw.random() < 0.25
        self._loses_folder = not self._is_autumn and draw.random() < 0.3
        self._round_s, self._start_s = (600, AUTUMN_S) if self._is_autumn else (30, SPRING_S)
        self._queue, self.loggers, self._sites = [], [], 0
        (home := folder / "loggers").mkdir()
        for number, name in enumerate(["north", "south", "east", "west"][: draw.randint(2, 4)]):
            sensors = [f"H{4 * number + n}" for n in range(1, 5)]
            place = draw.choice(["file", "file", "folder", "drops", "topic", "topic"])
            self.loggers.append(
                TopicLogger(draw, name, sensors, self._queue)
                if place == "topic"
                else FileLogger(draw, name, sensors, home, place, self._loses_folder)
            )
        self._zeros = {name: 0 for logger in self.loggers for name in logger.sensors}
        self._unlisted = [] if self._loses_folder else draw.sample([*self._zeros], draw.choice([0, 0, 2]))
        self._unlisted = [
            x for x in self._unlisted if not any(x in y.sensors and "toa5" in repr(y) for y in self.loggers)
        ]
        self._adds_sensors = bool(self._unlisted)
        """Their rounds are judged under a later roster, so those only have to keep each reading's zero."""
        self._listed = self._zeros.keys() - self._unlisted
        self.truth, self._unfit = {}, 0
        """By sensor and raw value in steps, the record's time."""

    def _next_site(self):
        self._sites += 1
        zeros = {name: self._zeros[name] for name in self._listed}
        return _site(self._folder / f"site-{self._sites}", zeros, self._round_s)

    def _revise(self):
        self.bench.revise(self._next_site(), dated=self._dated)

    def _values(self, logger, record):
        """No two are alike. The first shows its logger's decimal mark, and all do if it may be forgotten."""
        steps = {name: 600_000 + 200 * record + self._draw.randrange(200) for name in logger.sensors}
        return {
            name: (each + 600_000 * (record == 0 or self._loses_folder)) / PER_UNIT
            for name, each in steps.items()
        }

    def _record(self, logger, record, lag_s):
        draw, at = self._draw, self._start_s + record * self._round_s - lag_s
        values, lines = self._values(logger, record), []
        if record and draw.random() < 0.1:
            values[draw.choice(logger.sensors)] = "ERR"
        for name, value in values.items():
            if value != "ERR":
                self.truth[name, round(value * PER_UNIT)] = at
        if record and draw.random() < 0.12:
            false, kind = dict.fromkeys(logger.sensors, 333.333), draw.randrange(3)
            if kind:
                lines, is_held = logger.lines((at + 86_400, 30)[kind - 1], false), True
            else:
                lines, is_held = logger.unfit(at, false)
            self._unfit += is_held
        return lines + logger.lines(at, values)

    def play(self):
        draw, sources = self._draw, dict.fromkeys(each.source for each in self.loggers if each.source)
        bench = self.bench = Bench(self._folder / "feed", self._next_site(), *sources, now_s=self._start_s)
        with closing(bench):
            waiting, back_at = defaultdict(list), defaultdict(int)
            # Where a clock is set back, a second record for a round looks like that of autumn's second hour.
            may_step = not (self._is_autumn or self._loses_folder)
            steps = {
                x: (draw.randrange(8, 30), draw.choice([0, 0, 20, 30, 70]) * may_step) for x in self.loggers
            }
            bench.run()
            backup, down_until = bench.backup(), 0
            for record in range(RECORDS):
                is_last = record == RECORDS - 1
                for logger in self.loggers:
                    waiting[logger] += self._record(
                        logger, record, steps[logger][1] * (record >= steps[logger][0])
                    )
                    if record and draw.random() < 0.06:
                        back_at[logger] = record + draw.randint(1, 14)
                    if record >= back_at[logger] or is_last:
                        logger.deliver(waiting.pop(logger), bench, is_last)
                        if draw.random() < 0.12:
                            logger.rotate(bench)
                if record and draw.random() < 0.08:
                    down_until = record + draw.randint(1, 8)
                if record < down_until and not is_last:
                    bench.now_s += self._round_s
                    continue
                if record == down_until or draw.random() < 0.1:
                    bench.restart()
                bench.hear(*self._queue)
                self._queue.clear()
                bench.run(self._round_s)
                for logger in self.loggers:
                    logger.is_seen = logger.has_record
                if draw.random() < 0.7:
                    bench.save()
                backup = self._upset(backup)
            self._listed |= {*self._unlisted}
            self._revise()
            for _ in range(3):
                bench.run(4 * self._round_s)
                bench.save()
            self._check()

    def _upset(self, backup):
        """Returns the backup that there is then."""
        bench, draw, chance = self.bench, self._draw, self._draw.random()
        if chance < 0.06:
            self._zeros[draw.choice(sorted(self._listed))] += 2000
            self._revise()
        elif chance < 0.1 and self._unlisted:
            self._listed.add(self._unlisted.pop())
            self._revise()
        elif 0.1 < chance < 0.16:
            return bench.backup()
        elif 0.16 < chance < 0.2:
            bench.restore(backup)
            if draw.random() < 0.5:
                bench.restart()
            self._revise()  # The operator saves the lost revisions again, as one.
        elif chance > 0.93 and self._loses_folder:
            bench.run(60)
            bench.now_s -= 60
            bench.save()
            bench.lose_folder()
            bench.run()
            self._unfit = 0
            return bench.backup()
        return backup

    def _check(self):
        bench, judged, zeros_used = self.bench, set(), {}
        sites = bench.history.sites
        revisions = {each.time_ms: each.revision for each in bench.rounds}
        for verdict, _ in bench.saved:
            found = set()
            for sensor, (_, steps, _) in values_of(verdict).items():
                name, raw = sites[-1].names[sensor], steps % (2000 * PER_UNIT)
                at = self.truth.get((name, raw))
                assert at is not None, f"{name} never read {raw}"
                assert abs(at - verdict.time_ms / 1000) <= self._round_s / 2, (
                    f"{name}'s {raw} is in another round"
                )
                zero, site = (
                    (raw - steps) // PER_UNIT,
                    sites[revisions.get(verdict.time_ms, verdict.revision)],
                )
                if verdict.time_ms in revisions and not self._adds_sensors:
                    assert zero == site.zeros([sensor])[0], f"{name}'s {raw} is under another round's zero"
                assert zeros_used.setdefault((name, raw), zero) == zero or bench.losses
                found.add((name, raw))
            blank = (sites[-1].names[n] for each in verdict.no_reading for n in range(*each))
            found |= {(name, ("no reading", verdict.time_ms)) for name in blank}
            assert not verdict.covered or found - judged, f"a verdict only repeats {sorted(found, key=str)}"
            judged |= found
        lost = sorted(self.truth.keys() - judged)
        assert not lost, f"{len(lost)} records were not judged, such as {lost[:4]}; {bench.warning}"
        held = re.search(r"site is revised: (\d+)", bench.warning)
        assert int(held[1] if held else 0) >= self._unfit, f"of {self._unfit} unfit lines: {bench.warning}"
