"""A starting host shows the stations that it is on its way, so that they can tell it from one that is down.

Reading its files and commissioning its nodes can take a minute. Meanwhile it keeps a silent connection.
"""

import asyncio
from collections.abc import Callable
from pathlib import Path
from typing import TypeVar

from oddspan.net.config import Cluster, host_name
from oddspan.net.transport import Endpoint, Handler
from oddspan.protocol.hostlink import StationToHost
from oddspan.site.load import load_settings

T = TypeVar("T")


async def announced(cluster: Cluster, index: int, prepare: Callable[[], T]) -> T:
    """Calls `prepare` on another thread."""
    round_slots = load_settings(Path(cluster.site)).round_slots
    deaf = Handler(StationToHost, lambda station, reply: None)
    endpoint = Endpoint(cluster, host_name(index), round_slots, {"station": deaf})
    try:
        endpoint.dial_stations()
        return await asyncio.to_thread(prepare)
    finally:
        await endpoint.close()
