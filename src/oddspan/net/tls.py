"""TLS streams on plain sockets, served in short turns.

asyncio's own TLS keeps 256 KiB for each connection, and takes four times the CPU for a small message. It also
serves every ready socket before anything else runs, so 3,000 handshakes at once would silence a station.
"""

import asyncio
import errno
import logging
import selectors
import socket
import ssl
import time
from collections import deque
from collections.abc import Callable
from contextlib import ExitStack, suppress
from typing import Final, Protocol

log = logging.getLogger(__name__)

TURN_S: Final = 0.02
"""The event loop's other work waits no longer than this for a poller's."""
ACCEPTS: Final = 64
"""So many new connections are taken for each pass over the open ones. The others wait in the kernel."""
BACKLOG: Final = 4096
_RECORD_BYTES: Final = 1 << 14
_RECORDS: Final = 64
"""The most that one stream reads at a time."""
_READ: Final = selectors.EVENT_READ
_BLOCKED: Final = ssl.SSLWantReadError, ssl.SSLWantWriteError, BlockingIOError


class Poller:
    """Calls each socket's function while that is ready.

    With a `batch_s` it looks only so often, and its streams' writes take their turns too. Waking for each
    of many small messages costs more than the messages do.
    """

    def __init__(self, batch_s: float = 0) -> None:
        self.batch_s = batch_s
        self.selector = selectors.DefaultSelector()
        self._loop = asyncio.get_running_loop()
        self._due: deque[Callable[[], None]] = deque()
        self._next: asyncio.Handle | None = None
        self._look_s = 0.0
        self._closed = False
        if batch_s:
            self._schedule()
        else:
            self._loop.add_reader(self.selector, self._turn)

    def soon(self, work: Callable[[], None]) -> None:
        self._due.append(work)
        if len(self._due) == 1:
            self._schedule()

    def hurry(self) -> None:
        """For a socket's function: look again as soon as all that is due has been done."""
        self._look_s = 0

    def close(self) -> None:
        if not self._closed:
            self._loop.remove_reader(self.selector)
            self._closed = True
            self._schedule()
            self.selector.close()

    def _turn(self) -> None:
        due, now_s = self._due, time.monotonic()
        if not due and now_s >= self._look_s:
            self._look_s = now_s + self.batch_s
            due.extend([key.data for key, _ in self.selector.select(0)])
        try:
            while due and time.monotonic() < now_s + TURN_S:
                due.popleft()()
        finally:
            self._schedule()

    def _schedule(self) -> None:
        if self._next:
            self._next.cancel()
        if self._closed or not (self._due or self.batch_s):
            self._next = None
        elif self._due:
            self._next = self._loop.call_soon(self._turn)
        else:
            self._next = self._loop.call_later(self._look_s - time.monotonic(), self._turn)


class Listener:
    """Raises OSError. An `interface` of None is every one."""

    def __init__(
        self, poller: Poller, interface: str | None, port: int, take: Callable[[socket.socket], None]
    ) -> None:
        self._poller, self._take = poller, take
        self._starved = False
        found = socket.getaddrinfo(interface, port, type=socket.SOCK_STREAM, flags=socket.AI_PASSIVE)
        with ExitStack() as opened:
            failure = None
            self._sockets: list[socket.socket] = []
            for family, address in {(each[0], each[4]) for each in found}:
                try:
                    plain = socket.create_server(address, family=family, backlog=BACKLOG)
                except OSError as error:
                    if error.errno not in (errno.EAFNOSUPPORT, errno.EADDRNOTAVAIL):
                        raise
                    failure = error  # A machine without IPv6 still has names for it.
                else:
                    self._sockets.append(opened.enter_context(plain))
            if failure and not self._sockets:
                raise failure
            opened.pop_all()
        for plain in self._sockets:
            plain.setblocking(False)
            self._watch(plain)

    def close(self) -> None:
        while self._sockets:
            with self._sockets.pop() as plain, suppress(KeyError):
                self._poller.selector.unregister(plain)

    def _watch(self, plain: socket.socket) -> None:
        if plain in self._sockets:
            self._poller.selector.register(plain, _READ, lambda: self._accept(plain))

    def _accept(self, plain: socket.socket) -> None:
        for _ in range(ACCEPTS if plain in self._sockets else 0):
            try:
                accepted, _ = plain.accept()
            except (BlockingIOError, ConnectionError):
                return
            except OSError as error:
                if not self._starved:
                    log.warning("cannot take further connections for now: %s", error.strerror)
                self._starved = True
                self._poller.selector.unregister(plain)
                asyncio.get_running_loop().call_later(1, self._watch, plain)
                return
            self._starved = False
            self._poller.hurry()
            self._take(accepted)


class StreamReceiver(Protocol):
    def connection_made(self) -> None: ...

    def data_received(self, data: bytes) -> None: ...

    def connection_lost(self, cause: OSError | None) -> None:
        """It comes once, also if the handshake fails, and never from within a call of the stream's."""


class Stream:
    """It takes over a connected socket. Raises OSError if that has ended already."""

    def __init__(
        self,
        poller: Poller,
        plain: socket.socket,
        tls: ssl.SSLContext,
        within_s: float,
        receiver: StreamReceiver,
    ) -> None:
        with plain:
            plain.setblocking(False)
            plain.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
            server = tls.protocol == ssl.PROTOCOL_TLS_SERVER
            self.socket = tls.wrap_socket(plain, server_side=server, do_handshake_on_connect=False)
        self.unsent = bytearray()
        self.closing = self._ended = False
        self._poller, self._receiver, self._loop = poller, receiver, asyncio.get_running_loop()
        self._handshake: asyncio.Handle | None = self._loop.call_later(within_s, self.abort, TimeoutError())
        self._events = _READ if server else selectors.EVENT_WRITE
        poller.selector.register(self.socket, self._events, self._serve)

    def move_to(self, poller: Poller) -> None:
        if poller is not self._poller and not self._ended:
            self._poller.selector.unregister(self.socket)
            self._poller = poller
            poller.selector.register(self.socket, self._events, self._serve)

    def write(self, data: bytes) -> None:
        if self.closing:
            return
        waiting = bool(self.unsent)
        self.unsent += data
        if waiting:
            pass
        elif self._poller.batch_s:
            self._poller.soon(self._flush)
        else:
            self._flush()

    def close(self) -> None:
        """Send what is left, and end once the peer has. An earlier end could make it lose the last bytes."""
        if self._handshake:
            self.abort()
        elif not self.closing:
            self.closing = True
            self._flush()

    def abort(self, cause: OSError | None = None) -> None:
        if self._ended:
            return
        self.closing = self._ended = True
        if self._handshake:
            self._handshake.cancel()
        self._poller.selector.unregister(self.socket)
        self.socket.close()
        self.unsent = bytearray()
        self._loop.call_soon(self._receiver.connection_lost, cause)

    def _await(self, writing: bool) -> None:
        if (events := _READ | selectors.EVENT_WRITE * writing) != self._events:
            self._events = events
            self._poller.selector.modify(self.socket, events, self._serve)

    def _serve(self) -> None:
        if self._ended:
            return
        if self._handshake:
            return self._shake(self._handshake)
        if self._events != _READ:
            self._flush()
        for _ in range(_RECORDS):
            if self._ended or not (data := self._read()):
                break
            if not self.closing:
                self._receiver.data_received(data)
            if len(data) < _RECORD_BYTES:
                break  # OpenSSL reads no further than a record, so the poller sees any that follows.
        return None

    def _shake(self, deadline: asyncio.Handle) -> None:
        self._poller.hurry()
        try:
            self.socket.do_handshake()
        except _BLOCKED as blocked:
            self._await(isinstance(blocked, ssl.SSLWantWriteError))
        except OSError as error:
            self.abort(error)
        else:
            deadline.cancel()
            self._handshake = None
            self._await(False)
            self._receiver.connection_made()

    def _read(self) -> bytes:
        try:
            if data := self.socket.recv(_RECORD_BYTES):
                return data
            self.abort()
        except _BLOCKED:
            pass
        except OSError as error:
            self.abort(error)
        return b""

    def _flush(self) -> None:
        unsent = self.unsent
        try:
            while unsent:
                del unsent[: self.socket.send(unsent)]
            if self.closing and not self._ended:
                self.socket.shutdown(socket.SHUT_WR)
        except _BLOCKED:
            pass
        except OSError as error:
            self.abort(error)
        if not self._ended:
            self._await(bool(unsent))
