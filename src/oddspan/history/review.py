"""Gathers from the log what `back.py` needs, and adds its answer to each alarm that can be reset."""

from collections.abc import Callable, Iterable, Sequence
from dataclasses import replace
from functools import lru_cache
from typing import Final

import numpy as np

from oddspan.alarms import back
from oddspan.alarms.events import StoredSample
from oddspan.api.backend import Unavailable
from oddspan.api.fetches import FetchLog, FetchViews
from oddspan.api.models import MOST_RESET, Alarm, Sample
from oddspan.history.episodes import Episode, Episodes
from oddspan.history.views import AlarmViews
from oddspan.log.database import StoreError
from oddspan.log.decision import Decision, members
from oddspan.log.fetches import histories_of, pieces_of
from oddspan.log.values import values_of
from oddspan.protocol.recorded import hour_rounds
from oddspan.site.history import History

_LOOKS: Final = range(3, 14)
"""Saved values are sought 2**N to 2**(N + 1) rounds before a rise, in rounds that a flood's alarms share."""


class Review:
    def __init__(self, log: FetchLog, history: Callable[[], History]) -> None:
        self._log, self._history = log, history
        self._values = lru_cache(2 * len(_LOOKS))(self._read_values)
        self._befores: dict[tuple[int, str, int], Sample | None] = {}
        """By sensor, the time of its rise, and the number of pieces of its history that had come."""

    def alarms(
        self, views: AlarmViews, index: Episodes, episodes: Iterable[Episode]
    ) -> Callable[[], list[Alarm]]:
        """Asks the `index` now. What it returns reads the log, and so belongs in a worker thread."""
        rounds, latches = index.rounds, index.memory.panel.latches
        found = [(views.alarm(each), each) for each in episodes]
        listed = {alarm.id: latches[alarm.id].last_present for alarm, _ in found if alarm.id in latches}
        read_since = fed.read_since_listed() if (fed := index.memory.panel.fed) else ()

        def answered(alarm: Alarm, episode: Episode) -> Alarm:
            values = alarm.values
            if alarm.kind == "drift":
                answer = back.DRIFTED
            elif alarm.kind == "limit":
                answer = back.of_limit(values, alarm.sensors.count, self._revised(views, episode))
            else:
                assert values and alarm.place
                before = values.before or self._before(views, alarm.place.number, values.raised, rounds)
                values = replace(values, before=before)
                is_fresh = values.latest.round > listed[alarm.id] or alarm.id in read_since
                answer = back.DISPROVED if alarm.disproved else back.of_outlier(values, is_fresh)
            return replace(alarm, values=values, back=answer.back, back_reason=answer.reason)

        return lambda: [
            answered(alarm, episode) if alarm.resettable and alarm.id in listed else alarm
            for alarm, episode in found
        ]

    def _before(self, views: AlarmViews, sensor: int, raised: Sample, rounds: int) -> Sample | None:
        befores = self._befores = self._befores if len(self._befores) < 2 * MOST_RESET else {}
        try:
            key = (
                sensor,
                raised.time,
                len(self._log.notes_named(pieces_of(histories_of(sensor).removesuffix("-")))),
            )
            if key not in befores:
                befores[key] = self._read_before(views, sensor, raised, rounds)
        except (StoreError, Unavailable):  # A damaged round must not keep the alarms from being listed.
            return None
        return befores[key]

    def _read_before(self, views: AlarmViews, sensor: int, raised: Sample, rounds: int) -> Sample | None:
        sites, looks = self._history().sites, {max((raised.round >> n) - 1, 0) << n for n in _LOOKS}
        earlier = [views.sample(sensor, own[sensor]) for own in map(self._values, looks) if sensor in own]
        earlier += self._history_of(views, sensor, rounds)
        earlier = sorted((each for each in earlier if each.round < raised.round), key=lambda each: each.round)
        far_round = max(raised.round - 24 * hour_rounds(sites[0].round_slots), sites[0].alarms.on_rounds - 1)
        return back.before_of(raised, earlier, far_round)

    def _read_values(self, round: int) -> dict[int, StoredSample]:
        decisions = (Decision.decode(each.body, explained=False) for each in self._log.rounds(round, 1))
        return {
            sensor: StoredSample(each.value, round, decision.revision)
            for decision in decisions
            for sensor, each in values_of(decision).items()
        }

    def _history_of(self, views: AlarmViews, sensor: int, rounds: int) -> Sequence[Sample]:
        fetches = FetchViews(self._log, views, self._history().sites, rounds)
        histories = map(fetches.history, fetches.requests(histories_of(sensor)))
        return [
            views.past_sample(sensor, each)
            for history in histories
            for each in (*history.medians, *history.readings)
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
