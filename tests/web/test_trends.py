"""Saved values and pins, over HTTP and from every kind of source."""

import sqlite3
from contextlib import closing, suppress

import pytest

import oddspan
from harness.web.fake import served
from harness.web.helpers import eventually, get, http, small_site, with_sensor
from oddspan.history.histories import VALUE_BLOCK
from oddspan.log.database import connect
from oddspan.log.values import Value
from oddspan.web import sensor_values


@pytest.fixture
def cluster(tmp_path):
    with served(small_site(tmp_path, alarms={"watched_sensors": 9}), tmp_path, stations=2) as cluster:
        yield cluster


def values(cluster, name, **query):
    found = get(f"{cluster.urls[0]}/api/sensor/values", name=name, **query)
    return [(each["round"], each["value"], each["distance"]) for each in found]


def await_filing(cluster):
    def filed():
        path = cluster.options[0].folder / sensor_values.FILE
        with suppress(sqlite3.Error), closing(connect(path, "ro")) as db:
            return db.execute("SELECT max(key) >> 32 FROM parts").fetchone()[0]

    eventually(lambda: filed() == cluster.tip.rounds // VALUE_BLOCK - 1)
    eventually(lambda: http.get(f"{cluster.urls[0]}/api/alarms").is_success)


def pin(cluster, name, station=0, key=None, **more):
    headers = {"Idempotency-Key": key} if key else None
    return http.post(f"{cluster.urls[station]}/api/sensor/pin", json={"name": name, **more}, headers=headers)


def whys(watched):
    return {each["place"]["name"]: each["why"] for each in watched}


def test_a_sensors_values_come_from_its_flags_and_from_beside_them_in_its_unit(cluster):
    cluster.save(outliers={4: (4026, 1632)}, values=[Value(3, -7, 0)])
    cluster.save(status="refused")
    cluster.save(values=[Value(4, 1003, None)])
    assert get(f"{cluster.urls[1]}/api/sensor/values", name="S4") == [
        {"round": 0, "time": "2027-03-02T08:30:00Z", "channel": "strain", "value": 402.6, "distance": 163.2},
        {"round": 2, "time": "2027-03-02T08:31:00Z", "channel": "strain", "value": 100.3, "distance": None},
    ]
    assert values(cluster, "S3") == [(0, -0.07, 0)]
    assert values(cluster, "S4", after=0) == [(2, 100.3, None)]
    assert values(cluster, "S4", limit=1) == [(0, 402.6, 163.2)]
    assert (
        values(cluster, "S4", after=10**30) == values(cluster, "S4", limit=0) == values(cluster, "S5") == []
    )
    assert http.get(f"{cluster.urls[0]}/api/sensor/values?name=G0").status_code == 404


def test_scattered_values_are_paged_whole_without_reading_the_rounds_between(cluster, monkeypatch):
    monkeypatch.setattr(sensor_values, "MOST_BLOCKS", 1)
    rounds = [VALUE_BLOCK - 1, VALUE_BLOCK, 9 * VALUE_BLOCK + 5]
    for number in rounds:
        cluster.save(times=number - cluster.tip.rounds)
        cluster.save(values=[Value(4, number, None)])
    await_filing(cluster)
    found, cluster.backends[0].rounds_read = [], 0
    while page := values(cluster, "S4", after=found[-1] if found else -1):
        found += [number for number, _, _ in page]
    assert found == rounds
    assert cluster.backends[0].rounds_read < 5 * VALUE_BLOCK


def test_a_watched_sensors_values_are_served_without_reading_their_rounds(cluster):
    for number in range(4 * VALUE_BLOCK + 3):
        if number == 300:
            cluster.edit(toml={"resolution = 0.1": "resolution = 0.5"})
        cluster.save(outliers={2: (-number, 50)}, values=[Value(4, number, None if number % 2 else number)])
    await_filing(cluster)
    cluster.backends[0].rounds_read = 0
    found = {name: get(f"{cluster.urls[0]}/api/sensor/values", name=name, after=9) for name in ("S2", "S4")}
    assert cluster.backends[0].rounds_read < 20
    rounds = list(oddspan.Results(cluster.urls[0]).round_values())[10:]
    assert found == {name: [vars(each.of(name)) for each in rounds] for name in found}


def test_a_trend_has_the_neighbours_and_samples_a_long_span_up_to_its_last_round(cluster):
    for number in range(500):
        cluster.save(outliers={10: (number, 50)}, values=[Value(8, -number, None)] * (number >= 499))
    trend = get(f"{cluster.urls[0]}/api/sensor/trend", name="S10", rounds=10**9)
    own, twin, *_ = trend["series"]
    assert [each["place"]["name"] for each in trend["series"]] == ["S10", "S8", "S12", "S6"]
    assert (trend["step"], trend["rounds"]) == (3, [*range(0, 500, 3), 499])
    assert own["values"] == [number / 10 for number in trend["rounds"]]
    assert set(own["distances"]) == {5.0}
    assert twin["values"][-2:] == [None, -49.9]
    assert get(f"{cluster.urls[0]}/api/sensor/trend", name="S10", rounds=3, last=7)["rounds"] == [5, 6, 7]


def test_pins_and_alarms_decide_whom_every_station_wants_watched(cluster):
    cluster.save(outliers=[20], times=3)
    watched = pin(cluster, "S1", operator="day shift", comment="New bearing").json()
    neighbours = dict.fromkeys(["S3", "S5", "S7", "S18", "S22", "S16"], "neighbour")
    assert whys(watched) == {"S1": "pinned", "S20": "alarm"} | neighbours
    assert watched[0]["pin"] == {
        "time": "2027-03-02T08:31:00Z",
        "operator": "day shift",
        "comment": "New bearing",
    }
    eventually(lambda: all(b.wanted and b.wanted.pinned == {1} for b in cluster.backends))
    cluster.stop(1)
    cluster.start(1)
    cluster.save(times=10)
    assert whys(get(f"{cluster.urls[1]}/api/watched"))["S20"] == "alarm"
    http.post(f"{cluster.urls[0]}/api/alarms/reset", json={"alarms": ["outlier-20-2"]}).raise_for_status()
    assert pin(cluster, "S1", 1, pinned=False).json() == []
    eventually(lambda: not any(backend.wanted.sensors for backend in cluster.backends))


def test_a_pin_is_saved_once_and_one_too_many_is_refused(cluster):
    assert [pin(cluster, "S1", station, "key").status_code for station in (0, 1)] == [200, 200]
    assert (pin(cluster, "S2", key="key").status_code, len(cluster.actions)) == (422, 1)
    assert pin(cluster, "S99").status_code == 404
    assert [pin(cluster, f"S{number}").status_code for number in range(10)] == [200] * 9 + [422]
    assert pin(cluster, "S8", comment="Again").json()[-1]["pin"]["comment"] == "Again"


def test_values_come_as_objects_and_as_a_frame(cluster):
    for number in range(5):
        cluster.save(outliers={4: (number, 50)}, values=[Value(3, 12, None)])
    results = oddspan.Results(cluster.urls[0])
    assert [(v.round, v.value, v.distance) for v in results.values("S4", range(1, 5, 2))] == [
        (1, 0.1, 5.0),
        (3, 0.3, 5.0),
    ]
    assert results.frame("values", range(4, 5)).drop("time").rows() == [
        (4, "strain", "S4", 0.4, 5.0, "raw"),
        (4, "vibration", "S3", 0.12, None, "raw"),
    ]


def test_a_pin_is_listed_before_the_revision_that_adds_its_sensor_is_in_force(tmp_path):
    with served(small_site(tmp_path), tmp_path) as cluster:
        cluster.save()
        cluster.edit(**with_sensor("NEW"))
        listed = http.post(f"{cluster.urls[0]}/api/sensor/pin", json={"name": "NEW"}).json()
        assert [each["place"]["name"] for each in listed if each["pin"]] == ["NEW"]
