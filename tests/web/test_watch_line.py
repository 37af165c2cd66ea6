import numpy as np
from typer.testing import CliRunner

from harness.sites import write_site
from harness.web.fake import served
from harness.web.helpers import small_site
from oddspan.cli.main import app


def test_of_many_channels_watch_names_those_with_an_outlier_and_counts_most_others(tmp_path):
    channels = {f"c{number}": {"k": 3, "threshold": 4} for number in range(8)}
    site = write_site(tmp_path / "site", np.zeros((1, 40)), [(0, 40)], channels=channels)
    with served(site, tmp_path) as cluster:
        cluster.save(outliers=[6])
        line = CliRunner().invoke(app, ["watch", cluster.urls[0], "--count", "1"]).stdout
    assert [name for name in channels if f"{name}:" in line] == ["c0", "c6"]
    assert line.endswith("6 more with none beyond d\n")


def test_watch_warns_once_from_the_round_in_which_a_channel_can_no_longer_alarm(tmp_path):
    with served(small_site(tmp_path), tmp_path) as cluster:
        cluster.save()
        cluster.edit(toml={"threshold = 4.0": ""})
        cluster.save(times=2)
        first, every, whole = (
            CliRunner().invoke(app, ["watch", cluster.urls[0], "--after=-1", *options])
            for options in (["--count=1"], ["--count=3"], ["--count=3", "--json"])
        )
    assert first.stderr == ""
    assert every.stderr.count("cannot alarm") == whole.stderr.count("cannot alarm") == 1
    assert ["strain: 0 beyond d" in line for line in every.stdout.splitlines()] == [True, False, False]
