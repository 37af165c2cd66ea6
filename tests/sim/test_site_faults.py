"""The radio's and the battery's part of a site, from its files to the medium."""

import numpy as np
import pytest

from harness.rigs import Script, run
from harness.sites import write_site
from oddspan.errors import UserError
from oddspan.sim.world import build_world
from oddspan.site.load import load_site
from oddspan.site.model import FaultEvent
from oddspan.station.setup import settings_for


def site_with(folder, settings="", *events):
    write_site(folder, np.zeros((4, 2)), [(0, 1), (1, 2)])
    with (folder / "site.toml").open("a") as file:
        file.write(settings)
    (folder / "events.csv").write_text("\n".join(["round,second,action,a,b,value,frequencies", *events]))
    return load_site(folder)


def test_losses_by_direction_and_frequency_and_battery_changes_are_read(tmp_path):
    rows = "0,0,one_way_loss,G0,S1,0.9,", "0,0,frequency_loss,S0,,50%,15 0  3", "1,0,battery_change,S1,,,"
    assert site_with(tmp_path, "", *rows).events == [
        FaultEvent(0, "one_way_loss", 2, 1, 0.9),
        FaultEvent(0, "frequency_loss", 0, -1, 0.5, (0, 3, 15)),
        FaultEvent(3000, "battery_change", 1, -1, 0),
    ]


@pytest.mark.parametrize(
    ("row", "cause"),
    [
        ("one_way_loss,S0,,0.5,", "b is empty; it must be the listener"),
        ("one_way_loss,,S0,0.5,", "a is empty; it must be the sender"),
        ("frequency_loss,,,0.5,", "frequencies is empty; it must be numbers from 0 to 15"),
        ("frequency_loss,,,0.5,11 26", "frequencies is '11 26'; it must be numbers from 0 to 15"),
        ("frequency_loss,,,,1", "value is empty"),
        ("link_loss,,,0.5,1", "frequencies is '1'; it must be empty"),
        ("battery_change,G0,,,", "it must be a sensor"),
    ],
)
def test_a_bad_event_names_its_row_and_cause(tmp_path, row, cause):
    with pytest.raises(UserError, match=f"row 2: .*{cause}"):
        site_with(tmp_path, "", f"0,0,{row}").check()


def test_the_battery_and_drift_have_defaults_and_are_no_part_of_a_sites_identity(tmp_path):
    plain = site_with(tmp_path / "plain")
    own = site_with(tmp_path / "own", "[radio]\ndrift_ppm = 0\n[battery]\ncapacity_mah = 1\nsleep_ua = 0\n")
    figures = [(site.drift_ppm, site.battery.capacity_uc, site.battery.sleep_ua) for site in (plain, own)]
    assert figures == [(5, 7.2e9, 2), (0, 3.6e6, 0)]
    assert own.fingerprint == plain.fingerprint


def test_a_sites_battery_reaches_the_meters(tmp_path):
    site = site_with(tmp_path, "[battery]\ncapacity_mah = 0.001\nsleep_ua = 100\n")
    world = build_world(site, settings_for(site, "detector"), np.arange(3), lambda node, flash: Script(), {})
    assert run(world).total_uc.tolist() == [2 * (40 + 100 * 30)] * 2
