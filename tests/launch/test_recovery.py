"""Each recovery of docs/runbook.md, on a revised site whose host is left running."""

import os
import resource
import shutil
import subprocess
from contextlib import suppress

import httpx
import pytest

from harness.deployment import HOST, Deployment
from harness.log.stores import execute
from harness.processes import ODDSPAN, assert_exact, assert_refused, oddspan, until
from harness.sites import edit_site, random_site
from oddspan.log.database import FILE
from oddspan.log.salvage import LOST
from oddspan.site.load import load_site


class Revised(Deployment):
    """`backup` is from before the revision, and `before` holds rounds from after it."""

    def __init__(self, tmp_path, processes, stations="abc"):
        site = random_site(tmp_path / "site", "disc", 12, rounds=1000)
        super().__init__(tmp_path, processes, site, stations)
        self.site, self.backup = site.folder, tmp_path / "backup"
        processes.rounds(self.url(), at_least=3)
        assert oddspan("backup", self.folder("a"), self.backup).returncode == 0
        self.revise("threshold = 40", "threshold = 25")
        self.before = self.settled(0, 1)

    def revise(self, old, new):
        edit_site(self.site, self.site, toml={old: new})
        done = oddspan("revise", self.site, "--to", self.url(), "--yes")
        assert done.returncode == 0, done.stderr

    def settled(self, after, revision):
        """The rounds that all stations serve alike, once one beyond `after` is complete under `revision`."""

        def served():
            with suppress(httpx.HTTPError):
                logs = [self.processes.rounds(self.url(name), after + 1) for name in self.stations]
                shortest = min(logs, key=len)
                assert all(log[: len(shortest)] == shortest for log in logs)
                return (shortest[-1]["status"], shortest[-1]["revision"]) == (
                    "complete",
                    revision,
                ) and shortest

        return until(served)

    def restore(self, name):
        shutil.rmtree(self.folder(name), ignore_errors=True)
        shutil.copytree(self.backup, self.folder(name))

    def replace(self, name, *options):
        return self.command("replace-station", name, "--wait", 60, *options)

    def recovered(self, kept=None):
        """Saving goes on, with exact rounds, after the `kept` ones. By default that is all of `before`."""
        kept = self.before if kept is None else kept
        ahead = max(self.status(name).get("last_saved") or 0 for name in self.stations)
        rounds = self.settled(max(ahead, len(self.before)) + 3, 1)
        assert rounds[: len(kept)] == kept
        assert_exact(load_site(self.site), rounds, revision=1)
        assert self.running[HOST].poll() is None and "Traceback" not in self.processes.log.read_text()
        return rounds


@pytest.fixture
def cluster(tmp_path, processes):
    return Revised(tmp_path, processes)


def test_one_station_after_another_comes_back_empty_restored_corrupt_and_replaced(cluster):
    cluster.lose("a")
    cluster.start("a")
    cluster.recovered()

    cluster.stop("b")
    cluster.restore("b")
    cluster.start("b")
    cluster.recovered()

    cluster.stop("c")
    (cluster.folder("c") / FILE).write_bytes(b"noise" * 10_000)
    cluster.start("c")
    cluster.recovered()

    cluster.lose("a")
    assert "No saved round is lost" in cluster.replace("a").stdout
    cluster.start("a")
    cluster.recovered()


def test_two_stations_wait_for_their_folders_to_be_put_back(cluster, tmp_path):
    cluster.stop("b", "c")
    for name in "bc":
        cluster.folder(name).rename(tmp_path / name)
    cluster.start("b", "c")
    cluster.says("b", "have lost data")
    cluster.stop("b", "c")
    for name in "bc":
        shutil.rmtree(cluster.folder(name))
        (tmp_path / name).rename(cluster.folder(name))
    cluster.start("b", "c")
    cluster.recovered()


def test_one_station_of_three_is_left_and_the_old_disks_are_refused(cluster, tmp_path):
    cluster.stop("b", "c")
    for name in "bc":
        cluster.folder(name).rename(tmp_path / name)
    cluster.start("b")
    assert_refused(cluster.replace("c"), "b has lost data too")
    assert cluster.replace("c", "--accept-loss").returncode == 0
    cluster.start("c")
    cluster.recovered()

    cluster.stop("c")
    assert_refused(
        cluster.command("station", "--name", "c", "--data", tmp_path / "c"), "replace-station", os.EX_CONFIG
    )
    cluster.start("c")
    cluster.recovered()


def test_only_a_backup_from_before_the_revision_is_left(cluster):
    cluster.lose(*"abc")
    cluster.restore("a")
    cluster.start(*"abc")
    for name in "ab":
        cluster.says(name, "have lost data")
        cluster.stop(name)
        assert cluster.replace(name, "--accept-loss").returncode == 0
        cluster.start(name)
    cluster.settled(len(cluster.before), 0)
    cluster.revise("threshold = 25", "threshold = 30")
    cluster.recovered(cluster.before[:3])


def test_the_only_survivor_has_a_damaged_round(tmp_path, processes):
    cluster = Revised(tmp_path, processes, "ab")
    number = len(cluster.before) - 2
    assert oddspan("backup", cluster.folder("a"), tmp_path / "late").returncode == 0
    cluster.lose("b")
    execute(cluster.folder("a"), "UPDATE rounds SET body = x'00' WHERE number = ?", number)
    assert_refused(cluster.replace("b"), f"no station has a sound copy of round {number}")
    assert f"every copy of round {number} is damaged" in cluster.replace("b", "--accept-loss").stdout
    cluster.start("b")
    until(lambda: "starting afresh" in processes.log.read_text())
    rounds = cluster.recovered(cluster.before[:number])
    assert (rounds[number]["status"], rounds[number]["reason"]) == ("refused", LOST)
    assert rounds[number + 1] == cluster.before[number + 1]
    assert [oddspan("verify", cluster.folder(name)).returncode for name in "ab"] == [0, 0]

    cluster.lose("b")
    (tmp_path / "late").rename(cluster.folder("b"))
    cluster.start("b")
    until(lambda: processes.log.read_text().count("starting afresh") == 2)
    cluster.recovered()
    assert [oddspan("verify", cluster.folder(name)).returncode for name in "ab"] == [0, 0]


def test_a_running_station_serves_nothing_that_it_remembers_from_a_log_that_was_given_up(cluster, tmp_path):
    cluster.lose("b", "c")
    shutil.copytree(cluster.backup, tmp_path / "copy")
    cluster.folder("a").rename(tmp_path / "old")
    (tmp_path / "copy").rename(cluster.folder("a"))
    cluster.start("c")
    cluster.says("c", "b is silent")
    until(lambda: cluster.status("c").get("log"))
    assert cluster.replace("b", "--accept-loss").returncode == 0
    cluster.start("b")
    cluster.says("c", "have lost data")
    cluster.stop("c")
    assert cluster.replace("c", "--accept-loss").returncode == 0
    cluster.start("c")
    assert {each["revision"] for each in cluster.settled(len(cluster.before), 0)} == {0}
    assert len(cluster.processes.answer(f"{cluster.url()}/api/revisions").json()) == 1


def test_a_station_that_starts_on_a_full_disk_hands_over_the_rounds_that_it_alone_holds(tmp_path, processes):
    cluster = Revised(tmp_path, processes, "ab")
    cluster.stop("a")
    cluster.lose("b")
    unlimited = resource.getrlimit(resource.RLIMIT_FSIZE)
    full = subprocess.Popen(
        [*ODDSPAN, "station", "--name", "a", "--cluster", cluster.file],
        stderr=subprocess.DEVNULL,
        preexec_fn=lambda: resource.setrlimit(resource.RLIMIT_FSIZE, (0, unlimited[1])),
    )
    processes.callback(full.wait), processes.callback(full.kill)
    until(lambda: cluster.status("a").get("pending"))
    assert oddspan("verify", cluster.folder("a")).returncode == 0
    assert oddspan("backup", cluster.folder("a"), tmp_path / "copy").returncode == 0
    assert oddspan("export", cluster.folder("a"), "--out", tmp_path / "rounds.csv").returncode == 0
    cluster.start("b")
    assert processes.rounds(cluster.url("b"))[: len(cluster.before)] == cluster.before
    resource.prlimit(full.pid, resource.RLIMIT_FSIZE, unlimited)
    cluster.recovered()


@pytest.mark.parametrize("stranger", ["backup", "new log"])
def test_a_station_on_another_log_is_named_and_mixes_nothing_in(cluster, tmp_path, processes, stranger):
    cluster.stop("c")
    shutil.rmtree(cluster.folder("c"))
    if stranger == "backup":
        (tmp_path / "other").mkdir()
        other = Deployment(
            tmp_path / "other", processes, random_site(tmp_path / "far", rounds=900), speed=600
        )
        processes.rounds(other.url(), at_least=len(cluster.before) + 30)
        assert oddspan("backup", other.folder("a"), cluster.folder("c")).returncode == 0
        other.stop(*"abc", HOST)
    else:
        cluster.do("init", "--name", "c")
    cluster.start("c")
    cluster.says("c", f"initialised apart from this one: the log {cluster.status('a')['log']}")
    first = len(processes.rounds(cluster.url()))
    meanwhile = processes.rounds(cluster.url(), at_least=first + 10)[first:]
    assert {each["revision"] for each in meanwhile} == {1}
    assert processes.http.get(f"{cluster.url('c')}/api/rounds").status_code == 503

    cluster.lose("b")
    cluster.start("b")
    cluster.says("b", "a holds the log"), cluster.says("b", "c holds the log")
    assert cluster.status("b")["log"] is None
    shutil.rmtree(cluster.folder("c"))
    cluster.says("b", "have lost data")
    cluster.stop("c")
    assert cluster.replace("c", "--accept-loss").returncode == 0
    cluster.start("c")
    cluster.recovered()


def test_no_token_of_a_backup_works_when_the_log_goes_on_from_it(tmp_path, processes):
    def status_of(token):
        headers = {"Authorization": f"Bearer {token}"}
        return processes.http.post(f"{url}/api/sensor/pin", json={"name": "S1"}, headers=headers).status_code

    cluster = Revised(tmp_path, processes, "ab")
    url, own = cluster.url(), ("--token", (tmp_path / "keys/token").read_text().strip())
    revoked = oddspan("add-user", url, "Leaver", "--role", "operator").stdout.strip()
    shutil.rmtree(cluster.backup)
    assert oddspan("backup", cluster.folder("a"), cluster.backup).returncode == 0
    assert oddspan("revoke-user", url, "Leaver", *own).returncode == 0
    cluster.lose(*"ab")
    cluster.restore("a")
    cluster.start("a")
    until(cluster.status)
    assert cluster.replace("b", "--accept-loss").returncode == 0
    cluster.start("b")
    until(lambda: cluster.status().get("saving") and cluster.status().get("serving"))
    assert status_of(revoked) == 401 and "its token ended" in oddspan("users", url, *own).stdout
    assert status_of(oddspan("add-user", url, "Leaver", "--role", "operator", *own).stdout.strip()) == 200
