"""A relay forwards and measures nothing. Verdicts leave it out, and its loss and its battery are noticed."""

import csv
import json
from contextlib import closing

import numpy as np
import pytest

from harness.feeds import Bench, Logger, wired_site
from harness.processes import oddspan
from harness.scenes import check, event, played, unreached
from harness.sites import edit_site, random_readings, random_site, with_cells, write_site
from harness.web.fake import served
from harness.web.helpers import answered, http, small_site
from oddspan import Remote, Results, UserError
from oddspan.log.values import values_of
from oddspan.protocol.wire import Answer
from oddspan.sim.local import play
from oddspan.site.history import History
from oddspan.site.load import load_site
from oddspan.station.conductor import Conductor

SENSORS, NEEDED, SPARE = 12, 12, 13


def as_relays(*sensors):
    return with_cells("channel", **{f"S{sensor}": "relay" for sensor in sensors})


def bridged(folder, rounds=40, **more):
    """Half of the sensors reach the gateway only through one relay. Nobody needs the other."""
    gateway, readings = (
        SPARE + 1,
        np.pad(random_readings(SENSORS, rounds), ((0, 0), (0, 2)), constant_values=np.nan),
    )
    links = [(sensor, gateway if sensor < 6 else NEEDED) for sensor in range(SENSORS)]
    write_site(folder, readings, [*links, (NEEDED, gateway), (SPARE, gateway)], **more)
    return load_site(edit_site(folder, folder, sensors=as_relays(NEEDED, SPARE)))


@pytest.mark.parametrize("protocol", ["detector", "classic", "packed", "raw"])
def test_a_relay_carries_readings_and_has_none_of_its_own(tmp_path, protocol):
    last = played(bridged(tmp_path, 8), protocol=protocol).decisions[-1]
    assert (last.status, last.covered, last.unreached, last.no_reading) == ("complete", SENSORS, [], [])


def test_a_relay_is_named_in_no_report_while_it_is_heard(tmp_path, monkeypatch):
    answers, receive = list[Answer](), Conductor.receive
    monkeypatch.setattr(
        Conductor, "receive", lambda self, answer: answers.append(answer) or receive(self, answer)
    )
    played(bridged(tmp_path, 8))
    assert (answers[-1].no_reading, answers[-1].missing) == ([], [])


def test_a_run_notices_a_lost_relay_and_charges_no_relay_for_a_sample(tmp_path):
    site, out = bridged(tmp_path / "site", events=[(25, 0, "sensor_off", SPARE)]), tmp_path / "out"
    done = oddspan("run", site.folder, "--out", out)
    assert "480 of 480 readings; 0 unreached" in done.stdout
    *_, last = Results(out).rounds()
    assert (last.status, last.unreached, last.no_reading, last.lost_relays) == ("complete", [], [], ["S13"])
    assert [each.sensors.names for each in Results(out).alarms() if each.kind != "outlier"] == [["S13"]]
    meters = csv.DictReader((out / "meters.csv").read_text().splitlines())
    at_rest = {row["sensor"]: (float(row["total_uc"]) - float(row["radio_uc"])) / 20 for row in meters}
    assert (at_rest["S0"], at_rest["S12"]) == pytest.approx((100, 60))
    assert oddspan("report", out, "--out", tmp_path / "report.html").returncode == 0
    assert "S13" in (tmp_path / "report.html").read_text()


def test_a_lost_relay_makes_no_outlier_uncertain_and_adds_nothing_to_raw_collection(tmp_path):
    site = bridged(tmp_path, 8, channels={"strain": {"k": 1, "threshold": 10}})
    result = played(site, event(site, 5, 0, "sensor_off", SPARE))
    assert {each.certain for each in result.decisions[-1].channels[0].threshold} == {True}
    assert {each.raw_bytes for each in result.radio} == {(6 + 2 * 6) * 53}


def test_revisions_add_a_relay_and_turn_a_sensor_into_one_and_back(tmp_path):
    site = random_site(tmp_path, "strip", 40, rounds=90)
    added = {"sensor": "R1", "channel": "Relay", "x": 0, "y": 0, "z": 0}
    links = [{"a": "R1", "b": each, "loss": 0} for each in ("S0", "S1")]
    edit_site(
        tmp_path,
        tmp_path / "revisions/30",
        sensors=lambda rows: [*as_relays(7)(rows), added],
        links=lambda rows: rows + links,
    )
    edit_site(tmp_path, tmp_path / "revisions/60")
    history = History.played(site := load_site(tmp_path))
    assert {"1 relay added: R1", "1 sensor in another channel: S7 from strain to relay"} < {
        *history.revisions[1].changes
    }
    assert "1 relay retired: R1" in history.revisions[2].changes
    decisions = play(site).decisions
    for decision in decisions:
        check(history.sites[decision.revision], decision)
    assert [
        (decisions[n].covered, unreached(decisions[n]), decisions[n].no_reading) for n in (29, 59, 89)
    ] == [(covered, set(), []) for covered in (40, 39, 40)]


def test_the_tools_for_a_site_pass_over_its_relays(tmp_path):
    site = bridged(tmp_path / "site", 200)
    said = oddspan("check", site.folder).stdout
    assert ("sensors: 12; relays: 2" in said, "no reading" in said, "worst battery" in said) == (
        True,
        False,
        True,
    )
    assert oddspan("tune", site.folder).returncode == 0
    assert oddspan("calibrate", site.folder, "--out", tmp_path / "fitted.csv").returncode == 0
    assert "S12,relay," in (tmp_path / "fitted.csv").read_text()
    assert oddspan("run", site.folder, "--out", tmp_path / "out", "--no-radio").returncode == 0
    first = json.loads((tmp_path / "out/rounds.jsonl").read_text().splitlines()[0])
    assert (first["covered"], first["no_reading"]) == (SENSORS, [])


def test_a_channel_that_is_named_relay_stays_a_channel(tmp_path):
    site = random_site(tmp_path, sensors=10, channels={"relay": {"k": 3, "top": 1}})
    assert (site.relays, site.channel_sizes) == ([], {"relay": 10})


def test_a_site_of_only_relays_is_refused(tmp_path):
    random_site(tmp_path, sensors=5)
    with pytest.raises(UserError, match="lists no sensor"):
        load_site(edit_site(tmp_path, tmp_path, sensors=as_relays(*range(5))))


def test_a_station_lets_the_alarm_of_a_sensor_turned_relay_be_reset_and_keeps_its_battery(tmp_path):
    with served(small_site(tmp_path), tmp_path) as cluster:
        url = cluster.urls[0]
        cluster.save(outliers=[2], times=4)
        cluster.edit(sensors=as_relays(2))
        cluster.save(charges=[(2, 9500)])
        alarms = {each["kind"]: each for each in answered(f"{url}/api/alarms")["alarms"]}
        assert alarms["outlier"]["reason"].startswith("its sensor is only a relay now")
        assert alarms["low_battery"]["sensors"]["names"] == ["S2"]
        assert Remote(url).batteries().batteries[0].sensor == "S2"
        assert answered(f"{url}/api/site")["sensors"] == 39
        assert answered(f"{url}/api/sensor/trend", name="S2")["channel"] == "relay"
        assert http.post(f"{url}/api/sensor/pin", json={"name": "S2"}).status_code == 422


def test_a_feed_awaits_no_record_of_a_relay_and_gives_each_sensor_its_own(tmp_path):
    logger, path = (
        Logger(wired_site(folder := tmp_path / "site"), start_s := 1_800_000_000),
        tmp_path / "pier.csv",
    )
    edit_site(folder, folder, sensors=lambda rows: [rows[0] | {"sensor": "R1", "channel": "relay"}, *rows])
    with closing(Bench(tmp_path / "feed", load_site(folder, live=True), path, now_s=start_s)) as bench:
        path.write_text(logger.header + logger.lines([0]))
        (verdict,) = bench.run(3)
    assert (verdict.status, verdict.unreached, verdict.no_reading) == ("complete", [], [])
    assert {sensor: each.value for sensor, each in values_of(verdict).items()} == dict(
        enumerate(logger.values(0), 1)
    )
