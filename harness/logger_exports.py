"""The same few records, as different loggers export them."""

import random
import re
import tomllib
from dataclasses import dataclass, field
from datetime import UTC, datetime, timedelta

import numpy as np
import pytest
import tomli_w

from oddspan.downloads.toa5 import import_toa5
from oddspan.errors import UserError
from oddspan.site.load import load_site

START = datetime(2027, 3, 17, 8, tzinfo=UTC)
NAMES = ["H1", "H2", "H12"]
TIMES = [START + timedelta(seconds=30 * n) for n in range(5)]


class Bench:
    """One site's folder, in which file after file is read."""

    def __init__(self, folder, names=NAMES):
        self.folder, self.names = folder, names
        (folder / "sensors.csv").write_text(
            "sensor,channel,x,y,z\n" + "".join(f"{n},s,0,0,0\n" for n in names)
        )
        (folder / "gateways.csv").write_text("gateway,x,y,z\nG,0,0,0\n")

    def read(self, text, **settings):
        """The readings, by sensor and time."""
        toml = {"channels": {"s": {"resolution": 0.1, "k": 1}}, "readings": settings}
        toml["radio"] = {"range_m": 1, "loss": 0}
        (self.folder / "site.toml").write_text(tomli_w.dumps(toml), "utf-8")
        if text.startswith('"TOA5"'):
            (self.folder / "pier.dat").write_bytes(text.encode())
            import_toa5(self.folder, [self.folder / "pier.dat"], replace=True)
        else:
            (self.folder / "readings.csv").write_bytes(text.encode())
        self.site = site = load_site(self.folder)
        values = site.values(range(site.sensors))
        return {
            (name, site.time_of(number)): value
            for number in range(site.rounds)
            for name, value in zip(self.names, values(number), strict=True)
            if not np.isnan(value)
        }

    def advised(self, text, **settings):
        """As `read`, with the first setting of each refusal pasted into site.toml."""
        for _ in range(8):
            try:
                return self.read(text, **settings)
            except UserError as refusal:
                if not (advice := re.search(r"set (\w+ = .+?) in site\.toml", str(refusal))):
                    raise
                settings |= tomllib.loads(advice[1])
        pytest.fail(f"the advice leads nowhere: {settings}")


@dataclass
class Export:
    head: str
    record: str
    """A format for the time, the record's number and the three values."""
    settings: dict = field(default_factory=dict)
    decimals: int = 1

    def __post_init__(self):
        rng = random.Random(self.head)
        table = [[round(rng.uniform(590, 610), self.decimals) for _ in NAMES] for _ in TIMES]
        table[1] = [98.0] * 3  # so that a short number is nothing new
        self.known = {
            (name, time): row[n]
            for time, row in zip(TIMES, table, strict=True)
            for n, name in enumerate(NAMES)
        }
        self.records = [self.record.format(TIMES[n], n, *row) for n, row in enumerate(table)]
        if ";" in self.head:
            self.records = [re.sub(r"(;\d+)\.", r"\1,", each) for each in self.records]

    def text(self, records=None, downloaded="13:05"):
        return self.head.format(downloaded) + "".join(self.records if records is None else records)


EXPORTS = {
    "plain": Export("time,H1,H2,H12\n", "{0:%FT%TZ},{2},{3},{4}\n"),
    "whole numbers": Export("round,H1,H2,H12\n", "{1},{2:g},{3:g},{4:g}\n", {"start_time": START}, 0),
    "long": Export("time,sensor,value\n", "{0},H1,{2}\n{0},H2,{3}\n{0},H12,{4}\n"),
    "a spreadsheet's": Export(
        "\ufeffExport;17.03.2027 {};;;\r\nDate;Time;H1;H2;H12\r\n;;µε;µε;µε\r\n",
        "{0:%d.%m.%Y;%T};{2:g};{3:g};{4:g}\r\n",
    ),
    "a node's": Export(
        "Node ID,101\nCreated time,2027-03-17 {}\nTimestamp,H1,H2,H12,Battery\n",
        "{0:%F %T},{2},{3},{4},3.6\n",
    ),
    "TOA5": Export(
        '"TOA5","Pier","CR6","1","Std","CPU:p","{}","T"\r\n"TIMESTAMP","RECORD","H1","H2","H12"\r\n'
        '"TS","RN","ue","ue","ue"\r\n"","","Smp","Smp","Smp"\r\n',
        '"{0:%F %T}",{1},{2:g},{3:g},{4:g}\r\n',
        {"interval_seconds": 30},
    ),
}


def long(records, head="time,sensor,value"):
    """Each sensor reads the number of its record."""
    return f"{head}\n" + "".join(
        f"{START + timedelta(seconds=s)},{name},{n}\n" for s, name, n in sorted(records)
    )
