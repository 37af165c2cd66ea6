"""Plays `late_records.py` through the alarm rules, amid restarts and racing operators, and judges the events.

The spells and the outliers' growth are worked out here from the true values. Growth beyond a limit is what
the rules find of the same records in time.
"""

from collections import defaultdict
from itertools import pairwise
from typing import NamedTuple

import numpy as np
from msgspec import msgpack

from harness.late_records import CHANNEL, HIGH, HIGH_HIGH, LOW, ROUND_MS, SENSORS, THRESHOLD, TICKS, Records
from harness.promises import peers
from oddspan.alarms.events import Shelf, StoredAction
from oddspan.alarms.notes import Act
from oddspan.alarms.panel import Panel
from oddspan.log.decision import members

CARRY_TICKS = 120


class Deed(NamedTuple):
    """An action that took effect. A step counts the verdicts so far."""

    step: int
    seen_step: int
    alarm: str
    change: str


class Watch:
    """The operators are `careless` if they act on old lists. Otherwise each page is acknowledged at once."""

    def __init__(self, records, verdicts, careless):
        self.site, self.dice, self.verdicts = records.site, records.dice, verdicts
        self.panel, self.closed, self.notes = Panel(), {}, 0
        self.events, self.deeds, self.lists, self.rounds = [], [], [], []
        for self.step, verdict in enumerate(verdicts):
            self._take(verdict)
            self.rounds.append(self.panel.tracker.rounds)
            self.lists.append((self.panel.tracker.rounds - 1, self.notes, dict(self.panel.alarms)))
            if not careless:
                for name in [name for name, alarm in self.panel.alarms.items() if alarm.state == "new"]:
                    self._act(self.step, name, "acknowledged", True)
            elif self.dice.random() < 0.3 and verdict.tick < TICKS - 40:
                self._act_carelessly()
            if careless and self.dice.random() < 0.02:
                self._restart()

    def _take(self, verdict):
        if verdict.late:
            self.notes += 1
            events = self.panel.take_late(verdict.decision, self.site, self.closed.get, self.notes - 1)
        else:
            events = self.panel.take_round(verdict.decision.numbered(self.panel.tracker.rounds), self.site)
        self._file(events)

    def _file(self, events):
        self.events += [(self.step, event) for event in events]
        self.closed |= {event.alarm.id: event.alarm for event in events}

    def _act_carelessly(self):
        seen = max(self.step - self.dice.choice([0, 0, 1, 3, 12]), 0)
        if alarms := sorted(self.lists[seen][2]):
            change = self.dice.choice(["acknowledged"] * 3 + ["reset"] * 3 + ["shelved", "unshelved"])
            self._act(seen, self.dice.choice(alarms), change, self.dice.random() < 0.5)

    def _act(self, seen, name, change, with_notes):
        round, notes, _ = self.lists[seen]
        rounds = {"shelved": self.dice.choice([5, 30]), "unshelved": 0}.get(change)
        more = {"seen_round": round, "seen_notes": notes if with_notes else None, "reset": change == "reset"}
        act, last = (
            Act(b"", (name,), "", "", lasts_ms=rounds and rounds * ROUND_MS, **more),
            self.panel.tracker.round,
        )
        self.notes += 1
        if self.panel.refusal(act, self.site, self.closed.get) is None:
            shelf = Shelf(self.notes - 1, last + rounds, None) if rounds else None
            deed = StoredAction(last, None, "", "", change, shelf)
            self._file(self.panel.take_act(act, self.notes - 1, deed, self.closed.get))
            self.deeds.append(Deed(self.step, seen, name, change))

    def _restart(self):
        """From a checkpoint, and sometimes overruled by the saved alarms."""
        own = self.panel = msgpack.decode(msgpack.encode(self.panel), type=Panel)
        if self.dice.random() < 0.3:
            self.panel = Panel(own.tracker)
            for _, event in self.events:
                self.panel.apply(event)
            self.panel.resume(own.tracker.rounds, self.site, self.notes, own.alarms)

    def rises(self, kind, sensor):
        raised = ((step, event) for step, event in self.events if event.change == "raised")
        return [(s, e) for s, e in raised if e.rise.alarm.kind == kind and sensor in members(e.rise.sensors)]


def spells(said, on_rounds, off_rounds):
    """`said` is 1, 0 or NaN by tick. Yields the listed ticks of each spell, and the one that makes it due.

    With -1, a reading may be apart or sound. It counts towards no rise, and ends no spell.
    """
    count, quiet, ticks, due = 0, 0, [], None
    for tick, is_listed in enumerate([*said, *[0] * off_rounds]):
        if is_listed == 1:
            count, quiet = count + 1, 0
            ticks.append(tick)
            due = tick if due is None and count >= on_rounds else due
        elif is_listed == -1:
            count, quiet = max(count - 0.5, 0), 0
        elif is_listed == 0:
            count, quiet = max(count - 0.5, 0), quiet + 1
            if quiet >= off_rounds:
                if due is not None:
                    yield ticks, due
                count, ticks, due = count * (due is None), [], None


class LateAlarms:
    def __init__(self, folder, seed, swinging=False, crowded=False):
        self.records = records = Records(folder, seed, swinging, crowded)
        self._swinging = swinging
        self.delays, whole = records.site.alarms, records.in_time()
        self.distances = np.zeros((TICKS, SENSORS))
        for tick, verdict in enumerate(whole):
            for each in verdict.decision.channels[0].threshold:
                self.distances[tick, each.sensor] = each.distance
        self.listed = (self.distances > 0) * 1.0
        is_damaged = abs(records.rows - records.levels) > THRESHOLD
        self.in_a_crowd = is_damaged & (self.listed == 0) & records.is_fed
        """These readings are apart if the others' spells are serious, which can depend on what has come."""
        self.timely = Watch(records, whole, careless=False)
        self.watch = Watch(records, records.delivered(), careless=records.dice.random() < 0.6)
        self.came = defaultdict(list)
        """By tick and sensor, the steps whose verdicts had its record."""
        for step, verdict in enumerate(self.watch.verdicts):
            for sensor in verdict.sensors:
                self.came[verdict.tick, sensor].append(step)

    def breaches(self):
        checks = (
            self._missed_spells,
            self._missed_crowds,
            self._missed_growth,
            self._missed_overshoots,
            self._blind_actions,
            self._muted,
            self._false_alarms,
        )
        return [text for check in checks for text in check()]

    def _conditions(self):
        rows, on = self.records.rows, self.delays.on_rounds
        unknown = np.where(np.isnan(rows), np.nan, 0)
        yield "outlier", "an outlier", self.listed - self.in_a_crowd + unknown, on
        yield "limit", "beyond low", (rows < LOW) + unknown, on
        yield "limit", "beyond high", (rows > HIGH) + unknown, on
        yield "limit", "beyond low or high", ((rows < LOW) | (rows > HIGH)) + unknown, on
        yield "limit", "beyond high_high", (rows > HIGH_HIGH) + unknown, 1
        yield "no_reading", "without a reading", np.isnan(rows) * 1, self.delays.unreached_rounds

    def _window(self, sensor, said, ticks, due):
        """The steps from the first of these records, until all up to `due` have come and waits are over.

        If damage swings, and the next spell's records came before that, those between are needed too.
        """
        spell = [tick for tick in range(ticks[0], ticks[-1] + 1) if abs(said[tick]) == 1]
        for around in reversed(range(ticks[0])), range(ticks[-1] + 1, TICKS):
            quiet = 0  # In a failed crowd, the spell reaches beyond its listings, and may have paged there.
            for tick in around if (said == -1).any() else ():
                quiet = 0 if said[tick] == -1 else quiet + (said[tick] == 0)
                if quiet >= self.delays.off_rounds:
                    break
                spell += [tick] * int(said[tick] == -1)
        first = min(self.came[tick, sensor][0] for tick in spell)
        whole = max(self.came[tick, each][0] for tick in range(due + 1) for each in range(SENSORS))
        later = (t for t in range(ticks[-1] + 1, TICKS) if said[t] == 1 and self.came[t, sensor][0] < first)
        between = [t for t in range(ticks[-1] + 1, next(later, 0)) if said[t] == 0]
        if self._swinging and sum(self.came[t, sensor][0] <= whole for t in between) < self.delays.off_rounds:
            whole = max([whole, *(self.came[t, sensor][0] for t in between)])
        rounds, wait = self.watch.rounds, max(self.delays.off_rounds, self.delays.unreached_rounds)
        return first, int(np.searchsorted(rounds, rounds[whole] + wait, "right"))

    def _is_open(self, kind, sensor, first, last):
        """Whether an alarm of the sensor still awaited an operator, and none acted without seeing that."""
        for step, (_, _, alarms) in enumerate(self.watch.lists[first : last + 1], first):
            for name, alarm in alarms.items():
                is_own = alarm.origin.alarm.kind == kind and sensor in members(alarm.last_rise.sensors)
                if is_own and (alarm.state == "new" or (kind == "no_reading" and alarm.cleared is None)):
                    deeds = (each for each in self.watch.deeds if each.alarm == name and each.step >= step)
                    deeds = (each for each in deeds if each.change != "unshelved")
                    if kind == "no_reading" or all(each.seen_step >= first for each in deeds):
                        return True
        return False

    def _missed_spells(self):
        for kind, words, said, on in self._conditions():
            for sensor in range(SENSORS):
                for ticks, due in spells(said[:, sensor], on, self.delays.off_rounds):
                    first, last = self._window(sensor, said[:, sensor], ticks, due)
                    rises = (e for step, e in self.watch.rises(kind, sensor) if first <= step <= last)
                    is_paged = any(kind == "outlier" or not each.alarm.shelf for each in rises)
                    is_ended = kind == "outlier" and self._was_reset(sensor, said[:, sensor], ticks, last)
                    if not (is_paged or is_ended or self._is_open(kind, sensor, first, last)):
                        yield f"S{sensor} was {words} from tick {ticks[0]} to {ticks[-1]}, unpaged"

    def _missed_crowds(self):
        """Behind a feed, failed members hide no other. Which have failed goes by the pages in time."""
        rows, (on, off) = self.records.rows, (self.delays.on_rounds, self.delays.off_rounds)
        said, last = np.full(rows.shape, np.nan), np.full(SENSORS, np.nan)
        has_failed, quiet, read_in = np.zeros(SENSORS, bool), np.zeros(SENSORS), np.zeros(SENSORS)
        for tick, row in enumerate(rows if self.records.is_fed else ()):
            is_read = ~np.isnan(row)
            read_in, last = np.where(is_read, tick, read_in), np.where(is_read, row, last)
            values = np.where(tick - read_in <= CARRY_TICKS, last, np.nan)
            found = peers.apart(values, is_read, has_failed, 0, CHANNEL["k"], THRESHOLD) or {}
            said[tick, is_read] = (np.isin(range(SENSORS), [*found]) | (self.listed[tick] > 0))[is_read]
            quiet = np.where(said[tick] == 1, 0, quiet + is_read)
            for _, event in (each for each in self.timely.events if each[0] == tick):
                if event.change == "raised" and (shown := event.rise.reading):
                    has_failed[shown.sensor] |= shown.distance >= 2 * THRESHOLD
            has_failed &= quiet < off
        for sensor in range(SENSORS):
            in_time = {step for step, _ in self.timely.rises("outlier", sensor)}
            for place, (ticks, due) in enumerate(spells(said[:, sensor], on, off)):
                if due not in in_time:
                    yield f"S{sensor} lacked peers up to tick {due}, unpaged though its records came in time"
                elif not place and ticks[-1] - due > off and not self.watch.rises("outlier", sensor):
                    yield f"S{sensor} lacked peers from tick {ticks[0]} to {ticks[-1]}, and nobody was told"

    def _missed_growth(self):
        """No listings may last outside the deadbands of all that was shown. A reset spends those so far.

        Behind a feed, old readings of its twins can hide one until all records of its tick have come.
        """
        on, steps = self.delays.on_rounds, len(self.watch.verdicts)
        whole = np.array([max(self.came[tick, s][0] for s in range(SENSORS)) for tick in range(TICKS)])
        for sensor, values in enumerate(self.records.rows.T):
            shown = [(step, each.rise.reading.value) for step, each in self.watch.rises("outlier", sensor)]
            came = np.array([self.came[tick, sensor][0] for tick in range(TICKS)])
            proved = whole if self.records.is_fed else came
            for first, last in pairwise([-1, *(each.step for each in self._resets(sensor)), steps]):
                news = self.distances[:, sensor] > 0
                for value in (value for step, value in shown if step > first):
                    distance = self.distances[values == value, sensor].max()
                    news &= abs(values - value) >= max(4 * THRESHOLD, distance / 2)
                said = np.where(np.isnan(values), np.nan, news & (first < came) & (proved <= last))
                for _, due in spells(said, on, self.delays.off_rounds):
                    yield f"S{sensor} grew to {values[due]:.0f} by tick {due}, and no rise showed as much"

    def _missed_overshoots(self):
        """A shared alarm shows only its gravest sensor, so a rise need only follow a record as bad."""
        rows, on, off = self.records.rows, self.delays.on_rounds, self.delays.off_rounds
        for sensor, over in enumerate(np.maximum(LOW - rows, rows - HIGH).T):
            said = np.where(np.isnan(over), np.nan, over > 0)
            dues = [d for _, _, own, n in self._conditions() for _, d in spells(own[:, sensor], n, off)]
            shown = (event.rise.excursion for _, event in self.timely.rises("limit", sensor))
            grown = {each.sample.round for each in shown if each.shown == sensor}.difference(dues)
            for ticks, _ in spells(said, on, off):
                for tick in sorted(grown.intersection(ticks)):
                    alike = [t for t in ticks if over[tick] - over[t] < max(over[t], (HIGH - LOW) / 2)]
                    first, last = self._window(sensor, said, alike, tick)
                    rises = self.watch.rises("limit", sensor)
                    told = (
                        e.rise.excursion.sample.value for _, e in rises if e.rise.excursion.shown == sensor
                    )
                    is_shown = any(2 * max(LOW - each, each - HIGH) > over[tick] for each in told)
                    is_shown = is_shown or self._awaits_an_operator_for(sensor, tick, last)
                    if not (is_shown or any(first <= step <= last for step, _ in rises)):
                        yield f"S{sensor} went much further beyond a limit by tick {tick}, unpaged"

    def _awaits_an_operator_for(self, sensor, tick, last):
        """Whether that very value of it came, and then a graver page, since the last act before this record.

        A value that was still waiting for its page at that act counts too.
        """
        values, deeds, rounds = self.records.rows[:, sensor], self.watch.deeds, self.watch.rounds
        acts = (e.step for e in deeds if e.alarm.startswith("limit") and e.change != "unshelved")
        acted = max((step for step in acts if step < min(self.came[tick, sensor][0], last + 1)), default=-1)
        arrivals = [self.came[each, sensor][0] for each in np.flatnonzero(values == values[tick])]
        rises = list(self.watch.rises("limit", sensor))

        def has_waited(arrival, page):
            is_next = not any(arrival <= step < page for step, _ in rises)
            return is_next and rounds[page] - rounds[arrival] <= self.delays.off_rounds

        return any(
            event.rise.excursion.sample.value >= values[tick] > HIGH and not event.alarm.shelf
            for step, event in rises
            if acted < step <= last
            and event.rise.excursion.sample
            and any(each <= step and (each > acted or has_waited(each, step)) for each in arrivals)
        )

    def _resets(self, sensor):
        own = (each for each in self.watch.deeds if each.alarm.startswith(f"outlier-{sensor}-"))
        return [each for each in own if each.change == "reset"]

    def _was_reset(self, sensor, said, ticks, last):
        """Before step `last`, by an operator who had seen some listings, if the later ones make no spell."""
        for deed in (each for each in self._resets(sensor) if each.step < last):
            unseen = np.where(said <= 0, said, np.nan)
            unseen[[t for t in ticks if self.came[t, sensor][0] > deed.seen_step]] = 1
            if np.sum(unseen == 1) < len(ticks) and not any(
                spells(unseen, self.delays.on_rounds, self.delays.off_rounds)
            ):
                return True
        return False

    def _blind_actions(self):
        for step, seen, name, change in self.watch.deeds:
            unseen = (e for at, e in self.watch.events if seen < at <= step and e.alarm.id == name)
            if change != "unshelved" and any(each.change == "raised" for each in unseen):
                yield f"{name} was {change} at step {step}, though it had risen since the list of step {seen}"

    def _muted(self):
        muted = set()
        for _, event in self.watch.events:
            if event.change == "raised" and event.alarm.shelf:
                muted.add(event.alarm.id)
            elif event.change in ("raised", "acknowledged", "reset"):
                muted.discard(event.alarm.id)
        yield from (
            f"{name} rose under a shelf, and never paged"
            for name in sorted(muted)
            if not self.watch.closed[name].shelf
        )

    def _false_alarms(self):
        rows, ids = self.records.rows, []
        sound = {
            "outlier": ~(self.listed + self.in_a_crowd).any(axis=0),
            "limit": ~((rows < LOW) | (rows > HIGH)).any(axis=0),
            "no_reading": ~np.isnan(rows).any(axis=0),
        }
        for _, event in self.watch.events:
            name, alarm = event.alarm.id, self.watch.closed[event.alarm.id]
            if event.change == "raised" and not event.rise.escalated:
                ids.append(name)
                is_false = (
                    event.rise.alarm.kind in sound
                    and sound[event.rise.alarm.kind][[*members(event.rise.sensors)]].any()
                )
                if is_false and not (alarm.disproved or (alarm.uncertain and alarm.cleared is not None)):
                    yield f"{name} is false, and does not say so"
        yield from (f"{name} rose twice" for name in {*ids} if ids.count(name) > 1)
