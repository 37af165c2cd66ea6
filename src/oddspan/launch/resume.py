"""What `up` knows of where a readings file joins the log: every station's store, and each host's clock."""

from collections.abc import Callable, Iterator
from contextlib import suppress
from pathlib import Path

from oddspan.launch.cluster import STATIONS
from oddspan.launch.placing import Likeness, compare, last_rounds, outlived, place
from oddspan.log.store import Reader, StoreError
from oddspan.net.config import Cluster, host_name
from oddspan.sim.host.checkpoint import Checkpoints
from oddspan.site.history import History
from oddspan.station.placement import Placement, last_placement


def first_round(history: History, folder: Path, earlier: Cluster, tell: Callable[[str], None]) -> int:
    """As `place`. `history` ends with the folder's edits, and `earlier` is what last ran in `folder`."""
    unbegun = _unbegun_rounds(history, folder, earlier)
    return place(history, *_played(history, folder, earlier), unbegun, tell)


def needs_own_readings(history: History, folder: Path, earlier: Cluster) -> bool:
    """As `outlived`."""
    (_, body), _, likeness = _played(history, folder, earlier)
    return outlived(history, body, likeness)


def _played(history: History, folder: Path, earlier: Cluster) -> tuple[tuple[int, bytes], int, Likeness]:
    """The last round of any station, where the file was placed, and how like the log it is there."""
    rounds, placements = [(0, b"")], [Placement()]
    readers: dict[int, Reader] = {}
    for station in STATIONS:
        reader = Reader(folder / station)
        with suppress(StoreError):  # The others have copies.
            rounds.extend(last_rounds(reader))
            placements.append(last_placement(reader))
            readers[reader.head()[1].saved.rounds] = reader
    kept = earlier.first_round or max(placements).first_round
    likeness = compare(history, readers[max(readers)], kept) if readers else Likeness()
    return max(rounds), kept, likeness


def _unbegun_rounds(history: History, folder: Path, cluster: Cluster) -> Iterator[int]:
    for index in range(len(cluster.host_addresses)):
        checkpoint = Checkpoints(folder / host_name(index), history, cluster.protocol).load()
        yield -(-checkpoint.slot // history.site.round_slots) if checkpoint else 0
