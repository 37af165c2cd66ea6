"""Writing a Parquet file in parts, so that memory does not grow with the table."""

import errno
from collections.abc import Iterable, Iterator
from contextlib import contextmanager
from pathlib import Path
from tempfile import TemporaryDirectory

import polars as pl


def write_parts(path: Path, frames: Iterable[pl.DataFrame], row_group_size: int | None = None) -> None:
    """There must be at least one frame."""
    with TemporaryDirectory(prefix=".parts-", dir=path.parent) as scratch:
        parts: list[Path] = []
        for frame in frames:
            parts.append(Path(scratch, str(len(parts))))
            with _writing(path):
                frame.write_parquet(parts[-1], compression="lz4")
        with _writing(path):
            whole = pl.scan_parquet(parts, glob=False, hive_partitioning=False)
            whole.sink_parquet(path, row_group_size=row_group_size)


@contextmanager
def _writing(path: Path) -> Iterator[None]:
    """Polars reports a failed write as an error of its own, or as one without a number or a file."""
    try:
        yield
    except (pl.exceptions.ComputeError, OSError) as error:
        raise OSError(errno.EIO, str(error).splitlines()[0], path.name) from error
