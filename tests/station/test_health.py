import msgspec
import numpy as np
import pytest

from oddspan.station.health import Gauge, HostHealth, median_radio_uc, single_parents
from tests.sites import write_site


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
    assert reports[-1].worst.sensor == reports[-1].busiest[0].sensor == charges.argmax()


def test_a_host_without_sensors_can_report():
    none = np.array([], np.int64)
    report = Gauge(0, none, none).report(0, 0, 0, np.array([]), np.array([]))
    assert report.worst is None
    assert median_radio_uc([report]) is None
