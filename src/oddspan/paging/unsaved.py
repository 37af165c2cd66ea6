"""The alarms of pending verdicts. Once those are saved and judged, they raise them in the usual way."""

import asyncio

from oddspan.alarms.panel import Panel
from oddspan.api.backend import Backend
from oddspan.api.watch import StatusWatch
from oddspan.history.index import AlarmIndex
from oddspan.paging.forecast import Ahead, Forecast, as_ahead, copy_of
from oddspan.paging.indexer import AlarmIndexer


class UnsavedAlarms:
    """The saved alarms' state is copied, and taken on through the pending rounds."""

    def __init__(self, backend: Backend, watch: StatusWatch, indexer: AlarmIndexer) -> None:
        self._backend = backend
        self._watch = watch
        self._indexer = indexer
        self._lock = asyncio.Lock()
        self._built_on: tuple[int, int, int] | None = None
        """The rounds, notes and recounts on which the forecast is built."""
        self._forecast: Forecast | None = None

    async def raised(self) -> list[Ahead]:
        """In order. Empty while rounds are being saved in good time."""
        rises = await self.raised_so_far()
        while self._forecast and not self._forecast.is_whole:
            rises = await self.raised_so_far()
        return rises

    async def raised_so_far(self) -> list[Ahead]:
        """Each call goes further through a long queue. It begins again only once it has been through."""
        async with self._lock:
            status = self._watch.status
            if (status.saving and not self._indexer.is_slow) or not (status.pending or self._indexer.owes):
                self._forecast = None
                return []
            # Until the work is whole, an error or a cancellation must make the next call begin again.
            forecast, self._forecast = self._forecast, None
            basis = self._watch.rounds, status.notes, self._backend.recounts()
            if forecast is None or (forecast.is_whole and (forecast.is_outdated or basis != self._built_on)):
                state = await self._indexer.ask(self._state, settled=False)
                forecast = Forecast(self._backend, *state)
                self._built_on = basis
            await forecast.take_pending()
            self._forecast = forecast
            return list(forecast.raised)

    def _state(self, index: AlarmIndex) -> tuple[Panel, list[Ahead]]:
        """Saving may have stopped between a round and its findings."""
        events = [event for each in index.progress.unsaved for event in each.finding.events]
        history = self._backend.known_history()
        return copy_of(index.memory.panel), as_ahead(events, history, history, self._backend)
