"""A feed's verdicts at the stations."""

import asyncio
import shutil
import sqlite3
from concurrent.futures import Future
from contextlib import closing
from types import SimpleNamespace

import pytest
from msgspec import structs

from harness.feeds import append, wired_site
from harness.log.stations import Stations
from harness.log.stores import real_stations
from harness.log.workload import named
from harness.processes import until
from oddspan.errors import UserError
from oddspan.feed import link, process
from oddspan.feed.spool import FILE, FeedSpool
from oddspan.log.decision import Decision, refused
from oddspan.log.late import verdict_digest
from oddspan.log.tools import backup, prepare_replacement
from oddspan.protocol.fed import Fed, FedVerdict
from oddspan.protocol.messages import Notice, StationToGateway
from oddspan.site.history import History
from oddspan.station.intake import Intake

CLOCK = 11
LONE_FEED = SimpleNamespace(feed=False, feed_name="gateway_0")


def offer(stations, decision, last_loss=None):
    stations.expect(decision)
    return stations.machines["a"].replica_node.receipts.offer(decision, last_loss)


def test_a_receipt_comes_only_once_a_pair_has_saved_the_verdict_and_again_for_a_repeat():
    stations = Stations()
    stations.run(5)
    stations.isolate("a")
    saved = offer(stations, named(CLOCK, 0))
    stations.run(10)
    assert not saved.done()
    stations.heal()
    stations.run(10)
    again = offer(stations, named(CLOCK, 0))
    stations.run(1)
    assert saved.result(0) and again.result(0) and (len(stations.rounds), stations.late()) == (1, [])


def test_a_feed_s_refusals_wait_for_no_absent_station():
    stations = Stations()
    offer(stations, named(CLOCK, 0))
    stations.run(5)
    stations.kill("c")
    stations.run(10)
    for tick in range(1, 11):
        offer(stations, structs.replace(refused(tick, "no record"), clock=CLOCK))
    stations.run(2)
    assert len(stations.rounds) == 11


def test_a_verdict_that_a_station_on_a_backup_took_refuses_no_lost_round(tmp_path):
    stations, _ = real_stations(tmp_path)
    first = backup(tmp_path / "a", tmp_path / "copy").rounds
    stations.kill(*"abc")
    del stations.rounds[first:]
    for name in "abc":
        shutil.rmtree(tmp_path / name)
    shutil.copytree(tmp_path / "copy", tmp_path / "a")
    for name in "bc":
        stations.heal()
        offer(stations, named(0, first + 5), last_loss=0)
        stations.run(2)
        assert stations.status("a").pending == 1  # Its alarms count meanwhile.
        stations.kill(name)
        beats = {x: stations.machines[x].replica_node._beat(name) for x in stations.running()}
        assert prepare_replacement(tmp_path / name, name, beats, True)
    stations.heal()
    stations.run(10)
    for tick in range(first, first + 6):
        offer(stations, named(0, tick), stations.status("a").last_loss)
    stations.run(3)
    assert (len(stations.rounds), stations.late()) == (first + 6, [])
    stations.kill(*"abc")


@pytest.mark.parametrize("last_loss", [0, 77], ids=["the log's own", "one that the log has forgotten"])
def test_a_verdict_that_a_sound_but_outdated_station_took_refuses_no_lost_round(tmp_path, last_loss):
    stations, _ = real_stations(tmp_path)
    stations.kill(*"bc")
    first = stations.status("a").rounds
    for name in "bc":
        shutil.rmtree(tmp_path / name)
    stations.start("c")
    stations.run(5)
    offer(stations, named(0, first + 5), last_loss)
    stations.run(2)
    assert stations.status("a").pending == 1
    beats = {x: stations.machines[x].replica_node._beat("b") for x in "ac"}
    assert prepare_replacement(tmp_path / "b", "b", beats, True)
    stations.heal()
    stations.run(10)
    for tick in range(first, first + 6):
        offer(stations, named(0, tick), stations.status("a").last_loss)
    stations.run(3)
    assert (len(stations.rounds), stations.late()) == (first + 6, [])
    stations.kill(*"abc")


def test_a_station_finds_the_late_verdicts_that_a_feed_asks_for(tmp_path):
    stations, _ = real_stations(tmp_path)
    offer(stations, late := named(CLOCK, 0))
    assert stations.run_until(lambda: stations.late() and stations.settled(), 10) is not None
    intake, digests = Intake(SimpleNamespace(history=None)), [verdict_digest(late), b"of none"]
    intake.hear(0, Fed(1, 0, recalls=1, recalls_late=digests))
    intake.answer(stations.machines["a"].replica_node.reader, stations.status("a"))
    intake.owed(None)
    found = [
        (key, body and verdict_digest(Decision.decode(body))) for key, body in intake.receipt.recalled.late
    ]
    assert found == [(digests[0], digests[0]), (digests[1], b"")]
    assert intake.receipt.last_late == digests[0]
    stations.kill(*"abc")


def test_a_station_takes_verdicts_only_in_order_and_asks_again_for_any_that_it_loses(tmp_path):
    history, offered = History.begin(wired_site(tmp_path)), []
    intake = Intake(SimpleNamespace(history=history, vouched=lambda decision: decision))

    def hear(*serials, digest=history.digests[0]):
        intake.hear(0, Fed(1, 5, [FedVerdict(n, digest, refused(n, "", 8, 1).encode()) for n in serials]))
        intake.tend(lambda *_: offered.append(Future()) or offered[-1])
        intake.owed(None)
        return intake.receipt.unsaved, intake.receipt.wanted

    assert hear(6) == hear(5, digest=b"of another revision") == (5, 5)
    assert hear(4, 5, 6, 7) == (5, 8)
    offered[0].set_result(True)
    offered[1].set_result(False)
    assert hear() == (6, 6)


def test_a_leader_that_saves_nothing_holds_up_no_verdict_for_long(begin, path, monkeypatch):
    bench, logger = begin(at=1100)
    append(path, logger.header + logger.lines(range(1100)))
    bench.run()
    monkeypatch.setattr(link, "Uplink", lambda *_: None)
    monkeypatch.setattr(link.FeedLink, "voice", bench.voice)
    own = link.FeedLink(LONE_FEED, bench.history.site, bench.spool, lambda: None)
    assert own.room == 0
    monkeypatch.setattr(link, "STALLED_S", 0)
    assert own.room > 0


def test_the_beats_of_a_feed_that_hangs_tell_of_a_standstill(begin, monkeypatch):
    (bench, _), sent, clock = begin(), [], SimpleNamespace(monotonic=lambda: 0)
    monkeypatch.setattr(link, "time", clock)
    monkeypatch.setattr(link, "Uplink", lambda *given: SimpleNamespace(send=sent.append, beat=given[-1]))
    own = link.FeedLink(LONE_FEED, bench.history.site, bench.spool, lambda: None)
    own.uplink.beat()
    clock.monotonic = lambda: 60
    own.uplink.beat()
    own.deliver(None, None, None)
    own.uplink.beat()
    assert [bool(each.fed.standstill) for each in sent] == [False, True, False]


def test_a_feed_that_starts_beside_a_lone_station_takes_up_the_revisions_that_it_has_kept(
    begin, tmp_path, monkeypatch
):
    bench, _ = begin()
    first = bench.history
    bench.revise(wired_site(tmp_path / "revised", sensors=9))
    monkeypatch.setattr(link, "Uplink", lambda *_: SimpleNamespace(send=lambda *_: None))

    def hearing(reply):
        own = link.FeedLink(LONE_FEED, first.site, bench.spool, lambda: None)
        own._receive("a", reply)
        return own.history

    revisions = [Notice(bench.history.revisions[1], 0)]
    hearing(structs.replace(bench.voice, term=3, revisions=revisions))
    until((bench.spool.path.parent / "revisions").exists)
    assert hearing(StationToGateway(0, log="log", alone=True, digest=first.digests[0])).site.revision == 1


def test_only_damage_is_called_damage(tmp_path, monkeypatch):
    async def serve(*_):
        with closing(FeedSpool(tmp_path)) as spool:
            spool.db.execute("INSERT INTO memory VALUES ('a', 1), ('a', 2)")

    monkeypatch.setattr(process, "_serve", serve)
    monkeypatch.setattr(process, "run_process", lambda name, main: asyncio.run(main()))
    with pytest.raises(sqlite3.IntegrityError):
        process.run_feed(None, tmp_path, None)
    (tmp_path / FILE).write_bytes(b"damage" * 1000)
    with pytest.raises(UserError, match="is damaged"):
        process.run_feed(None, tmp_path, None)
