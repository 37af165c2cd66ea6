"""What every long-running process has in common: its log, its limits, and how it ends."""

import asyncio
import ctypes
import logging
import resource
import signal
from collections.abc import Awaitable, Callable, Coroutine
from contextlib import suppress
from typing import Any, Final

from oddspan.runtime.threads import PooledLoop

log = logging.getLogger(__name__)

_M_MMAP_THRESHOLD: Final = -3
_M_ARENA_MAX: Final = -8
_LARGE_BYTES: Final = 256 << 10
OPEN_FILES: Final = 65_536


def run_process(name: str, main: Callable[[], Awaitable[None]]) -> None:
    """Run `main` until it returns, or until SIGTERM or SIGINT cancels it.

    An exception in a callback or a `background` task ends the process too. The others can replace a process
    that is dead, but not one that answers heartbeats and no longer works. An exception on a connection ends
    only that connection, and one in a library's task is only logged.
    """
    logging.basicConfig(format=f"%(asctime)s {name} %(levelname)s %(message)s")
    logging.getLogger("oddspan").setLevel(logging.INFO)
    raise_open_file_limit()
    _share_one_heap()
    with asyncio.Runner(loop_factory=PooledLoop) as runner:
        runner.run(_supervise(main))


async def together(*parts: Coroutine[Any, Any, None]) -> None:
    """Run all of them. The first to fail ends the others, and its own exception is raised."""
    try:
        async with asyncio.TaskGroup() as tasks:
            for part in parts:
                tasks.create_task(part)
    except ExceptionGroup as group:
        raise group.exceptions[0] from None


def raise_open_file_limit() -> None:
    soft, hard = resource.getrlimit(resource.RLIMIT_NOFILE)
    wanted = OPEN_FILES if hard == resource.RLIM_INFINITY else min(hard, OPEN_FILES)
    if soft != resource.RLIM_INFINITY and soft < wanted:
        resource.setrlimit(resource.RLIMIT_NOFILE, (wanted, hard))


def _share_one_heap() -> None:
    """glibc gives each thread a heap of its own, and each stays as large as its largest request made it."""
    _set_heap_option(_M_ARENA_MAX, 1)


def give_back_large_blocks() -> None:
    """Once one has been freed, glibc puts the next in the heap, where each leaves a hole that it keeps."""
    _set_heap_option(_M_MMAP_THRESHOLD, _LARGE_BYTES)


def _set_heap_option(option: int, value: int) -> None:
    if set_option := getattr(ctypes.CDLL(None), "mallopt", None):
        set_option(option, value)


async def _supervise(main: Callable[[], Awaitable[None]]) -> None:
    loop = asyncio.get_running_loop()
    task = asyncio.ensure_future(main())
    failures: list[BaseException] = []

    def stop() -> None:
        if not task.cancelling():
            task.cancel()

    def on_exception(_: asyncio.AbstractEventLoop, context: dict[str, Any]) -> None:
        error = context.get("exception")
        if error and "handle" in context:
            failures.append(error)
            stop()
        elif error is None or isinstance(error, OSError):
            log.warning("%s: %s", context["message"], error)
        else:
            log.error("%s; carrying on", context["message"], exc_info=error)

    loop.set_exception_handler(on_exception)
    for number in (signal.SIGTERM, signal.SIGINT):
        loop.add_signal_handler(number, stop)
    with suppress(asyncio.CancelledError):
        await task
    if failures:
        raise failures[0]
