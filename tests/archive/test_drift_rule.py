"""The rule for drift against one that is written out day by day, and against the damage that was put in."""

import json
import random

import numpy as np
import pytest
from msgspec import defstruct, msgpack, structs

from harness.archives import FIRST_BLOCK, save_medians
from harness.creeping import FIRST_DAY, creeping_site, damaged_months, rising_day, sound_months
from harness.known import known_issue, symptom
from harness.sites import with_cells
from harness.web.fake import FakeBackend, Log
from harness.web.helpers import without
from oddspan import UserError
from oddspan.alarms.drifts import DAY_MS, DriftCheck, StoredDrift
from oddspan.archive.drift import DriftEnd, DriftRule, due_days
from oddspan.archive.notes import check_id
from oddspan.archive.store import ArchiveStore
from oddspan.log.record import LOST_NOTE, placeholder
from oddspan.protocol.medians import MedianBatch, MedianRow

SENSORS = 24


class Checks(Log):
    def __init__(self, site):
        super().__init__(site)
        self.rule, self.found, self.resets = DriftRule(ArchiveStore()), {}, []

    def take(self, today, *batches):
        save_medians(self, batches)
        (store := self.rule.store).read_through(FakeBackend(self), len(self.notes))
        if (days := due_days(store, self.site, (FIRST_DAY + today) * DAY_MS)) is not None:
            active = [DriftEnd([(sensor, sensor + 1)], None) for sensor in self.found]
            check = self.rule.check(days, self.site, active + self.resets)
            self.save_note(msgpack.encode(check), check_id(store.read.check))
            self.found |= {each.sensor: each.day - FIRST_DAY for each in check.drifts}

    def live(self, months, days):
        for first in days[::5]:
            stop = min(first + 5, days.stop)
            self.take(stop, months.batch(range(first, stop), revision=self.site.revision))


@pytest.fixture
def checks(tmp_path):
    return Checks(creeping_site(tmp_path, SENSORS))


def expected(months):
    return {sensor: day for sensor in range(SENSORS) if (day := rising_day(months, sensor)) is not None}


@pytest.mark.parametrize(("seed", "days"), [(0, 150), (1, 150), (2, 150), (3, 500)])
def test_just_the_damaged_sensors_rise_on_the_days_that_the_rule_gives(checks, seed, days):
    months, rng, today = damaged_months(seed, SENSORS, days), random.Random(seed), 0
    while today < days:
        first, today = today, min(today + rng.choice([1, 1, 1, 3, 30]), days)
        checks.take(today, months.batch(range(first, today)))
        if rng.random() < 0.2:
            checks.rule = DriftRule(ArchiveStore())
    assert checks.found == expected(months)
    assert checks.found.keys() == months.damaged.keys()


def test_a_logger_that_uploads_once_a_month_raises_the_same_alarms(checks):
    months, slow, prompt = damaged_months(4, SENSORS, 180), range(12), range(12, SENSORS)
    for today in range(5, 181, 5):
        uploads = [months.batch(range(today - 30, today), slow)] if today % 30 == 0 else []
        checks.take(today, months.batch(range(today - 5, today), prompt), *uploads)
    assert checks.found == expected(months)
    assert checks.found.keys() & slow


def test_days_that_come_again_after_a_restore_are_judged_though_the_days_check_is_over(checks):
    months = sound_months(0, SENSORS, 70)
    months.values[6 * 60 :, 0] += 20
    checks.live(months, range(55))
    checks.take(70, months.batch(range(65, 70)))
    checks.take(70, months.batch(range(55, 65)))
    assert checks.found == {0: 66}


def test_medians_that_come_at_a_meshs_usual_pace_wait_for_the_next_days_check(checks):
    months = sound_months(0, SENSORS, 70)
    checks.live(months, range(68))
    checks.take(70, months.batch(range(68, 70), range(12)))
    notes = len(checks.notes)
    checks.take(70, months.batch(range(68, 70), range(12, SENSORS)))
    assert len(checks.notes) == notes + 1


def test_a_run_goes_on_across_a_long_gap(checks):
    months = sound_months(0, SENSORS, 130)
    months.values[6 * 60 :, 0] += 20
    months.values[6 * 64 : 6 * 120, 0] = np.nan
    checks.live(months, range(130))
    assert checks.found == {0: 122}


def test_a_day_is_not_judged_before_its_last_block(checks):
    months = sound_months(0, SENSORS, 70)
    months.values[6 * 60 : 6 * 66 + 3, 0] += 13
    months.values[6 * 66 + 3 : 6 * 67, 0] -= 30
    checks.live(months, range(66))
    rows = months.batch(range(66, 67)).rows
    evening = [row for row in rows if row.sensor == 0 and row.block % 6 >= 3]
    checks.take(67, MedianBatch([row for row in rows if row not in evening]))
    checks.take(68, MedianBatch(evening), months.batch(range(67, 68)))
    assert checks.found == {}


def test_after_a_reset_only_the_days_since_count(checks):
    months = sound_months(0, SENSORS, 160)
    months.values[6 * 50 :, 0] += 20
    months.values[6 * 120 :, 0] += 20
    checks.live(months, range(60))
    assert checks.found == {0: 56}
    checks.found, checks.resets = {}, [DriftEnd([(0, 1)], (FIRST_DAY + 60) * DAY_MS)]
    checks.live(months, range(60, 160))
    assert checks.found == {0: 126} == {0: rising_day(months, 0, first_day=61)}


def test_a_backlog_raises_the_drift_of_a_gauge_that_has_been_replaced_since(checks):
    months = sound_months(0, SENSORS, 70)
    months.values[6 * 50 : 6 * 57, 0] += 20
    months.values[6 * 65 :, 0] += 100
    before = months.batch(range(65))
    checks.edit(sensors=with_cells("zero", S0="100"))
    checks.take(70, before, months.batch(range(65, 70), revision=1))
    assert checks.found == {0: 56}


@pytest.mark.parametrize("change", ["unit", "retirement", "late gauge", "two gauges"])
def test_a_backlog_raises_a_drift_from_before_any_change_of_its_sensor(checks, change):
    months = sound_months(0, SENSORS, 80)
    months.values[6 * 50 : 6 * 57, 0] += 20
    months.values[6 * 65 :, 0] -= 100
    revised = 53 if change == "late gauge" else 65
    batches = [months.batch(range(revised))]
    if change == "unit":
        checks.edit(toml={json.dumps("µε"): '"MPa"'})
    elif change == "retirement":
        months.values[:, 0] = np.nan
        checks.edit(**without("S0"))
    else:
        checks.edit(sensors=with_cells("zero", S0="-100"))
    batches.append(months.batch(range(revised, 72), revision=1))
    if change == "two gauges":
        months.values[6 * 72 :, 0] -= 100
        checks.edit(sensors=with_cells("zero", S0="-200"))
    checks.take(80, *batches, months.batch(range(72, 80), revision=checks.site.revision))
    assert checks.found == {0: 56}


def test_a_new_gauge_starts_afresh_and_no_other_revision_does(checks):
    months = sound_months(0, SENSORS, 90)
    months.values[6 * 60 :, [0, 2]] += 50
    checks.live(months, range(60))
    checks.edit(sensors=with_cells("zero", S0="50"), toml={"resolution = 0.1": "resolution = 0.05"})
    checks.live(months, range(60, 90))
    assert checks.found == {2: 66}


@pytest.mark.parametrize(
    "edit",
    [
        {"sensors": with_cells("zero", S0="0.5")},
        {"sensors": with_cells("zero", S0="-0.5")},
        {"sensors": with_cells("zero", S0="400")},
        {"sensors": with_cells("per_kelvin", S0="3")},
        {"toml": {json.dumps("µε"): '"microstrain"'}},
    ],
)
@pytest.mark.parametrize("day", [44, 50, 54])
def test_a_recalibration_keeps_the_past_before_during_and_after_a_step(checks, edit, day):
    months = sound_months(0, SENSORS, 60)
    months.values[6 * 50 :, 0] -= 15
    checks.live(months, range(day))
    checks.edit(**edit)
    checks.live(months, range(day, 60))
    assert checks.found == {0: 56}


@pytest.mark.parametrize(("zeros", "replaced"), [(["-30"], 60), (["-30"], 56), (["300", "-30"], 60)])
def test_a_new_gauge_is_judged_by_its_own_past_though_its_revision_is_late_or_mistyped(
    checks, zeros, replaced
):
    months = sound_months(0, SENSORS, 110)
    months.values[6 * replaced :, 0] -= 30
    months.values[6 * 100 :, 0] += 30
    checks.live(months, range(60))
    for zero in zeros:
        checks.edit(sensors=with_cells("zero", S0=zero))
    checks.live(months, range(60, 110))
    assert checks.found == {0: 106}


def test_a_sound_gauge_in_place_of_one_that_read_too_high_does_not_drift(checks):
    months = sound_months(0, SENSORS, 80)
    months.values[6 * 60 :, 0] -= 50
    checks.live(months, range(60))
    checks.edit(sensors=with_cells("zero", S0="-20"))
    checks.live(months, range(60, 80))
    assert checks.found == {}


def test_a_new_gauge_does_not_drift_though_it_is_fitted_days_after_its_revision(checks):
    months = sound_months(0, SENSORS, 80)
    months.values[6 * 63 :, 0] -= 30
    checks.live(months, range(60))
    checks.edit(sensors=with_cells("zero", S0="-30"))
    checks.live(months, range(60, 80))
    assert checks.found == {}


@pytest.mark.parametrize("step", [1, 90], ids=["live", "as a backlog"])
def test_the_past_of_a_gauge_that_is_fitted_weeks_after_its_revision_begins_as_it_is_fitted(checks, step):
    months = sound_months(0, SENSORS, 120)
    months.values[6 * 50 + 2 :, 0] -= 30
    months.values[6 * 100 :, 0] += 15
    checks.live(months, range(30))
    checks.edit(sensors=with_cells("zero", S0="-30"))
    for today in (*range(30 + step, 56, step), 120):
        checks.take(today, months.batch(range(today - step if today < 120 else 30, today), revision=1))
    assert checks.found == {0: 106}


@pytest.mark.parametrize("step", [12, -12])
def test_new_gauges_do_not_drift_though_the_old_ones_thermometers_were_dead(checks, step):
    months, own = sound_months(0, SENSORS, 80), range(0, 12, 2)
    months.celsius[6 * 30 : 6 * 65, own] = np.nan
    months.values[6 * 65 :, own] += step
    checks.take(65, months.batch(range(65)))
    checks.edit(sensors=with_cells("zero", **{f"S{each}": str(step) for each in own}))
    checks.take(80, months.batch(range(65, 80), revision=1))
    assert checks.found == {}


def test_damage_in_the_direction_of_a_recalibration_is_not_taken_for_a_late_gauge(checks):
    months = sound_months(0, SENSORS, 80)
    months.values[6 * 65 :, 0] += 30
    checks.live(months, range(60))
    checks.edit(sensors=with_cells("zero", S0="30"))
    checks.live(months, range(60, 80))
    assert checks.found == {0: 71}


def test_a_new_gauge_that_has_no_baseline_while_it_learns_does_not_drift(checks):
    months = sound_months(0, SENSORS, 90)
    months.values[6 * 60 :, 0] += 50
    months.values[6 * 70 :, 2] += 50
    checks.edit(sensors=with_cells("zero", S0="400", S2="400"))
    checks.live(months, range(60))
    checks.edit(sensors=with_cells("zero", S0="", S2=""))
    checks.live(months, range(60, 67))
    checks.edit(sensors=with_cells("zero", S0="450", S2="400"))
    checks.live(months, range(67, 90))
    assert checks.found == {2: 76}


@pytest.mark.parametrize(("drift", "grows", "rises"), [(25, 45, True), (4, 0, False)])
def test_a_doubling_goes_by_the_distance_that_paged_whatever_drift_has_become(checks, drift, grows, rises):
    months = sound_months(0, SENSORS, 80)
    months.values[6 * 50 :, 0] += 15
    months.values[6 * 65 :, 0] += grows
    checks.live(months, range(60))
    paged = StoredDrift(0, 0, FIRST_DAY + checks.found.pop(0), 15, 0, 8, None, 0)
    checks.resets.append(DriftEnd([(0, 1)], None, (paged.day + 1) * DAY_MS, [paged]))
    checks.edit(toml={"drift = 8": f"drift = {drift}"})
    checks.live(months, range(60, 80))
    assert (0 in checks.found) == rises


@pytest.mark.parametrize("seed", [0, 3], ids=["as it warms", "as it cools"])
@pytest.mark.parametrize("dies", [10, 40], ids=["early", "with a line of its own"])
def test_a_gauge_whose_thermometer_dies_goes_by_its_channels(checks, seed, dies):
    months = sound_months(seed, SENSORS, 150)
    months.celsius[6 * dies :, :8] = np.nan
    months.values[6 * 100 :, [0, 2]] += 15, -15
    checks.live(months, range(150))
    assert checks.found == {0: 106, 2: 106}


@pytest.mark.parametrize("seed", [0, 3])
def test_with_no_thermometer_left_a_gauge_goes_by_what_its_channel_feels(checks, seed):
    months = sound_months(seed, SENSORS, 150)
    months.celsius[6 * 40 :] = np.nan
    months.values[6 * 100 :, [0, 2]] += 15, -15
    checks.live(months, range(150))
    assert checks.found == {0: 106, 2: 106}


def test_with_no_thermometer_left_no_gauge_drifts_because_its_own_was_warmer_than_the_others(checks):
    months = sound_months(0, SENSORS, 70)
    months.celsius[:, :8] += 6
    months.celsius[6 * 50 :] = np.nan
    checks.take(70, months.batch(range(70)))
    assert checks.found == {}


def test_with_no_thermometer_left_a_whole_channel_drifts_if_no_season_explains_it(checks):
    months = sound_months(0, SENSORS, 80)
    months.values[:, ::2] = 400 + 3 * months.celsius[:, :1]
    months.celsius[6 * 40 :] = np.nan
    months.values[6 * 60 :, ::2] += 150
    checks.live(months, range(80))
    assert checks.found.items() >= dict.fromkeys(range(0, SENSORS - 2, 2), 66).items()


@pytest.mark.parametrize("step", [5, 130], ids=["live", "as a backlog"])
def test_no_gauge_drifts_because_its_channels_warmer_thermometers_die(checks, step):
    months = sound_months(0, SENSORS, 130)
    months.celsius[:, :16] += 15
    months.celsius[6 * 40 :, :16] = np.nan
    months.values[6 * 110 :, 0] += 15
    for today in range(step, 131, step):
        checks.take(today, months.batch(range(today - step, today)))
    assert checks.found == {0: 116}


def test_medians_that_come_again_unchanged_are_not_judged_by_a_later_setting(checks):
    months = sound_months(0, SENSORS, 70)
    months.values[6 * 40 : 6 * 50, 0] += 15
    checks.edit(toml={"drift = 8": "drift = 20"})
    checks.live(months, range(65))
    checks.edit(toml={"drift = 20": "drift = 8"})
    checks.live(months, range(65, 70))
    checks.take(70, months.batch(range(65), revision=1), months.batch(range(65, 70), revision=2))
    assert checks.found == {}


def test_a_gauge_that_is_replaced_under_an_active_alarm_is_judged_by_its_own_past(checks):
    months = sound_months(0, SENSORS, 110)
    months.values[6 * 40 :, 0] += 15
    months.values[6 * 55 :, 0] += 40
    months.values[6 * 100 :, 0] += 60
    checks.live(months, range(55))
    paged = StoredDrift(0, 0, FIRST_DAY + checks.found.pop(0), 15, 0, 8, None, 0)
    checks.resets.append(DriftEnd([(0, 1)], None, (paged.day + 1) * DAY_MS, [paged]))
    checks.edit(sensors=with_cells("zero", S0="40"))
    checks.live(months, range(55, 110))
    assert checks.found == {0: 106}


def test_a_gauge_that_gains_a_thermometer_is_judged_meanwhile(checks):
    months = sound_months(0, SENSORS, 80)
    months.celsius[6 * 40 :, -2] = 10
    months.values[6 * 60 :, -2] += 20
    checks.live(months, range(80))
    assert checks.found == {SENSORS - 2: 66}


@pytest.mark.parametrize(("blocks", "day"), [(3, 96), (6, 96), (18, 108)])
def test_a_gauge_that_reports_seldom_is_judged_on_each_day_on_which_it_does(checks, blocks, day):
    months = sound_months(0, SENSORS, 115)
    months.values[np.arange(6 * 115) % blocks != 0, 0] = np.nan
    months.values[6 * 90 :, 0] += 20
    checks.live(months, range(100))
    for today in range(101, 116):
        checks.take(today, months.batch(range(today - 1, today)))
    assert checks.found == {0: day}


def test_medians_that_are_ahead_of_the_rounds_are_judged_once_those_have_caught_up(checks):
    months = sound_months(0, SENSORS, 45)
    months.values[6 * 32 :, 0] += 20
    checks.take(10, months.batch(range(45)))
    checks.take(45)
    notes = len(checks.notes)
    checks.take(46)
    assert (checks.found, len(checks.notes)) == ({0: 38}, notes)


def test_a_side_whose_dates_are_over_a_year_behind_the_others_is_judged(checks):
    months = sound_months(0, SENSORS, 500)
    months.values[6 * 50 :, 0] += 20
    checks.take(500, months.batch(range(490, 500), range(12, SENSORS)))
    for first in range(0, 60, 20):
        checks.take(500, months.batch(range(first, first + 20), range(12)))
    assert checks.found == {0: 56}


def test_more_drifts_than_fit_in_a_check_all_rise_though_they_are_over(checks, monkeypatch):
    monkeypatch.setattr("oddspan.archive.drift.MOST_DRIFTS", 2)
    months = sound_months(0, SENSORS, 60)
    months.values[6 * 50 : 6 * 57, :10:2] += 20
    checks.live(months, range(55))
    checks.take(60, months.batch(range(55, 60)))
    for _ in range(2):
        checks.take(60)
    assert checks.found == dict.fromkeys(range(0, 10, 2), 56)


def test_a_check_whose_drifts_raise_nothing_is_not_made_for_ever(checks):
    months = sound_months(0, SENSORS, 90)
    months.values[6 * 50 :, 0] += 20
    checks.take(90, months.batch(range(90)))
    notes = len(checks.notes)
    for _ in range(5):
        checks.found = {}
        checks.take(90)
    assert len(checks.notes) == notes + 1


def test_a_line_is_fitted_again_after_late_medians_that_another_station_has_checked(checks):
    """Without them, its past is a spell in which it lay 20 higher."""
    months = sound_months(0, SENSORS, 130)
    months.values[6 * 70 : 6 * 90, 0] += 20
    checks.take(70, months.batch(range(70), range(1, SENSORS)))
    checks.take(105, months.batch(range(70, 90)), months.batch(range(90, 105), range(1, SENSORS)))
    checks.take(106, months.batch(range(105, 106)))
    own, checks.rule, checks.found = checks.rule, DriftRule(ArchiveStore()), {0: None}
    checks.take(106, months.batch(range(70), range(1)))
    checks.rule, checks.found = own, {}
    checks.take(112, months.batch(range(106, 112)))
    assert checks.found == {}


def test_a_check_that_was_given_up_is_made_again(checks):
    months = sound_months(0, SENSORS, 60)
    months.values[6 * 50 :, 0] += 20
    checks.live(months, range(60))
    lost = checks.notes[-1]
    empty = structs.replace(lost, body=b"", id=f"{LOST_NOTE}{lost.number}")
    checks.notes[-1], checks.rule, checks.found = (
        placeholder(empty, lost.digest),
        DriftRule(ArchiveStore()),
        {},
    )
    checks.take(60)
    assert (checks.found, [each.id for each in checks.notes].count(lost.id)) == ({0: 56}, 1)


def test_a_station_of_0_5_0_reads_a_partial_check_and_its_own_are_whole():
    fields = [("notes", int), ("today", int), ("first_day", int), ("drifts", list[StoredDrift])]
    released, own = defstruct("Check", fields, array_like=True, tag=60), (5, 2, 1, [])
    assert msgpack.decode(msgpack.encode(DriftCheck(*own, True)), type=released) == released(*own)
    assert msgpack.decode(msgpack.encode(released(*own)), type=DriftCheck) == DriftCheck(*own, False)


def test_a_median_from_the_far_future_or_past_puts_no_check_off(checks):
    months = sound_months(0, SENSORS, 70)
    months.values[6 * 60 :, 0] += 20
    checks.live(months, range(40))
    checks.take(41, MedianBatch([MedianRow(1, block, 5, 5, 0) for block in (0, FIRST_BLOCK + 150_000)]))
    checks.live(months, range(40, 70))
    assert checks.found == {0: 66}


def test_a_median_from_the_far_future_brings_no_later_check_before_its_days_medians(checks):
    months = sound_months(0, SENSORS, 70)
    months.values[6 * 60 :, 0] += 20
    checks.live(months, range(60))
    checks.take(60, MedianBatch([MedianRow(1, FIRST_BLOCK + 150_000, 5, 5, 0)]))
    checks.take(67)
    checks.take(67, months.batch(range(60, 66)))
    checks.take(67, months.batch(range(66, 67)))
    assert checks.found == {0: 66}


def test_turning_drift_on_judges_the_present_by_the_past_that_is_kept(checks):
    months = sound_months(0, SENSORS, 120)
    months.values[6 * 40 : 6 * 50, 0] += 20
    months.values[6 * 100 :, 2] += 20
    on = (checks.site.folder / "site.toml").read_text()
    off = on.replace("drift = 8", "k = 1").replace('drift = "2%"\ndrift_days = 4', "k = 1")
    checks.edit(toml={on: off})
    checks.live(months, range(110))
    assert checks.edit(toml={off: on}).changes[0] == "channel strain, drift: from none to 8"
    checks.live(months, range(110, 111))
    assert checks.found == {2: 109}


@pytest.mark.parametrize(
    ("settings", "cause"),
    [
        ({"drift": "10"}, "drift is '10'; it must be such as 10"),
        ({"drift": "0%"}, "drift is '0%'"),
        ({"drift": 0}, "drift is 0; it must be from"),
        ({"drift": 5, "drift_days": 0}, "drift_days is 0"),
        ({"k": 1, "drift_days": 3}, "needs drift"),
    ],
)
def test_a_wrong_setting_is_named(tmp_path, settings, cause):
    with pytest.raises(UserError, match=cause):
        creeping_site(tmp_path, 4, strain=settings)


def test_no_sound_gauge_drifts_a_year_after_the_last_thermometer_has_died(checks):
    months = sound_months(0, SENSORS, 540)
    months.celsius[6 * 40 :] = np.nan
    for today in range(30, 541, 30):
        checks.take(today, months.batch(range(today - 30, today)))
    assert not checks.found


def test_only_damage_drifts_in_the_years_without_thermometers_and_once_they_are_mended(checks):
    """Four gauges never had one of their own."""
    months = sound_months(1, SENSORS, 700)
    months.celsius[6 * 100 : 6 * 640] = months.celsius[:, 4:8] = np.nan
    months.values[6 * 600 :, [0, 4]] += 15, -15
    for today in range(100, 701, 100):
        checks.take(today, months.batch(range(today - 100, today)))
    assert checks.found == {0: 606, 4: 606}


@known_issue("its past has no temperatures, so its line is flat")
def test_a_gauge_that_is_fitted_after_the_last_thermometer_has_died_does_not_drift(checks):
    months = sound_months(0, SENSORS, 240)
    months.celsius[6 * 40 :] = months.celsius[:, :8] = months.values[: 6 * 60, :8] = np.nan
    for today in range(30, 241, 30):
        checks.take(today, months.batch(range(today - 30, today)))
    assert checks.found.keys() <= {*range(8)}
    with symptom():
        assert not checks.found
