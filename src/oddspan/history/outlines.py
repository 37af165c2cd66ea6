"""Stretches of alike rounds in outline, so that a long report need not read each of them.

The rounds of a stretch are exact and evenly spaced, and have one revision and the same channels with too few
readings. None lacks enough sensors to come near a blind part, or lacks one that the round before listed. So
a report can tell all that it needs from their counts, and from the last round, which is given whole.
"""

import sqlite3
import zlib
from collections import Counter
from collections.abc import Iterator
from contextlib import suppress
from functools import lru_cache
from itertools import chain
from pathlib import Path
from typing import Final

import numpy as np
from msgspec import Struct, field, msgpack
from numpy.typing import NDArray

from oddspan.log.decision import Decision, members
from oddspan.site.due import slow_stretches
from oddspan.site.model import Site

BLIND_SHARE: Final = 0.05
"""A round that lacks more of a channel is blind, as on the dashboard."""
FEW: Final = 5
FEW_SHARE: Final = 0.25
"""So many dead sensors are no part of the structure, unless they are over this share of a small channel."""
ALONG: Final = 100
"""Sensors in a row along the structure. Half of them are a part, however many more the site has."""
MOST_ROUNDS: Final = 2048
"""A report reads the rounds of a stretch that its period cuts. Fewer take more of a station's memory."""
LEAST_ROUNDS: Final = 8
_MOST_SENSORS: Final = 20_000
"""A larger site's rounds get no outline."""


class StoredOutline(Struct, array_like=True):
    """Of the rounds from `first` up to `last`. Its counts leave out that last one."""

    first: int
    last: int
    revision: int
    complete: int = 0
    missed: dict[int, int] = field(default_factory=dict)
    """By sensor, how many of them lacked it."""
    thinnest: tuple[int, int] = 0, -1
    """The first round that lacked most, and how many."""
    listed: dict[int, tuple[int, int, int]] = field(default_factory=dict)
    """By sensor, the last round that had it for an outlier, its value and its distance."""


class Outlines:
    """The stretch that is open at a restart gets none."""

    def __init__(self, db: sqlite3.Connection) -> None:
        self._db = db
        db.execute("CREATE TABLE IF NOT EXISTS outlines (first INTEGER PRIMARY KEY, body BLOB)")
        db.execute("CREATE TABLE IF NOT EXISTS outline_files (last INTEGER PRIMARY KEY, checksum INTEGER)")
        self._open: StoredOutline | None = None
        self._last: tuple[Decision, list[int]] | None = None
        self._step_ms = 0

    def take(self, decision: Decision, site: Site) -> None:
        missing = _few_missing(decision, site)
        if self._open and self._last and missing is not None and self._goes_on(self._open, decision, missing):
            _add(self._open, *self._last)
        else:
            if self._open and self._open.last - self._open.first >= LEAST_ROUNDS:
                body = zlib.compress(msgpack.encode(self._open))
                self._db.execute("REPLACE INTO outlines VALUES (?, ?)", (self._open.first, body))
            self._open = StoredOutline(decision.round, decision.round, decision.revision)
        self._last = None if missing is None else (decision, missing)

    def after(self, round: int, folder: Path | None) -> Iterator[StoredOutline]:
        """A file that is lost or damaged only makes a report slower."""
        files = self._db.execute(
            "SELECT * FROM outline_files WHERE last > ? ORDER BY last", (round,)
        ).fetchall()
        bodies = chain.from_iterable(
            _filed(folder / f"outlines-{last}", crc) for last, crc in files if folder
        )
        found = (
            msgpack.decode(zlib.decompress(each), type=StoredOutline)
            for each in chain(bodies, self._bodies())
        )
        return (each for each in found if each.first > round)

    def put_away(self, folder: Path) -> None:
        """Into a file beside the segments. Raises OSError."""
        if (last := self._db.execute("SELECT max(first) FROM outlines").fetchone()[0]) is not None:
            (folder / f"outlines-{last}").write_bytes(content := msgpack.encode(self._bodies()))
            self._db.execute("REPLACE INTO outline_files VALUES (?, ?)", (last, zlib.crc32(content)))
            self._db.execute("DELETE FROM outlines")

    def _bodies(self) -> list[bytes]:
        return [body for (body,) in self._db.execute("SELECT body FROM outlines ORDER BY first")]

    def _goes_on(self, outline: StoredOutline, decision: Decision, missing: list[int]) -> bool:
        assert self._last
        before = self._last[0]
        step_ms = (decision.time_ms or 0) - (before.time_ms or 0)
        self._step_ms = step_ms if outline.first == outline.last else self._step_ms
        listed = (each.sensor for channel in before.channels for each in channel.threshold)
        beyond = (s for channel in before.channels for each in channel.beyond for s in members(each.sensors))
        return (
            decision.round == outline.last + 1 < outline.first + MOST_ROUNDS
            and step_ms == self._step_ms >= 0
            and _form(decision) == _form(before)
            and not (missing and {*missing} & {*listed, *beyond})
        )


def _filed(path: Path, checksum: int) -> list[bytes]:
    with suppress(OSError):
        if zlib.crc32(content := path.read_bytes()) == checksum:
            return msgpack.decode(content, type=list[bytes])
    return []


def _form(decision: Decision) -> object:
    return decision.revision, decision.time_ms is None, [each.too_few for each in decision.channels]


def _add(outline: StoredOutline, decision: Decision, missing: list[int]) -> None:
    outline.last += 1
    outline.complete += decision.status == "complete"
    for sensor in missing:
        outline.missed[sensor] = outline.missed.get(sensor, 0) + 1
    if len(missing) > outline.thinnest[1]:
        outline.thinnest = decision.round, len(missing)
    for each in (each for channel in decision.channels for each in channel.threshold):
        outline.listed[each.sensor] = decision.round, each.value, each.distance


def _few_missing(decision: Decision, site: Site) -> list[int] | None:
    """None for a round that must be read by itself."""
    if decision.status not in ("complete", "partial") or not (roster := _roster(site)):
        return None
    channels, ranks, most = roster
    missing = [each for each in members(decision.unreached + decision.no_reading) if each in channels]
    if any(count > most[channel] for channel, count in Counter(map(channels.get, missing)).items()):
        return None
    # With a margin, as a report orders the sensors by their rounded places.
    crowd = 2 * min(ALONG, len(channels)) // 5
    along = np.sort(ranks[missing]) if len(missing) > crowd else None
    return (
        None if along is not None and (along[crowd:] - along[: len(along) - crowd] < ALONG).any() else missing
    )


@lru_cache(2)
def _roster(site: Site) -> tuple[dict[int, int], NDArray[np.int64], dict[int | None, float]] | None:
    """By sensor, its channel and its rank along the structure. And by channel, how many may be missing."""
    if site.sensors > _MOST_SENSORS or any(slow_stretches(site)):
        return None
    sensors = np.flatnonzero(site.measures(np.arange(site.sensors)))
    channels, ranks = (
        dict(zip(sensors.tolist(), site.channels_of(sensors).tolist(), strict=True)),
        np.zeros(site.sensors, np.int64),
    )
    along = max(site.positions(sensors).T[:2], key=lambda axis: np.ptp(axis) if len(axis) else 0)
    ranks[sensors[np.argsort(along, kind="stable")]] = np.arange(len(sensors))
    return (
        channels,
        ranks,
        {channel: most_missing(size) for channel, size in Counter(channels.values()).items()},
    )


def most_missing(sensors: int) -> float:
    """Of a channel with so many, before it is blind."""
    return max(BLIND_SHARE * sensors, min(FEW, FEW_SHARE * sensors))
