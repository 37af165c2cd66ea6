"""Lets HTTP clients in, as long as that leaves the station memory, and files for its store and its peers.

asyncio's own server accepts until no file is left, and then logs every try.
"""

import asyncio
import logging
import resource
import socket
from collections.abc import Callable, Coroutine
from contextlib import suppress
from typing import Any, Final

from oddspan.runtime.tasks import background
from oddspan.web.clients import Clients

log = logging.getLogger(__name__)

MOST_CLIENTS: Final = 4096
_SHARE_OF_FILES: Final = 0.75
_AT_ONCE: Final = 256
_RETRY_S: Final = 0.1


def most_clients() -> int:
    files, _ = resource.getrlimit(resource.RLIMIT_NOFILE)
    return (
        MOST_CLIENTS if files == resource.RLIM_INFINITY else min(MOST_CLIENTS, int(files * _SHARE_OF_FILES))
    )


class Acceptor:
    """`admit` makes a socket one of the `clients`. It is open until it is closed."""

    def __init__(
        self,
        listener: socket.socket,
        admit: Callable[[socket.socket], Coroutine[Any, Any, object]],
        clients: Clients,
    ) -> None:
        self._listener, self._admit, self._clients = listener, admit, clients
        self._entering: set[asyncio.Task[None]] = set()
        self._loop = asyncio.get_running_loop()
        self._crowded = False
        listener.setblocking(False)
        self._watch_after(0)

    def close(self) -> None:
        self._pause.cancel()
        self._loop.remove_reader(self._listener)
        self._listener.close()
        for task in self._entering:
            task.cancel()

    def _watch_after(self, seconds: float) -> None:
        self._loop.remove_reader(self._listener)
        self._pause = self._loop.call_later(seconds, self._loop.add_reader, self._listener, self._accept)

    def _accept(self) -> None:
        for _ in range(_AT_ONCE):
            if not self._clients.askers.make_room(len(self._entering) + 1):
                return self._watch_after(_RETRY_S)
            try:
                client, _ = self._listener.accept()
            except (BlockingIOError, ConnectionAbortedError):
                return
            except OSError as error:
                self._tell(error.strerror or str(error))
                return self._watch_after(_RETRY_S)
            clients, most = len(self._clients.open) + len(self._entering), most_clients()
            if clients >= most and not self._clients.drop_one():
                # At once, so that it moves on to another station.
                client.close()
                self._tell(f"{most:,} are as many as its memory and its limit on open files allow")
                continue
            self._crowded &= clients > most // 2
            self._entering.add(task := background(self._enter(client)))
            task.add_done_callback(self._entering.discard)

    async def _enter(self, client: socket.socket) -> None:
        with suppress(OSError):  # It has left.
            await self._admit(client)

    def _tell(self, cause: str) -> None:
        if not self._crowded:
            log.warning("turning HTTP clients away: %s", cause)
        self._crowded = True
