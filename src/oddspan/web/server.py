"""Serves a station's HTTP interface on the running event loop."""

import asyncio
import re
import socket
import ssl
from collections.abc import Iterator
from contextlib import contextmanager
from typing import Final
from urllib.parse import urlsplit

import uvicorn

from oddspan.errors import UserError
from oddspan.web.app import create_app
from oddspan.web.backend import Backend, WebOptions
from oddspan.web.guard import is_loopback

MIN_TOKEN: Final = 16
_BACKLOG: Final = 4096
"""When a station dies, all its clients arrive at the next one together."""


class _Server(uvicorn.Server):
    @contextmanager
    def capture_signals(self) -> Iterator[None]:
        """Signals belong to the process that this server is a part of."""
        yield


async def serve(backend: Backend, options: WebOptions, listener: socket.socket | None = None) -> None:
    """Runs until it is cancelled."""
    check_options(options)
    with listener or _listen(options) as listener:
        app = create_app(backend, options)
        config = uvicorn.Config(
            app,
            ssl_certfile=options.certificate,
            ssl_keyfile=options.key,
            backlog=_BACKLOG,
            ws="none",
            lifespan="on",
            log_config=None,
            log_level="warning",
            # It would record the tokens in streams' URLs.
            access_log=False,
            server_header=False,
            timeout_graceful_shutdown=1,
        )
        server = _Server(config)
        serving = asyncio.create_task(server.serve([listener]))
        try:
            await asyncio.shield(serving)
        finally:
            app.state.service.pulse.close()
            server.should_exit = True
            await asyncio.wait([serving])


def check_options(options: WebOptions) -> None:
    if options.token is None:
        if not is_loopback(options.host):
            raise UserError(f"serving HTTP on {options.host} needs a token, as that is beyond loopback")
    elif len(options.token) < MIN_TOKEN or not re.fullmatch(r"[A-Za-z0-9._~+/=-]+", options.token):
        raise UserError(f"the token needs at least {MIN_TOKEN} characters: letters, digits and ._~+/=-")
    if options.key and not options.certificate:
        raise UserError(f"the key {options.key} needs its certificate")
    if options.certificate:
        try:
            ssl.SSLContext(ssl.PROTOCOL_TLS_SERVER).load_cert_chain(options.certificate, options.key, "")
        except OSError as error:
            raise UserError(
                f"cannot use the certificate {options.certificate} and its key: {error}"
            ) from None
    if options.webhook is not None:
        url = urlsplit(options.webhook)
        if url.scheme not in ("http", "https") or not url.netloc:
            raise UserError("the webhook must be an http:// or https:// URL")


def _listen(options: WebOptions) -> socket.socket:
    family = socket.AF_INET6 if ":" in options.host else socket.AF_INET
    try:
        listener = socket.create_server((options.host, options.port), family=family, backlog=_BACKLOG)
    except OSError as error:
        raise UserError(f"cannot serve HTTP on {options.host}:{options.port}: {error.strerror}") from None
    # Accepted sockets inherit this. asyncio sets it only on sockets whose protocol was named.
    listener.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
    return listener
