"""Writing a table so that it appears whole or not at all."""

import csv
from collections.abc import Iterable, Sequence
from pathlib import Path

from oddspan.runtime.files import written_whole


def write_csv(
    path: Path, header: Sequence[str], rows: Iterable[Iterable[object]], marked: bool = False
) -> None:
    """A `marked` file begins with a byte-order mark, so that no `encoding` in site.toml applies to it."""
    encoding = "utf-8-sig" if marked else "utf-8"
    with written_whole(path) as scratch, scratch.open("w", encoding=encoding, newline="") as file:
        writer = csv.writer(file, lineterminator="\n")
        writer.writerow(header)
        writer.writerows(rows)
