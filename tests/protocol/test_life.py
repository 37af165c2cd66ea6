"""Projected lives, against made-up records whose truth is known, and against batteries that run out."""

import numpy as np
import pytest

from harness.patches import watched
from harness.scenes import played, unreached
from oddspan.protocol import health
from oddspan.protocol.health import Gauge
from oddspan.protocol.life import WHOLE_ROUNDS, Basis, ChargeRecord, cautious_uc, hopeful_uc, projected_uc
from oddspan.settings.schema import Bridge
from oddspan.sim.meter import Meters
from oddspan.site.bridge.write import write_generated
from oddspan.site.load import load_site

SHIFT, IDLE_UC, SHIFT_UC, REST_UC = 50, 100, 3100, 100
RINGS = np.array([1] * 6 + [2] * 40)
SENSORS = np.arange(len(RINGS))


def radio_uc(on_shift):
    return np.where(on_shift == SENSORS, SHIFT_UC, IDLE_UC).astype(float)


def projection(rounds, on_shift, shift_rounds=SHIFT, dead=(), rule=projected_uc):
    record, live = ChargeRecord(len(RINGS)), ~np.isin(SENSORS, dead)
    for number in range(rounds):
        record.add(radio_uc(on_shift(number)) * live, (radio_uc(on_shift(number)) + REST_UC) * live)
    return rule(record.loads(SENSORS, RINGS), Basis(rounds, shift_rounds)).max()


@pytest.mark.parametrize("rounds", [5, 40, 130, 300, 1000, 3000])
def test_six_neighbours_in_turn_each_bear_a_sixth_however_short_the_record(rounds):
    truth = REST_UC + IDLE_UC + (SHIFT_UC - IDLE_UC) / 6
    assert projection(rounds, lambda number: number // SHIFT % 6) == pytest.approx(truth, rel=0.1)


def test_dead_neighbours_relieve_nobody():
    assert projection(40, lambda _: 0, dead=[2, 3, 4, 5]) == pytest.approx(200 + 3000 / 2, rel=0.02)


@pytest.mark.parametrize("sensor", [0, 20])
def test_a_relay_that_three_shifts_have_not_relieved_bears_it_all(sensor):
    assert projection(3 * SHIFT, lambda _: sensor) == pytest.approx(SHIFT_UC + REST_UC)


def test_where_relays_never_change_or_the_record_is_whole_each_has_its_own_mean():
    assert projection(10, lambda _: 0, shift_rounds=0) == pytest.approx(SHIFT_UC + REST_UC)
    assert projection(WHOLE_ROUNDS, lambda number: number < 720 and 20) == pytest.approx(200 + 3000 * 3 / 4)


def test_hosts_that_share_a_ring_project_what_one_host_would():
    def worst(*shares):
        gauges = [Gauge(0, rows, rows[:0], RINGS[rows], SHIFT) for rows in shares]
        charges = [radio_uc(0)[rows] for rows in shares]
        reports = [each.report(0, 1, 10, uc, uc + REST_UC) for each, uc in zip(gauges, charges, strict=True)]
        return max(health.projected_uc([load for report in reports for load in report.worst], reports))

    assert worst(SENSORS[:1], SENSORS[1:30], SENSORS[30:]) == pytest.approx(worst(SENSORS))


def test_batteries_last_as_a_short_run_projects_and_coverage_outlasts_the_first_deaths(tmp_path):
    write_generated(tmp_path, Bridge(spans=1, sensors_per_span=200, seed=1))
    with (tmp_path / "site.toml").open("a") as settings:
        settings.write("[battery]\ncapacity_mah = 0.1\n")
    site = load_site(tmp_path)
    short = played(site, rounds=50).meters
    projected = site.battery.capacity_uc / projected_uc(short.loads, short.basis).max()
    with watched(Meters, "open_round", lambda meters, _: set(np.flatnonzero(meters.empty()))) as dead:
        decisions = played(site, rounds=round(1.5 * projected)).decisions
    first, tenth = (next(at for at, each in enumerate(dead) if len(each) >= count) for count in (1, 10))
    assert projected == pytest.approx(first, rel=0.25)
    lost = [len(unreached(decisions[number]) - dead[number]) for number in range(first, tenth + 1)]
    assert np.mean(lost) < 0.01 * site.sensors


def test_the_worst_of_a_ring_is_the_one_with_the_least_time_left():
    left_share = np.where(SENSORS == 4, 0.3, np.where(SENSORS == 30, 0.01, 1))
    report = Gauge(0, SENSORS, SENSORS[:0], RINGS, SHIFT).report(
        0, 1, 10, radio_uc(0), radio_uc(0) + REST_UC, left_share
    )
    assert [(each.sensor, each.left_share) for each in report.worst] == [(4, 0.3), (30, 0.01)]


def test_a_record_goes_on_from_its_dump_and_gives_a_new_sensor_the_usual_past():
    whole, later = ChargeRecord(len(RINGS)), ChargeRecord(len(RINGS))
    for number in range(100):
        if number == 70:
            later.load(whole.dump())
        for record in [whole, later][: 1 + (number >= 70)]:
            record.add(radio_uc(number // 20), radio_uc(number // 20) + REST_UC)
    assert np.array(later.loads(SENSORS, RINGS)) == pytest.approx(np.array(whole.loads(SENSORS, RINGS)))
    later.grow(len(RINGS) + 1)
    assert later.mean_uc()[-1] == IDLE_UC


def test_a_relay_that_was_relieved_after_two_shifts_is_not_taken_for_one_that_never_is():
    assert projection(3 * SHIFT, lambda number: 20 if number < 2 * SHIFT else 21) < SHIFT_UC / 4


@pytest.mark.parametrize("rounds", [SHIFT // 2, 3 * SHIFT, 8 * SHIFT, 30 * SHIFT])
def test_a_life_is_not_overstated_where_turns_are_uneven(rounds):
    def on_shift(number):
        return 20 if number // SHIFT % 4 == 0 else 21 + number // SHIFT % 20

    assert projection(WHOLE_ROUNDS, on_shift) < 1.1 * projection(rounds, on_shift, rule=cautious_uc)


def test_a_warning_grows_surer_with_its_record_and_rests_on_the_plain_mean_after_a_day():
    least_uc = [projection(rounds, lambda _: 20, rule=hopeful_uc) for rounds in (150, 1000, WHOLE_ROUNDS)]
    assert least_uc[0] < least_uc[1] < least_uc[2] == pytest.approx(SHIFT_UC + REST_UC)
    assert projection(10, lambda _: 20, shift_rounds=0, rule=hopeful_uc) == pytest.approx(least_uc[2])
