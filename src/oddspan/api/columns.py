"""The log's values, filed again by sensor, so that one sensor's past is read without decoding its rounds.

Each whole block of rounds becomes a row for each sensor that has values in it, and a row of the rounds' times
and revisions. The file is only a cache. A row is sealed with the digest of its block's last round, which
vouches for all of them. So one that is damaged, missing or of another log is never used: its block is read
from the log, and filed again.
"""

import sqlite3
from bisect import bisect_left
from collections import defaultdict
from collections.abc import Callable, Iterator, Sequence
from contextlib import closing, contextmanager, suppress
from pathlib import Path
from typing import Final, NamedTuple

from msgspec import msgpack

from oddspan.log.database import StoreError, connect, translated
from oddspan.log.decision import Decision
from oddspan.log.record import RoundRecord, digest_of
from oddspan.log.values import Value, decode_values, encode_values, values_of
from oddspan.runtime.trouble import lacks_room

_SCHEMA: Final = "CREATE TABLE IF NOT EXISTS columns (key INTEGER PRIMARY KEY, seal BLOB, body BLOB)"
_HEADS: Final = 2**32 - 1
"""In place of a sensor's number, for the row of times and revisions."""
_SEAL_BYTES: Final = 8


class FiledValue(NamedTuple):
    round: int
    time_ms: int | None
    revision: int
    value: Value


class ValueColumns:
    """For one thread at a time. `entries` reads all of some saved rounds, or raises."""

    def __init__(
        self, path: Path, block_rounds: int, entries: Callable[[range], Sequence[RoundRecord]]
    ) -> None:
        self._path, self._block_rounds, self._entries = path, block_rounds, entries

    def samples(self, sensor: int, rounds: range) -> list[FiledValue]:
        """`rounds` lie within one block, and end either with it or with the log."""
        block, beyond = divmod(rounds.stop, self._block_rounds)
        if beyond:
            first, rows = rounds.start, self._rows(rounds)
        else:
            first = rounds.stop - self._block_rounds
            if not (rows := self._load(block - 1, (sensor, _HEADS))):
                self._store(block - 1, rows := self._rows(self._rounds_of(block - 1)))
        heads = msgpack.decode(rows[_HEADS], type=list[tuple[int | None, int]])
        return [
            FiledValue(first + place, *heads[place], Value(sensor, value, distance))
            for place, value, distance in decode_values(rows.get(sensor, b""))
            if first + place in rounds
        ]

    def filed(self, saved_rounds: int) -> int:
        """How many blocks of this log are filed, given that they are filed in order."""
        blocks = range(saved_rounds // self._block_rounds)
        return bisect_left(blocks, True, key=lambda block: not self._load(block, (_HEADS,)))

    def file(self, block: int) -> bool:
        """Returns whether the disk took it."""
        return self._store(block, self._rows(self._rounds_of(block)))

    def _store(self, block: int, rows: dict[int, bytes]) -> bool:
        """The log has first call on the disk's room."""
        tip = self._tip(block)
        sealed = ((_key(block, each), _seal(tip, each, rows[each]), rows[each]) for each in sorted(rows))
        if lacks_room(self._path):
            return False
        try:
            with self._database() as db, db:
                db.execute("BEGIN")
                db.executemany("REPLACE INTO columns VALUES (?, ?, ?)", sealed)
        except StoreError:
            return False
        return True

    def _rows(self, rounds: range) -> dict[int, bytes]:
        """A column is coded like a round's values, with places in the block for sensors' numbers."""
        heads, columns = [], defaultdict[int, list[Value]](list)
        for place, entry in enumerate(self._entries(rounds)):
            decision = Decision.decode(entry.body, explained=False)
            heads.append((decision.time_ms, decision.revision))
            for sensor, value, distance in values_of(decision).values():
                columns[sensor].append(Value(place, value, distance))
        rows = {sensor: encode_values(column) for sensor, column in columns.items()}
        return rows | {_HEADS: msgpack.encode(heads)}

    def _load(self, block: int, sensors: Sequence[int]) -> dict[int, bytes]:
        """All of these rows, or none."""
        tip, rows = self._tip(block), {}
        with suppress(StoreError), self._database() as db:
            for sensor in sensors:
                query = "SELECT seal, body FROM columns WHERE key = ?"
                for seal, body in db.execute(query, (_key(block, sensor),)).fetchall():
                    if seal == _seal(tip, sensor, body):
                        rows[sensor] = body
        return rows if len(rows) == len(sensors) else {}

    def _rounds_of(self, block: int) -> range:
        return range(block * self._block_rounds, (block + 1) * self._block_rounds)

    def _tip(self, block: int) -> bytes:
        return self._entries(self._rounds_of(block)[-1:])[0].digest

    @contextmanager
    def _database(self) -> Iterator[sqlite3.Connection]:
        """A file that fails is deleted."""
        try:
            with translated():
                self._path.parent.mkdir(exist_ok=True)
                with closing(connect(self._path, "rwc")) as db:
                    db.executescript(f"PRAGMA journal_mode = MEMORY; PRAGMA synchronous = OFF; {_SCHEMA}")
                    yield db
        except StoreError:
            with suppress(OSError):
                self._path.unlink()
            raise


def _key(block: int, sensor: int) -> int:
    """By block first, so that filing only appends."""
    return block << 32 | sensor


def _seal(tip: bytes, sensor: int, body: bytes) -> bytes:
    return digest_of(f"{tip.hex()} {sensor}", body)[:_SEAL_BYTES]
