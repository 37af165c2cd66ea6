"""Loggers' lives on the product's own readers, placing and replicated log. Only the mesh is left out.

A round's verdict says, as its `covered`, which of the logger's records the host played in it.
"""

import random
import re
import weakref
from collections import Counter
from datetime import UTC, datetime, timedelta, timezone
from pathlib import Path
from tempfile import TemporaryDirectory, mkdtemp
from typing import NamedTuple

from msgspec import structs

from harness.log.stations import BrokenPromise, Stations
from oddspan.log.decision import Decision
from oddspan.protocol.downloads import Stated
from oddspan.sim.host.download import FilePlacement
from oddspan.sim.host.tally import FileTallies
from oddspan.site.history import History
from oddspan.site.load import load_site
from oddspan.station.downloads import Placer

DAY = datetime(2027, 3, 1, tzinfo=UTC)
STEP, HOUR = timedelta(minutes=10), 6
"""Between two records, and the records in an hour."""
ANSWER = re.compile(r"set first_round = (-?\d+)(?: and answer = (\d+))?")


def write_download(folder, heading, rows, settings="", sensors="ABC", unit=""):
    """`rows` are each a stamp and some values, for as many of the columns A to D."""
    folder.mkdir(parents=True, exist_ok=True)
    (folder / "site.toml").write_text(
        "[radio]\nrange_m = 90\nloss = 0\n"
        f"[channels.strain]\nresolution = 1\nk = 1\ntop = 3\n[readings]\n{settings}\n"
    )
    listed = "".join(f"{name},strain,{5 + place},0,0\n" for place, name in enumerate(sensors))
    (folder / "sensors.csv").write_text(f"sensor,channel,x,y,z\n{listed}")
    (folder / "gateways.csv").write_text("gateway,x,y,z\nG,0,0,0\n")
    lines = [(heading, *(name + unit for name in "ABCD"[: len(rows[0]) - 1])), *rows]
    (folder / "readings.csv").write_text("".join(",".join(map(str, line)) + "\n" for line in lines))
    return load_site(folder, lenient=True)


class Rig:
    """Three stations, and one host that reaches those in `reach`."""

    def __init__(self, seed=0):
        self.stations = Stations(seed, tick_s=0.1)
        self.placers = {name: Placer(hosts=1) for name in self.stations.names}
        self.reach, self.stated = set(self.stations.names), Stated()
        self._disk = TemporaryDirectory()
        weakref.finalize(self, self._disk.cleanup)
        self.download, self.tallies = None, FileTallies(Path(self._disk.name))
        self.settle()

    def start_host(self, site, history=None):
        self.stop_host()
        self.history = history or History.begin(site)
        self.download = FilePlacement(site, self.stated, self.tallies)

    def stop_host(self):
        self.download = None
        for placer in self.placers.values():
            placer.drop(0)

    def exchange(self):
        ends = []
        for name, placer in self.placers.items():
            node = self.stations.machines[name].replica_node
            placer.follow(node.reader, node.status)
            if self.download and name in self.reach:
                placer.hear(0, self.download.report(self.history, {}), 0)
                ends += filter(None, [placer.end_for(0)])
            placer.tend(node.submit, node.status.term, self.stations.now_s)
        if self.download and self.download.waits(self.history):
            self.download.seek(self.history, ends)

    def run_until(self, done, limit_s=60):
        self.exchange()
        return self.stations.run_until(done, limit_s, self.exchange) is not None

    def settle(self):
        if not self.run_until(self.stations.settled):
            raise BrokenPromise("the stations did not settle")

    @property
    def question(self):
        reasons = (placer.standstill or "" for placer in self.placers.values())
        return next((each for each in reasons if each.startswith("no host may start")), None)

    def place(self, site, history=None):
        """Returns the question, if there is one."""
        self.start_host(site, history)
        if not self.run_until(lambda: self.download.placing or self.question):
            raise BrokenPromise("the file was not placed, and nothing was asked")
        self.exchange()
        return self.question

    def play(self, ids, stop, name=None):
        """Up to the record `stop` of the host's file, which holds the logger's records `ids`."""
        name = name or self.stations.leader()
        placer, first_round = self.placers[name], self.download.placing.first_round
        for number in range(self.stations.duty(name).next_round, first_round + stop):
            placer.hear(0, self.download.report(self.history, {number: 0}), 0)
            self.download.tally()
            covered = ids[number - first_round] + 1 if number >= first_round else 0
            self.stations.decide(
                name, placer.marked(Decision(number, "complete", None, 0, covered, [], [], []))
            )
        self.stations.run(0.5)

    def played(self):
        return [each.covered - 1 for each in self.stations.decisions() if each.covered]


class Record(NamedTuple):
    time: int
    """In steps, as the file and its settings give it."""
    values: tuple
    zone: object
    id: int


class Logger:
    """If it is not `troubled`, nothing ever happens to it but new records."""

    def __init__(self, rng, troubled):
        self._rng, self._troubled = rng, troubled
        self.form = rng.choice(["offsets", "offsets", "setting", "bare", "start_time", "undated"])
        self.kind = (
            rng.choice(["lively", "lively", "periodic", "sticking", "stuck"]) if troubled else "lively"
        )
        self._east, self._change = HOUR * rng.choice([-5, -1, 0, 1, 2]), rng.randrange(40)
        self._summer, self._wrong = (HOUR * rng.choice([0, 1, -1]) * troubled for _ in range(2))
        self._factor = self._shift = self._start = self._low = 0
        self._high, self._steps, self._mended, self._spare = rng.randint(4, 14), [], set(), ()

    def live_on(self):
        rng = self._rng
        edits = rng.sample(range(12), 2) if self._troubled else []
        if 0 in edits:  # The zone is corrected.
            self._wrong, self.form = 0, "setting" if self.form == "bare" else self.form
        if 1 in edits:
            self.form = {"undated": "start_time", "start_time": "undated"}.get(self.form, "offsets")
        if 2 in edits:  # Other decimals or gauge factors.
            self._factor += 1
        if 3 in edits:  # The logger's clock is set.
            self._steps.append((self._high, rng.choice([-HOUR, -1, 1, HOUR])))
        if 4 in edits:  # All times are mended, with no setting to show it.
            self._shift += HOUR * rng.choice([-12, -1, 1, 12])
        if 5 in edits:
            self._mended.add(rng.randint(self._low, self._high))
        self._spare = rng.choice([(), (7,)])
        if (how := rng.choice(["same", "longer", "overlap", "next", "gap"])) != "same":
            overlap = rng.randint(self._low, self._high - 1)
            self._low = {"longer": self._low, "overlap": overlap, "next": self._high, "gap": self._high + 9}[
                how
            ]
            self._high = max(self._low, self._high) + rng.randint(4, 14)
        if 6 not in edits:  # Otherwise `start_time` is left as it was.
            self._start = self._low

    def _record(self, id):
        """With its stamp."""
        value = {"lively": id, "periodic": id % HOUR, "sticking": id // 9, "stuck": 0}[self.kind]
        values = value, self._factor, int(id in self._mended)
        offset = self._east + self._summer * (id >= self._change)
        clock = id + self._shift + sum(step for since, step in self._steps if id >= since)
        if self.form == "offsets":
            zone = timezone((offset - self._wrong) * STEP)
            time = clock + self._wrong
            return Record(time, values, zone, id), (DAY + time * STEP).astimezone(zone).isoformat()
        if self.form == "setting":
            return Record(clock + self._wrong, values, self._wrong, id), f"{DAY + clock * STEP:%F %T}"
        if self.form == "bare":
            return Record(clock + offset, values, "", id), f"{DAY + (clock + offset) * STEP:%F %T}"
        start = self._start + self._shift if self.form == "start_time" else -10_000
        return Record(start + id - self._low, values, None, id), id - self._low

    def download(self, folder):
        """The site, and its file's records. The operator cuts a file where its clock jumps."""
        records, rows = [], []
        for id in range(self._low, self._high):
            record, stamp = self._record(id)
            if records and record.time != records[-1].time + 1:
                break
            records.append(record)
            rows.append((stamp, *record.values, *self._spare))
        settings = {
            "setting": f'time_zone = "Etc/GMT{self._wrong // HOUR:+}"',
            "start_time": f'start_time = "{DAY + records[0].time * STEP}"',
        }.get(self.form, "")
        heading = "round" if records[0].zone is None else "time"
        return write_download(folder, heading, rows, f"interval_seconds = 600\n{settings}"), records


def _looks_sound(had, records, first):
    """Whether nobody could tell the file from a true next download, which goes on with `first`."""
    last = had[-1]
    earlier = [each for each in records if each.time <= last.time]
    if first != len(earlier):
        return False
    if not earlier:
        dated_alike = last.zone is not None and records[0].zone == last.zone
        return dated_alike and all(each.values != last.values for each in records)
    if [each[:2] for each in earlier] == [each[:2] for each in had]:
        return True
    both = [each[:2] for each in earlier if each.time >= had[0].time]
    return earlier[-1].zone == last.zone and both == [each[:2] for each in had[-len(both) :]]


def answer(rig, site, record, rewind=False):
    """As an operator who knows the right record: by the question's own words, if they offer that."""
    rounds = len(rig.stations.rounds)
    offered = [
        Stated(int(first), int(again or rig.stated.answer)) for first, again in ANSWER.findall(rig.question)
    ]
    right = [each for each in offered if max(rounds - each.first_round, 0) == record]
    stated = right[0] if right else Stated(rounds - record, rig.stated.answer + 1)
    rig.stated = structs.replace(stated, rewind=rewind)
    if rig.place(site):
        raise BrokenPromise("the answer was not taken")
    return bool(right)


def _cut_off(rig, ids):
    """The host goes on with one station alone, and plays the rest of its file there."""
    alone = rig.stations.leader()
    rig.stations.isolate(alone)
    rig.reach = {alone}
    rig.run_until(lambda: rig.stations.duty(alone) and rig.stations.leader() not in (None, alone))
    rig.run_until(lambda: rig.stations.duty(alone) and not rig.stations.status(alone).pair)
    rig.play(ids, len(ids), alone)


def live(seed, folder):
    """One logger's life. Raises BrokenPromise, or returns how often each thing happened."""
    rng, seen = random.Random(seed), Counter()
    logger, rig, ids = Logger(rng, troubled=seed % 4 > 0), Rig(seed), []
    had, vouched = (
        [],
        [],
    )  # What was played of the last file that gave a round, and passed of the last of all.
    for _ in range(rng.randint(2, 6)):
        site, records = logger.download(folder)
        before = rig.played()
        if cut := bool(had) and rng.random() < 0.15:
            seen["cut off"] += 1
            _cut_off(rig, ids)
            rig.start_host(site)
            placings = rig.placers["a"].placing.number
            rig.run_until(bool, 1)
            if rig.download.number > placings:
                raise BrokenPromise("a lone station placed a file")
            rig.reach = set(rig.stations.names) - rig.reach
        right = sum(each.id <= had[-1].id for each in records) if had else 0
        if asked := bool(rig.place(site)):
            if seed % 4 == 0 and records[0].zone is not None:
                raise BrokenPromise("a plain download with dates was asked about")
            seen["the right answer was offered"] += answer(rig, site, right)
        seen.update(downloads=1, asked=asked)
        ids, stop = (
            [each.id for each in records],
            rng.choice([len(records), rng.randint(right, len(records))]),
        )
        if cut and rig.download.number == placings:
            stop = len(records)  # The lone station's verdicts are of this placing, and will be saved.
        rig.play(ids, stop)
        rig.stations.heal()
        rig.reach = set(rig.stations.names)
        rig.settle()
        if (played := rig.played()[len(before) :]) != ids[right:stop]:
            first = max(len(rig.stations.rounds) - len(played) - rig.download.placing.first_round, 0)
            sound = any(_looks_sound(each, records, first) for each in (had, vouched) if each)
            if asked or played != ids[first:stop] or not sound:
                raise BrokenPromise(f"after record {had[-1].id}, the log has {played} of {ids}")
            return seen + Counter({f"misplaced, {logger.kind} readings": 1})
        had = records[:stop] if stop > right else had
        vouched = records[:stop]
        logger.live_on()
    return seen


def go_back_and_forth(seed, folder):
    """Downloads of a sound logger in any order, with gaps that get filled, and hosts that lose their tally.

    What goes unasked must play no time again and pass over no new reading. A plain download must go unasked.
    """
    rng, rig, seen = random.Random(seed), Rig(seed), Counter()
    gaps, heard = {*rng.sample(range(200), 20)}, set()
    last = latest = -1
    begun, has_tally = 200, True
    for _ in range(rng.randint(4, 9)):
        first = max(
            rng.choice([last + 1, latest + 1, last - rng.randrange(12), rng.randrange(latest + 20)]), 0
        )
        ids = range(first, rng.choice([first, max(first, min(last, first + 30))]) + rng.randint(3, 12))
        gaps -= {*rng.sample(sorted(gaps), min(len(gaps), rng.choice([0, 0, 6])))} - {last}
        rows = [(f"{DAY + id * STEP:%F %T}", id, "" if id in gaps else 1, 0) for id in ids]
        readings = {(id, "A") for id in ids} | {(id, "B") for id in ids if id not in gaps}
        if last >= 0 and rng.random() < 0.12:
            rig.tallies, has_tally = FileTallies(Path(mkdtemp(dir=folder))), False
            seen["lost tally"] += 1
        site = write_download(folder, "time", rows, "interval_seconds = 600")
        record = sum(id <= last for id in ids)
        is_behind = (last < latest and ids[0] <= latest) or ids[-1] < last
        is_filled = any(begun <= id <= last for id, _ in readings - heard)
        if rig.place(site):
            if has_tally and not (is_behind or is_filled):
                raise BrokenPromise(f"{ids} after {last} was asked about: {rig.question}")
            seen["behind" if is_behind else "filled in" if is_filled else "asked without a tally"] += 1
            record = rng.choice([0, min(record, len(ids) - 1)])
            answer(rig, site, record)
        else:
            seen["unasked"] += 1
            if (ids[record:] and ids[record] <= latest) or is_filled:
                raise BrokenPromise(f"{ids} after {last}, with {latest} played, was not asked about")
        before, stop = (
            len(rig.played()),
            rng.choice([len(ids), rng.randint(min(record + 1, len(ids)), len(ids))]),
        )
        rig.play(ids, stop)
        if (played := rig.played()[before:]) != [*ids[record:stop]]:
            raise BrokenPromise(f"{played} of {ids} were played after {last}")
        heard |= {each for each in readings if each[0] < ids[0] + stop}
        last = played[-1] if played else last
        latest, begun = max(latest, last), min([begun, *played])
    return seen
