"""What every site offers, whether it is read from tables or generated.

Nodes are numbered: sensors in roster order, then gateways; revised.py says what becomes of that in later
revisions. Everything beyond the settings and the roster is worked out when it is first asked for, so a
process pays only for what it uses.
"""

import hashlib
from abc import ABC, abstractmethod
from collections.abc import Callable, Iterator, Mapping, Sequence
from contextlib import suppress
from dataclasses import dataclass, field
from datetime import datetime
from functools import cached_property
from pathlib import Path
from typing import TYPE_CHECKING, Any, Final, Literal, NamedTuple, cast

import numpy as np
from numpy.typing import ArrayLike, NDArray

from oddspan.errors import UserError
from oddspan.readings.dating import Dating
from oddspan.settings import limits
from oddspan.settings.relays import RELAY, RELAY_NAME
from oddspan.settings.schema import SLOTS_PER_SECOND, Channel, ReadingsSettings, SiteSettings
from oddspan.settings.values import Readings, baselines, in_range, no_readings, to_steps
from oddspan.site.files import SiteFiles, read_script
from oddspan.site.held import HeldFile
from oddspan.site.links import Links, hop_bytes, search
from oddspan.site.survey import Extent, Survey

if TYPE_CHECKING:
    from oddspan.readings.recording import Gauges, Recording
    from oddspan.readings.temperatures import Thermometers

__all__ = ["Action", "Channel", "FaultEvent", "Site"]

SURVEY_FOREIGN: Final = 2000
"""A gateway is told of at least this many sensors beyond its own, so that it can adopt them."""
SPARE_HOPS: Final = 6
"""A revision may make a mesh so much deeper than it was timed for. Its hops then get shorter."""
RETRIED_HOPS: Final = 3
"""Beyond a roomy mesh's depth, timing allows for a path whose hops each count as so many."""
_BLOCK: Final = 2**16
"""Sensors that are taken at a time. A generated site can have 60 million."""
EITHER: Final = "A channel is either fed or on the mesh, as a mesh's round cannot wait for a logger's records"

Action = Literal[
    "sensor_off",
    "sensor_on",
    "battery_change",
    "link_loss",
    "one_way_loss",
    "frequency_loss",
    "gateway_off",
    "gateway_on",
]
ValuesAre = Literal["raw", "zeroed", "compensated"]
"""What a channel's sensors subtract: nothing, a `zero`, or `zero + per_kelvin * temperature`."""


class FaultEvent(NamedTuple):
    slot: int
    """Counted from the start of round 0. The event applies before anything else in this slot."""
    action: Action
    a: int
    """A node number, or -1 for none."""
    b: int
    value: float
    """The new loss of an action that ends in `_loss`, else 0."""
    frequencies: tuple[int, ...] = ()
    """Those that `frequency_loss` applies to."""


def edges_of(chosen: NDArray[np.bool_]) -> NDArray[np.int64]:
    """The starts and stops, in turn, of the ranges in which it is true."""
    return np.flatnonzero(np.diff(chosen, prepend=False, append=False))


def ranges_of(chosen: NDArray[np.bool_]) -> list[tuple[int, int]]:
    """Where it is true, as ranges without their stops."""
    return [(start, stop) for start, stop in edges_of(chosen).reshape(-1, 2).tolist()]


def within(edges: NDArray[np.int64], numbers: ArrayLike) -> NDArray[np.bool_]:
    return np.asarray(np.searchsorted(edges, np.asarray(numbers, np.int64), "right") % 2 == 1)


@dataclass
class InLog:
    """Where a folder's readings stand in the log. All revisions of a site share one."""

    first_round: int = 0
    """The round that plays the first record. A host sets it once its file is placed."""
    spent: dict[int, tuple[str, ...]] = field(default_factory=dict)
    """By round, the sensors whose reading in it has been played from the last file. A host sets this too."""
    datings: Sequence[tuple[int, Dating]] = ()
    """Each with the revision from which it holds. A station sets them from the hosts' placing."""
    lacks_temperatures: bool = False
    """Some host plays a readings file without them. A station sets this from what the hosts say."""


class Site(ABC):
    sensors: int
    gateways: int
    names: Sequence[str]
    """By node number."""
    revision = 0
    previous: "Site | None" = None
    """Under the revision before."""
    renumbered = False
    """Some revision has changed the list of nodes, so their numbers may not be their places in it."""
    gauges: "Gauges | None" = None
    """None unless its sensors are listed in a table."""
    recording: "Recording | None" = None
    """The folder's readings file, if it has one."""
    thermometers: "Thermometers | None" = None
    """The temperatures file beside it."""
    is_fed_side = False

    def __init__(self, folder: Path, settings: SiteSettings, paths: dict[str, Path]) -> None:
        self.folder, self.settings, self.paths = folder, settings, paths
        self.in_log = InLog()
        self.lanes = list(range(len(settings.channels)))
        """Each channel's place in a query, which no revision changes."""
        self.lane_count = len(self.lanes)
        self.name = settings.name
        self.round_slots = settings.round_slots
        self.round_seconds = _seconds(settings.round_slots)
        self.has_sides = settings.has_fed_channels
        """This revision or an earlier one has fed channels beside the mesh's."""
        self.fed_round_slots = settings.fed_round_slots
        """By the last revision that has had any."""
        self.channels = settings.channels
        self.alarms = settings.alarms
        self.burst_slots = settings.radio.burst_slots
        """The mean length of a link's bad spell; None if each frame is lost independently."""
        self.drift_ppm = settings.radio.drift_ppm
        self.battery = settings.battery
        self.endless = False
        """The readings never end, and `rounds` is merely the limit on any site's rounds."""

    @cached_property
    def files(self) -> SiteFiles:
        """Once these have been read, an edit of the folder no longer touches the roster or the links."""
        return SiteFiles.read(self.folder.resolve().name, self.paths)

    @cached_property
    def wired(self) -> bool:
        """Whether it has neither links.csv nor [radio]. Each sensor is then wired to its nearest gateway."""
        radio, tables = self.settings.radio, self.paths or self.files.packed
        return not (self.settings.bridge or "links.csv" in tables) and radio.range_m is radio.loss is None

    @cached_property
    def events_file(self) -> Path | None:
        """As it was when first read, so that no later revision depends on the folder."""
        try:
            path = self.paths.get("events.csv")
            return HeldFile.of(str(path), path.read_bytes()) if path else None
        except OSError as error:
            raise UserError(f"{error.filename}: {error.strerror}") from None

    @cached_property
    def script(self) -> dict[int, dict[str, Path]]:
        """The files of each `revisions/ROUND/`, by rising round."""
        return read_script(self.folder) if "site.toml" in self.paths else {}

    @cached_property
    def roster(self) -> list[tuple[int, int]]:
        """The numbers of the sensors that are in use, as ranges without their stops."""
        return [(0, self.sensors)]

    @cached_property
    def relays(self) -> list[tuple[int, int]]:
        """The ranges of the roster that measure nothing."""
        return [] if self.settings.bridge else ranges_of(self.channel_of == RELAY)

    @cached_property
    def measuring(self) -> list[tuple[int, int]]:
        """The rest of the roster."""
        edges = np.setxor1d(np.array(self.roster, np.int64), np.array(self.relays, np.int64))
        return [(start, stop) for start, stop in edges.reshape(-1, 2).tolist()]

    def measures(self, nodes: ArrayLike) -> NDArray[np.bool_]:
        return within(np.ravel(self.measuring), nodes)

    @cached_property
    def fed(self) -> list[tuple[int, int]]:
        """The ranges of the roster that a feed reads beside the mesh."""
        if not self.settings.has_fed_channels:
            return []
        is_fed = np.array([*(channel.fed for channel in self.channels), False])[self.channel_of]
        return ranges_of(is_fed & self.in_use(np.arange(self.sensors)))

    def is_fed(self, nodes: ArrayLike) -> NDArray[np.bool_]:
        return within(np.ravel(self.fed), nodes)

    @property
    def with_both_sides(self) -> "Site":
        return self

    def side(self, fed: bool = False) -> "Site":
        """That of the fed channels, or else that of the log's rounds. Most sites have only the latter."""
        return self._sides[fed] if fed or self.has_sides else self

    @property
    def sides(self) -> list["Site"]:
        return self._sides if self.has_sides else [self]

    @cached_property
    def _sides(self) -> list["Site"]:
        return [cast(Site, SiteSide(self, fed)) for fed in (False, True)]

    @cached_property
    def rows(self) -> list[int]:
        """By gateway, the `row` of the real gateway's process. A later one takes over from a retired one."""
        return list(range(self.gateways))

    def gateway_in(self, row: int) -> int | None:
        used = self.in_use(self.sensors + np.arange(self.gateways))
        return next((gateway for gateway, own in enumerate(self.rows) if own == row and used[gateway]), None)

    @cached_property
    def order(self) -> NDArray[np.int64] | None:
        """Each sensor's place in the roster; None if that goes by their numbers."""
        return None

    def in_use(self, nodes: ArrayLike) -> NDArray[np.bool_]:
        return np.ones(len(np.asarray(nodes)), bool)

    def last_with(self, sensor: int) -> "Site":
        """This site or, if the sensor is retired, the last revision's that had it."""
        site = self
        while site.previous and not site.in_use([sensor])[0]:
            site = site.previous
        return site

    def regauged(self, sensors: NDArray[np.int64]) -> NDArray[np.bool_]:
        """Which of them this revision has added, or given another `gauging`."""
        return np.zeros(len(sensors), bool)

    @cached_property
    def tables_digest(self) -> bytes:
        """Equal for rosters that mean the same, however they are written."""
        return b""

    def addresses(self, nodes: ArrayLike) -> NDArray[np.int64]:
        """What the radios call these nodes. A sensor's address is its number."""
        return np.asarray(nodes, np.int64)

    def lineage(self) -> list["Site"]:
        """The site under every revision up to this one."""
        sites = [self]
        while sites[-1].previous:
            sites.append(sites[-1].previous)
        return sites[::-1]

    def revisions_after(self, revision: int) -> list["Site"]:
        """The site under each revision after that one, in order."""
        site, sites = self, []
        while site.previous and site.revision > revision:
            sites.append(site)
            site = site.previous
        return sites[::-1]

    @cached_property
    def resurveyed(self) -> bool:
        """False if every gateway's survey is sure to be that of the revision before."""
        return True

    @cached_property
    def installed(self) -> frozenset[int]:
        """The addresses of the nodes whose flash an installer writes by hand for this revision."""
        return frozenset()

    @cached_property
    def timed(self) -> "Site":
        """The revision whose depth the mesh's timing was made for. Another means that all is reinstalled."""
        return self

    @property
    def reads_by(self) -> ReadingsSettings:
        """How this machine's readings file is read."""
        return self.settings.readings

    @property
    def numbered(self) -> bool:
        """Whether it has a readings file whose records have no times."""
        return self.recording is not None and not self.recording.contents(self.reads_by).timeline

    @property
    def scripted_names(self) -> set[str]:
        """Of the nodes that the folder's `revisions/` list."""
        return set()

    @property
    def passed_events(self) -> list[str]:
        """The names in its events that are no node's here."""
        return []

    def installed_after(self, revision: int) -> frozenset[int]:
        return frozenset[int]().union(*(site.installed for site in self.lineage()[revision + 1 :]))

    def numbers_of(self, earlier: "Site") -> NDArray[np.int64]:
        """Of each node of an earlier revision. Only the gateways' move, as they follow the sensors'."""
        return np.append(np.arange(earlier.sensors), self.sensors + np.arange(earlier.gateways))

    def has_nodes_of(self, other: "Site") -> bool:
        """Whether both have the same names, under the same numbers."""
        if self.settings.bridge and self.settings.bridge == other.settings.bridge and not other.renumbered:
            return True
        return self.sensors == other.sensors and list(self.names) == list(other.names)

    @property
    @abstractmethod
    def rounds(self) -> int: ...

    @property
    def has_file(self) -> bool:
        """Whether its readings come from a file on this machine."""
        return self.recording is not None and not self.settings.bridge

    @property
    def first_round(self) -> int:
        return self.in_log.first_round

    @property
    def file_dating(self) -> Dating:
        """By this machine's readings file."""
        if not self.recording:
            return Dating(0, None, self.round_seconds)
        contents = self.recording.contents(self.reads_by)
        return Dating(self.first_round, contents.start, contents.interval_s or self.round_seconds)

    @property
    def dating(self) -> Dating:
        if not (datings := self.in_log.datings):
            return self.file_dating
        return next((each for since, each in reversed(datings) if since <= self.revision), datings[0][1])

    @property
    def start(self) -> datetime | None:
        """The UTC time of the first record; None if the readings have no dates."""
        return self.dating.start

    @property
    def interval_s(self) -> float:
        """The readings' time that one round stands for: `round_seconds`, but 3,600 for hourly records."""
        return self.dating.interval_s

    def time_of(self, number: int) -> datetime | None:
        """When a round's readings were taken, if they say. Stamp rounds with this, not by `round_seconds`."""
        return self.dating.time_of(number)

    def _in_rounds(self, records: Readings) -> Readings:
        first = self.first_round
        return lambda number: records(number - first)

    @cached_property
    @abstractmethod
    def channel_of(self) -> NDArray[np.int32]: ...

    @cached_property
    def channel_sizes(self) -> dict[str, int]:
        """How many sensors of the roster each channel has."""
        in_use = self.channel_of[self.measures(np.arange(self.sensors))]
        counts = np.bincount(in_use, minlength=len(self.channels)).tolist()
        return {channel.name: count for channel, count in zip(self.channels, counts, strict=True)}

    @cached_property
    def values_are(self) -> list[ValuesAre]:
        """By channel, the most that any of its sensors subtracts."""
        sensors = np.arange(self.sensors)
        zeroed, compensated = (
            self.channel_of[terms(sensors) != 0] for terms in (self.zeros, self.per_kelvin)
        )
        return [
            "compensated" if channel in compensated else "zeroed" if channel in zeroed else "raw"
            for channel in range(len(self.channels))
        ]

    @property
    def judges_drift(self) -> bool:
        return any(channel.drift for channel in self.channels)

    @property
    def zero(self) -> NDArray[np.float64]:
        return self.zeros(np.arange(self.sensors))

    @cached_property
    @abstractmethod
    def home(self) -> NDArray[np.int32]:
        """For each sensor, the row of the gateway at the end of its cheapest path; -1 without a path."""

    @cached_property
    @abstractmethod
    def events(self) -> list[FaultEvent]:
        """In the order in which they apply."""

    @abstractmethod
    def number(self, name: str) -> int:
        """The node that has this name. Raises KeyError if none has."""

    @abstractmethod
    def find(self, name: str) -> int:
        """As `number`, for a name that someone typed. -1 for one to pass over; else LookupError says why."""

    @abstractmethod
    def positions(self, nodes: ArrayLike) -> NDArray[np.float64]:
        """A row of x, y and z in metres for each node."""

    @abstractmethod
    def links(self, nodes: ArrayLike) -> Links:
        """Every link that touches these nodes, as it stands before round 0."""

    @abstractmethod
    def raw_bytes(self, nodes: ArrayLike) -> NDArray[np.float64]:
        """What raw collection spends on one reading of each node; 0 for a gateway, or without a path."""

    @abstractmethod
    def values(self, nodes: ArrayLike) -> Readings:
        """Like `readings`, but in the channels' units, and before the baseline is subtracted."""

    @abstractmethod
    def temperatures(self, nodes: ArrayLike) -> Readings:
        """Each sensor's own, in °C."""

    def _in_range(self, nodes: ArrayLike, values: Readings) -> Readings:
        channels, of = (
            self.channels,
            self.channels_of(np.minimum(np.asarray(nodes, np.int64), self.sensors - 1)),
        )
        if self.relays:
            return lambda number: np.where(of == RELAY, np.nan, in_range(values(number), channels, of))
        return lambda number: in_range(values(number), channels, of)

    def _unspent(self, nodes: ArrayLike, records: Readings) -> Readings:
        values = self._in_rounds(records)
        spent = {number: np.isin(nodes, self.named(names)) for number, names in self.in_log.spent.items()}
        return lambda n: np.where(spent[n], np.nan, values(n)) if n in spent else values(n)

    def _sensor_names(self, nodes: NDArray[np.int64]) -> list[str]:
        """Empty for a gateway, or a retired sensor."""
        wanted = self.in_use(nodes) & (nodes < self.sensors)
        return [self.names[node] if want else "" for node, want in zip(nodes.tolist(), wanted, strict=True)]

    def _recorded_temperatures(self, nodes: NDArray[np.int64]) -> Readings:
        if not (self.thermometers and self.recording and self.gauges):
            return no_readings(len(nodes))
        gauges, rounds = self.gauges.read_by(self.reads_by), self.recording.contents(self.reads_by)
        return self._in_rounds(self.thermometers.values(gauges, rounds, self._sensor_names(nodes)))

    def named(self, names: Sequence[str]) -> NDArray[np.int64]:
        """The nodes whose readings another revision's sensors get. An unknown name gets a gateway's: none."""
        nodes = np.full(len(names), self.sensors)
        for row, name in enumerate(names):
            with suppress(KeyError):
                nodes[row] = self.number(name)
        return nodes

    def zeros(self, sensors: ArrayLike) -> NDArray[np.float64]:
        return np.zeros(len(np.asarray(sensors)))

    def per_kelvin(self, sensors: ArrayLike) -> NDArray[np.float64]:
        return np.zeros(len(np.asarray(sensors)))

    @cached_property
    def own_mah(self) -> Mapping[int, float]:
        """The batteries that are not the site's, by sensor."""
        return {}

    def capacities_mah(self, sensors: ArrayLike) -> NDArray[np.float64]:
        capacities = np.full(len(sensors := np.asarray(sensors, np.int64)), float(self.battery.capacity_mah))
        own = np.isin(sensors, list(self.own_mah))
        capacities[own] = [self.own_mah[each] for each in sensors[own].tolist()]
        return capacities

    def capacity_mah(self, sensor: int) -> float:
        return self.own_mah.get(sensor, self.battery.capacity_mah)

    def batteries(self, sensors: ArrayLike) -> NDArray[np.float64]:
        """How many of the site's batteries each one's is worth. Its charge wears it that much less."""
        return self.capacities_mah(sensors) / self.battery.capacity_mah

    def sensors_in_blocks(self) -> Iterator[NDArray[np.int64]]:
        """Every sensor's number, so many at a time that what is worked out for them takes little memory."""
        for low in range(0, self.sensors, _BLOCK):
            yield np.arange(low, min(low + _BLOCK, self.sensors))

    def gauging(self, sensors: ArrayLike) -> NDArray[np.float64]:
        """A row for each thing that a sensor must be told of. A renamed channel keeps its lane."""
        terms = self.lanes_of, self.zeros, self.per_kelvin, self.resolutions
        return np.array([each(sensors) for each in terms])

    def subtracts_otherwise(self, other: "Site", sensors: NDArray[np.int64]) -> NDArray[np.bool_]:
        """Which of them are in use under both revisions, with two baselines. Each may be two gauges."""
        both = np.asarray(self.in_use(sensors) & other.in_use(sensors))
        own = sensors[both]
        both[both] = (self.zeros(own) != other.zeros(own)) | (self.per_kelvin(own) != other.per_kelvin(own))
        return both

    def learning(self, sensors: NDArray[np.int64]) -> NDArray[np.bool_]:
        """Which of them have a period of learning open. They may be later revisions' sensors."""
        chosen, learning = np.zeros(len(sensors), bool), self.settings.learning
        if learning:
            own = self.measures(sensors)
            channels = np.array([learning.all or each.name in learning.channels for each in self.channels])
            chosen[own] = channels[self.channels_of(sensors[own])]
            chosen |= own & np.isin(sensors, self.named(learning.sensors))
        return chosen

    def learning_changes(self, sensors: NDArray[np.int64]) -> NDArray[np.int64]:
        """How many revisions up to this one have opened or closed each one's period."""
        changes = np.zeros(len(sensors), np.int64)
        for site in self.lineage():
            changes += site.learning(sensors) != changes % 2
        return changes

    def _require_learners(self) -> None:
        for name in self.settings.learning.sensors if self.settings.learning else ():
            if self.named([name])[0] >= self.sensors:
                raise UserError(f"site.toml: [learning] names {name!r}, which is no sensor of the roster")

    def lanes_of(self, sensors: ArrayLike) -> NDArray[np.int32]:
        return np.array([*self.lanes, 0], np.int32)[self.channels_of(sensors)]

    def channel_names(self, sensors: ArrayLike) -> NDArray[np.str_]:
        names = [channel.name for channel in self.channels] + [RELAY_NAME] * bool(self.relays)
        return np.array(names)[self.channels_of(sensors)]

    def sample_uc(self, sensors: ArrayLike) -> NDArray[np.float64]:
        return np.array([*(channel.sample_uc for channel in self.channels), 0.0])[self.channels_of(sensors)]

    def collected_bytes(self, sensors: ArrayLike) -> NDArray[np.float64]:
        """As `raw_bytes`, but 0 for a relay."""
        return self.raw_bytes(sensors) * self.measures(sensors)

    def resolutions(self, sensors: ArrayLike) -> NDArray[np.float64]:
        """A relay's is 0, which gives no reading."""
        return np.array([*(channel.resolution for channel in self.channels), 0.0])[self.channels_of(sensors)]

    def readings(self, nodes: ArrayLike) -> Readings:
        """A function from a round to these nodes' readings in steps. NaN is none, as for any gateway."""
        return self.measured(nodes, self.values(nodes), lambda: self.temperatures(nodes))

    def measured(self, nodes: ArrayLike, values: Readings, thermometers: Callable[[], Readings]) -> Readings:
        """Those values in steps, under this revision's baselines and resolutions."""
        sensors = np.minimum(np.asarray(nodes, np.int64), self.sensors - 1)
        _, zeros, per_kelvin, resolutions = self.gauging(sensors)
        if not per_kelvin.any():
            return lambda number: to_steps(values(number), zeros, resolutions)
        celsius = thermometers()
        return lambda n: to_steps(values(n), baselines(zeros, per_kelvin, celsius(n)), resolutions)

    @abstractmethod
    def members(self, gateway_row: int) -> NDArray[np.int64]:
        """The sensors whose home this gateway is, rising."""

    @abstractmethod
    def owner(self, hosts: int, nodes: ArrayLike, cut_across: bool = False) -> NDArray[np.int64]:
        """The host that simulates each node.

        Hosts get whole gateways with their sensors. With more hosts than gateways, or with `cut_across`,
        they get slices of about equal size instead.
        """

    @abstractmethod
    def share(self, hosts: int, index: int, cut_across: bool = False) -> NDArray[np.int64]:
        """The nodes that `owner` gives to one host, rising."""

    @abstractmethod
    def check(self) -> list[str]:
        """Read everything. Raises UserError for a fault, and returns what the user should be told."""

    @abstractmethod
    def _roster_identity(self) -> object: ...

    @cached_property
    def fingerprint(self) -> str:
        """A digest of all that gives a verdict its meaning: the round's length, the queries, the roster."""
        queries = [
            (
                each.name,
                each.unit,
                each.resolution,
                each.k,
                each.threshold_steps,
                each.top,
                *map(tuple, each.limits),
                *["fed"] * each.fed,
            )
            for each in self.channels
        ]
        identity = self.round_slots, queries, self._roster_identity()
        return hashlib.sha256(ascii(identity).encode()).hexdigest()[:32]

    @property
    def stranded(self) -> NDArray[np.bool_]:
        """By sensor, whether it needs a path to a gateway and has none."""
        return np.asarray((self.home < 0) & ~self.is_fed(np.arange(self.sensors)))

    def home_of(self, nodes: ArrayLike) -> NDArray[np.int64]:
        """The gateway row of each node. A gateway is its own home."""
        return np.concatenate([self.home, np.arange(self.gateways)], dtype=np.int64)[
            np.asarray(nodes, np.int64)
        ]

    def channels_of(self, sensors: ArrayLike) -> NDArray[np.int32]:
        """Part of `channel_of`, for a process that has no use for the whole."""
        return self.channel_of[np.asarray(sensors, np.int64)]

    def neighbour_gateways(self, gateway_row: int) -> list[int]:
        """The rows of the other gateways whose meshes have a link to this one's."""
        return self._neighbour_gateways[gateway_row]

    @cached_property
    def _neighbour_gateways(self) -> list[list[int]]:
        """For all at once, as each gateway's by itself would take a sweep over all links."""
        homes = self.home_of(nodes := np.arange(self.sensors + self.gateways)).astype(np.int32)
        one, other = (homes[ends] for ends in self.links(nodes)[:2])
        border = (one != other) & (one >= 0) & (other >= 0)
        found: list[set[int]] = [set() for _ in range(self.gateways)]
        for a, b in np.unique(np.column_stack([one[border], other[border]]), axis=0).tolist():
            found[a].add(b)
            found[b].add(a)
        return [sorted(rows) for rows in found]

    def typical_nodes(self) -> NDArray[np.int64]:
        """Nodes among which every kind of mesh on this site is found."""
        return np.arange(self.sensors + self.gateways)

    @cached_property
    def extent(self) -> Extent:
        nodes = self.typical_nodes()
        links = self.links(nodes)
        links = links.where(links.loss < 1)
        ends = np.sort(np.concatenate([links.a, links.b]))
        degree = np.searchsorted(ends, nodes, "right") - np.searchsorted(ends, nodes)
        sensors, usual_loss = nodes < self.sensors, np.median(links.loss) if len(ends) else 0
        hops = self.raw_bytes(nodes) / float(hop_bytes(np.array(usual_loss)))
        if hops.max() > limits.ROOMY_HOPS:
            # No timing brings in a sensor behind a nearly dead link, and all others would wait for it.
            fewest = self._fewest_hops(nodes, links)
            hops = np.where(hops > limits.ROOMY_HOPS + RETRIED_HOPS * fewest, fewest, hops)
        counts = hops.max(), np.median(degree[sensors]), degree[sensors].max(), degree[~sensors].max()
        inner, shares = links.among(nodes), sensors / (degree - 1).clip(1)
        dependants = np.bincount(np.append(inner.a, inner.b), shares[np.append(inner.b, inner.a)], len(nodes))
        return Extent(*(max(1, round(float(count))) for count in (*counts, dependants[sensors].max())))

    def _fewest_hops(self, nodes: NDArray[np.int64], links: Links) -> NDArray[np.float64]:
        among = links.among(nodes)
        hops = search(among, np.ones(len(among.a)), len(nodes), np.flatnonzero(nodes >= self.sensors))[0]
        return np.where(np.isfinite(hops), hops, 0)

    def survey(self, gateway_row: int) -> Survey:
        gateway, own = self.sensors + gateway_row, self.members(gateway_row)
        nodes = self._widen(np.append(own, gateway), max(len(own), SURVEY_FOREIGN))
        a, b, loss = self.links(nodes).among(nodes)
        rows, peers = np.concatenate([a, b]), np.concatenate([b, a])
        order = np.argsort(rows * len(nodes) + peers)
        channel = self.channels_of(nodes[:-1])
        return Survey(
            gateway=int(self.addresses([gateway])[0]),
            nodes=self.addresses(nodes),
            own=np.isin(nodes, own),
            channel=np.append(channel, 0).astype(np.int32),
            sample_uc=np.append(self.sample_uc(nodes[:-1]), 0),
            batteries=np.append(self.batteries(nodes[:-1]), 1),
            starts=np.append(0, np.cumsum(np.bincount(rows, minlength=len(nodes)))),
            peers=peers[order].astype(np.int32),
            loss=np.tile(loss, 2)[order],
            row=gateway_row,
        )

    def _widen(self, nodes: NDArray[np.int64], wanted: int) -> NDArray[np.int64]:
        """Add up to `wanted` sensors, the fewest hops away first, and within a hop the best linked."""
        frontier = nodes
        while wanted and len(frontier):
            links = self.links(frontier)
            ends = np.concatenate([links.a, links.b])
            found, ties = np.unique(ends[(ends < self.sensors) & ~np.isin(ends, nodes)], return_counts=True)
            frontier = found[np.argsort(-ties, kind="stable")[:wanted]]
            nodes = np.concatenate([nodes, frontier])
            wanted -= len(frontier)
        return np.sort(nodes)


class SiteSide:
    """One side of a site that has a feed beside its mesh: the site as if the other's sensors were retired.

    So whatever judges, counts or alarms for a whole site does so for a side, with the same sensor numbers.
    It stands in for a `Site`, and asks the whole one for the rest. See journal/two-sides.md.
    """

    def __init__(self, whole: Site, fed: bool) -> None:
        self.whole, self.is_fed_side = whole, fed
        if fed:
            self.round_slots = whole.fed_round_slots
            self.round_seconds = self.interval_s = _seconds(self.round_slots)

    def __getattr__(self, name: str) -> Any:
        return getattr(self.whole, name)

    @property
    def previous(self) -> Site | None:
        return self.whole.previous and self.whole.previous.side(self.is_fed_side)

    def revisions_after(self, revision: int) -> list[Site]:
        return [each.side(self.is_fed_side) for each in self.whole.revisions_after(revision)]

    def in_use(self, nodes: ArrayLike) -> NDArray[np.bool_]:
        return np.asarray(self.whole.in_use(nodes) & (self.whole.is_fed(nodes) == self.is_fed_side))

    def measures(self, nodes: ArrayLike) -> NDArray[np.bool_]:
        return np.asarray(self.whole.measures(nodes) & (self.whole.is_fed(nodes) == self.is_fed_side))

    @cached_property
    def roster(self) -> list[tuple[int, int]]:
        return ranges_of(self.in_use(np.arange(self.whole.sensors)))

    @cached_property
    def measuring(self) -> list[tuple[int, int]]:
        return ranges_of(self.measures(np.arange(self.whole.sensors)))

    @property
    def relays(self) -> list[tuple[int, int]]:
        return [] if self.is_fed_side else self.whole.relays


def on_the_mesh(site: Site, sensor: int) -> str:
    """Why a feed may not read it."""
    return (
        f"{site.names[sensor]}, whose channel {site.channel_names([sensor])[0]} is on the mesh. {EITHER};"
        " put the loggers' sensors in channels with fed = true"
    )


def _seconds(slots: int) -> float:
    seconds = slots / SLOTS_PER_SECOND
    return int(seconds) if seconds.is_integer() else seconds
