"""Operators act on a real cluster, in real time and behind a symbolic link, while it makes no rounds."""

import time
from datetime import datetime

from harness.processes import kill, until
from harness.sites import random_site


def test_works_that_are_planned_in_a_standstill_are_dated_by_the_clock(tmp_path, processes):
    (tmp_path / "disk").mkdir()
    (tmp_path / "link").symlink_to("disk")
    site = random_site(tmp_path / "site", "star", 10, rounds=2000)
    _, cluster = processes.up(site, tmp_path / "link/data", "--hosts", 1)
    url = cluster["a"]["url"]
    processes.rounds(url, at_least=1)
    kill(cluster["host-0"])
    request, asked_s = {"url": f"{url}/api/works", "json": {"sensors": ["S1"], "seconds": 60}}, time.time()
    works = until(lambda: (answer := processes.http.post(**request)).is_success and answer.json())
    assert int(asked_s) <= datetime.fromisoformat(works["planned"]["time"]).timestamp() <= time.time()
    assert works["planned"]["time"] > processes.rounds(url)[-1]["time"]
