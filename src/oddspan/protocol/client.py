"""A peer's side of the gateway port, the same for a real gateway and a simulated host. No I/O.

It knows whom the peer obeys, what it must repeat to a station that connects, and which revisions and rounds'
names it has heard of. Its driver owns the sockets and counts the slots.
"""

from typing import Generic, TypeVar

from msgspec import structs

from oddspan.protocol.kept import KeptRevisions
from oddspan.protocol.messages import REPEATED_SLOTS, GatewayToStation, StationToGateway, Word
from oddspan.protocol.names import FIRST_CLOCK, Names, RoundName, merged
from oddspan.protocol.revisions import Follower
from oddspan.protocol.wire import Answer
from oddspan.site.history import History
from oddspan.site.model import Site

Report = TypeVar("Report", bound=GatewayToStation)
Reply = TypeVar("Reply", bound=StationToGateway)


class PortClient(Generic[Reply]):
    def __init__(self, site: Site, kept: KeptRevisions, known: Names = ()) -> None:
        self.log = ""
        """The id of the log that it serves, once it has heard of one."""
        self.clock_id = FIRST_CLOCK
        self.known = known
        """The rounds that it knows to have begun."""
        self.follower = Follower(site)
        self.replies: dict[str, Reply] = {}
        """The last of each connected station."""
        self.repeated: list[Answer] = []
        """Each gateway's last Answer in each recent round, for a station that connects."""
        self._kept = kept
        self._after: dict[int, Names] = {}
        """By tick, what it knew of other clocks before it took the readings."""
        self._words: dict[str, list[Word]] = {}

    # Stations

    def hear(self, station: str, reply: Reply) -> None:
        """Only for a reply that `is_of` its log."""
        self.log = reply.log or self.log
        self.replies[station] = reply
        self.known = merged(self.known, reply.names)
        words = [*self._words.get(station, ()), *reply.words]
        if station != self.voice:
            # It still awaits the answer to its last word to each gateway, should it come to be obeyed.
            words = [*{word[0]: word for word in words}.values()]
        self._words[station] = [] if reply.term is None else words

    def drop(self, station: str) -> None:
        self.replies.pop(station, None)
        self._words.pop(station, None)

    def change_log(self, log: str) -> None:
        self.log, self.replies, self._words = log, {}, {}

    @property
    def voice(self) -> str | None:
        """The station that it obeys."""
        claims = [(reply.rank, station) for station, reply in self.replies.items() if reply.term is not None]
        return max(claims)[1] if claims else None

    def take_words(self) -> list[Word]:
        """Those of the station that it obeys, if that speaks of this clock's rounds."""
        if (voice := self.voice) is None:
            return []
        words = self._words.pop(voice, [])
        return words if self.replies[voice].clock_id == self.clock_id else []

    # Revisions

    @property
    def awaits_revisions(self) -> bool:
        return any(reply.more for reply in self.replies.values())

    @property
    def last_loss(self) -> int:
        return self._kept.last_loss

    def keep_revisions(self) -> None:
        self._kept.keep(self.log, self.follower.history, [*self.replies.values()])

    def missed_revisions(self) -> StationToGateway | None:
        """For the follower of a peer that is about to start: those that it has kept for a lone station."""
        missed = self._kept.missed(self.log, self.follower.history, [*self.replies.values()])
        return StationToGateway(revisions=missed) if missed else None

    # Rounds

    def leave_clock(self) -> None:
        self.repeated, self._after, self._words = [], {}, {}
        self.follower.due_by(0)

    def begin(self, tick: int) -> None:
        """Call this before the round's readings are taken."""
        wanted = {answer.round for answer in self.repeated} | {tick - 1}
        self._after = {each: after for each, after in self._after.items() if each in wanted}
        self._after[tick] = self._of_other_clocks()
        self.known = merged(self.known, [RoundName(self.clock_id, tick)])

    def _of_other_clocks(self) -> Names:
        return tuple(name for name in self.known if name.clock != self.clock_id)

    def tell(self, answers: list[Answer], slot: int, round_slots: int) -> None:
        if answers:
            recent = (
                each for each in self.repeated if (each.round + 1) * round_slots > slot - REPEATED_SLOTS
            )
            self.repeated = [*{(each.round, each.gateway): each for each in (*recent, *answers)}.values()]

    def stamped(self, report: Report, history: History) -> Report:
        """`history` has the revisions that the peer is ready to play."""
        return structs.replace(
            report,
            log=self.log or self._kept.content.log,  # A station that has lost its own can only ask.
            clock_id=self.clock_id,
            after={each.round: after for each in report.told if (after := self._after.get(each.round))},
            known=self._of_other_clocks(),
            revision=history.site.revision,
            digest=history.digests[-1],
            last_loss=self.last_loss,
        )
