"""A mesh's medians, from the sensors to the host."""

from datetime import UTC, datetime

import pytest
from msgspec import msgpack

from harness.medians import rows_in, standing, weathered_site
from harness.mesh.median_trials import MedianTrial
from harness.scenes import power
from harness.sites import edit_site, random_site, with_cells
from oddspan.medians.rule import ALL_READINGS, median_rank
from oddspan.mesh.gateway.shifts import GatewayFlash
from oddspan.mesh.median_notes import MedianRun, SensorMedian
from oddspan.mesh.routes import Flash
from oddspan.protocol.medians import MedianGap, MedianRow
from oddspan.sim.local import play
from oddspan.sim.medians import HostMedians, KeptMedians, SiteMedians, salvaged
from oddspan.sim.share import Share, Staging
from oddspan.site.history import History
from oddspan.site.load import load_site

START = datetime(2026, 3, 1, 1, 7, tzinfo=UTC)


@pytest.mark.parametrize(("seed", "outage_days"), [(1, 0), (2, 0), (3, 2.5)])
def test_every_median_is_right_and_comes_by_radio_within_two_days(tmp_path, seed, outage_days):
    outcome = MedianTrial(tmp_path, seed, stormy_days=1, outage_days=outage_days, sensors=8).play()
    assert outcome.taken > 100
    assert (outcome.late, outcome.untouched_gaps) == ([], [])


@pytest.mark.parametrize("interval_s", [30, 420, 3600, 6 * 3600, 86400])
def test_a_run_has_every_block_of_a_file_of_any_interval(tmp_path, interval_s):
    site, truth = weathered_site(tmp_path, 10, 100, start=START, interval_s=interval_s)
    kept = standing(rows_in(play(site).medians))
    assert kept.keys() == {(sensor, block) for sensor in range(10) for block in truth.rounds}
    for row in kept.values():
        truth.check(row, 1)
        assert row.gap in (MedianGap.NONE, MedianGap.NO_READING)


def test_a_new_gauge_costs_one_block_however_late_its_sensor_hears_of_it(tmp_path):
    site, truth = weathered_site(tmp_path, 10, 120, start=START, interval_s=3600)
    edit_site(tmp_path, tmp_path / "revisions" / "42", sensors=with_cells("zero", S3=50))
    away = [*power(site, [10], 41, 20, "off"), *power(site, [10], 52, 0, "on")]
    kept, first = standing(rows_in(play(load_site(tmp_path), events=away).medians)), min(truth.rounds)
    gaps = sorted(key for key, row in kept.items() if row.gap is MedianGap.REVISED)
    assert gaps == [(3, first + 10)]
    for row in kept.values():
        truth.check(row, 1)
    assert {
        (block > first + 10, row.revision) for (s, block), row in kept.items() if s == 3 and row.value
    } == {
        (False, 0),
        (True, 1),
    }


def test_each_block_in_which_a_sensor_was_off_has_that_reason(tmp_path):
    site, truth = weathered_site(tmp_path, 10, 100, start=START, interval_s=3600)
    away = [*power(site, [4], 20, 9, "off"), *power(site, [4], 40, 9, "on")]
    kept, first = standing(rows_in(play(site, events=away).medians)), min(truth.rounds)
    assert [kept[4, first + place].gap.name for place in range(4, 11)] == ["NONE", *["RESTARTED"] * 6]
    assert kept[4, max(truth.rounds)].value


def test_a_retired_sensor_leaves_all_its_medians_behind(tmp_path):
    def without(rows):
        return [row for row in rows if "S3" not in row.values()]

    _, truth = weathered_site(tmp_path, 10, 400, start=START, interval_s=120, round_seconds=120, shape="star")
    edit_site(tmp_path, tmp_path / "revisions" / "350", sensors=without, links=without)
    kept = standing(rows_in(play(load_site(tmp_path)).medians))
    assert [row.block for row in kept.values() if row.sensor == 3 and row.value] == sorted(truth.rounds)[:3]


def test_a_host_reads_a_sensor_out_before_it_has_played_a_round_under_the_latest_revision(tmp_path):
    weathered_site(tmp_path, 10, 20, start=START, interval_s=3600)
    edit_site(tmp_path, tmp_path / "revisions" / "9", sensors=with_cells("zero", S3=50))
    host = HostMedians()
    host.restore(KeptMedians(begun=[0]))
    run = MedianRun([SensorMedian(100, 0, value=1203)])
    SiteMedians(History.played(load_site(tmp_path)).site, host).add({3: run})
    assert host.rows == [MedianRow(3, 100, 601.5, None, 0, rank=median_rank(ALL_READINGS, 0))]


def test_new_routes_leave_a_sensor_its_medians_and_a_gateway_its_ledger(tmp_path):
    installer = Share(random_site(tmp_path, "star", 4), Staging("detector", 1, 0, False, 0, 1, 0)).installer
    former = installer.commission()
    sensor, gateway = msgpack.decode(former[1], type=Flash), msgpack.decode(former[4], type=GatewayFlash)
    sensor.medians.medians.append(SensorMedian(100, 0, value=1203))
    gateway.medians.through[1] = 99
    new = installer.recommission(former | {1: msgpack.encode(sensor), 4: msgpack.encode(gateway)})
    assert msgpack.decode(new[1], type=Flash).medians == sensor.medians
    assert msgpack.decode(new[4], type=GatewayFlash).medians == gateway.medians


def test_void_flash_gives_its_medians_and_a_gap_for_each_of_a_lost_revision(tmp_path):
    history = History.begin(site := random_site(tmp_path, "star", 4))
    fresh = Share(site, Staging("detector", 1, 0, False, 0, 1, 0)).installer.commission()
    flash = msgpack.decode(fresh[1], type=Flash)
    flash.medians.medians += [SensorMedian(100, 0, value=1203), SensorMedian(101, 1, value=1203)]
    kept = KeptMedians(begun=[0, 101], digests=(history.digests[0], b"lost"))
    rows = rows_in(salvaged(kept, {1: msgpack.encode(flash)}, history))
    assert [(row.block, row.value, row.gap.name) for row in rows] == [
        (100, 601.5, "NONE"),
        (101, None, "REVISED"),
    ]


def test_a_rival_pays_for_no_medians(tmp_path):
    assert play(random_site(tmp_path, sensors=10), "packed").medians == []
