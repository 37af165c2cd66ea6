"""The one query, from Python, HTTP and the command, and from each kind of source."""

import csv
import io
import json
from collections import defaultdict
from datetime import timedelta, timezone
from statistics import median

import numpy as np
import polars as pl
import pytest

import oddspan
from harness.archives import (
    FIRST_BLOCK,
    long_table,
    save_medians,
    standing,
    time_of,
    unruly_batches,
    warm_site,
    write_store,
)
from harness.processes import assert_refused
from harness.processes import oddspan as command
from harness.sites import with_cells, write_site
from harness.web.fake import served
from harness.web.helpers import answered, http, without
from oddspan.archive import query
from oddspan.exports.stored import StoreSource
from oddspan.protocol.medians import MedianBatch, MedianRow
from oddspan.site.history import History

SENSORS = 12
BATCHES = unruly_batches(0, SENSORS, 900, 300, revisions=2)
TABLE = long_table(BATCHES)


@pytest.fixture(scope="module")
def cluster(tmp_path_factory):
    """Revision 1 gives S2 a baseline, and revision 2 retires S4."""
    folder = tmp_path_factory.mktemp("archive")
    with served(warm_site(folder, SENSORS), folder) as cluster:
        zero, slope = with_cells("zero", S2="100"), with_cells("per_kelvin", S2="2")
        cluster.edit(sensors=lambda rows: zero(slope(rows)))
        cluster.edit(**without("S4"))
        save_medians(cluster, BATCHES)
        answered(f"{cluster.urls[0]}/api/archive", sensor="S0")
        yield cluster


@pytest.fixture(scope="module", params=["station", "folder", "run"])
def results(request, cluster, tmp_path_factory):
    if request.param == "station":
        return oddspan.Results(cluster.urls[0])
    folder = write_store(tmp_path_factory.mktemp("store"), cluster.history, BATCHES)
    if request.param == "run":
        source, folder = StoreSource(folder, None), tmp_path_factory.mktemp("run")
        source.write_archive(folder)
        (folder / "rounds.jsonl").touch()
    return oddspan.Results(folder)


@pytest.fixture(autouse=True)
def small_parts(monkeypatch):
    monkeypatch.setattr(query, "PART_ROWS", 1000)


def test_the_long_table_has_every_median_by_time(results):
    found = results.archive()
    assert found.columns == ["sensor", "time", "value", "temperature"]
    assert found.rows() == TABLE


def test_sensors_and_a_period_are_chosen_with_both_ends(results):
    found = results.archive(["S7", "S4"], start="2027-02-01T03:00Z", end="2027-03-31")
    first, last = time_of(FIRST_BLOCK + 31 * 6 + 1), time_of(FIRST_BLOCK + 90 * 6 - 1)
    assert sorted(found.rows()) == sorted(r for r in TABLE if r[0] in ("S7", "S4") and first <= r[1] <= last)
    assert results.archive("S7", start="2031-01-01").columns == found.columns


def test_a_channel_includes_its_retired_sensors(results):
    assert results.archive(channel="strain").rows() == [row for row in TABLE if int(row[0][1:]) % 2 == 0]


@pytest.mark.parametrize(
    ("interval", "start_of"),
    [
        ("30s", lambda time: time),
        ("1d", lambda time: time.replace(hour=0)),
        ("1w", lambda time: time.replace(hour=0) - timedelta(time.weekday())),
        ("1mo", lambda time: time.replace(day=1, hour=0)),
        ("1y", lambda time: time.replace(month=1, day=1, hour=0)),
    ],
)
def test_an_interval_gives_the_medians_of_its_medians(results, interval, start_of):
    groups = defaultdict(list)
    for sensor, time, *medians in TABLE:
        groups[sensor, start_of(time)].append(medians)
    found = results.archive(interval=interval).rows()
    assert sorted(row[:2] for row in found) == sorted(groups)
    for row in found:
        columns = ([each for each in own if each is not None] for own in zip(*groups[row[:2]], strict=True))
        assert list(row[2:]) == pytest.approx([median(own) if own else None for own in columns])


def test_a_wide_table_has_a_column_for_each_sensor_in_the_order_asked(results):
    found, values = results.archive(["S9", "S1"], form="wide"), {row[:2]: row[2] for row in TABLE}
    times = sorted({time for sensor, time in values if sensor in ("S9", "S1")})
    assert found.columns == ["time", "S9", "S1"]
    assert found.rows() == [(time, values.get(("S9", time)), values.get(("S1", time))) for time in times]


def test_each_median_is_compensated_by_the_baseline_of_its_own_time(results):
    own = [row for (sensor, _), row in sorted(standing(BATCHES).items()) if sensor == 2 and not row.gap]
    expected = [
        row.value - (100 + 2 * row.temperature if row.revision else 0)
        for row in own
        if not row.revision or row.temperature is not None
    ]
    assert results.archive("S2", compensated=True)["value"].to_list() == pytest.approx(expected)


@pytest.mark.parametrize(("form", "columns"), [("long", 4), ("wide", 1), ("gaps", 3)])
def test_an_empty_list_of_sensors_gives_no_rows(results, form, columns):
    assert results.archive([], form=form).shape == (0, columns)


@pytest.mark.parametrize(("unit", "wanted"), [("mm", 5), ("um", 5000)])
@pytest.mark.parametrize("is_run", [False, True])
def test_an_interval_is_in_the_unit_that_it_begins_with(tmp_path, unit, wanted, is_run):
    def site(name, unit):
        channels = {"joints": {"unit": unit, "resolution": 1, "k": 1, "threshold": 50}}
        return write_site(tmp_path / name, np.zeros((1, 2)), [(0, 2)], channels=channels)

    history, revised = History.begin(site("old", "µm")), site("new", unit)
    rows = [MedianRow(0, FIRST_BLOCK + n, 5000 if n else 5, None, min(n, 1)) for n in range(4)]
    folder = write_store(tmp_path / "a", history.then(history.draft(revised.files)), [MedianBatch(rows)])
    if is_run:
        source, folder = StoreSource(folder, None), tmp_path
        source.write_archive(folder)
        (folder / "rounds.jsonl").touch()
    assert oddspan.Results(folder).archive(interval="1d")["value"].to_list() == [wanted]


def test_each_gap_has_its_reason(results):
    gaps = [
        (f"S{r.sensor}", time_of(r.block), r.gap.name.lower()) for r in standing(BATCHES).values() if r.gap
    ]
    assert sorted(results.archive(form="gaps").rows()) == sorted(gaps)


@pytest.mark.parametrize(
    ("asked", "cause"),
    [
        ({"sensors": "S99"}, "named 'S99'"),
        ({"channel": "tilt"}, "no channel named 'tilt'; it has strain, vibration"),
        ({"sensors": "S1", "channel": "strain"}, "either sensors or a channel"),
        ({"interval": "daily"}, "not such as 4h"),
        ({"form": "tall"}, "the forms are long, wide, gaps"),
    ],
)
def test_a_mistake_is_named(results, asked, cause):
    with pytest.raises(oddspan.UserError, match=cause):
        results.archive(**asked)


def as_text(rows):
    return [(sensor, f"{time:%FT%TZ}", *medians) for sensor, time, *medians in rows]


def test_http_gives_plain_json_and_csv(cluster):
    url = f"{cluster.urls[0]}/api/archive"
    assert [tuple(row.values()) for row in answered(url)] == as_text(TABLE)
    assert pl.read_csv(io.BytesIO(http.get(url, params={"format": "csv"}).content)).rows() == as_text(TABLE)
    assert answered(url, since="2031-01-01") == []
    statuses = [http.get(f"{url}?{each}").status_code for each in ("sensor=G0", "channel=x", "interval=0h")]
    assert statuses == [404, 422, 422]


def test_http_takes_a_time_and_an_interval_as_pandas_writes_them_into_a_url(cluster):
    url, since = f"{cluster.urls[0]}/api/archive", TABLE[len(TABLE) // 2][1]
    local = since.astimezone(timezone(timedelta(hours=5))).isoformat()
    for theirs, own in ("1D", "1d"), ("1W", "1w"):
        wanted = answered(url, since=f"{since:%FT%TZ}", interval=own)
        assert wanted and http.get(f"{url}?since={local}&interval={theirs}").json() == wanted


@pytest.mark.parametrize("ending", ["csv", "jsonl", "parquet"])
def test_export_writes_the_archive(cluster, tmp_path, ending):
    out = tmp_path / f"medians.{ending}"
    done = command("export", cluster.urls[0], "--table", "archive", "--out", out)
    assert done.returncode == 0, done.stderr
    if ending == "parquet":
        assert pl.read_parquet(out).rows() == TABLE
    elif ending == "jsonl":
        assert [tuple(json.loads(line).values()) for line in out.read_text().splitlines()] == as_text(TABLE)
    else:
        head, *rows = csv.reader(out.read_text("utf-8-sig").splitlines())
        assert head == ["sensor", "time", "value", "temperature"]
        assert [(s, t, float(v), float(c) if c else None) for s, t, v, c in rows] == as_text(TABLE)


def test_export_refuses_options_that_it_would_pass_over(cluster, tmp_path):
    export = "export", cluster.urls[0], "--out", tmp_path / "out.csv"
    assert_refused(command(*export, "--channel", "strain"), "go with --table archive")
    assert_refused(command(*export, "--table", "archive", "--first", 3), "no round's number")
