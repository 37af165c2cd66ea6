"""The checker passes a record that keeps every promise, and names the promise that a doctored one breaks."""

import copy
import hashlib
import json
import random
import shutil
import subprocess
import sys
from collections import Counter
from datetime import datetime, timedelta
from functools import partial

import numpy as np
import polars as pl
import pytest

from harness.fed_records import DOCTORED_FED, FedRun, fed_truth
from harness.promises import limits, reviser
from harness.promises.alarms import episodes, groundless_pages
from harness.promises.check import PROMISES, judge
from harness.promises.history import History, verdicts
from harness.promises.truth import Truth, kth_gaps
from harness.sites import write_site
from harness.web.fake import decide_exactly, served
from harness.web.helpers import answered, get

READINGS = [100, 101, 103, 106, 110, 115, 500, 900, 905, np.nan, 102, 104]
ROUNDS = 40


def entries(*rows, **more):
    return [
        {"sensor": f"S{sensor}", "value": READINGS[sensor], "distance": gap, **more} for sensor, gap in rows
    ]


def saved_round(number, unreached=()):
    """With k = 2, S8 and S7 are 405 and 400 from S6, which is 390 from S4. S7 and S8 have each other."""
    verdict = {
        "too_few": False,
        "threshold": entries((8, 405), (7, 400), (6, 390), certain=not unreached),
        "top": entries((8, 405), (7, 400)),
    }
    return {
        "round": number,
        "clock": 0,
        "tick": number,
        "time": f"1970-01-01T00:{number // 2:02}:{number % 2 * 30:02}Z",
        "status": "partial" if unreached else "complete",
        "reason": None,
        "decided_after_s": 9.0,
        "covered": 11 - len(unreached),
        "unreached": list(unreached),
        "no_reading": ["S9"],
        "channels": {"strain": verdict},
        "revision": 0,
        "previous": f"digest {number - 1}",
        "digest": f"digest {number}",
    }


def change(what, alarm, number, comment=None):
    fields = {"change": what, "alarm": alarm, "round": number, "shelved": what == "shelved"}
    return fields | {
        "sensors": {"count": 1},
        "time": saved_round(number)["time"],
        "action": comment and {"comment": comment, "time": saved_round(number)["time"]},
    }


class Run:
    """At real time: round r is served at 30 r + 9, and an acknowledgement is confirmed each second."""

    def __init__(self):
        self.rounds = [saved_round(n, ["S10", "S11"] if 4 <= n <= 6 else ()) for n in range(ROUNDS)]
        self.served_s = [30 * number + 9 for number in range(ROUNDS)]
        self.followed = list(range(ROUNDS))
        self.confirmed_s = list(range(30 * ROUNDS))
        self.stations, self.extra, self.audit, self.deliveries, self.before = 3, [], {}, [], None
        host = {"hosts": [1], "sensors": [10, 11], "whole_meshes": True, "start": 115, "end": 205}
        station = {"stations": [0], "restart": True, "start": 300, "end": 400}
        self.faults = [{"what": "a host", **host}, {"what": "a station", **station}]

    def add(self, kind, t, **fields):
        self.extra.append({"kind": kind, "t": t, "sent": t - 0.01, "station": 0, "code": 200, **fields})

    def name(self, round):
        content = hashlib.sha256(json.dumps(round).encode()).hexdigest()
        self.add("body", 0, hash=content, body=round)
        return round["round"], content

    def outlier(self, number=2, place=0):
        return self.rounds[number]["channels"]["strain"]["threshold"][place]

    def lists(self, number=2):
        return self.rounds[number]["channels"]["strain"]

    def give_up(self, number, **lists):
        self.rounds[number] |= {"status": "incomplete", "reason": "the deadline came first"}
        self.lists(number).update(lists)

    def refuse(self, number):
        unreached = [f"S{sensor}" for sensor in range(len(READINGS))]
        self.give_up(number, threshold=[], top=[])
        self.rounds[number] |= {"status": "refused", "covered": 0, "unreached": unreached, "no_reading": []}

    def hold_up(self, lost):
        """Nothing is saved while these stations are away."""
        self.faults[1]["stations"] = lost
        self.confirmed_s = [t for t in self.confirmed_s if not 300 < t < 402]
        self.served_s = [402 if 300 < t < 402 else t for t in self.served_s]

    def show_pending(self, *numbers, t=350, station=1, **fields):
        drafts = [saved_round(number) | fields for number in numbers]
        unsaved = [{key: each[key] for key in each if key not in ("previous", "digest")} for each in drafts]
        self.add("pending", t, station=station, rounds=[self.name(draft) for draft in unsaved])

    def list_alarms(self, number, notes=0, t=0, shelves=None, **states):
        """S6 to S8 are always outliers, so their alarms rise in round 2. Only one is acknowledged."""
        states = {"S6": "new", "S7": "new", "S8": "standing" if notes else "new"} | states
        ids = {f"outlier-{name[1:]}-2": state for name, state in states.items() if state}
        blank = {"no_reading-9": "new"} if number >= 9 else {}
        self.add(
            "alarms", t, round=number, notes=notes, whole=True, states=ids | blank, shelves=shelves or {}
        )

    def deliver(self):
        """All that a webhook is due. S6 is shelved for two rounds, and S9 never has a reading."""
        self.add("shelving", 70, alarm="outlier-6-2", comment="later", seconds=45)
        self.add("shelved", 70.5, comment="later")
        timed = [(69, change("raised", f"outlier-{sensor}-2", 2)) for sensor in (6, 7, 8)]
        timed += [(70.5, change("shelved", "outlier-6-2", 2, "later"))]
        timed += [(129, change("unshelved", "outlier-6-2", 4)), (279, change("raised", "no_reading-9", 9))]
        for t in self.confirmed_s:
            timed.append((max(t, 69.5), change("acknowledged", "outlier-8-2", max(2, (t - 9) // 30), str(t))))
        timed.sort(key=lambda pair: pair[0])
        self.deliveries = [{"sequence": 2 * n, "changes": [each]} for n, (_, each) in enumerate(timed)]
        return self.deliveries

    def serve_events(self, changes=None):
        """Each station's whole record, by default as it was delivered. Returns the stations' pages."""
        changes = changes or [body["changes"][0] for body in self.deliver()]
        for station in range(self.stations):
            events = [
                {key: each[key] for key in ("change", "alarm", "round")}
                | {"number": number, "time": self.rounds[each["round"]]["time"]}
                | {"comment": each["action"] and each["action"]["comment"]}
                for number, each in enumerate(changes, 1)
            ]
            self.add("events", 1202, station=station, after=0, audit=True, events=events)
        return [page["events"] for page in self.extra[-self.stations :]]

    def history(self):
        self.add("start", 0, stations=self.stations, webhook=bool(self.deliveries))
        for body in self.deliveries:
            self.add("delivery", 0, accepted=not body.pop("refused", False), body=body)
        self.add("follower", 0, client=0, habit="prompt")
        for number in self.followed:
            content = self.name(self.rounds[number])[1]
            self.add(
                "event", self.served_s[number], station=1, client=0, id=number, round=number, hash=content
            )
        for notes, t in enumerate(self.confirmed_s, 1):
            self.add("act", t, alarm="outlier-8-2", comment=str(t))
            self.add("ack", t, alarm="outlier-8-2", comment=str(t), sensor="S8", notes=notes)
        self.add("stop", 1200, last=ROUNDS - 1)
        whole = {"last": ROUNDS - 1, "notes": 10_000, "alarms": {"S8": {"outlier-8-2": {"comment": "0"}}}}
        for station in range(self.stations):
            self.add("audit", 1201, station=station, **(whole | self.audit))
        return History(self.extra)


def changed_elsewhere(run):
    other = copy.deepcopy(run.rounds[2]) | {"decided_after_s": 9.5}
    run.add("single", 100, asked=2, rounds=[run.name(other)])


def miss_others(run):
    run.rounds[5] = saved_round(5, ["S0", "S10", "S11"])


def late_without_host(run):
    run.served_s[5] += 22


def never_rejoin(run):
    run.rounds[7:] = [saved_round(number, ["S10", "S11"]) for number in range(7, ROUNDS)]


def others_never_return(run):
    run.faults[0]["whole_meshes"] = False
    run.rounds[4:] = [saved_round(n, ["S0", "S10", "S11"] if n < 7 else ["S0"]) for n in range(4, ROUNDS)]


def return_costs_others(run, **fault):
    """The host returns 5 s into round 6, before its verdict."""
    run.faults[0] |= {"whole_meshes": False, "end": 185} | fault
    run.rounds[6] = saved_round(6, ["S0", "S10", "S11"])


def pending_then_refused(run):
    run.stations = 2
    run.hold_up([0])
    run.show_pending(10)
    serve_late(run, saved_round(10))
    run.refuse(10)


def stop_saving(run, seconds):
    run.confirmed_s = [t for t in run.confirmed_s if not 300 < t < 300 + seconds]


def delivery_of(run, what):
    return next(body for body in run.deliveries or run.deliver() if body["changes"][0]["change"] == what)


def lose_delivery(what):
    return lambda run: delivery_of(run, what).update(refused=True)


def swap_deliveries(run, first, second, keys):
    deliveries = run.deliver()
    for key in keys:
        deliveries[first][key], deliveries[second][key] = deliveries[second][key], deliveries[first][key]


def deliver_again(run, count, **other):
    deliveries = run.deliveries or run.deliver()
    deliveries[100:100] = [body | other for body in deliveries[100 - count : 100]]


def deliver_late(run):
    late = delivery_of(run, "raised")["changes"].pop()
    run.deliveries[-1]["changes"].append(late)


def shelve_too_long(run):
    run.add("shelving", 70, alarm="outlier-6-2", comment="later", seconds=45)
    run.list_alarms(
        4, S6="shelved", shelves={"outlier-6-2": {"comment": "later", "until": saved_round(4)["time"]}}
    )


def postdate_shelving(run):
    """The shelf ends when the false date says, so only the date gives it away."""
    delivery_of(run, "shelved")["changes"][0]["action"]["time"] = saved_round(6)["time"]
    ending = delivery_of(run, "unshelved")
    ending["changes"] = [change("unshelved", "outlier-6-2", 8)]
    run.deliveries.sort(key=lambda body: body["changes"][0]["round"])
    for place, body in enumerate(run.deliveries):
        body["sequence"] = 2 * place


def serve_late(run, *verdicts, station=0):
    run.add("late", 1201, station=station, verdicts=[each | {"round": n} for n, each in enumerate(verdicts)])


def save_late_verdicts(run):
    """On a clock that no round has, and without its neighbours, S0 is an outlier."""
    rows, unreached = ((0, 800), (8, 405), (6, 400), (7, 400)), [f"S{n}" for n in (1, 2, 3, 4, 5, 10, 11)]
    lists = {"too_few": False, "threshold": entries(*rows, certain=False), "top": entries(*rows[:2])}
    serve_late(
        run, *(saved_round(n, unreached) | {"channels": {"strain": lists}, "clock": 7} for n in range(3))
    )


def count_a_late_verdict(run):
    run.add("status", 900, status={"saving": True, "serving": True, "last_saved": 29, "late": 1})
    serve_late(run)


def send_a_fifth(run):
    run.add("health", 1100, shares=[(36, 0.2)])


def misdate(run, seconds):
    for round in run.rounds:
        round["time"] = (datetime.fromisoformat(round["time"]) + timedelta(seconds=seconds)).isoformat()


def save_keyed(run, times):
    """One more action, which was sent three times under one key."""
    run.add("insisted", 1199.5, comment="keyed", tries=3)
    plain = [change("acknowledged", "outlier-8-2", 2, str(t)) for t in run.confirmed_s]
    run.serve_events(plain + [change("acknowledged", "outlier-8-2", 2, "keyed")] * times)


def save_in_another_order(run):
    for events in run.serve_events():
        events[50]["comment"], events[51]["comment"] = events[51]["comment"], events[50]["comment"]


def misdate_an_event(run):
    for events in run.serve_events():
        events[0]["time"] = run.rounds[0]["time"]


def propose(run, comment, code=200, t=590):
    run.add("proposal", t, comment=comment, base=0, files={"f": comment}, code=code, revision=1)


def revise(run, first=22):
    """Revision 1 is confirmed after round 19, and a rival is told. Returns the stations' last lists."""
    propose(run, "ours")
    propose(run, "theirs", 409)
    for round in run.rounds[first:]:
        round["revision"] = 1
    for station in range(run.stations):
        saved = [(0, 0, ""), (1, first, "ours")]
        listed = [
            {"revision": n, "round": at, "comment": text, "files": {"f": text}} for n, at, text in saved
        ]
        run.add("revisions", 1201, station=station, audit=True, revisions=listed)
    return [listing["revisions"] for listing in run.extra[-run.stations :]]


def never_join(run):
    revise(run)
    run.faults.pop(0)
    for number in range(22, 33):
        run.rounds[number] = saved_round(number, ["S0"]) | {"revision": 1}


def drop_a_pending_verdict(run, **fault):
    run.show_pending(10, t=305, station=0)
    run.refuse(10)
    run.faults[1] |= {"restart": False} | fault


def pending_at_a_cut_off_station(run, **fault):
    drop_a_pending_verdict(run, **fault)
    serve_late(run, saved_round(10))


def date_an_action(run, number):
    """The last one, which follows round 39."""
    for events in run.serve_events():
        events[-1]["time"] = saved_round(number)["time"]


def restore(run):
    """The backup was made after round 19. Returns the record before the loss, whose later part is gone."""
    before = Run()
    before.rounds[20:] = [round | {"digest": "lost"} for round in before.rounds[20:]]
    for events in before.serve_events():
        del events[500:]
    for page in before.extra[-before.stations :]:
        page["t"] = 550
    run.serve_events()
    del run.deliveries[:500]
    for body in run.deliveries:
        body["sequence"] += 10_000
    run.before, run.faults[0]["backup"] = before, 600
    return before


def snapshot(run, lost=False, **doctored):
    """Of round 5, which lacks S10 and S11. `doctored` gives the value and the reason of some sensors."""
    found = {f"S{n}": (value, None) for n, value in enumerate(READINGS)}
    found |= {"S9": (None, "no_reading"), "S11": (None, "restarted")} | doctored
    rows = [
        {"sensor": name, "value": value, "reason": why, "channel": "strain", "unreached": len(name) > 2}
        for name, (value, why) in found.items()
    ]
    lacking = Counter(why for _, why in found.values() if why)
    body = {"round": 5, "revision": 0, "state": "done", "readings": rows}
    body |= {"sensors": 12, "values": 12 - lacking.total(), "recovered": 1}
    serve_fetched(
        run, "snapshot", body | {"lacking": [{"reason": r, "count": n} for r, n in lacking.items()]}
    )
    if lost:
        run.extra.pop()


def past(run, value=500, median=500):
    reading = {"round": 2, "time": saved_round(2)["time"], "revision": 0, "channel": "strain", "value": value}
    body = {"round": 5, "sensor": "S6", "state": "done", "lacking": [], "hour_rounds": 4}
    serve_fetched(run, "history", body | {"readings": [reading], "medians": [reading | {"value": median}]})


def serve_fetched(run, kind, body):
    run.add("fetched", 500, hash=kind, body=body)
    run.add(kind, 500, hash=kind, audit=False)
    for station in range(run.stations):
        run.add(kind, 1202, station=station, hash=kind, audit=True)


DOCTORED = {
    "a snapshot has a wrong value": ("fetched", partial(snapshot, S0=(101, None))),
    "a snapshot denies a reading": ("fetched", partial(snapshot, S0=(None, "no_reading"))),
    "a snapshot invents a reboot": ("fetched", partial(snapshot, S0=(None, "restarted"))),
    "a station loses a snapshot": ("fetched", partial(snapshot, lost=True)),
    "a confirmed wish is lost": ("fetched", lambda run: run.add("wish", 500, of="snapshot", round=5)),
    "a history has a wrong value": ("fetched", partial(past, value=501)),
    "a history has a wrong median": ("fetched", partial(past, median=501)),
    "a reading is beyond no such limit": (
        "exact",
        lambda run: run.lists().update(beyond=[{"limit": "high", "sensors": ["S8"], "furthest": []}]),
    ),
    "a cut-off station's verdict is thrown away": ("late", drop_a_pending_verdict),
    "a restart loses a verdict": ("late", partial(drop_a_pending_verdict, restart=True, damaged=[1])),
    "a round is saved as late too": ("late", lambda run: serve_late(run, saved_round(2))),
    "a late verdict is saved twice": ("late", lambda run: serve_late(run, saved_round(5), saved_round(5))),
    "a late verdict is wrong": ("late", lambda run: serve_late(run, saved_round(5) | {"covered": 3})),
    "a refusal is saved as late": ("late", lambda run: (run.refuse(10), serve_late(run, run.rounds[10]))),
    "a late verdict that was counted is gone": ("late", count_a_late_verdict),
    "stations differ in a late verdict": (
        "late",
        lambda run: (serve_late(run, saved_round(4)), serve_late(run, saved_round(5), station=1)),
    ),
    "a round of hosts has another tick": ("late", lambda run: run.rounds[20].update(tick=50)),
    "a restore changes an earlier round": ("restored", lambda run: restore(run).rounds[19].update(digest="")),
    "a restore changes an earlier event": (
        "restored",
        lambda run: restore(run).extra[-3]["events"][9].update(alarm="x"),
    ),
    "a delivery is lost after a restore": ("restored", lambda run: (restore(run), run.deliveries.pop(9))),
    "a delivery has an old number after a restore": (
        "restored",
        lambda run: (restore(run), run.deliveries[0].update(sequence=7)),
    ),
    "a revision costs a sensor 11 rounds": ("letters", never_join),
    "a pending round is refused with no fault": (
        "pending",
        lambda run: (run.show_pending(20, t=605), run.refuse(20), serve_late(run, saved_round(20))),
    ),
    "a pending round is saved with less coverage": (
        "pending",
        lambda run: (run.show_pending(5, t=155), serve_late(run, saved_round(5))),
    ),
    "a pending round is refused though a third station reaches it": (
        "pending",
        partial(pending_at_a_cut_off_station, in_part=True),
    ),
    "a pending round is refused after its station's return": (
        "pending",
        partial(pending_at_a_cut_off_station, start=290, end=303),
    ),
    "a saved round is called pending": ("pending", lambda run: run.show_pending(11)),
    "a saved round is called pending after a restart": (
        "pending",
        lambda run: (run.faults[1].update(stations=[1], start=345), run.show_pending(11)),
    ),
    "pending rounds are out of order": ("pending", lambda run: run.show_pending(12, 12, t=365)),
    "pending rounds share a time": (
        "time",
        lambda run: run.show_pending(12, 13, t=365, time=saved_round(12)["time"]),
    ),
    "a pending round is dated in the future": ("time", lambda run: run.show_pending(12)),
    "an action is dated in the future": ("time", partial(date_an_action, number=41)),
    "an action is dated before its round": ("time", partial(date_an_action, number=38)),
    "a status gives a false time": (
        "time",
        lambda run: run.add(
            "status", 33, status={"saving": 1, "serving": 1, "last_saved": 0, "now": saved_round(1)["time"]}
        ),
    ),
    "a confirmed revision is lost": ("revised", lambda run: revise(run)[2].pop()),
    "a revision's file is changed": ("revised", lambda run: revise(run)[1][1].update(files={"f": "other"})),
    "two revisions on one base are confirmed": ("revised", lambda run: (revise(run), propose(run, "also"))),
    "an overtaken revision is saved": ("revised", lambda run: (revise(run), propose(run, "ours", 409))),
    "a revision is overtaken by none": ("revised", lambda run: propose(run, "ours", 409)),
    "a revision comes into force late": ("in force", partial(revise, first=24)),
    "the revision goes back": ("in force", lambda run: (revise(run, 20), run.rounds[21].update(revision=0))),
    "a round names an unknown revision": ("in force", lambda run: run.rounds[-1].update(revision=2)),
    "a revision is listed from another round": ("in force", lambda run: revise(run)[0][1].update(round=23)),
    "an outlier is missing": ("exact", lambda run: run.lists()["threshold"].pop()),
    "an outlier is extra": (
        "exact",
        lambda run: run.lists(5)["threshold"].extend(entries((5, 9), certain=False)),
    ),
    "a distance is one step out": ("exact", lambda run: run.outlier().update(distance=404)),
    "a value is a tenth of a step out": ("exact", lambda run: run.outlier().update(value=905.1)),
    "the ranking is reversed": ("exact", lambda run: run.lists()["top"].reverse()),
    "too_few hides a verdict": ("exact", lambda run: run.lists().update(too_few=True)),
    "a sensor is silently dropped": ("coverage", lambda run: run.rounds[2].update(covered=10)),
    "a blank is called covered": ("coverage", lambda run: run.rounds[2].update(no_reading=[], covered=12)),
    "a sensor is listed twice": ("coverage", lambda run: run.rounds[5]["no_reading"].append("S10")),
    "a partial round is called complete": ("status", lambda run: run.rounds[5].update(status="complete")),
    "an exact round missed its deadline": ("status", lambda run: run.rounds[20].update(decided_after_s=30.5)),
    "an incomplete ranking skips the first": ("proved", lambda run: run.give_up(2, top=entries((7, 400)))),
    "an incomplete round guesses": (
        "proved",
        lambda run: run.give_up(2, threshold=entries((6, 391), certain=True)),
    ),
    "two unreached could clear a certain outlier": (
        "certain",
        lambda run: run.outlier(5).update(certain=True),
    ),
    "an outlier is in doubt with none unreached": (
        "certain",
        lambda run: run.outlier().update(certain=False),
    ),
    "another station has other content": ("unchanged", changed_elsewhere),
    "a follower gets a round twice": ("in order", lambda run: run.followed.insert(3, 2)),
    "a follower skips a round": ("in order", lambda run: run.followed.remove(20)),
    "a follower never gets the last round": ("in order", lambda run: run.followed.pop()),
    "a page starts late": (
        "in order",
        lambda run: run.add("page", 200, after=0, limit=5, rounds=[run.name(run.rounds[2])]),
    ),
    "a digest does not chain": ("chain", lambda run: run.rounds[3].update(previous="other")),
    "the time jumps": ("chain", lambda run: run.rounds[3].update(time="1970-01-01T00:01:31Z")),
    "every round is dated 104 s early": ("time", lambda run: misdate(run, -104)),
    "every round is served before its time": ("time", lambda run: misdate(run, 12)),
    "a restarted station denies a round": (
        "caught up",
        lambda run: run.add("single", 401, asked=12, rounds=[]),
    ),
    "a station forgets what it served": (
        "caught up",
        lambda run: run.add("page", 100, station=1, after=1, limit=5, rounds=[]),
    ),
    "a station ends without the last round": ("nothing lost", lambda run: run.audit.update(last=ROUNDS - 2)),
    "a station ends with too few notes": ("nothing lost", lambda run: run.audit.update(notes=7)),
    "an acknowledgement is gone": ("nothing lost", lambda run: run.audit.update(alarms={"S8": {}})),
    "the notes go back": ("nothing lost", lambda run: run.add("ack", 50, alarm="x", sensor=None, notes=7)),
    "a request crashes": ("answers", lambda run: run.add("pending", 50, code=500, rounds=[])),
    "an action is refused without cause": ("answers", lambda run: run.add("try", 50, code=409, comment="5")),
    "saving stops for 6 s": ("failover", lambda run: stop_saving(run, 6)),
    "two rounds are not exact": ("failover", lambda run: (run.give_up(10), run.refuse(11))),
    "one station of two saves": (
        "pair",
        lambda run: (setattr(run, "stations", 2), run.show_pending(11, t=335)),
    ),
    "a survivor does not detect": ("pending", lambda run: run.hold_up([0, 2])),
    "a pending round is lost": ("pending", pending_then_refused),
    "unseen rounds get verdicts": (
        "refused",
        lambda run: (run.hold_up([0, 1, 2]), run.faults[1].update(start=299)),
    ),
    "a dead host is covered": ("host", lambda run: run.rounds.__setitem__(5, saved_round(5))),
    "a dead host costs others' sensors": ("host", miss_others),
    "a dead host makes a round late": ("host", late_without_host),
    "a host never rejoins": ("rejoin", never_rejoin),
    "the sensors behind a host never return": ("rejoin", others_never_return),
    "sensors drop out after a return": (
        "stay",
        lambda run: run.rounds.__setitem__(8, saved_round(8, ["S0"])),
    ),
    "others' sensors drop out in the round of a return": ("stay", return_costs_others),
    "an alarm is not listed": ("alarms", lambda run: run.list_alarms(5, S7=None)),
    "an alarm rises a round early": ("alarms", lambda run: run.list_alarms(1)),
    "an alarm clears while its outlier stays": ("alarms", lambda run: run.list_alarms(20, S7="returned")),
    "a confirmed acknowledgement does not show": ("alarms", lambda run: run.list_alarms(5, 9, 99, S8="new")),
    "an alarm is acknowledged by nobody": ("alarms", lambda run: run.list_alarms(5, 9, 99, S7="standing")),
    "a listed outlier is offered for a reset": (
        "alarms",
        lambda run: (run.list_alarms(20), run.extra[-1].update(resettable=["outlier-7-2"])),
    ),
    "a run of late verdicts raises nothing": ("alarms", save_late_verdicts),
    "a shelf outlasts its time": ("alarms", shelve_too_long),
    "a shelf ends before its time": (
        "webhook",
        lambda run: delivery_of(run, "unshelved").update(changes=[change("unshelved", "outlier-6-2", 3)]),
    ),
    "a shelf is lengthened by a late date": ("webhook", postdate_shelving),
    "a raised alarm is not delivered": ("webhook", lose_delivery("raised")),
    "a confirmed action is not delivered": ("webhook", lose_delivery("acknowledged")),
    "the end of a shelf is not delivered": ("webhook", lose_delivery("unshelved")),
    "a shelf ends that never began": (
        "webhook",
        lambda run: run.deliver()[80]["changes"].append(change("unshelved", "outlier-7-2", 2)),
    ),
    "a shelf frees an alarm that never rose": (
        "webhook",
        lambda run: delivery_of(run, "unshelved")["changes"].append(change("unshelved", "outlier-6-3", 4)),
    ),
    "a shelving holds an alarm that never rose": (
        "webhook",
        lambda run: delivery_of(run, "shelved")["changes"].append(
            change("shelved", "outlier-6-1", 2, "later")
        ),
    ),
    "a shelved change does not say so": (
        "webhook",
        lambda run: delivery_of(run, "shelved")["changes"][0].update(shelved=False),
    ),
    "an alarm is cleared without cause": (
        "webhook",
        lambda run: run.deliver()[-1]["changes"].append(change("cleared", "outlier-7-2", 39)),
    ),
    "an action comes under two numbers": (
        "webhook",
        lambda run: run.deliver().append(run.deliveries[-1] | {"sequence": 9999}),
    ),
    "a delivery overtakes another": ("webhook", lambda run: swap_deliveries(run, 50, 51, ["sequence"])),
    "two actions change places": ("webhook", lambda run: swap_deliveries(run, 50, 51, ["changes"])),
    "a round's change comes after a later round's": ("webhook", deliver_late),
    "21 deliveries come again": ("webhook", lambda run: deliver_again(run, 21)),
    "a repeat has other content": ("webhook", lambda run: deliver_again(run, 1, changes=[])),
    "one station has another event": ("events", lambda run: run.serve_events()[2][9].update(alarm="x")),
    "the events skip a number": ("events", lambda run: run.serve_events()[2][9].update(number=11)),
    "a station ends without the last action": ("events", lambda run: run.serve_events()[2].pop()),
    "the webhook has another order than the events": ("events", save_in_another_order),
    "an event lacks its round's time": ("events", misdate_an_event),
    "an action with a key is saved twice": ("once", lambda run: save_keyed(run, 2)),
    "an action with a key is confirmed and not saved": ("once", lambda run: save_keyed(run, 0)),
    "a steady round sends a fifth of raw": ("radio", send_a_fifth),
    "nothing was ever confirmed": ("evidence", lambda run: (run.confirmed_s.clear(), run.faults.pop())),
}


@pytest.fixture(scope="module")
def folder(tmp_path_factory):
    folder, sensors = tmp_path_factory.mktemp("site"), len(READINGS)
    links = [(sensor, sensors) for sensor in range(sensors)]
    write_site(folder, [READINGS] * ROUNDS, links, channels={"strain": {"k": 2, "threshold": 390, "top": 2}})
    return folder


@pytest.fixture(scope="module")
def truth(folder):
    return Truth(folder, revised=[folder])


def broken(truth, run):
    history = run.history()
    for single in history.events["single"]:
        single["code"] = 200 if single["rounds"] else 404
    return judge(truth, history, run.faults, speed=1, before=run.before and run.before.history())[0]


def test_a_record_that_keeps_every_promise_passes(truth):
    run = Run()
    run.give_up(2, threshold=entries((7, 400), certain=True), top=entries((8, 405)))
    run.refuse(10)
    stop_saving(run, 5)
    run.add("health", 1100, shares=[(19, 0.9), (34, 0.5), (36, 0.199)])
    run.add("single", 200, asked=6, rounds=[])
    run.add("page", 401, code=503, after=3, limit=5, rounds=[])
    assert broken(truth, run) == {}


@pytest.mark.parametrize(
    "keep",
    [
        restore,
        pending_at_a_cut_off_station,
        partial(drop_a_pending_verdict, restart=True, damaged=[0]),
        lambda run: run.show_pending(12, t=365),
        partial(date_an_action, number=40),
        lambda run: (never_join(run), run.rounds.__setitem__(32, saved_round(32) | {"revision": 1})),
    ],
    ids=[
        "a restore",
        "a late record",
        "a verdict that is lost with its disk",
        "a pending round",
        "an action's time",
        "a letter in the tenth round",
    ],
)
def test_what_the_promises_allow_passes(truth, keep):
    keep(run := Run())
    assert broken(truth, run) == {}


def test_added_nodes_take_the_next_numbers_and_their_readings_count(folder, tmp_path):
    site = reviser.copy_site(folder, tmp_path / "site")
    (site / "links.csv").write_text("a,b,loss\nS0,G0,0\n" + "".join(f"S0,S{n},0\n" for n in range(1, 12)))
    operator = reviser.Reviser(site, tmp_path / "drafts", [], random.Random(0))
    operator.saved[1] = operator.draft(reviser.add_gateway)[1]
    truth = Truth(site, revised=[operator.saved[1], operator.draft(operator.add_sensors)[1]])
    assert np.flatnonzero(truth.under[2].in_use).tolist() == [*range(12), 14, 15, 16]
    assert list(truth.faults_of(saved_round(2) | {"revision": 1})) == []
    assert "exact" in dict(truth.faults_of(saved_round(2) | {"revision": 2, "covered": 14}))


def test_only_an_unaware_station_s_pending_round_may_be_under_a_revision_that_a_restore_lost(folder, truth):
    (run := Run()).show_pending(12, t=-1, revision=1)
    run.show_pending(13, t=-1, revision=1, covered=5)
    run.show_pending(14, revision=1)
    run.rounds[39]["revision"] = 1
    wrong = {text.split(" names")[0] for _, text in verdicts(run.history(), Truth(folder), lost=truth)}
    assert wrong == {"pending round 13", "pending round 14", "round 39"}


@pytest.mark.parametrize(
    ("kind", "sensor", "breaches"),
    [("outlier", 6, 0), ("outlier", 0, 1), ("unreached", 10, 0), ("unreached", 6, 1)],
)
def test_a_page_needs_a_verdict_that_lists_its_sensors(truth, kind, sensor, breaches):
    fields = {"kind": kind, "sensors": {"ranges": [[sensor, sensor + 1]]}}
    (run := Run()).deliveries = [{"changes": [change("unsaved_raised", "paged", 5) | fields]}]
    assert len(list(groundless_pages(run.history(), truth))) == breaches


def test_a_revision_that_is_kept_and_comes_in_time_passes(truth):
    revise(run := Run(), first=23)
    assert broken(truth, run) == {}


@pytest.mark.parametrize(
    ("edit", "promise"),
    [
        (reviser.k_and_top, "exact"),
        (reviser.resolution, "exact"),
        (reviser.retire, "coverage"),
        (reviser.new_channel, "exact"),
    ],
)
def test_a_round_is_held_against_the_revision_that_it_names(folder, tmp_path, edit, promise):
    draft = reviser.Reviser(folder, tmp_path, [], random.Random(0)).draft(edit)[1]
    truth = Truth(folder, revised=[draft])
    assert list(truth.faults_of(saved_round(2))) == []
    assert promise in dict(truth.faults_of(saved_round(2) | {"revision": 1}))


def test_true_alarms_and_a_webhook_with_refusals_and_twenty_repeats_pass(truth):
    run = Run()
    deliver_again(run, 20)
    run.deliveries.insert(50, run.deliveries[50] | {"refused": True})
    run.list_alarms(2)
    run.list_alarms(
        3, 9, 99, S6="shelved", shelves={"outlier-6-2": {"comment": "later", "until": saved_round(4)["time"]}}
    )
    run.list_alarms(20, 600, 610)
    assert broken(truth, run) == {}


@pytest.mark.parametrize("keep", [Run.serve_events, partial(save_keyed, times=1)], ids=["delivered", "keyed"])
def test_a_true_record_of_events_passes(truth, keep):
    keep(run := Run())
    assert broken(truth, run) == {}


def test_an_action_that_was_refused_must_not_be_saved(truth):
    (run := Run()).serve_events()
    run.add("try", 50, code=409, comment="5")
    assert broken(truth, run)["once"] == ["action 5 was refused with 409, and is saved"]


def test_the_checkers_alarms_skip_missing_data_and_share_one_for_lost_sensors(truth):
    run = Run()
    run.rounds[3:15] = [saved_round(number, ["S8", "S10"]) for number in range(3, 15)]
    for number in range(3, ROUNDS):
        run.lists(number)["threshold"] = entries((7, 400)) if number != 20 and number < 23 else []
    run.give_up(16)
    found, _ = episodes(run.history(), truth)
    assert {
        alarm: (each.raised, each.hidden, each.cleared, each.sensors) for alarm, each in found.items()
    } == {
        "outlier-6-2": (2, [12], np.inf, 1),
        "outlier-7-2": (2, [32], np.inf, 1),
        "outlier-8-2": (2, [25], np.inf, 1),
        "no_reading-9": (9, [], np.inf, 1),
        "unreached-12": (12, [], 25, 2),
    }


def test_the_checker_and_the_product_agree_on_flickering_and_worsening_outliers(tmp_path):
    rng = np.random.default_rng(0)
    readings = np.tile(np.arange(12.0), (200, 1))
    leaps = rng.choice([0, 300], (200, 4), p=[0.95, 0.05]).cumsum(axis=0)
    readings[:, :4] += (100 + leaps) * [1, -1, 3, -3] * (rng.random((200, 4)) < [0.3, 0.5, 0.7, 1])
    with served(write_site(tmp_path / "site", readings, [(0, 12)]), tmp_path) as cluster:
        run = Run()
        for number, row in enumerate(readings):
            cluster.save(decide_exactly(cluster.site, number, row))
        run.rounds = get(f"{cluster.urls[0]}/api/rounds", limit=200)
        run.followed = run.served_s = list(range(200))
        events = answered(f"{cluster.urls[0]}/api/events", limit=1000)
    found, _ = episodes(run.history(), Truth(tmp_path / "site"))
    rises = {(alarm, number) for alarm, each in found.items() for number in (each.raised, *each.escalations)}
    assert rises == {(event["alarm"], event["round"]) for event in events if event["change"] == "raised"}
    assert len(rises) > len(found) > 3


def test_a_host_that_stops_all_rounds_is_a_breach_also_where_deadlines_are_not_judged(truth):
    run = Run()
    run.served_s[4:7] = 206, 207, 208
    assert list(judge(truth, run.history(), run.faults[:1], speed=1.1)[0]) == ["host"]


@pytest.mark.parametrize(
    ("in_control", "blamed"),
    [
        pytest.param({5: ["S0", "S1"]}, 0, id="the same sensors"),
        pytest.param({5: ["S0"]}, 1, id="only one of them"),
        pytest.param({5: ["S2", "S3"]}, 2, id="as many others"),
        pytest.param({4: ["S0", "S1"], 6: ["S0", "S1"]}, 2, id="other rounds"),
    ],
)
def test_a_control_excuses_only_the_sensors_that_it_lacks_in_that_round(folder, tmp_path, in_control, blamed):
    control = tmp_path / "rounds.jsonl"
    control.write_text("\n".join(json.dumps(saved_round(n, in_control.get(n, ()))) for n in range(ROUNDS)))
    run = Run()
    run.rounds[5] = saved_round(5, ["S0", "S1", "S10", "S11"])
    breach = f"a host, after round 3: round 5 lacks {blamed} sensors of other hosts"
    assert broken(Truth(folder, control), run) == ({"host": [breach]} if blamed else {})


@pytest.mark.parametrize(("whole_meshes", "promises"), [(False, []), (True, ["stay"])])
def test_a_short_loss_may_cost_others_sensors_only_on_a_cut_mesh(truth, whole_meshes, promises):
    run = Run()
    run.rounds[4:6] = saved_round(4), saved_round(5)
    return_costs_others(run, start=170, whole_meshes=whole_meshes)
    assert list(broken(truth, run)) == promises


def test_a_hosts_own_sensors_may_drop_out_in_the_round_of_its_return(truth):
    run = Run()
    run.rounds[4:6] = saved_round(4), saved_round(5)
    run.faults[0] |= {"start": 170, "end": 185}
    assert broken(truth, run) == {}


@pytest.mark.parametrize("case", DOCTORED)
def test_a_doctored_record_breaks_just_its_promise(truth, case):
    promise, doctor = DOCTORED[case]
    doctor(run := Run())
    assert list(broken(truth, run)) == [promise]


def test_a_true_snapshot_and_history_pass(truth):
    snapshot(run := Run())
    past(run)
    assert broken(truth, run) == {}


@pytest.mark.parametrize(
    ("hops", "first", "is_true"),
    [(8, 10, True), (7, 10, False), (8, 5, False), (8, 19, False)],
    ids=["since that round", "only 6 hops deeper", "heard since", "after the snapshot was read"],
)
def test_a_revision_explains_a_restart_only_if_it_reinstalled_since(folder, tmp_path, hops, first, is_true):
    deeper = shutil.copytree(folder, tmp_path / "deeper")
    links = (f"S{n},{f'S{n - 1}' if 0 < n < hops else 'G0'},0\n" for n in range(len(READINGS)))
    (deeper / "links.csv").write_text("a,b,loss\n" + "".join(links))
    snapshot(run := Run(), S0=(None, "restarted"))
    for round in run.rounds[first:]:
        round["revision"] = 1
    assert list(broken(Truth(folder, revised=[deeper]), run)) == ([] if is_true else ["fetched"])


def test_a_relay_is_in_no_count_and_only_a_relay_can_be_lost(folder, tmp_path):
    roster = shutil.copytree(folder, tmp_path / "site") / "sensors.csv"
    roster.write_text(roster.read_text().replace("S0,strain", "S0,relay"))
    truth, round = Truth(roster.parent), saved_round(0) | {"covered": 10, "lost_relays": ["S0"]}
    assert not any(truth.faults_of(round))
    for wrong in {"covered": 11}, {"lost_relays": ["S1"]}, {"unreached": ["S0"], "status": "partial"}:
        assert any(truth.faults_of(round | wrong))


def test_the_truth_subtracts_each_sensors_baseline(folder, tmp_path):
    shutil.copytree(folder, tmp_path / "site")
    roster = pl.read_csv(path := tmp_path / "site/sensors.csv").with_columns(zero=10)
    roster.with_columns(per_kelvin=pl.Series([2.5, None, 1, 1, *[None] * 8])).write_csv(path)
    (tmp_path / "site/temperatures.csv").write_text("round,S0,S2,S3\n0,3,,201\n")
    np.testing.assert_equal(Truth(tmp_path / "site").steps[0, :5], [82, 91, np.nan, np.nan, 100])


@pytest.mark.parametrize(
    ("rises", "is_sound"),
    [({2: [8, 9]}, True), ({}, False), ({1: [8, 9]}, False), ({13: [8, 9]}, False), ({2: [7, 9]}, False)],
)
def test_a_limits_alarm_rises_for_just_the_sensors_that_are_due(truth, rises, is_sound):
    run = Run()
    for number in range(ROUNDS):
        run.lists(number)["beyond"] = [{"limit": "high", "sensors": ["S8"]}]
    for number, span in rises.items():
        rise = change("raised", "limit-2", number) | {"number": 1, "sensors": {"count": 1, "ranges": [span]}}
        run.add("events", 1202, events=[rise])
    history = run.history()
    assert any(limits.breaches(history, truth, limits.episodes(history, truth))) != is_sound


@pytest.mark.parametrize("case", DOCTORED_FED)
def test_a_fed_sides_record_passes_and_a_doctored_one_breaks_just_its_promise(tmp_path, case):
    (promise, doctor), run = DOCTORED_FED[case], FedRun(fed_truth(tmp_path))
    assert not run.broken()
    doctor(run)
    assert run.broken() == {promise}


def test_every_promise_has_a_doctored_record():
    assert {promise for promise, _ in (DOCTORED | DOCTORED_FED).values()} == set(PROMISES)


@pytest.mark.parametrize("k", [1, 3, 10])
def test_the_checkers_distances_are_those_of_the_whole_table_of_gaps(k):
    for seed in range(50):
        dice = np.random.default_rng(seed)
        values = dice.integers(-40, 40, dice.integers(k + 1, 60)).astype(float)
        assert (kth_gaps(values, k) == np.sort(np.abs(values - values[:, None]))[:, k]).all()


def test_the_recorder_and_the_checker_import_nothing_of_the_product(pytestconfig):
    code = "import sys, harness.promises.check, harness.promises.record; print('oddspan' in sys.modules)"
    assert subprocess.check_output([sys.executable, "-c", code], cwd=pytestconfig.rootpath) == b"False\n"
