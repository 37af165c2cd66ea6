"""What a sensor read before its alarm, as fetched from its own history."""

from collections.abc import Sequence
from typing import NamedTuple

from oddspan.api.fetched import FetchedHistory, Lack, PastValue
from oddspan.api.intervals import seconds
from oddspan.api.models import ChannelInfo, Event, Revision
from oddspan.protocol.recorded import KEPT_HOURS
from oddspan.report.cases import Case
from oddspan.report.plot import Axis, Plot, Tick, plot
from oddspan.results import Results


class PastPlot(NamedTuple):
    title: str
    values: Plot
    times: list[Tick]
    ends: tuple[float, float]


class Past(NamedTuple):
    sensor: str
    time: str
    channel: ChannelInfo
    parts: list[PastPlot]
    lacking: list[Lack]


def pasts(results: Results, cases: Sequence[Case], interval_s: float) -> dict[str, Past]:
    """By the id of each case's newest alarm. One on limits has that of the furthest sensor."""
    found, revisions = {}, results.revisions()
    for rise in (case.since for case in cases):
        sensor = (
            rise.beyond.furthest.sensor if rise.beyond and rise.beyond.furthest else rise.sensors.names[0]
        )
        if own := _past(rise, list(results.histories(sensor)), revisions, interval_s):
            found[rise.alarm] = own
    return found


def _past(
    rise: Event, histories: Sequence[FetchedHistory], revisions: Sequence[Revision], interval_s: float
) -> Past | None:
    """`histories` are those of its sensor. One may have been fetched for an earlier or later alarm."""
    if not (histories and (channel := rise.settings)):
        return None
    hour, axis = histories[0].hour_rounds, (channel.name, channel.unit, channel.values_are)
    alike = {
        each.revision for each in revisions if axis in [(c.name, c.unit, c.values_are) for c in each.channels]
    }

    def within(values: list[PastValue], hours: int) -> list[PastValue]:
        own = (each for each in values if each.channel == channel.name and each.revision in alike)
        by_round = {each.round: each for each in own if 0 <= rise.round - each.round < hours * hour}
        return [by_round[round] for round in sorted(by_round)]

    medians = within([each for history in histories for each in history.medians], KEPT_HOURS + 1)
    readings = within([each for history in histories for each in history.readings], 2)
    hours = round(hour * interval_s / 3600, 1)
    wanted = (
        ("hourly medians" if hours == 1 else f"medians of {hours:g} h", medians, hour),
        ("every reading", readings, 1),
    )
    parts = [_part(*each) for each in wanted if len(each[1]) > 1]
    lacking = [lack for each in histories if each.round == rise.round for lack in each.lacking]
    return Past(histories[0].sensor, rise.time, channel, parts, lacking) if parts or lacking else None


def _part(title: str, points: list[PastValue], step: int) -> PastPlot:
    axis = Axis([seconds(each.time) for each in points], 1)
    times = axis.places_s.tolist()
    breaks = [at for at, each in enumerate(points) if at and each.round - points[at - 1].round > step]
    values = [each.value for each in points]
    return PastPlot(
        title, plot(times, breaks, [values]), axis.ticks(times[0], times[-1]), (values[0], values[-1])
    )
