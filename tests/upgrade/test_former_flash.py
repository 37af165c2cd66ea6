"""New firmware replaces the routes in the flash of 1ce651b1, and nothing else.

test_data_of_0_4_1.py describes the archive. Its sensors were not learning, so one is given what a learner of
that release held after two readings.
"""

import pytest
from msgspec import msgpack
from msgspec.structs import replace

from harness.upgrade.archives import unpack
from oddspan.mesh.gateway.shifts import GatewayFlash
from oddspan.mesh.routes import Flash
from oddspan.net.config import Cluster, Hosts, Station
from oddspan.sim.host.paced import PacedHost
from oddspan.site.load import load_site

LEARNER = [1, 0, 1, b"", b"\0\0\xa0@\0\0\xa0A\1\1\0\0\xc0@\0\0\xa8A\1\1", b"", 0]
ROUTE, LEARNED, METER, ARCHIVE, WEAR, SPENT = 3, 7, 8, 9, 8, 20
"""Places in the arrays of 1ce651b1."""


def host_on(folder):
    cluster = Cluster("", (Station("a", "127.0.0.1:1"),), Hosts(("127.0.0.1:3",)), data=str(folder / "data"))
    return PacedHost(cluster, load_site(folder / "site"), 0, folder / "data/host-0")


@pytest.fixture
def flashes(tmp_path):
    """Each node's before the upgrade, as a plain array, and its bytes after. Sensor 2's is damaged."""
    checkpoints = host_on(unpack("1ce651b1.mesh.tar.xz", tmp_path))._checkpoints
    old = checkpoints.load()
    before = {node: msgpack.decode(each) for node, each in old.flash.items()}
    before[1][LEARNED], before[2][METER] = LEARNER, "damaged"
    checkpoints.save(replace(old, flash={node: msgpack.encode(each) for node, each in before.items()}))
    return before, host_on(tmp_path)._world.flash


def test_sensors_keep_their_histories_what_they_have_learned_and_their_spent_charge(flashes):
    before, after = flashes
    for node in {*range(40)} - {2}:
        old, new = before[node], msgpack.decode(after[node], type=Flash)
        assert old[ROUTE][0] == [0, 5] and new.route.schedule == (0, -1)
        assert new.archive.medians == old[ARCHIVE][2] != b""
        assert new.meter.spent_uc == old[METER][1] > 0
    assert msgpack.decode(after[1], type=Flash).learner.hours == LEARNER[4]


def test_a_gateway_keeps_what_it_knows_of_its_sensors_wear(flashes):
    before, after = flashes
    new = msgpack.decode(after[40], type=GatewayFlash)
    assert (new.wear, new.spent) == (before[40][WEAR], before[40][SPENT]) and new.wear and new.spent


def test_a_sensor_whose_flash_is_damaged_is_installed_afresh(flashes):
    new = msgpack.decode(flashes[1][2], type=Flash)
    assert new.route.schedule == (0, -1) and not new.archive.medians
