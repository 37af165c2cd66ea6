"""What waits to be saved, and the leader's choice among it.

Every decision is first synced as a *draft* by the station that made it. A station offers its drafts to the
leader, a window at a time. For each round the leader proposes the best draft that it and the stations linked
to it hold, and a refusal if they have none but one of them has a later round. Revisions never go back, so a
draft that was judged under an earlier one than the round before it does not count.

Notes wait in memory and spread from beat to beat, so they reach the leader by any path; nothing is promised
of a note until it is saved.
"""

from collections.abc import Callable, Iterable, Iterator
from itertools import islice
from typing import Final, TypeVar

from oddspan.log.calendar import Calendar, Sighting
from oddspan.log.decision import Decision, dated, revision_of, time_of
from oddspan.log.messages import BATCH_ROUNDS, MESSAGE_BYTES, Beat, Draft, Offer
from oddspan.log.record import MAX_NOTE_BYTES, LogRecord, Note, Tip
from oddspan.log.store import Reader

MAX_WAITING_NOTES: Final = 256
NOTES_IN_A_BEAT: Final = 16
MAX_UNSTORED: Final = 20_000
"""So many drafts wait in memory for a disk that is full: a week of usual rounds. Older ones are dropped."""

_GRADES: Final = {"refused": 0, "incomplete": 1, "partial": 2, "complete": 2}
_Bodied = TypeVar("_Bodied", bound=LogRecord | Draft)


def bounded(items: Iterable[_Bodied]) -> Iterator[_Bodied]:
    """As many as fit in a message, and always one."""
    size_bytes = 0
    for item in items:
        yield item
        size_bytes += len(item.body)
        if size_bytes >= MESSAGE_BYTES:
            return


def draft_of(decision: Decision) -> Draft:
    return Draft(decision.round, (_GRADES[decision.status], decision.covered), decision.encode())


class Intake:
    def __init__(self, store: Reader, refusal: Callable[[int, int], bytes], calendar: Calendar) -> None:
        """`refusal` takes a round and a revision."""
        self.revision = 0
        """That of the last saved round."""
        self._calendar = calendar
        self._store = store
        self._refusal = refusal
        self._notes: dict[str, bytes] = {}
        self._unstored: dict[int, Draft] = {}
        self.pending_end = store.pending_end()

    def add_draft(self, draft: Draft) -> None:
        held = self._unstored.get(draft.round)
        if held is None and draft.round < self.pending_end:
            held = next(iter(self._store.drafts(draft.round, 1)), None)
        if held is None or held.round != draft.round or held.merit < draft.merit:
            self._unstored[draft.round] = draft
            self.pending_end = max(self.pending_end, draft.round + 1)

    def keep(self) -> tuple[Draft, ...]:
        """In place of `drain`, while nothing can be written."""
        while len(self._unstored) > MAX_UNSTORED:
            del self._unstored[next(iter(self._unstored))]
        return tuple(self._unstored.values())

    def add_note(self, note_id: str, body: bytes) -> None:
        room = len(self._notes) < MAX_WAITING_NOTES and len(body) <= MAX_NOTE_BYTES
        if room and note_id not in self._notes and not self._store.has_note(note_id):
            self._notes[note_id] = body

    def saved(self, records: Iterable[LogRecord]) -> None:
        """Call this with the records that are saved but not yet stored, after the last `add_note`."""
        for record in records:
            if isinstance(record, Note):
                self._notes.pop(record.id, None)
            else:
                self._calendar.saved = Sighting.of(record.round, time_of(record.body))
                self.revision = revision_of(record.body)

    def drain(self) -> list[Draft]:
        drafts, self._unstored = list(self._unstored.values()), {}
        return drafts

    @property
    def notes(self) -> tuple[tuple[str, bytes], ...]:
        return tuple(islice(self._notes.items(), NOTES_IN_A_BEAT))

    def offer(self, first: int) -> Offer:
        if first >= self.pending_end:
            return Offer(first, first + BATCH_ROUNDS, ())
        stored = list(bounded(self._store.drafts(first, BATCH_ROUNDS)))
        full = sum(len(draft.body) for draft in stored) >= MESSAGE_BYTES
        end = min(first + BATCH_ROUNDS, stored[-1].round + 1) if full else first + BATCH_ROUNDS
        drafts = {draft.round: draft for draft in stored} | self._unstored
        return Offer(first, end, tuple(draft for draft in drafts.values() if first <= draft.round < end))

    def choose(self, tip: Tip, linked: Iterable[Beat], patient: bool) -> tuple[LogRecord, ...]:
        """The records to propose after `tip`.

        Rounds wait until every linked station has made its offer. While `patient`, only exact ones go.
        """
        records: list[LogRecord] = []
        before = self._calendar.saved
        for draft in bounded(self._best_drafts(tip.rounds, linked)):
            if patient and draft.merit[0] < _GRADES["complete"]:
                break
            body = dated(draft.body, self._calendar.infer(draft.round, before))
            before = Sighting.of(draft.round, time_of(body))
            records.append(tip.next_round(body))
            tip = tip.after(records[-1:])
        for note_id, body in self.notes:
            records.append(tip.next_note(note_id, body))
            tip = tip.after(records[-1:])
        return tuple(records)

    def _best_drafts(self, first: int, linked: Iterable[Beat]) -> Iterator[Draft]:
        offers, horizon = [self.offer(first)], self.pending_end
        for beat in linked:
            if beat.frontier > first:
                if beat.offer is None or beat.offer.first > first:
                    return
                offers.append(beat.offer)
                horizon = max(horizon, beat.frontier)
        drafts = sorted((draft for offer in offers for draft in offer.drafts), key=lambda draft: draft.merit)
        revision = self.revision
        for number in range(first, min(horizon, *(offer.end for offer in offers))):
            fit = [draft for draft in drafts if draft.round == number and revision_of(draft.body) >= revision]
            best = fit[-1] if fit else Draft(number, (0, 0), self._refusal(number, revision))
            revision = revision_of(best.body)
            yield best
