"""A station that starts afresh after its store was set aside."""

from contextlib import closing

import pytest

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


@pytest.mark.parametrize(("log", "kept"), [("same", [0]), ("other", [])])
def test_a_stations_pending_rounds_are_stored_again_first_if_it_copies_the_same_log(
    tmp_path, monkeypatch, log, kept
):
    site, folder = random_site(tmp_path / "site", sensors=10), tmp_path / "a"
    initialise(folder, Identity("same", 0, site.fingerprint, ("a", "b")))
    thread = ReplicaThread(
        Cluster("", (Station("a", "a:1"), Station("b", "b:1")), gateways=1), "a", folder, site
    )
    node = thread.replica_node

    def break_down(store, written=False):
        raise BrokenStoreError("database disk image is malformed")

    with closing(node):
        node.decide(exact(0))
        thread._step()
        with monkeypatch.context() as patch:
            patch.setattr(Store, "check_in_place", break_down)
            thread._step()
        assert (folder / "damaged-1").exists()
        until(lambda: [thread._step()] and not node.status.stalled)

        identity = Identity(log, 0, site.fingerprint, ("a", "b"))
        node.receive(
            "b",
            Heartbeat(
                identity, ReplicaReport(State(saved=LogHead.origin(identity)), Role.RECOVERING, 1, None)
            ),
        )
        with pytest.raises(LogExchanged):
            thread._step()
    assert [draft.name.tick for draft in StoreReader(folder).drafts()] == kept
