from functools import partial

import numpy as np

from harness.processes import kill, until
from harness.sites import random_site
from oddspan.site.nearest import nearest
from oddspan.station.watcher import PATIENCE_ROUNDS

PINNED = 100


def test_a_pinned_sensor_and_its_neighbours_are_fetched_under_one_leader_and_the_next(tmp_path, processes):
    # In such a crowd no reading comes by name.
    readings = np.random.default_rng(0).integers(1000, 1030, (2000, 200))
    channels = {"strain": {"k": 3, "threshold": 40}}
    site = random_site(tmp_path / "site", sensors=200, readings=readings, channels=channels)
    _, cluster = processes.up(site, tmp_path / "data", "--speed", 60)
    leader = cluster[until(lambda: processes.status(cluster["a"]["url"])["leader"])]
    url = next(each["url"] for each in cluster.values() if each["url"] and each is not leader)

    def values(sensor, after):
        answer = processes.http.get(f"{url}/api/sensor/values", params={"name": f"S{sensor}", "after": after})
        return answer.json() if answer.is_success else []

    def fetched_from_now_on():
        after = len(processes.rounds(url, at_least=5))

        def unnamed(sensor):
            """Not of a round that names everyone, as one without a plan does."""
            own, named = values(sensor, after), {each["round"] for each in values(0, after)}
            return [each for each in own if each["round"] not in named][2:]

        for sensor in PINNED, *nearest(site, PINNED):
            found = until(partial(unnamed, sensor))
            assert [each["value"] for each in found] == [readings[each["round"], sensor] for each in found]

    pin = {"url": f"{url}/api/sensor/pin", "json": {"name": f"S{PINNED}"}}
    until(lambda: processes.http.post(**pin).is_success)
    fetched_from_now_on()
    kill(leader)
    fetched_from_now_on()


def test_a_pinned_sensor_loses_no_value_while_one_station_is_late_after_all_were_killed(tmp_path, processes):
    # The crowd moves, so the plan is made anew again and again.
    readings = np.random.default_rng(0).integers(1000, 1030, (2000, 200)) + 15 * np.arange(2000)[:, None]
    channels = {"strain": {"k": 3, "threshold": 40}}
    site = random_site(tmp_path / "site", sensors=200, readings=readings, channels=channels)
    _, cluster = processes.up(site, tmp_path / "data", "--speed", 60)
    url = cluster["a"]["url"]

    def valued():
        answer = processes.http.get(f"{url}/api/sensor/values", params={"name": f"S{PINNED}"})
        return {each["round"] for each in answer.json()} if answer.is_success else set()

    until(lambda: processes.http.post(f"{url}/api/sensor/pin", json={"name": f"S{PINNED}"}).is_success)
    first = len(processes.rounds(url, at_least=5)) + 5
    processes.rounds(url, at_least=first)
    for name in "abc":
        kill(cluster[name])
    for name in "ab":
        processes.spawn(cluster[name]["argv"])
    late = 2 * PATIENCE_ROUNDS
    until(lambda: any(processes.status(cluster[name]["url"]).get("pending", 0) > late for name in "ab"))
    processes.spawn(cluster["c"]["argv"])
    rounds = processes.rounds(url, at_least=first + late)[first:]
    covered = {each["round"] for each in rounds if f"S{PINNED}" not in each["unreached"]}
    assert covered
    assert covered - until(valued) == set()


def test_a_station_on_an_old_disk_keeps_watching_a_sensor_whose_pin_it_lacks(tmp_path, processes):
    readings = np.random.default_rng(0).integers(1000, 1030, (2000, 200)) + 15 * np.arange(2000)[:, None]
    channels = {"strain": {"k": 3, "threshold": 40}}
    site = random_site(tmp_path / "site", sensors=200, readings=readings, channels=channels)
    _, cluster = processes.up(site, tmp_path / "data", "--speed", 60)
    url = cluster["a"]["url"]
    processes.rounds(cluster["c"]["url"], at_least=5)
    kill(cluster["c"])
    until(lambda: processes.http.post(f"{url}/api/sensor/pin", json={"name": f"S{PINNED}"}).is_success)
    first = len(processes.rounds(url)) + 5
    processes.rounds(url, at_least=first)
    for name in "ab":
        kill(cluster[name])
    processes.spawn(cluster["c"]["argv"])
    late = 2 * PATIENCE_ROUNDS
    until(lambda: processes.status(cluster["c"]["url"]).get("pending", 0) > late)
    for name in "ab":
        processes.spawn(cluster[name]["argv"])
    rounds = processes.rounds(url, at_least=first + late)[first:]
    covered = {each["round"] for each in rounds if f"S{PINNED}" not in each["unreached"]}
    request = {"url": f"{url}/api/sensor/values", "params": {"name": f"S{PINNED}"}}
    values = until(lambda: (answer := processes.http.get(**request)).is_success and answer.json())
    assert covered
    assert covered - {each["round"] for each in values} == set()
