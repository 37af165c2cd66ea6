"""Behind a feed, a reading is compared with its peers' latest, and failed members hide no others."""

import random

import numpy as np
import pytest
from msgspec import msgpack, structs

from harness.hangers import DECK, HANGERS, SLACK, acknowledge_all, bridge, new_zeros, reset
from harness.sites import write_site
from harness.web.fake import Log
from oddspan.alarms.panel import Panel
from oddspan.feed.judge import CentralJudge
from oddspan.log.decision import PEAKS

SENSORS, K, D = HANGERS + DECK, 5, 200
FIVE, TWINS = [2, 5, 11, 14, 17], [each for each in range(2, HANGERS) if each != SLACK]


class Feed:
    """Each page is acknowledged at once. `rises` has the round and the sensor of each."""

    def __init__(self, folder, settings=""):
        channels = {"strain": {"k": K, "threshold": D}}
        links = [(sensor, SENSORS) for sensor in range(SENSORS)]
        self.log, self.panel = Log(write_site(folder, bridge(1), links, channels=channels)), Panel()
        self.log.edit(toml={"[channels": f"{settings}\n[channels"})
        self.rises = []

    def verdict(self, tick, row, unreached=()):
        site, gone = self.log.site, np.isin(range(SENSORS), unreached)
        steps, judge = np.where(gone, np.nan, row - site.zeros(np.arange(SENSORS))), CentralJudge(site)
        watched = None if site.settings.feed.save_values else ()
        return judge.decision(tick, steps, judge.distances(steps[None])[0], watched, gone)

    def play(self, rows, unreached=()):
        for row in rows:
            self._page(
                self.panel.take_round(self.verdict(self.panel.tracker.rounds, row, unreached), self.log.site)
            )
            self.panel = msgpack.decode(msgpack.encode(self.panel), type=Panel)
        return self.rises

    def late(self, tick, row, **fields):
        self._page(
            self.panel.take_late(structs.replace(self.verdict(tick, row), **fields), self.log.site, {}.get)
        )

    def _page(self, events):
        rises = (each for each in events if each.change == "raised" and each.rise.reading)
        self.rises += [(each.round, each.rise.alarm.sensor) for each in rises]
        acknowledge_all(self.panel)


def in_turn(rows, pace):
    rows[np.arange(len(rows))[:, None] % pace != np.arange(SENSORS) % pace] = np.nan
    return rows


def test_a_member_that_fails_to_where_a_failed_crowd_reads_raises_an_alarm(tmp_path):
    rows = bridge(70)
    rows[5:, SLACK] = rows[20:, FIVE] = rows[45:, 20] = 4000
    assert Feed(tmp_path).play(rows) == [(7, SLACK), *((22, each) for each in FIVE), (47, 20)]


@pytest.mark.parametrize("value", [5700, 5810])
def test_members_that_leap_to_a_slight_outlier_raise_its_alarm_again(tmp_path, value):
    rows = bridge(40)
    rows[5:, SLACK] = rows[20:, FIVE] = value
    assert Feed(tmp_path).play(rows) == [(7, SLACK), (29, SLACK)]


@pytest.mark.parametrize("order", ["forwards", "backwards", "shuffled"])
def test_a_brief_failure_in_a_failed_crowd_raises_an_alarm_in_whatever_order_a_backlog_comes(tmp_path, order):
    feed, rows, ticks = Feed(tmp_path), bridge(90), [*range(1, 70)]
    rows[5:60, FIVE], rows[30:40, SLACK] = 4000, 4000
    feed.play(rows[:1])
    feed.play(rows[1:70], range(HANGERS))
    feed.play(rows[70:])
    shuffled = random.Random(1).sample(ticks, len(ticks))
    for tick in {"forwards": ticks, "backwards": ticks[::-1], "shuffled": shuffled}[order]:
        feed.late(tick, rows[tick])
    assert {sensor for _, sensor in feed.rises} == {*FIVE, SLACK}


@pytest.mark.parametrize("kept_bytes", [2**19, 6000], ids=["kept", "no longer kept"])
def test_a_member_that_joined_a_crowd_before_its_failure_was_known_alarms(tmp_path, monkeypatch, kept_bytes):
    monkeypatch.setattr("oddspan.alarms.failures._KEPT_BYTES", kept_bytes)
    feed, rows = Feed(tmp_path), bridge(110)
    rows[5:, FIVE], rows[20:, SLACK] = 4000, 4000
    feed.play(rows[:1])
    feed.play(rows[1:20], range(HANGERS))
    assert feed.play(rows[20:100]) == []
    for tick in range(1, 20):
        feed.late(tick, rows[tick])
    feed.play(rows[100:])
    assert {sensor for _, sensor in feed.rises} == {*FIVE, SLACK}


def test_failures_that_a_backlog_shows_to_be_over_take_no_peers_from_the_rounds_after_them(tmp_path):
    """The deck has only k + 2 gauges that read, so the others could not spare both at once."""
    feed, rows, deck = Feed(tmp_path), bridge(80), range(HANGERS, HANGERS + K + 2)
    rows[:, deck.stop :], rows[5:10, deck[0]], rows[35:40, deck[1]] = np.nan, 3000, 3000
    feed.play(rows[:1])
    feed.play(rows[1:60], deck)
    feed.play(rows[60:])
    for tick in range(1, 60):
        feed.late(tick, rows[tick])
    assert {sensor for _, sensor in feed.rises} == {deck[0], deck[1]}


def test_failures_that_paged_during_a_loggers_outage_hide_no_other_once_it_is_back(tmp_path):
    feed, rows = Feed(tmp_path), bridge(50)
    rows[5:, FIVE], rows[30:, SLACK] = 4000, 4000
    feed.play(rows[:1])
    feed.play(rows[1:20], range(HANGERS, SENSORS))
    assert feed.play(rows[20:]) == [*((7, each) for each in FIVE), (32, SLACK)]


def test_a_failed_crowd_that_is_mended_can_be_reset_and_then_rises_no_more(tmp_path):
    """The deck has only k + 1 gauges that read, so each is the others' peer."""
    feed, rows = Feed(tmp_path), bridge(60)
    rows[:, HANGERS + K + 1 :], rows[5:20, HANGERS] = np.nan, 3000
    assert len(feed.play(rows[:40])) == K + 2
    reset(feed.panel, feed.log.site, *(name for name in feed.panel.alarms if name.startswith("outlier")))
    assert len(feed.play(rows[40:])) == K + 2


def test_alarmed_sensors_are_peers_once_they_are_over_a_quarter_of_the_channel(tmp_path):
    rows = bridge(60)
    for turn in range(16):
        rows[3 + 3 * turn :, turn] = 4000
    assert [sensor for _, sensor in Feed(tmp_path).play(rows)][:13] == [*range(13)]
    assert {sensor for _, sensor in Feed(tmp_path / "again").play(rows)} == {*range(13)}


@pytest.mark.parametrize(
    ("pace", "settings"),
    [(10, "[readings]\ndue_seconds = {strain = 300}"), (250, "[readings]\ndue_seconds = {strain = 7500}")],
    ids=["within the hour", "slower"],
)
def test_a_damaged_gauge_alarms_though_slow_gauges_report_in_turn(tmp_path, pace, settings):
    rows = bridge(4 * pace + 10)
    rows[pace:, SLACK] = 4000
    assert Feed(tmp_path, settings).play(in_turn(rows, pace)) == [(3 * pace + SLACK, SLACK)]


@pytest.mark.parametrize(
    ("settings", "round"),
    [("", 123), ("[feed]\ncarry_seconds = 300", 13), ("[feed]\nsave_values = false", 3)],
)
def test_a_silent_logger_s_last_readings_are_peers_for_carry_seconds(tmp_path, settings, round):
    feed = Feed(tmp_path, settings)
    feed.play(bridge(1))
    assert feed.play(bridge(130), TWINS) == [(round, each) for each in (0, 1, SLACK)]


def test_damage_does_not_wait_for_its_twins_late_logger(tmp_path):
    feed, rows = Feed(tmp_path), bridge(40)
    rows[10:, SLACK] = 5700
    feed.play(rows[:1])
    assert feed.play(rows[1:], TWINS) == [(12, SLACK)]
    assert feed.panel.now(feed.panel.alarms["outlier-8-12"]).uncertain


def test_a_load_that_a_late_logger_s_twins_have_felt_too_is_disproved(tmp_path):
    feed, rows = Feed(tmp_path), bridge(20)
    rows[10:, :HANGERS] += 900
    feed.play(rows[:10])
    feed.play(rows[10:], TWINS)
    for tick in range(10, 20):
        feed.late(tick, rows[tick])
    alarms = [feed.panel.now(each) for each in feed.panel.alarms.values() if each.origin.reading]
    assert (len(feed.rises), [each.disproved for each in alarms]) == (3, [True] * 3)


def test_damage_that_old_readings_have_hidden_alarms_once_the_late_ones_have_come(tmp_path):
    feed, rows = Feed(tmp_path), bridge(20)
    rows[10:15, [0, 1, *TWINS]] += 900
    feed.play(rows[:10])
    assert SLACK not in dict(map(reversed, feed.play(rows[10:], TWINS)))
    for tick in range(10, 20):
        feed.late(tick, rows[tick])
    assert (19, SLACK) in feed.rises


def test_a_carried_reading_gets_its_sensor_s_new_zero(tmp_path):
    feed = Feed(tmp_path)
    feed.play(bridge(1))
    feed.log.edit(**new_zeros(3000, range(HANGERS)))
    assert feed.play(bridge(20), TWINS) == []


def test_gauges_that_a_revision_changes_while_their_logger_is_off_delay_no_page(tmp_path):
    feed, rows, deck = Feed(tmp_path), bridge(10), range(HANGERS, SENSORS)
    rows[3:, SLACK] = 4000
    feed.play(rows[:3], deck)
    feed.log.edit(**new_zeros(5, deck))
    assert feed.play(rows[3:], deck) == [(5, SLACK)]


def test_a_peak_is_no_reading_for_outliers(tmp_path):
    feed = Feed(tmp_path)
    feed.play(bridge(5))
    for tick in range(5):
        peak = np.where(np.arange(SENSORS) == SLACK, 9000, np.nan)
        feed.late(tick, peak, reason=PEAKS, rivals=[(SLACK, SLACK + 1)])
    assert feed.rises == []


@pytest.mark.parametrize("seed", range(8))
def test_the_second_query_lists_what_a_plain_count_of_peers_does(tmp_path, seed):
    feed, dice, last = Feed(tmp_path, "[feed]\ncarry_seconds = 90"), random.Random(seed), {}
    levels = [dice.choice([0, 0, 0, 0, 400, 900, dice.randrange(5000)]) for _ in range(SENSORS)]
    for tick in range(60):
        levels[dice.randrange(SENSORS)] = dice.choice([0, 0, 900, dice.randrange(5000)])
        row = np.array([each + dice.randrange(150) for each in levels], float)
        gone = dice.sample(range(SENSORS), dice.choice([0, 3, 30]))
        last |= {s: (tick, row[s]) for s in range(SENSORS) if s not in gone}
        known = {s: value for s, (then, value) in last.items() if tick - then <= 3}
        outliers, verdict = feed.panel.tracker.outliers, feed.verdict(tick, row, gone)
        failed = {s for s in outliers.cases if outliers._has_failed(s, feed.log.site)}
        peers = {s: value for s, value in known.items() if s not in failed or 4 * len(failed) > len(known)}
        apart = {each.sensor for each in verdict.channels[0].threshold if each.certain}
        for sensor in (each for each in range(SENSORS) if each not in gone):
            if sum(abs(value - row[sensor]) < D for s, value in peers.items() if s != sensor) < K:
                apart.add(sensor)
        feed.play([row], gone)
        courses = feed.panel.tracker.outliers.courses.of
        assert {s for s, course in courses.items() if course.at(tick)} == apart


@pytest.mark.parametrize("kept_bytes", [2**19, 6000])
def test_a_brief_failure_in_a_crowd_alarms_however_late_the_crowd_s_failure_is_known(
    tmp_path, monkeypatch, kept_bytes
):
    monkeypatch.setattr("oddspan.alarms.failures._KEPT_BYTES", kept_bytes)
    feed, rows = Feed(tmp_path), bridge(110)
    rows[5:, FIVE], rows[20:, 20], rows[25:35, SLACK] = 4000, 4000, 4000
    feed.play(rows[:1])
    feed.play(rows[1:20], range(HANGERS))
    assert feed.play(rows[20:100]) == []
    for tick in range(1, 20):
        feed.late(tick, rows[tick])
    risen = {sensor for _, sensor in feed.play(rows[100:])}
    assert risen - {SLACK} == {*FIVE, 20}
    assert SLACK in risen


@pytest.mark.parametrize("origin", [SLACK, HANGERS], ids=["from a large crowd", "from a small one"])
def test_old_readings_are_kept_only_where_a_member_came_to_a_crowd(tmp_path, monkeypatch, origin):
    monkeypatch.setattr("oddspan.alarms.failures._KEPT_BYTES", 12_000)
    feed, rows = Feed(tmp_path), bridge(200)
    rows[:, HANGERS + 10 :], rows[5:, FIVE], rows[20:, 20], rows[90:93, origin] = 6000, 4000, 4000, 4000
    rows += np.random.default_rng(0).integers(0, D // 4, rows.shape)
    feed.play(rows[:1])
    feed.play(rows[1:20], range(HANGERS))
    assert feed.play(rows[20:]) == []
    assert {each.instant for each in feed.panel.tracker.outliers.hindsight.arrivals}.isdisjoint(range(23, 90))
    for tick in range(1, 20):
        feed.late(tick, rows[tick])
    assert sorted(sensor for _, sensor in feed.rises if sensor == origin) == [origin]
    assert {sensor for _, sensor in feed.rises} == {*FIVE, 20, origin}
