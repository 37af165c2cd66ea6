"""The stations can read links, routes and the missing sensors' last parents from a deposit."""

import numpy as np
import pytest
from msgspec.structs import replace

from harness.charts import charted
from harness.scenes import event
from harness.sites import random_site
from oddspan.errors import DecodeError
from oddspan.mesh.gateway.chart import chart_of
from oddspan.mesh.gateway.logbook import POOR_LOSS


@pytest.fixture(scope="module")
def site(tmp_path_factory):
    return random_site(tmp_path_factory.mktemp("chart"), "strip", 60, rounds=460)


def deposit_after(site, rounds, *events):
    return charted(site, *events, rounds=rounds)[1].holding(0).deposit


def leaf_of(chart):
    above = {node for parents in chart.parents.values() for node in parents}
    return min(chart.parents.keys() - above)


def loss_of(chart, a, b):
    return chart.measured(np.array([a]), np.array([b])).loss[0]


def test_the_census_tells_links_that_lose_most_frames_from_the_rest(site):
    a, b, _ = site.links(np.arange(site.sensors))
    bad = np.arange(len(a)) % 9 == 0
    events = [event(site, 0, 0, "link_loss", *ends, 0.6) for ends in np.c_[a, b][bad].tolist()]
    loss = chart_of(deposit_after(site, 15, *events)).measured(a, b).loss
    assert abs(np.nanmean(loss[bad]) - 0.6) < 0.08
    assert (loss[bad] > POOR_LOSS).mean() > 0.85
    assert (loss[~bad] > POOR_LOSS).mean() < 0.02


def test_a_link_in_use_that_turns_poor_is_known_before_the_next_census(site):
    before = chart_of(deposit_after(site, 40))
    parent = before.parents[leaf := leaf_of(before)].seat
    after = chart_of(deposit_after(site, 260, event(site, 40, 0, "link_loss", leaf, parent, 0.6)))
    assert loss_of(before, leaf, parent) < POOR_LOSS < loss_of(after, leaf, parent)


def test_a_parents_spell_without_power_is_not_held_against_its_links(site):
    before = chart_of(deposit_after(site, 40))
    parent = before.parents[leaf := leaf_of(before)].seat
    spell = event(site, 40, 0, "sensor_off", parent), event(site, 200, 0, "sensor_on", parent)
    assert loss_of(chart_of(deposit_after(site, 260, *spell)), leaf, parent) < POOR_LOSS


def test_a_dead_sensors_last_parent_outlasts_its_schedule_and_a_reboot_of_the_gateway(site):
    before = chart_of(deposit_after(site, 40))
    leaf, gateway = leaf_of(before), site.sensors
    reboot = event(site, 60, 0, "gateway_off", gateway), event(site, 61, 0, "gateway_on", gateway)
    after = chart_of(deposit_after(site, 460, event(site, 40, 0, "sensor_off", leaf), *reboot))
    assert min(after.issued.values()) > 40
    assert after.parents_in(leaf, 39) == before.parents[leaf]


def test_a_damaged_deposit_gives_no_chart(site):
    with pytest.raises(DecodeError):
        chart_of(replace(deposit_after(site, 3), links=b"links"))
