"""Copying the survivors' log into a replacement's store, to learn whether all of it can still be read.

A station may not know of its own damage for hours. Where no survivor has a sound copy of a record, a
*placeholder* can take its place, so that one damaged record does not cost all that come after it.
"""

from collections.abc import Callable, Iterator, Mapping
from functools import partial
from itertools import count, groupby
from typing import Final

from msgspec import structs

from oddspan.errors import UserError
from oddspan.log.decision import Decision, refused, time_of
from oddspan.log.late import late_id, unsealed_late_body
from oddspan.log.messages import Chunk, Fetch, RepairReply, RepairRequest
from oddspan.log.record import (
    LOST_NOTE,
    Chain,
    Identity,
    LogHead,
    LogRecord,
    Note,
    RoundRecord,
    digest_of,
    placeholder,
)
from oddspan.log.replica import State
from oddspan.log.store import Store, Write

LOST: Final = "every copy of this round was damaged"
LOST_LATE: Final = "every copy of this late verdict was damaged, so its time and its tick are not its own"

Ask = Callable[[str, Fetch | RepairRequest], Chunk | RepairReply]
"""A survivor's answer."""


class Salvage:
    def __init__(
        self, store: Store, identity: Identity, state: State, tips: Mapping[str, LogHead], ask: Ask
    ) -> None:
        self.state = state
        self._store, self._identity, self._ask = store, identity, ask
        self._names = sorted(tips, key=lambda name: -tips[name].size)
        self._end = tips[self._names[0]]
        self.gaps = [*self._left_gaps()]
        """The records that have placeholders, and that no survivor has given up before."""

    def _left_gaps(self) -> Iterator[tuple[Chain, range]]:
        """Those of a try that was interrupted."""
        for chain, first, stop in self._store.gaps():
            numbers = range(first, min(stop, self._end.length(chain)))
            for lost, run in groupby(numbers, partial(self._is_lost, chain)):
                if lost:
                    span = list(run)
                    yield chain, range(span[0], span[-1] + 1)

    def _is_lost(self, chain: Chain, number: int) -> bool:
        return self._sound(chain, number) is None

    def copy(self) -> Chain | None:
        """Returns the chain whose next record no survivor can read, or None at the end of the log."""
        while (tip := self.state.saved).size < self._end.size:
            if records := self._first(Fetch(tip)):
                self._keep(records)
                continue
            # A chunk also ends before sound records, if it cannot tell their place among the damaged ones.
            note = self._sound("note", tip.notes)
            if note is None and tip.notes < self._end.notes:
                return "note"
            is_due = isinstance(note, Note) and note.rounds_before == tip.rounds
            if (record := note if is_due else self._sound("round", tip.rounds)) is None:
                return "round"
            self._keep((record,))
        return None

    def bridge(self, chain: Chain) -> None:
        """Puts placeholders in for the damaged records that come next in this chain."""
        tip, end = self.state.saved, self._end
        first, stop = tip.length(chain), end.length(chain)
        after = next(filter(None, (self._sound(chain, number) for number in range(first + 1, stop))), None)
        numbers = range(first, after.number if after else stop)
        joint = after.previous if after else end.round_digest if chain == "round" else end.note_digest
        bodies = self._refusals(numbers, after) if chain == "round" else (b"" for _ in count())
        for number, body in zip(numbers, bodies, strict=False):
            # Notes that were saved among the lost rounds keep their places.
            while chain == "round" and (due := self._due_note()):
                self._keep((due,))
            tip = self.state.saved
            record = tip.next_round(body) if chain == "round" else self._lost_note(tip)
            digest = joint if number == numbers[-1] else record.digest
            self._keep((placeholder(record, digest),), unfinished=True)
        self.gaps.append((chain, numbers))

    def _lost_note(self, tip: LogHead) -> Note:
        """A refusal like the round before takes a late verdict's place, so later ones keep their numbers."""
        replies = (self._ask(name, RepairRequest("note", tip.notes)) for name in self._names)
        if not any(isinstance(reply, RepairReply) and reply.late for reply in replies):
            return tip.next_note(f"{LOST_NOTE}{tip.notes}", b"")
        refusal = refused(0, LOST_LATE)
        for entry in self._store.rounds(tip.rounds - 1, 1):
            last = Decision.decode(entry.body, explained=False)
            refusal = structs.replace(refusal, round=last.tick, clock=last.clock, time_ms=last.time_ms)
        return tip.next_note(late_id(digest_of(LOST_NOTE, tip.notes)), unsealed_late_body(refusal.encode()))

    def _due_note(self) -> Note | None:
        tip = self.state.saved
        note = self._sound("note", tip.notes)
        if note is None and tip.notes < self._end.notes:
            self.bridge("note")
            return self._due_note()
        return note if isinstance(note, Note) and note.rounds_before == tip.rounds else None

    def _refusals(self, numbers: range, after: LogRecord | None) -> Iterator[bytes]:
        """Under the revision of the round before, and evenly dated between the two neighbours."""
        before = self._store.rounds(numbers[0] - 1, 1)
        beside = [Decision.decode(each.body, explained=False) for each in (*before, after) if each]
        times = [time for each in (*before, after) if each and (time := time_of(each.body)) is not None]
        for step, number in enumerate(numbers, 1):
            decision = refused(number, LOST)
            if times:
                time_ms = times[0] + (times[-1] - times[0]) * step // (len(numbers) + 1)
                decision = structs.replace(decision, time_ms=time_ms)
            if beside:
                decision = structs.replace(decision.like(beside[0]), version=beside[0].version)
            yield decision.encode()

    def _sound(self, chain: Chain, number: int) -> LogRecord | None:
        records = self._first(RepairRequest(chain, number)) if number < self._end.length(chain) else ()
        return records[0] if records else None

    def _first(self, request: Fetch | RepairRequest) -> tuple[LogRecord, ...]:
        return next(filter(None, (self._ask(name, request).records for name in self._names)), ())

    def _keep(self, records: tuple[LogRecord, ...], unfinished: bool | None = None) -> None:
        tip = self.state.saved
        for record in records:
            if not tip.precedes(record):
                what = "round" if isinstance(record, RoundRecord) else "note"
                raise UserError(
                    f"{self._store.path.parent} and the other stations hold different logs, as {what}"
                    f" {record.number} shows: use an empty folder, or a later backup"
                )
            tip = tip.after((record,))
        self.state = self.state.after(records)
        self._store.write(Write(self._identity, self.state, records, unfinished=unfinished))
