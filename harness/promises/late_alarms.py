"""The alarms of sensors on which late verdicts brought news.

A station does not say between which rounds a late verdict was saved, so their episodes are read from the
events. The verdicts of each tick are then taken together, in the order of the ticks. Each spell that they
show must have raised an alarm, and each rise must have a spell. A late verdict that adds nothing to its round
counts for nothing.
"""

from collections import defaultdict

import numpy as np

from harness.promises.outliers import Episode, entries, in_steps


def verdicts(history):
    late = max((each["verdicts"] for each in history.events["late"]), key=len, default=())
    return [each for each in late if each["status"] != "refused" and not each.get("fed")]


def served(history):
    events = {event["number"]: event for page in history.events["events"] for event in page["events"]}
    return [event for _, event in sorted(events.items()) if not event.get("fed")]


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
        self.in_time = dict(self.known)
        """The same, by the rounds alone."""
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
        listings = sum((listed * 1 for listed, _ in self.known.values()), np.zeros(len(truth.names)))
        self.stirred = news & (listings > 0)

    def can_be_due(self, sensors, last=np.inf):
        """Whether each has a run of listings that the sound rounds up to `last` do not take back.

        A late verdict that does may have come after the rise. Runs on different clocks may be neighbours.
        """
        counts, peaks = defaultdict(int), defaultdict(int)
        for name, (listed, _) in sorted(self.known.items(), key=lambda each: each[0]):
            is_known, clock = name in self.in_time and self.round_of[name] <= last, name[0]
            sound = self.in_time[name][1][sensors] if is_known else 0
            counts[clock] = np.maximum(counts[clock] + listed[sensors] - sound / 2, 0)
            peaks[clock] = np.maximum(peaks[clock], counts[clock])
        return np.asarray(sum(peaks.values()) >= self.delay)

    def returns(self, sensors, first, last):
        """How often each can have been shown sound after round `first`, and up to `last`."""
        total = np.zeros(len(sensors))
        for name, (_, sound) in self.known.items():
            is_outside = name in self.in_time and not first < self.round_of[name] <= last
            total += sound[sensors] & ~self.in_time[name][1][sensors] if is_outside else sound[sensors]
        return total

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


def _of_kind(history, kind):
    return [each for each in served(history) if each["alarm"].split("-")[0] == kind]


def groundless_rises(history, kind, ticks, pages):
    """The `pages` came from one station's verdicts alone."""
    rises = (each for each in _of_kind(history, kind) if each["change"] == "raised")
    for event in (each for each in rises if each.get("late") or ticks.stirred.any()):
        sensors = sensors_of(event)
        if not event.get("late"):
            sensors = [each for each in sensors if ticks.stirred[each] and event["alarm"] not in pages]
        if sensors and not ticks.can_be_due(sensors, -1 if event["alarm"] in pages else event["round"]).all():
            yield "alarms", f"{event['alarm']} rose, though the verdicts do not list it often enough in a run"


def early_ends(history, truth, kind, ticks):
    """Of the shared alarms that a round raised. A late verdict's sensors may be back already."""
    rises = {}
    kept = np.all([each.in_use for each in truth.under.values()], axis=0)
    for event in _of_kind(history, kind) if ticks.stirred.any() else ():
        if event["change"] == "raised" and not event.get("late"):
            rises[event["alarm"]] = event
        elif event["change"] == "cleared" and (rise := rises.get(event["alarm"])):
            returns = ticks.returns([s for s in sensors_of(rise) if kept[s]], rise["round"], event["round"])
            if event["round"] in history.rounds and (returns < truth.alarms["off_rounds"]).any():
                yield "alarms", f"{event['alarm']} cleared in round {event['round']}, before all were back"


def untold_growth(history, truth, ticks):
    """An alarm that has risen once must rise again if it leaves its deadband before any revision.

    Only certain listings count as news. Any other reading takes back half of one, and a missing one nothing.
    """
    own = defaultdict(list)
    for event in (each for each in _of_kind(history, "outlier") if each["change"] in ("raised", "cleared")):
        own[int(event["alarm"].split("-")[1])].append(event)
    once = {s: e[0] for s, e in own.items() if ticks.stirred[s] and [x["change"] for x in e] == ["raised"]}
    last, listings = max((stop["last"] for stop in history.events["stop"]), default=-1), defaultdict(dict)
    for verdict in (*verdicts(history), *history.rounds.values()) if once else ():
        number = ticks.round_of.get((verdict["clock"], verdict["tick"]), np.inf)
        for sensor, (value, _, certain) in entries(verdict, truth.of(verdict)).items():
            if sensor in once and once[sensor]["round"] < number <= last:
                known = listings[sensor].setdefault(number, [])
                known += [value] * bool(certain and truth.of(verdict) is truth)
    in_order = sorted((number, name) for name, number in ticks.round_of.items() if number <= last)
    for sensor, by_round in listings.items():
        (shown, distance, _), rose = in_steps(once[sensor]["reading"], truth), once[sensor]["round"]
        count, quiet, deadband = 0, 0, max(distance / 2, 4 * truth.d(sensor))
        reach = deadband
        for number, name in in_order:
            is_sound = bool(ticks.known[name][1][sensor])
            if number not in by_round and not is_sound:
                continue
            quiet = (quiet + 1) * is_sound
            if quiet >= truth.alarms["off_rounds"] and number > rose:
                reach = 2 * deadband  # The next spell can have a mark that paged nobody, a deadband away.
            move = min((abs(value - shown) for value in by_round.get(number, ())), default=0)
            count = count + 1 if move >= reach else max(count - 1 / 2, 0)
            if count >= ticks.delay:
                alarm = once[sensor]["alarm"]
                yield "alarms", f"{alarm} had moved far by round {number}, and did not rise again"
                break


def unalarmed_spells(history, truth, kind, ticks, found):
    """A spell may also meet an active alarm, unless an operator has set that aside since it last rose."""
    own = _of_kind(history, kind)
    last = max((stop["last"] for stop in history.events["stop"]), default=-1) - truth.alarms["off_rounds"]
    for sensor, first in ticks.spells():
        if not ticks.stirred[sensor] or first > last:
            continue
        events = [each for each in own if each["change"] != "merged" and sensor in sensors_of(each)]
        telling = "raised", "cleared", *["acknowledged", "shelved"] * (kind in ("outlier", "limit"))
        before = [each["change"] for each in events if each["round"] < first and each["change"] in telling]
        has_risen = any(each["change"] == "raised" and each["round"] >= first for each in events)
        if not history.events["events"]:  # All that the record can show is whether an outlier has an alarm.
            has_risen = kind != "outlier" or any(each.startswith(f"outlier-{sensor}-") for each in found)
        if not has_risen and before[-1:] != ["raised"]:
            yield (
                "alarms",
                f"with its late verdicts, {truth.names[sensor]} was due from round {first}, and had no alarm",
            )
