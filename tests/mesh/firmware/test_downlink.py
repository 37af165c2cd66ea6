"""Parcels on their way down."""

import random
from itertools import permutations
from unittest.mock import patch

import pytest
from msgspec.structs import replace

from harness.mesh.revisions import grid
from harness.mesh.trunks import no_new_schedule
from harness.scenes import event, played, power, routes_of
from oddspan.mesh.collect.cargo import Topic
from oddspan.mesh.downlink import Forwarder, Heading, Parcel, cell_of
from oddspan.mesh.gateway.gateway import Gateway
from oddspan.mesh.routes import Neighbour
from oddspan.mesh.sensor import Sensor
from oddspan.mesh.updates import Update
from oddspan.site.load import load_site

SENSORS, WIDTH = 200, 5


def deck(folder, rounds):
    grid(folder, [(n // WIDTH * 10, n % WIDTH * 10, 0) for n in range(SENSORS)], rounds, (-8, 20, 0))
    return load_site(folder)


def handed_on(site, firmware, hops, *events, seed=0):
    """Those of the hops that a parcel crosses, if each sender gets one in round 6."""
    taken, take = set(), Forwarder.take

    def noting(forwarder, message):
        if (left := take(forwarder, message)) is None:
            taken.add((message.sender, forwarder._link.node))
        return left

    def opening(sensor, cargo, use=Sensor._use_cells):
        for sender, node in hops if sensor.link.round == 6 else ():
            if sender == sensor.link.node:
                parcel = Parcel(Neighbour(node, firmware[node].held.depth), b"", [])
                sensor._forwarder.add(Heading((0, -1), 0), [parcel])
        return use(sensor, cargo)

    with (
        no_new_schedule(),
        patch.object(Forwarder, "take", noting),
        patch.object(Sensor, "_use_cells", opening),
    ):
        played(site, *events, seed=seed)
    return taken & {*hops}


@pytest.mark.parametrize("seed", range(3))
def test_three_senders_with_parcels_for_one_neighbour_nearly_all_get_through(tmp_path, firmware, seed):
    hops = [(node - WIDTH - each, node) for node in range(17 + seed, SENSORS, 4 * WIDTH) for each in range(3)]
    assert len(handed_on(deck(tmp_path, 12), firmware, hops, seed=seed)) >= 0.9 * len(hops)


def test_a_parcel_for_a_dead_link_does_not_keep_one_in_the_next_slot_from_being_sent(tmp_path, firmware):
    played(site := deck(tmp_path, 12), rounds=1)

    def cell(node):
        return cell_of(firmware[node].link.timetable, Neighbour(node, firmware[node].held.depth))

    sender, dead, sound = next(
        (node, a, b)
        for node, place in sorted(routes_of(site).items())
        if not place.children
        for a, b in permutations(range(node + WIDTH - 1, node + WIDTH + 2), 2)
        if 0 < node % WIDTH < WIDTH - 1 and cell(b) == cell(a) + 1
    )
    cut = event(site, 6, 0, "link_loss", sender, dead, 1)
    assert handed_on(site, firmware, [(sender, dead), (sender, sound)], cut) == {(sender, sound)}


def leaf(site, place):
    return [node for node, each in sorted(routes_of(site).items()) if not each.children and node > 60][place]


@pytest.mark.parametrize("place", [0, 20, 40])
def test_a_sensor_that_hears_neither_its_parent_nor_a_notice_changes_shift_in_time(tmp_path, firmware, place):
    site, held, heed = deck(tmp_path, 40), {}, Sensor._heed
    node = leaf(site, place)

    def deaf(sensor, notice):
        heed(sensor, None if sensor.link.node == node else notice)

    def note(decision):
        held[decision.round] = (
            firmware[node].held.route.schedule,
            firmware[SENSORS].shifts.ledger.current.name,
        )

    with patch.object(Sensor, "_heed", deaf):
        played(site, event(site, 0, 0, "link_loss", node, routes_of(site)[node].parent, 1), on_decision=note)
    assert held[0] != held[39]
    assert [number for number, (own, current) in held.items() if own != current] == []


def test_few_sensors_send_receipts_for_a_schedule_that_all_get(tmp_path, firmware):
    senders = set()

    def note(_):
        notes = firmware[SENSORS].collector.cargo.notes
        senders.update(node for topic, node in notes if topic == Topic.RECEIPT)

    played(deck(tmp_path, 45), on_decision=note)
    current = firmware[SENSORS].shifts.ledger.current
    assert {firmware[node].held.route.schedule for node in range(SENSORS)} == {current.name} != {(0, -1)}
    assert len(senders) < SENSORS / 2


@pytest.mark.parametrize("seed", range(3))
def test_leaves_that_their_parents_cannot_hand_their_routes_hold_them_by_the_start(tmp_path, firmware, seed):
    deaf, lacking, parcels = set(random.Random(seed).sample(range(SENSORS), 30)), {}, Update.parcels

    def astray(update, depth):
        """At a time at which they do not listen."""
        own = parcels(update, depth)
        for parcel, nested in zip(own, update.bundle, strict=True):
            if nested.node in deaf and nested.update.receipt:
                lacking[nested.node] = parcel.to = Neighbour(nested.node, parcel.to.rank + 3 * 32)
        return own

    def note(decision):
        current = firmware[SENSORS].shifts.ledger.current
        late.update(node for node in lacking if firmware[node].held.route.schedule != current.name)

    late = set()
    with patch.object(Update, "parcels", astray):
        played(deck(tmp_path, 50), on_decision=note, seed=seed)
    assert firmware[SENSORS].shifts.ledger.current.name != (0, -1)
    assert len(lacking) > 5 and not late


def test_a_leaf_whose_fallback_another_gateway_has_changed_gets_it_back_with_its_route(tmp_path, firmware):
    def change(decision):
        for node in range(0, SENSORS, 7) if decision.round == 2 else ():
            held = firmware[node].held
            held.fallback = held.fallback._replace(ways=held.fallback.ways[:1])

    played(deck(tmp_path, 45), on_decision=change)
    fallbacks = firmware[SENSORS].shifts.ledger.fallbacks
    assert {node: firmware[node].held.fallback for node in range(SENSORS)} == fallbacks


def test_the_plan_may_change_while_a_start_is_announced_and_the_new_trunk_begins_with_one(tmp_path, firmware):
    held, first, plans = [], [], []

    def changing(gateway, finish, close=Gateway._close):
        """Between the installer's plan and the stations', in every round."""
        number, shifts, standing = gateway.link.round, gateway.shifts, gateway.collector.standing
        plans.append(gateway._plan.queries[0])
        if shifts.notice:
            held.append({each.question for each in standing})
            finish = replace(finish, plan=plans[0] if number % 2 else plans[5])
        elif number == shifts.ledger.current.start > 0:
            first.extend(each.question in gateway.collector.questions and each.question for each in standing)
        return close(gateway, finish)

    with patch.object(Gateway, "_close", changing):
        decisions = played(deck(tmp_path, 45)).decisions
    assert len(set().union(*held)) > 6
    assert len(set(first)) == 1 and all(first)
    assert {each.status for each in decisions} == {"complete"}


def test_an_aggregator_that_reboots_after_its_briefing_begins_with_that_plan(tmp_path, firmware):
    played(site := deck(tmp_path, 45))
    current, plans = firmware[SENSORS].shifts.ledger.current, []
    node = next(n for n, each in current.routes.items() if each.cluster and not routes_of(site)[n].children)
    events = power(site, [node], current.start - 5, 0, "off") + power(
        site, [node], current.start - 5, 9, "on"
    )

    def note(decision):
        plans.extend(each.question for each in firmware[SENSORS].collector.standing)
        if decision.round < current.start:
            plans.clear()

    played(site, *events, rounds=current.start + 1, on_decision=note)
    assert firmware[node].held.route.schedule == current.name and len(set(plans)) == 1
