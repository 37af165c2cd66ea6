"""The time of any round, as text."""

from collections.abc import Callable, Iterable
from datetime import UTC, datetime, timedelta
from functools import cached_property, lru_cache
from typing import Final, Protocol

import msgspec

from oddspan.api.served import decode
from oddspan.log.calendar import Calendar, Dated
from oddspan.log.decision import time_of
from oddspan.log.record import RoundRecord
from oddspan.site.model import Site

_UNIX: Final = datetime(1970, 1, 1)
_CACHED_ROUNDS: Final = 8192


class DatedLog(Protocol):
    """A `Backend`, or a stopped station's store."""

    @property
    def site(self) -> Site: ...

    def start_time(self) -> datetime: ...

    def time_ms(self, round: int) -> int | None: ...


def unix_ms(moment: datetime) -> int:
    """In UTC, unless it has a zone."""
    return round(moment.replace(tzinfo=moment.tzinfo or UTC).timestamp() * 1000)


class _Dated(msgspec.Struct):
    time: datetime


def time_ms_of(served: bytes) -> int:
    """Of a round's JSON. Raises UserError."""
    return unix_ms(decode(served, _Dated, "round").time)


def iso(time_ms: int) -> str:
    """With milliseconds only where they are needed."""
    moment = _UNIX + timedelta(milliseconds=time_ms)
    return moment.isoformat(timespec="milliseconds" if time_ms % 1000 else "seconds") + "Z"


def readings_ms(site: Site, number: int) -> int | None:
    time = site.time_of(number)
    return None if time is None else round(time.timestamp() * 1000)


class Times:
    """For worker threads, as it may read the store."""

    def __init__(self, backend: DatedLog, saved_rounds: Callable[[], int]) -> None:
        self._backend = backend
        self._saved_rounds = saved_rounds
        round_ms = round(backend.site.round_seconds * 1000)
        self._calendar = Calendar(round_ms, lambda number, _: readings_ms(backend.site, number))
        self._stored_ms = lru_cache(_CACHED_ROUNDS)(backend.time_ms)

    def of_round(self, round: int) -> str:
        """One that is not saved yet is expected to follow the last without a gap."""
        last = self._saved_rounds() - 1
        if 0 <= round <= last:
            return self.of_record(round, self._stored_ms(round))
        return self.expected(round, last)

    def ms_of_round(self, round: int) -> int:
        return unix_ms(datetime.fromisoformat(self.of_round(round)))

    def expected(self, round: int, last: int) -> str:
        """As it was foreseen when `last` was the last saved round, which makes it the same for ever."""
        before = Dated.of(last, self._stored_ms(last)) if last >= 0 else None
        return self.of_record(round, self._calendar.infer(round, before))

    def ms_of(self, entries: Iterable[RoundRecord]) -> list[int]:
        return [self.ms(entry.round, time_of(entry.body)) for entry in entries]

    def ms(self, round: int, time_ms: int | None) -> int:
        """A saved round without a time of its own is dated from the start of the log."""
        return self._start_ms + round * self._calendar.round_ms if time_ms is None else time_ms

    def of_record(self, round: int, time_ms: int | None) -> str:
        round_ms, time_ms = self._calendar.round_ms, self.ms(round, time_ms)
        moment = _UNIX + timedelta(milliseconds=time_ms)
        return (
            moment.isoformat(timespec="milliseconds" if time_ms % 1000 or round_ms % 1000 else "seconds")
            + "Z"
        )

    @cached_property
    def _start_ms(self) -> int:
        return int(self._backend.start_time().timestamp()) * 1000
