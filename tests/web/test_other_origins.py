"""A page from elsewhere, open in the operator's browser, cannot act on alarms."""

import threading
from functools import partial
from http.server import SimpleHTTPRequestHandler, ThreadingHTTPServer

import pytest

from harness.web import dashboard
from harness.web.fake import served
from harness.web.helpers import get

BODY = '{"alarms": ["outlier-3-2"], "comment": "="}'
FETCH = """async ([url, body, options]) => {
  try { return (await fetch(url, { method: "POST", body, ...options })).status; } catch { return "blocked"; }
}"""
FORM = """([url, body]) => {
  const form = Object.assign(document.createElement("form"), { method: "POST", enctype: "text/plain" });
  const [name, value] = body.split("=");
  form.action = url;
  form.append(Object.assign(document.createElement("input"), { name, value }));
  document.body.appendChild(form).submit();
}"""
AS_JSON = {"headers": {"Content-Type": "application/json"}}


@pytest.fixture
def elsewhere(tmp_path):
    """The port of a server with one blank page."""
    (tmp_path / "page").mkdir()
    (tmp_path / "page" / "index.html").write_text("<!doctype html><body>")
    with ThreadingHTTPServer(
        ("127.0.0.1", 0), partial(SimpleHTTPRequestHandler, directory=tmp_path / "page")
    ) as server:
        threading.Thread(target=server.serve_forever, args=(0.02,)).start()
        yield server.server_port
        server.shutdown()


@pytest.mark.parametrize("host", ["127.0.0.1", "localhost"])
def test_a_page_on_another_origin_cannot_acknowledge_an_alarm(tmp_path, browser, elsewhere, host):
    with served(dashboard.small_site(tmp_path), tmp_path) as cluster, browser.new_page() as page:
        cluster.save(outliers=[3], times=dashboard.ALARM_ROUNDS)
        station = cluster.urls[0]
        url = f"{station}/api/alarms/acknowledge"
        page.goto(f"http://{host}:{elsewhere}/")

        assert page.evaluate(FETCH, [url, BODY, AS_JSON]) == "blocked"
        # These three need no preflight, so they reach the station, which must itself refuse them.
        for script, argument in [
            (FETCH, [url, BODY, {"mode": "no-cors", **AS_JSON}]),
            ("([url, body]) => navigator.sendBeacon(url, body)", [url, BODY]),
            (FORM, [url, BODY]),
        ]:
            with page.expect_response(url) as answer:
                page.evaluate(script, argument)
            assert answer.value.status == 403
        page.wait_for_url(url)
        assert (cluster.actions, get(f"{station}/api/alarms")["alarms"][0]["state"]) == ([], "new")

        page.goto(station)
        assert page.evaluate(FETCH, [url, BODY, AS_JSON]) == 200
        assert get(f"{station}/api/alarms")["alarms"][0]["state"] == "standing"
