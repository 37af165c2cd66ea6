import asyncio
import json
import random
import sqlite3
import threading
from contextlib import closing
from http.server import BaseHTTPRequestHandler, HTTPServer
from typing import get_args

import pytest

from oddspan.station.alarms_notes import Act, encode_note
from oddspan.station.decision import ranges
from oddspan.web import keeper, routes_alarms, runs, webhook
from oddspan.web.ledger import Ledger
from oddspan.web.models import ChangeKind
from tests.web.fake import Log, served
from tests.web.helpers import eventually, get, http, small_site

ALARM = "outlier-4-2"


@pytest.fixture
def cluster(tmp_path):
    with served(small_site(tmp_path), tmp_path, stations=2) as cluster:
        cluster.save(outliers=[4], times=3)
        yield cluster


def states(url):
    answer = eventually(lambda: (response := http.get(f"{url}/api/alarms")).is_success and response)
    return {alarm["id"]: alarm["state"] for alarm in answer.json()["alarms"]}


def post(url, action, alarm=ALARM, **more):
    return http.post(f"{url}/api/alarms/{action}", json={"alarms": [alarm], **more})


def test_an_acknowledgement_at_one_station_shows_at_the_other(cluster):
    a, b = cluster.urls
    assert states(b) == {ALARM: "new"}
    comment = "'); DROP TABLE episodes; -- <b>hanger 12</b>"
    answer = post(a, "acknowledge", operator="Zoë", comment=comment).json()
    assert answer == get(f"{b}/api/alarms")
    (alarm,) = answer["alarms"]
    assert (alarm["state"], alarm["reading"]["value"], alarm["place"]["name"]) == ("standing", 402.6, "S4")
    assert (alarm["acknowledged"]["operator"], alarm["acknowledged"]["comment"]) == ("Zoë", comment)
    cluster.save(times=10)
    assert states(a) == {}
    cluster.save(outliers=[4], times=3)
    assert states(a) == {"outlier-4-15": "new"}


def test_an_alarm_that_clears_unseen_stays_listed_until_it_is_acknowledged(cluster):
    url = cluster.urls[0]
    cluster.save(times=10)
    assert states(url) == {ALARM: "returned"}
    post(url, "acknowledge")
    assert states(url) == {}
    assert [alarm["state"] for alarm in get(f"{url}/api/sensor", name="S4")["alarms"]] == ["closed"]


def test_a_late_acknowledgement_does_not_silence_a_later_episode(cluster):
    cluster.save(times=10)
    cluster.save(outliers=[4], times=3)
    assert post(cluster.urls[0], "acknowledge").is_success
    assert states(cluster.urls[0]) == {"outlier-4-15": "new"}


def test_a_shelf_holds_a_sensors_later_alarms_and_ends_on_time(cluster):
    url = cluster.urls[0]
    assert post(url, "shelve", seconds=600).json()["alarms"][0]["shelved"]["until_round"] == 22
    cluster.save(times=10)
    cluster.save(outliers=[4], times=9)
    assert states(url) == {"outlier-4-15": "shelved"}
    cluster.save(outliers=[4])
    assert states(url) == {"outlier-4-15": "new"}


def test_a_shelf_can_be_ended_early(cluster):
    post(cluster.urls[0], "shelve", seconds=600)
    post(cluster.urls[1], "shelve", seconds=0)
    assert states(cluster.urls[0]) == {ALARM: "new"}


def test_an_acknowledgement_is_confirmed_only_once_it_is_saved(cluster, monkeypatch):
    url, held = cluster.urls[0], []

    async def never(note):
        held.append(note)
        await asyncio.Event().wait()

    cluster.backends[0].submit = never
    monkeypatch.setattr(routes_alarms, "SAVE_TIMEOUT_S", 0.1)
    assert post(url, "acknowledge").status_code == 503
    cluster.saving = False
    assert "nothing was saved" in post(url, "acknowledge").json()["detail"]
    assert states(url) == {ALARM: "new"}
    (note,) = held
    cluster.save_note(note)
    assert states(url) == {ALARM: "standing"}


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
    assert (response.status_code, shared.notes) == (status, [])
    assert response.json()["detail"]


@pytest.fixture(scope="module")
def shared(tmp_path_factory):
    folder = tmp_path_factory.mktemp("shared")
    with served(small_site(folder), folder) as cluster:
        cluster.save(outliers=[4], times=3)
        yield cluster


def test_a_restart_reads_only_what_is_new(cluster):
    cluster.save(outliers=[4], times=600)
    post(cluster.urls[0], "acknowledge")
    cluster.stop(0)
    cluster.save(outliers=[4], times=5)
    cluster.backends[0].rounds_read = 0
    cluster.start(0)
    assert states(cluster.urls[0]) == {ALARM: "standing"}
    assert cluster.backends[0].rounds_read == 1 + 5


@pytest.mark.parametrize("trouble", ["garbage", "deleted", "another log", "a shorter log", "other delays"])
def test_derived_state_that_cannot_be_trusted_is_rebuilt(cluster, tmp_path, monkeypatch, trouble):
    monkeypatch.setattr(keeper, "RETRY_S", 0.01)
    monkeypatch.setattr(keeper, "PATIENCE_S", 0.2)
    expected = states(cluster.urls[0])
    cluster.stop(0)
    path = cluster.options[0].folder / "derived.sqlite"
    if trouble == "garbage":
        path.write_bytes(random.Random(0).randbytes(20_000))
    elif trouble == "deleted":
        path.unlink()
    elif trouble == "other delays":
        cluster.backends[0].site = small_site(tmp_path, alarms={"on_rounds": 2})
        expected = {"outlier-4-1": "new"}
    else:
        cluster.backends[0].log = other = Log(cluster.site)
        other.save(outliers=[6], times=5 if trouble == "another log" else 2)
        expected = {"outlier-6-2": "new"} if trouble == "another log" else {}
    cluster.start(0)
    assert states(cluster.urls[0]) == expected


def test_a_full_disk_stops_alarms_but_not_rounds(cluster, monkeypatch):
    url, take, deleted = cluster.urls[0], Ledger._take_round, []
    monkeypatch.setattr(keeper, "RETRY_S", 0.01)
    states(url)

    def full(ledger, decision):
        take(ledger, decision)
        error = sqlite3.OperationalError("database or disk is full")
        error.sqlite_errorcode = sqlite3.SQLITE_FULL
        raise error

    with monkeypatch.context() as patch:
        patch.setattr(keeper, "PATIENCE_S", 0.2)
        patch.setattr(Ledger, "_take_round", full)
        patch.setattr("oddspan.station.trouble.ROOM_BYTES", 2**62)
        patch.setattr(Ledger, "delete", deleted.append)
        cluster.save(outliers=[4, 6], times=3)
        assert http.get(f"{url}/api/alarms").status_code == 503
        assert len(get(f"{url}/api/rounds")) == 6
    assert (states(url), deleted) == ({ALARM: "new", "outlier-6-5": "new"}, [])


def busy_log(cluster, seed, rounds):
    """Returns the lists that each sensor was in, round by round."""
    rng, fates, truth = random.Random(seed), ["fine"] * 40, []
    for number in range(rounds):
        start = rng.randrange(40)
        fate = rng.choice(["fine", "threshold", "top", "unreached", "no_reading"])
        stop = min(40, start + rng.choice([1, 3, 30]))
        fates[start:stop] = [fate] * (stop - start)
        having = {
            kind: [s for s in range(40) if fates[s] == kind]
            for kind in ("threshold", "top", "unreached", "no_reading")
        }
        having["top"] += having["threshold"]
        missing = {kind: ranges(having[kind]) for kind in ("unreached", "no_reading")}
        cluster.save(outliers=having["threshold"], top=having["top"], **missing)
        truth.append(having)
        for _ in range(rng.randrange(3)):
            named = tuple(f"outlier-{s}-{number - rng.randrange(5)}" for s in having["threshold"])
            act = Act(rng.randbytes(8), named, "", str(number), rng.choice([None, 0, 2, 20]))
            cluster.save_note(rng.choice([encode_note(act), encode_note(act), b"from a later version"]))
    return truth


def test_stations_agree_however_they_read_the_log(tmp_path):
    with served(small_site(tmp_path), tmp_path, stations=2) as cluster:
        cluster.stop(1)
        busy_log(cluster, 1, 700)
        cluster.start(1)
        assert states(cluster.urls[0]) == states(cluster.urls[1])
    dumps = []
    for options in cluster.options:
        with closing(sqlite3.connect(options.folder / "derived.sqlite")) as db:
            dumps.append(dict(db.execute("SELECT * FROM rows")))
    assert dumps[0] == dumps[1]
    assert all(kind in str(dumps[0]) for kind in get_args(ChangeKind))


def test_a_sensors_history_matches_the_rounds_page_by_page(tmp_path, monkeypatch):
    monkeypatch.setattr(runs, "PAGE_ROUNDS", 16)
    with served(small_site(tmp_path), tmp_path) as cluster:
        truth = busy_log(cluster, 2, 200)
        url = f"{cluster.urls[0]}/api/sensor"
        states(cluster.urls[0])
        cluster.backends[0].rounds_read = 0
        for sensor in (0, 7, 16, 31, 39):
            found, page = [], {"next": 10**6}
            while page["next"] is not None:
                page = get(url, name=f"S{sensor}", before=page["next"], limit=3)
                for run in page["runs"]:
                    found += [(n, run["kind"]) for n in range(run["first_round"], run["last_round"] + 1)]
            expected = [
                (n, kind) for n, having in enumerate(truth) for kind in having if sensor in having[kind]
            ]
            assert sorted(found) == sorted(expected)
        assert cluster.backends[0].rounds_read == 0
        assert [http.get(url, params={"name": name}).status_code for name in ("G0", "' OR 1 --")] == [
            404,
            404,
        ]


@pytest.fixture
def hook(monkeypatch):
    """A receiver that records every request, and answers with its `status`."""
    monkeypatch.setattr(webhook, "LAST_RETRY_S", 0.05)

    class Handler(BaseHTTPRequestHandler):
        def do_POST(self):
            status = server.status
            body = json.loads(self.rfile.read(int(self.headers["Content-Length"])))
            (server.accepted if status == 204 else server.refused).append(body)
            self.send_response(status)
            self.end_headers()

        def log_message(self, *_):
            pass

    with HTTPServer(("127.0.0.1", 0), Handler) as server:
        server.status, server.accepted, server.refused = 204, [], []
        server.url = f"http://127.0.0.1:{server.server_port}/"
        threading.Thread(target=server.serve_forever, args=(0.02,)).start()
        yield server
        server.shutdown()


def changes(deliveries):
    return [
        (c["change"], c["alarm"], c["round"], c["shelved"]) for each in deliveries for c in each["changes"]
    ]


def test_the_webhook_tells_each_change_once_in_order_when_nothing_fails(tmp_path, hook):
    with served(small_site(tmp_path), tmp_path, stations=2, webhook=hook.url) as cluster:
        cluster.save(outliers=[4], times=3)
        post(cluster.urls[1], "acknowledge", comment="seen")
        post(cluster.urls[0], "shelve", seconds=360)
        cluster.save(unreached=[(10, 30)], times=12)
        eventually(lambda: len(changes(hook.accepted)) >= 6)
    assert changes(hook.accepted) == [
        ("raised", ALARM, 2, False),
        ("acknowledged", ALARM, 2, False),
        ("shelved", ALARM, 2, True),
        ("cleared", ALARM, 12, True),
        ("raised", "unreached-12", 12, False),
        ("unshelved", ALARM, 14, False),
    ]
    assert hook.accepted[1]["changes"][0]["action"]["comment"] == "seen"


def test_the_webhook_loses_nothing_through_refusals_restarts_and_failover(tmp_path, hook):
    rng = random.Random(3)
    with served(small_site(tmp_path), tmp_path, stations=2, webhook=hook.url) as cluster:
        for turn in range(6):
            hook.status = 500
            refusals = len(hook.refused)
            busy_log(cluster, turn, 60)
            eventually(lambda: len(hook.refused) > refusals)  # noqa: B023
            hook.status, accepted = 204, len(hook.accepted)
            eventually(lambda: len(hook.accepted) > accepted)  # noqa: B023
            index = "ab".index(cluster.leader)
            cluster.stop(index)
            cluster.leader = rng.choice("ab")
            cluster.wake()
            cluster.start(index)
        cluster.save(outliers=[0], times=14)
        cluster.save(times=10)
        last = cluster.tip.rounds - 1
        eventually(lambda: changes(hook.accepted)[-1][2] == last)
    with closing(
        sqlite3.connect(cluster.options["ab".index(cluster.leader)].folder / "derived.sqlite")
    ) as db:
        expected = sorted(
            int(key[8:]) for (key,) in db.execute("SELECT key FROM rows WHERE key LIKE 'changes %'")
        )
    first = {}
    for delivery in hook.accepted:
        assert first.setdefault(delivery["sequence"], delivery) == delivery
    assert list(first) == expected


def test_a_failing_webhook_is_logged_once_and_never_with_its_url(tmp_path, hook, caplog):
    caplog.set_level("INFO")
    hook.status = 500
    with served(small_site(tmp_path), tmp_path, webhook=f"{hook.url}secret") as cluster:
        cluster.save(outliers=[4], times=3)
        eventually(lambda: len(hook.refused) > 3)
        hook.status = 204
        eventually(lambda: "no longer failing" in caplog.text)
    assert caplog.text.count("the webhook failed: <Response [500") == 1
    assert "secret" not in caplog.text


def test_a_webhook_added_to_an_old_log_starts_a_day_back(tmp_path, hook):
    with served(small_site(tmp_path), tmp_path, webhook=hook.url) as cluster:
        cluster.stop(0)
        cluster.save(outliers=[4], times=3)
        cluster.save(outliers=[4, 6], times=2880)
        cluster.start(0)
        eventually(lambda: hook.accepted)
    assert changes(hook.accepted) == [("raised", "outlier-6-5", 5, False)]


def test_a_new_leader_does_not_repeat_what_is_known_to_be_delivered(tmp_path, hook):
    with served(small_site(tmp_path), tmp_path, stations=2, webhook=hook.url) as cluster:
        cluster.save(outliers=[4], times=3)
        eventually(lambda: cluster.notes)
        cluster.stop(0)
        cluster.leader = "b"
        cluster.save(outliers=[4, 6], times=3)
        eventually(lambda: len(cluster.notes) == 2)
    assert [change[1] for change in changes(hook.accepted)] == [ALARM, "outlier-6-5"]
