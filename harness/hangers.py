"""Hangers and a deck in one channel, played through the alarm rules with exact verdicts."""

import numpy as np
from msgspec import structs

from harness.sites import with_cells, write_site
from harness.web.fake import Log, as_watched, decide_exactly
from oddspan.alarms.events import StoredAction
from oddspan.alarms.notes import Act
from oddspan.alarms.panel import Panel
from oddspan.alarms.watched import wanted
from oddspan.log.decision import members

HANGERS, DECK, SLACK = 30, 20, 8


def bridge(rounds, deck=DECK):
    levels = [6000 + 7 * n % 100 for n in range(HANGERS)] + [1500 + 5 * n for n in range(deck)]
    return np.tile(np.array(levels, float), (rounds, 1))


def during(first, stop, *spans):
    return dict.fromkeys(range(first, stop), spans)


def new_zeros(zero, sensors):
    return {"sensors": with_cells("zero", **{f"S{sensor}": str(zero) for sensor in sensors})}


def with_doubts(site, decision, row):
    """An outlier is not certain if the unreached sensors could make up its k neighbours."""
    gone, (verdict,), (channel,) = [*members(decision.unreached)], decision.channels, site.channels
    company = (abs(np.delete(row, gone) - row[:, None]) < (channel.threshold_steps or 0)).sum(axis=1) - 1
    sure = (company + len(gone) < channel.k).tolist()
    listed = [each._replace(certain=sure[each.sensor]) for each in verdict.threshold]
    return structs.replace(decision, channels=[verdict._replace(threshold=listed)])


def reset(panel, site, *alarms):
    """Returns the events."""
    act, deed = (
        Act(b"", alarms, "", "", reset=True),
        StoredAction(panel.tracker.rounds - 1, None, "", "", "reset"),
    )
    assert panel.refusal(act, site, panel.alarms.get) is None
    return panel.take_act(act, 0, deed, panel.alarms.get)


def acknowledge_all(panel):
    act, deed = Act(b"", tuple(panel.alarms), "", ""), StoredAction(0, None, "", "", "acknowledged")
    panel.take_act(act, 0, deed, panel.alarms.get)


class Played:
    """`gone` and `edits` are by round, and `resets` are (round, sensor). The `named` are watched.

    After each round in `seen`, all alarms are acknowledged.
    """

    def __init__(self, folder, rows, named=(), gone=None, edits=None, pins=(), resets=(), seen=(), **alarms):
        sensors, channels = rows.shape[1], {"strain": {"unit": "a", "k": 5, "threshold": 200}}
        log = Log(write_site(folder, rows[:1], [(s, sensors) for s in range(sensors)], channels=channels))
        if alarms:
            settings = "".join(f"{key} = {value}\n" for key, value in alarms.items())
            log.edit(toml={"[channels": f"[alarms]\n{settings}[channels"})
        self.panel, self.events = Panel(), []
        for number, row in enumerate(rows):
            if number in (edits or {}):
                log.edit(**edits[number])
            site, tracker = log.site, self.panel.tracker
            row = np.rint(row - site.zeros(np.arange(sensors)) / site.channels[0].resolution)
            decision = decide_exactly(site, number, row, (gone or {}).get(number, ()))
            decision = with_doubts(site, decision, row)
            decision = as_watched(site, decision, row, {*named, *wanted(site, tracker, pins).sensors})
            self.events += self.panel.take_round(structs.replace(decision, revision=site.revision), site)
            for sensor in (sensor for when, sensor in resets if when == number):
                self.events += reset(self.panel, site, self.active[sensor].id)
            if number in seen:
                acknowledge_all(self.panel)
        self.site = log.site

    def changes(self, change):
        """The round and the sensor of each, for outliers."""
        found = (each for each in self.events if each.change == change and each.rise.reading)
        return [(each.round, each.rise.alarm.sensor) for each in found]

    @property
    def active(self):
        alarms = (each for each in self.panel.alarms.values() if each.origin.reading and each.cleared is None)
        return {each.origin.alarm.sensor: self.panel.now(each) for each in alarms}

    @property
    def resettable(self):
        return {sensor: alarm.resettable for sensor, alarm in self.active.items()}
