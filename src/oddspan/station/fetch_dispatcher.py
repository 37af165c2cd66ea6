"""The port server's part in fetching histories: it tells gateways what is wanted, and keeps what they
offer.
"""

from collections import deque

from msgspec import structs

from oddspan.alarms.events import Rise
from oddspan.history.fetches import Fetches
from oddspan.log.decision import Decision
from oddspan.log.fetches import Pieces, Request
from oddspan.protocol.settings import Protocol
from oddspan.protocol.wire import Answer, Fetched, Finish, Wants
from oddspan.site.model import Site
from oddspan.station.conductor import Word
from oddspan.station.setup import follows_revisions


class FetchDispatcher:
    def __init__(self, protocol: Protocol, lockstep: bool) -> None:
        self.lockstep = lockstep
        """It then decides itself what to fetch, or the wall clock would say in which round that begins."""
        self.wants: dict[int, Wants] = {}
        self.offers: dict[int, Fetched] = {}
        """These two are by gateway."""
        self.recorded = True
        """False once a gateway has said that its sensors keep no histories."""
        self.unsaved = deque[Request | Pieces]()
        """The notes that it has made itself."""
        self._guests: dict[int, list[int]] = {}
        """By gateway, as in its last Answer."""
        self._fetches, self._decides = Fetches(), lockstep and follows_revisions(protocol)
        """The rivals fetch nothing, so that they pay for nothing but their own scheme."""

    def hear(self, answer: Answer) -> None:
        self.recorded, self._guests[answer.gateway] = answer.fetched is not None, answer.guests
        if answer.fetched or answer.gateway in self.offers:
            offers = self.offers | {answer.gateway: answer.fetched}
            self.offers = {row: offer for row, offer in sorted(offers.items()) if offer}

    def instruct(self, words: list[Word]) -> list[Word]:
        if not self.wants:
            return words
        return [(row, at, self._wanting(row, w) if isinstance(w, Finish) else w) for row, at, w in words]

    def _wanting(self, row: int, finish: Finish) -> Finish:
        """A gateway fetches for its adopted meshes too, and for any other sensor that it covers."""
        wanted, wants, guests = Wants(), self.wants, set(self._guests.get(row, ()))
        meshes = [row, *(finish.mandate.adopted_meshes if finish.mandate else ())]
        for mesh in wants if guests else meshes:
            for code, sensors in wants.get(mesh, {}).items():
                if served := sensors if mesh in meshes else [each for each in sensors if each in guests]:
                    wanted[code] = wanted.get(code, []) + served
        return structs.replace(finish, wanted=wanted) if wanted else finish

    def follow(self, decision: Decision, site: Site, rises: list[Rise]) -> None:
        if not (self._decides and self.recorded):
            return
        number = decision.round
        self._fetches.expire(number, site)
        for pieces in self._fetches.pieces([*self.offers.values()], number, site):
            self.add(pieces)
        for request in self._fetches.requests_for(rises, decision, site, number, True):
            self.add(request)
        self.wants = self._fetches.wants(site)

    def add(self, note: Request | Pieces) -> None:
        self._fetches.take(note)
        self.unsaved.append(note)
