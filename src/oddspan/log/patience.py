"""How long a leader waits for an absent station before it saves an inexact round, or one of a new clock.

"I have not heard" is not "nobody decided": the gateways may have obeyed that station meanwhile, and its
verdicts would be late. Later rounds stay pending during the wait, so it is in proportion to the stake.

A beat may be of any age, as after a pause. So it also waits until the peers have answered a poll.
"""

import math
from collections.abc import Callable
from typing import Final

GRACE_S: Final = 3.0
"""For a single round. After a network has healed, the stations' links return within this of each other."""
LEAST_WAIT_S: Final = 60.0
MOST_WAIT_S: Final = 600.0
"""A backlog of refusals waits for as long as no round had been saved, within these limits."""
MOST_CHANGE_WAIT_S: Final = 30.0
"""A change of clock waits as long as a round was overdue: up to this, unless several ticks are missing."""


class GracePeriod:
    """`poll` numbers a question to the peers, which their beats echo."""

    def __init__(self, now_s: float, poll: Callable[[], int]) -> None:
        self._poll = poll
        self._now_s = self._saved_s = self._until_s = now_s
        self._doubted_s = -math.inf
        self._since_s = math.inf
        self._waited_s = 0.0
        """For how long a pair has held rounds back since the last was saved, under whichever leader."""
        self._saved = self._given_up = self._refusals = self._vouched = 0
        self._asked: tuple[int, int] | None = None
        """An open poll, and the horizon when it began."""
        self._absent = False
        self._heard_from: int | None = None
        self.long = False
        """A backlog is being held up."""
        self.hears_gateways = False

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
            self._since_s = math.inf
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

    def limit(
        self, inexact: list[int], refusals: list[int], changes: dict[int, int], horizon: int, round_s: float
    ) -> int:
        """The first round that may not be saved yet.

        Of the next rounds, some lack an exact record, some any verdict, and some are `changes` of clock.
        Each of those comes with how many ticks of the old clock are known to be missing before it.
        """
        doubting = self._absent and self._now_s - self._doubted_s < GRACE_S
        # The gateways may have gone over to the absent station, and finished the last round there.
        last = horizon - 1
        is_cut_short = last in inexact and last not in refusals and not self.hears_gateways
        stop = last if is_cut_short and self._absent else horizon
        refusals = [number for number in refusals if number >= self._given_up]
        changes = {number: missing for number, missing in changes.items() if number >= self._given_up}
        doubtful = sorted({*refusals, *changes})
        if doubtful and doubtful[-1] >= self._vouched and not self._asked:
            self._asked = self._poll(), horizon
        # The rounds before a refusal wait with it, as they may have been heard only in part.
        if doubtful and self._begin_wait(doubtful[0], doubting):
            self._extend_wait(len(refusals), changes, round_s)
            if self._awaits(horizon):
                return 0
        if doubtful and doubtful[0] >= self._vouched:
            return 0
        unvouched = [number for number in doubtful if number >= self._vouched]
        return min([stop, *unvouched, *(inexact if doubting else ())])

    def _begin_wait(self, first: int, doubting: bool) -> bool:
        """Returns whether there is one."""
        overheard = self._heard_from is not None and first >= self._heard_from and not doubting
        if self._since_s == math.inf and not overheard:
            self._since_s, self._until_s = self._now_s - self._waited_s, self._now_s + GRACE_S
            self._refusals = 0
        return self._since_s < math.inf

    def _extend_wait(self, refusals: int, changes: dict[int, int], round_s: float) -> None:
        unsaved_s = self._since_s - self._saved_s
        # Rounds that are refused as they pass come one by one.
        if refusals > self._refusals + 1:
            self._until_s = max(self._until_s, self._since_s + min(max(LEAST_WAIT_S, unsaved_s), MOST_WAIT_S))
        if changes:
            most_s = MOST_WAIT_S if sum(changes.values()) > 1 else MOST_CHANGE_WAIT_S
            self._until_s = max(self._until_s, self._since_s + min(unsaved_s - round_s, most_s))
        self._refusals = refusals

    def _awaits(self, horizon: int) -> bool:
        if not self._absent:
            return False
        if self._now_s >= self._until_s:
            self._given_up = horizon
            return False
        self.long = self._now_s - self._since_s > GRACE_S
        return True
