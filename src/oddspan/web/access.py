"""Who is asking, whether they may, and the name under which their actions are saved.

The guard admits a request by the users that this station knows. Nothing is saved on that alone: `confirm`
asks again, of a list that has every change which any station has saved.
"""

import hmac
from contextvars import ContextVar
from typing import Final, NamedTuple

from fastapi import HTTPException
from starlette.requests import Request

from oddspan.api.backend import Unavailable
from oddspan.api.users import ROLES, Accounts, Caller, Role, change_of
from oddspan.web.service import WebService

READING: Final = ("GET", "HEAD")
SHARED: Final = "cluster token"
CHALLENGE: Final = {"WWW-Authenticate": "Bearer"}
_LAPSED: Final = (
    "this token may have been revoked in a part of the log that is lost;"
    " an administrator must add its user again"
)


class Admitted(NamedTuple):
    caller: Caller
    token: str
    needed: Role
    has_users: bool
    bar: str
    """The id of the next change of users. What it saves must come before that in the log."""

    def signature(self, claimed: str) -> str:
        """Once there are users, the holder of the cluster's token cannot pass for one of them."""
        if self.caller.name is not None:
            return self.caller.name
        return _as_shared(claimed) if self.has_users else claimed

    def may_have_signed(self, claimed: str, saved: str) -> bool:
        """An earlier try of the same request may have come before the first user, or before signing in."""
        return saved in (claimed, _as_shared(claimed), self.caller.name)


admitted = ContextVar[Admitted]("admitted")
"""Of the request that is being answered."""


async def admit(station: WebService, request: Request) -> Admitted:
    """Raises HTTPException, or what `Users.current` does."""
    path, is_reading, token = request.scope["path"], request.method in READING, _token(request)
    needed: Role = "viewer" if is_reading else "operator"
    if path.startswith(("/api/users", "/api/stations")) or (
        path.startswith("/api/revisions") and not is_reading
    ):
        needed = "administrator"
    change = change_of(token)
    known = await station.users.last_known() if change is not None or needed != "viewer" else Accounts()
    if (change or 0) > known.changes:
        await station.catch_up()
        known = await station.users.current()
    found = _judged(station, token, needed, known)
    if found.caller.name is not None and not station.options.is_local:
        station.lease.require(path)
    return found


async def confirm(station: WebService) -> Admitted:
    """Raises unless the caller still has the right, whatever has been saved anywhere."""
    await station.catch_up()
    known = await station.users.current()
    station.require_serving()  # A store that has failed meanwhile gives the last list that was read.
    return confirmed_by(station, known)


def confirmed_by(station: WebService, known: Accounts) -> Admitted:
    return _judged(station, admitted.get().token, admitted.get().needed, known)


async def is_still_admitted(station: WebService, path: str) -> bool:
    """For an answer that goes on for ever."""
    caller, token, *_ = admitted.get()
    if caller.name is None:
        return station.options.is_local or _is_shared(station, token)
    is_held = station.users.holder(await station.users.last_known(), token) is not None
    return is_held and (station.options.is_local or station.lease.covers(path))


def _is_shared(station: WebService, token: str) -> bool:
    shared = station.options.token
    return shared is not None and hmac.compare_digest(token.encode(), shared.encode())


def _judged(station: WebService, token: str, needed: Role, known: Accounts) -> Admitted:
    """`has_users` stays true when the last is revoked."""
    options, has_users = station.options, known.changes > 0
    if _is_shared(station, token):
        caller = Caller(None, "administrator")
    elif user := station.users.holder(known, token):
        caller = Caller(user.name, user.role)
    elif change_of(token) is not None and not (options.is_local and needed == "viewer"):
        lapsed = (account := known.made_with(token)) and not account.user.revoked
        cause = _LAPSED if lapsed else "this token is revoked, or is not of this cluster"
        raise HTTPException(401, cause, CHALLENGE)
    elif not options.is_local:
        raise HTTPException(401, "this station needs its token", CHALLENGE)
    else:
        caller = Caller(None, "viewer" if has_users or needed == "viewer" else "administrator")
    if ROLES.index(caller.role) >= ROLES.index(needed):
        return Admitted(caller, token, needed, has_users, known.next_id)
    if caller.name is None:
        raise HTTPException(401, "this cluster has users, so this needs a token", CHALLENGE)
    raise HTTPException(403, f"this needs an {needed}, and {caller.name} is only {_a(caller.role)}")


async def role_now(station: WebService) -> Caller:
    """With what the caller may do beyond reading, which a request to read has not looked up."""
    caller = admitted.get().caller
    if caller == Caller(None, "viewer"):
        try:
            return caller if (await station.users.current()).changes else Caller(None, "administrator")
        except Unavailable:
            return caller
    return caller


def _token(request: Request) -> str:
    scheme, _, given = request.headers.get("authorization", "").partition(" ")
    # A browser's EventSource cannot set a header.
    return given if scheme.lower() == "bearer" else request.query_params.get("token", "")


def _as_shared(claimed: str) -> str:
    return f"{claimed} ({SHARED})" if claimed else f"({SHARED})"


def _a(role: Role) -> str:
    return f"a {role}" if role == "viewer" else f"an {role}"
