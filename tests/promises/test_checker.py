"""The checker passes a record that keeps every promise, and names the promise that a doctored one breaks."""

import copy
import hashlib
import json
import subprocess
import sys

import numpy as np
import pytest

from benchmarks.promises.check import PROMISES, judge
from benchmarks.promises.history import History
from benchmarks.promises.truth import Truth, kth_gaps
from tests.sites import write_site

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
        "time": f"2027-01-01T00:{number // 2:02}:{number % 2 * 30:02}Z",
        "status": "partial" if unreached else "complete",
        "reason": None,
        "decided_after_s": 9.0,
        "covered": 11 - len(unreached),
        "unreached": list(unreached),
        "no_reading": ["S9"],
        "channels": {"strain": verdict},
        "previous": f"digest {number - 1}",
        "digest": f"digest {number}",
    }


class Run:
    """At real time: round r is served at 30 r + 9, and an acknowledgement is confirmed each second."""

    def __init__(self):
        self.rounds = [saved_round(n, ["S10", "S11"] if 4 <= n <= 6 else ()) for n in range(ROUNDS)]
        self.served_s = [30 * number + 9 for number in range(ROUNDS)]
        self.followed = list(range(ROUNDS))
        self.confirmed_s = list(range(30 * ROUNDS))
        self.stations, self.extra, self.audit = 3, [], {}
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

    def show_pending(self, number):
        draft = {
            key: value for key, value in saved_round(number).items() if key not in ("previous", "digest")
        }
        self.add("pending", 350, station=1, rounds=[self.name(draft)])

    def history(self):
        self.add("start", 0, stations=self.stations)
        self.add("follower", 0, client=0, habit="prompt")
        for number in self.followed:
            content = self.name(self.rounds[number])[1]
            self.add(
                "event", self.served_s[number], station=1, client=0, id=number, round=number, hash=content
            )
        self.add("act", 0, alarm="outlier-8", comment="seen")
        for notes, t in enumerate(self.confirmed_s, 1):
            self.add("ack", t, alarm="outlier-8", sensor="S8", notes=notes)
        self.add("stop", 1200, last=ROUNDS - 1)
        whole = {"last": ROUNDS - 1, "notes": 10_000, "alarms": {"S8": {"outlier-8": {"comment": "seen"}}}}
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


def pending_then_refused(run):
    run.stations = 2
    run.hold_up([0])
    run.show_pending(10)
    run.refuse(10)


def stop_saving(run, seconds):
    run.confirmed_s = [t for t in run.confirmed_s if not 300 < t < 300 + seconds]


DOCTORED = {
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
    "the time jumps": ("chain", lambda run: run.rounds[3].update(time="2027-01-01T00:01:31Z")),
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
    "saving stops for 6 s": ("failover", lambda run: stop_saving(run, 6)),
    "two rounds are not exact": ("failover", lambda run: (run.give_up(10), run.refuse(11))),
    "one station of two saves": ("pair", lambda run: (setattr(run, "stations", 2), run.show_pending(10))),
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
    "nothing was ever confirmed": ("evidence", lambda run: (run.confirmed_s.clear(), run.faults.pop())),
}


@pytest.fixture(scope="module")
def truth(tmp_path_factory):
    folder, sensors = tmp_path_factory.mktemp("site"), len(READINGS)
    links = [(sensor, sensors) for sensor in range(sensors)]
    write_site(folder, [READINGS] * ROUNDS, links, channels={"strain": {"k": 2, "threshold": 390, "top": 2}})
    return Truth(folder)


def broken(truth, run):
    history = run.history()
    for single in history.events["single"]:
        single["code"] = 200 if single["rounds"] else 404
    return judge(truth, history, run.faults, speed=1)[0]


def test_a_record_that_keeps_every_promise_passes(truth):
    run = Run()
    run.give_up(2, threshold=entries((7, 400), certain=True), top=entries((8, 405)))
    run.refuse(10)
    stop_saving(run, 5)
    run.add("single", 200, asked=6, rounds=[])
    run.add("page", 401, code=503, after=3, limit=5, rounds=[])
    assert broken(truth, run) == {}


@pytest.mark.parametrize("case", DOCTORED)
def test_a_doctored_record_breaks_just_its_promise(truth, case):
    promise, doctor = DOCTORED[case]
    doctor(run := Run())
    assert list(broken(truth, run)) == [promise]


def test_every_promise_has_a_doctored_record():
    assert {promise for promise, _ in DOCTORED.values()} == set(PROMISES)


@pytest.mark.parametrize("k", [1, 3, 10])
def test_the_checkers_distances_are_those_of_the_whole_table_of_gaps(k):
    for seed in range(50):
        dice = np.random.default_rng(seed)
        values = dice.integers(-40, 40, dice.integers(k + 1, 60)).astype(float)
        assert (kth_gaps(values, k) == np.sort(np.abs(values - values[:, None]))[:, k]).all()


def test_the_recorder_and_the_checker_import_nothing_of_the_product(pytestconfig):
    code = (
        "import sys, benchmarks.promises.check, benchmarks.promises.record; print('oddspan' in sys.modules)"
    )
    assert subprocess.check_output([sys.executable, "-c", code], cwd=pytestconfig.rootpath) == b"False\n"
