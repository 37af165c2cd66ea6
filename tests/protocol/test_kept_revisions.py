"""A gateway that restarts beside a station which has missed a revision."""

import threading
from types import SimpleNamespace

import pytest
from msgspec import structs

from harness.sites import random_site
from harness.station.port import report, revised, wired
from harness.web.helpers import eventually
from oddspan.gateway import Port
from oddspan.protocol import kept
from oddspan.protocol.messages import Notice, StationToGateway
from oddspan.site.history import History
from oddspan.site.load import load_site
from oddspan.station.peers import LogView

ALONE = StationToGateway(2, clock=0, log="log", alone=True)
LEADER = StationToGateway(3, leads=True, clock=0, log="log")


@pytest.fixture
def history(tmp_path):
    folder = random_site(tmp_path / "site", "star", 8, gateways=2).folder
    stations = ", ".join(f'{{name = "{name}", address = "127.0.0.1:{ord(name)}"}}' for name in "abc")
    (tmp_path / "cluster.toml").write_text(f'site = "site"\ngateways = 2\nstations = [{stations}]')
    first = revised(History.begin(load_site(folder, live=True)), tmp_path / "one", {"k = 3": "k = 2"})
    return revised(first, tmp_path / "two", {"k = 3": "k = 1"})


def started(tmp_path, *replies):
    """The revision that a new gateway reports once it has had these."""
    port, reports = Port(tmp_path / "cluster.toml"), []
    port._uplink = SimpleNamespace(send=reports.append)
    for reply in replies:
        port._receive("a", reply)
    port._report([])
    port._client._kept._writer.shutdown()
    return reports[-1].revision, reports[-1].digest


def telling(history, term=3, **more):
    notices = [Notice(each, 0) for each in history.revisions[1:]]
    return StationToGateway(
        term, leads=term >= 3, clock=0, revisions=notices, log="log", digest=history.digests[-1], **more
    )


@pytest.mark.parametrize("known", [1, 2])
def test_a_gateway_starts_with_the_revisions_that_a_lone_station_lacks(tmp_path, history, known):
    started(tmp_path, telling(history))
    for _ in range(2):
        assert started(tmp_path, telling(history.first(known), 2, alone=True)) == (2, history.digests[2])


@pytest.mark.parametrize(
    "reply",
    [LEADER, StationToGateway(2, clock=0, log="log"), StationToGateway(2, clock=0, log="new", alone=True)],
)
def test_kept_revisions_are_not_used_for_a_leader_a_backup_or_another_log(tmp_path, history, reply):
    started(tmp_path, telling(history))
    assert started(tmp_path, reply)[0] == 0


@pytest.mark.parametrize("running", [False, True])
def test_kept_revisions_are_not_used_once_a_leader_has_shown_that_a_restore_lost_them(
    tmp_path, history, running
):
    if running:
        started(tmp_path, telling(history), StationToGateway(3, leads=True, kept=2, log="log"))
    else:
        started(tmp_path, telling(history))
        started(tmp_path, telling(history.first(2)))
    assert started(tmp_path, ALONE) == (1, history.digests[1])


def test_kept_revisions_are_not_used_for_a_station_whose_log_has_been_restored_since(tmp_path, history):
    restored = structs.replace(ALONE, last_loss=7)
    started(tmp_path, telling(history), restored)
    assert started(tmp_path, restored)[0] == 0
    started(tmp_path, telling(history, last_loss=7))
    assert started(tmp_path, restored) == (2, history.digests[2])


def test_kept_revisions_are_not_used_after_a_brief_word_from_a_restored_leader(tmp_path, history):
    started(tmp_path, telling(history), structs.replace(LEADER, last_loss=7, digest=history.digests[0]))
    assert started(tmp_path, structs.replace(ALONE, last_loss=7))[0] == 0


def test_kept_revisions_are_used_if_they_came_from_another_lone_station_of_the_restored_log(
    tmp_path, history
):
    started(tmp_path, telling(history, 1, alone=True, last_loss=7))
    assert started(tmp_path, structs.replace(ALONE, last_loss=7))[0] == 2


def test_kept_revisions_are_not_used_on_top_of_other_revisions(tmp_path, history):
    started(tmp_path, telling(history))
    other = revised(history.first(1), tmp_path / "other", {"k = 3": "k = 4"})
    assert started(tmp_path, telling(other, 2, alone=True)) == (1, other.digests[1])


def test_a_damaged_file_stops_no_gateway(tmp_path, history, caplog):
    started(tmp_path, telling(history))
    (file,) = (tmp_path / "data").glob("*/revisions")
    file.write_bytes(file.read_bytes()[:-1])
    assert started(tmp_path, ALONE)[0] == 0
    assert f"{file} is damaged" in caplog.text


def test_a_disk_that_hangs_stops_no_gateway(tmp_path, history, monkeypatch):
    told, waited = threading.Event(), []
    monkeypatch.setattr(kept, "write_whole", lambda *_: waited.append(told.wait(20)))
    port = Port(tmp_path / "cluster.toml")
    port._uplink = SimpleNamespace(send=lambda report: told.set())
    port._receive("a", telling(history))
    eventually(lambda: waited)
    assert waited == [True]


def test_a_folder_that_cannot_be_made_stops_no_gateway(tmp_path, history, caplog):
    (tmp_path / "data").touch()
    assert started(tmp_path, telling(history))[0] == 2
    assert "cannot write" in caplog.text


def test_a_failed_write_is_tried_again_and_logged_once(tmp_path, history, caplog, monkeypatch):
    monkeypatch.setattr(kept, "RETRY_S", 0, raising=False)
    (tmp_path / "data").touch()
    port = Port(tmp_path / "cluster.toml")
    port._uplink = SimpleNamespace(send=lambda report: None)
    for mended in False, False, True:
        if mended:
            (tmp_path / "data").unlink()
        port._receive("a", telling(history))
        port._client._kept._writer.submit(int).result()
    assert (started(tmp_path, ALONE)[0], caplog.text.count("cannot write")) == (2, 1)


@pytest.mark.parametrize(("term", "lost", "alone"), [(2, False, True), (2, True, False), (3, False, False)])
def test_a_station_asks_for_them_only_without_a_pair_and_on_its_own_disk(history, term, lost, alone):
    port_server = wired(history.first(1), term)
    port_server.log_view = LogView(lost=lost, last_loss=7)
    reply = report(port_server, 0, 0, 0, running=False)[0]
    assert (reply.alone, reply.last_loss) == (alone, 7)


def test_a_gateway_that_is_started_afresh_plays_no_scripted_revision_early(tmp_path, history):
    first, second = history.revisions[1], structs.replace(history.revisions[2], scripted=50)
    port = Port(tmp_path / "cluster.toml")
    port._uplink = SimpleNamespace(send=lambda report: None)
    notices = [Notice(first, 45), Notice(second, 50)]
    port._receive("a", StationToGateway(3, clock=44 * port.site.round_slots, revisions=notices, log="log"))
    port._receive("a", StationToGateway(3, clock=20 * port.site.round_slots, log="log", clock_id=7))
    assert [port._client.follower.in_force(number).revision for number in (21, 49, 50)] == [1, 1, 2]
