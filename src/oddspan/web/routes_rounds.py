"""Rounds: one at a time, in pages, as a stream, while they are pending, and when they are late."""

import asyncio
from collections.abc import AsyncIterator, Callable, Iterator
from contextlib import aclosing
from dataclasses import replace
from datetime import datetime
from functools import cache, partial
from typing import Annotated, Any, Final

from fastapi import APIRouter, Header, HTTPException, Query, Request, Response
from fastapi.responses import StreamingResponse

from oddspan.api.long import Body, Long
from oddspan.api.models import (
    PendingRound,
    Problem,
    RangedRound,
    Round,
    RoundValues,
    RoundView,
    Status,
    Tally,
)
from oddspan.api.periods import NEVER_MS
from oddspan.api.times import iso, unix_ms
from oddspan.log.late import fed_id
from oddspan.log.record import Note
from oddspan.web.access import is_still_admitted
from oddspan.web.pages import JsonPage, streamed
from oddspan.web.rendered import PAGE_BYTES, RenderedRounds, size_of
from oddspan.web.service import Station, WebService, answer, is_event_source

router = APIRouter(prefix="/api")

MAX_PAGE: Final = 1000
_LATE_AT_ONCE: Final = 250
After = Annotated[int, Query(ge=-1, description="The last round that the client has; -1 for none")]
AfterLate = Annotated[int, Query(ge=-1, description="The `round` of the last that the client has")]
Limit = Annotated[int, Query(ge=0, description="At most 1,000 are given, and fewer if they pass 8 MiB")]
AsRanges = Annotated[bool, Query(description="Give each list of sensors as ranges, as in a RangedRound")]
Since = Annotated[int, Query(description="In Unix milliseconds")]
Until = Annotated[int, Query(description="Not included")]
NOT_SAVED: Final[dict[int | str, dict[str, Any]]] = {404: {"model": Problem, "description": "Not saved"}}


class EventStream(StreamingResponse):
    media_type = "text/event-stream"


@router.get("/status", response_model=Status)
async def status(station: Station) -> Response:
    """This station's view of the cluster. It answers even before it has caught up."""
    now_ms = station.now_ms()
    now = None if now_ms is None else iso(now_ms)
    cannot_alarm = *station.views.cannot_alarm, *station.uncompared.warnings(station.backend.site).values()
    lag_s = station.alerting.timekeeper.lag_ms / 1000
    status = replace(
        station.alerting.stalls.status(), now=now, cannot_alarm=cannot_alarm, records_lag_s=lag_s
    )
    if status.serving and not station.alerting.indexer.has_started:
        # Whoever restarts the stations in turn waits for this, and must not take the last alarms away.
        status = replace(
            status, serving=False, indexing=True, reason=status.reason or "working out its alarms"
        )
    return answer(status)


@router.get("/rounds", response_model=list[Round] | list[RangedRound])
async def rounds(
    station: Station, after: After = -1, limit: Limit = 100, ranges: AsRanges = False
) -> Response:
    """Saved rounds, in order. A page may be short; only an empty one means that there are no more."""
    await station.catch_up(after + 2)
    return JsonPage(await _rounds(station, ranges).page(after + 1, min(limit, MAX_PAGE)))


@router.get("/late", response_model=list[Round] | list[RangedRound])
async def late(
    station: Station,
    after: AfterLate = -1,
    limit: Limit = 100,
    ranges: AsRanges = False,
) -> Response:
    """Saved verdicts that came too late for a round's number, in the order in which they were saved.

    Here `round` counts the late verdicts from 0. `time`, `clock` and `tick` say which readings each is of.
    A page may be short; only an empty one means that there are no more.
    """
    return await _late_page(station, after, limit, partial(station.views.late, ranges=ranges))


@router.get("/late/values", response_model=list[RoundValues])
async def late_values(station: Station, after: AfterLate = -1, limit: Limit = 100) -> Response:
    """Every exact value that those verdicts hold, in the same order and with the same `round`."""
    return await _late_page(station, after, limit, station.views.late_values)


async def _late_page(
    station: WebService, after: int, limit: int, view: Callable[[int, Note], Body]
) -> Response:
    station.require_readable()
    if station.backend.status().late <= after + 1:
        await station.catch_up()
    numbers = range(after + 1, station.backend.status().late)[: min(limit, MAX_PAGE)]

    def render() -> Iterator[Body]:
        for first in numbers[::_LATE_AT_ONCE]:
            notes = station.backend.late(first, min(_LATE_AT_ONCE, numbers.stop - first))
            yield from (view(number, note) for number, note in enumerate(notes, first))

    return JsonPage(await asyncio.to_thread(_one_page, render()))


@router.get("/fed", response_model=list[Round] | list[RangedRound])
async def fed(
    station: Station,
    since_ms: Since = -NEVER_MS,
    until_ms: Until = NEVER_MS,
    limit: Limit = 100,
    ranges: AsRanges = False,
) -> Response:
    """The saved rounds of the fed channels beside a mesh, in the order of their times.

    Here `round` is the `tick`. For the next page, ask from a millisecond after the last time. A page has all
    the rounds of its last time, so it may pass `limit`. Only an empty one means that there are no more.
    """
    view = partial(station.views.fed, ranges=ranges)
    return JsonPage(await _fed_page(station, since_ms, until_ms, limit, view))


@router.get("/fed/values", response_model=list[RoundValues])
async def fed_values(
    station: Station, since_ms: Since = -NEVER_MS, until_ms: Until = NEVER_MS, limit: Limit = 100
) -> Response:
    """Every exact value that those rounds hold, in the same order and with the same `round`."""
    return JsonPage(await _fed_page(station, since_ms, until_ms, limit, station.views.fed_values))


@router.get("/fed/view", response_model=RoundView, responses=NOT_SAVED)
async def fed_view(station: Station, since_ms: Since | None = None, until_ms: Until = NEVER_MS) -> Response:
    """The first of those rounds, with positions and histograms. By default it is the last one saved."""
    if since_ms is None:
        last = station.backend.status().last_fed
        since_ms = unix_ms(datetime.fromisoformat(last)) if last else NEVER_MS
    for body in await _fed_page(station, since_ms, until_ms, 1, station.views.fed_view):
        return answer(body)
    raise HTTPException(404, "no fed round of that time is saved")


async def _fed_page(
    station: WebService, since_ms: int, until_ms: int, limit: int, view: Callable[[Note], Body]
) -> list[Body]:
    def render() -> list[Body]:
        page, size_bytes, after, last = list[Body](), 0, fed_id(since_ms), ""
        while notes := station.backend.fed(after, min(limit + 1, _LATE_AT_ONCE)):
            for note in notes:
                is_full = len(page) >= min(limit, MAX_PAGE) or size_bytes >= PAGE_BYTES
                after, time = note.id, note.id.rpartition("-")[0]
                if time >= fed_id(until_ms) or (is_full and time != last):
                    return page
                page.append(view(note))
                size_bytes, last = size_bytes + size_of(page[-1]), time
        return page

    station.require_readable()
    return await station.up_to_date(lambda: asyncio.to_thread(render))


@router.get("/period", response_model=list[tuple[int, int]])
async def period(station: Station, since_ms: Since = -NEVER_MS, until_ms: Until = NEVER_MS) -> Response:
    """The saved rounds with such times, as ranges `[start, stop)`. There are several if time went back."""
    await station.catch_up()
    found = await asyncio.to_thread(
        station.periods.find, station.watch.rounds, max(since_ms, -NEVER_MS), min(until_ms, NEVER_MS)
    )
    return answer([(each.start, each.stop) for each in found])


@router.get("/rounds/{number}", response_model=Round | RangedRound, responses=NOT_SAVED)
async def one_round(station: Station, number: int, ranges: AsRanges = False) -> Response:
    """One saved round."""
    return await _one(station, _rounds(station, ranges), number)


@router.get("/rounds/{number}/view", response_model=RoundView, responses=NOT_SAVED)
async def round_view(station: Station, number: int) -> Response:
    """One saved round, with positions and histograms."""
    return await _one(station, station.round_views, number)


@router.get("/timeline", response_model=list[Tally])
async def timeline(
    station: Station, before: Annotated[int | None, Query(ge=0)] = None, limit: Limit = 120
) -> Response:
    """The last saved rounds before a round, in numbers, the oldest first."""

    async def page() -> list[Body]:
        stop = station.watch.rounds if before is None else min(before, station.watch.rounds)
        first = max(0, stop - min(limit, MAX_PAGE))
        return await station.tallies.page(first, stop - first)

    return JsonPage(await station.up_to_date(page))


@router.get("/stream", response_class=EventStream)
async def stream(
    station: Station,
    request: Request,
    after: After = -1,
    view: bool = False,
    ranges: AsRanges = False,
    last_event_id: Annotated[int | None, Header(ge=-1, description="Overrules `after`")] = None,
) -> Response:
    """Server-sent events: a `round` event for each saved round, with the round's number as its id.

    The data is a Round or, with `view`, a RoundView.
    """
    # A browser's EventSource gives up for good on a 503, but asks again after a stream that ends.
    if is_event_source(request):
        station.watch.refresh()
    else:
        station.require_serving()
    feed = station.round_views if view else _rounds(station, ranges)
    first = (after if last_event_id is None else last_event_id) + 1

    async def while_admitted() -> AsyncIterator[bytes]:
        async with aclosing(feed.events(first)) as events:
            async for event in events:
                if not await is_still_admitted(station, request.scope["path"]):
                    return
                yield event

    return EventStream(while_admitted(), headers={"X-Accel-Buffering": "no"})


@router.get("/pending", response_model=list[PendingRound])
async def pending(station: Station, limit: Limit = MAX_PAGE, ranges: AsRanges = False) -> Response:
    """The oldest rounds that are decided but not saved. They may still change.

    Until a station has caught up, it lists only those that began after its start.
    """
    first = station.backend.first_unsaved()
    decisions = await station.backend.pending(min(limit, MAX_PAGE), first) if limit else []

    def render() -> Iterator[Body]:
        by = cache(lambda seal: (lent := station.backend.borrowed(seal)) and station.views.by(lent))
        for decision in decisions:
            views = by(decision.withheld.seal) if decision.withheld else None
            yield (views or station.views).pending(decision.opened() if views else decision, ranges)

    return JsonPage(await asyncio.to_thread(_one_page, render()))


def _rounds(station: WebService, ranges: bool) -> RenderedRounds:
    return station.ranged_rounds if ranges else station.rounds


def _one_page(bodies: Iterator[Body]) -> list[Body]:
    page, size_bytes = [], 0
    for body in bodies:
        page.append(body)
        size_bytes += size_of(body)
        if size_bytes >= PAGE_BYTES:
            break
    return page


async def require_saved(station: WebService, number: int) -> None:
    await station.catch_up(number + 1)
    if not 0 <= number < station.watch.rounds:
        raise HTTPException(404, f"round {number} is not saved")


async def _one(station: WebService, feed: RenderedRounds, number: int) -> Response:
    await require_saved(station, number)
    (body,) = await feed.page(number, 1)
    return streamed(body) if isinstance(body, Long) else answer(body)
