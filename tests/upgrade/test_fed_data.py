"""A `feed.sqlite` of 36f3acb1 opens with its unsaved and held records, and keeps its session at the broker.

The archive holds a site of eight hangers, and the folder of an `oddspan up` that followed a file and a topic.
`served.json` has the 15 rounds that it had saved, and its session's name. Its keys and logs were taken out.

Records 11 and 12, a line and a message, are held for dates that have two meanings. Records 15 to 19 have
verdicts that no pair has saved. Records 20 to 24 of the file, and the message of record 25, came when no
station was up. The file is gone, so the spool has the only copy of them all.
"""

import json
import sqlite3
from contextlib import closing
from datetime import UTC, datetime

import pytest
from msgspec import msgpack

from harness.feeds import MOSQUITTO, Bench, Fed, Logger, Mosquitto, readings, wired_site
from harness.processes import oddspan, until
from harness.upgrade.archives import holds, unpack
from oddspan.errors import UserError
from oddspan.feed import schema, spool
from oddspan.site.load import load_site


@pytest.mark.skipif(not MOSQUITTO, reason="needs mosquitto")
def test_a_feed_of_36f3acb1_goes_on_with_its_unsaved_and_held_records(processes, tmp_path):
    served = json.loads((unpack("36f3acb1.feed.tar.xz", tmp_path) / "served.json").read_text())
    site, broker = load_site(tmp_path / "site", live=True), Mosquitto(processes, tmp_path)
    logger = Logger(site, datetime(2026, 3, 2, 8, tzinfo=UTC).timestamp())
    broker.begin_session(served["session"], "bridge/#")
    broker.publish([("bridge/all", logger.header + logger.lines([26]))])
    fed = Fed(processes, site, "--feed", f"mqtt://127.0.0.1:{broker.port}/bridge/#")
    readable = {record: [8] for record in range(27) if record not in (11, 12)}
    until(lambda: logger.covered(fed.verdicts()) == readable)
    assert holds(fed.get("rounds", limit=15), served["rounds"])
    until(lambda: "set date_order" in (fed.status["warning"] or ""))
    wired_site(tmp_path / "revised", more='[readings]\ndate_order = "dmy"')
    assert oddspan("revise", tmp_path / "revised", "--to", fed.url, "--yes").returncode == 0
    assert fed.await_records(logger, 27) == {record: [8] for record in range(27)}
    assert [each["tick"] for each in fed.get("late")] in ([11, 12], [12, 11])


@pytest.mark.parametrize("name", ["in", "br\udcfccke"], ids=["ascii", "latin-1"])
def test_a_line_that_36f3acb1_held_in_a_fed_folder_is_decided_by_a_later_one(tmp_path, name):
    site, folder = wired_site(tmp_path / "site"), tmp_path / name
    logger, lines = Logger(site, 1.8e9), ["time;H1;H2\n"]
    lines += [f"{logger.stamp(0)};600,234;601,234\n", f"{logger.stamp(1)};602,25;603,25\n"]
    for each in folder, tmp_path / "feed":
        each.mkdir()
    with closing(sqlite3.connect(tmp_path / "feed" / spool.FILE)) as db, db:
        db.executescript(f"{schema.STEPS[0]} PRAGMA user_version = 1;")
        cursor = b"\0" + bytes(folder), b"first.csv", msgpack.encode({"stream": 7, "row": 3})
        db.execute("INSERT INTO cursors VALUES (?, ?, 7, 3, ?)", cursor)
        db.execute("INSERT INTO openings VALUES (7, 1, ?)", (lines[0] + lines[1],))
        db.execute("INSERT INTO pieces VALUES (1, 0, 'in/first.csv', 7, 2, ?, 1, NULL)", (lines[1].encode(),))
    with closing(Bench(tmp_path / "feed", site, folder, now_s=logger.start_s + 30)) as bench:
        assert bench.run() == [] and "decimal_mark" in bench.warning
        (folder / "second.csv").write_text(lines[0] + lines[2] + lines[2].replace(":30", ":31"))
        assert [readings(each) for each in bench.run(30)] == [[600, 601], [602, 603]]


def contents(folder):
    with closing(sqlite3.connect(folder / spool.FILE)) as db:
        return list(db.iterdump())


@pytest.mark.parametrize("version", range(2, schema.VERSION))
def test_a_spool_whose_upgrade_was_killed_after_any_step_opens_whole(tmp_path, version):
    whole, half = (unpack("36f3acb1.feed.tar.xz", tmp_path / name) / "data/gateway_0" for name in "ab")
    with closing(sqlite3.connect(half / spool.FILE)) as db:
        db.create_function("shown", 1, bytes.decode)
        db.executescript(f"{''.join(schema.STEPS[1:version])} PRAGMA user_version = {version};")
        assert db.execute("SELECT count(*) FROM pieces").fetchone()[0]
    for folder in whole, half:
        spool.FeedSpool(folder).db.close()
    assert contents(half) == contents(whole)


def test_a_spool_of_a_later_version_is_refused_and_kept_as_it_is(tmp_path):
    with closing(sqlite3.connect(tmp_path / spool.FILE)) as db:
        db.executescript(f"{schema.STEPS[0]} PRAGMA user_version = {schema.VERSION + 1};")
    before = contents(tmp_path)
    with pytest.raises(UserError, match="later version"):
        spool.FeedSpool(tmp_path)
    assert contents(tmp_path) == before
