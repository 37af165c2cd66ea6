import asyncio
import socket
import ssl
from contextlib import closing, suppress

import httpx
import pytest

from harness.web.fake import Cluster, FakeBackend, Log, served
from harness.web.helpers import eventually, get, http, self_signed, small_site, stream
from oddspan.api.backend import WebOptions
from oddspan.errors import UserError
from oddspan.station.services import run_services
from oddspan.web import server
from oddspan.web.server import check_options

TOKEN = "a-token-for-these-tests"
ACK = {"alarms": ["outlier-4-2"]}


@pytest.fixture(scope="module")
def open_cluster(tmp_path_factory):
    folder = tmp_path_factory.mktemp("open")
    with served(small_site(folder), folder, stations=2) as cluster:
        cluster.save(outliers=[4], times=3)
        yield cluster


@pytest.mark.parametrize("host", ["0.0.0.0", "::", "", "192.0.2.1", "bridge.example"])
def test_listening_beyond_loopback_needs_a_token(tmp_path, host):
    with pytest.raises(UserError, match="needs a token"):
        check_options(WebOptions(tmp_path, host))
    check_options(WebOptions(tmp_path, host, token=TOKEN))


@pytest.mark.parametrize(
    ("options", "cause"),
    [
        ({"token": ""}, "16 characters"),
        ({"token": "short"}, "16 characters"),
        ({"webhook": "hook"}, "webhook"),
    ],
)
def test_a_bad_option_is_refused_before_serving(tmp_path, options, cause):
    with pytest.raises(UserError, match=cause):
        asyncio.run(
            run_services(FakeBackend(Log(small_site(tmp_path))), WebOptions(tmp_path, port=0, **options))
        )


def test_a_busy_port_is_named(tmp_path):
    with socket.create_server(("127.0.0.1", 0)) as taken, pytest.raises(UserError, match="in use"):
        options = WebOptions(tmp_path, port=taken.getsockname()[1])
        asyncio.run(run_services(FakeBackend(Log(small_site(tmp_path))), options))


def test_a_token_guards_all_data_and_works_in_a_streams_url(tmp_path):
    with served(small_site(tmp_path), tmp_path, stations=2, token=TOKEN) as cluster:
        cluster.save(outliers=[4], times=3)
        url, other = cluster.urls
        paths = [*get(f"{url}/openapi.json", token=TOKEN)["paths"], "/openapi.json"]
        for path in paths:
            for params in ({}, {"token": ""}, {"token": TOKEN + "é"}):
                assert http.get(url + path.replace("{number}", "0"), params=params).status_code == 401
        assert http.post(f"{url}/api/alarms/acknowledge", json=ACK).status_code == 401
        assert not cluster.actions
        assert http.get(f"{url}/api/rounds", headers={"Authorization": f"Bearer {TOKEN}"}).is_success
        with stream(other, token=TOKEN) as events:
            assert next(events)[0] == 0
        assert http.get(url).is_success
        assert not http.get(url, params={"token": TOKEN}).cookies
        # A page from one station must be able to read another's refusal.
        assert (
            http.get(f"{url}/api/status", headers={"Origin": other}).headers["access-control-allow-origin"]
            == other
        )


@pytest.mark.parametrize(
    ("headers", "status"),
    [
        ({"Origin": "https://elsewhere.example"}, 403),
        ({"Origin": "null"}, 403),
        ({"Origin": "http://127.0.0.1:1"}, 403),
        ({"Content-Type": "text/plain"}, 415),
        ({"Content-Type": "application/x-www-form-urlencoded"}, 415),
        ({"Host": "rebound.example", "Origin": "http://rebound.example"}, 403),
    ],
    ids=str,
)
def test_another_page_cannot_acknowledge(open_cluster, headers, status):
    before = len(open_cluster.actions)
    response = http.post(f"{open_cluster.urls[0]}/api/alarms/acknowledge", json=ACK, headers=headers)
    assert (response.status_code, len(open_cluster.actions)) == (status, before)
    assert "access-control-allow-origin" not in response.headers


@pytest.mark.parametrize("host", ["rebound.example", "127.0.0.1.rebound.example:80", "localhost.example", ""])
def test_a_domain_that_points_at_loopback_reads_nothing(open_cluster, host):
    assert http.get(f"{open_cluster.urls[0]}/api/rounds", headers={"Host": host}).status_code == 403


def test_only_the_stations_pages_pass_a_preflight(open_cluster):
    url, other = open_cluster.urls
    asking = {
        "Access-Control-Request-Method": "POST",
        "Access-Control-Request-Headers": "authorization,content-type",
    }
    for origin in (other, other.replace("127.0.0.1", "localhost")):
        passed = http.options(f"{url}/api/alarms/acknowledge", headers={"Origin": origin, **asking})
        assert passed.headers["access-control-allow-origin"] == origin
        assert http.post(f"{url}/api/alarms/acknowledge", json=ACK, headers={"Origin": origin}).is_success
    refused = http.options(
        f"{url}/api/alarms/acknowledge", headers={"Origin": "https://elsewhere.example", **asking}
    )
    assert "access-control-allow-origin" not in refused.headers


def test_pages_may_load_nothing_from_outside_and_cannot_be_framed(open_cluster):
    url, other = open_cluster.urls
    policy = dict(part.split(" ", 1) for part in http.get(url).headers["content-security-policy"].split("; "))
    assert policy["default-src"] == policy["frame-ancestors"] == "'none'"
    assert policy["script-src"] == policy["style-src"] == "'self'"
    assert other in policy["connect-src"].split()
    assert http.get(f"{url}/docs").status_code == 404


def test_a_renewed_certificate_is_served_without_a_restart_and_half_of_one_is_not(
    tmp_path, monkeypatch, caplog
):
    monkeypatch.setattr(server, "RENEWAL_S", 0.05)
    files = self_signed(tmp_path)
    with served(small_site(tmp_path), tmp_path, **files) as cluster:

        def answers(trust):
            with suppress(httpx.ConnectError):
                return httpx.get(f"{cluster.urls[0]}/api/status", verify=trust, trust_env=False).is_success

        old = ssl.create_default_context(cafile=files["certificate"])
        assert answers(old)
        files["key"].write_text("")
        eventually(lambda: "the earlier one is served meanwhile" in caplog.text)
        assert answers(old)
        new = ssl.create_default_context(cafile=self_signed(tmp_path)["certificate"])
        eventually(lambda: answers(new))


def test_https_is_served_with_the_given_certificate(tmp_path):
    files = self_signed(tmp_path)
    with pytest.raises(UserError, match=r"cert\.pem"):
        check_options(WebOptions(tmp_path, certificate=files["certificate"], key=tmp_path / "lost.pem"))
    with served(small_site(tmp_path), tmp_path, **files) as cluster:
        trust = ssl.create_default_context(cafile=files["certificate"])
        assert httpx.get(f"{cluster.urls[0]}/api/status", verify=trust, trust_env=False).json()["name"] == "a"


def test_https_has_the_station_s_own_tls_settings_from_its_first_connection(tmp_path, monkeypatch):
    """Uvicorn's differ from Python's, so a client could be served only before a renewal, or only after."""
    files, make = self_signed(tmp_path), server._tls

    def marked(*paths):
        context = make(*paths)
        context.maximum_version = ssl.TLSVersion.TLSv1_2
        return context

    monkeypatch.setattr(server, "_tls", marked)
    monkeypatch.setattr(server, "RENEWAL_S", 3600)
    with served(small_site(tmp_path), tmp_path, **files) as cluster:
        trust = ssl.create_default_context(cafile=files["certificate"])
        with httpx.stream("GET", f"{cluster.urls[0]}/api/status", verify=trust, trust_env=False) as answer:
            assert answer.extensions["network_stream"].get_extra_info("ssl_object").version() == "TLSv1.2"


@pytest.mark.parametrize(
    ("url", "origin", "source"),
    [
        ("http://[::1]:8401", "http://[::1]:8401", "http://*:8401"),
        ("https://station_b", "https://station_b", "https://*"),
        ("http://łódź.example:81", "http://xn--d-uga0v4h.example:81", "http://xn--d-uga0v4h.example:81"),
    ],
)
def test_a_page_may_reach_a_station_whatever_its_name(tmp_path, url, origin, source):
    cluster = Cluster(small_site(tmp_path), tmp_path, 1)
    cluster.options[0].stations["b"] = url
    with closing(cluster):
        cluster.start(0)
        headers = http.get(f"{cluster.urls[0]}/api/status", headers={"Origin": origin}).headers
    assert headers["access-control-allow-origin"] == origin
    assert source in headers["content-security-policy"].replace(";", "").split()
