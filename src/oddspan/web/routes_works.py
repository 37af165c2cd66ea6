"""Planned works."""

import asyncio
from collections.abc import Callable
from contextlib import suppress
from typing import Annotated, Final

from fastapi import APIRouter, HTTPException, Response
from pydantic import BaseModel, ConfigDict, Field, FiniteFloat

from oddspan.alarms import notes
from oddspan.alarms.judge import Planned
from oddspan.alarms.works import sensors_in, sides_of
from oddspan.api.models import Region, Works
from oddspan.api.times import unix_ms
from oddspan.history.index import AlarmIndex
from oddspan.log.decision import members, ranges
from oddspan.paging.pager import last_fed_ms
from oddspan.web.actions import OUTDATED, UNKNOWN, Key, Signed, nonce_for, save_once, sensor_number
from oddspan.web.mistakes import Moment
from oddspan.web.routes_alarms import LISTED, Limit, Number
from oddspan.web.service import Station, answer

router = APIRouter(prefix="/api/works")

MOST_DAYS: Final = 366
"""A slip in the year must not silence a part of the site for good."""
_MOST_S: Final = MOST_DAYS * 86_400
_AHEAD_MS: Final = 10 * _MOST_S * 1000
Between = Annotated[tuple[FiniteFloat, FiniteFloat] | None, Field(description="Metres; both ends included")]


class Box(BaseModel):
    model_config = ConfigDict(extra="forbid")

    x: Between = None
    y: Between = None
    z: Between = None


class Planning(Signed):
    sensors: list[str] = Field([], description="By name. Those in the `region` are added")
    region: Box | None = None
    start: Moment | None = Field(None, description="In the site's time; by default the next round")
    end: Moment | None = None
    seconds: float | None = Field(None, gt=0, le=_MOST_S, description="In place of `end`")

    def lack(self) -> str | None:
        if self.region == Box():
            return "a region needs limits for x, y or z"
        for axis, ends in self.region or ():
            if ends and ends[0] > ends[1]:
                return (
                    f"the region's {axis} goes from {ends[0]:g} to {ends[1]:g}, but the low end comes first"
                )
        if not (self.sensors or self.region):
            return "you must name some sensors, or a region"
        return (
            "works need either an end or a length" if (self.end is None) == (self.seconds is None) else None
        )


class Ending(Signed):
    id: int = Field(ge=1, le=2**62)


@router.get("", response_model=list[Works])
async def works(station: Station, offset: Number = 0, limit: Limit = LISTED) -> Response:
    """The works that are active or planned, and then those that are over; each the newest first."""
    return answer(await _shown(station, lambda index: index.works(offset, limit)))


@router.post("", response_model=Works, responses=UNKNOWN)
async def plan_works(station: Station, request: Planning, idempotency_key: Key = None) -> Response:
    """Puts sensors out of service for a set time, and answers once that is saved."""
    if lack := request.lack():
        raise HTTPException(422, f"nothing was saved, because {lack}")
    station.require_serving()
    await station.know(*request.sensors)

    def as_note() -> notes.PlanWorks:
        return notes.PlanWorks(
            nonce=nonce_for(idempotency_key),
            sensors=ranges(_meant(station, name) for name in request.sensors),
            region=Region(**dict(request.region)) if request.region else None,
            start_ms=unix_ms(request.start) if request.start else None,
            end_ms=unix_ms(request.end) if request.end else None,
            lasts_ms=round(1000 * (request.seconds or 0)),
            first_round_ms=station.views.time_ms(0),
            operator=request.operator,
            comment=request.comment,
        )

    def fault() -> str | None:
        now = station.views.moment(now_ms := _earliest_ms(station, sides_of(note, station.backend.site)[0]))
        start_ms, end_ms = note.period(now_ms)
        site, listed = station.backend.site, list(members(note.sensors))
        if retired := [each for each, used in zip(listed, site.in_use(listed), strict=True) if not used]:
            return f"{site.names[retired[0]]} is retired"
        if note.region and not sensors_in(note.region, site):
            return "no sensor is in that region"
        if end_ms <= now_ms:
            return f"the end has passed: the site's time is {now}"
        if end_ms <= start_ms:
            return "the end must come after the start"
        if start_ms - now_ms > _AHEAD_MS:
            return f"the start is too far ahead: the site's time is {now}"
        return f"works last at most {MOST_DAYS} days" if end_ms - start_ms > _MOST_S * 1000 else None

    async def check() -> None:
        if cause := await asyncio.to_thread(fault):
            raise HTTPException(422, f"nothing was saved, because {cause}")

    note = await asyncio.to_thread(as_note)
    await save_once(station, note, check)
    return await _one(station, await station.ask(lambda index: index.works_id(note.nonce)))


@router.post("/end", response_model=Works, responses=OUTDATED)
async def end_works(station: Station, request: Ending, idempotency_key: Key = None) -> Response:
    """Ends works early, or calls them off, and answers once that is saved."""

    def exists(index: AlarmIndex) -> bool:
        return bool(index.works_with(request.id))

    async def check() -> None:
        if not await station.ask(exists):
            await station.catch_up()
        if not await station.ask(exists):
            raise HTTPException(404, f"no works have the id {request.id}")

    note = notes.EndWorks(nonce_for(idempotency_key), request.id, request.operator, request.comment)
    await save_once(station, note, check)
    return await _one(station, request.id)


def _earliest_ms(station: Station, fed: bool) -> int:
    """When that side's next round can begin."""
    now_ms, last_fed = station.now_ms(fed), last_fed_ms(station.watch.status)
    if not fed:
        return max(station.views.time_ms(station.watch.rounds), now_ms or 0)
    if last_fed is None:
        return now_ms or station.views.time_ms(0)
    round_ms = round(1000 * station.backend.site.side(True).round_seconds)
    return max(last_fed + round_ms, now_ms or 0)


def _meant(station: Station, typed: str) -> int:
    """As in a site's tables, other letter case finds a name too, if only one fits."""
    site = station.backend.history().site
    try:
        return sensor_number(station, typed)
    except HTTPException:
        with suppress(LookupError):
            if 0 <= (number := site.find(typed)) < site.sensors:
                return number
        raise


async def _one(station: Station, works_id: int) -> Response:
    (found,) = await _shown(station, lambda index: index.works_with(works_id))
    return answer(found)


async def _shown(station: Station, which: Callable[[AlarmIndex], list[Planned]]) -> list[Works]:
    now_ms, fed_ms = station.now_ms(), station.now_ms(fed=True)
    return await station.ask(lambda index: station.views.works(index, which(index), now_ms, fed_ms))
