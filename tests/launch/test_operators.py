"""Operators change a site on a real cluster."""

from concurrent.futures import ThreadPoolExecutor

from harness.processes import assert_exact, kill, oddspan, until
from harness.sites import edit_site, random_site
from oddspan.errors import UserError
from oddspan.remote import Remote
from oddspan.results import Results
from oddspan.site.load import load_site


def test_one_of_two_revisions_wins_and_outlives_the_leader_as_works_do(tmp_path, processes):
    site = random_site(tmp_path / "site", "star", 10, rounds=2000)
    _, cluster = processes.up(site, tmp_path / "data", "--speed", 60)
    stations = {name: cluster[name]["url"] for name in "abc"}
    until(lambda: all(processes.status(url).get("saving") for url in stations.values()))
    processes.rounds(stations["a"], at_least=1)

    def revise(k, url):
        folder = edit_site(site.folder, tmp_path / f"k{k}", toml={"k = 3": f"k = {k}"})
        try:
            Remote(url).revise(load_site(folder, need_readings=False).files, 0, f"k is {k}")
        except UserError as error:
            assert "someone else has saved revision 1" in str(error)
            return None
        return folder

    with ThreadPoolExecutor() as pool:
        (winner,) = filter(None, pool.map(revise, (1, 2), (stations["b"], stations["c"])))
    assert oddspan("plan-works", stations["c"], "S3", "--hours", 100).returncode == 0

    leader = until(lambda: processes.status(stations["a"]).get("leader"))
    kill(cluster[leader])
    del stations[leader]
    url = min(stations.values())
    until(lambda: (status := processes.status(url)).get("saving") and leader not in status["pair"])
    until(lambda: processes.rounds(url)[-1]["revision"] == 1)
    assert "does not differ from revision 1" in oddspan("revise", winner, "--to", url).stdout
    assert "works 1, active" in oddspan("works", url).stdout
    edit_site(winner, site.folder)
    assert_exact(load_site(site.folder), processes.rounds(url), revision=1)

    # A store needs no folder of the site to name its sensors.
    assert oddspan("backup", cluster[min(stations)]["data"], tmp_path / "backup").returncode == 0
    first, second = Results(tmp_path / "backup").revisions()
    assert (first.channels[0].k, f"k{second.channels[0].k}") == (3, winner.name)
