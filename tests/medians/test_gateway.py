"""A wired gateway's medians."""

import asyncio
import time
from pathlib import Path
from types import SimpleNamespace

import numpy as np
import pytest

from harness.known import cases, known_issue, symptom
from harness.medians import FOUR_HOURS_S, Truth, rows_in, standing, weather
from harness.processes import until
from harness.sites import random_site
from harness.wired_example import LINES, cluster, start_gateway, start_stations  # noqa: F401
from oddspan import Results, gateway
from oddspan.medians import wired
from oddspan.medians.rule import gap_rank, median_rank
from oddspan.medians.wired import FILE, GatewayMedians, TakenRound
from oddspan.net.config import load_cluster
from oddspan.protocol.messages import StationToGateway
from oddspan.protocol.names import RoundName
from oddspan.site.history import History
from oddspan.site.load import load_site
from oddspan.station.median_intake import MedianIntake

ROUND_S, ROUNDS, CLOCK = 120, 300, 7
TIMES_S = [1_700_000_000 + ROUND_S * tick for tick in range(ROUNDS)]


class Rig:
    """A `Port` without sockets. Its leader has saved each round before the next, at `TIMES_S`."""

    def __init__(self, folder):
        self.folder, self.now_s, self.batches, self.port = folder, 100.0, [], None
        self.intake, self.leads = MedianIntake(), True
        """Without an intake, the station forgets which rounds were answered."""
        self.values, self.celsius = weather(8, TIMES_S)
        self.truth = Truth(self.values.tolist(), self.celsius.tolist(), TIMES_S)

    def restart(self):
        self.stop()
        self.port = gateway.Port(self.folder / "cluster.toml")
        self.port._uplink = SimpleNamespace(send=self._hear)

    def _hear(self, report):
        self.batches.extend(report.medians)
        if self.intake:
            self.intake.note_answers(0, report)

    def stop(self):
        if self.port:
            self.port._medians.close()

    def reply(self, tick, is_dated=True):
        saved = (RoundName(CLOCK, tick - 1), 1000 * TIMES_S[tick - 1]) if tick and is_dated else None
        receipts = [each.digest for each in self.batches]
        fields = {"clock_id": CLOCK, "leads": self.leads, "log": "log", "saved": saved, "archived": receipts}
        fields["answered"] = self.intake and self.intake.answered.get(0)
        self.port._receive("a", StationToGateway(3, clock=100 * ROUND_S * tick, **fields))

    def play(self, ticks, is_dated=True):
        for tick in ticks:
            self.now_s = 100.0 + ROUND_S * tick
            self.reply(tick, is_dated)
            assert asyncio.run(anext(self.port.rounds())) == tick
            readings, warmth = (
                {f"S{s}": v for s, v in enumerate(x[tick])} for x in (self.values, self.celsius)
            )
            for _ in range(2):
                self.port.tell(self.port.answer(tick, readings, temperatures=warmth))

    def rows(self, gaps=()):
        """Once each accounts for all its readings."""

        def all_blocks():
            self.reply(ROUNDS)
            self.port._repeat()
            rows = standing(rows_in(self.batches)).values()
            return sum(row.rank for row in rows) == ranks and rows

        ranks = 0
        for block, rounds in self.truth.rounds.items():
            counts = (
                np.isfinite(each[rounds]).sum(axis=0) for each in (self.values, self.values + self.celsius)
            )
            ranks += (gap_rank(next(counts)) if block in gaps else median_rank(*counts)).sum()
        return until(all_blocks)


@pytest.fixture
def rig(tmp_path, monkeypatch):
    random_site(tmp_path / "site", "star", 8, round_seconds=ROUND_S)
    stations = ", ".join(f'{{name = "{name}", address = "127.0.0.1:{ord(name)}"}}' for name in "abc")
    (tmp_path / "cluster.toml").write_text(
        f'site = "site"\ndata = "data"\ngateways = 1\nstations = [{stations}]'
    )
    rig = Rig(tmp_path)
    monkeypatch.setattr(gateway, "steady_s", lambda: rig.now_s)
    rig.restart()
    yield rig
    rig.stop()


def test_medians_go_by_the_stations_times_and_outlast_restarts(rig):
    for ticks in range(50), range(50, 170), range(170, ROUNDS):
        rig.restart()
        rig.play(ticks)
    rows = rig.rows()
    assert len(rows) == 8 * len(rig.truth.rounds)
    for row in rows:
        rig.truth.check(row, 1)


def test_a_file_that_cannot_be_written_stops_no_round_and_loses_no_reading(rig, caplog):
    (path := rig.folder / "data" / "gateway_0" / FILE).mkdir(parents=True)
    rig.play(range(150))
    until(lambda: "the readings for medians wait in memory" in caplog.text)
    path.rmdir()
    rig.play(range(150, ROUNDS))
    for row in rig.rows():
        rig.truth.check(row, 1)


def test_rounds_that_no_station_has_dated_outlast_a_kill(rig):
    rig.play(range(20))
    (medians := rig.port._medians)._thread.submit(int).result()
    rig.play(range(20, 36), is_dated=False)
    medians._thread.submit(medians._shut).result()
    rig.port = None
    rig.restart()
    rig.play(range(36, ROUNDS))
    for row in rig.rows():
        rig.truth.check(row, 1)


def test_readings_that_found_no_room_in_memory_cost_their_block(rig, monkeypatch):
    monkeypatch.setattr(wired, "WAITING_READINGS", 8 * 20)
    (path := rig.folder / "data" / "gateway_0" / FILE).mkdir(parents=True)
    rig.play(range(30))
    path.rmdir()
    monkeypatch.setattr(wired, "WAITING_READINGS", 1 << 24)
    rig.play(range(30, ROUNDS))
    rig.values[20:30] = np.nan
    rows = rig.rows(gaps=[first := min(rig.truth.rounds)])
    assert {(row.block, row.gap.name) for row in rows if row.gap} == {(first, "NO_ROOM")}


def test_a_damaged_file_is_set_aside_and_costs_the_open_block(rig):
    (folder := rig.folder / "data" / "gateway_0").mkdir(parents=True, exist_ok=True)
    (folder / FILE).write_bytes(b"no database" * 100)
    rig.play(range(ROUNDS))
    rows = rig.rows(gaps=[first := min(rig.truth.rounds)])
    assert {(row.block, row.gap.name) for row in rows if row.gap} == {(first, "RESTARTED")}
    assert (folder / "medians.damaged").exists()


@pytest.mark.parametrize(
    ("loss", "station"),
    [
        ("emptied", "restarted"),
        ("unwritable", "restarted"),
        ("emptied", "restarted, and not leading"),
        ("emptied", "saving nothing"),
    ],
)
def test_a_gateway_that_restarts_without_its_blocks_first_readings_gives_a_gap(rig, loss, station):
    path = rig.folder / "data" / "gateway_0" / FILE
    if loss == "unwritable":
        path.mkdir(parents=True)
    rig.play(range(30))
    rig.stop()
    rig.port = path.unlink() if loss == "emptied" else path.rmdir()
    rig.restart()
    rig.leads, is_saving = station == "restarted", station != "saving nothing"
    rig.intake = None if is_saving else rig.intake
    rig.play(range(30, 35), is_dated=is_saving)
    rig.leads = True
    rig.play(range(35, 60))

    def first_block():
        rig.reply(60)
        rig.port._repeat()
        return [row for row in rows_in(rig.batches) if row.block == min(rig.truth.rounds)]

    rows = until(first_block)
    assert all(row.gap for row in rows)


@pytest.mark.parametrize("disk", ["full", "read-only"])
def test_readings_that_waited_in_memory_at_a_restart_cost_their_blocks(rig, monkeypatch, disk):
    """The first block ends with round 53."""

    def fail(*_):
        raise OSError(0, disk)

    rig.intake = rig.intake if disk == "read-only" else None
    rig.play(range(40))
    rig.port._medians._thread.submit(int).result()
    with monkeypatch.context() as failing:
        failing.setattr(GatewayMedians, "_store", fail)
        if disk == "read-only":
            failing.setattr(Path, "touch", fail)
        rig.play(range(40, 70))
        rig.restart()
    rig.play(range(70, ROUNDS))

    def all_blocks():
        rig.reply(ROUNDS)
        rig.port._repeat()
        rows = standing(rows_in(rig.batches)).values()
        return len(rows) == 8 * len(rig.truth.rounds) and rows

    rows = until(all_blocks)
    assert sorted(row.block for row in rows if row.gap) == sorted(8 * sorted(rig.truth.rounds)[:2])


@pytest.mark.parametrize(
    "stations",
    cases(
        ["stay up", "restart"], known_issue("only a station's memory has the last answered round"), "restart"
    ),
)
def test_a_power_cut_that_takes_the_files_last_rounds_costs_only_their_block(rig, stations):
    """The first block ends with round 53, and the second with round 173."""
    path = rig.folder / "data" / "gateway_0" / FILE
    rig.play(range(45))
    rig.restart()
    synced = path.read_bytes()
    rig.play(range(45, 50))
    rig.restart()
    path.write_bytes(synced)
    rig.intake = rig.intake if stations == "stay up" else MedianIntake()
    rig.play(range(60, 180))

    def two_blocks():
        rig.reply(180)
        rig.port._repeat()
        rows = [row for row in standing(rows_in(rig.batches)).values() if row.block <= first + 1]
        return len(rows) == 16 and rows

    first = min(rig.truth.rounds)
    rows = until(two_blocks)
    with symptom():
        assert [row.block for row in rows if row.gap] == 8 * [first]


@pytest.mark.parametrize(
    "clocks",
    cases(
        ["one", "one for each life"],
        known_issue("a clock that the file lacks has no time"),
        "one for each life",
    ),
)
def test_a_file_that_lacks_a_whole_life_costs_that_block(rig, monkeypatch, clocks):
    """A site's only gateway begins a clock at each start. The first block ends with round 53."""
    path, step = rig.folder / "data" / "gateway_0" / FILE, int(clocks != "one")
    rig.play(range(10))
    rig.restart()
    before = path.read_bytes()
    monkeypatch.setitem(globals(), "CLOCK", CLOCK + step)
    rig.play(range(10, 45))
    rig.restart()
    path.write_bytes(before)
    monkeypatch.setitem(globals(), "CLOCK", CLOCK + step)
    rig.play(range(45, 60))

    def first_block():
        rig.reply(60)
        rig.port._repeat()
        rows = [row for row in standing(rows_in(rig.batches)).values() if row.block == min(rig.truth.rounds)]
        return len(rows) == 8 and rows

    rows = until(first_block)
    with symptom():
        assert all(row.gap for row in rows)


def test_the_example_gateway_delivers_the_block_in_which_it_was_stopped(processes, cluster):  # noqa: F811
    url, files = start_stations(processes, cluster), load_cluster(cluster)
    history = History.begin(load_site(files.site, need_readings=False, live=True))
    began_ms, earlier = 1000 * int(time.time() - 2 * FOUR_HOURS_S), GatewayMedians(files.folder("gateway_0"))
    values, celsius = np.array([601.2, 599.9]), np.array([11.5, np.nan])
    earlier.take(
        TakenRound(RoundName(1, 0), began_ms, history.site, history.digests[0], np.arange(2), values, celsius)
    )
    earlier.close()
    start_gateway(processes, cluster, LINES)
    processes.rounds(url, at_least=1)
    rows = until(lambda: Results(url).archive().sort("time", "sensor").rows()[:2])
    assert [(name, *cells) for name, _, *cells in rows] == [("H1", 601.2, 11.5), ("H2", 599.9, None)]
