"""Selecting by time, on a log whose times go back; and lists at a station that lags."""

import asyncio
import random
from datetime import UTC, datetime
from itertools import combinations

import pytest
from msgspec import structs

import oddspan
from harness.web.fake import START, decide, served
from harness.web.helpers import answered, get, http, small_site, with_sensor
from oddspan.api import periods
from oddspan.api.periods import Periods, stretches_in
from oddspan.cli.client import TableName, export
from oddspan.client import StationSource
from oddspan.errors import UserError
from oddspan.exports.sources import write_run
from oddspan.log.database import DamagedRecordError
from oddspan.report.page import report
from oddspan.web import service

TIMES_S = [*range(0, 600, 30), *range(100, 400, 30)]
"""Twenty rounds that were played fast, and then ten in real time."""


def at(seconds):
    return datetime.fromtimestamp(START.timestamp() + seconds, UTC)


@pytest.fixture
def cluster(tmp_path):
    site = small_site(tmp_path)
    with served(site, tmp_path, stations=2) as cluster:
        for number, seconds in enumerate(TIMES_S):
            outliers = [4] * (3 <= number < 7) + [6] * (20 <= number < 24)
            time_ms = round(1000 * at(seconds).timestamp())
            cluster.save(structs.replace(decide(site, number, outliers), time_ms=time_ms))
        yield cluster


def test_any_period_of_any_times_is_found(monkeypatch):
    monkeypatch.setattr(periods, "BLOCK_ROUNDS", 8)
    rng, times, read = random.Random(1), [0], []
    for _ in range(299):
        times.append(times[-1] + rng.choice([10] * 20 + [0, -5, -200]))
    index = Periods(lambda rounds: read.append(rounds) or times[rounds.start : rounds.stop])
    for saved in range(0, 301, 3):
        since, until = sorted(rng.randrange(min(times) - 9, max(times) + 9) for _ in range(2))
        assert index.find(saved, since, until) == stretches_in(times[:saved], since, until)
    read.clear()
    assert (index.find(296, -(10**6), 10**6), read) == ([range(296)], [])


def test_damaged_rounds_stop_only_the_periods_that_they_may_be_in(monkeypatch):
    monkeypatch.setattr(periods, "BLOCK_ROUNDS", 8)
    times, damaged = [*range(0, 300, 10), *range(105, 205, 10)], {0, 7, 8, 9, 23, 39}

    def read(rounds):
        if hit := damaged.intersection(rounds):
            raise DamagedRecordError("round", min(hit))
        return times[rounds.start : rounds.stop]

    index, doubtful = Periods(read), {*range(11), *range(60, 101), *range(185, 320)}
    for since, until in combinations(range(0, 320, 7), 2):
        if doubtful.isdisjoint(range(since, until)):
            assert index.find(40, since, until) == stretches_in(times, since, until)
        else:
            with pytest.raises(DamagedRecordError):
                index.find(40, since, until)
    damaged.add(30)  # Time goes back here, so it may be of any period.
    with pytest.raises(DamagedRecordError, match="round 30"):
        Periods(read).find(40, 20, 30)


@pytest.mark.parametrize("source", ["station", "run"])
@pytest.mark.parametrize(("start_s", "end_s"), [(120, 190), (0, 60), (400, 999), (101, 110), (0, 999)])
def test_a_selection_holds_every_round_of_that_time_and_no_other(cluster, tmp_path, source, start_s, end_s):
    if source == "run":
        (tmp_path / "run").mkdir()
        write_run(StationSource(cluster.urls[0], patience_s=30), tmp_path / "run")
    results = oddspan.Results(cluster.urls[0] if source == "station" else tmp_path / "run")
    wanted = [number for number, seconds in enumerate(TIMES_S) if start_s <= seconds <= end_s]
    selected = results.select(start=at(start_s), end=at(end_s))
    assert list(selected) == wanted
    assert [each.round for each in results.rounds(selected)] == wanted
    assert [each.round for each in results.round_values(selected)] == wanted
    assert list(results.events(selected)) == [each for each in results.events() if each.round in wanted]
    assert list(results.select(5, 21, at(start_s), at(end_s))) == [n for n in wanted if 5 <= n <= 21]


@pytest.mark.parametrize("start_s", range(0, 600, 50))
def test_events_are_found_by_their_times(cluster, start_s):
    url, since, until = f"{cluster.urls[0]}/api/events", at(start_s), at(start_s + 120)
    events = get(url)
    assert any(each["round"] >= 20 for each in events)
    wanted = [each for each in events if since <= datetime.fromisoformat(each["time"]) < until]
    assert get(url, since=since.isoformat(), until=until.isoformat()) == wanted


def test_a_report_counts_only_the_rounds_of_its_period(cluster):
    assert "6 rounds, numbered 4 to 23" in report(oddspan.Results(cluster.urls[0]), at(120), at(190))


def test_an_export_of_a_period_with_gaps_looks_up_no_round_by_its_place(cluster, tmp_path, monkeypatch):
    """Each such look-up lists all the period's rounds."""
    monkeypatch.delattr(periods.Stretches, "__getitem__")
    period = {"start": at(120).isoformat(), "end": at(190).isoformat()}
    export(cluster.urls[0], out := tmp_path / "rounds.csv", table=TableName.rounds, **period)
    rows = out.read_text("utf-8-sig").splitlines()[1:]
    assert [int(row.partition(",")[0]) for row in rows] == [4, 5, 6, 21, 22, 23]


def test_a_station_that_cannot_catch_up_ends_no_list_early(cluster, monkeypatch):
    monkeypatch.setattr(service, "CATCH_UP_S", 0.05)
    url, name = cluster.urls[0], cluster.site.names[4]
    cluster.backends[0].frozen = cluster.tip
    cluster.save(outliers=[4], times=3)
    ends = "rounds?after=29", "values?after=29", f"sensor/values?name={name}&after=29", "events?after=4"
    for path in *ends, "period":
        assert http.get(f"{url}/api/{path}").status_code == 503
    assert len(get(f"{url}/api/rounds", after=27)) == 2
    with pytest.raises(UserError, match="may be behind"):
        oddspan.Results(url).select()
    assert len(list(oddspan.Results(url).rounds(range(30)))) == 30


@pytest.mark.parametrize("path", ["sensor/values?name", "sensor/trend?name", "sensor?name", "events?sensor"])
def test_a_station_catches_up_before_it_denies_a_sensor(cluster, path):
    behind = cluster.backends[0]

    async def most_saved():
        await asyncio.to_thread(cluster.edit, **with_sensor("NEW"))
        del behind.most_saved
        return cluster.tip.rounds

    behind.most_saved = most_saved
    assert http.get(f"{cluster.urls[0]}/api/{path}=NEW").status_code == 200


def test_only_the_blocks_round_a_period_and_at_the_logs_ends_are_read_whole():
    times, read = [*range(20_000), *range(5000, 15_000)], []

    def checked(rounds):
        read.extend(rounds)
        return times[rounds.start : rounds.stop]

    found = Periods(checked, lambda rounds: times[max(rounds.start, 0) : rounds.stop]).find(
        30_000, 9000, 9500
    )
    assert found == [range(9000, 9500), range(24_000, 24_500)]
    assert len(read) < 6000


@pytest.mark.parametrize("lost", [500, 501])
def test_a_round_that_is_damaged_where_time_went_back_stops_no_period(tmp_path, lost):
    with served(small_site(tmp_path), tmp_path) as live:
        (backend,), block = live.backends, periods.BLOCK_ROUNDS
        for number in range(block + 9):
            time_ms = 10**12 + 1000 * (number - 5 * (number > 500))
            live.save(structs.replace(decide(live.site, number), time_ms=time_ms))
        answered(f"{live.urls[0]}/api/sensor", name="S1")
        read = backend.rounds

        def damaged(first, limit):
            if first <= lost < first + limit:
                raise DamagedRecordError("round", lost)
            return read(first, limit)

        backend.rounds = damaged
        since_ms = 10**12 + 1000 * block
        assert answered(f"{live.urls[0]}/api/period", since_ms=since_ms) == [[block + 5, block + 9]]
        near = {"since_ms": 10**12 + 499_000, "until_ms": 10**12 + 501_000}
        assert answered(f"{live.urls[0]}/api/period", **near) == [[499, 501], [504, 506]]
