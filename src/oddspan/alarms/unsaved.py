"""What a station can tell while rounds are not being saved: that fact, and the alarms of its pending rounds.

The saved alarms' state is copied, and taken on through the pending rounds. Nothing of this is stored. Once
the rounds are saved, they raise their alarms in the usual way.
"""

import asyncio
from collections.abc import Sequence
from copy import deepcopy
from dataclasses import replace
from typing import Final

from oddspan.alarms.episodes import Happening, Shelf
from oddspan.alarms.index import AlarmIndex
from oddspan.alarms.indexer import AlarmIndexer
from oddspan.alarms.rules import Tracker
from oddspan.alarms.views import AlarmViews
from oddspan.api.backend import Backend
from oddspan.api.models import Change
from oddspan.api.watch import StatusWatch
from oddspan.log.decision import Decision

_BATCH: Final = 256


class UnsavedAlarms:
    def __init__(
        self, backend: Backend, watch: StatusWatch, indexer: AlarmIndexer, views: AlarmViews
    ) -> None:
        self._backend = backend
        self._watch = watch
        self._indexer = indexer
        self._views = views
        self._lock = asyncio.Lock()
        self._saved: tuple[int, int] | None = None
        """The rounds and notes on which the rest is built."""
        self._tracker = Tracker()
        self._shelves: dict[str, Shelf] = {}
        self._raised: list[Change] = []

    async def raised(self) -> list[Change]:
        """In order. Empty while rounds are being saved."""
        async with self._lock:
            status = self._watch.status
            if status.saving or not status.pending:
                self._saved, self._raised = None, []
                return []
            # Until the work is whole, an error or a cancellation must make the next call begin again.
            built_on, self._saved, saved = self._saved, None, (self._watch.rounds, status.notes)
            if built_on != saved:
                (self._tracker, self._shelves), self._raised = await self._indexer.ask(_state), []
            while decisions := await self._backend.pending(_BATCH, self._tracker.rounds):
                self._raised += await asyncio.to_thread(self._take, self._tracker, decisions)
            self._saved = saved
            return list(self._raised)

    def _take(self, tracker: Tracker, decisions: Sequence[Decision]) -> list[Change]:
        changes, sites = [], self._backend.history().sites
        for decision in decisions:
            for rise in tracker.take(decision, site := sites[decision.revision]).raised:
                shelf, remarks = self._shelves.get(rise.alarm.tag), tracker.remarks_on(rise.alarm)
                shelved = shelf is not None and shelf.holds(tracker, site)
                event = Happening(
                    0, decision.round, "unsaved_raised", rise, shelved, rise.severity, None, None, remarks
                )
                changes.append(replace(self._views.change(event), time=self._views.pending_time(decision)))
        return changes


def _state(index: AlarmIndex) -> tuple[Tracker, dict[str, Shelf]]:
    return deepcopy(index.progress.tracker), dict(index.progress.shelves)
