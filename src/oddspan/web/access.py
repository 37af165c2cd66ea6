"""Who is asking, whether they may, and the name under which their actions are saved."""

import hmac
from contextvars import ContextVar
from typing import Final, NamedTuple

from fastapi import HTTPException
from starlette.requests import Request

from oddspan.api.backend import Unavailable
from oddspan.api.users import ROLES, Caller, Role, change_of
from oddspan.web.service import WebService

READING: Final = ("GET", "HEAD")
SHARED: Final = "cluster token"
_CHALLENGE: Final = {"WWW-Authenticate": "Bearer"}


class Admitted(NamedTuple):
    caller: Caller
    token: str = ""
    has_users: bool = False

    def signature(self, claimed: str) -> str:
        """Once there are users, the holder of the cluster's token cannot pass for one of them."""
        if self.caller.name is not None:
            return self.caller.name
        if not self.has_users:
            return claimed
        return f"{claimed} ({SHARED})" if claimed else f"({SHARED})"


admitted = ContextVar[Admitted]("admitted")
"""Of the request that is being answered."""


async def admit(station: WebService, request: Request) -> Admitted:
    """Raises HTTPException, or what `Users.current` does."""
    path, is_reading = request.scope["path"], request.method in READING
    needed: Role = "viewer" if is_reading else "operator"
    if path.startswith("/api/users") or (path.startswith("/api/revisions") and not is_reading):
        needed = "administrator"
    found = await _identify(station, _token(request), needed)
    if ROLES.index(found.caller.role) < ROLES.index(needed):
        if found.caller.name is None:
            raise HTTPException(401, "this cluster has users, so this needs a token", _CHALLENGE)
        raise HTTPException(
            403, f"this needs an {needed}, and {found.caller.name} is only {_a(found.caller.role)}"
        )
    return found


async def is_still_admitted(station: WebService) -> bool:
    """For an answer that goes on for ever."""
    caller, token, _ = admitted.get()
    return caller.name is None or (await station.users.last_known()).holder(token) is not None


async def _identify(station: WebService, token: str, needed: Role) -> Admitted:
    options, users = station.options, station.users
    only_views = needed == "viewer"
    if options.token is not None and hmac.compare_digest(token.encode(), options.token.encode()):
        return Admitted(Caller(None, "administrator"), token, not only_views and await _has_users(station))
    if (change := change_of(token)) is not None:
        known = await users.last_known()
        if change > known.changes or not only_views:
            # No action is taken on a token that has been revoked anywhere.
            await station.catch_up()
            known = await users.current()
        if user := known.holder(token):
            return Admitted(Caller(user.name, user.role), token, True)
        if not (options.is_local and only_views):
            raise HTTPException(401, "this token is revoked, or is not of this cluster", _CHALLENGE)
    if not options.is_local:
        raise HTTPException(401, "this station needs its token", _CHALLENGE)
    has_users = only_views or await _has_users(station)
    return Admitted(Caller(None, "viewer" if has_users else "administrator"))


async def _has_users(station: WebService) -> bool:
    """It stays true when the last is revoked."""
    return (await station.users.current()).changes > 0


async def role_now(station: WebService) -> Caller:
    """With what the caller may do beyond reading, which a request to read has not looked up."""
    caller = admitted.get().caller
    if caller == Caller(None, "viewer"):
        try:
            return caller if await _has_users(station) else Caller(None, "administrator")
        except Unavailable:
            return caller
    return caller


def _token(request: Request) -> str:
    scheme, _, given = request.headers.get("authorization", "").partition(" ")
    # A browser's EventSource cannot set a header.
    return given if scheme.lower() == "bearer" else request.query_params.get("token", "")


def _a(role: Role) -> str:
    return f"a {role}" if role == "viewer" else f"an {role}"
