"""When a node can be reached outside its planned cell.

Every node has one cell of its own in each period, given by its number alone, so a neighbour needs no shared
state to find it. How many of them it listens in depends on what it expects:

    every period   just after it has sent something, and just after a call was due
    every fourth   a trunk node whose call is overdue
    its bells      an idle twig, which nobody should need

Tree bells mirror the twig's planned slot, so a child's come just after its parent's and one call can run down
a whole path. Two door bells depend on its number alone, and are among the fourths, so they serve a caller
that knows nothing of its state.
Slots here count from the start of the round.
"""

from typing import Final

from oddspan.mesh.route import PERIOD_SLOTS, PLANNED_FREQUENCIES, RETRY_PERIODS

ATTENTIVE_SLOTS: Final = 16 * PERIOD_SLOTS
"""How long after its appointment a trunk node listens for a call in every period."""
SPARSE_PERIODS: Final = 4
WAKE_FREQUENCY: Final = 15
WAKE_SLOTS: Final = 200
"""A sensor without the clock scans one slot in this many, so a wake-up lasts this long."""
_TREE_BELLS: Final = 6
"""Each bell costs every twig 22 µC a round. The slots below are those of a 3,000-slot round."""
_BELL_START: Final = 592
_BELL_GAP: Final = 256
_DOOR_STARTS: Final = (1180, 2100)
_STRAY_DOOR_STARTS: Final = (700, 940, 1450, 1750, 2400)
_DOOR_SPREAD: Final = 200
BELLS: Final = _TREE_BELLS + len(_DOOR_STARTS)


def _mix(node: int, time: int) -> int:
    mixed = (node * 0x9E3779B1 + time * 0x85EBCA6B) & 0xFFFFFFFF
    return (mixed ^ mixed >> 15) * 0x2C1B3C6D >> 24


def toss(node: int, time: int) -> int:
    """Eight bits that look random, and are the same in every run."""
    return _mix(node, time) & 0xFF


def own_cell(node: int, period: int) -> int:
    mixed = _mix(node, period)
    return (period * PERIOD_SLOTS + mixed % PERIOD_SLOTS) << 4 | PLANNED_FREQUENCIES + (mixed >> 4 & 7)


def appointed_cell(node: int, base: int, slot: int) -> int:
    """The frequency changes with the round, so that two appointments in one slot do not always collide."""
    return slot << 4 | PLANNED_FREQUENCIES + (_mix(node, base + slot) & 7)


def next_cell(node: int, slot: int) -> int:
    cell = own_cell(node, slot // PERIOD_SLOTS)
    return cell if cell >> 4 >= slot else own_cell(node, slot // PERIOD_SLOTS + 1)


def next_sparse_cell(node: int, slot: int) -> int:
    period = slot // PERIOD_SLOTS
    period += (node - period) % SPARSE_PERIODS
    cell = own_cell(node, period)
    return cell if cell >> 4 >= slot else own_cell(node, period + SPARSE_PERIODS)


def next_call_cell(node: int, base: int, slot: int, call_slot: int) -> int:
    """Where a trunk node that expects a call in `call_slot` next listens."""
    if slot <= call_slot:
        return appointed_cell(node, base, call_slot)
    cell = next_cell(node, slot)
    return cell if cell >> 4 < call_slot + ATTENTIVE_SLOTS else next_sparse_cell(node, slot)


def tick_cell(node: int, base: int, span_slots: int) -> int:
    """Where a relay gives the clock in the `span_slots` from `base`, after the work of a long round."""
    mixed = _mix(node, base)
    return (mixed >> 3) % span_slots << 4 | mixed & 7


def first_retry_period(parent_cell: int) -> int:
    """A parent polls for missed reports in the periods that end just before its own cell."""
    return max(0, ((parent_cell >> 4) - 2) // PERIOD_SLOTS - RETRY_PERIODS)


def _scaled(slot: int, active_slots: int) -> int:
    return slot * active_slots // 3000


def bell_span(active_slots: int) -> tuple[int, int, int]:
    """When the tree bells begin, how far apart a node's are, and when they end."""
    start, gap = _scaled(_BELL_START, active_slots), max(PERIOD_SLOTS, _scaled(_BELL_GAP, active_slots))
    return start, gap, start + _TREE_BELLS * gap


def door_bells(node: int, active_slots: int, stray: bool = False) -> list[int]:
    """A stray, which has lost touch with its parent or gateway, listens at more of them."""
    starts = sorted(_DOOR_STARTS + _STRAY_DOOR_STARTS) if stray else _DOOR_STARTS
    offset = _mix(node, -1) % _DOOR_SPREAD
    return [next_sparse_cell(node, _scaled(start + offset, active_slots)) for start in starts]


def bells(node: int, planned_slot: int | None, active_slots: int, stray: bool = False) -> tuple[int, ...]:
    """All of a twig's bells; without its planned slot, only its door bells."""
    found = set(door_bells(node, active_slots, stray))
    if planned_slot is not None:
        start, gap, stop = bell_span(active_slots)
        first = start + -planned_slot % gap + (_mix(node, -2) & 1) * PERIOD_SLOTS
        found.update(own_cell(node, slot // PERIOD_SLOTS) for slot in range(first, first + stop - start, gap))
    return tuple(sorted(cell for cell in found if cell >> 4 < active_slots))
