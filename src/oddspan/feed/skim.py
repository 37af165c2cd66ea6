"""Looking through a file's unread pieces for headers, and for nothing else, so that its end can go first.

Each header gets the very opening that the reader would give it in its turn. A header has no time in it, or
else a clock's heading, or a first word of the head before. Only such lines are asked about, and only pieces
that have any are decoded.
"""

import re
from collections.abc import Callable
from typing import Final

from oddspan.feed.heads import LIKE_A_RECORD, Head, Heads, Opening
from oddspan.feed.queues import LINE_BYTES
from oddspan.feed.spool import FILE_ROWS, Piece
from oddspan.feed.text import A_STAMP
from oddspan.readings.columns import role

SKIMMED_BYTES: Final = 128 << 20
"""In one step."""
MOST_ASKED: Final = 256
"""Of a piece's lines. With more, skimming would take as long as reading."""
_DECODED_COST: Final = 8
_ASKING_BYTES: Final = 4096
"""To ask about a line takes as long as to skim so many."""
_A_WORD: Final = re.compile(r"[A-Za-z]{2,}")
_A_STAMP: Final = re.compile(A_STAMP.pattern.encode())
_LETTERS: Final = bytes(each if bytes([each]).isalpha() else ord(" ") for each in range(256))

Words = set[bytes] | None
"""None if they could not show a further header."""


class Skimmer:
    """For one step. `tables` gives a piece once for each source that reads it as a table."""

    def __init__(
        self, heads: Heads, tables: Callable[[Piece], list[Piece]], decoded: Callable[[Piece], list[str]]
    ) -> None:
        self._heads, self._tables, self._decoded = heads, tables, decoded
        self._room = SKIMMED_BYTES
        self._words: dict[tuple[int, int, str], Words] = {}
        """By stream, row and claim: those of the piece that follows the last."""

    def passes(self, piece: Piece) -> bool:
        """Whether all its headers are now noted. Give it a stream's pieces in their order."""
        if self._room <= 0 or piece.unended or not piece.body.endswith((b"\r", b"\n")):
            return False
        lines = piece.body.splitlines()
        self._room -= len(piece.body) + LINE_BYTES * len(lines)
        return all(self._passes(own, lines) for own in self._tables(piece))

    def _passes(self, piece: Piece, lines: list[bytes]) -> bool:
        words = self._words.pop((piece.stream, piece.row, piece.claim), None)
        if words is None and piece.row % FILE_ROWS != 1:
            words = _words_of(self._heads.at(piece, piece.row, []))
        if _has_words(piece.body, words) or not all(map(_A_STAMP.search, filter(None, lines))):
            return self._note_heads(piece, lines)
        self._words[piece.stream, piece.row + len(lines), piece.claim] = words
        return True

    def _note_heads(self, piece: Piece, lines: list[bytes]) -> bool:
        heads, texts, asked = self._heads, self._decoded(piece), 0
        opening = (heads.begin if piece.row % FILE_ROWS == 1 else heads.at)(piece, piece.row, texts)
        words = _words_of(opening)
        self._room -= _DECODED_COST * len(piece.body)
        for index, (line, text) in enumerate(zip(lines, texts, strict=True)):
            if (row := piece.row + index) == opening.stop:
                words = _words_of(opening := heads.at(piece, row, texts[index:]))
            if row < opening.first or row == opening.start or not text.strip():
                continue
            if _A_STAMP.search(line) and not _has_words(line, words):
                continue
            asked, self._room = asked + 1, self._room - _ASKING_BYTES
            if asked > MOST_ASKED:
                return False
            if heads.is_header(opening.head if isinstance(opening.head, Head) else None, text):
                if LIKE_A_RECORD.search(text):  # Only reading it would tell.
                    return False
                words = _words_of(opening := heads.begin(piece, row, texts[index:], opening))
        return True


def _words_of(opening: Opening) -> Words:
    """Until a head has a record, its form may depend on those that come."""
    head = opening.head
    if isinstance(head, str) or not any(map(A_STAMP.search, head.records)):
        return None
    if A_STAMP.search(head.header) and not _A_WORD.search(head.header):
        return None
    texts = *head.lines, *(head.layout.headings[n] for n in head.layout.clock if head.header)
    return {b"TOA5", *(found[0].encode() for found in map(_A_WORD.search, texts) if found)}


def _has_words(text: bytes, words: Words) -> bool:
    if words is None or any(word in text for word in words):
        return True
    return any(map(_is_a_clock, {*text.translate(_LETTERS).split()}))


def _is_a_clock(word: bytes) -> bool:
    """A lone T stands in each ISO time."""
    return len(word) > 1 and role(word.decode()) in ("time", "date")
