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


class State(Enum):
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


TRANSITIONS: Final[dict[tuple[State, Outcome], tuple[int, State]]] = {
    # In this state, after this outcome:     in so many rounds running, to this state.
    (State.ATTACHED, Outcome.STUCK): (4, State.BLOCKED),
    (State.ATTACHED, Outcome.MISSED): (2, State.DETACHED),
    (State.ATTACHED, Outcome.NO_CALL): (5, State.UNCALLED),
    (State.ATTACHED, Outcome.TOLD_TO_REST): (1, State.RESTING),
    (State.BLOCKED, Outcome.REACHED): (6, State.ATTACHED),
    (State.BLOCKED, Outcome.MISSED): (1, State.DETACHED),
    (State.BLOCKED, Outcome.TOLD_TO_REST): (1, State.RESTING),
    (State.UNCALLED, Outcome.REACHED): (1, State.ATTACHED),
    (State.UNCALLED, Outcome.NO_CALL): (20, State.RESTING),
    (State.UNCALLED, Outcome.TOLD_TO_REST): (1, State.RESTING),
    (State.UNCALLED, Outcome.BEACON): (1, State.ATTACHED),
    (State.DETACHED, Outcome.REACHED): (1, State.ATTACHED),
    (State.DETACHED, Outcome.MISSED): (6, State.LOST),
    (State.DETACHED, Outcome.TOLD_TO_REST): (1, State.LOST),
    (State.DETACHED, Outcome.BEACON): (1, State.ATTACHED),
    (State.RESTING, Outcome.REACHED): (1, State.ATTACHED),
    (State.RESTING, Outcome.MISSED): (1, State.LOST),
    (State.RESTING, Outcome.NO_CALL): (2, State.LOST),
    (State.RESTING, Outcome.TOLD_TO_REST): (2, State.LOST),
    (State.LOST, Outcome.REACHED): (1, State.ATTACHED),
    (State.LOST, Outcome.BEACON): (1, State.ATTACHED),
    (State.LOST, Outcome.DRIFTED): (1, State.BLIND),
    (State.BLIND, Outcome.BEACON): (1, State.ATTACHED),
}
"""Any other outcome leaves the state as it is. A reboot leads to BLIND."""

CONFIRMING: Final = (State.ATTACHED, State.BLOCKED, State.UNCALLED, State.RESTING)
TAKING: Final = (State.ATTACHED, State.UNCALLED)
SCANNING: Final = (State.UNCALLED, State.DETACHED, State.LOST)
PARENT_ONLY: Final = (State.RESTING, State.LOST)


class Standing:
    __slots__ = ("_outcome", "_run", "state")

    def __init__(self, state: State) -> None:
        self.state, self._outcome = state, Outcome.REACHED
        self._run = 0
        """Rounds in this state with the last outcome."""

    def note(self, outcome: Outcome) -> None:
        self._run = self._run + 1 if outcome is self._outcome else 1
        self._outcome = outcome
        if outcome is not Outcome.REACHED or self.state is not State.ATTACHED:
            rounds, state = TRANSITIONS.get((self.state, outcome), (0, self.state))
            if state is not self.state and self._run >= rounds:
                self.state, self._run = state, 0
