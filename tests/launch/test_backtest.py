"""`run --no-radio` gives what a mesh gives that hears every sensor."""

import json
import re

import numpy as np
import pytest

from harness.processes import assert_refused, oddspan
from harness.sites import edit_site, with_cells, write_site
from oddspan import Results
from oddspan.report.page import report

CHANNELS = {
    "strain": {"k": 2, "threshold": 40, "top": 3, "low": -100, "high_high": 400},
    "pair": {"k": 2, "top": 1, "high": 20},
}


def lines(folder, name, *left_out):
    found = map(json.loads, (folder / f"{name}.jsonl").read_text().splitlines())
    return [{key: value for key, value in each.items() if key not in left_out} for each in found]


def test_a_backtest_has_the_rounds_and_alarms_of_a_whole_mesh_and_replaces_its_files(tmp_path):
    site, out = tmp_path / "site", tmp_path / "out"
    readings = np.random.default_rng(0).integers(0, 30, (40, 20)).astype(float)
    readings[5:, 3], readings[8:14, 9], readings[20:, 11], readings[12:, 6] = -200, 90, 500, np.nan
    links = [(sensor, 20) for sensor in range(20)]
    write_site(site, readings, links, loss=0, channels=CHANNELS, channel_of=[0] * 18 + [1] * 2)
    with (site / "site.toml").open("a") as settings:
        settings.write("[readings]\nstart_time = 2027-03-01T12:00:00Z\ninterval_seconds = 600\n")
    edit_site(
        site, site / "revisions/30", toml={"threshold = 40": "threshold = 8"}, sensors=lambda x: x[::-1]
    )

    def play(*options):
        done = oddspan("run", site, "--out", out, *options)
        assert done.returncode == 0, done.stderr
        rounds = lines(out, "rounds", "decided_after_s", "previous", "digest", "clock")
        # Which values are saved beside the lists depends on what the mesh happens to bring.
        others = (
            lines(out, "events", "value", "values"),
            lines(out, "revisions"),
            (out / "layouts.jsonl").read_text(),
        )
        return rounds, *others, list(Results(out).values("S3"))[-30:]

    meshed = play()
    assert {each["status"] for each in meshed[0]} == {"complete"}
    assert {each["kind"] for each in meshed[1]} == {"outlier", "limit", "no_reading"}
    assert play("--no-radio") == meshed
    assert not (out / "radio.csv").exists() and not (out / "meters.csv").exists()
    assert oddspan("report", out, "--out", tmp_path / "report.html").returncode == 0


def test_a_backtest_refuses_the_options_of_a_mesh(tmp_path):
    assert_refused(oddspan("run", tmp_path, "--out", tmp_path, "--no-radio", "--trace"), "plays no mesh")


def test_reports_and_exports_say_what_would_be_caught_and_whether_values_are_compensated(tmp_path):
    """The sound gauges read from 0 to 59, and a typical one 30. Only the second channel has no baselines."""
    site, out, channels = tmp_path / "site", tmp_path / "out", {"strain": {"k": 1, "threshold": 20, "top": 1}}
    channels |= {"cables": {"low": -50, "high_high": 230}}
    readings, links = np.tile(np.arange(120) // 2, (8, 1)), [(sensor, 120) for sensor in range(120)]
    write_site(site, readings, links, loss=0, channels=channels)
    (site / "temperatures.csv").write_text("round,S0\n" + "".join(f"{number},0\n" for number in range(8)))
    edit_site(site, site, sensors=with_cells("per_kelvin", S0=3))
    for options in [], ["--no-radio"]:
        assert oddspan("run", site, "--out", out, *options).returncode == 0
        table = report(Results(out)).partition('id="changes"')[2].partition("</table>")[0]
        strain, cables = (re.findall(r"<td.*?>(?:<bdi>)?(.*?) ?<", row) for row in table.split("<tr>")[2:])
        assert strain[:2] + strain[4:] == ["strain", "compensated", "not caught", "not caught"]
        assert [float(each) for each in strain[2:4]] == pytest.approx([50, 50], abs=5)
        assert cables[:2] == ["cables", "raw"] and cables[2:4] == cables[4:]
        assert [float(each) for each in cables[4:]] == pytest.approx([80, 200], rel=0.1)
        for name in "flags", "values", "revisions":
            assert ("strain", "compensated") in Results(out).frame(name)["channel", "values_are"].rows()
