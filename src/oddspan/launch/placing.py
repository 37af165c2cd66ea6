"""Where a readings file joins a log that has begun, as when it is a logger's next download."""

from collections.abc import Callable, Iterable, Iterator
from contextlib import suppress
from datetime import UTC, datetime, timedelta
from typing import Final, NamedTuple

import numpy as np

from oddspan.errors import DecodeError
from oddspan.log.calendar import readings_ms
from oddspan.log.decision import Decision, Outlier, revision_of, time_of
from oddspan.log.store import Reader, StoreError
from oddspan.site.formats.cache import NoScratchError
from oddspan.site.history import History
from oddspan.site.model import Site, to_steps
from oddspan.site.settings import ReadingsSettings

_ROUNDING: Final = timedelta(milliseconds=0.5)
"""A log's times are whole milliseconds."""
_COMPARED: Final = 16
"""So many of the last rounds are compared with the file, and as many spread over those before.

Without `top`, as many of a channel's threshold outliers are.
"""
_OTHER: Final = "the readings file may not be the one that the log has played"


def last_rounds(reader: Reader) -> Iterator[tuple[int, bytes]]:
    """The last pending one and the last saved one. Raises StoreError."""
    for draft in reader.drafts(reader.pending_end() - 1, 1):
        yield draft.round, draft.body
    for entry in reader.rounds(max(reader.head()[1].saved.rounds - 1, 0), 1):
        yield entry.round, entry.body


class Likeness(NamedTuple):
    """Of the exact readings that the log holds, and the file's if it stays where it was placed."""

    same: bool = False
    """The file bears out most rounds, contradicts none, and would not do so if it were moved by a record."""
    differs: bool = False
    ends_otherwise: bool = False
    """Most rounds can be compared, and the last of those differs."""
    other: bool = False
    """The last differs, and so do most that the file reaches. It is no mended or shorter copy."""


class _Top(NamedTuple):
    round: int
    time_ms: int | None
    site: Site
    """Under which it was judged."""
    outliers: list[Outlier]


def _tops(history: History, reader: Reader, first: int) -> Iterator[_Top]:
    """Of some judged rounds from `first` on. One that lists nobody bears no file out."""
    rounds = range(max(first, 0), reader.head()[1].saved.rounds)
    for number in sorted({*rounds[:: len(rounds) // _COMPARED + 1], *rounds[-_COMPARED:]}):
        with suppress(StoreError, DecodeError):
            for entry in reader.rounds(number, 1):
                decision = Decision.decode(entry.body, explained=False)
                top = [
                    each
                    for channel in decision.channels
                    for each in channel.top or channel.threshold[:_COMPARED]
                ]
                if decision.status != "refused" and decision.revision <= history.site.revision:
                    yield _Top(number, decision.time_ms, history.sites[decision.revision], top)


def _parted(earlier: _Top, later: _Top, interval_s: float) -> bool:
    """Whether the log's times jump between them."""
    if earlier.time_ms is None or later.time_ms is None:
        return False
    return abs(later.time_ms - earlier.time_ms - 1000 * interval_s * (later.round - earlier.round)) > 1


def _jumps(after: _Top, tops: list[_Top], interval_s: float) -> bool:
    """Whether they jump after this one, and then go on by this interval."""
    parted = [_parted(top, tops[-1], interval_s) for top in tops[:-1] if top.round >= after.round]
    return parted[0] and not all(parted)


def compare(history: History, reader: Reader, kept: int) -> Likeness:
    """A reading that the file lacks says nothing, as it may have been listed as `missing` since.

    Nor do the rounds that differ before a jump in the log's times, if those after it agree: a file that
    reaches back over a gap between two downloads has their records in other places.
    """
    site = history.site
    judged = list(_tops(history, reader, kept)) if site.recording else []
    if not (tops := [top for top in judged if top.outliers]):
        return Likeness()
    wanted = np.unique([each.sensor for top in tops for each in top.outliers])
    differences, reached, telling, since = list[bool](), list[bool](), False, 0
    with suppress(NoScratchError):
        values = site.values(wanted)
        for top in reversed(tops):
            sensors, due = [each.sensor for each in top.outliers], top.round - kept + site.first_round
            records = np.array([values(due + step)[wanted.searchsorted(sensors)] for step in (0, -1, 1)])
            steps = to_steps(records, top.site.zeros(sensors), top.site.resolutions(sensors))
            errors = np.abs(steps - [each.value for each in top.outliers])
            differs = due >= site.rounds or bool((errors[0] > 0).any())
            if differs and differences and not any(differences) and _jumps(top, tops, site.interval_s):
                since = top.round + 1
                break
            if differs or not np.isnan(errors[0]).all():
                differences.append(differs)
                reached += [differs] if due < site.rounds else []
                telling |= bool((errors[1:, errors[0] == 0] > 0).any())
    most = len(differences) > sum(top.round >= since for top in judged) / 2
    same, last_differs = telling and most and not any(differences), any(differences[:1])
    other = last_differs and sum(reached) > len(reached) / 2
    return Likeness(same, any(differences), most and last_differs, other)


def outlived(history: History, last_round: tuple[int, bytes], kept: int, likeness: Likeness) -> list[str]:
    """The keys of `[readings]` that the folder states otherwise, and that were revised for another file.

    A marker of no value is taken to hold for every file.
    """
    site, keys = history.site, sorted(history.restated() - {"missing"})
    if not (keys and site.recording):
        return []
    if not site.recording.has_read(site.reads_by):
        return keys
    number, body = last_round
    if not body:
        return []
    own_ms = None if site.reads_by.start_time else readings_ms(site, number - kept + site.first_round)
    moved = own_ms and time_of(body) not in (None, own_ms) and not likeness.same
    if not (likeness.other or moved):
        return []
    return [key for key in keys if getattr(_under(history, body), key) == getattr(site.reads_by, key)]


def _under(history: History, body: bytes) -> ReadingsSettings:
    return history.sites[min(revision_of(body), history.site.revision)].settings.readings


def place(
    history: History,
    last_round: tuple[int, bytes],
    kept: int,
    likeness: Likeness,
    unbegun: Iterable[int],
    tell: Callable[[str], None],
) -> int:
    """The round of the file's first record, such that the log goes on with the first that it has not had.

    A file whose readings the log holds stays at `kept`. Any other goes by its dates, or by rounds' numbers.
    `unbegun` is each host's first round. It cannot begin again the one in which it was stopped.
    """
    site, (number, body) = history.site, last_round
    if not (body and site.recording):
        return kept
    now, then = site.reads_by, _under(history, body)
    last_ms = time_of(body)
    # 0.2.0 dated numbered rounds by the clock, in spite of a start_time.
    if (
        not site.start
        or last_ms is None
        or (site.numbered and not kept and now.start_time == then.start_time)
    ):
        first = kept if likeness.same else 0 if likeness.differs else max(kept, 0)
        if likeness.differs or (kept and not likeness.same):
            unplayed = max(number + 1 - first, 0)
            tell(f"Note: {_OTHER}. By the rounds' numbers, its first {unplayed:,} records are passed over")
        return first

    last, interval = datetime.fromtimestamp(last_ms / 1000, UTC), timedelta(seconds=site.interval_s)
    had, records = (last + _ROUNDING - site.start) // interval + 1, site.rounds - site.first_round
    redated = now != then and site.recording.contents(then).start != site.start
    later_by_itself = had <= 0 and not redated and not now.start_time
    if likeness.same and not later_by_itself:
        if redated and had != number + 1 - kept:
            tell("Note: the log holds this file's readings under other times, so it goes on where it stopped")
        return kept
    if redated and now.interval_seconds == then.interval_seconds and not likeness.ends_otherwise:
        had = min(had, number + 1 - kept)  # It may be the same file, dated anew.

    until = f"{last:%F %T} UTC"
    if had > records:
        tell(f"Note: the readings end before the log, at {until}. To play them, name a new data folder")
        return min(kept, number + 1 - records)
    if had <= 0:
        tell(f"Note: the log ends at {until}, so the readings are played from their first record")
    elif had != number + 1 - kept or redated:
        tell(f"Note: the log has the rounds up to {until}, so the first {had:,} records are passed over")
    elif likeness.differs:
        tell(f"Note: {_OTHER}. By their times, the first {had:,} records are passed over. Check `start_time`")
    # A restart reboots every sensor. If there is time between the downloads, they get a round to rejoin in.
    return min(number + 1 - had, max([number + 1, *unbegun]) + 1)
