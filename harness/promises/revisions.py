"""The promises about revisions of the site: each confirmed one is kept as it was sent, and comes into force.

A `proposal` is what an operator sent and got back: its `comment`, which no other has, its `base`, the hashes
of its `files`, and the last answer's `code`, `revision` and time `t`. One that is `restored` came with a
backup, from before the record began.
"""

from collections import Counter
from itertools import pairwise

from harness.promises.outages import REJOIN_ROUNDS, blinding
from harness.promises.truth import EXACT

DUE_ROUNDS = 4
"""Two rounds may have begun since the last that was served, and a revision starts with the second after."""
LETTER_ROUNDS = 10


def comments(history):
    """By revision, as first listed."""
    listed = {}
    for listing in history.events["revisions"]:
        for each in listing["revisions"]:
            listed.setdefault(each["revision"], each["comment"])
    return listed


def breaches(history, truth, faults):
    listed = comments(history)
    yield from (("revised", text) for text in (*_one_list(history, listed), *_kept(history, listed)))
    yield from (("in force", text) for text in _in_force(history))
    yield from (("letters", text) for text in _letters(history, truth, faults))


def _one_list(history, listed):
    for listing in history.events["revisions"]:
        for number, each in enumerate(listing["revisions"]):
            if (each["revision"], each["comment"]) != (number, listed.get(number)):
                yield f"station {listing['station']} listed {each} in place of {listed.get(number)!r}"
    for comment, times in Counter(comment for number, comment in listed.items() if number).items():
        if times > 1:
            yield f"revision {comment!r} is saved {times} times"


def _kept(history, listed):
    audits = {each["station"]: each["revisions"] for each in history.events["revisions"] if each["audit"]}
    for proposal in history.events["proposal"]:
        comment, number = proposal["comment"], proposal["base"] + 1
        if proposal["code"] == 409:
            if comment in listed.values() or number not in listed:
                yield f"{comment!r} was told that another had revision {number}, and that is untrue"
        elif (proposal["code"], proposal["revision"]) != (200, number):
            yield f"{comment!r} was neither saved as revision {number} nor overtaken: {proposal}"
        else:
            for station in range(history.stations):
                held = [(each["comment"], each["files"]) for each in audits.get(station, ())]
                if held[number : number + 1] != [(comment, proposal["files"])]:
                    yield f"in the end station {station} lacks the confirmed revision {number} as sent"


def _letters(history, truth, faults):
    """Not judged where events, a lost host or the next revision may be what costs those sensors."""
    blind = [
        range(history.newest_before(fault["start"]), history.newest_before(fault["end"]) + REJOIN_ROUNDS)
        for fault in blinding(faults, history)
    ]
    for before, first in pairwise(round for _, round in sorted(history.rounds.items())):
        numbers = range(first["round"], first["round"] + LETTER_ROUNDS + 1)
        if truth.eventful or first["revision"] <= before["revision"]:
            continue
        rounds = [history.rounds.get(n) for n in numbers if not any(n in span for span in blind)]
        if sum(bool(each) and each["revision"] == first["revision"] for each in rounds) == len(numbers):
            lacking = truth.of(first).in_use & ~truth.mask(before["unreached"])
            for round in rounds:
                lacking &= truth.mask(round["unreached"])
            if names := [truth.names[sensor] for sensor in lacking.nonzero()[0]]:
                yield f"rounds {numbers[0]} to {numbers[-1]} of revision {first['revision']} lack {names}"


def _in_force(history):
    under = {number: round["revision"] for number, round in sorted(history.rounds.items())}
    for before, number in pairwise(under):
        if under[number] < under[before]:
            yield f"round {number} is under revision {under[number]}, after one under {under[before]}"
    for proposal in history.events["proposal"]:
        due = history.newest_before(proposal["t"]) + DUE_ROUNDS
        judged = (n for n in under if n >= due and history.rounds[n]["status"] in EXACT)
        if (
            proposal["code"] == 200
            and not proposal.get("restored")
            and (late := [n for n in judged if under[n] < proposal["revision"]])
        ):
            yield f"revision {proposal['revision']} was due in round {due}, but not in force in {late}"
    firsts = {revision: number for number, revision in reversed(under.items())}
    listings = (each for listing in history.events["revisions"] for each in listing["revisions"])
    for revision, first in {(each["revision"], each["round"]) for each in listings}:
        if first in under and first != firsts.get(revision):
            yield f"revision {revision} is listed from round {first}, but began in {firsts.get(revision)}"
