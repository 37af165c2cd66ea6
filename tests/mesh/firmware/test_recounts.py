"""Further censuses, where one cannot tell good links from fair ones."""

from harness.scenes import played, unreached
from harness.sites import random_site, site_with_hubs
from oddspan.mesh import sensor
from oddspan.mesh.gateway import shifts
from oddspan.mesh.planner.trunk import Traffic

SENSORS, PERIOD = 120, 45


def quicken(monkeypatch, fading=True):
    monkeypatch.setattr(Traffic, "fading", fading)
    monkeypatch.setattr(Traffic, "calm", not fading)
    for module in sensor, shifts:
        monkeypatch.setattr(module, "RECOUNT_PERIOD", PERIOD)
    monkeypatch.setattr(shifts, "SHIFT_ROUNDS", PERIOD)


def test_uneven_links_that_fade_are_probed_again_until_they_are_well_known(tmp_path, monkeypatch, firmware):
    def note(decision):
        own = firmware[SENSORS].shifts
        probes, lost = own.estimates.counts[:2]
        errors.append(abs(lost / probes.clip(1) - own.graph.surveyed).mean())

    quicken(monkeypatch)
    errors = []
    decisions = played(site_with_hubs(tmp_path, SENSORS, 4 * PERIOD + 5), on_decision=note).decisions
    assert errors[-1] < 0.75 * errors[PERIOD - 2]
    assert {each.link.census for each in firmware.values()} in ({2 * PERIOD}, {3 * PERIOD})
    assert (
        max(len(unreached(each)) for each in decisions[PERIOD:]) <= len(unreached(decisions[PERIOD - 1])) + 2
    )


def test_even_links_are_probed_only_once(tmp_path, monkeypatch, firmware):
    quicken(monkeypatch)
    played(random_site(tmp_path, "strip", SENSORS, rounds=PERIOD + 5))
    assert firmware[SENSORS].shifts.ledger.current.name[1] > 0
    assert {each.link.census for each in firmware.values()} == {0}


def test_links_that_do_not_fade_are_probed_only_once(tmp_path, monkeypatch, firmware):
    quicken(monkeypatch, fading=False)
    played(site_with_hubs(tmp_path, SENSORS, PERIOD + 5))
    assert firmware[SENSORS].shifts.ledger.current.name[1] > 0
    assert {each.link.census for each in firmware.values()} == {0}
