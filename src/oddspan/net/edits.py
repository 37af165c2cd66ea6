"""A running process follows the stations and copies in its cluster file. Other edits need a restart."""

import asyncio
import logging
from collections.abc import AsyncIterator
from contextlib import suppress
from pathlib import Path
from typing import Final

from msgspec import structs

from oddspan.errors import UserError
from oddspan.net.config import Cluster, load_cluster

log = logging.getLogger(__name__)

READ_S: Final = 1.0


async def edits(cluster: Cluster) -> AsyncIterator[Cluster]:
    """The cluster after each edit. A file counts once it reads the same twice, as half of one may parse."""
    path, last, taken = Path(cluster.file), None, None
    while cluster.file and not cluster.lockstep:
        await asyncio.sleep(READ_S)
        before, last = last, None
        with suppress(OSError):
            last = await asyncio.to_thread(path.read_bytes)
        if last is None or last != before or last == taken:
            continue
        taken = last
        try:
            found = await asyncio.to_thread(load_cluster, path, text=last)
        except UserError as error:
            log.error("%s; this process goes on with the stations that it knows", error)
            continue
        if (found.stations, found.copies) != (cluster.stations, cluster.copies):
            cluster = structs.replace(cluster, stations=found.stations, copies=found.copies)
            yield cluster
