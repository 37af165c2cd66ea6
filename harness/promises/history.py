"""The promises that hold whatever happens: about what was served, to whom, and in which order."""

import gzip
import json
import math
from bisect import bisect_left
from collections import defaultdict
from datetime import datetime
from functools import cached_property
from itertools import chain, pairwise

LEAST_GAP_S = 2
SETTLING_ROUNDS = 5
"""A paused host finishes its round and makes up one more, so a gap in time comes within this many."""


class History:
    def __init__(self, events):
        self.events = defaultdict(list)
        for event in events:
            self.events[event["kind"]].append(event)
        self.bodies = {event["hash"]: event["body"] for event in self.events["body"]}
        self.stations = self.events["start"][0]["stations"]
        served = [(e["t"], e["station"], e["round"], e["hash"]) for e in self.events["event"]]
        for e in self.events["page"] + self.events["single"]:
            served += [(e["t"], e["station"], *round) for round in e["rounds"]]
        self.served = sorted(served)
        """(time, station, round, hash) for every round that any client was given as saved."""
        self.first_s, self.rounds = {}, {}
        for t, _, number, content in self.served:
            self.first_s.setdefault(number, t)
            self.rounds.setdefault(number, self.bodies[content])
        self.confirmed = [event for event in self.events["ack"] if event["code"] == 200]

    @classmethod
    def load(cls, path, proposals=()):
        with gzip.open(path, "rt") as file:
            return cls(map(json.loads, chain(file, proposals)))

    def confirmed_actions(self):
        """Each has its `comment`, when it was first `sent`, and the time `t` by which it was confirmed."""
        others = [event for event in self.events["shelved"] + self.events["reset"] if event["code"] == 200]
        return self.confirmed + others + self.events["insisted"]

    @cached_property
    def fed_alarms(self):
        """Their ids. `fed.py` judges those alarms, and the other rules judge the mesh's."""
        return {e["alarm"] for page in self.events["events"] for e in page["events"] if e.get("fed")}

    def newest_before(self, t):
        return max((number for number, first_s in self.first_s.items() if first_s < t), default=-1)


class Peak:
    """The greatest value seen before a time, from (time, value) pairs."""

    def __init__(self, pairs):
        self.times, self.values = [], [-1]
        for t, value in sorted(pairs):
            self.times.append(t)
            self.values.append(max(value, self.values[-1]))

    def before(self, t):
        return self.values[bisect_left(self.times, t)]


def verdicts(history, truth, lost=None):
    """A pending round may be true under a revision of a `lost` log, until its station serves the new one."""
    serving_s = {station: t for t, station, *_ in reversed(history.served)}
    unaware = (e for e in history.events["pending"] if e["sent"] < serving_s.get(e["station"], math.inf))
    excused = {content for event in unaware for _, content in event["rounds"]}
    for content, round in history.bodies.items():
        if lost and content in excused and not any(lost.faults_of(round)):
            continue
        for promise, text in () if round.get("fed") else truth.faults_of(round):
            yield promise, f"{'round' if 'digest' in round else 'pending round'} {round['round']} {text}"


def unchanged(history):
    for station, number, content in sorted({served[1:] for served in history.served}):
        if history.bodies[content] != history.rounds[number]:
            yield "unchanged", f"station {station} served round {number} with other content than it first had"


def one_log(history, round_seconds, faults, speed):
    # In real time rounds bear true times, and time stands still while no host runs.
    uneven = [
        range(history.newest_before(fault["start"]), history.newest_before(fault["end"]) + SETTLING_ROUNDS)
        for fault in faults
        if speed == 1 and fault.get("hosts")
    ]
    yield from unchanged(history)
    for number in range(1, max(history.rounds, default=0) + 1):
        before, round = history.rounds.get(number - 1), history.rounds.get(number)
        if not before or not round:
            yield "in order", f"nobody was served round {number if before else number - 1}"
            continue
        if round["previous"] != before["digest"] or round["digest"] == before["digest"]:
            yield "chain", f"round {number} does not follow from the digest of the one before"
        step = datetime.fromisoformat(round["time"]) - datetime.fromisoformat(before["time"])
        off_s = abs(step.total_seconds() - round_seconds)
        gap = off_s >= LEAST_GAP_S and step.total_seconds() > 0 and any(number in span for span in uneven)
        if off_s > 0.002 and not gap:
            yield "chain", f"the time of round {number} is {step} after the one before"


def order(history):
    following = {event["client"]: 0 for event in history.events["follower"]}
    for event in history.events["event"]:
        if not event["id"] == event["round"] == following[event["client"]]:
            yield "in order", f"in place of round {following[event['client']]}: {event}"
        following[event["client"]] = event["round"] + 1
    for stop in history.events["stop"]:
        for client, wanted in following.items():
            if wanted <= stop["last"]:
                yield "in order", f"follower {client} never got round {wanted}"
    for page in history.events["page"]:
        numbers = [number for number, _ in page["rounds"]]
        if numbers != list(range(page["after"] + 1, page["after"] + 1 + min(len(numbers), page["limit"]))):
            yield "in order", f"a page after {page['after']}, of at most {page['limit']}, held {numbers}"
    for single in history.events["single"]:
        if any(number != single["asked"] for number, _ in single["rounds"]):
            yield "in order", f"another round than the one asked for: {single}"


def caught_up(history, faults):
    """A station may deny a round only if it never served it, and nobody did before that station started."""
    for station in range(history.stations):
        known = [(t, number) for t, server, number, _ in history.served if server == station]
        starts = [fault["end"] for fault in faults if fault.get("restart") and station in fault["stations"]]
        floor = Peak(known + [(t, history.newest_before(t)) for t in starts])
        denials = [
            (e, e["after"] + 1) for e in history.events["page"] if e["code"] == 200 and not e["rounds"]
        ]
        denials += [(e, e["asked"]) for e in history.events["single"] if e["code"] == 404]
        for event, number in denials:
            if event["station"] == station and number <= floor.before(event["sent"]):
                yield "caught up", f"station {station} denied the saved round {number} at {event['t']:.1f}"


def answers(history):
    reads = "open", "page", "single", "pending", "status", "alarms", "events", "health", "revisions"
    reads += "snapshot", "history"
    for kind in (*reads, "ack", "try", "shelved", "reset", "wish"):
        allowed = (None, 200, 503, 404 if kind in ("single", "snapshot") else None if kind in reads else 409)
        for event in history.events[kind]:
            status = event.get("status")
            if event["code"] not in allowed:
                yield "answers", f"an answer that the interface does not have: {event}"
            elif status and not (status["saving"] and status["serving"]) and not status["reason"]:
                yield "answers", f"held up without saying why: {event}"


def nothing_lost(history):
    # An acknowledgement adds a note, so the count must pass every count confirmed before it was sent.
    notes = Peak((ack["t"], ack["notes"]) for ack in history.confirmed)
    for ack in history.confirmed:
        if ack["notes"] <= notes.before(ack["sent"]):
            yield "nothing lost", f"{notes.before(ack['sent'])} notes had been confirmed before {ack}"
    if not history.events["stop"] or len(history.events["audit"]) < history.stations:
        yield "nothing lost", "the record ends without an audit of every station"
        return
    last, sent = history.events["stop"][0]["last"], defaultdict(set)
    for act in history.events["act"] + history.events["resetting"]:
        sent[act["alarm"]].add(act["comment"])
    claimed = [e["status"]["last_saved"] or 0 for e in history.events["status"] if e["status"]]
    if max(claimed, default=0) > max(history.rounds, default=0):
        yield "nothing lost", f"a status said that round {max(claimed)} was saved, but it was never served"
    acknowledged = sorted({(ack["sensor"], ack["alarm"]) for ack in history.confirmed if ack["sensor"]})
    for audit in history.events["audit"]:
        who = f"in the end station {audit['station']}"
        if audit["last"] < last or (audit["notes"] or 0) < notes.values[-1]:
            held = f"{audit['last']} of {last} rounds and {audit['notes']} of {notes.values[-1]} notes"
            yield "nothing lost", f"{who} served {held}"
        for sensor, alarm in acknowledged:
            action = (audit["alarms"].get(sensor) or {}).get(alarm)
            if not action or action["comment"] not in sent[alarm]:
                yield "nothing lost", f"{who} lacks the confirmed acknowledgement of {alarm}"


def stream_delays_s(history):
    """How long after anyone first had a round each prompt follower that was waiting for it had it."""
    prompt = {event["client"] for event in history.events["follower"] if event["habit"] == "prompt"}
    events = sorted((e for e in history.events["event"] if e["client"] in prompt), key=lambda e: e["client"])
    return [
        event["t"] - history.first_s[event["round"]]
        for before, event in pairwise(events)
        if before["client"] == event["client"] and before["t"] < history.first_s[event["round"]]
    ]
