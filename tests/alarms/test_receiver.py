"""The conventions of HTTP on the way to the webhook's receiver."""

import asyncio
import ssl
import time
from contextlib import aclosing
from email.utils import formatdate
from http.server import BaseHTTPRequestHandler, ThreadingHTTPServer
from threading import Thread

import httpx
import pytest

from harness.web import pagers
from harness.web.fake import served
from harness.web.helpers import eventually, get, self_signed, small_site
from harness.web.receiver import changes, receiving
from oddspan.net.outbound import route_to
from oddspan.paging import webhook
from oddspan.paging.receiver import LONGEST_WAIT_S, Receiver, Undelivered
from oddspan.results import Results

pager, impatient = pagers.pager, pagers.impatient


@pytest.fixture
def hook():
    with receiving() as server:
        yield server


def post(url):
    async def main():
        async with aclosing(Receiver(url)) as receiver:
            await receiver.post(b'{"sequence": 1}')

    asyncio.run(main())


@pytest.mark.parametrize("status", [307, 308])
def test_a_redirect_that_keeps_the_body_is_followed(hook, status):
    with receiving() as moved:
        moved.status, moved.headers = status, {"Location": hook.url}
        post(moved.url)
    assert hook.accepted == [{"sequence": 1}]


@pytest.mark.parametrize(("status", "tries"), [(301, 1), (302, 1), (303, 1), (307, 6)])
def test_a_redirect_that_drops_the_body_or_never_ends_delivers_nothing(hook, status, tries):
    hook.status, hook.headers = status, {"Location": "/again"}
    with pytest.raises(Undelivered):
        post(hook.url)
    assert len(hook.refused) == tries


@pytest.mark.parametrize(
    ("retry_after", "wait_s"),
    [("120", 120), (formatdate(time.time() + 10**6, usegmt=True), LONGEST_WAIT_S), ("soon", 0), ("nan", 0)],
    ids=["seconds", "a far date", "words", "no number"],
)
def test_retry_after_is_read_as_seconds_or_as_a_date(hook, retry_after, wait_s):
    hook.status, hook.headers = 429, {"Retry-After": retry_after}
    with pytest.raises(Undelivered) as refusal:
        post(hook.url)
    assert refusal.value.wait_s == wait_s


def test_a_station_waits_as_long_as_the_receiver_asks(tmp_path, hook, monkeypatch):
    monkeypatch.setattr(webhook, "LAST_RETRY_S", 0.01)
    tries_s = []
    hook.headers, hook.dislikes = {"Retry-After": "2"}, lambda body: not tries_s.append(time.monotonic())
    with served(small_site(tmp_path), tmp_path, webhook=hook.url) as cluster:
        cluster.save(outliers=[4], times=3)
        eventually(lambda: len(tries_s) > 1)
    assert tries_s[1] - tries_s[0] >= 2


@pytest.mark.parametrize("name", ["HTTP_PROXY", "ALL_PROXY", "SSL_CERT_FILE"])
def test_a_receiver_and_a_station_on_loopback_are_reached_whatever_the_environment_says(
    tmp_path, hook, monkeypatch, name
):
    with receiving() as proxy:
        values = {"HTTP_PROXY": proxy.url, "ALL_PROXY": proxy.url.replace("http", "socks5")}
        monkeypatch.setenv(name, values.get(name, str(tmp_path / "missing.pem")))
        monkeypatch.setenv("no_proxy", "")
        with served(small_site(tmp_path), tmp_path, webhook=hook.url) as cluster:
            cluster.save(outliers=[4], times=3)
            eventually(lambda: hook.accepted or proxy.accepted)
            assert len(list(Results(cluster.urls[0]).rounds())) == 3
    assert (changes(hook.accepted), proxy.accepted) == ([("raised", "outlier-4-2", 2, False)], [])


def test_a_leader_that_cannot_tell_that_rounds_have_stopped_gives_way(
    tmp_path, pager, impatient, monkeypatch
):
    monkeypatch.setattr("oddspan.paging.stalls.FAILING_S", 0)
    pager.line.cut = True
    with served(small_site(tmp_path), tmp_path, **pager.options()) as cluster:
        cluster.backends[0].stalls = {"rounds": "no running host"}
        eventually(lambda: not cluster.backends[0].fit)
        pager.line.cut = False
        eventually(lambda: cluster.backends[0].fit and pager.calling() == {"a"})


def test_missing_certificates_are_logged_and_cost_the_lead_but_not_the_alarms(
    tmp_path, hook, monkeypatch, caplog
):
    monkeypatch.setenv("SSL_CERT_FILE", str(tmp_path / "missing.pem"))
    monkeypatch.setattr("oddspan.paging.stalls.FAILING_S", 0)
    with served(small_site(tmp_path), tmp_path, webhook=hook.url.replace("http", "https")) as cluster:
        cluster.save(outliers=[4], times=3)
        eventually(lambda: not cluster.backends[0].fit)
        assert get(f"{cluster.urls[0]}/api/alarms")["counts"]["new"] == 1
    assert "the webhook failed: SSL_CERT_FILE or a proxy" in caplog.text


def test_a_password_in_the_url_follows_a_redirect_within_its_origin_and_no_further(hook):
    with receiving() as moved:
        moved.status, moved.headers = 308, {"Location": f"{moved.url}hook/"}
        with_password = moved.url.replace("//", "//bridge:secret@")
        with pytest.raises(Undelivered):
            post(with_password)
        assert moved.logins == ["Basic YnJpZGdlOnNlY3JldA=="] * 6
        moved.headers = {"Location": hook.url}
        post(with_password)
    assert hook.logins == [None]


@pytest.mark.parametrize("name", ["http_proxy", "all_proxy"])
@pytest.mark.parametrize("exempt", ["localhost,10.0.0.0/8,fd00::/8", "[::1]"])
def test_the_proxy_is_used_whatever_else_is_exempt_from_it(hook, monkeypatch, name, exempt):
    monkeypatch.setenv("http_proxy", "")
    monkeypatch.setenv(name, hook.url.removeprefix("http://"))
    monkeypatch.setenv("no_proxy", exempt)
    post("http://pager.invalid/hook")
    assert hook.accepted == [{"sequence": 1}]


@pytest.mark.parametrize("exempt", ["*", "pager.invalid", "other, .invalid", "pager.invalid:8080"])
def test_an_exempt_host_gets_no_proxy(monkeypatch, exempt):
    monkeypatch.setenv("http_proxy", "http://127.0.0.1:1")
    monkeypatch.setenv("no_proxy", exempt)
    assert route_to(httpx.URL("http://pager.invalid:8080/hook"))["proxy"] is None


@pytest.mark.parametrize("retry_after", ["-5", "Wed, 21 Oct 2015 07:28:00 GMT"])
def test_a_retry_after_that_has_passed_asks_for_no_pause(hook, retry_after):
    hook.status, hook.headers = 503, {"Retry-After": retry_after}
    with pytest.raises(Undelivered) as refusal:
        post(hook.url)
    assert refusal.value.wait_s == 0


@pytest.mark.parametrize(
    ("length", "connections"), [(2, 1), (10**9, 3)], ids=["a short answer", "one that never ends"]
)
def test_deliveries_share_a_connection_and_none_waits_for_a_long_answer(length, connections):
    clients = []

    class Handler(BaseHTTPRequestHandler):
        protocol_version = "HTTP/1.1"

        def do_POST(self):
            self.rfile.read(int(self.headers["Content-Length"]))
            clients.append(self.client_address)
            self.send_response(200)
            self.send_header("Content-Length", str(length))
            self.end_headers()
            self.wfile.write(b"ok")

    async def deliver(url):
        async with aclosing(Receiver(url)) as receiver:
            for _ in range(3):
                await receiver.post(b"{}")

    with ThreadingHTTPServer(("127.0.0.1", 0), Handler) as server:
        Thread(target=server.serve_forever, args=(0.02,), daemon=True).start()
        asyncio.run(deliver(f"http://127.0.0.1:{server.server_port}/"))
        server.shutdown()
    assert (len(clients), len(set(clients))) == (3, connections)


@pytest.mark.parametrize(
    ("host", "is_exempt"), [("10.1.2.3", True), ("[fd00::1]", True), ("11.0.0.1", False)]
)
def test_a_range_is_exempt_from_the_proxy(monkeypatch, host, is_exempt):
    monkeypatch.setenv("http_proxy", "http://127.0.0.1:1")
    monkeypatch.setenv("no_proxy", "localhost, 10.0.0.0/8,fd00::/8")
    assert (route_to(httpx.URL(f"http://{host}/hook"))["proxy"] is None) == is_exempt


def test_an_unknown_authority_is_named_and_one_that_the_system_trusts_is_accepted(
    tmp_path, hook, monkeypatch
):
    files, context = self_signed(tmp_path), ssl.SSLContext(ssl.PROTOCOL_TLS_SERVER)
    context.load_cert_chain(files["certificate"], files["key"])
    hook.get_request = lambda: (context.wrap_socket(hook.socket.accept()[0], server_side=True), None)
    for name in "SSL_CERT_FILE", "SSL_CERT_DIR":
        monkeypatch.delenv(name, raising=False)
    with pytest.raises(Undelivered, match=r"certificate is not trusted \(self.signed"):
        post(url := hook.url.replace("http", "https"))
    monkeypatch.setattr(
        ssl.SSLContext,
        "set_default_verify_paths",
        lambda own: own.load_verify_locations(files["certificate"]),
    )
    post(url)
    assert hook.accepted == [{"sequence": 1}]
