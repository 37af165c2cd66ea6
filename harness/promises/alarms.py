"""The alarms that the saved rounds imply, as docs/alarms.md has it, and whether each station listed those.

The verdicts settle most of that. Where an alarm depends on values too, `outliers.py` judges it.
"""

from collections import defaultdict
from dataclasses import dataclass, field
from datetime import datetime
from functools import cache
from itertools import count, takewhile

import numpy as np

from harness.promises.outliers import Claims
from harness.promises.truth import EXACT

LAG_ROUNDS = 3
"""By which a station and the clients may differ in the rounds that they know."""


@dataclass
class Episode:
    raised: int
    sensors: int
    cleared: float = np.inf
    escalations: list[int] = field(default_factory=list)
    """The rounds in which it was raised again."""


def tag(alarm):
    """What a shelving covers: all of a sensor's outlier alarms, or one alarm of another kind."""
    return alarm.rpartition("-")[0] if alarm.startswith("outlier") else alarm


def holds(shelf, round):
    return datetime.fromisoformat(round["time"]) < datetime.fromisoformat(shelf["until"])


def _evidence(round, truth):
    """For each kind, the sensors that count towards an alarm, and those that count towards its end."""
    verdicts = round["channels"].items()
    flagged = truth.mask([entry["sensor"] for _, verdict in verdicts for entry in verdict["threshold"]])
    judged = np.isin(truth.channel_of, [name for name, verdict in verdicts if not verdict["too_few"]])
    unreached, blank = truth.mask(round["unreached"]), truth.mask(round["no_reading"])
    heard = ~unreached & (round["status"] in EXACT)
    return {
        "outlier": (flagged, heard & ~blank & judged & ~flagged),
        "unreached": (unreached, heard),
        "no_reading": (blank, heard & ~blank),
    }


class Growth:
    """Whether an active outlier has become much worse. Everything is in steps."""

    def __init__(self, value, distance, number):
        self.size, self.baseline, self.number, self.streak = distance, value, number, 0
        self.value, self.distance = value, distance
        self.new_value = self.new_distance = False

    def revise(self, sensor, old, new):
        scale, name = old.step[sensor] / new.step[sensor], new.channel_of[sensor]
        self.size, self.baseline = round(self.size * scale), self.baseline * scale
        self.value, self.distance = self.value * scale, self.distance * scale
        moved = (old.zero != new.zero) | (old.channel_of != new.channel_of)
        self.new_value |= moved[sensor]
        peers = (old.channel_of == name) | (new.channel_of == name)
        other_k = old.channels.get(name, {}).get("k") != new.channels[name]["k"]
        self.new_distance |= other_k or moved[peers].any()

    def doubled(self, value, distance, number, d, on):
        # What a revision adds is no growth.
        moved = value - self.value
        self.baseline += moved * self.new_value
        if self.new_distance:
            self.size += max(0, round(distance - self.distance - abs(moved) * (not self.new_value)))
        self.value, self.distance = value, distance
        self.new_value = self.new_distance = False
        reach, self.number = d / 4 * (number - self.number), number
        self.baseline += np.clip(value - self.baseline, -reach, reach)
        grown = max(distance - self.size, int(abs(value - self.baseline)))
        self.streak = (self.streak + 1) * (grown >= self.size)
        if self.streak >= on:
            self.__init__(value, self.size + grown, number)
            return True
        return False


def _listed(round, truth):
    """By sensor, each outlier's value and distance in steps, and whether it is certain."""
    entries = (entry for verdict in round["channels"].values() for entry in verdict["threshold"])
    numbered = ((truth.number[entry["sensor"]], entry) for entry in entries)
    return {
        s: (*np.rint(np.array([each["value"], each["distance"]]) / truth.step[s]), each.get("certain"))
        for s, each in numbered
    }


def _escalate(round, listed, now, found, growths, claims, truth):
    number = round["round"]
    for alarm, (sensor, *_) in ((a, its) for a, its in now.items() if a.startswith("outlier")):
        implied = False
        if (entry := listed.get(sensor)) and alarm in growths:
            implied = growths[alarm].doubled(*entry[:2], number, truth.d(sensor), truth.alarms["on_rounds"])
        elif entry:
            growths[alarm] = Growth(*entry[:2], number)
        if found[alarm].raised < number and claims.raised_again(round, truth, sensor, entry, implied):
            found[alarm].escalations.append(number)


def _revise(old, new, timers, growths):
    for raised, streak in timers.values():
        raised[~new.in_use], streak[~new.in_use] = -1, 0
    for alarm, growth in growths.items():
        if new.in_use[sensor := int(alarm.split("-")[1])]:
            growth.revise(sensor, old, new)


def episodes(history, truth):
    """Every alarm by its id, and how many rounds that was worked out from."""
    found, growths, active, timers, revision = {}, {}, set(), {}, 0
    numbers, claims = list(takewhile(history.rounds.__contains__, count())), Claims(history)
    for number in numbers:
        now = {}
        while revision < history.rounds[number]["revision"] and revision + 1 in truth.under:
            revision += 1
            old, truth = truth.followed_by(truth.under[revision], number)
            _revise(old, truth, timers, growths)
            claims.revise(old, truth, number)
        listed = _listed(history.rounds[number], truth)
        for kind, (present, absent) in _evidence(history.rounds[number], truth).items():
            on = truth.alarms["on_rounds" if kind == "outlier" else "unreached_rounds"]
            raised, streak = timers.setdefault(kind, (np.full(len(present), -1), np.zeros(len(present))))
            up = raised >= 0
            streak[:] = np.where(
                up, (streak + absent) * ~present, np.maximum(streak + present - absent / 2, 0)
            )
            turned = streak >= np.where(up, truth.alarms["off_rounds"], on)
            if kind == "outlier":
                due = turned & np.where(up, absent, present)
                turned = claims.turns(history.rounds[number], truth, listed, up, streak, due)
                streak[due & ~turned & ~up] -= 1
            raised[turned], streak[turned] = np.where(up, -1, number)[turned], 0
            for sensor in np.flatnonzero(raised >= 0):
                name = f"{kind}-{sensor}" if kind == "outlier" else kind
                now.setdefault(f"{name}-{raised[sensor]}", []).append(sensor)
        for alarm in active - now.keys():
            found[alarm].cleared = number
        for alarm in now.keys() - active:
            found[alarm] = Episode(number, len(now[alarm]))
        _escalate(history.rounds[number], listed, now, found, growths, claims, truth)
        active = set(now)
    return found, len(numbers)


def listings(history, found, rounds):
    """An acknowledgement that was sent but not yet confirmed may show or not."""
    sent_s, acks = {}, defaultdict(list)
    for act in history.events["act"]:
        sent_s.setdefault(act["alarm"], act["t"])
    for ack in history.confirmed:
        acks[ack["alarm"]].append(ack)

    @cache
    def saved_in(alarm, raised_again):
        """An acknowledgement counts for certain if it was sent after the alarm was last seen to rise."""
        since_s = history.first_s[raised_again] if raised_again else -np.inf
        return min((ack["notes"] for ack in acks[alarm] if ack["sent"] > since_s), default=np.inf)

    shelvings = {event["comment"]: tag(event["alarm"]) for event in history.events["shelving"]}
    for listing in history.events["alarms"]:
        number = listing["round"]
        if number is None or number >= rounds:
            continue
        who = f"after round {number}, station {listing['station']}"
        raised = {alarm: episode for alarm, episode in found.items() if episode.raised <= number}
        for alarm in sorted(listing["states"].keys() - raised.keys()):
            yield "alarms", f"{who} lists {alarm}, which the rounds do not raise"
        for alarm, episode in raised.items():
            state, shelf = listing["states"].get(alarm, "closed"), listing["shelves"].get(alarm)
            unseen, seen = ("new", "standing") if number < episode.cleared else ("returned", "closed")
            allowed = {seen} if sent_s.get(alarm, np.inf) < listing["t"] else set()
            raised_again = max((each for each in episode.escalations if each <= number), default=None)
            if saved_in(alarm, raised_again) > listing["notes"]:
                allowed.add(unseen)
            if (
                shelf
                and shelvings.get(shelf["comment"]) == tag(alarm)
                and holds(shelf, history.rounds[number])
            ):
                allowed = {"shelved"}
            if state not in allowed and (listing["whole"] or state != "closed"):
                yield "alarms", f"{who} shows {alarm} as {state}, not as {' or '.join(sorted(allowed))}"


def refusals(history, found):
    """An action gets 409 only if its alarm was raised again while it was on its way."""
    asked = {event["comment"]: event for event in history.events["act"] + history.events["shelving"]}
    for event in history.events["ack"] + history.events["try"] + history.events["shelved"]:
        if event["code"] == 409:
            act = asked[event["comment"]]
            first, last = history.newest_before(act["t"]), history.newest_before(event["t"])
            rises = found[act["alarm"]].escalations if act["alarm"] in found else ()
            if not any(first - LAG_ROUNDS <= each <= last + LAG_ROUNDS for each in rises):
                yield "answers", f"refused, though {act['alarm']} was not raised again just then: {event}"
