"""A gateway of the mesh stands in for a dead one beside it, and costs no sound one its sensors."""

from itertools import pairwise, product
from unittest.mock import patch

import pytest

from harness.chance import rated, usually
from harness.known import known_issue, symptom
from harness.mesh.revisions import grid, twinned
from harness.scenes import played, power, unreached
from harness.sites import edit_site, random_site
from oddspan.mesh.routes import Neighbour
from oddspan.protocol.hostlink import Outage
from oddspan.protocol.wire import Answer
from oddspan.settings.schema import Bridge
from oddspan.sim.local import play
from oddspan.site.bridge.write import write_generated
from oddspan.site.load import load_site
from oddspan.station.deputies import Deputies
from oddspan.station.turns import Turns


def deck(folder, sensors, rounds, *gateways):
    grid(folder, [(n // 5 * 10, n % 5 * 10, 0) for n in range(sensors)], rounds, *gateways)


def add_gateways(folder, number, *places):
    def added(rows):
        name = next(column for column, cell in rows[0].items() if cell == "G0")
        return rows + [rows[0] | {name: f"H{n}", "x": x, "y": y} for n, (x, y) in enumerate(places)]

    edit_site(folder, folder / f"revisions/{number}", gateways=added)


def away(site, node, first, stop=None):
    return power(site, [node], first, 0, "off") + (power(site, [node], stop, 0, "on") if stop else [])


def cut_off(row, rounds):
    """That gateway runs on, but no station hears it."""
    put = Turns.put

    def lose(turns, message):
        if isinstance(message, Answer) and message.gateway == row and message.round in rounds:
            message = Outage(row, message.round * 3000 + message.slot)
        put(turns, message)

    return patch.object(Turns, "put", lose)


def with_a_standby(folder, rounds, links=twinned, **more):
    random_site(folder, "strip", 150, rounds=rounds, degree=12, **more)
    edit_site(folder, folder, gateways=twinned, links=links)
    return load_site(folder)


def test_a_gateway_that_is_added_with_a_standby_keeps_its_sensors(tmp_path):
    deck(tmp_path, 200, 130, (101, 21, 0))
    add_gateways(tmp_path, 30, (251, 21), (251, 21.1))
    assert play(load_site(tmp_path)).decisions[-1].status == "complete"


def test_a_gateway_that_is_back_serves_though_a_neighbour_and_the_standby_die(tmp_path):
    deck(tmp_path, 150, 160, (-21, 20, 0), (-21, 20.1, 0))
    site = load_site(tmp_path)
    events = away(site, 150, 20, 70) + away(site, 1, 90) + away(site, 151, 110)
    assert len(unreached(played(site, *events).decisions[-1])) == 1


def test_a_gateway_may_be_added_near_one_that_has_been_away(tmp_path):
    deck(tmp_path, 150, 160, (151, 21, 0), (166, 32.9, 0))
    add_gateways(tmp_path, 60, (156.7, 11.3))
    site = load_site(tmp_path)
    assert play(site, events=away(site, 150, 10, 50)).decisions[-1].status == "complete"


def test_a_gateway_that_is_back_serves_though_the_standby_loses_the_stations(tmp_path):
    site = with_a_standby(tmp_path, 110)
    with cut_off(1, range(70, 110)):
        assert played(site, *away(site, 150, 10, 45)).decisions[-1].status == "complete"


def missing(site, *events, seed=0):
    """How many sensors each verdict lacks."""
    return [site.sensors - each.covered for each in played(site, *events, seed=seed).decisions]


@pytest.mark.parametrize("round_seconds", [30, 120])
def test_a_standby_serves_from_20_rounds_after_a_death_and_hands_back_without_loss(tmp_path, round_seconds):
    site = with_a_standby(tmp_path, 110, round_seconds=round_seconds)
    lacking = missing(site, *away(site, 150, 30, 90))
    assert sum(lacking[50:]) <= 150 * 60 // 100
    assert not lacking[-1]


@pytest.mark.parametrize("back", [38, 40, 42, 46])
def test_a_gateway_may_come_back_at_any_point_of_a_takeover(tmp_path, back):
    site = with_a_standby(tmp_path, back + 20)
    assert not any(missing(site, *away(site, 150, 30, back))[-8:])


def test_a_standby_takes_over_again_after_its_own_reboot(tmp_path):
    site = with_a_standby(tmp_path, 65)
    assert not missing(site, *away(site, 150, 8), *away(site, 151, 35, 37))[-1]


def shared(rows):
    both = twinned(rows)
    own = [row for row in both if "G0" in row.values()]
    return [row | {"loss": 0.1} if row in own[::2] else row for row in both]


def test_a_standby_leaves_no_sensor_a_way_out_of_its_mesh(tmp_path, firmware):
    """One without a seat would keep it for good, and its own gateway would never hear what it needs."""
    site = with_a_standby(tmp_path, 50, links=shared)
    own = site.members(0).tolist()
    played(
        site,
        *away(site, 150, 8),
        *(each for node in own for each in away(site, node, 30, 31)),
    )
    helpers = {helper.node for node in own if (helper := firmware[node]._helper)}
    assert helpers <= {*own}


def test_a_sensor_that_overheard_the_standbys_invite_leaves_it_for_its_own_gateway(tmp_path, firmware):
    def overhear(decision):
        if decision.round == 30:
            sensor = next(
                each
                for node, each in firmware.items()
                if node < 150 and Neighbour(150, 0) in each.held.fallback.ways and not each.held.route.seat
            )
            sensor._helper = Neighbour(151, 0)

    play(with_a_standby(tmp_path, 35), on_decision=overhear)
    assert Neighbour(151, 0) not in [firmware[node]._helper for node in range(150)]


def test_one_of_two_gateways_that_share_a_mesh_serves_all_of_it(tmp_path):
    site = with_a_standby(tmp_path, 60, links=shared)
    assert len(site.members(0)) and len(site.members(1))
    assert not any(missing(site, *away(site, 150, 30))[50:])


def test_a_standby_brings_the_letters_of_a_revision(tmp_path):
    with_a_standby(tmp_path, 70)
    edit_site(tmp_path, tmp_path / "revisions/35", sensors=lambda rows: [row | {"zero": 3} for row in rows])
    site = load_site(tmp_path)
    last = play(site, events=away(site, 150, 8)).decisions[-1]
    assert (last.revision, last.status) == (1, "complete")


def test_a_dead_gateway_may_be_retired_while_its_standby_serves(tmp_path):
    def kept(rows):
        return [row for row in rows if "G0" not in row.values()]

    with_a_standby(tmp_path, 100)
    edit_site(tmp_path, tmp_path / "revisions/35", gateways=kept, links=kept)
    site = load_site(tmp_path)
    assert play(site, events=away(site, 150, 8)).decisions[-1].status == "complete"


def test_a_mesh_is_not_kept_from_its_gateway_by_a_standby_that_has_lost_the_stations(tmp_path):
    site = with_a_standby(tmp_path, 80)
    with cut_off(1, range(60, 80)):
        lacking = missing(site, *away(site, 150, 30, 65))
    assert not lacking[59]
    assert not any(lacking[72:])


@pytest.mark.parametrize(("first", "seed"), [(8, 0), (8, 4), (9, 0)])
def test_a_standby_takes_over_from_a_gateway_that_has_lost_the_stations(tmp_path, first, seed):
    """It loses them as it sets the start of its first measured schedule."""
    with cut_off(0, range(first, 70)):
        decisions = played(with_a_standby(tmp_path, 70), seed=seed).decisions
    assert {each.status for each in decisions[first + 10 :]} == {"complete"}


def test_the_next_gateway_along_the_deck_takes_over_from_a_dead_one(tmp_path):
    site = random_site(tmp_path, "strip", 150, gateways=2, rounds=90, degree=12)
    assert not unreached(played(site, *away(site, 150, 8)).decisions[-1])


@pytest.mark.parametrize("rounds", [200, 110])
def test_a_few_deaths_cost_a_deputy_no_sound_sensor_of_its_own_for_long(tmp_path, rounds):
    grid(
        tmp_path,
        [(n // 4 * 10, n % 4 * 10, 0) for n in range(200)],
        rounds,
        (167.67, 16, 0),
        (173.18, 18.05, 0),
    )
    edit_site(tmp_path, tmp_path, toml={"range_m = 25": "range_m = 21", "loss = 0.02": "loss = 0.03"})
    site, dead = load_site(tmp_path), [102, 164, 7, 117, 124, 116, 99, 126, 146, 49, 103, 22]
    result = played(site, *away(site, 200, 5), *power(site, dead, 85, 0, "off"))
    for decision in result.decisions[-10:]:
        assert not unreached(decision) & ({*site.members(1).tolist()} - {*dead})


@pytest.mark.parametrize("asleep", ["at rest", "blind"])
def test_a_deputy_wakes_a_mesh_that_has_lost_the_clock_and_takes_it_over(tmp_path, asleep):
    site = random_site(tmp_path, "strip", 200, gateways=2, rounds=90, degree=14)
    others, back = ([201], 50) if asleep == "at rest" else (site.members(0).tolist(), 34)
    events = [each for node in others for each in away(site, node, 30, back)]
    assert max(missing(site, *away(site, 200, 30), *events)[-5:]) <= 200 // 100


RETURNS = {
    "its deputy's parcels wait at the border": ("span", 14, 0, (22, 8.11), (29, 8.70)),
    "they are there before its own": ("span", 12, 2, (25, 19.66), (32, 4.26)),
    "they come four rounds late": ("span", 22, 1, (22, 0.71), (34, 5.51)),
    "its deputy has grafted its next schedule": ("span", 34, 1, (20, 25.22), (23, 26.38)),
    "its sensors hold that graft": ("gateway", 21, 1, (18, 20.62), (26, 14.33)),
    "the graft serves only after its return": ("gateway", 320, 2, (19, 13.10), (21, 3.05)),
    "it holds a trunk that its deputy calls": ("gateway", 13, 1, (25, 20.49), (28, 19.50)),
}


def relapses(folder, lost, seed, row, off, on):
    """How many rounds lose over one sensor in a hundred anew. `off` and `on` are rounds and seconds."""
    write_generated(folder / "bridge", Bridge(3, 500, None, seed))
    site = load_site(folder / "bridge")
    nodes = site.share(3, row).tolist() if lost == "span" else [site.sensors + row]
    events = power(site, nodes, *off, "off") + power(site, nodes, *on, "on")
    lacking = list(map(unreached, played(site, *events, seed=seed, rounds=on[0] + 9).decisions[on[0] :]))
    assert not lacking[-1]
    return sum(len(now - before) > site.sensors // 100 for before, now in pairwise(lacking))


@pytest.mark.parametrize("case", RETURNS.values(), ids=RETURNS)
def test_a_mesh_stays_after_its_return_whatever_its_deputy_has_done(tmp_path, case):
    """A whole span reboots when its host restarts."""
    assert relapses(tmp_path, *case) == 0


@known_issue("a graft that is made just before a start arrives in part")
@rated("seed", [34, 3, 1], misses=1, further=range(4, 10))
def test_a_mesh_that_is_back_from_a_power_cut_stays(tmp_path, seed):
    """Both gateways change shift meanwhile."""
    lost = relapses(tmp_path, "gateway", seed, 1, (20, 25.22), (22, 26.38))
    with usually():
        assert lost <= 1
    with symptom():
        assert lost == 0


@pytest.mark.parametrize("seed", [613, 611, 612, 620, 644, 630, 707, 603])
def test_the_hand_back_on_a_bridge_loses_no_round_one_sensor_in_a_hundred(tmp_path, seed):
    write_generated(tmp_path / "bridge", Bridge(3, 2000, None, seed))
    site = load_site(tmp_path / "bridge")
    events = power(site, [6001], 4, 6, "off") + power(site, [6001], 16, 6, "on")
    decisions = played(site, *events, seed=seed, rounds=23).decisions
    assert max(len(unreached(each)) for each in decisions[17:]) <= 6000 // 100


@rated(("ahead", "seed"), product(range(4, 9), [0]))
def test_a_change_of_shift_that_a_dead_gateway_had_announced_costs_no_reading(
    tmp_path, firmware, ahead, seed
):
    site = random_site(tmp_path, "strip", 400, gateways=2, rounds=36, degree=14)
    played(site, rounds=18, seed=seed)
    start = firmware[400].shifts.ledger.coming.start
    counts = missing(site, *away(site, 400, start - ahead), seed=seed)
    assert counts[start - ahead] > 100
    assert counts[-1] == 0
    with usually():
        assert sum(counts[start:]) == 0


@pytest.mark.parametrize("seed", [0, 5])
def test_a_distant_deputy_serves_all_of_its_adopted_mesh_within_eight_rounds(tmp_path, seed):
    site = random_site(tmp_path, "strip", 1900, gateways=2, rounds=19, degree=14, seed=seed)
    assert max(missing(site, *power(site, [1901], 8, 8, "off"))[16:]) <= 1900 // 100


@known_issue("an adopted mesh has one deputy, and others take the rest in sensor by sensor")
def test_an_adopted_mesh_that_is_cut_in_two_is_served_from_both_sides_within_20_rounds(tmp_path):
    deck(tmp_path, 225, 28, (71, 21, 0), (221, 21, 0), (371, 21, 0))
    site, dead = load_site(tmp_path), range(105, 120)
    last = played(site, *away(site, 226, 8), *power(site, dead, 8, 0, "off")).decisions[-1]
    with symptom():
        assert unreached(last) == {*dead}


def without_a_deposit(folder, rounds, seed=0):
    """How many sensors are missing so many rounds after a gateway's death and all stations' restart."""
    site = random_site(folder, "strip", 400, gateways=2, rounds=30 + rounds, degree=14, seed=seed)
    note = Deputies.note

    def forgetting(deputies, answer):
        if answer.round == 30:
            deputies.__init__()
        note(deputies, answer)

    with patch.object(Deputies, "note", forgetting):
        return max(missing(site, *away(site, 400, 30))[-3:])


@known_issue("the stations do not save deposits, so the deputy must send a whole schedule")
def test_a_deputy_serves_within_20_rounds_though_all_stations_have_lost_the_deposit(tmp_path):
    count = without_a_deposit(tmp_path, 20)
    with symptom():
        assert count <= 400 // 100


def test_an_adopted_mesh_that_has_left_no_deposit_is_served_within_50_rounds(tmp_path):
    assert without_a_deposit(tmp_path, 50, seed=2) <= 400 // 100


def test_a_graft_that_lasts_gets_detours_though_nothing_breaks(tmp_path, firmware):
    site = random_site(tmp_path, "strip", 300, gateways=2, rounds=36, degree=14, loss=0)
    played(site, *away(site, 300, 5))
    trunk = [route for node in range(300) if (route := firmware[node].held.route).role]
    assert all(any(way.neighbour == route.role.parent for way in route.detours) for route in trunk)
