"""A site under one of its revisions, in numbers that never change.

Every name that the site has ever had keeps one *address*: its place in the list of revision 0's sensors,
revision 0's gateways, and later nodes in the order of their coming. A sensor's address is its number, in the
log and on the air. So `sensors` counts numbers, and `roster` says which of them are in use: a retired sensor
leaves a gap, and so does a gateway. Gateways keep their rows, and channels their *lanes* in a query.
"""

import logging
from collections.abc import Sequence
from contextlib import suppress
from datetime import datetime
from functools import cached_property
from itertools import count, filterfalse
from typing import Any

import numpy as np
from numpy.typing import ArrayLike, NDArray

from oddspan.errors import UserError
from oddspan.site.formats.events import read_events
from oddspan.site.model import Event, Links, Readings, Site, ranges_of

log = logging.getLogger(__name__)

Ints = NDArray[np.int64]


class RevisedSite(Site):
    """`listed` is the revision's files, numbered in their own order. `local` gives readings and events."""

    def __init__(self, listed: Site, previous: Site | None, local: Site) -> None:
        super().__init__(local.folder, listed.settings, {})
        self.previous, self._listed, self._local = previous, listed, local
        self.files, self.endless = listed.files, local.endless
        self.names, self.sensors, self.gateways = listed.names, listed.sensors, listed.gateways
        self._numbers: Ints | None = None
        """Of the listed nodes. None while those are their own, which spares a vast site any table."""
        self._owners: dict[tuple[int, bool], Ints] = {}
        self._first: Site = previous._first if isinstance(previous, RevisedSite) else previous or listed
        self.gauges, self.recording = listed.gauges, (previous or local).recording
        if self.recording and listed.gauges and not previous:
            self.recording = self.recording.begun_with(listed.gauges)
        if previous:
            self.revision = previous.revision + 1
            self.lanes = _lanes(previous, [channel.name for channel in self.channels])
            self.lane_count = max(previous.lane_count, max(self.lanes) + 1)
            if previous.renumbered or not listed.has_nodes_of(previous):
                self._renumber(previous)
                self.rows = self._rows(previous)
            else:
                self.rows = previous.rows

    def _rows(self, previous: Site) -> list[int]:
        """A new gateway takes the first row that no other in use has."""
        used = np.flatnonzero(self.in_use(self.sensors + np.arange(self.gateways))).tolist()
        rows = [*previous.rows, *range(previous.gateways, self.gateways)]
        stayed = [g for g in used if g < previous.gateways and previous.in_use([previous.sensors + g])[0]]
        vacant = filterfalse({rows[gateway] for gateway in stayed}.__contains__, count())
        for gateway in sorted(set(used).difference(stayed)):
            rows[gateway] = next(vacant)
        return rows

    def _renumber(self, previous: Site) -> None:
        listed, before = self._listed, np.arange(previous.sensors + previous.gateways)
        is_gateway, addresses = before >= previous.sensors, previous.addresses(before)
        kept = np.flatnonzero(is_gateway | ~np.isin(addresses, addresses[is_gateway])).tolist()
        known = {(node >= previous.sensors, previous.names[node]): int(addresses[node]) for node in kept}
        own = [
            known.setdefault((node >= listed.sensors, name), len(known))
            for node, name in enumerate(listed.names)
        ]
        gateways = sorted(address for (gateway, _), address in known.items() if gateway)
        names = {address: name for (_, name), address in known.items()}
        self.sensors = 1 + max(address for (gateway, _), address in known.items() if not gateway)
        self.gateways, self.renumbered = len(gateways), True
        self._addresses = np.append(np.arange(self.sensors), gateways)
        self.names = [names[address] for address in self._addresses.tolist()]
        rows = np.searchsorted(gateways, own[listed.sensors :])
        self._numbers = np.append(own[: listed.sensors], self.sensors + rows)
        self._places = np.full(len(self.names), -1)
        self._places[self._numbers] = np.arange(len(own))
        self._by_name = {self.names[node]: node for node in np.argsort(self._places, kind="stable").tolist()}
        self._positions = np.zeros((len(self.names), 3))
        self._positions[self.numbers_of(previous)] = previous.positions(before)
        self._positions[self._numbers] = listed.positions(np.arange(len(own)))

    def _pick(self, look_up: Any, nodes: ArrayLike, absent: float) -> Any:
        """Ask the listed site about those of the nodes that it has."""
        nodes = np.asarray(nodes, np.int64)
        if self._numbers is None:
            return look_up(nodes)
        places = self._places[nodes]
        found = look_up(places[places >= 0])
        picked = np.full(len(nodes), absent, found.dtype)
        picked[places >= 0] = found
        return picked

    def _own(self, listed: Ints) -> Ints:
        return listed if self._numbers is None else self._numbers[listed]

    def in_use(self, nodes: ArrayLike) -> NDArray[np.bool_]:
        return np.asarray(self._pick(lambda places: places >= 0, nodes, False))

    def addresses(self, nodes: ArrayLike) -> Ints:
        nodes = np.asarray(nodes, np.int64)
        return nodes if self._numbers is None else self._addresses[nodes]

    @cached_property
    def roster(self) -> list[tuple[int, int]]:
        if self._numbers is None:
            return self._listed.roster
        return ranges_of(self._places[: self.sensors] >= 0)

    @cached_property
    def order(self) -> Ints | None:
        if self._numbers is None or (np.diff(self._numbers[: self._listed.sensors]) > 0).all():
            return None
        return np.where(self._places < 0, len(self._places), self._places)[: self.sensors]

    @cached_property
    def resurveyed(self) -> bool:
        if not (old := self.previous) or (old.sensors, old.gateways) != (self.sensors, self.gateways):
            return True

        def inputs(site: Site) -> list[Any]:
            settings, sample_uc = site.settings, [channel.sample_uc for channel in site.channels]
            found = [settings.bridge, settings.radio, site.files.packed.get("links.csv")]
            if settings.bridge:
                return [*found, sample_uc, site.lanes]
            nodes = np.arange(len(site.names))
            tables = site.in_use(nodes), site.home, np.array(sample_uc)[site.channel_of]
            return found + [
                each.tobytes() for each in (*tables, site.positions(nodes[: 0 if found[2] else None]))
            ]

        return inputs(old) != inputs(self)

    @cached_property
    def installed(self) -> frozenset[int]:
        """Those that are new, had no path, or exchange over half of their links to nodes that stay."""
        if not (old := self.previous) or not self.resurveyed:
            return frozenset()
        if self.settings.bridge and self.settings.bridge == old.settings.bridge:
            return frozenset()
        nodes, numbers = np.arange(len(self.names)), self.numbers_of(old)
        if self.timed is self:
            return frozenset(self.addresses(nodes[self.in_use(nodes)]).tolist())
        stays = np.zeros(len(nodes), bool)
        stays[numbers] = old.in_use(np.arange(len(numbers))) & self.in_use(numbers)
        before, after = old.links(np.arange(len(numbers))), self.links(nodes)
        before = before._replace(a=numbers[before.a], b=numbers[before.b])
        before = before.where(stays[before.a] & stays[before.b])
        kept = after.where(np.isin(after.a << 32 | after.b, before.a << 32 | before.b))
        had, has, keeps = (
            np.bincount(np.append(a, b), minlength=len(nodes)) for a, b, _ in (before, after, kept)
        )
        stranded = np.zeros(len(nodes), bool)
        stranded[: old.sensors] = (old.home < 0) & (self.home[: old.sensors] >= 0)
        fresh = self.in_use(nodes) & (~stays | ((2 * keeps < had) & (has > keeps)) | stranded)
        return frozenset(self.addresses(nodes[fresh]).tolist())

    @property
    def rounds(self) -> int:
        return self.recording.contents.rounds if self.recording else self._local.rounds

    @property
    def start(self) -> datetime | None:
        return self.recording.contents.start if self.recording else self._local.start

    @property
    def interval_s(self) -> float:
        return (self.recording and self.recording.contents.interval_s) or self.round_seconds

    @cached_property
    def channel_of(self) -> NDArray[np.int32]:
        return self._listed.channel_of if self._numbers is None else self.channels_of(np.arange(self.sensors))

    def channels_of(self, sensors: ArrayLike) -> NDArray[np.int32]:
        return np.asarray(self._pick(self._listed.channels_of, sensors, 0))

    def zeros(self, sensors: ArrayLike) -> NDArray[np.float64]:
        return np.asarray(self._pick(self._listed.zeros, sensors, 0))

    @cached_property
    def home(self) -> NDArray[np.int32]:
        if self._numbers is None:
            return self._listed.home
        return self.home_of(np.arange(self.sensors)).astype(np.int32)

    def home_of(self, nodes: ArrayLike) -> Ints:
        rows = self._pick(self._listed.home_of, nodes, -1)
        return np.where(rows < 0, -1, self._own(self._listed.sensors + rows) - self.sensors)

    def members(self, gateway_row: int) -> Ints:
        if self._numbers is None:
            return self._listed.members(gateway_row)
        return np.flatnonzero(self.home == gateway_row)

    def neighbour_gateways(self, gateway_row: int) -> list[int]:
        if self._numbers is None:
            return self._listed.neighbour_gateways(gateway_row)
        return super().neighbour_gateways(gateway_row)

    def typical_nodes(self) -> Ints:
        return np.sort(self._own(self._listed.typical_nodes()))

    def number(self, name: str) -> int:
        """A retired node is found too."""
        return self._listed.number(name) if self._numbers is None else self._by_name[name]

    def find(self, name: str) -> int:
        with suppress(LookupError):
            return int(self._own(np.array(self._listed.find(name))))
        return -1

    def positions(self, nodes: ArrayLike) -> NDArray[np.float64]:
        if self._numbers is None:
            return self._listed.positions(nodes)
        return self._positions[np.asarray(nodes, np.int64)]

    def links(self, nodes: ArrayLike) -> Links:
        if self._numbers is None:
            return self._listed.links(nodes)
        places = self._places[np.asarray(nodes, np.int64)]
        a, b, loss = self._listed.links(places[places >= 0])
        a, b = np.sort([self._numbers[a], self._numbers[b]], axis=0)
        order = np.lexsort((b, a))
        return Links(a[order], b[order], loss[order])

    def raw_bytes(self, nodes: ArrayLike) -> NDArray[np.float64]:
        return np.asarray(self._pick(self._listed.raw_bytes, nodes, 0))

    @cached_property
    def events(self) -> list[Event]:
        """A saved revision must be played. If the file does not fit it, the folder's events that do apply."""
        local = self._local
        try:
            return self.read_events()
        except UserError as error:
            log.error("under revision %d, some events are left out: %s", self.revision, error)

        def own(node: int) -> int | None:
            found = self.find(local.names[node]) if node >= 0 else node
            fits = node < 0 or (found >= 0 and (found < self.sensors) == (node < local.sensors))
            return found if fits else None

        ends = ((event, own(event.a), own(event.b)) for event in local.events)
        return [event._replace(a=a, b=b) for event, a, b in ends if a is not None and b is not None]

    def read_events(self) -> list[Event]:
        path = self._local.events_file
        return read_events(path, self, self.find, self._local) if path else []

    def values(self, nodes: ArrayLike) -> Readings:
        nodes = np.asarray(nodes, np.int64)
        if self._numbers is None and self._listed.settings.bridge:
            return self._listed.values(nodes)
        wanted = self.in_use(nodes) & (nodes < self.sensors)
        names = [self.names[node] if want else "" for node, want in zip(nodes.tolist(), wanted, strict=True)]
        if self.recording and self.gauges:
            return self.recording.values(self.gauges, names)
        return (self._listed if self.settings.bridge else self._local).values_by_name(names)

    def owner(self, hosts: int, nodes: ArrayLike, cut_across: bool = False) -> Ints:
        """A node stays on its first host for ever."""
        if self._numbers is None:
            return self._first.owner(hosts, nodes, cut_across)
        return self._all_owners(hosts, cut_across)[np.asarray(nodes, np.int64)]

    def share(self, hosts: int, index: int, cut_across: bool = False) -> Ints:
        if self._numbers is None:
            return self._first.share(hosts, index, cut_across)
        nodes = np.flatnonzero(self._all_owners(hosts, cut_across) == index)
        return nodes[(nodes >= self.sensors) | ~np.isin(nodes, self._addresses[self.sensors :])]

    def _all_owners(self, hosts: int, cut_across: bool) -> Ints:
        """Oldest first, as a call from each revision to the one before would overflow the stack."""
        for site in self.lineage() if (hosts, cut_across) not in self._owners else ():
            if isinstance(site, RevisedSite) and site.renumbered and (hosts, cut_across) not in site._owners:
                site._owners[hosts, cut_across] = site._find_owners(hosts, cut_across)
        return self._owners[hosts, cut_across]

    def _find_owners(self, hosts: int, cut_across: bool) -> Ints:
        """A newcomer goes to the host of a node that it has a link to."""
        assert self.previous
        owner, old = np.full(len(self.names), -1), self.numbers_of(self.previous)
        owner[old] = self.previous.owner(hosts, np.arange(len(old)), cut_across)
        if (owner >= 0).all():
            return owner
        links = self.links(np.flatnonzero(owner < 0))
        tails, heads = np.append(links.a, links.b), np.append(links.b, links.a)
        while (edge := (owner[tails] >= 0) & (owner[heads] < 0)).any():
            owner[heads[edge]] = owner[tails[edge]]
        return owner.clip(0)

    def check(self) -> list[str]:
        return self._listed.check()

    def has_nodes_of(self, other: Site) -> bool:
        return not self.renumbered and self._listed.has_nodes_of(other)

    def _roster_identity(self) -> object:
        return self._listed._roster_identity()


def _lanes(previous: Site, names: Sequence[str]) -> list[int]:
    """A new channel takes the first vacant lane."""
    lanes = {channel.name: lane for channel, lane in zip(previous.channels, previous.lanes, strict=True)}
    taken = {lanes[name] for name in names if name in lanes}
    vacant = (lane for lane in count() if lane not in taken)
    return [lanes[name] if name in lanes else next(vacant) for name in names]
