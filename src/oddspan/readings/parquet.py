"""readings.parquet, a slice at a time."""

import os
from collections.abc import Iterator
from contextlib import contextmanager
from itertools import chain
from pathlib import Path
from typing import Final

import numpy as np
import polars as pl
import polars.selectors as cs
from numpy.typing import NDArray

from oddspan.errors import UserError
from oddspan.readings.columns import role
from oddspan.readings.roster import Index
from oddspan.readings.sources import Batch, ReadingsSource
from oddspan.readings.text import headed
from oddspan.settings import limits
from oddspan.settings.schema import ReadingsSettings

SLICE_CELLS: Final = 2**20
"""The usual size of a row group, which has to be decoded whole."""
BATCH_CELLS: Final = 2**16
_INDEX: Final = "__index_level_0__"


@contextmanager
def _reading(path: Path) -> Iterator[None]:
    try:
        yield
    except (pl.exceptions.PolarsError, pl.exceptions.PanicException, OSError) as error:
        raise UserError(f"{path} cannot be read as Parquet: {str(error).splitlines()[0]}") from None


class ParquetSource(ReadingsSource):
    needless = ("header_row", "first_row", "decimal_mark", "uneven_rows")

    def __init__(self, path: Path, sensors: Index, stated: ReadingsSettings) -> None:
        # Polars knows no zone such as +05:30, and this is its only switch for reading on.
        os.environ["POLARS_IGNORE_TIMEZONE_PARSE_ERROR"] = "1"
        with _reading(path):
            file = pl.scan_parquet(path, glob=False)
            self._file = file.drop("^__index_level_.*$")
            # pandas keeps an index without a name there. It is of use only if it has the only times.
            timed = {"round", "time", "date"} & set(map(role, self._file.collect_schema().names()))
            if not timed and file.collect_schema().get(_INDEX, pl.Null()).is_temporal():
                self._file = file.select(pl.exclude("^__index_level_.*$"), _INDEX)
            schema = self._file.collect_schema()
            self._length: int = self._file.select(pl.len()).collect().item()
            record = self._file.head(1).with_columns(cs.temporal().to_physical()).collect().rows()[:1]
        names, types = schema.names(), schema.dtypes()
        super().__init__(path, headed(path, names, stated), [*map(str, chain(*record))], sensors, stated)
        columns = self.columns
        if self._length > limits.MAX_READINGS:
            raise UserError(f"{path} has more than the limit of {limits.MAX_READINGS:,} rows")
        self._round = [] if columns.round is None else [columns.round]
        for column in self._round + columns.values:
            if not (types[column].is_numeric() or types[column] == pl.Null):
                raise UserError(f"{path}: the column {names[column]!r} holds {types[column]}, not numbers")
        for column in columns.clock + columns.names:
            if types[column].is_nested() or types[column] == pl.Binary:
                cause = f"holds {types[column]}, not times, numbers or text"
                raise UserError(f"{path}: the column {names[column]!r} {cause}")
        if [types[column] for column in columns.clock] == [pl.Duration]:
            self.header[columns.clock[0]] = "time (s)"
            if stated.time_format not in (None, "s"):
                raise UserError(
                    f"{path}: its times are durations, which have their own unit; unset time_format"
                )

    def _slices(self, columns: list[int]) -> Iterator[tuple[int, pl.DataFrame]]:
        """Rows, and the number of the first of them, counted from 1."""
        size = max(SLICE_CELLS // max(len(self.columns.values), 1), 64)
        for start in range(0, self._length, size):
            with _reading(self.path):
                yield start + 1, self._file.select(pl.nth(columns)).slice(start, size).collect()

    def _stamps(self, clock: pl.DataFrame) -> NDArray[np.int64]:
        if not clock.width:
            return np.empty(0, np.int64)
        distinct = clock.unique(maintain_order=True)
        numbered = distinct.with_columns(pl.Series(" ", self.numbered(*map(_texts, distinct))))
        return clock.join(numbered, clock.columns, "left", nulls_equal=True, maintain_order="left")[
            " "
        ].to_numpy()

    def _rounds(self, first: int, clock: pl.Series) -> NDArray[np.int64]:
        values = clock.cast(pl.Float64).to_numpy()
        good = (values >= 0) & (values < limits.MAX_ROUNDS) & (values == np.floor(values))
        if not good.all():
            index = int(good.argmin())
            rule = f"a whole number from 0 to {limits.MAX_ROUNDS - 1:,}"
            raise self.error(first + index, f"round is {clock[index]}; it must be {rule}")
        return values.astype(np.int64)

    def _numbers(self, first: int, names: pl.Series) -> NDArray[np.int64]:
        distinct, numbers = names.unique(maintain_order=True), []
        for index, name in enumerate(_texts(distinct)):
            try:
                numbers.append(self.find(name))
            except LookupError as error:
                raise self.error(first + names.arg_unique()[index], error.args[0]) from None
        return names.replace_strict(distinct, numbers, return_dtype=pl.Int64).to_numpy()

    def batches(self) -> Iterator[Batch]:
        columns, count = self.columns, len(self.columns.values)
        for column in columns.units + columns.kinds:
            found = self._row_units if column in columns.units else self._row_kinds
            for _, frame in self._slices([*columns.names, column]):
                with _reading(self.path):
                    found.update(zip(*map(_texts, frame.unique(maintain_order=True)), strict=True))
        for first, frame in self._slices([*columns.values, *self._round, *columns.names, *columns.clock]):
            # A narrow float stands for the decimal that it prints as, without its binary error.
            values = frame[:, :count].cast({pl.Float32: pl.String}).cast(pl.Float64).to_numpy()
            values = values.reshape(len(frame), count)
            rounds = self._rounds(first, frame.to_series(count)) if self._round else np.empty(0, np.int64)
            clock = count + len(self._round) + len(columns.names)
            sensors = (
                self._numbers(first, frame.to_series(clock - 1))[:, None]
                if columns.long
                else np.array([list(columns.of_sensors)], int)
            )
            size, rows = max(BATCH_CELLS // max(count, 1), 1), np.arange(first, first + len(frame))
            for start in range(0, len(frame), size):
                part = slice(start, start + size)
                yield Batch(
                    rows[part],
                    rounds[part],
                    self._stamps(frame[part, clock:]),
                    sensors[part] if columns.long else sensors,
                    values[part],
                )


def _texts(series: pl.Series) -> list[str]:
    if series.dtype == pl.Duration:
        series = series.dt.total_microseconds() / 1e6
    elif isinstance(series.dtype, pl.Datetime) and series.dtype.time_zone:
        series = series.dt.convert_time_zone("UTC")
    elif series.dtype == pl.Time:
        series = series.dt.to_string("%T%.f")
    return [(text or "").strip() for text in series.cast(pl.String)]
