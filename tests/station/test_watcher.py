"""Watched sensors over a real mesh: who they are, that their values are exact, and what the list costs."""

import numpy as np
import pytest

from harness.known import known_issue, symptom
from harness.mesh.revisions import grid
from harness.scenes import played
from harness.sites import edit_site, random_site, with_cells, write_site
from harness.station.rounds import EACH, STEPS, paced, three_gateways
from harness.web.fake import decide
from oddspan.alarms.rules import Tracker
from oddspan.alarms.watched import WORST_ALARMS, wanted
from oddspan.api.backend import Wanted
from oddspan.detect.query import Query
from oddspan.log.decision import Decision, members
from oddspan.log.values import Value, encode_values, sensors_with_values, values_of
from oddspan.protocol.wire import Finish
from oddspan.sim.local import play
from oddspan.site.history import History
from oddspan.site.load import load_site
from oddspan.site.nearest import nearest
from oddspan.station.conductor import Conductor
from oddspan.station.watcher import PATIENCE_ROUNDS, Watcher

CHANNELS = {name: {"k": 3, "threshold": 40} for name in ("strain", "tilt")}
SENSORS, CRACKED, CRACK_ROUND, MEND_ROUND = 600, 300, 10, 20


def line_site(folder, sensors=SENSORS, channels=CHANNELS, **alarms):
    """Sensor n stands at x = n."""
    site = write_site(folder, np.zeros((1, sensors)), [(0, sensors)], channels=channels)
    with (folder / "site.toml").open("a") as settings:
        settings.write("[alarms]\n" + "".join(f"{key} = {value}\n" for key, value in alarms.items()))
    return load_site(site.folder)


def in_alarm(site, sizes):
    tracker = Tracker()
    for number in range(3):
        tracker.take(decide(site, number, {sensor: (0, size) for sensor, size in sizes.items()}), site)
    return tracker


def test_an_alarms_sensor_and_its_neighbours_have_exact_values_even_deep_in_the_crowd(tmp_path):
    readings = np.random.default_rng(0).integers(1000, 1200, (30, SENSORS))
    readings[CRACK_ROUND:MEND_ROUND, CRACKED] -= 3000
    site = random_site(tmp_path, sensors=SENSORS, readings=readings, channels=CHANNELS)
    places = site.positions(np.arange(0, SENSORS, 2))
    group = 2 * np.argsort(np.linalg.norm(places - places[CRACKED // 2], axis=1))[:4]
    decisions = played(site).decisions
    assert not values_of(decisions[CRACK_ROUND - 1])
    for decision in decisions[CRACK_ROUND + site.alarms.on_rounds :]:
        saved = values_of(Decision.decode(decision.encode()))
        assert {s: each.value for s, each in saved.items()} == {s: readings[decision.round, s] for s in group}
        assert (saved[CRACKED].distance or 0) > 2000 or decision.round >= MEND_ROUND


def test_under_the_classic_baseline_which_watches_nobody_an_alarm_becomes_resettable(tmp_path):
    readings = np.random.default_rng(0).integers(1000, 1200, (20, 200))
    readings[:, 0], readings[2:6, 100] = 5000, -3000
    readings[:, 2:10:2] = 3000 + np.arange(4)
    readings[:, 10:18:2] = 3060 + np.arange(4)
    site, tracker = random_site(tmp_path, sensors=200, readings=readings, channels=CHANNELS), Tracker()
    steps = [tracker.take(decision, site) for decision in played(site, protocol="classic").decisions]
    assert [alarm.sensor for step in steps for change, alarm in step.remarked if change == "hidden"] == [100]


def test_watching_goes_on_through_a_revision(tmp_path):
    readings = np.random.default_rng(0).integers(1000, 1200, (25, SENSORS))
    readings[:, CRACKED] -= 3000
    folder = random_site(tmp_path, sensors=SENSORS, readings=readings, channels=CHANNELS).folder
    (folder / "revisions/8").mkdir(parents=True)
    (folder / "revisions/8/site.toml").write_text((folder / "site.toml").read_text().replace("= 40", "= 12"))
    site = load_site(folder)
    decisions = play(site).decisions[4:]
    assert [decision.revision for decision in (decisions[0], decisions[-5])] == [0, 1]
    assert [d.round for d in decisions if not set(nearest(site, CRACKED)) <= values_of(d).keys()] == []


@pytest.mark.parametrize("channel", ["tilt", "force"], ids=["another channel", "a new one"])
def test_watched_sensors_that_a_revision_moves_lose_no_value(tmp_path, channel, monkeypatch):
    readings = np.random.default_rng(0).integers(1000, 1200, (16, SENSORS))
    readings[:, CRACKED] -= 3000
    site = random_site(tmp_path, sensors=SENSORS, readings=readings, channels=CHANNELS)
    group = {CRACKED, *nearest(site, CRACKED)}
    moved = {f"S{sensor}": channel for sensor in {*group, *range(0, SENSORS, 4)}}
    table = "[channels.force]\nresolution = 1\nk = 3\nthreshold = 40\n" * (channel == "force")
    edit_site(tmp_path, tmp_path / "revisions/8", sensors=with_cells("channel", **moved))
    with (tmp_path / "revisions/8/site.toml").open("a") as settings:
        settings.write(table)
    site, asked, query_for = load_site(tmp_path), [], Watcher.query_for
    monkeypatch.setattr(Watcher, "query_for", lambda *given: asked.append(given) or query_for(*given))
    decisions = play(site).decisions[4:]
    group &= {CRACKED, *nearest(History.played(site).site, CRACKED)}
    lacking = {d.round: group - {*values_of(d), *members(d.unreached)} for d in decisions}
    assert {number: sensors for number, sensors in lacking.items() if sensors} == {}
    assert len(group) > 1 and group <= values_of(decisions[-1]).keys() and len(asked) <= 1


def test_neighbours_are_the_nearest_in_space_of_the_same_channel(tmp_path):
    site = line_site(tmp_path)
    assert [nearest(site, sensor) for sensor in (0, 11)] == [(2, 4, 6), (9, 13, 7)]


def test_in_a_flood_the_list_is_bounded_and_keeps_the_pins_and_the_worst_alarms_neighbours(tmp_path):
    site = line_site(tmp_path)
    chosen = wanted(site, in_alarm(site, {sensor: 40 + sensor for sensor in range(0, 500, 3)}), [590])
    worst = list(range(498, 0, -3))
    assert len(chosen.sensors) == len(set(chosen.sensors)) == 100
    assert {590, *worst[:70], *nearest(site, 590)} <= set(chosen.sensors)
    assert all(set(nearest(site, sensor)) <= chosen.pressing for sensor in worst[:WORST_ALARMS])


@pytest.mark.parametrize(
    ("most", "neighbours", "sensors"), [(0, 3, ()), (100, 0, (9, 20)), (3, 1, (9, 20, 18))]
)
def test_a_site_sets_the_lists_length_and_the_number_of_neighbours(tmp_path, most, neighbours, sensors):
    site = line_site(tmp_path, watched_sensors=most, watched_neighbours=neighbours)
    assert wanted(site, in_alarm(site, {20: 50}), [9]).sensors == sensors


@pytest.fixture
def mesh(tmp_path):
    """Its plan has settled."""
    mesh = three_gateways()
    mesh.conductor.watcher = Watcher(line_site(tmp_path, 3 * EACH, {"strain": {"k": 5, "threshold": 20}}))
    mesh.conductor.watcher.told = Wanted()
    for _ in range(12):
        paced(mesh)
    return mesh


def rounds_until_watched(mesh, sensor):
    for rounds in range(100):
        (plan,) = {word.plan for _, _, word in paced(mesh)[1] if isinstance(word, Finish)}
        if sensor in Query.decode(plan).lanes[0].watched:
            return rounds


def test_only_a_pressing_sensor_is_worth_a_plan_of_its_own_and_a_pin_never_waits(mesh):
    watcher = mesh.conductor.watcher
    watcher.told = Wanted((5,))
    assert rounds_until_watched(mesh, 5) == PATIENCE_ROUNDS - 1
    watcher.told = Wanted((5, 6), frozenset([6]), frozenset([6]))
    assert rounds_until_watched(mesh, 6) == 0
    watcher.told = Wanted((5, 6, 7), frozenset([7]))
    assert 0 < rounds_until_watched(mesh, 7) < 5
    decision, _ = paced(mesh)
    assert len(decision.explanation.passes) == 1
    assert [values_of(decision)[sensor].value for sensor in (5, 6, 7)] == STEPS[5:8].tolist()


def test_a_new_leader_keeps_the_list_that_the_mesh_holds(mesh, tmp_path):
    told = mesh.conductor.watcher.told = Wanted((5,), frozenset([5]), frozenset([5]))
    before = paced(mesh)[1][-1][2].plan
    watcher = Watcher(load_site(tmp_path))
    watcher.told = told
    roster = mesh.channels, mesh.channel_of, mesh.home, 3
    mesh.conductor = Conductor(*roster, mesh.settings, False, watcher=watcher)
    mesh.conductor.lead(2, mesh.round)
    decision, said = paced(mesh)
    assert values_of(decision)[5].value == STEPS[5]
    assert Query.decode(said[-1][2].plan).lanes[0].watched == Query.decode(before).lanes[0].watched


@pytest.mark.parametrize("untold_rounds", [0, 1])
def test_a_new_leader_asks_for_a_pin_that_the_mesh_never_heard_of(mesh, tmp_path, untold_rounds):
    roster = mesh.channels, mesh.channel_of, mesh.home, 3
    mesh.conductor = Conductor(*roster, mesh.settings, False, watcher=Watcher(load_site(tmp_path)))
    mesh.conductor.lead(2, mesh.round)
    for _ in range(untold_rounds):
        paced(mesh)
    mesh.conductor.watcher.told = Wanted((5,), frozenset([5]), frozenset([5]))
    decisions = [paced(mesh)[0] for _ in range(2)]
    assert [(5 in values_of(each), len(each.explanation.passes)) for each in decisions] == [
        (True, 2),
        (True, 1),
    ]


def test_a_pin_keeps_its_value_if_that_came_by_name_among_more_than_a_round_saves(mesh):
    mesh.conductor.watcher.told = Wanted((1500,), frozenset([1500]), frozenset([1500]))
    saved = values_of(paced(mesh, steps=10_000 + 6.0 * np.arange(3 * EACH))[0])
    assert 400 < len(saved) < 500 and 1499 not in saved
    assert 1500 in saved


@known_issue("a pass for the value would end after the verdict is due")
def test_a_pin_that_the_mesh_has_forgotten_has_its_value_though_the_answers_come_late(mesh):
    mesh.conductor.watcher.told = Wanted((5,), frozenset([5]), frozenset([5]))
    old = mesh.gateways[0].plan
    paced(mesh)
    for gateway in mesh.gateways:
        gateway.plan = old
    decision = paced(mesh, before=lambda: [setattr(each, "slot", 2500) for each in mesh.gateways])[0]
    with symptom():
        assert decision.status != "complete" or 5 in values_of(decision)


@pytest.mark.parametrize("lost", [range(0), range(200, 500)])
def test_a_pin_is_fetched_in_the_last_pass_and_that_costs_no_reading(mesh, lost):
    mesh.conductor.watcher.told = Wanted((5,), frozenset([5]), frozenset([5]))
    old, asked = mesh.gateways[0].plan, []
    paced(mesh)
    for gateway in mesh.gateways:
        gateway.plan = old

    def losing(gateway, ask):
        if ask:
            asked.append(gateway.row)
            gateway.heard -= set(lost)
        return True

    decision = paced(mesh, losing, lambda: [setattr(each, "slot", 2200) for each in mesh.gateways])[0]
    assert (asked, decision.status) == ([0], "complete")
    assert lost or 5 in values_of(decision)


def test_a_sensor_that_is_pinned_while_a_schedule_is_announced_has_its_values(tmp_path, monkeypatch):
    readings = np.random.default_rng(0).integers(1000, 1200, (32, SENSORS))
    readings[:, 5] = 1100
    site = random_site(tmp_path, sensors=SENSORS, readings=readings, channels=CHANNELS)
    review = Watcher.review

    def pin_from_round_18(watcher, decision, *rest):
        if decision.round >= 18:
            watcher.told = Wanted((5,), frozenset([5]), frozenset([5]))
        review(watcher, decision, *rest)

    monkeypatch.setattr(Watcher, "review", pin_from_round_18)
    whole = [each for each in played(site).decisions[20:] if each.status == "complete"]
    assert len(whole) == 12
    assert [each.round for each in whole if 5 not in values_of(each)] == []


def test_hundreds_of_pins_cost_a_mesh_of_100_hops_no_reading(tmp_path, monkeypatch):
    grid(tmp_path, [(n // 2 * 10, n % 2 * 10, 0) for n in range(400)], 24, (-8, 5, 0))
    edit_site(tmp_path, tmp_path, toml={"[radio]": "[alarms]\nwatched_sensors = 400\n[radio]"})
    pins, review = frozenset(np.random.default_rng(0).choice(400, 300, False).tolist()), Watcher.review

    def pin_from_round_8(watcher, decision, *rest):
        if decision.round >= 8:
            watcher.told = Wanted(tuple(sorted(pins)), pins, pins)
        review(watcher, decision, *rest)

    monkeypatch.setattr(Watcher, "review", pin_from_round_8)
    decisions = played(load_site(tmp_path)).decisions
    assert {each.status for each in decisions[6:]} == {"complete"}


def test_a_station_that_has_not_been_told_yet_keeps_watching_those_whom_the_mesh_watches(mesh, tmp_path):
    mesh.conductor.watcher.told = Wanted((5,), frozenset([5]), frozenset([5]))
    paced(mesh)
    roster = mesh.channels, mesh.channel_of, mesh.home, 3
    mesh.conductor = Conductor(*roster, mesh.settings, False, watcher=Watcher(load_site(tmp_path)))
    mesh.conductor.lead(2, mesh.round)
    assert all(5 in values_of(paced(mesh)[0]) for _ in range(2 * PATIENCE_ROUNDS))


def test_a_round_gives_back_its_values_with_those_of_its_lists(tmp_path):
    kept = [Value(1, -(2**31), None), Value(7, 2**31 - 1, 0), Value(599, 0, 2**32 - 1)]
    decision = decide(line_site(tmp_path), 0, {4: (900, 55)}, values=kept)
    assert decision.values == encode_values(reversed(kept))
    stored = Decision.decode(decision.encode(), explained=False)
    assert sorted(values_of(stored).values()) == sorted([*kept, Value(4, 900, 55)])
    assert sensors_with_values(stored) == {1, 4, 7, 599}
