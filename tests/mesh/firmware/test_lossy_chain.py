"""A chain of 50 hops that each lose 40% of their frames."""

from unittest.mock import patch

from msgspec.structs import replace

from harness.known import known_issue, symptom
from harness.scenes import played, unreached
from harness.sites import random_site
from oddspan.mesh.gateway.gateway import Gateway

SENSORS = 100


def chain(folder):
    return random_site(folder, "chain", SENSORS, degree=4, loss=0.4, rounds=300)


def on_its_measured_schedule(site, firmware, rounds, seed=1):
    """The decisions from its start on. The routes are handed out, as the downlink would take hours."""
    review = Gateway._review

    def handing_out(gateway, finish):
        review(gateway, finish)
        if gateway.link.round == 7:
            ledger = gateway.shifts.ledger
            ledger.coming.start, ledger.owed, ledger.owed_fallback = 9, set(), set()
            for node in range(SENSORS):
                held = firmware[node].held
                held.briefing = gateway._plan
                held.coming, held.fallback = (
                    replace(ledger.coming.routes[node], start=9),
                    ledger.fallbacks[node],
                )

    with patch.object(Gateway, "_review", handing_out):
        return played(site, rounds=rounds, seed=seed).decisions[9:]


def test_a_far_end_whose_final_calls_come_late_stays_awake(tmp_path, firmware):
    decisions = on_its_measured_schedule(chain(tmp_path), firmware, 60)
    assert sum(SENSORS - 1 in unreached(each) for each in decisions[-15:]) < 5


@known_issue("not traced")
def test_a_lossy_chain_loses_under_one_reading_in_a_hundred_on_its_measured_schedule(tmp_path, firmware):
    site = chain(tmp_path)
    decisions = [each for seed in range(3) for each in on_its_measured_schedule(site, firmware, 90, seed)]
    with symptom():
        assert sum(each.covered for each in decisions) > 0.99 * SENSORS * len(decisions)


@known_issue("a parcel has one sure chance in a round on each hop")
def test_a_lossy_chain_gets_its_measured_schedule_within_half_an_hour(tmp_path, firmware):
    played(chain(tmp_path), rounds=60)
    with symptom():
        assert firmware[SENSORS].shifts.ledger.current.name[1] >= 0
