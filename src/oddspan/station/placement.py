"""The log's record of the cluster file's `first_round`, so that `up` finds it in a backup too.

Each new value is saved as the note `placement-N`. No station or host goes by it.
"""

from contextlib import suppress
from typing import NamedTuple

import msgspec
from msgspec import Struct

from oddspan.log.node import ReplicaNode
from oddspan.log.store import Reader, StoreError
from oddspan.net.config import Cluster


class _Note(Struct, frozen=True, array_like=True, tag="placement"):
    first_round: int


class Placement(NamedTuple):
    notes: int = 0
    first_round: int = 0


def _note_id(number: int) -> str:
    return f"placement-{number}"


def last_placement(reader: Reader) -> Placement:
    """Raises StoreError."""
    last = Placement()
    while saved := reader.note(_note_id(last.notes)):
        last = Placement(last.notes + 1, msgspec.msgpack.decode(saved.body, type=_Note).first_round)
    return last


class PlacementSaver:
    def __init__(self, node: ReplicaNode, cluster: Cluster) -> None:
        self._node, self._first_round = node, cluster.first_round
        self._saved = bool(cluster.gateways)  # Real ones play no file.
        self._proposed: tuple[int, int] | None = None

    def tend(self) -> None:
        status = self._node.status
        if self._saved or not (status.saving and status.duty):
            return
        with suppress(StoreError):  # A store that cannot be read must not stop the judging.
            notes, first_round = last_placement(self._node.reader)
            self._saved = first_round == self._first_round
            if not self._saved and self._proposed != (status.duty.term, notes):
                self._proposed = status.duty.term, notes
                self._node.submit(_note_id(notes), msgspec.msgpack.encode(_Note(self._first_round)))
