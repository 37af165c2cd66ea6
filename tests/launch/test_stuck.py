"""A gauge that sticks raises its own alarm, though its compensated value goes on moving with the heat."""

import pytest

from harness.processes import oddspan
from harness.sites import edit_site, with_cells
from harness.warm_hangers import Hangers
from oddspan import Results
from oddspan.report.page import report


@pytest.mark.parametrize("options", [[], ["--no-radio"]])
def test_the_alarm_outlasts_a_reboot_and_clears_once_the_gauge_moves(tmp_path, options):
    site, hangers = tmp_path / "site", Hangers(sensors=12, rounds=290)
    hangers.strain[190:260, 5] = hangers.strain[190, 5]
    hangers.write(site)
    edit_site(site, site, sensors=with_cells("per_kelvin", S5=30))
    (site / "events.csv").write_text("round,second,action,a\n230,1,sensor_off,S5\n231,1,sensor_on,S5\n")
    done = oddspan("run", site, "--out", tmp_path / "out", *options)
    assert done.returncode == 0, done.stderr
    results = Results(tmp_path / "out")
    raised, cleared = (each for each in results.events() if each.kind == "stuck")
    assert (raised.change, raised.round, raised.sensors.names) == ("raised", 220, ["S5"])
    assert cleared.change == "cleared" and 269 <= cleared.round <= 275
    assert "S5</bdi> stuck at one value" in report(results)


def test_gauges_that_stick_just_before_and_after_their_sensors_reboot_raise_alarms(tmp_path):
    site, hangers = tmp_path / "site", Hangers(sensors=12, rounds=110)
    hangers.strain[50:, 5], hangers.strain[65:, 6] = hangers.strain[50, 5], hangers.strain[65, 6]
    hangers.write(site)
    events = (f"{n},1,sensor_{state},S{each}\n" for n, state in ((60, "off"), (61, "on")) for each in (5, 6))
    (site / "events.csv").write_text("round,second,action,a\n" + "".join(events))
    done = oddspan("run", site, "--out", tmp_path / "out")
    assert done.returncode == 0, done.stderr
    stuck = (each for each in Results(tmp_path / "out").events() if each.kind == "stuck")
    assert [name for each in stuck for name in each.sensors.names] == ["S5", "S6"]
