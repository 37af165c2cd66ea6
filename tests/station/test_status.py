import itertools
from types import SimpleNamespace

import pytest

from harness.processes import kill, until
from harness.sites import random_site
from oddspan.launch.ports import Ports
from oddspan.log.status import ReplicaStatus
from oddspan.station.backend import StationBackend
from oddspan.station.port_status import PortStatus
from oddspan.station.unqueued import UnqueuedVerdicts


def test_the_status_says_when_time_stands_still_for_want_of_a_host(tmp_path, processes):
    site = random_site(tmp_path / "site", sensors=20, rounds=900)
    _, cluster = processes.up(site, tmp_path / "data", "--speed", 60)
    url = cluster["a"]["url"]
    processes.rounds(url, at_least=2)
    kill(cluster["host-0"])
    until(lambda: "time stands still" in (processes.status(url).get("reason") or ""))
    assert 'oddspan_stalled{part="rounds"} 1' in processes.http.get(f"{url}/metrics").text
    processes.spawn(cluster["host-0"]["argv"])
    until(lambda: processes.status(url).get("reason", "no answer") is None)


def test_the_status_warns_of_two_programs_that_run_as_one_host(tmp_path, processes):
    site = random_site(tmp_path / "site", sensors=20, rounds=900)
    _, cluster = processes.up(site, tmp_path / "data", "--speed", 60)
    url, other = cluster["a"]["url"], processes.enter_context(Ports()).prefer("127.0.0.1")
    processes.rounds(url, at_least=2)
    twin = processes.spawn(
        [*cluster["host-0"]["argv"], "--data", str(tmp_path / "twin"), "--listen", str(other)]
    )
    until(lambda: "host-0 connects twice" in (processes.status(url).get("warning") or ""))
    twin.kill()
    until(lambda: processes.status(url).get("warning", "no answer") is None)


@pytest.mark.parametrize(
    ("disk_s", "port_server_s", "damage", "stalls", "saving", "fit"),
    [
        (1, 1, None, [], True, True),
        (1, 1, "round 7 is damaged", ["log"], True, True),
        (60, 1, None, ["log"], False, True),
        (1, 60, None, ["rounds"], True, False),
    ],
)
def test_damage_and_threads_that_hang_are_stalls(disk_s, port_server_s, damage, stalls, saving, fit):
    replica_node = SimpleNamespace(status=ReplicaStatus("a", pair=("a", "b"), serving=True, damage=damage))
    revisions = SimpleNamespace(warning=None, known=SimpleNamespace(site=SimpleNamespace(round_seconds=30)))
    backend = StationBackend(
        SimpleNamespace(replica_node=replica_node, busy_s=disk_s, revisions=revisions),
        SimpleNamespace(
            status=PortStatus(None, None, None, (), 0, {}, (), True, (), None),
            busy_s=port_server_s,
            unqueued=UnqueuedVerdicts(),
        ),
    )
    replica_node.set_fit = lambda fit: setattr(replica_node, "fit", fit)
    backend.set_fit(True)
    assert (list(backend.status().stalls), backend.status().saving, replica_node.fit) == (stalls, saving, fit)


@pytest.mark.parametrize("earlier", [[], [3]], ids=["a first start", "a restart"])
@pytest.mark.parametrize("reads", [0, 1, 2])
def test_a_station_knows_a_restart_whenever_the_note_of_this_start_is_saved(earlier, reads):
    """Else the webhook is told that an outage is over which never was."""
    read = itertools.count()
    reader = SimpleNamespace(
        note=lambda _: SimpleNamespace(number=7) if next(read) >= reads else None,
        notes_named=lambda _: [*earlier, 7] if next(read) >= reads else earlier,
    )
    node = SimpleNamespace(status=ReplicaStatus("a"), reader=reader)
    pair = SimpleNamespace(replica_node=node, revisions=SimpleNamespace(), opening="opening-a-1")
    assert StationBackend(pair, SimpleNamespace()).has_run_before() == bool(earlier)
