"""The alarms that the saved rounds imply, as docs/alarms.md has it, and whether each station listed those.

The stations' events are asked only when something happened between two rounds: an action, or a rise from
a page. Whether it was allowed to happen is judged here. `late_alarms.py` judges what late verdicts have a
part in.
"""

from collections import defaultdict
from datetime import datetime
from functools import cache
from itertools import count, takewhile

import numpy as np

from harness.promises import late_alarms, limits
from harness.promises.outliers import Episode, Outliers, in_steps, new_id
from harness.promises.truth import EXACT

LAG_ROUNDS = 3
"""By which a station and the clients may differ in the rounds that they know."""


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
    unreached |= truth.mask(round.get("lost_relays", ()))
    heard = ~unreached & (round["status"] in EXACT)
    return {
        "outlier": (flagged, heard & ~blank & judged & ~flagged),
        "unreached": (unreached, heard),
        "no_reading": (blank, heard & ~blank),
    }


def _delay(kind, truth):
    return truth.alarms["on_rounds" if kind == "outlier" else "unreached_rounds"]


def _ticks(history, truth):
    """By kind."""
    return {
        kind: late_alarms.Ticks(
            history, truth, lambda *of, kind=kind: _evidence(*of)[kind], _delay(kind, truth)
        )
        for kind in ("outlier", "unreached", "no_reading")
    }


def _pages(history):
    changes = (change for each in history.events["delivery"] for change in each["body"]["changes"])
    return [change for change in changes if change["change"] == "unsaved_raised" and not change.get("fed")]


def paged(history):
    return {change["alarm"] for change in _pages(history)}


def groundless_pages(history, truth):
    """A page grants its alarm a place in the log, so some verdict on its round must list its sensors."""
    verdicts = [*history.bodies.values(), *(v for each in history.events["late"] for v in each["verdicts"])]
    for page in _pages(history):
        sensors = [sensor for span in page["sensors"]["ranges"] for sensor in range(*span)]
        own = (each for each in verdicts if each["tick"] == page["round"])
        evidence = (_evidence(each, truth.of(each)) | {"limit": limits.beyond(each, truth)} for each in own)
        if not any(page["kind"] in each and each[page["kind"]][0][sensors].all() for each in evidence):
            yield "alarms", f"{page['alarm']} was paged, but no verdict on round {page['round']} lists it"


def _logged_early(history):
    """The paged ids that reached the log before the rounds that they name."""
    pages = paged(history) | {*history.events["paged before"]}
    named = {alarm: int(alarm.rpartition("-")[2].partition(".")[0]) for alarm in pages}
    served = (event for page in history.events["events"] for event in page["events"])
    return {event["alarm"] for event in served if event["round"] < named.get(event["alarm"], 0)}


def _own_rises(history):
    """The sensor and the round of each outlier's rise, but for those that only the end of a shelf repeats."""
    found, shelved, muted = set(), set(), set()
    for event in (each for each in late_alarms.served(history) if each["alarm"].startswith("outlier")):
        alarm, change = event["alarm"], event["change"]
        if change == "raised" and (alarm in shelved or alarm not in muted):
            found.add((int(alarm.split("-")[1]), event["round"]))
        if change in ("shelved", "unshelved"):
            (shelved.add if change == "shelved" else shelved.discard)(alarm)
        elif change in ("raised", "acknowledged"):
            (muted.add if change == "raised" and alarm in shelved else muted.discard)(alarm)
    return found


def _between_rounds(history):
    """By the round before: the actions that were sent, the ends of shelves, and the rises from pages."""
    pages = paged(history) | {*history.events["paged before"]}
    resets = {act["comment"]: act for act in history.events["resetting"]}
    between, events = defaultdict(list), late_alarms.served(history)
    for event, following in zip(events, [*events[1:], None], strict=False):
        act, kind = resets.get(event["comment"]), event["alarm"].split("-")[0]
        is_for_a_reset = event["change"] == "unshelved" and following and following["change"] == "reset"
        if event["change"] == "reset" and act and act["alarm"] == event["alarm"]:
            between[event["round"]].append(event | {"seen": act["round"]})
        elif event["change"] in ("acknowledged", "shelved", "unshelved") and kind == "outlier":
            between[event["round"]] += [event] * (not is_for_a_reset or following["alarm"] != event["alarm"])
        elif event["change"] == "raised" and event["alarm"] in pages:
            between[event["round"]].append(event | {"kind": kind, "sensors": late_alarms.sensors_of(event)})
    return between


class Shared:
    """The alarms of one kind that sensors share."""

    def __init__(self, kind, found, sensors, taken=()):
        self.kind, self.found, self.taken = kind, found, taken
        self.alarm, self.streak = np.full(sensors, "", object), np.zeros(sensors)
        self.empty, self.rises = 0, set()

    def weight(self, round, truth):
        """Rounds without any reading count only once a record is overdue, and then all at once."""
        if self.kind == "no_reading" and round["no_reading"] and not round["covered"]:
            self.empty += 1
            overdue = min(np.ceil(120 / truth.round_seconds), _delay(self.kind, truth))
            return overdue if self.empty == overdue else int(self.empty > overdue)
        self.empty *= not round["covered"]
        return 1

    def take(self, round, truth, present, absent):
        number, present = round["round"], present * self.weight(round, truth)
        in_use = truth.in_use | (truth.relays & (self.kind == "unreached"))
        before, up = {*self.alarm}, self.alarm != ""
        rising = np.maximum(self.streak + present - absent / 2, 0)
        self.streak = np.where(up, (self.streak + absent) * (present == 0), rising) * in_use
        turned = self.streak >= np.where(up, truth.alarms["off_rounds"], _delay(self.kind, truth))
        self.alarm[turned | ~in_use], self.streak[turned] = "", 0
        for alarm in before - {*self.alarm, ""}:
            self.found[alarm].cleared = number
        self.open(new_id(f"{self.kind}-{number}", self.taken), number, np.flatnonzero(turned & ~up))

    def open(self, alarm, number, sensors, between=False):
        if free := [sensor for sensor in sensors if not self.alarm[sensor]]:
            self.alarm[free], self.streak[free] = alarm, 0
            self.found[alarm] = Episode(number, len(free), between=between)
            self.rises |= {(number, int(sensor)) for sensor in free}


def _from_rounds(history, truth):
    """The alarms without late verdicts, the shared ones by kind, and how many rounds that went by."""
    found, revision, between = {}, 0, _between_rounds(history)
    taken = _logged_early(history)
    outliers = Outliers(found, len(truth.names), taken, _own_rises(history))
    shared = {kind: Shared(kind, found, len(truth.names), taken) for kind in ("unreached", "no_reading")}
    numbers = list(takewhile(history.rounds.__contains__, count()))
    for number in numbers:
        round = history.rounds[number]
        while revision < round["revision"] and revision + 1 in truth.under:
            revision += 1
            outliers.revise(truth, truth := truth.under[revision])
        if number in history.events["kept rounds"]:
            outliers.restore()
        evidence = _evidence(round, truth)
        if round["status"] == "refused":
            outliers.hold(number)
        else:
            outliers.take(round, truth, evidence["outlier"][1])
        for kind, alarms in shared.items():
            alarms.take(round, truth, *evidence[kind])
        for event in between[number]:
            if event["change"] == "reset":
                outliers.reset(event["alarm"], number, event["seen"])
            elif event["change"] == "acknowledged":
                outliers.acknowledge(event["alarm"])
            elif event["change"] != "raised":
                outliers.shelve(event["alarm"], number, event["change"] == "shelved")
            elif event["alarm"] not in found and event["kind"] in shared:
                shared[event["kind"]].open(event["alarm"], number, event["sensors"], between=True)
            elif event["alarm"] not in found and event["kind"] == "outlier":
                entry = in_steps(event["reading"], truth)
                outliers.open(event["alarm"], Episode(number, 1, between=True), entry, truth)
    for kept in history.events["kept rounds"]:
        _raise_restored_absences(history, found, kept)
    return found, shared, len(numbers)


def _raise_restored_absences(history, found, kept):
    """Each that is from the `kept` rounds may rise once more."""
    for event in late_alarms.served(history):
        episode, is_absence = found.get(event["alarm"]), not event["alarm"].startswith("outlier")
        if episode and is_absence and event["change"] == "raised" and episode.raised < kept <= event["round"]:
            episode.escalations = episode.escalations or [event["round"]]


def episodes(history, truth):
    """Every alarm by its id, and how many rounds that was worked out from."""
    found, _, rounds = _from_rounds(history, truth)
    for kind, own in _ticks(history, truth).items() if history.events["events"] else ():
        # Whether one sensor joins a shared alarm can change the ids of all the later ones.
        stirred = own.stirred if kind == "outlier" else np.full_like(own.stirred, own.stirred.any())
        for alarm in [each for each in found if each.split("-")[0] == kind]:
            if stirred[int(alarm.split("-")[1]) if kind == "outlier" else 0]:
                del found[alarm]
        found |= late_alarms.episodes(history, truth, kind, stirred)
    return found | limits.episodes(history, truth), rounds


def _of_the_other_sensors(history, truth, by_kind):
    """Late verdicts can change shared alarms' ids, but not when a sensor that they leave alone gets one."""
    kinds = [kind for kind in ("unreached", "no_reading") if by_kind[kind].stirred.any()]
    if not (kinds and history.events["events"]):
        return
    _, shared, rounds = _from_rounds(history, truth)
    last = min(max((stop["last"] for stop in history.events["stop"]), default=-1), rounds - 1)
    rises = [each for each in late_alarms.served(history) if each["change"] == "raised"]
    for kind in kinds:
        own = (each for each in rises if each["alarm"].startswith(kind))
        given = {(each["round"], sensor) for each in own for sensor in late_alarms.sensors_of(each)}
        for what, pairs in (
            ("had no", shared[kind].rises - given),
            ("was not due its", given - shared[kind].rises),
        ):
            judged = {(n, sensor) for n, sensor in pairs if n <= last and not by_kind[kind].stirred[sensor]}
            for number, sensor in sorted(judged)[:1]:
                yield "alarms", f"{truth.names[sensor]} {what} {kind} alarm in round {number}"


def of_late_verdicts(history, truth, found):
    yield from _of_the_other_sensors(history, truth, by_kind := _ticks(history, truth))
    for kind, ticks in (
        *by_kind.items(),
        *(("limit", each) for each in limits.ticks(history, truth)),
    ):
        yield from late_alarms.unalarmed_spells(history, truth, kind, ticks, found)
    pages = paged(history) | {*history.events["paged before"]}
    for kind, ticks in by_kind.items():
        yield from late_alarms.groundless_rises(history, kind, ticks, pages)
    for kind in "unreached", "no_reading":
        yield from late_alarms.early_ends(history, truth, kind, by_kind[kind])
    yield from late_alarms.untold_growth(history, truth, by_kind["outlier"])


def _states(episode, number):
    """After that round: without an acknowledgement, and with one. A reset after it may show or not."""
    if number < episode.cleared or (number == episode.cleared and episode.resettable):
        return "new", "standing"
    return ("closed" if episode.resettable else "returned"), "closed"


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

    reset_in = {each["alarm"]: each["notes"] for each in history.events["reset"] if each["code"] == 200}
    shelvings = {event["comment"]: tag(event["alarm"]) for event in history.events["shelving"]}
    for listing in history.events["alarms"]:
        number = listing["round"]
        if number is None or number >= rounds:
            continue
        newest = history.newest_before(listing["t"]) + 1
        who = f"after round {number}, station {listing['station']}"
        raised = {alarm: episode for alarm, episode in found.items() if episode.raised <= number}
        for alarm in sorted(listing["states"].keys() - raised.keys()):
            yield "alarms", f"{who} lists {alarm}, which the rounds do not raise"
        for alarm, episode in raised.items():
            state, shelf = listing["states"].get(alarm, "closed"), listing["shelves"].get(alarm)
            unseen, seen = _states(episode, number)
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
            elif reset_in.get(alarm, np.inf) <= listing["notes"] or unseen == "closed":
                allowed = {"closed"}
            is_just_reset = episode.resettable and number == episode.cleared
            if is_just_reset or (episode.between and number == episode.raised):
                allowed.add("closed")
            # A station that cannot save its events judges on, ahead of the list's round.
            ready = {each in episode.resettable for each in range(number, max(number, newest) + 1)}
            if episode.is_read:
                ready = {False, True}
                allowed |= {unseen} if raised_again is not None and state != "closed" else set()
                allowed |= {*_states(episode, number - 1)} if number == episode.cleared else set()
            if state in ("new", "standing") and (alarm in listing.get("resettable", ())) not in ready:
                yield "alarms", f"{who} is wrong about whether {alarm} can be reset"
            if state not in allowed and (listing["whole"] or state != "closed"):
                yield "alarms", f"{who} shows {alarm} as {state}, not as {' or '.join(sorted(allowed))}"


def refusals(history, found):
    """An action gets 409 only if its alarm got worse meanwhile, has been reset, or cannot be."""
    for event in (each for each in history.events["reset"] if each["code"] == 409):
        episode, last = found.get(event["alarm"]), history.newest_before(event["t"]) + LAG_ROUNDS
        rounds = range(event["round"], last + 1)
        if (
            episode
            and not episode.is_read
            and all(episode.can_be_reset(each, event["round"]) for each in rounds)
        ):
            yield "answers", f"refused, though {event['alarm']} could be reset: {event}"
    asked = {event["comment"]: event for event in history.events["act"] + history.events["shelving"]}
    for event in history.events["ack"] + history.events["try"] + history.events["shelved"]:
        if event["code"] == 409 and asked[event["comment"]]["alarm"] not in history.fed_alarms:
            act = asked[event["comment"]]
            first, last = history.newest_before(act["t"]), history.newest_before(event["t"])
            episode = found.get(act["alarm"]) or Episode(0, 0)
            is_over = "seconds" in act and episode.resettable and episode.cleared <= last + LAG_ROUNDS
            rises = *episode.escalations, *episode.relapses
            if not (is_over or episode.is_read) and not any(
                first - LAG_ROUNDS <= each <= last + LAG_ROUNDS for each in rises
            ):
                yield "answers", f"refused, though {act['alarm']} was not raised again just then: {event}"
