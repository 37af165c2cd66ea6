"""What `up` makes of the readings file before it starts anything, so that a question costs no revision."""

from collections.abc import Callable
from contextlib import suppress
from datetime import datetime
from pathlib import Path

from msgspec import structs

from oddspan.api.times import unix_ms
from oddspan.downloads.bookmarks import RecordBookmarks
from oddspan.errors import UserError
from oddspan.launch.cluster import STATIONS
from oddspan.log.database import StoreError
from oddspan.log.reader import StoreReader
from oddspan.log.tools import pending
from oddspan.net.config import Cluster, host_name
from oddspan.protocol.downloads import LogEnd, Stated
from oddspan.sim.host.checkpoint import Checkpoints
from oddspan.sim.host.joining import Checksums, Joining
from oddspan.sim.host.tally import FileTallies
from oddspan.site.history import History
from oddspan.station.downloads import PlacingNotes


def answer_for(
    history: History,
    folder: Path,
    cluster: Cluster,
    named: str | None,
    tell: Callable[[str], None],
    rewind: bool = False,
) -> Stated:
    """What the hosts need in the cluster file. `named` is `--from`. Raises UserError with the question."""
    (end, last_loss), stated = _log_end(folder), Stated()
    if history.site.has_file and end.rounds:
        hosts = [folder / host_name(index) for index in range(len(cluster.host_addresses))]
        unbegun = _unbegun(history, hosts, cluster, last_loss)
        joining = Joining(history, structs.replace(end, unbegun=unbegun), Checksums(), FileTallies(*hosts))
        if not joining.is_placed():
            _require_own_settings(history, joining, end)
            joining.require_units()
            joining.require_interval()
            first_round, stated = _answer(joining, named, tell)
            joining.require_temperatures(first_round)
        elif end.placing and joining.has_grown(end.placing):
            joining.require_units()
            joining.require_temperatures(end.placing.first_round)
    if named is not None and stated.first_round is None:
        tell("Note: --from is not used, as it is not in doubt which record comes next")
    return stated if stated.first_round is None else structs.replace(stated, rewind=rewind)


def _answer(joining: Joining, named: str | None, tell: Callable[[str], None]) -> tuple[int, Stated]:
    """With the round of the file's record 0."""
    if place := joining.unasked():
        if place.note:
            tell(f"Note: {place.note}")
        return place.first_round, Stated()
    if named is None:
        raise UserError(joining.question(lambda record: f"add --from {record} to this command", "--rewind"))
    place = joining.going_on_with(_record(named, joining.records, joining.dated))
    tell(f"Note: {place.note}")
    return place.first_round, Stated(place.first_round, joining.used.answer + 1)


def _require_own_settings(history: History, joining: Joining, end: LogEnd) -> None:
    """A setting that `oddspan revise` changed for the last file may not be meant for the next.

    A marker of no value holds for every file.
    """
    if end.placing is None or joining.has_played_part():
        return
    then, now = history.sites[end.placing.file.revision].reads_by, history.site.reads_by
    keys = [
        key for key in sorted(history.restated() - {"missing"}) if getattr(then, key) == getattr(now, key)
    ]
    if keys:
        raise UserError(
            f"{history.local.folder} has a new readings file, and it and revision {history.site.revision}"
            f" differ in [readings] {', '.join(keys)}. If the revision is right for this file, bring the"
            " folder up to date. If the folder is, make any other edit too, so that all of it is saved"
        )


def _record(named: str, records: RecordBookmarks, dated: bool) -> int:
    if named.isdecimal():
        if int(named) > len(records):
            raise UserError(f"--from {named}: the readings file has only {len(records):,} records")
        return int(named)
    with suppress(ValueError):
        if dated and (time := datetime.fromisoformat(named)).tzinfo:
            return records.until(unix_ms(time) - 1)
    raise UserError(
        f"--from {named}: give a record's number, counted from 0. For a file with dates, you can also give"
        " a time with its offset, such as 2027-03-01T08:00Z"
    )


def _log_end(folder: Path) -> tuple[LogEnd, int]:
    """As it will be once the stations have saved their pending verdicts; and that log's `last_loss`."""
    ends = [(LogEnd(0), 0)]
    for station in STATIONS:
        with suppress(StoreError):  # The others have copies.
            reader = StoreReader(folder / station)
            notes, saved = PlacingNotes(reader), reader.head()[1].saved.rounds
            notes.read()
            ends.append((notes.end(saved, pending(reader)), reader.disks().last_loss))
    return max(ends, key=lambda each: (each[0].placings, each[0].rounds))


def _unbegun(history: History, folders: list[Path], cluster: Cluster, last_loss: int) -> int:
    checkpoints = (Checkpoints(each, history, cluster.protocol).load() for each in folders)
    slots = (each.slot for each in checkpoints if each and not each.is_undone_by(last_loss))
    return -(-max(slots, default=0) // history.site.round_slots)
