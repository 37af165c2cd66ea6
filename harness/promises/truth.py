"""What a round must say, worked out from the site's own files. It shares no code with oddspan."""

import copy
import csv
import json
import math
import tomllib
from collections import defaultdict
from fractions import Fraction

import numpy as np
import polars as pl

EXACT = ("complete", "partial")
LIMITS = {"low_low": -1, "low": -1, "high": 1, "high_high": 1}
FILES = "site.toml", "sensors.csv", "gateways.csv", "links.csv"
SPARE_HOPS = 6
"""A revision that deepens the mesh by more has every node installed afresh."""


def kth_gaps(values, k):
    """Each value's gap to its k-th nearest other value, which is among the k on either side of it."""
    order = np.argsort(values)
    padded = np.concatenate([np.full(k, -np.inf), values[order], np.full(k, np.inf)])
    windows = np.lib.stride_tricks.sliding_window_view(padded, 2 * k + 1)
    gaps = np.empty(len(values))
    gaps[order] = np.sort(np.abs(windows - values[order, None]), axis=1)[:, k]
    return gaps


class Truth:
    """Reads clean tables only, with readings by round number, long or wide. It is of the mesh's side."""

    is_fed = False

    def __init__(self, folder, control=None, revised=()):
        """`control` is the rounds.jsonl of the same site and seed, played with no fault of the cluster.

        `revised` has a folder for each revision from 1 on, with the files that an operator sent.
        """
        self.eventful = (folder / "events.csv").exists()
        played = map(json.loads, control.read_text("utf-8").splitlines()) if control else ()
        self.control = {round["round"]: round["unreached"] for round in played}
        """The sensors that the site's own events cost each round. A lost host is not blamed for them."""
        self.names = list(dict.fromkeys(name for each in (folder, *revised) for name in _nodes(each)))
        """By number. A gateway takes one too, and is never in use."""
        self.number = {name: number for number, name in enumerate(self.names)}
        table, temperatures = self._tables(folder)
        self.values = self._by_round(table, table["round"].max() + 1)
        self.temperatures = np.full_like(self.values, np.nan)
        if temperatures is not None:
            self.temperatures = self._by_round(temperatures, len(self.values))
            self.temperatures[(self.temperatures < -100) | (self.temperatures > 200)] = np.nan
        self.under = {0: self}
        """The truth under each revision."""
        self._take_terms(folder)
        self.reinstalls, installed_hops = [], revised and _hops(folder)
        """The revisions that reboot every sensor."""
        for number, files in enumerate(revised, 1):
            self.under[number] = copy.copy(self)
            self.under[number]._take_terms(files)
            if (hops := _hops(files)) > installed_hops + SPARE_HOPS:
                self.reinstalls.append(number)
                installed_hops = hops

    def _tables(self, folder):
        return readings(folder), readings(folder, "temperatures") if has_temperatures(folder) else None

    def _by_round(self, table, rounds):
        table = table.filter(pl.col("sensor").is_in(self.names), pl.col("round") < rounds)
        values = np.full((rounds, len(self.names)), np.nan)
        columns = table["sensor"].replace_strict(self.number).to_numpy()
        values[table["round"].to_numpy(), columns] = table["value"].to_numpy()
        return values

    def _take_terms(self, folder):
        settings = tomllib.loads((folder / "site.toml").read_text("utf-8"))
        self.round_seconds, channels = settings.get("round_seconds", 30), settings["channels"]
        self.channels = {name: own for name, own in channels.items() if own.get("fed", False) == self.is_fed}
        self.alarms = {"on_rounds": 3, "off_rounds": 10, "unreached_rounds": 10} | settings.get("alarms", {})
        self.feed = {"carry_seconds": 3600, "save_values": True} | settings.get("feed", {})
        rows = {row["sensor"]: row | {"place": place} for place, row in enumerate(_roster(folder))}
        relays = [name for name, row in rows.items() if row["channel"] not in channels and not self.is_fed]
        self.relays = self.mask(relays)
        rows = {name: row for name, row in rows.items() if row["channel"] in self.channels}
        roster = [rows.get(name, {}) for name in self.names]
        self.in_use = self.mask(rows)
        self.place = np.array([row.get("place", -1) for row in roster])
        self.channel_of = np.array([row.get("channel", "") for row in roster])
        self.zero = np.array([float(row.get("zero") or 0) for row in roster])
        self.per_kelvin = np.array([float(row.get("per_kelvin") or 0) for row in roster])
        self.step = np.array([self.channels[row["channel"]]["resolution"] if row else 1 for row in roster])
        self._count_steps()

    def _count_steps(self):
        thermal = np.where(self.per_kelvin != 0, self.per_kelvin * self.temperatures, 0)
        self.steps = np.rint((self.values - (self.zero + thermal)) / self.step)
        self.steps[(self.steps < -(2**31)) | (self.steps >= 2**31)] = np.nan

    def mask(self, names):
        mask = np.zeros(len(self.names), bool)
        mask[[self.number[name] for name in names if name in self.number]] = True
        return mask

    def query(self, sensor):
        return self.channels[self.channel_of[sensor]]

    def d(self, sensor):
        return _threshold_steps(self.query(sensor))

    def faults_of(self, round):
        """Yields (promise, what is wrong) for a saved or pending round."""
        if terms := self.under.get(round["revision"]):
            yield from terms._faults_of(round)
        else:
            yield "in force", f"names revision {round['revision']}, which no operator sent"

    def of(self, round):
        return self.under.get(round["revision"], self)

    def _faults_of(self, round):
        status, listed = round["status"], round["unreached"] + round["no_reading"]
        if (self.mask(listed) & self.in_use).sum() < len(listed):
            yield "coverage", "lists a sensor twice, or one that is not in the roster"
            return
        if (self.mask(lost := round.get("lost_relays", ())) & self.relays).sum() < len(lost):
            yield "coverage", f"lists {lost} as lost relays"
        steps = self.steps[round["round"]]
        unreached, blank = self.mask(round["unreached"]), self.mask(round["no_reading"])
        covered = self.in_use & ~(unreached | blank)
        if round["covered"] != covered.sum():
            yield "coverage", f"says {round['covered']} covered, but leaves {covered.sum()} unlisted"
        if np.isnan(steps[covered]).any() or not np.isnan(steps[blank]).all():
            yield "coverage", "is wrong about which sensors had a reading"
            return
        if status not in (*EXACT, "incomplete", "refused") or (status not in EXACT and not round["reason"]):
            yield "status", f"is {status!r} with the reason {round['reason']!r}"
        if status in EXACT and (status == "partial") != unreached.any():
            yield "status", f"is {status} with {unreached.sum()} unreached"
        if status == "refused" and covered.any():
            yield "status", "is refused, but covers something"
        if status in EXACT and round["decided_after_s"] > self.round_seconds:
            yield "status", f"is {status}, but was decided after {round['decided_after_s']} s"
        if round["channels"].keys() != self.channels.keys():
            yield "exact", "does not have the site's channels"
            return
        for name, verdict in round["channels"].items():
            own = self.channel_of == name
            sensors = np.flatnonzero(own & covered)
            unknown = (own & unreached).sum()
            for promise, text in self._judge(self.channels[name], verdict, status, sensors, steps, unknown):
                yield promise, f"{name}: {text}"
            for text in self._judge_limits(self.channels[name], verdict, status, sensors, steps):
                yield "exact" if status in EXACT else "proved", f"{name}: {text}"

    def _judge_limits(self, query, verdict, status, sensors, steps):
        given = {each["limit"]: each for each in verdict.get("beyond", ())}
        for limit, sign in LIMITS.items():
            bound = math.inf
            if limit in query:
                bound = math.floor(sign * Fraction(str(query[limit])) / Fraction(str(query["resolution"])))
            true = {self.names[each]: steps[each] for each in sensors[sign * steps[sensors] > bound]}
            breach = given.get(limit, {"sensors": [], "furthest": []})
            shown = {
                each["sensor"]: _steps(each["value"], query["resolution"]) for each in breach["furthest"]
            }
            furthest = sorted(true.values(), reverse=sign > 0)[:8]
            if {*breach["sensors"]} - {*true} or shown.items() - true.items():
                yield f"{breach} is untrue"
            elif status in EXACT and (sorted(breach["sensors"]), [*shown.values()]) != (
                sorted(true),
                furthest,
            ):
                yield f"{breach} leaves out some of {true}, which are beyond {limit}"

    def _judge(self, query, verdict, status, sensors, steps, unknown):
        k, resolution, values = query["k"], query["resolution"], steps[sensors]
        promise = "exact" if status in EXACT else "proved"
        if len(values) <= k:
            if verdict["threshold"] or verdict["top"] or (status in EXACT and not verdict["too_few"]):
                yield promise, "has too few readings, and does not say so"
            return
        if verdict["too_few"]:
            yield promise, f"is too_few with {len(values)} readings"
        gaps, d = kth_gaps(values, k), math.inf
        if "threshold" in query:
            d = math.ceil(Fraction(str(query["threshold"])) / Fraction(str(resolution)))
        ranking = np.lexsort((self.place[sensors], -gaps))
        wanted = {"threshold": ranking[gaps[ranking] >= d], "top": ranking[: query.get("top", 0)]}
        for kind, rows in wanted.items():
            true = [(self.names[sensors[row]], values[row], gaps[row]) for row in rows]
            given = [
                (entry["sensor"], _steps(entry["value"], resolution), _steps(entry["distance"], resolution))
                for entry in verdict[kind]
            ]
            if status not in EXACT:
                true = true[: len(given)] if kind == "top" else [entry for entry in true if entry in given]
            if given != true:
                yield promise, f"{kind} differs in {sorted(set(given) ^ set(true))[:3] or 'order'}"
        for entry in verdict["threshold"]:
            # At worst every unreached sensor reads the very same value.
            near = (np.abs(values - _steps(entry["value"], resolution)) < d).sum() - 1
            if (near + unknown >= k and d > 0) if entry["certain"] else not unknown:
                yield "certain", f"{entry} has {near} near it, and {unknown} are unreached"


def has_temperatures(folder):
    return any(folder.glob("temperatures.*"))


def readings(folder, stem="readings"):
    """As a long table."""
    parquet = folder / f"{stem}.parquet"
    table = pl.read_parquet(parquet) if parquet.exists() else pl.read_csv(folder / f"{stem}.csv")
    if "sensor" not in table.columns:
        table = table.unpivot(index="round", variable_name="sensor")
    return table.select("round", pl.col("sensor").cast(pl.String), pl.col("value").cast(pl.Float64))


def _threshold_steps(query):
    """Or 1 if it has no threshold."""
    return math.ceil(Fraction(str(query.get("threshold", 0))) / Fraction(str(query["resolution"]))) or 1


def _roster(folder, name="sensors.csv"):
    with (folder / name).open(encoding="utf-8", newline="") as file:
        return list(csv.DictReader(file))


def _nodes(folder):
    gateways = [row["gateway"] for row in _roster(folder, "gateways.csv")]
    return [row["sensor"] for row in _roster(folder)] + gateways


def _hops(folder):
    """From the furthest sensor to a gateway. The product weighs links by their loss, and this does not."""
    near = defaultdict(set)
    for link in _roster(folder, "links.csv"):
        near[link["a"]].add(link["b"])
        near[link["b"]].add(link["a"])
    ring = {row["gateway"] for row in _roster(folder, "gateways.csv")}
    left, hops = {row["sensor"] for row in _roster(folder)}, 0
    while ring := left & {other for node in ring for other in near[node]}:
        left, hops = left - ring, hops + 1
    return hops


def _steps(value, resolution):
    """Forgives only the rounding of a decimal resolution."""
    return round(value / resolution, 3)
