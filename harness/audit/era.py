"""A record, read back. Its first era ends when stock is first taken, and its second begins with `promote`."""

import csv
import json
import tomllib
from collections import defaultdict
from dataclasses import dataclass, field
from functools import cached_property

from harness.audit.cluster import COPY
from harness.audit.site import Structure, seconds


@dataclass
class Era:
    structure: Structure
    items: dict
    lines: list
    upgraded: bool
    earlier: list = field(default_factory=list)
    """The lines from before this era."""

    def of(self, what, ever=False):
        return [each for each in (self.earlier if ever else []) + self.lines if each["what"] == what]

    @cached_property
    def stock(self):
        return self.of("stock")[-1]

    @cached_property
    def final(self):
        """What the first station served in the end."""
        served = next(iter(self.stock["served"].values()))
        return defaultdict(list, {path: [self.items[x] for x in names] for path, names in served.items()})

    @cached_property
    def revisions(self):
        """Each has its channels' settings and its sensors' zeros."""
        return [
            (
                tomllib.loads(files["site.toml"])["channels"],
                {
                    row["sensor"]: float(row["zero"])
                    for row in csv.DictReader(files["sensors.csv"].splitlines())
                },
            )
            for files in self.final["revisions"]
        ]

    @cached_property
    def rezeroed(self):
        """The sensors that a revision has given a zero, also if the log has lost it."""
        saved = (self.items[x["files"]] for x in self.of("proposal", ever=True) if x["status"] in (200, 201))
        tables = (files["sensors.csv"].splitlines() for files in (*self.final["revisions"], *saved))
        return {row["sensor"] for table in tables for row in csv.DictReader(table) if float(row["zero"])}

    @cached_property
    def verdicts(self):
        return self.final["rounds"] + self.final["fed"] + self.final["late"]

    def is_fed(self, verdict):
        return verdict.get("fed") or not self.structure.has_mesh

    def instant(self, verdict):
        """What `Structure.reading` takes."""
        return int(seconds(verdict["time"])) if self.is_fed(verdict) else verdict["tick"]

    @cached_property
    def fullest(self):
        """For each side, by whether it is fed: the verdict of each instant that covers most, in order."""
        sides = {True: {}, False: {}}
        for each in sorted(self.verdicts, key=lambda x: (x["covered"], x["status"] != "incomplete")):
            sides[bool(self.is_fed(each))][self.instant(each)] = each
        return {fed: dict(sorted(side.items())) for fed, side in sides.items()}

    @cached_property
    def rises(self):
        """The events that raised an alarm, by number, less those that repeat a rise as its shelf ends."""
        found, under_shelf = {}, set()
        for event in self.final["events"]:
            if event["change"] == "raised" and event["alarm"] in under_shelf and not event["shelved"]:
                under_shelf.remove(event["alarm"])
            elif event["change"] == "raised":
                found[event["number"]] = event
                under_shelf |= {event["alarm"]} if event["shelved"] else set()
        return found

    @cached_property
    def logged(self):
        """By sensor, the times of the records that a logger has written."""
        times = defaultdict(set)
        for line in self.of("logged", ever=True):
            for name in line["sensors"]:
                times[name].update(line["times"])
        return times

    @cached_property
    def faults(self):
        """Each with its `end`."""
        found, ongoing = [], defaultdict(list)
        for line in self.earlier + self.lines:
            if line["what"] == "fault":
                found.append(fault := line | {"end": float("inf")})
                ongoing[line["how"], *line["names"]].append(fault)
            elif line["what"] == "mended":
                ongoing[line["how"], *line["names"]].pop()["end"] = line["at"]
        return found

    @cached_property
    def released_until(self):
        """The last time at which a station led that had yet to be upgraded."""
        upgraded = {each["names"][0]: each["at"] for each in self.faults if each["how"] == "upgrade"}
        statuses = [each for each in self.of("status") if each["answer"]]
        return max((x["at"] for x in statuses if x["at"] < upgraded.get(x["answer"]["leader"], 0)), default=0)

    def answers(self):
        """The pages and streamed rounds that must stand. Of those before `promote`, only the copy's do."""
        for line in [x for x in self.earlier if x.get("station") == COPY] + self.lines:
            if line["what"] == "page":
                yield line, line["path"], [self.items[name] for name in line["items"]]
            elif line["what"] == "streamed":
                yield line, "rounds", [self.items[line["item"]]]


def read(path):
    with path.open() as file:
        return [json.loads(line) for line in file if line.endswith("\n")]


def eras(lines):
    items = {each["name"]: each["item"] for each in lines if each["what"] == "item"}
    lines = [each for each in lines if each["what"] != "item"]
    structure, start = Structure(**lines[0]["fields"]), 0
    for at, line in enumerate(lines):
        if line["what"] == "promoted":
            start = at
        elif line["what"] == "stock":
            yield Era(structure, items, lines[start : at + 1], lines[0]["upgraded"], lines[:start])
