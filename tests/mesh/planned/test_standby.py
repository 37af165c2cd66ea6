"""On the planned mesh no gateway takes over from another, and none costs a sound one its sensors."""

from unittest.mock import patch

from harness.known import known_issue
from harness.scenes import played, power, unreached
from harness.sites import edit_site, random_site
from oddspan.mesh.wire import Answer
from oddspan.net.hostlink import Outage
from oddspan.sim.local import play
from oddspan.site.load import load_site
from oddspan.station.turns import Turns
from tests.mesh.test_new_gateways import grid, twinned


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


def with_a_standby(folder, rounds):
    random_site(folder, "strip", 150, rounds=rounds, degree=12)
    edit_site(folder, folder, gateways=twinned, links=twinned)
    return load_site(folder)


def test_a_gateway_that_is_added_with_a_standby_keeps_its_sensors(tmp_path):
    deck(tmp_path, 200, 130, (101, 21, 0))
    add_gateways(tmp_path, 30, (251, 21), (251, 21.1))
    assert play(load_site(tmp_path), "planned").decisions[-1].status == "complete"


def test_a_gateway_that_is_back_serves_though_a_neighbour_and_the_standby_die(tmp_path):
    deck(tmp_path, 150, 160, (-21, 20, 0), (-21, 20.1, 0))
    site = load_site(tmp_path)
    events = away(site, 150, 20, 70) + away(site, 1, 90) + away(site, 151, 110)
    assert len(unreached(played(site, *events, protocol="planned").decisions[-1])) == 1


def test_a_gateway_may_be_added_near_one_that_has_been_away(tmp_path):
    deck(tmp_path, 150, 160, (151, 21, 0), (166, 32.9, 0))
    add_gateways(tmp_path, 60, (156.7, 11.3))
    site = load_site(tmp_path)
    assert play(site, "planned", events=away(site, 150, 10, 50)).decisions[-1].status == "complete"


def test_a_gateway_that_is_back_serves_though_the_standby_loses_the_stations(tmp_path):
    site = with_a_standby(tmp_path, 110)
    with cut_off(1, range(70, 110)):
        assert played(site, *away(site, 150, 10, 45), protocol="planned").decisions[-1].status == "complete"


@known_issue("each gateway plans for its own sensors only")
def test_a_standby_takes_over_from_a_gateway_that_has_lost_the_stations(tmp_path):
    with cut_off(0, range(8, 70)):
        assert played(with_a_standby(tmp_path, 70), protocol="planned").decisions[-1].status == "complete"


@known_issue("each gateway plans for its own sensors only")
def test_the_next_gateway_along_the_deck_takes_over_from_a_dead_one(tmp_path):
    site = random_site(tmp_path, "strip", 150, gateways=2, rounds=90, degree=12)
    assert not unreached(played(site, *away(site, 150, 8), protocol="planned").decisions[-1])
