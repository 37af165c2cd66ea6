"""Getting back records that were given up, once a restored backup has brought them to another station.

In a run of placeholders only the last has its record's true digest. So a run is checked against that, and
is replaced whole or not at all.
"""

from collections.abc import Iterable, Iterator, Mapping
from itertools import pairwise

from oddspan.log.messages import Beat, Mend
from oddspan.log.record import Gap, LogRecord, chain_of, is_placeholder
from oddspan.log.store import Span
from oddspan.log.transfer import RETRY_S, Transfer


class Originals:
    def __init__(self, transfer: Transfer) -> None:
        self._transfer = transfer
        self._gap: Gap | None = None
        self._got: list[LogRecord] = []
        self._asked_s = float("-inf")

    def requests(
        self, gaps: Iterable[Gap], beats: Mapping[int, Beat], now_s: float
    ) -> Iterator[tuple[int, Mend]]:
        holders = {gap: [peer for peer, beat in beats.items() if _holds(beat, gap)] for gap in gaps}
        gap = next((gap for gap, peers in holders.items() if peers), None)
        if gap != self._gap:
            self._gap, self._got = gap, []
        if gap and now_s - self._asked_s >= RETRY_S:
            self._asked_s = now_s
            yield from ((peer, Mend(gap.chain, gap.first + len(self._got))) for peer in holders[gap])

    def take(self, records: Iterable[LogRecord]) -> list[LogRecord]:
        """Returns a whole run, once it has one."""
        if (gap := self._gap) is None:
            return []
        for record in records:
            due = (chain_of(record), record.number) == (gap.chain, gap.first + len(self._got))
            if due and record.number < gap.stop and record.intact and not is_placeholder(record):
                self._got.append(record)
                self._asked_s = float("-inf")
        if gap.first + len(self._got) < gap.stop:
            return []
        run, self._got = self._got, []
        ends = [last.digest for last in self._transfer.check(Span(gap.chain, gap.stop - 1, 1))]
        linked = all(one.digest == other.previous for one, other in pairwise(run))
        return run if linked and ends == [run[-1].digest] else []


def _holds(beat: Beat, gap: Gap) -> bool:
    lacks = any(
        each.chain == gap.chain and each.first < gap.stop and gap.first < each.stop for each in beat.gaps
    )
    return gap.stop <= beat.report.state.saved.length(gap.chain) and not lacks
