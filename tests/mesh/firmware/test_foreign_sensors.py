"""Sensors whose only working links lead into another gateway's mesh."""

import pytest

from harness.scenes import event, played, unreached
from harness.sites import edit_site, random_site
from oddspan.protocol.wire import Answer, Finish
from oddspan.sim.local import play
from oddspan.site.load import load_site
from oddspan.station.fetch_dispatcher import FetchDispatcher

SENSORS, HOME, HOST = 60, 60, 61


def deck(folder, rounds):
    """The first gateway is at its start, and is home to sensors 0 to 14."""
    site = random_site(folder, "chain", SENSORS, gateways=2, degree=6, rounds=rounds)
    assert site.members(0).tolist() == list(range(15))
    return site


def shield(site, first, number, loss=1.0, action="link_loss"):
    """The links by which the sensors from `first` on reach their own gateway."""
    links = site.links(range(first, 15))
    pairs = (sorted(pair, reverse=True) for pair in zip(links.a.tolist(), links.b.tolist(), strict=True))
    pairs = ((b, a) if a == HOME else (a, b) for a, b in pairs)
    return [event(site, number, 0, action, a, b, loss) for a, b in pairs if a >= first > b or b == HOME]


@pytest.mark.parametrize("seed", range(2))
@pytest.mark.parametrize("first", [13, 6, 0])
def test_foreign_sensors_get_seats_there_and_then_their_letters(tmp_path, firmware, first, seed):
    """Most of them hear nobody of that mesh, and in the last case their own gateway hears nobody at all."""
    deck(tmp_path, 150)
    edit_site(tmp_path, tmp_path / "revisions/120", sensors=lambda rows: [row | {"zero": 5} for row in rows])
    site = load_site(tmp_path)
    decisions = play(site, seed=seed, events=shield(site, first, 30)).decisions
    assert not any(map(unreached, decisions[112:120] + decisions[140:]))
    assert firmware[HOST].shifts.ledger.foreign_sensors == set(range(first, 15))
    assert all(firmware[node].held.route.schedule[0] == 1 for node in range(first, 15))


@pytest.mark.parametrize("seed", range(2))
def test_foreign_sensors_go_home_once_their_links_work_again(tmp_path, firmware, seed):
    site, lodged = deck(tmp_path, 260), set()
    events = shield(site, 9, 30) + shield(site, 9, 120, loss=0.05)
    watch = lambda _: lodged.update(firmware[HOST].shifts.ledger.foreign_sensors)  # noqa: E731
    decisions = played(site, *events, seed=seed, on_decision=watch).decisions
    assert lodged == set(range(9, 15))
    assert not firmware[HOST].shifts.ledger.foreign_sensors
    assert all(firmware[node].held.route.schedule[0] == 0 for node in lodged)
    assert sum(len(unreached(each)) for each in decisions[120:]) < 0.05 * 140 * len(lodged)


@pytest.mark.parametrize("seed", range(2))
def test_routes_from_a_gateway_that_cannot_hear_them_do_not_keep_them_out(tmp_path, seed):
    site = deck(tmp_path, 260)
    decisions = played(site, *shield(site, 12, 30, action="one_way_loss"), seed=seed).decisions
    assert sum(len(unreached(each)) for each in decisions[120:]) < 0.1 * 140 * 3


def test_a_gateway_is_asked_for_the_history_of_a_guest_that_it_covers():
    fetch_dispatcher = FetchDispatcher("detector", lockstep=False)
    fetch_dispatcher.wants = {0: {5: [3, 14]}, 1: {5: [20]}}
    fetch_dispatcher.hear(
        Answer(1, 7, 0, [], [], missing=[], guests=[13, 14], no_reading=[], branches=1, pass_slots=0)
    )
    words = fetch_dispatcher.instruct([(row, 0, Finish(7, 1, b"")) for row in (0, 1)])
    assert [finish.wanted for _, _, finish in words] == [{5: [3, 14]}, {5: [14, 20]}]
