"""The same readings give the same figures, however they are told."""

import pytest

from harness.known import known_issue, symptom
from harness.tellings.trial import Case, differences, shrunk
from harness.tellings.truth import TRAITS
from harness.tellings.ways import WAYS
from oddspan.feed import audit

MIXES = [
    (1, "damage overloads outages shuffled restart restore recalibrate follower small_bounds"),
    (2, "damage overloads swells lorries late live_mesh new_spool keep_newer rename topic"),
    (3, "damage overloads blackout from_before dying_mesh no_caches no_keep_newer add respell"),
    (4, "damage drift cold tilts backlog dated_mesh discard retire"),
    (5, "damage overloads outages late dead_mesh small_spool"),
    (4, "damage overloads outages leap small_bounds"),
    (2, "live_mesh follower"),
    (1010, "damage from_before"),
    (2006, "overloads outages dated_mesh"),
    (3029, "damage shuffled dead_mesh discard"),
    (3038, "overloads rename"),
    (3052, "outages blackout tilts live_mesh"),
]


def case(seed, features):
    return Case(seed, frozenset(features.split()))


@pytest.mark.parametrize(("seed", "features"), MIXES)
def test_a_mix_of_tellings_gives_the_true_figures(seed, features):
    found = differences(case(seed, features))
    assert not found, "\n".join(map(str, found))


@known_issue("an added gauge changes a channel's witnesses, which turns a sensor's `not back` into `back`")
def test_an_added_gauge_does_not_change_whether_another_sensor_is_back():
    found = differences(case(774133, "damage overloads swells drift add"))
    assert {each.figure for each in found} <= {"answers on what is back"}, "\n".join(map(str, found))
    with symptom():
        assert not found


def test_each_trait_and_way_is_played_here():
    assert {name for _, features in MIXES for name in features.split()} == {*TRAITS, *WAYS}


def test_a_feed_that_overlooks_a_restore_is_found_and_shrunk_to_that(monkeypatch):
    monkeypatch.setattr(audit, "begin", lambda *_: None)
    planted = case(6, "restart restore rename")
    least, found = shrunk(planted, differences(planted))
    assert str(least) == "--first 6 --seeds 1 --only restore"
    assert any(str(each).startswith("told with restore, the values at the end lack") for each in found)
