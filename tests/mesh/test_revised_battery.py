"""A revised capacity reaches the sensors, which report by it."""

from harness.scenes import power, unreached
from harness.sites import edit_site, random_site, with_cells
from oddspan.protocol.battery import LOW_PARTS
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


def test_a_sensor_that_awaits_its_letter_still_reports_its_battery(tmp_path):
    site = random_site(tmp_path, "star", 8, rounds=12, loss=0)
    zeros = with_cells("zero", **{f"S{sensor}": "1" for sensor in range(4)})
    for number in range(1, 12, 2):
        edit_site(tmp_path, tmp_path / f"revisions/{number}", sensors=zeros if number % 4 == 1 else None)
    reboots = [*power(site, [0], 2, 20, "off"), *power(site, [0], 2, 21, "on")]
    decisions = play(load_site(tmp_path), events=reboots).decisions
    waiting = [each.round for each in decisions if 0 in unreached(each) and 0 in dict(each.charges)]
    assert waiting
