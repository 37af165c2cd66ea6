"""Gathers from the log what `back.py` needs, and adds its answer to each alarm that can be reset."""

from collections.abc import Callable, Iterable, Sequence
from dataclasses import replace
from functools import lru_cache
from math import floor, log10
from typing import Final

import numpy as np

from oddspan.alarms import back
from oddspan.alarms.samples import Samples, Table, samples_in, table_of
from oddspan.api.backend import Unavailable
from oddspan.api.fetches import FetchLog, FetchViews
from oddspan.api.models import MOST_RESET, Alarm, Sample
from oddspan.history.episodes import Episode, Episodes
from oddspan.history.views import AlarmViews
from oddspan.log.database import StoreError
from oddspan.log.decision import Decision, members
from oddspan.log.fetches import histories_of, pieces_of
from oddspan.site.history import History

_KEPT_ROUNDS: Final = 4 * back.LEAP_ROUNDS
"""A flood's alarms seek their values from before in the same rounds."""


class Review:
    def __init__(self, log: FetchLog, history: Callable[[], History]) -> None:
        self._log, self._history = log, history
        self._values = lru_cache(_KEPT_ROUNDS)(self._read_values)
        self._befores: dict[tuple[int, str, int], Sample | None] = {}
        """By sensor, the time of its rise, and the number of pieces of its history that had come."""

    def alarms(
        self, views: AlarmViews, index: Episodes, episodes: Iterable[Episode]
    ) -> Callable[[], list[Alarm]]:
        """Asks the `index` now. What it returns reads the log, and so belongs in a worker thread."""
        rounds, panel, site = index.rounds, index.memory.panel, self._history().site
        found = [(views.alarm(each), each) for each in episodes]
        ready = {alarm.id: alarm for alarm, _ in found if alarm.resettable and alarm.id in panel.latches}
        evidence = {
            name: panel.tracker_of(name).outliers.evidence(alarm.place.number, site)
            for name, alarm in ready.items()
            if alarm.kind == "outlier" and alarm.place
        }

        def answered(alarm: Alarm, episode: Episode) -> Alarm:
            values = alarm.values
            if alarm.kind == "drift":
                answer = back.DRIFTED
            elif alarm.kind == "limit":
                answer = back.of_limit(values, alarm.sensors.count, self._revised(views, episode))
            else:
                assert values and alarm.place
                own, before = evidence[alarm.id], None
                if own.trace.before is None and episode.alarm.origin.time_ms is None:
                    before = self._before(views, alarm.place.number, values.raised, own.still_rounds, rounds)
                answer = back.DISPROVED if alarm.disproved else back.of_outlier(values, own, before)
                values, digits = replace(values, before=values.before or before), _digits(values.latest)
                alarm = replace(alarm, move=answer.move and round(answer.move, digits))
            return replace(alarm, values=values, back=answer.back, back_reason=answer.reason)

        return lambda: [answered(alarm, episode) if alarm.id in ready else alarm for alarm, episode in found]

    def _before(
        self, views: AlarmViews, sensor: int, raised: Sample, still: int, rounds: int
    ) -> Sample | None:
        befores = self._befores = self._befores if len(self._befores) < 2 * MOST_RESET else {}
        try:
            key = (
                sensor,
                raised.time,
                len(self._log.notes_named(pieces_of(histories_of(sensor).removesuffix("-")))),
            )
            if key not in befores:
                befores[key] = back.before_of(raised, self._earlier(views, sensor, raised, rounds), still)
        except (StoreError, Unavailable):  # A damaged round must not keep the alarms from being listed.
            return None
        return befores[key]

    def _earlier(self, views: AlarmViews, sensor: int, raised: Sample, rounds: int) -> list[Sample]:
        """What the last rounds before its listings have saved of it, and what its own history adds."""
        listed = raised.round + 1 - self._history().site.alarms.on_rounds
        looks = range(max(listed - back.LEAP_ROUNDS, 0), listed)
        found = {each.round: each for each in self._history_of(views, sensor, rounds, looks)}
        for table in map(self._values, looks):
            found |= {own.round: views.sample(sensor, own) for _, own in samples_in(table, [sensor]).values()}
        return [found[round] for round in sorted(found)]

    def _read_values(self, round: int) -> Table:
        for record in self._log.rounds(round, 1):
            decision = Decision.decode(record.body, explained=False)
            return table_of(decision, self._history().sites[decision.revision], round, round, None)
        return Samples().table

    def _history_of(self, views: AlarmViews, sensor: int, rounds: int, looks: range) -> Sequence[Sample]:
        fetches = FetchViews(self._log, views, self._history().sites, rounds)
        histories = map(fetches.history, fetches.requests(histories_of(sensor)))
        return [
            views.past_sample(sensor, each)
            for history in histories
            for each in history.readings
            if each.round in looks
        ]

    def _revised(self, views: AlarmViews, episode: Episode) -> str | None:
        """What has changed for a limit alarm's sensors since it rose, in words."""
        origin, sites = episode.alarm.origin, self._history().sites[: episode.revision + 1]
        sensors, now = np.fromiter(members(episode.sensors), np.int64), sites[-1]
        assert origin.excursion
        if not now.measures(sensors).all():
            return "one of its sensors is retired"
        for site in sites[origin.revision : -1]:
            own = sensors[sensors < site.sensors]
            own = own[site.measures(own)]
            if site.subtracts_otherwise(now, own).any():
                return "one of its sensors has a new baseline"
            for then, since in {*zip(site.channels_of(own), now.channels_of(own), strict=True)}:
                old, new = views.of(site).channels[then], views.of(now).channels[since]
                if (old.unit, old.limits) != (new.unit, new.limits):
                    return "its limits have changed"
        return None


def _digits(sample: Sample) -> int:
    return -floor(log10(sample.settings.resolution))
