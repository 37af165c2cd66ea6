"""The only two ways to start a task outside a task group. They differ in what its failure does."""

import asyncio
from collections.abc import Coroutine
from typing import Any, TypeVar

T = TypeVar("T")


def background(work: Coroutine[Any, Any, None]) -> asyncio.Task[None]:
    """Its failure goes at once to the loop's exception handler, with which `run_process` ends the process."""
    task = asyncio.create_task(work)
    task.add_done_callback(lambda done: done.cancelled() or done.result())
    return task


def started(work: Coroutine[Any, Any, T]) -> asyncio.Task[T]:
    """Its failure goes only to those who await it. They may all have given up by then."""
    task = asyncio.create_task(work)
    task.add_done_callback(lambda done: done.cancelled() or done.exception())
    return task
