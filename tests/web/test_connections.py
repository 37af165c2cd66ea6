"""A client that falls silent does not keep its connection for ever."""

import json
import socket
import ssl
from contextlib import suppress

import pytest

from harness.web.fake import served
from harness.web.helpers import bridge, eventually, http, self_signed, small_site, stream
from oddspan.web import connection

HEAD = b" HTTP/1.1\r\nHost: localhost\r\n"


@pytest.fixture
def impatient(monkeypatch):
    monkeypatch.setattr(connection, "REQUEST_S", 1)
    monkeypatch.setattr(connection, "UNREAD_S", 0.2)


@pytest.mark.parametrize(
    "sent",
    [
        b"",
        b"GET /api/status" + HEAD,
        b"POST /api/alarms/shelve" + HEAD + b"Content-Type: application/json\r\nContent-Length: 9\r\n\r\n{",
        b"GET /api/status" + HEAD + b"\r\nGET /api",
    ],
    ids=["nothing", "half a head", "half a body", "half a second request"],
)
@pytest.mark.usefixtures("impatient")
def test_a_request_that_is_never_finished_is_dropped_while_a_quiet_stream_lives_on(tmp_path, caplog, sent):
    with served(small_site(tmp_path), tmp_path) as cluster, stream(cluster.urls[0]) as events:
        address = "127.0.0.1", cluster.options[0].port
        with socket.create_connection(address, timeout=60) as client, suppress(ConnectionResetError):
            client.sendall(sent)
            while client.recv(65_536):
                pass
        cluster.save()
        assert next(events)[0] == 0
    assert caplog.messages == []


@pytest.mark.usefixtures("impatient")
def test_a_stream_that_nobody_reads_is_dropped(tmp_path):
    def streams():
        return http.get(f"{cluster.urls[0]}/metrics").text.split("\noddspan_stream_clients ")[1].split()[0]

    with served(bridge(tmp_path, 1), tmp_path) as cluster, socket.socket() as client:
        client.setsockopt(socket.SOL_SOCKET, socket.SO_RCVBUF, 4096)
        client.connect(("127.0.0.1", cluster.options[0].port))
        client.sendall(b"GET /api/stream" + HEAD + b"\r\n")
        eventually(lambda: streams() == "1.0")
        cluster.save(status="refused", times=300)
        eventually(lambda: streams() == "0.0")


def test_over_https_a_request_in_many_small_records_is_read_as_it_was_sent(tmp_path):
    files, comment = self_signed(tmp_path), "".join(map(str, range(500)))
    body = json.dumps({"name": "S1", "comment": comment}).encode()
    sent = b"POST /api/sensor/pin%bContent-Type: application/json\r\nContent-Length: %d\r\n\r\n%b"
    with served(small_site(tmp_path), tmp_path, **files) as cluster:
        cluster.save()
        trust = ssl.create_default_context(cafile=files["certificate"])
        plain = socket.create_connection(("127.0.0.1", cluster.options[0].port), timeout=60)
        with trust.wrap_socket(plain, server_hostname="127.0.0.1") as client:
            for byte in sent % (HEAD, len(body), body):
                client.sendall(bytes([byte]))
            assert client.recv(12) == b"HTTP/1.1 200"
        assert cluster.actions[0].comment == comment
