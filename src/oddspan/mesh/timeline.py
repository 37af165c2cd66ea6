"""When things happen in a round. Every node of a site has the same timeline, fixed at installation.

Slots here count from the start of the round. A node's *slot* is when it first reports; a gateway's is `top`.
Whatever goes down the tree reaches a node `lag(slot)` after it leaves the gateway.
"""

from collections.abc import Callable
from dataclasses import dataclass, replace
from functools import cache, cached_property, lru_cache
from itertools import count
from math import ceil, gcd
from typing import Final, NamedTuple, Self

from oddspan.mesh.radio import EXCHANGE_SLOTS
from oddspan.mesh.settings import Settings
from oddspan.site.survey import Extent

PATIENCE_PERIODS: Final = 12
"""Polls before a child counts as silent: 1 in 10,000 live ones at 30% loss. A dead one costs this wait."""
MOST_PORTS: Final = 24
"""The neighbours that get a slot of their own to join in, and a bit of their own in a confirmation."""
RETRY_SLOTS: Final = 4
"""After the join slots, for those whose acknowledgement was lost."""
APPOINT_SLOTS: Final = 8
WAVE_REPEATS: Final = 3
"""An aggregator's children take its silence for its death, so it repeats its wave."""
SPINE_STRIDE: Final = 3
"""Slots between the children of a spine node, whose reports can fill that many frames."""
SEARCH_STEPS: Final = 6
"""Enough to get round one dead aggregator. Each costs every sensor that is cut off up to 400 µC."""
WINDOWS: Final = 4
"""Chances of rescue in a round. Each costs every forwarder's child one idle listen."""
SHIFT_ROUNDS: Final = 96
"""Growing a tree costs a sensor about 1,500 µC. Longer shifts save on that, and wear relays less evenly."""
_PERIOD_SLOTS: Final = 12
_SHORT_SPELL_PERIODS: Final = 5
"""Polls outlast a link's bad spells if those are no longer than this."""
_SWEEPS_IN_A_SPELL: Final = 5
_LEAST_SWEEPS: Final = 8
_GAP_SLOTS: Final = 16
"""Between a child's slot and its parent's: enough for one poll, so that most losses delay nobody else."""
_LEAST_GAP_SLOTS: Final = 4
_LEAD_GAPS: Final = 3
"""The gateway's neighbour reports this much later, as its charge is too dear to spend on waiting."""
_FORWARDER_HOPS: Final = 4
"""Nearly all sensors are this near to the spine, if they have ample links."""
_AMPLE_LINKS: Final = 12
_SPINE_SLOTS: Final = 600
"""A deeper spine gets narrower gaps."""
_BEACON_SLOTS: Final = 44
"""A longer train costs its sender more, and lets a rebooted sensor scan more sparsely."""
_TICK_SLOTS: Final = 3000
"""Two clocks can part by the guard in 110 s, so this survives two lost ticks."""
_GROWTH_ROUNDS: Final = 27
"""A tree grows over about this many rounds, which keeps each one's bytes low."""
_DRAWN_OFFERS: Final = 3
"""Times the usual slots for offers. With fewer, a sensor amid a search hears only collisions."""
_DOOR_SLOTS: Final = 72
_SPARE_STEPS: Final = 10
_HURRIED_GAP_SLOTS: Final = 5


def _hurry(slots: int, gap: int) -> int:
    """What these slots of the standing pass shrink to, where little is sent."""
    return slots * _HURRIED_GAP_SLOTS // max(gap, 2 * _HURRIED_GAP_SLOTS)


@dataclass(frozen=True)
class Timeline:
    round_slots: int
    period: int
    """A node that is late, or that polls, does so this many slots after its last try."""
    beat: int
    """An aggregator listens for a call this often. It is coprime with the period, so no clash recurs."""
    gap: int
    top: int
    floor: int
    """Forwarders report before this slot wherever they are, so one can move along the spine in order."""
    ports: int
    offer_slots: int
    crowd_slots: int
    """When a tree grows in a dense mesh, so many offer at once that they need this many slots more."""
    windows: tuple[int, ...]
    """When each wave leaves the gateway. Offers follow once it has reached the leaves."""
    widest_search: int
    """Its steps: enough to run the length of a spine, if the round has room."""
    ticks: tuple[int, ...]
    """Further waves, in a long round, that only carry the time."""
    beacon_slots: int
    """How long a train of beacons stays on each of its two frequencies."""
    rings: int
    """The trains that fit before the round's last one."""
    hops: int
    growth_steps: int
    growth_pace: int
    """Steps in a round."""
    shift_rounds: int
    restart_steps: int
    sweeps: int = 0
    """How often the forwarders' slots come round. None, unless links fade for longer than polls can wait."""
    sweep: int = 0
    """Slots from one to the next."""
    detour_beat: int = 0

    @classmethod
    def of(cls, settings: Settings, extent: Extent) -> Self:
        slots, hops = settings.round_slots, extent.hops
        period = max(3, min(_PERIOD_SLOTS, slots // 60))
        ports = min(MOST_PORTS, max(extent.most_links, extent.gateway_links))
        levels = ceil(1.25 * hops) + 1
        gap = max(2, min(_GAP_SLOTS, min(_SPINE_SLOTS, slots // 5) // levels))
        gap -= gap == period  # Or every late child would share its parent's cell.
        floor = (
            min(hops, _FORWARDER_HOPS * ceil(_AMPLE_LINKS / max(1, extent.usual_links))) * (gap + ports // 2)
            + ports * SPINE_STRIDE
        )
        top = gap * (levels + _LEAD_GAPS) + floor
        top = min(max(top, extent.gateway_links + 4 * gap), slots * 2 // 5)
        offer_slots = max(3, min(6, ports))
        crowd_slots = max(0, min(48, extent.usual_links // 10) - offer_slots)
        step = offer_slots + ports + RETRY_SLOTS

        beat = max(period + 1, min(2 * period, 2 * _PERIOD_SLOTS) - 1)
        down, slack = _hurry(top, gap), (2 * PATIENCE_PERIODS + 9) * period + 3 * beat
        spacing = 2 * down + step + ports + slack - 27 * period
        # In a short round, a pass that has waited for the dead must still end before the only window.
        last, waited = (
            slots - down - step - WAVE_REPEATS - 1,
            top + (PATIENCE_PERIODS + 2) * period + 4 * beat,
        )
        first = max(top + period, min(waited, last), min(top + slack - 8 * period, last - 3 * step))
        starts = range(first, last + 1, spacing)
        widest_search = max(1, min(levels + 4, (slots - first - 2 * down) * 2 // 3 // (step + 3 * period)))

        beacon_slots = max(4, min(_BEACON_SLOTS, slots // 16 & ~1))
        train = 2 * beacon_slots + ports + RETRY_SLOTS
        rings = max(0, min(levels + 3, (slots - top) // train - 2, slots * 3 // 4 // train - 1))
        steps = ceil(2.5 * hops) + 24
        pace = max(
            1, min(ceil(steps / _GROWTH_ROUNDS), slots // 5 // (step + crowd_slots + ports + APPOINT_SLOTS))
        )
        return cls(
            round_slots=slots,
            period=period,
            beat=beat,
            gap=gap,
            top=top,
            floor=floor,
            ports=ports,
            offer_slots=offer_slots,
            crowd_slots=crowd_slots,
            windows=tuple(starts[:WINDOWS]),
            widest_search=widest_search,
            ticks=tuple(range(_TICK_SLOTS + top, slots - _TICK_SLOTS // 3, _TICK_SLOTS)),
            beacon_slots=beacon_slots,
            rings=rings,
            hops=hops,
            growth_steps=steps,
            growth_pace=pace,
            restart_steps=levels + 3,
            shift_rounds=max(SHIFT_ROUNDS, ceil(steps / pace) + 4),
        )._for_fades(round(settings.burst_slots))

    def _for_fades(self, spell: int) -> Self:
        """Make room for sweeps that outlast two spells in a row, and for polls that outlast most."""
        slots = self.round_slots
        sweep = max(spell // _SWEEPS_IN_A_SPELL, 2 * self.gap + SPINE_STRIDE * (self.ports + 2))
        sweep -= sweep % SPINE_STRIDE  # Or a spine node's cell could fall on a child's in every sweep.
        further = min(max(3 * spell, _LEAST_SWEEPS * sweep), slots * 11 // 30) // sweep
        if spell <= _SHORT_SPELL_PERIODS * self.period or further < 2:
            return self
        period = max(self.period, min(spell // 10, slots // 60))
        period += period == self.gap
        beat = self.beat if period == self.period else period + 1
        beats = count(min(period, 2 * _PERIOD_SLOTS - 1))
        fading = replace(
            self,
            sweeps=1 + further,
            sweep=sweep,
            period=period,
            beat=beat,
            detour_beat=next(each for each in beats if gcd(each, period * beat) == 1),
        )
        last = slots - self.lag(0) - self.step_slots - WAVE_REPEATS - 1
        windows = tuple(start + fading.delay for start in self.windows if start + fading.delay <= last)
        return replace(fading, windows=windows or (last,) * bool(self.windows))

    @cached_property
    def delay(self) -> int:
        """Aggregators report this long after their slots, when the sweeps are over."""
        return (self.sweeps - 1) * self.sweep + 2 * self.gap + 1 if self.sweeps else 0

    @cached_property
    def deadline(self) -> int:
        """The gateway stops collecting here, which leaves time for its last Answer and the verdict."""
        return self.round_slots - min(6 * EXCHANGE_SLOTS, self.round_slots // 6)

    @cached_property
    def restart(self) -> range:
        """In round 0, the steps that grow a tree at once if need be. The round starts again at their stop."""
        start = self.top + self.delay + (PATIENCE_PERIODS + 6) * self.period
        length = self.step_slots + self.crowd_slots + APPOINT_SLOTS
        stop = start + self.restart_steps * length
        return range(
            start,
            stop if stop + 2 * self.top + 2 * self.floor + self.delay < self.round_slots else start,
            length,
        )

    @cached_property
    def lag(self) -> Callable[[int], int]:
        return cache(lambda slot: self.descent(max(0, self.top - slot)))

    def child_slot(self, parent_slot: int, port: int, on_spine: bool) -> int:
        """Where time runs short, children share slots, and their parents wait."""
        slot = parent_slot - self.gap - port
        if on_spine:
            latest = max(self.floor, SPINE_STRIDE * MOST_PORTS + port) if port >= MOST_PORTS else self.floor
            latest -= (latest - parent_slot + 1) % SPINE_STRIDE
            slot = min(parent_slot - 2 * self.gap, latest) - port - (SPINE_STRIDE - 1) * min(port, MOST_PORTS)
        elif 2 * slot < parent_slot < 2 * (self.gap + self.ports) and port < self.ports and not self.sweeps:
            # A wave needs the child to be the earlier, so what time is left must last for more hops.
            slot = parent_slot - _LEAST_GAP_SLOTS - port % (1 + parent_slot // 4)
        else:  # Its retries must not fall on its parent's own cell.
            slot -= (self.gap % self.period + port - 1) // (self.period - 1)
        if slot >= 0:
            return slot
        return slot % self.sweep if self.sweeps else port % max(self.period, parent_slot)

    def head_start(self, slot: int) -> int:
        """By how much a node with this slot polls early for its forwarders, which are all in by then."""
        periods = (slot - self.floor - self.gap) // self.period
        return periods * self.period * (periods > 2 and not self.sweeps)

    def lead(self, parent_slot: int, slot: int, port: int) -> int:
        """By how much an aggregator answers a query before its parent. A slot may be of no use for that."""
        usual = self.gap <= parent_slot - slot <= (1 + _LEAD_GAPS) * self.gap + SPINE_STRIDE * self.ports // 2
        return parent_slot - slot if usual else self.gap + port % self.ports // 2

    def descent(self, span: int) -> int:
        """How long a call takes through leads that add up to this."""
        return _hurry(span, self.gap)

    @cached_property
    def tight_parts(self) -> int:
        """Where gaps are narrow, a call of so many parts leaves a relay no slot before its child's beat."""
        return self.descent(self.gap) * (self.gap < 2 * _HURRIED_GAP_SLOTS)

    def spine_slot(self, parent_slot: int, parent_ring: int, forks: int) -> int:
        """For a spine node's successor, after it has appointed `forks` others."""
        return max(0, parent_slot - self.gap * (1 + forks + _LEAD_GAPS * (parent_ring == 1)))

    @cached_property
    def join_slots(self) -> int:
        return self.ports + RETRY_SLOTS

    @cached_property
    def step_slots(self) -> int:
        """Offers, then the requests to join."""
        return self.offer_slots + self.join_slots

    def search(self, origin: int, window: int, depth: int = 1) -> "Search":
        return Search(self, origin + self.windows[window] + self.lag(0) + WAVE_REPEATS + 1, depth)

    @cached_property
    def train_slots(self) -> int:
        return 2 * self.beacon_slots + self.join_slots

    def train(self, ring: int | None = None) -> int:
        """When the nodes of a ring pass the clock on; or without one, the round's last train."""
        before_last = 0 if ring is None or not self.rings else self.rings - ring % self.rings
        return self.round_slots - (1 + before_last) * self.train_slots

    @cached_property
    def doors(self) -> range:
        """The slots from which each sensor draws its door. A short round has none."""
        count = min(_DOOR_SLOTS, self.round_slots // 40)
        doors = range(self.train() - count - 2, self.train() - 2)
        return (
            doors
            if self.windows and doors.start > self.windows[-1] + self.lag(0) + 2 * self.step_slots
            else range(0)
        )

    @cached_property
    def crowded(self) -> bool:
        """Whether a tick or a step of growth can precede the last wave: in a short round or a deep mesh."""
        first = min((*self.ticks, self._growth_start))
        return bool(self.windows) and first <= self.windows[-1] + self.lag(0)

    @property
    def _growth_slots(self) -> int:
        return self.step_slots + self.crowd_slots + self.ports + APPOINT_SLOTS

    @property
    def _growth_start(self) -> int:
        """Just before the last train; or in a short round, where that would meet the waves, before them."""
        slots = self.growth_pace * self._growth_slots
        start = (self.doors.start or self.train()) - slots
        if len(self.windows) == 1 and self.windows[0] > max(self.top + slots, start - self.lag(0)):
            return min(start, self.windows[0] - slots)
        return start

    def latest_offer(self, hops: int) -> int:
        """After this step of growth a sensor this far out must not tarry, or the tree would miss its edge."""
        return self.growth_steps - _SPARE_STEPS - 2 * max(0, self.hops - hops)

    @cached_property
    def growth(self) -> Callable[[int], list[tuple[int, int]]]:
        """The steps of growth that fall in a round, each with its slot."""
        return lru_cache(2)(lambda number: self._growth_by_rounds_left.get(self.rounds_left(number), []))

    @cached_property
    def _growth_by_rounds_left(self) -> dict[int, list[tuple[int, int]]]:
        pace = self.growth_pace
        rounds, length = ceil(self.growth_steps / pace), self._growth_slots
        start = self._growth_start
        if start <= self.top:  # The shortest rounds have no room for it, and only mend their first tree.
            return {}
        return {
            rounds - place: [(place * pace + each, start + each * length) for each in range(pace)]
            for place in range(rounds)
        }

    def shift(self, number: int) -> int:
        return (number + self.rounds_left(number)) // self.shift_rounds

    @cached_property
    def opens_shift(self) -> Callable[[int], bool]:
        return lru_cache(2)(lambda number: not self.rounds_left(number - 1))

    def rounds_left(self, number: int) -> int:
        """In this shift, after this round. The first shift ends early, as its tree is only the survey's."""
        return (ceil(self.growth_steps / self.growth_pace) + 2 - number) % self.shift_rounds


class Search(NamedTuple):
    """When things happen in one rescue. These slots count from round 0."""

    timeline: Timeline
    start: int
    depth: int
    """How many steps its offers take."""

    def offers(self, step: int) -> range:
        """The gateway gives each helper a slot. Those who pass offers on draw theirs, and need more."""
        first = self.timeline.offer_slots
        later = _DRAWN_OFFERS * first + self.timeline.crowd_slots
        stop = self.start + first + step * later
        return range(stop - (later if step else first), stop)

    def joins(self, step: int) -> int:
        """Those who offered last are asked first."""
        return self.offers(self.depth - 1).stop + (self.depth - 1 - step) * self.timeline.join_slots

    def joined_reply(self, level: int, node: int) -> int:
        """Of a sensor that has joined so many hops from a helper."""
        period = self.timeline.period
        return self.joins(-1) + max(0, self.depth - level) * (period + 1) + node % (period - 1)

    def reply(self, slot: int) -> int:
        """Of a helper, or a node above one, whose first slot this is. Few reply, so the gaps are narrow."""
        return self.joined_reply(0, 0) + _hurry(slot, self.timeline.gap)
