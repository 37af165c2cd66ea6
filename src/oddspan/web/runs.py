"""The finished runs of rounds in which sensors were flagged or missing, filed so that one sensor's are found.

A run of absence can hold millions of sensors. It is filed under the aligned power-of-two blocks that tile its
range, at most two of each size. A sensor lies in one block of each size, so its history is a few look-ups.
A block's runs are kept in pages, by the round in which they began.
"""

from bisect import insort
from collections.abc import Iterator
from typing import Final, get_args

from oddspan.station.alarms import Run, RunKind
from oddspan.web.vault import Vault

PAGE_ROUNDS: Final = 8192
_KINDS: Final[tuple[RunKind, ...]] = get_args(RunKind)
_Page = list[tuple[int, int, int]]
"""The first round, counted from the page's own; the kind; and how many more rounds it lasted."""


def file_run(vault: Vault, run: Run) -> None:
    number, offset = divmod(run.first, PAGE_ROUNDS)
    start = run.start
    while start < run.stop:
        fits = 1 << (run.stop - start).bit_length() - 1
        size = min(start & -start or fits, fits)
        page = vault.edit(f"runs {start} {size} {number}", _Page, list)
        if not page:
            insort(vault.edit(f"pages {start} {size}", list[int], list), number)
        page.append((offset, _KINDS.index(run.kind), run.last - run.first))
        start += size


def finished_runs(vault: Vault, sensor: int, sensors: int, before: int, limit: int) -> Iterator[Run]:
    """At least the newest `limit` that began before that round, those that began with them, and one more."""
    for level in range(sensors.bit_length()):
        block, wanted = f"{sensor >> level << level} {1 << level}", limit + len(_KINDS)
        for number in reversed(vault.get(f"pages {block}", list[int]) or []):
            if wanted and (base := number * PAGE_ROUNDS) < before:
                page = vault.get(f"runs {block} {number}", _Page) or []
                newest = sorted((row for row in page if base + row[0] < before), reverse=True)[:wanted]
                wanted -= len(newest)
                for offset, kind, more in newest:
                    yield Run(_KINDS[kind], sensor, sensor + 1, base + offset, base + offset + more)
