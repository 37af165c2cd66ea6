"""The site's files, with all that a revision may change in them and leave the truth as it is."""

from dataclasses import dataclass
from datetime import UTC, datetime

from harness.side_trials import PER_SIDE
from harness.tellings import truth as true
from harness.tellings.truth import CABLES, HANGERS, LIMITS, LOGGERS, TILTS
from oddspan.site.load import load_site

LATE_S, MESH_ROUND_S = 60, 30
DATED_S = true.START_S - 300 * true.DAY_S
"""When the readings of a dated mesh begin."""
RETIRED, ADDED = "X0", "X1"
"""A cable and a hanger of the pier's logger, which are no part of the truth."""


def iso(time_s):
    return datetime.fromtimestamp(time_s, UTC).isoformat()


def headings(logger):
    extras = {"pier": ["warmth", RETIRED, ADDED], "tower": ["warmth"], "bank": []}
    return ["time", *LOGGERS[logger], *extras[logger]]


@dataclass(frozen=True)
class Layout:
    mesh: str | None = None
    """The way of a mesh beside the feed."""
    topic: str | None = None
    """That on which the tower's logger publishes. Without one it writes a file."""
    suffix: str = ""
    """Of each channel's name."""
    unit: str = "microstrain"
    zero_shift: int = 0
    top: int = 1
    is_retired: bool = False
    is_added: bool = False

    def write(self, truth, folder):
        folder.mkdir(exist_ok=True)
        (folder / "site.toml").write_text(self._timing(truth) + self._channels(truth) + self._sources(truth))
        (folder / "gateways.csv").write_text("gateway,x,y,z\nG0,0,0,0\n")
        channels = {
            x: "hangers" if x in HANGERS else "cables" if x in CABLES else "tilts" for x in truth.sensors
        }
        channels |= {} if self.is_retired else {RETIRED: "cables"}
        channels |= {ADDED: "hangers"} if self.is_added else {}
        rows = [
            f"{sensor},{channel}{self.suffix},{x},0,0,{truth.zeros.get(sensor, 2000) + self.zero_shift}\n"
            for x, (sensor, channel) in enumerate(channels.items())
        ]
        if self.mesh:
            names = [f"S{n}" for n in range(PER_SIDE)]
            for n, name in enumerate(names):  # Neither side is one range.
                rows.insert(2 * n, f"{name},mesh,{n},1,0,0\n")
            (folder / "links.csv").write_text("a,b,loss\n" + "".join(f"{name},G0,0\n" for name in names))
            times = [iso(DATED_S + MESH_ROUND_S * n) if self.mesh == "dated_mesh" else n for n in range(3)]
            head = ",".join(["time" if self.mesh == "dated_mesh" else "round", *names])
            (folder / "readings.csv").write_text(
                head + "".join(f"\n{x}{',600' * PER_SIDE}" for x in times) + "\n"
            )
        (folder / "sensors.csv").write_text("sensor,channel,x,y,z,zero\n" + "".join(rows))
        return load_site(folder, live=not self.mesh)

    def _timing(self, truth):
        rounds = f"round_seconds = {truth.round_s}\n"
        rounds = f"round_seconds = {MESH_ROUND_S}\n[feed]\n{rounds}" if self.mesh else f"{rounds}[feed]\n"
        due = ", ".join(f"{each} = {true.DAY_S // 2}" for each in TILTS if each in truth.sensors)
        return (
            f"{rounds}late_seconds = {LATE_S}\n[readings]\ndue_seconds = {{{due}}}\n[alarms]\n"
            f"on_rounds = {true.ON_ROUNDS}\noff_rounds = {true.OFF_ROUNDS}\n"
            f"unreached_rounds = {true.UNREACHED_ROUNDS}\n"
        )

    def _channels(self, truth):
        drift = f"drift = {true.DRIFT}\ndrift_days = {true.DRIFT_DAYS}\n"
        rules = {
            "hangers": f"k = {true.K}\nthreshold = {true.THRESHOLD}\ntop = {self.top}\n{drift}",
            "cables": "k = 1\n" + "".join(f"{name} = {bound}\n" for name, bound in LIMITS.items()),
        }
        if "bank" in truth.loggers:
            rules["tilts"] = f"k = 1\n{drift}"
        usual = f'resolution = 1\nunit = "{self.unit}"\n' + ("fed = true\n" if self.mesh else "")
        mesh = "[channels.mesh]\nresolution = 1\nk = 2\nthreshold = 50\n" if self.mesh else ""
        return mesh + "".join(f"[channels.{name}{self.suffix}]\n{usual}{own}" for name, own in rules.items())

    def _sources(self, truth):
        text = ""
        for logger, own in truth.loggers.items():
            text += f"[sources.{logger}]\n"
            if logger == "tower" and self.topic:
                text += f'topic = "mqtt://127.0.0.1/{self.topic}"\nheader = {headings(logger)}\n'
            else:
                text += f'paths = ["../loggers/{logger}.csv"]\n'
            if hangers := [each for each in own if each in HANGERS]:
                text += f"thermometers = {{warmth = {hangers}}}\n"
            if logger == "pier":
                text += f"spare = {[ADDED]}\n"
        return text
