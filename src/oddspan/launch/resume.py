"""Where a readings file joins a log that has begun, as when it is a logger's next download."""

from collections.abc import Callable, Iterator
from contextlib import suppress
from datetime import UTC, datetime, timedelta
from pathlib import Path
from typing import Final

from oddspan.launch.cluster import STATIONS
from oddspan.log.decision import revision_of, time_of
from oddspan.log.store import Reader, StoreError
from oddspan.net.config import Cluster, host_name
from oddspan.sim.host.checkpoint import Checkpoints
from oddspan.site.formats.cache import NoScratchError
from oddspan.site.history import History
from oddspan.site.model import Site

_ROUNDING: Final = timedelta(milliseconds=0.5)
"""A log's times are whole milliseconds."""


def first_record(site: Site) -> str | None:
    """What tells a new download from the same file with a mended `start_time`. None if it cannot be read."""
    with suppress(NoScratchError):
        return site.recording.first_record(site.reads_by) if site.recording else None
    return None


def first_round(history: History, folder: Path, earlier: Cluster, tell: Callable[[str], None]) -> int:
    """The round of the file's first record, such that the log goes on with the first that it has not had.

    `history` ends with the folder's edits, and `earlier` is what last ran in `folder`.
    """
    site, kept = history.site, earlier.first_round
    number, body = max(_last_rounds(folder), default=(0, b""))
    if not (body and site.recording) or (last_ms := time_of(body)) is None:
        return kept
    if not site.start:
        return 0
    same_file = earlier.first_record in (None, first_record(site))
    if same_file and site.numbered:
        return kept
    last, interval = datetime.fromtimestamp(last_ms / 1000, UTC), timedelta(seconds=site.interval_s)
    had = (last + _ROUNDING - site.start) // interval + 1
    # Other [readings] may date the same records anew. But a new start_time with a new file is a download.
    manners = [site.reads_by, *(each.settings.readings for each in history.sites[revision_of(body) :])]
    for stated in manners:
        if same_file or stated.start_time == site.reads_by.start_time:
            read = site.recording.contents(stated)
            step_s = read.interval_s or site.round_seconds
            if read.timeline and step_s != site.interval_s:
                continue
            played = timedelta(seconds=(number - kept) * step_s)
            if number >= kept and (read.start is None or abs(last - read.start - played) <= _ROUNDING):
                return kept

    until = f"{last:%F %T} UTC"
    if had > site.rounds:
        tell(f"Note: the readings end before the log, at {until}. To play them, name a new data folder")
    elif had > 0:
        tell(f"Note: the log has the rounds up to {until}, so the readings are played from there on")
    else:
        tell(f"Note: the log ends at {until}, so the readings are played from their first record")
    # A restart reboots every sensor. If there is time between the downloads, they get a round to rejoin in.
    rejoined = max([number + 1, *_unbegun_rounds(history, folder, earlier)]) + 1
    return min(number + 1 - min(had, site.rounds), rejoined)


def _last_rounds(folder: Path) -> Iterator[tuple[int, bytes]]:
    """Each station's last saved and last pending one."""
    for station in STATIONS:
        reader = Reader(folder / station)
        with suppress(StoreError):  # The others have copies.
            for draft in reader.drafts(reader.pending_end() - 1, 1):
                yield draft.round, draft.body
            for entry in reader.rounds(reader.head()[1].saved.rounds - 1, 1):
                yield entry.round, entry.body


def _unbegun_rounds(history: History, folder: Path, cluster: Cluster) -> Iterator[int]:
    """Each host's first. It cannot begin again the round in which it was stopped."""
    for index in range(len(cluster.host_addresses)):
        checkpoint = Checkpoints(folder / host_name(index), history, cluster.protocol).load()
        yield -(-checkpoint.slot // history.site.round_slots) if checkpoint else 0
