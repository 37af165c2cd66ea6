"""An outlier's values and distances over time, beside its neighbours'."""

from collections.abc import Callable
from typing import Final, NamedTuple

from oddspan.api.intervals import RoundTime, after_standstills, seconds
from oddspan.api.models import ChannelInfo, Overview, Revision, RoundValues
from oddspan.api.trends import sampled
from oddspan.report.cases import Case
from oddspan.report.plot import Axis, Plot, Tick, plot

_POINTS: Final = 150
_LEAST_MARGIN_ROUNDS: Final = 20


class TrendPlot(NamedTuple):
    names: list[str]
    ends: list[tuple[float, float] | None]
    """Each one's first and last value."""
    values: Plot
    distances: Plot
    times: list[Tick]
    step: int
    unit: str
    values_are: str | None


def trend_plot(
    case: Case,
    rounds: range,
    values: Callable[[range], list[RoundValues]],
    revisions: list[Revision],
    site: Overview,
    usual_s: float,
) -> TrendPlot | None:
    """From a little before its first alarm to a little after its last."""
    latest = case.rises[-1]
    first, stop = case.rises[0].round, case.cleared.round + 1 if case.cleared else rounds.stop
    margin = max(_LEAST_MARGIN_ROUNDS, (stop - first) // 8)
    span = sampled(range(max(first - margin, rounds.start), min(stop + margin, rounds.stop)), _POINTS)
    if not span:
        return None
    names = [*latest.sensors.names, *latest.neighbours]
    others = {channel.name for each in revisions for channel in each.channels if channel.fed != latest.fed}
    samples = [each for each in values(span) if not others or each.channels.keys() - others]
    if len({each.time for each in samples}) < 2:
        return None
    # Late readings can give one round any number of times, as those from before the log's first round do.
    samples = sorted(samples, key=lambda each: (each.round, seconds(each.time)))[
        :: len(samples) // _POINTS or 1
    ]
    last_settings = case.listing.settings if case.listing else latest.settings
    unit, are = (last_settings.unit, last_settings.values_are) if last_settings else ("", None)

    under = [[one for one in revisions if (one.round or 0) <= each.round][-1] for each in samples]
    named = {
        revision.revision: own.channel
        for revision, each in zip(under, samples, strict=True)
        if (own := each.of(names[0]))
    }

    def settings(revision: Revision) -> ChannelInfo | None:
        """Of the sensor's channel then. A value of another unit or kind would be on the wrong axis."""
        wanted = named.get(revision.revision, latest.channel), unit, are
        return next((c for c in revision.channels if (c.name, c.unit, c.values_are) == wanted), None)

    channels = list(map(settings, under))
    series = [
        [
            own if channel and (own := each.of(name)) and own.channel == channel.name else None
            for each, channel in zip(samples, channels, strict=True)
        ]
        for name in names
    ]
    known = [[each.value for each in own if each] for own in series]
    round_times = [RoundTime(each.round, seconds(each.time)) for each in samples]
    resumed = after_standstills(round_times, site, site.intervals)
    breaks = [at for at in resumed if samples[at].round != samples[at - 1].round]
    axis = Axis([each.time_s for each in round_times], span.step * usual_s)
    times = axis.places_s.tolist()
    thresholds = [channel.threshold if channel else None for channel in channels]
    return TrendPlot(
        names,
        [(own[0], own[-1]) if own else None for own in known],
        plot(times, breaks, [[each.value if each else None for each in own] for own in series]),
        plot(
            times, breaks, [[each.distance if each else None for each in own] for own in series], thresholds
        ),
        axis.ticks(times[0], times[-1]),
        span.step,
        unit,
        are,
    )
