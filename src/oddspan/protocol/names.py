"""A round's name, and the proof that one round came after another.

The source names a round, and the log numbers it. A name is the id of a radio clock and a *tick*, that
clock's count of rounds. Ticks order the rounds of one clock. Between clocks, only a round's `after` does: the
names that its gateways knew before they took its readings. No wall clock takes part.
"""

from collections.abc import Iterable
from typing import Annotated, Final, NamedTuple

from msgspec import Meta

FIRST_CLOCK: Final = 0
"""That of simulated hosts, and of every round that was decided before rounds had names."""
CLOCK_BITS: Final = 48
"""A drawn id has at most so many, which JSON readers and spreadsheets keep exact."""
KEPT_CLOCKS: Final = 8
"""An `after` names so many clocks. With fewer, more verdicts would be late for want of proof."""

Clock = Annotated[int, Meta(ge=0, lt=2**CLOCK_BITS)]
Tick = Annotated[int, Meta(ge=0, le=2**40)]


class RoundName(NamedTuple):
    clock: Clock
    tick: Tick


Names = tuple[RoundName, ...]
"""At most one for each clock."""


def follows(name: RoundName, after: Names, other: RoundName) -> bool:
    """Whether the round with this `name` and `after` is proved to be later than the `other`."""
    if name.clock == other.clock:
        return name.tick > other.tick
    return any(clock == other.clock and tick >= other.tick for clock, tick in after)


def merged(known: Iterable[RoundName], names: Iterable[RoundName]) -> Names:
    """The highest tick of each of the clocks that were mentioned last, the very last at the end."""
    ticks: dict[int, int] = {}
    for clock, tick in (*known, *names):
        ticks[clock] = max(tick, ticks.pop(clock, tick))
    return tuple(RoundName(*each) for each in ticks.items())[-KEPT_CLOCKS:]
