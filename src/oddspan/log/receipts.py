"""Telling the source of a verdict that the log holds it, so that the source may forget it."""

from collections import deque
from collections.abc import Callable, Container
from concurrent.futures import Future, InvalidStateError
from contextlib import suppress

from msgspec import structs

from oddspan.log.decision import HEAD_BYTES, Decision
from oddspan.log.draft import Draft, draft_of


class Receipts:
    def __init__(self) -> None:
        self._offered: deque[tuple[Draft, Future[bool]]] = deque()
        self._owed: deque[tuple[Draft, Future[bool]]] = deque()

    def offer(self, decision: Decision, last_loss: int | None = None) -> Future[bool]:
        """For any thread, and a verdict that has its time. The result is false if the queue has lost it.

        With `last_loss`, the source will judge its records again as soon as a leader tells of another.
        """
        saved: Future[bool] = Future()
        self._offered.append((structs.replace(draft_of(decision), final=True, last_loss=last_loss), saved))
        return saved

    @property
    def untaken(self) -> list[Draft]:
        """For any thread."""
        return [draft for draft, _ in self._offered.copy()]

    def take(self, add: Callable[[Draft], None]) -> None:
        for _ in range(len(self._offered)):
            draft, saved = self._offered.popleft()
            add(draft)
            # The log finds a verdict by its digest and its head, and a long queue keeps no bodies in memory.
            head = structs.replace(draft, body=draft.body[:HEAD_BYTES])
            self._owed.append((head if draft.is_verdict else draft, saved))

    def settle(self, queued: Container[bytes], settles: Callable[[Draft], bool]) -> None:
        while self._owed and (self._owed[0][1].done() or self._owed[0][0].digest not in queued):
            draft, saved = self._owed.popleft()
            with suppress(InvalidStateError):
                saved.set_result(not saved.done() and settles(draft))
