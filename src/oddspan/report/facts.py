"""What a report says of a period, gathered once. Its opening and its tables are both written from this."""

from bisect import bisect
from collections.abc import Callable
from dataclasses import dataclass, replace
from datetime import time, timedelta
from functools import cached_property
from math import inf
from typing import Final

import numpy as np
from numpy.typing import ArrayLike

from oddspan.api.exceedances import Exceedance
from oddspan.api.intervals import STANDSTILL, RoundTime, intervals_s, seconds
from oddspan.api.models import PLAYED_OUT, Event, Overview, Revision, Round
from oddspan.api.periods import Rounds
from oddspan.errors import UserError
from oddspan.report.between import RoundPlaces, by_time
from oddspan.report.cases import ACTING_ROUNDS, Case, acted_s, at_the_end, cases, is_dated
from oddspan.report.fed import FED_SIDE, SideFacts, both_sides, fed_service, recall_fed
from oddspan.report.listings import Listings
from oddspan.report.losses import Losses
from oddspan.report.service import Availability, Margins, RoundIntervals
from oddspan.results import Results, When, moment, span_ms

OUTLINED_ROUNDS: Final = 20_000
"""A longer period is read in outline. Its bars then spread a stretch's few lost readings evenly over it."""
_NO_ROUND: Final = "no saved round lies in that period"


@dataclass
class PeriodFacts:
    site: Overview
    selected: Rounds
    judged: range
    """From the period's first round to its last. One within an outage goes by the round before it."""
    is_latest: bool
    """No round is saved after it, so that what is known only of today holds for its end."""
    since_s: float | None
    until_s: float | None
    """These two are as they were asked for."""
    revisions: list[Revision]
    service: Availability
    losses: Losses
    lag_s: float
    """How slow the loggers' clocks are now."""
    events: list[Event]
    cases: list[Case]
    """The gravest first."""
    exceedances: list[Exceedance]
    late: list[Round]
    raised_later: int
    """The alarms that its late verdicts raised after its end, and that are not closed."""
    sides: list[SideFacts]
    """The first has the `service` and the `losses`. The fed channels beside a mesh come last."""
    places: RoundPlaces
    """Those by which the first side counts its rounds."""

    @property
    def rounds(self) -> range:
        return range(self.selected.start, self.selected.stop)

    @property
    def alarms(self) -> int:
        """How many were active at some time."""
        return sum(case.active_in(self.rounds, self.start_s) for case in self.cases)

    @property
    def start_s(self) -> float:
        return min(side.service.start_s for side in self.sides)

    @cached_property
    def active(self) -> list[Case]:
        return [case for case in self.cases if not case.cleared]

    @property
    def unheeded(self) -> int:
        return sum(case.unheeded for case in self.active)

    @property
    def earlier_exceedances(self) -> int:
        """How many began before the period."""
        return sum(
            self.since_s is not None and seconds(each.time) < self.since_s for each in self.exceedances
        )


def gather(results: Results, start: When | None, end: When | None) -> PeriodFacts:
    # In this order and only once, as a live station saves rounds meanwhile.
    status, whole = results.status(), results.select()
    selected = results.select(last=whole.stop - 1, start=start, end=end)
    rounds = range(selected.start, selected.stop)
    if not (rounds.stop or next(results.fed(start, end), None)):
        raise UserError(_NO_ROUND if whole or next(results.fed(), None) else "no round has been saved")
    stop = rounds.stop or 1  # A period from before the mesh's first round has only the fed side's.
    fed_later = end and next(results.fed(moment(end, time.max) + timedelta(milliseconds=1)), None)
    judged, is_latest = rounds or range(stop - 1, stop), rounds.stop == whole.stop and not fed_later
    last = next(results.rounds(judged[-1:]), None)
    site = results.overview()
    since_s = moment(start, time.min).timestamp() if start else None
    until_s = round(moment(end, time.max).timestamp()) if end else None
    present = status if status and status.reason != PLAYED_OUT and is_latest else None
    margins = Margins(
        since_s if rounds.start > 0 else None,
        until_s if present or not is_latest else None,
        present,
        RoundTime.of(last) if last else RoundTime(0, 0),
    )
    near = whole[max(0, judged.start - 1) : judged.stop + 1]
    before, after = (
        list(map(RoundTime.of, results.rounds(side))) if side else []
        for side in (range(near.start, judged.start), range(judged.stop, near.stop))
    )

    early, late, later_on = _late(results, start, end, max(site.round_seconds, site.fed_seconds or 0))
    revisions = results.revisions(judged)
    losses, listings = Losses(every := results.revisions(), results.layout), Listings(every)
    slowest = max((pace for each in revisions[:1] for *_, pace in each.slow), default=0)
    for each in results.fullest(range(max(rounds.start - slowest, 0), rounds.start)) if slowest else ():
        losses.recall(each, revisions[0].revision)
    read = results.outlined if len(selected) >= OUTLINED_ROUNDS else results.fullest
    verdicts = listings.passing(read(selected), [each for each in late if not each.fed])
    between, places = by_time(each for each in late if not each.fed), RoundPlaces()
    if last and between and not rounds:
        before = [RoundTime.of(last)]
    before_s = before[0].time_s if before else inf
    verdicts = places.filled(verdicts, between, rounds.start, before_s, site.round_seconds)
    before, after = _nearest(before, early, max), _nearest(after, later_on, min)
    service = Availability.of(
        verdicts, losses, lambda own: _intervals(before, places.timed(own), after, site), margins
    )
    losses.last_heard = losses.last_heard and replace(
        losses.last_heard, round=places.round(losses.last_heard.round)
    )
    sides = [SideFacts(service, losses, present.reason if present else None)]
    if site.fed_seconds:
        lacked, began = Losses(every, results.layout, fed=True), dict[int, str]()
        recall_fed(results, since_s, site.fed_seconds, every, lacked)
        first_s = next((seconds(each.time) for each in results.fed()), inf)
        own = fed_service(
            results.fullest_fed(start, end), late, first_s, site.fed_seconds, lacked, listings, began
        )
        fed = SideFacts(own, lacked, present.feed_standstill if present else None, FED_SIDE)
        revisions = revisions if rounds.stop else []
        further = (n for n in sorted(began) if not revisions or n > revisions[-1].revision)
        revisions = revisions + [replace(every[n], round=stop - 1, time=began[n]) for n in further]
        if not revisions:
            raise UserError(_NO_ROUND)
        if rounds.stop or not whole:
            mesh = sides[0] if whole else sides[0]._replace(service=Availability.without_rounds(own))
            sides = both_sides(mesh, fed, revisions[0], every[-1] if is_latest else revisions[-1])
        else:  # A logger's file may reach far back, and that does not count against the mesh.
            sides = [fed]
        service, losses = sides[0].service, sides[0].losses
    if service.end_s <= service.start_s:
        raise UserError(_NO_ROUND)

    open_in = 0 if site.fed_seconds else max(0, rounds.start - ACTING_ROUNDS)
    earlier = results.events(range(stop), open_in=open_in)
    events = [each for each in earlier if until_s is None or acted_s(each, stop) <= until_s]
    events = [each for each in events if rounds.stop or each.action or is_dated(each)]
    if not is_latest and (site.fed_seconds or any(each.drift for each in every)):
        events += filter(is_dated, results.events(range(stop, whole.stop)))
    last_s = moment(end, time.max).timestamp() if end else inf
    events = [each for each in events if not is_dated(each) or seconds(each.time) <= last_s]
    found = cases(events, rounds, selected, min(side.service.start_s for side in sides))
    now = results.alarms() if found and is_latest else ()
    known, late_times = {each.alarm for each in events}, {each.time for each in late}
    later = [] if is_latest or not late else [each for each in results.alarms() if each.id not in known]
    heard = sides[0].losses.last_heard, sides[-1].losses.last_heard
    return PeriodFacts(
        site=site,
        selected=selected,
        judged=judged,
        is_latest=is_latest,
        since_s=since_s,
        until_s=until_s,
        revisions=revisions,
        service=service,
        losses=losses,
        lag_s=present.records_lag_s if present else 0,
        events=events,
        cases=at_the_end(found, now, listings, heard, losses.roster(revisions[-1].revision)),
        exceedances=results.exceedances(start, end),
        late=late,
        raised_later=sum(alarm.late and alarm.raised in late_times for alarm in later),
        sides=sides,
        places=places,
    )


def _late(results: Results, start: When | None, end: When | None, round_s: float) -> list[list[Round]]:
    """The late verdicts just before the period, those in it, and those just after it."""
    (since_ms, until_ms), near_ms = span_ms(start, end), 1000 * STANDSTILL * round_s
    edges_ms = since_ms - near_ms, since_ms, until_ms, until_ms + near_ms
    parts: list[list[Round]] = [[], [], []]
    for each in results.late():
        if 0 <= (part := bisect(edges_ms, round(1000 * seconds(each.time))) - 1) < len(parts):
            parts[part].append(each)
    return parts


def _nearest(round: list[RoundTime], late: list[Round], of: Callable[..., float]) -> list[RoundTime]:
    """The round on one side of the period, at the time of any late verdict that lies nearer."""
    times_s = [seconds(each.time) for each in by_time(late) if not each.fed]
    return [each._replace(time_s=of([each.time_s, *times_s])) for each in round]


def _intervals(
    before: list[RoundTime], own: ArrayLike, after: list[RoundTime], site: Overview
) -> RoundIntervals:
    """`before` and `after` have the round on that side of the period's own, if there is one."""
    parts = [np.reshape(each, (-1, 2)) for each in (before, own, after)]
    around_s, stated, count = *intervals_s(np.concatenate(parts), site, site.intervals), len(parts[1])
    lead = (before[-1].time_s, float(around_s[0])) if before else None
    stated = (stated if before else [True, *stated])[: 1 + count]
    return RoundIntervals(around_s[len(before) :][:count], lead, after[0].time_s if after else None, stated)
