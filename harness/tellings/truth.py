"""One true history of a pier's gauges, drawn from a seed. It knows nothing of how it will be told.

Its events lie far from every threshold, so that the manual leaves no doubt about what they must give.
"""

import random
from datetime import UTC, datetime

import numpy as np

TRAITS = {
    "damage": "hangers fail, for a while or for good",
    "overloads": "cables pass their limits, alone or together",
    "swells": "an overload passes the wider limit in only a part of its time",
    "lorries": "one cable is overloaded briefly, again and again",
    "drift": "hangers step by less than the threshold, after five sound weeks",
    "outages": "a logger is off, or a gauge gives no reading",
    "blackout": "all loggers are off at once",
    "cold": "a thermometer dies",
    "tilts": "two gauges report only twice a day, and with `drift` one of them steps",
}
START_S = int(datetime(2026, 3, 2, tzinfo=UTC).timestamp())
DAY_S, BLOCK_S = 86_400, 14_400
HANGERS, CABLES, TILTS = [f"H{n:02}" for n in range(12)], [f"C{n}" for n in range(6)], ["T0", "T1"]
LOGGERS = {"pier": HANGERS[:6] + CABLES[:3], "tower": HANGERS[6:] + CABLES[3:], "bank": TILTS}
K, THRESHOLD, DRIFT, DRIFT_DAYS = 2, 50, 10, 3
LIMITS = {"low_low": -800, "low": -400, "high": 400, "high_high": 800}
ON_ROUNDS, OFF_ROUNDS, UNREACHED_ROUNDS = 3, 4, 5
CHAPTER_ROUNDS, CHAPTERS = 96, 3
CALM_ROUNDS = 14
"""Nothing begins or ends so shortly before an operator's visit."""


def dice_for(seed, name):
    """Each trait and way has its own, so that leaving one out changes no other."""
    return random.Random(f"{seed} {name}")


def _undamaged(value):
    """Each damage is a multiple of 120."""
    return (value + 60) % 120 - 60


class Truth:
    """Rounds are numbered from 0. An operator visits before each round of `visits`."""

    def __init__(self, seed, traits):
        self.seed, self.traits = seed, frozenset(traits)
        is_long = "drift" in self.traits
        self.round_s = 3600 if is_long else 600
        self.block_rounds = BLOCK_S // self.round_s
        self.first = 35 * 24 + 12 if is_long else 0
        """The rounds before this one are sound."""
        self.rounds = self.first + CHAPTERS * CHAPTER_ROUNDS
        dice = dice_for(seed, "visits")
        earlier = range(self.first + CHAPTER_ROUNDS, self.rounds, CHAPTER_ROUNDS)
        self.visits = [*(each for each in earlier if dice.random() < 0.7), self.rounds]
        self.resets_drift = {each: dice.random() < 0.5 for each in self.visits}
        self.loggers = {name: own for name, own in LOGGERS.items() if name != "bank" or "tilts" in traits}
        self.sensors = [sensor for own in self.loggers.values() for sensor in own]
        self.zeros = {sensor: 3000 + 100 * n for n, sensor in enumerate(self.sensors)}
        self.values = {sensor: self._noise(sensor) for sensor in self.sensors}
        """Less their zeros, and NaN for no reading."""
        self.celsius = {logger: 10 + self._noise(logger) for logger in ("pier", "tower")}
        self.is_on = {logger: np.ones(self.rounds, bool) for logger in self.loggers}
        self.lorries = None
        """Their cable and their rounds."""
        for trait in (each for each in TRAITS if each in self.traits):
            getattr(self, f"_add_{trait}")(dice_for(seed, trait))
        for logger, own in self.loggers.items():
            for sensor in own:
                self.values[sensor][~self.is_on[logger]] = np.nan
                self._drop_doubtful_blips(sensor)

    def time_s(self, round):
        return START_S + round * self.round_s

    @property
    def chapters(self):
        """The eventful rounds before each visit."""
        return [range(*ends) for ends in zip([self.first, *self.visits], self.visits, strict=False)]

    def spell(self, dice, *lengths, calm=CALM_ROUNDS):
        """Some rounds that end well before the next visit."""
        chapter, length = dice.choice(self.chapters), dice.choice(lengths)
        length = min(length, len(chapter) - calm - 3)
        start = dice.randrange(chapter.start + 2, chapter.stop - calm - length)
        return range(start, start + length)

    def spell_amid_events(self, dice, *lengths, calm=CALM_ROUNDS):
        """Where it can, it lies between two of a sensor's unsound readings, which a rule must bridge."""
        chapter, values = dice.choice(self.chapters), self.values[dice.choice(4 * CABLES + HANGERS)]
        unsound = [round for round in chapter[:-calm] if abs(values[round]) > THRESHOLD]
        first, last = sorted(dice.sample(unsound, 2)) if unsound[1:] and dice.random() < 0.8 else (0, 0)
        return range(first + 1, last) or self.spell(dice, *lengths, calm=calm)

    def _noise(self, name):
        return np.array(dice_for(self.seed, name).choices(range(-2, 3), k=self.rounds), float)

    def _drop_doubtful_blips(self, sensor):
        """Blips add up to an alarm while the sound readings between them are late, and rightly so."""
        values = self.values[sensor]
        for chapter in self.chapters:
            read = [round for round in chapter if not np.isnan(values[round])]
            unsound = [at for at, round in enumerate(read) if abs(values[round]) > THRESHOLD]
            for first, last in zip(unsound, unsound[ON_ROUNDS - 1 :], strict=False):
                if last - first < ON_ROUNDS or abs(values[read[first]]) > LIMITS["high_high"]:
                    break
                values[read[first]] = _undamaged(values[read[first]]) if sensor in HANGERS else 0

    def _add_damage(self, dice):
        """Each has a size of its own, and each logger keeps enough sound hangers."""
        sensors = dice.sample(HANGERS[:6], dice.randint(1, 2)) + dice.sample(HANGERS[6:], dice.randint(1, 2))
        for sensor, size in zip(sensors, dice.sample([-360, -240, -120, 120, 240, 360], 4), strict=False):
            spells = [self.spell(dice, 1, 2, 4, 12, 40) for _ in range(dice.randint(1, 3))]
            if dice.random() < 0.4:
                spells = [range(self.spell(dice, 12).start, self.rounds)]
            self.values[sensor][sorted({round for spell in spells for round in spell})] += size

    def _add_overloads(self, dice):
        """They have no noise, so that no new zero can make another reading their peak."""
        extras, sizes = dice.sample(range(20, 300, 10), 28), {x: dice.choice([450, 850]) for x in CABLES}
        for _ in range(dice.randint(3, 8)):
            spell, sign = self.spell(dice, 1, 2, 4, 12, 40), dice.choice([-1, 1, 1])
            for sensor in dice.sample(CABLES, dice.randint(1, 3)):
                own = range(spell.start + dice.randrange(min(len(spell), 3)), spell.stop)
                if np.abs(self.values[sensor][own]).max() < 10:
                    self.values[sensor][own] = sign * sizes[sensor]
                    self.values[sensor][dice.choice(own)] += sign * extras.pop()

    def _add_swells(self, dice):
        spell, values = self.spell(dice, 30), self.values[dice.choice(CABLES)]
        values[spell] = 450
        start = spell.start + dice.choice([1, 12])
        values[start : start + 3] = 900, 1300, 900

    def _add_lorries(self, dice):
        sensor, rounds = dice.choice(CABLES), self.spell(dice, 50)[:: dice.choice([3, 7, 12])]
        self.values[sensor][rounds] = dice.sample(range(810, 1100, 10), len(rounds))
        self.lorries = sensor, rounds

    def _add_drift(self, dice):
        size = dice.choice([-30, 30])
        for _ in range(dice.randint(1, 3)):
            start = self.first + self.block_rounds * dice.randrange(40)
            for sensor in dice.sample(HANGERS, dice.choice([1, 1, 4])):
                if abs(_undamaged(self.values[sensor][-1])) < DRIFT:
                    self.values[sensor][start:] += size

    def _add_outages(self, dice):
        logger = dice.choice(["pier", "tower"])
        for _ in range(dice.randint(1, 2)):
            self.is_on[logger][self.spell_amid_events(dice, 2, 9, 30)] = False
        for sensor in dice.choice(HANGERS), dice.choice(CABLES):
            self.values[sensor][self.spell_amid_events(dice, 2, 9, 30)] = np.nan

    def _add_blackout(self, dice):
        spell = self.spell(dice, 9, 30, 50)
        for is_on in self.is_on.values():
            is_on[spell] = False

    def _add_cold(self, dice):
        self.celsius[dice.choice(["pier", "tower"])][self.first + dice.randrange(CHAPTER_ROUNDS) :] = np.nan

    def _add_tilts(self, dice):
        self.is_on["bank"] &= np.arange(self.rounds) * self.round_s % (DAY_S // 2) == 0
        if "drift" in self.traits:
            self.values[dice.choice(TILTS)][self.first + 12 * dice.randrange(12) :] += 30
