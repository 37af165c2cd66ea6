"""Planned works."""

import asyncio
from datetime import datetime
from typing import Annotated, Final, Self

from fastapi import APIRouter, HTTPException, Response
from pydantic import BaseModel, ConfigDict, Field, FiniteFloat, model_validator

from oddspan.alarms import notes
from oddspan.alarms.index import AlarmIndex
from oddspan.alarms.works import sensors_in
from oddspan.api.models import Region, Works
from oddspan.api.times import unix_ms
from oddspan.log.decision import ranges
from oddspan.web.actions import UNKNOWN, Key, Signed, nonce_for, save_once, sensor_number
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
    start: datetime | None = Field(None, description="In the site's time; by default the next round")
    end: datetime | None = None
    seconds: float | None = Field(None, gt=0, le=_MOST_S, description="In place of `end`")

    @model_validator(mode="after")
    def _whole(self) -> Self:
        if self.region == Box():
            raise ValueError("a region needs limits for x, y or z")
        if not (self.sensors or self.region):
            raise ValueError("name some sensors, or a region")
        if (self.end is None) == (self.seconds is None):
            raise ValueError("give either an end or a length")
        return self


class Ending(Signed):
    id: int = Field(ge=1, le=2**62)


@router.get("", response_model=list[Works])
async def works(station: Station, offset: Number = 0, limit: Limit = LISTED) -> Response:
    """The works that are active or planned, and then those that are over; each the newest first."""
    return answer(await station.ask(lambda index: station.views.works(index, index.works(offset, limit))))


@router.post("", response_model=Works, responses=UNKNOWN)
async def plan_works(station: Station, request: Planning, idempotency_key: Key = None) -> Response:
    """Puts sensors out of service for a set time, and answers once that is saved."""
    station.require_serving()

    def as_note() -> notes.Works:
        return notes.Works(
            nonce=nonce_for(idempotency_key),
            sensors=ranges(sensor_number(station, name) for name in request.sensors),
            region=Region(**dict(request.region)) if request.region else None,
            start_ms=unix_ms(request.start) if request.start else None,
            end_ms=unix_ms(request.end) if request.end else None,
            lasts_ms=round(1000 * (request.seconds or 0)),
            first_round_ms=unix_ms(datetime.fromisoformat(station.views.time(0))),
            operator=request.operator,
            comment=request.comment,
        )

    def fault() -> str | None:
        now = station.views.time(station.watch.rounds)
        now_ms = unix_ms(datetime.fromisoformat(now))
        start_ms, end_ms = note.period(now_ms)
        if note.region and not sensors_in(note.region, station.backend.site):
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


@router.post("/end", response_model=Works, responses=UNKNOWN)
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


async def _one(station: Station, works_id: int) -> Response:
    (found,) = await station.ask(lambda index: station.views.works(index, index.works_with(works_id)))
    return answer(found)
