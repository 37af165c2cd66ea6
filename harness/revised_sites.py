"""A `DamagedSite` that is revised again and again: new zeros, retirements, put-backs and other channels."""

import random

import numpy as np
from msgspec import structs

from harness.damaged_sites import CALM_ROUNDS, ROUNDS, SENSORS, D, DamagedSite, K
from harness.sites import write_site
from harness.web.fake import Log, as_watched, decide_exactly

NAMES = "north", "south"


class RevisedSite(DamagedSite):
    def __init__(self, folder, seed):
        super().__init__(folder, seed)
        self.dice = dice = random.Random(f"revised {seed}")
        self.zero, self.out = np.zeros(SENSORS, int), np.zeros(SENSORS, bool)
        self.channel = (np.arange(SENSORS) >= 60).astype(int)
        channels = {name: {"k": K, "threshold": D} for name in NAMES}
        links = [(sensor, SENSORS) for sensor in range(SENSORS)]
        self.log = Log(write_site(folder, self.rows[:1], links, channels=channels, channel_of=self.channel))
        self.harmed = [each for each in self.hangers if each not in self.unharmed]
        self.terms, self.tables = {}, {}
        self.now = self.zero.copy(), self.channel.copy(), self.out.copy()
        changes = [self._rezero, self._retire, self._put_back, self._move]
        for number in sorted(dice.sample(range(5, ROUNDS - CALM_ROUNDS), dice.randint(2, 7))):
            for change in dice.choices(changes, [3, 3, 2, 1], k=dice.choice([1, 1, 2])):
                change(number)
            if min(np.bincount(self.channel[~self.out])) > 2 * K:
                self.terms[number] = self.zero.copy(), self.channel.copy(), self.out.copy()
        for zero, channel, _ in [*self.terms.values()][-1:]:
            self.terms[ROUNDS - CALM_ROUNDS + 10] = zero, channel, np.zeros(SENSORS, bool)

    def _some(self):
        """Each channel keeps one sensor."""
        dice, sound = self.dice, [each for each in range(SENSORS) if each not in self.harmed]
        some = dice.sample(sound, dice.choice([3, K + 1, 20]))
        chosen = dice.choice([[dice.choice(self.harmed)], self.harmed, sound, sound, some, self.unharmed])
        return [each for each in chosen if each not in (0, SENSORS - 1)]

    def _rezero(self, number):
        loss = int(self.offsets[number, self.dice.choice(self.harmed)])
        sensors = self._some()
        sensors += [each for each in (0, SENSORS - 1) if len(sensors) > 30 and each not in self.harmed]
        self.zero[sensors] += self.dice.choice([5, 100, 150, -loss, -loss, -loss // 2, loss])

    def _retire(self, _):
        self.out[self.dice.choice([self._some(), [*{*self.harmed} - {0, SENSORS - 1}]])] = True

    def _put_back(self, _):
        self.out[self.dice.choice([self._some(), range(SENSORS)])] = False

    def _move(self, _):
        self.channel[self._some()] = self.dice.randrange(2)

    def _revise(self, number):
        if all(map(np.array_equal, self.now, self.terms.get(number, self.now))):
            return
        zero, channel, out = self.now = self.terms[number]
        gone = {f"S{sensor}" for sensor in np.flatnonzero(out)}

        def rest(rows):
            return [row for row in rows if not gone.intersection(row.values())]

        def sensors(rows):
            whole = enumerate(self.tables.setdefault("sensors", rows))
            return rest(row | {"zero": str(zero[s]), "channel": NAMES[channel[s]]} for s, row in whole)

        self.log.edit(sensors=sensors, links=lambda rows: rest(self.tables.setdefault("links", rows)))

    def _decision(self, number, watched):
        site, (zero, channel, out) = self.log.site, self.now
        row = np.where(out, np.nan, self.rows[number] - zero)
        company = ((abs(row - row[:, None]) < D) & (channel == channel[:, None])).sum(axis=1) - 1
        named = [s for s in range(SENSORS) if company[s] < 2 * K or self.dice.random() < self.named]
        decision = structs.replace(decide_exactly(site, number, row), no_reading=[])
        return as_watched(site, decision, row, {*watched, *named})
