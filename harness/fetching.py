"""Playing a site in one process with what is fetched, and holding each fetched value against the truth."""

from datetime import UTC, datetime
from functools import cache
from unittest.mock import patch

import msgspec
import numpy as np

from harness.scenes import check
from oddspan.api.fetches import FetchViews
from oddspan.api.times import Times
from oddspan.api.views import Views
from oddspan.history.fetches import snapshot_request
from oddspan.log.fetches import HISTORY, SNAPSHOT
from oddspan.log.record import Note, RoundRecord
from oddspan.sim.local import play
from oddspan.site.history import History
from oddspan.station import succession
from oddspan.station.fetch_dispatcher import FetchDispatcher


class Scene:
    """It stands in for the log. `wishes` maps a round to what is done after it, with the scene at hand."""

    def __init__(self, site):
        self.site, self.history = site, History.played(site)
        self.fetch_dispatcher, self.decisions = FetchDispatcher("detector", lockstep=True), []

    def play(self, wishes, *events, **options):
        def note(decision):
            check(self.history.sites[decision.revision], decision)
            self.decisions.append(decision)
            if decision.round in wishes:
                wishes[decision.round](self)

        with patch.object(succession, "FetchDispatcher", lambda *_: self.fetch_dispatcher):
            self.played = play(self.site, events=events, on_decision=note, **options)
        return self

    def ask_for_snapshot(self, number):
        site = self.history.sites[self.decisions[number].revision]
        self.fetch_dispatcher.add(
            snapshot_request(self.decisions[number], site, len(self.decisions) - 1, None, True)
        )

    def ask_for_history(self, sensor):
        number, site = len(self.decisions) - 1, self.history.sites[self.decisions[-1].revision]
        self.fetch_dispatcher.add(
            self.fetch_dispatcher._fetches.history_request(sensor, number, site, number)
        )

    def rounds(self, first, limit):
        return [
            RoundRecord(each.round, b"", b"", each.encode()) for each in self.decisions[first : first + limit]
        ]

    def notes(self, first, limit):
        own = enumerate([*self.fetch_dispatcher.unsaved][first : first + limit], first)
        return [Note(number, b"", b"", msgspec.msgpack.encode(each), each.id, 0) for number, each in own]

    def notes_named(self, prefix):
        ids = sorted((each.id, number) for number, each in enumerate(self.fetch_dispatcher.unsaved))
        return [number for name, number in ids if name.startswith(prefix)]

    def start_time(self):
        return datetime(2027, 1, 1, tzinfo=UTC)

    def time_ms(self, number):
        return None

    def _views(self):
        views = Views(self.history.site, Times(self, self.decisions.__len__), lambda: self.history)
        return FetchViews(self, views, self.history.sites, len(self.decisions))

    def snapshots(self):
        views = self._views()
        return [true_snapshot(self.history.sites, views.snapshot(each)) for each in views.requests(SNAPSHOT)]

    def histories(self):
        views = self._views()
        return [true_history(self.history.sites, views.history(each)) for each in views.requests(HISTORY)]


def reasons(snapshot):
    return {each.sensor: each.reason for each in snapshot.readings if each.reason}


def true_snapshot(sites, snapshot):
    """Returns it, if each of its values is the site's own under that round's revision."""
    site = sites[snapshot.revision]
    sensors = np.array([site.number(each.sensor) for each in snapshot.readings])
    truth = site.readings(sensors)(snapshot.round) * site.resolutions(sensors)
    for each, value in zip(snapshot.readings, truth, strict=True):
        assert (each.value is None) == bool(each.reason)
        assert each.reason or abs(each.value - value) <= 1e-12 * abs(value), (each, value)
        assert each.reason != "no_reading" or np.isnan(value)
    assert snapshot.values + sum(each.count for each in snapshot.lacking) == snapshot.sensors == len(sensors)
    return snapshot


def true_history(sites, history):
    """The same. A sensor that has restarted or been revised within an hour has the median of its rest."""

    @cache
    def gauge(revision):
        sensor = [sites[revision].number(history.sensor)]
        return sites[revision].readings(sensor), sites[revision].resolutions(sensor)[0]

    for each in history.readings:
        steps, resolution = gauge(each.revision)
        assert round(each.value / resolution) == steps(each.round)[0], each
    for each in history.medians:
        (steps, resolution), first = gauge(each.revision), each.round - history.hour_rounds // 2
        hour = np.array([steps(number)[0] for number in range(first, first + history.hour_rounds)])
        rests = (np.sort(hour[start:][~np.isnan(hour[start:])]) for start in range(len(hour)))
        medians = (rest[(len(rest) - 1) // 2] for rest in rests if len(rest))
        assert round(each.value / resolution) in medians, each
    return history
