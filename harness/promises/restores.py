"""The promises of a log that goes on from a backup, after every disk was lost.

What followed the backup is gone, and its numbers are given out again. So there are two records, one up to
the loss and one from then on. Each is judged by itself, and the rules here join them.
"""

from collections import Counter
from itertools import count, takewhile

from harness.promises.alarms import paged
from harness.promises.events import SHARED, as_served
from harness.promises.outages import IN_FLIGHT_S
from harness.promises.webhook import handled


def carry_over(before, after):
    """Tells the later record which actions and pages were sent before it began, and the rounds kept."""
    for kind in "act", "shelving", "resetting":
        after.events[kind][:0] = before.events[kind]
    after.events["paged before"] = [*paged(before)]
    kept = takewhile(lambda n: n in before.rounds and before.rounds[n] == after.rounds.get(n), count())
    after.events["kept rounds"] = [len([*kept])]


def breaches(before, after, backup_s):
    """The backup was begun at `backup_s`."""
    for text in (*_rounds(before, after, backup_s), *_events(before, after, backup_s), *_told(before, after)):
        yield "restored", text


def _rounds(before, after, backup_s):
    for number, served_s in before.first_s.items():
        if served_s < backup_s - IN_FLIGHT_S and after.rounds.get(number) != before.rounds[number]:
            yield f"round {number} was saved before the backup, and is lost or changed"


def _events(before, after, backup_s):
    kept = as_served(after)
    for number, event in as_served(before, backup_s - IN_FLIGHT_S).items():
        if kept.get(number) != event:
            yield f"event {number} was {event} before the backup, and is now {kept.get(number)}"


def _told(before, after):
    """A receiver that has run all along, and ignores old numbers, is told all that is new."""
    if not before.events["delivery"]:
        return
    old, record = as_served(before), as_served(after)
    confirmed = {event["comment"] for event in after.confirmed_actions()}
    last = max((number for number, event in record.items() if event["comment"] in confirmed), default=0)
    new = (event for number, event in record.items() if number <= last and event != old.get(number))
    due = Counter(tuple(event[key] for key in (*SHARED, "comment")) for event in new)
    highest = max((body["sequence"] for body in handled(before)), default=-1)
    given = Counter(
        (*(change[key] for key in SHARED), change["action"] and change["action"]["comment"])
        for body in handled(after)
        for change in body["changes"]
        if body["sequence"] > highest
    )
    for event in due - given:
        yield f"the webhook's receiver never got {event} under a new number"
