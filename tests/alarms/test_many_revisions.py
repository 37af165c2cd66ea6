"""Revisions count together: small ones add up, and one that is undone ends no alarm."""

from contextlib import closing

import numpy as np
import pytest
from msgspec import structs

from harness.known import known_issue
from harness.revised_sites import RevisedSite
from harness.sites import write_site
from harness.web.fake import Log, as_watched, decide, decide_exactly
from harness.web.helpers import small_site, with_sensor, without
from oddspan.alarms.index import AlarmIndex
from oddspan.alarms.notes import Act, encode_note
from oddspan.alarms.rules import Tracker
from tests.alarms.test_proof import (
    DECK,
    HANGERS,
    SLACK,
    Played,
    bridge,
    hidden_in_the_deck,
    new_zeros,
    retired_and_put_back,
)

OTHERS = {*range(HANGERS)} - {SLACK}


@pytest.mark.parametrize("seed", [17, 66, 438, 483, 493])
def test_no_sequence_of_revisions_loses_an_alarm_or_makes_one_up(tmp_path, seed):
    assert list(RevisedSite(tmp_path, seed).play()) == []


@pytest.mark.parametrize(("off", "alarms"), [(0, 1), (-150, 1), (150, 1), (-600, 2), (-4600, 2)])
def test_a_hanger_that_is_put_back_within_a_threshold_of_its_old_value_raises_no_alarm(tmp_path, off, alarms):
    rows = np.tile(np.repeat([6100.0, 1500.0], [HANGERS, DECK]), (60, 1))
    rows[12:40, SLACK] -= 600
    rows[40:, SLACK] += off
    assert retired_and_put_back(tmp_path, rows).rises == [(14, SLACK), (42, SLACK)][:alarms]


def all_heard(_):
    """A retired sensor is not missing."""
    return {"no_reading": []}


def rosters(rows, retired):
    """The edits by which those sensors, and no others, are retired from each of those rounds on."""
    whole, edits, readings = {}, {}, rows.copy()

    def only(table, rest):
        return lambda rows: rest(whole.setdefault(table, rows))

    for number, sensors in retired.items():
        edits[number] = {t: only(t, rest) for t, rest in without(*(f"S{s}" for s in sensors)).items()}
        rows[number:] = readings[number:]
        rows[number:, [*sensors]] = np.nan
    return edits


def test_the_deck_is_no_home_to_a_slack_hanger_that_is_put_back_before_its_twins(tmp_path):
    rows = hidden_in_the_deck(80)
    edits = rosters(rows, {30: range(HANGERS), 40: OTHERS, 60: ()})
    assert [*Played(tmp_path, rows, named=[SLACK], edits=edits, fields=all_heard).active] == [SLACK]


@pytest.mark.parametrize("later", [(), range(9, 16)], ids=["together", "one first"])
def test_many_that_are_retired_in_alarm_and_mended_are_put_back_without_one(tmp_path, later):
    rows = bridge(70, deck=0)
    rows[5:20, 8:16] -= 600 * np.arange(1, 9)
    edits = rosters(rows, {20: range(8, 16), 30: later, 50: ()})
    played = Played(tmp_path, rows, edits=edits, fields=all_heard)
    assert (len(played.cleared), [rise for rise in played.rises if rise[0] >= 20]) == (8, [])


@pytest.mark.parametrize(("zero", "then", "active"), [(800, 5250, [SLACK]), (150, 6000, [])])
def test_a_slight_zero_of_its_own_does_not_let_later_ones_bring_the_crowd_to_it(tmp_path, zero, then, active):
    rows, edits = bridge(70, deck=0), {20: new_zeros(5, range(HANGERS)), 40: new_zeros(zero, OTHERS)}
    rows[5:, SLACK], rows[45:, SLACK] = 5250, then
    assert [*Played(tmp_path, rows, edits=edits).active] == active


@pytest.mark.parametrize("apart", [1, 2])
def test_small_zeros_in_quick_succession_do_not_pass_for_temperature(tmp_path, apart):
    rows = bridge(70, deck=0)
    rows[10:, SLACK] -= 800
    edits = {33 + apart * n: new_zeros(100 * (n + 1), OTHERS) for n in range(8)}
    assert [*Played(tmp_path, rows, edits=edits).active] == [SLACK]


@pytest.mark.parametrize("then", ["slack", "mended", "reset"])
def test_a_hidden_alarm_outlasts_a_spell_without_a_threshold(tmp_path, then):
    rows = hidden_in_the_deck(80)
    rows[40:, SLACK] = 6056 if then == "mended" else 1550
    rows += np.interp(range(80), (30, 50), (0, 900))[:, None]
    edits = {30: {"toml": {"threshold = 200": "top = 3"}}, 50: {"toml": {"top = 3": "threshold = 200"}}}
    played = Played(tmp_path, rows, named=[SLACK], edits=edits, resets=[(35, SLACK)] * (then == "reset"))
    assert [*played.active] == [SLACK] * (then == "slack")
    assert played.rises[-1][0] < 30


@pytest.mark.parametrize("mended", [False, True])
@pytest.mark.parametrize("zero", [10, -2000, 4500, -4500])
def test_a_zero_that_is_undone_while_its_alarm_is_active_does_not_end_it(tmp_path, zero, mended):
    rows, edits = hidden_in_the_deck(70), {30: new_zeros(zero, [SLACK]), 35: new_zeros(0, [SLACK])}
    rows[50:, SLACK] = 6056 if mended else 1550
    assert [*Played(tmp_path, rows, named=[SLACK], edits=edits).active] == [SLACK][mended:]


@pytest.mark.parametrize("deck", [0, DECK])
def test_an_alarm_that_a_wrong_zero_raised_ends_when_that_is_undone(tmp_path, deck):
    edits = {10: new_zeros(2000, [SLACK]), 20: new_zeros(0, [SLACK])}
    played = Played(tmp_path, bridge(40, deck), edits=edits)
    assert (played.cleared[SLACK].cause, played.active) == ("zero", {})


@pytest.mark.parametrize("mended", [False, True])
@pytest.mark.parametrize("outage", [40, 41, 42])
def test_a_short_outage_as_it_is_put_back_decides_nothing(tmp_path, outage, mended):
    rows = hidden_in_the_deck(60)
    rows[40:, SLACK] = 6056 if mended else 1550
    edits = rosters(rows, {30: [SLACK], 40: ()})
    played = Played(tmp_path, rows, named=[SLACK], gone={outage: [(42, 50)]}, edits=edits)
    assert [*played.active] == [SLACK][mended:]


@pytest.mark.parametrize(("upgrade", "active"), [(35, [SLACK]), (70, [])])
def test_rounds_of_version_4_keep_their_rules_and_what_they_saw_counts_afterwards(tmp_path, upgrade, active):
    rows = bridge(70, deck=0)
    rows[5:, SLACK] = 4000
    edits = {15: new_zeros(2000, OTHERS)} | rosters(rows, {30: [SLACK], 40: ()})
    played = Played(tmp_path, rows, edits=edits, fields=lambda n: {"version": 4} if n < upgrade else {})
    assert [*played.active] == active


def changes_after_a_reset(folder, at, version=5):
    """A hanger with no known home is mended, is seen so in round 40, and is slack again from round 45."""
    rows = bridge(70)
    rows[:, SLACK], rows[10:, SLACK], rows[20:45, SLACK] = 5000, 1550, 6056
    links = [(sensor, rows.shape[1]) for sensor in range(rows.shape[1])]
    log = Log(site := write_site(folder, rows[:1], links, channels={"strain": {"k": 5, "threshold": 200}}))
    for number, row in enumerate(rows):
        decision = as_watched(site, decide_exactly(site, number, row), row, [SLACK])
        log.save(structs.replace(decision, version=version))
        if number == at:
            log.save_note(encode_note(Act(b"1", (f"outlier-{SLACK}-2",), "", "", seen_round=40, reset=True)))
    with closing(AlarmIndex(None, lambda: log.history)) as index:
        index.take(log.entries, log.notes)
        return [each.change for each in index.events(0, 99) if each.round >= 40]


def test_a_reset_declares_no_value_right_that_its_operator_has_not_seen(tmp_path):
    assert changes_after_a_reset(tmp_path / "now", 50) == []
    assert changes_after_a_reset(tmp_path / "saved", 50, version=4) == ["reset", "cleared"]


def test_damage_just_after_a_reset_is_raised_however_large_the_alarm_had_grown(tmp_path):
    assert changes_after_a_reset(tmp_path / "now", 42) == ["reset", "raised"]
    assert changes_after_a_reset(tmp_path / "saved", 42, version=4) == ["reset"]


def test_a_revision_in_an_outage_of_the_hangers_does_not_make_the_deck_their_home(tmp_path):
    rows = bridge(155, deck=100)[:, 20:]
    rows[:, SLACK], rows[20:, SLACK], rows[35:, [*range(SLACK), 9]] = 5000, 1550, np.nan
    played = Played(tmp_path, rows, named=[SLACK], edits={140: {"toml": {"= 200": "= 190"}}})
    assert [*played.active] == [SLACK]


@pytest.mark.parametrize("then", ["slack", "undone", "its own zero"])
def test_a_gauge_that_new_zeros_leave_behind_has_no_home_where_they_put_the_others(tmp_path, then):
    rows, edits = bridge(45, deck=0), {10: new_zeros(2000, OTHERS)}
    if then == "slack":
        rows[25:, SLACK] -= 2000
    else:
        edits[25] = new_zeros(0, OTHERS) if then == "undone" else new_zeros(2000, [SLACK])
    assert [*Played(tmp_path, rows, edits=edits).active] == [SLACK] * (then == "slack")


@known_issue("its new channel's only crowd is taken for its home")
def test_a_hanger_that_is_put_in_the_decks_channel_keeps_its_alarm_when_it_goes_slack(tmp_path):
    assert list(RevisedSite(tmp_path, 758).play()) == []


@pytest.mark.parametrize("status", ["refused", "complete"])
def test_a_round_under_an_older_revision_stops_no_alarm(tmp_path, status):
    rows, edits = bridge(16, deck=0), {2: new_zeros(1, [0]), 3: new_zeros(2, [0]), 15: new_zeros(5, [SLACK])}
    rows[5:, SLACK] = 4000
    played = Played(tmp_path, rows, edits=edits, gone={15: [(SLACK, SLACK + 1)]})
    first = played.site.lineage()[0]
    for number in range(16, 19):
        played.tracker.take(decide(first, number, [3, SLACK], status=status), first)
    assert {*played.active} == ({SLACK} if status == "refused" else {3, SLACK})


@pytest.mark.parametrize("status", ["refused", "complete"])
def test_nor_does_one_that_lacks_a_sensor_in_alarm(tmp_path, status):
    log, tracker = Log(first := small_site(tmp_path)), Tracker()
    log.edit(**with_sensor("new"))
    for number in range(3):
        tracker.take(structs.replace(decide(log.site, number, [first.sensors]), revision=1), log.site)
    for number in range(3, 20):
        tracker.take(decide(first, number, [3], status=status), first)
    alarmed = {alarm.sensor for alarm in tracker.active() if alarm.kind == "outlier"}
    assert alarmed == ({first.sensors} if status == "refused" else {3, first.sensors})


@pytest.mark.parametrize("mended", [False, True])
def test_a_few_new_gauges_in_a_large_crowd_leave_it_the_home_of_one_that_is_put_back(tmp_path, mended):
    rows, new = np.tile(bridge(65, deck=0), 4), range(20, 28)
    rows[10 : 30 if mended else 65, SLACK] -= 1000
    rows[30:, new] += 1000 * mended  # Or else their zeros bring them to it.
    edits = rosters(rows, {20: [SLACK], 45: ()})
    back, zeros = edits[45]["sensors"], new_zeros(1000, new)
    edits[30], edits[45]["sensors"] = zeros, lambda table: zeros["sensors"](back(table))
    assert [*Played(tmp_path, rows, edits=edits, fields=all_heard).active] == [SLACK][mended:]


@pytest.mark.parametrize("mended", [False, True])
def test_one_that_is_put_back_without_a_threshold_is_judged_once_there_is_one(tmp_path, mended):
    rows = hidden_in_the_deck(75)
    rows[40:, SLACK] = 6056 if mended else 1550
    edits = rosters(rows, {35: [SLACK], 40: ()}) | {55: {"toml": {"top = 3": "threshold = 200"}}}
    edits[40]["toml"] = {"threshold = 200": "top = 3"}
    assert [*Played(tmp_path, rows, named=[SLACK], edits=edits).active] == [SLACK][mended:]


@known_issue("only the zero of its first listing counts as the one to return to")
def test_a_zero_that_is_undone_ends_no_alarm_that_has_outlasted_an_earlier_one(tmp_path):
    edits = {number: new_zeros(zero, [SLACK]) for number, zero in {9: 5, 30: 500, 34: 5}.items()}
    assert [*Played(tmp_path, hidden_in_the_deck(55), named=[SLACK], edits=edits).active] == [SLACK]


@known_issue("nothing is kept of an alarm that a revision has ended")
@pytest.mark.parametrize("wrong", ["zero", "threshold"])
def test_a_hidden_alarm_that_a_mistaken_revision_has_ended_is_back_once_that_is_undone(tmp_path, wrong):
    edits = {
        "zero": {30: new_zeros(10, [SLACK]), 50: new_zeros(0, [SLACK])},
        "threshold": {30: {"toml": {"= 200": "= 4000"}}, 50: {"toml": {"= 4000": "= 200"}}},
    }
    assert [*Played(tmp_path, hidden_in_the_deck(70), named=[SLACK], edits=edits[wrong]).active] == [SLACK]


def test_a_few_new_zeros_that_stretch_a_large_crowd_to_it_clear_no_alarm(tmp_path):
    rows = np.tile(bridge(65, deck=0), 4)
    rows[5:, SLACK] -= 500
    edits = {15: new_zeros(5, [SLACK]), 30: new_zeros(210, range(20, 24)), 31: new_zeros(380, range(24, 30))}
    assert [*Played(tmp_path, rows, edits=edits).active] == [SLACK]


@pytest.mark.parametrize(("gap", "stands"), [(300, False), (1500, True)])
def test_crowds_that_only_a_far_too_low_threshold_told_apart_are_one_home(tmp_path, gap, stands):
    rows = bridge(50)
    rows[:, HANGERS:] += 4400 - gap
    rows[:25, SLACK], rows[25:, SLACK] = 11000, 5950 - gap
    played = Played(tmp_path, rows, edits={15: {"toml": {"= 200": "= 2000"}}})
    assert [*played.active] == [SLACK] * stands


@known_issue("a new crowd leaves no only crowd to stand in for its unknown home")
def test_a_mended_gauge_that_is_put_back_raises_no_alarm_though_others_have_failed(tmp_path):
    rows = bridge(75, deck=0)
    rows[:20, SLACK] -= 700
    rows[24:, 20:27] -= 700
    edits = rosters(rows, {15: [SLACK], 42: ()}) | {52: {"toml": {"top = 3": "threshold = 200"}}}
    edits[42]["toml"] = {"threshold = 200": "top = 3"}
    assert SLACK not in Played(tmp_path, rows, edits=edits, fields=all_heard).active
