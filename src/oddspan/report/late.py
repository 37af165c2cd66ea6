"""The verdicts that were saved too late for a round's number, in runs."""

from collections import Counter
from collections.abc import Iterable
from dataclasses import dataclass, field

from oddspan.api.intervals import seconds
from oddspan.api.models import Round
from oddspan.log.decision import PEAKS
from oddspan.report.listings import beyond_limits


@dataclass
class LateRun:
    """Verdicts on ticks of one clock that follow each other."""

    first_s: float
    last_s: float
    last_tick: int
    statuses: Counter[str] = field(default_factory=Counter)
    flagged: Counter[str] = field(default_factory=Counter)
    """By sensor, the verdicts in which it was an outlier or beyond a limit."""


def late_runs(verdicts: Iterable[Round]) -> list[LateRun]:
    """Those that bring only a fast logger's peaks are left to the exceedances."""
    runs: list[LateRun] = []
    newest: dict[int, LateRun] = {}
    for each in sorted((each for each in verdicts if each.reason != PEAKS), key=lambda each: each.tick):
        time_s, run = seconds(each.time), newest.get(each.clock)
        if run is None or each.tick > run.last_tick + 1:
            run = newest[each.clock] = LateRun(time_s, time_s, each.tick)
            runs.append(run)
        run.last_s, run.last_tick = time_s, each.tick
        run.statuses[each.status] += 1
        outliers = (outlier.sensor for channel in each.channels.values() for outlier in channel.threshold)
        run.flagged.update(dict.fromkeys([*beyond_limits(each), *outliers], 1))
    return sorted(runs, key=lambda run: run.first_s)
