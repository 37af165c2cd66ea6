"""What `up` knows of where a readings file joins the log: every station's store, and each host's clock."""

from collections.abc import Callable, Iterator
from contextlib import suppress
from pathlib import Path

from oddspan.errors import UserError
from oddspan.launch.cluster import STATIONS
from oddspan.launch.placing import Likeness, compare, last_rounds, outlived, place
from oddspan.log.store import Reader, StoreError
from oddspan.net.config import Cluster, host_name
from oddspan.sim.host.checkpoint import Checkpoints
from oddspan.site.history import History
from oddspan.station.placement import Placement, last_placement


def first_round(history: History, folder: Path, earlier: Cluster, tell: Callable[[str], None]) -> int:
    """As `place`. `history` ends with the folder's edits, and `earlier` is what last ran in `folder`."""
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
    if keys := outlived(history, max(rounds), kept, likeness):
        raise UserError(
            f"{history.local.folder} has a new readings file, and it and revision {history.site.revision}"
            f" differ in [readings] {', '.join(keys)}. If the revision is right for this file, bring the"
            " folder up to date. If the folder is, make any other edit too, so that all of it is saved"
        )
    return place(history, max(rounds), kept, likeness, _unbegun_rounds(history, folder, earlier), tell)


def _unbegun_rounds(history: History, folder: Path, cluster: Cluster) -> Iterator[int]:
    for index in range(len(cluster.host_addresses)):
        checkpoint = Checkpoints(folder / host_name(index), history, cluster.protocol).load()
        yield -(-checkpoint.slot // history.site.round_slots) if checkpoint else 0
