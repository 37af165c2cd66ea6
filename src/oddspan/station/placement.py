"""The log's record of the readings files that hosts have played, and of their places in it.

A file's specimen is saved as the note `played-N` once a round has been decided on it. So one that was put
there by mistake, and never played, leaves no trace.
"""

import logging
import math
import zlib
from contextlib import suppress
from datetime import UTC, datetime
from typing import NamedTuple

import msgspec

from oddspan.log.node import ReplicaNode
from oddspan.log.record import is_placeholder
from oddspan.log.store import Reader, StoreError
from oddspan.net.port import Saved
from oddspan.site.model import Site
from oddspan.site.settings import ReadingsSettings
from oddspan.site.specimen import ENDS, Specimen, records_until

log = logging.getLogger(__name__)


class Played(NamedTuple):
    notes: int = 0
    specimen: Specimen | None = None
    """That of the last note, unless that was given up as damaged."""
    since: int = 0
    """The rounds from this one on have played that file, or a shorter copy."""
    beheaded: bool = False
    """It took over the place of another file, so its first records were never played."""

    def then(self, specimen: Specimen | None, rounds: int) -> "Played":
        """After a note that follows so many rounds."""
        if not (self.specimen and specimen and self.specimen.first_round == specimen.first_round):
            return Played(self.notes + 1, specimen, rounds)
        other = self.specimen.likeness_in_log(specimen, rounds).other
        return Played(self.notes + 1, specimen, rounds if other else self.since, self.beheaded or other)

    def latest(self, reader: Reader) -> "Played":
        """Raises StoreError."""
        last = self
        while saved := reader.note(last.next_id):
            specimen = None if is_placeholder(saved) else msgspec.msgpack.decode(saved.body, type=Specimen)
            last = last.then(specimen, saved.rounds_before)
        return last

    @property
    def next_id(self) -> str:
        return f"played-{self.notes}"


def placed_at(file: Site | Specimen, first_round: int) -> str:
    """The cluster file's `placed`. It vouches for one place, and lapses when `first_round` is changed."""
    start = file.start
    return f"{start.isoformat()} in round {first_round}, every {file.interval_s:g} s" if start else ""


def vouchers(file: Specimen) -> tuple[str, str]:
    """Its `placed`; and one that lapses with it, as a stale `start_time` gives the next file its dates."""
    placed, head = placed_at(file, file.first_round), file.values[: 8 * len(file.sensors) * ENDS]
    return placed, f"{placed}, readings {zlib.crc32(head):08x}"


def due_round(played: Specimen, file: Specimen, next_round: int) -> int | None:
    """The round of a next download's first record, if the place that it took over from `played` is wrong.

    None unless that is sure, as the hosts then wait. A place that somebody has set is never doubted.
    """
    last, first = played.time_of(next_round - 1), file.first_round
    if not (last and played.start and file.start) or first != played.first_round:
        return None
    had = records_until(last, file.start, file.interval_s)
    likeness = played.likeness_in_log(file, next_round)
    moved = abs((file.start - played.start).total_seconds()) >= played.interval_s / 2
    if not (moved or (likeness.other and file.interval_s != played.interval_s)):
        return None
    new = likeness.other or (file.dated_by == played.dated_by and (had <= 0 or not likeness.same))
    shared = played.likeness(file, next_round - had - first)
    if file.dated_by != played.dated_by and shared.other:
        # The two files were dated by other settings, and their readings deny that overlap.
        near = (each for each in (had - 1, had + 1) if played.likeness(file, next_round - each - first).same)
        had = next(near, min(had, 0))
    elif not shared.same and (former := dict(file.former_starts).get(played.dated_by)):
        had = min(had, records_until(last, former, file.interval_s))  # Either dating may be the log's.
    spent = min(had, next_round - first) >= file.length
    return next_round - had if new and not spent and had != next_round - first else None


def in_doubt(played: Specimen, file: Specimen, next_round: int) -> bool:
    """Whether a file may not belong in the place that it took over. One that somebody has set stands."""
    if not (played.start and file.start) or file.first_round != played.first_round:
        return False
    if (file.start, file.interval_s, file.dated_by) != (played.start, played.interval_s, played.dated_by):
        return True
    return file.length < played.length or played.likeness(file, before=next_round).differing > 0


def has_stale_start(played: Specimen, file: Specimen, next_round: int) -> bool:
    """Whether other readings have the last file's place and dates."""
    alike = placed_at(played, played.first_round) == placed_at(file, file.first_round)
    return alike and played.likeness_in_log(file, next_round).other


def misdates(file: Specimen, last: Saved) -> bool:
    """Whether a file in round 0 gives the log's last round another time, in each of the site's zones."""
    if file.first_round or not file.start:
        return False
    began_s = last[1] / 1000 - last[0] * file.interval_s
    starts = file.start, *dict(file.former_starts).values()
    return all(abs(start.timestamp() - began_s) >= file.interval_s / 2 for start in starts)


def ignored_dating(site: Site, judged: int) -> bool:
    """Whether the revisions up to that one led to a setting that dates it. 0.2.0 went on by the first."""
    stated, now = [each.settings.readings for each in site.lineage()[: judged + 1]], site.reads_by
    keys = ["start_time", "date_order", "time_format"] + ["time_zone"] * bool(now.start_time)
    return any(getattr(stated[0], key) != getattr(stated[-1], key) == getattr(now, key) for key in keys)


def due_by_dates(file: Specimen, last: Saved, next_round: int, stated: ReadingsSettings) -> int | None:
    """The place of a next download in a log of 0.2.0, which has no specimen.

    None if a clock may have dated that log: it then ends neither before the file nor at a record.
    None too if the file begins before the log by a setting that may not have dated the log.
    """
    if not (file.start and misdates(file, last)):
        return None
    end = datetime.fromtimestamp(last[1] / 1000 + (next_round - 1 - last[0]) * file.interval_s, UTC)
    starts = file.start, *dict(file.former_starts).values()  # Any of these datings may be the log's.
    had = records_until(end, max(starts), file.interval_s)
    if had > next_round and (stated.start_time or stated.time_zone or file.former_starts):
        return None
    off_s = min(abs(math.remainder((end - start).total_seconds(), file.interval_s)) for start in starts)
    return next_round - had if had <= 0 or (had < file.length and off_s < 0.001) else None


class PlayedNotes:
    def __init__(self, node: ReplicaNode) -> None:
        self._node, self._played, self._notes = node, Played(), 0
        self._unsaved: Specimen | None = None
        self._proposed: tuple[str, int] | None = None

    def last(self) -> Specimen | None:
        if (notes := self._node.status.notes) != self._notes:
            with suppress(StoreError):  # A store that cannot be read must not stop the judging.
                self._played, self._notes = self._played.latest(self._node.reader), notes
        return self._played.specimen

    def tend(self, decided_on: Specimen | None) -> bool:
        """`decided_on` is the file of the rounds that were just decided. Returns whether it wrote a note."""
        status, last = self._node.status, self.last()
        unsaved = decided_on or self._unsaved
        self._unsaved = unsaved = None if unsaved == last else unsaved
        if not (unsaved and status.saving and status.duty):
            self._unsaved = None if status.saving else unsaved  # The leader sees to it.
            return False
        if self._proposed == (proposal := (self._played.next_id, status.duty.term)):
            return False
        if last and last.first_round == unsaved.first_round and last.likeness(unsaved).other:
            log.warning("the hosts play another readings file than before, by the rounds' numbers")
        self._proposed = proposal
        self._node.submit(self._played.next_id, msgspec.msgpack.encode(unsaved))
        return True
