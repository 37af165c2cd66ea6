"""One fault at a time in the simulated cluster, at real time, for what a random storm cannot time."""

import math
from itertools import permutations

import pytest

from harness.promises.outages import REJOIN_ROUNDS
from harness.soak.processes import simulated_time
from harness.soak.scenario import Scenario
from harness.soak.simulation import World
from oddspan.log.decision import members
from oddspan.net.config import host_name

ROUND_S = 30
CALM = {"protocol": "detector", "shape": "strip", "sensors": 60, "degree": 8, "loss": 0, "burst_slots": None}
CALM |= {"round_seconds": ROUND_S, "speed": 1, "stations": "abc", "mesh_faults": 0, "process_faults": 0}


class Watch:
    """A cluster that has played two rounds and most of the third."""

    def __init__(self, world):
        self.world, self.saved_s = world, []
        world.heal_hosts()
        while world.round < 1:
            world.step()
        self.zero_s = world.now_s() - ROUND_S
        self.until(2.7)

    def until(self, rounds):
        while self.world.now_s() - self.zero_s < rounds * ROUND_S:
            self.world.step()
            self.saved_s += [self.world.now_s() - self.zero_s] * (len(self.world.saved) - len(self.saved_s))

    def throttle(self, host, slots_per_step):
        process, limits = self.world._processes[host_name(host)], {}
        advance = process._advance

        def throttled(limit):
            return advance(min(limit, limits.setdefault(self.world.now_s(), process.slot + slots_per_step)))

        process._advance = throttled

    def lose(self, host, how):
        if how == "pause":
            self.world.network.endpoints[host_name(host)].paused = True
        else:
            self.world.kill_host(host_name(host), quietly=how == "power")


@pytest.fixture
def watch(tmp_path):
    worlds = []

    def start(**fixed):
        scenario = Scenario(1, **CALM | fixed)
        worlds.append(World(scenario, scenario.write(tmp_path), lambda line: None))
        return Watch(worlds[0])

    with simulated_time(lambda: worlds[0].now_s()):
        yield start
        worlds[0].close()


def gateway_host(world):
    return int(world.site.owner(world.scenario.hosts, [world.site.sensors])[0])


@pytest.mark.parametrize("hosts", [2, 3])
@pytest.mark.parametrize("how", ["kill", "power", "pause"])
def test_rounds_are_refused_on_time_while_the_only_gateways_host_is_away(watch, how, hosts):
    run = watch(gateways=1, hosts=hosts)
    run.lose(gateway_host(run.world), how)
    run.until(6.5)
    run.world.heal_hosts()
    run.until(16)
    saved = run.world.saved
    assert [each.reason.split(":")[0] for each in saved[3:6]] == ["no gateway was up"] * 3
    assert [math.floor(at_s / ROUND_S) for at_s in run.saved_s[2:]] == list(range(2, 16))
    assert saved[-1].status == "complete"


@pytest.mark.parametrize(("rounds", "reboots"), [(4, 0), (6, 1)])
def test_a_host_catches_up_after_a_short_pause_and_reboots_after_a_long_one(watch, caplog, rounds, reboots):
    caplog.set_level("INFO")
    run = watch(gateways=1, hosts=3)
    run.lose(gateway_host(run.world), "pause")
    run.until(3.1 + rounds)
    run.world.heal_hosts()
    run.until(3 + rounds + REJOIN_ROUNDS)
    assert caplog.text.count("rebooting every node") == reboots
    assert {each.status for each in run.world.saved[3 : 3 + rounds]} == {"refused"}
    assert run.world.saved[-1].status == "complete"


@pytest.mark.parametrize("stalled", [0, 2])
def test_a_host_that_waits_for_a_stalled_one_is_not_given_up_with_it(watch, caplog, stalled):
    """The stalled host keeps its connections, as one does that is short of CPU. Catching up takes time."""
    run = watch(gateways=1, hosts=3)
    assert gateway_host(run.world) == 1
    run.until(2.99)
    run.throttle(stalled, slots_per_step=0)
    run.throttle(1, slots_per_step=50)
    middle = run.world._processes[host_name(2 - stalled)]._border.neighbours[1]
    for tenths in range(30, 61):
        run.until(tenths / 10)
        assert not middle.silent
    assert [line.split()[0] for line in caplog.messages if "is too slow" in line] == [host_name(stalled)]
    far = set(run.world.site.share(3, 2 - stalled).tolist())
    assert [each.status for each in run.world.saved[3:]] == ["partial"] * 3
    assert all(far.isdisjoint(members(each.unreached)) for each in run.world.saved[3:])


@pytest.mark.parametrize("cut", [False, True], ids=["neighbours in reach", "neighbours met later"])
def test_a_host_that_restarts_in_round_0_lives_no_slot_twice(tmp_path, cut):
    """It has no checkpoint yet. `SimulatedHost` fails if a neighbour hears it replay."""
    scenario = Scenario(1, **CALM | {"gateways": 1, "hosts": 3})
    world = World(scenario, scenario.write(tmp_path), lambda line: None)
    name = host_name((gateway_host(world) + 1) % 3)
    with simulated_time(world.now_s):
        world.heal_hosts()
        while not world.saved:
            world.step()
        assert world.round == 0
        world.kill_host(name, quietly=False)
        if cut:
            world.network.cuts |= {(name, other) for other in world.shelves}
        world.start_host(name)
        while world.round < 1:
            world.step()
        world.heal_hosts()
        while world.round < REJOIN_ROUNDS:
            world.step()
        booted = world.network.endpoints[name].booted
        world.close()
    assert booted >= (100 * ROUND_S if cut else 1)
    assert world.saved[-1].status == "complete"


def test_no_round_passes_while_every_host_is_dead(watch):
    run = watch(gateways=1, hosts=2)
    for host in 0, 1:
        run.lose(host, "kill")
    run.until(9)
    assert len(run.world.saved) == 3
    run.world.heal_hosts()
    run.until(10.5)
    assert len(run.world.saved) in (4, 5)


@pytest.mark.parametrize(("rounds", "reboots"), [(3, 0), (6, 1)])
def test_a_host_that_is_a_few_rounds_late_for_a_start_keeps_the_clock(watch, caplog, rounds, reboots):
    caplog.set_level("INFO")
    run = watch(gateways=2, hosts=2)
    for host in 0, 1:
        run.lose(host, "kill")
    run.until(4)
    run.world.start_host(host_name(0))
    run.until(4.5 + rounds)
    assert len(run.world.saved) >= 3 + rounds
    run.world.heal_hosts()
    run.until(5 + rounds)
    assert caplog.text.count("rebooting every node") == reboots


@pytest.mark.parametrize(
    ("stations", "leader_dies"),
    [("", False), ("c", False), ("c", True)],
    ids=["alone", "c", "c leads next"],
)
def test_a_cut_off_host_that_outruns_the_others_costs_them_no_readings(watch, stations, leader_dies):
    run = watch(gateways=3, hosts=3, speed=30)
    world, apart = run.world, {host_name(0), *stations}
    for host in 1, 2:
        run.throttle(host, slots_per_step=100)
    for station in stations:
        world.stations.isolate(station)
    pairs = permutations(world.network.endpoints, 2)
    world.network.cuts |= {(one, other) for one, other in pairs if (one in apart) != (other in apart)}
    first = len(world.saved)
    while world.round < first + 24:
        world.step()
    world.heal()
    while leader_dies and len(world.saved) < first + 15:
        world.step()
    if leader_dies:
        world.stations.kill(world.stations.leader())
    while len(world.saved) < first + 27:
        world.step()
    missed = {sensor for each in world.saved[first:] for sensor in members(each.unreached)}
    assert missed == set(world.site.share(3, 0).tolist()) & set(range(world.site.sensors))
    assert not leader_dies or world.stations.leader() == "c"
