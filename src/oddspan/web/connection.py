"""One HTTP client's connection. Whatever comes, it costs bounded time and memory, and ends alone."""

import asyncio
import re
import socket
import ssl
from asyncio.sslproto import SSLProtocol
from collections.abc import Callable
from contextlib import suppress
from typing import Any, Final

import h11
import uvicorn
from uvicorn.protocols.http.h11_impl import H11Protocol
from uvicorn.server import ServerState

from oddspan.web.clients import SMALL_BYTES, Clients
from oddspan.web.rendered import WRITE_BYTES

REQUEST_S: Final = 30.0
"""A client has this long to send a whole request."""
UNREAD_S: Final = 300.0
"""A client that takes nothing of an answer for this long is gone. If it follows a stream, it can resume."""
MOST_HEADERS: Final = 100
"""A short header costs a hundred times its size once it is parsed."""
_HEAD_BYTES: Final = 64 * 1024
_READ_BYTES: Final = 16 * 1024
"""One TLS record. asyncio would take 256 KiB at a time, and under TLS keep as much for each connection."""
_LONG_HEAD: Final = re.compile(rb"(?:(?!\r?\n)[^\n]*+\n){%d}" % (MOST_HEADERS + 2))


class _Parser(h11.Connection):
    def next_event(self) -> Any:
        if self.their_state is h11.IDLE and _LONG_HEAD.match(self.trailing_data[0]):
            raise h11.RemoteProtocolError("too many headers")
        return super().next_event()


class _Tls(SSLProtocol):
    """It tells of the connection from its first moment, and not only after a handshake."""

    max_size = _READ_BYTES

    def __init__(self, client: "HttpConnection", context: ssl.SSLContext) -> None:
        super().__init__(client.loop, client, context, None, True, ssl_shutdown_timeout=UNREAD_S)  # type: ignore[arg-type]
        self._client = client

    def connection_made(self, transport: asyncio.BaseTransport) -> None:
        self._client.begin(transport)
        super().connection_made(transport)

    def eof_received(self) -> None:
        """No answer can be sent after this, so it does not stay open for the requests that are left."""
        super().eof_received()

    def connection_lost(self, exc: BaseException | None) -> None:
        self._client.end()
        super().connection_lost(exc)


class HttpConnection(H11Protocol, asyncio.BufferedProtocol):
    """Uvicorn itself waits for ever, unless a connection is idle after an answer."""

    def __init__(self, config: uvicorn.Config, state: ServerState, clients: Clients) -> None:
        super().__init__(config, state, {"client": self})
        self.conn = _Parser(h11.SERVER, _HEAD_BYTES)
        self.clients = clients
        self._timer: asyncio.TimerHandle | None = None
        self._socket: Any = None
        """The transport beneath any TLS."""
        self._held_bytes = 0

    async def serve(self, client: socket.socket, tls: ssl.SSLContext | None) -> None:
        await self.loop.connect_accepted_socket(lambda: _Tls(self, tls) if tls else self, client)

    def begin(self, transport: asyncio.BaseTransport) -> None:
        self._socket = transport
        self.clients.open.add(self)
        self._limit(REQUEST_S, self._drop_if_asking)

    def end(self) -> None:
        self.clients.open.discard(self)
        self._claim()
        if self._timer:
            self._timer.cancel()

    def drop(self) -> None:
        self.end()
        self._abandon_request()
        self._socket.abort()

    def hold(self, size_bytes: int) -> None:
        self._held_bytes = size_bytes
        self._claim()

    def look_for_end(self) -> None:
        if self._has_ended:
            self._abandon_request()

    def connection_made(self, transport: Any) -> None:
        super().connection_made(transport)
        transport.set_write_buffer_limits(WRITE_BYTES)
        if self._socket:
            transport.set_read_buffer_limits(2 * _READ_BYTES)
        else:
            self.begin(transport)

    def connection_lost(self, exc: Exception | None) -> None:
        self.end()
        super().connection_lost(exc)
        # Or all that it holds would wait for the collector.
        self._unset_keepalive_if_required()
        self.app_state.clear()
        self._read = bytearray()
        self.cycle = self.scope = self._timer = self._socket = None  # type: ignore[assignment]

    def get_buffer(self, sizehint: int) -> memoryview:
        self._read = bytearray(_READ_BYTES)
        return memoryview(self._read)

    def buffer_updated(self, nbytes: int) -> None:
        data, self._read = bytes(self._read[:nbytes]), bytearray()
        if not self.transport.is_closing():
            self.data_received(data)
            self._claim()

    def send_400_response(self, msg: str) -> None:
        """The bad part may come when the request's answer has begun, or is about to."""
        self._abandon_request()
        if self.conn.our_state in (h11.IDLE, h11.SEND_RESPONSE) and not self._has_ended:
            with suppress(h11.LocalProtocolError):  # An answer to HEAD can have no body.
                super().send_400_response(msg)
        self._close()

    def timeout_keep_alive_handler(self) -> None:
        self._close()

    def on_response_complete(self) -> None:
        if not self.flow.write_paused:
            self._limit(REQUEST_S, self._drop_if_asking)
        super().on_response_complete()
        self._claim()

    def pause_writing(self) -> None:
        super().pause_writing()
        self._limit(UNREAD_S, self.drop)

    def resume_writing(self) -> None:
        super().resume_writing()
        self._limit(REQUEST_S, self._drop_if_asking)

    @property
    def _has_ended(self) -> bool:
        return not self._socket or self._socket.is_closing() or self.transport.is_closing()

    @property
    def _is_asking(self) -> bool:
        """Also while it closes, which the client must confirm under TLS."""
        return self.conn.their_state in (h11.IDLE, h11.SEND_BODY) or self.transport.is_closing()

    def _claim(self) -> None:
        is_open = self in self.clients.open
        stalls = is_open and self.flow is not None and self.flow.write_paused
        asks = is_open and not stalls and self._is_asking
        self.clients.askers.set(self, asks, asks)
        self.clients.readers.set(self, is_open * self._held_bytes + stalls * SMALL_BYTES, stalls)

    def _abandon_request(self) -> None:
        if self.cycle and not self.cycle.response_complete:
            self.cycle.disconnected = True
            self.cycle.message_event.set()

    def _close(self) -> None:
        if not self._has_ended:
            self.transport.close()

    def _limit(self, seconds: float, then: Callable[[], None]) -> None:
        if self._timer:
            self._timer.cancel()
        if self in self.clients.open:
            self._timer = self.loop.call_later(seconds, then)
        self._claim()

    def _drop_if_asking(self) -> None:
        if self.cycle is None:
            self.drop()
        elif self._is_asking:
            # The end of an answer may still wait beneath TLS, where `pause_writing` does not tell of it.
            self._limit(UNREAD_S, self.drop)
            self._close()
