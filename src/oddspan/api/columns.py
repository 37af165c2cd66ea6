"""The log's values, filed again by sensor, so that one sensor's past is read without decoding its rounds.

Each whole block of rounds becomes a row for each sensor that has values in it, a row of the verdicts' rounds,
times and revisions, and a row of those sensors. The file is only a cache. A row is sealed with the digests of
its block's last round and last late verdict, which vouch for all of them. So one that is damaged, missing,
outdated or of another log is never used: its block is read from the log, and filed again.
"""

import sqlite3
from bisect import bisect_left
from collections import defaultdict
from collections.abc import Callable, Iterator, Sequence
from contextlib import closing, contextmanager, suppress
from pathlib import Path
from typing import Final, NamedTuple

from msgspec import msgpack

from oddspan.api.readings import SavedReadings
from oddspan.detect.bits import Reader, Writer
from oddspan.log.database import StoreError, connect, translated
from oddspan.log.record import RoundRecord, digest_of
from oddspan.log.values import Value, decode_values, encode_values
from oddspan.runtime.trouble import lacks_room

_SCHEMA: Final = "CREATE TABLE IF NOT EXISTS columns (key INTEGER PRIMARY KEY, seal BLOB, body BLOB)"
_HEADS: Final = 2**32 - 1
"""In place of a sensor's number, for the row of times and revisions."""
_SENSORS: Final = _HEADS - 1
_SEAL_BYTES: Final = 8


class FiledValue(NamedTuple):
    round: int
    time_ms: int
    revision: int
    value: Value


class ValueColumns:
    """For one thread at a time. `entries` reads all of some saved rounds, or raises."""

    def __init__(
        self,
        path: Path,
        block_rounds: int,
        entries: Callable[[range], Sequence[RoundRecord]],
        readings: SavedReadings,
    ) -> None:
        self._path, self._block_rounds, self._entries, self._readings = path, block_rounds, entries, readings

    def samples(self, sensor: int, rounds: range) -> list[FiledValue]:
        """`rounds` lie within one block, and end either with it or with the log."""
        block, beyond = divmod(rounds.stop, self._block_rounds)
        if beyond:
            rows = self._rows(rounds)
        elif not (rows := self._load(block - 1, (sensor, _HEADS))):
            if (known := self._load(block - 1, (_SENSORS,))) and sensor not in Reader(
                known[_SENSORS]
            ).rising():
                return []
            self._store(block - 1, rows := self._rows(self._rounds_of(block - 1)))
        heads = msgpack.decode(rows[_HEADS], type=list[tuple[int, int, int]])
        return [
            FiledValue(*heads[place], Value(sensor, value, distance))
            for place, value, distance in decode_values(rows.get(sensor, b""))
            if heads[place][0] in rounds
        ]

    def filed(self, saved_rounds: int) -> int:
        """How many blocks of this log are filed, given that they are filed in order."""
        blocks = range(saved_rounds // self._block_rounds)
        return bisect_left(blocks, True, key=lambda block: not self._load(block, (_HEADS,)))

    def file(self, block: int) -> bool:
        """Returns whether the disk took it."""
        return bool(self._load(block, (_HEADS,))) or self._store(block, self._rows(self._rounds_of(block)))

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
        """A column is coded like a round's values, with places among the verdicts for sensors' numbers."""
        heads, columns = list[tuple[int, int, int]](), defaultdict[int, list[Value]](list)
        for entry in self._entries(rounds):
            for brought in self._readings.of_round(entry):
                for sensor, value, distance in brought.values.values():
                    columns[sensor].append(Value(len(heads), value, distance))
                heads.append((brought.round, brought.time_ms, brought.verdict.revision))
        rows, sensors = {sensor: encode_values(column) for sensor, column in columns.items()}, Writer()
        sensors.rising(sorted(rows))
        return rows | {_HEADS: msgpack.encode(heads), _SENSORS: sensors.to_bytes()}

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
        rounds = self._rounds_of(block)
        return self._entries(rounds[-1:])[0].digest + self._readings.seal(rounds)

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
