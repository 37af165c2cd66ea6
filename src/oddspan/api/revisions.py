"""The revisions of a log, and when each took effect."""

from collections.abc import Callable, Sequence
from itertools import islice
from typing import Final

from oddspan.api import models
from oddspan.api.backend import Unavailable
from oddspan.api.views import Views
from oddspan.log.decision import Ranges
from oddspan.log.record import RoundRecord
from oddspan.log.revisions import first_round
from oddspan.site.history import SiteRevision

SHOWN_ENDINGS: Final = 1000


class RevisionViews:
    """For worker threads."""

    def __init__(self, views: Views, rounds: Callable[[int, int], Sequence[RoundRecord]]) -> None:
        self._views, self._rounds = views, rounds
        self._firsts: dict[int, int] = {}

    def revision(
        self, revision: SiteRevision, saved_rounds: int, ended: dict[str, Ranges] | None = None
    ) -> models.Revision:
        first, site = self._first(revision.number, saved_rounds), self._views.under(revision.number)
        shown = dict(islice((ended or {}).items(), SHOWN_ENDINGS))
        firsts = {alarm: sensors[0][0] for alarm, sensors in shown.items() if sensors}
        places = site.places([*firsts.values()])
        return models.Revision(
            revision=revision.number,
            round=first,
            time=None if first is None else site.time(first),
            changes=list(revision.changes),
            comment=revision.comment,
            sensors=site.sensors,
            channels=site.channels,
            channel_sensors=site.channel_sensors,
            learned=site.learned,
            learning=site.learning,
            rebased=site.rebased,
            slow=site.slow,
            dead_limits=site.dead_limits,
            value_ranges=site.value_ranges,
            drift=site.drift,
            operator=revision.operator,
            ended_alarms=None if ended is None else [*shown],
            ended_count=None if ended is None else len(ended),
            ended_sensors={alarm: place.name for alarm, place in zip(firsts, places, strict=True)},
        )

    def _first(self, revision: int, saved_rounds: int) -> int | None:
        if revision not in self._firsts:
            try:
                first = first_round(revision, self._rounds, saved_rounds)
            except IndexError:
                raise Unavailable("this station is copying its log again") from None
            if first is not None:
                self._firsts[revision] = first
        return self._firsts.get(revision)
