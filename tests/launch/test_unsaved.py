"""Real stations that cannot save still tell the webhook, and lose it no saved alarm."""

import resource
import shutil
import time

import numpy as np
import pytest

from harness.processes import assert_exact, kill, oddspan, until
from harness.sites import edit_site, random_site
from harness.web.pagers import Manager
from harness.web.receiver import changes, handled, receiving


def opening_crack(tmp_path):
    readings = np.tile(1000.0 + np.arange(12), (2000, 1))
    readings[:, 1] = 0
    # It opens again and again, so that one opening falls into the outage however slow the machine is.
    readings[np.arange(2000) % 30 >= 20, 2] = 2000
    return random_site(tmp_path / "site", sensors=12, readings=readings, loss=0)


@pytest.mark.parametrize("options", [(), ("--no-spare",)], ids=["three stations", "two"])
def test_a_crack_is_told_while_one_station_is_dead_and_another_has_restarted(tmp_path, processes, options):
    site = opening_crack(tmp_path)

    def told(change):
        return [each[1] for each in changes(handled(hook.accepted)) if each[0] == change]

    with receiving() as hook:
        _, cluster = processes.up(site, tmp_path / "data", "--speed", 60, "--webhook", hook.url, *options)
        until(lambda: told("raised"))
        kill(cluster["a"])
        kill(cluster["b"])
        processes.spawn(cluster["b"]["argv"])
        unsaved = until(lambda: [each[1] for each in changes(hook.accepted) if each[0] == "unsaved_raised"])
        assert "not_saving" in (each[0] for each in changes(hook.accepted))

        processes.spawn(cluster["a"]["argv"])
        until(lambda: unsaved[0] in told("raised"))
        until(lambda: "saving_again" in (each[0] for each in changes(hook.accepted)))
        raised = told("raised")
        events = processes.answer(f"{cluster['b']['url']}/api/events?limit=1000").json()
    assert raised == [event["alarm"] for event in events if event["change"] == "raised"][: len(raised)]


def test_the_death_of_the_only_host_is_told_once_and_so_is_its_return(tmp_path, processes):
    site = random_site(tmp_path / "site", "star", 10, rounds=2000)

    def told(change):
        return [c for each in list(hook.accepted) for c in each["changes"] if c["change"] == change]

    with receiving() as hook:
        _, cluster = processes.up(site, tmp_path / "data", "--speed", 60, "--webhook", hook.url, "--hosts", 1)
        processes.rounds(cluster["a"]["url"], at_least=3)
        kill(cluster["host-0"])
        until(lambda: told("not_saving"))
        processes.spawn(cluster["host-0"]["argv"])
        (again,) = until(lambda: told("saving_again"))
    (notice,) = told("not_saving")
    assert "has no rounds to save: no running host" in notice["reason"]
    assert again["alarm"] == notice["alarm"]


def test_a_crack_is_told_while_all_disks_are_full(tmp_path, processes):
    site = opening_crack(tmp_path)

    def told(change):
        return [each for each in changes(list(hook.accepted)) if each[0] == change]

    def limit_files(most_bytes):
        for name in "abc":
            resource.prlimit(
                cluster[name]["pid"], resource.RLIMIT_FSIZE, (most_bytes, resource.RLIM_INFINITY)
            )

    with receiving() as hook:
        _, cluster = processes.up(site, tmp_path / "data", "--speed", 60, "--webhook", hook.url)
        until(lambda: told("raised"))
        limit_files(0)
        until(lambda: len(told("not_saving")) == 3)
        # Any round that was pending when the disks filled is long past by now.
        stopped = max(round for _, _, round, _ in told("not_saving"))
        (_, alarm, _, _), *_ = until(
            lambda: [each for each in told("unsaved_raised") if each[2] > stopped + 10]
        )
        limit_files(resource.RLIM_INFINITY)
        until(lambda: alarm in (each[1] for each in told("raised")))
        assert_exact(site, processes.rounds(cluster["a"]["url"]))
    assert alarm.startswith("outlier-2-")


def test_rounds_that_waited_for_a_start_are_numbered_above_all_deliveries_before_it(tmp_path, processes):
    """Stations that have all been down cannot tell whether their log has gone back to a backup."""
    site = opening_crack(tmp_path)

    def told(change):
        return [each for each in list(hook.accepted) for c in each["changes"] if c["change"] == change]

    with receiving() as hook:
        _, cluster = processes.up(site, tmp_path / "data", "--speed", 60, "--webhook", hook.url, "--no-spare")
        until(lambda: told("raised"))
        kill(cluster["b"])
        waited = until(lambda: told("unsaved_raised"))[0]["changes"][-1]["round"]
        kill(cluster["a"])
        started_us = time.time_ns() // 1000
        for name in "ab":
            processes.spawn(cluster[name]["argv"])
        (saved, *_) = until(
            lambda: [each for each in told("raised") if each["changes"][0]["round"] >= waited]
        )
    assert saved["sequence"] > started_us


@pytest.mark.parametrize("fault", ["one is dead and another has restarted", "all disks are full"])
def test_an_alertmanager_alone_is_told_of_a_crack_while_nothing_can_be_saved(tmp_path, processes, fault):
    def limit_files(most_bytes):
        for name in "abc":
            resource.prlimit(
                cluster[name]["pid"], resource.RLIMIT_FSIZE, (most_bytes, resource.RLIM_INFINITY)
            )

    def unsaved():
        return [each["labels"]["alarm"] for each in manager.firing() if "unsaved" in each["annotations"]]

    site, manager = opening_crack(tmp_path), Manager(processes, tmp_path).start()
    _, cluster = processes.up(site, tmp_path / "data", "--speed", 60, "--alertmanager", manager.url)
    until(manager.firing)
    if are_full := fault == "all disks are full":
        limit_files(0)
    else:
        kill(cluster["a"])
        kill(cluster["b"])
        processes.spawn(cluster["b"]["argv"])
    assert until(unsaved)[0].startswith("outlier-2-") and manager.firing("OddspanNotSaving")
    limit_files(resource.RLIM_INFINITY) if are_full else processes.spawn(cluster["a"]["argv"])
    until(lambda: not (unsaved() or manager.firing("OddspanNotSaving")))
    assert any(each["labels"]["alarm"].startswith("outlier-2-") for each in manager.firing())


@pytest.mark.parametrize("revised", [False, True], ids=["as it began", "revised"])
def test_a_station_on_an_empty_folder_pages_a_crack_while_the_others_are_down(tmp_path, processes, revised):
    def unsaved():
        return [each["labels"] for each in manager.firing() if "unsaved" in each["annotations"]]

    site, manager = opening_crack(tmp_path), Manager(processes, tmp_path).start()
    _, cluster = processes.up(site, tmp_path / "data", "--speed", 60, "--alertmanager", manager.url)
    saved = processes.rounds(url := cluster["c"]["url"], at_least=5)
    if revised:
        edit_site(site.folder, site.folder, toml={"[channels": "[alarms]\noff_rounds = 9\n[channels"})
        assert oddspan("revise", site.folder, "--to", url, "--yes").returncode == 0
        until(lambda: processes.rounds(url)[-1]["revision"] == 1)
    for name in "abc":
        kill(cluster[name])
    shutil.rmtree(cluster["c"]["data"])
    processes.spawn(cluster["c"]["argv"])
    paged = until(lambda: [each["alarm"] for each in unsaved() if each["sensor"] == site.names[2]])
    for name in "ab":
        processes.spawn(cluster[name]["argv"])
    until(lambda: not (unsaved() or manager.firing("OddspanNotSaving")))
    assert processes.answer(f"{cluster['a']['url']}/api/events", params={"alarm": paged[0]}).json()
    rounds = processes.rounds(url)
    assert rounds[: len(saved)] == saved
    assert_exact(site, rounds)
