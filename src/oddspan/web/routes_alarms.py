"""Alarms, what operators do with them, and one sensor's past."""

import asyncio
import math
import secrets
from typing import Annotated, Any, Final, Literal

from fastapi import APIRouter, HTTPException, Query, Response
from pydantic import BaseModel, ConfigDict, Field

from oddspan.station.alarms_notes import Act, encode_note
from oddspan.web.backend import Unavailable
from oddspan.web.ledger import Ledger
from oddspan.web.models import AlarmList, AlarmState, Problem, SensorHistory
from oddspan.web.service import Service, Station, answer

router = APIRouter(prefix="/api")

SAVE_TIMEOUT_S: Final = 10.0
MAX_SHELVE_S: Final = 30 * 86_400
LISTED: Final = 200
_SENSOR_ALARMS: Final = 50
_UNKNOWN: Final[dict[int | str, dict[str, Any]]] = {404: {"model": Problem, "description": "No such name"}}
Number = Annotated[int, Query(ge=0, le=2**62)]
Limit = Annotated[int, Query(ge=1, le=1000)]


class Acknowledgement(BaseModel):
    model_config = ConfigDict(extra="forbid")

    alarms: list[Annotated[str, Field(max_length=60)]] = Field(min_length=1, max_length=1000)
    operator: str = Field("", max_length=100)
    comment: str = Field("", max_length=2000)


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
async def acknowledge(station: Station, request: Acknowledgement) -> Response:
    """Acknowledges alarms, and answers once that is saved."""
    return await _act(station, request, None)


@router.post("/alarms/shelve", response_model=AlarmList, responses=_UNKNOWN)
async def shelve(station: Station, request: Shelving) -> Response:
    """Shelves alarms, and answers once that is saved."""
    return await _act(station, request, math.ceil(request.seconds / station.backend.site.round_seconds))


@router.get("/sensor", response_model=SensorHistory, responses=_UNKNOWN)
async def sensor(station: Station, name: str, before: Number = 2**62, limit: Limit = 100) -> Response:
    """When one sensor was flagged or absent, and its alarms."""
    site, views = station.backend.site, station.views

    def history(ledger: Ledger) -> Response:
        try:
            number = site.number(name)
        except KeyError:
            number = site.sensors
        if number >= site.sensors:
            raise HTTPException(404, f"no sensor is named {name!r}")
        runs, more = ledger.runs_of(number, before, limit)
        return answer(
            SensorHistory(
                views.places([number])[0],
                views.channel_name(number),
                _last_round(ledger),
                [views.run(run) for run in runs],
                runs[-1].first if more else None,
                [views.alarm(episode) for episode in ledger.alarms_of(number, _SENSOR_ALARMS)],
            )
        )

    return await station.ask(history)


async def _list(station: Service, state: AlarmState | None, offset: int, limit: int) -> Response:
    def listing(ledger: Ledger) -> Response:
        listed = [station.views.alarm(episode) for episode in ledger.listed(state, offset, limit)]
        return answer(AlarmList(_last_round(ledger), ledger.progress.notes, ledger.counts(), listed))

    return await station.ask(listing)


async def _act(station: Service, request: Acknowledgement, rounds: int | None) -> Response:
    named = tuple(dict.fromkeys(request.alarms))
    unknown = await station.ask(lambda ledger: [alarm for alarm in named if not ledger.origin(alarm)])
    if unknown:
        raise HTTPException(404, f"no alarm has the id {unknown[0]!r}")
    if not station.pulse.status.saving:
        raise Unavailable("nothing was saved, because the cluster is not saving")
    act = Act(secrets.token_bytes(12), named, request.operator, request.comment, rounds)
    try:
        async with asyncio.timeout(SAVE_TIMEOUT_S):
            await station.backend.submit(encode_note(act))
            # The station's status may trail its answer, and the operator must see the action in the list.
            while not await station.ask(lambda ledger: ledger.has_act(act.nonce)):
                await station.pulse.next_round_or_tick()
    except TimeoutError:
        raise Unavailable("this was not saved in time; it may still be, and is safe to send again") from None
    return await _list(station, None, 0, LISTED)


def _last_round(ledger: Ledger) -> int | None:
    return ledger.rounds - 1 if ledger.rounds else None
