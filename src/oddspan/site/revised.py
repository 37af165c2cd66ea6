"""A site under one of its revisions, in numbers that never change: see numbering.py.

Channels likewise keep their *lanes* in a query. What a revision changed is worked out once, and kept. Its
tables are large, so only the few revisions that were last asked for hold them. The others read them again.
Many more hold their nodes' names, channels, baselines and positions, as a list of alarms spans many.
"""

import logging
import threading
import zlib
from collections.abc import Callable, Sequence
from contextlib import suppress
from functools import cache, cached_property
from itertools import count
from typing import Any, Final, NamedTuple

import numpy as np
from msgspec import DecodeError, Struct, msgpack, structs
from numpy.typing import ArrayLike, NDArray

from oddspan.errors import UserError
from oddspan.readings.columns import sensor_and_unit
from oddspan.readings.recording import Gauges
from oddspan.readings.roster import Index
from oddspan.settings.schema import ReadingsSettings
from oddspan.settings.values import Readings
from oddspan.site.events import read_events
from oddspan.site.files import SiteFiles
from oddspan.site.links import Links
from oddspan.site.load import open_files, settings_of
from oddspan.site.model import SPARE_HOPS, FaultEvent, Site, ValuesAre, edges_of, within
from oddspan.site.numbering import Numbering, Turnover

log = logging.getLogger(__name__)

Ints = NDArray[np.int64]


OPEN_REVISIONS: Final = 8
"""Beside the last two."""
LABELLED_SENSORS: Final = 2_000_000
"""Summed over the revisions that hold their labels, at 52 bytes each."""
_TABLES: Final = ["_listed", "_listing", "_by_name", "_owners", "order", "events", "gauges"]
_LABELS: Final = ["names", "channel_of", "_zeros", "_per_kelvin", "_positions"]


class _Effect(Struct, array_like=True):
    """Saved with a revision, so that a start need not read the tables of every one."""

    tables_digest: bytes
    turnover: Turnover | None
    regauged: list[int] | None
    """Sensors, as starts and stops in turn. None for a generated site."""
    resurveyed: bool
    retimed: bool
    home: bytes | None
    values_are: list[ValuesAre] | None = None
    """None if an earlier release saved it."""
    relays: list[tuple[int, int]] = []
    own_mah: dict[int, float] = {}


class _Listing(NamedTuple):
    numbers: Ints
    """Of the listed nodes."""
    places: Ints
    """Of each node in their list; -1 if it is retired."""
    positions: NDArray[np.float64]


class _Shelf:
    """The saved revisions of one history that hold their tables. Any thread may use it."""

    def __init__(self) -> None:
        self.latest = 0
        self._open: dict[RevisedSite, None] = {}
        self._lock = threading.Lock()

    def add(self, site: "RevisedSite") -> None:
        with self._lock:
            self._open.pop(site, None)
            self._open[site] = None
            older = [each for each in self._open if abs(self.latest - each.revision) > 1]
            room = LABELLED_SENSORS
            for each in reversed(older[:-OPEN_REVISIONS]):
                room -= each.sensors
                for name in _TABLES + _LABELS * (room < 0):
                    vars(each).pop(name, None)
                if room < 0:
                    del self._open[each]


class RevisedSite(Site):
    """`local` gives readings and events. A draft comes with `listed`: its files as a site by themselves."""

    def __init__(
        self,
        files: SiteFiles,
        previous: Site | None,
        local: Site,
        listed: Site | None = None,
        effect: bytes = b"",
    ) -> None:
        super().__init__(local.folder, listed.settings if listed else settings_of(files), {})
        self.previous, self._local, self.files, self.endless = previous, local, files, local.endless
        self.revision = previous.revision + 1 if previous else 0
        earlier = previous if isinstance(previous, RevisedSite) else None
        self._shelf: _Shelf = earlier._shelf if earlier and not listed else _Shelf()
        self._shelf.latest = self.revision
        if listed:
            self._listed = listed
        self._first: Site = earlier._first if earlier else previous or self._listed
        self._numbering: Numbering | None = earlier._numbering if earlier else None
        """None while the listed nodes' numbers are their own, which spares a vast site any table."""
        self._twin: Site = self
        """The first of the last revisions that differ in nothing but queries, units, alarms and the like."""
        self._regauged: Ints | None = None
        self._effect: _Effect | None = None
        self._values_are: list[ValuesAre] | None = None
        self.recording, self.in_log = (previous or local).recording, local.in_log
        self.thermometers = local.thermometers
        self._restated: frozenset[str] = earlier._restated if earlier else frozenset()
        """The settings of `[readings]` that any revision up to this one has changed."""
        if previous:
            if not self.has_sides:
                self.has_sides, self.fed_round_slots = previous.has_sides, previous.fed_round_slots
            was, now = (structs.asdict(site.settings.readings) for site in (previous, self))
            self._restated |= {name for name in now if now[name] != was[name]}
            lanes = {x.name: lane for x, lane in zip(previous.channels, previous.lanes, strict=True)}
            self.lanes = lanes_after(lanes, [channel.name for channel in self.channels])
            self.lane_count = max(previous.lane_count, max(self.lanes) + 1)
            self._follow(previous, earlier._twin if earlier else previous, effect)
        else:
            self._count(self._listed)
            self.tables_digest, self.own_mah = self._listed.tables_digest, self._listed.own_mah
            if self.recording and self.gauges:
                self.recording = self.recording.begun_with(self.gauges)

    def _count(self, nodes: Site | Numbering) -> None:
        self.sensors, self.gateways, self.rows = nodes.sensors, nodes.gateways, nodes.rows
        self.renumbered = self._numbering is not None

    def _work_out(self, previous: Site, twin: Site) -> _Effect:
        """While both revisions' tables are at hand."""
        listed = self._listed
        if previous.renumbered or not listed.has_nodes_of(self._first):
            self._numbering = Numbering.after(self._first, self._numbering, twin, listed)
        self._count(self._numbering or previous)
        numbers = self._own(np.array(list(listed.own_mah), np.int64)).tolist()
        self.own_mah = own_mah = dict(zip(numbers, listed.own_mah.values(), strict=True))
        resurveyed, tabled = self._is_resurveyed(twin), not self._vast
        return _Effect(
            listed.tables_digest,
            self._numbering.turnover if self._numbering else None,
            edges_of(self._differ(twin, np.arange(self.sensors))).tolist() if tabled else None,
            resurveyed,
            resurveyed and self.extent.hops > previous.timed.extent.hops + SPARE_HOPS,
            self._listed_home().astype("<i4").tobytes() if resurveyed and tabled else None,
            listed.values_are,
            self.relays,
            own_mah,
        )

    def _follow(self, previous: Site, twin: Site, packed: bytes) -> None:
        before = self._numbering
        if _basis(self) == _basis(previous):
            self._twin, effect = twin, _Effect(previous.tables_digest, None, [], False, False, None)
            effect.relays, effect.own_mah = previous.relays, dict(previous.own_mah)
        elif packed:
            try:
                effect = msgpack.decode(zlib.decompress(packed), type=_Effect)
            except (zlib.error, DecodeError) as error:
                raise UserError(f"revision {self.revision} is damaged: {error}") from None
        else:
            self._effect = effect = self._work_out(previous, twin)
        self._numbering = Numbering(self._first, before, effect.turnover) if effect.turnover else before
        self._count(self._numbering or previous)
        self.tables_digest, self.resurveyed = effect.tables_digest, effect.resurveyed
        self._regauged = None if effect.regauged is None else np.array(effect.regauged, np.int64)
        self._values_are, self.relays, self.own_mah = effect.values_are, effect.relays, effect.own_mah
        self.timed = self if effect.retimed else previous.timed
        if not self._vast:
            self.home = previous.home if effect.home is None else np.frombuffer(effect.home, "<i4")

    @property
    def effect(self) -> bytes:
        """What it has changed, if that took its tables to work out."""
        return zlib.compress(msgpack.encode(self._effect)) if self._effect else b""

    @property
    def _vast(self) -> bool:
        """It is generated, and may be too large for any table."""
        return bool(self.settings.bridge) and not self.renumbered

    @cached_property
    def _listed(self) -> Site:
        self._shelf.add(self)
        return open_files(self.files)

    @cached_property
    def _listing(self) -> _Listing:
        assert self._numbering
        self._shelf.add(self)
        listed = self._listed
        numbers, places = self._numbering.numbers(listed), np.full(self.sensors + self.gateways, -1)
        places[numbers], positions = np.arange(len(numbers)), self._numbering.last_positions()
        positions[numbers] = listed.positions(np.arange(len(numbers)))
        return _Listing(numbers, places, positions)

    @cached_property
    def names(self) -> Sequence[str]:  # type: ignore[override]
        self._shelf.add(self)
        return self._numbering.names() if self._numbering else self._first.names

    @cached_property
    def _by_name(self) -> dict[str, int]:
        """A node that is in use comes before a retired one of its name."""
        self._shelf.add(self)
        names, used = self.names, self.in_use(np.arange(self.sensors + self.gateways))
        return {names[node]: node for node in np.argsort(used, kind="stable").tolist()}

    @cached_property
    def _owners(self) -> Callable[[int, bool], Ints]:
        assert self._numbering
        self._shelf.add(self)
        return cache(self._numbering.owners)

    @cached_property
    def gauges(self) -> Gauges | None:  # type: ignore[override]
        if not (gauges := self._listed.gauges) or not self._numbering:
            return gauges
        listed = Index(gauges.names, "sensor", "sensors.csv")

        def had_a_namesake(sensor: int) -> bool:
            """One that came only after it may be the same gauge, spelt anew."""
            if (row := sensor_and_unit(self.names[sensor], listed)[0]) is None:
                return False
            namesake, then = self._listing.numbers[row], self.last_with(sensor)
            return bool(namesake < then.sensors and then.in_use([namesake])[0])

        retired = np.flatnonzero(~self.in_use(np.arange(self.sensors))).tolist()
        return gauges._replace(retired=frozenset(self.names[n] for n in retired if had_a_namesake(n)))

    def _pick(self, look_up: Any, nodes: ArrayLike, absent: float) -> Any:
        """Ask the listed site about those of the nodes that it has."""
        nodes = np.asarray(nodes, np.int64)
        if not self._numbering:
            return look_up(nodes)
        places = self._listing.places[nodes]
        found = look_up(places[places >= 0])
        picked = np.full(len(nodes), absent, found.dtype)
        picked[places >= 0] = found
        return picked

    def _own(self, listed: Ints) -> Ints:
        return self._listing.numbers[listed] if self._numbering else listed

    def in_use(self, nodes: ArrayLike) -> NDArray[np.bool_]:
        return self._numbering.in_use(nodes) if self._numbering else super().in_use(nodes)

    def addresses(self, nodes: ArrayLike) -> Ints:
        return self._numbering.addresses(nodes) if self._numbering else super().addresses(nodes)

    @cached_property
    def roster(self) -> list[tuple[int, int]]:
        return self._numbering.roster if self._numbering else [(0, self.sensors)]

    @cached_property
    def order(self) -> Ints | None:
        if not self._numbering:
            return None
        numbers, places, _ = self._listing
        if (np.diff(numbers[numbers < self.sensors]) > 0).all():
            return None
        return np.where(places < 0, len(places), places)[: self.sensors]

    def regauged(self, sensors: Ints) -> NDArray[np.bool_]:
        if self._regauged is not None:
            return within(self._regauged, sensors)
        return self._differ(self.previous, sensors) if self.previous else super().regauged(sensors)

    def _differ(self, old: Site, sensors: Ints) -> NDArray[np.bool_]:
        now, was = (
            (sensors < site.sensors) & site.in_use(sensors.clip(max=site.sensors)) for site in (self, old)
        )
        both = sensors[now & was]
        now[now & was] = (self.gauging(both) != old.gauging(both)).any(axis=0)
        return np.asarray(now)

    def _is_resurveyed(self, old: Site) -> bool:
        if (old.sensors, old.gateways) != (self.sensors, self.gateways):
            return True
        nodes = np.arange(0 if self.settings.bridge else self.sensors + self.gateways)

        def inputs(site: Site) -> list[Any]:
            settings, sample_uc = site.settings, [channel.sample_uc for channel in site.channels]
            found = [settings.bridge, settings.radio, site.files.packed.get("links.csv")]
            if settings.bridge:
                return [*found, sample_uc, site.lanes]
            sensors = nodes[: site.sensors]
            tables = site.side().in_use(nodes), site.sample_uc(sensors), site.batteries(sensors)
            return found + [
                each.tobytes() for each in (*tables, site.positions(nodes[: 0 if found[2] else None]))
            ]

        if inputs(old) != inputs(self):
            return True
        # Of equal paths, that to the gateway in the earlier row counts.
        reordered = not self._vast and list(self._listed.names) != list(_listed_of(old).names)
        return reordered and not np.array_equal(self._listed_home(), old.home)

    @cached_property
    def installed(self) -> frozenset[int]:
        """Those that are new, had no path, or exchange over half of their links to nodes that stay."""
        if not (old := self.previous) or not self.resurveyed:
            return frozenset()
        if self.settings.bridge and self.settings.bridge == old.settings.bridge:
            return frozenset()
        nodes, numbers = np.arange(len(self.names)), self.numbers_of(old)
        if self.timed is self:
            return frozenset(self.addresses(nodes[self.side().in_use(nodes)]).tolist())
        stays = np.zeros(len(nodes), bool)
        stays[numbers] = old.side().in_use(np.arange(len(numbers))) & self.side().in_use(numbers)
        before, after = old.links(np.arange(len(numbers))), self.links(nodes)
        before = before._replace(a=numbers[before.a], b=numbers[before.b])
        before = before.where(stays[before.a] & stays[before.b])
        kept = after.where(np.isin(after.a << 32 | after.b, before.a << 32 | before.b))
        had, has, keeps = (
            np.bincount(np.append(a, b), minlength=len(nodes)) for a, b, _ in (before, after, kept)
        )
        stranded = np.zeros(len(nodes), bool)
        stranded[: old.sensors] = (old.home < 0) & (self.home[: old.sensors] >= 0)
        fresh = self.side().in_use(nodes) & (~stays | ((2 * keeps < had) & (has > keeps)) | stranded)
        return frozenset(self.addresses(nodes[fresh]).tolist())

    @cached_property
    def reads_by(self) -> ReadingsSettings:
        """The folder describes its own file, in whatever no revision has changed."""
        restated = {name: getattr(self.settings.readings, name) for name in self._restated}
        return structs.replace(self._local.settings.readings, **restated)

    @property
    def rounds(self) -> int:
        if not self.recording:
            return self._local.rounds
        return self.first_round + self.recording.contents(self.reads_by).rounds

    @cached_property
    def channel_of(self) -> NDArray[np.int32]:
        if not self._numbering:
            return self._listed.channel_of
        return np.asarray(self._pick(self._listed.channels_of, np.arange(self.sensors), 0))

    @cached_property
    def channel_sizes(self) -> dict[str, int]:
        return self._listed.channel_sizes

    def channels_of(self, sensors: ArrayLike) -> NDArray[np.int32]:
        return self._listed.channels_of(sensors) if self._vast else super().channels_of(sensors)

    @cached_property
    def _zeros(self) -> NDArray[np.float64]:
        return np.asarray(self._pick(self._listed.zeros, np.arange(self.sensors), 0))

    def zeros(self, sensors: ArrayLike) -> NDArray[np.float64]:
        return self._listed.zeros(sensors) if self._vast else self._zeros[np.asarray(sensors, np.int64)]

    @cached_property
    def _per_kelvin(self) -> NDArray[np.float64]:
        return np.asarray(self._pick(self._listed.per_kelvin, np.arange(self.sensors), 0))

    def per_kelvin(self, sensors: ArrayLike) -> NDArray[np.float64]:
        if self._vast:
            return self._listed.per_kelvin(sensors)
        return self._per_kelvin[np.asarray(sensors, np.int64)]

    @cached_property
    def values_are(self) -> list[ValuesAre]:
        return self._values_are or (self._listed if self._twin is self else self._twin).values_are

    @cached_property
    def home(self) -> NDArray[np.int32]:
        return self._listed_home()

    def _listed_home(self) -> NDArray[np.int32]:
        if not self._numbering:
            return self._listed.home
        rows = self._pick(self._listed.home_of, np.arange(self.sensors), -1)
        return np.where(rows < 0, -1, self._own(self._listed.sensors + rows) - self.sensors).astype(np.int32)

    def home_of(self, nodes: ArrayLike) -> Ints:
        if self._vast:
            return self._listed.home_of(nodes)
        return np.where(self.in_use(nodes), super().home_of(nodes), -1)

    def members(self, gateway_row: int) -> Ints:
        return self._listed.members(gateway_row) if self._vast else np.flatnonzero(self.home == gateway_row)

    def neighbour_gateways(self, gateway_row: int) -> list[int]:
        if self._vast:
            return self._listed.neighbour_gateways(gateway_row)
        return super().neighbour_gateways(gateway_row)

    def typical_nodes(self) -> Ints:
        return np.sort(self._own(self._listed.typical_nodes()))

    def number(self, name: str) -> int:
        """A retired node is found too."""
        return self._by_name[name] if self._numbering else self._first.number(name)

    def find(self, name: str) -> int:
        with suppress(LookupError):
            return int(self._own(np.array(self._listed.find(name))))
        return -1

    @cached_property
    def _positions(self) -> NDArray[np.float64]:
        if not self._numbering:
            return self._listed.positions(np.arange(self.sensors + self.gateways))
        return self._listing.positions

    def positions(self, nodes: ArrayLike) -> NDArray[np.float64]:
        return self._listed.positions(nodes) if self._vast else self._positions[np.asarray(nodes, np.int64)]

    def links(self, nodes: ArrayLike) -> Links:
        if not self._numbering:
            return self._listed.links(nodes)
        numbers, places = self._listing.numbers, self._listing.places[np.asarray(nodes, np.int64)]
        a, b, loss = self._listed.links(places[places >= 0])
        a, b = np.sort([numbers[a], numbers[b]], axis=0)
        order = np.lexsort((b, a))
        return Links(a[order], b[order], loss[order])

    def raw_bytes(self, nodes: ArrayLike) -> NDArray[np.float64]:
        return np.asarray(self._pick(self._listed.raw_bytes, nodes, 0))

    @cached_property
    def events(self) -> list[FaultEvent]:
        """A saved revision must be played. If the file does not fit it, the folder's events that do apply."""
        self._shelf.add(self)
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

    def read_events(self) -> list[FaultEvent]:
        path = self._local.events_file
        return read_events(path, self, self.find, self._local) if path else []

    def values(self, nodes: ArrayLike) -> Readings:
        nodes = np.asarray(nodes, np.int64)
        if self._vast:
            return self._listed.values(nodes)
        names = self._sensor_names(nodes)
        if self.recording and self.gauges:
            values = self._unspent(nodes, self.recording.values(self.gauges.read_by(self.reads_by), names))
        else:
            values = self._source.values(self._source.named(names))
        return self._in_range(nodes, values)

    def temperatures(self, nodes: ArrayLike) -> Readings:
        nodes = np.asarray(nodes, np.int64)
        if self._vast:
            return self._listed.temperatures(nodes)
        if self.recording and self.gauges:
            return self._recorded_temperatures(nodes)
        return self._source.temperatures(self._source.named(self._sensor_names(nodes)))

    @property
    def _source(self) -> Site:
        """Of readings that no file has."""
        return self._listed if self.settings.bridge else self._local

    def owner(self, hosts: int, nodes: ArrayLike, cut_across: bool = False) -> Ints:
        if not self._numbering:
            return self._first.owner(hosts, nodes, cut_across)
        return self._owners(hosts, cut_across)[np.asarray(nodes, np.int64)]

    def share(self, hosts: int, index: int, cut_across: bool = False) -> Ints:
        if not self._numbering:
            return self._first.share(hosts, index, cut_across)
        nodes = np.flatnonzero(self._owners(hosts, cut_across) == index)
        gateways = self.addresses(self.sensors + np.arange(self.gateways))
        return nodes[(nodes >= self.sensors) | ~np.isin(nodes, gateways)]

    def check(self) -> list[str]:
        return self._listed.check()

    def has_nodes_of(self, other: Site) -> bool:
        return not self.renumbered and self._listed.has_nodes_of(other)

    def _roster_identity(self) -> object:
        return self._listed._roster_identity()


def _listed_of(site: Site) -> Site:
    return site._listed if isinstance(site, RevisedSite) else site


def _basis(site: Site) -> list[object]:
    """All that its roster, its survey and its sensors' flash follow from."""
    settings, tables = site.settings, site.files.packed | {"site.toml": b""}
    channels = [(each.name, each.resolution, each.sample_uc, each.fed) for each in site.channels]
    return [
        tables,
        channels,
        settings.bridge,
        settings.radio,
        settings.readings,
        settings.battery.capacity_mah,
    ]


def lanes_after(lanes: dict[str, int], names: Sequence[str]) -> list[int]:
    """Those of a revision's channels, from those of the one before. A new one takes the first vacant lane."""
    taken = {lanes[name] for name in names if name in lanes}
    vacant = (lane for lane in count() if lane not in taken)
    return [lanes[name] if name in lanes else next(vacant) for name in names]
