"""Snapshots, and the histories that are fetched from sensors."""

import asyncio
from collections.abc import Callable
from dataclasses import replace
from typing import Annotated, Final

from fastapi import APIRouter, HTTPException, Query, Response
from msgspec import structs
from pydantic import Field

from oddspan.api.fetched import Asked, FetchedHistory, Snapshot
from oddspan.api.fetches import FetchViews
from oddspan.exports.snapshot_table import as_csv
from oddspan.history.fetches import snapshot_request
from oddspan.log.decision import Decision
from oddspan.log.fetches import HISTORY, OPERATOR, SNAPSHOT, Request, histories_of, snapshot_id
from oddspan.protocol.recorded import recent_rounds
from oddspan.site.model import Site
from oddspan.web.access import Admitted
from oddspan.web.actions import OUTDATED, UNKNOWN, Signed, known_sensor, saving
from oddspan.web.service import Station, WebService, answer, catch_up_or_mark
from oddspan.web.turns import in_turn

router = APIRouter(prefix="/api")

MOST_LISTED: Final = 100
Offset = Annotated[int, Query(ge=0)]
Limit = Annotated[int, Query(ge=0, description="At most 100 are given")]


class SnapshotWish(Signed):
    round: int = Field(ge=0, le=2**40, strict=True)
    near: str | None = Field(None, description="On a site of over 60,000 sensors, one in the part to show")


class HistoryWish(Signed):
    name: str
    round: int = Field(ge=0, le=2**40, strict=True, description="The last round that it is to hold")


def _views(station: WebService) -> FetchViews:
    """For worker threads."""
    rounds = station.watch.rounds
    return FetchViews(station.backend, station.views, station.backend.history().sites, rounds)


def _backwards(offset: int, limit: int) -> slice:
    return slice(-1 - offset, -1 - offset - min(limit, MOST_LISTED), -1)


async def _snapshot(station: WebService, round: int) -> Snapshot:
    def read() -> list[Snapshot]:
        views = _views(station)
        return [views.snapshot(each) for each in views.requests(snapshot_id(round))]

    for found in await station.up_to_date(lambda: in_turn(read)):
        return found
    raise HTTPException(404, f"no snapshot of round {round} has been asked for")


async def _ask(
    station: WebService,
    kind: str,
    wish: SnapshotWish | HistoryWish,
    make: Callable[[Decision, Site, int], Request],
) -> Request:
    """`make` gets the round, its site, and the newest round. To ask again for the same changes nothing."""
    backend, fetching, round = station.backend, station.alerting.fetching, wish.round
    await station.catch_up(round + 1)
    if round > (newest := station.watch.rounds - 1):
        raise HTTPException(404, f"round {round} is not saved")

    def made() -> Request:
        decision = fetching.decision(round)
        return make(decision, backend.history().sites[decision.revision], newest)

    async def save(caller: Admitted) -> None:
        signed = structs.replace(request, operator=caller.signature(wish.operator), comment=wish.comment)
        await fetching.save(signed, bar=caller.bar)

    await catch_up_or_mark(station)  # For a repeat, whose answer has what was fetched since.
    async with fetching.turn:
        await fetching.catch_up()
        request = await asyncio.to_thread(made)
        if await asyncio.to_thread(backend.note, request.id):
            return request
        if backend.recorded and round < (oldest := newest - recent_rounds(backend.site.round_slots)):
            raise HTTPException(
                409, f"the sensors no longer hold round {round}; the oldest that can be fetched is {oldest}"
            )
        if backend.recorded and (spent := fetching.fetches.spent(kind, OPERATOR, newest, backend.site)):
            raise HTTPException(409, f"to spare the batteries, operators may ask for only {spent}")
        await saving(station, save)
    return request


@router.get("/snapshots", response_model=list[Asked])
async def snapshots(station: Station, offset: Offset = 0, limit: Limit = MOST_LISTED) -> Response:
    """The snapshots that have been asked for, the latest round first."""

    def read() -> list[Asked]:
        views = _views(station)
        return [views.asked(each) for each in views.requests(SNAPSHOT, _backwards(offset, limit))]

    return answer(await station.up_to_date(lambda: in_turn(read)))


@router.get("/snapshots/{number}", response_model=Snapshot, responses=UNKNOWN)
async def snapshot(station: Station, number: int, readings: bool = True) -> Response:
    """Every sensor's reading of that round, as far as it is saved. Without `readings`, only the counts."""
    found = await _snapshot(station, number)
    return answer(found if readings else replace(found, readings=[]))


@router.get(
    "/snapshots/{number}/csv",
    response_class=Response,
    responses=UNKNOWN | {200: {"content": {"text/csv": {}}}},
)
async def snapshot_csv(station: Station, number: int) -> Response:
    """The file that `oddspan snapshot` writes."""
    return Response(await in_turn(as_csv, await _snapshot(station, number)), media_type="text/csv")


@router.post("/snapshots", response_model=Snapshot, responses=OUTDATED)
async def take_snapshot(station: Station, wish: SnapshotWish) -> Response:
    """Asks every sensor for its reading of a recent round. It answers once that request is saved."""
    near = None if wish.near is None else await known_sensor(station, wish.near)

    def make(decision: Decision, site: Site, newest: int) -> Request:
        return snapshot_request(decision, site, newest, near, station.backend.recorded)

    await _ask(station, SNAPSHOT, wish, make)
    return await snapshot(station, wish.round, readings=False)


async def _histories(station: WebService, prefix: str, part: slice) -> list[FetchedHistory]:
    def read() -> list[FetchedHistory]:
        views = _views(station)
        return [views.history(each) for each in views.requests(prefix, part)]

    return await station.up_to_date(lambda: in_turn(read))


@router.get("/histories", response_model=list[FetchedHistory], responses=UNKNOWN)
async def histories(
    station: Station, name: str | None = None, offset: Offset = 0, limit: Limit = 10
) -> Response:
    """What has been fetched of one sensor's history, or of all. Each sensor's latest comes first."""
    prefix = HISTORY if name is None else histories_of(await known_sensor(station, name))
    return answer(await _histories(station, prefix, _backwards(offset, limit)))


@router.post("/histories", response_model=FetchedHistory, responses=OUTDATED)
async def fetch_history(station: Station, wish: HistoryWish) -> Response:
    """Asks a sensor for its history up to a recent round. It answers once that request is saved."""
    sensor = await known_sensor(station, wish.name)
    if not station.backend.recorded:
        raise HTTPException(409, "this site's sensors keep no history; its rounds hold all that is known")

    def make(_: Decision, site: Site, newest: int) -> Request:
        if site.is_fed([sensor])[0]:
            raise HTTPException(409, "a fed sensor keeps no history; its rounds hold all that is known")
        if sensor >= site.sensors or not site.measures([sensor])[0]:
            raise HTTPException(409, f"that is a relay, or is not in the roster of round {wish.round}")
        return station.alerting.fetching.fetches.history_request(sensor, wish.round, site, newest)

    for found in await _histories(station, (await _ask(station, HISTORY, wish, make)).id, slice(1)):
        return answer(found)
    raise HTTPException(409, "that request was saved before, and its record is lost; name a later round")
