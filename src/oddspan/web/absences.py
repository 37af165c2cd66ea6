"""Since when the sensors that a past round lacks had been absent."""

import asyncio
from functools import partial
from itertools import islice
from typing import Final

from oddspan.api.models import Absence, Absences
from oddspan.api.trends import saved_entries
from oddspan.history.index import AlarmIndex
from oddspan.log.decision import Decision, count_of, members
from oddspan.web.service import WebService

MOST_SENSORS: Final = 1000
"""Of each kind. Each is a look-up of its own."""
_AT_ONCE: Final = 50
"""New rounds are taken into the index between two such batches."""
_RUNS: Final = 4


async def absences_in(station: WebService, round: int) -> Absences:
    """`round` must be saved."""
    (entry,) = await asyncio.to_thread(saved_entries, station.backend, range(round, round + 1))
    decision = await asyncio.to_thread(Decision.decode, entry.body, False)
    lists = {"unreached": decision.unreached, "no_reading": decision.no_reading}

    def look_up(kind: str, sensors: list[int], index: AlarmIndex) -> list[Absence]:
        firsts = ((sensor, _first_round(index, kind, sensor, round)) for sensor in sensors)
        return [
            Absence(n, n + 1, first, station.views.time(first)) for n, first in firsts if first is not None
        ]

    found: dict[str, list[Absence]] = {kind: [] for kind in lists}
    for kind, ranges in lists.items() if decision.status != "refused" else ():
        sensors = islice(members(ranges), MOST_SENSORS)
        while some := list(islice(sensors, _AT_ONCE)):
            found[kind] += await station.ask(partial(look_up, kind, some))
    whole = all(count_of(ranges) <= MOST_SENSORS for ranges in lists.values())
    return Absences(round, found["unreached"], found["no_reading"], whole)


def _first_round(index: AlarmIndex, kind: str, sensor: int, round: int) -> int | None:
    """Of the last run of this kind that had begun by that round."""
    before, more = round + 1, True
    while more:
        runs, more = index.runs_of(sensor, before, _RUNS)
        for run in runs:
            if run.kind == kind:
                return run.first
            before = run.first
    return None
