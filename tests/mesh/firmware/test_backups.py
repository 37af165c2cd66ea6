"""What a failed seat costs: its values reach their own aggregator, and stay out of the fallback."""

from itertools import pairwise
from unittest.mock import patch

import pytest

from harness.mesh.trunks import SENSORS, cut, installed, long_strip, named, no_new_schedule
from harness.scenes import event, played
from oddspan.mesh.collect.carrier import Carrier
from oddspan.mesh.mac.hopping import retry_frequency


@pytest.fixture
def hops():
    """Each hand-over that was taken: its round, its sender, and whose values it held."""
    taken, hand_over = [], Carrier.hand_over

    def watched(carrier, *arguments):
        sensors = carrier._kinds.sensors(carrier.cargo.values)
        if result := (yield from hand_over(carrier, *arguments)):
            taken.append((carrier._link.round, carrier._link.node, sensors))
        return result

    with patch.object(Carrier, "hand_over", watched):
        yield taken


def leaves(routes):
    """Below a parent that is no aggregator, and with a helper in their own cluster."""
    return [
        node
        for node, route in routes.items()
        if route.seat and not route.families and not routes[route.seat.parent].role
        if not all(way.foreign for way in route.backup.ways[1:])
    ]


def test_the_values_of_cut_seats_are_counted_by_their_own_aggregators(tmp_path, firmware):
    site, counts = long_strip(tmp_path, 12), []
    routes = installed(site)
    cuts = [cut(site, 4, node, routes[node].seat.parent) for node in leaves(routes)[::8]]
    with no_new_schedule():
        result = played(site, *cuts, on_decision=lambda _: counts.append(named(firmware)))
    assert {each.covered for each in result.decisions} == {SENSORS}
    assert len(cuts) > 10 and sum(counts[4:]) < len(cuts) * 8 / 10


def test_a_parent_drops_the_copy_of_a_child_that_only_missed_its_confirmation(tmp_path, hops):
    site = long_strip(tmp_path, 6, loss=0)
    routes = installed(site)
    parent = routes[child := leaves(routes)[0]].seat.parent
    deaf = [
        event(site, 5, second, "one_way_loss", parent, child, loss) for second, loss in ((0, 1), (3.2, 0))
    ]
    assert played(site, *deaf).decisions[5].status == "complete"
    assert [sender for number, sender, sensors in hops if number == 5 and child in sensors] == [child]


def test_two_families_that_collide_in_a_first_try_seldom_do_so_in_each():
    tries = [[retry_frequency(node, 1000, attempt) for attempt in range(4)] for node in range(2000)]
    pairs = [(a, b) for a, b in pairwise(sorted(tries, key=lambda each: each[0])) if a[0] == b[0]]
    assert sum(a == b for a, b in pairs) < len(pairs) / 20


def test_a_proxy_carries_a_cut_seat_so_that_its_value_needs_no_backup_beyond_one_step(tmp_path, hops):
    site = long_strip(tmp_path, 8, loss=0)
    routes = installed(site)
    child = next(node for node in leaves(routes) if routes[node].seat.proxied)
    with no_new_schedule():
        result = played(site, cut(site, 4, child, routes[child].seat.parent))
    assert {each.covered for each in result.decisions} == {SENSORS}
    assert [sender for number, sender, sensors in hops if number > 4 and child in sensors] == [child] * 3
