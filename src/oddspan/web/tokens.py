"""For how long a station that is cut off goes on taking its users' tokens, which may have been revoked.

Two members hold each saved revocation. So a station has *checked* the tokens whenever it follows a pair that
saves, or all members but one, itself included, have told which tokens have ended. One of two needs nobody.
A check is dated by its question, as a status or an answer may be from before a pause.
"""

import asyncio
from collections.abc import Callable
from contextlib import suppress
from pathlib import Path
from typing import Final

from oddspan.api.backend import Backend, Unavailable
from oddspan.api.users import TELL_S, Accounts, Users
from oddspan.runtime.files import write_whole
from oddspan.runtime.process import together

LEASE_S: Final = 3600
ALARMS_LEASE_S: Final = 24 * 3600
"""The engineer on call must see what has paged, also at the last station that is alive."""
ALARM_PATHS: Final = {
    *("/api/alarms", "/api/pending/alarms", "/api/status", "/metrics"),
    *("/api/site", "/api/layout", "/api/me"),  # The dashboard shows no alarm without these.
}
FILE: Final = "tokens-checked"
"""It holds the time of a recent check, so that a restart neither ends the lease nor renews it."""
WRITE_S: Final = 60
_ENDED: Final = (
    "this station has been cut off for too long to know whether this token is revoked:"
    " ask another, or use the cluster's token"
)


class LeaseEnded(Unavailable):
    """Another station may take the token, and another token may do here."""


class TokenLease:
    def __init__(self, backend: Backend, users: Users, folder: Path, wall_s: Callable[[], float]) -> None:
        self._backend, self._users, self._path, self._wall_s = backend, users, folder / FILE, wall_s
        self._checked_s, self._next_id = 0.0, Accounts().next_id
        backend.revocations.wall_s = wall_s

    def require(self, path: str) -> None:
        """Raises LeaseEnded unless a user's token still counts for this path."""
        if not self.covers(path):
            raise LeaseEnded(_ENDED)

    def covers(self, path: str) -> bool:
        if self._age_s > WRITE_S:
            self._check()
        return self._age_s < (ALARMS_LEASE_S if path in ALARM_PATHS else LEASE_S)

    @property
    def _age_s(self) -> float:
        """A clock that is set back gains no time for good."""
        return abs(self._wall_s() - self._checked_s)

    def _check(self) -> None:
        now_s, status, news = self._wall_s(), self._backend.status(), self._backend.revocations
        found = [*news.answered_s.values()] if status.saving else []
        if status.stations and not self._backend.is_proposed(self._next_id):
            told = [now_s if name == status.name else news.told_s.get(name) for name in status.stations]
            known = sorted(filter(None, told), reverse=True)
            found += known[len(told) - 2 : len(told) - 1]
        self._checked_s = min([self._checked_s, *found], key=lambda each: abs(now_s - each))

    async def run(self) -> None:
        await together(self._renew(), self._remember())

    async def _renew(self) -> None:
        while True:
            self._next_id = (await self._users.last_known()).next_id
            self._check()
            await asyncio.sleep(TELL_S)

    async def _remember(self) -> None:
        written_s = 0.0
        with suppress(OSError, ValueError):
            written_s = int(await asyncio.to_thread(self._path.read_bytes))
        self._checked_s = self._checked_s or written_s
        while True:
            if self._backend.revocations.changes and abs(self._checked_s - written_s) > WRITE_S:
                written_s = self._checked_s
                with suppress(OSError):
                    await asyncio.to_thread(write_whole, self._path, b"%d\n" % written_s)
            await asyncio.sleep(TELL_S)
