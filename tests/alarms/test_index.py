import asyncio
import random
import sqlite3
import threading
from concurrent.futures import ThreadPoolExecutor
from contextlib import closing
from itertools import groupby
from typing import get_args

import pytest

from harness.web.alarms import ALARM, busy_log, mend, post, states
from harness.web.fake import Log, indexed, served, slight
from harness.web.helpers import answered, eventually, get, http, small_site
from oddspan.alarms.notes import Act, encode_note
from oddspan.api.models import ActionKind
from oddspan.history.histories import VALUE_BLOCK, Histories
from oddspan.log.values import Value
from oddspan.paging import indexer
from oddspan.web import service


@pytest.fixture
def cluster(tmp_path):
    with served(small_site(tmp_path), tmp_path, stations=2) as cluster:
        cluster.save(outliers=slight(4), times=3)
        yield cluster


def test_an_acknowledgement_at_one_station_shows_at_the_other(cluster):
    a, b = cluster.urls
    assert states(b) == {ALARM: "new"}
    comment = "'); DROP TABLE episodes; -- <b>hanger 12</b>"
    answer = post(a, "acknowledge", operator="Zoë", comment=comment).json()
    assert answer == get(f"{b}/api/alarms")
    (alarm,) = answer["alarms"]
    assert (alarm["state"], alarm["reading"]["value"], alarm["place"]["name"]) == ("standing", 402.6, "S4")
    assert (alarm["acknowledged"]["operator"], alarm["acknowledged"]["comment"]) == ("Zoë", comment)
    mend(cluster)
    assert states(a) == {}
    cluster.save(outliers=[4], times=3)
    assert states(a) == {"outlier-4-15": "new"}


def test_an_alarm_that_clears_unseen_stays_listed_until_it_is_acknowledged(cluster):
    url = cluster.urls[0]
    cluster.save(unreached=[(5, 6)], times=10)
    mend(cluster)
    assert states(url) == {"unreached-12": "returned"}
    post(url, "acknowledge", "unreached-12")
    assert states(url) == {}
    assert [alarm["state"] for alarm in get(f"{url}/api/sensor", name="S5")["alarms"]] == ["closed"]


def test_a_late_acknowledgement_does_not_silence_a_later_episode(cluster):
    mend(cluster)
    cluster.save(outliers=[4], times=3)
    assert post(cluster.urls[0], "acknowledge").is_success
    assert states(cluster.urls[0]) == {"outlier-4-15": "new"}


def test_an_ended_alarm_keeps_its_own_reading_when_the_next_one_rises(cluster):
    mend(cluster)
    cluster.save(outliers={4: (9000, 5000)}, times=3)
    listed = get(f"{cluster.urls[0]}/api/sensor", name="S4")["alarms"]
    assert [(each["state"], each["reading"]["value"]) for each in listed] == [
        ("new", 900),
        ("closed", 402.6),
    ]


def test_an_acknowledged_alarm_that_gets_much_worse_is_new_again(cluster):
    url = cluster.urls[0]
    post(url, "acknowledge", comment="small")
    cluster.save(outliers={4: (12026, 9632)}, times=3)
    (alarm,) = get(f"{url}/api/alarms")["alarms"]
    assert (alarm["id"], alarm["state"], alarm["severity"], alarm["acknowledged"]) == (ALARM, "new", 8, None)
    assert (alarm["reading"]["value"], alarm["escalated"]["reading"]["value"]) == (402.6, 1202.6)
    assert [action["comment"] for action in alarm["actions"]] == ["small"]
    again = get(f"{url}/api/events")[-1]
    assert (again["change"], again["escalated"], again["reading"]["value"]) == ("raised", True, 1202.6)
    (alarm,) = post(url, "acknowledge", comment="large").json()["alarms"]
    assert (alarm["state"], alarm["acknowledged"]["comment"]) == ("standing", "large")


def test_a_second_acknowledgement_is_kept_beside_the_first(cluster):
    post(cluster.urls[0], "acknowledge", operator="day shift", comment="loose")
    (alarm,) = post(cluster.urls[1], "acknowledge", operator="night shift", comment="tight").json()["alarms"]
    both = [("day shift", "loose"), ("night shift", "tight")]
    assert alarm["acknowledged"] == alarm["actions"][0]
    for actions in (alarm["actions"], get(f"{cluster.urls[0]}/api/events", after=1)):
        assert [(each["operator"], each["comment"]) for each in actions] == both


def test_requests_with_one_key_are_saved_once_at_any_station_even_if_both_reach_the_log(cluster, monkeypatch):
    a, b, held = *cluster.urls, []

    async def paused(note):
        held.append(note)
        await asyncio.Event().wait()

    with monkeypatch.context() as patch:
        patch.setattr(cluster.backends[0], "submit_action", paused)
        patch.setattr("oddspan.web.actions.SAVE_TIMEOUT_S", 0.1)
        assert post(a, "acknowledge", key="press 1").status_code == 503
    assert post(b, "acknowledge", key="press 1").is_success
    cluster.save_note(*held)
    cluster.saving = False
    assert post(a, "acknowledge", key="press 1").is_success
    assert "another action" in post(a, "shelve", key="press 1", seconds=60).json()["detail"]
    assert [event["change"] for event in get(f"{a}/api/events")] == ["raised", "acknowledged"]


def test_a_reset_ends_its_alarms_shelf_so_that_new_damage_pages(cluster):
    url = cluster.urls[0]
    post(url, "acknowledge")
    post(url, "shelve", seconds=7 * 86_400)
    mend(cluster)
    assert states(url) == {}
    cluster.save(outliers=[4], times=3)
    assert states(url) == {"outlier-4-15": "new"}
    events = [(each["change"], each["shelved"]) for each in get(f"{url}/api/events")[-4:]]
    assert events == [("unshelved", False), ("reset", False), ("cleared", False), ("raised", False)]


def test_a_shelf_is_not_printed_on_older_alarms(cluster):
    mend(cluster)
    cluster.save(outliers=[4], times=3)
    post(cluster.urls[0], "shelve", "outlier-4-15", seconds=600)
    history = get(f"{cluster.urls[0]}/api/sensor", name="S4")["alarms"]
    assert [(each["state"], bool(each["shelved"])) for each in history] == [
        ("shelved", True),
        ("closed", False),
    ]


def test_a_closed_alarm_that_sensors_shared_stays_in_each_ones_history(cluster):
    url = cluster.urls[0]
    cluster.save(unreached=[(9, 30)], times=10)
    post(url, "acknowledge", "unreached-12", comment="crane")
    cluster.save(times=10)
    for name, comments in ("S8", []), ("S9", ["crane"]), ("S29", ["crane"]), ("S30", []):
        history = get(f"{url}/api/sensor", name=name)["alarms"]
        assert [each["acknowledged"]["comment"] for each in history if each["state"] == "closed"] == comments


def test_a_restart_does_not_cut_a_sensors_history_in_two(cluster):
    cluster.save(status="refused")
    cluster.save(unreached=[(0, 20)])
    cluster.save(outliers=[4], times=2)
    runs = get(f"{cluster.urls[0]}/api/sensor", name="S4")["runs"]
    spans = [(run["kind"], run["first_round"], run["last_round"]) for run in runs]
    assert spans == [("unreached", 3, 4), ("threshold", 0, 6), ("top", 0, 6)]


def test_a_round_that_contradicts_itself_does_not_stop_the_alarms(cluster):
    cluster.save(outliers=[4, 6], unreached=[(3, 9)], no_reading=[(4, 8)], times=12)
    cluster.save(outliers=[20], times=12)
    assert states(cluster.urls[0])["outlier-20-17"] == "new"


def test_events_are_one_ordered_record_that_can_be_paged_and_selected(cluster):
    url = f"{cluster.urls[0]}/api/events"
    post(cluster.urls[1], "acknowledge")
    cluster.save(outliers=[6], unreached=[(20, 30)], times=10)
    events = get(url)
    assert [(each["number"], each["round"], each["change"], each["alarm"]) for each in events] == [
        (1, 2, "raised", ALARM),
        (2, 2, "acknowledged", ALARM),
        (3, 5, "raised", "outlier-6-5"),
        (4, 12, "raised", "unreached-12"),
        (5, 12, "hidden", ALARM),
    ]
    assert events == get(f"{cluster.urls[1]}/api/events", after=-1, limit=10**30)
    selections = [
        ({"after": 1, "limit": 2}, [2, 3]),
        ({"after": 5}, []),
        ({"before": 10**30, "limit": 2}, [4, 5]),
        ({"sensor": "S25"}, [4]),
        ({"alarm": ALARM, "after": 1}, [2, 5]),
        ({"since": events[2]["time"], "until": events[3]["time"]}, [3]),
        ({"since": "2027-03-02T09:31:01+01:00"}, [3, 4, 5]),
        ({"until": "2027-03-02"}, []),
    ]
    for query, numbers in selections:
        assert [each["number"] for each in get(url, **query)] == numbers, query


def test_a_shelf_holds_a_sensors_later_rises_and_ends_on_time(cluster):
    url = cluster.urls[0]
    assert post(url, "shelve", seconds=600).json()["alarms"][0]["shelved"]["until_round"] == 22
    cluster.save(times=10)
    cluster.save(outliers=[4], times=9)
    assert states(url) == {ALARM: "shelved"}
    cluster.save(outliers=[4])
    assert states(url) == {ALARM: "new"}


def test_a_shelf_can_be_ended_early(cluster):
    post(cluster.urls[0], "shelve", seconds=600)
    post(cluster.urls[1], "shelve", seconds=0)
    assert states(cluster.urls[0]) == {ALARM: "new"}


def test_an_acknowledgement_is_confirmed_only_once_it_is_saved(cluster, monkeypatch):
    url, held = cluster.urls[0], []

    async def never(note):
        held.append(note)
        await asyncio.Event().wait()

    cluster.backends[0].submit_action = never
    monkeypatch.setattr("oddspan.web.actions.SAVE_TIMEOUT_S", 0.1)
    assert post(url, "acknowledge").status_code == 503
    cluster.saving = False
    assert "may still be saved" in post(url, "acknowledge").json()["detail"]
    assert states(url) == {ALARM: "new"}
    (note,) = held
    cluster.saving = True
    cluster.save_note(note)
    assert states(url) == {ALARM: "standing"}


def test_an_action_that_is_waiting_when_its_station_stops_gets_503(cluster):
    waiting = threading.Event()

    async def never(note):
        waiting.set()
        await asyncio.Event().wait()

    cluster.backends[0].submit_action = never
    with ThreadPoolExecutor() as client:
        asked = client.submit(post, cluster.urls[0], "acknowledge")
        assert waiting.wait(30)
        cluster.stop(0)
    assert asked.result().status_code == 503
    assert "is stopping" in asked.result().json()["detail"]


def fall_behind(cluster):
    """Station a misses an alarm, and its acknowledgement under the key "k"."""
    cluster.backends[0].frozen = cluster.tip
    cluster.save(outliers=[6], times=3)
    assert post(cluster.urls[1], "acknowledge", "outlier-6-5", "k").status_code == 200


def test_a_station_that_cannot_catch_up_denies_no_saved_alarm_or_round(cluster, monkeypatch):
    monkeypatch.setattr(service, "CATCH_UP_S", 0.05)
    url = cluster.urls[0]
    fall_behind(cluster)
    assert post(url, "acknowledge", "outlier-6-5", "k").status_code == 503
    assert post(url, "shelve", "outlier-6-5", seconds=60).status_code == 503
    paths = ("2", "3", "3/view")
    assert [http.get(f"{url}/api/rounds/{path}").status_code for path in paths] == [200, 503, 503]


@pytest.mark.parametrize(("alarm", "key", "status"), [("outlier-6-5", "k", 200), ("outlier-7-5", "l", 404)])
def test_a_station_that_is_behind_catches_up_before_it_judges_an_id(cluster, monkeypatch, alarm, key, status):
    monkeypatch.setattr(service, "CATCH_UP_S", 60)
    behind = cluster.backends[0]
    fall_behind(cluster)

    def resume():
        behind.frozen = None
        cluster.wake()

    async def most_saved():
        asyncio.get_running_loop().call_later(0.05, resume)
        return cluster.tip.rounds

    behind.most_saved = most_saved
    assert post(cluster.urls[0], "acknowledge", alarm, key).status_code == status
    assert states(cluster.urls[0]) == {ALARM: "new", "outlier-6-5": "standing"}


@pytest.mark.parametrize(
    ("body", "status"),
    [
        ('{"alarms": ["outlier-4-3"], "seconds": 1}', 404),
        ('{"alarms": [], "seconds": 1}', 422),
        ('{"alarms": ["outlier-4-2"]}', 422),
        ('{"alarms": ["outlier-4-2"], "seconds": NaN}', 422),
        ('{"alarms": ["outlier-4-2"], "seconds": 1e9}', 422),
        ('{"alarms": ["outlier-4-2"], "seconds": 1, "coment": ""}', 422),
        ('{"alarms": ["outlier-4-2"], "seconds": 1, "comment": "\\ud800"}', 422),
        ('{"alarms": ["outlier-4-2"], "seconds": 1, "operator": ""}', 422),
        ('{"alarms": ["outlier-4-2"], "seconds": 1, "operator": " \\u00a0\\u200b"}', 422),
        ('{"alarms": ["\\ud800"], "seconds": 1}', 422),
        ('{"\\ud800": 1}', 422),
        ("{", 422),
        (" " * 70_000, 413),
    ],
    ids=lambda value: str(value)[-40:],
)
def test_a_bad_request_saves_nothing(shared, body, status):
    headers = {"Content-Type": "application/json"}
    response = http.post(f"{shared.urls[0]}/api/alarms/shelve", content=body, headers=headers)
    assert (response.status_code, shared.actions) == (status, [])
    assert response.json()["detail"]


@pytest.fixture(scope="module")
def shared(tmp_path_factory):
    folder = tmp_path_factory.mktemp("shared")
    with served(small_site(folder), folder) as cluster:
        cluster.save(outliers=slight(4), times=3)
        yield cluster


def test_a_restart_reads_only_what_is_new(cluster, monkeypatch):
    file, filed = service.SensorValues._file, []

    async def noted(values):
        rounds = values.rounds
        await file(values)
        filed.append(rounds)

    cluster.stop_all()
    monkeypatch.setattr(service.SensorValues, "_file", noted)
    cluster.start(0)
    cluster.save(outliers=[4], times=600)
    eventually(lambda: max(filed, default=0) >= 2 * VALUE_BLOCK)
    post(cluster.urls[0], "acknowledge")
    cluster.stop(0)
    cluster.save(outliers=[4], times=5)
    cluster.backends[0].rounds_read = 0
    cluster.start(0)
    assert states(cluster.urls[0]) == {ALARM: "standing"}
    eventually(lambda: filed[-1] == cluster.tip.rounds)
    # The index and the filed values each read one round, to see that they are of this log.
    assert cluster.backends[0].rounds_read == 2 + 5


@pytest.mark.parametrize("trouble", ["garbage", "deleted", "another log", "a shorter log", "other delays"])
def test_derived_state_that_cannot_be_trusted_is_rebuilt(cluster, tmp_path, monkeypatch, trouble):
    monkeypatch.setattr(indexer, "RETRY_S", 0.01)
    monkeypatch.setattr(indexer, "PATIENCE_S", 0.2)
    expected = states(cluster.urls[0])
    cluster.stop(0)
    path = cluster.options[0].folder / "derived.sqlite"
    if trouble == "garbage":
        path.write_bytes(random.Random(0).randbytes(20_000))
    elif trouble == "deleted":
        path.unlink()
    elif trouble == "other delays":
        cluster.history = Log(small_site(tmp_path, alarms={"on_rounds": 2})).history
    else:
        cluster.backends[0].log = other = Log(cluster.site)
        other.save(outliers=[6], times=5 if trouble == "another log" else 2)
        expected = {"outlier-6-2": "new"} if trouble == "another log" else {}
    cluster.start(0)
    assert states(cluster.urls[0]) == expected


def test_a_full_scratch_disk_stops_alarms_but_not_rounds(cluster, monkeypatch):
    url, take, tried = cluster.urls[0], Histories.take, []
    cluster.stop(1)
    monkeypatch.setattr(indexer, "RETRY_S", 0.01)
    states(url)
    cluster.stop(0)
    cluster.start(0)
    states(url)

    def full(index, *round):
        tried.append(index.rounds)
        take(index, *round)
        raise sqlite3.OperationalError("database or disk is full")

    with monkeypatch.context() as patch:
        patch.setattr(indexer, "PATIENCE_S", 0.2)
        patch.setattr(Histories, "take", full)
        cluster.save(outliers=[4, 6], times=3)
        assert http.get(f"{url}/api/alarms").status_code == 503
        eventually(lambda: len(tried) > 1)
        assert len(get(f"{url}/api/rounds")) == 6
    assert states(url) == {ALARM: "new", "outlier-6-5": "new"}
    assert set(tried) == {3}  # The snapshot of the first three rounds was never given up.


def test_a_folder_behind_a_symbolic_link_serves_alarms_and_keeps_them(tmp_path):
    (tmp_path / "real ?#%").mkdir()
    (tmp_path / "link").symlink_to("real ?#%")
    with served(small_site(tmp_path), tmp_path / "link") as cluster:
        cluster.save(outliers=[4], times=30)
        assert states(cluster.urls[0]) == {ALARM: "new"}
        cluster.stop(0)
        cluster.backends[0].rounds_read = 0
        cluster.start(0)
        assert (states(cluster.urls[0]), cluster.backends[0].rounds_read) == ({ALARM: "new"}, 1)


def test_stations_agree_however_they_read_the_log(tmp_path):
    with served(small_site(tmp_path), tmp_path, stations=2) as cluster:
        cluster.stop(1)
        busy_log(cluster, 1, 700)
        cluster.save(outliers={4: (4000, 1000)}, times=3)
        cluster.save(values=[Value(4, 5000, 1)], times=10)
        own = answered(f"{cluster.urls[0]}/api/sensor", name="S4")["alarms"]
        hidden = next(each["id"] for each in own if each["kind"] == "outlier")
        cluster.save_note(encode_note(Act(b"reset", (hidden,), "", "", reset=True)))
        cluster.start(1)
        assert states(cluster.urls[0]) == states(cluster.urls[1])
    dumps = []
    for options in cluster.options:
        with closing(sqlite3.connect(options.folder / "derived.sqlite")) as db:
            dumps.append("".join(sorted(row for row in db.iterdump() if '"progress"' not in row)))
    memories = [indexed(cluster, each.folder / "derived.sqlite").memory for each in cluster.options]
    assert (dumps[0], memories[0]) == (dumps[1], memories[1])
    assert all(f"'{kind}'" in dumps[0] for kind in ("raised", "cleared", *get_args(ActionKind)))


def true_runs(truth, sensor):
    missing = ("unreached", "no_reading")
    for kind, blind in (
        ("threshold", missing),
        ("top", missing),
        ("no_reading", missing[:1]),
        ("unreached", ()),
    ):
        hidden = [any(sensor in having[each] for each in blind) for having in truth]
        told = [(n, sensor in having[kind]) for n, having in enumerate(truth) if not hidden[n]]
        for listed, group in groupby(told, lambda pair: pair[1]):
            if listed:
                rounds = [n for n, _ in group]
                yield kind, rounds[0], rounds[-1]


def test_a_sensors_history_matches_the_rounds_page_by_page(tmp_path):
    with served(small_site(tmp_path), tmp_path) as cluster:
        truth = busy_log(cluster, 2, 200)
        url = f"{cluster.urls[0]}/api/sensor"
        states(cluster.urls[0])
        cluster.backends[0].rounds_read = 0
        for sensor in (0, 7, 16, 31, 39):
            found, page = [], {"next": 10**6}
            while page["next"] is not None:
                page = get(url, name=f"S{sensor}", before=page["next"], limit=3)
                found += [(run["kind"], run["first_round"], run["last_round"]) for run in page["runs"]]
            assert sorted(found) == sorted(true_runs(truth, sensor))
        assert cluster.backends[0].rounds_read == 0
        assert [http.get(url, params={"name": name}).status_code for name in ("G0", "' OR 1 --")] == [
            404,
            404,
        ]
