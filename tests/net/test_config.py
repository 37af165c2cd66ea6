from pathlib import Path

import pytest

from oddspan.errors import UserError
from oddspan.net.config import Address, expand, load_cluster

GOOD = """
site = "bridge"
[[stations]]
name = "a"
address = "one:7400"
http = "0.0.0.0:8400"
[[stations]]
name = "b"
address = "[::1]:7400"
[hosts]
addresses = ["sim{3..1002}:7410"]
cut_across = true
"""


def load(folder, text):
    (folder / "cluster.toml").write_text(text)
    return load_cluster(folder / "cluster.toml")


def test_one_line_describes_a_thousand_hosts(tmp_path):
    cluster = load(tmp_path, GOOD)
    assert len(cluster.host_addresses) == 1000
    assert cluster.addresses["host-0"] == Address("sim3", 7410)
    assert cluster.addresses["host-999"] == Address("sim1002", 7410)
    assert cluster.addresses["b"] == Address("::1", 7400)
    assert cluster.hosts.cut_across


def test_ranges_multiply_and_keep_leading_zeros():
    assert expand("m{09..10}:{1..2}") == ["m09:1", "m09:2", "m10:1", "m10:2"]


def test_paths_start_at_the_files_folder(tmp_path):
    cluster = load(tmp_path, GOOD)
    assert (cluster.site, cluster.keys) == (str(tmp_path / "bridge"), str(tmp_path / "keys"))
    assert cluster.folder("a") == tmp_path / "data" / "a"


def test_http_is_on_loopback_unless_told_otherwise(tmp_path):
    cluster = load(tmp_path, GOOD)
    assert [station.public_url for station in cluster.stations] == [
        "http://one:8400",
        "http://127.0.0.1:8400",
    ]


def test_a_process_listens_everywhere_only_if_its_address_is_a_name_beyond_loopback():
    machines = ["127.0.0.1", "localhost", "::1", "192.0.2.1", "station-a"]
    assert [Address(machine, 1).interface for machine in machines] == [*machines[:-1], None]


def test_the_example_for_deployment_loads():
    cluster = load_cluster(Path(__file__).parents[2] / "deploy" / "cluster.toml")
    assert (cluster.station_names, len(cluster.host_addresses)) == (["a", "b", "c"], 32)


@pytest.mark.parametrize(
    ("old", "new", "cause"),
    [
        ("cut_across", "cut_accross", "cut_accross"),
        ('name = "b"', 'name = "a"', "same name"),
        ('name = "b"', 'name = "../b"', "name"),
        ('name = "b"', 'name = "host-1"', "name"),
        ("one:7400", "one", "MACHINE:PORT"),
        ("one:7400", "one..example:7400", "'one..example:7400' is not an address"),
        ("one:7400", f"{'o' * 64}.example:7400", "1 to 63 characters"),
        ("one:7400", "one:70000", "MACHINE:PORT"),
        ("one:7400", "sim7:7410", "a and host-4 both"),
        ("{3..1002}", "{1..999999999}", "10,000"),
        ("{3..1002}", "{9..3}", "10,000"),
        ('http = "0.0.0.0:8400"', 'certificate = "x.pem"', "private_key"),
        ('site = "bridge"', 'site = "bridge"\nspeed = 0', "speed"),
        ('site = "bridge"', 'site = "bridge"\nwebhook = "nowhere"', "webhook"),
        ('site = "bridge"', "site = ", "line 2"),
    ],
)
def test_a_bad_cluster_file_is_refused_with_the_cause(tmp_path, old, new, cause):
    with pytest.raises(UserError) as refusal:
        load(tmp_path, GOOD.replace(old, new))
    assert cause in str(refusal.value).split("cluster.toml: ", 1)[1]
