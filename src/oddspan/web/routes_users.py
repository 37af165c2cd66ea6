"""Named users and their tokens."""

import asyncio
import hmac
import secrets
import time
import unicodedata
from collections.abc import Callable
from dataclasses import replace
from datetime import UTC, datetime
from typing import Any, Final

from fastapi import APIRouter, HTTPException, Response
from msgspec import structs
from pydantic import BaseModel, ConfigDict, Field, field_validator

from oddspan.api.backend import Unavailable
from oddspan.api.models import Problem
from oddspan.api.users import Account, Accounts, Caller, NewUser, Role, User, digest_of, token_of
from oddspan.web.access import SHARED, admitted, role_now
from oddspan.web.actions import SAVE_TIMEOUT_S, UNKNOWN, Key, require_saving
from oddspan.web.service import Station, WebService, answer

router = APIRouter(prefix="/api")

MOST_USERS: Final = 1000
"""Each change saves the whole list. Beyond this, it forgets those that were revoked first."""
_TAKEN: Final[dict[int | str, dict[str, Any]]] = {409: {"model": Problem, "description": "The name is taken"}}


class Named(BaseModel):
    model_config = ConfigDict(extra="forbid")

    name: str = Field(max_length=80)

    @field_validator("name")
    @classmethod
    def _plain(cls, name: str) -> str:
        if not name.isprintable() or not name.strip():
            raise ValueError("a name must be printable, and not blank")
        if SHARED in _folded(name):
            raise ValueError(f"a name must not hold the words {SHARED!r}")
        return " ".join(name.split())


class Adding(Named):
    role: Role


@router.get("/me", response_model=Caller)
async def me(station: Station) -> Response:
    """Whose token this request bears, and what it allows."""
    return answer(await role_now(station))


@router.get("/users", response_model=list[User])
async def users(station: Station) -> Response:
    """Every user, the revoked ones too, in the order in which they were added."""
    await station.catch_up()
    return answer([each.user for each in (await station.users.current()).accounts])


@router.post("/users", response_model=NewUser, responses=_TAKEN)
async def add_user(station: Station, request: Adding, idempotency_key: Key = None) -> Response:
    """Makes a token for a new user. Only a repeat with the same Idempotency-Key gives that token again."""
    if station.options.token is None:
        raise HTTPException(422, "nothing was saved, because this station has no token of its own")
    asked = [idempotency_key or secrets.token_hex(), request.name, request.role, admitted.get().token]
    secret = hmac.digest(station.options.token.encode(), ascii(asked).encode(), "sha256")[:24].hex()
    user = User(request.name, request.role, _now(station), _signer())

    def made(known: Accounts) -> Account | None:
        return next((each for each in known.accounts if each.secret_digest == digest_of(secret)), None)

    def add(known: Accounts) -> tuple[Account, ...] | None:
        if made(known):
            return None
        if taken := _named(known, request.name):
            raise HTTPException(
                409, f"there is a user {taken.user.name} already; for a new token, revoke it first"
            )
        if len(known.valid) >= MOST_USERS:
            raise HTTPException(422, f"nothing was saved, because a cluster has at most {MOST_USERS:,} users")
        revoked = sorted(
            (each for each in known.accounts if each.user.revoked), key=lambda each: str(each.user.revoked)
        )
        forgotten = revoked[: max(len(known.accounts) + 1 - MOST_USERS, 0)]
        kept = (each for each in known.accounts if each not in forgotten)
        return *kept, Account(user, known.changes + 1, digest_of(secret))

    saved = made(await _change(station, add))
    assert saved
    return answer(NewUser(saved.user, token_of(saved.change, secret)))


@router.post("/users/revoke", response_model=User, responses=UNKNOWN)
async def revoke_user(station: Station, request: Named) -> Response:
    """Ends a user's token at every station. Their name stays on what they did. It is safe to send again."""

    def revoke(known: Accounts) -> tuple[Account, ...] | None:
        if (account := _named(known, request.name)) is None:
            return None
        ended = structs.replace(
            account, user=replace(account.user, revoked=_now(station), revoked_by=_signer())
        )
        return tuple(ended if each is account else each for each in known.accounts)

    known = await _change(station, revoke)
    for account in reversed(known.accounts):
        if _folded(account.user.name) == _folded(request.name):
            return answer(account.user)
    raise HTTPException(404, f"no user is called {request.name!r}")


async def _change(station: WebService, edit: Callable[[Accounts], tuple[Account, ...] | None]) -> Accounts:
    await station.catch_up()
    require_saving(station)
    try:
        async with asyncio.timeout(SAVE_TIMEOUT_S):
            return await station.users.change(edit)
    except TimeoutError:
        raise Unavailable("this was not saved in time; it may still be") from None


def _named(known: Accounts, name: str) -> Account | None:
    return next((each for each in known.valid if _folded(each.user.name) == _folded(name)), None)


def _folded(name: str) -> str:
    return " ".join(unicodedata.normalize("NFKC", name).casefold().split())


def _signer() -> str:
    return admitted.get().caller.name or f"({SHARED})"


def _now(station: WebService) -> str:
    now = datetime.fromtimestamp(time.time() - station.backend.clock_error_s(), UTC)
    return f"{now:%Y-%m-%dT%H:%M:%SZ}"
