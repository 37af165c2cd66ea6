"""No alarm clears because the rest of a channel has failed like its sensor."""

import numpy as np
import pytest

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
