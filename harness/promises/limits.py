"""The rules for limits' alarms. Which sensors share one depends on shelves, so that is read from the events.

Every sensor of a rise must have been due, and one that is due must be in an alarm within `off_rounds`.
Only a reset ends such an alarm, once its sensors have been within the limits for `off_rounds`.
"""

from collections import defaultdict

import numpy as np

from harness.promises import late_alarms
from harness.promises.outliers import Episode
from harness.promises.truth import EXACT, LIMITS

COUNTED = {limit: [limit] for limit in LIMITS} | {"any": LIMITS}


def beyond(round, truth, limits=LIMITS):
    """The sensors that the round shows beyond these limits, and those that it shows within them."""
    breaches = (each for verdict in round["channels"].values() for each in verdict.get("beyond", ()))
    listed = truth.mask([name for each in breaches if each["limit"] in limits for name in each["sensors"]])
    unknown = truth.mask(round["unreached"] + round["no_reading"]) | (round["status"] not in EXACT)
    return listed, ~listed & ~unknown


def _due(verdicts, truth, by_limit=None):
    """Yields each verdict, with the sensors that have been beyond a limit for long enough.

    With the `Ticks` of each limit, a sensor is within it if any verdict on that tick says so.
    """
    counts = defaultdict(int)
    for verdict in verdicts:
        due = False
        for limit, limits in COUNTED.items():
            present, absent = beyond(verdict, truth, limits)
            if by_limit:
                absent = by_limit[limit].known[verdict["clock"], verdict["tick"]][1]
                present &= ~absent
            delay = 1 if "_" in limit else truth.of(verdict).alarms["on_rounds"]
            counts[limit] = np.maximum(counts[limit] + present - absent / 2, 0)
            due |= counts[limit] >= delay
            counts[limit] *= counts[limit] < delay
        yield verdict, np.flatnonzero(due).tolist()


def ticks(history, truth):
    """For each limit, and for them all."""
    for limit, own in COUNTED.items():
        delay = 1 if "_" in limit else truth.alarms["on_rounds"]
        yield late_alarms.Ticks(history, truth, lambda *of, own=own: beyond(*of, own), delay)


def _events(history):
    """By alarm."""
    own = defaultdict(list)
    for event in late_alarms.served(history):
        if event["alarm"].startswith("limit") and event["change"] in ("raised", "hidden", "reset"):
            own[event["alarm"]].append(event)
    return own


def _sensors(events, number):
    rises = (each for each in events if each["change"] == "raised" and each["round"] <= number)
    return sorted({sensor for each in rises for span in each["sensors"]["ranges"] for sensor in range(*span)})


def episodes(history, truth):
    found, stirred = {}, np.any([each.stirred for each in ticks(history, truth)], axis=0)
    due = [*_due((round for _, round in sorted(history.rounds.items())), truth)]
    for alarm, events in _events(history).items():
        first, *again = rises = [each for each in events if each["change"] == "raised"]
        episode = found[alarm] = Episode(first["round"], rises[-1]["sensors"]["count"], between=True)
        episode.escalations += [each["round"] for each in again]
        episode.hidden += [each["round"] for each in events if each["change"] == "hidden"]
        episode.sizes = {each["round"]: len(_sensors(events, each["round"])) for each in events}
        sensors = _sensors(events, np.inf)
        episode.is_read = bool(stirred[sensors].any())
        episode.relapses += [round["round"] for round, own in due if {*own} & {*sensors}]
        within = np.zeros(len(truth.names))
        for number, round in sorted(history.rounds.items()):
            present, absent = beyond(round, truth)
            within = (within + absent) * ~present
            is_calm = (within >= truth.of(round).alarms["off_rounds"]) | ~truth.of(round).in_use
            if number >= episode.raised and is_calm[_sensors(events, number)].all():
                episode.resettable.add(number)
        resets = {each["round"] for each in events if each["change"] == "reset"}
        episode.cleared = min(
            resets if episode.is_read else resets & episode.resettable, default=episode.cleared
        )
    return found


def breaches(history, truth, found):
    events = _events(history)
    stirred = np.any([each.stirred for each in ticks(history, truth)], axis=0)
    enough = np.any([each.can_be_due(slice(None)) for each in ticks(history, truth)], axis=0)
    grounds = {*np.flatnonzero(stirred & enough).tolist()}
    last = max((stop["last"] for stop in history.events["stop"]), default=-1)
    rounds = [round for _, round in sorted(history.rounds.items())]
    # Late verdicts can only take back from a count what they show sound.
    least = _due(rounds, truth, dict(zip(COUNTED, ticks(history, truth), strict=True)))
    for (round, due), (_, sure) in zip(_due(rounds, truth), least, strict=True):
        number, by = round["round"], round["round"] + truth.of(round).alarms["off_rounds"]
        active = [own for alarm, own in events.items() if found[alarm].cleared >= number]
        grave = beyond(round, truth, ["low_low", "high_high"])[0]
        for sensor in sorted({*sure, *(s for s in due if not stirred[s])}) if by <= last else ():
            if not any(sensor in _sensors(own, by) for own in active) or (
                grave[sensor] and not any(sensor in _sensors(own, number) for own in active)
            ):
                yield (
                    "alarms",
                    f"{truth.names[sensor]} was due at a limit in round {number}, and had no alarm",
                )
        grounds.update(due)
        for alarm, own in events.items():
            if unfounded := {*_sensors(own, number)} - grounds:
                grounds |= unfounded
                yield "alarms", f"{alarm} rose in round {number} for {sorted(unfounded)}, which were not due"
