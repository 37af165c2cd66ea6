"""The one thread in which the log's past is decoded for clients.

However many of them ask, the rounds then compete with a single thread for the interpreter. Work comes in
short slices, so clients take turns, and a slice whose client has left is dropped before it begins.
"""

import asyncio
from collections.abc import Callable
from concurrent.futures import ThreadPoolExecutor
from typing import Final, TypeVar, TypeVarTuple

T = TypeVar("T")
Arguments = TypeVarTuple("Arguments")

_THREAD: Final = ThreadPoolExecutor(1, "past")


async def in_turn(work: Callable[[*Arguments], T], *arguments: *Arguments) -> T:
    return await asyncio.get_running_loop().run_in_executor(_THREAD, work, *arguments)
