"""Seeded requests for every route, with unfit values and damaged bytes, sent in awkward ways."""

import json
import socket
import ssl
import struct
from contextlib import suppress
from urllib.parse import quote

VALUES = [
    *(0, 1, 2, -1, -2, 2**31, 2**62, 2**63, 2**64, -(2**63), 10**400, 0.5, 1e308, 1e-320),
    *(float("nan"), float("inf"), True, False, None, [], [[]], {}, {"x": [1e308, -1e308]}, ["S1"], [""]),
    *("", " ", "S1", "S1", "G0", "\0", "\ud800", "é" * 90, "%", "../..", "viewer", "new", "site.toml"),
    *("0001-01-01T00:00+23:59", "9999-12-31T23:59-23:59", "2027-03-08T22:00Z", ["outlier-1-1"], ["\ud800"]),
]
HEADERS = [
    *("Transfer-Encoding: chunked", "Transfer-Encoding: gzip", "Content-Length: 5", "Content-Length: -1"),
    *(
        f"Content-Length: {'9' * 5000}",
        "Expect: 100-continue",
        "Connection: close",
        "Host: [",
        "Origin: \xff",
    ),
    *("Connection: upgrade\r\nUpgrade: websocket", "Range: bytes=0-0,5-9,-1", "Range: bytes=9-1", "\tfolded"),
    *("Last-Event-ID: x", f"Last-Event-ID: {2**70}", "Accept: text/event-stream", "Idempotency-Key: \xff"),
    *("If-Modified-Since: 1 Jan 99999999999 0:0", "Authorization: Bearer \xe9", "a:\r\n" * 3000 + "b:"),
    "Authorization: Bearer oddspan-999-" + "0" * 48,
    "X: " + "x" * 200_000,
]
TAILS = [
    b"",
    b"",
    b"",
    b"\0" * 99,
    b"zz\r\n",
    b"0\r\n\r\n",
    b"f" * 30 + b"\r\n",
    b"GET / HTTP/1.1\r\n\r\n" * 9,
]
OTHER_PATHS = [
    "/",
    "/static/main.js",
    "/static/%00",
    "/static/../x",
    "/static/" + "x" * 300,
    "//",
    "*",
    "/api/",
]


def request(rng, description, token):
    """Its head, and what follows. `description` is the station's /openapi.json."""
    path, methods = rng.choice(sorted(description["paths"].items()))
    method, operation = rng.choice(sorted(methods.items()))
    query, body = [], b""
    for parameter in operation.get("parameters", ()):
        text = quote(str(rng.choice(VALUES)), errors="surrogatepass", safe="")
        path = path.replace(f"{{{parameter['name']}}}", text)
        if parameter["in"] == "query" and (parameter["required"] or rng.random() < 0.25):
            query.append(f"{parameter['name']}={'S1' if parameter['required'] else text}")
    if "requestBody" in operation:
        name = operation["requestBody"]["content"]["application/json"]["schema"]["$ref"].rpartition("/")[2]
        schema = description["components"]["schemas"][name]
        fields = [
            each for each in schema["properties"] if each in schema.get("required", ()) or rng.random() < 0.3
        ]
        body = json.dumps({each: rng.choice(VALUES) for each in fields}).encode()
        body = rng.choice([body] * 9 + [b"[" * 5000, b"\xff\xfe{", b"1" * 9000])
    if rng.random() < 0.1:
        path = rng.choice(OTHER_PATHS)
    if rng.random() < 0.1:
        method = rng.choice(["head", "options", "connect", "put", "get", "post"])
    lines = [
        f"{method.upper()} {path}?{'&'.join(query)} HTTP/1.{int(rng.random() < 0.95)}",
        "Host: localhost",
    ]
    lines += [f"Authorization: Bearer {token}"] * (rng.random() < 0.7)
    lines += ["Content-Type: application/json", f"Content-Length: {len(body)}"] * bool(body)
    lines += rng.sample(HEADERS, rng.choice([0, 0, 1, 2]))
    head = "\r\n".join([*lines, "", ""]).encode("latin-1")
    return _damaged(rng, head), _damaged(rng, body) + rng.choice(TAILS)


def _damaged(rng, data):
    data = bytearray(data)
    while data and rng.random() < 0.12:
        at = rng.randrange(len(data))
        data[at : at + rng.choice([0, 1, 1, 9, len(data)])] = rng.randbytes(rng.choice([0, 1, 1, 5]))
    return bytes(data)


def send(rng, port, tls, head, rest):
    """The rest goes with the head, or after the answer has begun. Returns that beginning, if it came soon."""
    answer = b""
    with suppress(OSError), socket.create_connection(("127.0.0.1", port), 30) as plain:
        if rng.random() < 0.3:  # It leaves with a reset.
            plain.setsockopt(socket.SOL_SOCKET, socket.SO_LINGER, struct.pack("ii", 1, 0))
        with (
            tls.wrap_socket(plain, server_hostname="127.0.0.1")
            if tls and rng.random() < 0.95
            else plain as client
        ):
            client.settimeout(rng.choice([0.001, 0.2, 0.2]))
            for part in [head + rest] if rng.random() < 0.6 else [head, rest]:
                client.sendall(part)
                with suppress(TimeoutError):
                    answer += client.recv(4096)
            if isinstance(client, ssl.SSLSocket) and rng.random() < 0.2:
                socket.socket.sendall(client, rng.randbytes(99))  # Beneath TLS.
    return answer
