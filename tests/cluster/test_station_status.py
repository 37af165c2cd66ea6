from tests.cluster.processes import kill, until
from tests.sites import random_site


def test_the_status_says_when_time_stands_still_for_want_of_a_host(tmp_path, processes):
    site = random_site(tmp_path / "site", sensors=20, rounds=900)
    _, cluster = processes.up(site, tmp_path / "data", "--speed", 60)
    url = cluster["a"]["url"]
    processes.rounds(url, at_least=2)
    kill(cluster["host-0"])
    until(lambda: "time stands still" in (processes.status(url).get("reason") or ""))
    processes.spawn(cluster["host-0"]["argv"])
    until(lambda: processes.status(url).get("reason", "no answer") is None)
