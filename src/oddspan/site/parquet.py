"""readings.parquet, a slice at a time."""

from collections.abc import Iterator
from contextlib import contextmanager
from functools import cached_property
from pathlib import Path
from typing import Final

import numpy as np
import polars as pl
from numpy.typing import NDArray

from oddspan.errors import UserError
from oddspan.site import limits
from oddspan.site.roster import Index
from oddspan.site.sources import Batch, Source
from oddspan.site.table import check_size

SLICE_CELLS: Final = 2**20
"""The usual size of a row group, which has to be decoded whole."""
BATCH_CELLS: Final = 2**16


@contextmanager
def _reading(path: Path) -> Iterator[None]:
    try:
        yield
    except (pl.exceptions.PolarsError, pl.exceptions.PanicException, OSError) as error:
        raise UserError(f"{path} cannot be read as Parquet: {str(error).splitlines()[0]}") from None


class ParquetSource(Source):
    def __init__(self, path: Path, sensors: Index, round_seconds: float) -> None:
        check_size(path, limits.MAX_READINGS_BYTES)
        with _reading(path):
            self._file = pl.scan_parquet(path, glob=False).drop("^__index_level_.*$")
            schema = self._file.collect_schema()
            self._length: int = self._file.select(pl.len()).collect().item()
        self._names = schema.names()
        super().__init__(path, self._names, sensors, round_seconds)
        if self._length > limits.MAX_READINGS:
            raise UserError(f"{path} has more than the limit of {limits.MAX_READINGS:,} rows")
        self._clock = self._names[self.clock_column]
        numeric = [self.value_column] if self.long else list(self.columns.values())
        types = schema.dtypes()
        for column in numeric if self.timed else [self.clock_column, *numeric]:
            if not (types[column].is_numeric() or types[column] == pl.Null):
                raise UserError(
                    f"{path}: the column {self._names[column]!r} holds {types[column]}, not numbers"
                )

    def _slices(self, names: list[str]) -> Iterator[tuple[int, pl.DataFrame]]:
        """Rows, and the number of the first of them, counted from 1."""
        size = max(SLICE_CELLS // max(len(names) - 2, 1), 64)
        for start in range(0, self._length, size):
            with _reading(self.path):
                frame = self._file.select(pl.nth([self._positions[name] for name in names]))
                yield start + 1, frame.slice(start, size).collect()

    @cached_property
    def _positions(self) -> dict[str, int]:
        return {name: position for position, name in enumerate(self._names)}

    @cached_property
    def _stamp_rounds(self) -> dict[str, int]:
        first_rows: dict[str, int] = {}
        for first, frame in self._slices([self._clock]):
            stamps = frame.to_series()
            places = stamps.arg_unique()
            for stamp, place in zip(_texts(stamps.gather(places)), places, strict=True):
                first_rows.setdefault(stamp, first + place)
        return self.rounds_of_stamps(first_rows)

    def _rounds(self, first: int, clock: pl.Series) -> NDArray[np.int64]:
        if self.timed:
            stamps = clock.unique()
            return _replaced(clock, stamps, [self._stamp_rounds[stamp] for stamp in _texts(stamps)])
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
                numbers.append(self.sensors.find(name))
            except LookupError as error:
                raise self.error(first + names.arg_unique()[index], error.args[0]) from None
        return _replaced(names, distinct, numbers)

    def batches(self) -> Iterator[Batch]:
        columns = [self.value_column, self.sensor_column] if self.long else list(self.columns.values())
        for first, frame in self._slices([self._clock, *(self._names[column] for column in columns)]):
            rounds = self._rounds(first, frame.to_series(0))
            values = frame[:, 1 : 2 if self.long else None].cast(pl.Float64).to_numpy()
            sensors = (
                self._numbers(first, frame.to_series(2))[:, None]
                if self.long
                else np.array([list(self.columns)])
            )
            size = max(BATCH_CELLS // values.shape[1], 1)
            for start in range(0, len(frame), size):
                part = slice(start, start + size)
                rows = range(first, first + len(frame))[part]
                yield Batch(rows, rounds[part], sensors[part] if self.long else sensors, values[part])


def _texts(series: pl.Series) -> list[str]:
    return [(text or "").strip() for text in series.cast(pl.String)]


def _replaced(series: pl.Series, old: pl.Series, new: list[int]) -> NDArray[np.int64]:
    return series.replace_strict(old, new, return_dtype=pl.Int64).to_numpy()
