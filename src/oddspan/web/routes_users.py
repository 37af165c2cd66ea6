"""Named users and their tokens."""

import hmac
import secrets
import time
import unicodedata
from collections.abc import Callable, Iterable
from dataclasses import replace
from datetime import UTC, datetime
from functools import partial
from typing import Any, Final

from fastapi import APIRouter, HTTPException, Response
from msgspec import structs
from pydantic import BaseModel, ConfigDict, Field, field_validator

from oddspan.api.models import Problem
from oddspan.api.users import (
    Account,
    Accounts,
    Caller,
    NewUser,
    Role,
    User,
    UsersRequest,
    digest_of,
    token_of,
)
from oddspan.web.access import SHARED, admitted, confirm, confirmed_by, role_now
from oddspan.web.actions import KEY_IS_TAKEN, UNKNOWN, Key, nonce_for, saving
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
    await confirm(station)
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
        if made(known):  # By version 0.4.0, which did not save the request.
            return None
        for taken in _named(known.valid, request.name):
            raise HTTPException(
                409, f"there is a user {taken.user.name} already; for a new token, revoke it first"
            )
        if len(known.valid) >= MOST_USERS:
            raise HTTPException(422, f"nothing was saved, because a cluster has at most {MOST_USERS:,} users")
        ended = (each for each in known.accounts if each.user.revoked or each.user.lapsed)
        forgotten = sorted(ended, key=lambda each: each.user.revoked or "")[
            : max(len(known.accounts) + 1 - MOST_USERS, 0)
        ]
        kept = (each for each in known.accounts if each not in forgotten)
        return *kept, Account(user, known.changes + 1, digest_of(secret))

    then, now = await _change(
        station, UsersRequest(nonce_for(idempotency_key), request.name, request.role), add
    )
    if (saved := made(now) or made(then)) is None:
        raise HTTPException(
            409, "this was saved before, under another token, so the user's token cannot be shown again"
        )
    return answer(NewUser(saved.user, token_of(saved.change, secret)))


@router.post("/users/revoke", response_model=User, responses=UNKNOWN)
async def revoke_user(station: Station, request: Named, idempotency_key: Key = None) -> Response:
    """Ends a user's token at every station. Their name stays on what they did."""

    def revoke(known: Accounts) -> tuple[Account, ...]:
        """It is saved even if nothing changes, so that no repeat can end a later token."""
        if not (named := _named(known.accounts, request.name)):
            raise HTTPException(404, f"no user is called {request.name!r}")
        return tuple(
            structs.replace(each, user=replace(each.user, revoked=_now(station), revoked_by=_signer()))
            if each in named and not each.user.revoked
            else each
            for each in known.accounts
        )

    then, _ = await _change(station, UsersRequest(nonce_for(idempotency_key), request.name, None), revoke)
    return answer(_named(then.accounts, request.name)[-1].user)


async def _change(
    station: WebService, request: UsersRequest, edit: Callable[[Accounts], tuple[Account, ...] | None]
) -> tuple[Accounts, Accounts]:
    """The caller must have the right in the very list that is changed."""
    allow = partial(confirmed_by, station)
    then, now = await saving(station, lambda _: station.users.change(request, allow, edit))
    if then.request and then.request.nonce == request.nonce and then.request != request:
        raise HTTPException(422, KEY_IS_TAKEN)
    return then, now


def _named(accounts: Iterable[Account], name: str) -> list[Account]:
    return [each for each in accounts if _folded(each.user.name) == _folded(name)]


def _folded(name: str) -> str:
    return " ".join(unicodedata.normalize("NFKC", name).casefold().split())


def _signer() -> str:
    return admitted.get().caller.name or f"({SHARED})"


def _now(station: WebService) -> str:
    now = datetime.fromtimestamp(time.time() - station.backend.clock_error_s(), UTC)
    return f"{now:%Y-%m-%dT%H:%M:%SZ}"
