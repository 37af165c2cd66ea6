"""The promises of docs/snapshots.md: what is fetched is true, is kept, and says why anything is lacking.

A `wish` is a request for a `snapshot` or a `history`, and an event of either kind is a reading of one.
"""

from collections import Counter, defaultdict

import numpy as np

from harness.promises.outages import REJOIN_ROUNDS, blinding

OPEN = ("pending", "unreached")
REASONS = (*OPEN, "unheard", "restarted", "no_reading", "no_clock", "overwritten", "outdated", "not_saved")
USUAL_ROUNDS, USUAL_SHARE = 19, 0.999
BEGUN_ROUNDS = 2
"""So many rounds may have begun since the last that was served."""


def reads(history, kind):
    """Each answered event, with its content."""
    bodies = {event["hash"]: event["body"] for event in history.events["fetched"]}
    return [(event, bodies[event["hash"]]) for event in history.events[kind] if event["hash"]]


def values(body):
    """By sensor and round. An hour's median has its round negated."""
    if "sensor" in body:
        dated = [(each["round"], each) for each in body["readings"]]
        dated += [(-each["round"], each) for each in body["medians"]]
        return {(body["sensor"], number): each["value"] for number, each in dated}
    return {(e["sensor"], body["round"]): e["value"] for e in body["readings"] if e["value"] is not None}


def breaches(history, truth, faults):
    for kind, rule in ("snapshot", _snapshot), ("history", _history):
        latest_first = sorted(reads(history, kind), key=lambda read: -read[0]["t"])
        for read_s, body in {event["hash"]: (event["t"], body) for event, body in latest_first}.values():
            if body["round"] in history.rounds:
                for text in (*rule(body, read_s, history, truth, faults), *_state(body)):
                    yield "fetched", f"the {kind} of round {body['round']} {text}"
        yield from (("fetched", text) for text in _kept(history, kind))


def _is_true(terms, number, sensor, value):
    return round(value / terms.step[sensor], 3) == terms.steps[number, sensor]


def _state(body):
    reasons = {each["reason"] for each in body["lacking"]}
    state = "fetching" if "pending" in reasons else "waiting" if "unreached" in reasons else "done"
    if body["state"] != state or reasons - {*REASONS}:
        yield f"is {body['state']}, and lacks values for the reasons {sorted(reasons)}"


def _may_have_restarted(number, read_s, history, truth, faults):
    """Only with its host, unless the site has events. Or it was unheard from its last install up to then.

    That is so of every sensor, if all were installed afresh between that round and the time `read_s`.
    """
    begun = history.newest_before(read_s) + BEGUN_ROUNDS
    revision = max((round["revision"] for each, round in history.rounds.items() if each <= begun), default=0)
    installed = max((each for each in truth.reinstalls if each <= revision), default=0)
    earlier = [each for n, each in history.rounds.items() if n <= number and each["revision"] >= installed]
    heard = truth.mask(())
    for each in earlier:
        heard |= truth.of(each).in_use & ~truth.mask(each["unreached"])
    mask = ~heard | truth.eventful
    for fault in faults:
        if fault.get("hosts") and number <= history.newest_before(fault["end"]) + REJOIN_ROUNDS:
            mask[fault["sensors"] if fault.get("whole_meshes") else slice(None)] = True
    return mask


def _snapshot(body, read_s, history, truth, faults):
    number, rows = body["round"], body["readings"]
    round = history.rounds[number]
    terms, unreached = truth.of(round), {*round["unreached"]}
    if sorted(row["sensor"] for row in rows) != sorted(np.array(terms.names)[terms.in_use]):
        yield "does not have each sensor once"
        return
    valued = [row for row in rows if row["value"] is not None]
    counted = len(rows), len(valued), sum(row["unreached"] for row in valued), round["revision"]
    lacking = Counter(row["reason"] for row in rows if row["value"] is None)
    said = tuple(body[key] for key in ("sensors", "values", "recovered", "revision"))
    if said != counted or lacking != {each["reason"]: each["count"] for each in body["lacking"]}:
        yield f"counts {said} and {body['lacking']}, but has {counted} and {dict(lacking)}"
    restarted = _may_have_restarted(number, read_s, history, truth, faults)
    for row in rows:
        sensor, reason = terms.number[row["sensor"]], row["reason"]
        is_founded = {
            "no_reading": np.isnan(terms.steps[number, sensor]),
            "restarted": restarted[sensor],
            "no_clock": row["unreached"],
            "outdated": row["unreached"] and len(truth.under) > 1,
        }
        if (row["channel"], row["unreached"]) != (terms.channel_of[sensor], row["sensor"] in unreached):
            yield f"disagrees with its round about {row}"
        elif row["value"] is not None and (reason or not _is_true(terms, number, sensor, row["value"])):
            yield f"has {row}, but the sensor read {terms.steps[number, sensor]} steps"
        elif not is_founded.get(reason, True):
            yield f"gives an untrue reason: {row}"


def _history(body, read_s, history, truth, faults):
    sensor, numbers = truth.number[body["sensor"]], [each["round"] for each in body["readings"]]
    if numbers != sorted({*numbers}) or max(numbers, default=0) > body["round"]:
        yield f"has the rounds {numbers}"
    for each in (*body["readings"], *body["medians"]):
        round = history.rounds[each["round"]]
        terms = truth.of(round)
        is_true = _is_true(terms, each["round"], sensor, each["value"])
        if each in body["medians"]:
            # After a reboot or a letter, it is the median of the rest of the hour.
            hour = terms.steps[each["round"] - body["hour_rounds"] // 2 :, sensor][: body["hour_rounds"]]
            rests = (hour[start:] for start in np.flatnonzero(~np.isnan(hour)))
            medians = {np.nanquantile(rest, 0.5, method="lower") for rest in rests}
            is_true = np.round(each["value"] / terms.step[sensor], 3) in medians
        labels = round["time"], round["revision"], terms.channel_of[sensor]
        if not is_true or (each["time"], each["revision"], each["channel"]) != labels:
            yield f"gives {body['sensor']} the untrue {each}"


def _kept(history, kind):
    served, last = defaultdict(dict), {}
    for wish in history.events["wish"]:
        if wish["code"] == 200 and wish["of"] == kind:
            served[wish["round"], wish.get("name")] = {}
    for event, body in reads(history, kind):
        key = body["round"], body.get("sensor")
        if event["audit"]:
            last[event["station"], key] = values(body)
        else:
            served[key] |= values(body)
    for key, own in served.items():
        for station in range(history.stations):
            if (station, key) not in last or own.items() - last[station, key].items():
                yield f"in the end station {station} lacks some or all of the {kind} {key}"


def progress(history, faults):
    """A line for each snapshot. Its time is measured and not promised, so it breaks no rule."""
    blind = [
        (history.newest_before(fault["start"]), history.newest_before(fault["end"]) + BEGUN_ROUNDS)
        for fault in blinding(faults, history)
    ]
    took, last = {}, {}
    for event, body in reads(history, "snapshot"):
        last[body["round"]] = body
        left = sum(each["count"] for each in body["lacking"] if each["reason"] in OPEN)
        if left <= (1 - USUAL_SHARE) * body["sensors"]:
            took.setdefault(body["round"], history.newest_before(event["t"]) - body["asked_round"])
    for number, body in sorted(last.items()):
        lacking, asked = {each["reason"]: each["count"] for each in body["lacking"]}, body["asked_round"]
        is_hit = any(start <= asked + USUAL_ROUNDS and number <= end for start, end in blind)
        yield (
            f"snapshot of round {number:3}: {body['values']:,} values, {body['recovered']:,} recovered,"
            f" lacking {lacking}; 99.9% after {took.get(number, '?')} rounds{', through an outage' * is_hit}"
        )
