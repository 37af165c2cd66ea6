"""Writes a period's facts as one page that needs no other file and runs no script."""

from collections.abc import Callable
from datetime import UTC, datetime
from functools import lru_cache
from heapq import nlargest
from itertools import chain
from math import floor, inf
from typing import Final, TypeVar

import jinja2

from oddspan.api.exceedances import Exceedance
from oddspan.api.intervals import seconds
from oddspan.api.models import Place, RoundValues
from oddspan.exceedances.rule import WIDE
from oddspan.report.cases import Case, works_in
from oddspan.report.drifts import drift_plot
from oddspan.report.facts import gather
from oddspan.report.fed import FED_SIDE, last_histograms
from oddspan.report.late import late_runs
from oddspan.report.listings import thresholds_beyond
from oddspan.report.pasts import pasts
from oddspan.report.sensitivity import sensitivities
from oddspan.report.trends import TrendPlot, trend_plot
from oddspan.results import Results, When
from oddspan.site.alarming import Criteria, cannot_alarm_under

T = TypeVar("T")

MOST_TRENDS: Final = 20
MOST_ROWS: Final = 300
"""In one table. The longest gaps and the gravest of the rest are kept, and every alarm with a comment."""
_SLICES: Final = 120


def report(results: Results, start: When | None = None, end: When | None = None) -> str:
    facts = gather(results, start, end)
    site, service, losses, in_force = facts.site, facts.service, facts.losses, facts.revisions[-1]
    roster = losses.roster(in_force.revision)
    criteria = dict[int, dict[str, Criteria]]()
    for side in facts.sides:
        for number, own in (
            side.losses.criteria or {in_force.revision: side.losses.roster(in_force.revision).criteria}
        ).items():
            criteria[number] = criteria.get(number, {}) | own
    outliers = [case for case in facts.cases if case.worst.reading]
    limits = [case for case in facts.cases if case.worst.kind == "limit"]
    drifting = [case for case in facts.cases if case.worst.kind == "drift"]
    end_day = datetime.fromtimestamp(service.axis.time_s(service.end_s) - 1, UTC).date()
    values, usual_s = lru_cache(1)(lambda span: list(results.round_values(span))), service.last_interval_s

    def fed_values(span: range) -> list[RoundValues]:
        """While the mesh is down, one round has them all."""
        since_s, until_s = facts.since_s or -inf, facts.until_s or inf
        return [each for each in values(span) if since_s <= seconds(each.time) <= until_s]

    def trend(case: Case) -> TrendPlot | None:
        rounds, own = (facts.judged, fed_values) if case.since.fed else (facts.rounds, values)
        return trend_plot(case, rounds, own, facts.revisions, site, usual_s)

    histograms = results.histograms(range(max(facts.judged.start, in_force.round or 0), facts.judged.stop))
    if facts.sides[-1].name == FED_SIDE:
        histograms = chain(histograms, last_histograms(results, facts.sides[-1].losses.last_heard))
    late = late_runs(facts.late)
    return _template().render(
        facts=facts,
        site=site,
        service=service,
        losses=losses,
        places=lambda names: [roster.places[name] for name in names if name in roster.places],
        cannot_alarm=cannot_alarm_under({number: list(own.values()) for number, own in criteria.items()}),
        sizes_unknown=any(each.sensors is None for own in criteria.values() for each in own.values()),
        slices=_SLICES,
        longest=lambda gaps: _kept(gaps, lambda gap: gap.end_s - gap.start_s),
        exceedances=_kept(facts.exceedances, _overshoot),
        late=late,
        late_shown=_kept(late, lambda run: bool(run.flagged)),
        trends=[(case, trend(case)) for case in outliers[:MOST_TRENDS]],
        pasts=pasts(
            results,
            [*[each for each in limits if each.worst.beyond][:MOST_TRENDS], *outliers[:MOST_TRENDS]],
            site.interval_seconds or usual_s,
        ),
        drifts=[(case, drift_plot(results, case.shown.drifts, end_day)) for case in drifting[:MOST_TRENDS]],
        further_drifts=_listed(drifting[MOST_TRENDS:]),
        lesser=_listed(outliers[MOST_TRENDS:]),
        limits=_listed(limits),
        others=_listed([case for case in facts.cases if not case.about_readings]),
        sensitivities=sensitivities(in_force, (e for e in histograms if e.revision == in_force.revision)),
        subjects={each.alarm: each for each in facts.events if each.change == "raised"},
        works=works_in(facts.events, site.works, facts.rounds, service.start_s),
    )


def _kept(rows: list[T], weight: Callable[[T], float | tuple[float, ...]]) -> list[T]:
    """The weightiest that fit in a table, in their own order."""
    return [rows[at] for at in sorted(nlargest(MOST_ROWS, range(len(rows)), lambda at: weight(rows[at])))]


def _overshoot(of: Exceedance) -> tuple[bool, float]:
    return of.limit in WIDE, thresholds_beyond(of.peak.value, of.settings) if of.peak else 0


def _listed(found: list[Case]) -> tuple[list[Case], int]:
    """Those that a table shows, and how many it leaves out."""
    shown = [case for at, case in enumerate(found) if at < MOST_ROWS or any(e.comment for e in case.actions)]
    return shown, len(found) - len(shown)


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
