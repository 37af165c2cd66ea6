"""A logger that is late, dead or set back hides no damage of the others, also across a revision."""

import random

import pytest
from msgspec import msgpack
from msgspec.structs import replace

from harness.hangers import acknowledge_all, new_zeros, reset
from harness.sites import random_site
from harness.web.fake import Log, decide, decide_exactly, save_findings, slight
from harness.web.helpers import small_site
from oddspan.alarms.events import Shelf
from oddspan.alarms.findings import Started
from oddspan.alarms.notes import Act, encode_note
from oddspan.alarms.panel import Panel
from oddspan.log.decision import LACKS_RECORDS, PEAKS, Decision, ranges
from oddspan.log.values import Value


class Fed:
    """Each page is acknowledged at once."""

    def __init__(self, folder):
        self.log, self.panel, self.rises = Log(small_site(folder)), Panel(), []
        self.first = self.log.site

    def round(self, tick, *outliers, **made_up):
        site = self.log.site
        decision = replace(decide(site, tick, *outliers, **made_up), revision=site.revision)
        self._page(self.panel.take_round(replace(decision, reason=LACKS_RECORDS), site))

    def late(self, tick, *outliers, rivals=(), **made_up):
        decision = replace(decide(self.first, tick, *outliers, **made_up), rivals=[*rivals])
        decision = Decision.decode(decision.encode(), explained=False)
        self._page(self.panel.take_late(decision, self.first, self.panel.alarms.get, latest=self.log.site))

    def _page(self, events):
        readings = ((each.round, each.rise.reading) for each in events if each.change == "raised")
        self.rises += [(round, reading.value) for round, reading in readings if reading]
        acknowledge_all(self.panel)


@pytest.mark.parametrize("grows", [70, 120], ids=["while the logger is late", "afterwards"])
def test_late_verdicts_under_an_earlier_revision_hide_no_growth(tmp_path, grows):
    fed = Fed(tmp_path)
    for tick in range(125):
        if tick == 55:
            fed.log.edit(**new_zeros(4, [0]))
        listing = (4900, 1000) if tick >= grows else (4026, 100 + 40 * (tick >= 55))
        fed.round(tick, {4: listing}, unreached=[(30, 40)])
        if 50 <= tick < 105:
            fed.late(tick - 50, {4: (4026, 100)})
    assert fed.rises == [(2, 4026), (grows + 2, 4900)]


def test_a_backlog_from_before_a_new_zero_is_no_growth_unless_it_grew(tmp_path):
    fed = Fed(tmp_path)
    for tick in range(23):
        if tick == 20:
            fed.log.edit(**new_zeros(300, [4]))
        listed = {4: (4026 - 3000 * (tick >= 20), 100)} if not 3 <= tick < 20 else {}
        fed.round(tick, listed, unreached=[] if listed else [(4, 5)])
    for tick in range(3, 17):
        fed.late(tick, {4: (4026, 100)})
    assert fed.rises == [(2, 4026)]
    for tick in range(17, 20):
        fed.late(tick, {4: (4900, 974)})
    assert fed.rises == [(2, 4026), (22, 1026), (22, 4900)]  # It has also come back, under the new zero.


@pytest.mark.parametrize("values", [[], [Value(4, 4026, 1)]], ids=["unwatched", "watched"])
@pytest.mark.parametrize("revised", [None, 69])
def test_a_sensor_that_leaps_does_not_wait_for_its_twins_late_logger(tmp_path, values, revised):
    fed = Fed(tmp_path)
    for tick in range(80):
        if tick == revised:
            fed.log.edit(**new_zeros(1, [0]))
        load = (fed.first.channels[0].threshold_steps - 1) * (50 <= tick < 56)
        listing = (9000, 5000) if tick == 60 or tick >= 70 else (4026 + load, 1632)
        fed.round(tick, {4: listing}, unreached=[(10, 40)], certain=False)
        if tick >= 40:
            fed.late(tick - 40, values=values)
    assert fed.rises == [(2, 4026), (72, 9000)]


def test_a_lorry_does_not_raise_a_mended_sensors_alarm_while_its_twins_logger_is_late(tmp_path):
    fed = Fed(tmp_path)
    for tick in range(90):
        fed.round(tick, {4: (9000, 5000)} if tick == 50 else slight(4), unreached=[(10, 40)], certain=False)
        if tick >= 20:
            fed.late(tick - 20, slight(4) if tick < 25 else {})
    assert fed.rises == [(2, 4026)]


@pytest.mark.parametrize(("moved", "paged"), [(39, []), (40, [(52, 4066)])])
def test_a_disproved_alarm_rises_once_its_sensor_has_moved_though_a_logger_is_dead(tmp_path, moved, paged):
    fed = Fed(tmp_path)
    for tick in range(100):
        listed = {4: (4026 + moved * (tick >= 50), 1632)} if 1 <= tick < 20 or tick >= 50 else {}
        fed.round(tick, listed, unreached=[(10, 40)] * bool(listed), certain=False)
        for late in range(1, 20) if tick == 19 else ():
            fed.late(late)
    assert fed.rises == [(3, 4026), *paged]


def test_one_loggers_second_records_do_not_raise_anothers_damage_that_was_reset(tmp_path):
    fed = Fed(tmp_path)
    for tick in range(20):
        fed.round(tick, slight(4) if tick < 3 else {})
    reset(fed.panel, fed.first, "outlier-4-2")
    for tick in range(3):
        fed.late(tick, slight(4), rivals=[(30, 40)])
    assert fed.rises == [(2, 4026)]


def test_damage_in_second_records_alarms_though_their_verdicts_lack_other_loggers(tmp_path):
    fed = Fed(tmp_path)
    for tick in range(20):
        fed.round(tick)
    for tick in range(3):
        fed.late(tick, [4], unreached=[(10, 40)], certain=False, rivals=[(0, 10)])
    assert fed.rises


def test_a_second_failure_pages_though_a_clock_was_set_back_into_the_first(tmp_path):
    fed = Fed(tmp_path)
    for tick in range(35):
        fed.round(tick, slight(4) if tick < 18 else {})
    for tick in range(8, 30):
        fed.late(tick, slight(4) if tick >= 12 else {}, rivals=[(0, 40)])
    assert fed.rises == [(2, 4026), (34, 4026)]


def test_a_backlog_raises_no_reset_alarm_though_many_gauges_are_dead_and_one_flickers(tmp_path):
    site, panel = small_site(tmp_path, 1000), Panel()

    def made_up(tick, **more):
        dead = [(each, each + 1) for each in range(100, 900 + 2 * (tick % 2), 2)]
        return decide(site, tick, [4] * (30 <= tick < 33), no_reading=dead, **more)

    for tick in range(80):
        panel.take_round(made_up(tick, unreached=[(10, 20)] * (tick >= 25)), site)
    reset(panel, site, "outlier-4-32")
    assert not any(panel.take_late(made_up(tick), site, panel.alarms.get) for tick in range(25, 40))


@pytest.mark.parametrize("flickers", [False, True], ids=["steady", "flickering too"])
def test_a_backlog_raises_no_reset_alarm_though_hundreds_of_gauges_flicker(tmp_path, flickers):
    site, panel = small_site(tmp_path, 1000), Panel()

    def made_up(tick, *unreached):
        own = [4] * (flickers and tick % 5 == 4) + [6] * (26 <= tick < 38)
        blank = ranges(own + random.Random(tick).sample(range(100, 1000), 150))
        listed = [4] * (30 <= tick < 33) + [12] * (tick >= 37 and not unreached)
        return decide(
            site, tick, listed, no_reading=blank, unreached=[*unreached, *[(30, 40)] * (26 <= tick < 38)]
        )

    for tick in range(150):
        panel.take_round(made_up(tick, *[(10, 20)] * (tick >= 25)), site)
    reset(panel, site, "outlier-4-32")
    events = [each for tick in range(25, 40) for each in panel.take_late(made_up(tick), site, {}.get)]
    assert [each.alarm.id for each in events] == ["outlier-12-149"]


def test_a_late_verdict_keeps_a_count_of_lacking_readings_going(tmp_path):
    fed, gauge = Fed(tmp_path), [(4, 5)]
    for tick in range(53):
        fed.round(tick, no_reading=gauge * (tick == 40 or tick >= 44), unreached=gauge * (tick == 41))
    fed.late(41, no_reading=gauge)
    assert [*fed.panel.alarms] == ["no_reading-52"]


def with_limits(folder, **more):
    channel = {"k": 3, "top": 1, "low": 400, "high": 800} | more
    return Log(random_site(folder, sensors=20, channels={"cables": channel}))


def verdict(site, tick, value, unreached=()):
    return replace(decide_exactly(site, tick, [value, *[600] * 19], unreached), revision=site.revision)


@pytest.mark.parametrize(
    ("first", "second", "after", "is_beyond"),
    [
        (600, [900, 900, 950], [], True),
        (600, [900, 900, 950, 600], [], False),
        (600, [900, 900, 950], [600], False),
        (950, [950, 600], [], True),
    ],
    ids=["beyond", "back", "back by a later round", "only an old record is corrected"],
)
def test_a_sensor_is_beyond_its_limit_if_its_last_second_record_is(tmp_path, first, second, after, is_beyond):
    site, panel = with_limits(tmp_path).site, Panel()
    for tick in range(20):
        panel.take_round(verdict(site, tick, first), site)
    for tick, value in enumerate(second, 5):
        panel.take_late(replace(verdict(site, tick, value), rivals=[(0, 1)]), site, {}.get)
    for tick, value in enumerate(after, 20):
        panel.take_round(verdict(site, tick, value), site)
    (incident,) = panel.tracker.limits.incidents.values()
    assert (incident.now, incident.latest.value) == (({"high": [(0, 1)]}, 950) if is_beyond else ({}, 600))


def test_a_peak_raises_its_alarm_but_is_not_beyond_once_later_rounds_are_within(tmp_path):
    site, panel = with_limits(tmp_path, high_high=900).site, Panel()
    for tick in range(8):
        panel.take_round(verdict(site, tick, 600), site)
    peak = replace(verdict(site, 5, 950, [(1, 20)]), rivals=[(0, 1)], reason=PEAKS)
    assert [each.change for each in panel.take_late(peak, site, {}.get)] == ["raised"]
    assert [each.now for each in panel.tracker.limits.incidents.values()] == [{}]


def test_an_outliers_latest_value_follows_the_second_records_that_list_it(tmp_path):
    fed = Fed(tmp_path)
    for tick in range(30):
        fed.round(tick, *[[4]] * (tick < 3), values=[Value(4, 600, 1)] * (tick >= 3))
    fed.late(20, {4: (9000, 5000)}, rivals=[(0, 40)])
    assert fed.panel.now(fed.panel.alarms["outlier-4-2"]).latest.value == 9000


def rises(log, kind):
    events = (each.event for each in save_findings(log).events(0, 99))
    return [each.round for each in events if (each.change, each.rise.alarm.kind) == ("raised", kind)]


@pytest.mark.parametrize(("zero", "value", "paged"), [(-300, 1300, [2, 19]), (700, 850, [2])])
def test_growth_beyond_a_limit_in_a_backlog_is_judged_under_its_own_revision(tmp_path, zero, value, paged):
    first = (log := with_limits(tmp_path)).site
    for tick in range(20):
        if tick == 15:
            log.edit(**new_zeros(zero, [0]))
        log.save(verdict(log.site, tick, 850, [(0, 1)] * (tick >= 3)))
    for tick in range(3, 15):
        log.save_late(verdict(first, tick, value))
    assert rises(log, "limit") == paged


@pytest.mark.parametrize(("value", "paged"), [(1500, [2]), (2500, [2, 19])])
def test_a_unit_that_is_respelt_neither_makes_nor_hides_growth_in_a_backlog(tmp_path, value, paged):
    first = (log := with_limits(tmp_path, unit="ue")).site
    for tick in range(20):
        if tick == 15:
            log.edit(toml={'"ue"': '"microstrain"'})
        log.save(verdict(log.site, tick, 1500, [(0, 1)] * (tick >= 3)))
    for tick in range(3, 15):
        log.save_late(verdict(first, tick, value))
    assert rises(log, "limit") == paged


def test_a_shelf_from_an_earlier_releases_checkpoint_counts_once_it_has_run_out(tmp_path):
    site, panel = small_site(tmp_path), Panel()
    for tick in range(28):
        panel.take_round(decide(site, tick, [4] * (tick % 25 < 5)), site)
        if tick == 3:
            panel.shelves["outlier-4"] = shelf = Shelf(0, 18, None)
            panel.restate(replace(panel.alarms["outlier-4-2"], shelf=shelf))
    assert panel.alarms["outlier-4-2"].escalation


@pytest.mark.parametrize("alarm", ["outlier-0-2", "limit-2"])
def test_a_second_failure_pages_after_a_shelf_has_run_out(tmp_path, alarm):
    log = with_limits(tmp_path, threshold=200)
    for tick in range(60):
        log.save(verdict(log.site, tick, 900 if tick % 25 < 5 else 600))
        if tick == 3:
            log.save_note(encode_note(Act(b"1", (alarm,), "", "", rounds=15)))
    assert rises(log, alarm.split("-")[0]) == [2, 27]


@pytest.mark.parametrize("first_round", [0, 30], ids=["between two rounds", "before all"])
def test_late_verdicts_on_rounds_that_were_passed_over_do_not_search_the_log(
    tmp_path, monkeypatch, first_round
):
    log, searches = with_limits(tmp_path), []
    monkeypatch.setattr("oddspan.alarms.judge.round_beside", lambda *given: searches.append(given))
    for number, tick in enumerate((first_round, 40)):
        log.save(replace(verdict(log.site, tick, 600).numbered(number), time_ms=30_000 * tick))
    for tick in range(1, 20):
        log.save_late(replace(verdict(log.site, tick, 900), time_ms=30_000 * tick))
    assert (rises(log, "limit"), searches) == ([1], [])


@pytest.mark.parametrize("alarm", ["outlier-0-2", "limit-2"])
@pytest.mark.parametrize("order", [1, -1], ids=["forwards", "backwards"])
@pytest.mark.parametrize("lives_first", [0, 1, 5])
def test_damage_rises_once_after_a_restore_though_its_logger_is_late(tmp_path, alarm, order, lives_first):
    log = with_limits(tmp_path, threshold=200)
    for tick in range(45):
        if tick == 30 + lives_first:
            for late in range(5, 30)[::order]:
                log.save_late(verdict(log.site, late, 900))
        log.save(verdict(log.site, tick, 900, [(0, 1)] * (5 <= tick < 30)))
        if tick == 3:
            log.save_note(encode_note(Act(b"1", (alarm,), "", "")))
        if tick == 15:
            log.save_note(msgpack.encode(Started("a", None, True, (16, log.tip.notes))))
    assert len(rises(log, alarm.split("-")[0])) == 2
