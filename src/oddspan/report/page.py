"""Gathers a period's facts, and writes them as one page that needs no other file and runs no script."""

from collections.abc import Callable
from datetime import UTC, datetime, time
from functools import lru_cache
from math import floor
from typing import Final, NamedTuple

import jinja2

from oddspan.api.intervals import RoundTime, after_standstills, intervals_s, seconds
from oddspan.api.models import PLAYED_OUT, ChannelInfo, Overview, Place, Revision, RoundValues
from oddspan.api.trends import sampled
from oddspan.errors import UserError
from oddspan.report.cases import ACTING_ROUNDS, Case, acted_s, at_the_end, cases, works_in
from oddspan.report.late import late_runs
from oddspan.report.listings import Listings
from oddspan.report.losses import Losses
from oddspan.report.pasts import pasts
from oddspan.report.plot import Axis, Plot, Tick, plot
from oddspan.report.sensitivity import sensitivities
from oddspan.report.service import Availability, Margins, RoundIntervals
from oddspan.results import Results, When, moment
from oddspan.site.alarming import cannot_alarm_under

MOST_TRENDS: Final = 20
MOST_ROWS: Final = 300
"""In one table. The longest gaps and the gravest alarms are kept, and every alarm with a comment."""
_POINTS: Final = 150
_NO_ROUND: Final = "no saved round lies in that period"
_SLICES: Final = 120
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


def report(results: Results, start: When | None = None, end: When | None = None) -> str:
    # In this order and only once, as a live station saves rounds meanwhile.
    status, whole = results.status(), results.select()
    selected = results.select(last=whole.stop - 1, start=start, end=end)
    rounds = range(selected.start, selected.stop)
    if not (whole and rounds.stop):
        raise UserError(_NO_ROUND if whole else "no round has been saved")
    # A period within an outage has no rounds, and goes by the one before it.
    judged = rounds or range(rounds.stop - 1, rounds.stop)
    (last,) = results.rounds(judged[-1:])
    overview = results.overview()
    since_s = moment(start, time.min).timestamp() if start else None
    until_s = round(moment(end, time.max).timestamp()) if end else None
    present = status if status and status.reason != PLAYED_OUT and rounds.stop == whole.stop else None
    period = Margins(
        since_s if rounds.start > 0 else None,
        until_s if present or rounds.stop < whole.stop else None,
        present,
        RoundTime.of(last),
    )
    near = whole[max(0, judged.start - 1) : judged.stop + 1]
    before, after = (
        list(map(RoundTime.of, results.rounds(side))) if side else []
        for side in (range(near.start, judged.start), range(judged.stop, near.stop))
    )

    def intervals(own: list[RoundTime]) -> RoundIntervals:
        (around_s, stated), at = (
            intervals_s([*before, *own, *after], overview, overview.intervals),
            len(before),
        )
        lead = (before[-1].time_s, float(around_s[0])) if before else None
        stated = (stated if before else [True, *stated])[: 1 + len(own)]
        return RoundIntervals(around_s[at:][: len(own)], lead, after[0].time_s if after else None, stated)

    revisions = results.revisions(judged)
    losses, listings = Losses(revisions, results.layout), Listings(results.revisions())
    late_verdicts = list(results.late(start, end))
    slowest = max((pace for *_, pace in revisions[0].slow), default=0)
    for each in results.rounds(range(max(rounds.start - slowest, 0), rounds.start)):
        losses.recall(each, revisions[0].revision)
    verdicts = listings.passing(results.rounds(selected), late_verdicts)
    service = Availability.of(verdicts, losses, intervals, period)
    criteria = losses.criteria or {last.revision: losses.roster(last.revision).criteria}
    if service.end_s <= service.start_s:
        raise UserError(_NO_ROUND)
    earlier = results.events(range(rounds.stop), open_in=max(0, rounds.start - ACTING_ROUNDS))
    events = [each for each in earlier if until_s is None or acted_s(each, rounds.stop) <= until_s]
    found = cases(events, rounds, selected, service.start_s)
    now = results.alarms() if found and rounds.stop == whole.stop else ()
    found = at_the_end(found, now, listings, losses.last_heard, losses.roster(last.revision))
    outliers = [case for case in found if case.worst.reading]
    values = lru_cache(1)(lambda span: list(results.round_values(span)))
    usual_s = service.last_interval_s
    trends = [
        (case, _trend(case, rounds, values, revisions, overview, usual_s)) for case in outliers[:MOST_TRENDS]
    ]
    in_force = revisions[-1]
    histograms = results.histograms(range(max(judged.start, in_force.round or 0), judged.stop))
    late, late_times = late_runs(late_verdicts), {each.time for each in late_verdicts}
    later = results.alarms(range(rounds.stop, whole.stop)) if late else ()
    longest = sorted(service.gaps, key=lambda gap: gap.start_s - gap.end_s)
    return _template().render(
        site=overview,
        rounds=selected,
        service=service,
        losses=losses,
        cannot_alarm=cannot_alarm_under({number: list(own.values()) for number, own in criteria.items()}),
        sizes_unknown=any(each.sensors is None for own in criteria.values() for each in own.values()),
        slices=service.slices(_SLICES),
        times=service.axis.ticks(service.start_s, service.end_s),
        gaps=sorted(longest[:MOST_ROWS], key=lambda gap: gap.start_s),
        longest_part=next((gap for gap in longest if gap.what == "part"), None),
        begins_late=since_s is not None and service.start_s - since_s > service.first_interval_s,
        ends_early=until_s is not None
        and until_s - service.axis.time_s(service.end_s) > service.last_interval_s,
        late=late,
        late_shown=sorted(
            sorted(late, key=lambda run: not run.flagged)[:MOST_ROWS], key=lambda run: run.first_s
        ),
        late_count=sum(run.statuses.total() for run in late),
        late_flagged=len({sensor for run in late for sensor in run.flagged}),
        raised_later=sum(alarm.late and alarm.raised in late_times for alarm in later),
        cases=found,
        first_beyond=list(listings.first_beyond.items()),
        alarms=sum(case.active_in(rounds) for case in found),
        trends=trends,
        pasts=pasts(
            results,
            [*[each for each in found if each.worst.beyond][:MOST_TRENDS], *outliers[:MOST_TRENDS]],
            overview.interval_seconds or usual_s,
        ),
        lesser=_listed(outliers[MOST_TRENDS:]),
        limits=_listed([case for case in found if case.worst.kind == "limit"]),
        others=_listed([case for case in found if not case.about_readings]),
        revisions=revisions,
        sensitivities=sensitivities(in_force, (e for e in histograms if e.revision == in_force.revision)),
        value_ranges=in_force.value_ranges,
        subjects={each.alarm: each for each in events if each.change == "raised"},
        works=works_in(events, overview.works, rounds, service.start_s),
        outage=present.reason if present else None,
    )


def _listed(found: list[Case]) -> tuple[list[Case], int]:
    """Those that a table shows, and how many it leaves out."""
    shown = [case for at, case in enumerate(found) if at < MOST_ROWS or any(e.comment for e in case.actions)]
    return shown, len(found) - len(shown)


def _trend(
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
    names, samples = [*latest.sensors.names, *latest.neighbours], values(span)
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
    breaks = after_standstills(round_times, site, site.intervals)
    axis = Axis([each.time_s for each in round_times], span.step * usual_s)
    times = axis.places_s.tolist()
    xs = [(each - times[0]) / max(times[-1] - times[0], 1) for each in times]
    thresholds = [channel.threshold if channel else None for channel in channels]
    return TrendPlot(
        names,
        [(own[0], own[-1]) if own else None for own in known],
        plot(xs, breaks, [[each.value if each else None for each in own] for own in series]),
        plot(xs, breaks, [[each.distance if each else None for each in own] for own in series], thresholds),
        axis.ticks(times[0], times[-1]),
        span.step,
        unit,
        are,
    )


def _template() -> jinja2.Template:
    environment = jinja2.Environment(
        loader=jinja2.PackageLoader("oddspan.report", ""),
        autoescape=True,
        undefined=jinja2.StrictUndefined,
        trim_blocks=True,
        lstrip_blocks=True,
    )
    environment.filters.update(
        moment=_moment,
        duration=_duration,
        percent=_percent,
        figure="{:,.12g}".format,
        plural=_plural,
        where=_where,
        sentence=lambda words: f"{words[0].upper()}{words[1:]}.",
    )
    return environment.get_template("page.html")


def _moment(when: str | float) -> str:
    return (
        f"{datetime.fromtimestamp(seconds(when) if isinstance(when, str) else when, UTC):%Y-%m-%d %H:%M:%S}"
    )


def _duration(span_s: float) -> str:
    for unit_s, name in (86_400, "days"), (3600, "h"), (60, "min"):
        if span_s >= 2 * unit_s:
            return f"{round(span_s / unit_s, 1):g} {name}"
    return f"{span_s:.0f} s"


def _percent(share: float) -> str:
    """Rounded down, so that one lost round in a million never reads as 100%."""
    return "100%" if share >= 1 else f"{min(floor(share * 10_000 + 1e-6), 9999) / 100:.2f}%"


def _where(places: list[Place]) -> str:
    """The box that holds them."""
    axes = zip("xyz", zip(*(place.position for place in places), strict=True), strict=True)
    ends = ((axis, dict.fromkeys(round(end(own), 1) + 0 for end in (min, max))) for axis, own in axes)
    return ", ".join(f"{axis} {' to '.join(f'{each:.10g}' for each in own)}" for axis, own in ends) + " m"


def _plural(number: int, noun: str) -> str:
    return f"{number:,} {noun}{'s' * (number != 1)}"
