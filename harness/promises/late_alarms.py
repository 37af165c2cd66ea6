"""The alarms of sensors on which late verdicts brought news.

A station does not say between which rounds a late verdict was saved, so their episodes are read from the
events. The verdicts of each tick are then taken together, in the order of the ticks. Each spell that they
show must have raised an alarm, and each rise must have a spell. A late verdict that adds nothing to its round
counts for nothing.
"""

from collections import defaultdict

import numpy as np

from harness.promises.outliers import Episode, entries


def verdicts(history):
    late = max((each["verdicts"] for each in history.events["late"]), key=len, default=())
    return [each for each in late if each["status"] != "refused"]


def served(history):
    events = {event["number"]: event for page in history.events["events"] for event in page["events"]}
    return [event for _, event in sorted(events.items())]


def sensors_of(event):
    return [sensor for span in event["sensors"]["ranges"] for sensor in range(*span)]


class Ticks:
    """One condition. `evidence` gives the sensors that a verdict lists, and those that it shows sound."""

    def __init__(self, history, truth, evidence, delay):
        self.truth, self.delay = truth, delay
        self.known, self.round_of = {}, {}
        """By clock and tick: whom any verdict has listed with news, and whom any has shown sound."""
        self.stirred = np.zeros(len(truth.names), bool)
        """The sensors that were ever listed, and of which a late verdict has said something new."""
        news = self.stirred.copy()
        for round in history.rounds.values():
            name = round["clock"], round["tick"]
            self.known[name], self.round_of[name] = evidence(round, truth.of(round)), round["round"]
        for verdict in verdicts(history):
            name, (present, absent) = (
                (verdict["clock"], verdict["tick"]),
                evidence(verdict, truth.of(verdict)),
            )
            listed, sound = self.known.get(name, (False, False))
            present = present & ~np.asarray(sound)
            is_own_clock = any(clock == name[0] for clock, _ in self.round_of)
            news |= (present & ~np.asarray(listed)) | (absent & ~np.asarray(sound) & is_own_clock)
            self.known[name] = listed | present, sound | absent
        self.listings = sum((listed * 1 for listed, _ in self.known.values()), np.zeros(len(truth.names)))
        self.stirred = news & (self.listings > 0)

    def spells(self):
        """Yields the sensor and the first round of each. That is 0 if no round has its tick."""
        off, counts, quiet, first, clock = self.truth.alarms["off_rounds"], 0, 0, 0, None
        for name, (listed, sound) in sorted(self.known.items(), key=lambda each: each[0]):
            if name[0] != clock:
                clock, (counts, quiet, first, lasts) = name[0], np.zeros((4, len(listed)))
            present = listed & ~sound
            first = np.where(present & (counts == 0) & (lasts == 0), self.round_of.get(name, 0), first)
            counts, quiet = np.maximum(counts + present - sound / 2, 0), (quiet + sound) * ~present
            for sensor in np.flatnonzero((counts >= self.delay) & (lasts == 0)):
                lasts[sensor] = 1
                yield int(sensor), int(first[sensor])
            lasts *= quiet < off
            counts *= lasts == 0


def episodes(history, truth, kind, sensors):
    """Of the alarms that have any of these sensors. Only a reset while it is unlisted ends an outlier's."""
    own, found = defaultdict(list), {}
    for event in served(history):
        own[event["alarm"]].append(event)
    for alarm, events in own.items():
        rises = [each for each in events if each["change"] == "raised"]
        if alarm.split("-")[0] == kind and rises and sensors.any() and sensors[sensors_of(rises[0])].any():
            episode = Episode(rises[0]["round"], rises[0]["sensors"]["count"], between=True, is_read=True)
            episode.escalations += [each["round"] for each in rises[1:]]
            episode.hidden += [each["round"] for each in events if each["change"] == "hidden"]
            ends = (e["round"] for e in events if _ends(e, history, truth))
            episode.cleared = min(ends, default=np.inf)
            episode.resettable = {episode.cleared} if kind == "outlier" else set()
            found[alarm] = episode
    return found


def _ends(event, history, truth):
    if not event["alarm"].startswith("outlier"):
        return event["change"] == "cleared"
    if event["change"] != "reset" or all(
        act["comment"] != event["comment"] for act in history.events["resetting"]
    ):
        return False
    round = history.rounds.get(event["round"])
    entry = round and entries(round, truth.of(round)).get(int(event["alarm"].split("-")[1]))
    return not (entry and entry[2])


def breaches(history, truth, kind, ticks, found):
    """A spell may also meet an active alarm, unless an operator has set that aside since it last rose."""
    own = [each for each in served(history) if each["alarm"].split("-")[0] == kind]
    for event in (each for each in own if each["change"] == "raised" and each.get("late")):
        if not all(ticks.listings[sensor] >= ticks.delay for sensor in sensors_of(event) if kind != "limit"):
            yield "alarms", f"{event['alarm']} rose from late verdicts, which do not list it often enough"
    last = max((stop["last"] for stop in history.events["stop"]), default=-1) - truth.alarms["off_rounds"]
    for sensor, first in ticks.spells() if kind != "unreached" else ():
        if not ticks.stirred[sensor] or first > last:
            continue
        events = [each for each in own if each["change"] != "merged" and sensor in sensors_of(each)]
        telling = "raised", "cleared", *["acknowledged", "shelved"] * (kind != "no_reading")
        before = [each["change"] for each in events if each["round"] < first and each["change"] in telling]
        has_risen = any(each["change"] == "raised" and each["round"] >= first for each in events)
        if not history.events["events"]:  # All that the record can show is whether an outlier has an alarm.
            has_risen = kind != "outlier" or any(each.startswith(f"outlier-{sensor}-") for each in found)
        if not has_risen and before[-1:] != ["raised"]:
            yield (
                "alarms",
                f"with its late verdicts, {truth.names[sensor]} was due from round {first}, and had no alarm",
            )
