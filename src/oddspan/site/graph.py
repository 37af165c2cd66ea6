"""The links of a site of tables: who hears whom, the cheapest paths, and where to cut between hosts."""

from pathlib import Path
from typing import Final

import numpy as np
from numpy.typing import NDArray

from oddspan.errors import UserError
from oddspan.readings.roster import Index
from oddspan.readings.table import Table
from oddspan.readings.text import shown
from oddspan.settings import limits
from oddspan.settings.schema import Radio
from oddspan.site.links import Links, hop_bytes, search

_COLUMNS: Final = ("a", "b", "loss")
_EXPORTED: Final = ("basis", "measured", "surveyed", "a_to_b", "b_to_a", "in_use", "poor")
"""What a station's export of the measured links adds for the reader."""
TIE_BYTES: Final = 1e-7
"""Added for each gateway row, so that equal paths lead to the same gateway on every machine."""


def read_links(path: Path, nodes: Index, encoding: str | None) -> tuple[Links, list[str], list[str]]:
    """And notices, and doubts. A link may be listed twice, either way round, if its loss is the same."""

    def node(name: str) -> int:
        """An export puts apostrophes before a name that a spreadsheet would run or convert."""
        return nodes.find(name.lstrip("'") if nodes.get(name) is None else name)

    table = Table(path, _COLUMNS, encoding)
    keys, losses, numbers = [np.empty(0, np.int64)], [np.empty(0)], [np.empty(0, np.int32)]
    for rows in table.batches(limits.MAX_LINKS):
        a, b, loss = rows.look_up("a", node), rows.look_up("b", node), rows.shares("loss")
        rows.require("b", a != b, "another node than a")
        rows.require("loss", (loss >= 0) & (loss <= 1), "from 0 to 1, or a percentage such as 5%")
        keys.append(np.minimum(a, b) << 32 | np.maximum(a, b))
        losses.append(loss)
        numbers.append(np.array(rows.numbers, np.int32))
    key = np.concatenate(keys)
    order = np.argsort(key, kind="stable")
    key, loss = key[order], np.concatenate(losses)[order]
    repeat = np.diff(key, prepend=-1) == 0
    for index in np.flatnonzero(repeat & (loss != np.roll(loss, 1)))[:1]:
        first, second = np.concatenate(numbers)[order[index - 1 : index + 1]]
        raise table.error(
            second,
            f"row {first} gives this link the loss {loss[index - 1]:g}; a link has one loss, both ways",
        )
    unread = [
        f"not read: the column {shown(name)}"
        for name in table.headings
        if name not in ("", *_COLUMNS, *_EXPORTED)
    ]
    return Links(key >> 32, key & 0xFFFFFFFF, loss).where(~repeat), unread + table.notices, table.doubts


def wires(positions: NDArray[np.float64], sensors: int) -> Links:
    """From each sensor to its nearest gateway."""
    from scipy.spatial import KDTree

    nearest = np.asarray(KDTree(positions[sensors:]).query(positions[:sensors])[1], np.int64)
    return Links(np.arange(sensors), sensors + nearest, np.zeros(sensors))


def links_in_range(settings_path: Path, positions: NDArray[np.float64], radio: Radio) -> Links:
    from scipy.spatial import KDTree

    if radio.range_m is None or radio.loss is None:
        raise UserError(f"{settings_path}: without links.csv, [radio] needs range_m and loss")
    tree = KDTree(positions)
    sample = positions[:: -(-len(positions) // 200)]
    heard = np.mean(tree.query_ball_point(sample, radio.range_m, return_length=True)) - 1
    if (count := heard * len(positions) / 2) > limits.MAX_LINKS:
        raise UserError(
            f"{settings_path}: range_m = {radio.range_m:g} makes about {count:,.0f} links; "
            f"the limit is {limits.MAX_LINKS:,}. Lower it, or list the links in links.csv"
        )
    pairs = tree.query_pairs(radio.range_m, output_type="ndarray").astype(np.int64)
    key = np.sort(pairs[:, 0] << 32 | pairs[:, 1])
    return Links(key >> 32, key & 0xFFFFFFFF, np.full(len(key), radio.loss))


def cheapest_paths(
    links: Links, sensors: int, gateways: int
) -> tuple[NDArray[np.int32], NDArray[np.float64]]:
    """Each sensor's gateway row, and each node's raw bytes."""
    links = links.where(links.loss < 1)
    cost = hop_bytes(links.loss) + TIE_BYTES * np.maximum(links.b - sensors, 0)
    size = sensors + gateways
    total, _, source = search(links, cost, size, np.arange(sensors, size))
    home = np.where(source < 0, -1, source - sensors).astype(np.int32)
    raw = np.where(home < 0, 0, total - TIE_BYTES * home)
    raw[sensors:] = 0
    return home[:sensors], raw


def slice_ranks(ranks: NDArray[np.int64], count: int, hosts: int, gateways: int) -> NDArray[np.int64]:
    """The host of each of `count` nodes in a row, in slices of about equal size.

    Where slices might coincide with gateways' meshes, they are moved along by an eighth of a mesh.
    """
    shift = count // gateways // 8 if hosts <= gateways else 0
    return np.asarray(np.maximum(ranks - shift, 0) * hosts // count)


def _along(positions: NDArray[np.float64]) -> NDArray[np.float64]:
    return positions[:, np.ptp(positions, axis=0).argmax()]


def _ranks(*keys: NDArray[np.float64]) -> NDArray[np.int64]:
    return np.argsort(np.lexsort(keys[::-1]))


def cut_at_borders(home: NDArray[np.int64], positions: NDArray[np.float64], hosts: int) -> NDArray[np.int64]:
    """Neighbouring gateways share a host. `home` is by node, and `positions` by gateway."""
    host_of_gateway = _ranks(_along(positions)) * hosts // len(positions)
    return np.where(home < 0, np.arange(len(home)) % hosts, host_of_gateway[home])


def cut_into_slices(
    links: Links, positions: NDArray[np.float64], hosts: int, gateways: int
) -> NDArray[np.int64]:
    """Slice along the longest axis, or by hops from one end if positions say little about the links."""
    size, along, ones = len(positions), _along(positions), np.ones(len(links.a))
    hops = np.zeros(size)
    hops[-1] = 1
    for _ in range(2):
        end = np.where(np.isfinite(hops), hops, -1).argmax()
        hops = search(links, ones, size, np.array([end]))[0]
    cuts = [slice_ranks(ranks, size, hosts, gateways) for ranks in (_ranks(along), _ranks(hops, along))]
    return min(cuts, key=lambda owner: int((owner[links.a] != owner[links.b]).sum()))
