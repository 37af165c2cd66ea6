"""Real gateways and stations go on through an upgrade, a new gateway and a revoked key."""

import os
from itertools import pairwise
from unittest.mock import patch

import pytest

from harness import wired_example
from harness.processes import assert_refused, oddspan, until
from harness.releases import later_release
from harness.sites import edit_site
from harness.wired_example import (
    LINES,
    assert_names_the_slack_hanger,
    await_round,
    edit,
    start_gateway,
    start_stations,
)
from oddspan.launch.ports import Ports
from oddspan.net.config import load_cluster

cluster = wired_example.cluster


def release(folder, ahead):
    """What starts within is of a later release."""
    return patch.dict(os.environ, PYTHONPATH=str(later_release(folder, ahead)))


@pytest.fixture
def with_spare(cluster, processes):
    ports = processes.enter_context(Ports())
    with cluster.open("a") as file:
        file.write(
            "[[stations]]\nname = 'c'\naddress = '{}'\nhttp = '{}'\n".format(
                *(ports.prefer("127.0.0.1") for _ in "ab")
            )
        )
    return cluster


def test_a_rolling_upgrade_of_the_stations_loses_no_round(processes, with_spare, tmp_path):
    cluster, running = with_spare, []
    first = start_stations(processes, cluster, running)
    running.append(processes.start("station", "--cluster", cluster, "--name", "c"))
    gateway, stations = start_gateway(processes, cluster, LINES), load_cluster(cluster).stations
    began = await_round(processes, first, covered=6)["round"]

    def await_all_saving():
        for station in stations:
            url = station.local_url
            until(
                lambda url=url: (status := processes.status(url)) and status["serving"] and status["saving"]
            )
            processes.rounds(url, at_least=len(processes.rounds(url)) + 1)

    for station, old in zip(stations, running, strict=True):
        await_all_saving()
        old.terminate()
        old.wait()
        with release(tmp_path, ahead=1):
            processes.start("station", "--cluster", cluster, "--name", station.name)
    await_all_saving()
    rounds = processes.rounds(first)[began:]
    assert all((a["clock"], a["tick"] + 1) == (b["clock"], b["tick"]) for a, b in pairwise(rounds))
    for round in rounds:
        assert_names_the_slack_hanger(round)

    for ahead, joins in (3, False), (1, True):
        gateway.kill()
        with release(tmp_path, ahead):
            gateway = start_gateway(processes, cluster, LINES.replace(b"H1,601.2\n", b""))
        if joins:
            await_round(processes, first, covered=5, after=rounds[-1]["round"])
        else:
            until(lambda: "upgrade one release at a time" in (processes.status(first).get("warning") or ""))


def test_a_gateway_is_added_while_the_others_run(processes, cluster):
    url, edited = start_stations(processes, cluster), cluster.with_name("edited")
    start_gateway(processes, cluster, LINES)
    before = await_round(processes, url, covered=6)
    edit_site(
        cluster.with_name("site"),
        edited,
        gateways=lambda rows: [*rows, rows[0] | {"gateway": "Pier"}],
        sensors=lambda rows: [*rows, rows[0] | {"sensor": "H9"}],
        links=lambda rows: [*rows, rows[0] | {"a": "H9", "b": "Pier"}],
    )
    assert oddspan("revise", edited, "--to", url, "--yes").returncode == 0
    edit(cluster, "gateways = 1", "gateways = 2")
    assert oddspan("keys", "--cluster", cluster).returncode == 0
    start_gateway(processes, cluster, b"H9,600\n", row=1)
    assert await_round(processes, url, covered=7)["clock"] == before["clock"]
    assert processes.status(url)["warning"] is None


def test_a_replaced_key_ends_its_connections_and_the_new_one_works_with_no_restart(processes, cluster):
    url = start_stations(processes, cluster)
    start_gateway(processes, cluster, LINES)
    await_round(processes, url, covered=6)
    assert_refused(oddspan("keys", "--cluster", cluster, "--replace", "gateway_7"), "has no key of")
    assert oddspan("keys", "--cluster", cluster, "--replace", "gateway_0").returncode == 0
    until(lambda: "gateway_0 has a key that is revoked" in (processes.status(url).get("warning") or ""))
    until(lambda: "no running gateway" in (processes.status(url).get("reason") or ""))
    start_gateway(processes, cluster, LINES.replace(b"H1,601.2\n", b""))
    await_round(processes, url, covered=5)
