"""A column `per_kelvin` counts only in a revision whose release read it."""

import zlib
from contextlib import closing

import msgspec
import pytest

from harness.sites import random_site
from harness.web.fake import START
from oddspan.log.reader import StoreReader
from oddspan.log.record import Identity, LogHead
from oddspan.log.replica import State
from oddspan.log.revisions import notes_of, read_history
from oddspan.log.store import Store, Write
from oddspan.site.files import SiteFiles
from oddspan.site.history import SiteRevision

OPENINGS = {"0.1.0": None, "0.3.0": "opening-1799106399204117", "0.4.0": "opening-a-None"}


def saved_by(release, site, files):
    """The site that a station reads from a log whose revision 0 that release has saved."""
    *notes, (last, record) = notes_of(SiteRevision(0, files))
    if release in OPENINGS:
        record = msgspec.msgpack.encode(msgspec.msgpack.decode(record)[: 6 if release == "0.1.0" else 8])
    opening = [(OPENINGS[release], b"")] if OPENINGS.get(release) else []
    identity = Identity.new(site.fingerprint, ["a", "b"], START)
    tip, records = LogHead.origin(identity), []
    for note in *opening, *notes, (last, record), ("opening-b-None", b""):
        records.append(tip.next_note(*note))
        tip = tip.after(records[-1:])
    with closing(Store(folder := site.folder.parent / "log")) as store:
        store.open()
        store.write(Write(identity, State(saved=tip), records))
    return read_history(StoreReader(folder), site).site


def with_column(site, heading, cell, encoding="utf-8"):
    head, *rows = site.files.content("sensors.csv").decode().splitlines()
    lines = ["Kelvin Hall footbridge", f"{head},{heading},by", *(f"{row},{cell},Müller" for row in rows)]
    table = zlib.compress("\r\n".join(lines).encode(encoding))
    return SiteFiles("site", site.files.packed | {"sensors.csv": table})


@pytest.mark.parametrize(
    ("release", "heading", "cell", "encoding"),
    [
        ("0.3.0", "per_kelvin", "1.5", "utf-8"),
        ("0.3.0", '"Per\nKelvin (µε/K)"', "see sheet", "utf-16"),
        ("0.1.0", "PER KELVIN", "1.5", "cp1252"),
    ],
)
def test_the_values_of_an_earlier_release_stay_raw(tmp_path, release, heading, cell, encoding):
    site = random_site(tmp_path / "site", sensors=8)
    read = saved_by(release, site, with_column(site, heading, cell, encoding))
    assert (read.values_are, read.per_kelvin(range(8)).tolist()) == (["raw"], [0] * 8)
    assert read.tables_digest == site.tables_digest


@pytest.mark.parametrize("release", ["0.4.0", "this one"])
def test_the_slopes_of_a_later_release_are_kept(tmp_path, release):
    site = random_site(tmp_path / "site", sensors=8)
    read = saved_by(release, site, files := with_column(site, "per_kelvin", "1.5"))
    assert (read.files, read.values_are, read.per_kelvin([3]).item()) == (files, ["compensated"], 1.5)
