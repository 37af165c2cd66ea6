"""The Python interface, `watch` and `export`."""

import csv
import json
import subprocess
import sys
from dataclasses import replace
from datetime import UTC, date, datetime
from http.server import BaseHTTPRequestHandler, HTTPServer
from itertools import count, islice
from threading import Thread
from types import SimpleNamespace

import httpx
import numpy as np
import polars as pl
import pytest
from sklearn.neighbors import NearestNeighbors
from typer.testing import CliRunner

import oddspan
from harness.sites import random_site
from harness.web.alarms import post
from harness.web.fake import Log, served
from harness.web.helpers import answered, get, small_site
from oddspan import client
from oddspan.cli.main import app
from oddspan.errors import UserError
from oddspan.exports import tables

NAMES = ["=1+1", "\x1b[2J[bold]x", 'a;=2,"b"\u2028é', " @SUM(A1)"]


@pytest.fixture
def cluster(tmp_path):
    with served(small_site(tmp_path, names=NAMES), tmp_path, stations=2) as cluster:
        cluster.save(outliers={0: (-4026, 1632)})
        cluster.save(outliers=[0, 1, 2], unreached=[(3, 5)], no_reading=[(9, 10)])
        cluster.save(status="refused")
        yield cluster


def oddspan_command(*arguments):
    return CliRunner().invoke(app, list(map(str, arguments)), catch_exceptions=False).stdout


def test_follow_moves_on_when_a_station_dies_and_comes_back_to_it(cluster):
    rounds = oddspan.follow(cluster.urls)
    seen = list(islice(rounds, 3))
    for dead in (0, 1):
        cluster.stop(dead)
        cluster.save(times=2)
        seen += islice(rounds, 2)
        cluster.start(dead)
    rounds.close()
    assert [each.digest for each in seen] == [entry.digest.hex() for entry in cluster.entries]
    assert seen[1].channels["strain"].threshold[1].sensor == NAMES[2]


def test_follow_leaves_a_station_that_is_up_but_cut_off(cluster):
    cluster.backends[0].frozen = cluster.tip
    cluster.save()
    assert [each.round for each in islice(oddspan.follow(cluster.urls, after=1), 2)] == [2, 3]


def test_follow_skips_a_station_that_has_not_caught_up(cluster):
    cluster.backends[0].serving = False
    assert next(oddspan.follow(cluster.urls, after=None)).round == 2


def test_follow_refuses_a_station_with_another_log(cluster):
    cluster.backends[1].log = other = Log(cluster.site)
    other.save(times=5)
    rounds = oddspan.follow(cluster.urls, after=1)
    next(rounds)
    cluster.stop(0)
    with pytest.raises(UserError, match="another log"):
        next(rounds)


def test_follow_says_so_when_a_new_log_lacks_its_round_or_has_another_in_its_place(cluster, monkeypatch):
    monkeypatch.setattr(client, "SILENCE_S", 2.5)
    with pytest.raises(UserError, match="only 3 rounds, and not round 120: it holds another log"):
        next(oddspan.follow(cluster.urls, after=120))
    with pytest.raises(UserError, match="another log"):
        next(oddspan.follow(cluster.urls, after=1, digest="0" * 64))
    assert next(oddspan.follow(cluster.urls, after=1, digest=cluster.entries[1].digest.hex())).round == 2


@pytest.mark.parametrize("saving", [False, True], ids=["cut off", "slow to catch up"])
def test_follow_waits_for_a_station_that_is_cut_off_behind_its_round(cluster, monkeypatch, saving):
    backend, asked = cluster.backends[0], count()
    backend.status = lambda: replace(type(backend).status(backend), saving=saving or not backend.frozen)
    monkeypatch.setattr("oddspan.web.service.CATCH_UP_S", 0.1)
    backend.frozen = cluster.tip
    cluster.save(times=3)
    # Each look at the clock finds a minute gone, and the station is back after ten.
    clock = SimpleNamespace(monotonic=lambda: 60 * next(asked), sleep=lambda _: rejoin())

    def rejoin():
        if next(asked) > 10:
            backend.frozen = None

    monkeypatch.setattr(client, "time", clock)
    assert next(oddspan.follow(cluster.urls[0], after=4)).round == 5


def test_follow_names_what_waiting_cannot_mend(tmp_path):
    with pytest.raises(UserError, match="not a station's URL"):
        next(oddspan.follow("127.0.0.1:8000"))
    with served(small_site(tmp_path), tmp_path, token="x" * 16) as cluster:
        cluster.save()
        with pytest.raises(UserError, match="needs its token"):
            next(oddspan.follow(cluster.urls))
        assert next(oddspan.follow(cluster.urls, token="x" * 16)).round == 0


def test_watch_prints_a_line_a_round_and_no_control_characters(cluster):
    lines = oddspan_command("watch", *cluster.urls, "--after=-1", "--count=3").splitlines()
    assert len(lines) == 3
    assert all(line.isprintable() for line in lines)
    assert "2 unreached" in lines[1]
    assert r"new: \x1b[2J[bold]x" in lines[1]
    assert "refused" in lines[2]
    whole = oddspan_command("watch", cluster.urls[0], "--json", "--after=0", "--count=1")
    assert json.loads(whole) == get(f"{cluster.urls[0]}/api/rounds/1")


def test_exported_json_lines_are_the_served_rounds_and_can_be_exported_again(cluster, tmp_path):
    oddspan_command("export", cluster.urls[0], "--out", tmp_path / "rounds.jsonl")
    rounds = [json.loads(line) for line in (tmp_path / "rounds.jsonl").read_bytes().splitlines()]
    assert rounds == get(f"{cluster.urls[0]}/api/rounds")
    for source, name in ((tmp_path, "a.csv"), (cluster.urls[1], "b.csv")):
        oddspan_command("export", source, "--out", tmp_path / name, "--table=rounds", "--first=1", "--last=1")
    assert (tmp_path / "a.csv").read_bytes() == (tmp_path / "b.csv").read_bytes()
    assert pl.read_csv(tmp_path / "a.csv")["round", "unreached", "outliers"].rows() == [(1, 2, 3)]


def test_names_stay_text_in_a_spreadsheet_and_numbers_stay_numbers(cluster, tmp_path):
    def exported(table):
        oddspan_command("export", cluster.urls[0], "--out", tmp_path / "out.csv", "--table", table)
        with (tmp_path / "out.csv").open(encoding="utf-8-sig", newline="") as file:
            return list(csv.DictReader(file))

    flags = exported("flags")
    assert (flags[0]["sensor"], flags[0]["value"]) == ("'=1+1", "-402.6")
    assert NAMES[2] in [row["sensor"] for row in flags]
    assert exported("missing")[0]["sensor"] == "' @SUM(A1)"


def test_parquet_has_types_and_true_names_even_in_parts_or_empty(cluster, tmp_path, monkeypatch):
    monkeypatch.setattr(tables, "_PART_ROWS", 3)
    out = tmp_path / "flags [1].parquet"
    oddspan_command("export", cluster.urls[0], "--out", out)
    table = pl.read_parquet(out, glob=False)
    assert table["round"].to_list() == [0] * 2 + [1] * 6
    assert table.row(0)[3:] == ("strain", "threshold", 1, "=1+1", -402.6, 163.2, True, "raw")
    assert table["time"][2].isoformat() == "2027-03-02T08:30:30+00:00"
    oddspan_command("export", cluster.urls[0], "--out", out, "--first=9")
    assert pl.read_parquet(out, glob=False).schema == table.schema


def test_a_failed_export_spares_the_older_file(cluster, tmp_path):
    out = tmp_path / "out" / "flags.csv"
    out.parent.mkdir()
    out.write_text("older")
    cluster.backends[0].serving = False
    for source, cause in ((cluster.urls[0], "not caught up"), (tmp_path / "nowhere", "rounds.jsonl")):
        with pytest.raises(UserError, match=cause):
            oddspan_command("export", source, "--out", out)
    assert [path.read_text() for path in out.parent.iterdir()] == ["older"]


def test_the_verdict_of_an_array_matches_scikit_learn():
    steps = np.random.default_rng(0).integers(0, 3000, 200)
    gaps = NearestNeighbors(n_neighbors=4).fit(steps[:, None]).kneighbors()[0][:, -1].round()
    order = sorted(range(200), key=lambda row: -gaps[row])
    found = oddspan.verdict([*(steps / 10), np.nan], 4, threshold=gaps[order[9]] / 10, top=5, resolution=0.1)
    assert found.top == [(row, steps[row] / 10, gaps[row] / 10) for row in order[:5]]
    assert [entry.row for entry in found.threshold] == [row for row in order if gaps[row] >= gaps[order[9]]]
    assert oddspan.verdict([1, 2], 2, top=1) == (True, [], [])
    with pytest.raises(UserError, match="one dimension"):
        oddspan.verdict([[1, 2]], 1)


def test_the_verdict_reads_narrow_floats_as_a_parquet_file_does():
    values = [0.05, 0.15, 0.35, 0.45, 0.65, 0.85, 1.05]
    narrow, wide = (oddspan.verdict(each, 1, top=7, resolution=0.1) for each in (np.float32(values), values))
    assert narrow == wide


def test_the_verdict_does_not_round_without_a_resolution():
    assert oddspan.verdict([0.11, 0.12, 0.13, 0.12, 0.45], k=2, threshold=0.2).threshold == [
        (4, 0.45, 0.45 - 0.12)
    ]
    values = np.random.default_rng(0).standard_cauchy(200) * 1e13
    gaps = np.sort(np.abs(values[:, None] - values), axis=1)[:, 150]
    assert sorted(oddspan.verdict(values, 150, top=200).top) == list(
        zip(range(200), values, gaps, strict=True)
    )


@pytest.mark.parametrize("resolution", [None, np.float32(0.5)])
def test_the_verdict_leaves_out_masked_values_and_takes_numpy_numbers(resolution):
    values = np.ma.masked_equal([1, 2, -9999, 3, 9], -9999)
    found = oddspan.verdict(
        values, np.int64(2), threshold=np.float32(7), top=np.uint8(1), resolution=resolution
    )
    assert found == (False, [(4, 9, 7)], [(4, 9, 7)])
    with pytest.raises(UserError, match="whole"):
        oddspan.verdict(values, 2.5)


def test_export_selects_by_date_and_has_events(cluster, tmp_path):
    def exported(*options):
        oddspan_command("export", cluster.urls[0], "--out", tmp_path / "out.csv", *options)
        return pl.read_csv(tmp_path / "out.csv")

    cluster.save(outliers=[0], times=1860)  # Round 1860 is at midnight.
    answered(f"{cluster.urls[0]}/api/alarms")
    post(cluster.urls[0], "acknowledge", "outlier-0-3", operator="=Zoë", comment="seen").raise_for_status()
    assert exported("--table=rounds", "--from=2027-03-03")["round"].to_list() == [1860, 1861, 1862]
    assert exported("--table=rounds", "--to=2027-03-02", "--first=1858")["round"].to_list() == [1858, 1859]
    hour = "--from=2027-03-02T09:30:10+01:00", "--to=2027-03-02 08:31"
    assert exported("--table=rounds", *hour)["round"].to_list() == [1, 2]
    columns = "number", "change", "sensor", "value", "operator", "comment"
    events = [(1, "raised", "'=1+1", 402.6, "", ""), (2, "acknowledged", "'=1+1", 402.6, "'=Zoë", "seen")]
    assert exported("--table=events")[columns].rows() == events
    assert exported("--table=events", "--from=2027-03-03")[columns].rows() == events[1:]
    with pytest.raises(UserError, match="'03/03/2027' is not a date"):
        exported("--from=03/03/2027")


def test_export_refuses_a_round_number_that_cannot_be(cluster, tmp_path):
    command = ["export", cluster.urls[0], f"--out={tmp_path}/out.csv"]
    refusal = CliRunner().invoke(app, [*command, f"--last={10**30}"], catch_exceptions=False)
    assert (refusal.exit_code, "Invalid value" in refusal.output) == (2, True)
    oddspan_command(*command, "--table=rounds", f"--last={2**62}")
    assert len(pl.read_csv(tmp_path / "out.csv")) == 3


def test_a_stations_alarms_events_and_rounds_come_as_objects_and_as_frames(cluster):
    cluster.save(outliers=[0])
    results = oddspan.Results(cluster.urls[0])
    assert [(alarm.id, alarm.state) for alarm in results.alarms()] == [("outlier-0-3", "new")]
    assert [(event.change, event.reading.value) for event in results.events()] == [("raised", 402.6)]
    assert [each.round for each in results.rounds(range(1, 99, 2))] == [1, 3]
    assert results.select(end=date(2027, 3, 2)) == range(4)
    assert results.frame("alarms")["sensor", "time"].rows() == [
        ("=1+1", datetime(2027, 3, 2, 8, 31, 30, 0, UTC))
    ]
    rows = [len(results.frame(table, range(1, 2))) for table in tables.COLUMNS]
    assert rows == [6, 1, 3, 3, 0, 0, 2, 0, 0]


def test_run_plays_a_site_and_names_a_bad_one(tmp_path):
    site = random_site(tmp_path / "site", sensors=30, rounds=3, loss=0)
    rounds = list(oddspan.run(str(site.folder), f"{tmp_path}/out").rounds())
    expected = oddspan.verdict(site.readings(np.arange(30))(2), 3, top=5).top
    results = oddspan.Results(f"{tmp_path}/out")
    raised = [event.alarm for event in results.events()]
    assert f"outlier-{expected[0].row}-2" in raised
    assert sorted(raised) == sorted(alarm.id for alarm in results.alarms())
    assert [top.sensor for top in rounds[-1].channels["strain"].top] == [f"S{top.row}" for top in expected]
    with pytest.raises(UserError, match="nowhere"):
        oddspan.run(tmp_path / "nowhere", tmp_path / "out")


def test_importing_the_package_loads_no_library():
    code = "import sys, oddspan; print({'httpx', 'numpy', 'fastapi', 'polars'} & set(sys.modules))"
    assert subprocess.check_output([sys.executable, "-c", code], text=True).strip() == "set()"
    assert [getattr(oddspan, name).__name__ for name in oddspan.__all__] == oddspan.__all__


@pytest.mark.parametrize("status", [408, 429])
def test_follow_goes_on_to_the_next_station_when_a_proxy_asks_it_to_try_later(cluster, status):
    class Proxy(BaseHTTPRequestHandler):
        def do_GET(self):
            self.send_error(status)

    with HTTPServer(("127.0.0.1", 0), Proxy) as proxy:
        Thread(target=proxy.handle_request).start()
        urls = [f"http://127.0.0.1:{proxy.server_port}", cluster.urls[1]]
        assert next(oddspan.follow(urls)).round == 0


def test_a_period_s_values_come_from_a_station_that_takes_no_period(cluster, monkeypatch):
    def send(self, request, send=httpx.Client.send, **options):
        if request.url.path.endswith("/values") and "since" in request.url.params:
            request.url = request.url.copy_add_param("unknown", 1)
        return send(self, request, **options)

    results = oddspan.Results(cluster.urls[0])
    period = results.select(start=[*results.rounds()][1].time)
    wanted = [*results.round_values(period)], [*results.values(NAMES[2], period)]
    monkeypatch.setattr(httpx.Client, "send", send)
    assert wanted[0] and wanted == ([*results.round_values(period)], [*results.values(NAMES[2], period)])
