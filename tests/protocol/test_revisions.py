"""Peers come to the log's revisions, from wherever they are."""

from types import SimpleNamespace

import msgspec
import pytest
from msgspec import structs

from harness.sites import edit_site, random_site, with_cells
from oddspan.log.database import StoreError
from oddspan.log.election import Lease
from oddspan.log.status import ReplicaStatus
from oddspan.net.config import Cluster, Station
from oddspan.protocol import revisions
from oddspan.protocol.messages import GatewayToStation, StationToGateway
from oddspan.protocol.revisions import AHEAD_S, Follower, RevisionPush
from oddspan.protocol.wire import Answer
from oddspan.site.history import History, SiteRevision
from oddspan.site.load import load_site
from oddspan.station import port_thread
from oddspan.station.port_server import PortServer
from oddspan.station.revisions import Revisions


@pytest.fixture
def site(tmp_path):
    return random_site(tmp_path / "site", "star", 8)


def history_of(site, *zeros):
    history = History.begin(site)
    for number, zero in enumerate(zeros, 1):
        folder = edit_site(site.folder, site.folder.parent / "edit", sensors=with_cells("zero", S0=zero))
        history = history.then(SiteRevision(number, load_site(folder, need_readings=False).files))
    return history


def report_of(history, slot=0, **fields):
    return GatewayToStation(slot, revision=history.site.revision, digest=history.digests[-1], **fields)


def converse(dispatch, follower, seconds, whole=True):
    """A report and a reply each second. Returns the replies."""
    replies = [StationToGateway() for _ in range(seconds)]
    for now_s, reply in enumerate(replies):
        dispatch.hear(0, report_of(follower.history), now_s, whole)
        dispatch.fill(0, reply)
        follower.take(reply)
    return replies


def following(history):
    converse(RevisionPush(history), follower := Follower(history.local), 20)
    assert follower.history.digests == history.digests
    return follower


def test_a_peer_without_a_clock_starts_under_the_revision_of_the_last_saved_round(site):
    port_server = PortServer(Cluster("", (Station("a", "a:1"), Station("b", "b:1")), gateways=1), site)
    port_server.lead(2, 0)
    port_server.receive(0, GatewayToStation(40 * site.round_slots), 0)
    for judged in 0, 2:
        port_server.follow(history_of(site, 1, 2, 3), judged)
    port_server.peer_down(0)
    follower = Follower(site)
    port_server.receive(0, report_of(follower.history, running=False), 1)
    follower.take(port_server.drain(1)[0][0][1])
    assert (follower.in_force(0).revision, follower.due[3]) == (2, 42)


@pytest.mark.parametrize("logged", [(), (1,), (7,), (1, 7), (7, 2, 3), (7, 8, 9, 10)])
def test_a_peer_comes_back_to_a_restored_log(site, logged):
    follower, log = following(history_of(site, 1, 2, 3)), history_of(site, *logged)
    converse(RevisionPush(log), follower, 8)
    assert follower.history.digests == log.digests and follower.in_force(0).revision == len(logged)


@pytest.mark.parametrize(("whole", "seconds"), [(False, 100), (True, int(AHEAD_S))])
def test_a_station_that_may_only_be_behind_takes_nothing_away(site, whole, seconds):
    follower = following(history_of(site, 1, 2))
    converse(RevisionPush(history_of(site, 1)), follower, seconds, whole)
    assert follower.history.site.revision == 2


@pytest.mark.parametrize(("busy_s", "kept"), [(0, {None, 1}), (1.2, {None})])
def test_a_leader_whose_disk_hangs_takes_nothing_away(site, monkeypatch, busy_s, kept):
    """Its status still says that it leads, while the other two go on and save a revision."""
    log, peer, replies = History.begin(site), history_of(site, 1), []
    node = SimpleNamespace(
        status=ReplicaStatus("a", pair=("a", "b"), duty=Lease(3, 0)),
        reader=SimpleNamespace(note=lambda _: None),
        submit=None,
        set_gateways=lambda *_: None,
        receipts=SimpleNamespace(offer=None),
    )
    known = SimpleNamespace(tend=lambda *_: log, behind=False)
    pair = SimpleNamespace(replica_node=node, revisions=known, subscribers=[], busy_s=busy_s)
    pair.medians = SimpleNamespace(offer=None)
    cluster = Cluster("", (Station("a", "a:1"), Station("b", "b:1")), gateways=1)
    thread = port_thread.PortThread(cluster, site, pair)
    for now_s in range(6):
        monkeypatch.setattr(port_thread, "steady_s", lambda now_s=now_s: now_s)
        thread.handler.message(cluster.peer_names[0], report_of(peer, 100 * now_s))
        thread._step()(SimpleNamespace(send=lambda _, reply: replies.append(reply)))
    assert {reply.kept for reply in replies} == kept


def test_a_leader_that_cannot_read_its_latest_revision_takes_nothing_away(site, monkeypatch):
    def unreadable(reader, first):
        yield from History.begin(site).revisions[first:]
        raise StoreError("disk I/O error")

    monkeypatch.setattr("oddspan.station.revisions.read_revisions", unreadable)
    reader = SimpleNamespace(note=lambda _: None)
    node = SimpleNamespace(
        status=ReplicaStatus("a", pair=("a", "b"), notes=9, duty=Lease(3, 0)),
        reader=reader,
        submit=None,
        set_gateways=lambda *_: None,
        receipts=SimpleNamespace(offer=None),
    )
    known, replies = Revisions(node, site), []
    pair = SimpleNamespace(replica_node=node, revisions=known, subscribers=[], busy_s=0)
    pair.medians = SimpleNamespace(offer=None)
    cluster = Cluster("", (Station("a", "a:1"), Station("b", "b:1")), gateways=1)
    thread = port_thread.PortThread(cluster, site, pair)
    for now_s in range(6):
        monkeypatch.setattr(port_thread, "steady_s", lambda now_s=now_s: now_s)
        thread.handler.message(cluster.peer_names[0], report_of(history_of(site, 1), 100 * now_s))
        thread._step()(SimpleNamespace(send=lambda _, reply: replies.append(reply)))
    assert {reply.kept for reply in replies} == {None}


def test_the_leader_sends_again_what_another_station_took_away(site):
    dispatch, follower = RevisionPush(history_of(site, 1, 2)), Follower(site)
    converse(dispatch, follower, 3)
    follower.take(StationToGateway(kept=1))
    converse(dispatch, follower, 1)
    assert follower.history.site.revision == 2


def test_a_revision_that_crosses_an_order_to_forget_comes_again(site):
    dispatch, follower = RevisionPush(history_of(site, 1, 2)), Follower(site)
    converse(dispatch, follower, 3)
    dispatch.follow(log := history_of(site, 1, 2, 3), 0)
    dispatch.fill(0, crossing := StationToGateway())
    follower.take(StationToGateway(kept=1))
    follower.take(crossing)
    converse(dispatch, follower, 1)
    assert follower.history.digests == log.digests


def test_no_message_grows_with_the_history(site, monkeypatch):
    monkeypatch.setattr(revisions, "BATCH_BYTES", 1000)
    log, follower = history_of(site, *range(1, 40)), Follower(site)
    replies = converse(RevisionPush(log), follower, 20)
    assert follower.history.digests == log.digests and replies[0].more and not replies[-1].more
    assert max(len(msgspec.msgpack.encode(reply)) for reply in replies) < 2000


@pytest.mark.parametrize(("zero", "judged"), [(1, [1]), (7, [])])
def test_an_answer_that_came_early_is_judged_only_under_its_own_revision(site, zero, judged):
    port_server = PortServer(Cluster("", (Station("a", "a:1"), Station("b", "b:1")), gateways=1), site)
    port_server.lead(3, 0)
    peer = history_of(site, 1)
    answer = Answer(0, 0, 9, [], [], [], [], [], 0, 0, last=True, revision=1)
    port_server.receive(0, report_of(peer, 9, told=[structs.replace(answer, digest=peer.digests[1])]), 0)
    assert port_server.drain(0)[1] == []
    port_server.follow(history_of(site, zero), 0)
    assert [decision.revision for decision in port_server.drain(0)[1]] == judged


def test_a_peer_is_not_dropped_for_a_gateway_of_a_lost_revision(site):
    port_server = PortServer(Cluster("", (Station("a", "a:1"), Station("b", "b:1")), gateways=1), site)
    port_server.follow(history_of(site, 7), 0)
    port_server.receive(0, report_of(history_of(site, 1), dark=[1]), 0)
    assert port_server.drain(0)[0][0][1].revisions
