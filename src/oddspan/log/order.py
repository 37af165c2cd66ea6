"""The order in which pending verdicts become rounds. No clock and no I/O.

1. The next round must follow the last, as `protocol/names.py` proves it, under no older revision or placing.
2. Of the queues' first drafts, the earlier goes first. Without proof, that of the longer queue does.
3. Of the drafts of one name, the best counts: exact, then incomplete, then refused, and then by coverage.
4. Ticks that are skipped on one clock get numbers too. A change of clock adds none.
5. Every other draft is late.
"""

from collections import defaultdict, deque
from collections.abc import Iterator, Sequence
from typing import NamedTuple

from oddspan.log.decision import revision_of, time_of
from oddspan.log.draft import Draft
from oddspan.log.messages import BATCH_ROUNDS, Offer
from oddspan.protocol.names import FIRST_CLOCK, RoundName, follows


class End(NamedTuple):
    """How many rounds a log has, the name and body of its last, and its latest placing."""

    rounds: int = 0
    name: RoundName = RoundName(FIRST_CLOCK, -1)
    body: bytes = b""
    placing: int = 0

    def admits(self, draft: Draft) -> bool:
        in_order = self.rounds == 0 or follows(draft.name, draft.after, self.name)
        is_current = draft.placing >= self.placing and revision_of(draft.body) >= revision_of(self.body)
        return in_order and is_current and not draft.late

    def skipped(self, name: RoundName) -> range:
        """The ticks between the last round and one of this name."""
        return range(self.name.tick + 1, name.tick) if name.clock == self.name.clock else range(0)

    def then(self, draft: Draft) -> "End":
        return End(self.rounds + len(self.skipped(draft.name)) + 1, draft.name, draft.body, self.placing)


class _Queue(NamedTuple):
    drafts: deque[Draft]
    unseen: int

    @property
    def verdicts(self) -> int:
        return sum(draft.is_verdict for draft in self.drafts) + self.unseen


def ordered(end: End, offers: Sequence[Offer]) -> Iterator[tuple[int | None, Draft]]:
    """Each draft once, with its number, or None if it is late. It stops where an offer is cut short."""
    queues = [_Queue(deque(offer.drafts), offer.rest) for offer in offers]
    named: dict[RoundName, list[Draft]] = defaultdict(list)
    for offer in offers:
        for draft in offer.drafts:
            named[draft.name].append(draft)
    done: set[bytes] = set()
    while queues := [queue for queue in queues if queue.drafts or queue.unseen]:
        if not all(queue.drafts for queue in queues):
            return
        if passed := next((queue for queue in queues if not end.admits(queue.drafts[0])), None):
            number, draft = None, passed.drafts.popleft()
        else:
            draft = _best(end, _first_name(queues), named)
            end = end.then(draft)
            number = end.rounds - 1
        yield number, draft
        done.add(draft.digest)
        named[draft.name] = [each for each in named[draft.name] if each.digest != draft.digest]
        for queue in queues:
            while queue.drafts and queue.drafts[0].digest in done:
                queue.drafts.popleft()


def _first_name(queues: list[_Queue]) -> RoundName:
    names = {queue.drafts[0].name for queue in queues}
    if len(names) == 1:
        return names.pop()

    def rank(queue: _Queue) -> tuple[bool, int]:
        first = queue.drafts[0]
        is_earliest = not any(follows(first.name, first.after, other) for other in names)
        return is_earliest, queue.verdicts

    return max(queues, key=rank).drafts[0].name


def _best(end: End, name: RoundName, named: dict[RoundName, list[Draft]]) -> Draft:
    """Under a new term a station may judge a tick again, so a skipped one may be further back in a queue."""
    last_ms = time_of(end.body) or 0

    def merit(draft: Draft) -> tuple[int, int, bool, int]:
        time_ms = time_of(draft.body) or 0
        return draft.grade, draft.covered, time_ms >= last_ms, -time_ms

    for tick in (*end.skipped(name)[:BATCH_ROUNDS], name.tick):
        if drafts := list(filter(end.admits, named.get(RoundName(name.clock, tick), ()))):
            break
    return max(drafts, key=merit)
