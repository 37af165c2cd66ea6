"""The one loop in which whatever a station derives from its log keeps up with it.

All of that can be made again, so no failure here ends the station. The step is tried again, and a bug is
logged once.
"""

from collections.abc import Awaitable, Callable
from contextlib import suppress

from oddspan.api.backend import Unavailable
from oddspan.api.watch import StatusWatch
from oddspan.log.database import StoreError
from oddspan.runtime.trouble import Trouble


async def follow_log(
    watch: StatusWatch,
    job: str,
    step: Callable[[], Awaitable[None]],
    may_begin: Callable[[], bool] = lambda: True,
) -> None:
    """Takes a step after each round, and each second, while the station serves. `job` completes "cannot"."""
    trouble = Trouble(f"can {job} again")
    while True:
        try:
            if watch.serving and may_begin():
                # The log's own troubles are reported, and repaired, by its replica node.
                with suppress(StoreError, Unavailable, TimeoutError):
                    await step()
                    trouble.end()
        except Exception as error:
            trouble.report(f"cannot {job}", "trying again", bug=error)
        await watch.next_round_or_tick()
