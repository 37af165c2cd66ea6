"""Only a reset ends an outlier's alarm, whatever makes its sensor look ordinary."""

import itertools
import sys
from copy import copy

import numpy as np
import pytest
from msgspec import structs

import oddspan
from harness.damaged_sites import DamagedSite, HarshSite, NearSite, StraySite, UnseenSite, WideSite
from harness.hangers import DECK, HANGERS, SLACK, Played, acknowledge_all, bridge, during, new_zeros
from harness.known import cases, known_issue, symptom
from harness.revised_sites import RevisedSite
from harness.sites import with_cells, write_site
from harness.web.fake import Log, decide, decide_exactly
from harness.web.helpers import small_site, with_sensor
from oddspan.alarms.events import Shelf, StoredAction
from oddspan.alarms.notes import Act
from oddspan.alarms.panel import Panel
from oddspan.alarms.rules import Tracker
from oddspan.alarms.runs import Runs
from oddspan.alarms.watched import wanted
from oddspan.log.values import Value
from oddspan.site.load import load_site
from oddspan.site.nearest import nearest

FIVE = [2, 5, 11, 14, 17]
OTHERS = [sensor for sensor in range(HANGERS) if sensor != SLACK]
RENAMED = {
    "toml": {'"strain"': '"force"'},
    "sensors": lambda rows: [row | {"channel": "force"} for row in rows],
}
SEEDS = {
    DamagedSite: [*range(30), 1122, 2010, 2376, 2847, 3670, 6830, 7830],
    HarshSite: [
        *range(8),
        *(12, 35, 38, 50, 52, 60, 92, 96, 122, 139, 156, 187, 306, 368, 369, 5261, 6005, 6187, 6292),
        *(6517, 6530, 6559, 7626, 7658, 8088, 8570, 8573, 8602, 20071),
    ],
    UnseenSite: [*range(16), 57, 73, 99, 141, 20049, 20282, 20406, 40086],
    WideSite: [*range(36), 63, 145, 172, 230, 260, 288, 50005, 50045, 50147],
    NearSite: [*range(12), 53, 110, 159, 306],
    StraySite: range(20),
    RevisedSite: [*range(8), 17, 66, 438, 483, 493, 758],
}


@pytest.mark.parametrize(("kind", "seed"), [(kind, seed) for kind in SEEDS for seed in SEEDS[kind]])
def test_no_damage_is_cleared_and_every_sound_gauge_can_be_reset(tmp_path, kind, seed):
    assert list(kind(tmp_path, seed).play()) == []


def slack(rounds=70):
    rows = bridge(rounds)
    rows[5:, SLACK] = 4000
    return rows


@pytest.mark.parametrize(
    ("sensors", "value"),
    [([SLACK], 6050), ([SLACK], 1550), (FIVE, 4000), (OTHERS, 4000), (range(HANGERS, HANGERS + DECK), 4000)],
    ids=["mended", "into the deck", "five join it", "all fail alike", "a load brings the deck to it"],
)
def test_an_alarm_that_is_no_longer_listed_stays_and_shows_its_values(tmp_path, sensors, value):
    rows = slack()
    rows[20:, sensors] = value
    rows[50:53] += 600
    played = Played(tmp_path, rows, pins=[SLACK])
    assert [(each.round, each.change) for each in played.events] == [(7, "raised"), (29, "hidden")]
    alarm = played.active[SLACK]
    assert (alarm.state, alarm.resettable, alarm.origin.reading.value) == ("new", True, 4000)
    assert (alarm.before[:2], alarm.latest[:2]) == ((rows[4, SLACK], 4), (rows[-1, SLACK], 69))


@pytest.mark.parametrize(
    ("mistake", "undoing"),
    [
        (new_zeros(-2050, [SLACK]), new_zeros(0, [SLACK])),
        (new_zeros(2050, OTHERS), new_zeros(0, OTHERS)),
        ({"toml": {"= 200": "= 9000"}}, {"toml": {"= 9000": "= 200"}}),
        ({"toml": {"threshold = 200": "top = 1"}}, {"toml": {"top = 1": "threshold = 200"}}),
    ],
    ids=["its zero", "the others' zeros", "a high threshold", "no threshold"],
)
def test_an_alarm_outlasts_a_mistaken_revision_and_cannot_be_reset_once_that_is_undone(
    tmp_path, mistake, undoing
):
    played = Played(tmp_path, slack(), edits={15: mistake, 50: undoing})
    assert [each.change for each in played.events] == ["raised", "hidden"]
    assert played.resettable == {SLACK: False}


@pytest.mark.parametrize("edit", [new_zeros(5, [40]), {"toml": {"k = 5": "k = 4"}}, RENAMED])
def test_a_revision_does_not_make_the_alarm_of_an_unreached_sensor_resettable(tmp_path, edit):
    played = Played(tmp_path, slack(), gone=during(12, 70, (SLACK, SLACK + 1)), edits={14: edit})
    assert played.resettable == {SLACK: False}


def test_sound_gauges_that_an_outage_lists_can_be_reset_once_it_is_over(tmp_path):
    played = Played(tmp_path, bridge(40), gone=during(5, 20, (2, HANGERS)), resets=[(29, 0), (29, 1)])
    assert (played.changes("raised"), played.active) == ([(7, 0), (7, 1)], {})


def test_a_gauge_that_flickers_at_the_threshold_stays_one_alarm_and_is_announced_once(tmp_path):
    rows = bridge(200)
    for start in range(5, 200, 20):
        rows[start : start + 5, SLACK] = 6300
    played = Played(tmp_path, rows)
    assert [(each.round, each.change) for each in played.events] == [(7, "raised"), (19, "hidden")]
    assert played.resettable == {SLACK: True}


def test_damage_just_after_a_reset_raises_a_new_alarm_however_small_it_is(tmp_path):
    rows = slack()
    rows[15:, SLACK], rows[31:, SLACK] = 6050, 5700
    played = Played(tmp_path, rows, resets=[(30, SLACK)])
    assert played.changes("raised") == [(7, SLACK), (33, SLACK)]
    assert played.active[SLACK].before.value == 6050


@pytest.mark.parametrize("seen", [10, 35], ids=["while listed", "once resettable"])
@pytest.mark.parametrize("again", [4000, 5200, 5700], ids=["as much", "by 4 d", "by under 2 d"])
def test_an_acknowledged_alarm_that_was_not_reset_rises_when_its_sensor_fails_again(tmp_path, seen, again):
    rows = bridge(80)
    rows[5:15, SLACK], rows[40:60, SLACK] = 4000, again
    played = Played(tmp_path, rows, seen=[seen, 45], pins=[SLACK])
    changes = [(each.round, each.change) for each in played.events]
    assert changes == [(7, "raised"), (24, "hidden"), (42, "raised"), (69, "hidden")]
    alarm, rise = played.events[2].alarm, played.events[2].rise
    assert (alarm.id, alarm.state, rise.escalated, rise.reading.value) == ("outlier-8-7", "new", True, again)


@pytest.mark.parametrize(
    ("rounds", "again", "seen"),
    [
        (slice(40, 80), 4000, 50),
        (slice(40, 42), 4000, 10),
        (slice(24, 80), 4000, 10),
    ],
    ids=["unacknowledged", "a spike", "never resettable"],
)
def test_a_new_listing_that_is_no_relapse_raises_nothing(tmp_path, rounds, again, seen):
    rows = bridge(80)
    rows[5:15, SLACK], rows[rounds, SLACK] = 4000, again
    assert Played(tmp_path, rows, seen=[seen], pins=[SLACK]).changes("raised") == [(7, SLACK)]


def test_a_slight_relapse_rises_and_then_grows_from_its_own_size(tmp_path):
    rows = bridge(100)
    rows[5:15, SLACK], rows[40:, SLACK], rows[70:, SLACK], rows[90:, SLACK] = 20_000, 6400, 7400, 9200
    rises = Played(tmp_path, rows, seen=[10], pins=[SLACK]).changes("raised")
    assert rises == [(7, SLACK), (42, SLACK), (72, SLACK), (92, SLACK)]


def test_an_alarm_that_is_raised_again_is_announced_again(tmp_path):
    rows = bridge(70)
    rows[5:10, SLACK], rows[30:40, SLACK] = 5700, 9000
    changes = [(each.round, each.change) for each in Played(tmp_path, rows).events]
    assert changes == [(7, "raised"), (19, "hidden"), (32, "raised"), (49, "hidden")]


@pytest.mark.parametrize("more", [{"watched_sensors": 0}, {"watched_sensors": 2, "pins": [0, 1]}], ids=str)
def test_an_alarm_that_cannot_be_watched_can_be_reset_and_shows_how_old_its_value_is(tmp_path, more):
    rows = bridge(40)
    rows[5:15, SLACK] = 5000
    alarm = Played(tmp_path, rows, **more).active[SLACK]
    assert (alarm.resettable, alarm.latest[:2]) == (True, (5000, 14))


def test_in_a_flood_every_alarm_gets_a_fresh_value_though_pins_have_neighbours(tmp_path):
    rows = bridge(40)
    rows[5:15] = 500 * np.arange(HANGERS + DECK)
    active = Played(tmp_path, rows, pins=[22, 27], watched_sensors=8).active
    assert {sensor: alarm.latest.value for sensor, alarm in active.items()} == dict(enumerate(rows[-1]))


def test_a_flood_that_awaits_its_reset_leaves_the_neighbours_of_real_damage_watched(tmp_path):
    site, tracker = small_site(tmp_path, 600), Tracker()
    for number in range(13):
        flood = dict.fromkeys(range(400) if number < 3 else (), (0, 50))
        tracker.take(decide(site, number, flood | {500: (0, 5000)}), site)
    assert {*nearest(site, 500)} <= wanted(site, tracker, ()).pressing


def test_on_a_running_cluster_a_slack_hanger_and_a_mended_one_both_await_a_reset_with_their_values(tmp_path):
    rows, sensors = bridge(40), HANGERS + DECK
    rows[5:, SLACK], rows[15:, SLACK], rows[5:15, 15] = 4000, 1550, 7000
    links, channels = [(s, sensors) for s in range(sensors)], {"strain": {"k": 5, "threshold": 200}}
    site = write_site(tmp_path / "site", rows, links, channels=channels)
    events = list(oddspan.run(site.folder, tmp_path / "out", hosts=1).events())
    assert [(each.change, each.reading.sensor, each.value) for each in events] == [
        ("raised", "S8", 4000),
        ("raised", "S15", 7000),
        ("hidden", "S8", 1550),
        ("hidden", "S15", rows[-1, 15]),
    ]


@pytest.mark.parametrize("threshold", ["0.2", "0.25"])
def test_a_new_unit_is_no_growth_and_keeps_no_alarm_from_a_reset(tmp_path, threshold):
    rows, toml = bridge(60, deck=0), {'"a"': '"b"', "n = 1": "n = 0.001", "= 200": f"= {threshold}"}
    rows[5:40, SLACK] = 5000
    played = Played(tmp_path, rows, edits={20: {"toml": toml}})
    assert (played.changes("raised"), played.resettable) == ([(7, SLACK)], {SLACK: True})


def test_the_flood_of_a_far_too_low_threshold_can_be_reset_once_that_is_put_right(tmp_path):
    rows = bridge(80) + np.random.default_rng(0).integers(-40, 40, (80, HANGERS + DECK))
    edits = {5: {"toml": {"threshold = 200": "threshold = 6"}}, 40: {"toml": {"= 6": "= 200"}}}
    played = Played(tmp_path, rows, edits=edits)
    assert len(played.active) > 40
    assert all(played.resettable.values())
    assert [rise for rise in played.changes("raised") if rise[0] >= 40] == []


def test_the_work_of_a_flood_grows_with_its_outliers_and_not_with_their_square(tmp_path):
    def calls(sensors):
        site, count = small_site(tmp_path / str(sensors), sensors), itertools.count()
        panel, decisions = Panel(), [decide(site, number, range(sensors)) for number in range(4)]
        sys.setprofile(lambda *_: next(count))
        try:
            events = [event for each in decisions for event in panel.take_round(each, site)]
        finally:
            sys.setprofile(None)
        assert len(events) == sensors
        return next(count)

    assert calls(800) < 5 * calls(200)


@pytest.mark.parametrize("status", ["refused", "complete"])
def test_a_round_under_an_older_revision_stops_no_alarm(tmp_path, status):
    edits = {2: new_zeros(1, [0]), 3: new_zeros(2, [0]), 15: new_zeros(5, [SLACK])}
    played = Played(tmp_path, slack(16), edits=edits, gone={15: [(SLACK, SLACK + 1)]})
    first = played.site.lineage()[0]
    for number in range(16, 19):
        played.panel.take_round(decide(first, number, [3, SLACK], status=status), first)
    assert {*played.active} == ({SLACK} if status == "refused" else {3, SLACK})


@pytest.mark.parametrize("status", ["refused", "complete"])
def test_a_round_under_an_older_revision_that_lacks_a_sensor_leaves_its_alarm_alone(tmp_path, status):
    log, tracker = Log(first := small_site(tmp_path)), Tracker()
    log.edit(**with_sensor("new"))
    for number in range(3):
        tracker.take(structs.replace(decide(log.site, number, [first.sensors]), revision=1), log.site)
    for number in range(3, 20):
        tracker.take(decide(first, number, [3], status=status), first)
    alarmed = {alarm.sensor for alarm in tracker.active() if alarm.kind == "outlier"}
    assert alarmed == ({first.sensors} if status == "refused" else {3, first.sensors})
    assert tracker.resettable() == []


def mass_revision(rows):
    """Every sensor gets a new zero in round 10. Three have their letters at once, and the rest take turns."""
    sensors = rows.shape[1]
    zeros = with_cells("zero", **{f"S{sensor}": "5" for sensor in range(sensors)})
    gone = {10 + turn: [(3, sensors - 2 * turn)] for turn in range(6)}
    return {"edits": {10: {"sensors": zeros}}, "gone": gone}


def test_the_few_that_have_their_letters_raise_no_alarm_for_looking_sparse(tmp_path):
    rows = bridge(30)
    assert Played(tmp_path / "letters", rows, **mass_revision(rows)).changes("raised") == []
    assert len(Played(tmp_path / "outage", rows, gone=mass_revision(rows)["gone"]).changes("raised")) >= 3


def test_damage_during_a_large_revision_alarms_once_the_letters_are_through_or_have_stopped(tmp_path):
    rows = bridge(30)
    rows[10:, 0] = 9000
    assert Played(tmp_path / "through", rows, **mass_revision(rows)).changes("raised") == [(18, 0)]
    stopped = mass_revision(rows) | {"gone": during(10, 30, (10, HANGERS + DECK))}
    assert Played(tmp_path / "stopped", rows, **stopped).changes("raised") == [(15, 0)]


def test_an_incomplete_round_that_heard_a_sensor_ends_its_absence(tmp_path):
    site, runs = small_site(tmp_path), Runs()
    runs.take(decide(site, 0, unreached=[(4, 5)]), site)
    (run,) = runs.take(decide(site, 1, status="incomplete"), site)
    assert run == ("unreached", 4, 5, 0, 0)


def test_a_distance_that_absent_sensors_lengthen_hides_no_later_growth(tmp_path):
    rows = bridge(60)
    rows[5:, SLACK], rows[40:, SLACK] = 5400, 4300
    edits, gone = (
        {20: {"sensors": with_cells("zero", S0="5")}},
        during(20, 25, (0, SLACK), (SLACK + 1, HANGERS)),
    )
    assert Played(tmp_path, rows, gone=gone, edits=edits).changes("raised") == [(7, SLACK), (42, SLACK)]


def test_growth_in_the_round_of_the_sensors_own_new_zero_is_not_lost(tmp_path):
    rows = bridge(40)
    rows[5:, SLACK], rows[20:, SLACK] = 5400, 4000
    edits = {20: {"sensors": with_cells("zero", S8="5")}}
    assert Played(tmp_path, rows, edits=edits).changes("raised") == [(7, SLACK), (22, SLACK)]


def test_rounds_may_skip_more_revisions_than_python_can_recurse(tmp_path):
    site = small_site(tmp_path)
    for number in range(1, 1200):
        previous, site = site, copy(site)
        site.previous, site.revision = previous, number
    tracker = Tracker()
    tracker.take(decide_exactly(site, 0, np.zeros(40)), site)
    assert tracker.revision == 1199


def test_a_new_resolution_needs_letters_and_so_holds_back_a_rise_but_a_channels_new_name_does_not(tmp_path):
    rows, finer = bridge(30), {"toml": {"resolution = 1": "resolution = 0.5"}}
    gone = mass_revision(rows)["gone"]
    assert Played(tmp_path / "finer", rows, gone=gone, edits={10: finer}).changes("raised") == []
    assert (14, 0) in Played(tmp_path / "renamed", rows, gone=gone, edits={10: RENAMED}).changes("raised")


def test_an_alarm_is_not_shown_with_a_later_shelf_whose_event_may_not_be_saved_yet(tmp_path):
    panel = Played(tmp_path, slack(10)).panel
    act, saved = Act(b"", ("outlier-8-7",), "", "", lasts_ms=1), []
    for note in 1, 2:
        deed = StoredAction(9, None, "", "", "shelved", Shelf(note, 20, None))
        saved += panel.take_act(act, note, deed, panel.alarms.get)
    assert [panel.now(event.alarm).shelf.act for event in saved] == [1, 2]


@pytest.mark.parametrize("is_pinned", [True, False])
def test_damage_that_a_load_hid_at_first_is_not_shown_as_the_value_from_before(tmp_path, is_pinned):
    rows = bridge(30)
    rows[10:20, :HANGERS] += 900
    rows[20:, SLACK] += 900
    gone = {} if is_pinned else during(0, 10, (SLACK, SLACK + 1))
    before = Played(tmp_path, rows, named=[SLACK], gone=gone).active[SLACK].before
    assert (before and before[:2]) == ((rows[9, SLACK], 9) if is_pinned else None)


def test_among_thousands_of_saved_values_each_alarm_has_its_value_from_before(tmp_path):
    site, panel = small_site(tmp_path, 6000), Panel()
    for number in range(4):
        failing = [50, 5000] * bool(number)
        values = [Value(sensor, 0, 1) for sensor in range(6000) if sensor not in failing]
        panel.take_round(decide(site, number, failing, values=values), site)
    assert [each.before[:2] for each in panel.alarms.values()] == [(0, 0)] * 2


@pytest.mark.parametrize(("distance", "rises"), [(600, []), (650, []), (3000, [7])])
@pytest.mark.parametrize(
    "edit",
    [{"sensors": with_cells("per_kelvin", S4="3")}, {"toml": {'"a"': '"b"'}}],
    ids=["slope", "unit"],
)
def test_a_new_slope_or_unit_is_no_growth_and_hides_none(tmp_path, edit, distance, rises):
    """Its value leaps with the revision, and from round 20 it has moved at the same distance."""
    channels = {"strain": {"unit": "a", "k": 2, "threshold": 40}}
    folder = write_site(tmp_path, np.zeros((1, 8)), [(s, 8) for s in range(8)], channels=channels).folder
    (folder / "temperatures.csv").write_text("round,sensor,value\n0,S4,20\n")
    log, panel, events = Log(load_site(folder)), Panel(), []
    for number in range(30):
        if number == 5:
            log.edit(**edit)
        listing = (5400, 600) if number < 5 else (900 + 2000 * (number >= 20), distance)
        decision = structs.replace(decide(log.site, number, {4: listing}), revision=log.site.revision)
        events += panel.take_round(decision, log.site)
    assert [each.round for each in events] == [2, *rises, 22]


@pytest.mark.parametrize(
    ("cycle", "rises"),
    [("WW-", [24]), ("W-", [28, 31]), ("W-W--", [37, 39]), ("W--", []), ("WW" + "-" * 18, [])],
)
def test_each_value_that_shows_in_over_a_third_of_the_rounds_raises_the_alarm_again_once(
    tmp_path, cycle, rises
):
    rows = bridge(140)
    rows[5:, SLACK] = 6400
    rows[20:, SLACK] = np.resize([18_000 if each == "W" else 6400 for each in cycle], 120)
    assert Played(tmp_path, rows, seen=[10]).changes("raised") == [(each, SLACK) for each in (7, *rises)]


def test_a_second_failure_that_is_far_worse_raises_an_unacknowledged_alarm_again(tmp_path):
    rows = bridge(60)
    rows[5:10, SLACK], rows[30, SLACK], rows[31:, SLACK] = 6400, 6400, 18_000
    assert Played(tmp_path, rows).changes("raised") == [(7, SLACK), (32, SLACK)]


@pytest.mark.parametrize("failing", [FIVE, OTHERS], ids=["five", "all"])
@pytest.mark.parametrize("dead", [(), [(HANGERS, HANGERS + 8)]], ids=["certain", "uncertain"])
@pytest.mark.parametrize("value", [4000, 5550, 5700])
def test_members_that_fail_to_where_an_alarmed_one_reads_raise_an_alarm(tmp_path, failing, dead, value):
    rows = bridge(70)
    rows[5:, SLACK] = rows[20:, failing] = value
    played = Played(tmp_path, rows, gone=during(0, 70, *dead), seen=[10, 32, 45])
    assert played.changes("raised") == [(7, SLACK), (29, SLACK)]
    assert all("may have failed alike" in each.alarm.reason for each in played.events if each.round >= 29)


def test_members_that_creep_to_a_slightly_damaged_one_raise_an_alarm(tmp_path):
    rows = bridge(120)
    rows[5:, SLACK] = 6320
    rows[30:, FIVE] = np.interp(range(30, 120), (30, 70), (6050, 6320))[:, None]
    rises = Played(tmp_path, rows, seen=[10]).changes("raised")
    assert rises[0] == (7, SLACK)
    assert rises[1:]


@known_issue("a mesh knows only that its distance is now under d, as it may be by noise")
def test_members_that_leap_to_an_outlier_at_the_very_threshold_raise_an_alarm(tmp_path):
    rows = bridge(40)
    rows[5:, SLACK] = rows[20:, FIVE] = 5810
    rises = Played(tmp_path, rows, seen=[10]).changes("raised")
    assert rises[0] == (7, SLACK)
    with symptom():
        assert rises[1:]


@pytest.mark.parametrize(("value", "rises"), [(5700, [7, 35]), (6050, [7])], ids=["it stands", "mended"])
def test_the_end_of_a_slight_spell_is_judged_once_its_sensor_is_watched(tmp_path, value, rises):
    site, panel, events = small_site(tmp_path), Panel(), []
    for number in range(5, 40):
        listed = {"outliers": {4: (5700, 70)}} if number < 20 else {}
        made_up = decide(site, number, **listed, values=[Value(4, value, None)] * (number >= 35))
        events += panel.take_round(made_up, site)
        acknowledge_all(panel)
    assert [each.round for each in events if each.change == "raised"] == rises


@pytest.mark.parametrize("dead", [(), [(HANGERS, HANGERS + 8)]], ids=["certain", "uncertain"])
def test_an_outlier_that_takes_none_of_a_load_pages_once_at_its_new_distance(tmp_path, dead):
    rows = bridge(90)
    rows[5:, SLACK] = 5700
    rows[20:40, OTHERS] += 2700
    rows[60:, OTHERS] += 2700
    played = Played(tmp_path, rows, gone=during(0, 90, *dead), seen=[10, 30, 50])
    assert (played.changes("raised"), played.active[SLACK].severity) == ([(7, SLACK), (22, SLACK)], 4)


@pytest.mark.parametrize(("load", "rises"), [(0, []), (2700, [(32, SLACK)])])
def test_what_a_new_zero_adds_to_a_distance_is_no_growth_and_hides_none(tmp_path, load, rises):
    rows = bridge(40)
    rows[5:, SLACK] = 5700
    rows[30:, OTHERS] += load
    played = Played(tmp_path, rows, edits={20: new_zeros(1500, [SLACK])}, seen=[10])
    assert played.changes("raised") == [(7, SLACK), *rises]


def test_a_new_zero_that_ends_a_slight_spell_pages_nobody(tmp_path):
    rows = bridge(40)
    rows[5:, SLACK] = 5700
    played = Played(tmp_path, rows, edits={20: new_zeros(-350, [SLACK])}, seen=[10])
    assert (played.changes("raised"), played.resettable) == ([(7, SLACK)], {SLACK: True})


def test_a_gauge_that_traffic_swings_does_not_page_as_failed_alike_when_a_load_lifts_the_others(tmp_path):
    rows = bridge(50)
    rows[:21, SLACK], rows[21:, SLACK] = np.resize([6450, 6700], 21), 6450
    rows[21:, OTHERS] += 250
    played = Played(tmp_path, rows, seen=[10])
    assert (played.changes("raised"), played.resettable) == ([(2, SLACK)], {SLACK: True})


@pytest.mark.parametrize("grown", [11, 40], ids=["at once", "slowly"])
def test_members_that_creep_to_an_alarmed_one_page_though_it_had_grown(tmp_path, grown):
    rows, rounds = bridge(120), np.arange(120)
    rows[5:, SLACK] = np.interp(rounds[5:], (10, grown), (6700, 7200))
    rows[60:, [*FIVE, 20]] = np.interp(rounds[60:], (60, 100), (6100, 7200))[:, None]
    played = Played(tmp_path, rows, seen=[50])
    assert len(played.changes("raised")) == 2 and "alike" in played.active[SLACK].reason


def test_members_that_snap_just_after_an_alarmed_one_page_though_it_has_moved(tmp_path):
    rows = bridge(50)
    rows[5:, SLACK], rows[20:, SLACK], rows[22:, FIVE] = 5700, 3000, 3000
    assert Played(tmp_path, rows, seen=[10]).changes("raised") == [(7, SLACK), (31, SLACK)]


@pytest.mark.parametrize("how", ["slowly", "before a load", "before a revision"])
def test_members_that_fail_alike_page_however_they_come(tmp_path, how):
    rows, edits = slack(), {23: new_zeros(1, [40])} if how == "before a revision" else {}
    rows[:, OTHERS] = np.interp(np.arange(70), (19, 50 if how == "slowly" else 20), (6000, 4000))[:, None]
    rows[24:] += 3000 * (how == "before a load")
    assert len(Played(tmp_path, rows, seen=[10], edits=edits).changes("raised")) == 2


REVISED = {
    "another top": {"toml": {"threshold =": "top = 7\nthreshold ="}},
    "another's zero": new_zeros(1, [40]),
    "its own zero": new_zeros(30, [SLACK]),
}


@pytest.mark.parametrize("when", [60, 108])
@pytest.mark.parametrize("edit", REVISED)
def test_members_that_creep_to_an_alarmed_one_page_across_a_revision(tmp_path, edit, when):
    rows = slack(140)
    rows[:, OTHERS] = np.interp(np.arange(140), (20, 123), (6060, 4000))[:, None]
    played = Played(tmp_path, rows, seen=[10], edits={when: REVISED[edit], 111: new_zeros(1, [41])})
    assert len(played.changes("raised")) == 2 and "alike" in played.active[SLACK].reason


def test_members_that_fail_alike_in_the_first_round_of_a_revision_that_changes_no_distance_page(tmp_path):
    rows = slack()
    rows[20:, FIVE] = 4000
    assert len(Played(tmp_path, rows, seen=[10], edits={20: REVISED["another top"]}).changes("raised")) == 2


def test_twins_that_are_reached_again_have_not_failed_alike(tmp_path):
    site, panel = small_site(tmp_path), Panel()
    for number in range(20):
        made_up = (
            {"outliers": [4], "unreached": [(6, 20)], "certain": False}
            if number < 5
            else {"values": [Value(4, 4026, 1)]}
        )
        panel.take_round(decide(site, number, **made_up), site)
        acknowledge_all(panel)
    assert panel.alarms["outlier-4-2"].escalation is None


def test_an_acknowledgement_from_before_others_failed_alike_is_refused(tmp_path):
    rows = slack(30)
    rows[20:, FIVE] = 4000
    played = Played(tmp_path, rows)
    acts = (Act(b"", ("outlier-8-7",), "", "", seen_round=seen) for seen in (15, 29))
    assert [bool(played.panel.refusal(act, played.site, {}.get)) for act in acts] == [True, False]


@pytest.mark.parametrize("cause", ["a repair", "a repair before a load", "the twins' return"])
def test_an_acknowledged_alarm_of_a_pinned_sensor_does_not_rise_when_something_else_ends_its_listing(
    tmp_path, cause
):
    rows, more = slack(), {"pins": [SLACK]}
    rows[20:, SLACK] = 6050
    if cause == "a repair before a load":
        rows[40:, :HANGERS] -= 2050
    elif cause == "the twins' return":
        rows, more = bridge(70), {"gone": during(5, 20, (0, SLACK), (SLACK + 1, HANGERS))}
    played = Played(tmp_path, rows, seen=[10], **more)
    assert (played.changes("raised"), played.resettable) == ([(7, SLACK)], {SLACK: True})
    assert "alike" not in played.active[SLACK].reason


@pytest.mark.parametrize(
    ("value", "more"),
    [
        (1550, {"pins": [SLACK]}),
        (6050, {}),
        (4000, {"pins": [SLACK], "edits": {20: new_zeros(2050, OTHERS)}}),
    ],
    ids=["into the deck", "without a value from before", "the others' zeros"],
)
def test_a_serious_spell_that_ends_pages_once_unless_its_value_is_known_to_be_back(tmp_path, value, more):
    rows = slack()
    rows[20:, SLACK] = value
    played = Played(tmp_path, rows, seen=[10, 35], **more)
    changes = [(each.round, each.change) for each in played.events]
    assert changes == [(7, "raised"), (29, "raised"), (29, "hidden")]
    assert "not known to be back" in played.active[SLACK].reason


def test_the_acknowledged_flood_of_a_far_too_low_threshold_pages_nobody_once_that_is_put_right(tmp_path):
    edits = {5: {"toml": {"threshold = 200": "threshold = 3"}}, 20: {"toml": {"= 3\n": "= 200\n"}}}
    played = Played(tmp_path, bridge(40), edits=edits, seen=[15])
    assert len(played.active) > 40
    assert {round for round, _ in played.changes("raised")} == {7}


UNSURE = known_issue("without a saved value from before, nothing shows that a serious spell has ended well")
CAUSES = "the twins' return", "a repair", "a repair under a load", "the others' zeros"


@pytest.mark.parametrize("cause", cases(CAUSES, UNSURE, *CAUSES[1:]))
def test_an_acknowledged_alarm_does_not_rise_when_something_else_ends_its_listing(tmp_path, cause):
    rows, more = slack(), {}
    if cause == "a repair":
        rows[20:, SLACK] = 6050
        rows[40:, :HANGERS] -= 2050
    elif cause == "a repair under a load":
        rows[20:, SLACK] = 6050
        rows[20:, :HANGERS] -= 500
    elif cause == "the twins' return":
        rows, more = bridge(70), {"gone": during(5, 20, (0, SLACK), (SLACK + 1, HANGERS))}
    else:
        more = {"edits": {20: new_zeros(2050, OTHERS)}}
    played = Played(tmp_path, rows, seen=[10], **more)
    with symptom():
        assert (played.changes("raised"), played.resettable) == ([(7, SLACK)], {SLACK: True})
    assert "alike" not in played.active[SLACK].reason


@known_issue("sound members that heat brings to an alarmed one give the verdicts of members that creep there")
def test_heat_that_brings_sound_members_to_an_acknowledged_one_pages_nobody(tmp_path):
    rows = bridge(300) + np.arange(300)[:, None]
    rows[:, SLACK] = 6500
    rises = Played(tmp_path, rows, seen=[10]).changes("raised")
    assert rises[0] == (2, SLACK)
    with symptom():
        assert rises[1:] == []


@UNSURE
def test_zeros_that_bring_others_nearer_do_not_make_a_later_repair_page(tmp_path):
    rows = slack()
    rows[40:, SLACK] = 4300
    played = Played(tmp_path, rows, seen=[10], edits={20: new_zeros(1750, OTHERS)})
    with symptom():
        assert (played.changes("raised"), played.resettable) == ([(7, SLACK)], {SLACK: True})


@UNSURE
def test_twins_whose_gauges_read_again_have_not_failed_alike(tmp_path):
    site, panel = small_site(tmp_path), Panel()
    for number in range(20):
        made_up = (
            {"outliers": [4], "no_reading": [(6, 20)]} if number < 5 else {"values": [Value(4, 4026, 1)]}
        )
        panel.take_round(decide(site, number, **made_up), site)
        acknowledge_all(panel)
    with symptom():
        assert panel.alarms["outlier-4-2"].escalation is None


@UNSURE
def test_twins_whose_zeros_are_corrected_by_radio_have_not_failed_alike(tmp_path):
    log, panel = Log(small_site(tmp_path)), Panel()
    rounds = [{"outliers": [4]}] * 5 + [{"outliers": [4], "unreached": [(6, 9)]}]
    for number, made_up in enumerate(rounds + [{"values": [Value(4, 4026, 1)]}] * 15):
        if number == 5:
            log.edit(sensors=with_cells("zero", S6="1", S7="1", S8="1"))
        panel.take_round(
            structs.replace(decide(log.site, number, **made_up), revision=log.site.revision), log.site
        )
        acknowledge_all(panel)
    with symptom():
        assert panel.alarms["outlier-4-2"].escalation is None
