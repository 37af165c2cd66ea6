"""A peer's batches on its disk. Each stays for a week after it is saved, in case the log is restored."""

import sqlite3
import time
import zlib
from collections.abc import Iterable, Mapping
from itertools import islice
from typing import Final

from msgspec import msgpack

from oddspan.medians.columns import deflated
from oddspan.medians.outbox import WINDOW, MedianOutbox
from oddspan.medians.rule import by_revision, passed_on
from oddspan.protocol.medians import MedianBatch, in_batches
from oddspan.protocol.messages import StationToGateway
from oddspan.site.history import History
from oddspan.site.model import Site

SAVED_S: Final = 7 * 86400.0


def _decoded(body: bytes) -> MedianBatch:
    return msgpack.decode(zlib.decompress(body), type=MedianBatch)


class KeptBatches:
    """Its caller owns the transactions."""

    def __init__(self, db: sqlite3.Connection, turn_s: float) -> None:
        self._db, self._outbox = db, MedianOutbox(turn_s=turn_s)

    def add(self, batches: Iterable[MedianBatch], history: History) -> None:
        """Rows name revisions by number, so a batch that it has may now be of another revision."""
        sql = "INSERT INTO median_batches VALUES (NULL, ?1, ?2, '', NULL, ?3)"
        for batch in batches:
            if (revision := max(row.revision for row in batch.rows)) < len(history.digests):
                row = batch.digest, history.digests[revision], deflated(msgpack.encode(batch))
                self._db.execute(f"{sql} ON CONFLICT (digest) DO UPDATE SET under = ?2", row)

    def pass_on(
        self, lost: Iterable[bytes], successions: Mapping[int, tuple[Site, Site]], history: History
    ) -> None:
        """The batches of these `lost` revisions now go by others. `successions` has each one's number and
        site, and the log's site that takes its place."""
        for under in lost:
            sql = "DELETE FROM median_batches WHERE under = ? RETURNING body"
            for (body,) in self._db.execute(sql, (under,)).fetchall():
                rows = []
                for revision, own in by_revision(_decoded(body).rows).items():
                    rows += passed_on(own, *successions[revision]) if revision in successions else own
                self.add(in_batches(rows), history)

    def keep_only(self, log_id: str) -> None:
        """Forgets those that another log has saved."""
        self._db.execute(
            "DELETE FROM median_batches WHERE saved_in != '' AND instr(saved_in, ?) != 1", (log_id,)
        )

    def exchange(
        self, history: History, leader: StationToGateway, log: str, receipts: Iterable[bytes], now_s: float
    ) -> list[MedianBatch]:
        """A receipt holds only for that `log`. Returns what to send now."""
        db, outbox = self._db, self._outbox
        for digest in receipts:
            db.execute(
                "UPDATE median_batches SET saved_in = ?, saved_s = ? WHERE digest = ?", (log, now_s, digest)
            )
            db.execute(
                "DELETE FROM median_batches WHERE saved_in = ? AND saved_s < ?", (log, now_s - SAVED_S)
            )
        unsaved = db.execute(
            "SELECT digest, under FROM median_batches WHERE saved_in != ? ORDER BY serial", (log,)
        )
        first = [*islice((digest for digest, under in unsaved if under in history.digests), WINDOW)]
        unsaved.close()
        outbox.forget(outbox.batches.keys() - set(first))
        for digest in first:
            if digest not in outbox.batches:
                (body,) = db.execute("SELECT body FROM median_batches WHERE digest = ?", (digest,)).fetchone()
                outbox.add([_decoded(body)])
        outbox.hear(leader)
        return outbox.due(time.monotonic())
