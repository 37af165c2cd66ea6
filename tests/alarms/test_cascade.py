"""No alarm clears because the rest of a channel has failed like its sensor."""

import numpy as np
import pytest

from harness.known import known_issue
from tests.alarms.test_proof import DECK, FIVE, HANGERS, SLACK, Played, bridge

REST = [each for each in range(HANGERS) if each not in FIVE]


def cascade(first=5, apart=0, deck=0):
    rows = bridge(90, deck)
    rows[first:, FIVE] -= 2000
    rows[25:, REST[:12]] -= 2000
    rows[25 + apart :, REST[12:]] -= 2000
    return rows


@pytest.mark.parametrize("deck", [0, DECK])
@pytest.mark.parametrize("apart", [0, 15])
@pytest.mark.parametrize("first", [0, 5])
def test_the_alarms_stand_also_after_a_load_on_all(tmp_path, first, apart, deck):
    rows = cascade(first, apart, deck)
    rows[60:63] += 600
    played = Played(tmp_path, rows, named=FIVE)
    assert {*FIVE} <= played.active.keys() - played.cleared.keys()


@pytest.mark.parametrize("rest", [50, 60], ids=["after the rest", "with the rest"])
def test_they_clear_once_their_hangers_are_mended(tmp_path, rest):
    rows = cascade()
    rows[rest:, REST] += 2000
    rows[60:, FIVE] += 2000
    assert Played(tmp_path, rows).active == {}


def test_a_gauge_that_a_load_has_passed_by_clears_when_the_others_are_back(tmp_path):
    rows = bridge(45, deck=0)
    rows[10:25, np.arange(HANGERS) != SLACK] += 2000
    played = Played(tmp_path, rows)
    assert (played.rises, played.active) == ([(12, SLACK)], {})


def test_rounds_of_version_4_keep_their_events(tmp_path):
    assert Played(tmp_path, cascade(), fields=lambda _: {"version": 4}).active == {}


DESERTED = known_issue("one that was first listed where its crowd had lain awaits that crowd for good")


@pytest.mark.parametrize(
    ("share", "snaps"), [(250, False), (250, True), pytest.param(0, True, marks=DESERTED)]
)
def test_so_does_one_that_felt_little_of_the_load_unless_it_snapped_under_it(tmp_path, share, snaps):
    rows, others = bridge(60, deck=0), np.arange(HANGERS) != SLACK
    rows[10:25] += np.where(others, 1500, share)
    if snaps:
        rows[25:, SLACK] -= 1500 - share
        rows[35:, others] -= 1500 - share
    assert [*Played(tmp_path, rows).active] == [SLACK] * snaps


@known_issue("any leap of its own ends the doubt, also one that all share")
@pytest.mark.parametrize("load", [[500, 250], [500] * 15], ids=["a lorry", "a jam"])
def test_no_load_clears_them_however_it_leaves(tmp_path, load):
    rows = cascade()
    rows[45 : 45 + len(load)] += np.array(load)[:, None]
    assert Played(tmp_path, rows, named=FIVE).cleared == {}


@known_issue("the load's end reads like the whole crowd's failure")
@pytest.mark.parametrize("load", ["from the start", "reaches it first"])
def test_a_sound_gauge_clears_after_any_load(tmp_path, load):
    rows, others = bridge(55, deck=0), np.arange(HANGERS) != SLACK
    if load == "from the start":
        rows[:15, others] += 1500
    else:
        rows[10:14, SLACK] += 1200
        rows[14:] += np.interp(range(14, 55), (20, 30), (1200, 0))[:, None]
    assert Played(tmp_path, rows).active == {}


@known_issue("all that home has moved while it was unheard counts as one leap")
def test_a_gauge_that_is_mended_unheard_clears_though_all_have_cooled_by_as_much(tmp_path):
    rows = bridge(105, deck=0) - np.interp(range(105), (25, 85), (0, 900))[:, None]
    rows[10:25, SLACK] -= 1000
    rows[25:85, SLACK] = np.nan
    assert Played(tmp_path, rows).active == {}


ALWAYS_LOADED = known_issue("a load that outlasts the memory of its channel passes for the crowd's own place")


@pytest.mark.parametrize("start", [9, 3, pytest.param(0, marks=ALWAYS_LOADED)])
def test_a_hanger_that_stays_where_a_load_put_it_awaits_no_crowd(tmp_path, start):
    rows = bridge(55, deck=0)
    rows[start:10] -= 2000
    rows[10:, SLACK] = np.interp(range(10, 55), (10, 18), (3750, 4050))
    rows[30:, np.arange(HANGERS) != SLACK] -= 2000
    assert [*Played(tmp_path, rows).active] == [SLACK]


@pytest.mark.parametrize("earlier", ["a lorry", "warming"])
def test_one_that_felt_little_of_a_load_clears_though_its_crowd_had_moved_before(tmp_path, earlier):
    rows = bridge(90, deck=0)
    if earlier == "a lorry":
        rows[20] += 900
    else:
        rows += np.interp(range(90), (0, 30), (-400, 0))[:, None]
    rows[40:55] += np.where(np.arange(HANGERS) != SLACK, 1500, 250)
    played = Played(tmp_path, rows)
    assert ([*played.cleared], played.active) == ([SLACK], {})
