"""A seeded trial of a feed: unlike loggers with faults of their own, amid revisions, restarts and restores.

It knows each true value. Every sound record must end up in the log once, in the round of its own time and
under that time's zero. Nothing else may be there, and each unfit line must be held with a cause. So one
logger's faults change nothing for another's records. The stations and the broker are stand-ins.

With `works`, revisions also retire sensors, move the `range`, give all sensors new zeros, and give a channel
of their own to sensors in another unit.

With `setbacks`, the feed also runs on a restored log, and under a revision that mends nothing, before the
operator recovers the lost ones. Its folder may come back as an old copy, and it may be restarted as it reads
the log. Messages that lay ahead are sent again once their time is near.

With `declared`, most files' loggers are declared, and never show their decimal marks. Further loggers send
nested JSON, with fillers and other quantities among it. Some declarations come late, and some are wrong until
a revision mends them. One logger is faster than the rounds. Its further records lie ever further beyond a
limit, so the lowest of each round must be in the log too.

With `turns`, only some of a logger's files have a head, and that may turn the columns around.

With `namesakes`, several loggers write files of one name in their own folders, and one glob has them all.
"""

import json
import random
import re
from collections import defaultdict
from contextlib import closing
from datetime import UTC, datetime

from harness.feeds import Bench, append
from harness.made_loggers import ZONE, FileLogger, TopicLogger
from harness.made_servers import JsonLogger
from oddspan.log.decision import PEAKS
from oddspan.log.values import values_of
from oddspan.settings.schema import as_toml
from oddspan.site.load import load_site

RECORDS = 36
SHOWING = 5
"""Three records pin a decimal mark, and a gauge may fail in some."""
SPRING_S = datetime(2027, 3, 25, 8, tzinfo=UTC).timestamp()
AUTUMN_S = datetime(2027, 10, 30, 22, tzinfo=UTC).timestamp()
PER_UNIT = 1000
UNITS = {"U1": "mV", "U2": "mV", "U3": "V", "U4": "V"}
LOWS = 0, 602, 604, 606
"""Of the `range`. The values rise through these."""


def _site(folder, zeros, round_s, low, channels, sources, has_limit):
    """Each verdict lists every sensor, so that two verdicts differ if any of their values do."""
    folder.mkdir()
    channel = f"[channels.strain]\nresolution = {1 / PER_UNIT}\nk = 1\nthreshold = 50\ntop = 30\n"
    channel += f"range = [{low}, 1999]\n" * bool(low) + "low = 2000\n" * has_limit
    for unit in sorted({*channels.values()}):
        channel += f'[channels.{unit}]\nunit = "{unit}"\nresolution = {1 / PER_UNIT}\nlow = 2000\n'
    channel += "".join(
        f"[sources.{name}]\n" + "".join(f"{x} = {as_toml(table[x])}\n" for x in table)
        for name, table in sources.items()
    )
    (folder / "site.toml").write_text(
        f'round_seconds = {round_s}\n[readings]\ntime_zone = "{ZONE}"\n{channel}'
    )
    rows = "".join(f"{x},{channels.get(x, 'strain')},{x[1:]},0,0,{zeros[x]}\n" for x in sorted(zeros))
    (folder / "sensors.csv").write_text(f"sensor,channel,x,y,z,zero\n{rows}")
    (folder / "gateways.csv").write_text("gateway,x,y,z\nlogger,0,0,0\n")
    return load_site(folder, live=True)


class Trial:
    def __init__(
        self,
        seed,
        folder,
        dated=True,
        works=False,
        setbacks=False,
        declared=False,
        turns=False,
        namesakes=False,
    ):
        self._setbacks, self._resent = setbacks and random.Random(f"setbacks {seed}"), defaultdict(list)
        self._dated, self._works = dated, works and random.Random(f"works {seed}")
        self._low = 0
        self._channels = dict.fromkeys(UNITS, "mV") if works else {}
        self._draw, self._folder = (draw := random.Random(seed)), folder
        self._is_autumn = draw.random() < 0.25
        self._loses_folder = not self._is_autumn and draw.random() < 0.3
        self._round_s, self._start_s = (600, AUTUMN_S) if self._is_autumn else (30, SPRING_S)
        self._queue, self.loggers, self._sites = [], [], 0
        (home := folder / "loggers").mkdir()
        for number, name in enumerate(["north", "south", "east", "west"][: draw.randint(2, 4)]):
            sensors = [f"H{4 * number + n}" for n in range(1, 5)]
            place = draw.choice(["file", "file", "folder", "drops", "topic", "topic"])
            place = "file" if namesakes and number < 2 else place
            self.loggers.append(
                TopicLogger(draw, name, sensors, self._queue)
                if place == "topic"
                else FileLogger(draw, name, sensors, home, place, self._loses_folder, namesakes)
            )
        for logger in self.loggers if turns else ():
            logger.turns = random.Random(f"turns {seed} {logger.name}")
        self._sources, self._mends, self._fast, self._spares = {}, defaultdict(list), None, set()
        """The declarations, and by record the loggers that then get their right ones."""
        if declared:
            self._declare(random.Random(f"declared {seed}"), home)
        self._zeros = {name: 0 for logger in self.loggers for name in logger.sensors}
        self._unlisted = [] if self._loses_folder else draw.sample([*self._zeros], draw.choice([0, 0, 2]))
        self._unlisted = [
            x for x in self._unlisted if not any(x in y.sensors and "toa5" in repr(y) for y in self.loggers)
        ]
        self._unlisted = [x for x in self._unlisted if int(x[1:]) < 20]
        self._zeros |= dict.fromkeys(self._channels, 0)
        self._listed = self._zeros.keys() - self._unlisted
        self._has_begun = False
        self._has_lost_folder = False
        """A new folder cannot tell which peaks the log has."""
        self._meant = []
        """Each site that the operator has meant, whatever the log has kept: since when, and its terms."""
        self.truth, self._unfit = {}, 0
        """By sensor and raw value in steps, the record's time."""

    def _declare(self, draw, home):
        for number, name in enumerate(["mast", "tower"][: draw.randint(1, 2)]):
            sensors = [f"H{20 + 4 * number + n}" for n in range(4)]
            self.loggers.append(JsonLogger(draw, name, sensors, self._queue, draw.random() < 0.25 and home))
        for logger in (each for each in self.loggers if not isinstance(each, TopicLogger)):
            table, is_a_table = logger.declaration(), isinstance(logger, FileLogger)
            if is_a_table and draw.random() < 0.25:
                continue
            logger.is_declared = True
            # A lost folder takes the held lines along.
            way = "right" if self._loses_folder else draw.choice(["right", "right", "late", "wrong"])
            if way == "late" and ("topic" in table or is_a_table):
                self._mends[draw.randrange(RECORDS)].append(logger)
                continue
            if way == "wrong":
                self._mends[draw.randrange(RECORDS)].append(logger)
                faults = [{"time_column": "Zeit"}, {"separator": "|"} if is_a_table else {"records": "none"}]
                table |= draw.choice(faults)
            self._sources[logger.name], logger.source = table, None
        self._fast = None if self._is_autumn else draw.choice(self.loggers)

    def _site(self, zeros, low, channels):
        self._sites += 1
        folder, has_limit = self._folder / f"site-{self._sites}", bool(channels or self._fast)
        return _site(folder, zeros, self._round_s, low, channels, self._sources, has_limit)

    def _next_site(self, since_s=0):
        terms = {name: self._zeros[name] for name in self._listed}, self._low, self._channels
        self._meant.append((since_s, *terms))
        return self._site(*terms)

    def _revise(self):
        """One from before the first round counts for all."""
        self.bench.revise(self._next_site(self.bench.now_s * self._has_begun), dated=self._dated)

    def _settle(self):
        for _ in range(2):
            self._has_begun |= bool(self.bench.run())
            self.bench.save()

    def _values(self, logger, record):
        """No two are alike. The first few show their logger's decimal mark, and all do if it may not last."""
        steps = {name: 600_000 + 200 * record + self._draw.randrange(200) for name in logger.sensors}
        may_forget = self._loses_folder or getattr(logger, "turns", None)
        shows = (record < SHOWING or may_forget) and not hasattr(logger, "is_declared")
        is_high = bool(shows) or logger is self._fast
        return {name: (each + 600_000 * is_high) / PER_UNIT for name, each in steps.items()}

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
        lines += logger.lines(at, values)
        for part in (4, 3) if logger is self._fast and record else ():
            steps = dict.fromkeys(logger.sensors, 1_100_000 - 10 * record - part)
            self.truth |= dict.fromkeys(steps.items(), later := at + self._round_s // part)
            self._spares |= steps.items() if part == 3 else set()
            lines += logger.lines(later, {name: each / PER_UNIT for name, each in steps.items()})
        return lines

    def play(self):
        draw, sources = self._draw, dict.fromkeys(each.source for each in self.loggers if each.source)
        if self._works:
            (self._folder / "meters").mkdir()
            sources[self._folder / "meters"] = None
        bench = self.bench = Bench(
            self._folder / "feed", self._next_site(), *sources, now_s=self._start_s, connects=False
        )
        with closing(bench):
            waiting, back_at = defaultdict(list), defaultdict(int)
            # Where a clock is set back, a second record for a round looks like that of autumn's second hour.
            may_step = not (self._is_autumn or self._loses_folder)
            steps = {
                x: (draw.randrange(8, 30), draw.choice([0, 0, 20, 30, 70]) * may_step * (x is not self._fast))
                for x in self.loggers
            }
            bench.run()
            backup, down_until, self._snapshot = bench.backup(), 0, bench.snapshot()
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
                for logger in self._mends.pop(record, ()):
                    self._sources[logger.name] = logger.declaration()
                    self._revise()
                if self._works:
                    self._work(record, waiting, is_last)
                if record and draw.random() < 0.08:
                    down_until = record + draw.randint(1, 8)
                if record < down_until and not is_last:
                    bench.now_s += self._round_s
                    continue
                if record == down_until or draw.random() < 0.1:
                    bench.restart()
                if self._setbacks:
                    self._send_ahead(record)
                bench.hear(*self._queue)
                self._queue.clear()
                self._has_begun |= bool(bench.run(self._round_s))
                for logger in self.loggers:
                    logger.is_seen = logger.has_record
                if draw.random() < 0.7:
                    bench.save()
                backup = self._upset(backup)
            self._listed |= {*self._unlisted}
            self._channels = self._channels and UNITS
            self._revise()
            for _ in range(3):
                bench.run(4 * self._round_s)
                bench.save()
            self._check()

    def _send_ahead(self, record):
        self._queue += self._resent.pop(record, [])
        if record and self._setbacks.random() < 0.1:
            false = dict.fromkeys(self.loggers[0].sensors, 333.333)
            text = json.dumps({"time": round(self._start_s) + (record + 14) * self._round_s} | false)
            for queue in self._queue, self._resent[record + 14]:
                queue.append(("bridge/ahead", text))

    def _work(self, record, waiting, is_last):
        """Two further loggers write their units, and the site may be revised, even while the feed is down."""
        draw, at = self._works, self._start_s + record * self._round_s
        for unit in "mV", "V":
            steps = {x: 600_000 + 200 * record + draw.randrange(200) for x in UNITS if UNITS[x] == unit}
            self.truth |= dict.fromkeys(steps.items(), at)
            waiting[unit].append(",".join(map(str, [round(at), *(x / PER_UNIT for x in steps.values())])))
            if is_last or not record or draw.random() < 0.4:
                lines = ",".join(["time", *(f"{name} ({unit})" for name in steps)]), *waiting.pop(unit), ""
                append(self._folder / "meters" / f"{record:02}-{unit}.csv", "\n".join(lines))
        kind = draw.randrange(40)
        if kind == 0 and len(hangers := sorted(self._listed - UNITS.keys())) > 3:
            self._listed -= {*hangers[draw.randrange(3, len(hangers)) :][: draw.choice([1, 4])]}
        elif kind == 1:
            self._low = draw.choice(LOWS)
        elif kind == 2:
            self._zeros = {name: zero + 2000 for name, zero in self._zeros.items()}
            self._listed |= {self._unlisted.pop()} if self._unlisted else set()
        elif kind == 3:
            self._channels = UNITS
        if kind < 4:
            self._revise()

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
            if self._setbacks:
                self._dawdle()
            bench.recover(keep_newer=False)
        elif chance > 0.93 and self._loses_folder:
            bench.run(60)
            bench.now_s -= 60
            bench.save()
            peak_waits = bench.spool.db.execute("SELECT 1 FROM far_peaks WHERE came_s IS NOT NULL").fetchall()
            if bench.losses or peak_waits:  # A verdict under a later revision waits until its round is saved.
                self._settle()
            self._lose_folder()
            bench.recover(keep_newer=False)  # An old copy has its revisions under their former numbers.
            bench.run()
            self._unfit, self._snapshot = 0, bench.snapshot()
            self._resent.clear()
            return bench.backup()
        elif self._setbacks and self._setbacks.random() < 0.2:
            self._snapshot = bench.snapshot()
        return backup

    def _dawdle(self):
        if self._setbacks.random() < 0.7:
            self._settle()
        if self._setbacks.random() < 0.5:
            self.bench.revise(self.bench.history.site, dated=self._dated)
            self._settle()

    def _lose_folder(self):
        bench, draw = self.bench, self._setbacks
        self._has_lost_folder = True
        bench.lose_folder(self._snapshot if draw and draw.random() < 0.6 else None)
        if draw and draw.random() < 0.5:
            for _ in range(draw.randint(1, 3)):
                bench.feed.follow(bench.history, bench.voice, bench.now_s)
            bench.restart()

    def _meant_at(self, time_s):
        return max(n for n, each in enumerate(self._meant) if each[0] < time_s)

    def _meant_for(self, name, time_s):
        """The site of that time. Later ones count too, if it lacks the sensor's unit or they bear no date."""
        first = self._meant_at(time_s)
        _, zeros, _, channels = self._meant[first]
        is_settled = self._dated and name in zeros and channels.get(name) == UNITS.get(name)
        return self._meant[first : first + 1 if is_settled else None]

    def _own_zero(self, name, at, round_s):
        """That of a record's own time, if a dated revision between it and its round has changed that."""
        ours, theirs = (self._meant[self._meant_at(each)][1].get(name) for each in (at, round_s))
        return ours if self._dated and None not in (ours, theirs) and ours != theirs else None

    def _taker(self, name, revision):
        """The site under the first revision from that one on that has the sensor, and its unit."""
        for site in self.bench.history.sites[revision:]:
            if name in site.gauges.names and site.channel_names([site.number(name)]) == UNITS.get(
                name, "strain"
            ):
                return site
        return None

    def _is_due(self, name, raw, revisions):
        """Whether a verdict must have that reading, and whether one may."""
        at, answers = self.truth[name, raw], []
        for time_ms in [x for x in revisions if abs(at - x / 1000) <= self._round_s / 2] or [min(revisions)]:
            site = self._taker(name, revisions[time_ms])
            low = site and (site.channels[0].range or [0])[0]
            if self._own_zero(name, at, time_ms / 1000) is not None:  # It has that revision's range too.
                low = self._meant[self._meant_at(at)][2]
            answers.append(site and (name in UNITS or raw >= low * PER_UNIT))
        return all(answers), any(answers)

    def _check(self):
        bench, judged, peaks, zeros_used = self.bench, set(), set(), {}
        sites = bench.history.sites
        # A round that a live overload has passed over has only late verdicts.
        verdicts = [*sorted(bench.late, key=lambda each: -each.revision), *bench.rounds]
        revisions = {each.time_ms: each.revision for each in verdicts}
        for verdict, _ in bench.saved:
            found = set()
            for sensor, (_, steps, _) in values_of(verdict).items():
                name, raw = sites[-1].names[sensor], steps % (2000 * PER_UNIT)
                at = self.truth.get((name, raw))
                assert at is not None, f"{name} never read {raw}"
                assert abs(at - verdict.time_ms / 1000) <= self._round_s / 2, (
                    f"{name}'s {raw} is in another round"
                )
                zero, named = (raw - steps) // PER_UNIT, sites[verdict.revision]
                assert self._is_due(name, raw, revisions)[1], f"{name}'s {raw} is no reading in its round"
                assert self._taker(name, named.revision) is named, f"{name}'s {raw} is in a wrong channel"
                assert zero == named.zeros([sensor])[0], f"{name}'s {raw} is not under its verdict's zero"
                site = self._taker(name, revisions.get(verdict.time_ms, verdict.revision))
                meant = [own.get(name) for _, own, *_ in self._meant_for(name, verdict.time_ms / 1000)]
                if (own := self._own_zero(name, at, verdict.time_ms / 1000)) is not None:
                    meant = [own]
                else:
                    assert zero == site.zeros([sensor])[0], f"{name}'s {raw} is under another round's zero"
                assert zero in meant, f"{name}'s {raw} is under a zero that was not meant for its time"
                assert zeros_used.setdefault((name, raw), zero) == zero
                found.add((name, raw))
            if verdict.reason == PEAKS:  # A record that its round has not taken may also be compared, later.
                is_new = found - judged - peaks or self._has_lost_folder
                assert is_new, f"a verdict only repeats the peaks {sorted(found)}"
                peaks |= found
                continue
            blank = (sites[-1].names[n] for each in verdict.no_reading for n in range(*each))
            found |= {(name, ("no reading", verdict.time_ms)) for name in blank}
            assert not verdict.covered or found - judged, f"a verdict only repeats {sorted(found, key=str)}"
            judged |= found
        excused = self._spares | {each for each in peaks if 1_000_000 < each[1] < 1_100_000}
        lost = sorted(
            each for each in self.truth.keys() - judged - excused if self._is_due(*each, revisions)[0]
        )
        assert not lost, f"{len(lost)} records were not judged, such as {lost[:4]}; {bench.warning}"
        held = re.search(r"site is revised: (\d+)", bench.warning)
        assert int(held[1] if held else 0) >= self._unfit, f"of {self._unfit} unfit lines: {bench.warning}"


def trial_of(seed, folder):
    kinds = {"works": seed % 4 > 0, "setbacks": seed % 3 > 0, "declared": seed % 5 > 1, "turns": seed % 7 < 4}
    return Trial(seed, folder, namesakes=seed % 11 < 4, **kinds)
