"""The webhook's promise, judged as by a receiver that ignores what is not above its last `sequence`."""

import math
from collections import Counter
from datetime import datetime, timedelta
from itertools import chain, pairwise

from harness.promises.alarms import tag
from harness.promises.history import Peak

MOST_REPEATS = 20
LATE_ROUNDS = 3
"""A round is the last saved one until the next one's deadline, and a little longer in a failover."""
UNSAVED = ("not_saving", "unsaved_raised", "saving_again", "disk_filling")


def is_saved(body):
    return all(change["change"] not in UNSAVED for change in body["changes"])


def handled(history):
    """The saved deliveries that get through. An unsaved one's number counts as the last one too."""
    last = -1
    for delivery in history.events["delivery"]:
        if delivery["accepted"] and delivery["body"]["sequence"] > last:
            last = delivery["body"]["sequence"]
            if is_saved(delivery["body"]):
                yield delivery["body"]


def breaches(history, found, speed):
    """`found` holds the alarms that the rounds imply."""
    if not history.events["start"][0].get("webhook"):
        return
    changes = [change for body in handled(history) for change in body["changes"]]
    own = [change for change in changes if not change.get("fed")]
    rules = _of_rounds(history, own, found), _of_actions(history, changes), _shelves(history, own)
    for text in chain(_repeats(history), _dates(history, own, speed), *rules):
        yield "webhook", text


def _repeats(history):
    """A station that cannot save may send one more copy of each delivery that it has not seen accepted."""
    bodies, accepted_s, again, stopped = {}, {}, set(), {}
    for delivery in history.events["delivery"]:
        sequence = delivery["body"]["sequence"]
        if not is_saved(delivery["body"]):
            for change in delivery["body"]["changes"]:
                if change["change"] == "not_saving" and "cannot save" in change["reason"]:
                    stopped[change["alarm"]] = change["round"], _noted(history, accepted_s, change["round"])
                elif change["change"] == "saving_again":
                    stopped.pop(change["alarm"], None)
            continue
        if bodies.setdefault(sequence, delivery["body"]) != delivery["body"]:
            yield f"delivery {sequence} came again with other content"
        number = min((change["round"] for change in delivery["body"]["changes"]), default=math.inf)
        senders = [known for end, known in stopped.values() if number < end and sequence not in known]
        if senders:
            senders[0].update([sequence] * delivery["accepted"])
            continue
        again = again | {sequence} if sequence in accepted_s else set()
        if len(again) > MOST_REPEATS:
            yield f"more than {MOST_REPEATS} deliveries came again, from {min(again)} on"
            again = set()
        if delivery["accepted"]:
            accepted_s.setdefault(sequence, delivery["t"])


def _noted(history, accepted_s, rounds):
    """The deliveries that a log of so many rounds must know as accepted."""
    saved_s = history.first_s.get(rounds - 2, -math.inf)
    return {*[sequence for sequence, t in accepted_s.items() if t < saved_s][:-MOST_REPEATS]}


def _of_rounds(history, changes, found):
    last = max((stop["last"] for stop in history.events["stop"]), default=-1)
    due = Counter()
    for alarm, episode in found.items():
        rises = [("raised", number) for number in (episode.raised, *episode.escalations)]
        for change, number in (
            *rises,
            *(("hidden", each) for each in episode.hidden),
            ("cleared", episode.cleared),
        ):
            due[number, change, alarm, episode.sizes.get(number, episode.sensors)] += int(number <= last)
    given = Counter(
        (change["round"], change["change"], change["alarm"], change["sensors"]["count"])
        for change in changes
        if change["change"] in ("raised", "hidden", "cleared") and change["round"] <= last
    )
    for what, wrong in (("never came", due - given), ("came unfounded", given - due)):
        for number, change, alarm, sensors in sorted(wrong):
            yield f"{what}: {alarm} of {sensors} sensors was {change} in round {number}"
    for change in changes:
        exists = change["alarm"] in found and found[change["alarm"]].raised <= change["round"]
        if change["change"] in ("shelved", "unshelved") and change["round"] <= last and not exists:
            yield f"{change['alarm']} was {change['change']} in round {change['round']}, but not yet raised"
    for before, change in pairwise(changes):
        if change["round"] < before["round"]:
            yield f"a change of round {change['round']} came after one of round {before['round']}"


def _of_actions(history, changes):
    """Each action has a comment of its own. One that was confirmed before another was sent comes first."""
    sent = {act["comment"]: ("acknowledged", act["alarm"]) for act in history.events["act"]}
    sent |= {act["comment"]: ("shelved", act["alarm"]) for act in history.events["shelving"]}
    sent |= {act["comment"]: ("reset", act["alarm"]) for act in history.events["resetting"]}
    places, seen = {}, set()
    for place, change in enumerate(change for change in changes if change["action"]):
        comment = change["action"]["comment"]
        kind, named = sent.get(comment, (None, None))
        # Just after the alarm that it names, a shelving also changes the others of that sensor.
        follows = (
            kind == "shelved" and places.get(comment) == place - 1 and tag(named) == tag(change["alarm"])
        )
        asked = kind == change["change"] and (named == change["alarm"] or follows)
        if (comment, change["alarm"]) in seen or not asked:
            yield f"nobody asked for this, or it came under two numbers: {change['change']} {comment}"
        seen.add((comment, change["alarm"]))
        places[comment] = place
    confirmed = history.confirmed_actions()
    came = [event for event in confirmed if event["comment"] in places]
    for comment in sorted({event["comment"] for event in confirmed} - places.keys()):
        yield f"never came: the confirmed action {comment}"
    earlier = Peak((event["t"], places[event["comment"]]) for event in came)
    for event in came:
        if places[event["comment"]] < earlier.before(event["sent"]):
            yield f"action {event['comment']} came before one that was confirmed before it was sent"


def _dates(history, changes, speed):
    """A shelf is counted from its action's time. That is its round's, or in real time a little later."""
    for change in changes:
        if change["change"] == "shelved" and (own := history.rounds.get(change["round"])):
            latest = history.rounds.get(change["round"] + LATE_ROUNDS) if speed == 1 else own
            time = datetime.fromisoformat(change["action"]["time"])
            if time < datetime.fromisoformat(own["time"]) or (
                latest and time > datetime.fromisoformat(latest["time"])
            ):
                yield f"the shelving of {change['alarm']} after round {change['round']} is dated {time}"


def _by_the_clock(history, change, end):
    """In real time a shelf ends between two rounds. The last is dated before that, and later ones after."""
    rounds = (history.rounds.get(change["round"] + more) for more in (0, LATE_ROUNDS))
    last, later = (each and datetime.fromisoformat(each["time"]) for each in rounds)
    return bool(last) and last < end <= (time := datetime.fromisoformat(change["time"])) <= (later or time)


def _shelves(history, changes):
    spans = {act["comment"]: timedelta(seconds=act["seconds"]) for act in history.events["shelving"]}
    times = [
        (number, datetime.fromisoformat(each["time"])) for number, each in sorted(history.rounds.items())
    ]
    until, freed, ends = {}, {}, {}
    for change, following in zip(changes, [*changes[1:], None], strict=False):
        shelf, number = tag(change["alarm"]), change["round"]
        if change["change"] == "unshelved":
            # A shelf may hold several alarms of one sensor, and frees each once.
            due, alarms = (until.pop(shelf), ()) if shelf in until else freed.get((shelf, number), (None, ()))
            freed[shelf, number] = due, (*alarms, change["alarm"])
            due = None if change["alarm"] in alarms else due
            is_reset = (
                due is not None
                and following
                and (following["change"], following["alarm"]) == ("reset", change["alarm"])
            )
            is_on_time = due == number or (due is not None and _by_the_clock(history, change, ends[shelf]))
            if not (is_on_time or is_reset or (due == math.inf and number not in history.rounds)):
                yield f"{change['alarm']} was unshelved in round {number}, when no shelving of it ran out"
            continue
        for overdue in [each for each, end in until.items() if end <= number]:
            yield f"never came: {overdue} was unshelved in round {until.pop(overdue)}"
        if change["change"] == "shelved":
            action = change["action"]
            end = ends[shelf] = datetime.fromisoformat(action["time"]) + spans.get(
                action["comment"], timedelta()
            )
            until[shelf] = next((each for each, time in times if each > number and time >= end), math.inf)
        # An acknowledgement may be of an older alarm, and a merging of another name. No shelf holds those.
        if change["shelved"] != (shelf in until) and (
            change["shelved"] or change["change"] not in ("acknowledged", "merged")
        ):
            yield f"{change['alarm']} was {change['change']} in round {number}, with a wrong `shelved`"
