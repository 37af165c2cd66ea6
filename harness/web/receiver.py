"""A webhook's receiver."""

import json
import threading
from contextlib import contextmanager
from http.server import BaseHTTPRequestHandler, HTTPServer

import pytest

from oddspan.paging import webhook


@contextmanager
def receiving():
    """It records every request, and answers with its `status` and `headers`, or 400 if it `dislikes` it."""

    class Handler(BaseHTTPRequestHandler):
        def do_POST(self):
            status = server.status
            body = json.loads(self.rfile.read(int(self.headers["Content-Length"])))
            status = 400 if server.dislikes(body) else status
            server.keys.append(self.headers["Idempotency-Key"])
            (server.accepted if status == 204 else server.refused).append(body)
            server.logins.append(self.headers["Authorization"])
            self.send_response(status)
            for name, value in server.headers.items():
                self.send_header(name, value)
            self.end_headers()

        def log_message(self, *_):
            pass

    with HTTPServer(("127.0.0.1", 0), Handler) as server:
        server.status, server.accepted, server.refused, server.headers = 204, [], [], {}
        server.logins, server.keys, server.dislikes = [], [], lambda body: False
        server.url = f"http://127.0.0.1:{server.server_port}/"
        threading.Thread(target=server.serve_forever, args=(0.02,)).start()
        yield server
        server.shutdown()


def handled(deliveries, last=-1):
    """What is left for a receiver that ignores a number which is not above the last one."""
    for delivery in list(deliveries):
        if delivery["sequence"] > last:
            last = delivery["sequence"]
            yield delivery


def changes(deliveries):
    return [
        (c["change"], c["alarm"], c["round"], c["shelved"]) for each in deliveries for c in each["changes"]
    ]


@pytest.fixture
def hook(monkeypatch):
    monkeypatch.setattr(webhook, "LAST_RETRY_S", 0.05)
    with receiving() as server:
        yield server
