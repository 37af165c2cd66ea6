"""The archive, as the port's thread sees it. No call waits for the pair or for the archive's thread."""

from collections.abc import Callable
from concurrent.futures import Future
from typing import Final

from oddspan.archive.notes import medians_body, medians_id
from oddspan.log.node import ReplicaNode
from oddspan.protocol.medians import MedianBatch

MOST_UNSAVED: Final = 8
"""A note that waits is repeated in every beat, and a beat must keep room for the alarms' notes."""
_REMEMBERED: Final = 4096
"""Answers for which a peer has not come back."""


class MedianSaver:
    def __init__(self, replica_node: ReplicaNode, wake: Callable[[], None]) -> None:
        self._replica_node, self._wake = replica_node, wake
        self._offers: dict[str, Future[None]] = {}

    def offer(self, batch: MedianBatch) -> bool:
        """Has it saved, if this station can. Returns whether the pair has saved it by now."""
        note_id, offers = medians_id(batch), self._offers
        if note_id in offers:
            return offers[note_id].done() and bool(offers.pop(note_id))
        if self._replica_node.status.saving and sum(not f.done() for f in offers.values()) < MOST_UNSAVED:
            offers[note_id] = self._replica_node.submit(note_id, medians_body(batch))
            self._wake()
        if len(offers) > _REMEMBERED:
            del offers[next(iter(offers))]
        return False
