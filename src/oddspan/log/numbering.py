"""The records that a leader proposes for the pending verdicts. Only here does a round get its number.

`order.py` says which verdicts become rounds, and `patience.py` how many of those may be saved yet. A skipped
tick becomes a refusal, a late verdict becomes a note, and a late refusal is dropped.
"""

from bisect import bisect_left
from collections.abc import Callable, Iterator, Sequence
from typing import Final

import msgspec
from msgspec import structs

from oddspan.log.calendar import Calendar, Dated
from oddspan.log.decision import Decision, dated, is_fed, refused, revision_of, time_of
from oddspan.log.draft import EXACT, REFUSED, Draft
from oddspan.log.late import id_of, late_body
from oddspan.log.ledger import Ledger, offset_id
from oddspan.log.messages import BATCH_ROUNDS, Offer
from oddspan.log.order import End, ordered
from oddspan.log.patience import GracePeriod
from oddspan.log.queue import Numbered
from oddspan.log.record import Unchained

NOBODY_DECIDED: Final = "no station that could be reached had decided this round"


def propose(
    ledger: Ledger,
    offers: Sequence[Offer],
    own: Sequence[Numbered],
    patience: GracePeriod,
    calendar: Calendar,
    unplayed: int | None,
) -> Iterator[Unchained]:
    """`own` is the leader's forecast, whose later times help to date the rounds that have none.

    The leader's hosts have yet to play the rounds from `unplayed` on, and would skip any that were saved.
    """
    end = ledger.end
    offers = [Offer(tuple(filter(None, map(ledger.candidate, each.drafts))), each.rest) for each in offers]
    steps = list(ordered(end, offers))
    rounds = [Numbered(number, draft) for number, draft in steps if number is not None]
    stop = end.rounds
    if rounds:
        horizon = rounds[-1].number + 1 + max(each.rest for each in offers)
        stop = _stop(end, rounds, horizon, patience, calendar.round_ms / 1000)
        stop = stop if unplayed is None else min(stop, unplayed)
    late, is_held = [], False
    for number, draft in steps:
        is_held |= number is not None and number >= stop  # What comes after is late only if that is saved.
        if number is None and draft.is_verdict and (is_fed(draft.body) or not is_held):
            late.append(draft)
    # A feed's late verdict adds to its round, so the alarms must have had that.
    names = {each.draft.name for each in rounds if each.draft.final}
    yield from (_late_note(each) for each in late if each.name not in names)
    yield from _offset_notes(ledger, [each for each in rounds if each.number < stop])
    yield from map(Unchained, _bodies(end, stop, rounds, own, calendar))
    yield from (_late_note(each) for each in late if each.name in names)


def _late_note(draft: Draft) -> Unchained:
    return Unchained(late_body(draft.body), id_of(draft.digest, draft.body))


def foreseen(
    end: End,
    forecast: list[Numbered],
    first: int,
    limit: int,
    calendar: Calendar,
    whole: Callable[[list[Draft]], list[Draft]],
) -> list[Decision]:
    """A page of a queue's forecast, numbered and dated as a leader would do it."""
    forecast = forecast.copy()  # The replica's thread adds to it meanwhile.
    start = bisect_left(forecast, first, key=lambda each: each.number)
    numbers = {draft.digest: number for number, draft in forecast[start : start + limit]}
    drafts = whole([draft for _, draft in forecast[start : start + limit]])
    page = [Decision.decode(draft.body).numbered(numbers[draft.digest]) for draft in drafts]
    if all(each.time_ms is not None for each in page):
        return page
    last = calendar.last_of(end.rounds, end.name)
    seen = calendar.next_seen(forecast[-1].draft.name, forecast[-1].number)
    times = [each for each in (last, *_times_of(forecast, -1), seen) if each]

    def with_time(decision: Decision) -> Decision:
        index = bisect_left(times, decision.round, key=lambda each: each.round)
        before, after = times[index - 1] if index else None, times[index] if index < len(times) else None
        time_ms = calendar.infer(decision.round, before, after, decision.revision)
        return structs.replace(decision, time_ms=time_ms)

    return [with_time(each) if each.time_ms is None else each for each in page]


def _times_of(rounds: Sequence[Numbered], after: int) -> Iterator[Dated]:
    for number, draft in rounds:
        if number > after and (time_ms := time_of(draft.body)) is not None:
            yield Dated(number, time_ms)


def _stop(end: End, rounds: list[Numbered], horizon: int, patience: GracePeriod, round_s: float) -> int:
    """The first number that may not be saved yet."""
    batch = range(end.rounds, rounds[-1].number + 1)[:BATCH_ROUNDS]
    grades = {number: EXACT if draft.final else draft.grade for number, draft in rounds}
    inexact = [number for number in batch if grades.get(number, REFUSED) < EXACT]
    refusals = [number for number in inexact if grades.get(number, REFUSED) == REFUSED]
    last, changes = end.name, dict[int, int]()
    for number, draft in rounds:
        if draft.name.clock != last.clock and number in batch:
            changes[number] = dict(draft.after).get(last.clock, last.tick) - last.tick
        last = draft.name
    return min(batch.stop, patience.limit(inexact, refusals, changes, horizon, round_s))


def _offset_notes(ledger: Ledger, rounds: list[Numbered]) -> Iterator[Unchained]:
    used = {(draft.name.clock, draft.name.tick - number) for number, draft in rounds}
    for clock in sorted({clock for clock, offset in used if offset}):
        noted = ledger.offsets(clock)
        new = sorted({offset for each, offset in used if each == clock} - {0, *noted})
        for index, offset in enumerate(new, len(noted)):
            yield Unchained(msgspec.msgpack.encode(("offset", offset)), offset_id(clock, index))


def _bodies(
    end: End, stop: int, rounds: list[Numbered], own: Sequence[Numbered], calendar: Calendar
) -> Iterator[bytes]:
    drafts, body, before = dict(rounds), end.body, calendar.last_of(end.rounds, end.name)
    later: list[Dated] | None = None
    for number in range(end.rounds, stop):
        draft = drafts.get(number)
        body = _numbered(draft, number, before) if draft else _refusal_after(body, number)
        if time_of(body) is None:
            later = _later_times(rounds, own, calendar) if later is None else later
            after = next((each for each in later if each.round > number), None)
            body = dated(body, calendar.infer(number, before, after, revision_of(body)))
        before = Dated.of(number, time_of(body))
        yield body


def _later_times(rounds: list[Numbered], own: Sequence[Numbered], calendar: Calendar) -> list[Dated]:
    """Those of these rounds, and of the next that has one or was seen to begin."""
    number, last = rounds[-1]
    beyond = next(_times_of(own, number), None) or calendar.next_seen(last.name, number)
    return [*_times_of(rounds, -1), *filter(None, [beyond])]


def _numbered(draft: Draft, number: int, before: Dated | None) -> bytes:
    time_ms = own_ms = time_of(draft.body)
    if draft.movable and before and own_ms is not None:
        time_ms = max(own_ms, before.time_ms)
    if (number, time_ms) == (draft.name.tick, own_ms):
        return draft.body
    return structs.replace(Decision.decode(draft.body).numbered(number), time_ms=time_ms).encode()


def _refusal_after(body: bytes, number: int) -> bytes:
    """It goes on from the round before. It lists no sensors or channels, as the log knows no site."""
    refusal = refused(number, NOBODY_DECIDED)
    last = Decision.decode(body, explained=False) if body else refusal
    return refusal.like(last).encode()
