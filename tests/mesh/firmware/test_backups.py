"""What a failed seat costs: its values reach their own aggregator, and stay out of the fallback."""

from itertools import pairwise
from unittest.mock import patch

import numpy as np
import pytest

from harness.mesh.trunks import SENSORS, cut, installed, long_strip, named, no_new_schedule
from harness.scenes import event, played, power
from harness.sites import random_site
from oddspan.mesh.collect import cargo as cargoes
from oddspan.mesh.collect import cell_frames
from oddspan.mesh.collect.backups import THRIFTY_SWEEPS, Backups
from oddspan.mesh.collect.cargo import Cargo, encode
from oddspan.mesh.collect.cell_frames import fit
from oddspan.mesh.collect.child import Child
from oddspan.mesh.collect.fallback import Sweeper
from oddspan.mesh.collect.parent import Parent
from oddspan.mesh.mac import frames
from oddspan.mesh.mac.hopping import retry_frequency
from oddspan.mesh.mac.link import Link, Message
from oddspan.mesh.sensor import Sensor
from oddspan.mesh.timetable import CALM_SWEEPS, Timetable
from oddspan.site.survey import Extent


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
    end_s = Timetable.of(site.round_slots, site.extent).backups.start / 100
    deaf = [event(site, 5, at, "one_way_loss", parent, child, loss) for at, loss in ((0, 1), (end_s, 0))]
    assert played(site, *deaf).decisions[5].status == "complete"
    assert [sender for number, sender, sensors in hops if number == 5 and child in sensors] == [child]


def unpacked(link, cargo, sender, values, trail=frozenset()):
    """By sensor 1, which has passed on its own value with that of its child 2."""
    parent, child = Parent(link, 1), Child(link, 1)
    parent._round = child._round = link.round
    parent._received, child._first = {2: {2: 20}}, {1: 10, 2: 20}
    (load := Cargo(values, {}, [])).trail = trail
    message = Message(sender, frames.CARGO, encode(load, sender, 1, link.round))
    Backups(link, 1, parent, lambda: None)._unpack([message], cargo, child)
    return cargo.values


@pytest.fixture
def link():
    return Link(1, Timetable.of(3000, Extent(5, 8, 12, 4)))


def test_a_value_that_comes_back_from_aside_is_not_dropped_as_a_copy(link):
    assert unpacked(link, Cargo({}, {}, []), 2, {2: 20}) == {}
    assert unpacked(link, Cargo({}, {}, []), 4, {2: 20}) == {2: 20}


def test_a_value_for_which_a_seat_had_no_room_is_not_dropped_where_it_has_been_before(tmp_path, link):
    """An orphan's values can overfill its foster parent's seat, and go aside into the orphan's own branch."""
    site, trails = long_strip(tmp_path, 3, loss=0), []
    routes = installed(site)
    parent = routes[child := leaves(routes)[0]].seat.parent

    def overfull(load, known, cells, sender, kinds):
        if sender == parent:
            load.values.pop(child * kinds, None)
        return fit(load, known, cells, sender, kinds)

    def noted(cargo, sender, kinds, number):
        if child * kinds in cargo.values:
            trails.append(cargo.trail)
        return encode(cargo, sender, kinds, number)

    with patch.object(cell_frames, "fit", overfull), patch.object(cargoes, "encode", noted):
        assert {each.status for each in played(site).decisions} == {"complete"}
    assert len(trails) >= site.rounds
    assert all(unpacked(link, Cargo({}, {}, []), 2, {2: 20}, trail) == {2: 20} for trail in trails)


def test_a_load_that_has_come_round_is_not_sent_as_a_repeat(link):
    """Its receiver has had the first try, and would drop another."""
    body = encode(cargo := Cargo({7: 70}, {}, []), 1, 1, link.round)
    first = link.number(3, body)
    assert link.number(3, body) == first
    unpacked(link, cargo, 4, {7: 70})
    assert link.number(3, body) != first


def test_two_families_that_collide_in_a_first_try_seldom_do_so_in_each():
    tries = [[retry_frequency(node, 1000, attempt) for attempt in range(4)] for node in range(2000)]
    pairs = [(a, b) for a, b in pairwise(sorted(tries, key=lambda each: each[0])) if a[0] == b[0]]
    assert sum(a == b for a, b in pairs) < len(pairs) / 20


@pytest.fixture
def listens():
    """By round and sensor: in how many slots of the backups and of the fallback it was ready to listen."""
    counts, slots, cells = {}, Backups.slots, Sweeper.cells

    def counting(method, phase):
        def counted(side, *arguments):
            found = method(side, *arguments)
            counts[side._link.round, side._link.node, phase] = len(found)
            return found

        return counted

    with (
        patch.object(Sensor, "_is_quiet", lambda *_: False),
        patch.object(Backups, "slots", counting(slots, "backups")),
        patch.object(Sweeper, "cells", counting(cells, "fallback")),
    ):
        yield counts


def test_the_fallback_is_nearly_asleep_on_a_calm_day_and_wakes_in_a_storm(tmp_path, listens):
    site = random_site(tmp_path, "strip", 150, rounds=50, degree=12, loss=0.02)
    played(site, event(site, 40, 0, "link_loss", -1, -1, 0.4))
    calm, stormy = ([listens.get((at, node, "fallback"), 0) for node in range(150)] for at in (39, 49))
    assert np.percentile(calm, 95) == CALM_SWEEPS < np.median(stormy)


def test_a_thrifty_parent_opens_all_sweeps_of_the_backups_once_it_lacks_a_child(tmp_path, firmware, listens):
    site = random_site(tmp_path, "strip", 150, rounds=42, degree=12, loss=0)
    played(site)
    routes = {node: firmware[node].held.route for node in range(150)}
    parents = {node: route.seat.parent for node, route in routes.items() if route.seat}
    child, parent = next((a, b) for a, b in parents.items() if b < 150 and routes[b].backup.thrifty)
    played(site, *power(site, [child], 41, 0, "off"))
    assert listens[40, parent, "backups"] <= len(THRIFTY_SWEEPS) * routes[parent].backup.width
    assert listens[41, parent, "backups"] > listens[40, parent, "backups"]
