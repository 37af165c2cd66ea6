"""A sensor's states, and all the transitions between them. Each round ends in one outcome.

| state | confirms its children | takes other cargo | sends its value | scans for beacons |
|---|---|---|---|---|
| ATTACHED | yes | yes | by every way | no |
| BLOCKED | yes | only in the backups, while its seat works | by every way | no |
| UNCALLED | yes | yes | by every way | when a train could come |
| DETACHED | no, so that they use their backups | no | by every way | when a train could come |
| RESTING | yes, and tells them to rest | no | to its parent | no |
| LOST | no | no | to its parent, if it hears that | when a train could come |
| BLIND | no | no | no | sparsely, all the time |

An acknowledgement proves only that a neighbour is there, and a group that is cut off could go on trading them
for ever. So a LOST sensor believes only its parent or a beacon, and one that is left with cargo stops
taking it.
"""

from enum import Enum
from typing import Final


class SensorState(Enum):
    ATTACHED = 0
    BLOCKED = 1
    UNCALLED = 2
    DETACHED = 3
    RESTING = 4
    LOST = 5
    BLIND = 6


class Outcome(Enum):
    REACHED = 0
    """All that it held was taken. An aggregator has also had a call."""
    STUCK = 1
    """Its own value was taken, but it is left with others'."""
    MISSED = 2
    """Nobody took its value."""
    NO_CALL = 3
    """It is an aggregator, and none came."""
    TOLD_TO_REST = 4
    BEACON = 5
    DRIFTED = 6
    """Its clock may be so far out that timing a scan by it saves nothing."""
    STILL_SERVING = 7
    """Again no call came, but its report was taken, on a trunk too long for calls to be sure of coming."""


TRANSITIONS: Final[dict[tuple[SensorState, Outcome], tuple[int, SensorState]]] = {
    # In this state, after this outcome:     in so many rounds running, to this state.
    (SensorState.ATTACHED, Outcome.STUCK): (4, SensorState.BLOCKED),
    (SensorState.ATTACHED, Outcome.MISSED): (2, SensorState.DETACHED),
    (SensorState.ATTACHED, Outcome.NO_CALL): (5, SensorState.UNCALLED),
    (SensorState.ATTACHED, Outcome.TOLD_TO_REST): (1, SensorState.RESTING),
    (SensorState.BLOCKED, Outcome.REACHED): (6, SensorState.ATTACHED),
    (SensorState.BLOCKED, Outcome.MISSED): (1, SensorState.DETACHED),
    (SensorState.BLOCKED, Outcome.TOLD_TO_REST): (1, SensorState.RESTING),
    (SensorState.UNCALLED, Outcome.REACHED): (1, SensorState.ATTACHED),
    (SensorState.UNCALLED, Outcome.NO_CALL): (20, SensorState.RESTING),
    (SensorState.UNCALLED, Outcome.TOLD_TO_REST): (1, SensorState.RESTING),
    (SensorState.UNCALLED, Outcome.BEACON): (1, SensorState.ATTACHED),
    (SensorState.DETACHED, Outcome.REACHED): (1, SensorState.ATTACHED),
    (SensorState.DETACHED, Outcome.MISSED): (6, SensorState.LOST),
    (SensorState.DETACHED, Outcome.TOLD_TO_REST): (1, SensorState.LOST),
    (SensorState.DETACHED, Outcome.BEACON): (1, SensorState.ATTACHED),
    (SensorState.RESTING, Outcome.REACHED): (1, SensorState.ATTACHED),
    (SensorState.RESTING, Outcome.MISSED): (1, SensorState.LOST),
    (SensorState.RESTING, Outcome.NO_CALL): (2, SensorState.LOST),
    (SensorState.RESTING, Outcome.TOLD_TO_REST): (2, SensorState.LOST),
    (SensorState.LOST, Outcome.REACHED): (1, SensorState.ATTACHED),
    (SensorState.LOST, Outcome.BEACON): (1, SensorState.ATTACHED),
    (SensorState.LOST, Outcome.DRIFTED): (1, SensorState.BLIND),
    (SensorState.BLIND, Outcome.BEACON): (1, SensorState.ATTACHED),
}
"""Any other outcome leaves the state as it is. A reboot leads to BLIND."""

CONFIRMING: Final = (SensorState.ATTACHED, SensorState.BLOCKED, SensorState.UNCALLED, SensorState.RESTING)
TAKING: Final = (SensorState.ATTACHED, SensorState.UNCALLED)
SCANNING: Final = (SensorState.UNCALLED, SensorState.DETACHED, SensorState.LOST)
PARENT_ONLY: Final = (SensorState.RESTING, SensorState.LOST)


class SensorStateMachine:
    __slots__ = ("_outcome", "_run", "state")

    def __init__(self, state: SensorState) -> None:
        self.state, self._outcome = state, Outcome.REACHED
        self._run = 0
        """Rounds in this state with the last outcome."""

    @property
    def is_still_serving(self) -> bool:
        return self._outcome is Outcome.STILL_SERVING

    def note(self, outcome: Outcome) -> None:
        self._run = self._run + 1 if outcome is self._outcome else 1
        self._outcome = outcome
        if outcome is not Outcome.REACHED or self.state is not SensorState.ATTACHED:
            rounds, state = TRANSITIONS.get((self.state, outcome), (0, self.state))
            if state is not self.state and self._run >= rounds:
                self.state, self._run = state, 0
