"""Exports are cut, repeated, joined and reordered at every place, and the advice of each refusal is followed.

What comes back is the readings that were written, or fewer of them, or a refusal: never another value.
"""

from datetime import timedelta
from itertools import combinations

import pytest

from harness.logger_exports import EXPORTS, NAMES, START, TIMES, Bench, long
from oddspan.downloads.toa5 import import_toa5
from oddspan.errors import UserError
from oddspan.readings import sheet
from oddspan.site.load import load_site


@pytest.fixture
def bench(tmp_path):
    return Bench(tmp_path)


@pytest.fixture(params=EXPORTS)
def export(request):
    return EXPORTS[request.param]


def assert_whole_records(export, read, least):
    """No value is wrong, and no record of a wide file is judged in part."""
    assert read.items() <= export.known.items() and len(read) >= least * len(NAMES)
    assert export is EXPORTS["long"] or len(read) == len(NAMES) * len({time for _, time in read})


def test_a_file_that_ends_anywhere_gives_its_whole_records(bench, export):
    text = export.text()
    for end in range(len(export.text(export.records[:4])), len(text)):
        assert_whole_records(export, bench.advised(text[:end], **export.settings), 4)
    assert bench.read(text.rstrip(), **export.settings) == export.known


@pytest.mark.parametrize("place", [0, 3])
@pytest.mark.parametrize("after", ["\n", "\0" * 9, ""], ids=["a line end", "NUL bytes", "the next record"])
def test_a_record_that_is_cut_anywhere_gives_no_wrong_value(bench, export, place, after):
    lines = export.records[place].splitlines(keepends=True)
    # A line that is cut within its last cell and then ended is a sound one; only a `range` can tell.
    last = lines[0].rindex(";" if ";" in lines[0] else ",") + 1 if after == "\n" else len(lines[0].rstrip())
    # Nor does anything show that a record ran into the number of a round.
    first = 2 if export is EXPORTS["whole numbers"] and not after else 1
    for end in range(first, last):
        records = export.records.copy()
        records[place] = lines[0][:end] + after + "".join(lines[1:])
        try:
            assert_whole_records(
                export, bench.advised(export.text(records), **export.settings), 3 + bool(after)
            )
        except UserError as refusal:
            assert not after and ", row " in str(refusal)


@pytest.mark.parametrize("batch_cells", [sheet.BATCH_CELLS, 5])
def test_downloads_that_are_joined_anywhere_in_either_order_give_all_records(
    bench, export, monkeypatch, batch_cells
):
    monkeypatch.setattr(sheet, "BATCH_CELLS", batch_cells)
    for start, stop in [*combinations(range(6), 2), *((n, n) for n in range(6))]:
        parts = export.text(export.records[:stop]), export.text(export.records[start:], "14:20")
        for text in "".join(parts), "".join(parts[::-1]):
            assert bench.read(text, **export.settings) == export.known


@pytest.mark.parametrize(
    ("name", "old", "new"),
    [
        ("plain", "H1,H2", "H2,H1"),
        ("plain", "H1,H2,H12", "H1 (m),H2 (m),H12 (m)"),
        ("a node's", "H1,H2", "H2,H1"),
        ("a node's", "Timestamp", "Timestamp (UTC+2)"),
        ("a spreadsheet's", "µε", "mm/m"),
        ("TOA5", "Pier", "Tower"),
        ("TOA5", '"ue"', '"mm"'),
    ],
)
def test_a_joined_download_with_other_columns_or_units_or_of_another_logger_is_refused(bench, name, old, new):
    export = EXPORTS[name]
    second = export.text(export.records[3:], "14:20").replace(old, new)
    with pytest.raises(UserError, match=r"this head differs|another logger's"):
        bench.read(export.text(export.records[:3]) + second, **export.settings)


def titled(name, first, second):
    export = EXPORTS[name]
    return f"{first}\n{export.text(export.records[:3])}{second}\n{export.text(export.records[3:])}"


@pytest.mark.parametrize("settings", [{}, {"time_zone": "UTC"}, {"time_zone": "America/Chicago"}])
@pytest.mark.parametrize(
    "titles",
    [
        ("Zone,UTC+1", "Zone,UTC+2"),
        ("Times in GMT+01:00", "Times in GMT-01:00"),
        ("Pier (CET)", "Pier (CEST)"),
        ("Clock,Europe/Berlin", "Clock,Europe/London"),
        ("Time zone,1", "Time zone,2"),
        ("Saved,2027-03-17 13:05+01:00", "Saved,2027-03-17 14:05+02:00"),
        ("Saved,2027-03-17 13:05:00.5-05:00", "Saved,2027-03-17 14:05:00.5-04:00"),
        ("Saved,2027-03-17T13:05-05:00", "Saved,2027-03-17T14:05-04:00"),
        ("Saved,17 Mar 2027 1:05 PM -0500", "Saved,17 Mar 2027 2:05 PM -0400"),
        ("Saved,2027-03-17 13:05:00+01", "Saved,2027-03-17T14:05:00Z"),
    ],
)
def test_joined_downloads_whose_titles_differ_in_zone_need_zones_on_their_times(bench, titles, settings):
    with pytest.raises(UserError, match="row 8: this title names another zone"):
        bench.read(titled("a node's", *titles), **settings)
    assert bench.read(titled("plain", *titles), **settings) == EXPORTS["plain"].known


@pytest.mark.parametrize(
    "titles",
    [("Zone,UTC+1", "Zone,UTC+2"), ("Pier (CET)", "Pier (CEST)"), ("Saved 13:05+01:00", "Saved 14:05 +0200")],
)
def test_a_time_zone_explains_titles_in_its_winter_and_summer_time(bench, titles):
    assert len(bench.read(titled("a node's", *titles), time_zone="Europe/Berlin")) == len(TIMES) * len(NAMES)


@pytest.mark.parametrize(
    "title",
    [
        "Saved 03-17-2027 {}:00 UTC+1",
        "Saved 2027-03-17T{}:00:00-05:00",
        "Saved,08:00,-{},degrees",
        "Period,08:00-{}:00",
        "Period,08:00:00-{}:00:00",
        "Period,09.03.2027 08:00-{}.03.2027 08:00",
        "Period,2009-03-17 08:00-20{}-03-17 08:00",
        "TEST {}",
    ],
)
def test_titles_that_differ_only_beside_their_zone_are_joined(bench, title):
    assert bench.read(titled("a node's", title.format(10), title.format(11))) == EXPORTS["a node's"].known


def test_a_record_may_be_moved_or_repeated_anywhere(bench, export):
    for source in range(5):
        for target in range(6):
            moved, repeated = export.records.copy(), export.records.copy()
            moved.insert(target, moved.pop(source))
            repeated.insert(target, repeated[source])
            for records in moved, repeated:
                assert bench.read(export.text(records), **export.settings) == export.known


def staggered(interval_s, count=8, apart=0.13):
    return [((n + apart * k) * interval_s, name, n) for n in range(count) for k, name in enumerate(NAMES)]


@pytest.mark.parametrize("interval_s", [30, 60, 120, 300, 3600])
@pytest.mark.parametrize("repeaters", [0, 1, 3])
@pytest.mark.parametrize("delays", [[0.002], [0.02], [0.01, 0.02, 0.04]])
def test_staggered_sensors_share_their_rounds_though_records_come_twice(bench, interval_s, repeaters, delays):
    records = staggered(interval_s, apart=0.2)
    again = [
        (s + d * interval_s, name, n) for s, name, n in records if name in NAMES[:repeaters] for d in delays
    ]
    wanted = {(name, START + timedelta(seconds=n * interval_s)): n for _, name, n in records}
    assert bench.read(long(records + again)) == wanted


@pytest.mark.parametrize("count", [4, 30])
@pytest.mark.parametrize("repeaters", [1, 3])
@pytest.mark.parametrize("delay_s", [20, 40, 70])
def test_a_late_repeat_does_not_shorten_the_interval(bench, count, repeaters, delay_s):
    records = staggered(300, count)
    again = [(s + delay_s, name, n) for s, name, n in records if name in NAMES[:repeaters]]
    assert bench.read(long(records + again)) == bench.read(long(records))


@pytest.mark.parametrize(
    ("seconds", "rounds"),
    [
        pytest.param([0, 1800], 2, id="one gap"),
        pytest.param([1800 * n + s for n in range(8) for s in range(10)], 8, id="a burst each time"),
    ],
)
def test_half_hourly_records_get_a_round_each(bench, seconds, rounds):
    assert len(bench.read(long((s, "H1", 1) for s in seconds))) == bench.site.rounds == rounds


@pytest.mark.parametrize("fast_s", [1, 30, 60, 300])
@pytest.mark.parametrize("place", [0, 10, 23])
def test_a_short_fast_spell_sets_no_interval_wherever_it_lies(bench, fast_s, place):
    seconds = {*range(0, 25 * 1800, 1800), *range(place * 1800, (place + 1) * 1800, fast_s)}
    read = bench.read(long((s, "H1", s / 1800) for s in seconds))
    assert (bench.site.interval_s, list(read.values())) == (1800, list(range(25)))


@pytest.mark.parametrize(
    "seconds",
    [
        pytest.param([*range(0, 14_400, 60), *range(14_400, 50_000, 1800)], id="a long fast spell"),
        pytest.param([*range(0, 36_000, 30), *range(36_000, 50_000, 1800)], id="a slow spell"),
        pytest.param([*range(0, 1800, 30), 3600, 9000, 12_060, 20_000, 22_500], id="a spell, then by hand"),
        pytest.param([*range(0, 600, 30), 1800, 3600, 5400, 7200], id="a fast spell in a short file"),
        pytest.param([0, 420, 1980, 2820, 9000, 12_060], id="readings by hand"),
    ],
)
def test_records_that_lie_on_no_one_grid_need_their_interval(bench, seconds):
    text = long((s, name, 1) for s in seconds for name in NAMES)
    with pytest.raises(UserError, match="set interval_seconds = "):
        bench.read(text)
    assert len(bench.advised(text)) > 0.7 * len(NAMES) * bench.site.rounds


@pytest.mark.parametrize(
    "head", ["Date,Sensor,Pressure (kPa)", "time,sensor_id,value", "Timestamp,Gauge,Strain"]
)
def test_the_advice_for_a_long_files_own_headings_reads_it(bench, head):
    assert bench.advised(long(staggered(30, apart=0), head)) == bench.read(long(staggered(30, apart=0)))


def test_the_advice_gives_each_meaning_of_an_exports_dates_and_numbers(bench):
    text = "Zeit;H1;H2;H12\n" + "".join(f"02.03.2027 {time:%T};1,250;1,251;1,252\n" for time in TIMES)
    assert bench.advised(text)["H1", START.replace(month=2, day=3)] == 1250
    assert bench.advised(text, decimal_mark=",", date_order="dmy")["H1", START.replace(day=2)] == 1.25


def test_each_piece_of_advice_keeps_what_the_one_before_has_set(bench):
    rows = ["600,1,2,ERR", "-9999,1,2,601", "OVER,1,2,9999", "602,1,2,603", "60"]
    text = "time,H1,Volts,Signal,H2\n" + "".join(f"{t},{row}\n" for t, row in zip(TIMES, rows, strict=True))
    assert sorted(bench.advised(text).values()) == [600, 601, 602, 603]


@pytest.mark.parametrize("channels", [56, 500])
def test_the_header_is_found_below_a_list_of_channels(tmp_path, channels):
    names = [f"{4100 + n}:ch1" for n in range(channels)]
    text = "Channel,Type,Unit,Gain\n" + "".join(f"{name},discrete,uStrain,2.5\n" for name in names)
    text += f"Time,{','.join(names)}\n" + "".join(f"{time}{',600.5' * channels}\n" for time in TIMES)
    assert Bench(tmp_path, names).read(text) == {(name, time): 600.5 for name in names for time in TIMES}


@pytest.mark.parametrize(
    "name", ["Round", "round (s)", "Time", "Date", "AM_PM", "Total", "Note", "Value", "Index"]
)
def test_an_import_writes_a_site_that_loads_whatever_a_field_is_called(tmp_path, name):
    export = EXPORTS["TOA5"]
    (tmp_path / "pier.dat").write_text(export.text().replace('"H1"', f'"{name}"'), newline="")
    import_toa5(tmp_path / "site", [tmp_path / "pier.dat"])
    (site := load_site(tmp_path / "site")).check()
    assert site.values(range(3))(4).tolist() == [export.known[each, site.time_of(4)] for each in NAMES]
