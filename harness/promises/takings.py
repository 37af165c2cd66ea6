"""Hold a record of `storms.py` against what its gateways took. Exits with 1 if a promise is broken.

A *taking* is one gateway's readings of one round. Verdicts go by their names here, and not by their numbers.
"""

import argparse
import json
import shutil
import sys
from collections import Counter, defaultdict
from datetime import datetime
from itertools import pairwise
from pathlib import Path

import polars as pl

from harness.promises import events, logger, reviser, webhook
from harness.promises import history as rules
from harness.promises.truth import EXACT, Truth

PROMISES = {
    "true": "every verdict, pending, saved or late, is right for readings that were taken under its name",
    "kept": "every exact verdict that was shown as pending is served once, as a round or as late",
    "took place": "every saved round took place, and after the one before",
    "lossless": "all that is read while the stations are upgraded one by one is in exact saved rounds",
    "time": "a round bears the time of its readings, unless a wrong clock meets another fault",
    "one log": "all stations serve the same rounds, late verdicts and events, in order and without gaps",
    "alarms": "damage alarms, also if only late verdicts show it, and nothing else does",
    "reset": "only a reset ends an outlier's alarm, and only once its sensor has long been unlisted",
    "webhook": "the webhook gets every event, and every id that it was paged with reaches the log",
    "no crash": "no process logs a traceback",
}
LAG_S = 3.0
"""docs/gateway-port.md: a gateway starts on no reply that may be older."""
AFTERMATH_S = 5.0
"""A fault counts for so long after its end, as connections take that to return."""
ON_ROUNDS, OFF_ROUNDS = 3, 10


def lines(path):
    return [json.loads(line) for line in path.read_text().splitlines()] if path.exists() else []


def name(verdict):
    """A round of 0.3.0 has only its number."""
    return (verdict["clock"], verdict["tick"]) if "clock" in verdict else (0, verdict["round"])


def _essence(verdict):
    lists = {channel: (each["threshold"], each["top"]) for channel, each in verdict["channels"].items()}
    said = [verdict[key] for key in ("revision", "status", "unreached", "no_reading")]
    return json.dumps([name(verdict), said, lists], sort_keys=True)


def _unix_s(verdict):
    return datetime.fromisoformat(verdict["time"]).timestamp()


class Record:
    def __init__(self, folder):
        self.folder, self.history = folder, rules.History.load(folder / "record.jsonl.gz")
        self.faults, self.owed = lines(folder / "faults.jsonl"), lines(folder / "owed.jsonl")
        self.rounds = [round for _, round in sorted(self.history.rounds.items())]
        self.late = max((each["verdicts"] for each in self.history.events["late"]), key=len, default=[])
        self.events = list(events.as_served(self.history).values())
        self.taken = defaultdict(list)
        for taking in lines(folder / "takings.jsonl"):
            self.taken[name(taking)].append(taking)

    def takings_of(self, verdict):
        """One for each gateway that it covers. The mark decides if one has taken a round twice."""
        marks = {entry["value"] for entry in verdict["channels"]["mark"]["top"]}
        taken = sorted(self.taken.get(name(verdict), ()), key=lambda taking: taking["mark"] in marks)
        by_row = {taking["row"]: taking for taking in taken}
        return [taking for row, taking in by_row.items() if f"M{row}-0" not in verdict["unreached"]]

    def faults_at(self, t):
        return [fault for fault in self.faults if fault["start"] - LAG_S < t < fault["end"] + AFTERMATH_S]


def _truth(record, verdicts):
    """Its round N has the readings behind the N-th of these verdicts."""
    site = shutil.copytree(record.folder / "site", record.folder / "truth", dirs_exist_ok=True)
    rows = [(len(verdicts), "M0-0", 0.0)]
    for index, verdict in enumerate(verdicts):
        for taking in record.takings_of(verdict):
            rows += [(index, sensor, float(value)) for sensor, value in logger.readings(taking).items()]
    pl.DataFrame(rows, ["round", "sensor", "value"], orient="row").write_parquet(site / "readings.parquet")
    proposals = lines(record.folder / "drafts/proposals.jsonl")
    return Truth(site, revised=reviser.saved_drafts(record.folder / "drafts", proposals))


def _true(truth, verdicts):
    for index, verdict in enumerate(verdicts):
        for _, text in truth.faults_of(verdict | {"round": index}):
            yield f"{name(verdict)} {text}"


def _shown(record):
    """Each exact pending verdict, and when each station first showed it."""
    shown = defaultdict(dict)
    for page in record.history.events["pending"]:
        for _, content in page["rounds"]:
            shown[content].setdefault(page["station"], page["sent"])
    bodies = record.history.bodies
    return [(bodies[content], by) for content, by in shown.items() if bodies[content]["status"] in EXACT]


def _kept(record):
    def lost_its_disk(station, shown_s):
        """Before it had shown that nothing was pending any more."""
        pages = (page for page in record.history.events["status"] if page["station"] == station)
        clear = (p["t"] for p in pages if p["sent"] > shown_s and p["status"] and not p["status"]["pending"])
        until_s = next(clear, float("inf"))
        losses = (each for each in record.faults if each.get("loses_data") and station in each["stations"])
        return any(shown_s < each["end"] and each["start"] < until_s for each in losses)

    served = Counter(_essence(each) for each in record.rounds + record.late if each["status"] != "refused")
    yield from (f"served {count} times: {essence}" for essence, count in served.items() if count > 1)
    calm_s = max((fault["end"] for fault in record.faults), default=0)
    last = name(record.rounds[-1])
    for verdict, by in _shown(record):
        clock, tick = name(verdict)
        after_the_record = clock == last[0] and tick > last[1] and min(by.values()) > calm_s
        if not (served[_essence(verdict)] or after_the_record or all(map(lost_its_disk, by, by.values()))):
            yield f"{name(verdict)} was pending as {verdict['status']} at {by}, and is not served"
    for verdict in record.owed:
        if "digest" in verdict and record.rounds[verdict["round"]]["digest"] != verdict["digest"]:
            yield f"round {verdict['round']} from before the record has changed"
        if verdict["status"] in EXACT and not served[_essence(verdict)]:
            yield f"{name(verdict)} from before the record is not served"


def _lossless(record):
    spans = [(fault["start"], fault["end"]) for fault in record.faults if fault.get("lossless")]
    judged = {name(each): record.takings_of(each) for each in record.rounds if each["status"] in EXACT}
    for key, taken in record.taken.items():
        for taking in taken:
            if any(start < taking["t"] < end for start, end in spans) and taking not in judged.get(key, ()):
                yield f"{key} of gateway {taking['row']} is in no exact round"


def _beginnings(record, round_s):
    """By number, when each saved round began, if any gateway took readings by its clock."""
    zeros = defaultdict(list)
    for (clock, tick), taken in record.taken.items():
        zeros[clock] += [taking["t"] - tick * round_s for taking in taken]
    zero_s = {clock: min(each) for clock, each in zeros.items()}
    known = (round for round in record.rounds if round["clock"] in zero_s)
    return {round["round"]: zero_s[round["clock"]] + round["tick"] * round_s for round in known}


def _took_place(record, round_s):
    began_s, latest_s = _beginnings(record, round_s), {}
    for round in record.rounds:
        number, who = round["round"], f"round {round['round']} {name(round)}"
        if number not in began_s:
            yield f"{who} is of a clock by which no readings were taken"
        elif began_s[number] > record.history.first_s[number]:
            yield f"{who} was served before it began"
        for taking in record.takings_of(round):
            if taking["t"] <= latest_s.get(taking["row"], 0):
                yield f"{who} has readings of gateway {taking['row']} that are no later than the last"
            if taking["t"] > began_s[number] + round_s + LAG_S:
                yield f"{who} has readings from {taking['t'] - began_s[number]:.1f} s after it began"
            latest_s[taking["row"]] = taking["t"]
    for (_, before_s), (number, after_s) in pairwise(began_s.items()):
        if after_s < before_s - round_s:
            yield f"round {number} began {before_s - after_s:.1f} s before the one that it follows"
    names = Counter(map(name, record.rounds))
    yield from (f"{count} rounds are named {each}" for each, count in names.items() if count > 1)


def _times(record, round_s):
    def may_be_wrong(t):
        faults = record.faults_at(t)
        return len(faults) > 1 and any(fault.get("wrong_clock") for fault in faults)

    began_s = _beginnings(record, round_s)
    for verdict in record.rounds + record.late:
        if taken := [taking["t"] for taking in record.takings_of(verdict)]:
            off_s = _unix_s(verdict) - min(taken)
            if abs(off_s) > rules.LEAST_GAP_S + round_s and not may_be_wrong(min(taken)):
                yield f"{name(verdict)} is dated {off_s:+.1f} s from its readings"
    sound = {number for number, t in began_s.items() if not may_be_wrong(t)}
    for before, round in pairwise(record.rounds):
        if {before["round"], round["round"]} <= sound and _unix_s(round) < _unix_s(before):
            yield f"round {round['round']} is dated {round['time']}, after {before['time']}"


def _one_log(record):
    history = record.history
    found = [*rules.order(history), *rules.answers(history), *rules.nothing_lost(history)]
    found += [*rules.caught_up(history, record.faults), *rules.unchanged(history), *events.breaches(history)]
    yield from (text for _, text in found)
    for before, round in pairwise(record.rounds):
        if (round["round"], round["previous"]) != (before["round"] + 1, before["digest"]):
            yield f"round {round['round']} does not follow from round {before['round']}"
    for audit in history.events["late"]:
        if audit["verdicts"] != record.late:
            yield f"station {audit['station']} serves other late verdicts"


def _outliers(verdict):
    return {entry["sensor"] for entry in verdict["channels"]["strain"]["threshold"]}


def damaged(verdicts):
    """The sensors that are outliers in every verdict of enough ticks in a row."""
    listed = {}
    for verdict in verdicts:
        listed[name(verdict)] = listed.get(name(verdict), _outliers(verdict)) & _outliers(verdict)
    runs = ([listed.get((clock, tick + n), set()) for n in range(ON_ROUNDS)] for clock, tick in listed)
    return {sensor for run in runs for sensor in set.intersection(*run)}


def _alarms(record, verdicts):
    rises = (event for event in record.events if event["change"] == "raised" and event["reading"])
    alarmed = {event["reading"]["sensor"] for event in rises}
    rounds = record.rounds[: record.history.events["stop"][0]["last"] + 1]
    for where, shown in ("rounds", rounds), ("late verdicts", record.late):
        yield from (
            f"{sensor} is damaged in {where}, and has no alarm" for sensor in damaged(shown) - alarmed
        )
    for sensor in alarmed.difference(*map(_outliers, verdicts), _cracked_since(record)):
        yield f"{sensor} has an alarm, and was never an outlier"


def _cracked_since(record):
    """The events are read last, so they can tell of rounds that the record lacks."""
    stop_s = record.history.events["stop"][0]["t"]
    later = (taking for taken in record.taken.values() for taking in taken if taking["t"] > stop_s - LAG_S)
    return {logger.cracked(taking) for taking in later}


def _resets(record):
    sensors, reset = {}, set()
    for event in sorted(record.events, key=lambda event: event["number"]):
        alarm, change = event["alarm"], event["change"]
        if change == "raised" and event["reading"]:
            sensors[alarm] = event["reading"]["sensor"]
        elif change == "reset":
            reset.add(alarm)
            before = record.rounds[max(event["round"] + 1 - OFF_ROUNDS, 0) : event["round"] + 1]
            if any(sensors.get(alarm) in _outliers(each) for each in before):
                yield f"{alarm} was reset after round {event['round']}, too soon after it was listed"
        elif change == "cleared" and alarm in sensors.keys() - reset:
            yield f"{alarm} ended without a reset"


def _webhook(record):
    yield from (text for _, text in events.delivered(record.history))
    changes = [change for each in record.history.events["delivery"] for change in each["body"]["changes"]]
    paged = {change["alarm"] for change in changes if change["change"] == "unsaved_raised"}
    for alarm in paged - {event["alarm"] for event in record.events}:
        yield f"{alarm} was paged, and has no event"
    stop_s = record.history.events["stop"][0]["t"]
    delivered = sum(len(body["changes"]) for body in webhook.handled(record.history))
    if delivered < (served := len(events.as_served(record.history, stop_s))):
        yield f"it got {delivered} of {served} events"


def judge(record):
    """The breaches of each broken promise."""
    verdicts = [*record.history.bodies.values(), *record.late]
    truth, logs = _truth(record, verdicts), sorted(record.folder.glob("**/*.log"))
    found = {
        "true": _true(truth, verdicts),
        "kept": _kept(record),
        "took place": _took_place(record, truth.round_seconds),
        "lossless": _lossless(record),
        "time": _times(record, truth.round_seconds),
        "one log": _one_log(record),
        "alarms": _alarms(record, verdicts),
        "reset": _resets(record),
        "webhook": _webhook(record),
        "no crash": (f"{log.name} has a traceback" for log in logs if "Traceback" in log.read_text()),
    }
    return {promise: breaches for promise, texts in found.items() if (breaches := list(texts))}


def report(folder):
    record = Record(folder)
    broken, statuses = judge(record), Counter(round["status"] for round in record.rounds)
    clocks, shown = (
        {round["clock"] for round in record.rounds},
        {_essence(each) for each, _ in _shown(record)},
    )
    print(
        f"{len(record.faults)} faults; {len(record.rounds)} rounds {dict(statuses)} of {len(clocks)} clocks"
    )
    print(f"{len(shown)} exact verdicts were seen pending, and {len(record.late)} verdicts are late")
    print(
        f"Only late verdicts show the damage of {len(damaged(record.late) - damaged(record.rounds))} sensors"
    )
    print(f"{sum(event['change'] == 'reset' for event in record.events)} alarms were reset")
    for promise, text in PROMISES.items():
        print(f"BROKEN ({len(broken[promise])})" if promise in broken else "no breach ", text)
        for breach in broken.get(promise, [])[:8]:
            print("    ", breach[:300])
    return bool(broken)


if __name__ == "__main__":
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("folder", type=Path, help="the `--out` of storms.py")
    sys.exit(report(parser.parse_args().folder))
