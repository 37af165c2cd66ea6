"""The log's values, filed again by sensor, so that one sensor's past is read without decoding its rounds.

A block of rounds is cut into *parts* by the size of its verdicts, so no step grows with a site or a backlog.
A part has a row of its verdicts' rounds, times and revisions, and *tiles* of a few sensors' values each.
A block that has ended has a row that lists its parts.

The file is only a cache. A row is sealed with the digests of its last round and last late verdict, which
vouch for all of them. So one that is damaged, missing, outdated or of another log is never used: its part is
read from the log, and filed again.
"""

import sqlite3
import zlib
from bisect import bisect_left
from collections.abc import Callable, Iterator, Sequence
from contextlib import closing, contextmanager, suppress
from functools import partial
from itertools import chain
from pathlib import Path
from typing import Final, NamedTuple

import numpy as np
from msgspec import Struct, msgpack
from numpy.typing import NDArray

from oddspan.api.readings import LateVerdicts, SavedReadings, ServedMoment, batches
from oddspan.log.database import StoreError, connect, translated
from oddspan.log.record import RoundRecord, digest_of
from oddspan.log.values import Value, value_at
from oddspan.runtime.trouble import lacks_room

PART_BYTES: Final = 256 * 1024
"""Of stored verdicts, which is at most 700,000 readings. Less gives a sensor's past more rows to read."""
_TILE_VALUES: Final = 2048
"""More are slower to read, and fewer compress less."""
_ROUNDS_AT_ONCE: Final = 32
_SCHEMA: Final = """DROP TABLE IF EXISTS columns;
CREATE TABLE IF NOT EXISTS parts (key INTEGER PRIMARY KEY, seal BLOB, body BLOB)"""
_LIST: Final = 2**20 - 1
"""In place of a part's number, for the row that lists a block's parts."""
_HEAD: Final = 2**12 - 1
"""In place of a tile's number."""
_SEAL_BYTES: Final = 8
_Rows = dict[int, bytes]


class FiledValue(NamedTuple):
    round: int
    time_ms: int
    revision: int
    value: Value


class _PartHead(Struct, array_like=True):
    verdicts: list[tuple[int, int, int]]
    """The round, time and revision of each."""
    last_sensors: list[int]
    """Of each tile."""


class _BlockPart(NamedTuple):
    key: int
    tip: bytes
    """With which its rows are sealed."""
    moments: Callable[[], list[ServedMoment]]
    is_final: bool = True
    """No further round can join it."""


class ValueColumns:
    """For one thread at a time. `entries` reads all of some saved rounds, or raises.

    The work comes as iterators, each of whose steps takes one part.
    """

    def __init__(
        self,
        path: Path,
        block_rounds: int,
        entries: Callable[[range], Sequence[RoundRecord]],
        readings: SavedReadings,
    ) -> None:
        self._path, self._block_rounds, self._entries, self._readings = path, block_rounds, entries, readings

    def samples(self, sensor: int, rounds: range) -> Iterator[list[FiledValue]]:
        """`rounds` lie within one block."""
        for part in self._parts(range(rounds.start - rounds.start % self._block_rounds, rounds.stop)):
            found = _column(sensor, partial(self._load, part.key, part.tip))
            if found is None:
                rows = self._rows(part.moments())
                if part.is_final:
                    self._store(part.key, part.tip, rows)
                found = _column(sensor, rows.get) or []
            yield [each for each in found if each.round in rounds]

    def filed(self, saved_rounds: int) -> int:
        """How many blocks of this log are filed, given that they are filed in order."""

        def is_missing(block: int) -> bool:
            rounds = self._rounds_of(block)
            return not self._load(
                _key(block, _LIST), self._tip(rounds, self._readings.late_in(rounds)), _HEAD
            )

        return bisect_left(range(saved_rounds // self._block_rounds), True, key=is_missing)

    def file(self, block: int) -> Iterator[bool]:
        """Gives whether the disk took each part."""
        for key, tip, moments, _ in self._parts(self._rounds_of(block)):
            yield bool(self._load(key, tip, _HEAD)) or self._store(key, tip, self._rows(moments()))

    def _parts(self, rounds: range) -> Iterator[_BlockPart]:
        """Of the first rounds of a block, as they are at the first step. The last step files their list."""
        block, late = rounds.start // self._block_rounds, self._readings.late_in(rounds)
        has_ended, tip, tips = len(rounds) == self._block_rounds, self._tip(rounds, late), list[bytes]()
        entries = (
            self._entries(rounds[at : at + _ROUNDS_AT_ONCE]) for at in range(0, len(rounds), _ROUNDS_AT_ONCE)
        )
        cut = enumerate(batches(self._readings.moments(chain.from_iterable(entries), late), PART_BYTES))
        if has_ended and (listed := self._load(_key(block, _LIST), tip, _HEAD)):
            for number, own in enumerate(msgpack.decode(listed, type=list[bytes])):
                yield _BlockPart(_key(block, number), own, partial(_skip_to, cut, number))
            return
        for number, moments in cut:
            is_final = has_ended or sum(each.size_bytes for each in moments) >= PART_BYTES
            notes = [note for each in moments for note in each.notes]
            shape = msgpack.encode([(each.entry.round, each.time_ms, each.notes) for each in moments])
            tips.append(digest_of("part", shape + moments[-1].entry.digest + self._readings.seal(notes)))
            yield _BlockPart(_key(block, number), tips[-1], moments.copy, is_final)
        if has_ended:
            self._store(_key(block, _LIST), tip, {_HEAD: msgpack.encode(tips)})

    def _rows(self, moments: list[ServedMoment]) -> _Rows:
        verdicts, tables = list[tuple[int, int, int]](), [np.empty((4, 0), np.int64)]
        for brought in chain.from_iterable(self._readings.brought(moments)):
            tables.append(np.vstack([brought.values, np.full(brought.values.shape[1], len(verdicts))]))
            verdicts.append((brought.round, brought.time_ms, brought.verdict.revision))
        table = np.concatenate(tables, axis=1)
        del tables
        order = np.argsort(table[0], kind="stable")
        sensors, size = table[0, order], max(_TILE_VALUES, len(order) // (_HEAD - 1) + 1)
        last_sensors = np.union1d(sensors[size - 1 :: size], sensors[-1:])
        tiles = np.split(order, sensors.searchsorted(last_sensors, "right"))[:-1]
        rows = {number: _packed(table[:, each]) for number, each in enumerate(tiles)}
        return rows | {_HEAD: zlib.compress(msgpack.encode(_PartHead(verdicts, last_sensors.tolist())), 1)}

    def _store(self, key: int, tip: bytes, rows: _Rows) -> bool:
        """The log has first call on the disk's room."""
        sealed = ((key + each, _seal(tip, each, rows[each]), rows[each]) for each in sorted(rows))
        if lacks_room(self._path):
            return False
        try:
            with self._database() as db, db:
                db.execute("BEGIN")
                db.execute("DELETE FROM parts WHERE key BETWEEN ? AND ?", (key, key + _HEAD))
                db.executemany("INSERT INTO parts VALUES (?, ?, ?)", sealed)
        except StoreError:
            return False
        return True

    def _load(self, key: int, tip: bytes, row: int) -> bytes | None:
        with suppress(StoreError), self._database() as db:
            for seal, body in db.execute(
                "SELECT seal, body FROM parts WHERE key = ?", (key + row,)
            ).fetchall():
                if seal == _seal(tip, row, body):
                    return bytes(body)
        return None

    def _rounds_of(self, block: int) -> range:
        return range(block * self._block_rounds, (block + 1) * self._block_rounds)

    def _tip(self, rounds: range, late: LateVerdicts) -> bytes:
        return self._entries(rounds[-1:])[0].digest + self._readings.seal(late["note"])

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


def _skip_to(parts: Iterator[tuple[int, list[ServedMoment]]], number: int) -> list[ServedMoment]:
    return next(moments for each, moments in parts if each == number)


def _column(sensor: int, row: Callable[[int], bytes | None]) -> list[FiledValue] | None:
    """Of one part. None if a row is lacking."""
    if not (body := row(_HEAD)):
        return None
    head = msgpack.decode(zlib.decompress(body), type=_PartHead)
    if (tile := bisect_left(head.last_sensors, sensor)) == len(head.last_sensors):
        return []
    if not (body := row(tile)):
        return None
    table = _unpacked(body)
    own = np.flatnonzero(table[0] == sensor).tolist()
    return [FiledValue(*head.verdicts[int(table[3, at])], value_at(table[:3], at)) for at in own]


def _packed(table: NDArray[np.int64]) -> bytes:
    """Neighbours differ little, so the bytes of their differences compress well, each place by itself."""
    steps = np.diff(table, prepend=0)
    codes = np.ascontiguousarray(steps << 1 ^ steps >> 63, "<i8")
    return zlib.compress(codes.view(np.uint8).reshape(-1, 8).T.tobytes(), 1)


def _unpacked(body: bytes) -> NDArray[np.int64]:
    codes = np.frombuffer(zlib.decompress(body), np.uint8).reshape(8, -1).T.copy().view("<u8").reshape(4, -1)
    return np.cumsum((codes >> 1).astype(np.int64) ^ -(codes & 1).astype(np.int64), axis=1)


def _key(block: int, part: int) -> int:
    """Of its first row. By block first, so that filing only appends."""
    return block << 32 | part << 12


def _seal(tip: bytes, row: int, body: bytes) -> bytes:
    return digest_of(f"{tip.hex()} {row}", body)[:_SEAL_BYTES]
