"""A node's place in its tree, and its place in time."""

from enum import IntEnum
from functools import lru_cache

from msgspec import Struct

from oddspan.mesh.mac.detours import Detours, Ways
from oddspan.mesh.mac.jobs import Jobs
from oddspan.mesh.timeline import Timeline


class Standing(IntEnum):
    """What a parent knows of a child."""

    LAPSED = 0
    """It has been silent for some rounds. It is listened for once a round, and never polled."""
    FADING = 1
    SILENT = 2
    """It was silent when last awaited. In this state and the next it still gets a few polls."""
    NEW = 3
    """It has asked to join, and may have joined another."""
    PROVEN = 4

    def after_silence(self) -> "Standing":
        return Standing(max(0, self - (2 if self >= Standing.NEW else 1)))


class Child(Struct, array_like=True):
    port: int
    """Its index among its parent's neighbours."""
    slot: int
    aggregator: bool = False
    standing: Standing = Standing.NEW


class Route(Struct, array_like=True):
    """A node's `slot` and `ring` never change while it has children, so they need never be told."""

    gateway: int
    """The row of the gateway that this branch leads to. Calls and waves keep it up to date."""
    parent: int
    """-1 for a gateway, and for a sensor without a route."""
    port: int
    slot: int
    ring: int
    """Hops from the gateway when it took this slot."""
    parent_slot: int = 0
    parent_ring: int = 0
    spine: bool = False
    children: dict[int, Child] = {}
    parent_spine: bool = False

    @property
    def under_aggregator(self) -> bool:
        """For sure. Another parent may be one too, and then its reports say so."""
        return self.parent_spine or not self.parent_ring

    @property
    def on_spine(self) -> bool:
        """In the place that it was appointed to, so that its slot says how far a call has to come."""
        return self.spine and self.parent_spine

    def proven_children(self) -> set[int]:
        return {node for node, child in self.children.items() if child.standing == Standing.PROVEN}

    def doubt_children(self) -> None:
        """They may have found other parents, so their silence would say nothing of their clocks."""
        for child in self.children.values():
            child.standing = min(child.standing, Standing.NEW)


@lru_cache(maxsize=4)
def _round_of(slot: int, round_slots: int) -> tuple[int, int, int]:
    """Its number, start and end. Simulated sensors share these objects, which keeps them in a cache."""
    number = slot // round_slots
    return number, number * round_slots, (number + 1) * round_slots


class Link:
    """What all of a node's exchanges share. Slots here count from round 0."""

    __slots__ = (
        "base",
        "detours",
        "end",
        "keeps",
        "node",
        "now",
        "origin",
        "post",
        "round",
        "route",
        "synced",
        "timeline",
    )

    def __init__(self, node: int, route: Route, timeline: Timeline) -> None:
        self.node, self.route, self.timeline = node, route, timeline
        self.now = self.round = self.base = self.end = 0
        self.origin = 0
        """Where first slots and windows count from: the round's `base`, unless it has started again."""
        self.keeps = False
        """The gateway has called off the next change of tree."""
        self.post: tuple[int, ...] = ()
        """The stretches of sensors for which letters follow in this round."""
        self.synced = 0
        """When it last took the time."""
        self.detours: Detours | None = None
        """Where links fade, and only while it is near the spine or the gateway."""

    @property
    def limit(self) -> int:
        """When it stops waiting for its children, so that its own report can still reach the gateway."""
        return self.base + self.timeline.deadline - self.timeline.lag(self.route.slot)

    def enter(self, slot: int) -> None:
        """Move to this slot, and to its round."""
        self.now, self.post, self.detours = slot, (), None
        self.round, self.base, self.end = _round_of(slot, self.timeline.round_slots)
        self.origin = self.base

    def open_detours(self, ways: Ways, jobs: Jobs, seldom: bool = False) -> None:
        """From when the spine reports here. One that is `seldom` needed may hear no wave to end them."""
        route, timeline = self.route, self.timeline
        start = self.origin + timeline.delay + max(route.slot, route.parent_slot) - timeline.gap
        if timeline.opens_shift(self.round):  # A new spine needs its briefing before it reports.
            start = self.origin
        stop = self.origin + timeline.top + timeline.delay * (2 if seldom else 3)
        self.detours = Detours(self, self.node, ways, range(start, stop, timeline.detour_beat), jobs, seldom)

    def close_detours(self) -> None:
        """It can still send by one."""
        if self.detours:
            self.detours.close()

    @property
    def is_early(self) -> bool:
        """A sensor that kept its slot in a rescue may have its turn in a wave before its parent's."""
        return self.timeline.lag(self.route.slot) <= self.timeline.lag(self.route.parent_slot)

    def next_cell(self, first: int, stride: int) -> int:
        """The earliest of `first`, `first + stride`... that has not passed."""
        return first if first >= self.now else self.now + (first - self.now) % stride
