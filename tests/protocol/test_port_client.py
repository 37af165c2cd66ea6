"""A real gateway's clock, and the names that it knows."""

import asyncio
import hashlib
import time
from types import SimpleNamespace

import msgspec
import pytest

from harness.sites import random_site
from harness.station.port import revised
from harness.two_sides import add_fed_channel
from oddspan import gateway
from oddspan.detect.query import Query
from oddspan.protocol.messages import Notice, StationToGateway
from oddspan.protocol.names import FIRST_CLOCK, RoundName
from oddspan.protocol.wire import Ask, Finish
from oddspan.runtime.steady import steady_s
from oddspan.site.history import History
from oddspan.station.setup import settings_for

ROUND = 3000


class Rig:
    """A `Port` without sockets, on a made-up steady clock."""

    def __init__(self, folder):
        self.folder, self.now_s, self.reports = folder, 100.0, []
        self.file = folder / "data" / "gateway_0" / "round"
        self.port = None
        self.restart()

    def restart(self):
        if self.port:
            self.port._names._writer.shutdown()
            self.port._gauges._writer.shutdown()
        self.port = gateway.Port(self.folder / "cluster.toml")
        self.port._uplink = SimpleNamespace(send=self.reports.append)

    def reply(self, clock_id, slot, station="a", term=3, **fields):
        self.port._receive(station, StationToGateway(term, clock=slot, clock_id=clock_id, **fields))

    def begin(self):
        return asyncio.run(anext(self.port.rounds()))

    def answer(self, tick):
        """Returns the name and the `after` that it reports."""
        self.port.tell(self.port.answer(tick, {}))
        return (self.reports[-1].clock_id, tick), set(self.reports[-1].after.get(tick, ()))


@pytest.fixture
def rig(tmp_path, monkeypatch):
    random_site(tmp_path / "site", "star", 8)
    stations = ", ".join(f'{{name = "{name}", address = "127.0.0.1:{ord(name)}"}}' for name in "abc")
    (tmp_path / "cluster.toml").write_text(
        f'site = "site"\ndata = "data"\ngateways = 1\nstations = [{stations}]'
    )
    rig = Rig(tmp_path)
    monkeypatch.setattr(gateway, "steady_s", lambda: rig.now_s)
    return rig


def test_an_answer_names_only_rounds_that_were_known_before_its_readings(rig):
    rig.reply(7, 0, names=(RoundName(5, 9),))
    tick = rig.begin()
    rig.reply(7, 10, names=(RoundName(5, 12), RoundName(6, 1)))
    assert rig.answer(tick) == ((7, 0), {(5, 9)})
    rig.now_s += 30
    assert rig.answer(rig.begin()) == ((7, 1), {(5, 12), (6, 1)})
    rig.port._repeat()
    assert rig.reports[-1].after[0] == ((5, 9),)


def test_a_gateway_still_knows_its_own_and_the_stations_names_after_a_restart(rig):
    rig.reply(7, 4 * ROUND, names=(RoundName(5, 9),))
    rig.begin()
    rig.restart()
    rig.reply(8, 0)
    assert rig.answer(rig.begin()) == ((8, 0), {(5, 9), (7, 4)})


def test_the_file_round_of_0_3_0_names_a_round_of_the_first_clock(rig):
    body = msgspec.msgpack.encode(["log", 0, 41, 1_800_000_000_000])
    rig.file.parent.mkdir(parents=True)
    rig.file.write_bytes(hashlib.sha256(body).digest() + body)
    rig.restart()
    rig.reply(7, 0)
    assert rig.answer(rig.begin()) == ((7, 0), {(FIRST_CLOCK, 40)})


def test_readings_from_before_a_change_of_clock_are_not_told_under_the_new_one(rig):
    rig.reply(7, 0)
    rig.answer(tick := rig.begin())
    rig.reply(8, 0)
    rig.reports.clear()
    rig.port.tell(rig.port.answer(tick, {}))
    rig.port._repeat()
    assert [(each.clock_id, each.told) for each in rig.reports] == [(8, [])]


def test_a_gateway_takes_neither_clock_nor_words_from_a_station_that_it_does_not_obey(rig):
    rig.reply(7, 0)
    rig.reply(8, 0, "b", term=1, words=[(0, 0, Ask(0, 1, []))])
    assert rig.port.clock == 7
    rig.port._forget("a")
    assert rig.port._client.take_words() == []


@pytest.mark.parametrize(("age_s", "clock"), [(1, 7), (60, FIRST_CLOCK)])
def test_a_reply_that_has_waited_through_a_pause_starts_no_gateway(rig, age_s, clock):
    rig.reply(7, 0, echo_ms=int(1000 * (rig.now_s - age_s)))
    assert rig.port.clock == clock


def test_a_gateway_stays_on_a_new_clock_until_the_station_has_heard_of_it(rig):
    """Otherwise the two could swap clocks for ever."""
    rig.reply(7, 0)
    rig.reply(8, 0, echo_ms=99_900)
    assert rig.port.clock == 7
    rig.now_s += 1
    rig.reply(8, 100, echo_ms=100_900)
    assert rig.port.clock == 8


def test_the_steady_clock_counts_the_time_of_a_suspension(monkeypatch):
    readings_s = {time.CLOCK_MONOTONIC: 10.0, getattr(time, "CLOCK_BOOTTIME", time.CLOCK_MONOTONIC): 70.0}
    monkeypatch.setattr(time, "clock_gettime", readings_s.get)
    assert steady_s() == 70


@pytest.mark.parametrize(("late_s", "tick"), [(1.5, 1), (2.5, 2), (12, 2), (30 + 12, 3)])
def test_a_round_is_left_out_if_the_program_comes_to_it_after_its_beginning(rig, late_s, tick):
    async def wait(round):
        rig.now_s = 100 + 30 * round

    rig.port._wait = wait
    rig.reply(7, 0)
    rig.begin()
    rig.now_s += 30 + late_s
    assert rig.begin() == tick


def answers(rig, values):
    """One for each round, in which every sensor reads the next of the values."""
    for value in values:
        readings = dict.fromkeys(rig.port.sensors, value)
        yield rig.port.answer(rig.begin(), readings, temperatures=dict.fromkeys(readings, 20.0))
        rig.now_s += 30


def test_a_gauge_that_sticks_is_reported_though_its_gateway_has_restarted(rig):
    rig.reply(7, 0)
    list(answers(rig, [100 * (number % 2) for number in range(60)] + [50] * 10))
    rig.restart()
    rig.reply(8, 0)
    stuck = {sensor for each in answers(rig, [50] * 30) for sensor, is_stuck in each.motions if is_stuck}
    assert stuck == set(rig.port.sensors.values())


def test_what_a_gateway_is_learning_outlasts_its_restart_under_an_older_folder(rig):
    def notices(history):
        return [Notice(each, 0) for each in history.revisions[1:]]

    folder = rig.port.site.folder
    text = (folder / "site.toml").read_text()
    learning = revised(
        History.begin(rig.port.site), rig.folder / "open", {text: text + "\n[learning]\nall = true"}
    )
    rig.reply(7, 0, revisions=notices(learning))
    list(answers(rig, [50] * 60))
    rig.restart()
    rig.reply(8, 0, revisions=notices(revised(learning, rig.folder / "closed", {})))
    assert len(next(answers(rig, [50])).lines) == len(rig.port.sensors)


def test_a_gateway_passes_over_the_readings_of_sensors_that_are_fed(rig):
    add_fed_channel(rig.folder / "site")
    rig.restart()
    rig.reply(FIRST_CLOCK, 0)
    answer = rig.port.answer(rig.begin(), {"H1": 600, "S0": 600})
    assert (answer.guests, len(answer.missing)) == ([], 7)


@pytest.mark.parametrize(("lanes", "is_kept"), [(0, True), (1, False)], ids=["its channels", "others"])
def test_a_gateway_answers_the_plan_of_a_finish_that_came_after_its_round(rig, lanes, is_kept):
    first = Query.decode(settings_for(rig.port.site, "detector").first_plan)
    plan = Query([*first.lanes, *first.lanes[:lanes]]).encode()
    rig.reply(7, 0)
    rig.begin()
    rig.now_s += 30
    rig.reply(7, ROUND, words=[(0, 0, Finish(0, 3, plan)), (0, 0, Ask(1, 3, [first.encode()]))])
    assert isinstance(asyncio.run(rig.port.hear(rig.begin())), Ask)
    assert rig.port.answer(2, {}).queries == [plan] * is_kept
