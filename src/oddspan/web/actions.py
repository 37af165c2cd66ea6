"""What operators' requests share: who signs them, the sensor that they name, and being saved once."""

import asyncio
import hashlib
import math
import secrets
from collections.abc import Awaitable, Callable
from contextlib import suppress
from typing import Annotated, Any, Final, TypeVar

from fastapi import Header, HTTPException
from msgspec import structs
from pydantic import BaseModel, ConfigDict, Field, field_validator

from oddspan.alarms.notes import Act, Action, ActionStamp, Pin, as_asked, decode_note, encode_note
from oddspan.api.backend import Unavailable
from oddspan.api.models import Problem
from oddspan.log.notes import Barred
from oddspan.web.access import Admitted, admitted, confirm
from oddspan.web.service import WebService, catch_up_or_mark

T = TypeVar("T")

SAVE_TIMEOUT_S: Final = 10.0
UNKNOWN: Final[dict[int | str, dict[str, Any]]] = {404: {"model": Problem, "description": "No such name"}}
OUTDATED: Final = UNKNOWN | {409: {"model": Problem, "description": "What it is about has changed meanwhile"}}
Key = Annotated[
    str | None,
    Header(min_length=1, max_length=255, description="Requests with one key are saved once, at any stations"),
]
Comment = Annotated[str, Field(max_length=2000)]
KEY_IS_TAKEN: Final = "nothing was saved, because another action has this Idempotency-Key"
_NONCE_BYTES: Final = 16
_LONGEST_NAME: Final = 200


class Signed(BaseModel):
    model_config = ConfigDict(extra="forbid")

    operator: str = Field("", max_length=100, description="A user's token overrules it")
    comment: Comment = ""

    @field_validator("operator")
    @classmethod
    def _named(cls, operator: str) -> str:
        if not any(char.isprintable() and not char.isspace() for char in operator):
            raise ValueError("a name must not be blank")
        return operator


def nonce_for(key: str | None) -> bytes:
    return hashlib.sha256(key.encode()).digest()[:_NONCE_BYTES] if key else secrets.token_bytes(_NONCE_BYTES)


async def saving(
    station: WebService, save: Callable[[Admitted], Awaitable[T]], within_s: float | None = None
) -> T:
    """Every route saves through this. `save` signs with the caller that it gets, and passes on its `bar`.

    If the users change before that is saved, the caller is checked again.
    """
    # No station can know what became of an earlier try, which a paused one may still hold.
    if not station.watch.timed_status().saving:
        raise Unavailable("the cluster is not saving; if this was sent before, it may still be saved")
    caller = await confirm(station)
    try:
        async with asyncio.timeout(within_s or SAVE_TIMEOUT_S):
            while True:
                with suppress(Barred):
                    return await save(caller)
                caller = await confirm(station)
    except TimeoutError:
        raise Unavailable("this was not saved in time; it may still be") from None


async def save_once(
    station: WebService, note: Action, check: Callable[[], Awaitable[None]] | None = None
) -> None:
    """`check` may refuse a note that is not saved yet. The index may refuse one that is.

    The note's `operator` is the name that the request claims.
    """
    last_round = station.watch.timed_status().last_saved
    if saved := await _saved_before(station, note, check):
        await catch_up_or_mark(station)
    else:
        stamp = await asyncio.to_thread(_stamp, station, last_round)
        saved = await _save(
            station,
            structs.replace(note, stamp=stamp, fed_ms=station.alerting.fed_ms(station.now_ms(fed=True))),
        )
    body, refusal = saved
    if not _repeats(note, decode_note(body), station.backend.site.round_seconds):
        raise HTTPException(422, KEY_IS_TAKEN)
    if refusal:
        raise HTTPException(422 if isinstance(note, Pin) else 409, f"nothing was changed, because {refusal}")


async def _saved_before(
    station: WebService, note: Action, check: Callable[[], Awaitable[None]] | None
) -> tuple[bytes, str | None] | None:
    """It lets `check` refuse only what no station has saved."""
    if (saved := await station.ask(lambda index: index.act(note.nonce))) or not check:
        return saved
    try:
        await check()
    except HTTPException:
        await station.catch_up()
        if not (saved := await station.ask(lambda index: index.act(note.nonce))):
            raise
    return saved


def _repeats(note: Action, first: object, round_s: float) -> bool:
    if not isinstance(first, type(note)) or not admitted.get().may_have_signed(note.operator, first.operator):
        return False
    note = structs.replace(note, operator=first.operator)
    if isinstance(note, Act) and isinstance(first, Act) and first.rounds is not None:
        # Such a shelving was saved in whole rounds.
        rounds = None if note.lasts_ms is None else math.ceil(note.lasts_ms / 1000 / round_s)
        note = structs.replace(note, rounds=rounds, lasts_ms=first.lasts_ms)
    return as_asked(first) == as_asked(note)


def _stamp(station: WebService, last_round: int | None) -> ActionStamp:
    """Rounds without a time are `round_seconds` apart, even once a revision has dated those to come."""
    site = station.backend.site
    dated = site.start and (last_round is None or station.backend.time_ms(last_round) is not None)
    step_s = site.interval_s if dated else site.round_seconds
    return ActionStamp(station.views.time_ms(0), station.now_ms(), 1000 * step_s, last_round)


async def _save(station: WebService, note: Action) -> tuple[bytes, str | None]:
    """Returns what the index has of the first note that was saved with its nonce."""

    async def save(caller: Admitted) -> tuple[bytes, str | None]:
        signed = structs.replace(note, operator=caller.signature(note.operator))
        await station.backend.submit(encode_note(signed), caller.bar)
        # The station's status may trail its answer, and the operator must see the action in the list.
        while not (saved := await _outcome(station, note)):
            await station.watch.next_round_or_tick()
        return saved

    return await saving(station, save)


async def _outcome(station: WebService, note: Action) -> tuple[bytes, str | None] | None:
    """None while it is being worked out, which for thousands of alarms takes longer than a question waits."""
    station.require_serving()
    with suppress(Unavailable):
        return await station.ask(lambda index: index.act(note.nonce))
    return None


async def known_sensor(station: WebService, name: str) -> int:
    """Its number, though another station may only just have saved its revision."""
    await station.know(name)
    return await asyncio.to_thread(sensor_number, station, name)


def sensor_number(station: WebService, name: str) -> int:
    """For worker threads. A retired sensor is found too."""
    site = station.backend.history().site
    with suppress(KeyError):
        if (number := site.number(name)) < site.sensors:
            return number
    raise HTTPException(404, f"no sensor is named {name[:_LONGEST_NAME]!r}")
