"""Late verdicts and names. No verdict that a client saw is thrown away, and none is saved twice."""

import json
from collections import Counter

from harness.promises.pending import RETURN_S

ESSENCE = "clock", "tick", "revision", "status", "unreached", "no_reading", "channels"
"""docs/replication.md: two verdicts that agree in these are the same."""


def _essence(verdict):
    return json.dumps([verdict[key] for key in ESSENCE], sort_keys=True)


def breaches(history, truth, faults, restored=False):
    """In a `restored` log, a late verdict under a lost revision is served as refused."""
    late = max((each["verdicts"] for each in history.events["late"]), key=len, default=[])
    found = (
        *_names(history),
        *_one_list(history, late),
        *_true([each for each in late if not each.get("fed")], truth, restored),
    )
    return [("late", text) for text in (*found, *_once(history, late), *_kept(history, late, faults))]


def _names(history):
    for number, round in history.rounds.items():
        if (round["clock"], round["tick"]) != (0, number):
            yield f"round {number} of simulated hosts is tick {round['tick']} of clock {round['clock']}"


def _one_list(history, late):
    if [verdict["round"] for verdict in late] != list(range(len(late))):
        yield "the late verdicts do not count from 0"
    for listing in history.events["late"]:
        who, verdicts = f"station {listing['station']}", listing["verdicts"]
        stop_s = min((stop["t"] for stop in history.events["stop"]), default=0)
        statuses = (each["status"] for each in history.events["status"] if each["t"] < stop_s)
        counted = max((status["late"] for status in statuses if status), default=0)
        if verdicts != late[: len(verdicts)]:
            yield f"{who} serves other late verdicts than the rest"
        elif len(verdicts) < counted:
            yield f"in the end {who} served {len(verdicts)} of {counted} late verdicts"


def _true(late, truth, restored):
    for verdict in late:
        if verdict["status"] == "refused" and not restored:
            yield f"late verdict {verdict['round']} is a refusal"
        for _, text in truth.faults_of(verdict | {"round": verdict["tick"]}):
            yield f"late verdict {verdict['round']} {text}"


def _once(history, late):
    verdicts = [each for each in (*history.rounds.values(), *late) if each["status"] != "refused"]
    for (tick, _), times in Counter((each["tick"], _essence(each)) for each in verdicts).items():
        if times > 1:
            yield f"one verdict on tick {tick} is saved {times} times"


def _kept(history, late, faults):
    last = max((stop["last"] for stop in history.events["stop"]), default=-1)
    saved = {_essence(each) for each in (*history.rounds.values(), *late)}
    unreadable = {each["tick"] for each in late if each["status"] == "refused"}
    shown = {(e["station"], content): e["t"] for e in history.events["pending"] for _, content in e["rounds"]}
    for (station, content), shown_s in shown.items():
        verdict = history.bodies[content]
        tick, status = verdict["tick"], verdict["status"]
        is_due = status != "refused" and tick <= last and tick not in unreadable
        if is_due and _essence(verdict) not in saved and not _lost_with_disk(faults, station, shown_s):
            yield f"station {station}'s {status} verdict on tick {tick} is neither a round nor late"


def _lost_with_disk(faults, station, shown_s):
    """Whether it was last shown as that station's disk was about to be lost."""
    return any(
        fault["start"] - RETURN_S < shown_s < fault["end"]
        for fault in faults
        if station in fault.get("damaged", ())
    )
