"""Known readings, written in the documented shapes, come back at their times, or the file is refused."""

import random
from datetime import UTC, datetime, timedelta
from zoneinfo import ZoneInfo

import numpy as np
import polars as pl
import pytest
import tomli_w

from oddspan.errors import UserError
from oddspan.readings import sheet

BERLIN = ZoneInfo("Europe/Berlin")
STARTS = [
    datetime(2027, 3, 16, 8, tzinfo=UTC),
    datetime(2027, 10, 31, 1, tzinfo=UTC),
    datetime(2027, 3, 28, 1, tzinfo=UTC),
]
ZONE = {"time_zone": "Europe/Berlin"}
NAMES = [["H-01", "H-02", "H-03", "H-04"], ["101", "102", "103", "104"], ["S(1)", "S(2)", "T", "Süd 2"]]


def clock(rng, start, step):
    """The headings, the cells for a time, and the settings."""

    def local(pattern):
        return lambda time: time.astimezone(BERLIN).strftime(pattern).split("|")

    def count(factor, since):
        return lambda time: [str(round((time - since).total_seconds()) * factor)]

    epoch, begun = datetime.fromtimestamp(0, UTC), {"start_time": start}
    return rng.choice(
        [
            (["time"], lambda time: [f"{time:%FT%TZ}"], {}),
            (["Timestamp"], local("%F %T"), ZONE),
            (
                ["Zeit"],
                local("%d.%m.%Y %T"),
                ZONE | {"time_column": rng.choice(["Zeit", 1]), "date_order": "dmy"},
            ),
            (["Date", "Time"], local("%m/%d/%Y|%I:%M:%S %p"), ZONE | {"date_order": "mdy"}),
            (["ts"], local("%F %I:%M:%S.%f %p %z"), {}),
            (["Time (UTC)"], lambda time: [f"{time:%d %B %Y %T}"], {}),
            (["time"], count(rng.choice([1, 10**3, 10**9]), epoch), {}),
            (["Elapsed (ms)"], count(1000, start), begun),
            (
                ["round"],
                lambda time: [str((time - start) // step)],
                begun | {"interval_seconds": step.total_seconds()},
            ),
            ([], lambda time: [], begun | {"time_column": "none", "interval_seconds": step.total_seconds()}),
        ]
    )


def known_file(rng, names):
    """The readings by sensor and time, the file, its settings, and whether it may be refused."""
    step, count = timedelta(seconds=rng.choice([30, 600, 3600])), rng.choice([6, 12, 40])
    middle = rng.choice(STARTS)
    times = [middle + (n - count // 2) * step for n in range(count)]
    heads, stamp, settings = clock(rng, times[0], step)
    level, absent = rng.choice([5, 600, -1500]), rng.choice([0, 0, 0.1, 0.3])
    known = {
        (name, time): round(level + rng.uniform(-3, 3), 1)
        for time in times
        for name in names
        if rng.random() >= absent
    }
    dead, late = rng.choice([count, count, 2]), rng.choice([0, 0, 2])
    known = {
        key: v
        for key, v in known.items()
        if key[1] in (times[:dead] if key[0] == names[0] else times) and key[1] >= times[late]
    }
    blank, separator = rng.choice(["", "NaN", "NA", "-", "#N/A", "-999.9"]), rng.choice(",;\t|")
    mark = "." if separator == "," else rng.choice(".,")
    if blank == "-999.9":
        settings = settings | {"missing": [-999.9]}

    def cell(name, time):
        return str(known.get((name, time), blank)).replace(".", mark)

    ordered = heads in ([], ["Elapsed (ms)"])
    if long := bool(heads) and rng.random() < 0.5:
        keys = [(name, time) for time in times for name in names if (name, time) in known or ordered]
        rows = [
            [*stamp(time), name, cell(name, time)]
            for name, time in (sorted(keys) if rng.random() < 0.3 else keys)
        ]
        header = plain = [*heads, "sensor", "value"]
    else:
        rows = [[*stamp(time), *(cell(name, time) for name in names)] for time in times]
        unit = rng.choice(["", " (mg)"])
        header, plain = [*heads, *(name + unit for name in names)], [*heads, *names]
    order = "rising" if ordered else rng.choice(["rising", "rising", "falling", "shuffled"])
    rows = {"rising": rows, "falling": rows[::-1], "shuffled": rng.sample(rows, len(rows))}[order]
    unclear = (not heads and blank in ("", "-")) or (
        "time_zone" in settings and middle.month == 10 and (order == "shuffled" or step.seconds == 30 or long)
    )
    if rng.random() < 0.2 and heads:
        width, kind = len(header) - (1 if long else len(names)), rng.choice([pl.Float32, pl.Float64])
        frame = pl.DataFrame(rows, header, orient="row")
        values = pl.nth(range(width, len(header))).str.replace(",", ".").cast(kind, strict=False)
        frame = frame.with_columns(values, *([pl.col("round").cast(int)] if heads == ["round"] else []))
        return known, {"readings_csv": None, "readings_parquet": frame}, settings, unclear
    head = [header]
    if (own := rng.random()) < 0.3:
        settings = settings | {"headings": {str(n): name for n, name in enumerate(plain, 1)}}
        head = [[f"column {letter}" for letter in "abcdef"[: len(header)]]] * (own < 0.2)
    if head:
        head = rng.choice([[], [["Pier 3"], []], [["Exported", "2027-12-01 10:00"]]]) + head
        head += [["" if n < len(heads) else "mg" for n in range(len(header))]] * (rng.random() < 0.3)
    joined = rng.choice([len(rows), 5]) if heads else len(rows)
    lines = [line for n, row in enumerate(rows) for line in head * (n % joined == 0) + [row]]
    end = rng.choice(["\n", "\r\n"])
    text = "".join(separator.join(line) + end for line in lines)
    return (
        known,
        {"readings_csv": text.encode(rng.choice(["utf-8", "utf-8-sig", "utf-16"]))},
        settings,
        unclear,
    )


@pytest.mark.parametrize("first_seed", range(0, 1000, 100))
def test_known_readings_come_back_at_their_times(site_with, clean, monkeypatch, first_seed):
    for seed in range(first_seed, first_seed + 100):
        rng = random.Random(seed)
        monkeypatch.setattr(sheet, "BATCH_CELLS", rng.choice([20, 60_000]))
        names = rng.choice(NAMES)
        known, files, settings, unclear = known_file(rng, names)
        site = site_with(
            site_toml=clean["site.toml"] + tomli_w.dumps({"readings": settings}),
            sensors_csv="sensor,channel,x,y,z\n" + "".join(f"{name},strain,0,0,0\n" for name in names),
            **files,
        )
        try:
            readings = site.readings(range(len(names)))
        except UserError as refusal:
            assert unclear, f"seed {seed}: {refusal}"
            continue
        read = {
            (name, site.time_of(number)): steps / 10
            for number in range(site.rounds)
            for name, steps in zip(names, readings(number), strict=True)
            if not np.isnan(steps)
        }
        assert read == known, f"seed {seed}"
