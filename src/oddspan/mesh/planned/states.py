"""A sensor's states, and all the transitions between them. Each round ends in one outcome.

| state | serves children and shared cells | sends its value | scans for beacons |
|---|---|---|---|
| ATTACHED | yes | by every way | no |
| RESTING | yes, and tells its children to rest | to its parent | no |
| DETACHED | no, so that its children turn to their backups | by every way | when a train could come |
| LOST | no | to its parent; by every way in one round of four | the same |
| BLIND | no | no | sparsely, all the time |
"""

from enum import Enum
from typing import Final


class State(Enum):
    ATTACHED = 0
    RESTING = 1
    DETACHED = 2
    LOST = 3
    BLIND = 4


class Outcome(Enum):
    REACHED = 0
    """Its value was taken. An aggregator has also had a call."""
    MISSED = 1
    """Nobody took its value."""
    UNCALLED = 2
    """It is an aggregator, and no call came."""
    TOLD_TO_REST = 3
    BEACON = 4
    DRIFTED = 5
    """Its clock may be so far out that timing a scan by it saves nothing."""


TRANSITIONS: Final[dict[tuple[State, Outcome], tuple[int, State]]] = {
    # In this state, after this outcome:     in so many rounds running, to this state.
    (State.ATTACHED, Outcome.MISSED): (2, State.DETACHED),
    (State.ATTACHED, Outcome.UNCALLED): (20, State.RESTING),
    (State.ATTACHED, Outcome.TOLD_TO_REST): (1, State.RESTING),
    (State.RESTING, Outcome.REACHED): (1, State.ATTACHED),
    (State.RESTING, Outcome.MISSED): (1, State.LOST),
    (State.RESTING, Outcome.UNCALLED): (2, State.LOST),
    (State.RESTING, Outcome.TOLD_TO_REST): (2, State.LOST),
    (State.DETACHED, Outcome.REACHED): (1, State.ATTACHED),
    (State.DETACHED, Outcome.MISSED): (4, State.LOST),
    (State.DETACHED, Outcome.TOLD_TO_REST): (1, State.LOST),
    (State.DETACHED, Outcome.BEACON): (1, State.ATTACHED),
    (State.LOST, Outcome.REACHED): (1, State.ATTACHED),
    (State.LOST, Outcome.BEACON): (1, State.ATTACHED),
    (State.LOST, Outcome.DRIFTED): (1, State.BLIND),
    (State.BLIND, Outcome.BEACON): (1, State.ATTACHED),
}
"""Any other outcome leaves the state as it is. A reboot leads to BLIND."""


class Standing:
    __slots__ = ("_outcome", "run", "state")

    def __init__(self, state: State) -> None:
        self.state, self._outcome = state, Outcome.REACHED
        self.run = 0
        """Rounds in this state with the last outcome."""

    def note(self, outcome: Outcome) -> None:
        self.run = self.run + 1 if outcome is self._outcome else 1
        self._outcome = outcome
        rounds, state = TRANSITIONS.get((self.state, outcome), (0, self.state))
        if state is not self.state and self.run >= rounds:
            self.state, self.run = state, 0
