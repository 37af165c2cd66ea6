"""How long a leader waits for an absent station before it saves a round as less than exact.

"I have not heard" is not "nobody decided": the gateways may have obeyed that station meanwhile, and a verdict
cannot be made again. Later rounds stay pending during the wait, so it is in proportion to what is at stake.

A beat may be of any age, as after a pause. So a refusal also waits until the peers have answered a poll.
"""

import math
from collections.abc import Callable
from typing import Final

GRACE_S: Final = 3.0
"""For a single round. After a network has healed, the stations' links return within this of each other."""
LEAST_WAIT_S: Final = 60.0
MOST_WAIT_S: Final = 600.0
"""A backlog of refusals waits for as long as no round had been saved, within these limits."""


class Patience:
    """`poll` numbers a question to the peers, which their beats echo."""

    def __init__(self, now_s: float, poll: Callable[[], int]) -> None:
        self._poll = poll
        self._now_s = self._saved_s = self._until_s = now_s
        self._doubted_s = -math.inf
        self._since_s: float | None = None
        self._waited_s = 0.0
        """For how long a pair has held rounds back since the last was saved, under whichever leader."""
        self._saved = self._given_up = self._doubtful = self._vouched = 0
        self._asked: tuple[int, int] | None = None
        """An open poll, and the horizon when it began."""
        self._absent = False
        self._heard_from: int | None = None
        self.long = False
        """A backlog is being held up."""

    def tick(
        self, now_s: float, saved: int, leading: bool, absent: bool, heard_from: int | None, backlog: bool
    ) -> None:
        """From the round `heard_from` on, no absent station can have heard more than this one.

        With a `backlog`, this station is in a pair that has rounds to save.
        """
        if backlog and absent:
            self._waited_s += min(now_s - self._now_s, GRACE_S)  # Time in which it was paused is no wait.
        if saved != self._saved:
            self._saved_s, self._waited_s = now_s, 0.0
        if saved != self._saved or not leading:
            self._since_s = None
        self._now_s, self._saved, self._absent, self._heard_from = now_s, saved, absent, heard_from
        self.long = False

    def answered(self, poll: float) -> None:
        """Every peer that seems present has echoed this."""
        if self._asked and poll >= self._asked[0]:
            self._vouched, self._asked = self._asked[1], None

    def doubt(self, now_s: float) -> None:
        """Until now, rounds may have been decided without this station's knowledge."""
        if now_s - self._doubted_s >= 2 * GRACE_S:  # Or a flapping gateway could stop the saving.
            self._doubted_s = now_s

    def limit(self, inexact: list[int], refusals: list[int], horizon: int) -> int:
        """The first round that may not be saved yet, given those of the next that lack an exact record."""
        doubting = self._absent and self._now_s - self._doubted_s < GRACE_S
        doubtful = [number for number in refusals if number >= self._given_up]
        if doubtful and doubtful[-1] >= self._vouched and not self._asked:
            self._asked = self._poll(), horizon
        # The rounds before a refusal wait with it, as they may have been heard only in part.
        if doubtful and (self._awaits(doubtful, doubting, horizon) or doubtful[0] >= self._vouched):
            return 0
        unvouched = [number for number in doubtful if number >= self._vouched]
        return min(inexact if doubting else unvouched, default=horizon)

    def _awaits(self, doubtful: list[int], doubting: bool, horizon: int) -> bool:
        now_s = self._now_s
        if self._since_s is None:
            if self._heard_from is not None and doubtful[0] >= self._heard_from and not doubting:
                return False
            self._since_s, self._until_s, self._doubtful = now_s - self._waited_s, now_s + GRACE_S, 0
        # Rounds that are refused as they pass come one by one.
        if len(doubtful) > self._doubtful + 1:
            wait_s = min(max(LEAST_WAIT_S, self._since_s - self._saved_s), MOST_WAIT_S)
            self._until_s = max(self._until_s, self._since_s + wait_s)
        self._doubtful = len(doubtful)
        if not self._absent:
            return False
        if now_s >= self._until_s:
            self._given_up = horizon
            return False
        self.long = now_s - self._since_s > GRACE_S
        return True
