"""A program that follows the manual of the released version goes on working.

Each `.names.txt` is what `harness/upgrade/names.py` first listed for that version. Never edit one.
"""

from pathlib import Path

import numpy as np

import oddspan
from harness.upgrade import names
from harness.web.fake import served
from harness.web.helpers import eventually, small_site
from oddspan.net.config import load_cluster
from oddspan.protocol.health import Gauge
from oddspan.site.load import load_site

SITE = """
name = "Every setting"
round_seconds = 20
radio = {loss = 0.1, burst_slots = 20}
alarms = {on_rounds = 2, off_rounds = 4, unreached_rounds = 5}
bridge = {spans = 1, sensors_per_span = 100, seed = 1, rounds = 2}
channels.strain = {unit = "µε", resolution = 0.1, k = 3, threshold = 20.0, top = 2, sample_uc = 50}
channels.vibration = {resolution = 0.01, k = 3, top = 2}
"""
CLUSTER = """
site = "site"
keys = "k"
data = "d"
speed = 2
seed = 3
protocol = "classic"
rounds = 4
webhook = "http://127.0.0.1:9/"
hosts = {addresses = ["sim{0..2}:7410"], cut_across = true}
stations = [
    {name = "a", address = "a:7400", http = "0.0.0.0:8400", url = "https://a", certificate = "c", private_key = "p"},
    {name = "gateway-1", address = "b:7400"},
]
"""  # noqa: E501


def test_every_released_command_option_route_field_metric_and_python_name_is_still_there(tmp_path):
    released = {
        line for path in Path(__file__).parent.glob("*.names.txt") for line in path.read_text().splitlines()
    }
    with served(small_site(tmp_path), tmp_path, webhook="http://127.0.0.1:1/") as cluster:
        cluster.leader = "b"
        cluster.health.append(Gauge(0, np.arange(2), np.arange(1)).report(0, 1, 10, np.ones(2), np.ones(2)))
        cluster.save(outliers=[2], unreached=[(5, 9)], times=3)
        # The alarms' metric is left out until they are worked out.
        served_names = eventually(
            lambda: "metric oddspan_alarms" in (n := {*names.http(cluster.urls[0])}) and n
        )
    assert released - {*names.python(), *names.commands(), *served_names} == set()


def test_a_cluster_file_with_every_released_key_is_read(tmp_path):
    (tmp_path / "cluster.toml").write_text(CLUSTER)
    assert load_cluster(tmp_path / "cluster.toml").names == ["a", "gateway-1", "host-0", "host-1", "host-2"]


def test_the_released_python_examples_run_on_a_site_with_every_released_setting(tmp_path):
    (tmp_path / "site.toml").write_text(SITE, "utf-8")
    assert load_site(tmp_path).alarms.unreached_rounds == 5
    rounds = list(oddspan.run(tmp_path, tmp_path / "results", rounds=2).rounds())
    assert [round.round for round in rounds] == [0, 1]
    assert all(round.status and isinstance(round.channels["strain"].threshold, list) for round in rounds)
    found = oddspan.verdict([1.0, 1.1, 1.2, 9.0], k=2, threshold=4.0, top=1, resolution=0.1)
    assert found.threshold == [(3, 9.0, 7.9)]
