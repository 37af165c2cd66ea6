"""The medians by their sensors' names: those of a log, and those in the file that a run leaves."""

from collections.abc import Iterable, Sequence
from functools import cached_property
from pathlib import Path
from typing import Final

import numpy as np
import polars as pl
from numpy.typing import NDArray

from oddspan.api.archive import ArchiveQuery
from oddspan.archive.query import BLOCK, TIME, windows
from oddspan.archive.store import SPAN_BLOCKS, ArchiveStore
from oddspan.errors import UserError
from oddspan.protocol.medians import MedianGap
from oddspan.readings.parts import write_parts
from oddspan.readings.units import unit_of
from oddspan.settings.values import baselines
from oddspan.site.history import History

_GAPS: Final = {gap.value: gap.name.lower() for gap in MedianGap if gap}
_COLUMNS: Final = "sensor", "time", "value", "temperature", "compensated", "gap", "unit"
_RUN_COLUMNS: Final = pl.Schema(
    [("time", pl.Datetime("ms", "UTC"))]
    + [(name, pl.String()) for name in ("sensor", "gap", "channel", "unit")]
    + [(name, pl.Float64()) for name in ("value", "temperature", "compensated")]
)
_DECIMALS: Final = 11
"""A subtraction leaves noise beyond these."""


class LogMedians:
    def __init__(self, archive: ArchiveStore, history: History) -> None:
        self._archive, self._sites = archive, history.sites

    @cached_property
    def channels(self) -> dict[str, str]:
        """A retired sensor has the last one that it measured in."""
        found = np.full(self._sites[-1].sensors, "", object)
        for site in self._sites:
            sensors = np.flatnonzero(site.measures(np.arange(site.sensors)))
            found[sensors] = site.channel_names(sensors)
        names = self._sites[-1].names
        return {names[sensor]: found[sensor] for sensor in np.flatnonzero(found != "").tolist()}

    def has(self, name: str) -> bool:
        try:
            return self._sites[-1].number(name) < self._sites[-1].sensors
        except KeyError:
            return False

    def blocks(self) -> NDArray[np.int64]:
        spans = np.array(sorted(self._archive.read.spans), np.int64)
        return np.add.outer(spans * SPAN_BLOCKS, np.arange(SPAN_BLOCKS)).ravel()

    def rows(self, names: Sequence[str], blocks: range) -> pl.DataFrame:
        sensors = np.array([self._sites[-1].number(name) for name in names], np.int64)
        rows = self._archive.rows(sensors, blocks).filter(pl.col("revision") < len(self._sites))
        return rows.with_columns(
            pl.col("sensor").replace_strict(sensors, names, return_dtype=pl.String),
            time=TIME,
            compensated=(pl.col("value") - self._baselines(rows)).round(_DECIMALS).fill_nan(None),
            gap=pl.col("gap").replace_strict(_GAPS, default=None, return_dtype=pl.String),
            unit=self._units(rows),
        ).select(_COLUMNS)

    def _units(self, rows: pl.DataFrame) -> pl.Series:
        """Each under the revision of its own time, and in one spelling."""
        sensors, revisions = rows["sensor"].to_numpy(), rows["revision"].to_numpy()
        units, found = [""], np.zeros(len(rows), np.int64)
        for revision in rows["revision"].unique():
            site = self._sites[revision]
            own = (revisions == revision) & (sensors < site.sensors)
            found[own] = len(units) + site.channel_of[sensors[own]]
            units += [unit_of(each.unit) or each.unit for each in site.channels]
        return pl.Series(units).gather(found)

    def _baselines(self, rows: pl.DataFrame) -> pl.Series:
        """Each under the revision of its own time."""
        sensors, revisions, celsius = (
            rows[name].to_numpy() for name in ("sensor", "revision", "temperature")
        )
        found = np.full(len(rows), np.nan)
        for revision in rows["revision"].unique():
            site = self._sites[revision]
            own = (revisions == revision) & (sensors < site.sensors)
            found[own] = baselines(site.zeros(sensors[own]), site.per_kelvin(sensors[own]), celsius[own])
        return pl.Series(found)

    def write(self, path: Path) -> None:
        """The file that `RunMedians` reads."""
        names, channel = (
            [*self.channels],
            pl.col("sensor").replace_strict(self.channels, return_dtype=pl.String),
        )
        parts = (self.rows(names, blocks) for blocks in windows(self.blocks(), len(names), ArchiveQuery()))
        write_parts(path, (rows.with_columns(channel=channel) for rows in parts), row_group_size=100_000)


class RunMedians:
    """A run that has no medians leaves no file."""

    def __init__(self, path: Path) -> None:
        self._path = path

    @cached_property
    def channels(self) -> dict[str, str]:
        return dict(self._read([], "sensor", "channel", distinct=True).iter_rows())

    def has(self, name: str) -> bool:
        return name in self.channels

    def blocks(self) -> NDArray[np.int64]:
        return self._read([], "time", distinct=True).select(BLOCK.sort()).to_series().to_numpy()

    def rows(self, names: Sequence[str], blocks: range) -> pl.DataFrame:
        ends = pl.DataFrame({"block": [blocks.start, blocks.stop]}).select(TIME).to_series()
        period = pl.col("time").is_between(ends[0], ends[1], "left")
        return self._read([period, pl.col("sensor").is_in(names)], *_COLUMNS)

    def _read(self, filters: Iterable[pl.Expr], *columns: str, distinct: bool = False) -> pl.DataFrame:
        try:
            rows = _RUN_COLUMNS.to_frame().lazy()
            if self._path.exists():
                rows = pl.scan_parquet(self._path, glob=False, hive_partitioning=False)
            if "unit" not in rows.collect_schema():  # As 0.5.0 wrote it.
                rows = rows.with_columns(unit=pl.lit(""))
            rows = rows.filter(True, *filters).select(columns)
            return (rows.unique(maintain_order=True) if distinct else rows).collect()
        except (OSError, pl.exceptions.PolarsError) as error:
            raise UserError(f"cannot read {self._path}: {error}") from None
