"""Who conducts while no station can write. Nothing that it decides is saved until its disk takes it.

Rounds must still be judged then, or damage would raise no alarm. A station that can write always conducts
instead. Of those that cannot, the one with the most gateways does, and then the first in the cluster file.
"""

from oddspan.log.election import SILENCE_S, Duty
from oddspan.log.messages import Beat


class StandIn:
    """Lasts as long as one stall."""

    def __init__(self, index: int, now_s: float) -> None:
        self._index = index
        self._since_s = now_s
        self._heard: dict[int, tuple[Beat, float]] = {}

    def hear(self, peer: int, beat: Beat, now_s: float) -> None:
        self._heard[peer] = beat, now_s

    def duty(self, gateways: int, frontier: int, now_s: float) -> Duty | None:
        beats = {peer: beat for peer, (beat, heard_s) in self._heard.items() if now_s - heard_s <= SILENCE_S}
        first = all(
            beat.stalled and (gateways, -self._index) > (beat.reach, -peer) for peer, beat in beats.items()
        )
        if not first or now_s - self._since_s < SILENCE_S:
            return None
        frontiers = (beat.frontier for beat, _ in self._heard.values())
        return Duty(self._index, max([frontier, *frontiers]))
