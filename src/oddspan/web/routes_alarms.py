"""Alarms, what operators do with them, and one sensor's past."""

import asyncio
import hashlib
import math
import secrets
from bisect import bisect_left
from contextlib import suppress
from datetime import UTC, datetime
from typing import Annotated, Any, Final, Literal

from fastapi import APIRouter, Header, HTTPException, Query, Response
from pydantic import BaseModel, ConfigDict, Field, field_validator

from oddspan.alarms.index import AlarmIndex
from oddspan.alarms.notes import Act, encode_note
from oddspan.api.backend import Unavailable
from oddspan.api.models import AlarmList, AlarmState, Change, Event, Problem, SensorHistory
from oddspan.web.routes_rounds import MAX_PAGE
from oddspan.web.service import Service, Station, answer

router = APIRouter(prefix="/api")

SAVE_TIMEOUT_S: Final = 10.0
MAX_SHELVE_S: Final = 30 * 86_400
LISTED: Final = 200
_SENSOR_ALARMS: Final = 50
_UNKNOWN: Final[dict[int | str, dict[str, Any]]] = {404: {"model": Problem, "description": "No such name"}}
Number = Annotated[int, Query(ge=0, le=2**62)]
Limit = Annotated[int, Query(ge=1, le=1000)]
Key = Annotated[
    str | None,
    Header(min_length=1, max_length=255, description="Requests with one key are saved once, at any stations"),
]
_NONCE_BYTES: Final = 16


class Acknowledgement(BaseModel):
    model_config = ConfigDict(extra="forbid")

    alarms: list[Annotated[str, Field(max_length=60)]] = Field(min_length=1, max_length=1000)
    operator: str = Field("", max_length=100)
    comment: str = Field("", max_length=2000)

    @field_validator("operator")
    @classmethod
    def _named(cls, operator: str) -> str:
        if not any(char.isprintable() and not char.isspace() for char in operator):
            raise ValueError("a name must not be blank")
        return operator


class Shelving(Acknowledgement):
    seconds: float = Field(ge=0, le=MAX_SHELVE_S, description="In the site's time; 0 ends a shelving")


@router.get("/alarms", response_model=AlarmList)
async def alarms(
    station: Station,
    state: Literal["new", "returned", "standing", "shelved"] | None = None,
    offset: Number = 0,
    limit: Limit = LISTED,
) -> Response:
    """The alarms that are active, or that nobody has acknowledged."""
    return await _list(station, state, offset, limit)


@router.post("/alarms/acknowledge", response_model=AlarmList, responses=_UNKNOWN)
async def acknowledge(station: Station, request: Acknowledgement, idempotency_key: Key = None) -> Response:
    """Acknowledges alarms, and answers once that is saved."""
    return await _act(station, request, None, idempotency_key)


@router.post("/alarms/shelve", response_model=AlarmList, responses=_UNKNOWN)
async def shelve(station: Station, request: Shelving, idempotency_key: Key = None) -> Response:
    """Shelves alarms, and answers once that is saved."""
    rounds = math.ceil(request.seconds / station.backend.site.round_seconds)
    return await _act(station, request, rounds, idempotency_key)


@router.get("/events", response_model=list[Event], responses=_UNKNOWN)
async def events(
    station: Station,
    after: Annotated[int, Query(ge=-1, le=2**62, description="The last event that the client has")] = 0,
    limit: Annotated[int, Query(ge=0, description="At most 1,000 are given")] = 100,
    before: Annotated[int | None, Query(ge=0, description="Gives the last events before this one")] = None,
    since: datetime | None = None,
    until: Annotated[datetime | None, Query(description="Not included")] = None,
    sensor: str | None = None,
    alarm: str | None = None,
) -> Response:
    """Every change of every alarm, in order. Only an empty page means that there are no more."""

    def first_round(moment: datetime, rounds: int) -> int:
        moment = moment if moment.tzinfo else moment.replace(tzinfo=UTC)
        return bisect_left(range(rounds), moment, key=lambda n: datetime.fromisoformat(station.views.time(n)))

    def page(index: AlarmIndex) -> Response:
        start = first_round(since, index.rounds) if since else 0
        stop = first_round(until, index.rounds) if until else index.rounds
        number = None if sensor is None else _sensor_number(station, sensor)
        found = index.events(after, min(limit, MAX_PAGE), before, range(start, stop), number, alarm)
        return answer([station.views.event(each) for each in found])

    return await station.ask(page)


@router.get("/pending/alarms", response_model=list[Change])
async def pending_alarms(station: Station) -> Response:
    """While rounds cannot be saved, the last 1,000 alarms that this station's pending rounds raise."""
    station.watch.refresh()
    return answer((await station.unsaved.raised())[-MAX_PAGE:])


@router.get("/sensor", response_model=SensorHistory, responses=_UNKNOWN)
async def sensor(station: Station, name: str, before: Number = 2**62, limit: Limit = 100) -> Response:
    """When one sensor was flagged or absent, and its alarms."""
    views = station.views

    def history(index: AlarmIndex) -> Response:
        number = _sensor_number(station, name)
        runs, more = index.runs_of(number, before, limit)
        return answer(
            SensorHistory(
                views.places([number])[0],
                views.channel_name(number),
                _last_round(index),
                [views.run(run) for run in runs],
                runs[-1].first if more else None,
                [views.alarm(episode) for episode in index.alarms_of(number, _SENSOR_ALARMS)],
                views.battery(charge) if (charge := index.charge_of(number)) else None,
            )
        )

    return await station.ask(history)


async def _list(station: Service, state: AlarmState | None, offset: int, limit: int) -> Response:
    def listing(index: AlarmIndex) -> Response:
        listed = [station.views.alarm(episode) for episode in index.listed(state, offset, limit)]
        return answer(AlarmList(_last_round(index), index.progress.notes, index.counts(), listed))

    return await station.ask(listing)


async def _act(station: Service, request: Acknowledgement, rounds: int | None, key: str | None) -> Response:
    nonce = hashlib.sha256(key.encode()).digest()[:_NONCE_BYTES] if key else secrets.token_bytes(_NONCE_BYTES)
    act = Act(nonce, tuple(dict.fromkeys(request.alarms)), request.operator, request.comment, rounds)
    saved = await station.ask(lambda index: index.act(nonce)) or await _save(station, act)
    if saved != encode_note(act):
        raise HTTPException(422, "nothing was saved, because another action has this Idempotency-Key")
    return await _list(station, None, 0, LISTED)


async def _save(station: Service, act: Act) -> bytes:
    """Returns the first note that was saved with the act's nonce."""
    await _require_alarms(station, act.alarms)
    if not station.watch.status.saving:
        raise Unavailable("nothing was saved, because the cluster is not saving")
    try:
        async with asyncio.timeout(SAVE_TIMEOUT_S):
            await station.backend.submit(encode_note(act))
            # The station's status may trail its answer, and the operator must see the action in the list.
            while not (saved := await station.ask(lambda index: index.act(act.nonce))):
                await station.watch.next_round_or_tick()
    except TimeoutError:
        raise Unavailable("this was not saved in time; it may still be") from None
    return saved


async def _require_alarms(station: Service, alarms: tuple[str, ...]) -> None:
    def first_unknown(index: AlarmIndex) -> str | None:
        return next((alarm for alarm in alarms if not index.has_alarm(alarm)), None)

    if await station.ask(first_unknown) is None:
        return
    await station.catch_up()
    if (unknown := await station.ask(first_unknown)) is not None:
        raise HTTPException(404, f"no alarm has the id {unknown!r}")


def _sensor_number(station: Service, name: str) -> int:
    site = station.backend.site
    with suppress(KeyError):
        if (number := site.number(name)) < site.sensors:
            return number
    raise HTTPException(404, f"no sensor is named {name!r}")


def _last_round(index: AlarmIndex) -> int | None:
    return index.rounds - 1 if index.rounds else None
