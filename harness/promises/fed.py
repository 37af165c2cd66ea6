"""The promises of the fed channels beside a mesh, held against the logger's own file.

A fault has `feed` if it stopped the feed, and `stands_still` if it stopped one side, "fed" or "mesh", for
long enough to page.
"""

from collections import defaultdict
from datetime import datetime
from itertools import groupby
from statistics import median

import numpy as np
import polars as pl

from harness.promises import pier
from harness.promises.truth import EXACT, Truth

PROMPT_S = 12.0
"""From a record's time until a client has its round. The recorder asks once a second, on a busy machine."""
RECOVERY_S = 30.0
"""After a fault of the feed or of a station, it may take so long until records are prompt again."""


def unix_s(text):
    return datetime.fromisoformat(text).timestamp()


class FedTruth(Truth):
    """Its rounds are numbered by the records' times."""

    is_fed = True

    def _tables(self, folder):
        self.records = pier.records(folder)
        self.numbers = {time_s: n for n, time_s in enumerate(sorted({each[0] for each in self.records}))}
        rows = [(self.numbers[time_s], name, value) for time_s, name, value in self.records]
        blank = (len(self.numbers), pier.HANGERS[0], np.nan)  # For the times without a record.
        return pl.DataFrame([*rows, blank], ["round", "sensor", "value"], orient="row"), None

    def faults_of(self, verdict):
        return super().faults_of(verdict | {"round": self.numbers.get(unix_s(verdict["time"]), -1)})


class FedSide:
    def __init__(self, history, truth, faults):
        self.history, self.truth, self.faults = history, truth, faults
        self.rounds, self.first_s = {}, {}
        """Both go by time."""
        for page in history.events["fed"]:
            for _, content in page["rounds"]:
                self.rounds.setdefault(
                    time_s := unix_s(history.bodies[content]["time"]), history.bodies[content]
                )
                self.first_s.setdefault(time_s, page["t"])
        late = max((each["verdicts"] for each in history.events["late"]), key=len, default=())
        self.late = [each for each in late if each["fed"]]
        self.end_s = min(stop["t"] for stop in history.events["stop"]) - PROMPT_S
        events = {e["number"]: e for page in history.events["events"] for e in page["events"] if e.get("fed")}
        self.events = [event for _, event in sorted(events.items())]

    def breaches(self):
        for verdict in *self.rounds.values(), *self.late:
            yield from (
                (promise, f"the fed verdict of {verdict['time']} {text}")
                for promise, text in self.truth.faults_of(verdict)
            )
        rules = {
            "unchanged": self._one_list(),
            "fed": self._all_judged(),
            "sides": (*self._prompt(), *self._pages()),
            "alarms": (*self._outliers(), *self._absences()),
            "archive": self._medians(),
        }
        yield from ((promise, text) for promise, texts in rules.items() for text in texts)

    def _one_list(self):
        audited = defaultdict(set)
        for page in self.history.events["fed"]:
            for round in (self.history.bodies[content] for _, content in page["rounds"]):
                audited[page["station"]].update([unix_s(round["time"])] * page["audit"])
                if round != self.rounds[unix_s(round["time"])]:
                    yield f"station {page['station']} served another fed round of {round['time']}"
        for station in range(self.history.stations):
            if lacking := [t for t in self.rounds if t < self.end_s and t not in audited[station]]:
                yield f"in the end station {station} lacks {len(lacking)} fed rounds"

    def _all_judged(self):
        missed = defaultdict(list)
        for verdict in (each for each in (*self.rounds.values(), *self.late) if each["status"] in EXACT):
            missed[unix_s(verdict["time"])].append({*verdict["unreached"], *verdict["no_reading"]})
        for time_s, name, _ in self.truth.records:
            if time_s < self.end_s and all(name in each for each in missed[time_s]):
                yield f"no verdict covers the record of {name} at {time_s:.0f}"

    def _prompt(self):
        """Nothing that befalls the mesh excuses a delay."""
        began_s = self.history.events["start"][0]["t"] + RECOVERY_S
        excuses = [each for each in self.faults if each.get("feed") or each["stations"]]
        for time_s, served_s in self.first_s.items():
            is_excused = any(x["start"] - PROMPT_S < time_s < x["end"] + RECOVERY_S for x in excuses)
            is_due = began_s < time_s < self.end_s and self.rounds[time_s]["status"] in EXACT
            if is_due and not is_excused and served_s - time_s > PROMPT_S:
                yield f"the fed round of {time_s:.0f} was served {served_s - time_s:.1f} s after its time"

    def _pages(self):
        notices = [
            (each["t"], change["change"], "fed" if change["alarm"].endswith("-fed") else "mesh")
            for each in self.history.events["delivery"]
            for change in each["body"]["changes"]
            if change["kind"] == "saving"
        ]
        for fault in (each for each in self.faults if each.get("stands_still")):
            paged = {
                side
                for t, what, side in notices
                if what == "not_saving" and fault["start"] < t < fault["end"]
            }
            if paged != {fault["stands_still"]}:
                yield f"{fault['what']}: the standstills that paged are {sorted(paged)}"
            if not any(
                t > fault["end"] and rest == ["saving_again", fault["stands_still"]] for t, *rest in notices
            ):
                yield f"{fault['what']}: the end of that standstill was never told"

    def _rises(self, kind):
        return [each for each in self.events if each["change"] == "raised" and each["alarm"].startswith(kind)]

    def _outliers(self):
        """The logger damages each hanger once, for good, and far from all others."""
        damaged = defaultdict(list)
        for time_s, name, value in sorted(self.truth.records):
            damaged[name] += [time_s] * (value > 800)
        due = {
            name: own[on - 1]
            for name, own in damaged.items()
            if own[(on := self.truth.alarms["on_rounds"]) - 1 :]
        }
        firsts = {each["reading"]["sensor"]: each for each in self._rises("outlier")[::-1]}
        for name in sorted(firsts.keys() - due.keys()):
            yield f"{name} is sound, and has the alarm {firsts[name]['alarm']}"
        for name, due_s in due.items():
            if name not in firsts and due_s < self.end_s:
                yield f"{name} was due an alarm at {due_s:.0f}, and had none"
            elif name in firsts and not firsts[name]["late"] and unix_s(firsts[name]["time"]) != due_s:
                yield f"{name} was due its alarm at {due_s:.0f}, not at {firsts[name]['time']}"

    def _absences(self):
        """A hanger that took no record must alarm. One whose records came late may."""
        delays, truth = self.truth.alarms, self.truth
        rounds, taken = sorted(self.rounds.items()), {each[:2] for each in truth.records}
        ends = {e["alarm"]: unix_s(e["time"]) for e in self.events if e["change"] == "cleared"}
        for name in pier.HANGERS:
            own = [
                e
                for e in self._rises("unreached")
                if any(a <= truth.number[name] < b for a, b in e["sensors"]["ranges"])
            ]
            spells = [(unix_s(each["time"]), ends.get(each["alarm"], np.inf)) for each in own]
            listed = [time_s for time_s, round in rounds if name in round["unreached"]]
            for raised_s, _ in spells:
                if sum(time_s <= raised_s for time_s in listed) < delays["unreached_rounds"]:
                    yield f"{name} had an unreached alarm at {raised_s:.0f}, before it was due"
            for is_silent, run in groupby(
                (time_s for time_s, _ in rounds), lambda t, name=name: (t, name) not in taken
            ):
                needed = delays["unreached_rounds" if is_silent else "off_rounds"]
                for time_s in [
                    each for each in run if each < self.end_s and (is_silent or each not in listed)
                ][needed + 1 :][-1:]:
                    if any(a <= time_s < b for a, b in spells) != is_silent and (
                        is_silent or not self._others_lack(time_s)
                    ):
                        yield f"at {time_s:.0f}, the unreached alarms are wrong about {name}"

    def _others_lack(self, time_s):
        """Or did lately. A shared alarm lasts until the last of its sensors is back."""
        since_s = time_s - (self.truth.alarms["off_rounds"] + 1) * pier.STEP_S
        return any(since_s <= each <= time_s and round["unreached"] for each, round in self.rounds.items())

    def _medians(self):
        block_s, values = self.truth.records[0][0] // pier.BLOCK_S * pier.BLOCK_S, defaultdict(list)
        for time_s, name, value in self.truth.records:
            values[name] += [value] * (time_s < block_s + pier.BLOCK_S)
        true = {name: median(own) for name, own in values.items()}
        for answer in self.history.events["archive"]:
            given = {x["sensor"]: x["value"] for x in answer["rows"] or () if unix_s(x["time"]) == block_s}
            if given != true:
                yield f"station {answer['station']} has the medians {given}, not {true}"
