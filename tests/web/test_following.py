"""`watch`, `follow` and `export` at the edges: the first round, a proxy that fails, and a standstill."""

import json
import socket
import threading
from contextlib import suppress

import pytest

from harness.web import dashboard
from harness.web.fake import START, served
from harness.web.helpers import eventually, http, small_site
from harness.web.reports import save_from, words
from oddspan import client
from oddspan.cli.client import TableName, export, watch
from oddspan.errors import UserError
from oddspan.web import service

cluster = pytest.fixture(dashboard.one_station)


def test_watch_names_what_is_new_in_its_first_round(cluster, capsys):
    cluster.save(outliers=[1])
    cluster.save(status="refused")
    cluster.save(outliers=[1, 2])
    for after, count, news in (-1, 1, "S1"), (0, 2, "S2"), (1, 1, "S2"):
        watch(cluster.urls, after, count)
        assert f"(new: {news})" in capsys.readouterr().out


@pytest.mark.parametrize("hangs_up", [True, False])
def test_a_socks_proxy_that_hangs_up_or_falls_silent_is_a_station_that_cannot_be_read(monkeypatch, hangs_up):
    def proxy():
        with suppress(OSError), listener.accept()[0] as peer:
            while peer.recv(99) and not hangs_up:
                pass

    with socket.create_server(("127.0.0.1", 0)) as listener:
        threading.Thread(target=proxy, daemon=True).start()
        route = {"proxy": f"socks5://127.0.0.1:{listener.getsockname()[1]}", "trust_env": False}
        monkeypatch.setattr(client, "route_to", lambda _: route)
        monkeypatch.setattr(client, "_PAGE_TIMEOUT_S", 1)
        with pytest.raises(UserError, match=r"cannot read from .* the proxy"):
            client.StationSource(f"http://127.0.0.1:{listener.getsockname()[1]}").status()


def test_an_action_in_a_standstill_is_exported_and_reported_under_its_own_time(tmp_path, monkeypatch):
    def exported(**period):
        export(live.urls[0], out := tmp_path / "events.jsonl", TableName.events, **period)
        return [json.loads(line)["change"] for line in out.read_text().splitlines()]

    monkeypatch.setattr(service, "wall_s", lambda: START.timestamp() + 3600)
    with served(small_site(tmp_path), tmp_path, real_time=True) as live:
        save_from(live, 0, 4, outliers=[2])
        save_from(live, 2, 12)
        url = f"{live.urls[0]}/api/alarms"
        (alarm,) = eventually(lambda: http.get(url).json()["alarms"])
        body = {"alarms": [alarm["id"]], "operator": "crew", "comment": "On Sunday"}
        http.post(f"{url}/acknowledge", json=body).raise_for_status()
        save_from(live, 90, 4)
        assert exported(end="2027-03-02T09:00") == ["raised", "hidden"]
        assert exported(start="2027-03-02T09:00") == ["acknowledged"]
        assert "On Sunday" in words(live, "2027-03-02T09:00")
