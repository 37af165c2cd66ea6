"""Who conducts while it cannot write. What it decides waits in memory, and is offered to any leader.

Rounds must still be judged then, or damage would raise no alarm. A station that can write conducts instead,
once it has copied those verdicts, and unless it has no gateway. Of the others, the one with the most gateways
does, and then the first by seat.
"""

from oddspan.log.election import SILENCE_S, Lease
from oddspan.log.membership import Membership
from oddspan.log.messages import Heartbeat


class DegradedLeader:
    """Lasts as long as one stall."""

    def __init__(self, name: str, members: Membership, now_s: float) -> None:
        self._name, self._members = name, members
        self._since_s = now_s
        self._heard: dict[str, tuple[Heartbeat, float]] = {}

    def hear(self, peer: str, beat: Heartbeat, now_s: float) -> None:
        if peer in self._members.seats:
            self._heard[peer] = beat, now_s

    def beats(self, now_s: float) -> dict[str, Heartbeat]:
        """The last of each peer that is not silent."""
        return {peer: beat for peer, (beat, heard_s) in self._heard.items() if now_s - heard_s <= SILENCE_S}

    def duty(self, gateways: int, frontier: int, now_s: float) -> Lease | None:
        seat = self._members.seat
        first = self._name in self._members.seats and all(
            (gateways, -seat(self._name)) > (beat.reach, -seat(peer))
            if beat.stalled
            else beat.reach <= 0 < gateways
            or (not beat.led and beat.reach <= gateways and beat.frontier < frontier)
            for peer, beat in self.beats(now_s).items()
        )
        if not first or now_s - self._since_s < SILENCE_S:
            return None
        frontiers = (beat.frontier for beat, _ in self._heard.values())
        return Lease(seat(self._name), max([frontier, *frontiers]))
