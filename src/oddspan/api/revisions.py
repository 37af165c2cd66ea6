"""The revisions of a log, and when each took effect."""

from collections.abc import Callable, Sequence

from oddspan.api import models
from oddspan.api.backend import Unavailable
from oddspan.api.views import Views
from oddspan.log.record import Entry
from oddspan.log.revisions import first_round
from oddspan.site.history import Revision


class RevisionViews:
    """For worker threads."""

    def __init__(self, views: Views, rounds: Callable[[int, int], Sequence[Entry]]) -> None:
        self._views, self._rounds = views, rounds
        self._firsts: dict[int, int] = {}

    def revision(
        self, revision: Revision, saved_rounds: int, ended: list[str] | None = None
    ) -> models.Revision:
        first, site = self._first(revision.number, saved_rounds), self._views.under(revision.number)
        return models.Revision(
            revision=revision.number,
            round=first,
            time=None if first is None else site.time(first),
            changes=list(revision.changes),
            comment=revision.comment,
            sensors=site.sensors,
            channels=site.channels,
            operator=revision.operator,
            ended_alarms=ended,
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
