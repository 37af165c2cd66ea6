"""What Mesh health says of batteries, across a host's restart."""

import pytest

from harness.processes import gone, until
from oddspan.settings.schema import Bridge
from oddspan.site.bridge.write import write_generated
from oddspan.site.load import load_site


def test_a_restart_leaves_the_projected_life_as_it_was(tmp_path, processes):
    write_generated(tmp_path / "site", Bridge(sensors_per_span=200, seed=1))
    site, data = load_site(tmp_path / "site"), tmp_path / "data"

    def healths(url, until_round):
        """Each report that has figures, up to that round's."""
        seen = {}

        def reached():
            if (health := processes.answer(f"{url}/api/health").json())["worst"]:
                seen[health["round"]] = health
            return max(seen, default=0) >= until_round

        until(reached)
        return list(seen.values())

    launcher, cluster = processes.up(site, data, "--speed", 150)
    before = healths(cluster["a"]["url"], 60)[-1]
    launcher.terminate()
    until(lambda: all(gone(each["pid"]) for each in cluster.values()))
    _, cluster = processes.up(site, data, "--speed", 150)
    for health in healths(cluster["a"]["url"], before["round"] + 40):
        assert health["worst"]["life_years"] == pytest.approx(before["worst"]["life_years"], rel=0.3)
        assert health["worst"]["years_left"] < health["worst"]["life_years"]
        assert health["metered_rounds"] >= before["metered_rounds"]
