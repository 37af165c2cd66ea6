"""A station that missed a revision or has an old disk, and is then the only one left."""

import asyncio
import shutil
import time
from contextlib import closing
from pathlib import Path

import pytest
from msgspec import structs

from harness.launches import cluster_file, grown, rounds_under
from harness.processes import assert_exact, kill, oddspan, until
from harness.sites import edit_site, random_site
from oddspan.gateway import Port
from oddspan.log.decision import withholds
from oddspan.log.disks import Replacement
from oddspan.log.reader import StoreReader
from oddspan.log.store import Store, Write
from oddspan.log.tools import backup
from oddspan.net.config import load_cluster
from oddspan.net.transport import Endpoint, Handler
from oddspan.protocol.messages import GatewayToStation, Notice, StationToGateway
from oddspan.protocol.revisions import RevisionPull
from oddspan.results import Results
from oddspan.site.history import History
from oddspan.site.load import load_site


@pytest.mark.parametrize("restarted", [(), ("host-0", "host-1")])
def test_a_lone_stations_rounds_are_saved_with_their_verdicts_once_the_others_are_back(
    tmp_path, processes, restarted
):
    site = random_site(tmp_path / "site", "disc", 30, gateways=2, rounds=3000)
    edited = grown(site, tmp_path / "edited")
    _, cluster = processes.up(site, tmp_path / "data", "--hosts", 2, "--speed", 60)
    rounds_under(processes, cluster["c"]["url"], 0)
    kill(cluster["c"])
    assert oddspan("revise", edited.folder, "--to", cluster["a"]["url"], "--yes").returncode == 0
    rounds_under(processes, cluster["a"]["url"], 1)
    for name in *"ab", *restarted:
        kill(cluster[name])
    for name in restarted:
        processes.spawn(cluster[name]["argv"])
    lone = processes.spawn(cluster["c"]["argv"])

    def pending():
        if processes.status(url := cluster["c"]["url"]).get("pending"):
            rounds = processes.http.get(f"{url}/api/pending").raise_for_status().json()
            heard = [
                each["round"] for each in rounds if (each["status"], each["revision"]) == ("complete", 1)
            ]
            return len(heard) > 12 and heard

    alone = until(pending)
    lone.kill()
    lone.wait()
    for name in "abc":
        processes.spawn(cluster[name]["argv"])
    rounds = processes.rounds(cluster["c"]["url"], at_least=alone[-1] + 1)
    assert {(rounds[each]["status"], rounds[each]["revision"]) for each in alone[-5:]} == {("complete", 1)}
    assert_exact(edited, rounds, revision=1)


def test_a_lone_station_raises_the_alarms_of_a_revision_that_it_has_missed(tmp_path, processes):
    site = random_site(tmp_path / "site", "star", 10)
    rows = (f"{n},100000,100000" + ",1" * (site.sensors - 2) for n in range(3000))
    header = ",".join(["round", *site.names[: site.sensors]])
    (site.folder / "readings.csv").write_text("\n".join([header, *rows]))
    edit_site(site.folder, tmp_path / "edited")
    edit_site(site.folder, site.folder, toml={"k = 3": "k = 1"})
    _, cluster = processes.up(site, tmp_path / "data", "--speed", 60)
    rounds_under(processes, url := cluster["c"]["url"], 0)
    kill(cluster["c"])
    assert oddspan("revise", tmp_path / "edited", "--to", cluster["a"]["url"], "--yes").returncode == 0
    rounds_under(processes, cluster["a"]["url"], 1)
    for name in "ab":
        kill(cluster[name])
    processes.spawn(cluster["c"]["argv"])
    until(lambda: processes.status(url).get("pending"))

    def raised():
        answer = processes.http.get(f"{url}/api/pending/alarms")
        return answer.status_code == 200 and answer.json()

    assert [(each["kind"], each["settings"]["k"]) for each in until(raised)] == [("outlier", 3)] * 2


@pytest.mark.parametrize("on_a_backup", [False, True])
def test_a_lone_station_shows_its_verdicts_under_a_borrowed_revision_also_after_a_restore(
    tmp_path, processes, on_a_backup
):
    site = random_site(tmp_path / "site", "star", 10, rounds=3000)
    edit_site(site.folder, tmp_path / "edited", toml={"k = 3": "k = 2"})
    _, cluster = processes.up(site, tmp_path / "data", "--speed", 60)
    rounds_under(processes, url := cluster["c"]["url"], 0)
    for name in "abc":
        kill(cluster[name])
    for name in "abc":
        with closing(Store(Path(cluster[name]["data"]))) as store:
            head = store.open()
            disks = structs.replace(store.disks(), lineage=(Replacement(7, 0),))
            store.write(Write(*head, disks=disks))
    stations = {name: processes.spawn(cluster[name]["argv"]) for name in "abc"}
    until(lambda: all(processes.status(cluster[name]["url"]).get("serving") for name in "abc"))
    processes.rounds(url, at_least=len(processes.rounds(url)) + 3)
    stations["c"].kill()
    stations["c"].wait()
    assert oddspan("revise", tmp_path / "edited", "--to", cluster["a"]["url"], "--yes").returncode == 0
    rounds_under(processes, cluster["a"]["url"], 1)
    for name in "ab":
        stations[name].kill()
    if on_a_backup:
        backup(Path(disk := cluster["c"]["data"]), tmp_path / "backup")
        shutil.rmtree(disk)
        (tmp_path / "backup").rename(disk)
    processes.spawn(cluster["c"]["argv"])
    until(lambda: processes.status(url).get("pending"))

    def withheld():
        drafts = StoreReader(Path(cluster["c"]["data"])).drafts()
        numbers = {each.name.tick for each in drafts if withholds(each.body)}
        rounds = processes.http.get(f"{url}/api/pending").raise_for_status().json()
        return [(each["status"], each["revision"]) for each in rounds if each["round"] in numbers][5:]

    until(lambda: ("complete", 1) in withheld())
    assert {revision for _, revision in withheld()} == {1}


def alone_on_an_old_disk(tmp_path, processes):
    """Leaves every station dead. Returns the cluster, and how many rounds c had served."""
    site = random_site(tmp_path / "site", "star", 10, rounds=3000)
    _, cluster = processes.up(site, tmp_path / "data", "--speed", 60)
    url, disk = cluster["c"]["url"], cluster["c"]["data"]
    processes.rounds(url, at_least=2)
    kill(cluster["c"])
    shutil.copytree(disk, tmp_path / "old")
    restarted = processes.spawn(cluster["c"]["argv"])
    served = len(processes.rounds(url, at_least=len(processes.rounds(url)) + 3))
    for name in "ab":
        kill(cluster[name])
    restarted.kill()
    restarted.wait()
    shutil.rmtree(disk)
    (tmp_path / "old").rename(disk)
    return cluster, served


def test_on_an_old_disk_it_calls_no_saved_round_pending(tmp_path, processes):
    cluster, served = alone_on_an_old_disk(tmp_path, processes)
    processes.spawn(cluster["c"]["argv"])
    url = cluster["c"]["url"]
    until(lambda: processes.status(url).get("pending"))
    answer = processes.http.get(f"{url}/api/pending")
    assert answer.status_code == 503 or all(each["round"] >= served for each in answer.json())

    def verdicts():
        rounds = processes.http.get(f"{url}/api/pending").raise_for_status().json()
        assert all(each["round"] >= served for each in rounds)
        return [each for each in rounds if each["status"] == "complete"]

    until(verdicts)


def test_rounds_that_an_old_disk_and_a_restarted_host_judge_again_change_no_saved_round(tmp_path, processes):
    """Without a checkpoint it goes back furthest."""
    cluster, served = alone_on_an_old_disk(tmp_path, processes)
    kill(cluster["host-0"])
    (tmp_path / "data" / "host-0" / "checkpoint").unlink(missing_ok=True)
    for name in "host-0", "c":
        processes.spawn(cluster[name]["argv"])
    url = cluster["c"]["url"]
    until(lambda: processes.status(url).get("pending"))
    rounds = until(lambda: processes.http.get(f"{url}/api/pending").raise_for_status().json())
    assert rounds[0]["round"] < served
    saved = [each.digest for each in Results(cluster["a"]["data"]).rounds()]
    for name in "ab":
        processes.spawn(cluster[name]["argv"])
    after = processes.rounds(url, at_least=len(saved) + 2)
    assert [each["digest"] for each in after[: len(saved)]] == saved

    def kept():
        both = [*processes.rounds(url), *processes.answer(f"{url}/api/late").json()]
        return [(each["tick"], each["channels"], each["unreached"]) for each in both]

    judged = [(each["tick"], each["channels"], each["unreached"]) for each in rounds if each["covered"]]
    until(lambda: all(each in kept() for each in judged))


def test_a_wired_gateway_lends_a_revision_that_it_has_from_another_station(tmp_path, processes):
    site = random_site(tmp_path / "site", sensors=8, rounds=1, round_seconds=1)
    file = cluster_file(tmp_path, processes, site, "gateways = 1")
    cluster, first = load_cluster(file), History.begin(load_site(site.folder, live=True))
    edited = edit_site(site.folder, tmp_path / "edited", toml={"k = 3": "k = 2"})
    history = first.then(first.draft(first.local.files.replacing({"site.toml": edited / "site.toml"})))
    assert oddspan("keys", "--cluster", file).returncode == 0

    async def main():
        reports, name, loan = asyncio.Queue(), cluster.peer_names[0], RevisionPull(first)
        handlers = {"gateway": Handler(GatewayToStation, lambda _, report: reports.put_nowait(report))}
        a, b = (Endpoint(cluster, each, site.round_slots, handlers) for each in "ab")
        await a.listen(), await b.listen()
        async with Port(file), asyncio.timeout(60):
            while not (a.is_up(name) and b.is_up(name)):
                await reports.get()
            a.send(name, StationToGateway(3, clock=0, revisions=[Notice(history.revisions[1], 0)]))
            while not loan.is_open:
                loan.hear(0, await reports.get(), time.monotonic())
                loan.fill(0, reply := StationToGateway(1))
                if reply.wants:
                    b.send(name, reply)
        await a.close(), await b.close()
        return loan.history.digests

    assert asyncio.run(main()) == history.digests
