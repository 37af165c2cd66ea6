"""The port server has one owner, so no reader can race with it."""

from types import SimpleNamespace

import pytest

from harness.interleaving import interleavings
from harness.sites import random_site
from oddspan.api.backend import Wanted
from oddspan.log.election import Lease
from oddspan.log.status import ReplicaStatus
from oddspan.net.config import Cluster, Station
from oddspan.site.history import History
from oddspan.station.backend import StationBackend
from oddspan.station.port_thread import PortThread


@pytest.fixture
def station(tmp_path):
    site = random_site(tmp_path, sensors=20, rounds=9)
    history = History.begin(site)
    node = SimpleNamespace(
        status=ReplicaStatus("a", pair=("a", "b"), duty=Lease(3, 0)),
        reader=SimpleNamespace(note=lambda _: None),
        submit=None,
        receipts=SimpleNamespace(offer=None),
        set_gateways=lambda *_: None,
        set_fit=lambda fit: None,
    )
    revisions = SimpleNamespace(tend=lambda *_: history, behind=False, known=history, warning=None)
    pair = SimpleNamespace(replica_node=node, revisions=revisions, subscribers=[], busy_s=0, caught_up=False)
    pair.medians = SimpleNamespace(offer=None)
    thread = PortThread(Cluster("", (Station("a", "a:1"), Station("b", "b:1")), gateways=1), site, pair)
    thread._step()
    return thread, StationBackend(pair, thread), node


def test_the_backend_answers_without_touching_the_port_server(station):
    thread, backend, _ = station
    del thread.port_server
    assert "time stands still" in backend.status().reason
    assert (backend.recorded, backend.borrowed(b"seal")) == (False, None)
    assert not (backend.offers() or backend.health()) and backend.first_unsaved()
    backend.set_wanted(Wanted((3,), frozenset(), frozenset()))
    backend.set_wants({0: {5: [3]}})


def test_what_is_wanted_reaches_the_port_server_in_its_own_step(station):
    thread, backend, _ = station
    backend.set_wants(wants := {0: {5: [3]}})
    assert thread.port_server.fetch_dispatcher.wants == {}
    thread._step()
    assert thread.port_server.fetch_dispatcher.wants == wants


def test_a_status_counts_each_round_once_while_it_is_saved(station):
    _, backend, node = station

    def prepare():
        node.status = ReplicaStatus("a", rounds=4, pending=1)
        return backend.status, lambda: setattr(node, "status", ReplicaStatus("a", rounds=5))

    assert {(status.last_saved, status.pending) for status, _ in interleavings(prepare)} == {(3, 1), (4, 0)}
