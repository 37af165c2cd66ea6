"""Readings files, long or wide, as a stream of batches that all have one shape."""

from abc import ABC, abstractmethod
from collections.abc import Iterator, Sequence
from contextlib import suppress
from datetime import datetime
from functools import cached_property
from itertools import chain
from pathlib import Path
from typing import Final, NamedTuple

import numpy as np
from numpy.typing import NDArray

from oddspan.errors import UserError
from oddspan.site import limits
from oddspan.site.roster import Index
from oddspan.site.table import Rows, Table, heading, shown
from oddspan.site.times import BadStamp, earliest, rounds_of

REMARKS: Final = frozenset({"comment", "comments", "note", "notes", "remark", "remarks"})
"""In a wide file, any other column that is not a sensor's is more likely a misspelt one."""


class Batch(NamedTuple):
    """Rows of a file. A row holds one value if the file is long, and one for each column if it is wide."""

    rows: Sequence[int]
    rounds: NDArray[np.int64]
    sensors: NDArray[np.int64]
    """Broadcasts to the shape of `values`."""
    values: NDArray[np.float64]


class Source(ABC):
    def __init__(self, path: Path, header: list[str], sensors: Index, round_seconds: float) -> None:
        self.path, self.sensors, self.round_seconds = path, sensors, round_seconds
        self.notices: list[str] = []
        self.start: datetime | None = None
        self.interval_s = round_seconds
        headings = [heading(cell) for cell in header]
        self.long = "sensor" in headings and "value" in headings
        # A sensor may be called "time", so long as the file has a `round` too.
        self.timed = "time" in headings and not (
            "round" in headings and not self.long and header[headings.index("time")] in sensors.numbers
        )
        clock = "time" if self.timed else "round"
        if clock not in headings:
            raise UserError(f"{path} has no column 'round' or 'time'")
        self.clock_column = headings.index(clock)
        used = {clock, "round", "sensor", "value"} if self.long else {clock, "round"}
        for name in used:
            if headings.count(name) > 1:
                raise UserError(f"{path}: the column {name!r} appears twice")
        others = [column for column, name in enumerate(headings) if name and name not in used]
        self.columns: dict[int, int] = {}
        """For a wide file, the column of each sensor that has one."""
        if self.long:
            self.notices += [f"not read: the column {shown(header[column])}" for column in others]
            self.sensor_column, self.value_column = headings.index("sensor"), headings.index("value")
        else:
            self._match_columns(header, others)

    def _match_columns(self, header: list[str], columns: list[int]) -> None:
        for column in columns:
            try:
                sensor = self.sensors.find(header[column].strip())
            except LookupError as error:
                if heading(header[column]) in REMARKS:
                    self.notices.append(f"not read: the column {shown(header[column])}")
                    continue
                raise UserError(
                    f"{self.path}, column {column + 1}: {error.args[0]} (the columns must be round, sensor "
                    "and value, or else round and one for each sensor)"
                ) from None
            if sensor in self.columns:
                both = f"columns {self.columns[sensor] + 1} and {column + 1}"
                raise UserError(f"{self.path}, {both}: duplicate sensor {shown(header[column])}")
            self.columns[sensor] = column
        if not self.columns:
            raise UserError(f"{self.path} has no column of readings")

    def error(self, row: int, cause: str) -> UserError:
        return UserError(f"{self.path}, row {row}: {cause}")

    def rounds_of_stamps(self, first_rows: dict[str, int]) -> dict[str, int]:
        try:
            rounds = rounds_of(list(first_rows), self.interval_s) if first_rows else {}
        except BadStamp as bad:
            cause = f"time {shown(bad.stamp)} {bad.cause}" if bad.stamp else "time is empty"
            raise self.error(first_rows[bad.stamp], cause) from None
        self.start = earliest(list(rounds)) if rounds else None
        for stamp, number in rounds.items():
            if number >= limits.MAX_ROUNDS:
                first = min(rounds, key=rounds.__getitem__)
                cause = f"time {shown(stamp)} is more than {limits.MAX_ROUNDS:,} rounds after {shown(first)}"
                raise self.error(first_rows[stamp], cause)
        return rounds

    @abstractmethod
    def batches(self) -> Iterator[Batch]: ...


class CsvSource(Source):
    def __init__(self, path: Path, sensors: Index, round_seconds: float) -> None:
        self._table = Table(path, ["round|time"], limits.MAX_READINGS_BYTES)
        super().__init__(path, self._table.header, sensors, round_seconds)

    @cached_property
    def _stamp_rounds(self) -> dict[str, int]:
        first_rows: dict[str, int] = {}
        for rows in self._table.batches():
            for stamp, row in zip(rows.text("time"), rows.numbers, strict=True):
                first_rows.setdefault(stamp, row)
        if self._table.has("round") and len(first_rows) > 1:
            # Beside `round`, the times say how long a round stands for.
            with suppress(BadStamp):
                span_ms = max(rounds_of(list(first_rows), 0.001).values())
                self.interval_s = span_ms / 1000 / max(rows.whole("round").max().item(), 1)
        return self.rounds_of_stamps(first_rows)

    def _rounds(self, rows: Rows) -> NDArray[np.int64]:
        if self.timed:
            return rows.look_up("time", self._stamp_rounds.__getitem__)
        return rows.rounds(rows.whole("round"))

    def batches(self) -> Iterator[Batch]:
        names = [self._table.header[column] for column in self.columns.values()]
        for rows in self._table.batches():
            if self.long:
                sensors, values = rows.look_up("sensor", self.sensors.find)[:, None], rows.floats("value")
            else:
                sensors = np.array([list(self.columns)])
                values = rows.parse(list(chain.from_iterable(map(rows.at, self.columns.values()))), names)
            yield Batch(rows.numbers, self._rounds(rows), sensors, values.T)
