"""What waits to be saved, and the leader's choice among it.

Every decision is first synced as a *draft* by the station that made it. A station offers its drafts to the
leader, a window at a time. For each round the leader proposes the best draft that it and the stations present
hold, and a refusal if they have none but one of them has a later round. Revisions never go back, so a
draft that was judged under an earlier one than the round before it does not count. A refusal that withholds a
verdict stands for that verdict if the log has its revisions. Where two holders have given the same numbers
to different moments, no draft is chosen that would make more exact ones late than it leaves in their place.

A draft is *late* if its round was saved from a worse record, or from later readings: a gateway that restarts
while the holder is away is given numbers that are taken. The holder's further drafts from before those
readings are late too, so that rounds stay in order. So are the rest if they end about where the log does, as
it would skip to their numbers for no new time. Late drafts are kept apart, and never deleted. A time that the
readings give makes no draft late, as their numbers are never given twice. Nor do hosts' readings change with
the moment, so their earlier drafts are saved too, with the time of the round before. A draft from after the
clocks were set back is not older than rounds that went on evenly from the log that its holder knew.

Notes wait in memory and spread from beat to beat, so they reach the leader by any path; nothing is promised
of a note until it is saved.
"""

from collections.abc import Callable, Iterable, Iterator
from contextlib import suppress
from dataclasses import replace
from itertools import takewhile
from typing import Final, TypeVar

from msgspec import structs

from oddspan.log.calendar import AGREEMENT_MS, Calendar, Sighting
from oddspan.log.decision import Decision, dated, revision_of, time_of, withholds
from oddspan.log.late import is_late
from oddspan.log.messages import BATCH_ROUNDS, MESSAGE_BYTES, Beat, Draft, Offer, Standing
from oddspan.log.patience import Patience
from oddspan.log.record import Entry, LogRecord, Note, Tip
from oddspan.log.revisions import revision_id, seal_of
from oddspan.log.store import Reader, StoreError, Write

MAX_WAITING_NOTES: Final = 256
NOTES_IN_A_BEAT: Final = 16
OPENING: Final = "opening-"
"""A note whose id begins so is saved before any round that is still pending."""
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


def draft_of(decision: Decision, even_ms: int | None = None) -> Draft:
    return Draft(decision.round, _merit(decision), decision.encode(), even_ms)


def _merit(decision: Decision) -> tuple[int, int]:
    return _GRADES[decision.status], decision.covered


def _precedes(body: bytes, time_ms: int | None) -> bool:
    own_ms = time_of(body)
    return own_ms is not None and time_ms is not None and own_ms < time_ms


def _renumbered(draft: Draft, other: bytes) -> bool:
    """Whether another record of its round is of later readings."""
    other_ms = time_of(other)
    return other_ms is not None and _precedes(draft.body, other_ms - AGREEMENT_MS)


def _moved(draft: Draft, time_ms: int | None) -> Draft:
    return draft_of(structs.replace(Decision.decode(draft.body), time_ms=time_ms))


def _dated_after(number: int, drafts: Iterable[Draft]) -> Sighting | None:
    sightings = (Sighting.of(each.round, time_of(each.body)) for each in drafts if each.round > number)
    return next(filter(None, sightings), None)


def _outdoes(draft: Draft, saved: bytes, renumbers: bool) -> bool:
    """Whether the draft says anything that the saved record of its round does not."""
    if draft.merit[0] == _GRADES["refused"] or dated(draft.body, time_of(saved)) == saved:
        return False
    apart = _renumbered(draft, saved) or _renumbered(structs.replace(draft, body=saved), draft.body)
    return (renumbers and apart) or draft.merit > _merit(Decision.decode(saved, explained=False))


def _savable(held: dict[int, Draft], rounds: range, revision: int, last_ms: int | None) -> list[Draft]:
    """The exact drafts that may follow a round with this revision and time."""
    exact = (each for each in held.values() if each.round in rounds and each.merit[0] == _GRADES["complete"])
    return [
        each for each in exact if revision_of(each.body) >= revision and not _precedes(each.body, last_ms)
    ]


def _of_its_moment(offered: dict[int, Draft], chosen: Draft) -> set[int]:
    """The holders whose drafts of its round are not of earlier readings."""
    return {i for i, d in offered.items() if time_of(d.body) is not None and not _renumbered(d, chosen.body)}


class Intake:
    def __init__(self, store: Reader, refusal: Callable[[int, int], bytes], calendar: Calendar) -> None:
        """`refusal` takes a round and a revision."""
        self.revision = 0
        """That of the last saved round."""
        self.late = store.late_count()
        self._calendar = calendar
        self._store = store
        self._refusal = refusal
        self._notes: dict[str, bytes] = {}
        self._saved_notes: dict[str, Note] = {}
        """Those that the store has not taken yet."""
        self._unstored: dict[int, Draft] = {}
        self._late: dict[int, Draft] = {}
        self._stale: set[int] = set()
        """The rounds whose stored drafts no longer count."""
        self._dated: Sighting | None = None
        self.pending_end = 0
        self.pending_even_ms: int | None = None
        """That of the last draft."""
        self._last_ms: int | None = None
        self._find_end(store.pending_end())

    @property
    def pending_ms(self) -> int | None:
        """The time of the last draft, if that is by the clocks."""
        return self._last_ms if self._last_ms is not None and self._calendar.clocked else None

    def _find_end(self, end: int) -> None:
        self.pending_end = end
        self._note_last(self._draft(end - 1) if end else None)

    def _note_last(self, draft: Draft | None) -> None:
        self._last_ms, self.pending_even_ms = (time_of(draft.body), draft.even_ms) if draft else (None, None)

    def _follows(self, draft: Draft | None, record: Sighting | None) -> bool:
        return draft is not None and self._calendar.leads_to(record, draft.round, draft.even_ms)

    def _drafts(self, first: int, end: int) -> Iterator[Draft]:
        """In order, stored or not."""
        end = min(end, self.pending_end)
        stored = takewhile(lambda draft: draft.round < end, self._store.drafts(first, max(end - first, 0)))
        held = next(stored, None)
        for number in range(first, end):
            if draft := self._unstored.get(number):
                yield draft
            if held and held.round == number:
                if not draft and number not in self._stale:
                    yield held
                held = next(stored, None)

    def _draft(self, number: int) -> Draft | None:
        return next(self._drafts(number, number + 1), None)

    def add_draft(self, draft: Draft) -> None:
        held = self._draft(draft.round)
        if held and _renumbered(held, draft.body) and self._calendar.renumbers:
            self._set_aside(draft if held.merit >= draft.merit else held)
        if held is None or held.merit < draft.merit:
            self._unstored[draft.round] = draft
            if draft.round + 1 >= self.pending_end:
                self.pending_end = draft.round + 1
                self._note_last(draft)

    def add_belated(self, draft: Draft, saved: Iterable[LogRecord]) -> None:
        """For a round that is saved already, with its record if that can be read."""
        draft = self._opened(draft)
        if all(_outdoes(draft, record.body, self._calendar.renumbers) for record in saved):
            self._set_aside(draft)

    def add_late(self, draft: Draft) -> None:
        self._set_aside(self._opened(draft))

    def _opened(self, draft: Draft) -> Draft:
        """The verdict that it withholds if the log has that one's revisions, or else the bare refusal."""
        if not (withholds(draft.body) and (held := (refusal := Decision.decode(draft.body)).withheld)):
            return draft
        ids = map(revision_id, range(refusal.revision + 1, revision_of(held.body) + 1))
        with suppress(StoreError):
            notes = (self._saved_notes.get(each) or self._store.note(each) for each in ids)
            if seal_of(note.body for note in notes if note) == held.seal:
                return draft_of(refusal.opened(), draft.even_ms)
        return draft_of(structs.replace(refusal, withheld=None), draft.even_ms)

    def _set_aside(self, draft: Draft) -> None:
        if draft.merit[0] > _GRADES["refused"]:
            self._late[draft.round] = draft

    def keep(self) -> tuple[Draft, ...]:
        """The drafts that are not stored, while nothing can be written."""
        while len(self._unstored) > MAX_UNSTORED:
            del self._unstored[next(iter(self._unstored))]
        return tuple(self._unstored.values())

    def add_note(self, note_id: str, body: bytes) -> None:
        room = len(self._notes) < MAX_WAITING_NOTES
        if room and note_id not in self._notes and not self._store.has_note(note_id):
            self._notes[note_id] = body

    def saved(self, records: Iterable[LogRecord]) -> bool:
        """Call this with the records that are saved but not yet stored, after the last `add_note`.

        Returns whether they go by another clock than its drafts did, and have left none of those pending.
        """
        entries: dict[int, Entry] = {}
        before_ms = self._saved_ms
        for record in records:
            if isinstance(record, Note):
                self._notes.pop(record.id, None)
                self.late += is_late(record)
                self._saved_notes[record.id] = record
            else:
                entries[record.round] = record
                self._calendar.saved = Sighting.of(record.round, time_of(record.body))
                self.revision = revision_of(record.body)
        if not entries:
            return False
        renumbered, continued, earlier, end = False, False, False, max(entries) + 1
        for draft in list(self._drafts(min(entries), end)):
            entry = entries[draft.round]
            self.add_belated(draft, [entry])
            self._unstored.pop(draft.round, None)
            follows = self._follows(draft, Sighting.of(entry.round, time_of(entry.body)))
            renumbered |= _renumbered(draft, entry.body) and not follows
            earlier |= _precedes(draft.body, time_of(entry.body))
            continued = draft.round + 1 == end and time_of(draft.body) is not None
        # It need not hold the saved numbers. But a draft that precedes the log as it was went back knowingly.
        if not (renumbered or continued) and before_ms is not None and (after := self._first_dated(end - 1)):
            follows = self._follows(self._draft(after.round), self._calendar.saved)
            renumbered = before_ms <= after.time_ms and self._calendar.overtook(after) and not follows
            earlier |= before_ms <= after.time_ms < (self._saved_ms or 0)
        if not self._calendar.renumbers:
            if earlier and self._calendar.clocked:
                self._move_earlier(end)
            return False
        if renumbered:
            self._drop_earlier(end)
        return renumbered and self.pending_end == end

    def _move_earlier(self, first: int) -> None:
        for draft in list(self._drafts(first, self.pending_end)):
            if _precedes(draft.body, self._saved_ms):
                self._unstored[draft.round] = _moved(draft, self._saved_ms)
        self._find_end(self.pending_end)
        self._dated = None

    def _drop_earlier(self, first: int) -> None:
        end, needless = first, self._outruns(self.pending_end, self.pending_ms, self.pending_even_ms)
        drafts = list(self._drafts(first, self.pending_end))
        last = max((draft.round for draft in drafts if _precedes(draft.body, self._saved_ms)), default=-1)
        for draft in drafts:
            unheard = draft.round < last and draft.merit[0] == _GRADES["refused"]
            if needless or unheard or _precedes(draft.body, self._saved_ms):
                self._withdraw(draft)
            else:
                end = draft.round + 1
        self._find_end(end)
        self._dated = None

    def overtaken(self, saved: Sighting, finished: int) -> bool:
        """A gateway tells of a saved round that this station lacks. Returns whether that ends its numbers.

        The pair has decided the rounds up to `finished` too.
        """
        first = saved.round + 1
        if first >= self.pending_end or not self._outruns(
            self.pending_end, self.pending_ms, self.pending_even_ms, saved
        ):
            return False
        drafts = list(self._drafts(first, self.pending_end))
        # A verdict on a later moment can be saved only under the number that it has.
        verdicts = (each for each in drafts if each.merit[0] > _GRADES["refused"] or withholds(each.body))
        round_ms = self._calendar.round_ms
        same_ms = saved.time_ms + max(finished - saved.round, 0) * round_ms + min(AGREEMENT_MS, round_ms // 2)
        if any((time_of(each.body) or 0) > same_ms for each in verdicts):
            return False
        for draft in drafts:
            self._withdraw(draft)
        self._find_end(first)
        self._dated = None
        return True

    def _withdraw(self, draft: Draft) -> None:
        self.add_late(draft)
        self._stale.add(draft.round)
        self._unstored.pop(draft.round, None)

    def _outruns(
        self, frontier: int, time_ms: int | None, even_ms: int | None, saved: Sighting | None = None
    ) -> bool:
        calendar, saved = self._calendar, saved or self._calendar.saved
        if time_ms is None or calendar.leads_to(saved, frontier - 1, even_ms):
            return False
        return calendar.outruns(Sighting(frontier - 1, time_ms), saved)

    @property
    def _saved_ms(self) -> int | None:
        return self._calendar.saved.time_ms if self._calendar.saved else None

    def vetted(self, beat: Beat, saved: int) -> Beat:
        """Without a frontier that its sender will give up once it has caught up."""
        theirs = beat.report.state.saved.rounds
        if theirs < saved and self._outruns(beat.frontier, beat.frontier_ms, beat.frontier_even_ms):
            return structs.replace(beat, frontier=theirs)
        return beat

    def with_drafts(self, write: Write) -> Write:
        """Adds all that the store has not taken yet. Call `stored` once it has."""
        drafts, late = list(self._unstored.values()), list(self._late.values())
        return replace(write, drafts=drafts, stale=sorted(self._stale), late=late)

    def stored(self) -> None:
        self._unstored, self._late, self._stale, self._saved_notes = {}, {}, set(), {}

    @property
    def notes(self) -> tuple[tuple[str, bytes], ...]:
        openings_first = sorted(self._notes.items(), key=lambda note: not note[0].startswith(OPENING))
        return tuple(openings_first[:NOTES_IN_A_BEAT])

    def offer(self, first: int) -> Offer:
        drafts = tuple(bounded(self._drafts(first, first + BATCH_ROUNDS)))
        full = sum(len(draft.body) for draft in drafts) >= MESSAGE_BYTES
        end = drafts[-1].round + 1 if full else first + BATCH_ROUNDS
        return Offer(first, end, drafts, self._calendar.clocked)

    def choose(
        self, tip: Tip, present: Iterable[Standing], patience: Patience, start_ms: int
    ) -> tuple[LogRecord, ...]:
        """The records to propose after `tip`. Rounds wait until every station present has made its offer."""
        records: list[LogRecord] = []
        for note_id, body in self.notes:
            if note_id.startswith(OPENING):
                records.append(tip.next_note(note_id, body))
                tip = tip.after(records[-1:])
        before, holders = self._calendar.saved, [each for each in present if each.frontier > tip.rounds]
        horizon = max([self.pending_end, *(each.frontier for each in holders)])
        drafts = list(self._best_drafts(tip.rounds, horizon, holders))
        refusals = [draft.round for draft in drafts if draft.merit[0] == _GRADES["refused"]]
        inexact = [draft.round for draft in drafts if draft.merit[0] < _GRADES["complete"]]
        for draft in bounded(drafts[: max(patience.limit(inexact, refusals, horizon) - tip.rounds, 0)]):
            body = draft.body
            if time_of(body) is None:
                after = self._next_dated(draft.round, drafts)
                body = dated(
                    body, self._calendar.infer(draft.round, before, after, start_ms, revision_of(body))
                )
            before = Sighting.of(draft.round, time_of(body))
            records.append(tip.next_round(body))
            tip = tip.after(records[-1:])
        for note_id, body in self.notes:
            if not note_id.startswith(OPENING):
                records.append(tip.next_note(note_id, body))
                tip = tip.after(records[-1:])
        return tuple(records)

    def _next_dated(self, number: int, chosen: list[Draft]) -> Sighting | None:
        """The first round after this one that has a time, or is known to have begun."""
        return _dated_after(number, chosen) or self._first_dated(number) or self._calendar.next_seen(number)

    def _first_dated(self, number: int) -> Sighting | None:
        """Among its own drafts after this round."""
        # A backlog is searched once, and not at all where rounds have no times.
        if self._dated is None or self._dated.round <= number:
            beyond = () if self.pending_ms is None else self._drafts(number + 1, self.pending_end)
            self._dated = _dated_after(number, beyond)
        return self._dated

    def _wastes(self, draft: Draft, exact: list[list[Draft]], rivals: set[int]) -> bool:
        """Whether it would make more rounds' `exact` drafts late, at these holders, than it leaves there."""
        time_ms = time_of(draft.body)
        seen, late, left = Sighting.of(draft.round, time_ms), set[int](), set[int]()
        for index, drafts in enumerate(exact):
            for each in drafts:
                early = index in rivals and _precedes(each.body, time_ms) and not self._follows(each, seen)
                (late if early else left).add(each.round)
        last = max(late, default=draft.round)
        return len(late) > sum(number <= last for number in left)

    def _best_drafts(self, first: int, horizon: int, holders: list[Standing]) -> Iterator[Draft]:
        offers = [self.offer(first)]
        for holder in holders:
            if holder.offer is None or holder.offer.first > first:
                return
            offers.append(holder.offer)
        held = [{draft.round: self._opened(draft) for draft in offer.drafts} for offer in offers]
        clocked = {index for index, offer in enumerate(offers) if offer.clocked and offers[0].clocked}
        # The holders that have yet to see the record before, and give up what is older.
        unaware = clocked & {index for index, holder in enumerate(holders, 1) if holder.saved < first}
        revision, last, last_ms = self.revision, self._calendar.saved, self._saved_ms
        # Those that knew the log, and dated a round before its end, have had their clocks set back.
        clocked -= {i for i in clocked - unaware if any(_precedes(d.body, last_ms) for d in offers[i].drafts)}
        end = min(horizon, *(offer.end for offer in offers))
        for number in range(first, end):
            offered = {index: drafts[number] for index, drafts in enumerate(held) if number in drafts}
            fit = {index: draft for index, draft in offered.items() if revision_of(draft.body) >= revision}
            early = {i for i in unaware & fit.keys() if _precedes(fit[i].body, last_ms)}
            early -= {i for i in early if self._follows(fit[i], last)}
            drafts = [draft for index, draft in fit.items() if index not in early]
            if self._calendar.renumbers and sum(map(bool, held)) > 1:
                exact = [_savable(each, range(number, end), revision, last_ms) for each in held]
                drafts = [
                    d for d in drafts if not self._wastes(d, exact, clocked - _of_its_moment(offered, d))
                ]
            # The earliest goes first, unless it was moved to the time of the round before.
            drafts.sort(key=lambda draft: ((time_ms := time_of(draft.body) or 0) == last_ms, time_ms))
            drafts += (_moved(fit[index], last_ms) for index in early if self._calendar.replayed)
            best = max(drafts, key=lambda draft: draft.merit, default=None)
            best = best or Draft(number, (0, 0), self._refusal(number, revision))
            refuses = best.merit[0] == _GRADES["refused"]
            if number > first and refuses and last_ms is not None and not self._calendar.replayed:
                coming = (_dated_after(number - 1, offers[index].drafts) for index in unaware)
                if any(each and each.time_ms < last_ms for each in coming):
                    return  # Once it has seen the batch so far, it may give up all its further numbers.
            if time_of(best.body) is not None:
                unaware = clocked - _of_its_moment(offered, best)
            last = Sighting.of(number, time_of(best.body)) or last
            revision, last_ms = revision_of(best.body), last.time_ms if last else None
            yield best
