"""How a command shows long work, on its standard error."""

import sys
import time
from collections.abc import Callable, Iterator
from contextlib import contextmanager
from typing import TYPE_CHECKING, Final

if TYPE_CHECKING:
    from rich.status import Status

_QUIET_S: Final = 10


def spinner(title: str) -> "Status":
    from rich.console import Console

    return Console(stderr=True).status(title)


@contextmanager
def steps(first: str) -> Iterator[Callable[[str], None]]:
    """Shows each step. Without a terminal it prints one now and then."""
    shown_s = time.monotonic()

    def show(step: str) -> None:
        nonlocal shown_s
        status.update(step)
        if not status.console.is_terminal and time.monotonic() > shown_s + _QUIET_S:
            shown_s = time.monotonic()
            status.console.print(step, markup=False)

    with spinner(first) as status:
        yield show


@contextmanager
def bar(title: str, afterwards: str | None = None) -> Iterator[Callable[[int, int], None]]:
    """Tell it how many are done, and of how many. It shows only on a terminal."""
    if not sys.stderr.isatty():
        yield lambda done, total: None
        return
    from rich.console import Console
    from rich.progress import MofNCompleteColumn, Progress

    console, columns = Console(stderr=True), (*Progress.get_default_columns(), MofNCompleteColumn())
    with Progress(*columns, console=console, transient=True, refresh_per_second=4) as shown:
        task = shown.add_task(title, total=None)
        yield lambda done, total: shown.update(
            task, completed=done, total=total, description=afterwards if done >= total else title
        )


@contextmanager
def playing(rounds: int) -> Iterator[Callable[[int], None]]:
    """A bar on a terminal, and in a log a line for each tenth."""
    if sys.stderr.isatty():
        with bar("Playing", "Writing") as show:
            yield lambda saved: show(saved, rounds)
        return
    shown = 0

    def note(saved: int) -> None:
        nonlocal shown
        if 10 * saved // rounds > shown:
            shown = 10 * saved // rounds
            print(f"{saved:,} of {rounds:,} rounds saved", file=sys.stderr, flush=True)

    yield note
