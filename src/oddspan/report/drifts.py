"""How the sensors of a drift alarm have left their own past, day by day."""

from datetime import date, timedelta
from typing import Final, NamedTuple

from oddspan.api.models import SensorDrift
from oddspan.report.plot import Axis, Plot, Tick, plot
from oddspan.results import Results

_DRAWN: Final = 4
_BEFORE: Final = timedelta(days=180)
_DAY_S: Final = 86_400


class DriftPlot(NamedTuple):
    drifts: list[SensorDrift]
    departures: Plot
    times: list[Tick]


def drift_plot(results: Results, drifts: list[SensorDrift], end: date) -> DriftPlot | None:
    """Of the furthest few that have the first one's unit. Each is held against the line that raised it."""
    drawn = [each for each in drifts if each.unit == drifts[0].unit][:_DRAWN]
    if not drawn:
        return None
    rise = date.fromisoformat(drawn[0].day)
    names = [each.sensor for each in drawn]
    rows = results.archive(names, start=rise - _BEFORE, end=max(end, rise), interval="1d").rows()
    if len({time for _, time, *_ in rows}) < 2:
        return None
    days = {(name, time.timestamp()): (value, celsius) for name, time, value, celsius in rows}
    times = sorted({time_s for _, time_s in days})

    def departure(drift: SensorDrift, time_s: float) -> float | None:
        value, celsius = days.get((drift.sensor, time_s), (None, None))
        if value is None or drift.temperature is None:
            return None if value is None else value - drift.expected
        warmth = None if celsius is None else drift.per_kelvin * (celsius - drift.temperature)
        return None if warmth is None else value - drift.expected - warmth

    breaks = [at for at in range(1, len(times)) if times[at] - times[at - 1] > _DAY_S]
    allowed = drawn[0].allowed if drawn[0].value > drawn[0].expected else -drawn[0].allowed
    columns = [[departure(drift, each) for each in times] for drift in drawn]
    ticks = Axis(times, _DAY_S).ticks(times[0], times[-1])
    return DriftPlot(drawn, plot(times, breaks, columns, [allowed] * len(times)), ticks)
