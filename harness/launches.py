"""Editing the site of a real cluster, and waiting for the rounds under the edit."""

import shutil

from harness.processes import until
from harness.sites import edit_site, with_cells
from oddspan.launch.ports import Ports
from oddspan.site.load import load_site


def rounds_under(processes, url, revision, complete=2):
    """All rounds, once the last few are complete under this revision."""

    def settled():
        rounds = processes.rounds(url)
        last = [(each["status"], each["revision"]) for each in rounds[-complete:]]
        return rounds if last == [("complete", revision)] * complete else None

    return until(settled)


GROWN = {
    "toml": {"threshold = 40": "threshold = 25"},
    "sensors": lambda rows: [
        {"sensor": "N", "channel": "strain", "x": 0, "y": 0, "z": 0},
        *with_cells("zero", S3=900, S20=-7.5)(rows[:0:-1]),
    ],
    "gateways": lambda rows: [*rows, {"gateway": "H", "x": 0, "y": 0, "z": 0}],
    "links": lambda rows: (
        [row for row in rows if "S0" not in (row["a"], row["b"])]
        + [{"a": a, "b": b, "loss": 0} for a, b in (("N", "S1"), ("N", "S29"), ("H", "S28"))]
    ),
}
"""A new threshold, zeros, sensor and gateway, a retired sensor, and the roster the other way round."""


def grown(site, folder):
    """The site with those edits, in a folder of its own. Both get readings of N."""
    header, *rows = (site.folder / "readings.csv").read_text().splitlines()
    (site.folder / "readings.csv").write_text(f"{header},N\n" + "".join(f"{row},7000\n" for row in rows))
    shutil.copy(site.folder / "readings.csv", edit_site(site.folder, folder, **GROWN))
    return load_site(folder)


def cluster_file(tmp_path, processes, site, peers):
    ports = processes.enter_context(Ports())
    stations = (
        f'{{name = "{name}", address = "{ports.prefer("127.0.0.1")}", http = "{ports.prefer("127.0.0.1")}"}}'
        for name in "abc"
    )
    text = f'site = "{site.folder}"\nstations = [{", ".join(stations)}]\n' + peers.format(
        ports.prefer("127.0.0.1")
    )
    (tmp_path / "cluster.toml").write_text(text)
    return tmp_path / "cluster.toml"
