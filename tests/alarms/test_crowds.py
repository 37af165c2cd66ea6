"""Failed members hide no others, though the verdicts save only some values."""

import numpy as np
import pytest
from msgspec import structs

from harness.crowds import WAYS, Told
from harness.hangers import HANGERS, SLACK, bridge, new_zeros, reset
from harness.known import known_issue, symptom
from harness.promises.peers import apart
from harness.scenes import played
from harness.sites import random_site, write_site
from harness.web.fake import Log
from oddspan.alarms.panel import Panel
from oddspan.alarms.peers import compared_within
from oddspan.alarms.samples import table_of
from oddspan.api.backend import Wanted
from oddspan.detect.plan import blind
from oddspan.detect.query import Query
from oddspan.feed.judge import CentralJudge
from oddspan.log.values import values_of, whole_spans

K, D, FIVE = 5, 200, [2, 5, 11, 14, 17]
CHANNELS = {"strain": {"k": K, "threshold": D}}
PAGES = [(7, SLACK), *((22, each) for each in FIVE), (47, 20)]


def site_of(folder, rows):
    sensors = rows.shape[1]
    return write_site(folder, rows[:1], [(each, sensors) for each in range(sensors)], channels=CHANNELS)


def failing(rounds=50, sound=600):
    """So many sound members that no plan names them all."""
    rows = np.random.default_rng(0).integers(6000, 6400, (rounds, sound)).astype(float)
    rows[5:, SLACK] = rows[20:, FIVE] = rows[45:, 20] = 4000
    return rows


def test_on_a_mesh_a_member_that_fails_to_where_a_failed_crowd_reads_raises_an_alarm(tmp_path):
    site, panel = random_site(tmp_path, sensors=100, readings=failing(sound=100), channels=CHANNELS), Panel()
    events = [each for decision in played(site).decisions for each in panel.take_round(decision, site)]
    assert [(each.round, each.rise.alarm.sensor) for each in events if each.change == "raised"] == PAGES


@pytest.mark.parametrize("way", WAYS)
def test_each_member_that_joins_a_failed_crowd_pages_once_and_as_a_serious_failure(tmp_path, way):
    rows = failing(80)
    told = Told(site_of(tmp_path, rows), way)
    assert told.play(rows) == PAGES
    assert {each.severity for each in told.panel.alarms.values()} == {4}


def test_a_standing_crowd_costs_a_mesh_no_further_pass(tmp_path):
    rows = failing(120)
    told = Told(site_of(tmp_path, rows), "mesh")
    told.play(rows)
    assert {len(each.explanation.passes) for each in told.decisions[60:]} == {1}
    assert all(map(whole_spans, told.decisions[60:]))


@pytest.mark.parametrize("gateways", [1, 3])
def test_a_mesh_is_asked_for_the_names_that_its_plan_leaves_out(tmp_path, gateways):
    """The plan is made while nobody is known to have failed, as in a leader whose alarms are behind."""
    rows, failed = failing(60, 1200), range(100, 340)
    rows[:, [SLACK, *FIVE]], rows[:, failed] = 6200, 4000
    told = Told(site_of(tmp_path, rows), "mesh", gateways=gateways)
    for row in rows[[25] * 12]:
        told.mesh.play(row)
    assert 20 not in values_of(told.mesh.play(rows[50]))
    told.mesh.conductor.watcher.told = Wanted(failed=tuple((each, 4000) for each in failed))
    decisions = [told.mesh.play(row) for row in rows[50:]]
    assert all({*failed, 20} <= values_of(each).keys() and whole_spans(each) for each in decisions)
    assert [len(each.explanation.passes) for each in (decisions[0], decisions[-1])] == [2, 1]


def test_a_mended_member_does_not_have_the_sound_ones_named(tmp_path):
    rows = failing(19)
    rows[12:, SLACK] = 6200
    told = Told(site_of(tmp_path, rows), "mesh")
    told.play(rows)
    assert {len(each.explanation.passes) for each in told.decisions[12:]} == {1}
    assert not any(map(whole_spans, told.decisions))


def test_failed_members_in_a_channel_s_sound_tail_cost_no_pass_and_page_no_neighbour(tmp_path):
    rows = failing(40)
    rows[:, 100:140] = 6400 + np.arange(40) * D // 5
    rows[:, [SLACK, *FIVE, 20]] = 6200
    rows[:10, 130:133] = 20_000 + 1000 * np.arange(3)
    told = Told(site_of(tmp_path, rows), "mesh")
    told.play(rows)
    assert not any(map(whole_spans, told.decisions))
    assert {sensor for _, sensor in told.rises}.isdisjoint(range(100, 130))


@pytest.mark.parametrize("apart", [2 * D, 5 * D // 2])
def test_a_lone_failed_member_does_not_have_a_tight_channel_named(tmp_path, apart):
    rows = np.random.default_rng(0).integers(0, D // 10, (30, 600)).astype(float)
    rows[5:, SLACK] = -apart
    told = Told(site_of(tmp_path, rows), "mesh")
    assert told.play(rows) == [(7, SLACK)]
    assert {len(each.explanation.passes) for each in told.decisions[10:]} == {1}


def test_a_channel_without_readings_hides_none(tmp_path):
    rows = failing(12)
    rows[10:] = np.nan
    assert all(Told(site_of(tmp_path / way, rows), way).play(rows) == [(7, SLACK)] for way in WAYS)


def test_a_new_leader_goes_on_naming_a_failed_crowd(tmp_path):
    rows = failing()
    told = Told(site_of(tmp_path, rows), "mesh")
    told.play(rows[:30])
    told.take_over()
    assert told.play(rows[30:]) == PAGES


def test_a_failed_member_is_looked_for_under_its_new_zero(tmp_path):
    rows = failing(10)
    log = Log(site_of(tmp_path, rows))
    (told := Told(log.site, "feed")).play(rows)
    log.edit(**new_zeros(1000, [SLACK]))
    assert [*told.panel.tracker.outliers.far_apart(log.site)] == [(SLACK, 3000)]


@pytest.mark.parametrize("way", WAYS)
def test_a_member_of_a_crowd_that_is_mended_can_be_reset_and_rises_no_more(tmp_path, way):
    rows = failing(90)
    rows[55:, 20] = 6200
    told = Told(site_of(tmp_path, rows), way)
    pages = [*told.play(rows[:70])]
    reset(told.panel, told.site, "outlier-20-47")
    assert told.play(rows[70:]) == pages


def test_a_backlog_that_is_judged_before_anybody_is_watched_hides_no_member(tmp_path):
    rows = failing()
    assert Told(site_of(tmp_path, rows), "feed without values", lag=len(rows)).play(rows) == PAGES


def test_late_records_of_a_feed_without_values_show_a_brief_failure_in_a_crowd(tmp_path):
    rows, panel, events = bridge(60), Panel(), []
    rows[5:, FIVE], rows[30:40, SLACK] = 4000, 4000
    site = site_of(tmp_path, rows)

    def verdict(tick, gone=()):
        steps = np.where(unreached := np.isin(range(site.sensors), gone), np.nan, rows[tick])
        return (judge := CentralJudge(site)).decision(
            tick, steps, judge.distances(steps[None])[0], FIVE, unreached
        )

    for tick in range(60):
        panel.take_round(verdict(tick, range(HANGERS) if tick else ()), site)
    for tick in reversed(range(1, 60)):
        events += panel.take_late(verdict(tick), site, {}.get)
    assert {each.rise.alarm.sensor for each in events if each.rise.reading} == {*FIVE, SLACK}


@pytest.mark.parametrize("way", ["mesh", "feed without values"])
def test_the_saved_spans_are_whole_and_list_only_what_a_plain_count_of_peers_does(tmp_path, way):
    rng, found = np.random.default_rng(1), 0
    told = Told(site_of(tmp_path, failing(1, 200)), way, gateways=2)
    for number in range(40):
        row, failed = np.rint(rng.normal(0, rng.choice([50, 300]), 200)), rng.permutation(200)[:16].tolist()
        row[[*failed, *range(number % 9)]] = rng.choice(rng.integers(-2000, 2000, 2), 16 + number % 9)
        row += rng.integers(0, 150, 200)
        wanted = Wanted(tuple(failed), failed=tuple((each, int(row[each])) for each in failed))
        decision = structs.replace(told.decision(row, wanted), round=number)
        saved, whole = values_of(decision), whole_spans(decision)
        assert all({*np.flatnonzero((row >= low) & (row <= high))} <= saved.keys() for _, low, high in whole)
        own = compared_within(decision, table_of(decision, told.site, 0, 0, None), whole, failed, told.site)
        truth = apart(row, np.ones(200, bool), np.isin(range(200), failed), 0, K, D)
        for sensor, value, distance, _ in own.decision.channels[0].threshold:
            assert value == truth[sensor][0] and D <= distance <= truth[sensor][1]
        missed = {sensor for sensor in truth if truth[sensor][3]} - own.among_failed
        order = np.argsort(row)
        for crowd in np.split(order, np.flatnonzero(np.diff(row[order]) >= D) + 1):
            if abs(row[crowd, None] - row[failed]).min(axis=1).max() <= 2 * D:
                assert all(
                    way == "mesh" and truth[sensor][1] < 3 * D for sensor in missed.intersection(crowd)
                )
        found += len(own.among_failed)
    assert found > 100


@pytest.mark.parametrize("joining", [5, 120])
def test_a_mesh_pages_members_that_leap_to_an_outlier_at_the_very_threshold(tmp_path, joining):
    rows = failing(1).repeat(40, axis=0)
    rows[5:, SLACK] = rows[20:, 40 : 40 + joining] = np.sort(rows[0])[K - 1] - D - 5
    assert Told(site_of(tmp_path, rows), "mesh").play(rows)[-1] == (29, SLACK)


@pytest.mark.parametrize("load", [-3 * D, 5 * D // 4, 6 * D])
def test_a_mesh_follows_a_failed_crowd_that_a_lasting_load_moves(tmp_path, load):
    rows = failing(90)
    rows[50:70] += load
    rows[85:, 21] = 4000
    told = Told(site_of(tmp_path, rows), "mesh")
    told.play(rows[:50])
    told.mesh.conductor._planner.plan = Query((blind(told.mesh.channels[0]),))
    told.mesh.conductor._planner.observe = lambda *_: None  # No plan names the crowd.
    assert (87, 21) in told.play(rows[50:])


@known_issue("a member whose spell has ended is company again, though it still reads as it did")
def test_a_failed_crowd_that_0_5_0_has_judged_hides_no_later_member(tmp_path):
    rows = failing()
    rows[3:, FIVE[1:]] = 4000
    told = Told(site_of(tmp_path, rows), "mesh")
    with pytest.MonkeyPatch.context() as rules:
        rules.setattr("oddspan.alarms.outliers.whole_spans", lambda _: [])
        assert {sensor for _, sensor in told.play(rows[:35])} == {SLACK, *FIVE[1:]}
    rises = told.play(rows[35:])
    with symptom():
        assert (47, 20) in rises


@known_issue("only a crowd that a gap of d parts from the others is named")
def test_on_a_mesh_a_failed_crowd_hides_no_member_though_stragglers_join_it_to_the_sound_ones(tmp_path):
    rows = failing()
    rows[:, 100:110] = np.linspace(4180, 5820, 10).round()
    assert 20 in {sensor for _, sensor in Told(site_of(tmp_path / "feed", rows), "feed").play(rows)}
    rises = Told(site_of(tmp_path / "mesh", rows), "mesh").play(rows)
    with symptom():
        assert 20 in {sensor for _, sensor in rises}
