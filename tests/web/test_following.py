"""`watch`, `follow` and `export` at the edges: the first round, a proxy that fails, and a standstill."""

import json
import socket
import threading
from concurrent.futures import ThreadPoolExecutor
from contextlib import suppress

import pytest
from msgspec import defstruct, structs

from harness.web import dashboard
from harness.web.fake import START, decide, served
from harness.web.helpers import eventually, http, small_site
from harness.web.reports import save_from, words
from oddspan import Remote, Results, client
from oddspan.cli.client import TableName, export, watch
from oddspan.errors import UserError
from oddspan.web import rendered, service

cluster = pytest.fixture(dashboard.one_station)


def test_watch_names_what_is_new_in_its_first_round(cluster, capsys):
    cluster.save(outliers=[1])
    cluster.save(status="refused")
    cluster.save(outliers=[1, 2])
    for after, count, news in (-1, 1, "S1"), (0, 2, "S2"), (1, 1, "S2"):
        watch(cluster.urls, after, count)
        assert f"(new: {news})" in capsys.readouterr().out


def test_an_answer_of_another_shape_is_put_down_to_the_station_s_release(cluster, monkeypatch):
    cluster.save()
    monkeypatch.setattr(client, "MeshHealth", defstruct("LaterHealth", ["years_left"]))
    with pytest.raises(UserError, match=r"missing required field.*another release"):
        words(cluster)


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


@pytest.mark.parametrize("knows", [True, False])
def test_follow_leaves_a_station_whose_disk_hangs(tmp_path, monkeypatch, knows):
    monkeypatch.setattr(rendered, "KEEP_ALIVE_S", 0.05)
    monkeypatch.setattr(client, "WORKING_S", 3600 if knows else 0.2, raising=False)
    with served(small_site(tmp_path), tmp_path, 2) as live, ThreadPoolExecutor(1) as pool:
        live.save(times=3)
        hung, mended = live.backends[0], threading.Event()
        hung.rounds = lambda *_: mended.wait() and []
        if knows:
            hung.frozen, hung.stalls = live.tip, {"log": "its disk does not answer"}
        try:
            assert pool.submit(next, client.follow(live.urls)).result(60).round == 0
        finally:
            mended.set()


def test_no_message_shows_the_login_in_a_stations_url(cluster, caplog):
    cluster.save()
    next(client.follow(["http://me:secret@127.0.0.1:1", *cluster.urls]))
    with pytest.raises(UserError) as refusal:
        client.StationSource("http://me:secret@127.0.0.1:1").status()
    assert all("http://127.0.0.1:1" in text for text in (caplog.text, str(refusal.value)))


def test_results_refuse_a_cut_off_station_and_an_operators_commands_warn(
    cluster, tmp_path, monkeypatch, caplog
):
    monkeypatch.setattr(service, "CATCH_UP_S", 0.05)
    cluster.save(outliers=[2], times=5)
    (url,), cluster.backends[0].frozen = cluster.urls, cluster.tip
    for read in (
        lambda: export(url, tmp_path / "alarms.csv", TableName.alarms, last=3),
        Results(url).alarms,
        Results(url).late,
        Results(url).revisions,
        Results(url).overview,
    ):
        with pytest.raises(UserError, match="may be behind"):
            read()
    assert Remote(url).works() == [] and "may be out of date" in caplog.text


def test_a_late_verdicts_alarm_is_exported_under_its_own_time(cluster, tmp_path):
    def exported(**period):
        export(cluster.urls[0], out := tmp_path / "alarms.jsonl", TableName.alarms, **period)
        return len(out.read_text().splitlines())

    save_from(cluster, 60, 4)
    for tick in range(10):
        verdict = decide(cluster.site, tick, outliers=[6])
        cluster.save_late(
            structs.replace(verdict, clock=55, time_ms=int(START.timestamp() + 30 * tick) * 1000)
        )
    eventually(lambda: http.get(f"{cluster.urls[0]}/api/alarms").json().get("alarms"))
    assert [exported(end="2027-03-02T09:00"), exported(start="2027-03-02T09:00")] == [1, 0]
