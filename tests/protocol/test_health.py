import msgspec
import numpy as np
import pytest

from harness.sites import write_site
from oddspan.protocol.health import Gauge, HostHealth, median_radio_uc, single_parents
from oddspan.protocol.life import ChargeRecord


def test_a_sensor_with_one_way_towards_the_gateway_is_named(tmp_path):
    links = [(0, 5), (1, 5), (2, 0), (2, 1), (3, 1), (3, 2), (4, 3)]
    site = write_site(tmp_path, np.zeros((1, 5)), links)
    assert single_parents(site.survey(0)).tolist() == [3, 4]


def test_small_reports_merge_to_the_median_of_all_hosts():
    charges = np.random.default_rng(0).lognormal(5, 1, 60_000)
    reports = []
    for host, sensors in enumerate(np.array_split(np.argsort(charges), 7)):
        report = Gauge(host, sensors, sensors).report(0, 1, 10, charges[sensors], charges[sensors] + 100)
        wire = msgspec.msgpack.encode(report)
        assert len(wire) < 2000
        reports.append(msgspec.msgpack.decode(wire, type=HostHealth))
    assert median_radio_uc(reports) == pytest.approx(np.median(charges), rel=0.011)
    assert reports[-1].worst[0].sensor == reports[-1].busiest[0].sensor == charges.argmax()


def test_a_host_without_sensors_can_report():
    none = np.array([], np.int64)
    report = Gauge(0, none, none).report(0, 0, 0, np.array([]), np.array([]))
    assert not report.worst
    assert median_radio_uc([report]) is None


@pytest.mark.filterwarnings("error")
def test_a_sensor_that_has_only_just_got_power_has_no_life_to_project():
    """Its one round is a one-off, and began without power, so nothing lasting has been metered."""
    gauge = Gauge(0, np.arange(2), np.arange(0), np.array([1, 2]), 0)
    for round, charge in enumerate([0] * 7 + [39_000]):
        report = gauge.report(round, 1, 10, np.array([50.0, charge]), np.array([150.0, charge]))
    assert [load.sensor for load in (*report.worst, *report.busiest)] == [0, 0]


def recurring_uc(charges):
    """What a gauge makes of one sensor's radio charge in each round."""
    gauge = Gauge(0, np.arange(1), np.arange(0))
    for round, charge in enumerate(charges):
        report = gauge.report(round, 1, 10, np.array([charge], float), np.array([charge + 100.0]))
    (load,) = report.worst
    assert (report.basis.rounds, load.rest_uc) == (len(charges), pytest.approx(100))
    return load.radio_uc


REBOOT = [39_000, 210_000, 210_000, 8000]


@pytest.mark.parametrize("charges", [REBOOT + [213] * 12, [213] * 30 + REBOOT, (REBOOT + [213] * 20) * 2])
def test_a_reboot_or_two_are_not_taken_for_recurring_charge(charges):
    assert recurring_uc(charges) == pytest.approx(213)


@pytest.mark.parametrize(
    "charges",
    [[3000] * 20 + [100] * 220, (REBOOT + [213] * 20) * 5, [90_000] * 50],
    ids=["a relay's shift", "reboots that keep coming", "a relay that is always overworked"],
)
def test_costs_that_recur_count_in_full(charges):
    assert recurring_uc(charges) == pytest.approx(np.mean(charges))


def test_the_share_of_raw_leaves_out_a_restart_and_outlasts_a_revision():
    sensors, charge_uc = np.arange(4), np.full(4, 100.0)
    gauge = Gauge(0, sensors, sensors[:0])
    gauge.reboot(80)
    for round in range(80, 110):
        gauge.report(round, 5000 if round < 84 else 110, 1000, charge_uc, charge_uc)
    revised = Gauge(0, sensors, sensors[:0])
    revised.take_over(gauge)
    report = revised.report(110, 220, 1000, charge_uc, charge_uc)
    assert report.air_bytes_total / report.raw_bytes_total == pytest.approx(0.12)


def test_an_added_sensor_begins_with_the_usual_charge_of_the_others():
    """Each of the others has had one dear round, and no two the same."""
    record = ChargeRecord(40)
    for dear in np.eye(40):
        record.add(100 + 1e6 * dear, 200 + 1e6 * dear)
    record.grow(41)
    assert record.mean_uc() == pytest.approx([100] * 41)
