import json
import socket
import threading
from contextlib import ExitStack
from itertools import islice
from types import SimpleNamespace

import msgspec
import numpy as np
import pytest

from harness.web.fake import decide, served
from harness.web.helpers import bridge, eventually, get, http, small_site, stream
from oddspan.api import models, rosters
from oddspan.api.views import Views
from oddspan.client import follow
from oddspan.log.database import StoreError
from oddspan.log.decision import Band, Explanation, Pass, refused
from oddspan.protocol.health import Gauge
from oddspan.web import rendered
from oddspan.web.turns import in_turn


@pytest.fixture
def cluster(tmp_path):
    with served(small_site(tmp_path), tmp_path, stations=2) as cluster:
        yield cluster


def test_a_round_has_the_published_shape(cluster):
    cluster.save(times=41)
    cluster.save(outliers={6: (4026, 1632)}, unreached=[(8, 10)], no_reading=[(2, 3)])
    flag = {"sensor": "S6", "value": 402.6, "distance": 163.2}
    for url in cluster.urls:
        assert get(f"{url}/api/rounds/41") == {
            "lost_relays": [],
            "round": 41,
            "time": "2027-03-02T08:50:30Z",
            "status": "partial",
            "reason": None,
            "decided_after_s": 9.4,
            "covered": 37,
            "unreached": ["S8", "S9"],
            "no_reading": ["S2"],
            "channels": {
                "strain": {
                    "too_few": False,
                    "threshold": [{**flag, "certain": True}],
                    "top": [flag],
                    "beyond": [],
                },
                "vibration": {"too_few": False, "threshold": [], "top": [], "beyond": []},
            },
            "revision": 0,
            "clock": 0,
            "tick": 41,
            "fed": False,
            "previous": cluster.entries[40].digest.hex(),
            "digest": cluster.entries[41].digest.hex(),
        }


def test_a_refused_round_lists_every_sensor_as_unreached(cluster):
    cluster.save(status="refused")
    found = get(f"{cluster.urls[0]}/api/rounds/0")
    assert (found["covered"], found["unreached"]) == (0, [f"S{n}" for n in range(40)])
    assert found["reason"] and list(found["channels"]) == ["strain", "vibration"]


def test_pages_are_in_order_and_end_at_the_last_saved_round(cluster):
    url = f"{cluster.urls[0]}/api/rounds"
    assert get(url) == []
    cluster.save(times=1100)

    def numbers(**params):
        return [each["round"] for each in get(url, **params)]

    assert numbers(after=40, limit=3) == [41, 42, 43]
    assert numbers() == list(range(100))
    assert numbers(limit=10**9) == list(range(1000))
    assert numbers(after=1097) == [1098, 1099]
    assert numbers(after=1099) == numbers(after=10**30) == []
    assert [http.get(f"{url}/{n}").status_code for n in (1099, 1100, -1, 10**30)] == [200, 404, 404, 404]
    assert [each["round"] for each in get(f"{cluster.urls[0]}/api/timeline", before=9, limit=2)] == [7, 8]


def test_a_wrong_parameter_is_named(cluster):
    response = http.get(f"{cluster.urls[0]}/api/rounds?after=soon")
    assert response.status_code == 422
    assert response.json()["detail"] == "after must be a whole number"


def test_a_station_that_has_not_caught_up_answers_503_for_rounds_and_alarms(cluster):
    cluster.save()
    url = cluster.urls[0]
    get(f"{url}/api/rounds/0")
    cluster.backends[0].serving = False
    for path in ("rounds", "rounds/0", "rounds/0/view", "stream", "timeline", "alarms", "sensor?name=S0"):
        response = http.get(f"{url}/api/{path}")
        assert response.status_code == 503
        assert "waiting to hear from b" in response.json()["detail"]
    assert get(f"{url}/api/status")["awaiting"] == ["b"]
    assert "oddspan_serving 0.0" in http.get(f"{url}/metrics").text


def test_a_store_that_cannot_be_read_is_503_and_ends_the_stream(cluster):
    def broken(first, limit):
        raise StoreError("the store is being repaired")

    cluster.backends[0].rounds = broken
    cluster.save()
    assert http.get(f"{cluster.urls[0]}/api/rounds").status_code == 503
    with stream(cluster.urls[0]) as events:
        assert list(events) == []


def test_a_pending_round_is_not_served_as_a_round(cluster):
    url = cluster.urls[0]
    cluster.pending.append(decide(cluster.site, 0, [2]))
    (pending,) = get(f"{url}/api/pending")
    assert get(f"{url}/api/rounds") == []
    cluster.save(cluster.pending.pop())
    assert pending.items() < get(f"{url}/api/rounds/0").items()


def test_the_stream_gives_old_rounds_then_new_ones_and_resumes_elsewhere(cluster):
    cluster.save(times=70)
    with stream(cluster.urls[0]) as events:
        seen = list(islice(events, 70))
        cluster.save(outliers=[2])
        seen.append(next(events))
        cluster.stop(0)
        assert list(events) == []
    cluster.save(times=2)
    # A browser that reconnects keeps its first URL, so the header must win.
    with stream(cluster.urls[1], {"Last-Event-ID": "70"}, after=3) as events:
        seen += islice(events, 2)
    assert seen == list(enumerate(get(f"{cluster.urls[1]}/api/rounds")))


def test_a_stream_waits_at_a_station_that_is_behind_the_client(cluster):
    with stream(cluster.urls[0], after=4) as events:
        cluster.save(times=6)
        assert next(events)[0] == 5


def test_a_stream_ends_when_its_station_stops_serving(cluster):
    with stream(cluster.urls[0]) as events:
        cluster.backends[0].serving = False
        cluster.save()
        assert list(events) == []


def test_an_idle_stream_says_whether_the_station_is_saving(cluster):
    with http.stream("GET", f"{cluster.urls[0]}/api/stream") as response:
        comments = (line for line in response.iter_lines() if line.startswith(":"))
        assert next(comments) == ": saving"
        cluster.saving = False
        assert ": not saving" in islice(comments, 3)


def test_a_stream_keeps_talking_while_a_round_is_slow_to_render(cluster, monkeypatch):
    monkeypatch.setattr(rendered, "KEEP_ALIVE_S", 0.05)
    read, done = cluster.backends[0].rounds, threading.Event()
    cluster.backends[0].rounds = lambda *page: done.wait(60) and read(*page)
    cluster.save()
    with http.stream("GET", f"{cluster.urls[0]}/api/stream") as response:
        lines = response.iter_lines()
        assert ": working" in islice(lines, 3)
        done.set()
        assert "id: 0" in lines


def test_many_clients_share_one_reading_of_each_round(cluster):
    url = cluster.urls[0]
    with ExitStack() as stack:
        clients = [stack.enter_context(stream(url)) for _ in range(30)]
        for number in range(3):
            cluster.save()
            assert [next(events)[0] for events in clients] == [number] * 30
        assert "oddspan_stream_clients 30.0" in http.get(f"{url}/metrics").text
    # Once each for the streams and the alarms, the first for its version, and the last for the metrics.
    assert cluster.backends[0].rounds_read == 3 + 3 + 1 + 1
    eventually(lambda: "oddspan_stream_clients 0.0" in http.get(f"{url}/metrics").text)


def test_a_client_that_never_reads_holds_nobody_up_and_loses_nothing(tmp_path):
    with served(bridge(tmp_path, 1), tmp_path) as cluster, socket.socket() as stalled:
        stalled.setsockopt(socket.SOL_SOCKET, socket.SO_RCVBUF, 16384)
        stalled.connect(("127.0.0.1", cluster.options[0].port))
        stalled.sendall(b"GET /api/stream HTTP/1.0\r\nHost: localhost\r\n\r\n")
        with stream(cluster.urls[0]) as events:
            for number in range(120):
                cluster.save(status="refused")
                assert next(events)[0] == number
        lines = (line for line in stalled.makefile("rb") if line.startswith(b"id: "))
        assert [int(line[4:]) for line in islice(lines, 120)] == list(range(120))


def test_pages_and_views_stay_small_when_most_of_a_large_site_is_unreached(tmp_path):
    site = bridge(tmp_path, 40)
    with served(site, tmp_path) as cluster:
        url = cluster.urls[0]
        cluster.save(status="refused", times=50)
        cluster.save(unreached=[(n, n + 1) for n in range(0, 100_000, 2)])
        page = http.get(f"{url}/api/rounds").content
        assert len(page) < 2 * rendered.PAGE_BYTES
        assert [len(each["unreached"]) for each in json.loads(page)][:2] == [240_000] * 2
        unreached = get(f"{url}/api/rounds/50/view")["unreached"]
        assert (unreached["count"], len(unreached["ranges"]), unreached["exact"]) == (50_000, 20_000, False)
        layout = get(f"{url}/api/layout")
        assert len(layout["x"]) == 100_000
        assert layout["names"][-1] == site.names[layout["numbers"][-1]]


def test_a_view_says_where_a_flag_is_and_why(cluster):
    bands = [[Band(-10, 9, 11, True, "pruned"), Band(900, 900, 1, False, "pulled")], []]
    top = {2: (900, 891), 4: (0, 3)}
    cluster.save(outliers={2: (900, 891)}, top=top, explanation=Explanation(bands, [Pass(1, 1)] * 2))
    with stream(cluster.urls[0], view=True) as events:
        view = msgspec.convert(next(events)[1], models.RoundView)
    assert view.passes == 2
    assert view.channels["strain"].flags == [
        models.Flag("S2", 2, (2, 0, 0), 90.0, 89.1, True, True, 1),
        models.Flag("S4", 4, (4, 0, 0), 0.0, 0.3, False, None, 2),
    ]
    assert view.channels["strain"].buckets[0] == models.Bucket(-1.0, 0.9, 11, True, "pruned")


def test_health_merges_the_hosts_that_still_report(cluster):
    url = f"{cluster.urls[0]}/api/health"
    assert get(url)["worst"] is None
    for host, (round, charge) in enumerate([(50, 2283.0), (50, 500.0), (3, 9000.0)]):
        sensors, radio = np.arange(3) + 3 * host, np.array([50, 60, charge - 100])
        gauge = Gauge(host, sensors, sensors[:1])
        cluster.health.append(gauge.report(round, 50 + 100 * host, 1000, radio, radio + 100))
    cluster.save()
    eventually(lambda: get(url)["recent_shares"] == [[50, 0.1]])
    health = get(url)
    assert (health["hosts"], health["share_of_raw"], health["single_parent_count"]) == (2, 0.1, 2)
    assert [load["place"]["name"] for load in health["busiest"][:2]] == ["S2", "S5"]
    assert health["worst"]["life_years"] == pytest.approx(3, rel=0.002)


def test_all_requests_share_one_merging_of_the_same_reports(cluster, monkeypatch):
    merge, merged = Views.health, []
    monkeypatch.setattr(Views, "health", lambda views, *given: merged.append(1) or merge(views, *given))
    gauge, radio = Gauge(0, np.arange(3), np.arange(1)), np.ones(3)
    for round in range(2):
        cluster.health[:] = [gauge.report(round, 50, 1000, radio, radio + 100)]
        assert [get(f"{cluster.urls[0]}/api/health")["round"] for _ in range(3)] == [round] * 3
        assert "oddspan_hosts_reporting 1.0" in http.get(f"{cluster.urls[0]}/metrics").text
        assert len(merged) == round + 1


def test_charge_left_and_the_low_battery_alarm_follow_the_saved_reports(cluster):
    cluster.save(charges=[(1, 2500), (4, 8999)])
    cluster.save(charges=[(4, 9000)])
    cluster.save(status="refused", times=20)
    for url in cluster.urls:
        batteries = get(f"{url}/api/health")["batteries"]
        lowest = [(each["place"]["name"], each["left_mah"], each["round"]) for each in batteries["lowest"]]
        assert (batteries["reported"], batteries["low"], lowest) == (2, 1, [("S4", 200, 1), ("S1", 1500, 0)])
        assert "oddspan_least_charge_ratio 0.1\n" in http.get(f"{url}/metrics").text
    cluster.save(charges=[(4, 0)])
    history = get(f"{url}/api/sensor?name=S4")
    (alarm,) = (each for each in history["alarms"] if each["kind"] == "low_battery")
    assert (alarm["raised_round"], alarm["cleared_round"], history["battery"]["left_share"]) == (1, 22, 1)
    assert "oddspan_batteries_low 0.0\n" in http.get(f"{url}/metrics").text


def test_rounds_shorter_than_a_second_have_distinct_times(tmp_path):
    with served(small_site(tmp_path, round_seconds=2.5), tmp_path) as cluster:
        cluster.save(times=2)
        assert get(f"{cluster.urls[0]}/api/rounds/1")["time"] == "2027-03-02T08:30:02.500Z"


@pytest.mark.parametrize(("sensors", "channels"), [(5, 1), (9000, 3)])
def test_a_refusal_that_was_saved_with_the_counts_of_another_folder_is_served(tmp_path, sensors, channels):
    with served(bridge(tmp_path, 1), tmp_path) as cluster:
        cluster.save()
        cluster.save(refused(1, "nobody decided", sensors, channels))
        cluster.save()
        (url,), site = cluster.urls[:1], cluster.site
        round = get(f"{url}/api/rounds")[1]
        assert (len(round["unreached"]), len(round["channels"])) == (site.sensors, len(site.channels))
        for path in "rounds/1/view", "values", "events", "absences?round=1", "timeline":
            get(f"{url}/api/{path}")


def test_a_client_can_ask_for_ranges_of_sensors(cluster):
    cluster.save(unreached=[(8, 12), (20, 21)], no_reading=[(2, 4)])
    cluster.save(status="refused")
    url = cluster.urls[0]
    first, refusal = page = get(f"{url}/api/rounds?ranges=true")
    runs = [("S8", "S11", 4), ("S20", "S20", 1), ("S2", "S3", 2), ("S0", "S39", 40)]
    assert [
        tuple(each.values()) for each in first["unreached"] + first["no_reading"] + refusal["unreached"]
    ] == runs
    named = get(f"{url}/api/rounds/0")
    assert get(f"{url}/api/rounds/0?ranges=true") == named | {
        key: first[key] for key in ("unreached", "no_reading")
    }
    followed = islice(follow(url, ranges=True), 2)
    assert list(followed) == msgspec.convert(page, list[models.RangedRound])


@pytest.mark.parametrize("as_ranges", [False, True])
def test_lists_of_sensors_follow_a_reordered_roster(as_ranges):
    site = SimpleNamespace(names=list("abcdef"), order=np.array([3, 4, 0, 1, 5, 2]))
    own = rosters.Rosters(site, as_ranges)
    listed = json.loads(own.encode(own.of([(0, 4)])))
    runs = [{"first": "c", "last": "d", "sensors": 2}, {"first": "a", "last": "b", "sensors": 2}]
    assert listed == (runs if as_ranges else list("cdab"))


def test_a_long_list_is_spelt_out_only_as_it_is_sent_and_reads_the_same(tmp_path, monkeypatch):
    def answers(folder):
        with served(bridge(folder, 2), folder) as cluster:
            cluster.save(unreached=[(5, 6250)], no_reading=[(6260, 6290)])
            cluster.save(status="refused")
            url = cluster.urls[0]
            first, second = (get(f"{url}/api/rounds?after={after}&limit=1")[0] for after in (-1, 0))
            assert [get(f"{url}/api/rounds/{number}") for number in (0, 1)] == [first, second]
            assert list(islice(follow(url), 2)) == msgspec.convert([first, second], list[models.Round])
            return [each[key] for each in (first, second) for key in ("unreached", "no_reading")]

    held, spelt = answers(tmp_path / "held"), []
    monkeypatch.setattr(rosters, "LONG_NAMES", 20)
    monkeypatch.setattr(rosters, "NAMES_AT_ONCE", 999)
    monkeypatch.setattr(rendered, "in_turn", lambda work, *more: spelt.append(work) or in_turn(work, *more))
    assert answers(tmp_path / "long") == held
    assert list(map(len, held)) == [6245, 30, 12000, 0] and spelt.count(next) > 3 * 18
