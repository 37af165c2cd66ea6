"""A station's pending verdicts, in the order in which it decided them.

Each is synced before anyone hears of it, and is deleted only with the write that stores the record which
holds it. They are kept in memory too, so a station whose disk is full or broken still offers them.
"""

from collections.abc import Callable, Iterable
from dataclasses import replace
from itertools import islice
from typing import NamedTuple

from msgspec import structs

from oddspan.log.draft import Draft
from oddspan.log.messages import BATCH_ROUNDS, Offer, bounded
from oddspan.log.order import End, ordered
from oddspan.log.store import Write
from oddspan.net.names import Names, merged


class Numbered(NamedTuple):
    number: int
    draft: Draft


class Queue:
    def __init__(self, stored: Iterable[Draft], end: End) -> None:
        self.drafts = {draft.digest: draft for draft in stored}
        self._next_position = max((draft.position + 1 for draft in self.drafts.values()), default=0)
        self._unstored: list[Draft] = []
        self._settled: list[int] = []
        self.end = end
        self.forecast: list[Numbered] = []
        """The rounds that they would make if no other station had any. Any thread may read it."""
        self.recounts = -1
        """How often numbers in the forecast have changed."""
        self._recount()

    @property
    def frontier(self) -> End:
        """Where the log would end by the forecast."""
        for number, draft in self.forecast[-1:]:
            return End(number + 1, draft.name, draft.body, self.end.placing)
        return self.end

    @property
    def names(self) -> Names:
        """Of the rounds with which the log may end before this station's next verdict."""
        newest = [draft.name for draft in islice(reversed(self.drafts.values()), 1) if not draft.late]
        return merged(newest, (end.name for end in (self.frontier, self.end) if end.rounds))

    def add(self, draft: Draft) -> None:
        if draft.digest in self.drafts:
            return
        self.drafts[draft.digest] = draft = structs.replace(draft, position=self._next_position)
        self._next_position += 1
        self._unstored.append(draft)
        if self.frontier.admits(draft):
            self.forecast.append(Numbered(self.frontier.then(draft).rounds - 1, draft))
        elif self.end.admits(draft):
            self._recount()

    def settle(self, end: End, settles: Callable[[Draft], bool]) -> None:
        """Lets go of what the log has taken. That takes from the front, a batch at a time."""
        settled: list[Draft] = []
        for index, draft in enumerate(self.drafts.values()):
            if index - len(settled) >= BATCH_ROUNDS:
                break
            if settles(draft):
                settled.append(draft)
        self._settled += (self.drafts.pop(draft.digest).position for draft in settled)
        if settled or end != self.end:
            self.end = end
            self._follow_log()

    def offer(self, first: int) -> Offer:
        """Its drafts from position `first` on."""
        positions = (draft.position for draft in self.drafts.values())
        passed = next((index for index, each in enumerate(positions) if each >= first), len(self.drafts))
        drafts = tuple(bounded(islice(self.drafts.values(), passed, passed + BATCH_ROUNDS)))
        return Offer(drafts, len(self.drafts) - passed - len(drafts), first)

    def with_changes(self, write: Write) -> Write:
        """Adds all that the store has not taken yet. Call `stored` once it has."""
        return replace(write, drafts=self._unstored, settled=self._settled)

    def stored(self) -> None:
        self._unstored, self._settled = [], []

    def _follow_log(self) -> None:
        """While the log takes a backlog just as foreseen, the rest need not be numbered again."""
        rest = self.forecast[max(len(self.forecast) - len(self.drafts), 0) :]
        first = next(iter(self.drafts.values()), None)
        if first is None:
            self.forecast = []
        elif len(rest) == len(self.drafts) and rest[0] == next(ordered(self.end, [Offer((first,))])):
            self.forecast = rest
        else:
            self._recount()

    def _recount(self) -> None:
        steps = ordered(self.end, [Offer(tuple(self.drafts.values()))])
        self.forecast = [Numbered(number, draft) for number, draft in steps if number is not None]
        self.recounts += 1
