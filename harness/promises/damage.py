"""A site whose damage hides itself, and the rules for its alarms, which go by what was done to each sensor.

Hangers and deck gauges share a channel. Some hangers slide into the deck's readings, k + 1 go slack in turn,
and some are mended. Gauges of another channel miss a reading now and then.
"""

import numpy as np

from harness.promises.truth import EXACT
from harness.sites import random_site

SENSORS, ROUNDS, K, THRESHOLD = 600, 1000, 5, 200
CHANNELS = {name: {"k": K, "threshold": THRESHOLD, "top": 5} for name in ("strain", "vibration")}
HANGER, DECK = 6000, 2000
BLANK = range(40, 70)
"""The rounds in which two gauges have no reading. Only the first is out of service."""


class Damage:
    def __init__(self, seed, leap):
        """A hanger that is to slide into the deck's readings first loses `leap` at once."""
        dice, numbers = np.random.default_rng(seed), np.arange(ROUNDS)
        kind = np.arange(SENSORS) % 3
        self.channel_of = kind // 2
        hangers, gauges = (dice.permutation(np.flatnonzero(kind == each)).tolist() for each in (0, 2))
        self.offsets = np.zeros((ROUNDS, SENSORS))
        for turn in range(16):
            start, stay = 8 + 9 * turn, dice.integers(4, 12)
            way = np.interp(numbers - start - stay, (0, dice.choice((1, 8))), (leap, HANGER - DECK))
            self.offsets[start:, hangers.pop()] = -way[start:]
            self.offsets[start + 3 : start + 3 + 2 * stay, hangers.pop()] = 1000 + 300 * turn
        self.slack = [hangers.pop() for _ in range(K + 1)]
        for turn, hanger in enumerate(self.slack):
            self.offsets[20 + 8 * turn :, hanger] = -HANGER
        level = np.array([HANGER, DECK, 500])[kind] + dice.uniform(-40, 40, SENSORS)
        warmth = 300 * np.sin(numbers / 60)[:, None] * (kind < 2)
        self.readings = np.rint(level + warmth + self.offsets + dice.normal(0, 3, (ROUNDS, SENSORS)))
        self.excused, self.unexcused = gauges.pop(), gauges.pop()
        self.readings[BLANK.start : BLANK.stop, [self.excused, self.unexcused]] = np.nan
        self.readings[:, gauges] += np.where(dice.random((ROUNDS, len(gauges))) < 0.01, np.nan, 0)
        self.sound = [f"S{hanger}" for hanger in hangers]

    def write(self, folder, gateways, seed):
        site = {"gateways": gateways, "seed": seed, "channels": CHANNELS, "channel_of": self.channel_of}
        random_site(folder, sensors=SENSORS, readings=self.readings, **site)

    def breaches(self, events, rounds, truth):
        """`events` are as `/api/events` gives them. A sensor whose zero was revised is left out."""
        kept = np.all([terms.zero == 0 for terms in truth.under.values()], axis=0)
        last, waiting, reset = max(rounds), {}, set()
        for event in events:
            if event["kind"] == "outlier" and kept[sensor := truth.number[event["reading"]["sensor"]]]:
                if event["change"] == "raised":
                    waiting[sensor] = event
                elif event["change"] == "hidden":
                    waiting.pop(sensor, None)
                elif event["change"] == "reset":
                    reset.add(event["alarm"])
                elif event["change"] == "cleared" and event["alarm"] not in reset:
                    yield "stands", f"{event['alarm']} cleared by itself in round {event['round']}"
        for sensor, rise in waiting.items():
            back = max([rise["round"], *np.flatnonzero(self.offsets[: last + 1, sensor])]) + 1
            heard = (_covers(rounds[number], f"S{sensor}") for number in range(back, last + 1))
            if sum(heard) >= truth.alarms["off_rounds"]:
                yield "resettable", f"{rise['alarm']} cannot be reset, though it is sound since round {back}"
        blanks = (each for each in events if (each["kind"], each["change"]) == ("no_reading", "raised"))
        if f"S{self.excused}" in {name for event in blanks for name in event["sensors"]["names"]}:
            yield "works", f"S{self.excused} raised an alarm while it was out of service"


def _covers(round, name):
    return round["status"] in EXACT and name not in round["unreached"] + round["no_reading"]
