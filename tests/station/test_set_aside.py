"""A station that starts afresh after its store was set aside."""

from contextlib import closing

import pytest
from msgspec import structs

from harness.log.workload import exact
from harness.processes import until
from harness.sites import random_site
from oddspan.log.database import BrokenStoreError
from oddspan.log.messages import Heartbeat
from oddspan.log.reader import StoreReader
from oddspan.log.record import Identity, LogHead
from oddspan.log.replica import ReplicaReport, Role, State
from oddspan.log.store import Store, initialise
from oddspan.net.config import Cluster, Station
from oddspan.station.replica_thread import LogExchanged, ReplicaThread


@pytest.fixture
def thread(tmp_path):
    site = random_site(tmp_path / "site", sensors=10)
    initialise(tmp_path / "a", Identity("same", 0, site.fingerprint, ("a", "b")))
    cluster = Cluster("", (Station("a", "a:1"), Station("b", "b:1")), gateways=1)
    thread = ReplicaThread(cluster, "a", tmp_path / "a", site)
    with closing(thread.replica_node):
        yield thread


def break_with_a_pending_round(thread, folder, monkeypatch):
    def break_down(store, written=False):
        raise BrokenStoreError("database disk image is malformed")

    thread.replica_node.decide(exact(0))
    thread._step()
    with monkeypatch.context() as patch:
        patch.setattr(Store, "check_in_place", break_down)
        thread._step()
    assert (folder / "damaged-1").exists()
    until(lambda: [thread._step()] and not thread.replica_node.status.stalled)


@pytest.mark.parametrize(("log", "kept"), [("same", [0]), ("other", [])])
def test_a_stations_pending_rounds_are_stored_again_first_if_it_copies_the_same_log(
    thread, tmp_path, monkeypatch, log, kept
):
    identity = structs.replace(StoreReader(tmp_path / "a").head()[0], log=log)
    monkeypatch.setattr(Store, "rebuild", lambda store: None)  # Too little is left of the file.
    break_with_a_pending_round(thread, tmp_path / "a", monkeypatch)
    report = ReplicaReport(State(saved=LogHead.origin(identity)), Role.RECOVERING, 1, None)
    thread.replica_node.receive("b", Heartbeat(identity, report))
    with pytest.raises(LogExchanged):
        thread._step()
    assert [draft.name.tick for draft in StoreReader(tmp_path / "a").drafts()] == kept


def test_a_station_goes_on_with_its_pending_rounds_in_a_store_that_was_rebuilt(thread, tmp_path, monkeypatch):
    break_with_a_pending_round(thread, tmp_path / "a", monkeypatch)
    assert [draft.name.tick for draft in StoreReader(tmp_path / "a").drafts()] == [0]
    assert not thread.replica_node.status.lost
