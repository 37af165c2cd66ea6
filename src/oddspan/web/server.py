"""Serves a station's HTTP interface on the running event loop."""

import asyncio
import re
import socket
import ssl
from collections.abc import Iterator
from contextlib import closing, contextmanager
from pathlib import Path
from typing import Final
from urllib.parse import urlsplit

import uvicorn

from oddspan.api.backend import Backend, WebOptions
from oddspan.errors import UserError
from oddspan.net.outbound import is_loopback
from oddspan.paging.service import Alerting
from oddspan.runtime.tasks import background, started
from oddspan.runtime.trouble import Trouble
from oddspan.web.acceptor import Acceptor
from oddspan.web.app import create_app
from oddspan.web.clients import Clients
from oddspan.web.connection import HttpConnection

MIN_TOKEN: Final = 16
RENEWAL_S: Final = 10.0
"""The certificate is read again this often."""
_BACKLOG: Final = 4096
"""When a station dies, all its clients arrive at the next one together."""


class _Server(uvicorn.Server):
    def __init__(self, config: uvicorn.Config, listener: socket.socket, options: WebOptions) -> None:
        super().__init__(config)
        self._listener, self._options, self._clients = listener, options, Clients()
        self._tls = _tls(options.certificate, options.key) if options.certificate else None

    async def main_loop(self) -> None:
        with closing(Acceptor(self._listener, self._admit, self._clients)):
            renewing = background(self._renew())
            try:
                await super().main_loop()
            finally:
                renewing.cancel()

    async def on_tick(self, counter: int) -> bool:
        self._clients.readers.make_room(0)
        return await super().on_tick(counter)

    async def _renew(self) -> None:
        certificate, key = self._options.certificate, self._options.key
        trouble = Trouble(f"the certificate {certificate} can be used again")
        while certificate:
            await asyncio.sleep(RENEWAL_S)
            try:
                self._tls = await asyncio.to_thread(_tls, certificate, key)
                trouble.end()
            except UserError as error:
                trouble.report(str(error), "the earlier one is served meanwhile")

    async def _admit(self, client: socket.socket) -> None:
        await HttpConnection(self.config, self.server_state, self._clients).serve(client, self._tls)

    @contextmanager
    def capture_signals(self) -> Iterator[None]:
        """Signals belong to the process that this server is a part of."""
        yield


async def serve(
    backend: Backend, options: WebOptions, alerting: Alerting, listener: socket.socket | None = None
) -> None:
    """Runs until it is cancelled. The options must have passed `check_options`."""
    with listener or _listen(options) as listener:
        listener.listen(_BACKLOG)
        app = create_app(backend, options, alerting)
        config = uvicorn.Config(
            app,
            http="h11",
            ws="none",
            lifespan="on",
            log_config=None,
            # Its warnings are of bad requests, with which anybody could fill the log.
            log_level="error",
            # It would record the tokens in streams' URLs.
            access_log=False,
            server_header=False,
            timeout_graceful_shutdown=1,
        )
        server = _Server(config, listener, options)
        serving = started(server.serve([]))
        try:
            await asyncio.shield(serving)
        finally:
            app.state.service.watch.close()
            server.should_exit = True
            await asyncio.wait([serving])


def check_options(options: WebOptions) -> None:
    if options.is_local and not is_loopback(options.host):
        raise UserError(f"serving HTTP on {options.host} needs a token, as that is beyond loopback")
    if options.token is not None and not re.fullmatch(rf"[A-Za-z0-9._~+/=-]{{{MIN_TOKEN},}}", options.token):
        raise UserError(f"the token needs at least {MIN_TOKEN} characters: letters, digits and ._~+/=-")
    if options.key and not options.certificate:
        raise UserError(f"the key {options.key} needs its certificate")
    if options.certificate:
        _tls(options.certificate, options.key)
    if options.webhook is not None:
        url = urlsplit(options.webhook)
        if url.scheme not in ("http", "https") or not url.netloc:
            raise UserError("the webhook must be an http:// or https:// URL")


def _tls(certificate: Path, key: Path | None) -> ssl.SSLContext:
    context = ssl.SSLContext(ssl.PROTOCOL_TLS_SERVER)
    try:
        context.load_cert_chain(certificate, key, "")
    except OSError as error:
        raise UserError(f"cannot use the certificate {certificate} and its key: {error}") from None
    return context


def _listen(options: WebOptions) -> socket.socket:
    family = socket.AF_INET6 if ":" in options.host else socket.AF_INET
    try:
        listener = socket.create_server((options.host, options.port), family=family)
    except OSError as error:
        raise UserError(f"cannot serve HTTP on {options.host}:{options.port}: {error.strerror}") from None
    # Accepted sockets inherit this. asyncio sets it only on sockets whose protocol was named.
    listener.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
    return listener
