"""Each reading is served once, whichever verdict brought it."""

import csv
import random
from datetime import UTC, datetime

import pytest
from msgspec import structs

from harness.web.fake import START, decide, served
from harness.web.helpers import answered, get, small_site
from oddspan.api import readings
from oddspan.cli import client
from oddspan.history.histories import VALUE_BLOCK
from oddspan.log.values import Value
from oddspan.results import Results

SENSORS = (2, 4, 6, 8)


def at(seconds):
    return datetime.fromtimestamp(START.timestamp() + seconds, UTC).strftime("%FT%TZ")


def verdict(site, tick, seconds, steps, **more):
    unreached = [(sensor, sensor + 1) for sensor in SENSORS if sensor not in steps]
    values = [Value(sensor, value, None) for sensor, value in steps.items()]
    made = decide(site, tick, unreached=unreached, values=values)
    return structs.replace(made, time_ms=round(1000 * (START.timestamp() + seconds)), **more)


def play(cluster, rng, rounds, look):
    """Late loggers, second records, backlogs, verdicts ahead of the log, a standstill and a clock set back.

    Returns every reading as (sensor, time, value), and calls `look` with those so far.
    """
    site, known, seconds = cluster.site, dict[int, tuple[int, dict[int, int]]](), 0
    truth, unused = set(), iter(range(1, 10**6))

    def saved(time_s, steps):
        truth.update((f"S{sensor}", at(time_s), value / 10) for sensor, value in steps.items())
        return steps

    def fresh():
        return {sensor: next(unused) for sensor in SENSORS if rng.random() < 0.5}

    ahead = {}
    for tick in range(rounds):
        seconds += 30 if ahead else rng.choices([30, 3000, -300], [60, 1, 1])[0]
        known[tick] = seconds, (steps := saved(seconds, fresh() | ahead))
        cluster.save(verdict(site, tick, seconds, steps))
        ahead = {}
        for _ in range(rng.choice([0, 0, 1, 3])):
            past = max(tick - rng.choice([0, 1, 5, 270]), 0)
            time_s, steps = known[past]
            if any(known[later][0] <= time_s for later in range(past + 1, tick + 1)):
                continue  # A feed sends no late verdict across a clock that was set back.
            match rng.choice(["late", "late", "second", "backlog", "between"]):
                case "late":
                    steps.update(fresh() | steps)
                    cluster.save_late(verdict(site, past, time_s, saved(time_s, steps), reason=f"{tick}"))
                case "second":
                    late = verdict(site, past, time_s, saved(time_s, steps | fresh()), covered=next(unused))
                    cluster.save_late(late)
                case other:
                    time_s = -30 * next(unused) if other == "backlog" else time_s - 7
                    late = verdict(site, next(unused), time_s, saved(time_s, fresh()), clock=9)
                    cluster.save_late(late)
                    cluster.save_late(structs.replace(late, clock=10))
        if tick % 140 == 139:
            look(truth)
        if rng.random() < 0.05:
            ahead = saved(seconds + 30, fresh())
            cluster.save_late(verdict(site, next(unused), seconds + 30, ahead, clock=9))
    return truth


@pytest.mark.parametrize("seed", range(3))
def test_every_reading_is_served_once_in_values_exports_and_pages(tmp_path, monkeypatch, seed):
    monkeypatch.setattr(readings, "_AT_ONCE", 50)
    monkeypatch.setattr(readings, "BLOCK_ROUNDS", 64)

    def look(truth):
        answered(f"{url}/api/alarms")
        assert sorted(Results(url).frame("values")["value"]) == sorted(value for *_, value in truth)
        own = [("S4", each.time, each.value) for each in Results(url).values("S4")]
        assert sorted(own) == sorted(each for each in truth if each[0] == "S4")

    with served(small_site(tmp_path), tmp_path) as cluster:
        (url,) = cluster.urls
        truth = play(cluster, random.Random(seed), 2 * VALUE_BLOCK + 60, look)
        look(truth)
        paged, after = [], -1
        while page := get(f"{url}/api/sensor/values", name="S6", after=after, limit=37):
            paged, after = paged + [("S6", each["time"], each["value"]) for each in page], page[-1]["round"]
        assert sorted(paged) == sorted(each for each in truth if each[0] == "S6")
        for start, end in (-(10**8), -1), (-3000, 4000), (5000, 9000):
            wanted = sorted(each for each in truth if at(start) <= each[1] <= at(end))
            client.export(
                url, out := tmp_path / "out.csv", client.TableName.values, start=at(start), end=at(end)
            )
            rows = csv.DictReader(out.read_text("utf-8-sig").splitlines())
            assert sorted((row["sensor"], row["time"], float(row["value"])) for row in rows) == wanted
            found = get(f"{url}/api/sensor/values", name="S2", since=at(start), until=at(end + 1))
            assert sorted(("S2", x["time"], x["value"]) for x in found) == [x for x in wanted if x[0] == "S2"]


@pytest.fixture
def cluster(tmp_path):
    """S4's logger is late for three rounds, and has a record from before them. S2 has a second record."""
    with served(small_site(tmp_path), tmp_path) as cluster:
        site = cluster.site
        for tick in range(3):
            cluster.save(verdict(site, tick, 30 * tick, {2: 10 + tick, 6: 0, 8: 0}))
        get(f"{cluster.urls[0]}/api/sensor/trend", name="S4")
        for tick in range(3):
            cluster.save_late(verdict(site, tick, 30 * tick, {2: 10 + tick, 4: 20 + tick, 6: 0, 8: 0}))
        cluster.save_late(verdict(site, 99, -30, {4: 19}, clock=9))
        cluster.save_late(verdict(site, 1, 30, {2: 50}, rivals=[(2, 3)]))
        yield cluster


def test_a_trend_has_late_readings_at_their_times_and_second_values_beside_the_first(cluster):
    trend = get(f"{cluster.urls[0]}/api/sensor/trend", name="S4", beside="S2")
    series = {each["place"]["name"]: each["values"] for each in trend["series"]}
    assert (trend["rounds"], trend["times"]) == ([0, 0, 1, 1, 2], [*map(at, (-30, 0, 30, 30, 60))])
    assert (series["S4"], series["S2"]) == ([1.9, 2.0, 2.1, None, 2.2], [None, 1.0, 1.1, 5.0, 1.2])
    assert get(f"{cluster.urls[0]}/api/sensor/trend", name="S4", seconds=70)["times"][0] == at(0)


def test_the_fullest_verdict_stands_for_its_round(cluster):
    results = Results(cluster.urls[0])
    assert [each.status for each in results.rounds()] == ["partial"] * 3
    assert [(x.round, x.status, x.unreached) for x in results.fullest()] == [
        (n, "complete", []) for n in range(3)
    ]


def test_a_verdict_that_another_station_dated_a_little_earlier_adds_no_repeats(cluster):
    cluster.save_late(verdict(cluster.site, 2, 59.5, {2: 12, 6: 0}))
    assert [each.value for each in Results(cluster.urls[0]).values("S2")] == [1.0, 1.1, 5.0, 1.2]
