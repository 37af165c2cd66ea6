"""Seeded stories on the built-in bridge that end in a bulk reset, and what truly became of each sensor."""

from typing import NamedTuple

import numpy as np

from harness.weathered import STEP, Weathered
from harness.web.fake import FakeBackend, indexed
from oddspan.alarms.events import StoredSample
from oddspan.api.times import Times
from oddspan.history.review import Review
from oddspan.history.views import AlarmViews

STORIES = "repair", "alike", "flood", "flood", "far", "repair", "alike", "most"
KINDS = (
    "damaged",
    "under a far threshold",
    "damaged before it rose in a flood",
    "repaired",
    "sound, in a flood",
)
RISE, HISTORIES = 60, 16


class Outcome(NamedTuple):
    kind: str
    baselines: bool
    back: str
    story: str
    is_fed: bool
    damage: float
    reason: str


class Story(Weathered):
    def __init__(self, seed, longest_h):
        self.story, self.baselines = STORIES[seed % 8], bool(seed // 8 % 2)
        hours = np.exp(np.random.default_rng([seed, 6]).uniform(np.log(0.25), np.log(longest_h)))
        self.end = RISE + 170 + int(120 * hours)
        super().__init__(seed, self.end, self.baselines, is_fed=bool(seed // 16 % 2))
        getattr(self, f"_{self.story}")()

    def _add(self, sensors, since, amount, ramp=1):
        way = ((np.arange(self.end) - since + 1) / ramp).clip(0, 1)
        self.damage[:, np.atleast_1d(sensors)] += amount * way[:, None]

    def _crack(self, sensor, size):
        """It leaps, creeps for up to two days, or is older than the log."""
        how, amount = self.rng.integers(3), size * self.rng.choice([-1, 1])
        ramp = (1, int(120 * self.rng.uniform(1, 48)), 1)[how]
        self._add(sensor, (RISE + 20, RISE + 40 - ramp, -1)[how], amount, ramp)
        return amount

    def _nearest(self, sensor):
        order = np.argsort(((self.places - self.places[sensor]) ** 2).sum(axis=1), kind="stable")
        return order[order != sensor]

    def _repair(self):
        """Eight fail. Four are repaired, and four are left 1 to 3 d off."""
        for turn, sensor in enumerate(self.rng.choice(self.count, 8, replace=False)):
            size, left = self.rng.uniform(5, 15), turn % 2 * self.rng.uniform(1, 3)
            unit = self.d * self.rng.choice([-1, 1])
            self._add(sensor, RISE + 20, unit * size)
            self._add(sensor, self.end - 60, unit * (left - size))

    def _alike(self, count=12):
        """Others fail to a cracked one's level: its neighbours, or any."""
        sensor = self.rng.integers(self.count)
        amount = self._crack(sensor, self.rng.uniform(3, 15) * self.d)
        others = self._nearest(sensor)[: self.rng.choice([count, self.count])]
        since = self.rng.choice([RISE + 60, self.rng.integers(RISE + 60, self.end - 60)])
        self._add(self.rng.choice(others, count, replace=False), since, amount)

    def _most(self):
        self._alike(int(0.7 * self.count))

    def _flood(self):
        """Six sensors move by 0.5 to 3 d, before it, in it or after it, or six neighbours move alike."""
        low = float(self.rng.choice([0.2, 0.4, 1] if self.baselines else [1.5, 3, 5]))
        self.thresholds |= {int(self.rng.choice([0, RISE])): low, RISE + 100: self.d}
        sensors = self.rng.choice(self.count, 6, replace=False)
        for each in sensors if self.rng.random() < 0.7 else [self._nearest(sensors[0])[:6]]:
            since = self.rng.integers(min(RISE + 300, self.end - 60))
            self._add(each, since, self.rng.uniform(0.5, 3) * self.d * self.rng.choice([-1, 1]))

    def _far(self):
        self.thresholds[RISE + 100] = 20 * self.d
        for sensor in self.rng.choice(self.count, 3, replace=False):
            self._crack(sensor, self.rng.uniform(5, 15) * self.d)

    def kind_of(self, sensor, rose):
        damage = abs(self.damage[:, sensor])
        if damage[-1] < STEP:
            return "repaired" if damage.max() else "sound, in a flood" if self.story == "flood" else "sound"
        if self.story == "flood" and not self.baselines and damage[min(rose + 4, self.end - 1)]:
            return "damaged before it rose in a flood"
        if self.story == "far":
            return "under a far threshold"
        return "damaged" if damage[-1] >= self.d else "damaged by under the threshold"


class WithHistories(Review):
    """A mesh fetches the histories of its first alarms."""

    story, fetched = None, ()

    def _history_of(self, views, sensor, *_):
        if sensor not in self.fetched:
            return []
        rose, steps = self.fetched[sensor], self.story.steps[:, sensor]
        rounds = range(max(rose - 40, 0), rose + 1)
        return [views.sample(sensor, StoredSample(int(steps[n]), n, self.story.revisions[n])) for n in rounds]


def outcomes(folder, seed, longest_h=11):
    """Of each alarm that can be reset at the end."""
    story = Story(seed, longest_h)
    rises = [each.rise for events in story.play(folder) for each in events if each.change == "raised"]
    index, backend = indexed(story.log), FakeBackend(story.log)
    review, views = (
        WithHistories(backend, backend.history),
        AlarmViews(backend.site, Times(backend, lambda: story.end), backend.history),
    )
    first = [each.alarm for each in rises if not (each.escalated or story.is_fed)][:HISTORIES]
    review.story, review.fetched = story, {each.sensor: each.raised for each in first}
    alarms = review.alarms(views, index, index.listed(None, 0, story.count, None, True))()
    index.close()
    return [
        Outcome(
            story.kind_of(each.place.number, each.raised_round),
            story.baselines,
            each.back,
            story.story,
            story.is_fed,
            round(story.damage[-1, each.place.number]),
            f"{each.back_reason} ({getattr(each, 'move', None)})",
        )
        for each in alarms
    ]
