"""The promises of `/api/events`: one record for all stations and the webhook, with each action once."""

import math
from collections import Counter
from datetime import datetime

from harness.promises.webhook import handled

SHARED = ("change", "alarm", "round")


def as_served(history, until_s=math.inf):
    """By number, each event as it was first served."""
    pages = (page for page in reversed(history.events["events"]) if page["t"] < until_s)
    return {event["number"]: event for page in pages for event in page["events"]}


def breaches(history):
    if history.events["events"]:
        record = {}
        for text in (*_one_record(history, record), *_whole(history, record)):
            yield "events", text
        yield from (("once", text) for text in _once(history, record))


def _one_record(history, record):
    """Fills `record` with each event as it was first served."""
    for page in history.events["events"]:
        who = f"station {page['station']}"
        for number, event in enumerate(page["events"], page["after"] + 1):
            if event["number"] != number:
                yield f"{who} gave event {event['number']} in place of {number}"
            elif record.setdefault(number, event) != event:
                yield f"{who} gave {event}, which was {record[number]}"
    told = (change for each in history.events["delivery"] for change in each["body"]["changes"])
    own_times = {(each["alarm"], each["time"]) for each in told if each["change"] == "unsaved_raised"}
    # A shelf may end by the clock, and what rose under it then rises again. `webhook.py` judges that time.
    own_times |= {(each["alarm"], each["time"]) for each in record.values() if each["change"] == "unshelved"}
    for number, event in record.items():
        round = history.rounds.get(event["round"])
        cause = record.get(number - 1, {})
        if cause.get("change") == "reset":
            if (event["change"], event["alarm"], event["time"]) != ("cleared", cause["alarm"], cause["time"]):
                yield f"event {number} follows a reset, and is {event}"
        elif round and not (event["comment"] or event.get("fed")) and event["time"] != round["time"]:
            is_later = datetime.fromisoformat(event["time"]) > datetime.fromisoformat(round["time"])
            if not (is_later and (event["alarm"], event["time"]) in own_times):
                yield f"event {number} has the time {event['time']}, and its round {round['time']}"


def _confirmed(history):
    return {event["comment"] for event in history.confirmed_actions()}


def _whole(history, record):
    confirmed = _confirmed(history)
    last = max((number for number, event in record.items() if event["comment"] in confirmed), default=0)
    for station in range(history.stations):
        pages = (page for page in history.events["events"] if page["station"] == station and page["audit"])
        if (read := sum(len(page["events"]) for page in pages)) < last:
            yield f"in the end station {station} served {read} of {last} events"


def delivered(history):
    record = as_served(history)
    changes = (change for body in handled(history) for change in body["changes"])
    for number, change in enumerate(changes, 1):
        given = [change[key] for key in SHARED] + [change["action"] and change["action"]["comment"]]
        if number in record and given != [record[number][key] for key in (*SHARED, "comment")]:
            yield "events", f"the webhook's change {number} is {given}, but that event is {record[number]}"
            return


def _once(history, record):
    """Each action has a comment of its own, which all its repeats share."""
    saved = Counter(event["comment"] for event in record.values() if event["comment"])
    for comment in sorted(saved.keys() | _confirmed(history)):
        if saved[comment] != 1:
            yield f"action {comment} is saved {saved[comment]} times"
    answers = (
        history.events["ack"] + history.events["try"] + history.events["shelved"] + history.events["reset"]
    )
    for comment in sorted({answer["comment"] for answer in answers if answer["code"] == 409} & saved.keys()):
        yield f"action {comment} was refused with 409, and is saved"
