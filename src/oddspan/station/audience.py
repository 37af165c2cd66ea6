"""Which gateways a station can still ask in a round."""

from collections.abc import Container, Mapping
from typing import NamedTuple, Self

from oddspan.mesh.radio import EXCHANGE_SLOTS
from oddspan.mesh.wire import Answer


class Audience(NamedTuple):
    able: set[int]
    """Those with time for another pass."""
    ready: dict[int, bytes]
    """The wide query, for each that can answer it without one, or will once it has mended."""
    listening: set[int]
    """Those of either kind that would take an Ask now."""
    hopeful: set[int]
    """Those that would mend their meshes if the round were decided."""
    pass_slots: int
    """What the slowest of them needs for it."""
    passes_left: int

    @classmethod
    def of(cls, answers: Mapping[int, Answer], expected: Container[int], slots_left: int) -> Self:
        present = {gateway: answer for gateway, answer in answers.items() if gateway in expected}
        ready = {g: a.ready for g, a in present.items() if a.ready and slots_left > 0}
        # A pass often takes less than a gateway expects, and its last Answer stands if it fails.
        able = {g for g, a in present.items() if not (a.last or a.mending) and a.pass_slots // 2 < slots_left}
        listening = able | {gateway for gateway in ready if not answers[gateway].mending}
        pass_slots = max((answers[gateway].pass_slots for gateway in listening), default=0) + EXCHANGE_SLOTS
        hopeful = {gateway for gateway in able if answers[gateway].hopeful}
        return cls(able, ready, listening, hopeful, pass_slots, max(1, slots_left // max(1, pass_slots)))
