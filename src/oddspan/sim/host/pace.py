"""How far a paced host may simulate at a given moment. No I/O; times are monotonic seconds.

Being behind the wall clock is no fault. A round's work comes in a bunch, so busy hosts lag together, and they
must go on waiting for each other. A neighbour is given up only if its connection drops, or if it has used up
a round's patience. It is waited for again once it has nearly caught up.

Waiting uses patience only while it makes the host late: the host whose wall clock is a little ahead waits
all the time. And a host that waits for one neighbour holds up the rest, so it tells them, and they give it
long enough to give that one up first.

A host that lags would skip through a gateway's wait for the station in no time at all, and so would a fast
one. So beyond the station's grant a wait passes at real time, as it would on a bridge, while patience lasts.
"""

from typing import Final

from oddspan.protocol.messages import NEVER
from oddspan.protocol.radio import SLOTS_PER_SECOND
from oddspan.sim.border import NeighbourHost
from oddspan.sim.medium import Medium

PATIENCE_ROUNDS: Final = 0.4
"""How much of a round's wall time a host will spend waiting for one neighbour, or for the stations."""
LEAST_PATIENCE_S: Final = 5.0
"""Longer than a silent connection lives, so a host that waits for a paused one is not given up with it."""
ON_TIME_ROUNDS: Final = 1 / 30
"""A host that lags the wall clock by less is on time."""
STRIDES: Final = 300
"""A host simulates a round in so many strides, as each wakes it and its neighbours, with cold caches. An
Answer can be a stride late."""
CATCH_UP_ROUNDS: Final = 5
"""Catching up on more, alone, does a mesh that is cut across hosts more harm than a reboot."""


def most_lag_slots(round_slots: int, slots_per_s: float) -> float:
    """A host that is further behind reboots at the cluster's clock, rather than catch up by simulating."""
    # At a high speed, rounds pass during any hiccup, and during the reboot itself.
    return max(CATCH_UP_ROUNDS * round_slots, LEAST_PATIENCE_S * slots_per_s)


class Pace:
    def __init__(self, medium: Medium, slots_per_s: float, now_s: float) -> None:
        self.ahead = False
        """It has come back ahead of the other hosts, so its wall clock stands until they are level."""
        self._medium = medium
        self._slots_per_s = slots_per_s
        self._round_slots = medium.world.round_slots
        self._stride_slots = max(1, self._round_slots // STRIDES)
        self._patience_s = max(LEAST_PATIENCE_S, PATIENCE_ROUNDS * self._round_slots / slots_per_s)
        # Busy hosts wait for each other for most of a round, and above real time no deadline presses.
        self._slow_patience_s = max(self._patience_s, PATIENCE_ROUNDS * self._round_slots / SLOTS_PER_SECOND)
        self._now_s = now_s
        self._target = float(medium.now)
        self._heard = 0
        self._free = float(medium.now)
        self._held_s = 0.0
        self._grant = 0
        self._waited_s: dict[NeighbourHost, float] = {}
        """In this round, and `_stuck_s` since the neighbour was last heard."""
        self._stuck_s: dict[NeighbourHost, float] = {}
        self._warned: set[NeighbourHost] = set()

    @property
    def target(self) -> int:
        """The slot that the wall clock has reached."""
        return int(self._target)

    def limit(self, call: int) -> int:
        """Where the last stride that is due ends. One ends at the slot `call` too, and with each round."""
        stride = self.target - self.target % self._round_slots % self._stride_slots
        return call if stride < call <= self.target else stride

    def target_at(self, now_s: float) -> int:
        """The same a moment after `update`, which a slice of simulating can make a long one."""
        return int(self._target + (now_s - self._now_s) * self._slots_per_s)

    def hear(self, pace: int) -> None:
        """Another host's wall clock has reached this slot. Clocks follow the one furthest on."""
        self._heard = max(self._heard, pace)

    def hear_neighbour(self, neighbour: NeighbourHost) -> None:
        self._stuck_s.pop(neighbour, None)
        if neighbour.said.held and not neighbour.silent:
            self._waited_s.pop(neighbour, None)
        if neighbour.silent and self._waited_s.get(neighbour, 0) < self._slow_patience_s:
            neighbour.silent = neighbour.horizon // 2 < self._medium.now - self._round_slots // 4

    def warn(self, neighbour: NeighbourHost) -> bool:
        """Whether to tell it now that another neighbour holds this host up. That is done once a round."""
        others_s = (waited_s for other, waited_s in self._waited_s.items() if other is not neighbour)
        due = neighbour not in self._warned and max(others_s, default=0) >= self._patience_s / 2
        if due:
            self._warned.add(neighbour)
        return due

    def left_behind(self, clock: int) -> bool:
        return clock - self._medium.now > most_lag_slots(self._round_slots, self._slots_per_s)

    def turn_round(self) -> None:
        self._waited_s.clear()
        self._warned.clear()
        if self._held_s < self._patience_s:
            self._held_s = 0

    def update(self, now_s: float, grant: int | None) -> None:
        """Account for the time since the medium last stopped. `grant` is None if no station is connected."""
        medium, passed_s, self._now_s = self._medium, now_s - self._now_s, now_s
        # Time lost beyond a round is not made up, unless other hosts have gone on meanwhile.
        furthest = medium.now if self.ahead else medium.now + self._round_slots
        self._target = min(max(self._target + passed_s * self._slots_per_s, self._heard), furthest)
        # A long gap means that this process was paused, which is nobody else's fault.
        blamed_s = min(passed_s, 1.0)
        late = self._target - medium.now >= ON_TIME_ROUNDS * self._round_slots
        for neighbour in medium.awaited:
            self._waited_s[neighbour] = waited_s = self._waited_s.get(neighbour, 0) + late * blamed_s
            self._stuck_s[neighbour] = stuck_s = self._stuck_s.get(neighbour, 0) + blamed_s
            neighbour.silent |= stuck_s >= self._patience_s or waited_s >= self._slow_patience_s
        if grant is not None and grant > self._grant + self._round_slots // 2:
            self._grant, self._held_s = grant, 0
        if self.held:
            self._held_s += blamed_s
        if medium.waiting:
            self._free = max(self._free, medium.now) + passed_s * SLOTS_PER_SECOND
        else:
            self._free = 0
        patient = grant is not None and self._held_s < self._patience_s
        medium.grant = max(grant or 0, int(self._free)) if patient else NEVER

    @property
    def held(self) -> bool:
        """Whether only the wait for a station keeps the medium from the wall clock."""
        medium = self._medium
        return medium.waiting and medium.grant <= medium.now < self.target

    def sleep_s(self, call: int) -> float:
        """How long nothing is due, unless a message comes. The slot `call` is not slept through."""
        medium = self._medium
        if medium.awaited or self.ahead:
            return 0.1
        slot = medium.next_slot + 1
        slot += -(slot % self._round_slots) % self._stride_slots
        slot = min(slot, call if call > medium.now else NEVER)
        due_s = (slot - self._target) / self._slots_per_s
        return max(due_s, 0.02 if self.held else 0.005)
