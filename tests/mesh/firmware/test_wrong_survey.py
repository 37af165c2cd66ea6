"""What the installed schedule needs to get by, where many of its links are dead."""

from unittest.mock import patch

import pytest

from harness.patches import watched
from harness.scenes import event, played, wrong_survey
from harness.sites import random_site
from oddspan.mesh.collect.cargo import Cargo, Topic
from oddspan.mesh.collect.feeders import Reach
from oddspan.mesh.collect.relay import Relay, _Turn
from oddspan.mesh.collect.trunk import EVEN, TrunkPass
from oddspan.mesh.collect.values import Kinds
from oddspan.mesh.gateway.collector import Collector
from oddspan.mesh.gateway.gateway import Gateway
from oddspan.mesh.gateway.shifts import Shifts
from oddspan.mesh.gateway.upkeep import Upkeep
from oddspan.mesh.mac.link import Link
from oddspan.mesh.notes import receipt_for
from oddspan.mesh.routes import Route
from oddspan.mesh.timetable import Timetable

SENSORS = 1000


@pytest.fixture
def site(tmp_path):
    channels = {"a": {"k": 3, "top": 5}, "b": {"k": 3, "top": 5}}
    return random_site(tmp_path, "strip", SENSORS, rounds=10, degree=12, channels=channels)


def test_the_first_measured_schedule_lacks_no_report_that_waited_behind_a_late_child(site):
    with watched(Shifts, "_plan", lambda shifts, *_: shifts.estimates.uncounted()) as uncounted:
        played(site, *wrong_survey(site))
    assert len(uncounted[0]) < SENSORS // 20


def test_a_call_retraces_a_stray_copy_of_a_report_that_the_installed_trunk_has_brought_too(site):
    def reach(collector, *_):
        is_copied = any(each.stray is not None for each in collector.reports)
        return collector._reach(False) if is_copied and not collector.calls else None

    with watched(Collector, "end", reach) as ends, watched(Collector, "ask", reach) as asks:
        played(site, *wrong_survey(site))
    assert {*ends, *asks} - {None} == {Reach.STRAYS}


def test_sensors_whose_ways_are_all_dead_are_the_first_to_be_sent_new_ones(site, firmware):
    played(site, rounds=1)
    ways = {node: firmware[node].held.fallback.ways for node in range(50, SENSORS, 100)}
    cuts = [event(site, 0, 0, "link_loss", node, way.node, 1.0) for node in ways for way in ways[node]]
    with watched(Upkeep, "_route_update", lambda upkeep, node, *_: (upkeep._link.round, node)) as sent:
        played(site, *cuts)
    assert ways.keys() <= {node for number, node in sent if number == sent[0][0]}


def test_a_mends_receipt_counts_though_it_comes_after_the_standing_pass(tmp_path, firmware):
    review = Gateway._review

    def with_a_late_receipt(gateway, finish):
        ledger = gateway.shifts.ledger
        ledger.unmended.add(3)
        gateway.collector.cargo.notes[Topic.MENDED, 3] = receipt_for(ledger.current.routes[3])
        review(gateway, finish)

    with patch.object(Gateway, "_review", with_a_late_receipt):
        played(random_site(tmp_path, "star", 8, rounds=1))
    assert not firmware[8].shifts.ledger.unmended


def test_long_notes_hurry_no_relay_that_awaits_an_answer_to_a_call(site):
    """They never follow an answer, so it would send empty messages without end."""
    relay = Relay(Link(1, Timetable.of(site.round_slots, site.extent)), Kinds(2))
    relay.open(Route(), Cargo({}, {(Topic.CENSUS, 2): bytes(1000)}, []))
    relay._asked, relay._late, relay._owing = 1, {2: 0}, True
    with patch.object(Relay, "_send_up", return_value=()) as send_up:
        step = next(relay._follow_up(_Turn(0, 0, 0, TrunkPass(0, 0, EVEN)), 100), None)
    assert step and not send_up.called
