"""Losing stations' disks, and replacing those stations."""

import pytest

from harness.log.disk import RealDisk
from harness.log.stations import Stations
from harness.log.workload import Rounds
from oddspan.log.tools import prepare_replacement


@pytest.fixture
def cluster(tmp_path):
    """Makes stations whose log has a note after every few rounds."""
    made = []

    def make(names, notes=tuple(f"id{number}" for number in range(6)), **options):
        disks = {name: RealDisk(tmp_path / name) for name in names}
        made.append(stations := Stations(names=names, disks=disks, **options))
        disks["a"].initialise(stations.identity)
        rounds = Rounds(stations, 0.1)
        stations.run(2, rounds)
        for note_id in notes:
            stations.submit("a", note_id)
            stations.run(0.4, rounds)
        return stations, rounds

    yield make
    for stations in made:
        stations.kill(*stations.names)


def lose(stations, tmp_path, *names):
    stations.kill(*names)
    for name in names:
        (tmp_path / name).rename(tmp_path / f"old-{name}")


def replace(stations, tmp_path, name, accept_loss=False):
    nodes = {other: stations.machines[other].replica_node for other in stations.running()}
    beats = {other: node._beat(name) for other, node in nodes.items()}

    def ask(other, request):
        return nodes[other]._take(name, request, 0)

    return prepare_replacement(tmp_path / name, name, beats, accept_loss, ask)


def goes_on(stations, rounds):
    goal = len(stations.rounds) + 20
    stations.heal()
    stations.run(6, rounds)
    return len(stations.rounds) > goal and all(stations.status(name).serving for name in stations.names)
