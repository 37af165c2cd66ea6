"""What a hop of the trunk takes, where a report grows in step with its sensors."""

from typing import Final, TypeVar

from oddspan.mesh.mac.link import FRAGMENT_BYTES
from oddspan.mesh.planner.graph import Floats, Graph
from oddspan.protocol import radio

N = TypeVar("N", float, Floats)
PASS_UC: Final = 170
"""At each end of a clean hop: the acknowledgement, the tally, the waiting and the final call."""
SENT_BYTE_UC: Final = (radio.SEND_UC + radio.SEND_BYTE_UC * radio.MAX_PAYLOAD) / FRAGMENT_BYTES
TAKEN_BYTE_UC: Final = (radio.RECEIVE_UC + radio.RECEIVE_BYTE_UC * radio.MAX_PAYLOAD) / FRAGMENT_BYTES
_EXCHANGE_SLOTS: Final = 3
"""The tally, and the receiver's stay."""


def hop_slots(graph: Graph, size: N, tries: N) -> N:
    return graph.timetable.beat + (_EXCHANGE_SLOTS + size / FRAGMENT_BYTES) * tries


def hop_uc(size: N, tries: N) -> tuple[N, N]:
    """For its child and for its parent."""
    return (PASS_UC + SENT_BYTE_UC * size) * tries, PASS_UC * tries + TAKEN_BYTE_UC * size
