"""A revised capacity reaches the sensors, which report by it."""

from harness.sites import edit_site, random_site
from oddspan.mesh.battery import LOW_PARTS
from oddspan.sim.local import play
from oddspan.site.load import load_site


def test_sensors_report_a_low_battery_by_a_revised_capacity_and_lose_no_reading_for_it(tmp_path):
    random_site(tmp_path, "star", 8, rounds=400, loss=0)
    with (edit_site(tmp_path, tmp_path / "revisions/2") / "site.toml").open("a") as file:
        file.write("\n[battery]\ncapacity_mah = 0.01\n")
    decisions = play(load_site(tmp_path)).decisions
    assert {each.status for each in decisions[:10]} == {"complete"} and not decisions[-1].covered
    assert {sensor for each in decisions for sensor, parts in each.charges if parts >= LOW_PARTS} == set(
        range(8)
    )
