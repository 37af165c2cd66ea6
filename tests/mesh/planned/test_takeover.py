"""A gateway of the planned mesh stands in for a dead one. Every verdict is held against a centralized one."""

from unittest.mock import patch

import numpy as np
import pytest

from harness.known import known_issue
from harness.scenes import played, power, unreached
from harness.sites import edit_site, random_site
from oddspan.mesh.planned.downlink import Heading
from oddspan.mesh.planned.routes import UNDECIDED
from oddspan.mesh.planned.updates import Update
from oddspan.mesh.wire import Answer
from oddspan.net.hostlink import Outage
from oddspan.sim.installer import Installer
from oddspan.sim.local import play
from oddspan.site.load import load_site
from oddspan.station.setup import settings_for
from oddspan.station.turns import Turns
from tests.mesh.test_new_gateways import twinned

SENSORS = 150
FIRST, SECOND = SENSORS, SENSORS + 1


def with_a_standby(folder, rounds, where=".", links=twinned):
    random_site(folder, "strip", SENSORS, rounds=rounds, degree=12)
    edit_site(folder, folder / where, gateways=twinned, links=links)
    return load_site(folder)


def away(site, nodes, first, stop=None):
    return power(site, nodes, first, 0, "off") + (power(site, nodes, stop, 0, "on") if stop else [])


def statuses(site, *events):
    return [each.status for each in played(site, *events, protocol="planned").decisions]


def cut_off(row, rounds):
    """That gateway runs on, but no station hears it."""
    put = Turns.put

    def lose(turns, message):
        if isinstance(message, Answer) and message.gateway == row and message.round in rounds:
            message = Outage(row, message.round * 3000 + message.slot)
        put(turns, message)

    return patch.object(Turns, "put", lose)


def test_a_gateway_that_comes_back_stands_by_in_its_turn(tmp_path):
    site = with_a_standby(tmp_path, 160)
    seen = statuses(site, *away(site, [FIRST], 30, 80), *away(site, [SECOND], 110))
    assert {*seen[70:110], *seen[150:]} == {"complete"}


@pytest.mark.parametrize("back", [39, 42, 45, 50, 58, 62])
def test_a_gateway_may_come_back_at_any_point_of_a_takeover(tmp_path, back):
    site = with_a_standby(tmp_path, 120)
    assert set(statuses(site, *away(site, [FIRST], 30, back))[100:]) == {"complete"}


def test_an_heir_keeps_its_ward_through_a_reboot(tmp_path):
    site = with_a_standby(tmp_path, 80)
    decisions = played(
        site, *away(site, [FIRST], 8), *away(site, [SECOND], 65, 66), protocol="planned"
    ).decisions
    assert len(unreached(decisions[66])) <= SENSORS // 100
    assert decisions[-1].status == "complete"


def test_one_of_two_gateways_that_share_a_mesh_takes_all_of_it(tmp_path):
    def shared(rows):
        both = twinned(rows)
        own = [row for row in both if "G0" in row.values()]
        return [row | {"loss": 0.1} if row in own[::2] else row for row in both]

    site = with_a_standby(tmp_path, 80, links=shared)
    assert len(site.members(0)) and len(site.members(1))
    assert set(statuses(site, *away(site, [FIRST], 30))[70:]) == {"complete"}


def test_a_standby_that_a_revision_adds_takes_over(tmp_path):
    site = with_a_standby(tmp_path, 60, "revisions/5")
    assert play(site, "planned", events=away(site, [FIRST], 12)).decisions[-1].status == "complete"


def test_a_revision_that_gives_the_mesh_to_the_standby_costs_no_reading(tmp_path):
    with_a_standby(tmp_path, 100)
    edit_site(tmp_path, tmp_path / "revisions/25", gateways=lambda rows: rows[::-1])
    result = play(load_site(tmp_path), "planned")
    assert len(result.history.site.members(1)) == SENSORS
    assert {each.status for each in result.decisions} == {"complete"}


@pytest.mark.parametrize(
    ("held", "offered", "kept"),
    [
        (Heading((1, 20), 35), Heading((0, 25), UNDECIDED), (1, 20)),
        (Heading((0, 25), UNDECIDED), Heading((1, 20), UNDECIDED), (0, 25)),
        (Heading((1, 20), UNDECIDED), Heading((0, 25), UNDECIDED), (0, 25)),
        (Heading((0, 25), UNDECIDED), Heading((1, 20), 35), (1, 20)),
    ],
)
def test_of_two_gateways_schedules_a_sensor_keeps_the_announced_or_else_the_later(
    tmp_path, held, offered, kept
):
    site = with_a_standby(tmp_path, 1)
    installer = Installer(site, settings_for(site, "planned"), np.arange(SENSORS + 2))
    sensor = installer.boot(0, installer.commission()[0])
    sensor.link.enter(30 * site.round_slots)
    for heading in held, offered:
        sensor._apply(Update(sensor.held.route).encode(0), heading)
    assert sensor.held.coming.schedule == kept


def test_a_mesh_that_still_has_its_gateway_is_left_alone(tmp_path):
    with cut_off(0, range(30, 90)):
        assert set(statuses(with_a_standby(tmp_path, 100))[90:]) == {"complete"}


@known_issue("it runs its mesh on, so no sensor answers the heir")
def test_an_heir_takes_over_from_a_gateway_that_has_lost_the_stations(tmp_path):
    with cut_off(0, range(8, 70)):
        assert statuses(with_a_standby(tmp_path, 70))[-1] == "complete"


@known_issue("only a gateway that is about as near to the sensors takes over")
def test_the_next_gateway_along_the_deck_takes_over_from_a_dead_one(tmp_path):
    site = random_site(tmp_path, "strip", SENSORS, gateways=2, rounds=90, degree=12)
    assert not unreached(played(site, *away(site, [FIRST], 8), protocol="planned").decisions[-1])
