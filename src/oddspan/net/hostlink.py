"""What hosts and stations say to each other, besides the frames that cross between hosts.

A host sends every station the same reports: its gateways' Answers, and how far its slot clock has come. A
station sends replies: words for gateways, the grant up to which a waiting gateway may run, and the cluster's
clock for hosts that start or lag.
"""

from typing import Final

from msgspec import Struct

from oddspan.log.calendar import Milliseconds
from oddspan.mesh.wire import Answer, Ask, Finish
from oddspan.net.health import HostHealth
from oddspan.sim.border import Slot
from oddspan.sim.medium import Outage

REPORT_S: Final = 1.0
"""A paced host reports at least this often, times `transport.stretch`, and each station answers."""


def stage(slot: Slot, round_slots: int) -> tuple[int, bool]:
    """The round, and whether its readings are taken. Until then a standstill can still put them off."""
    return slot // round_slots, slot % round_slots > 0


class HostToStation(Struct, tag="report", omit_defaults=True):
    slot: Slot
    """Its gateways will say nothing more before this slot. Until it runs: where its checkpoint ends."""
    running: bool = True
    told: list[Answer | Outage] = []
    waiting: bool = False
    """It would like to hear of every new grant."""
    pace: Slot = 0
    """The slot that its wall clock says it should have reached."""
    dark: list[int] = []
    """Its gateways that have no power."""
    health: HostHealth | None = None
    began: tuple[Milliseconds, Milliseconds] | None = None
    """In real time, when the round of `slot` began: how long ago, and at what Unix time by its clock."""


class StationToHost(Struct, tag="pulse", omit_defaults=True):
    term: int | None = None
    """Under which the station conducts, if it does. Hosts obey the highest among those connected."""
    words: list[tuple[int, Slot, Ask | Finish]] = []
    grant: Slot = 0
    clock: Slot | None = None
    """The slot in which a host should start. None while time stands still."""
    pace: Slot = 0
    call: Slot = 0
    """A host should report as soon as it reaches this slot, as the round is then refused."""


class Heard(Struct, array_like=True, tag="heard"):
    """A paced host's first words to a radio neighbour, which may have restarted since they last spoke."""

    before: Slot
    """Every frame that it has had from that neighbour was sent before this slot."""
