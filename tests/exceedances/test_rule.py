"""Exceedances are the same in whatever order and batches the verdicts are filed."""

import os
import random

import numpy as np
import pytest
from msgspec import structs

from harness.overloads import Overloads, limited_site, save_readings, summary, time_ms
from harness.web.fake import FakeBackend, Log, decide, decide_exactly
from oddspan.api.times import Times
from oddspan.api.views import Views
from oddspan.exceedances.from_log import LogExceedances
from oddspan.exceedances.register import Register

SEEDS = int(os.environ.get("EXCEEDANCE_SEEDS", 40))


class Filed:
    def __init__(self, log):
        self.log, self.register, backend = log, Register.in_memory(), FakeBackend(log)
        times = Times(backend, lambda: log.tip.rounds)
        self.filer = LogExceedances(backend, backend.history, times, Views(log.site, times, backend.history))

    def found(self):
        while not self.filer.advance(self.register, self.log.tip.rounds, self.log.tip.notes):
            pass
        return [self.filer.shown(each) for each in self.register.found()][::-1]


def of_readings(tmp_path, readings, **site):
    log = Log(limited_site(tmp_path, readings.shape[1], **site))
    save_readings(log, readings)
    return Filed(log).found()


@pytest.mark.parametrize("seed", range(SEEDS))
def test_a_seeded_log_has_the_exceedances_of_an_independent_computation(tmp_path, seed):
    story, draw = Overloads(seed, tmp_path), random.Random(seed)
    filed, share = Filed(log := Log(story.site)), draw.choice([0.02, 0.3, 1])
    for _ in story.play(log):
        if draw.random() < share:
            filed.found()
    assert summary(filed.found()) == summary(Filed(log).found()) == story.expected()


@pytest.mark.parametrize("seed", range(SEEDS // 2))
def test_late_verdicts_with_holes_give_the_same_exceedances_in_any_order(tmp_path, seed):
    story, draw = Overloads(seed, tmp_path), random.Random(seed)
    story.lost = [range(first, first + draw.choice([5, 15, 40])) for first in draw.sample(range(400), 12)]
    filed = Filed(log := Log(story.site))
    for _ in story.play(log):
        if draw.random() < 0.5:
            filed.found()
    assert summary(filed.found()) == summary(Filed(log).found()) == story.expected()


def test_a_member_that_stays_beyond_a_limit_hides_no_later_overload_on_its_side(tmp_path):
    readings = np.zeros((100, 8))
    readings[5:, 0], readings[40, 2::2], readings[70:72, 2::2] = 200, (50, 60, 55), 90
    assert [(e.round, e.limit, e.members, e.peak.value) for e in of_readings(tmp_path, readings)] == [
        (5, "high_high", ["S0"], 200),
        (40, "high", ["S2", "S4", "S6"], 60),
        (70, "high_high", ["S2", "S4", "S6"], 90),
    ]


def test_a_load_that_travels_over_many_sensors_for_many_rounds_is_one_exceedance(tmp_path):
    readings = np.zeros((100, 40))
    readings[np.arange(20) * 4, np.arange(20) * 2] = 50
    (found,) = of_readings(tmp_path, readings)
    assert (found.round, found.sensors, found.last_time) == (0, 20, "2027-03-02T09:08:00Z")


@pytest.mark.parametrize(("within", "count"), [(9, 1), (10, 2)])
def test_a_sensor_passes_a_limit_anew_after_off_rounds_within_it(tmp_path, within, count):
    readings = np.zeros((30, 8))
    readings[[5, 6 + within], 0] = 50
    assert len(of_readings(tmp_path, readings)) == count


def test_missing_readings_and_refused_rounds_do_not_part_an_overrun(tmp_path):
    log, row = Log(limited_site(tmp_path, 8)), [50, *[0] * 7]
    save_readings(log, [row] * 3)
    save_readings(log, [row] * 30, unreached=[(0, 1)])
    for number in range(33, 63):
        log.save(structs.replace(decide(log.site, number, status="refused"), time_ms=time_ms(number)))
    save_readings(log, [row])
    assert [each.round for each in Filed(log).found()] == [0]


@pytest.mark.parametrize(("hours", "count"), [(1, 1), (12, 2)])
def test_the_pause_of_hourly_records_is_in_hours(tmp_path, hours, count):
    log, readings = Log(limited_site(tmp_path, 8)), np.zeros((20, 8))
    readings[5, 0] = readings[5 + hours, 2] = 50
    for number, row in enumerate(readings):
        log.save(structs.replace(decide_exactly(log.site, number, row), time_ms=time_ms(120 * number)))
    assert len(Filed(log).found()) == count


def test_a_late_reading_that_dates_an_overrun_earlier_parts_the_exceedance_that_it_had_joined(tmp_path):
    log, readings = Log(limited_site(tmp_path, 8)), np.zeros((60, 8))
    readings[20:, 0] = readings[40, 2] = 50
    save_readings(log, readings[:40], unreached=[(0, 1)])
    save_readings(log, readings[40:])
    filed = Filed(log)
    assert [(each.round, each.members) for each in filed.found()] == [(40, ["S0", "S2"])]
    for tick in range(20, 40):
        log.save_late(structs.replace(decide_exactly(log.site, tick, readings[tick]), time_ms=time_ms(tick)))
    assert [(each.round, each.members) for each in filed.found()] == [(None, ["S0"]), (40, ["S2"])]


def save_late(log, readings, ticks, **more):
    for tick in ticks:
        verdict = decide_exactly(log.site, tick, readings[tick])
        log.save_late(structs.replace(verdict, time_ms=time_ms(tick), **more))


def spans(found):
    return [(each.time[11:19], each.last_time[11:19]) for each in found]


def test_an_exceedance_says_for_how_long_its_widest_limit_was_passed(tmp_path):
    readings = np.zeros((200, 8))
    readings[10:190, 0], readings[12, 0] = 50, 90
    (found,) = of_readings(tmp_path, readings)
    assert (found.limit, found.limit_time, found.limit_last_time) == ("high_high", *[found.peak.time] * 2)
    assert found.time < found.peak.time < found.last_time


def test_a_peak_is_the_furthest_reading_though_it_passed_a_wider_limit_later(tmp_path):
    readings = np.zeros((200, 8))
    readings[10:190, 0], readings[80:120, 0] = 50, 450
    found = of_readings(tmp_path, readings)
    assert [(each.limit, each.peak.value) for each in found] == [("high", 450), ("high_high", 450)]


def test_a_backlog_of_sound_readings_parts_what_its_gap_had_joined(tmp_path):
    log, readings = Log(limited_site(tmp_path, 8)), np.zeros((400, 8))
    readings[[10, 150, 390], 0] = 50
    save_readings(log, readings[:11])
    save_readings(log, readings[11:390], unreached=[(0, 1)])
    save_readings(log, readings[390:])
    filed = Filed(log)
    assert len(filed.found()) == 1
    save_late(log, readings, range(11, 390))
    assert spans(filed.found()) == spans(of_readings(tmp_path / "timely", readings))
    assert len(filed.found()) == 3


@pytest.mark.parametrize("ticks", [[*range(20), *range(300, 320)], [*range(300, 320), *range(20)]])
def test_a_gap_in_late_readings_parts_no_overrun(tmp_path, ticks):
    log, readings = Log(limited_site(tmp_path, 8)), np.zeros((320, 8))
    readings[10:, 0] = 50
    save_readings(log, readings, unreached=[(0, 1)])
    filed = Filed(log)
    for part in ticks[:20], ticks[20:]:
        save_late(log, readings, part)
        found = filed.found()
    assert spans(found) == spans(of_readings(tmp_path / "timely", readings))


@pytest.mark.parametrize(
    ("strays", "ticks_apart"), [(1, 1), (2, 1), (5, 2880)], ids=["one", "two", "a feed's"]
)
def test_stray_first_records_do_not_stretch_the_pause(tmp_path, strays, ticks_apart):
    log, readings = Log(limited_site(tmp_path, 8)), np.zeros((strays + 130, 8))
    readings[strays + 40 * np.arange(4), 2 * np.arange(4)] = 50
    for number, row in enumerate(readings):
        days, since = min(number, strays), max(number - strays, 0)
        when = {"time_ms": time_ms(2880 * days + since), "tick_offset": (ticks_apart - 1) * days}
        log.save(structs.replace(decide_exactly(log.site, number, row), **when))
    assert [each.members for each in Filed(log).found()] == [["S0"], ["S2"], ["S4"], ["S6"]]


@pytest.mark.parametrize("edit", ["renamed", "respelt"])
def test_a_revision_that_changes_no_reading_parts_no_overrun(tmp_path, edit):
    log, readings = Log(limited_site(tmp_path, 8)), np.zeros((40, 8))
    readings[5:, 0] = 50
    log.edit(toml={'[channels."strain"]': '[channels.strain]\nunit = "microstrain"'})
    save_readings(log, readings)
    if edit == "renamed":
        log.edit(
            toml={"[channels.strain]": "[channels.ropes]"},
            sensors=lambda rows: [
                row | {"channel": row["channel"].replace("strain", "ropes")} for row in rows
            ],
        )
    else:
        log.edit(toml={"microstrain": "µm/m"})
    save_readings(log, readings[5:] * 1.2)
    (found,) = Filed(log).found()
    assert (found.round, found.channel, found.peak.value) == (5, "strain", 60)
