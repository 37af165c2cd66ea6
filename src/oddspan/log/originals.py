"""Getting back records that were given up, once a restored backup has brought them to another station.

In a run of placeholders only the last has its record's true digest. So a run is checked against that, and
is replaced whole or not at all. An old disk that ends within a run cannot be checked, so it takes the
placeholders.
"""

from collections.abc import Iterable, Iterator, Mapping, Sequence
from itertools import pairwise

from oddspan.log.messages import Heartbeat, RepairRequest
from oddspan.log.reader import Span
from oddspan.log.record import Gap, LogHead, LogRecord, chain_of, is_placeholder
from oddspan.log.transfer import RETRY_S, Transfer


class Originals:
    def __init__(self, transfer: Transfer) -> None:
        self._transfer = transfer
        self._gap: Gap | None = None
        self._got: list[LogRecord] = []
        self._asked_s = float("-inf")

    def requests(
        self, gaps: Iterable[Gap], beats: Mapping[str, Heartbeat], now_s: float
    ) -> Iterator[tuple[str, RepairRequest]]:
        holders = {gap: [peer for peer, beat in beats.items() if _holds(beat, gap)] for gap in gaps}
        gap = next((gap for gap, peers in holders.items() if peers), None)
        if gap != self._gap:
            self._gap, self._got = gap, []
        if gap and now_s - self._asked_s >= RETRY_S:
            self._asked_s = now_s
            yield from ((peer, RepairRequest(gap.chain, gap.first + len(self._got))) for peer in holders[gap])

    def take(self, records: Iterable[LogRecord]) -> list[LogRecord]:
        """Returns a whole run, once it has one."""
        if (gap := self._gap) is None:
            return []
        for record in _next(
            gap, self._got, (each for each in records if each.intact and not is_placeholder(each))
        ):
            self._got.append(record)
            self._asked_s = float("-inf")
        if gap.first + len(self._got) < gap.stop:
            return []
        run, self._got = self._got, []
        ends = [last.digest for last in self._transfer.check(Span(gap.chain, gap.stop - 1, 1))]
        return run if _linked(run) and ends == [run[-1].digest] else []


class Placeholders:
    """For an old disk that ends within a run: those that stand for its last records in a peer's log."""

    def __init__(self, transfer: Transfer) -> None:
        self._transfer = transfer
        self._part: Gap | None = None
        self._got: list[LogRecord] = []

    def request(self, tip: LogHead, theirs: Iterable[Gap]) -> RepairRequest | None:
        """None unless this log ends within one of the peer's runs, and is the same up to that."""
        within = (gap for gap in theirs if gap.first < tip.length(gap.chain) < gap.stop)
        parts = (gap._replace(stop=tip.length(gap.chain)) for gap in within)
        if (part := next((each for each in parts if not self._taken(each, tip)), None)) != self._part:
            self._part, self._got = part, []
        if part is None or (self._got and not self._joins(self._got[0])):
            return None
        return RepairRequest(part.chain, part.first + len(self._got))

    def take(self, tip: LogHead, records: Iterable[LogRecord]) -> list[LogRecord]:
        """Returns them all, once it has them."""
        if (part := self._part) is None or part.stop != tip.length(part.chain):
            return []
        self._got += _next(part, self._got, filter(is_placeholder, records))
        if part.first + len(self._got) < part.stop or not self._joins(self._got[0]):
            return []
        run, self._part, self._got = self._got, None, []
        return run if _linked(run) else []

    def _taken(self, part: Gap, tip: LogHead) -> bool:
        """A repair of damaged rows brings placeholders too, but leaves the tip as it was."""
        digest = tip.round_digest if part.chain == "round" else tip.note_digest
        last = self._transfer.check(Span(part.chain, part.stop - 1, 1))
        return any(is_placeholder(each) and each.digest == digest for each in last)

    def _joins(self, first: LogRecord) -> bool:
        """Its own record may be damaged too. The first of a chain follows from the log's identity."""
        for own in self._transfer.check(Span(chain_of(first), first.number, 1)):
            return own.previous == first.previous
        before = self._transfer.check(Span(chain_of(first), first.number - 1, 1)) if first.number else ()
        return not first.number or [each.digest for each in before] == [first.previous]


def _next(gap: Gap, got: Sequence[LogRecord], records: Iterable[LogRecord]) -> Iterator[LogRecord]:
    """Those that go on from what has been got of the run."""
    number = gap.first + len(got)
    for record in records:
        if (chain_of(record), record.number) == (gap.chain, number) and number < gap.stop:
            number += 1
            yield record


def _linked(run: Sequence[LogRecord]) -> bool:
    return all(one.digest == other.previous for one, other in pairwise(run))


def _holds(beat: Heartbeat, gap: Gap) -> bool:
    lacks = any(
        each.chain == gap.chain and each.first < gap.stop and gap.first < each.stop for each in beat.gaps
    )
    return gap.stop <= beat.report.state.saved.length(gap.chain) and not lacks
