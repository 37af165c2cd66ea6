"""Operators who edit the site and propose it as its next revision. They keep each proposal and its answer."""

import base64
import hashlib
import json
import re
import shutil
import subprocess
import sys
import time
import tomllib
import zlib
from decimal import Decimal
from itertools import count

import httpx
import polars as pl

from harness.promises import pier
from harness.promises.truth import FILES, has_temperatures, readings

PATIENCE_S = 120.0


def _setting(folder, key, change):
    path = folder / "site.toml"
    line = re.compile(rf"^({key} = )(\S+)", re.MULTILINE)
    path.write_text(line.sub(lambda at: f"{at[1]}{change(Decimal(at[2]))}", path.read_text("utf-8")), "utf-8")


def _table(path):
    return pl.read_csv(path, infer_schema=False)


def threshold(folder, dice):
    _setting(folder, "threshold", lambda d: d * Decimal(dice.choice(("0.8", "1.25"))))


def k_and_top(folder, dice):
    for key in "k", "top":
        _setting(folder, key, lambda n: n + dice.randint(1, 3))


def resolution(folder, dice):
    _setting(folder, "resolution", lambda step: step * 2)


def zeros(folder, dice):
    """Of one sensor in a hundred, by so much that an outdated reading would show."""
    roster = _table(folder / "sensors.csv")
    values = roster.get_column("zero", default=pl.Series(["0"] * len(roster))).cast(pl.Float64).to_list()
    for row in dice.sample(range(len(roster)), len(roster) // 100 + 1):
        values[row] = (values[row] or 0) + dice.choice((-1, 1)) * dice.randint(1, 300)
    roster.with_columns(zero=pl.Series(values, dtype=pl.Float64)).write_csv(folder / "sensors.csv")


def order(folder, dice):
    roster = _table(folder / "sensors.csv")
    roster[dice.sample(range(len(roster)), len(roster))].write_csv(folder / "sensors.csv")


def retire(folder, dice):
    roster, links = _table(folder / "sensors.csv"), _table(folder / "links.csv")
    gone = dice.sample(roster["sensor"].to_list(), len(roster) // 1000 + 1)
    roster.filter(~pl.col("sensor").is_in(gone)).write_csv(folder / "sensors.csv")
    links.filter(~pl.col("a").is_in(gone), ~pl.col("b").is_in(gone)).write_csv(folder / "links.csv")


def _twins(folder, table, of):
    """Adds a node beside each sensor in `of`, by its new name, with that one's links and one to it."""
    roster, nodes, links = (_table(folder / name) for name in ("sensors.csv", table, "links.csv"))
    for name, old in of.items():
        row = roster.filter(sensor=old).with_columns(sensor=pl.lit(name), gateway=pl.lit(name))
        nodes = pl.concat([nodes, row.select(nodes.columns)])
        own = links.filter((pl.col("a") == old) | (pl.col("b") == old))
        copied = own.with_columns(pl.col("a", "b").replace(old, name))
        links = pl.concat([links, copied, own[:1].with_columns(a=pl.lit(name), b=pl.lit(old))])
    nodes.write_csv(folder / table)
    links.write_csv(folder / "links.csv")


def _inner(folder, dice, count):
    """Sensors that have no link to a gateway, as two gateways may not have one."""
    links, gateways = _table(folder / "links.csv"), _table(folder / "gateways.csv")["gateway"].to_list()
    near = links.filter(pl.col("a").is_in(gateways) | pl.col("b").is_in(gateways))
    return dice.sample(
        sorted(set(_table(folder / "sensors.csv")["sensor"]) - {*near["a"], *near["b"]}), count
    )


def _add_sensors(site, folder, dice):
    """Three. Their readings go into `site` first: a neighbour's, but for the last one, which is far out."""
    of = {f"added-{dice.getrandbits(32):08x}": old for old in _inner(folder, dice, 3)}
    _twins(folder, "sensors.csv", of)
    far = 2 * readings(site)["value"].abs().max() + dice.randint(1000, 2000)
    if has_temperatures(site):
        _add_values(site, "temperatures", of, (0, 0, 0))
    _add_values(site, "readings", of, (0, 0, far))


def _add_values(site, stem, of, offsets):
    table, added = readings(site, stem), []
    for (name, old), offset in zip(of.items(), offsets, strict=True):
        added.append(table.filter(sensor=old).with_columns(pl.col("value") + offset, sensor=pl.lit(name)))
    pl.concat([table, *added]).write_parquet(site / f"{stem}.new")
    (site / f"{stem}.new").replace(site / f"{stem}.parquet")


def add_gateway(folder, dice):
    _twins(folder, "gateways.csv", {f"gateway-{dice.getrandbits(32):08x}": _inner(folder, dice, 1)[0]})


def gateway_order(folder, dice):
    _table(folder / "gateways.csv").reverse().write_csv(folder / "gateways.csv")


def retire_gateway(folder, dice):
    """The last one."""
    gateways, links = _table(folder / "gateways.csv"), _table(folder / "links.csv")
    gone = gateways["gateway"][-1]
    gateways[:-1].write_csv(folder / "gateways.csv")
    links.filter(pl.col("a") != gone, pl.col("b") != gone).write_csv(folder / "links.csv")


def new_channel(folder, dice):
    """It takes a third of another channel's sensors, and that one's settings."""
    roster, settings = _table(folder / "sensors.csv"), (folder / "site.toml").read_text("utf-8")
    old, new = dice.choice(roster["channel"]), f"channel-{dice.getrandbits(32):08x}"
    lines = (
        f"{key} = {json.dumps(value)}" for key, value in tomllib.loads(settings)["channels"][old].items()
    )
    (folder / "site.toml").write_text("\n".join([settings, f"[channels.{new}]", *lines, ""]), "utf-8")
    channels = [new if each == old and dice.random() < 1 / 3 else each for each in roster["channel"]]
    roster.with_columns(channel=pl.Series(channels)).write_csv(folder / "sensors.csv")


def swap_channels(folder, dice):
    """Of one sensor in a hundred, among each other."""
    roster = _table(folder / "sensors.csv")
    channels, rows = roster["channel"].to_list(), dice.sample(range(len(roster)), len(roster) // 100 + 2)
    for row, channel in zip(rows, [channels[row] for row in reversed(rows)], strict=True):
        channels[row] = channel
    roster.with_columns(channel=pl.Series(channels)).write_csv(folder / "sensors.csv")


def copy_site(site, copy):
    """For a cluster to play, with readings to which a new sensor's can be added."""
    shutil.copytree(site, copy, ignore=shutil.ignore_patterns("readings.*", "temperatures.*"))
    for stem in ("readings", *["temperatures"] * has_temperatures(site)):
        readings(site, stem).write_parquet(copy / f"{stem}.parquet")
    return copy


def saved_drafts(drafts, proposals):
    """The folder of each revision from 1 on."""
    saved = {each["revision"]: each["comment"] for each in proposals if each["code"] == 200}
    return [drafts / comment for _, comment in sorted(saved.items())]


class Reviser:
    """Each proposal's files lie in `folder`, under its comment, and its answer in `proposals.jsonl`."""

    def __init__(self, site, folder, urls, dice):
        self.saved, self.folder, self.urls, self.dice = {0: site}, folder, urls, dice
        self.turns, self.took_s = count(1), 0.0

    def draft(self, *edits):
        """Returns the base, and the folder with its edited files."""
        base = max(self.saved)
        draft = self.folder / "-".join([str(next(self.turns)), *(edit.__name__ for edit in edits)])
        draft.mkdir(parents=True)
        for name in FILES:
            shutil.copy(self.saved[base] / name, draft)
        with pier.set_aside(draft):
            for edit in edits:
                edit(draft, self.dice)
        return base, draft

    def add_sensors(self, folder, dice):
        """An edit, as the functions above are."""
        _add_sensors(self.saved[0], folder, dice)

    def go_back(self, revision, folder):
        """The later revisions are lost. Goes on in a new `folder`, with copies of the others."""
        self.saved = {number: files for number, files in self.saved.items() if number <= revision}
        self.folder = folder
        for number in range(1, revision + 1):
            draft = shutil.copytree(self.saved[number], folder / self.saved[number].name)
            self._note(number - 1, draft, 200, number, restored=True)

    def by_command(self, station, base, draft):
        revise = "revise", draft, "--to", self.urls[station], "--comment", draft.name, "--yes"
        said = subprocess.check_output([sys.executable, "-m", "oddspan", *revise], text=True)
        self._note(base, draft, 200, int(re.search(r"Saved revision (\d+)", said)[1]))

    def propose(self, station, base, draft):
        """Sends the same body to station after station until it is answered, and then to one more."""
        files = {
            name: base64.b64encode(zlib.compress((draft / name).read_bytes())).decode() for name in FILES
        }
        body = {"folder": self.saved[0].name, "files": files, "base": base, "comment": draft.name}
        sent, answers = time.time(), 0
        for target in count(station):
            url = f"{self.urls[target % len(self.urls)]}/api/revisions"
            try:
                answer = httpx.post(url, json=body, timeout=PATIENCE_S, trust_env=False)
            except httpx.TransportError:
                answer = None
            if answer and answer.status_code != 503:
                revision = answer.json()["revision"] if answer.status_code == 200 else None
                more = {"sent": sent, "tries": target - station + 1, "said": answer.text}
                self._note(base, draft, answer.status_code, revision, **more)
                if answers:
                    return
                answers, self.took_s = 1, time.time() - sent
            elif time.time() > sent + PATIENCE_S:
                raise TimeoutError(f"no station answered a revision within {PATIENCE_S:g} s")
            else:
                time.sleep(0.2)

    def _note(self, base, draft, code, revision, **more):
        files = {name: hashlib.sha256((draft / name).read_bytes()).hexdigest() for name in FILES}
        fields = {"kind": "proposal", "t": time.time(), "comment": draft.name, "base": base, "files": files}
        with (self.folder / "proposals.jsonl").open("a") as out:
            out.write(json.dumps(fields | {"code": code, "revision": revision, **more}) + "\n")
        if code == 200:
            self.saved[revision] = draft
