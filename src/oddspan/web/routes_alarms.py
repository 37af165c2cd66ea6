"""Alarms, what operators do with them, and one sensor's past."""

import asyncio
import math
from collections.abc import Callable, Iterator
from dataclasses import replace
from typing import Annotated, Final, Literal

import msgspec
from fastapi import APIRouter, HTTPException, Query, Response
from pydantic import Field

from oddspan.alarms.notes import Act
from oddspan.api.long import GAP, Long
from oddspan.api.models import MOST_RESET, AlarmList, AlarmState, Change, Event, SensorHistory
from oddspan.api.periods import period_ms
from oddspan.history.episodes import TimeWindow
from oddspan.history.index import AlarmIndex
from oddspan.web.actions import OUTDATED, UNKNOWN, Key, Signed, nonce_for, save_once, sensor_number
from oddspan.web.mistakes import Moment
from oddspan.web.pages import streamed
from oddspan.web.routes_rounds import MAX_PAGE
from oddspan.web.service import Station, WebService, answer, is_stale

router = APIRouter(prefix="/api")

MAX_SHELVE_S: Final = 30 * 86_400
LISTED: Final = 200
_SENSOR_ALARMS: Final = 50
Number = Annotated[int, Query(ge=0, le=2**62)]
Limit = Annotated[int, Query(ge=1, le=1000)]


class Acknowledgement(Signed):
    alarms: list[Annotated[str, Field(max_length=60)]] = Field(min_length=1, max_length=1000)
    round: int | None = Field(
        None,
        ge=0,
        le=2**62,
        description="That of the list that you saw, or else the last. One raised again since is refused",
    )
    notes: int | None = Field(
        None,
        ge=0,
        le=2**62,
        description="That of the same list. Without it, all that came after that round is taken as unseen",
    )


class Reset(Acknowledgement):
    alarms: list[Annotated[str, Field(max_length=60)]] = Field(min_length=1, max_length=MOST_RESET)
    partial: bool = Field(False, description="Resets those that can be reset, and leaves the others")


class Shelving(Acknowledgement):
    seconds: float = Field(ge=0, le=MAX_SHELVE_S, description="In the site's time; 0 ends a shelving")


@router.get("/alarms", response_model=AlarmList)
async def alarms(
    station: Station,
    state: Literal["new", "returned", "standing", "shelved"] | None = None,
    offset: Number = 0,
    limit: Limit = LISTED,
    after: Annotated[
        str | None, Query(description="Lists by id, from after this one, or from the first if it is empty")
    ] = None,
    resettable: Annotated[bool | None, Query(description="Only those that can be reset, or cannot")] = None,
) -> Response:
    """The alarms that are active, or that nobody has acknowledged."""
    return await _list(station, state, offset, limit, after, resettable)


@router.post("/alarms/acknowledge", response_model=AlarmList, responses=OUTDATED)
async def acknowledge(station: Station, request: Acknowledgement, idempotency_key: Key = None) -> Response:
    """Acknowledges alarms, and answers once that is saved."""
    return await _act(station, request, None, idempotency_key)


@router.post("/alarms/shelve", response_model=AlarmList, responses=OUTDATED)
async def shelve(station: Station, request: Shelving, idempotency_key: Key = None) -> Response:
    """Shelves alarms, and answers once that is saved."""
    return await _act(station, request, math.ceil(1000 * request.seconds), idempotency_key)


@router.post("/alarms/reset", response_model=AlarmList, responses=OUTDATED)
async def reset(station: Station, request: Reset, idempotency_key: Key = None) -> Response:
    """Ends alarms that are `resettable`, and answers once that is saved."""
    return await _act(station, request, None, idempotency_key)


@router.get("/events", response_model=list[Event], responses=UNKNOWN)
async def events(
    station: Station,
    after: Annotated[int, Query(ge=-1, le=2**62, description="The last event that the client has")] = 0,
    limit: Annotated[int, Query(ge=0, description="At most 1,000 are given")] = 100,
    before: Annotated[int | None, Query(ge=0, description="Gives the last events before this one")] = None,
    since: Moment | None = None,
    until: Annotated[Moment | None, Query(description="Not included")] = None,
    sensor: str | None = None,
    alarm: str | None = None,
    open_in: Annotated[
        int, Query(ge=0, le=2**62, description="Leaves out alarms that were over by then")
    ] = 0,
) -> Response:
    """Every change of every alarm and of works, in order. Only an empty page means that there are no more."""
    span_ms = period_ms(since, until)
    if sensor is not None:
        await station.know(sensor)
    if since or until:
        # The first search reads the whole log, which must not hold up the alarms.
        await asyncio.to_thread(station.periods.find, station.watch.rounds, *span_ms)

    def page(index: AlarmIndex) -> list[Event]:
        window = (
            TimeWindow(station.periods.find(index.rounds, *span_ms), *span_ms) if since or until else None
        )
        number = None if sensor is None else sensor_number(station, sensor)
        found = index.events(after, min(limit, MAX_PAGE), before, window, number, alarm, open_in)
        return [station.views.event(each) for each in found]

    return answer(await station.up_to_date(lambda: station.ask(page)))


@router.get("/pending/alarms", response_model=list[Change])
async def pending_alarms(station: Station) -> Response:
    """While rounds cannot be saved, all the alarms that this station's pending rounds raise."""
    station.watch.refresh()
    rises = await station.alerting.unsaved.raised()

    def batches() -> Iterator[bytes]:
        for start in range(0, len(rises), LISTED):
            yield msgspec.json.encode([each.change for each in rises[start : start + LISTED]])[1:-1]

    return streamed(Long(bytes(GAP), [batches]))


@router.get("/sensor", response_model=SensorHistory, responses=UNKNOWN)
async def sensor(station: Station, name: str, before: Number = 2**62, limit: Limit = 100) -> Response:
    """When one sensor was flagged or absent, and its alarms."""
    await station.know(name)

    def history(index: AlarmIndex) -> Callable[[], Response]:
        number, site = sensor_number(station, name), station.backend.site
        views = station.views.of(site)
        runs, more = index.runs_of(number, before, limit)
        alarms = station.review.alarms(views, index, index.alarms_of(number, _SENSOR_ALARMS))
        found = SensorHistory(
            views.places([number])[0],
            views.channel_name(number),
            _last_round(index),
            [views.run(run) for run in runs],
            runs[-1].first if more else None,
            [],
            views.battery(charge, index) if (charge := index.charge_of(number)) else None,
            not site.in_use([number])[0],
            bool(site.is_fed([number])[0]),
        )
        return lambda: answer(replace(found, alarms=alarms()))

    return await asyncio.to_thread(await station.ask(history))


async def _list(
    station: WebService,
    state: AlarmState | None,
    offset: int,
    limit: int,
    after: str | None = None,
    resettable: bool | None = None,
    to_reset: tuple[str, ...] = (),
) -> Response:
    def listing(index: AlarmIndex) -> Callable[[], AlarmList]:
        listed = station.review.alarms(
            station.views, index, index.listed(state, offset, limit, after, resettable)
        )
        ready = len(index.memory.panel.resettable())
        left = [name for name in to_reset if (alarm := index.alarm(name)) and alarm.cleared is None]
        place = _last_round(index), index.settled.notes, index.counts()
        return lambda: AlarmList(*place, listed(), ready, left)

    found = await asyncio.to_thread(await station.ask(listing))
    return answer(replace(found, stale=is_stale()))


async def _act(
    station: WebService, request: Acknowledgement, lasts_ms: int | None, key: str | None
) -> Response:
    alarms, signed = tuple(dict.fromkeys(request.alarms)), (request.operator, request.comment)
    is_unguarded = request.round is None and request.notes is None
    act = Act(
        nonce_for(key),
        alarms,
        *signed,
        lasts_ms=lasts_ms,
        seen_round=request.round,
        reset=isinstance(request, Reset),
        partial=isinstance(request, Reset) and request.partial,
        seen_notes=station.watch.timed_status().notes if is_unguarded else request.notes,
    )
    await save_once(station, act, lambda: _require_alarms(station, act.alarms))
    return await _list(station, None, 0, LISTED, to_reset=alarms if act.partial else ())


async def _require_alarms(station: WebService, alarms: tuple[str, ...]) -> None:
    def first_unknown(index: AlarmIndex) -> str | None:
        return next((alarm for alarm in alarms if not index.has_alarm(alarm)), None)

    if await station.ask(first_unknown) is None:
        return
    await station.catch_up()
    if (unknown := await station.ask(first_unknown)) is not None:
        raise HTTPException(404, f"no alarm has the id {unknown!r}")


def _last_round(index: AlarmIndex) -> int | None:
    return index.rounds - 1 if index.rounds else None
