"""What becomes of pending rounds: each is saved, and as nothing worse unless its station was out of reach."""

from itertools import pairwise

from harness.promises.history import Peak

RANK = {"refused": 0, "incomplete": 1, "partial": 2, "complete": 2}
RETURN_S = 5.0
"""A station whose fault is over may take so long to be heard again."""


def breaches(history, faults):
    for text in (*_lists(history), *_saved(history, faults)):
        yield "pending", text


def _lists(history):
    served = [Peak((t, n) for t, by, n, _ in history.served if by == s) for s in range(history.stations)]
    for event in history.events["pending"]:
        who, numbers = f"station {event['station']}", [number for number, _ in event["rounds"]]
        if any(after <= before for before, after in pairwise(numbers)):
            yield f"{who} listed its pending rounds in the order {numbers}"
        if numbers and numbers[0] <= served[event["station"]].before(event["sent"]):
            yield f"{who} called round {numbers[0]} pending after it had served it as saved"


def _saved(history, faults):
    last = max((stop["last"] for stop in history.events["stop"]), default=-1)
    shown = {(e["station"], *round): e["t"] for e in history.events["pending"] for round in e["rounds"]}
    for (station, number, content), shown_s in sorted(shown.items()):
        draft, saved = history.bodies[content], history.rounds.get(number)
        if not saved:
            if number <= last:
                yield f"round {number} was pending at station {station}, and never saved"
        elif _has_lost_revision(faults, saved, draft, shown_s):
            if not any(
                each["tick"] == draft["tick"] for e in history.events["late"] for each in e["verdicts"]
            ):
                yield f"round {number} was pending under a lost revision, and was not saved as late"
        elif _worse(saved, draft) and not _away(faults, station, shown_s, history.first_s[number]):
            was, became = (f"{each['status']} with {each['covered']} covered" for each in (draft, saved))
            yield f"round {number} was pending at station {station} as {was}, and saved as {became}"


def _worse(saved, draft):
    if RANK[saved["status"]] != RANK[draft["status"]]:
        return RANK[saved["status"]] < RANK[draft["status"]]
    return saved["revision"] == draft["revision"] and saved["covered"] < draft["covered"]


def _has_lost_revision(faults, saved, draft, shown_s):
    """It was shown amid a restore, under a revision that the backup lacks. So it cannot become a round."""
    is_restoring = any("backup" in fault and shown_s < fault["end"] + RETURN_S for fault in faults)
    return is_restoring and draft["revision"] > saved["revision"] and _worse(saved, draft)


def _away(faults, station, shown_s, saved_s):
    """It could not be reached as the round was saved, or was killed before, perhaps with its disk."""
    return any(
        fault["start"] < saved_s and (shown_s if fault.get("restart") else saved_s) < fault["end"] + RETURN_S
        for fault in faults
        if station in fault.get("stations", ()) and not fault.get("in_part")
    )
