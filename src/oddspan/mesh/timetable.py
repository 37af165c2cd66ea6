"""The phases of a round, which all of a site's nodes share. A node is in one phase at a time.

    cells | backups | standing pass | calls ..........................
                        fallback sweeps |              downlink | trains

Each phase has a length that it would like, given the site's depth. Where the round is too short for all of
them they shrink alike, except that the trunk and its calls keep what they cannot do without.
"""

from dataclasses import dataclass
from typing import Final, NamedTuple

from oddspan.site.survey import Extent

RING_RANKS: Final = 32
"""A rank is a distance from the gateway, in so many parts of a hop."""
CALM_SWEEPS: Final = 2
USUAL_SWEEPS: Final = 3
ROUGH_SWEEPS: Final = 6
MOST_SWEEPS: Final = 8
"""Of the fallback. Each costs a sensor that listens in it 22 µC. All listen in the calm ones: with
only one, a dead aggregator costs its cluster twice as many readings."""
TRAIN_LANES: Final = 4
"""Trains that follow each other at a round's end, so that one sensor's helpers do not jam each other."""
HELPERS_LANE: Final = 2
"""Those before it are for a sensor's parent."""

_LEVEL_SLOTS: Final = 66
"""For the cells of a level of a cluster: four tries for a family of 15."""
_SPARED_PART: Final = 0.3
"""Of the backups' time goes to a second sweep of the cells, which spares them most of their loads."""
_LATE_PART: Final = 0.6
"""That sweep begins after this part of the cells' time. The later, the more fades are over by then."""
_LEAST_CELL_SLOTS: Final = 120
"""With less time the cells are played once."""
_CELL_LEVELS: Final = 5
"""Time is allowed for so many. A deeper cluster has smaller families, or fewer tries."""
_BACKUP_LEVEL_SLOTS: Final = 20
"""For a level of a cluster in a sweep of the backups."""
_BACKUP_SPANS: Final = 3
"""The backups last as long as so many sweeps that do not overlap."""
_LEAST_BACKUP_SLOTS: Final = 12
"""In shorter sweeps, repeats would jam the first tries. There is then only one."""
_SWEEP_SLOTS: Final = 55
"""From one sweep to the next."""
_HOP_SLOTS: Final = 26
"""For a hop of the trunk or of the fallback: a summary of six frames, twice over."""
_SPARE_HOPS: Final = 3
"""Beyond the survey's deepest sensor, for ways that avoid poor links."""
_TRUNK_HOPS: Final = 1.3
"""The trunk has so much more time than a sweep, since it goes round the worn."""
_LEAST_HOP_SLOTS: Final = 3
"""A frame, and the two slots that its receiver stays."""
_DOWNLINK_HOP_SLOTS: Final = 46
"""For a parcel of ten frames, and its parts' turns among the next hop's receivers."""
_TRAIN_SLOTS: Final = 40
"""A longer train costs its sender more, and lets a sensor without the clock scan more rarely."""
_BEAT_SLOTS: Final = 7
"""How often a trunk node listens while it waits. A shorter beat makes passes quicker and waiting dearer."""
_SYNC_SLOTS: Final = 4500
"""Clocks part by 1.1 ms in 110 s at worst, so a sensor may miss the time once if it comes this often."""
_TICK_SLOTS: Final = 3750
"""The most from one tick to the next. A tick is not repeated, so they come a little more often."""
_LEAST_CENSUS_SLOTS: Final = 64
_SAVING_PART: Final = 50
"""One part in so many of a round is left for the stations."""


CENSUS_ROUNDS: Final = 4
"""Few, as a sensor that the survey has left without a way loses the clock after about as many."""
CENSUS_PERIOD: Final = 2880
"""A census costs a sensor with 16 links 7,000 µC, and its reports cost each of six first relays as much
again."""
RECOUNT_PERIOD: Final = 320
"""The same for a mesh that wants more probes. All take the same rounds, as a census shortens the calls."""


def last_census(number: int, ordered: int) -> int:
    """The first round of the latest to have begun by this one. `ordered` is that of one out of turn."""
    return max(number - number % CENSUS_PERIOD, ordered if ordered <= number else 0)


class Sweeps(NamedTuple):
    """Within a sweep, those further from the gateway listen first."""

    start: int
    span: int
    period: int


@dataclass(frozen=True)
class Timetable:
    round_slots: int
    busy_slots: int
    """The rest of a long round is idle, but for its ticks."""
    ranks: int
    late_sweep: int
    """So many slots after the cells they are played again. 0 if there is no time for that."""
    backups: range
    """Its step is the length of a sweep of the backups. The cells end at its start, and the trunk begins at
    its stop."""
    trunk_end: int
    fallback: Sweeps
    deadline: int
    """For the gateway's last Answer."""
    census: int
    downlink: int
    trains: int
    train_slots: int
    beat: int

    @staticmethod
    def of(round_slots: int, extent: Extent) -> "Timetable":
        hops = extent.hops + _SPARE_HOPS
        busy = round_slots if round_slots <= _SYNC_SLOTS else min(_SYNC_SLOTS, round_slots * 3 // 4)
        # Where most sensors hear only a gateway, or all hear one, that needs a cell for each.
        direct = extent.gateway_links * (1 in (extent.usual_links, extent.hops))
        crowd = extent.usual_links // 2  # Each sensor in earshot needs the air for a frame and its retries.
        family = max(direct, extent.dependants)
        cells = max(_LEVEL_SLOTS * min(extent.hops + 1, _CELL_LEVELS), 4 * family, 3 * crowd)
        backup, hop = _BACKUP_LEVEL_SLOTS * min(extent.hops + 1, _CELL_LEVELS), _HOP_SLOTS * hops
        backup = max(backup, direct, crowd)
        # The hops come three times: the standing pass with its fallback, and a further pass down and up.
        scale = min(
            1, 0.9 * busy / (cells + _BACKUP_SPANS * backup + (2 + MOST_SWEEPS) * _SWEEP_SLOTS + 3 * hop)
        )
        span = trunk = max(int(hop * scale), min(_LEAST_HOP_SLOTS * 3 // 2 * hops, busy // 2))
        trunk = max(trunk, int(_TRUNK_HOPS * hop * scale))
        period, backup = max(2, int(_SWEEP_SLOTS * scale)), max(2, int(backup * scale))
        cells = max(int(cells * scale), min(cells, busy // 8), min(2 * direct, busy // 2))
        late_sweep = 0
        if cells >= _LEAST_CELL_SLOTS:
            spared = int(backup * _SPARED_PART)
            cells, backup = cells + _BACKUP_SPANS * spared, backup - spared
            late_sweep = int(cells * _LATE_PART)
        sweep = backup if backup >= _LEAST_BACKUP_SLOTS else _BACKUP_SPANS * backup
        backups = range(cells, cells + _BACKUP_SPANS * backup, sweep)
        fallback = Sweeps(backups.stop + 2 * period + trunk - span, span, period)
        train_slots = max(2, min(_TRAIN_SLOTS, busy // 64))
        trains = busy - TRAIN_LANES * train_slots - 1
        calls = fallback.start + span + USUAL_SWEEPS * period
        # A gateway that still awaited the last sweep would miss its neighbours' cells in every round.
        swept = min(calls + (MOST_SWEEPS - USUAL_SWEEPS) * period, (calls + trains) // 2)
        return Timetable(
            round_slots=round_slots,
            busy_slots=busy,
            ranks=RING_RANKS * hops,
            late_sweep=late_sweep,
            backups=backups,
            trunk_end=backups.stop + trunk,
            fallback=fallback,
            deadline=busy - max(10, busy // _SAVING_PART),
            # Probes collide as the square of the neighbours. A sparse mesh needs the time for calls.
            census=max(calls, trains - min(busy // 6, _LEAST_CENSUS_SLOTS + extent.most_links**2)),
            downlink=max(max(calls, swept) + train_slots, trains - train_slots - _DOWNLINK_HOP_SLOTS * hops),
            trains=trains,
            train_slots=train_slots,
            beat=max(1, min(_BEAT_SLOTS, trunk // hops // 3)),
        )

    @property
    def ticks(self) -> list[int]:
        """The starts of the waves in which a long round hands the time down."""
        idle = self.round_slots - self.busy_slots
        count = -(-idle // _TICK_SLOTS)
        return [self.busy_slots + idle * each // count for each in range(count)]

    @property
    def pause(self) -> range:
        """Between the two sweeps of the cells. All planned families end by its start."""
        return range(self.backups.start - self.late_sweep, self.late_sweep)

    def is_last_sweep(self, slot: int) -> bool:
        """Whether a family that begins then will not be played again."""
        return not self.late_sweep or slot + self.late_sweep >= self.backups.start

    @property
    def backup_sweeps(self) -> range:
        """Their starts. Each overlaps half of the last."""
        return range(self.backups.start, self.backups.stop - self.backups.step + 1, self.backups.step // 2)

    def fallback_cells(self, rank: int, sweeps: int) -> range:
        start, span, period = self.fallback
        first = start + span * max(0, self.ranks - rank) // self.ranks
        return range(first, min(first + period * sweeps, self.census), period)

    def fallback_end(self, sweeps: int) -> int:
        """A first call is due then."""
        start, span, period = self.fallback
        return min(self.census, start + span + period * (2 * sweeps - 1) // 2)

    @property
    def last_call(self) -> int:
        """A later one would hardly be answered in time."""
        return max(self.downlink, min(self.trains, self.deadline - (self.trunk_end - self.backups.stop) // 2))

    @property
    def longest_trunk_hops(self) -> int:
        """Over more, a standing pass is not over by the downlink."""
        return (self.downlink - self.backups.stop) // (self.beat + _LEAST_HOP_SLOTS)

    def is_overrun_by(self, span: int) -> bool:
        """Whether a trunk with this greatest lead has too little time, as one through several meshes has."""
        return self.backups.stop + span > self.trunk_end

    def downlink_cell(self, rank: int) -> int:
        return self.downlink + (self.trains - self.train_slots - self.downlink) * rank // self.ranks

    def notice_cell(self, rank: int) -> int:
        return self.trains + TRAIN_LANES * self.train_slots * min(rank, self.ranks) // (self.ranks + 1)
