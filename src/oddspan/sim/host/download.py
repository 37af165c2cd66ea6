"""A paced host's part in placing its readings file. `net.downloads` has the messages. No sockets."""

import logging
import os
from collections.abc import Iterable, Sequence

import msgspec
from msgspec import structs

from oddspan.downloads.bookmarks import RecordBookmarks
from oddspan.protocol.downloads import LogEnd, Placing, Playing, Stated, Waiting
from oddspan.sim.host.joining import Checksums, Joining, ResumePoint, file_of
from oddspan.sim.host.tally import FileTallies
from oddspan.site.history import History
from oddspan.site.load import RECORDED
from oddspan.site.model import Site

log = logging.getLogger(__name__)


class FilePlacement:
    """`seek`, `follow` and `tally` read the file, so they take long, and raise NoScratchError."""

    def __init__(self, local: Site, stated: Stated, tallies: FileTallies) -> None:
        self.placing: Placing | None = None
        self.spent: dict[int, tuple[str, ...]] = {}
        """As in `InLog`."""
        self._stated, self._checksums, self._tallies = stated, Checksums(), tallies
        self._paths = [path for name, path in local.paths.items() if name in RECORDED]
        self._on_disk = self._stat()
        self._waiting, self._note = Waiting(), ""
        self._records: dict[int, RecordBookmarks] = {}
        """By revision, from that under which it was found to fit."""
        self._found: Placing | None = None
        """As a station told it."""
        self._tallied: Joining | None = None
        self._sites: Sequence[Site] = ()
        """By revision, with those that came after the file had changed on disk."""
        self._begun = self._in_force = 0
        """So many rounds have begun, and the last under this revision."""
        self.turned: int | None = None
        """The round in which that took effect, until `tally` has noted it."""

    def _stat(self) -> list[tuple[int, int]] | None:
        try:
            return [(status.st_size, status.st_mtime_ns) for status in map(os.stat, self._paths)]
        except OSError:
            return None

    @property
    def number(self) -> int:
        return self.placing.number if self.placing else 0

    def waits(self, history: History) -> bool:
        return self.placing is None and history.site.has_file

    def report(self, history: History, rounds: dict[int, int]) -> Waiting | Playing | None:
        """`rounds` are those that need bookmarks, each with its revision."""
        if not (placing := self.placing):
            return self._waiting if self.waits(history) else None
        bookmarks, self._begun = {}, max(self._begun, max(rounds, default=-1) + 1)
        if rounds and (in_force := max(rounds.values())) != self._in_force:
            self._in_force, self.turned = in_force, max(rounds)
        for number, revision in rounds.items():
            records = self._records.get(revision) or next(iter(self._records.values()))
            if 0 <= (record := number - placing.first_round) < len(records):
                bookmarks[number] = msgspec.msgpack.encode(records.bookmark(record))
        return Playing(placing, bookmarks, lacks_temperatures=not history.site.thermometers)

    def is_displaced_by(self, end: LogEnd | None) -> bool:
        """Whether the pair has placed another file."""
        if not (self.placing and end and end.leads) or end.placings < self.placing.number:
            return False
        return end.placing is None or end.placing.place != self.placing.place

    def seek(self, history: History, ends: Iterable[LogEnd]) -> bool:
        """Returns whether it has news for the stations. Raises UserError if new records would be misread."""
        end = max(ends, key=lambda each: (each.leads, each.placings, each.rounds), default=None)
        if end is None or (end.placing and end.placing.file.revision > history.site.revision):
            return False
        joining, before = Joining(history, end, self._checksums, self._tallies), self._waiting
        if end.placing and joining.is_placed():
            self._found = end.placing
            self._records = {history.site.revision: self._checksums.of(history, end.placing.roster)}
            if joining.has_grown(end.placing):
                history.unknown_names()
                joining.require_units()
                joining.require_temperatures(end.placing.first_round)
            spent = joining.keep_tally(end.placing).spent
            self.spent = {end.placing.rounds: spent} if spent else {}
            self._tallied, self._in_force = joining, history.site.revision
            self.follow(history)
            if self._note:
                log.info("%s", self._note)
            return True
        self._waiting = self._offer(joining) if end.vacant else Waiting(end.placings)
        if end.vacant and self._waiting != before:
            history.unknown_names()
        if self._waiting.question not in ("", before.question):
            log.warning("%s", self._waiting.question)
        return self._waiting != before

    def _offer(self, joining: Joining) -> Waiting:
        place, stated = joining.unasked(), self._stated
        if place is None and stated.first_round is not None and stated != joining.used:
            place = ResumePoint(
                stated.first_round, f"the readings file begins in round {stated.first_round}, as stated"
            )
        if place:
            joining.require_units()
            joining.require_interval()
            joining.require_temperatures(place.first_round)
            self._note = place.note
            return Waiting(offer=joining.placing(place.first_round, stated))

        def command(record: int) -> str:
            answer = structs.replace(stated, first_round=joining.going_on_with(record).first_round)
            again = f" and answer = {stated.answer + 1}" if answer == joining.used else ""
            return f"set first_round = {answer.first_round}{again} in the cluster file"

        return Waiting(question=f"{joining.question(command, 'rewind = true')}. Then restart the hosts")

    def follow(self, history: History) -> bool:
        """A revision may have the file read otherwise. Returns whether each record stays in its round."""
        if not history.site.has_file or not (found := self._found):
            return True
        if history.site.revision < found.roster:
            return False
        first, known = min(*self._records, history.site.revision), {}
        file = found.file if found.file.revision <= first else None  # A restore may have lost that revision.
        for site in history.sites[first:]:
            known[site.revision] = self._checksums.of(history.first(site.revision + 1), found.roster)
            file = file_of(site, known[site.revision], found.first_round, found.file, file)
        assert file
        latest = known[history.site.revision]
        replaced = latest not in self._records.values() and self._stat() != self._on_disk
        if replaced or len(latest) != len(known[first]):
            return False
        self.placing, self._records = structs.replace(found, file=file), known
        if self._stat() == self._on_disk:
            self._sites = history.sites
            self._tally_from(self._begun, history)
        elif self._tallied and self._tallied.has_sensors_of(history.site):
            self._sites = history.sites  # For these sensors, the copy that was made before the change serves.
        else:
            self._give_up_tally()
        return True

    def tally(self) -> None:
        """Which values are usable goes by the revision in force, which may have been saved long before."""
        if (number := self.turned) is not None:
            self.turned = None
            self._tally_from(number)

    def _tally_from(self, number: int, history: History | None = None) -> None:
        if self._tallied and self._found:
            joining = self._tallied.later(number, self._sites[self._in_force :], history)
            if history is None and not joining.hears_as(self._tallied):
                return self._give_up_tally()  # Its copy is gone.
            if not joining.reads_as(self._tallied):
                joining.keep_tally(self._found)
            self._tallied = joining

    def _give_up_tally(self) -> None:
        """The file on disk is no longer the played one, so it cannot show how the rest of that is played."""
        if self._tallied and self._found:
            self._tallied.doubt_tally(self._found)
        self._tallied = None
