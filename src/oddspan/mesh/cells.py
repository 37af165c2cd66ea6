"""When a node can be reached outside its planned cell.

Every node has one cell of its own in each period, given by its number alone, so a neighbour needs no shared
state to find it. How many of them it listens in depends on what it expects:

    every period   just after it has sent something, and just after a call was due
    every fourth   a trunk node whose call is overdue
    its bells      an idle twig, which nobody should need

Each set contains the next, so a caller that knows nothing of a node's state can still use its bells.
Slots here count from the start of the round.
"""

from functools import lru_cache
from typing import Final

from oddspan.mesh.route import PERIOD_SLOTS, PLANNED_FREQUENCIES, RETRY_PERIODS

ATTENTIVE_SLOTS: Final = 16 * PERIOD_SLOTS
"""How long a node listens in every period. It must outlast a parent's patience."""
SPARSE_PERIODS: Final = 4
BELL_STARTS: Final = (576, 736, 896, 1056, 1216, 1408, 1696, 2112)
"""In a 3,000-slot round; closest where repairs happen. Each costs every twig 22 µC a round."""
BELL_SPREAD_SLOTS: Final = 160


def _mix(node: int, time: int) -> int:
    mixed = (node * 0x9E3779B1 + time * 0x85EBCA6B) & 0xFFFFFFFF
    return (mixed ^ mixed >> 15) * 0x2C1B3C6D >> 24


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


def first_retry_period(parent_cell: int) -> int:
    """A parent polls for missed reports in the periods that end just before its own cell."""
    return max(0, ((parent_cell >> 4) - 2) // PERIOD_SLOTS - RETRY_PERIODS)


@lru_cache(maxsize=8)
def bell_starts(active_slots: int) -> tuple[int, ...]:
    return tuple(start * active_slots // 3000 for start in BELL_STARTS)


def bells(node: int, active_slots: int) -> tuple[int, ...]:
    spread = max(1, BELL_SPREAD_SLOTS * active_slots // 3000 - SPARSE_PERIODS * PERIOD_SLOTS)
    offset = _mix(node, -1) % spread
    cells = {next_sparse_cell(node, start + offset) for start in bell_starts(active_slots)}
    return tuple(sorted(cell for cell in cells if cell >> 4 < active_slots))
