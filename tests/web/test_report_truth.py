"""The owner's report agrees with the roster and the alarms, whatever the period."""

import json
import re
from dataclasses import replace
from datetime import timedelta
from unittest.mock import patch

import numpy as np
import pytest
from msgspec import structs

import oddspan
from harness.overloads import limited_site, save_readings
from harness.sites import with_cells, write_site
from harness.web import dashboard
from harness.web.fake import START, as_watched, decide, decide_exactly, served
from harness.web.helpers import http, small_site, with_sensor, without
from harness.web.reports import act, save_from, stopped, words
from oddspan.api.models import Status
from oddspan.client import StationSource
from oddspan.errors import UserError
from oddspan.exports.sources import write_run
from oddspan.log.decision import ranges
from oddspan.report.facts import gather
from oddspan.report.page import report
from oddspan.web import service

cluster = pytest.fixture(dashboard.one_station)


@pytest.mark.parametrize("how", ["unreached", "no_reading"])
def test_a_lasting_loss_of_a_part_is_a_gap_with_its_place_and_time(cluster, how):
    cluster.save(times=10)
    cluster.save(**{how: [(20, 40)]}, times=20)
    cluster.save(times=10)
    text = words(cluster)
    assert "all the time" not in text and "Availability 50.00% 1 gap, 10 min in all" in text
    assert "08:35:00 2027-03-02 08:45:00 10 min 10–29 A part was blind: 20 sensors at x 200 to 390," in text
    assert "had not resumed" not in text


def test_a_short_loss_of_many_does_not_get_the_length_of_a_long_loss_of_few(cluster):
    for lost in [(0, 8)] * 10 + [(0, 30)] + [(0, 8)] * 9:
        cluster.save(unreached=[lost])
    row = "10 min 0–19 A part was blind: 8 sensors throughout at x 0 to 70, y 0, z 13 to 20 m, and up to 30"
    assert row in words(cluster)
    cluster.save(unreached=[(30, 40)])
    assert "A part was blind: changing sensors at x 0 to 390, y 0, z 0 to 20 m, and up to 30" in words(
        cluster
    )


def test_a_period_inside_an_outage_does_not_date_the_stop_by_its_own_start(cluster):
    save_from(cluster, 0, 10)
    save_from(cluster, 120, 10)
    assert "stopped on 2027-03-02 08:35:00" in words(cluster, "2027-03-02T08:32", "2027-03-02T10:00")
    text = words(cluster, "2027-03-02T09:00", "2027-03-02T10:00")
    assert "had not resumed by the end" in text and "stopped on" not in text


def test_a_past_period_does_not_open_with_today_s_batteries(cluster):
    cluster.save(times=10)
    cluster.save(charges=[(3, 9400)])
    cluster.save(unreached=[(3, 4)], times=3)
    opening, rest = words(cluster, end="2027-03-02T08:33").split("Alarms ·")
    assert "batter" not in opening and "Batteries, as of the newest round" in rest


def test_an_acknowledgement_that_a_second_rise_has_outdated_is_followed_by_that_rise(cluster):
    cluster.save(outliers=[4], times=3)
    act(cluster, "outlier-4-2", "Seen")
    cluster.save(outliers={4: (12026, 9632)}, times=3)
    told = r"not acknowledged since it rose again .*Acknowledged by day shift: Seen \S+ \S+ Raised again"
    assert re.search(told, words(cluster))


def test_a_station_that_is_working_out_its_alarms_is_in_no_outage(cluster):
    cluster.save(times=6)
    status = Status("a", "a", ["a", "b"], 5, True, False, reason="working out its alarms", indexing=True)
    with patch.object(oddspan.Results, "status", return_value=status):
        assert "monitored all the time" in words(cluster)


def test_the_readings_of_a_late_logger_count_as_monitored(cluster):
    cluster.edit(toml={"threshold = 4.0": "threshold = 5.0"})
    for number in range(10):
        cluster.save(read(cluster, number, 0, unreached=[(20, 40)]))
    for tick in range(8):
        cluster.save_late(read(cluster, tick, 0))
    assert "Availability 80.00% 1 gap, 60 s in all Coverage 90.00%" in words(cluster)


def test_a_few_dead_sensors_are_no_gap_but_are_told(cluster):
    cluster.save(unreached=[(9, 10)], times=2)
    cluster.save(unreached=[(0, 2)], times=10)
    text = words(cluster)
    assert "Availability 100% 0 gaps" in text and "all the time" not in text
    assert "The last exact verdict, on 2027-03-02 08:35:30, lacked 2 sensors." in text
    assert "3 sensors missed one or more" in text


def test_a_half_that_is_blind_in_two_rounds_of_every_three_is_monitored_for_a_third(cluster):
    for number in range(12):
        cluster.save(unreached=[(20, 40)] * (number % 3 < 2))
    assert "Availability 33.33% 4 gaps" in words(cluster)


@pytest.mark.parametrize("outage", [{"unreached": [(20, 40)]}, {"status": "refused"}])
def test_a_period_that_ends_two_rounds_into_an_outage_has_a_gap(cluster, outage):
    cluster.save(times=8)
    cluster.save(**outage, times=20)
    assert "Availability 80.00% 1 gap, 60 s in all" in words(cluster, end="2027-03-02T08:34:30")


def test_a_site_that_cannot_alarm_is_not_called_free_of_alarms(cluster):
    cluster.save(times=2)
    cluster.edit(toml={"threshold = 4.0": ""})
    cluster.save(times=2)
    assert "Under revision 1, this site (channel strain) cannot alarm" in words(cluster)
    text = words(cluster, "2027-03-02T08:31")
    assert "This site (channel strain) cannot alarm on any reading" in text
    assert "There was no alarm" not in text and "monitored all the time" not in text
    assert "cannot alarm" not in words(cluster, end="2027-03-02T08:30:30")


def test_a_low_battery_is_dead_once_its_sensor_alone_is_no_longer_heard(cluster):
    cluster.save(charges=[(3, 9400), (5, 9500), (7, 2000)])
    cluster.save(unreached=[(3, 4), (7, 8)], times=3)
    cluster.save(status="refused")
    text = words(cluster)
    assert "2 sensors had a low or dead battery." in text and "Low or dead batteries 2 1 dead;" in text
    assert "S3 Dead – 2027-03-02 08:30:00 Unreached from 2027-03-02 08:30:30" in text and "6.00%" not in text
    assert "S7 80.00% 1600 2027-03-02 08:30:00 Unreached from" in text


def test_the_gravest_is_the_one_that_lies_furthest_out_at_the_periods_end(cluster):
    cluster.save(outliers={20: (900, 300)}, times=3)
    for distance in range(303, 360, 3):
        cluster.save(outliers={10: (5000, 330), 20: (600 + distance, distance)})
    assert re.search(r"The gravest is S20.*last lay 8.9 times", words(cluster))
    assert "The gravest is S10" in words(cluster, end="2027-03-02T08:34")
    cluster.save(outliers={10: (5000, 330)}, unreached=[(20, 21)], times=12)
    assert "The gravest is S20" in words(cluster)


def test_a_small_channel_is_no_gap_while_another_lacks_a_sensor(tmp_path):
    site = small_site(tmp_path)
    with served(site, tmp_path) as cluster:
        size = int((site.channel_of == 1).sum())
        cluster.edit(toml={f"k = {site.channels[1].k}": f"k = {size}"})
        cluster.save(too_few=[1], unreached=[(1, 2)], times=6)
        text = words(cluster)
    assert "Availability 100%" in text and "too few sensors for k = 20" in text


def play(cluster, minutes, interval_minutes, *period):
    """The report on rounds of version 0.2.0, of a site whose present download has this interval."""
    with stopped(cluster):
        for minute in minutes:
            save_from(cluster, minute, 1, released=True)
    now = replace(oddspan.Results(cluster.urls[0]).overview(), interval_seconds=60 * interval_minutes)
    with patch.object(oddspan.Results, "overview", return_value=now):
        return words(cluster, *period)


@pytest.mark.parametrize("interval_minutes", [0.5, 2, 60])
def test_the_intervals_that_version_0_2_0_did_not_save_are_called_unknown(cluster, interval_minutes):
    text = play(cluster, [0, 10, 20, 30, 80, 90, 99.5], interval_minutes)
    assert "monitored for at least 3.50% of the time" in text and "Of 96.5 min it is not known" in text
    assert "No rounds were made" not in text and "had not resumed" not in words(
        cluster, end="2027-03-02T09:30"
    )


def test_rounds_of_version_0_2_0_that_lie_the_sites_own_interval_apart_have_no_gap(cluster):
    assert "Availability 100%" in play(cluster, range(0, 300, 60), 60)


def test_equal_outages_around_a_download_of_one_record_are_gaps(cluster):
    assert "2 gaps" in play(cluster, [0, 60, 120, 600, 1080, 1140, 1200], 60)


def test_alarms_from_before_the_logs_time_went_back_count_by_their_rounds(cluster):
    save_from(cluster, 600, 3, outliers=[10, 20])
    save_from(cluster, 602, 12, outliers=[10])
    act(cluster, "outlier-20-2", "", "reset")
    save_from(cluster, 0, 8, outliers=[10])
    for end in None, "2027-03-02T08:33":
        text = words(cluster, "2027-03-02T08:31", end)
        assert "The gravest is S10" in text
    assert "S20" not in text


def test_an_alarm_that_came_and_went_between_two_stretches_of_the_period_is_not_in_it(cluster):
    save_from(cluster, 0, 10, outliers=[10])
    save_from(cluster, 5, 4, outliers=[10, 20])
    save_from(cluster, 7, 12, outliers=[10])
    act(cluster, "outlier-20-12", "", "reset")
    save_from(cluster, 2, 4, outliers=[10])
    text = words(cluster, end="2027-03-02T08:34")
    assert "The gravest is S10" in text and "S20" not in text and "S20" in words(cluster)


def test_works_are_reported_with_their_own_dates_after_a_step_back(cluster):
    save_from(cluster, 600, 3)
    http.post(f"{cluster.urls[0]}/api/works", json={"sensors": ["S5"], "seconds": 120}).raise_for_status()
    save_from(cluster, 0, 20)
    text = words(cluster, "2027-03-02T08:31", "2027-03-02T08:39")
    assert "18:31:30 2027-03-02 18:33:30" in text and "first planned" not in text


def test_works_that_ran_out_before_a_step_back_are_in_no_later_period(cluster):
    save_from(cluster, 600, 3)
    http.post(f"{cluster.urls[0]}/api/works", json={"sensors": ["S5"], "seconds": 120}).raise_for_status()
    save_from(cluster, 601.5, 8)
    save_from(cluster, 0, 20)
    assert "Works 1" not in words(cluster, "2027-03-02T08:36", "2027-03-02T08:39")
    assert "Works 1" in words(cluster, "2027-03-02T18:33")


def test_a_period_inside_an_outage_was_not_monitored(cluster):
    save_from(cluster, 0, 10, outliers=[3])
    save_from(cluster, 120, 10)
    text = words(cluster, "2027-03-02T09:00", "2027-03-02T10:00")
    assert "Availability 0.00% 1 gap, 60 min in all" in text and "The gravest is S3" in text
    for start, end in ("2027-03-02T08:31:10", "2027-03-02T08:31:20"), ("2027-03-01", "2027-03-01"):
        with pytest.raises(UserError, match="no saved round lies"):
            words(cluster, start, end)


def test_outages_count_and_keep_their_dates_after_the_logs_time_has_gone_back(cluster):
    save_from(cluster, 600, 20)
    save_from(cluster, 0, 6)
    save_from(cluster, 3, 4, status="refused")
    save_from(cluster, 5, 2)
    save_from(cluster, 9, 2)
    text = words(cluster)
    assert "Availability 75.00% 2 gaps, 5 min in all" in text and "18:30:00 to 2027-03-02 08:40:00" in text
    assert "08:33:00 2027-03-02 08:35:00 2 min" in text and "08:36:00 2027-03-02 08:39:00 3 min" in text


def test_a_trend_goes_on_through_a_channels_new_name(cluster):
    cluster.save(outliers={10: (4000, 3000)}, times=4)
    cluster.edit(toml={'"strain"': '"hanger"'}, sensors=renamed)
    cluster.save(outliers={10: (2500, 1500)}, times=4)
    trend = http.get(f"{cluster.urls[0]}/api/sensor/trend?name=S10").raise_for_status().json()
    values = trend["series"][0]["values"]
    assert len(values) == 8 and None not in values + trend["thresholds"] and values[0] != values[-1]
    assert f"S10 {values[0]:,g} → {values[-1]:,g}" in words(cluster)


def test_a_revision_that_the_next_overtook_is_listed_with_it(cluster):
    cluster.save(times=2)
    cluster.edit("the first", toml={"k = 3": "k = 2"})
    cluster.edit("the second", **with_sensor("NEW"))
    cluster.save(times=2)
    assert "the first" in words(cluster)
    results = oddspan.Results(cluster.urls[0])
    listed = {n: [(each.revision, each.round) for each in results.revisions(range(n, 4))] for n in (0, 2, 3)}
    assert listed == {0: [(0, 0), (1, 2), (2, 2)], 2: [(1, 2), (2, 2)], 3: [(2, 2)]}


def test_one_restart_is_one_gap(cluster):
    save_from(cluster, 0, 10)
    save_from(cluster, 15, 2, status="refused")
    save_from(cluster, 16, 2, status="incomplete")
    save_from(cluster, 17, 10)
    assert "1 gap, 12 min in all" in words(cluster)


def test_a_sensor_is_credited_only_with_rounds_in_which_it_was_in_the_roster(cluster):
    cluster.save(times=18)
    cluster.edit(**with_sensor("NEW"))
    number = cluster.site.number("NEW")
    cluster.save(unreached=[(number, number + 1)], times=3)
    cluster.save()
    assert "NEW 3 25.00%" in words(cluster)


def test_the_gravest_goes_by_the_alarms_that_stand(cluster):
    cluster.save(outliers={10: (9000, 3000)}, times=3)
    cluster.save(times=12)
    act(cluster, "outlier-10-2", "", "reset")
    cluster.save(outliers={20: (900, 330)}, times=3)
    cluster.save(outliers={10: (600, 41), 20: (900, 330)}, times=3)
    text = words(cluster)
    assert "The gravest is S20" in text and "S10 strain Severity 1 " in text


def test_of_equally_grave_alarms_the_first_on_the_dashboard_is_named(cluster):
    cluster.save(outliers=[10], times=3)
    cluster.save(outliers=[10, 20], times=3)
    assert "The gravest is S20" in words(cluster)
    act(cluster, "outlier-20-5", "Seen")
    assert "The gravest is S10" in words(cluster)


def test_a_shared_alarm_names_only_the_sensors_that_keep_it_active(cluster):
    cluster.save(unreached=[(0, 30)], times=12)
    cluster.save(unreached=[(25, 26)], times=15)
    expected = "The gravest is 1 of 30 sensors unreached, at x 250, y 0, z 5 m"
    assert expected in words(cluster) and "S0, S1" not in words(cluster)
    cluster.save(times=15)
    assert expected in words(cluster, end="2027-03-02T08:42")


def test_an_alarm_that_was_only_acknowledged_in_the_period_did_not_clear_in_it(cluster):
    cluster.save(unreached=[(10, 11)], times=10)
    cluster.save(times=20)
    act(cluster, "unreached-9", "Seen late")
    text = words(cluster, "2027-03-02T08:42")
    assert "There was no alarm in this period." in text and "0 alarms in the period" in text
    assert "Seen late" in text and "1 alarm cleared during it" in words(cluster)


def test_a_run_keeps_its_roster_and_one_without_it_still_shows_the_gap(tmp_path):
    readings = np.tile(np.arange(24.0), (20, 1))
    readings[5:15, 12:] = np.nan
    site = write_site(tmp_path / "site", readings, [(sensor, 24) for sensor in range(24)])
    out = oddspan.run(site.folder, tmp_path / "out", hosts=1).folder
    assert "12 sensors at x" in words(out)
    (out / "layouts.jsonl").unlink()
    assert "Availability 50.00%" in words(out)


def test_a_lost_part_keeps_its_place_though_it_leaves_a_channel_too_few_readings(tmp_path):
    with served(small_site(tmp_path), tmp_path) as cluster:
        cluster.save(too_few=[1], unreached=[(10, 40)], times=4)
        cluster.save(unreached=[(10, 40)], times=4)
        text = words(cluster)
    assert "4 min 0–7 A part was blind: 30 sensors at x" in text
    assert "Too few readings to judge: vibration" in text and "A part was still blind at the end" in text


def test_a_blind_stretch_is_a_gap_however_small_a_share_of_a_long_bridge(tmp_path):
    site = dashboard.bridge(tmp_path)
    along = np.argsort(site.positions(np.arange(site.sensors))[:, 0])
    with served(site, tmp_path) as cluster:
        cluster.save(unreached=ranges(sorted(along[::60].tolist())), times=5)
        assert "Availability 100%" in words(cluster)
        cluster.save(unreached=ranges(sorted(along[3000:3120].tolist())), times=5)
        assert re.search("Availability 50.00%.*A part was blind: 120 sensors", words(cluster))


@pytest.mark.parametrize("first", [1000, 1025, 1050, 1075])
def test_a_blind_stretch_is_found_wherever_it_lies(tmp_path, first):
    with served(small_site(tmp_path, sensors=3000), tmp_path) as cluster:
        cluster.save(unreached=[(first, first + 50)], times=5)
        cluster.save(unreached=[(first, first + 51), (2000, 2001)], times=5)
        assert re.search("Availability 50.00%.*A part was blind: 51 sensors", words(cluster))


def renamed(rows):
    return [row | {"channel": row["channel"].replace("strain", "hanger")} for row in rows]


@pytest.mark.parametrize("edit", [without("S3"), {"toml": {"strain": "hanger"}, "sensors": renamed}])
@pytest.mark.parametrize(("lost", "available"), [((190, 191), "100%"), ((170, 200), "0.00%")])
def test_a_loss_is_weighed_against_each_revisions_own_roster(tmp_path, edit, lost, available):
    with served(small_site(tmp_path, sensors=200), tmp_path) as cluster:
        cluster.save(unreached=[lost], times=4)
        cluster.edit(**edit)
        cluster.save(unreached=[lost], times=4)
        assert f"Availability {available}" in words(cluster)


def test_repeated_outages_are_not_taken_for_the_interval(cluster):
    for minute in 0, 2.5, 5, 8, 10.5, 13, 16, 19.5:
        save_from(cluster, minute, 1)
    assert "Availability 20.00% 7 gaps" in words(cluster)


def test_in_real_time_not_even_regular_outages_are(tmp_path, monkeypatch):
    monkeypatch.setattr(service, "wall_s", lambda: START.timestamp() + 630)
    with served(small_site(tmp_path), tmp_path, real_time=True) as live:
        for minute in 0, 5, 10:
            save_from(live, minute, 1)
        assert "Availability 14.28% 2 gaps" in words(live)


@pytest.mark.parametrize(
    ("leader", "since_saved_s", "stopped"), [("b", 10, False), ("b", 300, True), ("a", 10, True)]
)
def test_a_station_that_no_gateway_reaches_is_no_outage_while_rounds_come(
    cluster, leader, since_saved_s, stopped
):
    cluster.save(times=6)
    status = Status(
        "a", leader, ["a", "b"], 5, True, True, reason="cut", since_saved_s=since_saved_s, pace_s=30
    )
    with patch.object(oddspan.Results, "status", return_value=status):
        assert ("had not resumed" in words(cluster)) == stopped


@pytest.mark.parametrize(
    ("since_saved_s", "lag_s", "stopped"),
    [(10, 1040, False), (300, 750, True), (None, 0, True), pytest.param(10, 0, True, id="a backlog")],
)
def test_a_logger_s_slow_clock_is_no_outage_while_rounds_come(cluster, since_saved_s, lag_s, stopped):
    cluster.save(times=6)
    now = f"{START + timedelta(minutes=20):%FT%TZ}"
    status = Status("a", "a", ["a", "b"], 5, True, True, since_saved_s=since_saved_s, pace_s=30, now=now)
    with patch.object(oddspan.Results, "status", return_value=replace(status, records_lag_s=lag_s)):
        said = words(cluster)
    assert ("had not resumed" in said, "a logger’s slow clock" in said) == (stopped, bool(lag_s))


def test_an_earlier_versions_run_does_not_say_whether_a_channel_was_small_or_blind(tmp_path):
    with served(small_site(tmp_path), tmp_path) as cluster:
        cluster.save(too_few=[1], unreached=[(0, 1)], times=6)
        write_run(StationSource(cluster.urls[0]), out := tmp_path / "out")
    (out / "layouts.jsonl").unlink()
    revision = json.loads((out / "revisions.jsonl").read_bytes())
    del revision["channel_sensors"]
    (out / "revisions.jsonl").write_text(json.dumps(revision))
    assert "Availability 0.00%" in words(out) and "may never have had enough" in words(out)


@pytest.mark.parametrize("released", [False, True])
def test_exactly_even_outages_are_not_taken_for_the_interval(cluster, released):
    with stopped(cluster):
        for minute in 0, 2.5, 5, 7.5:
            save_from(cluster, minute, 1, released)
    assert "Availability 25.00%" in words(cluster)
    assert ("it is not known" in words(cluster)) == released


def test_a_small_channel_with_limits_is_monitored_and_its_alarm_can_be_the_gravest(tmp_path):
    channels = {"strain": {"k": 2, "threshold": 150}, "tilt": {"k": 9, "top": 1, "high": 100}}
    site = write_site(tmp_path / "site", np.zeros((1, 12)), [(0, 12)], channels=channels)
    with served(site, tmp_path) as cluster:

        def save(steps, times):
            for _ in range(times):
                cluster.save(decide_exactly(site, cluster.tip.rounds, steps))

        save([900, 150, 0, 170] + [0] * 8, 4)
        text = words(cluster)
        assert "The gravest is 2 sensors of tilt beyond a limit" in text and "Availability 100%" in text
        assert "2 beyond high = 100. At its last rise, S3 read 170" in text and "cannot alarm" not in text
        save([900] + [0] * 11, 12)
        assert "The gravest is S0" in words(cluster) and "until an engineer resets it" in words(cluster)


def test_an_alarm_that_has_risen_again_since_it_was_resettable_does_not_merely_await_a_reset(cluster):
    cluster.save(outliers=[4], times=3)
    cluster.save(times=10)
    cluster.save(outliers={4: (12026, 9632)}, times=3)
    cluster.save()
    assert "until an engineer resets it" not in words(cluster)


def test_a_sensor_that_is_beyond_a_limit_of_its_renamed_channel_does_not_merely_await_a_reset(tmp_path):
    site = write_site(tmp_path / "site", np.zeros((1, 2)), [(0, 2), (1, 2)], channels={"tilt": {"high": 100}})
    with served(site, tmp_path) as cluster:
        for round, value in enumerate([150] * 3 + [0] * 10 + [150]):
            if round == 13:
                renamed = with_cells("channel", S0="lean", S1="lean")
                cluster.edit(toml={"tilt": "lean"}, sensors=renamed)
            verdict = decide_exactly(cluster.site, round, [value, 0])
            cluster.save(structs.replace(verdict, revision=cluster.site.revision))
        assert "1 alarm was active" in words(cluster) and "until an engineer resets it" not in words(cluster)


def test_late_verdicts_of_the_period_are_listed_with_what_they_flagged(cluster):
    cluster.save(times=10)
    for tick in 3, 8, 1, 2:
        dashboard.save_late(cluster, tick, outliers=[5] * (tick < 3), unreached=[(0, 1)])
    text = words(cluster)
    assert "08:30:30 2027-03-02 08:31:30 3 partial S5 in 2" in text and "1 partial None" in text
    text = words(cluster, "2027-03-02T08:33")
    assert "1 partial None" in text and "3 partial S5" not in text


@pytest.mark.parametrize(("minute", "pieces"), [(5, 1), (100, 2)])
def test_a_trends_line_is_broken_at_a_standstill(cluster, minute, pieces):
    for start in 0, minute:
        save_from(cluster, start, 10, outliers=[3])
    lines = re.findall(r' d="(M[^"]*h0L[^"]*)"', report(oddspan.Results(cluster.urls[0])))
    assert {line.count("M") for line in lines} == {pieces}


def test_a_limit_that_was_passed_too_briefly_for_an_alarm_is_told(cluster):
    cluster.edit(toml={"threshold = 4.0": "threshold = 4.0\nhigh = 100"})
    for number, steps in enumerate([0, 5000, 5000, 0]):
        decision = decide_exactly(cluster.site, number, [steps] * cluster.site.sensors)
        cluster.save(structs.replace(decision, revision=1))
    text = words(cluster)
    assert "There was no alarm in this period. There was 1 exceedance of a limit" in text
    assert (
        "08:30:30 2027-03-02 08:31:00 strain beyond high = 100 500 microstrain" in text and "35 more" in text
    )


def test_an_exported_alarm_s_latest_value_has_its_time(cluster):
    cluster.save(outliers=[3], times=4)
    cluster.save(no_reading=[(3, 4)], times=5)
    (row,) = oddspan.Results(cluster.urls[0]).frame("alarms").to_dicts()
    assert (row["latest_time"] - START, row["resettable"]) == (timedelta(seconds=90), False)


def read(cluster, number, s4, unreached=()):
    """A true decision under the first revision, in which all but S4 read 0."""
    steps = np.where(np.arange(cluster.site.sensors) == 4, s4, 0)
    time_ms = 1000 * (int(START.timestamp()) + 30 * number)
    return structs.replace(
        decide_exactly(cluster.site, number, steps, unreached), revision=1, time_ms=time_ms
    )


@pytest.mark.parametrize("ticks", [range(8), range(7, -1, -1)])
@pytest.mark.parametrize("last", [5000, 0])
def test_a_late_loggers_last_reading_says_whether_it_is_back(cluster, ticks, last):
    cluster.edit(toml={"threshold = 4.0": "threshold = 4.0\nhigh_high = 100"})
    for number in range(8):
        cluster.save(read(cluster, number, 0, unreached=[(4, 5)]))
    for tick in ticks:
        cluster.save_late(read(cluster, tick, last if tick == 7 else 5000))
    cluster.save(read(cluster, 8, 0, unreached=[(4, 5)]))
    text = words(cluster)
    assert ("1 sensor of strain beyond a limit" in text, "that passed a limit" in text) == (
        bool(last),
        not last,
    )
    assert f"Last an outlier on 2027-03-02 08:33:{30 if last else 0:02}" in text


def test_a_gauge_that_died_beyond_a_limit_is_not_called_back(cluster):
    cluster.edit(toml={"threshold = 4.0": "threshold = 4.0\nhigh_high = 100"})
    for number, steps in enumerate([5000] * 4 + [np.nan] * 6 + [0]):
        cluster.save(read(cluster, number, steps))
    text = words(cluster, "2027-03-02T08:33", "2027-03-02T08:34:30")
    assert "all back" not in text and "S4 gave no reading in this period, and may still be beyond" in text
    assert "The gravest is 1 sensor of strain that passed a limit" in text and "had been" not in text
    assert "all back, and it can be reset" in words(cluster, "2027-03-02T08:33")


def test_no_catch_is_promised_of_a_limit_outside_the_range(cluster):
    cluster.edit(toml={"threshold = 4.0": "threshold = 4.0\nlow = -500\nhigh = 1200\nrange = [-1000, 1000]"})
    cluster.save(as_watched(cluster.site, read(cluster, 0, 0), np.zeros(cluster.site.sensors), []))
    catches = words(cluster).split("What would be caught")[-1].split("Availability")[0]
    assert "500" in catches and "1,200" not in catches


def test_a_period_s_report_tells_of_the_alarm_that_its_readings_raised_later(cluster):
    cluster.edit(toml={"threshold = 4.0": "threshold = 5.0"})
    for number in range(12):
        cluster.save(read(cluster, number, 0, unreached=[(4, 5)]))
    for tick in range(12):
        cluster.save_late(read(cluster, tick, 5000 * (tick > 2)))

    def until(minutes):
        return report(oddspan.Results(cluster.urls[0]), None, START + timedelta(minutes=minutes))

    assert "raised 1 alarm after its end" in until(4) and "There was no alarm" not in until(4)
    assert "after its end" not in until(1) + until(60) and "There was no alarm" in until(1)


def test_a_sensor_that_is_beyond_a_limit_since_its_clock_went_back_is_not_called_back(cluster):
    cluster.edit(toml={"threshold = 4.0": "threshold = 4.0\nhigh_high = 100"})
    for number in range(8):
        cluster.save(read(cluster, number, 0))
    for tick in range(1, 5):
        cluster.save_late(read(cluster, tick, 5000))
    text = words(cluster)
    assert "A late verdict raised it" in text
    assert "all back" not in text


def test_the_value_at_which_an_alarm_was_raised_is_of_that_time_or_is_called_a_median(tmp_path):
    with served(small_site(tmp_path), tmp_path) as cluster:
        for steps in 4000, 5000, 6000:
            cluster.save(outliers={4: (steps, steps - 2000)})
        (sentence,) = re.findall(r"Raised on 2027-03-02 08:31:00 [^.]*", words(cluster))
    assert "at 600" in sentence or "median" in sentence


def test_a_report_draws_no_plot_of_a_single_point(tmp_path):
    def plots(end):
        return report(oddspan.Results(cluster.urls[0]), "2027-03-02T08:33", end).count('aria-label="Value')

    with served(small_site(tmp_path), tmp_path) as cluster:
        cluster.save(outliers=[4], times=12)
        of_four, of_one = plots("2027-03-02T08:35"), plots("2027-03-02T08:33:20")
    assert of_four == 1
    assert not of_one


@pytest.mark.parametrize("is_back", [False, True])
def test_a_limit_alarm_that_stands_has_its_location(tmp_path, is_back):
    readings = np.zeros((20, 12))
    readings[5 : 6 if is_back else 20, [2, 4, 6]] = 90
    with served(limited_site(tmp_path, 12), tmp_path) as cluster:
        save_readings(cluster, readings)
        (row,) = re.findall(r"S2, S4,? (?:and )?S6 .*?In all, 3 beyond", words(cluster))
    assert "at x 2 to 6" in row


def leap(cluster):
    """Ten rounds, late verdicts on the next 30 times, of which two lack a part, and ten rounds more."""
    late = []
    for tick in range(50):
        made = decide(cluster.site, cluster.tip.rounds, unreached=[(20, 40)] if tick in (20, 21, 45) else [])
        time_ms = int(1000 * START.timestamp()) + 30_000 * tick
        made = structs.replace(made, tick_offset=tick - made.round, time_ms=time_ms)
        (late.append if 10 <= tick < 40 else cluster.save)(made)
    for made in late:
        cluster.save_late(made)


@pytest.mark.parametrize(
    ("ticks", "gaps"),
    [
        ((0, 49.5), [(20, 22, range(10, 10)), (45, 46, range(15, 16))]),
        ((24.5, 43.5), []),
        ((5, 18.5), []),
        ((12.5, 30.5), [(20, 22, range(10, 10))]),
    ],
    ids=["all", "from amid them", "up to amid them", "within them"],
)
def test_times_that_have_only_late_verdicts_count_as_monitored(cluster, ticks, gaps):
    leap(cluster)
    facts = gather(
        oddspan.Results(cluster.urls[0]), *(START + timedelta(seconds=30 * each) for each in ticks)
    )
    assert [
        (*((s - START.timestamp()) / 30 for s in each[:2]), facts.places.rounds(each.rounds))
        for each in facts.service.gaps
    ] == gaps
    assert facts.service.statuses.total() == int(ticks[1]) + 1 + int(-ticks[0] // 1)


def test_a_gap_after_times_that_have_only_late_verdicts_names_its_own_round(cluster):
    leap(cluster)
    assert "08:52:30 2027-03-02 08:53:00 30 s 15 A part was blind: 20 sensors" in words(cluster)
