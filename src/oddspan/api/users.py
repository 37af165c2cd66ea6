"""The cluster's named users, as notes in the log.

The note `users-N` holds the whole list after its N-th change. The log saves an id only once, so of two
changes that are made at the same time one is tried again, and a lost note can bring no revoked token back.
A token begins with the number of the change that made it, which tells a station whether it should know it.
Only a token's digest is saved.
"""

import asyncio
import hashlib
import re
from collections.abc import Callable
from contextlib import suppress
from dataclasses import dataclass
from typing import Final, Literal

import msgspec
from msgspec import Struct

from oddspan.api.backend import Backend, Unavailable
from oddspan.api.watch import StatusWatch
from oddspan.log.database import StoreError
from oddspan.log.record import is_placeholder
from oddspan.runtime.tasks import started

Role = Literal["viewer", "operator", "administrator"]
ROLES: Final[tuple[Role, ...]] = ("viewer", "operator", "administrator")
"""Each may do all that those before it may."""
READ_TIMEOUT_S: Final = 1.0
_TOKEN: Final = re.compile(r"oddspan-([0-9]{1,9})-[0-9a-f]{48}")


@dataclass(frozen=True)
class User:
    name: str
    role: Role
    added: str
    added_by: str
    revoked: str | None = None
    revoked_by: str | None = None


@dataclass(frozen=True)
class NewUser:
    user: User
    token: str
    """It is shown this once."""


@dataclass(frozen=True)
class Caller:
    name: str | None
    """Null for the cluster's own token, and for nobody."""
    role: Role


class Account(Struct, frozen=True, array_like=True):
    user: User
    change: int
    secret_digest: bytes


class Accounts(Struct, frozen=True, array_like=True, tag="users"):
    changes: int = 0
    accounts: tuple[Account, ...] = ()

    @property
    def valid(self) -> list[Account]:
        return [each for each in self.accounts if each.user.revoked is None]

    def holder(self, token: str) -> User | None:
        known = change_of(token), digest_of(token.rpartition("-")[2])
        return next((each.user for each in self.valid if (each.change, each.secret_digest) == known), None)


def token_of(change: int, secret: str) -> str:
    return f"oddspan-{change}-{secret}"


def change_of(token: str) -> int | None:
    """None if it is no user's token."""
    return int(found[1]) if (found := _TOKEN.fullmatch(token)) else None


def digest_of(secret: str) -> bytes:
    return hashlib.sha256(secret.encode()).digest()


class Users:
    def __init__(self, backend: Backend, watch: StatusWatch) -> None:
        self._backend = backend
        self._watch = watch
        self._known = Accounts()
        self._read_at: tuple[str | None, int] | None = None
        """The log and its number of notes, when the list was last looked for."""
        self._reading: asyncio.Task[None] | None = None

    async def current(self) -> Accounts:
        """As of this station's last note. Raises Unavailable or StoreError."""
        self._watch.refresh()
        wanted = self._watch.status.log, self._watch.status.notes
        try:
            async with asyncio.timeout(READ_TIMEOUT_S):
                while self._read_at is None or self._read_at[0] != wanted[0] or self._read_at[1] < wanted[1]:
                    if self._reading is None or self._reading.done():
                        self._reading = started(self._read())
                    await asyncio.shield(self._reading)
                    wanted = self._watch.status.log, min(wanted[1], self._watch.status.notes)
        except TimeoutError:
            raise Unavailable("this station cannot read its list of users") from None
        return self._known

    async def last_known(self) -> Accounts:
        """For reading, which goes on at a station whose disk has failed, so that its users can see that."""
        with suppress(Unavailable, StoreError):
            await self.current()
        return self._known

    async def change(self, edit: Callable[[Accounts], tuple[Account, ...] | None]) -> Accounts:
        """Saves what `edit` makes of the list, until it returns None for one that needs no change."""
        while (edited := edit(known := await self.current())) is not None:
            number = known.changes + 1
            await self._backend.submit_as(_note_id(number), msgspec.msgpack.encode(Accounts(number, edited)))
            await self._read()
        return known

    async def _read(self) -> None:
        log, notes = self._watch.status.log, self._watch.status.notes
        if self._read_at and log not in (None, self._read_at[0]):
            self._known = Accounts()
        found = await asyncio.to_thread(self._after, self._known) if notes else self._known
        self._known = max(self._known, found, key=lambda each: each.changes)
        self._read_at = log, notes

    def _after(self, known: Accounts) -> Accounts:
        number, last = known.changes, None
        while note := self._backend.note(_note_id(number + 1)):
            number, last = number + 1, note
        if last is None:
            return known
        return Accounts(number) if is_placeholder(last) else msgspec.msgpack.decode(last.body, type=Accounts)


def _note_id(change: int) -> str:
    return f"users-{change}"
