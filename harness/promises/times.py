"""The times that clients are given: they rise, and in real time they are true and never lie ahead."""

from datetime import datetime
from itertools import pairwise

from harness.promises.history import LEAST_GAP_S


def _unix_s(text):
    return datetime.fromisoformat(text).timestamp()


def breaches(history, round_seconds, faults, speed):
    """`one_log` holds each saved round's time against the one before."""
    found = [*_rising(history)]
    if speed == 1:
        found += [*_saved(history, round_seconds, faults), *_not_ahead(history), *_clocks(history)]
    return [("time", text) for text in dict.fromkeys(found)]


def _events(history):
    return ((page["t"], event) for page in history.events["events"] for event in page["events"])


def _rising(history):
    for page in history.events["pending"]:
        for before, draft in pairwise(history.bodies[content] for _, content in page["rounds"]):
            if draft["round"] > before["round"] and _unix_s(draft["time"]) <= _unix_s(before["time"]):
                yield f"pending round {draft['round']} is dated {draft['time']}, after {before['time']}"
    for _, event in _events(history):
        round = history.rounds.get(event["round"])
        if round and event["comment"] and _unix_s(event["time"]) < _unix_s(round["time"]):
            yield f"action {event['comment']} is dated before round {event['round']}, which it follows"


def _saved(history, round_seconds, faults):
    """A round is served within a round of its `time`, unless a fault holds it up."""
    for number, served_s in history.first_s.items():
        age_s = served_s - _unix_s(history.rounds[number]["time"])
        held_up = any(fault["start"] < served_s < fault["end"] + round_seconds for fault in faults)
        if age_s < -LEAST_GAP_S or (age_s > round_seconds + LEAST_GAP_S and not held_up):
            yield f"round {number} was served {age_s:.1f} s after the time that it bears"


def _not_ahead(history):
    for page in history.events["pending"]:
        for number, content in page["rounds"]:
            if _unix_s(time := history.bodies[content]["time"]) > page["t"] + LEAST_GAP_S:
                yield f"pending round {number} was shown before its time, {time}"
    for served_s, event in _events(history):
        if event["comment"] and _unix_s(event["time"]) > served_s + LEAST_GAP_S:
            yield f"action {event['comment']} was served before its time, {event['time']}"


def _clocks(history):
    for event in history.events["status"]:
        now = (event["status"] or {}).get("now")
        if now and not event["sent"] - LEAST_GAP_S <= _unix_s(now) <= event["t"] + LEAST_GAP_S:
            yield f"station {event['station']} said at {event['t']:.1f} that it was {now}"
