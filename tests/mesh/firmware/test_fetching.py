"""Snapshots and histories on the real firmware. `Scene` holds every verdict and value against the truth."""

from unittest.mock import patch

import numpy as np
import pytest

from harness.chance import rated, usually
from harness.fetching import Scene, reasons
from harness.known import known_issue, symptom
from harness.mesh.trunks import no_new_schedule
from harness.scenes import event, power, routes_of, subtree, unreached, wrong_survey
from harness.sites import edit_site, random_site, with_cells
from oddspan.history.fetches import BUDGETS
from oddspan.log.fetches import HISTORY
from oddspan.log.values import values_of
from oddspan.mesh.collect import relay
from oddspan.mesh.collect.relay import Relay
from oddspan.mesh.gateway import fetcher
from oddspan.settings.schema import Bridge
from oddspan.site.bridge.write import write_generated
from oddspan.site.load import load_site

QUIET = {"strain": {"k": 3, "threshold": 500}}


def calm(sensors, rounds):
    return np.random.default_rng(0).integers(1000, 1060, (rounds, sensors)).astype(float)


def site_of(folder, readings, channels=QUIET, **more):
    return random_site(
        folder, sensors=readings.shape[1], degree=12, readings=readings, channels=channels, **more
    )


def snapshot_of(number):
    return lambda scene: scene.ask_for_snapshot(number)


def cut_off(site, sensor, first, stop):
    links = site.links([sensor])
    ends = zip(links.a.tolist(), links.b.tolist(), strict=True)
    return [
        event(site, n, 0, "link_loss", a, b, loss) for a, b in ends for n, loss in ((first, 1), (stop, 0.05))
    ]


def test_a_snapshot_comes_up_a_trunk_and_costs_no_round_a_reading(tmp_path):
    readings = calm(600, 21)
    readings[6, 40] = np.nan
    scene = Scene(site_of(tmp_path, readings)).play({7: snapshot_of(6)})
    (snapshot,) = scene.snapshots()
    assert (snapshot.state, snapshot.values, reasons(snapshot)) == ("done", 599, {"S40": "no_reading"})
    assert len(values_of(scene.decisions[6])) < 200
    assert {each.status for each in scene.decisions[6:]} == {"complete"}


@pytest.mark.parametrize("seed", [1, 2, 3])
def test_a_snapshot_keeps_a_small_bridge_under_a_fifth_of_raw(tmp_path, seed):
    write_generated(tmp_path / "site", Bridge(spans=1, sensors_per_span=500, rounds=44, seed=seed))
    scene = Scene(load_site(tmp_path / "site")).play({24: snapshot_of(23)})
    assert scene.snapshots()[0].state == "done"
    assert max(row.air_bytes / row.raw_bytes for row in scene.played.radio[24:]) < 0.2


def test_overlapping_snapshots_keep_a_small_bridge_under_a_fifth_of_raw(tmp_path):
    write_generated(tmp_path / "site", Bridge(spans=1, sensors_per_span=500, rounds=44, seed=1))
    scene = Scene(load_site(tmp_path / "site")).play({24: snapshot_of(23), 32: snapshot_of(31)})
    assert max(row.air_bytes / row.raw_bytes for row in scene.played.radio[24:]) < 0.2


YOUNG = known_issue("its dearest rounds take 17% without them")


def dearest_share_after_warm_up(folder, wishes, seed):
    scene = Scene(random_site(folder, sensors=300, rounds=32)).play(wishes, seed=seed)
    return max(row.air_bytes / row.raw_bytes for row in scene.played.radio[20:])


@YOUNG
@rated("seed", range(6), misses=2, symptoms=5, further=range(6, 12))
def test_a_young_mesh_of_300_stays_under_a_fifth_of_raw_through_one_snapshot(tmp_path, seed):
    share = dearest_share_after_warm_up(tmp_path, {14: snapshot_of(13)}, seed)
    with usually():
        assert share < 0.23
    with symptom():
        assert share < 0.2


@YOUNG
@rated("seed", [0], further=range(1, 8))
def test_a_young_mesh_of_300_stays_under_a_fifth_of_raw_through_many_snapshots(tmp_path, seed):
    share = dearest_share_after_warm_up(tmp_path, {n: snapshot_of(n - 1) for n in range(6, 32, 4)}, seed)
    with symptom():
        assert share < 0.2


@known_issue("its replies share the standing pass")
def test_a_snapshot_delays_no_verdict(tmp_path):
    site = site_of(tmp_path, calm(600, 20), loss=0)
    usual, fetching = (Scene(site).play(wishes).decisions for wishes in ({}, {7: snapshot_of(6)}))
    with symptom():
        assert max(b.decided_slot - a.decided_slot for a, b in zip(usual, fetching, strict=True)) <= 0


def test_a_branch_that_does_not_hear_its_parent_answers_a_snapshot_while_the_summons_lasts(tmp_path):
    site = site_of(tmp_path, calm(300, 21))
    tree = routes_of(site)
    tops = [node for node in range(100, 300) if tree[node].children and not tree[node].spine]
    top = min(tops, key=lambda node: len(subtree(tree, node)))
    with no_new_schedule():
        scene = Scene(site).play(
            {7: snapshot_of(6)}, event(site, 0, 0, "link_loss", top, tree[top].parent, 1)
        )
    assert scene.snapshots()[0].values == 300


def test_long_notes_do_not_wait_for_ever_at_a_relay_that_calls_keep_busy(tmp_path):
    """A call that comes first leaves no time for a follow-up. Here every note counts as long."""
    site = site_of(tmp_path, calm(300, 32))
    with patch.object(Relay, "_follow_up", lambda *_: iter(())), patch.object(relay, "_RIDING_BYTES", 0):
        scene = Scene(site).play({7: snapshot_of(6)})
    assert scene.snapshots()[0].values == 300


def test_a_note_that_a_sensor_takes_after_its_fallback_goes_on_in_the_next_round(tmp_path):
    """In a small mesh, a late sweep can meet a cell of the downlink. Here nobody is asked twice."""
    site = site_of(tmp_path, calm(300, 32))
    with (
        patch.object(Relay, "_follow_up", lambda *_: iter(())),
        patch.object(relay, "_RIDING_BYTES", 0),
        patch.object(fetcher, "_MOST_SUMMONSES", 1),
        patch.object(fetcher, "_MOST_ORDERS", 0),
        no_new_schedule(),
    ):
        scene = Scene(site).play({7: snapshot_of(6)})
    assert scene.snapshots()[0].values == 300


@pytest.mark.parametrize("seed", range(2))
def test_a_snapshot_has_every_sensor_that_stays_covered_within_ten_minutes(tmp_path, seed):
    site = site_of(tmp_path, calm(1200, 32))
    scene = Scene(site).play({11: snapshot_of(10)}, *wrong_survey(site), seed=seed)
    away = {site.names[node] for each in scene.decisions[10:] for node in unreached(each)}
    lacking = reasons(scene.snapshots()[0]).keys() - away
    assert not lacking


def test_a_snapshot_recovers_the_unreached_and_says_why_the_rest_are_gone(tmp_path):
    site, seen = site_of(tmp_path, calm(40, 132), round_seconds=120), []
    events = [*cut_off(site, 30, 8, 9), *power(site, [39], 7, 0, "off")]
    events += power(site, [35], 9, 0, "off") + power(site, [35], 9, 9, "on") + cut_off(site, 35, 8, 9)
    wishes = {10: snapshot_of(8), 40: lambda scene: seen.extend(scene.snapshots())}
    scene = Scene(site).play(wishes, *events)
    assert unreached(scene.decisions[8]) == {30, 35, 39}
    assert [(each.state, each.recovered, reasons(each)) for each in (*seen, *scene.snapshots())] == [
        ("waiting", 1, {"S35": "restarted", "S39": "unreached"}),
        ("done", 1, {"S35": "restarted", "S39": "unheard"}),
    ]
    assert not scene.fetch_dispatcher.wants


def test_a_round_without_its_gateway_is_recovered_though_the_gateway_reboots_again(tmp_path):
    site = site_of(tmp_path, calm(150, 30))
    gateway = [site.sensors]
    events = power(site, gateway, 7, 29.9, "off") + power(site, gateway, 9, 0, "on")
    events += power(site, gateway, 14, 20, "off") + power(site, gateway, 14, 22, "on")
    scene = Scene(site).play({11: snapshot_of(8)}, *events)
    (snapshot,) = scene.snapshots()
    assert (scene.decisions[8].status, snapshot.state, snapshot.recovered) == ("refused", "done", 150)


def test_a_deputy_fetches_for_a_dead_gateway(tmp_path):
    site = site_of(tmp_path, calm(120, 45), gateways=2)
    scene = Scene(site).play({13: snapshot_of(12)}, *power(site, [site.sensors], 12, 0, "off"))
    (snapshot,) = scene.snapshots()
    assert (snapshot.state, snapshot.values) == ("done", 120)
    assert snapshot.recovered == len(unreached(scene.decisions[12])) > 30


def test_readings_keep_the_baseline_of_their_own_round(tmp_path):
    site = site_of(tmp_path, calm(300, 40))
    edit_site(tmp_path, tmp_path / "revisions/8", sensors=with_cells("zero", S5=25, S6=-25))
    wishes = {20: snapshot_of(7), 21: snapshot_of(8), 22: snapshot_of(19), 23: lambda s: s.ask_for_history(5)}
    scene = Scene(load_site(site.folder)).play(wishes)
    assert [reasons(each) for each in scene.snapshots()] == [{}, {"S5": "outdated", "S6": "outdated"}, {}]
    (history,) = scene.histories()
    assert [each.round for each in history.readings] == [
        each.round for each in scene.decisions[:24] if 5 not in unreached(each)
    ]


def test_an_alarm_fetches_its_sensors_two_hours_and_medians_and_a_grave_one_a_snapshot(tmp_path):
    readings = calm(20, 395)
    readings[370:, 12] -= 900
    scene = Scene(site_of(tmp_path, readings, {"strain": QUIET["strain"] | {"low_low": 300}})).play({})
    (history,), (snapshot,) = scene.histories(), scene.snapshots()
    assert (history.sensor, history.state, history.lacking) == ("S12", "done", [])
    assert [each.round for each in history.readings] == list(range(131, 371))
    assert [each.value for each in history.medians] == list(np.sort(readings[:360, 12].reshape(3, -1))[:, 59])
    assert (snapshot.round, snapshot.alarm, snapshot.values) == (370, "limit-370", 20)


def test_a_flood_of_alarms_fetches_only_the_worst_within_the_budget(tmp_path):
    readings = calm(150, 40)
    readings[10:, :60] += 600 * np.arange(1, 61) ** 2
    scene = Scene(site_of(tmp_path, readings)).play({})
    histories = scene.histories()
    assert [each.state for each in histories] == ["done"] * BUDGETS[HISTORY, "outlier"][0]
    assert "S59" in {each.sensor for each in histories}


@pytest.mark.parametrize("seed", range(3))
def test_all_that_is_fetched_through_random_faults_and_revisions_is_true(tmp_path, seed):
    rng, sensors, rounds = np.random.default_rng(seed), 300, 130
    readings = np.where(rng.random((rounds, sensors)) < 0.01, np.nan, calm(sensors, rounds))
    site = site_of(tmp_path, readings, gateways=1 + seed % 2)
    for number in 20, 35:
        zeros = {f"S{sensor}": number for sensor in rng.choice(sensors, 30)}
        edit_site(tmp_path, tmp_path / f"revisions/{number}", sensors=with_cells("zero", **zeros))
    rebooted = [*rng.choice(sensors, 20, replace=False).tolist(), sensors]
    events = [event(site, number, 0, "link_loss", -1, -1, loss) for number, loss in ((25, 0.3), (30, 0.05))]
    for node, number in zip(rebooted, rng.integers(6, 50, len(rebooted)).tolist(), strict=True):
        events += power(site, [node], number, rng.uniform(0, 29), "off") + power(
            site, [node], number + 2, 1, "on"
        )
    wishes = {number: snapshot_of(number - int(rng.integers(10))) for number in range(12, 56, 9)}
    wishes |= {number: lambda s: s.ask_for_history(int(rng.integers(sensors))) for number in range(13, 56, 9)}
    scene = Scene(load_site(tmp_path)).play(wishes, *events, seed=seed)
    assert [each.state for each in (*scene.snapshots(), *scene.histories())] == ["done"] * 10
    for snapshot in scene.snapshots():
        lost = {site.number(name) for name, why in reasons(snapshot).items() if why == "restarted"}
        assert lost <= set(rebooted)
        assert all(each.unreached for each in snapshot.readings if each.reason in ("outdated", "no_clock"))
