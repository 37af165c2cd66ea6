"""Every station of a real cluster explains the mesh, through deaths and restarts."""

from contextlib import suppress

import httpx

from harness.charts import DOOR, troubled_site
from harness.processes import kill, until


class Stations:
    def __init__(self, folder, processes, rounds):
        site, _ = troubled_site(folder / "site", rounds)
        with (site.folder / "site.toml").open("a") as settings:
            settings.write('[learning]\nsensors = ["S0"]\n')
        self.processes, self.cluster = processes, processes.up(site, folder / "data", "--speed", 100)[1]
        processes.rounds(self.cluster["a"]["url"], at_least=60)

    @property
    def leader(self):
        return until(lambda: self.processes.status(self.cluster["a"]["url"]).get("leader"))

    def explains(self, name):
        with suppress(httpx.HTTPError):
            urls = (f"{self.cluster[name]['url']}/api/{path}" for path in ("links", "missing?sensor=S63"))
            links, missing = (self.processes.http.get(url).raise_for_status().json() for url in urls)
            ways = [way["parent"] for group in missing["groups"] for way in group["ways_out"]]
            return links["poor"] and ways == [f"S{DOOR}"]

    def restart(self, names):
        for name in names:
            kill(self.cluster[name])
        for name in names:
            self.cluster[name]["pid"] = self.processes.spawn(self.cluster[name]["argv"]).pid


def test_a_restarted_station_borrows_what_no_gateway_will_deposit_again(tmp_path, processes):
    stations = Stations(tmp_path, processes, rounds=60)
    for name in "abc":
        stations.restart(name)
        until(lambda name=name: stations.explains(name))


def test_the_mesh_is_explained_after_all_stations_restart_and_after_the_leaders_death(tmp_path, processes):
    stations = Stations(tmp_path, processes, rounds=3000)
    stations.restart("abc")
    until(lambda: all(map(stations.explains, "abc")))
    kill(stations.cluster[leader := stations.leader])
    until(lambda: all(map(stations.explains, set("abc") - {leader})))
