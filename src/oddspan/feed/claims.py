"""Which declared sources a piece is of. That is written on it as it arrives.

1. A file or a topic is of the sources whose patterns fit it most closely. A wider one has it too, if its
   `only` wants none of their records.
2. A piece stays its source's, whatever becomes of that source's pattern. Only a source that has since come
   to fit it takes it over, so a new or corrected declaration reads what was held.
"""

import os
import re
from collections.abc import Sequence
from functools import lru_cache
from typing import Final

from msgspec import Struct, json
from paho.mqtt.client import topic_matches_sub

from oddspan.feed.meanings import as_compared
from oddspan.feed.sources import Wiring, fits
from oddspan.feed.spool import MESSAGE, Piece
from oddspan.settings.brokers import Broker
from oddspan.settings.schema import Declaration

KEPT_ORIGINS: Final = 1 << 16


class SourceClaim(Struct, frozen=True, array_like=True):
    """Of sources, by their names."""

    owners: tuple[str, ...] = ()
    """Those that are to read the piece."""
    fitting: tuple[str, ...] = ()
    """All whose patterns have fitted it."""
    sharers: tuple[str, ...] = ()
    """Those that have been given copies of it."""

    @property
    def text(self) -> str:
        return json.encode(self).decode() if self.owners else ""


@lru_cache(256)
def claim_of(text: str) -> SourceClaim:
    return json.decode(text or "[]", type=SourceClaim)


class SourceClaims:
    """Under one revision."""

    def __init__(self, wiring: Wiring) -> None:
        self._declared = {each.name: each for each in wiring.declared}
        self._globs = [(x.name, each) for x in wiring.declared for each in wiring.globs(x)]
        self._topics = [(x.name, Broker.at(x.topic)) for x in wiring.declared if x.topic]
        self._present = lru_cache(KEPT_ORIGINS)(self._by_patterns)
        self._shares = lru_cache(KEPT_ORIGINS)(self._shared)

    def stamped(self, piece: Piece, followed_for: Sequence[str]) -> Piece:
        """A piece that has just come. Its files or its session are `followed_for` those sources."""
        claim = self._present(piece.origin, piece.stream == MESSAGE, piece.source)
        if followed_for and {*followed_for}.isdisjoint(claim.fitting):  # It waited under their former topic.
            claim = SourceClaim((*followed_for,), claim.fitting)
        return piece._replace(claim=claim.text)

    def copies(self, piece: Piece) -> list[Piece]:
        """One for each source that is to read it now, or else one that has no owner."""
        shares = self._shares(piece.claim, piece.origin, piece.stream == MESSAGE, piece.source)
        return [piece if each == piece.claim else piece._replace(claim=each) for each in shares]

    def _shared(self, text: str, origin: str, is_a_topic: bool, source: str) -> list[str]:
        then, now = claim_of(text), self._present(origin, is_a_topic, source)
        kept = [each for each in then.owners if each in now.owners]
        passed = {*then.owners, *then.sharers, *(() if kept else then.fitting)}
        owners = kept + [each for each in now.owners if each not in passed] or [*then.owners]
        fitting = tuple(sorted({*then.fitting, *now.fitting}))
        had = {*then.sharers, *owners}
        return [SourceClaim((x,), fitting, tuple(sorted(had - {x}))).text for x in owners] or [""]

    def _by_patterns(self, origin: str, is_a_topic: bool, source: str) -> SourceClaim:
        if is_a_topic:
            broker = Broker.of(source)
            near = ((name, x.filter) for name, x in self._topics if not broker or broker.place == x.place)
            patterns = [(name, each) for name, each in near if topic_matches_sub(each, origin)]
        else:
            patterns = [(name, each) for name, each in self._globs if fits(os.path.abspath(origin), each)]
        closeness = dict[str, int]()
        for name, pattern in patterns:
            closeness[name] = max(closeness.get(name, 0), len(re.sub(r"[*?#+]", "", pattern)))

        def yields(name: str) -> bool:
            closer = (other for other in closeness if closeness[other] > closeness[name])
            return not all(_are_apart(self._declared[name], self._declared[other]) for other in closer)

        return SourceClaim(tuple(name for name in closeness if not yields(name)), tuple(sorted(closeness)))


def _are_apart(one: Declaration, other: Declaration) -> bool:
    """Whether no record fits the `only` of both."""
    return any(
        {*map(as_compared, one.only[key])}.isdisjoint(map(as_compared, other.only[key]))
        for key in one.only.keys() & other.only.keys()
    )
