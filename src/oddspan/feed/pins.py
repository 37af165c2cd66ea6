"""The declaration by which a piece is read: its source's own, or else one that has been proposed and pinned.

A proposal is made once for each header or form of message. It stays until `[readings]` changes, or a column
to which it has given a role becomes a sensor's.
"""

import hashlib
import logging
from collections.abc import Callable, Sequence
from functools import cache
from typing import Final

from msgspec import msgpack

from oddspan.feed.claims import SourceClaims, claim_of
from oddspan.feed.layout import ColumnLayout, Header
from oddspan.feed.meanings import Cell
from oddspan.feed.presets import PRESETS
from oddspan.feed.propose import ProposedForm, Proposer
from oddspan.feed.rosters import LiveRoster
from oddspan.feed.sources import Wiring
from oddspan.feed.spool import MESSAGE, FeedSpool, Layer, Piece
from oddspan.feed.text import A_STAMP
from oddspan.settings.schema import Declaration, as_toml

log = logging.getLogger(__name__)

MOST_SHOWN: Final = 20
SHOWN_CHARS: Final = 500
KEPT_LAYOUTS: Final = 256


class Pins:
    """Under one history."""

    def __init__(
        self, spool: FeedSpool, roster: LiveRoster, wiring: Wiring, shares_warmth: Callable[[], bool]
    ) -> None:
        self._db, self._roster, self._wiring, self._shares_warmth = spool.db, roster, wiring, shares_warmth
        self._spool = spool
        self._filled = {
            x.name: PRESETS[x.format].filled(x) if x.format in PRESETS else x for x in wiring.declared
        }
        self.claims = SourceClaims(wiring)
        self._proposer = cache(lambda layer, shares: Proposer(roster, Layer(layer), shares))
        self._terms = cache(
            lambda *key: hashlib.sha256(repr((key, self._proposer(*key).usual)).encode()).digest()[:8]
        )
        self._pinned: dict[tuple[object, ...], ProposedForm] = {}
        self.layouts: dict[tuple[int, Header], ColumnLayout] = {}
        shown = spool.recall("pins", list[tuple[Piece, str]]) or []
        self.shown = [(piece, text) for piece, text in shown if not self.claims.copies(piece)[0].claim]
        """The latest pins of the files and topics that are still undeclared, for the status."""

    def declared(self, piece: Piece) -> Declaration | None:
        """Of one of a piece's `copies`."""
        return next(map(self._filled.get, claim_of(piece.claim).owners), None)

    def proposer(self, piece: Piece) -> Proposer:
        return self._proposer(piece.layer, self._shares_warmth())

    def layout(
        self, declared: Declaration, header: Header, doubts: dict[int, str] | None = None
    ) -> ColumnLayout:
        """Like tables share one, as thousands of columns take long."""
        if not (layout := self.layouts.pop(key := (id(declared), header), None)):
            layout = ColumnLayout(declared, header, self._roster, doubts)
            if header.logger:
                layout.fed = self._spool.recall(name := f"sensors of {[*header.logger]}", set[str]) or set()
                layout.plan(None, "")
                self._spool.remember(name, layout.fed)
        self.layouts[key] = layout
        if len(self.layouts) > KEPT_LAYOUTS:
            del self.layouts[next(iter(self.layouts))]
        return layout

    def of_table(self, piece: Piece, lines: Sequence[str]) -> ProposedForm:
        """For the table that begins with these lines. Raises UserError."""
        proposer, was_alone = self.proposer(piece), False
        for line in lines[: 10 + (proposer.usual.header_row or 50)]:
            pin, is_current = self._pin(piece, line.strip())
            if pin and is_current:
                return pin
            was_alone |= bool(pin and pin.is_alone)
        is_sole = piece.stream != MESSAGE and self._wiring.is_sole(Layer(piece.layer))
        proposal = proposer.table(lines, was_alone or is_sole, piece.stream == MESSAGE)
        below = lines[[*map(str.strip, lines)].index(proposal.header) + 1 :] if proposal.header else ()
        return self._keep(piece, proposal.header, proposal) if any(map(A_STAMP.search, below)) else proposal

    def of_keys(self, piece: Piece, cells: dict[str, Cell]) -> Declaration:
        """For a JSON record. Raises UserError."""
        sensors = self._roster.index.numbers
        pin, is_current = self._pin(piece, form := repr([key for key in cells if key not in sensors]))
        return (
            pin if pin and is_current else self._keep(piece, form, self.proposer(piece).keys(cells))
        ).declared

    def _key(self, piece: Piece, form: str) -> tuple[str, int, str, bytes]:
        return piece.source, piece.layer, form, self._terms(piece.layer, self._shares_warmth())

    def _pin(self, piece: Piece, form: str) -> tuple[ProposedForm | None, bool]:
        """With whether it still counts."""
        if (key := self._key(piece, form)) not in self._pinned:
            sql = "SELECT terms, body FROM pins WHERE (source, layer, form) = (?, ?, ?)"
            if not (found := self._db.execute(sql, key[:3]).fetchone()):
                return None, False
            pin = msgpack.decode(found[1], type=ProposedForm)
            roles = filter(None, [*pin.declared.only, pin.declared.temperature_column])
            if found[0] != key[3] or any(self.proposer(piece).sensor(each) is not None for each in roles):
                return pin, False
            self._pinned[key] = pin
        return self._pinned[key], True

    def _keep(self, piece: Piece, form: str, proposal: ProposedForm) -> ProposedForm:
        self._db.execute(
            "REPLACE INTO pins VALUES (?, ?, ?, ?, ?)",
            (*(key := self._key(piece, form)), msgpack.encode(proposal)),
        )
        self._pinned[key] = proposal
        self.tell(piece, f"is read as {as_toml(proposal.declared.table)}")
        return proposal

    def tell(self, piece: Piece, fact: str) -> None:
        log.info("%s is not declared, and %.2000s", piece.origin, fact)
        own = Piece(piece.layer, piece.origin, piece.stream, 0, b"", piece.source)
        self.shown = [*self.shown, (own, f"{piece.origin} {fact}"[:SHOWN_CHARS])][-MOST_SHOWN:]
        self._spool.remember("pins", self.shown)
