"""The checker's rule for a sensor that is retired in alarm and put back."""

import numpy as np
import pytest

from harness.promises.alarms import episodes
from harness.promises.truth import Truth
from harness.sites import edit_site, with_cells, write_site
from tests.promises.test_checker import Run, saved_round

ROUNDS, RETIRED, PUT_BACK = 130, 15, 20
OUTAGE = range(PUT_BACK, PUT_BACK + 5)
SLACK = {5: 4000, PUT_BACK: 1500}
TORN = {3: 1500, 9: 500, RETIRED: 1500}
MENDED = {5: 4000, PUT_BACK: 6000}
MENDED_LATER = {11: 4000, PUT_BACK: 6000}


def bridge(moves):
    """Twenty hangers and twenty deck gauges. From each of those rounds on, hanger S0 has that value."""
    rows = np.tile(np.repeat([6000.0, 1500.0], 20), (ROUNDS, 1))
    for number, value in moves.items():
        rows[number:, 0] = value
    return rows


def site_of(folder, rows):
    channels = {"strain": {"unit": "a", "k": 2, "threshold": 200}}
    return write_site(folder / "site", rows, [(0, 40)], channels=channels).folder


def rises(truth, told, first=5, later=ROUNDS, unreached=(), during=OUTAGE, more=()):
    """When the checker has S0 alarm again, if the stations say `told`. Revision 3 comes in round `later`."""
    truth.under[1].in_use[0], run = False, Run()
    listed = {"sensor": "S0", "value": truth.steps[first, 0], "distance": 1000, "certain": True}
    run.rounds = [
        saved_round(n, unreached * (n in during))
        | {"revision": (n >= RETIRED) + (n >= PUT_BACK) + (n >= later), "no_reading": []}
        | {
            "channels": {
                name: {"too_few": False, "threshold": [listed] * (first <= n < RETIRED), "top": []}
                for name in truth.under[(n >= RETIRED) + (n >= PUT_BACK)].channels
            }
        }
        for n in range(ROUNDS)
    ]
    run.followed = run.served_s = range(ROUNDS)
    events = [{"change": "raised", "alarm": f"outlier-0-{n}", "round": n} for n in (first + 2, told) if n]
    run.add("events", ROUNDS, events=[*events, *more])
    found, _ = episodes(run.history(), truth)
    return [each.raised for alarm, each in found.items() if alarm.startswith("outlier")][1:]


def plain(folder, rows):
    return Truth(site := site_of(folder, rows), revised=[site] * 3)


@pytest.mark.parametrize(
    ("moves", "told", "implied"),
    [
        pytest.param(SLACK, 22, [22], id="slack"),
        pytest.param(SLACK, None, [83], id="slack, and its alarm is lost"),
        pytest.param({5: 4000, 20: 6000}, None, [], id="mended"),
        pytest.param({5: 4000, 20: 6150}, 22, [], id="mended to within 0.75 d"),
        pytest.param({5: 4000, 20: 6000, 50: 1500}, 52, [], id="it leaps unlisted after 30 rounds at home"),
        pytest.param({5: 4000, 20: 6000, 50: 1500}, None, [], id="and nothing is owed for that"),
        pytest.param({5: 4000, 20: 6000, 25: 1500}, 27, [27], id="it leaps after 5 rounds at home"),
        pytest.param({5: 4000, 20: 6000, 25: 1500}, 25, [88], id="and its alarm does not wait"),
        pytest.param({5: 4000, 20: 6000, 25: 1500}, None, [88], id="and its alarm is lost"),
        pytest.param(
            {5: 4000, 20: 6000} | {n: 1500 if n % 6 == 0 else 6000 for n in range(24, 97)},
            98,
            [98],
            id="it never stays at home, and alarms after 78 rounds",
        ),
    ],
)
def test_its_alarm_is_granted_while_it_may_be_away_and_demanded_if_it_is(tmp_path, moves, told, implied):
    assert rises(plain(tmp_path, bridge(moves)), told) == implied


@pytest.mark.parametrize(("told", "implied"), [(22, [22]), (90, [])])
def test_with_two_homes_it_is_back_at_neither(tmp_path, told, implied):
    assert rises(plain(tmp_path, bridge(TORN)), told, first=9) == implied


def test_a_mended_one_may_alarm_while_its_crowd_is_missing(tmp_path):
    truth = plain(tmp_path, bridge({5: 4000, 20: 6000}))
    assert rises(truth, 22, unreached=[f"S{sensor}" for sensor in range(3, 20)]) == [22]


@pytest.mark.parametrize(
    ("sensors", "rounds", "implied"),
    [
        pytest.param(1, slice(3, 4), [], id="for one round"),
        pytest.param(1, slice(3, 6), [], id="for three"),
        pytest.param(1, slice(3, 7), [22], id="for four"),
        pytest.param(1, slice(0, 1), [22], id="in its first, which is its anchor"),
        pytest.param(20, slice(3, 9), [], id="with its crowd"),
        pytest.param(40, slice(0, 9), [], id="with its channel"),
    ],
)
def test_only_a_lasting_move_of_its_own_gives_it_a_second_home(tmp_path, sensors, rounds, implied):
    rows = bridge(MENDED_LATER)
    rows[rounds, :sensors] -= 4500 if sensors == 1 else 600
    assert rises(plain(tmp_path, rows), 22, first=11) == implied


@pytest.mark.parametrize(("width", "implied"), [(450, []), (900, [22])])
def test_a_narrow_only_crowd_holds_no_second_home(tmp_path, width, implied):
    rows = bridge({0: 6000 + width, 6: 6000} | MENDED_LATER)
    rows[:, 1:] = np.linspace(6000, 6000 + width, 39)
    assert rises(plain(tmp_path, rows), 22, first=11) == implied


@pytest.mark.parametrize(
    ("during", "told", "implied"),
    [
        pytest.param(OUTAGE, 22, [22], id="since it was put back"),
        pytest.param(range(ROUNDS), 22, [], id="from the start"),
        pytest.param((20, 25, 30), 30, [], id="in three rounds apart"),
    ],
)
def test_missing_sensors_excuse_an_alarm_only_in_an_outage_of_its_delay(tmp_path, during, told, implied):
    deck = [f"S{sensor}" for sensor in range(30, 36)]
    assert rises(plain(tmp_path, bridge(MENDED)), told, unreached=deck, during=during) == implied


def test_a_round_at_home_takes_back_half_of_one_away(tmp_path):
    rows = bridge(MENDED)
    rows[[22, 27, 32], 0] = 1500
    assert rises(plain(tmp_path, rows), 32) == []


@pytest.mark.parametrize(
    ("sensors", "zero", "implied"),
    [(range(30, 33), 1, []), (range(1, 40), 20, []), (range(1, 40), 180, [22]), (range(30, 33), 900, [22])],
)
def test_new_zeros_of_others_excuse_an_alarm_only_if_they_move_a_crowd(tmp_path, sensors, zero, implied):
    site = site_of(tmp_path, bridge(MENDED))
    zeros = with_cells("zero", **{f"S{sensor}": str(zero) for sensor in sensors})
    back = edit_site(site, tmp_path / "back", sensors=zeros)
    assert rises(Truth(site, revised=[site, back]), 22) == implied


@pytest.mark.parametrize("renamed", [RETIRED, PUT_BACK])
@pytest.mark.parametrize(("moves", "told", "implied"), [(MENDED, 22, []), (SLACK, None, [83])])
def test_a_renamed_channel_is_the_same_channel(tmp_path, renamed, moves, told, implied):
    site = site_of(tmp_path, bridge(moves))
    cells = with_cells("channel", **{f"S{sensor}": "force" for sensor in range(40)})
    back = edit_site(site, tmp_path / "back", toml={"strain": "force"}, sensors=cells)
    assert rises(Truth(site, revised=[back if renamed == RETIRED else site, back]), told) == implied


@pytest.mark.parametrize(
    ("declared", "value", "implied"), [(6000, 6000, []), (1500, 1500, []), (1500, 6000, [22])]
)
def test_a_value_that_was_reset_is_its_only_home(tmp_path, declared, value, implied):
    reset = {"change": "reset", "alarm": "outlier-0-3", "round": RETIRED - 2}
    truth = plain(tmp_path, bridge({1: 4000, 4: declared, PUT_BACK: value}))
    assert rises(truth, 22, first=1, more=[reset]) == implied


def test_no_alarm_is_owed_for_a_value_that_an_operator_called_right(tmp_path):
    reset = {"change": "reset", "alarm": "outlier-0-7", "round": RETIRED - 2}
    assert rises(plain(tmp_path, bridge(SLACK)), None, more=[reset]) == []


@pytest.mark.parametrize(
    ("told", "later", "implied"), [(92, 90, [92]), (None, 40, [103]), (None, ROUNDS, [])]
)
def test_its_alarm_waits_for_as_long_as_no_value_is_fetched(tmp_path, told, later, implied):
    truth = plain(tmp_path, bridge(SLACK))
    truth.under[2].alarms["watched_sensors"] = 0
    assert rises(truth, told, later=later) == implied


@pytest.mark.parametrize(
    ("value", "zero", "told", "implied"),
    [
        pytest.param(1500, 1000, 22, [22], id="slack"),
        pytest.param(1500, 1000, None, [83], id="slack, and its alarm is lost"),
        pytest.param(6000, 1000, 22, [], id="mended"),
        pytest.param(1500, 100, 22, [], id="the old number is a new zero"),
    ],
)
@pytest.mark.parametrize("converted", [RETIRED, PUT_BACK])
def test_a_converted_zero_is_the_same_zero(tmp_path, converted, value, zero, told, implied):
    def zeros(each, **cells):
        return with_cells("zero", **{f"S{sensor}": str(each) for sensor in range(40)} | cells)

    rows = bridge({5: 4000, PUT_BACK: value}) + 100
    rows[converted:] *= 10
    site = site_of(tmp_path, rows)
    edit_site(site, site, sensors=zeros(100))
    toml = {'"a"': '"a / 10"', "resolution = 1": "resolution = 10", "threshold = 200": "threshold = 2000"}
    out = edit_site(site, tmp_path / "out", toml=toml, sensors=zeros(1000)) if converted == RETIRED else site
    back = edit_site(site, tmp_path / "back", toml=toml, sensors=zeros(1000, S0=str(zero)))
    assert rises(Truth(site, revised=[out, back]), told) == implied
