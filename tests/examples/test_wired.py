"""The example gateway and real stations, with no simulator and no readings in the site."""

import asyncio
import runpy
import shutil
import signal
import subprocess
import sys
import time
from contextlib import nullcontext
from datetime import datetime, timedelta
from importlib.util import find_spec
from pathlib import Path
from types import SimpleNamespace

import pytest

from harness import wired_example
from harness.alarm_rules import play
from harness.processes import assert_refused, oddspan, until
from harness.sites import edit_site, with_cells
from harness.wired_example import (
    EXAMPLE,
    LINES,
    assert_names_the_slack_hanger,
    await_round,
    edit,
    start_gateway,
    start_stations,
)
from oddspan import UserError
from oddspan.detect.query import Lane, Query
from oddspan.gateway import Ask, Port
from oddspan.launch.ports import Ports
from oddspan.log.decision import ranges
from oddspan.net.config import load_cluster
from oddspan.net.keys import make_keys
from oddspan.net.transport import Endpoint, Handler
from oddspan.protocol.messages import GatewayToStation, StationToGateway
from oddspan.protocol.wire import Finish
from oddspan.site.load import load_site
from oddspan.station.port_server import PortServer

cluster = wired_example.cluster


def test_lines_on_standard_input_become_saved_verdicts_also_after_the_gateway_restarts(processes, cluster):
    url = start_stations(processes, cluster)
    gateway = start_gateway(processes, cluster, b"H9,1\nH1,strong\n\xff\n" + LINES)
    assert_names_the_slack_hanger(await_round(processes, url, covered=6))
    gateway.kill()
    until(lambda: "no running gateway" in (processes.status(url).get("reason") or ""))

    before = processes.rounds(url)
    start_gateway(processes, cluster, LINES.replace(b"402.6", b"600").replace(b"H1,601.2\n", b""))
    mended = await_round(processes, url, covered=5, after=before[-1]["round"])
    assert (mended["unreached"], mended["channels"]["strain"]["threshold"]) == (["H1", "H7"], [])
    assert mended["time"] > before[-1]["time"]

    output = processes.log.read_text()
    assert "left out 'H9'" in output and "left out 'H1,strong," in output
    assert "oddspan.station.port_server" in output and "oddspan.sim" not in output


def judged_by_a_station_that_is_then_paused(processes, cluster):
    """Its process and its verdicts, and the URL of the pair, under which the gateway has since restarted."""
    ports = processes.enter_context(Ports())
    address, http = (ports.prefer("127.0.0.1") for _ in range(2))
    with cluster.open("a") as file:
        file.write(f"[[stations]]\nname = 'c'\naddress = '{address}'\nhttp = '{http}'\n")
    edit(cluster.with_name("site") / "site.toml", "round_seconds = 2", "round_seconds = 1")
    url = start_stations(processes, cluster, pair := [])
    third = processes.start("station", "--cluster", cluster, "--name", "c")
    gateway = start_gateway(processes, cluster, LINES)
    processes.rounds(f"http://{http}", at_least=2)

    def restart_gateway(value, paused, resumed):
        gateway.kill()
        for station in paused:
            station.send_signal(signal.SIGSTOP)
        for station in resumed:
            station.send_signal(signal.SIGCONT)
        return start_gateway(processes, cluster, LINES.replace(b"402.6", value))

    def ten_pending():
        pending = processes.http.get(f"http://{http}/api/pending").raise_for_status().json()
        own = [each for each in map(gist, pending) if each[2] == [300]]
        return len(own) >= 10 and own

    gateway = restart_gateway(b"300", paused=pair, resumed=[])
    judged = until(ten_pending)
    restart_gateway(b"200", paused=[third], resumed=pair)
    return third, judged, url


def gist(round):
    return round["clock"], round["tick"], [each["value"] for each in round["channels"]["strain"]["top"]]


def test_a_paused_station_s_verdicts_are_served_though_the_gateway_has_restarted_under_the_others(
    processes, cluster
):
    third, judged, url = judged_by_a_station_that_is_then_paused(processes, cluster)

    def served(*kinds):
        pages = (processes.answer(f"{url}/api/{kind}?limit=1000") for kind in kinds)
        return [gist(each) for page in pages for each in page.json()]

    until(lambda: any(values == [200] for *_, values in served("pending", "rounds")))
    third.send_signal(signal.SIGCONT)
    until(lambda: judged[-1] in served("rounds", "late"))
    assert [served("rounds", "late").count(each) for each in judged] == [1] * len(judged)


def test_a_restarted_gateway_loses_no_reading_of_a_sensor_that_its_folder_lacks(processes, cluster):
    url, edited = start_stations(processes, cluster), cluster.with_name("edited")
    gateway = start_gateway(processes, cluster, LINES + b"H9,600\n")
    await_round(processes, url, covered=6)
    edit_site(
        cluster.with_name("site"),
        edited,
        sensors=lambda rows: [*rows, rows[0] | {"sensor": "H9"}],
        links=lambda rows: [*rows, rows[0] | {"a": "H9"}],
    )
    assert oddspan("revise", edited, "--to", url, "--yes").returncode == 0
    await_round(processes, url, covered=7)
    gateway.kill()
    until(lambda: "no running gateway" in (processes.status(url).get("reason") or ""))

    last = processes.rounds(url)[-1]["round"]
    start_gateway(processes, cluster, LINES + b"H9,600\n")
    await_round(processes, url, covered=7, after=last)
    assert ["H7", "H9"] not in [each["unreached"] for each in processes.rounds(url)[last + 1 :]]


def test_a_gateway_follows_a_revision_without_a_restart(processes, cluster):
    url = start_stations(processes, cluster)
    start_gateway(processes, cluster, LINES)
    before = await_round(processes, url, covered=6)
    site = cluster.with_name("site")
    edit_site(
        site, site, sensors=lambda rows: with_cells("zero", H4=-197.4)(rows[1:]), links=lambda rows: rows[1:]
    )
    assert oddspan("revise", site, "--to", url, "--yes").returncode == 0
    after = until(lambda: next((each for each in processes.rounds(url) if each["revision"]), None))
    assert (before["revision"], after["covered"], after["channels"]["strain"]["threshold"]) == (0, 5, [])


@pytest.mark.parametrize("revised", [False, True])
def test_a_running_gateway_judges_by_the_site_of_a_new_log(processes, cluster, revised):
    site, stations = cluster.with_name("site"), []
    url = start_stations(processes, cluster, stations)
    start_gateway(processes, cluster, LINES)
    await_round(processes, url, covered=6, after=1)
    if revised:
        edit_site(site, site, sensors=with_cells("zero", H1=300))
        assert oddspan("revise", site, "--to", url, "--yes").returncode == 0
        until(lambda: processes.rounds(url)[-1]["revision"])
    for name, station in zip("ab", stations, strict=True):
        station.terminate()
        station.wait(60)
        shutil.rmtree(load_cluster(cluster).folder(name))
    edit_site(site, site, sensors=lambda rows: with_cells("zero", H1=0, H4=-197.4, H5=250)(rows[::-1]))

    start_stations(processes, cluster, keys=False)
    await_round(processes, url, covered=6)
    rounds = processes.rounds(url)
    for each in rounds:
        flagged = [flag["sensor"] for flag in each["channels"]["strain"]["threshold"]]
        assert each["status"] == "refused" or (flagged, each["unreached"]) == (["H5"], ["H7"]), each
    assert datetime.fromisoformat(rounds[-1]["time"]).timestamp() < time.time() + 3


def test_readings_that_were_taken_under_a_replaced_site_do_not_count(cluster):
    port, site, reports = Port(cluster), cluster.with_name("site"), []
    port._uplink = SimpleNamespace(send=reports.append)
    port._receive("a", StationToGateway(term=3, clock=0))
    round = asyncio.run(anext(port.rounds()))
    edit_site(site, site, sensors=with_cells("zero", H4=-200))
    port_server = PortServer(load_cluster(cluster), load_site(site, need_readings=False, live=True))
    port_server.lead(3, round)

    readings, ask, decisions = {"H1": 600, "H2": 600, "H3": 600, "H4": 400}, None, []
    for _ in range(5):
        port.tell(port.answer(round, readings, ask))
        while reports:
            port_server.receive(0, reports.pop(0), 0)
        replies, decided = port_server.drain(0)
        decisions += decided
        for _, reply in replies:
            port._receive("a", reply)
            ask = next((word for _, _, word in reply.words if isinstance(word, Ask)), ask)
    port_server.receive(0, GatewayToStation(port.site.round_slots), 2)
    assert [each.status for each in decisions + port_server.drain(2)[1]] == ["refused"]


def test_a_sensor_that_two_gateways_hear_counts_once_and_old_readings_in_the_site_are_ignored(
    processes, cluster
):
    site = cluster.with_name("site")
    edit(cluster, "gateways = 1", "gateways = 2")
    edit(site / "gateways.csv", "Logger,0,0,10", "Logger,0,0,10\nSecond,50,0,10")
    edit(site / "links.csv", "H8,Logger", "H8,Second")
    (site / "readings.csv").write_text("time,sensor,value\n2001-01-01T00:00:00Z,H1,1\n")
    url = start_stations(processes, cluster)
    start_gateway(processes, cluster, LINES.replace(b"H8,700.4\n", b""))
    start_gateway(processes, cluster, b"H4,402.6\nH8,700.4\n", row=1)
    round = await_round(processes, url, covered=6, after=0)
    assert_names_the_slack_hanger(round)
    assert not round["time"].startswith("2001")


@pytest.mark.parametrize("wrong", ["a", "gateway"])
def test_one_wrong_clock_dates_neither_rounds_nor_actions(processes, cluster, wrong):
    def start(name, *argv, **options):
        ahead = f"import time; wall = time.time; time.time = lambda: wall() + {3600 * (name == wrong)}"
        run = "import runpy, sys; del sys.argv[0]; runpy.run_path(sys.argv[0], run_name='__main__')"
        return processes.spawn([sys.executable, "-c", f"{ahead}; {run}", *argv], **options)

    assert oddspan("keys", "--cluster", cluster).returncode == 0
    assert oddspan("init", "--cluster", cluster, "--name", "a").returncode == 0
    for name in "ab":
        start(name, find_spec("oddspan.__main__").origin, "station", "--cluster", cluster, "--name", name)
    start("gateway", EXAMPLE / "gateway.py", cluster, stdin=subprocess.DEVNULL)
    url = load_cluster(cluster).stations[0].local_url
    rounds = processes.rounds(url, at_least=4)
    pin = {"name": "H1", "pinned": True, "operator": "Ann"}
    watched, *_ = processes.answer(f"{url}/api/sensor/pin", "POST", json=pin).json()
    times = [processes.status(url)["now"], watched["pin"]["time"], *(each["time"] for each in rounds)]
    assert all(abs(datetime.fromisoformat(each).timestamp() - time.time()) < 600 for each in times)


def test_a_gateway_stays_connected_and_reports_while_its_program_blocks(cluster):
    assert oddspan("keys", "--cluster", cluster).returncode == 0
    reports, lost = [], []

    async def gateway():
        async with Port(cluster):
            until(lambda: len(reports) > 7, 60)
            assert not lost

    async def station():
        handler = Handler(GatewayToStation, lambda _, report: reports.append(report), down=lost.append)
        endpoint = Endpoint(load_cluster(cluster), "a", Port(cluster).site.round_slots, {"gateway": handler})
        await endpoint.listen()
        await asyncio.to_thread(asyncio.run, gateway())
        await endpoint.close()

    asyncio.run(station())


def test_a_gateway_without_keys_is_told_so(cluster):
    with pytest.raises(UserError, match="keys"):
        asyncio.run(Port(cluster).__aenter__())


def test_a_cluster_file_that_does_not_fit_the_gateways_is_refused(cluster):
    with pytest.raises(UserError, match="no gateway in row 1"):
        Port(cluster, 1)
    assert_refused(oddspan("host", "--cluster", cluster, "--index", 0), "no hosts")
    edit(cluster, "gateways = 1", "gateways = 1\nspeed = 2")
    assert_refused(oddspan("keys", "--cluster", cluster), "real gateways keep real time")
    edit(cluster, "gateways = 1", "")
    assert_refused(oddspan("keys", "--cluster", cluster), "either [hosts]")


def test_a_gateway_opens_each_round_with_the_last_plan(cluster):
    port, plan = Port(cluster), Query((Lane(),)).encode()
    port._receive("a", StationToGateway(term=1, words=[(0, 0, Finish(0, 1, plan))]))
    assert isinstance(asyncio.run(port.hear(0)), Finish)
    assert port.answer(1, {"H1": 600}).queries == [plan]


def test_lines_from_before_a_wait_for_the_stations_are_not_judged_and_none_is_judged_twice():
    told = []

    class Waited(nullcontext):
        site, answer = SimpleNamespace(round_seconds=20), staticmethod(lambda round, readings, *_: readings)
        tell, hear = told.append, staticmethod(lambda round: asyncio.sleep(0))
        sensors = dict.fromkeys(["H1", "H2"])

        async def rounds(self):
            yield 0
            yield 1

    serve = runpy.run_path(str(EXAMPLE / "gateway.py"))["serve"]
    asyncio.run(serve(Waited(), {"H1": (time.time() - 21, 1.0, 9), "H2": (time.time(), 2.0, 9)}))
    assert told == [{"H2": 2.0}, {}]


def test_a_logger_that_is_due_in_every_third_round_raises_an_alarm_only_once_it_stops(cluster):
    round_seconds = load_site(EXAMPLE / "site", need_readings=False).round_seconds
    with (cluster.parent / "site/site.toml").open("a") as settings:
        settings.write(f"[readings]\ndue_seconds = {{H1 = {3 * round_seconds}}}\n")
    port, rounds = Port(cluster), []
    others = dict.fromkeys(port.sensors.keys() - {"H1"}, 600.0)
    for round in range(90):
        answer = port.answer(round, others | ({} if round % 3 or round > 30 else {"H1": 600.0}))
        rounds.append({"unreached": ranges(answer.missing), "no_reading": ranges(answer.no_reading)})
    assert play(port.site, rounds, "unreached") == ([], [])
    assert play(port.site, rounds, "no_reading") == ([60], [])


def arrivals(cluster, lines, settings=""):
    """The values that the example takes from these lines, which all come now."""
    edit(cluster.with_name("site") / "site.toml", "top = 1", f"top = 1\n[readings]\n{settings}")
    edit(cluster.with_name("site") / "site.toml", "round_seconds = 2", "round_seconds = 120")
    port = SimpleNamespace(site=load_site(cluster.with_name("site"), live=True))
    runpy.run_path(str(EXAMPLE / "gateway.py"))["read"](lines, port, latest := {})
    return {name: value for name, (_, value, _) in latest.items()}


def test_the_example_takes_no_marker_for_a_reading(cluster):
    lines = ["H1,-7999", "H2,7999.0", "H3,-1", "H4,ERR", "H5,NAN", "H6,999", "H7,600"]
    lines = [f"{line},{datetime.now().astimezone()}\n" for line in lines]
    found = arrivals(cluster, lines, 'missing = [-1, "ERR"]\nnot_missing = [999]')
    assert [str(value) for value in found.values()] == ["nan"] * 5 + ["999.0", "600.0"]


def test_the_example_takes_only_whole_lines_whose_own_time_is_the_present(cluster):
    now, hour = datetime.now().astimezone(), timedelta(hours=1)
    lines = [
        f"H1,1,{now - hour}",
        f"H2,2,{now}",
        f"H2,3,{now - hour}",
        f"H3,4,{now + hour}",
        f"H4,5,{now:%F %T}",
        f"H2,4,{now - hour / 3600}",
        "H5,600,5",
        "H6,600",
        "H7,600,,20",
    ]
    assert arrivals(cluster, [*(f"{line}\n" for line in lines), f"H8,600,{now},2"]) == {"H2": 2}


def test_markers_values_out_of_range_and_old_lines_are_not_judged_in_saved_rounds(processes, cluster):
    edit(cluster.with_name("site") / "site.toml", "top = 1", "top = 1\nrange = [100, 900]")
    url = start_stations(processes, cluster)
    lines = LINES.replace(b"402.6", b"-7999").replace(b"700.4", b"70") + b"H7,600,2026-03-17T08:00:00Z\n"
    start_gateway(processes, cluster, lines)
    saved = await_round(processes, url, covered=4)
    assert (saved["unreached"], saved["no_reading"]) == (["H7"], ["H4", "H6", "H8"])
    assert saved["channels"]["strain"]["threshold"] == []


def test_a_line_with_a_temperature_is_compensated_and_one_without_is_no_reading(processes, cluster):
    site = cluster.parent / "site"
    edit_site(site, site, sensors=with_cells("per_kelvin", H1=3, H4=-2.5))
    url = start_stations(processes, cluster)
    start_gateway(processes, cluster, LINES.replace(b"H4,402.6", b"H4,352.6,,20"))
    verdict = await_round(processes, url, covered=5)
    assert verdict["no_reading"] == ["H1", "H6"]
    assert [(each["sensor"], each["value"]) for each in verdict["channels"]["strain"]["top"]] == [
        ("H4", 402.6)
    ]


def test_a_port_tells_of_a_stuck_gauge_at_once_and_again_in_its_turns(cluster):
    port, told = Port(cluster), []
    for round in range(400):
        readings = {"H1": 600 + round % 2, "H2": 600 + min(round, 150) % 2}
        first, again = (port.answer(round, readings).motions for _ in range(2))
        told += [round] * ((1, True) in first)
        assert first == again and (0, True) not in first
    assert told == [180, 241, 361]


def test_a_gateway_that_restarts_on_a_file_of_strangers_still_dials_the_stations_that_it_knew(
    cluster, processes
):
    make_keys(Path((listed := load_cluster(cluster)).keys), listed.names)

    async def dialled():
        """The gateway's stations, once it has reported to a, or dials only others."""
        reports = []
        handler = Handler(GatewayToStation, lambda _, report: reports.append(report))
        station = Endpoint(listed, "a", (port := Port(cluster)).site.round_slots, {"gateway": handler})
        await station.listen()
        async with port:
            gateway = port._uplink._endpoint
            await asyncio.to_thread(
                until, lambda: gateway._dialling and (reports or "a" not in gateway.stations)
            )
        await station.close()
        return gateway.stations

    assert asyncio.run(dialled()) == ["a", "b"]
    ports = processes.enter_context(Ports())
    for old, new in zip(listed.stations, "de", strict=True):
        edit(cluster, f'name = "{old.name}"', f'name = "{new}"')
        edit(cluster, old.address, str(ports.prefer("127.0.0.1")))
    assert load_cluster(cluster).station_names == ["d", "e"]
    stations = asyncio.run(dialled())
    assert {"a", "b"} <= {*stations}
