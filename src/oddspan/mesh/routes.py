"""A sensor's part of a schedule, and the rest of what it keeps in flash."""

from typing import Final, NamedTuple

from msgspec import Struct
from msgspec.structs import replace

from oddspan.detect.bits import Reader, Writer
from oddspan.mesh.config.letters import Calibration
from oddspan.mesh.marks import SENSOR_BITS, SENSOR_MASK
from oddspan.mesh.medians import MedianFlash
from oddspan.mesh.meter import Meter
from oddspan.mesh.timetable import USUAL_SWEEPS
from oddspan.protocol.battery import NO_NEWS, LastNews
from oddspan.protocol.radio import LIFE_BITS
from oddspan.protocol.recorded import Archive
from oddspan.site.learning import Learner

ScheduleId = tuple[int, int]
"""Its author, and the round in which it was made. An installer's has -1, less its revision."""
NO_SCHEDULE: Final = (0, -(2**20))
WAKERS: Final = 2
"""So many of a sensor's fallback ways send it wake-ups and notices. With all, hubs would hear only
collisions."""
UNDECIDED: Final = 2**31
"""The start of a schedule that is still being sent."""
_FORMER_LIFE_BITS: Final = 24
"""In the names that 0.5.0 gave, which checkpoints and deposits still hold. No row needs so many."""


def author(row: int, life: int) -> int:
    """Begins the name of a gateway's schedule or plan. With no `life` it is the row, which is far shorter.

    A simulated gateway can live a round twice, and make something else in it, while a sensor on another
    host keeps the first. So each life of its host has authors of its own.
    """
    return (row + 1) << LIFE_BITS | life if life else row


def row_of(schedule: ScheduleId) -> int:
    """Of the gateway that made it."""
    named = schedule[0] >> LIFE_BITS or schedule[0] >> _FORMER_LIFE_BITS
    return named - 1 if named else schedule[0]


def write_schedule(out: Writer, schedule: ScheduleId) -> None:
    """In full, for a message that may be read in a later round."""
    out.number(schedule[0])
    out.signed(schedule[1], 10)


def read_schedule(source: Reader) -> ScheduleId:
    return source.number(), source.signed(10)


def write_marks(out: Writer, marks: frozenset[int], origin: int) -> None:
    versions = sorted({mark >> SENSOR_BITS for mark in marks})
    out.rising(versions)
    for version in versions:
        out.rising((mark & SENSOR_MASK for mark in marks if mark >> SENSOR_BITS == version), origin)


def read_marks(source: Reader, origin: int) -> frozenset[int]:
    return frozenset(
        version << SENSOR_BITS | sensor for version in source.rising() for sensor in source.rising(origin)
    )


class ScheduleNotice(NamedTuple):
    """That a schedule is about to start."""

    tag: int
    start: int

    def encode(self, number: int) -> bytes:
        return bytes((self.tag, min(255, max(0, self.start - number))))

    @staticmethod
    def decode(body: bytes, number: int) -> "ScheduleNotice":
        return ScheduleNotice(body[0], number + body[1])


NOTICE_BYTES: Final = 2


def tag_of(schedule: ScheduleId) -> int:
    """A byte that tells it from the schedules made about the same time, also by the gateways around."""
    return (schedule[1] + 37 * row_of(schedule)) % 256


def notice_of(schedule: ScheduleId, start: int) -> ScheduleNotice | None:
    return None if start == UNDECIDED else ScheduleNotice(tag_of(schedule), start)


class Family(NamedTuple):
    """A parent's run of cells. It is followed by the parent's confirmation, and both are tried again."""

    start: int
    cells: int
    tries: int

    def confirmation(self, attempt: int) -> int:
        return self.start + (self.cells + 1) * attempt + self.cells

    @property
    def end(self) -> int:
        return self.confirmation(self.tries - 1) + 1

    def overlaps(self, other: "Family") -> bool:
        return self.start < other.end and other.start < self.end


class Seat(NamedTuple):
    """A child's cells in its parent's family."""

    parent: int
    family: Family
    first: int
    cells: int


class Way(NamedTuple):
    node: int
    slot: int
    foreign: bool = False
    """It leads to another aggregator, from which even a copy goes by name to the gateway."""


class Backup(NamedTuple):
    """A node's part in each sweep of the backups. Slots count from that sweep's start."""

    first: int = 0
    step: int = 1
    width: int = 0
    """It listens in so many slots, each `step` after the last."""
    ways: tuple[Way, ...] = ()
    """Its parent, and then its helpers."""
    fading: bool = False
    """Links fade, so no try is repeated at once."""
    thrifty: bool = False
    """It is among the worst off, so it leaves out some sweeps."""

    @property
    def cells(self) -> range:
        return range(self.first, self.first + self.step * self.width, self.step)


class Neighbour(NamedTuple):
    node: int
    rank: int
    """0 for a gateway."""


class Branch(NamedTuple):
    """A child on the trunk."""

    node: int
    gap: int
    """How many slots before its parent it sends, in a pass without stretch."""


class TrunkRole(NamedTuple):
    """A place on the trunk."""

    parent: int
    lead: int
    """The sum of the gaps from here to the top."""
    gap: int
    span: int
    """The greatest lead on the trunk."""
    children: tuple[Branch, ...]
    turn: int = 0
    turns: int = 1
    """Its place among its parent's children, and their number. They take turns at their retries."""


class Detour(NamedTuple):
    """A way round a break beside a neighbour on the trunk."""

    neighbour: int
    nodes: tuple[int, ...]
    """A few escorts, and then that neighbour, or the node beyond it."""
    watches: tuple[int, ...]
    """Each escort's first."""


class SensorCluster(NamedTuple):
    """What an aggregator counts."""

    number: int
    members: frozenset[int]
    marks: frozenset[int] = frozenset()
    """Those that their values should bear, as the schedule is made."""


def write_cluster(out: Writer, cluster: SensorCluster, node: int) -> None:
    out.number(cluster.number, 4)
    out.rising(cluster.members, node)
    write_marks(out, cluster.marks, node)


def read_cluster(source: Reader, node: int) -> SensorCluster:
    return SensorCluster(source.number(4), frozenset(source.rising(node)), read_marks(source, node))


class Route(Struct, frozen=True, array_like=True):
    schedule: ScheduleId = NO_SCHEDULE
    start: int = 0
    """The first round in which it serves."""
    seat: Seat | None = None
    families: tuple[Family, ...] = ()
    backup: Backup = Backup()
    sweeps: int = USUAL_SWEEPS
    """Of the fallback, in which it listens."""
    role: TrunkRole | None = None
    cluster: SensorCluster | None = None
    """A sensor with a role and no cluster is a relay, which a mend has put on the trunk."""
    wants_census: bool = False
    """The gateway lacks its last report, so it sends that again once this route serves."""
    mended: int = 0
    """How many rounds after the schedule it was made, if a mend has changed it. The latest counts."""
    detours: tuple[Detour, ...] = ()
    watches: tuple[int, ...] = ()
    """If it lies on a detour, the slots in which it can be woken."""
    recount: bool = False
    """The gateway knows too little of the links, and wants a census in each `RECOUNT_PERIOD`."""

    @property
    def issued(self) -> int:
        """Of two routes, a sensor keeps the later."""
        made = self.schedule[1] + self.mended
        return made if self.start == UNDECIDED else max(self.start, made)

    def issued_in(self, number: int) -> "Route":
        return replace(self, mended=number - self.schedule[1])

    @property
    def parent(self) -> int | None:
        above = self.seat or self.role
        return above.parent if above else None


class Fallback(NamedTuple):
    """A way to the gateway that needs no schedule."""

    rank: int
    wakes: bool
    """Whether others count on it for beacons, when a whole region has lost the clock."""
    ways: tuple[Neighbour, ...]


class CensusLinks(NamedTuple):
    neighbours: tuple[int, ...]
    """Those whose probes a sensor counts."""
    turn: int
    """How many rounds after a census it reports."""


class Flash(Struct, array_like=True):
    depth: int
    """Its rank as installed, which times its cell in the downlink. So any gateway can write to it."""
    links: CensusLinks
    fallback: Fallback
    route: Route
    coming: Route | None = None
    calibration: Calibration | None = None
    plan: tuple[tuple[int, int, int], list[bytes]] | None = None
    """An aggregator's standing plan. Without it, its first round after a reboot would need a further pass."""
    learner: Learner | None = None
    meter: Meter = Meter()
    archive: Archive = Archive()
    is_lively: bool = False
    """Its gauge. Without that, one that sticks around a reboot would pass for a quiet one."""
    spares: tuple[Neighbour, ...] = ()
    """Beside a gateway: its other neighbours, each with its depth. They stay as installed."""
    news: LastNews = NO_NEWS
    contacts: bytes = b""
    """Its best neighbours with their depths, packed. They stay as installed."""
    last_round: int = 0
    """That it knew. After a reboot, that tells it roughly on which frequency the last lane's invites are."""
    medians: MedianFlash | None = None
    """A rival protocol's sensor takes none."""
    capacity_uc: float = 0
    """As installed, unless it has the site's battery."""
    briefing: tuple[tuple[int, int, int], list[bytes]] | None = None
    """The standing plan with which it begins its coming route."""
