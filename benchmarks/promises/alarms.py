"""The alarms that the saved rounds imply, as docs/alarms.md has it, and whether each station listed those."""

from dataclasses import dataclass
from itertools import count, takewhile

import numpy as np

from benchmarks.promises.truth import EXACT


@dataclass
class Episode:
    raised: int
    sensors: int
    cleared: float = np.inf
    replaced: float = np.inf
    """The round in which its sensor's next alarm rose."""


def tag(alarm):
    """What a shelving covers: all of a sensor's outlier alarms, or one alarm of another kind."""
    return alarm.rpartition("-")[0] if alarm.startswith("outlier") else alarm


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


def episodes(history, truth):
    """Every alarm by its id, and how many rounds that was worked out from."""
    found, latest, active, timers = {}, {}, set(), {}
    numbers = list(takewhile(history.rounds.__contains__, count()))
    for number in numbers:
        now = {}
        for kind, (present, absent) in _evidence(history.rounds[number], truth).items():
            on = truth.alarms["on_rounds" if kind == "outlier" else "unreached_rounds"]
            raised, streak = timers.setdefault(kind, (np.full(len(present), -1), np.zeros(len(present), int)))
            up = raised >= 0
            streak += np.where(up, absent, present)
            streak[np.where(up, present, absent)] = 0
            turned = streak >= np.where(up, truth.alarms["off_rounds"], on)
            raised[turned], streak[turned] = np.where(up, -1, number)[turned], 0
            for sensor in np.flatnonzero(raised >= 0):
                name = f"{kind}-{sensor}" if kind == "outlier" else kind
                now.setdefault(f"{name}-{raised[sensor]}", []).append(sensor)
        for alarm in active - now.keys():
            found[alarm].cleared = number
        for alarm in now.keys() - active:
            if earlier := latest.get(tag(alarm)):
                earlier.replaced = number
            found[alarm] = latest[tag(alarm)] = Episode(number, len(now[alarm]))
        active = set(now)
    return found, len(numbers)


def listings(history, found, rounds):
    """An acknowledgement that was sent but not yet confirmed may show or not."""
    sent_s, saved_in = {}, {}
    for act in history.events["act"]:
        sent_s.setdefault(act["alarm"], act["t"])
    for ack in history.confirmed:
        saved_in[ack["alarm"]] = min(ack["notes"], saved_in.get(ack["alarm"], np.inf))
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
            if saved_in.get(alarm, np.inf) > listing["notes"]:
                allowed.add(unseen)
            if episode.replaced <= number:
                allowed = {"closed"}
            if shelf and shelvings.get(shelf["comment"]) == tag(alarm) and number < shelf["until_round"]:
                allowed = {each if each == "closed" else "shelved" for each in allowed}
            if state not in allowed and (listing["whole"] or state != "closed"):
                yield "alarms", f"{who} shows {alarm} as {state}, not as {' or '.join(sorted(allowed))}"
