"""A station that missed a revision, and is then the only one left."""

from harness.processes import assert_exact, kill, oddspan, until
from harness.sites import random_site
from oddspan.log.decision import LACKS_REVISION
from tests.launch.test_edits import grown, rounds_under


def test_its_rounds_are_saved_with_their_verdicts_once_the_others_are_back(tmp_path, processes):
    site = random_site(tmp_path / "site", "disc", 30, gateways=2, rounds=3000)
    edited = grown(site, tmp_path / "edited")
    _, cluster = processes.up(site, tmp_path / "data", "--hosts", 2, "--speed", 60)
    rounds_under(processes, cluster["c"]["url"], 0)
    kill(cluster["c"])
    assert oddspan("revise", edited.folder, "--to", cluster["a"]["url"], "--yes").returncode == 0
    rounds_under(processes, cluster["a"]["url"], 1)
    for name in "ab":
        kill(cluster[name])
    lone = processes.spawn(cluster["c"]["argv"])

    def pending():
        if processes.status(url := cluster["c"]["url"]).get("pending"):
            rounds = processes.http.get(f"{url}/api/pending").raise_for_status().json()
            return (
                len(heard := [each["round"] for each in rounds if each["reason"] == LACKS_REVISION]) > 12
                and heard
            )

    alone = until(pending)
    lone.kill()
    lone.wait()
    for name in "abc":
        processes.spawn(cluster[name]["argv"])
    rounds = processes.rounds(cluster["c"]["url"], at_least=alone[-1] + 1)
    assert {(rounds[each]["status"], rounds[each]["revision"]) for each in alone[-5:]} == {("complete", 1)}
    assert_exact(edited, rounds, revision=1)
