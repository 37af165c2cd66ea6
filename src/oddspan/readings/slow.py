"""Finding the sensors whose records come regularly, but less often than the others'.

Such a sensor is either meant to be slow, or loses readings. Only the site can say which, by `due_seconds`.
"""

from collections import defaultdict
from typing import Final

import numpy as np
from numpy.typing import NDArray

from oddspan.readings.cells import Cells
from oddspan.readings.roster import Roster
from oddspan.settings.relays import RELAY
from oddspan.settings.schema import SLOTS_PER_SECOND, SiteSettings

LEAST_RECORDS: Final = 6
"""Fewer can be evenly spaced by chance."""
SAMPLED_RECORDS: Final = 32
_BLOCK_CELLS: Final = 2**18


def slow_sensors(cells: Cells, counts: NDArray[np.int64], rounds: int) -> dict[int, int]:
    """The rounds between each one's records. `counts` are all sensors' numbers of records."""
    sparse = np.flatnonzero((counts >= LEAST_RECORDS) & (counts <= 0.6 * counts.max()))
    found: dict[int, list[int]] = {sensor: [] for sensor in sparse.tolist()}
    step = max(1, _BLOCK_CELLS // len(counts))
    for first in range(0, rounds, step):
        if not len(sparse):
            break
        block = cells.values(first * len(counts), min(step, rounds - first) * len(counts))
        filled = ~np.isnan(block.reshape(-1, len(counts))[:, sparse])
        for column in np.flatnonzero(filled.any(0)).tolist():
            found[int(sparse[column])] += (first + np.flatnonzero(filled[:, column])).tolist()
        sparse = sparse[[len(found[sensor]) < SAMPLED_RECORDS for sensor in sparse.tolist()]]
    paces = {sensor: _pace(np.diff(own[:SAMPLED_RECORDS])) for sensor, own in found.items()}
    return {sensor: pace for sensor, pace in paces.items() if pace}


def _pace(gaps: NDArray[np.int64]) -> int:
    """0 unless two thirds of them are alike, and none is of a single round."""
    if len(gaps) < LEAST_RECORDS - 1 or gaps.min() < 2:
        return 0
    usual = int(np.median(gaps))
    return usual if np.mean(np.abs(gaps - usual) <= usual // 8) >= 2 / 3 else 0


def unstated(paces_s: dict[int, float], roster: Roster, settings: SiteSettings) -> dict[str, float]:
    """What `due_seconds` lacks. A channel's name stands for all of its sensors."""
    stated, fed_s = settings.readings.due_seconds or {}, settings.fed_round_slots / SLOTS_PER_SECOND
    alike: dict[tuple[int, float], list[str]] = defaultdict(list)
    for sensor, pace_s in paces_s.items():
        name, channel = roster.names[sensor], int(roster.channel_of[sensor])
        if channel == RELAY or (settings.channels[channel].fed and pace_s <= fed_s):
            continue
        if name not in stated and settings.channels[channel].name not in stated:
            alike[channel, pace_s].append(name)
    sizes, lacking = np.bincount(roster.channel_of[roster.measures]), {}
    for (channel, pace_s), names in alike.items():
        is_whole = len(names) == sizes[channel]
        lacking.update(dict.fromkeys([settings.channels[channel].name] if is_whole else names, pace_s))
    return lacking
