"""The cluster's named users, as notes in the log.

The note `users-N` holds the whole list after its N-th change. The log saves an id only once, so of two
changes that are made at the same time one is tried again. A token begins with the number of the change that
made it, which tells a station whether it should know it. Only a token's digest is saved.

A log that has lost its end, or a note after the last list, may have lost a revocation. Then every token of
that list *lapses*.
"""

import asyncio
import hashlib
import math
import re
from bisect import bisect_left
from collections.abc import Callable
from contextlib import suppress
from dataclasses import dataclass, replace
from typing import Final, Literal

import msgspec
from msgspec import Struct, structs

from oddspan.api.backend import Backend, Unavailable
from oddspan.api.revocations import mark_of
from oddspan.api.watch import StatusWatch
from oddspan.log.database import StoreError
from oddspan.log.record import LOST_NOTE, Note
from oddspan.runtime.tasks import started

Role = Literal["viewer", "operator", "administrator"]
ROLES: Final[tuple[Role, ...]] = ("viewer", "operator", "administrator")
"""Each may do all that those before it may."""
READ_TIMEOUT_S: Final = 1.0
TELL_S: Final = 0.5
_LIST: Final = "users-"
_TOKEN: Final = re.compile(r"oddspan-([0-9]{1,9})-[0-9a-f]{48}")


@dataclass(frozen=True)
class User:
    name: str
    role: Role
    added: str
    added_by: str
    revoked: str | None = None
    revoked_by: str | None = None
    lapsed: bool = False
    """Its token has ended, as a part of the log was lost in which it may have been revoked."""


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


class UsersRequest(Struct, frozen=True, array_like=True):
    nonce: bytes
    name: str
    role: Role | None
    """None for a revocation."""


class Accounts(Struct, frozen=True, array_like=True, tag="users"):
    changes: int = 0
    accounts: tuple[Account, ...] = ()
    last_loss: int = 0
    """The log's, when this list was saved."""
    request: UsersRequest | None = None
    """The one that made the last change. Version 0.4.0 saved neither field."""

    @property
    def next_id(self) -> str:
        """Of the note that replaces this list."""
        return f"{_LIST}{self.changes + 1}"

    @property
    def valid(self) -> list[Account]:
        return [each for each in self.accounts if not (each.user.revoked or each.user.lapsed)]

    def made_with(self, token: str) -> Account | None:
        known = change_of(token), digest_of(token.rpartition("-")[2])
        return next((each for each in self.accounts if (each.change, each.secret_digest) == known), None)

    def holder(self, token: str) -> User | None:
        account = self.made_with(token)
        return account.user if account and not (account.user.revoked or account.user.lapsed) else None

    def lapsed(self, before: float = math.inf) -> "Accounts":
        """Spares the tokens that were made from the change `before` on."""
        ended = (
            structs.replace(each, user=replace(each.user, lapsed=True))
            if each.change < before and not each.user.revoked
            else each
            for each in self.accounts
        )
        return structs.replace(self, accounts=tuple(ended))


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
        self._last_loss: int | None = None
        self._read_at: tuple[str | None, int] | None = None
        """The log and its number of notes, when the list was last looked for."""
        self._reading: asyncio.Task[None] | None = None
        self._requests: dict[int, UsersRequest | None] = {}
        """By the numbers of their notes."""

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
        return self._in_force()

    async def last_known(self) -> Accounts:
        """For reading, which goes on at a station whose disk has failed, so that its users can see that."""
        with suppress(Unavailable, StoreError):
            await self.current()
        return self._in_force()

    def holder(self, known: Accounts, token: str) -> User | None:
        """By that list, unless another station has said that the token has ended."""
        made = known.made_with(token)
        has_ended = made and mark_of(made.change, made.secret_digest) in self._backend.revocations.heard
        return None if has_ended else known.holder(token)

    async def tell_others(self) -> None:
        """Keeps the tokens that have ended at hand for any station that lags."""
        while True:
            known, revocations = await self.last_known(), self._backend.revocations
            ended = (each for each in known.accounts if each.user.revoked or each.user.lapsed)
            revocations.own = tuple(mark_of(each.change, each.secret_digest) for each in ended)
            revocations.changes = None if self._last_loss is None else known.changes
            await asyncio.sleep(TELL_S)

    async def change(
        self,
        request: UsersRequest,
        allow: Callable[[Accounts], object],
        edit: Callable[[Accounts], tuple[Account, ...] | None],
    ) -> tuple[Accounts, Accounts]:
        """Saves what `edit` makes of the list, unless that is None or a change has this request's nonce.

        Returns the list as that change left it, and as it is now. `allow` sees each list that is edited.
        """
        while True:
            known = await self.current()
            if made := await asyncio.to_thread(self._made_by, request.nonce):
                await self._read()
                return made, self._in_force()
            allow(known)
            if (edited := edit(known)) is None:
                return known, known
            made = Accounts(known.changes + 1, edited, known.last_loss, request)
            await self._backend.submit_as(known.next_id, msgspec.msgpack.encode(made))
            await self._read()

    def _in_force(self) -> Accounts:
        """A backup that has not caught up vouches for nobody."""
        if (last_loss := self._backend.last_loss()) is not None:
            self._last_loss = last_loss
        if self._last_loss is None:
            return Accounts()
        if self._known.last_loss == self._last_loss:
            return self._known
        return structs.replace(self._known.lapsed(), last_loss=self._last_loss)

    async def _read(self) -> None:
        log, notes = self._watch.status.log, self._watch.status.notes
        if self._read_at and log not in (None, self._read_at[0]):
            self._known, self._requests = Accounts(), {}
        found = await asyncio.to_thread(self._latest) if notes else self._known
        self._known = max(found, self._known, key=lambda each: each.changes)
        self._read_at = log, notes

    def _latest(self) -> Accounts:
        if not (numbers := sorted(self._backend.notes_named(_LIST))):
            return Accounts()
        last = numbers[-1]
        if (found := self._list_in(last)).request is None:
            found = self._marked(found, numbers)
        # A backup can bring back lists that were given up, and whose ids are then taken.
        while min(self._backend.notes_named(found.next_id), default=last) < last:
            found = structs.replace(found, changes=found.changes + 1)
        return found.lapsed() if max(self._backend.notes_named(LOST_NOTE), default=0) > last else found

    def _marked(self, unmarked: Accounts, numbers: list[int]) -> Accounts:
        """A list of 0.4.0 names no loss, but the places of the notes tell which tokens were made after it."""
        mark, kept = self._backend.kept_at_loss()
        if not mark:
            return unmarked
        later = numbers[bisect_left(numbers, kept, key=lambda each: each + self._note(each).rounds_before) :]
        first = self._list_in(later[0]).changes if later else math.inf
        return structs.replace(unmarked.lapsed(before=first), last_loss=mark)

    def _made_by(self, nonce: bytes) -> Accounts | None:
        for number in sorted(self._backend.notes_named(_LIST)):
            if number not in self._requests:
                self._requests[number] = self._list_in(number).request
            if (request := self._requests[number]) and request.nonce == nonce:
                return self._list_in(number)
        return None

    def _list_in(self, number: int) -> Accounts:
        return msgspec.msgpack.decode(self._note(number).body, type=Accounts)

    def _note(self, number: int) -> Note:
        for note in self._backend.notes(number, 1):
            return note
        raise Unavailable("this station is copying its log again")
