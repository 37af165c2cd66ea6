"""A site whose damage hides itself, and the rules for its alarms, which go by what was done to each sensor.

Hangers and deck gauges share a channel. Some hangers slide into the deck's readings, k + 1 go slack in turn,
and some are mended. Gauges of another channel miss a reading now and then.
"""

from collections import defaultdict

import numpy as np

from harness.promises.truth import EXACT
from harness.sites import random_site

SENSORS, ROUNDS, K, THRESHOLD = 600, 1000, 5, 200
CHANNELS = {name: {"k": K, "threshold": THRESHOLD, "top": 5} for name in ("strain", "vibration")}
HANGER, DECK = 6000, 2000
BLANK = range(40, 70)
"""The rounds in which two gauges have no reading. Only the first is out of service."""
CLEARING_ROUNDS = 40
"""`off_rounds`, the 24 that the watch list may wait, and a few to spare."""
UNKNOWN_HOME = "no earlier value shows whether it belongs there"
"""A mended sensor's alarm may stand with this reason alone, unless a sound value was saved just before."""
HOME_ROUNDS = 60
"""Half of the 120 for which a value is remembered, as the alarm may rise well after the damage."""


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

    def breaches(self, events, rounds, truth, valued=()):
        """`events` are as `/api/events` gives them, and `valued` has (round, name) for each saved value.

        A sensor whose zero was revised is left out.
        """
        kept = np.all([terms.zero == 0 for terms in truth.under.values()], axis=0)
        last, active, changes, reasons = max(rounds), {}, defaultdict(list), {}
        for event in events:
            if event["kind"] == "outlier" and kept[sensor := truth.number[event["reading"]["sensor"]]]:
                changes[sensor].append(event["change"])
                reasons[sensor] = event.get("reason") or ""
                if event["change"] == "raised":
                    active[sensor] = event["alarm"]
                elif event["change"] == "cleared":
                    del active[sensor]
                    if (off := self.offsets[event["round"], sensor]) and not event["ended_by_revision"]:
                        yield "stands", f"{event['alarm']} cleared in round {event['round']}, {off:+g} off"
        for sensor, alarm in active.items():
            back = max(np.flatnonzero(self.offsets[: last + 1, sensor]), default=-1) + 1
            heard = (_covers(rounds[number], f"S{sensor}") for number in range(back, last + 1))
            began = min(np.flatnonzero(self.offsets[:, sensor]), default=0)
            homed = any((number, f"S{sensor}") in valued for number in range(began - HOME_ROUNDS, began))
            if sum(heard) > CLEARING_ROUNDS and (homed or UNKNOWN_HOME not in reasons[sensor]):
                yield "clears", f"{alarm} stands, though its sensor is sound since round {back}"
        *hidden, hider = self.slack
        if all("hidden" in changes[sensor] for sensor in hidden) and kept[hider] and not changes[hider]:
            yield "stands", f"S{hider} hides {len(hidden)} slack hangers, and has no alarm"
        blanks = (each for each in events if (each["kind"], each["change"]) == ("no_reading", "raised"))
        if f"S{self.excused}" in {name for event in blanks for name in event["sensors"]["names"]}:
            yield "works", f"S{self.excused} raised an alarm while it was out of service"


def _covers(round, name):
    return round["status"] in EXACT and name not in round["unreached"] + round["no_reading"]
