"""What a gateway notes for the site's engineers, since its next schedule would wipe it out.

The logbook travels to the stations inside the deposits. Nothing that the mesh does depends on it.
"""

from collections import Counter
from collections.abc import Mapping, Set
from typing import Final, NamedTuple

from msgspec import Struct

from oddspan.mesh.notes import SeatTrouble
from oddspan.mesh.routes import Route

POOR_LOSS: Final = 1 / 3
"""A link that loses more, each way, takes over twice the tries of a good one."""
_LEAST_ROUNDS: Final = 30
"""A seat's failures say little of its link until it has served for so many."""
_NEWS_ROUNDS: Final = 30
"""Seats that turn poor cause a deposit at most once in so many."""


class Parents(NamedTuple):
    """Values go by seats as far as their aggregator, and summaries by the trunk. A sensor can serve both."""

    seat: int | None
    trunk: int | None

    @staticmethod
    def of(route: Route) -> "Parents":
        return Parents(route.seat.parent if route.seat else None, route.role.parent if route.role else None)


class LastHeard(NamedTuple):
    """The last round in which a sensor was heard, and the parents that its route had then."""

    round: int
    parents: Parents


class SeatLoss(NamedTuple):
    """The round of a sensor's report, and the loss each way that would explain its seat's failures."""

    round: int
    loss: float


class Logbook(Struct, array_like=True):
    partings: dict[int, LastHeard] = {}
    """Of the sensors that have not been heard since."""
    seats: dict[tuple[int, int], SeatLoss] = {}
    """By the link's ends, the lower address first. They are all from after the census."""
    census: int = 0
    """The first round of the latest one whose reports are in."""
    news: int = -_NEWS_ROUNDS
    """The last round in which it asked for a deposit."""


class Logkeeper:
    def __init__(self, book: Logbook) -> None:
        self._book, self._has_news = book, False
        self._heard: Set[int] = frozenset()
        self._routes: dict[int, Route] = {}
        """These two are the last round's."""
        self._missed = Counter[int]()
        """Each sensor's rounds of absence in this shift. They fail its children's seats on any link."""
        self._shift: object = None

    def close_round(self, number: int, heard: Set[int], shift: object, routes: Mapping[int, Route]) -> None:
        book = self._book
        for node in (self._heard - heard) & self._routes.keys():
            book.partings[node] = LastHeard(number - 1, Parents.of(self._routes[node]))
        book.partings = {node: each for node, each in book.partings.items() if node not in heard}
        if shift != self._shift:
            self._shift, self._missed = shift, Counter()
        self._missed.update(book.partings.keys())
        self._heard, self._routes = heard, dict(routes)
        if self._has_news and number >= book.news + _NEWS_ROUNDS:
            book.news, self._has_news = number, False

    def note_census(self, first: int) -> None:
        book = self._book
        if first > book.census:
            book.census = first
            book.seats = {ends: each for ends, each in book.seats.items() if each.round > first}

    def note_trouble(self, number: int, node: int, trouble: SeatTrouble) -> None:
        route = self._routes.get(node, Route())
        if not route.seat or route.schedule != trouble.schedule:
            return
        parent = route.seat.parent
        ends, excused = (min(node, parent), max(node, parent)), self._missed[parent] + self._missed[node]
        if (rounds := trouble.rounds - excused) >= _LEAST_ROUNDS and trouble.failures > excused:
            loss = 1 - max(0, 1 - (trouble.failures - excused) / rounds) ** 0.5
            self._has_news |= self._book.seats.get(ends, SeatLoss(0, 0)).loss <= POOR_LOSS < loss
            self._book.seats[ends] = SeatLoss(number, loss)
