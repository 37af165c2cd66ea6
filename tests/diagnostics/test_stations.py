"""Every station of a real cluster explains the mesh, through deaths and restarts."""

from contextlib import suppress

import httpx

from harness.charts import DOOR, troubled_site
from harness.processes import kill, until


def test_every_station_explains_the_mesh_after_a_restart_and_a_leaders_death(tmp_path, processes):
    site, _ = troubled_site(tmp_path / "site", rounds=3000)
    with (site.folder / "site.toml").open("a") as settings:
        settings.write('[learning]\nsensors = ["S0"]\n')
    _, cluster = processes.up(site, tmp_path / "data", "--speed", 100)

    def explains(name):
        with suppress(httpx.HTTPError):
            ask = (
                processes.http.get(f"{cluster[name]['url']}/api/{path}")
                for path in ("links", "missing?sensor=S63")
            )
            links, missing = (each.raise_for_status().json() for each in ask)
            ways = [way["parent"] for group in missing["groups"] for way in group["ways_out"]]
            return links["poor"] and missing["round"] > 45 and ways == [f"S{DOOR}"]

    def restart(*names):
        for name in names:
            kill(cluster[name])
        for name in names:
            cluster[name]["pid"] = processes.spawn(cluster[name]["argv"]).pid

    until(lambda: all(map(explains, "abc")))
    leader = until(lambda: processes.status(cluster["a"]["url"])["leader"])
    follower, other = sorted(set("abc") - {leader})
    # The next whole deposit comes with the next schedule, in about round 360.
    restart(follower)
    until(lambda: explains(follower))
    assert len(processes.rounds(cluster[follower]["url"])) < 300
    kill(cluster[leader])
    until(lambda: explains(follower) and explains(other))
    cluster[leader]["pid"] = processes.spawn(cluster[leader]["argv"]).pid
    restart(*"abc")
    until(lambda: all(map(explains, "abc")))
