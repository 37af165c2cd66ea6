"""A running process follows the stations and copies in its cluster file. Other edits need a restart."""

import asyncio
import logging
from collections.abc import AsyncIterator, Callable
from contextlib import suppress
from pathlib import Path
from typing import Final

from msgspec import structs

from oddspan.errors import UserError
from oddspan.net.config import Cluster, load_cluster

log = logging.getLogger(__name__)

READ_S: Final = 1.0


async def edits(cluster: Cluster, take: Callable[[Cluster], None]) -> AsyncIterator[Cluster]:
    """The cluster after each edit. An edit for which `take` raises UserError is tried again and again.

    A file counts once it reads the same twice, as half of one may parse.
    """
    path, last, taken, complaint = Path(cluster.file), None, None, None
    while cluster.file and not cluster.lockstep:
        await asyncio.sleep(READ_S)
        before, last = last, None
        with suppress(OSError):
            last = await asyncio.to_thread(path.read_bytes)
        if last is None or last != before or last == taken:
            continue
        try:
            found = await asyncio.to_thread(load_cluster, path, text=last)
            take(edited := structs.replace(cluster, stations=found.stations, copies=found.copies))
        except UserError as error:
            if complaint != (complaint := str(error)):
                log.error("%s; this process goes on with the stations that it knows", error)
        else:
            taken, complaint = last, None
            yield edited
