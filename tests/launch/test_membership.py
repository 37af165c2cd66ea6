"""Each change of the stations in docs/runbook.md, on real processes."""

import os
import resource
import shutil
from contextlib import suppress

import httpx

from harness.deployment import HOST, Deployment
from harness.processes import assert_exact, assert_refused, oddspan, until
from harness.sites import random_readings, random_site
from harness.web.receiver import receiving
from oddspan.api.headers import STALE


class Changing(Deployment):
    def __init__(self, tmp_path, processes, stations="abc", **options):
        readings = random_readings(12, 3000, 0)
        readings[:, 3] = 5000
        self.site = random_site(tmp_path / "site", "disc", 12, readings=readings)
        super().__init__(tmp_path, processes, self.site, stations, **options)
        self.saved = []
        self.goes_on(stations)

    def get(self, name, path):
        return self.processes.http.get(f"{self.url(name)}/api/{path}")

    def goes_on(self, names):
        """These serve all that was ever served, and later complete rounds."""
        before = self.saved
        goal = 3 + max(len(before), *(self.status(name).get("last_saved") or 0 for name in names))

        def served(name):
            with suppress(httpx.HTTPError):
                rounds = self.processes.rounds(self.url(name), goal)
                return rounds[-1]["status"] == "complete" and rounds

        for name in names:
            self.saved = until(lambda name=name: served(name))
            assert self.saved[: len(before)] == before
        assert_exact(self.site, self.saved)
        assert "Traceback" not in self.processes.log.read_text()

    def agree(self, names, stations, left_out=None):
        def told(name):
            status = self.status(name)
            return "".join(status.get("stations", ())), status.get("left_out")

        until(lambda: {told(name) for name in names} == {(stations, left_out)})

    def order(self, gone, answer):
        """A station that is short of CPU looks silent for a moment, which gives another answer."""

        def answered():
            done = oddspan("go-on-without", self.url(), gone, "--yes")
            return answer in done.stdout + done.stderr and done

        return until(answered)

    def stale(self, name, path):
        def answered():
            with suppress(httpx.HTTPError):
                return self.get(name, path).raise_for_status()

        answer = until(answered)
        assert answer.headers[STALE] == "true"
        return answer.json()


def test_with_one_station_dead_the_others_restart_and_go_on_and_it_rejoins(tmp_path, processes):
    cluster = Changing(tmp_path, processes, leave_out_s=10)
    cluster.kill("a")
    cluster.agree("bc", "abc", left_out="a")
    assert "a is left out" in cluster.status("b")["warning"]
    for names in "b", "c", "bc":
        cluster.goes_on("bc")
        cluster.kill(*names)
        cluster.start(*names)
    cluster.goes_on("bc")
    cluster.lose("c")
    until(lambda: "a may hold later rounds" in cluster.command("replace-station", "c", "--wait", 4).stderr)
    cluster.start("a")
    until(lambda: "No saved round is lost" in cluster.command("replace-station", "c", "--wait", 4).stdout)
    cluster.start("c")
    cluster.agree("abc", "abc")
    cluster.goes_on("abc")
    cluster.kill("b")
    cluster.goes_on("ac")


def test_two_that_survive_a_power_cut_serve_what_they_have_and_go_on_by_one_command(tmp_path, processes):
    cluster = Changing(tmp_path, processes)
    alarms = until(lambda: cluster.get("a", "alarms").json().get("alarms"))
    cluster.goes_on("abc")
    assert cluster.order("c", "saving rounds already").returncode == 0
    cluster.kill(*"abc")
    cluster.start("a")
    assert_refused(cluster.order("c", "and b is silent"), "two stations must be left")
    cluster.start("b")
    for name in "ab":
        assert cluster.stale(name, "rounds?limit=3") == cluster.saved[:3]
        listed = cluster.stale(name, "alarms")
        assert listed["stale"] and {each["id"] for each in listed["alarms"]} >= {alarms[0]["id"]}
        assert cluster.stale(name, "events")[0]["change"] == "raised"
        assert cluster.get(name, "rounds/99999").status_code == 503
        assert "oddspan_alarms" not in processes.http.get(f"{cluster.url(name)}/metrics").text
        assert (cluster.status(name)["serving"], cluster.status(name)["stale"]) == (False, True)
    action = processes.http.post(
        f"{cluster.url()}/api/alarms/acknowledge", json={"alarms": [alarms[0]["id"]]}
    )
    assert action.status_code == 503

    until(lambda: "if c is gone, see `oddspan go-on-without`" in (cluster.status()["warning"] or ""))
    assert_refused(cluster.order("b", "b is running"), "Stop it first")
    assert_refused(oddspan("go-on-without", cluster.url(), "x", "--yes"), "no station 'x'")
    done = cluster.order("c", "a and b go on from")
    assert "You vouch that the folders of a and b" in done.stdout and done.returncode == 0, done.stderr
    cluster.goes_on("ab")
    cluster.kill(*"ab")
    cluster.start(*"ab")
    cluster.goes_on("ab")
    cluster.start("c")
    cluster.goes_on("abc")


def test_stations_whose_disks_are_all_full_serve_what_they_have(tmp_path, processes):
    cluster = Changing(tmp_path, processes, "ab")
    alarms = until(lambda: cluster.get("a", "alarms").json().get("alarms"))
    cluster.goes_on("ab")
    assert cluster.status()["disk"]["free_bytes"] > 0
    unlimited = resource.getrlimit(resource.RLIMIT_FSIZE)
    for name in "ab":
        resource.prlimit(cluster.running[name].pid, resource.RLIMIT_FSIZE, (0, unlimited[1]))
    for name in "ab":
        until(lambda name=name: "log" in cluster.status(name)["stalls"])
        assert cluster.stale(name, "rounds?limit=3") == cluster.saved[:3]
        assert {each["id"] for each in cluster.stale(name, "alarms")["alarms"]} >= {alarms[0]["id"]}
        assert cluster.stale(name, "events")
    for name in "ab":
        resource.prlimit(cluster.running[name].pid, resource.RLIMIT_FSIZE, unlimited)
    cluster.goes_on("ab")


def test_two_grow_to_three_and_stations_are_moved_exchanged_and_removed_with_no_other_restart(
    tmp_path, processes
):
    cluster = Changing(tmp_path, processes, "ab")
    cluster.edit("abc")
    cluster.do("keys")
    cluster.start("c")
    cluster.agree("abc", "abc")
    cluster.goes_on("abc")

    cluster.stop("b")
    cluster.edit("abc", moved="b")
    cluster.start("b")
    cluster.goes_on("abc")
    until(lambda: cluster.get("c", "site").json()["stations"]["b"] == cluster.url("b"))
    assert cluster.url("b") in cluster.get("c", "site").headers["Content-Security-Policy"]

    cluster.stop("a")
    cluster.edit("bcd")
    cluster.do("keys")
    cluster.start("d")
    cluster.agree("bcd", "dbc")

    cluster.stop("b")
    cluster.edit("cd")
    cluster.agree("cd", "dc")
    cluster.goes_on("cd")  # The host has never restarted, and knew neither of them.
    assert cluster.running[HOST].poll() is None


def test_a_cluster_file_with_a_mistake_changes_nothing(tmp_path, processes):
    cluster = Changing(tmp_path, processes, "ab")
    cluster.file.write_text(cluster.file.read_text().replace('name = "b"', 'name = "a"'))
    until(lambda: processes.log.read_text().count("two stations have the same name") >= 3)
    cluster.edit("ac")
    until(lambda: processes.log.read_text().count("must keep two of the voters a, b") >= 2)
    cluster.edit("ab")
    cluster.goes_on("ab")


def test_a_cluster_file_that_keeps_one_station_changes_nothing_even_after_a_restart(tmp_path, processes):
    cluster = Changing(tmp_path, processes, "ab")
    urls = {name: cluster.url(name) for name in "ab"}
    cluster.url = lambda name="a": urls[name]
    cluster.edit("ade")
    until(lambda: processes.log.read_text().count("goes on with the stations that it knows") >= 3)
    cluster.goes_on("ab")
    cluster.kill("a")
    cluster.start("a")
    cluster.goes_on("ab")


def test_a_url_that_is_added_to_a_running_cluster_makes_every_station_need_a_token(tmp_path, processes):
    cluster = Changing(tmp_path, processes, "ab")
    with processes.http.stream("GET", f"{cluster.url()}/api/stream") as stream:
        assert stream.status_code == 200
        cluster.file.write_text(cluster.file.read_text().replace('"a",', '"a", url = "https://a.example",'))
        for name in "ab":
            until(lambda name=name: cluster.get(name, "rounds").status_code == 401)
        stream.read()
    user = {"name": "nobody", "role": "administrator"}
    assert processes.http.post(f"{cluster.url()}/api/users", json=user).status_code == 401


def test_going_on_without_a_station_that_the_file_no_longer_lists_returns(tmp_path, processes):
    cluster = Changing(tmp_path, processes)
    cluster.kill(*"abc")
    cluster.edit("ab")
    cluster.start(*"ab")
    assert cluster.order("c", "a and b go on from").returncode == 0
    cluster.goes_on("ab")


def test_a_copy_follows_and_serves_and_becomes_a_cluster_when_the_site_is_lost(tmp_path, processes):
    def has_paged():
        reasons = (change["reason"] or "" for body in list(hook.accepted) for change in body["changes"])
        return any(each.startswith("station x cannot save rounds: no pair: a is silent") for each in reasons)

    hook = processes.enter_context(receiving())
    cluster = Changing(tmp_path, processes, "ab", webhook=hook.url)
    cluster.edit("ab", copies="x")
    cluster.do("keys")
    cluster.start("x")
    cluster.goes_on("abx")
    assert cluster.status("x")["stations"] == ["a", "b"]
    cluster.kill("x")
    cluster.goes_on("ab")
    cluster.start("x")
    cluster.goes_on("x")

    cluster.kill(*"ab", HOST)
    until(has_paged)
    assert cluster.get("x", "rounds?limit=3").json() == cluster.saved[:3]
    assert cluster.stale("x", "alarms")["stale"]
    cluster.stop("x")
    assert_refused(cluster.command("promote", "x", "--yes"), "lists x as a copy")
    cluster.edit("xyz")
    cluster.do("keys")
    assert "You vouch" in cluster.do("promote", "x", "--yes")
    cluster.start(*"xyz", HOST)
    cluster.agree("xyz", "xyz")
    cluster.goes_on("xyz")

    cluster.stop("z")
    shutil.rmtree(cluster.folder("z"))
    cluster.edit("xya")
    assert_refused(cluster.command("station", "--name", "a"), "replace-station", os.EX_CONFIG)
    cluster.goes_on("xy")
