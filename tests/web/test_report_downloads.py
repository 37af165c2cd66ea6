"""Reports on logs whose downloads have different intervals. Times are in minutes from 08:30."""

import re
from datetime import timedelta

import numpy as np
import pytest

from harness.web import dashboard
from harness.web.alarms import hourly_site
from harness.web.fake import START, served
from harness.web.helpers import small_site
from harness.web.reports import save_from, stopped, words
from oddspan.api.downloads import note_of
from oddspan.api.models import Download
from oddspan.api.times import unix_ms
from oddspan.site.load import load_site
from oddspan.web import service

cluster = pytest.fixture(dashboard.one_station)


def at(minute):
    return START + timedelta(minutes=float(minute))


def download(cluster, minute, interval, records, refused=(), blind=()):
    cluster.save_note(note_of(Download(cluster.tip.rounds, unix_ms(at(minute)), 60.0 * interval)))
    for record in range(records):
        status, no_reading = "refused" if record in refused else None, [(20, 40)] * (record in blind)
        save_from(cluster, minute + record * interval, 1, status=status, no_reading=no_reading)


def availability(cluster, start=None, end=None):
    """Of a period whose end is not included."""
    text = words(cluster, start and at(start), end and at(end) - timedelta(milliseconds=1))
    return float(re.search(r"Availability ([\d.]+)%", text)[1])


@pytest.mark.parametrize("interval", [0.5, 2, 60])
def test_a_download_with_another_interval_hides_no_gap_before_it(cluster, interval):
    download(cluster, 0, 10, 4)
    download(cluster, 80, 10, 4)
    download(cluster, 120, interval, 4)
    assert "1 gap, 40 min in all" in words(cluster)


@pytest.mark.parametrize(
    ("slow", "fast", "gaps"), [([2], [], "1 gap, 60 min in all"), ([], [2], "1 gap, 60 s in all")]
)
def test_one_blind_round_is_a_gap_of_its_own_downloads_interval(cluster, slow, fast, gaps):
    download(cluster, 0, 60, 5, blind=slow)
    download(cluster, 300, 1, 5, blind=fast)
    assert gaps in words(cluster)


def test_one_round_of_slow_records_stands_for_their_interval(cluster):
    download(cluster, 0, 720, 8)
    for end in "2027-03-03T12:00", "2027-03-03":
        assert "Availability 100% 0 gaps" in words(cluster, "2027-03-03", end)


@pytest.mark.parametrize(
    "period",
    [(), (None, "2027-03-02T12:30"), ("2027-03-02T09:30", "2027-03-02T10:20"), ("2027-03-02T12:40",)],
)
def test_a_download_with_a_shorter_interval_makes_no_gaps_in_the_one_before(cluster, period):
    download(cluster, 0, 60, 5)
    download(cluster, 300, 10, 5)
    text = words(cluster, *period)
    assert "Availability 100% 0 gaps" in text and "The record begins later" not in text


def test_a_period_that_begins_in_a_standstill_after_a_slow_record_has_a_gap(cluster):
    download(cluster, 0, 60, 3)
    download(cluster, 300, 10, 3)
    assert "1 gap, 50 min in all" in words(cluster, "2027-03-02T12:40")


def test_a_standstill_as_long_as_the_next_downloads_interval_is_a_gap(cluster):
    download(cluster, 0, 10, 3)
    download(cluster, 80, 60, 4, refused=[0])
    assert "1 gap, 110 min in all" in words(cluster)


def test_downloads_of_one_record_keep_their_intervals(cluster):
    for minute, interval in (0, 60), (60, 10), (120, 30):
        download(cluster, minute, interval, 1)
    assert "Availability 66.66% 1 gap, 50 min in all" in words(cluster)


@pytest.mark.parametrize(
    ("released", "following", "available"),
    [(False, 190, 68.42), (False, 300, 62.06), (True, 190, 0.78), (True, 300, 0.51)],
)
def test_a_period_that_ends_on_a_slow_record_counts_it_for_its_own_time(
    cluster, following, available, released
):
    """The next download cuts it short, or a standstill follows. Of 0.2.0's rounds only 30 s are known."""
    if not released:
        cluster.save_note(note_of(Download(0, unix_ms(START), 3600.0)))
    with stopped(cluster):
        for minute in 0, 60, 120, 180:
            save_from(cluster, minute, 1, released, status=None if minute else "refused")
    download(cluster, following, 10, 2)
    assert availability(cluster, None, min(following, 290)) == available


def test_in_real_time_records_without_dates_hide_no_standstill(tmp_path, monkeypatch):
    monkeypatch.setattr(service, "wall_s", lambda: START.timestamp() + 1200)
    folder = hourly_site(tmp_path).folder
    heading, *rows = (folder / "readings.csv").read_text().splitlines()
    rows = [f"{3600 * hour},{row.partition(',')[2]}" for hour, row in enumerate(rows)]
    (folder / "readings.csv").write_text("\n".join([heading.replace("time", "time (s)"), *rows, ""]))
    with served(load_site(folder), tmp_path, real_time=True) as cluster:
        with stopped(cluster):
            save_from(cluster, 0, 1, released=True)
        save_from(cluster, 19.5, 1)
        assert availability(cluster) == 5


@pytest.mark.parametrize("seed", range(4))
def test_any_period_has_the_availability_of_its_records(tmp_path, seed):
    """The truth is kept for each half minute. A period begins and ends at a record, or in a standstill."""
    rng, minute, truth, edges = np.random.default_rng(seed), 0, [], []
    with served(small_site(tmp_path), tmp_path) as cluster:
        for _ in range(6):
            interval, records = float(rng.choice([0.5, 2, 10, 60])), int(rng.integers(1, 5))
            refused = np.flatnonzero(rng.random(records) < 0.3).tolist()
            download(cluster, minute, interval, records, refused)
            for record in range(records):
                edges.append(len(truth))
                truth += [record not in refused] * int(2 * interval)
            if rng.random() < 0.5:
                edges.append(len(truth) + int(rng.integers(0, 2 * interval)))
                truth += [False] * int(2 * interval + rng.integers(0, 200))
            minute = len(truth) / 2
        download(cluster, minute, 1, 1)
        for _ in range(12):
            first, stop = sorted(rng.choice(edges, 2, replace=False))
            expected = 100 * np.mean(truth[first:stop])
            assert availability(cluster, first / 2, stop / 2) == pytest.approx(expected, abs=0.011)


def test_a_gap_of_no_length_hides_none_that_begins_with_it(cluster):
    download(cluster, 0, 10, 4)
    for status in "refused", None, "incomplete":
        save_from(cluster, 40, 1, status=status)
    save_from(cluster, 50, 1)
    assert "1 gap, 10 min in all" in words(cluster)
