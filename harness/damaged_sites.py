"""Seeded sites whose damage is known, played through the alarm rules with a stand-in for the mesh.

Hangers leap, slide, snap, fail alike and are mended, under temperature, outages, revisions and pins. The
verdicts are exact. As in a mesh, the watch list lags, and few values of a crowd come by name.

A `HarshSite` adds dead gauges, lost readings, sudden loads, and long outages while it warms.
On an `UnseenSite`, more than k hangers also fail alike at once, and a new zero can displace a sound gauge.
A `WideSite` has one wide crowd.
On a `NearSite`, damage begins with a leap that is saved, but not listed.
"""

import random
from collections import deque

import numpy as np
from msgspec import msgpack, structs

from harness.hangers import reset, with_doubts
from harness.sites import with_cells, write_site
from harness.web.fake import Log, as_watched, decide_exactly
from oddspan.alarms.events import StoredEvent
from oddspan.alarms.panel import Panel
from oddspan.alarms.watched import wanted
from oddspan.log.decision import members, ranges, refused

SENSORS, ROUNDS, CALM_ROUNDS, K, D = 80, 260, 90, 5, 200
HANGER = 6000


class DamagedSite:
    gap, losses = -4500, (-1000, -2000, -6000)
    """From the hangers' readings to the deck's, and to those of hangers that fail alike."""

    def __init__(self, folder, seed):
        self.dice = dice = random.Random(seed)
        numbers, rng = np.arange(ROUNDS), np.random.default_rng(seed)
        self.deck = deck = dice.choice([(), range(40, SENSORS), range(0, SENSORS, 2)])
        self.hangers = [sensor for sensor in range(SENSORS) if sensor not in deck]
        self.offsets, self.unharmed = np.zeros((ROUNDS, SENSORS)), [*self.hangers]
        self._damage()
        level = np.where(np.isin(range(SENSORS), deck), HANGER + self.gap, HANGER) + rng.uniform(
            -100, 100, SENSORS
        )
        warmth = dice.choice([0, 300, 800]) * np.sin(numbers / 50 + dice.uniform(0, 6))
        self.rows = np.rint(level + warmth[:, None] + self.offsets + rng.normal(0, 10, self.offsets.shape))
        self.gone = [[] for _ in numbers]
        for _ in range(dice.randint(0, 6)):
            self._outage(deck)
        self.edits = {
            dice.randrange(1, ROUNDS - CALM_ROUNDS): each
            for each in dice.sample(self._edits(), dice.randint(0, 3))
        }
        self.pins = dice.sample(range(SENSORS), dice.choice([0, 0, 8]))
        self.named = dice.choice([0, 0, 0.05, 1])
        channels = {"strain": {"k": K, "threshold": D}}
        links = [(sensor, SENSORS) for sensor in range(SENSORS)]
        self.log = Log(write_site(folder, self.rows[:1], links, channels=channels))
        self.log.edit(toml={"[channels": f"[alarms]\nwatched_sensors = {dice.choice([36, 100])}\n[channels"})

    def _damage(self):
        dice = self.dice
        for shape in dice.choices([self._leap, self._slide, self._alike, self._row], k=dice.randint(1, 3)):
            shape(dice.randrange(3, 90))

    def _take(self, sensor=None):
        self.unharmed.remove(sensor := self.dice.choice(self.unharmed) if sensor is None else sensor)
        return sensor

    def _path(self, sensor, start, *stops):
        """Each stop is (rounds on the way, offset, rounds there). Half of all paths end in a repair."""
        times, offsets = [start - 1], [0]
        for way, offset, stay in stops:
            times += times[-1] + way, times[-1] + way + stay
            offsets += offset, offset
        self.offsets[:, sensor] = np.interp(np.arange(ROUNDS), times, offsets)
        if self.dice.random() < 0.5:
            self.offsets[min(times[-1] + self.dice.randrange(40), ROUNDS - CALM_ROUNDS) :, sensor] = 0

    def _leap(self, start):
        first = self.dice.choice([1000, -1000, -2300, -3700, -4100, -5500])
        then = self.dice.choice([first, self.gap])
        self._path(
            self._take(), start, (1, first, self.dice.randint(4, 20)), (self.dice.choice([1, 20]), then, 1)
        )

    def _slide(self, start):
        self._path(self._take(), start, (self.dice.choice([15, 70]), self.gap, 1))

    def _alike(self, start):
        loss, gap = self.dice.choice(self.losses), self.dice.choice([1, 4, 9])
        for turn in range(self.dice.randint(K, K + 3)):
            self._path(self._take(), start + gap * turn, (1, loss, gap * (K + 4 - turn)))

    def _row(self, start):
        """One goes slack, and then those beside it snap."""
        first, gap = self._take(), self.dice.choice([0, 10])
        self._path(first, start, (1, -1000, 8), (1, self.gap, 60))
        for turn, sensor in enumerate(sorted(self.unharmed, key=lambda each: abs(each - first))[:3]):
            self._path(self._take(sensor), start + 25 + gap * turn, (1, self.gap, 30))

    def _outage(self, deck):
        dice, harmed = self.dice, [each for each in self.hangers if each not in self.unharmed]
        sensors = dice.choice(
            [range(SENSORS), deck, self.unharmed[2:], [dice.choice(harmed)], dice.sample(range(SENSORS), 8)]
        )
        start = dice.randrange(ROUNDS - CALM_ROUNDS)
        for number in range(start, start + dice.choice([1, 1, 4, 20])):
            self.gone[number] = ranges(sensors, self.gone[number])

    def _edits(self):
        """None of them says that any damage is right."""
        sound = {f"S{sensor}": "5" for sensor in self.dice.sample(self.unharmed, 6)}
        return [
            {"sensors": with_cells("zero", **sound)},
            {"toml": {f"threshold = {D}": f"threshold = {D + self.dice.choice([-20, 20])}"}},
            {"toml": {f"k = {K}": f"k = {K + 1}"}},
            {
                "toml": {'"strain"': '"members"'},
                "sensors": lambda rows: [r | {"channel": "members"} for r in rows],
            },
        ]

    def _decision(self, number, watched):
        site, gone = self.log.site, self.gone[number]
        if gone == [(0, SENSORS)]:
            return refused(number, "no gateway", SENSORS, 1)
        row = self.rows[number] - site.zeros(np.arange(SENSORS))
        row[list(members(gone))] = np.nan
        decision = with_doubts(site, decide_exactly(site, number, row, gone), row)
        company = (abs(row - row[:, None]) < site.channels[0].threshold_steps).sum(axis=1) - 1
        named = [s for s in range(SENSORS) if company[s] < 2 * K or self.dice.random() < self.named]
        return as_watched(site, decision, row, {*watched, *named})

    def _revise(self, number):
        if number in self.edits:
            self.log.edit(**self.edits[number])

    def play(self):
        """Yields what is wrong with its alarms. An operator who knows the truth resets the sound.

        `raised` then counts the alarms of damaged sensors.
        """
        panel, reader, lists, owed = Panel(), Panel(), deque([(), ()]), set()
        self.raised, self.listings, self.zeros, runs = 0, [], [], {}
        for number in range(ROUNDS):
            self._revise(number)
            site, offsets = self.log.site, self.offsets[number]
            decision = structs.replace(self._decision(number, lists.popleft()), revision=site.revision)
            self.listings.append({each.sensor: each for one in decision.channels for each in one.threshold})
            self.zeros.append(site.zeros(np.arange(SENSORS)))
            events = panel.take_round(decision, site)
            lists.append(wanted(site, panel.tracker, self.pins).sensors)
            yield from self._wrong_events(events)
            alarms = {a.origin.alarm.sensor: panel.now(a) for a in panel.alarms.values() if a.origin.reading}
            yield from (wrong for each in alarms.items() for wrong in self._wrong_alarm(*each))
            is_settled = not self._awaits_letters(number)
            counts = {sensor: own.certain or is_settled for sensor, own in self.listings[-1].items()}
            runs = {sensor: runs.get(sensor, 0) + count for sensor, count in counts.items()}
            thrice = {sensor for sensor, run in runs.items() if run >= 3 and counts[sensor]}
            yield from (f"S{each} lacks its alarm in round {number}" for each in (owed | thrice) - {*alarms})
            sound = [each.id for sensor, each in alarms.items() if each.resettable and not offsets[sensor]]
            if number % 40 == 39:
                events += reset(panel, site, *sound)
                panel = msgpack.decode(msgpack.encode(panel), type=Panel)
            owed = {sensor for sensor in alarms if offsets[sensor]}
            for event in events:
                reader.apply(msgpack.decode(msgpack.encode(event), type=StoredEvent))
            if reader.alarms != panel.alarms:
                yield f"the events alone give other alarms in round {number}"

    def _awaits_letters(self, number):
        """Whether a sensor has been unreached ever since it got a new zero."""
        for first in (each for each in self.edits if each <= number):
            changed = {*np.flatnonzero(self.zeros[first - 1] != self.zeros[first]).tolist()}
            if changed.intersection(*map(members, self.gone[first : number + 1])):
                return True
        return False

    def _wrong_events(self, events):
        for event in (each for each in events if each.rise.reading):
            reading = event.rise.reading
            if event.change == "cleared":
                yield f"{event.alarm.id} clears by itself in round {event.round}"
            if event.change == "raised":
                self.raised += bool(self.offsets[event.round, reading.sensor]) and not event.rise.escalated
                own = [each[reading.sensor] for each in self.listings if reading.sensor in each]
                if reading not in own[-self.log.site.alarms.off_rounds :]:
                    yield f"{event.alarm.id} rises with {reading}, which is none of its last listings"

    def _wrong_alarm(self, sensor, alarm):
        for sample in filter(None, (alarm.before, alarm.latest)):
            if sample.value != self.rows[sample.round, sensor] - self.zeros[sample.round][sensor]:
                yield f"{alarm.id} shows {sample}, which its sensor did not read"
        is_listed = any(sensor in each for each in self.listings[-self.log.site.alarms.off_rounds :])
        if alarm.resettable and is_listed and self.log.site.in_use([sensor])[0]:
            yield f"{alarm.id} can be reset in round {len(self.listings) - 1}, though it was just listed"
        if len(self.listings) == ROUNDS and not alarm.resettable and self._has_been_calm(sensor):
            yield f"{alarm.id} cannot be reset, though it has long been unlisted"

    def _has_been_calm(self, sensor):
        read = [
            number
            for number in range(ROUNDS - CALM_ROUNDS // 2, ROUNDS)
            if np.isfinite(self.rows[number, sensor])
        ]
        return not any(sensor in self.listings[number] for number in read[-self.log.site.alarms.off_rounds :])


class HarshSite(DamagedSite):
    """The deck reads so near the hangers that warmth or a load can put one crowd in the other's place."""

    losses = (-750, -2400, -6000)

    def __init__(self, folder, seed):
        dice = random.Random(f"harsh {seed}")
        self.gap = dice.choice([-1500, -4500])
        super().__init__(folder, seed)
        for _ in range(dice.randint(1, 2)):
            start, rounds = dice.randrange(5, ROUNDS - CALM_ROUNDS), dice.choice([12, 30])
            height, times = dice.choice([500, -self.gap, self.gap]), np.arange(ROUNDS) - start
            if dice.random() < 0.5:
                self.rows += height * ((times >= 0) & (times < rounds))[:, None]
            else:
                self.rows += np.rint(height * (times / rounds).clip(0, 1))[:, None]
                lost = dice.choice([range(SENSORS), range(SENSORS), self.unharmed])
                for number in range(start, start + rounds):
                    self.gone[number] = ranges(lost, self.gone[number])
        self.rows[:, dice.sample(self.unharmed, dice.choice([0, K + 1]))] = np.nan
        for _ in range(dice.choice([0, 200])):
            self.rows[dice.randrange(ROUNDS), dice.choice(self.unharmed)] = np.nan


class UnseenSite(DamagedSite):
    """Only an outage lists the hangers that fail at once. A new zero is no damage."""

    def __init__(self, folder, seed):
        super().__init__(folder, seed)
        dice = self.dice
        for _ in range(dice.randint(1, 2)):
            first = dice.randrange(self.start + 1, ROUNDS - CALM_ROUNDS)
            lost = dice.sample(self.slack, len(self.slack) - dice.randint(1, K))
            for number in range(first, first + dice.choice([4, 20])):
                self.gone[number] = ranges(lost, self.gone[number])
        if dice.random() < 0.5:
            zero = with_cells("zero", **{f"S{self._take()}": str(-dice.choice(self.losses))})
            self.edits.setdefault(dice.randrange(1, ROUNDS - CALM_ROUNDS), {"sensors": zero})
        self.rows[:, dice.sample(self.unharmed, dice.choice([0, 0, K + 1]))] = np.nan

    def _damage(self):
        self.slack = [self._take() for _ in range(self.dice.choice([K + 2, K + 4, 2 * K + 1]))]
        self.start = self.dice.randrange(25, 90)
        self.offsets[self.start :, self.slack] = self.dice.choice(self.losses)
        self.dice.choice([self._leap, self._slide, self._alike, self._row])(self.dice.randrange(3, 90))


class WideSite(DamagedSite):
    """One crowd of 4.5 d, with hot days, a lorry as a hanger fails, and outages that take its edge."""

    def __init__(self, folder, seed):
        super().__init__(folder, seed)
        dice, numbers, rng = self.dice, np.arange(ROUNDS), np.random.default_rng(seed)
        self.deck, self.edits, self.gone = (), {}, [[] for _ in numbers]
        self.offsets, self.unharmed = np.zeros((ROUNDS, SENSORS)), [*range(SENSORS)]
        level = HANGER + rng.permutation(np.linspace(-450, 450, SENSORS))
        warmth = dice.choice([0, 250, 350]) * np.sin(numbers * np.pi / 12 + dice.uniform(0, 6))
        rows = level + warmth[:, None] + rng.normal(0, 5, self.offsets.shape)
        for _ in range(dice.randint(0, 3)):
            sensor, start = self._take(), dice.randrange(20, 90)
            self.offsets[start:, sensor] = loss = dice.choice([-2000, 2000])
            across = -np.sign(loss) * min(900, 450 + np.sign(loss) * (level[sensor] - HANGER))
            self.offsets[start + dice.randint(10, 60) :, sensor] = dice.choice([0, 0, loss, -across])
            if self.named == 1 and dice.random() < 0.5:
                rows[start - 1] += 450 * np.exp(-(((np.arange(SENSORS) - sensor) / 15) ** 2))
            elif dice.random() < 0.5:
                rows[start - dice.randint(1, 15) : start, sensor] = np.nan
        side, start = dice.choice([-1, 1]), dice.randrange(20, ROUNDS - CALM_ROUNDS)
        outermost = max(self.unharmed, key=lambda each: side * level[each])
        edge = abs(level - level[outermost]) < dice.uniform(1, 2.5) * D
        for number in range(start, start + dice.choice([0, 12])):
            self.gone[number] = ranges(each for each in self.unharmed if edge[each] and each != outermost)
        self.rows = np.rint(rows + self.offsets)

    def _wrong_events(self, events):
        yield from super()._wrong_events(events)
        for event in (each for each in events if each.change == "raised" and each.rise.escalated):
            sensor, number = event.rise.reading.sensor, event.round
            if not (
                self.offsets[number, sensor] or (event.alarm.uncertain and self._is_cut_off(sensor, number))
            ):
                yield f"{event.alarm.id} is raised again in round {number}, though it is sound"

    def _is_cut_off(self, sensor, number):
        """Whether the outage has just taken its twins for long enough to page a gauge that never failed."""
        listed = [each for each in range(number + 1) if self.gone[each] and sensor in self.listings[each]]
        return listed == [*range(number + 1 - self.log.site.alarms.on_rounds, number + 1)]


class NearSite(DamagedSite):
    """A pinned hanger falls to beside a deck that reads near, where no round lists it, and moves on later."""

    def __init__(self, folder, seed):
        self.gap = random.Random(f"near {seed}").choice([-1300, -1700, -2100])
        super().__init__(folder, seed)
        self.pins, self.edits = [self.faller], {}
        self.gone[:4] = [[]] * 4
        if self.dice.random() < 0.3:
            for number in range(self.start, self.start + self.dice.choice([1, 4])):
                lost = self.dice.choice([self.unharmed, [*self.unharmed, *self.deck]])
                self.gone[number] = ranges(lost, self.gone[number])

    def _damage(self):
        self.faller, self.start, dice = self._take(), self.dice.randrange(10, 60), self.dice
        stops = (1, self.gap + 100, dice.choice([0, 1, 8, 40])), (1, self.gap + 500, 20), (1, self.gap, 30)
        self._path(self.faller, self.start, *stops)


class StraySite(HarshSite):
    """Pinned hangers wander between crowds, by leaps and by steps. Some begin slack, and are mended unlisted.

    Each is saved at its sound level for longer than a load lasts, before any round lists it.
    """

    def __init__(self, folder, seed):
        super().__init__(folder, seed)
        self.pins, self.edits = self.strays, {}
        self.gone[:20] = [[]] * 20

    def _damage(self):
        dice, gap = self.dice, self.gap
        self.strays = [self._take() for _ in range(dice.randint(1, 3))]
        hidden = [0, gap, gap + 100] if self.deck else [0]
        for sensor in self.strays:
            levels = dice.choices([*hidden, *hidden, gap / 2, gap - 1000, 1000], k=6)
            stops = [(dice.choice([1, 1, 5, 25]), each, dice.choice([0, 1, 8, 20])) for each in levels]
            self._path(sensor, dice.randrange(20, 60), *stops)
            self.offsets[:8, sensor] = dice.choice(hidden)
