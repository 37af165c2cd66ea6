"""The promise check of hidden alarms, pins, planned works and the webhook's notices, on a site of its own.

It runs drive.py with one more operator, who pins sensors and plans works, and leaves `upkeep.json` too.
"""

import argparse
import json
import random
import resource
import signal
import sys
import threading
import time
from collections import Counter
from concurrent.futures import ThreadPoolExecutor
from contextlib import suppress
from datetime import datetime, timedelta
from itertools import count
from pathlib import Path

import httpx

from harness.promises import check, drive, reviser
from harness.promises.damage import BLANK, Damage
from harness.promises.truth import EXACT

PROMISES = {
    "stands": "an outlier's alarm stands until it is reset",
    "resettable": "a mended sensor's alarm can be reset after `off_rounds`",
    "values": "saved values are true, and the same at every station",
    "pins": "a confirmed pin is kept, and its sensor has a value in every exact round that covers it",
    "works": "confirmed works are in the log once, end once, and excuse their sensors",
    "notice": "the webhook is told when no rounds are saved, and when they are again",
}
BY_VERDICTS = "alarms", "webhook"
"""check.py's rules that know no works, and so count only for outliers."""
SILENCE_S = 25.0
"""Longer than the 15 s after which the webhook is told."""
PIN_ROUNDS = 2
"""That may lack its value: the one in which a pin is saved, and the first with a verdict after it."""
PATIENCE_S = 300.0


class Operator:
    def __init__(self, driver, damage):
        self.driver, self.damage, self.dice = driver, damage, random.Random(0)
        self.done, self.sent, self.turns = threading.Event(), [], count()

    def send(self, path, **body):
        """To station after station under one key, until one answers, and then to one more."""
        body["comment"], answers = f"upkeep-{next(self.turns)}", []
        request = {"json": body, "headers": {"Idempotency-Key": body["comment"]}, "trust_env": False}
        sent = time.time()
        while len(answers) < 2:
            if time.time() > sent + PATIENCE_S:
                raise TimeoutError(f"no station answered {path} within {PATIENCE_S:g} s")
            with suppress(httpx.TransportError):
                answer = httpx.post(f"{self.dice.choice(self.driver.urls)}/api/{path}", **request)
                answers += [answer] * (answer.status_code != 503)
            time.sleep(0.1)
        codes, first = [each.status_code for each in answers], answers[0].json()
        self.sent.append({"path": path, "body": body, "sent": sent, "codes": codes, "answer": first})
        return first

    def work(self):
        began = datetime.fromisoformat(self.driver.get(0, "rounds/0")["time"])
        start, end = (began + timedelta(seconds=30 * number) for number in (BLANK.start, BLANK.stop))
        self.send("works", sensors=[f"S{self.damage.excused}"], start=str(start), end=str(end))
        steady, toggled, pinned = self.damage.sound[:3], self.damage.sound[3:9], set()
        for name in steady:
            self.send("sensor/pin", name=name, pinned=True)
        while not self.done.wait(2 * self.driver.pace_s):
            pinned ^= {name := self.dice.choice(toggled)}
            self.send("sensor/pin", name=name, pinned=name in pinned)
            works = self.send("works", sensors=[self.dice.choice(self.damage.sound)], seconds=86400)
            for _ in range(2):
                self.send("works/end", id=works["id"])

    def audit(self, station):
        def pages(path, key, after):
            while page := self.driver.get(station, f"{path}limit=1000&after={after}"):
                yield from page
                after = page[-1][key]

        return {
            "events": list(pages("events?", "number", 0)),
            "values": list(pages("values?", "round", -1)),
            "own": {n: list(pages(f"sensor/values?name={n}&", "round", -1)) for n in self.damage.sound[:9]},
            "pinned": [each["place"]["name"] for each in self.driver.get(station, "watched") if each["pin"]],
        }


def late_station(d):
    """All stations are killed, and one starts late: first the leader, then the spare."""
    for role in ("leader", "spare"):
        late = d.roles()[role]
        with d.fault(f"kill all stations; the {role} is late", d.stations, restart=True, free=True):
            d.kill(*d.stations)
            d.start(*(station for station in d.stations if station != late))
            time.sleep(SILENCE_S)
        d.start(late)
        d.settle(3)


def no_host(d):
    """Every host is killed, then paused, and then killed along with the leader."""
    for what, how in (("kill", d.crash), ("pause", d.pause)):
        how(f"{what} every host, silently", d.hosts, SILENCE_S)
        d.settle(6)
    d.crash("kill every host and the leader, silently", [*d.hosts, d.roles()["leader"]], SILENCE_S)
    d.settle(6)


def full_disks(d):
    """No station can write."""
    pids, unlimited = [d.processes[station]["pid"] for station in d.stations], resource.RLIM_INFINITY
    with d.fault("fail all writes, silently", d.stations, free=True):
        for most_bytes, seconds in ((0, SILENCE_S), (unlimited, 0)):
            for pid in pids:
                resource.prlimit(pid, resource.RLIMIT_FSIZE, (most_bytes, unlimited))
            time.sleep(seconds)
    d.settle(3)


def new_zeros(d):
    """Three revisions, each of other sensors' zeros."""
    for _ in range(3):
        d.reviser.propose(d.dice.choice(d.stations), *d.reviser.draft(reviser.zeros))
        d.settle(5)


SCENARIOS = {
    name: each for name, each in drive.SCENARIOS.items() if each not in (*drive.WIRED, drive.restore)
}
SCENARIOS |= {each.__name__: each for each in (late_station, no_host, full_disks, new_zeros)}


def values(audits, history, truth):
    saved = {}
    for station, audit in enumerate(audits):
        for each in audit["values"]:
            columns = each["channels"].values()
            given = {n: v for own in columns for n, v in zip(own["sensors"], own["values"], strict=True)}
            if saved.setdefault(number := each["round"], given) != given:
                yield "values", f"station {station} has other values of round {number}"
            if round := history.rounds.get(number):
                steps = truth.of(round).steps[number]
                if wrong := [name for name, value in given.items() if value != steps[truth.number[name]]]:
                    yield "values", f"round {number} has wrong values of {wrong}"
        last = audit["values"][-1]["round"]
        for name, own in audit["own"].items():
            given = {each["round"]: each["value"] for each in own if each["round"] <= last}
            if given != {n: its[name] for n, its in saved.items() if name in its and n <= last}:
                yield "values", f"station {station} gives {name} other values than its rounds have"


def pins(sent, audits, history, last):
    since, spans = {}, []
    for each in (each for each in sent if each["path"] == "sensor/pin"):
        name = each["body"]["name"]
        if each["codes"] != [200, 200]:
            yield "pins", f"{each['body']} was answered with {each['codes']}"
        elif each["body"]["pinned"]:
            (pin,) = (its["pin"] for its in each["answer"] if its["place"]["name"] == name)
            since[name] = max(n for n, round in history.rounds.items() if round["time"] <= pin["time"])
        else:
            spans.append((name, since.pop(name), history.newest_before(each["sent"])))
    for station, audit in enumerate(audits):
        if set(audit["pinned"]) != since.keys():
            yield "pins", f"station {station} lists the pins {audit['pinned']}, not {sorted(since)}"
    for name, first, stop in spans + [(name, first, last) for name, first in since.items()]:
        later = (history.rounds[number] for number in range(first + 1, stop + 1))
        due = [each for each in later if each["status"] != "refused"][PIN_ROUNDS:]
        covered = {each["round"] for each in due if each["status"] in EXACT and name not in each["unreached"]}
        if lacking := sorted(covered - {each["round"] for each in audits[0]["own"][name]}):
            yield "pins", f"{name}, pinned after round {first}, has no value in rounds {lacking}"


def works(sent, events):
    logged, ended = Counter((each["change"], each["comment"]) for each in events), set()
    for each in (each for each in sent if each["path"].startswith("works")):
        ending = each["body"].get("id")
        change, code = "works_ended" if ending else "works_planned", 409 if ending in ended else 200
        times = logged[change, each["body"]["comment"]]
        if (each["codes"], times) != ([code, code], code == 200):
            yield "works", f"{each['body']} was answered with {each['codes']}, and logged {times} times"
        ended |= {ending} - {None}


def notices(faults, history):
    accepted = (each for each in history.events["delivery"] if each["accepted"])
    told = [(each["t"], change) for each in accepted for change in each["body"]["changes"]]
    for fault in (each for each in faults if each["what"].endswith("silently")):
        meanwhile = (change for t, change in told if fault["start"] < t < fault["end"])
        begun = {change["alarm"] for change in meanwhile if change["change"] == "not_saving"}
        over = {each["alarm"] for t, each in told if t > fault["end"] and each["change"] == "saving_again"}
        if not begun or begun - over:
            yield (
                "notice",
                f"{fault['what']}: {sorted(begun)} were told, and {sorted(begun - over)} not ended",
            )


def report(out, damage, speed):
    drafts = out / "drafts" if (out / "drafts").exists() else None
    truth, history = check.load(out / "site", out / "record.jsonl.gz", drafts=drafts)
    faults = [json.loads(line) for line in (out / "faults.jsonl").read_text().splitlines()]
    sent, audits = json.loads((out / "upkeep.json").read_text())
    events = audits[0]["events"]
    broken, _ = check.judge(truth, history, [each | {"free": True} for each in faults], speed)
    for promise in BY_VERDICTS:
        if of_outliers := [text for text in broken.pop(promise, ()) if "outlier-" in text]:
            broken[promise] = of_outliers
    # The recorder goes on after the audit, which reads the events before the values.
    last = min(max(history.rounds), audits[0]["values"][-1]["round"] - 1)
    rounds = {number: history.rounds[number] for number in range(last + 1)}
    for promise, text in (
        *damage.breaches([each for each in events if each["round"] <= last], rounds, truth),
        *values(audits, history, truth),
        *pins(sent, audits, history, last),
        *works(sent, events),
        *notices(faults, history),
    ):
        broken.setdefault(promise, []).append(text)
    if any(mine != its for audit in audits for mine, its in zip(events, audit["events"], strict=False)):
        broken.setdefault("events", []).append("the stations' events differ")
    print(len(history.rounds), "rounds", dict(Counter(each["status"] for each in history.rounds.values())))
    print(len(faults), "faults; requests:", dict(Counter(each["path"] for each in sent)))
    print("events:", dict(Counter(each["change"] for each in events)))
    for promise, text in ({key: check.PROMISES.get(key) for key in broken} | PROMISES).items():
        print(f"BROKEN ({len(broken[promise])})" if promise in broken else "no breach ", text)
        for breach in broken.get(promise, [])[:12]:
            print("    ", breach[:300])
    return bool(broken)


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("scenarios", nargs="+", choices=SCENARIOS)
    parser.add_argument("--out", type=Path, required=True, help="a new folder; the site goes beside it")
    parser.add_argument("--hosts", type=int, default=1, help="each has a gateway")
    parser.add_argument("--speed", type=float, default=15)
    parser.add_argument("--seed", type=int, default=0)
    parser.add_argument("--leap", type=int, default=2000, help="of the 4,000 from the hangers to the deck")
    signal.signal(signal.SIGTERM, signal.default_int_handler)
    options = parser.parse_args(namespace=argparse.Namespace(clients=10, no_spare=False, port=None))
    damage, options.site = Damage(options.seed, options.leap), options.out.with_suffix(".site")
    damage.write(options.site, options.hosts, options.seed)

    def with_operator(driver):
        operator = Operator(driver, damage)
        with ThreadPoolExecutor() as pool:
            working = pool.submit(operator.work)
            try:
                driver.settle()
                for name in options.scenarios:
                    SCENARIOS[name](driver)
            finally:
                operator.done.set()
            working.result()
        driver.settle()
        audits = [operator.audit(station) for station in driver.stations]
        (options.out / "upkeep.json").write_text(json.dumps([operator.sent, audits]))

    damaged = drive.play(options, [with_operator])
    sys.exit(report(options.out, damage, options.speed) or bool(damaged))


if __name__ == "__main__":
    main()
