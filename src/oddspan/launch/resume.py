"""What `up` knows of where a readings file joins the log: every station's store, and each host's clock."""

from collections.abc import Callable, Iterator
from contextlib import suppress
from pathlib import Path

from oddspan.api.times import unix_ms
from oddspan.errors import UserError
from oddspan.launch.cluster import STATIONS
from oddspan.log.decision import time_of
from oddspan.log.store import Reader, StoreError
from oddspan.net.config import Cluster, host_name
from oddspan.sim.host.checkpoint import Checkpoints
from oddspan.sim.host.placing import Join, last_rounds, outliers
from oddspan.site.history import History
from oddspan.site.specimen import Specimen
from oddspan.station.placement import Played


def first_round(history: History, folder: Path, earlier: Cluster, tell: Callable[[str], None]) -> int:
    """As `Join.first_round`. `history` ends with the folder's edits. `earlier` last ran in `folder`."""
    rounds, played = [(0, b"")], Played()
    readers: dict[int, Reader] = {}
    for station in STATIONS:
        reader = Reader(folder / station)
        with suppress(StoreError):  # The others have copies.
            rounds.extend(last_rounds(reader))
            readers[reader.head()[1].saved.rounds] = reader
            played = played.latest(reader)
    last, kept = max(rounds), earlier.first_round
    if not history.site.recording:
        return kept
    if played.specimen and _was_last(played.specimen, last, kept):
        kept = played.specimen.first_round
    else:
        played = Played(since=played.since)
    listed = outliers(history, readers[max(readers)], kept, played.since) if readers else []
    join = Join(history, last, kept, played, listed)
    if keys := join.outlived():
        raise UserError(
            f"{history.local.folder} has a new readings file, and it and revision {history.site.revision}"
            f" differ in [readings] {', '.join(keys)}. If the revision is right for this file, bring the"
            " folder up to date. If the folder is, make any other edit too, so that all of it is saved"
        )
    return join.first_round(_unbegun_rounds(history, folder, earlier), tell) if last[1] else kept


def _was_last(specimen: Specimen, last_round: tuple[int, bytes], placed: int) -> bool:
    """A lone station can have judged a later file, at the round `placed`, without saving its specimen."""
    (number, body), first = last_round, specimen.first_round
    if placed in (0, first):
        return True
    time = specimen.time_of(number)
    return number < first + specimen.length and (not time or unix_ms(time) == time_of(body))


def _unbegun_rounds(history: History, folder: Path, cluster: Cluster) -> Iterator[int]:
    for index in range(len(cluster.host_addresses)):
        checkpoint = Checkpoints(folder / host_name(index), history, cluster.protocol).load()
        yield -(-checkpoint.slot // history.site.round_slots) if checkpoint else 0
