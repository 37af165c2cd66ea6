"""The recorder, the driver and the checker together, on a small cluster of real processes."""

import json
from argparse import Namespace

from harness.promises import drive
from harness.promises.check import judge
from harness.promises.history import History
from harness.promises.truth import Truth
from harness.sites import random_site


def lose_the_leader_and_its_disk(driver):
    driver.crash("kill the leader", [driver.roles()["leader"]], seconds=3, meanwhile=driver.empty)
    driver.settle()


def test_clients_see_one_true_log_while_the_leader_loses_its_disk(tmp_path, monkeypatch, pytestconfig):
    monkeypatch.chdir(pytestconfig.rootpath)
    site, out = random_site(tmp_path / "site", sensors=300, rounds=300).folder, tmp_path / "out"
    options = Namespace(site=site, out=out, hosts=1, speed=30, seed=0, no_spare=False, clients=1, port=None)
    assert drive.play(options, [lose_the_leader_and_its_disk]) == []

    # What the fault cost in time is left to the benchmark.
    fault = json.loads((out / "faults.jsonl").read_text()) | {"free": True}
    history = History.load(out / "record.jsonl.gz")
    breaches = judge(Truth(site), history, [fault], options.speed)[0]
    # Only a slow run reaches the rounds whose bytes count. test_fetching.py plays them on this mesh.
    assert {promise: found for promise, found in breaches.items() if promise != "radio"} == {}
    assert history.events["delivery"]
    assert history.newest_before(fault["end"]) < max(history.rounds)


def test_no_fault_comes_before_an_alarm_is_acknowledged():
    pages = [[], [{"change": "raised"}], [{"change": "raised"}, {"change": "acknowledged"}]]
    drive.first_acknowledgement(Namespace(get=lambda station, path: pages.pop(0)))
    assert not pages
