"""Saved values, by round and by sensor, and the sensors that are watched."""

import asyncio
from itertools import islice
from math import inf
from typing import Annotated, Final

from fastapi import APIRouter, HTTPException, Query, Response

from oddspan.alarms.notes import Pin
from oddspan.api.long import Body, Long
from oddspan.api.models import PinChange, RoundsOutline, RoundValues, SensorValue, Trend, Watched
from oddspan.api.periods import EVER_MS, period_ms
from oddspan.api.trends import POINTS, saved_entries
from oddspan.history.index import AlarmIndex
from oddspan.history.outlines import StoredOutline
from oddspan.web.actions import UNKNOWN, Key, Signed, known_sensor, nonce_for, save_once, sensor_number
from oddspan.web.mistakes import Moment
from oddspan.web.pages import JsonPage, streamed
from oddspan.web.routes_alarms import Number
from oddspan.web.routes_rounds import MAX_PAGE, After, AfterLate, Limit
from oddspan.web.service import Station, WebService, answer
from oddspan.web.turns import in_turn

router = APIRouter(prefix="/api")

MOST_VALUES: Final = 2880
MOST_OUTLINES: Final = 100
MOST_BESIDE: Final = 4


class Pinning(Signed):
    name: str
    pinned: bool = True


@router.get("/values", response_model=list[RoundValues])
async def values(
    station: Station,
    after: After = -1,
    limit: Limit = 100,
    since: Moment | None = None,
    until: Annotated[Moment | None, Query(description="Not included")] = None,
) -> Response:
    """Every exact value that is saved, round by round, with those that late verdicts have added.

    `limit` counts rounds. A period chooses the rounds that have values of that time, and leaves out their
    late ones of other times. Only an empty page means that there are no more.
    """
    span_ms = period_ms(since, until)
    # Until the log's end, a further round may yet be of that period.
    await station.catch_up(after + 2 if span_ms == EVER_MS else inf)
    wanted = await _rounds_with(station, after, span_ms)
    page = await station.sensor_values.of_rounds(wanted, span_ms, min(limit, MAX_PAGE))
    return streamed(page) if isinstance(page, Long) else JsonPage(page)


async def _rounds_with(station: WebService, after: int, span_ms: tuple[int, int]) -> list[range]:
    """Those after that one with which values of that time may be served."""
    saved, spans = station.watch.rounds, [(0, station.sensor_values.rounds)]
    await station.sensor_values.take_late()
    if span_ms != EVER_MS:
        period = await asyncio.to_thread(station.periods.find, saved, *span_ms)
        spans = await in_turn(station.readings.rounds_of_time, period, *span_ms)
    return [range(max(first, after + 1), stop) for first, stop in spans if stop > after + 1]


@router.get("/outlines", response_model=list[RoundsOutline])
async def outlines(station: Station, after: After = -1, limit: Limit = 100) -> Response:
    """Stretches of alike rounds that begin after that round, for long reports. Other rounds lie between."""

    def page(index: AlarmIndex) -> list[StoredOutline]:
        return [
            *islice(
                index.histories.outlines.after(min(after, station.watch.rounds), index.histories.folder),
                min(limit, MOST_OUTLINES),
            )
        ]

    def shown(each: StoredOutline) -> bytes:
        return station.views.outline(each, *saved_entries(station.backend, range(each.last, each.last + 1)))

    found = await station.ask(page)
    return JsonPage(await in_turn(lambda: [*map(shown, found)]))


@router.get("/late/rounds", response_model=list[int])
async def late_rounds(station: Station, after: AfterLate = -1, limit: Limit = 100) -> Response:
    """For each late verdict, the round with which its readings are served. That is the nearest in time."""
    station.require_serving()
    await station.sensor_values.take_late()
    part = slice(after + 1, after + 1 + min(limit, MAX_PAGE))
    return answer(await in_turn(station.readings.rounds_of_late, part))


@router.get("/sensor/values", response_model=list[SensorValue], responses=UNKNOWN)
async def sensor_values(
    station: Station,
    name: str,
    after: After = -1,
    limit: Annotated[
        int, Query(ge=0, description="At most 2,880, and the rest of the last one's round")
    ] = MOST_VALUES,
    since: Moment | None = None,
    until: Annotated[Moment | None, Query(description="Not included")] = None,
) -> Response:
    """One sensor's saved values, in order. Only an empty page means that there are no more."""
    sensor = await known_sensor(station, name)

    async def page() -> list[Body]:
        valued = await station.ask(lambda index: index.rounds_with_values(sensor, after + 1))
        wanted = await _rounds_with(station, after, span_ms := period_ms(since, until))
        found = await station.sensor_values.page(sensor, valued, wanted, span_ms, min(limit, MOST_VALUES))
        return [found] if found else []

    (body,) = await station.up_to_date(page) or [b"[]"]
    return streamed(body) if isinstance(body, Long) else answer(body)


@router.get("/sensor/trend", response_model=Trend, responses=UNKNOWN)
async def trend(
    station: Station,
    name: str,
    rounds: Annotated[int | None, Query(ge=1, description="How far back it goes; by default 240")] = None,
    seconds: Annotated[
        int | None, Query(ge=1, description="In the site's time, in place of `rounds`")
    ] = None,
    last: Annotated[int | None, Query(ge=0, description="Its last round; by default the newest")] = None,
    beside: Annotated[
        list[str] | None, Query(max_length=MOST_BESIDE, description="Further sensors of its channel, by name")
    ] = None,
) -> Response:
    """The values of a sensor and of its neighbours, in an even sample of rounds, for drawing."""
    if rounds and seconds:
        raise HTTPException(422, "give either rounds or seconds")
    station.require_serving()
    await station.know(name, *(beside or ()))
    sensor, *others = [await asyncio.to_thread(sensor_number, station, n) for n in (name, *(beside or ()))]
    site = station.backend.site
    saved = station.sensor_values.rounds if site.is_fed([sensor])[0] else station.watch.rounds
    stop = saved if last is None else min(last + 1, saved)
    span = range(stop)[-(rounds or POINTS) :]
    if seconds:
        span = await in_turn(station.trends.within, range(stop), seconds)
    await station.sensor_values.take_late()
    return answer(await in_turn(station.trends.trend, sensor, span, others, seconds))


@router.get("/watched", response_model=list[Watched])
async def watched(station: Station) -> Response:
    """The sensors whose exact values are to be fetched in every round, the most wanted first."""
    return answer(await station.ask(station.views.watched))


@router.get("/pins", response_model=list[PinChange])
async def pins(station: Station, offset: Number = 0, limit: Limit = 100) -> Response:
    """Every pinning and unpinning, the newest first."""
    page = await station.ask(lambda index: index.pinnings(offset, min(limit, MAX_PAGE)))
    return answer(await asyncio.to_thread(lambda: [station.views.pinning(*each) for each in page]))


@router.post("/sensor/pin", response_model=list[Watched], responses=UNKNOWN)
async def pin(station: Station, request: Pinning, idempotency_key: Key = None) -> Response:
    """Pins a sensor to the watch list, or unpins it, and answers once that is saved."""
    sensor = await known_sensor(station, request.name)
    note = Pin(nonce_for(idempotency_key), sensor, request.pinned, request.operator, request.comment)

    async def check() -> None:
        site = (await asyncio.to_thread(station.backend.history)).site
        if request.pinned and not site.in_use([sensor])[0]:
            raise HTTPException(422, "nothing was changed, because that sensor is retired")
        if request.pinned and not site.measures([sensor])[0]:
            raise HTTPException(422, "nothing was changed, because that is a relay, which has no values")

    await save_once(station, note, check)
    return await watched(station)
