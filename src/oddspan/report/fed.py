"""How well the fed channels beside a mesh were monitored. Their rounds go by time, not by number."""

from collections.abc import Iterable, Iterator
from dataclasses import replace
from datetime import UTC, datetime
from math import inf
from typing import Final, NamedTuple

import numpy as np
from numpy.typing import ArrayLike

from oddspan.api.intervals import seconds
from oddspan.api.models import Bucket, Histogram, Histograms, Revision, Round
from oddspan.report.between import RoundPlaces, by_time
from oddspan.report.listings import Listings
from oddspan.report.losses import Losses
from oddspan.report.service import Availability, Margins, RoundIntervals
from oddspan.results import Results

FED_SIDE: Final = "the fed channels"


class SideFacts(NamedTuple):
    """Of the whole site, unless it has fed channels beside a mesh."""

    service: Availability
    losses: Losses
    outage: str | None
    """Why the station saves none of its rounds now."""
    name: str = ""


def recall_fed(
    results: Results, since_s: float | None, round_s: float, revisions: Iterable[Revision], losses: Losses
) -> None:
    """As `Losses.recall`, with the fed rounds before a period. Its own are numbered from 0."""
    slowest = max((pace for each in revisions for *_, pace in each.slow), default=0)
    if since_s is None or not slowest:
        return
    ends = (datetime.fromtimestamp(since_s - back_s, UTC) for back_s in (slowest * round_s, 0.001))
    earlier = [each for each in results.fullest_fed(*ends) if each.channels]
    for number, each in enumerate(earlier, -len(earlier)):
        losses.recall(replace(each, round=number), each.revision)


def fed_service(
    rounds: Iterable[Round],
    late: Iterable[Round],
    first_s: float,
    round_s: float,
    losses: Losses,
    listings: Listings,
    began: dict[int, str],
) -> Availability:
    """`losses` and `listings` take the verdicts on the way, and `began` the first time of each revision.

    `first_s` is the time of the side's first round, before which nothing counts.
    """

    def numbered() -> Iterator[Round]:
        for number, each in enumerate(each for each in rounds if each.channels):
            began.setdefault(each.revision, each.time)
            yield replace(each, round=number)

    def intervals(own: ArrayLike) -> RoundIntervals:
        count = len(np.asarray(own))
        return RoundIntervals(np.full(count, float(round_s)), None, None, [True] * (count + 1))

    late = [each for each in late if each.fed]
    between = [each for each in by_time(late) if seconds(each.time) > first_s]
    verdicts = RoundPlaces().filled(listings.passing(numbered(), late), between, 0, -inf, round_s)
    return Availability.of(verdicts, losses, intervals, Margins())


def last_histograms(results: Results, last: Round | None) -> list[Histograms]:
    """Of the feed's last verdict, if that has saved every value."""
    values = results.fed_values(last.time, last.time) if last else ()
    return [
        Histograms(
            0,
            last.revision,
            last.status,
            {
                name: Histogram([Bucket(value, value, 1, False, "pulled") for value in sorted(own.values)])
                for name, own in each.channels.items()
            },
        )
        for each in values
        if last and sum(len(own.values) for own in each.channels.values()) == last.covered
    ]


def both_sides(mesh: SideFacts, fed: SideFacts, first: Revision, last: Revision) -> list[SideFacts]:
    """Each counts over the time of both, but the feed only while the period's revisions had fed channels.

    The time before the mesh's first round is not counted against it, as a logger's file may reach far back.
    """
    from_start, to_end = (any(channel.fed for channel in each.channels) for each in (first, last))
    if fed.service.statuses:
        own = fed.service.beside(mesh.service, from_start, to_end)
        mesh = mesh._replace(service=mesh.service.beside(fed.service, from_start=False))
    elif from_start or to_end:
        own = Availability.without_rounds(mesh.service)
    else:
        return [mesh]
    return [mesh._replace(name="the mesh"), fed._replace(service=own)]
