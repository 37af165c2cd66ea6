"""An outlier alarm clears only when its sensor's own value has come back."""

import random

import numpy as np
import pytest
from msgspec import structs

import oddspan
from harness.sites import with_cells, write_site
from harness.web.fake import Log, as_watched, decide_exactly, served
from harness.web.helpers import answered, small_site, without
from oddspan.alarms.index import AlarmIndex
from oddspan.alarms.rules import Tracker
from oddspan.alarms.watched import wanted
from oddspan.log.values import Value

HANGERS, DECK = 20, 10
HEALTHY = np.array([6000 + 7 * n % 100 for n in range(HANGERS)] + [2000 + 10 * n for n in range(DECK)], float)
CHANNELS = {"strain": {"resolution": 1, "k": 5, "threshold": 200}}


def site_of(folder, rows):
    return write_site(
        folder, rows, [(sensor, rows.shape[1]) for sensor in range(rows.shape[1])], channels=CHANNELS
    )


def healthy(rounds, swing=0):
    """`swing` is the reach of a day's temperature, which lasts 100 rounds."""
    return (HEALTHY + swing * np.sin(np.arange(rounds) * 2 * np.pi / 100)[:, None]).round()


def zipper(swing=0):
    rows = healthy(160, swing)
    for turn in range(6):
        rows[5 + 8 * turn :, 2 + 3 * turn] -= 5900
    return rows


def crack(swing=0):
    rows = healthy(260, swing)
    rows[:, 8] -= (40 * (np.arange(260) - 5)).clip(0, 4020)
    return rows


def follow(site, rows, named=(), unreached=lambda round: ()):
    """The sensors of the alarms that rose, and of those that are active in the end."""
    tracker, raised = Tracker(), []
    for number, row in enumerate(rows):
        decision = decide_exactly(site, number, row, gone := unreached(number))
        heard = {*named, *wanted(site, tracker, ()).sensors}.difference(*(range(*span) for span in gone))
        step = tracker.take(as_watched(site, decision, row, heard), site)
        raised += [rise.alarm.sensor for rise in step.raised if rise.reading and not rise.escalated]
    return raised, sorted(alarm.sensor for alarm in tracker.active() if alarm.kind == "outlier")


def played(tmp_path, rows):
    return list(oddspan.run(site_of(tmp_path / "site", rows).folder, tmp_path / "out", hosts=1).events())


def test_a_hanger_that_slides_into_the_decks_readings_keeps_its_alarm_and_one_that_comes_back_does_not(
    tmp_path,
):
    rows = crack()[:130]
    rows[10:30, 15] += 1000
    events = played(tmp_path, rows)
    assert [(each.alarm, each.value) for each in events if each.change == "cleared"] == [
        ("outlier-15-12", 6005)
    ]
    assert {each.reading.sensor for each in events} == {"S8", "S15"}
    last = events[-1]
    assert (last.change, last.value, last.severity) == ("hidden", rows[-1, 8], 4)
    assert last.hidden_by
    assert set(last.hidden_by) <= {f"S{HANGERS + n}" for n in range(DECK)}
    assert "it now reads like" in last.reason


def test_the_hanger_whose_failure_hides_five_others_gets_an_alarm_and_clears_none(tmp_path):
    events = played(tmp_path, zipper()[:70])
    slack = [f"S{2 + 3 * turn}" for turn in range(6)]
    assert [each.reading.sensor for each in events if each.change == "raised"] == slack
    assert {each.change for each in events} == {"raised", "hidden"}
    assert [slack[-1] in each.hidden_by for each in events if each.change == "hidden"] == [True] * 5


@pytest.mark.parametrize("swing", [0, 1000])
def test_temperature_neither_clears_a_hidden_alarm_nor_spreads_it_to_a_healthy_crowd(tmp_path, swing):
    assert follow(site_of(tmp_path, crack()), crack(swing)) == ([8], [8])


@pytest.mark.parametrize("mended", [30, 55, 80])
def test_a_gauge_that_is_mended_at_another_temperature_clears(tmp_path, mended):
    rows = healthy(mended + 11, 1000)
    rows[5:mended, 8] += 500
    assert follow(site_of(tmp_path, rows), rows) == ([8], [])


def test_hidden_alarms_clear_when_all_are_mended_and_raise_none_on_the_crowd_that_they_rejoin(tmp_path):
    rows = zipper(300)
    rows[100:] = healthy(160, 300)[100:]
    assert follow(site_of(tmp_path, rows), rows, range(HANGERS)) == ([2, 5, 8, 11, 14, 17], [])


@pytest.mark.parametrize(("then", "active"), [(2040, [8]), (6050, [])], ids=["into the deck", "back"])
def test_a_hanger_that_leapt_to_beside_the_deck_is_at_home_where_it_was_before(tmp_path, then, active):
    rows = healthy(40)
    rows[5:, 8], rows[20:, 8] = 2400, then
    assert follow(site_of(tmp_path, rows), rows, named=[8]) == ([8], active)


def test_one_round_at_home_clears_nothing(tmp_path):
    rows = crack()
    rows[200, 8] = HEALTHY[8]
    assert follow(site_of(tmp_path, rows), rows) == ([8], [8])


@pytest.mark.parametrize(
    ("named", "active"), [([0, 1], []), ([], [0, 1])], ids=["by their earlier values", "or they stand"]
)
def test_readings_that_were_outliers_only_while_their_crowd_was_unreached_clear_if_they_belong_in_it(
    tmp_path, named, active
):
    rows = healthy(40)
    found = follow(site_of(tmp_path, rows), rows, named, lambda n: [(2, HANGERS)] * (5 <= n < 20))
    assert found == ([0, 1], active)


def test_readings_that_were_outliers_only_because_another_had_left_clear_when_it_is_back(tmp_path):
    rows = healthy(40)[:, HANGERS - 6 :]
    rows[5:20, 0] -= 1000
    assert follow(site_of(tmp_path, rows), rows, named=range(6)) == ([0, 1, 2, 3, 4, 5], [])


def leap_into_the_deck():
    rows = healthy(60)
    rows[5:, 8], rows[20:, 8] = 4400, 2040
    return rows


@pytest.mark.parametrize("gone", [(0, 1), (HANGERS, HANGERS + DECK)], ids=["a hanger", "the deck"])
def test_sensors_that_return_as_a_hanger_leaps_into_the_deck_do_not_clear_its_alarm(tmp_path, gone):
    rows = leap_into_the_deck()
    assert follow(site_of(tmp_path, rows), rows, unreached=lambda n: [gone] * (n < 20)) == ([8], [8])


@pytest.mark.parametrize("gap", ["unreached", "no reading"])
def test_sensors_that_were_missing_by_turns_do_not_explain_five_slack_hangers(tmp_path, gap):
    rows = zipper()[:70]

    def gone(number):
        start = HANGERS + number % 2 * 5
        return [(start, start + 5)] * (number < 45)

    for number in range(45 * (gap == "no reading")):
        rows[number, slice(*gone(number)[0])] = np.nan
    site, unreached = site_of(tmp_path, rows), gone if gap == "unreached" else lambda _: ()
    _, active = follow(site, rows, named=[17], unreached=unreached)
    assert [sensor for sensor in active if sensor < HANGERS] == [2, 5, 8, 11, 14, 17]


def test_a_gauge_of_another_channel_that_returns_explains_nothing(tmp_path):
    rows = np.column_stack([zipper()[:70], np.zeros((70, 10))])
    rows[:45, -1] = np.nan
    links, channels = [(sensor, 40) for sensor in range(40)], CHANNELS | {"tilt": CHANNELS["strain"]}
    site = write_site(tmp_path, rows, links, channels=channels, channel_of=np.arange(40) // 30)
    assert follow(site, rows, named=[17])[1] == [2, 5, 8, 11, 14, 17]


def test_a_small_crowd_whose_members_were_unreached_by_turns_clears_when_it_is_whole(tmp_path):
    rows = healthy(40)[:, HANGERS - 6 :]
    gone = {number: [(number // 5, number // 5 + 1)] for number in range(10)}
    assert follow(site_of(tmp_path, rows), rows, range(6), lambda n: gone.get(n, ()))[1] == []


def test_hidden_alarms_stand_though_some_of_those_that_hide_them_are_unreached_for_a_round(tmp_path):
    rows, slack = zipper()[:72], [2, 5, 8, 11, 14, 17]
    found = follow(site_of(tmp_path, rows), rows, slack, lambda n: [(0, 9)] * (n == 60))
    assert found == (slack, slack)


@pytest.fixture
def cluster(tmp_path):
    with served(small_site(tmp_path), tmp_path) as cluster:
        yield cluster


def alarm(cluster):
    (found,) = answered(f"{cluster.urls[0]}/api/alarms")["alarms"]
    return found


def hide(cluster, times=10):
    cluster.save(values=[Value(4, 5000, 1), Value(6, 5001, 1)], times=times)


def test_a_sensor_that_leaps_on_into_a_crowd_is_raised_again(cluster):
    cluster.save(outliers={4: (4000, 100)}, times=3)
    hide(cluster, 3)
    assert (alarm(cluster)["severity"], alarm(cluster)["escalated"]["reading"]["value"]) == (5, 500)


def test_a_saved_value_of_a_sensor_beyond_the_roster_stops_nothing(cluster):
    cluster.save(outliers={4: (4000, 1000)}, times=3)
    cluster.save(values=[Value(4, 4000, 1), Value(77, 4000, 1)], times=10)
    assert (alarm(cluster)["state"], alarm(cluster)["hidden_by"]) == ("new", [])
    assert answered(f"{cluster.urls[0]}/api/values")[-1]["channels"]["strain"]["sensors"] == ["S4"]


def test_an_alarm_awaits_its_value_while_other_sensors_values_come(cluster):
    cluster.save(values=[Value(4, 3000, 1)])
    cluster.save(outliers={4: (4000, 1000)}, times=3)
    cluster.save(values=[Value(20, 3000, 1)], times=30)
    assert alarm(cluster)["state"] == "new"
    cluster.save(values=[Value(4, 3000, 1)])
    assert (alarm(cluster)["state"], alarm(cluster)["value"]) == ("returned", 300)


def test_a_hidden_alarm_outlives_a_restart_and_other_revisions_and_ends_with_its_own_new_zero(cluster):
    cluster.save(outliers={4: (4000, 1000)}, times=3)
    hide(cluster)
    cluster.stop(0)
    cluster.start(0)
    cluster.edit(sensors=with_cells("zero", S8="1"), toml={"threshold = 4.0": "threshold = 5"})
    hide(cluster, 20)
    assert [alarm(cluster)[key] for key in ("state", "value", "hidden_by")] == ["new", 500, ["S6"]]
    cluster.edit(sensors=with_cells("zero", S4="1"))
    hide(cluster)
    assert (alarm(cluster)["state"], alarm(cluster)["ended_by_revision"]) == ("returned", 2)


def test_a_hidden_alarm_whose_sensor_is_an_outlier_again_is_raised_again(cluster):
    cluster.save(outliers={4: (4000, 1000)}, times=3)
    hide(cluster)
    cluster.save(outliers={4: (4100, 900)}, times=5)
    events = answered(f"{cluster.urls[0]}/api/events")
    assert [(each["round"], each["change"]) for each in events] == [
        (2, "raised"),
        (12, "hidden"),
        (15, "raised"),
    ]
    assert alarm(cluster)["reason"] is None


def test_an_outlier_is_marked_uncertain_until_a_round_proves_it(cluster):
    cluster.save(outliers=[4], unreached=[(10, 30)], certain=False, times=3)
    assert alarm(cluster)["uncertain"]
    cluster.save(outliers=[4])
    cluster.save(outliers=[4], unreached=[(10, 30)], certain=False)
    assert not alarm(cluster)["uncertain"]
    events = answered(f"{cluster.urls[0]}/api/events")
    assert [(each["change"], each["uncertain"]) for each in events] == [
        ("raised", True),
        ("confirmed", False),
    ]


@pytest.mark.parametrize("seed", range(4))
def test_whatever_the_values_and_revisions_a_snapshot_gives_the_events_of_an_unbroken_reading(tmp_path, seed):
    rng, log = (
        random.Random(seed),
        Log(small_site(tmp_path, alarms={"on_rounds": 1 + seed % 3, "off_rounds": 2})),
    )
    row, edits = np.zeros(40), [without("S4"), {"sensors": with_cells("channel", S6="vibration")}]
    edits += [{"sensors": with_cells("zero", S8="1")}, {"toml": {"resolution = 0.1": "resolution = 0.2"}}]
    for number in range(400):
        if number % 90 == 89:
            log.edit(**edits.pop())
        row[rng.randrange(40)] = rng.choice([0, 0, 0, 300, 320, 900, 2000, np.nan])
        steps = np.where(log.site.in_use(np.arange(40)), row, np.nan)
        gone = [(start := rng.randrange(5, 40), min(start + 4, 40))] * (rng.random() < 0.2)
        heard = set(rng.sample(range(40), rng.choice([0, 20, 40]))).difference(
            *(range(*span) for span in gone)
        )
        decision = as_watched(log.site, decide_exactly(log.site, number, steps, gone), steps, heard)
        log.save(structs.replace(decision, revision=log.site.revision))
    whole, path = AlarmIndex(None, lambda: log.history), tmp_path / "derived.sqlite"
    whole.take(log.entries, log.notes)
    for first in range(0, 400, 25):
        resumed = AlarmIndex(path, lambda: log.history)
        notes = [note for note in log.notes[resumed.progress.notes :] if note.rounds_before <= first + 25]
        resumed.take(log.entries[first : first + 25], notes)
        resumed.save(path)
    events = whole.events(0, 10**6)
    assert resumed.events(0, 10**6) == events
    assert {"moved", "joined", "hides"} <= {each.remarks.hiding for each in events if each.remarks}
