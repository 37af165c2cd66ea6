"""A name means one plan or one schedule, though a restarted host plays rounds again that another has run."""

import pytest
from msgspec import msgpack

from harness.log.stations import BrokenPromise
from harness.soak import planted
from harness.soak.processes import simulated_time
from harness.soak.scenario import Scenario
from harness.soak.simulation import World, lasting_names
from oddspan.mesh import downlink
from oddspan.mesh.downlink import Heading, Parcel
from oddspan.mesh.routes import Flash, Neighbour, author, row_of
from oddspan.protocol.radio import LIFE_BITS
from oddspan.settings.limits import MAX_GATEWAYS
from oddspan.sim.host.paced import draw_life

CALM = {"protocol": "detector", "shape": "strip", "sensors": 60, "degree": 8, "loss": 0, "burst_slots": None}
CALM |= {"round_seconds": 30, "speed": 30, "stations": "abc", "mesh_faults": 0, "process_faults": 0}
CALM |= {"gateways": 1, "hosts": 3, "scaled": True, "scale": 40, "byte_cost": 100, "wrong_survey": 0}


@pytest.fixture
def world(tmp_path):
    scenario = Scenario(1, **CALM)
    with scenario.as_if_large(), lasting_names():
        world = World(scenario, scenario.write(tmp_path), lambda line: None)
        with simulated_time(world.now_s):
            yield world
            world.close()


def run_until(world, done):
    while not done():
        assert world.now_s() < 300
        world.step()


def names(world, host):
    """Of the plans and of the schedules that this host's sensors have had from the gateway."""
    process = world._processes[host]
    flash = process._medium.flash() if process._running else {}
    held = [msgpack.decode(own, type=Flash) for node, own in flash.items() if node < world.site.sensors]
    plans = {own.plan[0] for own in held if own.plan}
    schedules = {route.schedule for own in held for route in (own.route, own.coming) if route}
    return [{name for name in kind if name[1] >= 0} for kind in (plans, schedules)]


def first_names(world, host):
    """Plays until those sensors have held one of each kind."""
    found = [set(), set()]
    while not all(found):
        run_until(
            world, lambda: any(now and not own for own, now in zip(found, names(world, host), strict=True))
        )
        found[:] = [own or now for own, now in zip(found, names(world, host), strict=True)]
    return found


def named_in_two_lives(world):
    """No round is saved, the gateway's host loses its folder, and a partition hides the one that ran on."""
    stations, (ran_on, home, beyond) = world.stations, world.shelves
    world.heal_hosts()
    run_until(world, lambda: world._processes[home]._running)
    for machine in stations.machines.values():
        machine.disk.full = True
    before = first_names(world, ran_on)

    world.network.endpoints[ran_on].paused = True
    world.network.cuts |= {(ran_on, peer) for peer in (home, beyond, *stations.names)}
    stations.kill(*stations.names)
    stations.heal()
    for host in home, beyond:
        world.kill_host(host, quietly=True)
        world.shelves[host].save(None)
        world.start_host(host)
    return zip(before, first_names(world, home), strict=True)


def test_a_host_that_starts_behind_one_that_ran_on_gives_no_name_again(world):
    for first, second in named_in_two_lives(world):
        assert {name[1] for name in first} == {name[1] for name in second}
        assert first.isdisjoint(second)

    world.heal()
    saved = len(world.saved)
    run_until(world, lambda: any(each.status == "complete" for each in world.saved[saved:]))


def test_the_simulation_finds_a_name_that_is_given_twice(world):
    with planted.lives_share_names(), pytest.raises(BrokenPromise, match="was given twice"):
        named_in_two_lives(world)


def test_only_a_hosts_first_life_has_the_short_names_of_a_real_mesh(world):
    """The second begins in round 0 too, without a checkpoint, and under the same leader."""
    _, home, _ = world.shelves
    for is_first in True, False:
        world.heal_hosts()
        run_until(world, lambda: names(world, home)[0])
        assert (names(world, home)[0] == {(0, 0, 0)}) == is_first
        world.kill_host(home, quietly=False)
        world.shelves[home].save(None)


def test_two_lives_draw_the_same_number_less_than_once_in_a_trillion_times():
    assert max(draw_life() for _ in range(20)) > 10**12


@pytest.mark.parametrize("row", [0, 1, MAX_GATEWAYS])
def test_a_name_of_any_life_crosses_the_air_and_tells_its_row(row):
    """The last author is one that 0.5.0 gave."""
    for name in author(row, 0), author(row, 1), author(row, 2**LIFE_BITS - 1), (row + 1) << 24 | 12345:
        heading, parcel = Heading((name, 3), 9, True, True), Parcel(Neighbour(1, 32), b"", [])
        assert downlink.decode(downlink.encode(heading, parcel, 5), parcel.to, 5)[0] == heading
        assert row_of(heading.schedule) == row
