"""A station's pending verdicts, in the order in which it decided them.

Each is synced before anyone hears of it, and is deleted only with the write that stores the record which
holds it. They are kept in memory too, so a station whose disk is full or broken still offers them. Beyond
HELD_BYTES a verdict is *abridged* there to the head that numbering needs, once the store has all of it.
"""

from collections.abc import Callable, Iterable, Sequence
from copy import copy
from dataclasses import replace
from itertools import islice
from typing import Final, NamedTuple

from msgspec import structs

from oddspan.log.decision import HEAD_BYTES, is_fed
from oddspan.log.draft import Draft
from oddspan.log.messages import BATCH_ROUNDS, Offer, bounded
from oddspan.log.order import End, ordered
from oddspan.log.store import Write
from oddspan.protocol.names import Names, merged

HELD_BYTES: Final = 32 << 20
"""Two weeks of the built-in bridge, or five hours of 10,000 gateways."""

Read = Callable[[range], Iterable[Draft]]
"""Gives the stored drafts at those positions."""


class Numbered(NamedTuple):
    number: int
    draft: Draft


class Queue:
    def __init__(self, stored: Iterable[Draft], end: End) -> None:
        self._held_bytes = 0
        self.abridged: set[int] = set()
        self._bodies: dict[int, bytes] = {}
        """Both go by position. An abridged draft has a body here until it is stored, and once offered."""
        self.drafts = {draft.digest: self._kept(draft) for draft in stored}
        self.fed = sum(is_fed(draft.body) for draft in self.drafts.values())
        """How many are of a feed beside a mesh."""
        self._next_position = max((draft.position + 1 for draft in self.drafts.values()), default=0)
        self._unstored: list[Draft] = []
        self._settled: list[int] = []
        self.end = end
        self.forecast: list[Numbered] = []
        """The rounds that they would make if no other station had any."""
        self.outlook = end, self.forecast
        """The two above as of one moment, for any thread. That list only grows."""
        self.late: list[Numbered] = []
        """The verdicts that would be late instead, each with the number of the round that comes next."""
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
        own = (draft for draft in reversed(self.drafts.values()) if not is_fed(draft.body))
        newest = [
            draft.name for draft in islice(own, 1 if len(self.drafts) > self.fed else 0) if not draft.late
        ]
        return merged(newest, (end.name for end in (self.frontier, self.end) if end.rounds))

    def copy(self) -> "Queue":
        """One that is never stored. For any thread, while its own thread does not change it."""
        other = copy(self)
        other.drafts, other.abridged, other._bodies = (
            dict(self.drafts),
            set(self.abridged),
            dict(self._bodies),
        )
        other.forecast, other.late, other._unstored = list(self.forecast), list(self.late), []
        other.outlook = other.end, other.forecast
        return other

    def add(self, draft: Draft) -> None:
        if draft.digest in self.drafts:
            return
        self._unstored.append(whole := structs.replace(draft, position=self._next_position))
        self.drafts[draft.digest] = draft = self._kept(whole)
        self._next_position += 1
        self.fed += is_fed(draft.body)
        if draft is not whole:
            self._bodies[draft.position] = whole.body
        if self.frontier.admits(draft):
            self.forecast.append(Numbered(self.frontier.then(draft).rounds - 1, draft))
        elif self.end.admits(draft):
            self._recount()
        elif draft.is_verdict:
            self.late.append(Numbered(self.frontier.rounds, draft))

    def _kept(self, draft: Draft) -> Draft:
        if draft.is_verdict and self._held_bytes + len(draft.body) > HELD_BYTES:
            self.abridged.add(draft.position)
            return structs.replace(draft, body=draft.body[:HEAD_BYTES])
        self._held_bytes += len(draft.body)
        return draft

    def whole(self, drafts: Sequence[Draft], read: Read = lambda positions: ()) -> list[Draft]:
        """With their bodies, less any that are neither in memory nor read. For any thread."""
        bodies = {each.position: self._body_of(each) for each in drafts}
        if lacking := [position for position, body in bodies.items() if not body]:
            stored = read(range(min(lacking), max(lacking) + 1))
            bodies |= {each.position: each.body for each in stored if each.position in bodies}
        return [structs.replace(each, body=body) for each in drafts if (body := bodies[each.position])]

    def _body_of(self, draft: Draft) -> bytes | None:
        # Another thread may settle it meanwhile, and then only the length still shows what it is.
        if draft.position in self.abridged or (
            len(draft.body) == HEAD_BYTES and draft.digest not in self.drafts
        ):
            return self._bodies.get(draft.position)
        return draft.body

    def settle(self, end: End, settles: Callable[[Draft], bool]) -> None:
        """Lets go of what the log has taken. That takes from the front, a batch at a time."""
        settled: list[Draft] = []
        for index, draft in enumerate(self.drafts.values()):
            if index - len(settled) >= BATCH_ROUNDS:
                break
            if settles(draft):
                settled.append(draft)
        self._remove(settled)
        if settled or end != self.end:
            self.end = end
            self._follow_log()

    def _remove(self, drafts: list[Draft]) -> None:
        for draft in drafts:
            self._settled.append(position := self.drafts.pop(draft.digest).position)
            self._held_bytes -= 0 if position in self.abridged else len(draft.body)
            self.fed -= is_fed(draft.body)
            self.abridged.discard(position)
            self._bodies.pop(position, None)

    def offer(self, first: int, read: Read) -> Offer:
        """Its drafts from position `first` on. One that the store has damaged counts as never decided."""
        positions = (draft.position for draft in self.drafts.values())
        passed = next((index for index, each in enumerate(positions) if each >= first), len(self.drafts))
        batch = list(islice(self.drafts.values(), passed, passed + BATCH_ROUNDS))
        if self.abridged:
            found = {each.position: each for each in self.whole(batch, read)}
            self._bodies |= {
                position: each.body for position, each in found.items() if position in self.abridged
            }
            if damaged := [each for each in batch if each.position not in found]:
                self._remove(damaged)
                self._recount()
            batch = [*found.values()]
        drafts = tuple(bounded(batch))
        return Offer(drafts, len(self.drafts) - passed - len(drafts), first)

    def with_changes(self, write: Write) -> Write:
        """Adds all that the store has not taken yet. Call `stored` once it has."""
        return replace(write, drafts=self._unstored, settled=self._settled)

    def stored(self) -> None:
        for draft in self._unstored:
            self._bodies.pop(draft.position, None)
        self._unstored, self._settled = [], []

    def _follow_log(self) -> None:
        """While the log takes a backlog just as foreseen, the rest need not be numbered again."""
        rest = self.forecast[max(len(self.forecast) - len(self.drafts), 0) :]
        first = next(iter(self.drafts.values()), None)
        if first is None:
            self._foresee([], [])
        elif len(rest) == len(self.drafts) and rest[0] == next(ordered(self.end, [Offer((first,))])):
            self._foresee(rest, [])
        else:
            self._recount()

    def _recount(self) -> None:
        forecast, late = list[Numbered](), list[Numbered]()
        for number, draft in ordered(self.end, [Offer(tuple(self.drafts.values()))]):
            if number is not None:
                forecast.append(Numbered(number, draft))
            elif draft.is_verdict:
                late.append(Numbered(forecast[-1].number + 1 if forecast else self.end.rounds, draft))
        self._foresee(forecast, late)
        self.recounts += 1

    def _foresee(self, forecast: list[Numbered], late: list[Numbered]) -> None:
        self.forecast, self.late, self.outlook = forecast, late, (self.end, forecast)
