"""A pending verdict, as its station queues it and offers it to the leader."""

from typing import Final

from msgspec import Struct

from oddspan.log.decision import Decision, is_fed_round
from oddspan.log.late import verdict_digest
from oddspan.log.record import Count
from oddspan.protocol.names import Names, RoundName

REFUSED, INCOMPLETE, EXACT = range(3)
_GRADES: Final = {"refused": REFUSED, "incomplete": INCOMPLETE, "partial": EXACT, "complete": EXACT}


class Draft(Struct, frozen=True, array_like=True):
    """An encoded `Decision` that has no number yet, beside all that numbering needs to know of it."""

    name: RoundName
    after: Names
    placing: Count
    grade: Count
    covered: Count
    digest: bytes
    body: bytes
    position: Count = 0
    """In its station's queue."""
    late: bool = False
    """It may not be a round, whatever it follows."""
    movable: bool = False
    """Its time only says when hosts played it, and may be moved up to that of the round before."""
    final: bool = False
    """It is a feed's, so no absent station can hold a better record of its round."""
    last_loss: int | None = None
    """That of the log for which a feed made it."""

    @property
    def is_verdict(self) -> bool:
        """Whether it is saved even without a number. A feed's refusals say that its sensors are missing."""
        return self.grade > REFUSED or is_fed_round(self.body)


def draft_of(decision: Decision) -> Draft:
    origin = decision.name, decision.after, decision.placing
    verdict = decision.opened()
    merit = _GRADES[verdict.status], verdict.covered
    return Draft(*origin, *merit, verdict_digest(verdict), decision.encode(), late=decision.fed)
