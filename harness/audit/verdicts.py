"""The promises about readings. Each rule yields, for every case, whether it holds and what to say if not."""

from collections import Counter, defaultdict
from statistics import median

import numpy as np

from harness.audit.site import BLOCK_S, DATED_S, DAY_S, seconds

LIMITS = "high", "high_high"


def true_values(era, verdict, names):
    zeros, at = era.revisions[verdict["revision"]][1], era.instant(verdict)
    values = {name: era.structure.reading(name, at) for name in names}
    return {name: None if value is None else value - zeros[name] for name, value in values.items()}


def errors_of(era, verdict):
    site, missing = era.structure, verdict["unreached"] + verdict["no_reading"]
    side = site.fed if era.is_fed(verdict) else site.mesh
    true = true_values(era, verdict, side)
    covered = [name for name in side if name not in missing]
    if verdict["covered"] != len(covered) or len(covered) + len(missing) != len(side):
        yield "the sensors do not add up"
    if any(true[name] is not None for name in verdict["no_reading"]):
        yield "a sensor with a reading is said to have none"
    if any(
        true[x] is None or (era.is_fed(verdict) and era.instant(verdict) not in era.logged[x])
        for x in covered
    ):
        yield "a sensor without a reading is covered"
        return
    status = verdict["status"]
    if status in ("complete", "partial") and (status == "partial") != bool(verdict["unreached"]):
        yield "the status does not fit the unreached"
    if status in ("incomplete", "refused") and (not verdict["reason"] or (status == "refused" and covered)):
        yield "it gives no reason, or is refused and covers sensors"
    for channel in {site.channel[name] for name in side}:
        values = {name: true[name] for name in covered if site.channel[name] == channel}
        unreached = sum(site.channel[name] == channel for name in verdict["unreached"])
        settings = era.revisions[verdict["revision"]][0][channel]
        for error in channel_errors(verdict["channels"][channel], values, settings, unreached, status):
            yield f"{channel}: {error}"


def channel_errors(said, values, settings, unreached, status):
    names, k, d = list(values), settings.get("k", 1), settings.get("threshold", np.inf)
    column = np.array([values[name] for name in names])
    gaps = np.sort(abs(column[:, None] - column), axis=1)  # Column j is the gap to the j-th nearest other.
    ranked = sorted(range(len(names)), key=lambda row: -gaps[row, k]) if len(names) > k else []
    ranking = [(names[row], column[row], gaps[row, k]) for row in ranked]
    threshold, top = (
        [(x["sensor"], x["value"], x["distance"]) for x in said[q]] for q in ("threshold", "top")
    )
    outliers, first = [each for each in ranking if each[2] >= d], ranking[: settings.get("top", 0)]
    if status == "incomplete":
        outliers, first = [each for each in outliers if each in threshold], first[: len(top)]
    if (threshold, top) != (outliers, first):
        yield f"it lists {threshold} and {top}, not {outliers} and {first}"
        return
    for each in said["threshold"]:
        is_certain = unreached < k and gaps[names.index(each["sensor"]), k - unreached] >= d
        if (each["certain"] and not is_certain) or not (each["certain"] or unreached):
            yield f"{each} has the wrong certainty"
    beyond = {limit: {x for x in names if values[x] > settings.get(limit, np.inf)} for limit in LIMITS}
    for limit, true in beyond.items():
        named = {name for each in said["beyond"] if each["limit"] == limit for name in each["sensors"]}
        if not (named <= true if status == "incomplete" else named == true):
            yield f"{named} are beyond {limit}, not {true}"


def every_verdict_names_its_sensors_and_equals_the_centralized_one(era):
    pending = {name for line in era.of("pending") for name in line["items"]}
    for verdict in era.verdicts + [era.items[name] for name in sorted(pending)]:
        errors = list(errors_of(era, verdict))
        yield not errors, f"{verdict['time']}, tick {verdict['tick']}: {errors}"


def saved_values(era, path):
    for each in era.final[path]:
        for channel in each["channels"].values():
            for name, value in zip(channel["sensors"], channel["values"], strict=True):
                yield each, name, value


def every_saved_value_is_true(era):
    rounds = era.final["rounds"]
    for path in "values", "late/values", "fed/values":
        for each, name, value in saved_values(era, path):
            is_fed = name in era.structure.fed
            if path != "late/values" or is_fed:
                at = int(seconds(each["time"])) if is_fed else rounds[each["round"]]["tick"]
                true = era.structure.reading(name, at) - era.revisions[each["revision"]][1][name]
                yield value == true, f"{path} has {value} for {name} at {each['time']}, not {true}"


def every_record_of_a_logger_is_judged_and_served_once(era):
    served = Counter((name, seconds(x["time"])) for x, name, _ in saved_values(era, "values"))
    for name, times in era.logged.items():
        for at in times:
            verdict = era.fullest[True].get(at)
            is_judged = verdict and name not in verdict["unreached"]
            yield is_judged and served[name, at] == 1, f"{name} at {at} is served {served[name, at]} times"
    for trend in era.final["trends"]:
        times = sorted(seconds(each["time"]) for each in trend["values"])
        yield times == sorted(era.logged[trend["sensor"]]), f"the values of {trend['sensor']} differ"
    fed = [each for each in era.final["rounds"] + era.final["fed"] if era.is_fed(each)]
    for at, count in Counter(each["time"] for each in fed).items():
        yield count == 1, f"{count} fed rounds have the time {at}"


def true_median(era, name, block_s):
    site = era.structure
    if name in site.fed:
        instants = [at for at in era.logged[name] if block_s <= at < block_s + BLOCK_S]
    elif site.kind == "dated":
        first = int(block_s - site.time_of(0)) // DATED_S
        instants = range(first, first + BLOCK_S // DATED_S)
    else:
        instants = [x["tick"] for x in era.final["rounds"] if 0 <= seconds(x["time"]) - block_s < BLOCK_S]
    values = [value for at in instants if (value := site.reading(name, at)) is not None]
    return median(values) if values else None


def medians_of(era):
    found = defaultdict(dict)
    for row in era.final["archive"][0]["medians"]:
        found[row["sensor"]][seconds(row["time"])] = row["value"]
    return found


def every_median_is_true(era):
    for name, blocks in medians_of(era).items():
        for block_s, value in blocks.items():
            true = true_median(era, name, block_s)
            yield value == true, f"{name} has {value} in the block of {block_s}, not {true}"


def every_block_that_is_due_has_a_median_or_a_founded_gap(era):
    site, medians = era.structure, medians_of(era)
    gaps = {(x["sensor"], seconds(x["time"])): x["reason"] for x in era.final["archive"][0]["gaps"]}
    due = {name: {at // BLOCK_S * BLOCK_S for at in era.logged[name]} for name in site.fed}
    due = {name: sorted(blocks)[:-1] for name, blocks in due.items()}
    if site.kind == "dated":
        last_s = site.time_of(len(era.final["rounds"]))
        due = dict.fromkeys(site.mesh, range(site.time_of(0), last_s - 2 * DAY_S, BLOCK_S))
    missed = {
        (name, seconds(each["time"]) // BLOCK_S * BLOCK_S + shift)
        for each in era.final["rounds"]
        for name in each["unreached"]
        for shift in (0, -BLOCK_S)
    }
    for fault in era.faults:  # A host's crash also restarts the sensors that its last rounds have covered.
        if fault["how"] == "kill" and any(name.startswith("host") for name in fault["names"]):
            served = (era.items[x["item"]] for x in era.of("streamed", ever=True) if x["at"] < fault["at"])
            last_s = max((seconds(each["time"]) for each in served), default=0) // BLOCK_S * BLOCK_S
            missed |= {(name, last_s + shift) for name in site.mesh for shift in (0, BLOCK_S)}
    for name, blocks in due.items():
        for block_s in blocks:
            reason = gaps.get((name, block_s))
            is_founded = (
                (reason == "no_reading" and true_median(era, name, block_s) is None)
                or (reason == "revised" and name in era.rezeroed)
                or (reason in ("restarted", "no_clock") and (name, block_s) in missed)
            )
            yield block_s in medians[name] or is_founded, f"{name} has {reason} in the block of {block_s}"
