"""`run --no-radio` gives what a mesh gives that hears every sensor."""

import json

import numpy as np

from harness.processes import assert_refused, oddspan
from harness.sites import edit_site, write_site
from oddspan import Results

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
