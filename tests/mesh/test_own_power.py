"""Sensors with a battery of their own, or with mains power."""

import random
from datetime import datetime

import numpy as np
import pytest

from harness.charts import charted, show
from harness.scenes import played, unreached
from harness.sites import edit_site, random_site, with_cells
from harness.web.fake import START, served
from harness.web.helpers import get
from oddspan import Remote
from oddspan.errors import UserError
from oddspan.launch.summary import summarize
from oddspan.protocol.battery import LOW_PARTS, PARTS
from oddspan.sim.local import play
from oddspan.site.differences import differences
from oddspan.site.history import History
from oddspan.site.load import load_site
from oddspan.tuning.calibrate import write_roster


def powered(folder, to, **cells):
    edit_site(folder, folder / to, sensors=with_cells("battery_mah", **cells))
    return load_site(folder)


@pytest.mark.parametrize("revised", [False, True], ids=["as installed", "by a revision"])
@pytest.mark.parametrize("seed", range(3))
def test_each_sensor_reports_and_runs_out_by_its_own_battery(tmp_path, seed, revised):
    dice, rounds = random.Random(seed), 400
    cells = {
        f"S{sensor}": dice.choice(["", "Mains", f"{dice.uniform(0.004, 0.01):.4f}"]) for sensor in range(9)
    }
    random_site(tmp_path / "site", "star", 9, rounds=rounds, loss=0, capacity_mah=0.2)
    site = powered(tmp_path / "site", "revisions/2" if revised else ".", **cells)
    result = play(site, warmup=0)
    for sensor, cell in enumerate(cells.values()):
        spent_mah = result.meters.total_uc[sensor] / 3.6e6
        last = [parts for each in result.decisions for own, parts in each.charges if own == sensor][-1:]
        if cell[:1].isdigit():
            assert spent_mah == pytest.approx(float(cell), abs=0.0005)
            assert last[0] >= LOW_PARTS and sensor in unreached(result.decisions[-1])
        else:
            assert sensor not in unreached(result.decisions[-1])
            assert sum(last) <= (0 if cell else PARTS * spent_mah / 0.2 * 1.01)


def test_a_mesh_leans_on_its_powered_sensors_and_the_others_last_longer(tmp_path):
    plain = random_site(tmp_path / "site", "strip", 300, rounds=200)
    before = played(plain, warmup=100).meters.total_uc
    busiest = np.argsort(-before)[:15]
    site = powered(plain.folder, ".", **{f"S{each}": "mains" for each in busiest})
    result = played(site, warmup=100)
    after = result.meters.total_uc
    assert after[busiest].sum() > before[busiest].sum()
    worst = int(np.where(np.isin(np.arange(300), busiest), 0, after).argmax())
    assert after[worst] < before.max()
    said = summarize(History.begin(site), result.decisions, result.radio, result.meters)
    assert not any(f"worst-off sensor, S{each}," in said for each in busiest)
    assert "15 have a battery of their own" in said


def test_due_dates_go_by_each_sensors_own_battery(tmp_path):
    random_site(tmp_path / "site", "star", 8, rounds=60, loss=0)
    site = powered(tmp_path / "site", ".", S1="4000", S2="mains", S3="0.02")
    with served(site, tmp_path) as cluster:
        show(cluster, *charted(site, rounds=50))
        found = {each.sensor: each for each in Remote(cluster.urls[0]).batteries().batteries}
    assert (found["S2"].due, found["S2"].remark) == (None, "it has mains power")
    usual, larger = (datetime.fromisoformat(found[name].empty) - START for name in ("S0", "S1"))
    assert larger / usual == pytest.approx(2, rel=0.2)
    assert usual.days > 1000


def test_a_sensor_with_mains_power_is_not_among_the_lowest_batteries(tmp_path):
    random_site(tmp_path / "site", "star", 8, rounds=2)
    with served(powered(tmp_path / "site", ".", S1="4000", S2="mains"), tmp_path) as cluster:
        cluster.save(charges=[(1, 2500), (2, 0)])
        lowest = get(f"{cluster.urls[0]}/api/health")["batteries"]["lowest"]
    assert [(each["place"]["name"], each["left_mah"]) for each in lowest] == [("S1", 3000)]


def test_a_battery_stays_with_its_sensor_through_revisions_and_their_saved_form(tmp_path):
    random_site(tmp_path / "site", "star", 8, rounds=20, loss=0)
    site = powered(tmp_path / "site", ".", S5="7000")
    change = with_cells("battery_mah", S5="", S6="mains")
    edit_site(site.folder, site.folder / "revisions/3", sensors=lambda rows: change(rows)[::-1])
    first, second = History.played(load_site(site.folder)).sites
    assert (first.own_mah, second.own_mah) == ({5: 7000}, {6: 1e9})
    assert second.resurveyed
    said = "2 sensors with another battery_mah: S5 from 7000 to the site's, S6 from the site's to mains"
    assert said in differences(first, second)


@pytest.mark.parametrize("cell", ["0", "-5", "AA", "inf", "NaN", "2e7"])
def test_a_cell_that_is_no_battery_is_refused_with_its_row(tmp_path, cell):
    random_site(tmp_path / "site", "star", 8, rounds=2)
    with pytest.raises(UserError, match=r"row 4.*battery_mah is .*'mains', or empty"):
        powered(tmp_path / "site", ".", S2=cell).check()


def test_a_spreadsheets_column_is_read_and_survives_calibration(tmp_path):
    folder = random_site(tmp_path / "site", "star", 3, rounds=2).folder
    rows = ["sensor;channel;x;y;z;Battery (mAh)", "S0;strain;1,5;0;0;7500,5", "S1;strain;2;0;0; MAINS "]
    (folder / "sensors.csv").write_text("\r\n".join([*rows, "S2;strain;3;0;0;"]), encoding="utf-8-sig")
    site = load_site(folder)
    assert site.own_mah == {0: 7500.5, 1: 1e9}
    write_roster(site, [], tmp_path / "new.csv")
    (tmp_path / "new.csv").replace(folder / "sensors.csv")
    assert load_site(folder).own_mah == site.own_mah


def test_a_mesh_on_mains_power_is_given_no_life_of_millions_of_years(tmp_path):
    random_site(tmp_path, "star", 3, rounds=5)
    result = played(site := powered(tmp_path, ".", S0="mains", S1="mains", S2="mains"), warmup=0)
    said = summarize(History.begin(site), result.decisions, result.radio, result.meters)
    assert "100 years or more for the worst-off" in said
