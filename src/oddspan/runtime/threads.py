"""Threads for blocking work, kept apart so that a hung disk holds up only those who need that disk."""

import asyncio
import logging
from collections.abc import Callable
from concurrent.futures import Executor, Future, ThreadPoolExecutor
from contextvars import ContextVar
from typing import Any, Final, TypeVarTuple

log = logging.getLogger(__name__)

Arguments = TypeVarTuple("Arguments")


class Threads(ThreadPoolExecutor):
    """Whoever calls `submit` must look at its future."""

    def __init__(self, name: str, count: int = 1) -> None:
        super().__init__(count, name)

    def later(self, work: Callable[[*Arguments], None], *arguments: *Arguments) -> None:
        """For work that the process can do without. Its failure is logged as a bug."""
        self.submit(work, *arguments).add_done_callback(_tell)


def _tell(done: Future[None]) -> None:
    if not done.cancelled() and (error := done.exception()):
        log.error("work in the background has failed; carrying on", exc_info=error)


own_threads: Final = ContextVar[Threads | None]("own_threads", default=None)
"""Set in a task, these take the place of the loop's in `asyncio.to_thread`, also for its children."""


class PooledLoop(asyncio.SelectorEventLoop):
    """asyncio has one pool for all. Full of stuck reads, it could not look up a name to call for help."""

    def __init__(self) -> None:
        super().__init__()
        self._lookups = Threads("lookup", 8)

    def run_in_executor(  # type: ignore[override]
        self, executor: Executor | None, func: Any, *args: Any
    ) -> asyncio.Future[Any]:
        return super().run_in_executor(executor or own_threads.get(), func, *args)

    async def getaddrinfo(self, *where: Any, **how: Any) -> Any:
        before = own_threads.set(self._lookups)
        try:
            return await super().getaddrinfo(*where, **how)
        finally:
            own_threads.reset(before)

    def close(self) -> None:
        self._lookups.shutdown(wait=False)
        super().close()
