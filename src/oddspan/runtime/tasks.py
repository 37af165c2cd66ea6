"""Tasks that nobody awaits."""

import asyncio
from collections.abc import Coroutine
from typing import Any


def background(work: Coroutine[Any, Any, None]) -> asyncio.Task[None]:
    """Its failure goes at once to the loop's exception handler, with which `run_process` ends the process.

    asyncio would tell of it only once the task is collected, and whoever may cancel it keeps it alive.
    """
    task = asyncio.create_task(work)
    task.add_done_callback(lambda done: done.cancelled() or done.result())
    return task
