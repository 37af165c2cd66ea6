"""The audit's structure: its sensors, what they truly read, and the loggers that write the fed ones down.

Damage is plain, so that the alarms which it must raise need no copy of the product's rules: a member leaps
far from all others, perhaps leaps again, and is perhaps mended.
"""

import random
import threading
import time
from dataclasses import dataclass
from datetime import UTC, datetime
from typing import NamedTuple

import tomli_w

DAY_S, BLOCK_S = 86_400, 14_400
FED_S, MESH_S, DATED_S, CREEP_S = 2, 5, 7200, 4800
"""The time between two readings: of live loggers, of the mesh, in a dated file, and of the slow logger."""
DATED_FROM_S = 1_767_225_600
CREEP_DAYS, CREEP_DAYS_AT_START = 56, 30
ON_ROUNDS, OFF_ROUNDS, UNREACHED_ROUNDS = 3, 10, 10
DRIFT, DRIFT_DAYS = 20, 3
HIGH, HIGH_HIGH = 700, 900

MESH = {
    "hanger": (160, {"resolution": 0.5, "k": 4, "threshold": 50, "top": 3}),
    "cable": (40, {"resolution": 0.5, "k": 2, "top": 2, "high": HIGH, "high_high": HIGH_HIGH}),
}
FED = {
    "pier": (80, {"resolution": 0.25, "k": 3, "threshold": 50, "top": 2}),
    "bearing": (20, {"resolution": 0.25, "high": HIGH, "high_high": HIGH_HIGH}),
}
CREEP = {"anchor": (8, {"resolution": 0.25, "drift": DRIFT, "drift_days": DRIFT_DAYS})}


class Damage(NamedTuple):
    """Its times are in seconds for a fed sensor, and in rounds on the mesh."""

    start: float
    grows: float
    end: float
    offset: float


def stamp(time_s):
    return datetime.fromtimestamp(time_s, UTC).strftime("%Y-%m-%dT%H:%M:%SZ")


def seconds(text):
    return datetime.fromisoformat(text).timestamp()


@dataclass
class Structure:
    """`kind` is `both`, `feed`, `mesh`, or `dated` for a mesh whose file has a record every two hours."""

    kind: str
    seed: int
    start_s: int
    length_s: int

    def __post_init__(self):
        self.has_mesh, self.has_feed = self.kind != "feed", self.kind in ("both", "feed")
        self.speed = 3 if self.kind == "dated" else 1
        self.channels = (MESH if self.has_mesh else {}) | (FED if self.has_feed else {})
        self.channels |= CREEP if self.kind == "both" else {}
        self.channel = {f"{c}-{n}": c for c, (count, _) in self.channels.items() for n in range(count)}
        self.mesh = [name for name, channel in self.channel.items() if channel in MESH]
        self.fed = [name for name, channel in self.channel.items() if channel not in MESH]
        self.creep_from_s = (self.start_s // DAY_S - CREEP_DAYS - 3) * DAY_S
        self.damage, self._dice = {}, random.Random(self.seed)
        if self.has_mesh:
            self._harm("hanger", "cable", 10, self.length_s * self.speed // MESH_S, 1)
        if self.has_feed:
            self._harm("pier", "bearing", self.start_s + 30, self.length_s, FED_S)

    def _harm(self, members, limited, first, length, step):
        for number, at in enumerate(sorted(self._dice.choices(range(0, length, step), k=40))):
            start, lasts = first + at, self._dice.randint(20, 50) * step
            grows = start + lasts // 2 if number % 3 == 0 else float("inf")
            end = start + lasts if number % 5 else float("inf")
            self.damage[f"{members}-{number}"] = Damage(
                start, grows, end, (400 + 130 * number) * (-1) ** number
            )
        for number in range(8):
            start, strike = first + length * number // 8 // step * step, number % 2
            end = start + (2 if strike else 12) * step
            self.damage[f"{limited}-{number}"] = Damage(start, float("inf"), end, 400 if strike else 150)

    def time_of(self, number):
        """Of a dated mesh's round."""
        return DATED_FROM_S + number * DATED_S

    def reading(self, name, at):
        """None if the gauge gives none. It is a whole number of steps."""
        dice, (channel, number) = random.Random(f"{self.seed} {name} {at}"), name.split("-")
        if channel == "hanger" and dice.random() < 0.005:
            return None
        resolution = self.channels[channel][1]["resolution"]
        value = 600 + round(dice.uniform(-8, 8) / resolution) * resolution
        if (damage := self.damage.get(name)) and damage.start <= at < damage.end:
            value += damage.offset * (3 if at >= damage.grows else 1)
        if channel == "anchor" and int(number) < 4:
            value += 45 * (-1) ** int(number) * (at >= self.creep_from_s + (31 + 5 * int(number)) * DAY_S)
        if channel == "cable" and self.kind == "dated" and int(number) >= 36:
            value += 45 * (-1) ** int(number) * (at * DATED_S >= (int(number) - 6) * DAY_S)
        return value

    def settings(self):
        """Revision 0's site.toml."""
        channels = {name: dict(settings) for name, (_, settings) in self.channels.items()}
        toml = {"round_seconds": MESH_S if self.has_mesh else FED_S, "channels": channels}
        if self.has_mesh:
            toml["radio"] = {"range_m": 90, "loss": 0.1}
        if self.kind == "dated":
            channels["cable"] |= {"drift": DRIFT, "drift_days": DRIFT_DAYS}
        if self.has_feed:
            toml["feed"] = {"late_seconds": 2}
        if self.kind == "both":
            toml["feed"]["round_seconds"] = FED_S
            columns = {"sensor_column": "sensor", "value_column": "value"}
            toml["sources"] = {name: {"paths": [f"loggers/{name}.csv*"], **columns} for name in LOGGERS}
            for name in *FED, *CREEP:
                channels[name]["fed"] = True
        return toml

    def write(self, folder, settings, zeros):
        folder.mkdir(parents=True, exist_ok=True)
        (folder / "site.toml").write_text(tomli_w.dumps(settings))
        rows = (
            f"{name},{channel},{at % 20 * 20},{at // 20 * 15},0,{zeros.get(name, 0)}\n"
            for at, (name, channel) in enumerate(self.channel.items())
        )
        (folder / "sensors.csv").write_text("sensor,channel,x,y,z,zero\n" + "".join(rows))
        gateways = "west,90,70,0\neast,290,70,0\n" if self.has_mesh else "logger,0,0,0\n"
        (folder / "gateways.csv").write_text("gateway,x,y,z\n" + gateways)

    def write_readings(self, folder):
        dated = self.kind == "dated"
        with (folder / "readings.csv").open("w") as file:
            print("time" if dated else "round", *self.mesh, sep=",", file=file)
            for number in range((2 * self.length_s + 900) * self.speed // MESH_S):
                values = (self.reading(name, number) or "" for name in self.mesh)
                print(stamp(self.time_of(number)) if dated else number, *values, sep=",", file=file)


LOGGERS = "north", "south", "slow"


class Loggers(threading.Thread):
    """Two share the live sensors. The slow one uploads the anchors' last weeks, bit by bit.

    One that is `behind` keeps its lines, and one that `repeats` writes its last ones again.
    """

    def __init__(self, structure, folder, note):
        super().__init__(daemon=True)
        self.structure, self.folder, self.note = structure, folder, note
        self.behind, self.repeats, self.rotates, self.over = set(), set(), set(), threading.Event()
        live = [name for name in structure.fed if structure.channel[name] in FED]
        self._sensors = {"north": live[::2], "south": live[1::2], "slow": structure.fed[len(live) :]}
        self._kept, self._last = {name: [] for name in LOGGERS}, {name: [] for name in LOGGERS}
        self._due_s, self._slow_s = structure.start_s, structure.creep_from_s
        folder.mkdir(exist_ok=True)
        self._step()

    def run(self):
        while not self.over.wait(0.1):
            self._step()

    def _step(self):
        site, now = self.structure, time.time()
        share = min(1, max(0, now - site.start_s) / (0.8 * site.length_s))
        days = CREEP_DAYS_AT_START + int(share * (CREEP_DAYS - CREEP_DAYS_AT_START))
        while self._slow_s < site.creep_from_s + days * DAY_S:
            self._read("slow", self._slow_s)
            self._slow_s += CREEP_S
        while self._due_s <= now:
            self._read("north", self._due_s)
            self._read("south", self._due_s)
            self._due_s += FED_S
        for name in LOGGERS[::-1]:
            if self._kept[name] and name not in self.behind:
                self._write(name)

    def _read(self, logger, at):
        self._kept[logger] += [(at, name, self.structure.reading(name, at)) for name in self._sensors[logger]]

    def _write(self, name):
        path, records = self.folder / f"{name}.csv", self._kept[name]
        if name in self.rotates:
            self.rotates.discard(name)
            path.rename(path.with_name(f"{path.name}.{len(list(self.folder.iterdir()))}"))
        again = self._last[name] if name in self.repeats else []
        self.repeats.discard(name)
        head = "" if path.exists() else "time,sensor,value\n"
        with path.open("a") as file:
            file.write(head + "".join(f"{stamp(at)},{who},{value}\n" for at, who, value in again + records))
        self.note(
            "logged", logger=name, times=sorted({at for at, _, _ in records}), sensors=self._sensors[name]
        )
        self._kept[name], self._last[name] = [], (self._last[name] + records)[-500:]
