"""Lines and messages that cannot be read. They stay in the spool, and their causes in the status.

They are read again at each start and revision. That is as of when they came, so a time that lay ahead then
does not come true by waiting. An operator can release them, which dates them anew, or drop them.
"""

import json
import logging
import os
import zlib
from collections.abc import Iterable
from enum import IntEnum
from itertools import islice
from typing import Final, NamedTuple

from oddspan.feed.ahead import Remembered
from oddspan.feed.globs import undated_home, unrotated
from oddspan.feed.notices import Notices, brief, gist_of
from oddspan.feed.spool import MESSAGE, FeedSpool, Piece

log = logging.getLogger(__name__)

SHOWN_CAUSES: Final = 3
SHOWN_SUBJECTS: Final = 40
SAMPLE_BYTES: Final = 200


class Stage(IntEnum):
    """A piece's `held`."""

    NEW = 0
    HELD = 1
    AGAIN = 2


class Held:
    """Change it only within a transaction."""

    def __init__(self, spool: FeedSpool, notices: Notices) -> None:
        self._spool, self._db, self._notices = spool, spool.db, notices
        self._logged: set[str] = set()
        self._anew = False
        self.recount()

    def recount(self) -> None:
        self._causes: dict[str, tuple[int, str]] = {}
        """By gist, the number of lines and the latest text."""
        for cause, lines in self._db.execute("SELECT cause, lines FROM pieces WHERE lines ORDER BY id"):
            self.count(cause, lines)

    def add(self, piece: Piece, cause: str, lines: int, came_us: int | None, stage: Stage) -> None:
        self._spool.add(piece)
        sql = "UPDATE pieces SET held = ?, cause = ?, lines = ?, read_us = ?, boot = ?, uptime_us = ?"
        row = stage, cause, lines, came_us, piece.boot, piece.uptime_us
        self._db.execute(f"{sql} WHERE id = last_insert_rowid()", row)
        self.count(cause, lines)
        if gist_of(cause) not in self._logged:
            self._logged.add(gist_of(cause))
            log.warning("%s. It is kept, and read again once the site is revised", cause)

    def count(self, cause: str, lines: int) -> None:
        """With fewer than none as they leave."""
        before, text = self._causes.pop(gist := gist_of(cause), (0, cause))
        if before + lines > 0:
            self._causes[gist] = before + lines, cause if lines > 0 else text

    def again(self, source: str | None = None) -> None:
        """All, or those of one file, folder or topic."""
        sql = "UPDATE pieces SET held = ?1 WHERE held = ?2 AND (?3 IS NULL OR ?3 IN (source, origin))"
        self._anew |= self._db.execute(sql, (Stage.AGAIN, Stage.HELD, source)).rowcount > 0
        if source is None:
            self._db.execute(
                "UPDATE ahead SET state = ? WHERE state = ?", (Remembered.STALE, Remembered.HELD)
            )

    @property
    def are_being_read(self) -> bool:
        return bool(self._db.execute("SELECT 1 FROM pieces WHERE held = ?", (Stage.AGAIN,)).fetchone())

    def begins_anew(self) -> bool:
        """Whether any that had been tried are to be tried again, since this was last asked."""
        anew, self._anew = self._anew, False
        return anew

    def forget_before(self, time_us: int) -> None:
        """Those that came before that time."""
        self._forget("read_us < ?", time_us)

    def forget_unended(self, stream: int, row: int) -> None:
        """That line has come again, with all that has been added to it."""
        self._forget("unended AND stream = ? AND unended = ?", stream, row)

    def _forget(self, condition: str, *values: int) -> None:
        old = f"FROM pieces WHERE held AND {condition}"
        for cause, lines in self._db.execute(f"SELECT cause, lines {old}", values):
            self.count(cause, -lines)
        self._db.execute(f"DELETE {old}", values)

    def tell(self) -> None:
        """After each reading."""
        if not self.are_being_read:
            with self._spool.transaction():
                self._db.execute("DELETE FROM ahead WHERE state = ?", (Remembered.STALE,))
        counts = self._causes.values()
        texts = [brief(text) for _, text in islice(reversed(counts), SHOWN_CAUSES)]
        texts += [f"Its log has {len(counts) - len(texts):,} further causes"] * (len(counts) > len(texts))
        total = f"Lines that are kept, and read again once the site is revised: {sum(n for n, _ in counts):,}"
        self._notices.held = ". ".join([*texts, "See `oddspan held`", total]) if texts else None


class HeldLines(NamedTuple):
    """Those of one file or topic that have one cause and the same subjects, as `oddspan held` shows them."""

    cause: str
    """Of the latest."""
    lines: int
    sample: bytes
    subjects: str
    keys: list[int]

    def release(self, spool: FeedSpool, now_us: int) -> None:
        """A running feed then reads all held lines again."""
        sql = "UPDATE pieces SET released = 1, read_us = ?, boot = '' WHERE held AND id = ?"
        self._change(spool, sql, now_us)

    def drop(self, spool: FeedSpool) -> None:
        came = "SELECT read_us FROM pieces WHERE id IN (SELECT value FROM json_each(?))"
        sql = f"UPDATE ahead SET state = ? WHERE came_us IN ({came})"
        spool.db.execute(sql, (Remembered.DROPPED, json.dumps(self.keys)))
        self._change(spool, "DELETE FROM pieces WHERE held AND id = ?")

    def _change(self, spool: FeedSpool, sql: str, *values: int) -> None:
        spool.db.executemany(sql, [(*values, key) for key in self.keys])


def by_cause(spool: FeedSpool) -> dict[str, HeldLines]:
    """Each under a short name that stays the same as further lines come."""
    found: dict[str, HeldLines] = {}
    sql = "SELECT id, cause, lines, substr(body, 1, ?), origin, stream, subjects FROM pieces WHERE held"
    for key, cause, lines, body, origin, stream, subjects in spool.db.execute(
        f"{sql} ORDER BY read_us, id", (SAMPLE_BYTES,)
    ):
        logger = origin if stream == MESSAGE else os.path.join(undated_home(origin), unrotated(origin))
        name = name_of(cause.removeprefix(origin), logger, subjects)
        before = found.get(name, HeldLines("", 0, b"", "", []))
        before.keys.append(key)
        found[name] = HeldLines(cause, before.lines + lines, body, subjects, before.keys)
    return found


def name_of(cause: str, *names: str) -> str:
    """The cause's figures do not count, but those in the names do."""
    text = "\0".join([gist_of(cause), *names])
    return f"{zlib.crc32(text.encode(errors='replace')):08x}"


def listed(subjects: Iterable[str]) -> str:
    """As a piece keeps them."""
    names = sorted({*subjects})
    more = f" and {len(names) - SHOWN_SUBJECTS:,} more" * (len(names) > SHOWN_SUBJECTS)
    return ", ".join(each[:SAMPLE_BYTES] for each in names[:SHOWN_SUBJECTS]) + more
