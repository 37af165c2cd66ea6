"""Shelves and works where the rounds' times leap, lag or wait in a backlog.

Times are in seconds from round 0, and a round takes 30.
"""

import random
from contextlib import closing
from datetime import datetime, timedelta

import msgspec
import pytest
from msgspec.structs import replace

from harness.known import known_issue, symptom
from harness.web.alarms import ALARM, hourly_site, post, set_clock, states
from harness.web.fake import START, Log, decide, indexed, served
from harness.web.helpers import answered, eventually, get, http, small_site
from oddspan.alarms.notes import ActionStamp, ClockNote, EndWorks, PlanWorks, encode_note
from oddspan.api.watch import StatusWatch
from oddspan.log.decision import LACKS_RECORDS, members, ranges
from oddspan.paging.timekeeper import STEADY_ROUNDS, RecordsLag
from oddspan.site.load import load_site

DAY = 86_400
WORSE = {4: (12026, 9632)}


@pytest.fixture
def cluster(tmp_path):
    with served(small_site(tmp_path), tmp_path) as cluster:
        play(cluster, 0, 3)
        yield cluster


def rounds(cluster, first_s, count, outliers=(4,), unreached=((5, 6),), **stored):
    return [
        replace(
            decide(cluster.site, cluster.tip.rounds + turn, outliers, unreached=unreached),
            time_ms=int(1000 * (START.timestamp() + first_s + 30 * turn)),
            **stored,
        )
        for turn in range(count)
    ]


def play(cluster, *times, **more):
    for decision in rounds(cluster, *times, **more):
        cluster.save(decision)


def silence(cluster):
    """For the next 19 rounds, if they follow evenly."""
    post(cluster.urls[0], "shelve", seconds=600).raise_for_status()
    plan(cluster, seconds=570)


def plan(cluster, **period):
    http.post(f"{cluster.urls[0]}/api/works", json={"sensors": ["S5"], **period}).raise_for_status()


def seconds(time):
    return (datetime.fromisoformat(time) - START).total_seconds()


def works(cluster):
    (only,) = answered(f"{cluster.urls[0]}/api/works")
    return only["state"], seconds(only["end"])


def changes(cluster):
    events = answered(f"{cluster.urls[0]}/api/events")
    return [(each["round"], each["change"]) for each in events[1:] if not each["action"]]


ON_TIME = [(22, "unshelved"), (28, "raised")]
"""The missing sensor had three rounds of its delay behind it."""


def test_shelves_and_works_last_as_long_as_was_asked(cluster):
    silence(cluster)
    play(cluster, 90, 40)
    assert changes(cluster) == ON_TIME
    assert works(cluster)[0] == "over"


@pytest.mark.parametrize("first_s", [-300 * DAY, -DAY])
def test_a_step_back_prolongs_no_shelf_and_excuses_nothing_outside_the_works_dates(cluster, first_s):
    silence(cluster)
    play(cluster, first_s, 40)
    assert changes(cluster) == [(9, "raised"), (22, "unshelved")]
    assert works(cluster) == ("planned", 660)


def test_a_standstill_counts_towards_shelves_and_works(cluster):
    silence(cluster)
    play(cluster, 90, 2)
    play(cluster, 450, 30)
    assert changes(cluster) == [(number - 10, change) for number, change in ON_TIME]


def test_an_action_before_the_first_round_with_a_date_moves_no_shelf(tmp_path):
    folder = hourly_site(tmp_path).folder
    names = ",".join(f"S{sensor}" for sensor in range(40))
    rows = (f"{3600 * hour}" + ",0" * 40 for hour in range(60))
    (folder / "readings.csv").write_text("\n".join([f"time (s),{names}", *rows, ""]))
    with served(load_site(folder), tmp_path) as cluster:
        cluster.save(outliers=[4], times=3)
        silence(cluster)
        cluster.edit(toml={"[alarms]": "[readings]\nstart_time = 2027-03-01T08:30:00Z\n[alarms]"})
        http.post(f"{cluster.urls[0]}/api/sensor/pin", json={"name": "S9"}).raise_for_status()
        play(cluster, 3 * 3600 - DAY, 1, revision=1)
        assert works(cluster) == ("planned", 660)
        assert changes(cluster) == []


def test_a_leap_past_the_ends_of_shelves_and_works_ends_them_for_good(cluster):
    silence(cluster)
    play(cluster, DAY, 1)
    play(cluster, 120, 20)
    assert changes(cluster) == [(3, "unshelved"), (9, "raised")]


def test_works_that_are_still_to_come_keep_their_dates(cluster):
    plan(cluster, start="2027-03-03T08:30Z", seconds=600)
    play(cluster, -DAY, 20)
    assert works(cluster) == ("planned", DAY + 600)


@pytest.mark.parametrize("ahead", [1, 10])
def test_works_whose_start_a_wrong_clock_had_passed_are_in_force_from_that_very_start(cluster, ahead):
    """Their state is that of the next round."""
    plan(cluster, start="2027-03-03T08:30Z", seconds=2 * DAY)
    play(cluster, DAY + 60, ahead)
    play(cluster, 90 + 30 * ahead, 2)
    for time_s, state in (DAY - 60, "planned"), (DAY - 30, "active"):
        play(cluster, time_s, 1)
        (only,) = answered(f"{cluster.urls[0]}/api/works")
        assert (seconds(only["start"]), only["state"]) == (DAY, state)


def test_a_shelf_that_ran_out_in_pending_rounds_silences_none_of_their_alarms(cluster):
    silence(cluster)
    play(cluster, 90, 10, outliers=())
    post(cluster.urls[0], "reset").raise_for_status()
    cluster.pending = rounds(cluster, 390, 12, outliers=()) + rounds(cluster, 390, 15)[12:]
    cluster.saving = False
    cluster.wake()
    pending = answered(f"{cluster.urls[0]}/api/pending/alarms")
    assert [(each["kind"], each["shelved"]) for each in pending] == [("outlier", False)]


@pytest.fixture
def live(tmp_path, monkeypatch):
    """In real time. `live.at` sets the stations' clock."""
    set_clock(monkeypatch, START.timestamp() + 60)
    monkeypatch.setattr(StatusWatch, "TICK_S", 0.02)
    with served(small_site(tmp_path), tmp_path, stations=2, real_time=True) as cluster:
        cluster.at = lambda time_s: set_clock(monkeypatch, START.timestamp() + time_s)
        play(cluster, 0, 3)
        yield cluster


def play_slow(live, now_s, count, lag_s=3600):
    """Each round is saved when it is taken, but dated earlier. Returns the time of the next."""
    for time_s in range(now_s, now_s + 30 * count, 30):
        live.at(time_s)
        play(live, time_s - lag_s, 1, unreached=[])
        answered(f"{live.urls[0]}/api/alarms")
    return time_s + 30


def lag_shown(live):
    """The station sees a round a moment after it is saved, so some may have to follow."""
    now_s = 90
    while not get(f"{live.urls[0]}/api/status")["records_lag_s"]:
        assert now_s < 30_000
        now_s = play_slow(live, now_s, 1)
    return play_slow(live, now_s, 20)  # The missing sensor's delay begins anew.


def test_a_shelf_ends_by_the_stations_clock_though_no_round_comes(live):
    post(url := live.urls[1], "shelve", seconds=600).raise_for_status()
    play(live, 90, 3, outliers=WORSE)
    live.at(659)
    assert states(url) == {ALARM: "shelved"} and not live.notes_of(ClockNote)
    live.at(661)
    eventually(lambda: states(url) == {ALARM: "new"})
    last = [
        (each["change"], each["shelved"], seconds(each["time"])) for each in get(f"{url}/api/events")[-2:]
    ]
    assert last == [("unshelved", False, 661), ("raised", False, 661)]


def test_a_shelf_and_works_that_begin_before_a_backlog_keep_their_times(live):
    live.at(990)
    silence(live)
    play(live, 90, 30)
    assert (states(live.urls[0])[ALARM], works(live)) == ("shelved", ("active", 1560))
    assert changes(live) == [(9, "raised")]  # The absence is from before the works.


def test_an_absence_within_works_is_excused_though_its_records_come_after_their_end(live):
    plan(live, seconds=900)
    live.at(3600)
    assert works(live)[0] == "over"
    play(live, 90, 30)
    assert changes(live) == []
    play(live, 990, 10)
    assert changes(live) == [(39, "raised")]


@pytest.mark.parametrize("ahead_s", [0, 300], ids=["at once", "planned ahead"])
def test_shelves_and_works_last_as_long_as_was_asked_though_the_records_clock_is_slow(live, ahead_s):
    live.at(now_s := lag_shown(live))
    first = live.tip.rounds
    post(live.urls[0], "shelve", seconds=300).raise_for_status()
    plan(live, start=(START + timedelta(seconds=now_s + ahead_s)).isoformat(), seconds=600)
    for time_s in range(now_s, now_s + 1500, 30):
        live.at(time_s)
        play(live, time_s - 3600, 1, unreached=[(5, 6)] * (time_s >= now_s + ahead_s))
        state = "shelved" if time_s < now_s + 300 else "new"
        eventually(lambda state=state: states(live.urls[0])[ALARM] == state)
    assert changes(live)[-1] == (first + ahead_s // 30 + 20 + 9, "raised")


def test_a_clock_that_is_set_right_is_believed_at_once(live):
    play_slow(live, lag_shown(live), 1, lag_s=0)
    eventually(lambda: live.notes_of(ClockNote)[-1].lag_ms == 0)
    eventually(lambda: not get(f"{live.urls[1]}/api/status")["records_lag_s"])


@pytest.mark.parametrize("seed", range(40))
def test_works_excuse_just_the_readings_taken_in_them_whatever_delays_the_records(tmp_path, seed):
    """Each sensor drops out for good around its own works. Its first absence outside them raises it."""
    rng, site = random.Random(seed), small_site(tmp_path, alarms={"unreached_rounds": 1})
    log, lag, logged_ms = Log(site), RecordsLag(30_000), 0
    slow_ms, start_ms = rng.choice([0, 0, 200_000, 3_600_000, DAY * 1000]), int(1000 * START.timestamp())
    taken_ms = [start_ms + 30_000 * number for number in range(400)]
    saved_ms, waited = delayed(rng, taken_ms)
    steps, periods, ends_ms = [(max(saved_ms[: n + 1]), "round", n) for n in range(400)], {}, {}
    for sensor, asked in enumerate(sorted(rng.sample(range(STEADY_ROUNDS, 300), 30))):
        first = asked + rng.choice([0, rng.randrange(40)])
        stop = first + rng.randrange(2, 50)
        periods[sensor] = taken_ms[first] + 15_000, taken_ms[stop] + 15_000
        ends_ms[sensor] = taken_ms[rng.choice([stop, rng.randrange(first + 1, stop)])] + 15_000
        steps += [(taken_ms[asked] + 15_000, "plan", sensor), (ends_ms[sensor], "end", sensor)]
    gone_ms = {n: periods[n][0] - 30_000 * (n % 2) for n in periods}
    for now_ms, what, n in sorted(steps):
        stamp, nonce = ActionStamp(start_ms, now_ms, 30_000), rng.randbytes(8)
        if what == "plan":
            log.save_note(encode_note(PlanWorks(nonce, [(n, n + 1)], None, *periods[n], 0, 0, "", "", stamp)))
        elif what == "end":
            log.save_note(encode_note(EndWorks(nonce, n + 1, "", "", stamp)))
        else:
            gone = ranges(s for s in periods if taken_ms[n] >= gone_ms[s])
            made_up = replace(decide(site, n, unreached=gone), time_ms=taken_ms[n] - slow_ms)
            log.save(decision := replace(made_up, reason=LACKS_RECORDS if n in waited else None))
            lag.take(decision, now_ms)
            if logged_ms != (logged_ms := lag.in_place_of(logged_ms)):
                log.save_note(msgspec.msgpack.encode(ClockNote(now_ms, logged_ms)))
    with closing(indexed(log)) as index:
        events = [each.event for each in index.events(0, 999) if hasattr(each, "event")]
    raised = {s: each.round for each in events if each.change == "raised" for s in members(each.rise.sensors)}
    due_ms = {n: gone_ms[n] if n % 2 else ends_ms[n] for n in periods}
    assert raised == {n: next(r for r in range(400) if taken_ms[r] >= due_ms[n]) for n in periods}


def delayed(rng, taken_ms):
    """When each round can be saved, and which of them have waited for a logger in vain."""
    saved_ms, waited = [each + rng.randrange(9000) for each in taken_ms], set()
    for first in range(STEADY_ROUNDS + rng.randrange(40), len(taken_ms), 90):
        late = range(first, min(first + rng.randrange(80), len(taken_ms)))
        batch = rng.choice([len(late), 20, None])  # An outage, a logger's uploads, or a silent logger.
        for place, number in enumerate(late):
            if batch:
                last = min(number - place % batch + batch - 1, late[-1])
                saved_ms[number] = taken_ms[last] + 2000 + 100 * (place % batch)
            else:
                saved_ms[number] += 300_000
                waited.add(number)
    return saved_ms, waited


def test_a_lone_station_s_shelf_runs_out_on_time_though_the_records_clock_is_slow(live):
    live.at(now_s := lag_shown(live))
    post(live.urls[0], "shelve", seconds=300).raise_for_status()
    live.saving = False
    live.pending = rounds(live, now_s - 3600, 11, unreached=[])
    live.pending[5:] = [
        replace(each, channels=decide(live.site, 0, WORSE).channels) for each in live.pending[5:]
    ]
    pending = answered(f"{live.urls[0]}/api/pending/alarms")
    assert [each["shelved"] for each in pending] == [True, False]


def absences_raised(folder, gone, dated_s, saved_s):
    """Works on S5 cover rounds 200 to 219, and it is `gone` in some of 400 rounds.

    Both functions take the time at which a round is taken. They give the time that it bears,
    and that at which it is saved.
    """
    site, start_ms = small_site(folder), int(1000 * START.timestamp())
    log, lag, logged_ms = Log(site), RecordsLag(30_000), 0
    steps = [(saved_s(30 * number), number) for number in range(400)]
    for now_s, number in sorted([*steps, (5990, -1)]):
        now_ms = start_ms + 1000 * now_s
        if number < 0:
            period = start_ms + 6_000_000, start_ms + 6_600_000
            stamp = ActionStamp(start_ms, now_ms, 30_000)
            log.save_note(encode_note(PlanWorks(b"works", [(5, 6)], None, *period, 0, 0, "", "", stamp)))
            continue
        made_up = decide(site, number, unreached=[(5, 6)] * (number in gone))
        log.save(decision := replace(made_up, time_ms=start_ms + 1000 * dated_s(30 * number)))
        lag.take(decision, now_ms)
        if logged_ms != (logged_ms := lag.in_place_of(logged_ms)):
            log.save_note(msgspec.msgpack.encode(ClockNote(now_ms, logged_ms)))
    with closing(indexed(log)) as index:
        events = [each.event for each in index.events(0, 999) if hasattr(each, "event")]
    return [each.round for each in events if each.change == "raised"]


@known_issue("a steady delay passes for a slow clock")
def test_works_hide_no_earlier_absence_though_every_record_takes_ten_minutes_to_arrive(tmp_path):
    gone = range(182, 197)
    assert absences_raised(tmp_path / "prompt", gone, lambda s: s, lambda s: s + 1) == [191]
    raised = absences_raised(tmp_path / "delayed", gone, lambda s: s, lambda s: s + 600)
    with symptom():
        assert raised == [191]


@known_issue("only rounds that come at their own pace show a slow clock")
def test_works_hide_no_later_absence_though_a_logger_with_a_slow_clock_uploads_in_batches(tmp_path):
    gone = range(322, 337)
    assert absences_raised(tmp_path / "prompt", gone, lambda s: s - 3600, lambda s: s + 1) == [331]
    raised = absences_raised(tmp_path / "batches", gone, lambda s: s - 3600, lambda s: s - s % 600 + 571)
    with symptom():
        assert raised == [331]
