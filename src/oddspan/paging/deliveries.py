"""The webhook's saved deliveries, as every station works them out alike. Use it on the index's thread."""

from dataclasses import replace

from oddspan.api.models import Delivery
from oddspan.history.episodes import NumberedEvent
from oddspan.history.index import AlarmIndex
from oddspan.history.ledger import SPACING
from oddspan.paging.forecast import Ahead
from oddspan.paging.indexer import Delay
from oddspan.paging.pager import Pager
from oddspan.paging.receiver import in_batches


class SavedDeliveries:
    """Each round or note that changes an alarm makes one, or several if its events are too many for one."""

    def __init__(self, pager: Pager) -> None:
        self._pager = pager
        self.posted: int | None = None
        """The last that this station has had accepted."""
        self.flood = Delay()
        """It waits while the parts of one round or note are being posted."""
        self._parts: list[Delivery] = []
        self._rises: dict[int, list[Ahead]] = {}
        """By number, of those that were looked through and are not known to be accepted."""

    def accepted(self, index: AlarmIndex) -> int | None:
        return max((n for n in (index.progress.filed.delivered, self.posted) if n is not None), default=None)

    def first(self, index: AlarmIndex) -> Delivery | None:
        """Of those that are not known to be accepted."""
        accepted = self.accepted(index)
        # Until a log has either, the stations' starts will change the numbers.
        if accepted is None and not index.progress.filed.numbered:
            return None
        self._parts = _after(accepted, self._parts)
        if not self._parts:
            self._parts = _after(accepted, self._next_parts(index, accepted))
            self.flood.end()
            if len(self._parts) > 1:
                self.flood.begin("a round has many deliveries")
        return next(iter(self._parts), None)

    def rises(self, index: AlarmIndex, is_refused: bool = True) -> dict[int, list[Ahead]]:
        """By number, those of each round or note that waits, as they would go ahead.

        The first one's are on their way, unless its delivery `is_refused`.
        """
        if self.first(index) is None:
            return {}
        first = self._parts[-1].sequence
        if is_refused and first not in self._rises:
            self._rises = {}
        self._rises = {n: each for n, each in self._rises.items() if n > first or (is_refused and n == first)}
        while found := index.next_changes(max(self._rises, default=first - is_refused)):
            events = (each for each in found[1] if isinstance(each, NumberedEvent))
            changes = (self._pager.views.change(each) for each in events if each.event.change == "raised")
            self._rises[found[0]] = [Ahead(replace(each, change="unsaved_raised")) for each in changes]
        return dict(self._rises)

    def _next_parts(self, index: AlarmIndex, accepted: int | None) -> list[Delivery]:
        """The last part has the number of the whole, and the others lie in the gap below it."""
        if (found := index.next_changes(accepted)) is None:
            return []
        last, happenings = found
        batches = list(in_batches(map(self._pager.views.change, happenings)))
        step = max(SPACING // len(batches), 1)
        site, log = index.site_at(last).name, self._pager.watch.status.log
        return [
            Delivery(site, log, last - step * (len(batches) - place), True, changes)
            for place, changes in enumerate(batches, 1)
        ]


def _after(accepted: int | None, parts: list[Delivery]) -> list[Delivery]:
    return [each for each in parts if accepted is None or each.sequence > accepted]
