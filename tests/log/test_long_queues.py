"""A long backlog is mostly on disk only, and is served and saved all the same."""

import sqlite3
from contextlib import closing

import pytest

from harness.log.disk import RealDisk
from harness.log.outages import Gateway, simulate
from harness.log.stations import Stations, settles, statuses
from oddspan.log import queue
from oddspan.log.database import FILE, BrokenStoreError
from oddspan.log.decision import HEAD_BYTES

HELD_BYTES = 200


@pytest.fixture(autouse=True)
def little_memory(monkeypatch):
    monkeypatch.setattr(queue, "HELD_BYTES", HELD_BYTES)


@pytest.fixture
def alone(tmp_path):
    """Station a has judged 200 rounds while the others were down."""
    disks = {name: RealDisk(tmp_path / name) for name in "abc"}
    stations = Stations(disks=disks)
    disks["a"].initialise(stations.identity)
    gateway = Gateway(stations, round_s=0.2)
    stations.run(4, gateway)
    stations.kill("b", "c")
    gateway.reach = {"a"}
    stations.run(42, gateway)
    yield stations, gateway
    stations.kill(*"abc")


def node_of(stations):
    return stations.machines["a"].replica_node


def saved_as(stations, gateway):
    gateway.reach = set("abc")
    stations.heal()
    assert settles(stations, gateway)
    saved = statuses(stations)
    return [saved[number] for number in gateway.verdicts]


@pytest.mark.parametrize("restarts", [False, True])
def test_a_backlog_holds_little_memory_and_is_listed_and_saved_whole(alone, restarts):
    stations, gateway = alone
    if restarts:
        stations.kill("a")
        stations.start("a")
        stations.run(3, gateway)
    own = node_of(stations)._queue
    verdicts = [draft for draft in own.drafts.values() if draft.is_verdict]
    assert len(verdicts) > 190 and not own._bodies
    assert sum(len(draft.body) - HEAD_BYTES for draft in verdicts) <= HELD_BYTES
    listed = [each.tick for each in node_of(stations).pending(0, 1000) if each.status == "complete"]
    assert listed == [draft.name.tick for draft in verdicts]
    assert set(saved_as(stations, gateway)) == {"complete"}
    assert not (own.abridged or own._bodies)


def test_a_damaged_verdict_of_a_backlog_costs_only_its_own_round(alone, tmp_path):
    stations, gateway = alone
    with closing(sqlite3.connect(tmp_path / "a" / FILE)) as db, db:
        db.execute("UPDATE pending SET digest = x'00' WHERE number = (SELECT max(number) - 20 FROM pending)")
    assert saved_as(stations, gateway).count("refused") == 1


def test_a_backlog_is_rescued_from_a_store_that_is_set_aside(alone):
    stations, gateway = alone
    node_of(stations)._give_up(BrokenStoreError("a table is damaged"), stations.now_s)
    assert set(saved_as(stations, gateway)) == {"complete"}


@pytest.mark.parametrize("seed", range(3))
def test_random_faults_throw_no_abridged_verdict_away(seed):
    assert len(simulate(seed)[0].rounds) > 60
