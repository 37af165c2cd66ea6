"""The usual way of a value: in its holder's own cell, to its parent. These are the rules of both ends.

1. A parent listens in its family's cells. If it lacks any, it says which in one broadcast, its
   *confirmation*, and their senders try again at once, on another frequency.
2. A parent that lacks nobody need not say so. Its children overhear its own frame, the *echo*.
3. A fade outlasts those tries, so the cells are played again in a second *sweep*. That costs no idle
   listening: a parent knows whom it lacks, and its frame says *more* while it awaits them.
4. A child that has heard nothing asks in the second sweep, before it sends a copy by another way. If it has
   surely missed a confirmation, or has lately been lacked, it first listens for the next.
5. A first try keeps its frequency until it fails in two rounds running, and then takes that of its retry.
   Both ends see the failures, so they need not talk of it. If they ever differ, the next first tries fail,
   and they agree again.
6. An end that has lately lost many frames is in a *storm*, and uses all its tries unasked.
7. A round that is too short for a second sweep has no echo. Each family is confirmed twice, and a child that
   has heard nothing tries again unasked.

journal/mesh-cells.md has the gain of each rule.
"""

from typing import Final

from oddspan.mesh.collect.values import Values
from oddspan.mesh.mac.hopping import retry_frequency
from oddspan.mesh.mac.link import Link

RETRIES: Final = 2
"""In each of two sweeps, but for a storm. Where links fade there is one fewer, as it would be in vain."""
ABSENT_ROUNDS: Final = 3
"""A child that has been lacking for so many gets one retry, and no second sweep."""
LARGE_CELLS: Final = 6
"""A family of this size gets a confirmation besides the echo. That is cheaper than its children's doubts."""
_USUAL_LOSS: Final = 0.2
_LOSS_MEMORY: Final = 0.8


def first_try(link: Link, parent: int, slot: int, failed: int) -> int:
    """The cell, as in a LISTEN, of one that last failed in that round."""
    return slot << 4 | retry_frequency(parent, failed * link.timetable.round_slots + slot, 1)


def excess_losses(before: float, lost: int, tried: int) -> float:
    """The recent ones beyond the usual, after one more round."""
    return max(0, _LOSS_MEMORY * before + lost - _USUAL_LOSS * tried)


def question(link: Link, parent: int, confirmation: int) -> int:
    """The cell in which a child that has missed this one may ask for another."""
    return confirmation + 1 << 4 | retry_frequency(parent, link.base + confirmation + 1, 0)


def united(earlier: Values | None, later: Values) -> Values:
    return dict(sorted((earlier | later).items())) if earlier else later
