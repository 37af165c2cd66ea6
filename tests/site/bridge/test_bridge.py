"""The built-in bridge, and `oddspan new`."""

import tracemalloc

import numpy as np
import pytest
from numpy.testing import assert_allclose, assert_array_equal

from oddspan.cli.sites import new
from oddspan.detect.exact import verdict
from oddspan.detect.query import ChannelQuery
from oddspan.errors import UserError
from oddspan.settings import limits
from oddspan.settings.schema import Bridge
from oddspan.site.bridge import write
from oddspan.site.links import hop_bytes
from oddspan.site.load import load_site


def generated(folder, **shape):
    write.write_generated(folder, Bridge(**shape))
    return load_site(folder)


def test_the_bridge_has_6000_sensors_on_sparse_lossy_links_up_to_12_hops(tmp_path):
    site = generated(tmp_path)
    links, hops = site.links(range(6001)), site.raw_bytes(range(6000)) / hop_bytes(np.array(0.05))
    assert (site.sensors, site.gateways, site.endless) == (6000, 1, True)
    assert set(links.loss) == {0.05}
    assert 15 < 2 * len(links.a) / 6000 < 17
    assert set(hops.round(6)) == set(range(1, 13))
    assert {name.split("-")[1] for name in site.names[:6000]} == {"deck", "hanger", "cable", "tower"}


@pytest.mark.parametrize("seed", range(3))
def test_the_cracked_hangers_are_the_strain_outliers_as_they_open_and_all_day(tmp_path, seed):
    site = generated(tmp_path, seed=seed)
    strain, channel = np.flatnonzero(site.channel_of == 0), site.channels[0]
    readings = site.readings(strain)
    for number in (0, 11, 12, 100, 720, 2160):
        found = verdict(readings(number), ChannelQuery(channel.k, channel.threshold_steps), strain).threshold
        assert {outlier.sensor for outlier in found} == {c.sensor for c in site.cracks if c.round <= number}
    assert np.median(readings(720) - readings(2160)) > 400, "afternoon is warmer than night"


@pytest.mark.parametrize(("spans", "sensors", "csv_readings"), [(3, 100, 10**6), (2, 1001, 0)])
def test_written_tables_equal_the_generated_bridge(tmp_path, monkeypatch, spans, sensors, csv_readings):
    """Tables are searched for their cheapest paths; the generator claims to know them by construction."""
    monkeypatch.setattr(write, "CSV_READINGS", csv_readings)
    monkeypatch.setattr(write, "PARQUET_ROWS", 5000)
    new(tmp_path / "tables", spans, sensors, rounds=5, seed=4)
    new(tmp_path / "generated", spans, sensors, rounds=5, seed=4, generated=True)
    tables, bridge = load_site(tmp_path / "tables"), load_site(tmp_path / "generated")
    nodes = np.arange(len(tables.names))
    assert (tables.check(), tables.rounds, tables.channels) == ([], 5, bridge.channels)
    assert list(bridge.names) == tables.names
    assert [bridge.number(name) for name in tables.names] == nodes.tolist()
    assert_array_equal(bridge.home, tables.home)
    assert_array_equal(bridge.channel_of, tables.channel_of)
    assert_array_equal(bridge.positions(nodes), tables.positions(nodes))
    assert_allclose(bridge.raw_bytes(nodes), tables.raw_bytes(nodes))
    for some in (nodes, nodes[sensors : sensors + 30], nodes[::-7], nodes[-1:], nodes[:0]):
        assert_array_equal(bridge.links(some), tables.links(some))
        for number in (4, 0, 5):
            assert_array_equal(bridge.readings(some)(number), tables.readings(some)(number))
    for row in range(spans):
        assert bridge.neighbour_gateways(row) == tables.neighbour_gateways(row)
        for field, value in vars(bridge.survey(row)).items():
            assert_array_equal(value, getattr(tables.survey(row), field))


@pytest.mark.parametrize("number", [0, 700, 2200])
def test_a_new_bridge_flags_a_loss_of_16_in_any_weather_and_its_tables_read_the_same(tmp_path, number):
    for generated_only in True, False:
        new(tmp_path / str(generated_only), sensors=300, rounds=number + 1, generated=generated_only)
    site, tables = load_site(tmp_path / "True"), load_site(tmp_path / "False")
    assert tables.check() == [] and tables.values_are == site.values_are == ["compensated"] * 4 + ["raw"] * 4
    assert_array_equal(*(each.readings(np.arange(300))(number) for each in (site, tables)))
    channel, hangers = site.channels[0], np.flatnonzero(site.channel_of == 0)
    steps, cracked = site.readings(hangers)(number), {e.sensor for e in site.cracks if e.round <= number}
    steps[steps.argmax()] = np.median(steps) - 160
    found = verdict(steps, ChannelQuery(channel.k, channel.threshold_steps), hangers).threshold
    assert len({outlier.sensor for outlier in found} - cracked) == 1 == len(found) - len(cracked)


def test_a_raw_bridge_flags_a_hanger_whatever_it_loses_and_compares_it_with_hangers(tmp_path):
    new(tmp_path, generated=True, baselines=False)
    site = load_site(tmp_path)
    for number, channel in enumerate(site.channels):
        kinds = {
            tuple(site.names[each].split("-")[1:-1]) for each in np.flatnonzero(site.channel_of == number)
        }
        assert kinds == {tuple(channel.name.replace("vibration", "vib").removesuffix("-strain").split("-"))}
    hanger = site.number("S1-hanger-0400")
    channel = site.channels[site.channel_of[hanger]]
    peers = np.flatnonzero(site.channel_of == site.channel_of[hanger])
    for share in np.arange(0.2, 1.01, 0.04):
        steps = site.readings(peers)(0)
        steps[peers == hanger] = np.rint(steps[peers == hanger] * (1 - share))
        found = verdict(steps, ChannelQuery(channel.k, channel.threshold_steps), peers).threshold
        assert hanger in {outlier.sensor for outlier in found}, share


def test_another_seed_is_another_bridge(tmp_path):
    one, other = (generated(tmp_path / str(seed), sensors_per_span=200, seed=seed) for seed in (1, 2))
    assert one.fingerprint != other.fingerprint
    assert one.links(range(200)).b.tolist() != other.links(range(200)).b.tolist()
    assert one.readings(range(200))(0).tolist() != other.readings(range(200))(0).tolist()


@pytest.mark.parametrize("cut_across", [False, True])
@pytest.mark.parametrize("hosts", [1, 2, 5, 7, 23])
def test_shares_divide_the_bridge(tmp_path, hosts, cut_across):
    site = generated(tmp_path, spans=7, sensors_per_span=100)
    shares = [site.share(hosts, index, cut_across) for index in range(hosts)]
    assert sorted(np.concatenate(shares)) == list(range(707))
    is_cut = (
        site.owner(hosts, range(700), cut_across) != site.owner(hosts, 700 + site.home, cut_across)
    ).any()
    assert is_cut == (hosts > 7 or (cut_across and hosts > 1))


def test_a_host_of_six_million_sensors_holds_only_its_own_part(tmp_path):
    tracemalloc.start()
    site = generated(tmp_path, spans=1000)
    nodes = site.share(1000, 617)
    links, survey, steps = site.links(nodes), site.survey(617), site.readings(nodes)(3_000_000)
    peak = tracemalloc.get_traced_memory()[1]
    tracemalloc.stop()
    assert peak < 23_000_000, "less than one int32 for each sensor of the bridge"
    assert set(site.owner(1000, np.r_[links.a, links.b])) == {616, 617, 618}
    assert (len(survey.nodes), np.isfinite(steps).sum(), site.names[nodes[-1]]) == (12_001, 6000, "G618")


def test_a_generated_bridge_takes_events_by_name(tmp_path):
    generated(tmp_path, spans=2, sensors_per_span=100)
    (tmp_path / "events.csv").write_text("round,second,action,a\n1,0,gateway_off,G2\n")
    assert load_site(tmp_path).events == [(3000, "gateway_off", 201, -1, 0, ())]
    (tmp_path / "events.csv").write_text("round,second,action,a\n1,0,sensor_off,S3-deck-0001\n")
    with pytest.raises(UserError, match="row 2: node 'S3-deck-0001' is not on this bridge"):
        load_site(tmp_path).check()


def test_new_overwrites_nothing_and_refuses_tables_that_could_not_be_read(tmp_path):
    with pytest.raises(UserError, match="--generated"):
        new(tmp_path / "large", spans=limits.MAX_SENSORS // 6000 + 1)
    (tmp_path / "notes.txt").write_text("mine")
    with pytest.raises(UserError, match="exists already"):
        new(tmp_path)
    assert [path.name for path in tmp_path.iterdir()] == ["notes.txt"]
