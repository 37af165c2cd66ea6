"""Pages new damage while the index cannot, whether that is stuck, behind or missing.

A fresh panel judges the verdicts that come after the last one whose alarms were told. It first reads a few
before that, so as not to page what was in alarm already. It knows no shelves or works, and errs towards
telling. The newest verdicts go first: what takes longer than a slice is left to the index. Only if the index
is stuck are those verdicts judged here too, as late ones, when nothing newer waits.
What it passes over may be sound, so no count goes on across that.
"""

import asyncio
import time
from collections import Counter, defaultdict, deque
from collections.abc import Callable, Hashable, Sequence
from concurrent.futures import Future
from contextlib import suppress
from functools import partial
from typing import Any, Final, NamedTuple, TypeVar

import msgspec

from oddspan.alarms.findings import Findings, decoded
from oddspan.alarms.notes import Delivered
from oddspan.api.backend import Backend, Unavailable
from oddspan.api.models import Status
from oddspan.log.database import StoreError
from oddspan.log.decision import Decision, is_fed, is_fed_round, time_of
from oddspan.log.late import encoded_verdict, is_verdict
from oddspan.log.record import LogRecord, Note, RoundRecord
from oddspan.paging import forecast
from oddspan.paging.forecast import Ahead, Forecast
from oddspan.runtime.threads import Threads

T = TypeVar("T")
R = TypeVar("R", Note, RoundRecord)

RECENT_RECORDS: Final = 1000
"""Unless a station knows better, all is taken to be told but for so many rounds and notes."""
_KNOWN_RECORDS: Final = 256
"""So many before the untold ones show what was in alarm. With fewer, more old damage pages again."""
READ_S: Final = 3.0
_READ_BYTES: Final = 16 << 20
_AT_A_READ: Final = 64
_LEFT_OVER: Final = 100_000
_CARRIED_ROUNDS: Final = 120
"""An hour of usual rounds, for which a reading is a peer by default."""
_PROGRESS: Final[msgspec.msgpack.Decoder[Findings | Delivered]] = msgspec.msgpack.Decoder(
    Findings | Delivered
)


class LogLength(NamedTuple):
    rounds: int
    notes: int


class _SavedVerdict(NamedTuple):
    rounds_before: int
    is_round: bool
    number: int
    """Of its round or note. These three fields sort as the log does."""
    body: bytes

    @classmethod
    def of(cls, record: LogRecord) -> "_SavedVerdict | None":
        if isinstance(record, RoundRecord):
            return cls(record.round, True, record.round, record.body)
        if is_verdict(record):
            return cls(record.rounds_before, False, record.number, encoded_verdict(record))
        return None

    @property
    def lane(self) -> tuple[bool, bool]:
        """Its side, and whether it is a round of that side."""
        return is_fed(self.body), self.is_round or is_fed_round(self.body)

    @property
    def age(self) -> tuple[int, int]:
        """Within its lane. The rounds' times can go back."""
        return 0 if self.lane[1] else time_of(self.body) or 0, self.number


class _HastyReader:
    """A disk that hangs must not hold up the pending verdicts, which are in memory."""

    def __init__(self) -> None:
        self._thread = Threads("fallback")
        self._last: Future[Any] | None = None

    def read(self, work: Callable[[], T]) -> T:
        if self._last is None or self._last.done():
            self._last = reading = self._thread.submit(work)
            with suppress(TimeoutError):
                return reading.result(READ_S)
        raise StoreError("its disk does not answer")

    def last(self, read: Callable[[int, int], Sequence[R]], numbers: range) -> list[R]:
        """The newest first, until they are too many or one cannot be read."""
        found, size = list[R](), 0
        with suppress(StoreError, Unavailable):
            while numbers and size < _READ_BYTES:
                part = numbers[-min(len(found) + 1, _AT_A_READ) :]
                if len(records := self.read(partial(read, part.start, len(part)))) < len(part):
                    break
                found += reversed(records)
                size += sum(len(each.body) for each in records)
                numbers = numbers[: -len(part)]
        return found


class FallbackAlarms:
    """For one spell without an index. `told` is None if the station has not had one since its start."""

    def __init__(self, backend: Backend, told: LogLength | None, has_webhook: bool) -> None:
        self._backend, self._reader = backend, _HastyReader()
        self._told, self._has_webhook = told, has_webhook
        self._forecast: Forecast | None = None
        self._read = LogLength(0, 0)
        self._waiting = deque[_SavedVerdict]()
        self._last_lane: tuple[bool, bool] | None = None
        self._uncut = Counter[tuple[bool, bool]]()
        """By lane, how many more rounds it judges in a row. Otherwise no count might ever be completed."""
        self._left = deque[tuple[bool, int]](maxlen=_LEFT_OVER)
        """The records that it has passed over: whether each is a round, and its number."""
        self._recounts: int | None = None
        """Those of the pending verdicts, if it has taken any."""
        self._raised: dict[Hashable, Ahead] = {}
        self._last_keys: dict[Hashable, Hashable | None] = {}
        """For each alarm with its sensors, that of its last further rise."""

    @property
    def raised(self) -> list[Ahead]:
        """Each alarm's first and last rise in the whole spell, though it may have had to begin again."""
        return [*self._raised.values()]

    async def advance(self, status: Status, with_pending: bool, is_stuck: bool) -> bool:
        """By one slice. Returns whether there is more to do."""
        end = LogLength(0 if status.last_saved is None else status.last_saved + 1, status.notes)
        recounts = self._backend.recounts() if with_pending else None
        # Until the work is whole, an error must make the next call begin again.
        own, self._forecast = self._forecast, None
        if own is None or (own.is_whole and (own.is_outdated or self._recounts not in (None, recounts))):
            own, self._recounts = await asyncio.to_thread(self._begin, end), None
        has_more = await asyncio.to_thread(self._take_saved, own, end, is_stuck)
        if with_pending and not self._waiting:
            await own.take_pending()
            has_more, self._recounts = has_more or not own.is_whole, recounts
        for each in own.raised:
            self._keep(each.with_own_id() if own.has_gaps else each)
        own.raised.clear()
        self._forecast = own
        return has_more

    def _keep(self, rise: Ahead) -> None:
        """The senders go through all that is kept at each look, on the loop that carries the pair's beats."""
        alarm = rise.page.key if rise.page else rise.key
        if rise.key not in self._raised:
            self._raised.pop(self._last_keys.get(alarm), None)
            self._last_keys[alarm] = rise.key if alarm in self._last_keys else None
        self._raised[rise.key] = rise

    def _begin(self, end: LogLength) -> Forecast:
        self._told = self._told or self._told_by_the_log(end)
        self._read = told = LogLength(*map(min, self._told, end))
        known = self._verdicts(LogLength(*(max(each - _KNOWN_RECORDS, 0) for each in told)), told)
        first = min((each.number for each in known if each.is_round), default=told.rounds)
        own, self._waiting = Forecast.fresh(self._backend, first, []), deque(known)
        # All that notes raise between two rounds is numbered in one series, whose start it may not have read.
        own.has_gaps = told.notes > _KNOWN_RECORDS and {told.rounds} == {
            each.rounds_before for each in known if not each.is_round
        }
        delays = self._backend.site.alarms
        self._judge(own, forecast.SLICE_S)
        self._keep_newest(own, max(2 * delays.on_rounds, delays.unreached_rounds))
        self._judge(own, float("inf"))
        self._left.clear()
        own.take_as_known()
        return own

    def _told_by_the_log(self, end: LogLength) -> LogLength:
        """The end of the last findings or, with a webhook, of the last before a note of its progress."""
        oldest = LogLength(*(max(each - RECENT_RECORDS, 0) for each in end))
        is_delivered = not self._has_webhook
        for note in self._reader.last(self._backend.notes, range(oldest.notes, end.notes)):
            content = decoded(_PROGRESS, note.body)
            is_delivered |= isinstance(content, Delivered)
            if is_delivered and isinstance(content, Findings):
                return LogLength(*map(max, content.end[:2], oldest))
        return oldest

    def _take_saved(self, own: Forecast, end: LogLength, is_stuck: bool) -> bool:
        is_overrun = bool(self._waiting)
        self._waiting += self._verdicts(self._read, end, own)
        self._read = LogLength(*map(max, self._read, end))
        if is_overrun:
            self._keep_newest(own, 2 * self._backend.site.alarms.on_rounds)
        self._judge(own, forecast.SLICE_S)
        if is_stuck and not self._waiting:
            self._judge_left_over(own)
        return bool(self._waiting or (is_stuck and self._left))

    def _verdicts(self, start: LogLength, end: LogLength, own: Forecast | None = None) -> list[_SavedVerdict]:
        """The last ones of that stretch, in order."""
        rounds = self._reader.last(self._backend.rounds, range(start.rounds, end.rounds))
        notes = self._reader.last(self._backend.notes, range(start.notes, end.notes))
        if rounds or notes:
            with suppress(StoreError):
                self._reader.read(self._backend.history)  # It then knows their revisions.
        self._left += ((True, each) for each in range(start.rounds, end.rounds - len(rounds))[-_LEFT_OVER:])
        self._left += ((False, each) for each in range(start.notes, end.notes - len(notes))[-_LEFT_OVER:])
        if own and len(rounds) < end.rounds - start.rounds:
            own.break_counts(fed=False, are_rounds=True)
        if own and len(notes) < end.notes - start.notes:
            own.break_counts(fed=False, are_rounds=False)
            own.break_counts(fed=True, are_rounds=True)
        return sorted(filter(None, (*map(_SavedVerdict.of, rounds), *map(_SavedVerdict.of, notes))))

    def _judge(self, own: Forecast, most_s: float) -> None:
        until_s = time.monotonic() + most_s
        while self._waiting and time.monotonic() < until_s:
            self._last_lane = lane = self._waiting[0].lane
            self._uncut[lane] -= 1
            _take(own, self._waiting.popleft())

    def _keep_newest(self, own: Forecast, count: int) -> None:
        """So many of each lane, as lasting damage shows in those alone. The lanes then take turns."""
        lanes = defaultdict[tuple[bool, bool], list[_SavedVerdict]](list)
        for each in sorted(self._waiting, key=lambda each: each.age):
            lanes[each.lane].append(each)
        for lane, verdicts in lanes.items():
            if len(verdicts) > count and self._uncut[lane] <= 0:
                fuller = _fuller_before(verdicts[-count - _CARRIED_ROUNDS :], count) if lane[1] else None
                self._left += (
                    (each.is_round, each.number) for each in verdicts[:-count] if each is not fuller
                )
                del verdicts[:-count]
                own.break_counts(*lane)
                if fuller:
                    _take(own, fuller)
                    own.break_counts(*lane)
                self._uncut[lane] = self._backend.site.alarms.on_rounds if lane[1] else 0
        kept = (each for verdicts in lanes.values() for each in enumerate(verdicts))
        turns = sorted((place, each.lane == self._last_lane, each) for place, each in kept)
        self._waiting = deque(each for *_, each in turns)

    def _judge_left_over(self, own: Forecast) -> None:
        """The newest first, so that no gap lies between a verdict and those whose counts it joins."""
        until_s = time.monotonic() + forecast.SLICE_S
        while self._left and time.monotonic() < until_s:
            is_round, number = self._left.pop()
            with suppress(StoreError):
                read = self._backend.rounds if is_round else self._backend.notes
                records: Sequence[LogRecord] = self._reader.read(partial(read, number, 1))
                for verdict in filter(None, map(_SavedVerdict.of, records)):
                    _take(own, verdict)


def _fuller_before(rounds: list[_SavedVerdict], count: int) -> _SavedVerdict | None:
    """The latest of a feed's fullest, if the last so many have fewer readings. Its own are their peers."""
    decisions = [Decision.decode(each.body, explained=False) for each in rounds]
    most, place = max(
        (each.covered * (each.decided_slot == 0), n) for n, each in enumerate(decisions[:-count])
    )
    return rounds[place] if most > decisions[-count].covered else None


def _take(own: Forecast, verdict: _SavedVerdict) -> None:
    decision = Decision.decode(verdict.body, explained=False)
    if verdict.is_round and verdict.number >= own.rounds:
        own.skip_to(verdict.number)
        own.take([decision])
    else:
        own.take_late(decision.numbered(decision.tick))
