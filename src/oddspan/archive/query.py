"""The archive's one query. Its answer comes in parts, so that memory does not grow with the period."""

from collections.abc import Iterator, Sequence
from pathlib import Path
from typing import Final, Protocol

import numpy as np
import polars as pl
from numpy.typing import NDArray

from oddspan.api.archive import ArchiveQuery
from oddspan.errors import UserError
from oddspan.protocol.medians import BLOCK_MS

TIME: Final = (pl.col("block").cast(pl.Int64) * BLOCK_MS).cast(pl.Datetime("ms", "UTC")).alias("time")
BLOCK: Final = pl.col("time").dt.epoch("ms") // BLOCK_MS
PART_ROWS: Final = 96_000
"""About so many medians are read at a time, and held for a client until it has taken them."""
LEAST_BLOCKS: Final = 16
"""But a part has so many, as each part opens a tile of every band of sensors."""
_ROW_BYTES: Final = 40


class Medians(Protocol):
    @property
    def channels(self) -> dict[str, str]:
        """Of every sensor, by its name and in the roster's order."""

    def has(self, name: str) -> bool: ...

    def blocks(self) -> NDArray[np.int64]:
        """Rising. They include all that have rows."""

    def rows(self, names: Sequence[str], blocks: range) -> pl.DataFrame:
        """With `sensor`, `time`, `value`, `temperature`, `compensated`, `gap` and `unit`."""


def answer(medians: Medians, query: ArchiveQuery) -> Iterator[pl.DataFrame]:
    """There is at least one part. The rows go by time, and then by the roster."""
    return (part for part in answering(medians, query) if part is not None)


def answering(medians: Medians, query: ArchiveQuery) -> Iterator[pl.DataFrame | None]:
    """It gives None between the reads of one part, so that a station can do other work meanwhile."""
    names = _chosen(medians, query)
    for blocks in windows(medians.blocks(), len(names), query):
        step, found = max(PART_ROWS // max(len(blocks), 1), 1), []
        for first in range(0, len(names) or 1, step):
            if first:
                yield None
            found.append(_selected(medians.rows(names[first : first + step], blocks), query))
        yield _part(found, names, query)


def part_bytes(sensors: int) -> int:
    """The most that a part takes."""
    return max(PART_ROWS, LEAST_BLOCKS * sensors) * _ROW_BYTES


def _part(found: list[pl.DataFrame], names: list[str], query: ArchiveQuery) -> pl.DataFrame:
    """It empties `found`, so that a slow client's rows are held once."""
    rows = pl.concat(found)
    found.clear()
    return _wide(rows, names) if query.form == "wide" else rows.sort("time", maintain_order=True)


def with_text_times(part: pl.DataFrame) -> pl.DataFrame:
    """Each time is written once, however many sensors share it."""
    times = part["time"].unique()
    texts = times.dt.strftime("%Y-%m-%dT%H:%M:%SZ")
    return part.with_columns(part["time"].replace_strict(times, texts, return_dtype=pl.String))


def read_answer(path: Path, query: ArchiveQuery) -> Iterator[pl.DataFrame]:
    """From the CSV that a station gives."""
    texts = () if query.form == "wide" else ("sensor", "reason")
    names = pl.read_csv(path, n_rows=1, has_header=False, infer_schema=False, glob=False).row(0)
    schema = pl.Schema({name: pl.String if name in texts else pl.Float64 for name in names})
    schema["time"] = pl.Datetime("ms", "UTC")
    yield schema.to_frame()
    yield from pl.scan_csv(path, schema=schema, glob=False).collect_batches()


def windows(blocks: NDArray[np.int64], sensors: int, query: ArchiveQuery) -> list[range]:
    """At least one. They cover these blocks within the query's period, and cut none of its intervals."""
    blocks = blocks[(blocks >= query.blocks.start) & (blocks < query.blocks.stop)]
    if not len(blocks):
        return [range(0)]
    starts = pl.DataFrame({"block": blocks}).select(TIME.dt.truncate(query.every)).select(BLOCK).to_numpy()
    size = max(PART_ROWS // max(sensors, 1), LEAST_BLOCKS)
    _, firsts = np.unique(starts.ravel() // size, return_index=True)
    return [range(own[0], own[-1] + 1) for own in np.split(blocks, firsts[1:])]


def _chosen(medians: Medians, query: ArchiveQuery) -> list[str]:
    for name in query.sensors:
        if not medians.has(name):
            raise UserError(f"the archive has no sensor named {name!r}")
    if query.sensors:
        return [*dict.fromkeys(query.sensors)]
    names = [name for name, channel in medians.channels.items() if query.channel in (None, channel)]
    if query.channel is not None and not names:
        known = ", ".join(dict.fromkeys(medians.channels.values())) or "none"
        raise UserError(f"the archive has no channel named {query.channel!r}; it has {known}")
    return names


def _selected(rows: pl.DataFrame, query: ArchiveQuery) -> pl.DataFrame:
    if query.form == "gaps":
        return rows.select("sensor", "time", reason="gap").drop_nulls()
    value = pl.col("compensated" if query.compensated else "value").alias("value")
    rows = rows.select("sensor", "time", value, "temperature", "unit").drop_nulls("value")
    if query.every == "4h":
        return rows.drop("unit")
    rows = rows.with_columns(pl.col("time").dt.truncate(query.every))
    if rows["unit"].n_unique() > 1:  # An interval is in the unit that it begins with.
        rows = rows.filter(pl.col("unit").eq_missing(pl.col("unit").first().over("sensor", "time")))
    intervals = rows.group_by("sensor", "time", maintain_order=True)
    return intervals.agg(pl.col("value", "temperature").median().round_sig_figs(13))


def _wide(rows: pl.DataFrame, names: list[str]) -> pl.DataFrame:
    """Polars' own pivot takes seconds for thousands of columns."""
    if "time" in names:
        raise UserError("a wide table cannot have a sensor named 'time'")
    times = rows["time"].unique().sort()
    table = np.full((len(names), len(times)), np.nan)
    columns = rows["sensor"].cast(pl.Enum(names)).to_physical()
    table[columns, times.search_sorted(rows["time"])] = rows["value"]
    return pl.DataFrame({"time": times, **dict(zip(names, table, strict=True))}, nan_to_null=True)
