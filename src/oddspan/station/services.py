"""What a station does with its log: it raises alarms, and it serves HTTP."""

import socket

from oddspan.api.backend import Backend, WebOptions
from oddspan.paging.service import Alerting
from oddspan.runtime.process import together
from oddspan.web.server import check_options, serve


async def run_services(backend: Backend, options: WebOptions, listener: socket.socket | None = None) -> None:
    """Runs until it is cancelled."""
    check_options(options)
    alerting = Alerting(backend, options)
    await together(alerting.run(), serve(backend, options, alerting, listener))
