"""An outlier alarm clears only on proof, and none is made up."""

import itertools
import sys
from copy import copy

import numpy as np
import pytest
from msgspec import structs

from harness.damaged_sites import DamagedSite, HarshSite, NearSite, StraySite, UnseenSite, WideSite
from harness.known import known_issue
from harness.sites import with_cells, write_site
from harness.web.fake import Log, as_watched, decide, decide_exactly, served
from harness.web.helpers import answered, http, small_site, without
from oddspan.alarms.judged import is_among
from oddspan.alarms.outliers import STARVED_ROUNDS
from oddspan.alarms.rehearsal import alarmed_sensors
from oddspan.alarms.rules import Tracker
from oddspan.alarms.watched import wanted
from oddspan.log.decision import Explanation
from oddspan.log.values import Value
from oddspan.site.load import load_site

HANGERS, DECK, SLACK = 30, 20, 8
FIVE = [2, 5, 11, 14, 17]


@pytest.mark.parametrize("seed", [*range(30), 1122, 2010, 2376, 2847, 3670, 6830, 7830])
def test_whatever_the_damage_and_the_outages_no_alarm_clears_wrongly_and_none_is_made_up(tmp_path, seed):
    assert list(DamagedSite(tmp_path, seed).play()) == []


@pytest.mark.parametrize(
    "seed",
    [
        1,
        12,
        35,
        38,
        50,
        52,
        60,
        92,
        96,
        122,
        139,
        156,
        187,
        306,
        368,
        369,
        5261,
        6005,
        6187,
        6292,
        6517,
        6530,
        6559,
        7626,
        7658,
        8570,
        20071,
    ],
)
def test_nor_do_loads_warm_outages_dead_gauges_and_resets_clear_an_alarm_or_make_one_up(tmp_path, seed):
    assert list(HarshSite(tmp_path, seed).play()) == []


@pytest.mark.parametrize("seed", [8573, 8602])
def test_no_later_alarm_accuses_a_sensor_that_was_reset(tmp_path, seed):
    assert list(HarshSite(tmp_path, seed).play()) == []


def test_hangers_that_failed_alike_unseen_keep_the_alarms_that_an_outage_raises(tmp_path):
    assert list(HarshSite(tmp_path, 8088).play()) == []


@pytest.mark.parametrize("seed", [*range(16), 57, 73, 99, 141, 20049, 20406, 40086])
def test_neither_damage_that_was_never_listed_nor_a_new_zero_clears_an_alarm_or_makes_one_up(tmp_path, seed):
    assert list(UnseenSite(tmp_path, seed).play()) == []


def test_one_of_many_that_failed_unseen_keeps_the_alarm_that_noise_at_their_edge_raises(tmp_path):
    assert list(UnseenSite(tmp_path, 20282).play()) == []


@pytest.mark.parametrize("seed", [*range(6, 36), 63, 145, 172, 230, 260, 288])
def test_in_one_wide_crowd_every_sound_gauge_clears_and_no_repair_is_taken_for_growth(tmp_path, seed):
    assert list(WideSite(tmp_path, seed).play()) == []


ROUGH = known_issue("the bands show a fast change of temperature only roughly until neighbours are watched")


@ROUGH
def test_a_sound_gauge_that_an_outage_lists_while_it_cools_fast_clears(tmp_path):
    assert list(WideSite(tmp_path, 5).play()) == []


@known_issue("neighbours that are first heard under a load are off by that load")
def test_a_mended_gauge_whose_neighbours_were_first_followed_under_a_lorry_clears(tmp_path):
    assert list(WideSite(tmp_path, 50005).play()) == []


@ROUGH
@pytest.mark.parametrize("seed", [50045, 50147], ids=["it stands", "it is raised again"])
def test_a_rough_shift_neither_keeps_a_sound_gauge_in_alarm_nor_raises_it_again(tmp_path, seed):
    assert list(WideSite(tmp_path, seed).play()) == []


@pytest.mark.parametrize("seed", [*range(12), 53, 110, 159, 306])
def test_a_saved_leap_that_no_round_lists_does_not_move_home(tmp_path, seed):
    assert list(NearSite(tmp_path, seed).play()) == []


@pytest.mark.parametrize("seed", range(20))
def test_no_alarm_clears_at_damage_that_its_hanger_has_wandered_from_or_to_unlisted(tmp_path, seed):
    assert list(StraySite(tmp_path, seed).play()) == []


def bridge(rounds, deck=DECK):
    levels = [6000 + 7 * n % 100 for n in range(HANGERS)] + [1500 + 5 * n for n in range(deck)]
    return np.tile(np.array(levels, float), (rounds, 1))


class Played:
    """Rounds go through the rules. `edits` are by round. Relays cap their counts unless `counted`."""

    def __init__(
        self,
        folder,
        rows,
        named=(),
        gone=None,
        edits=None,
        counted=False,
        old=0,
        pins=(),
        resets=(),
        fields=lambda number: {},
        **alarms,
    ):
        sensors, channels = rows.shape[1], {"strain": {"unit": "a", "k": 5, "threshold": 200}}
        log = Log(write_site(folder, rows[:1], [(s, sensors) for s in range(sensors)], channels=channels))
        if alarms:
            settings = "".join(f"{key} = {value}\n" for key, value in alarms.items())
            log.edit(toml={"[channels": f"[alarms]\n{settings}[channels"})
        self.tracker, self.rises, self.cleared, self.saved = Tracker(), [], {}, []
        for number, row in enumerate(rows):
            if number in (edits or {}):
                log.edit(**edits[number])
            site = self.site = log.site
            row = np.rint(row - site.zeros(np.arange(sensors)) / site.channels[0].resolution)
            decision = decide_exactly(site, number, row, (gone or {}).get(number, ()))
            decision = as_watched(site, decision, row, {*named, *wanted(site, self.tracker, pins).sensors})
            (bands,) = decision.explanation.histograms
            bands = [structs.replace(band, at_least=band.count > 10 and not counted) for band in bands]
            stored = {"revision": site.revision, "version": 3 if number < old else decision.version}
            stored |= fields(number)
            self.saved.append(structs.replace(decision, explanation=Explanation([bands]), **stored))
            step = self.tracker.take(self.saved[-1], site)
            for sensor in (sensor for when, sensor in resets if when == number):
                self.tracker.reset(sensor, site)
            self.rises += [(number, rise.alarm.sensor) for rise in step.raised if rise.reading]
            self.cleared |= {each.sensor: step.endings.get(str(each)) for each in step.cleared}

    @property
    def active(self):
        return {sensor: remarks.hiding for sensor, remarks in self.tracker.outliers.remarks.items()}


def during(first, stop, *spans):
    return dict.fromkeys(range(first, stop), spans)


def test_an_outage_in_which_a_sixth_hanger_fails_clears_none_of_the_five(tmp_path):
    rows = bridge(60, deck=0)
    rows[5:, FIVE], rows[30:, SLACK] = 4000, 4000
    played = Played(tmp_path, rows, named=[SLACK], gone=during(30, 31, (0, HANGERS)))
    assert played.active == dict.fromkeys(FIVE, "joined") | {SLACK: "hides"}


@pytest.mark.parametrize("first", [7000, 3500, 1900], ids=["overloaded", "half way", "beside the deck"])
@pytest.mark.parametrize(
    ("evidence", "why"),
    [({"named": [SLACK]}, "moved"), ({"counted": True}, "moved"), ({}, "unknown")],
    ids=["its value", "the counts", "none"],
)
def test_a_hanger_that_leaps_and_then_snaps_keeps_its_alarm_and_one_that_is_mended_clears_on_evidence(
    tmp_path, first, evidence, why
):
    rows = bridge(50)
    rows[5:20, SLACK] = first
    assert Played(tmp_path / "mended", rows, **evidence).active == ({} if evidence else {SLACK: why})
    rows[20:, SLACK] = 1550
    assert Played(tmp_path / "snapped", rows, **evidence).active == {SLACK: why}


def test_a_place_at_which_a_hanger_was_hidden_is_not_its_home(tmp_path):
    rows = bridge(90, deck=0)
    rows[5:, FIVE], rows[5:20, SLACK], rows[40:, FIVE[:2]], rows[60:, 20:23] = 4000, 4000, 6000, 4000
    played = Played(tmp_path, rows, named=range(HANGERS))
    assert (played.cleared.keys(), sorted(played.active)) == ({*FIVE[:2]}, [*FIVE[2:], 20, 21, 22])
    assert [sensor for _, sensor in played.rises].count(FIVE[0]) == 1


@pytest.mark.parametrize("deck", [0, DECK])
@pytest.mark.parametrize("since", [0, 5], ids=["a crowd from the first round on", "seven fail at once"])
def test_a_thinned_crowd_is_excused_only_if_it_was_always_there(tmp_path, since, deck):
    rows = bridge(60, deck)
    rows[since:, :7] = 4000
    played = Played(tmp_path, rows, named=range(7), gone=during(20, 30, (4, 7)))
    assert [sensor for _, sensor in played.rises] == [0, 1, 2, 3]
    assert sorted(played.active) == ([0, 1, 2, 3] if since else [])
    assert all(played.active.values())


def hidden_in_the_deck(rounds):
    rows = bridge(rounds)
    rows[5:, SLACK], rows[15:, SLACK] = 5000, 1550
    return rows


@pytest.mark.parametrize("gap", [0, 10])
def test_neighbours_that_snap_are_not_taken_for_temperature(tmp_path, gap):
    rows = hidden_in_the_deck(90)
    for turn, sensor in enumerate((7, 9, 6)):
        rows[40 + gap * turn :, sensor] = 1550
    assert Played(tmp_path, rows, named=[SLACK]).active == {SLACK: "moved"}


@pytest.mark.parametrize("neighbours", [0, 3])
@pytest.mark.parametrize("outage", [False, True], ids=["a sudden load", "a warm outage"])
def test_a_shift_that_puts_the_deck_where_the_hangers_were_clears_only_the_mended(
    tmp_path, outage, neighbours
):
    rows = hidden_in_the_deck(90)
    rows[5:60, 20] = 8000
    rows[40:] += 4500
    rows[30:40] *= np.nan if outage else 1
    played = Played(tmp_path, rows, named=[SLACK, 20], watched_neighbours=neighbours)
    assert (played.active, 20 in played.cleared) == ({SLACK: "moved"}, True)


def test_a_load_on_a_slack_hanger_and_its_neighbours_is_no_cure(tmp_path):
    rows = hidden_in_the_deck(70)
    rows[40:, SLACK - 2 : SLACK + 3] += 4500
    assert Played(tmp_path, rows, named=[SLACK]).active[SLACK] == "unsure"


def test_a_reset_ends_the_alarm_of_a_gauge_that_is_mended_among_failed_neighbours(tmp_path):
    rows = bridge(80)
    rows[5:30, SLACK], rows[20:, [SLACK - 1, SLACK + 1, SLACK + 2]] = 7000, 3000
    assert Played(tmp_path / "left", rows, named=[SLACK]).active[SLACK] == "unsure"
    assert SLACK in Played(tmp_path / "reset", rows, named=[SLACK], resets=[(50, SLACK)]).cleared


def test_nothing_shows_that_a_hanger_is_back_while_all_sound_ones_are_missing(tmp_path):
    rows = hidden_in_the_deck(80)
    rows[40:] += 4500
    played = Played(tmp_path, rows, named=[SLACK], gone=during(30, 80, (0, SLACK), (SLACK + 1, HANGERS)))
    assert played.active == {SLACK: "unsure"}


def test_the_deck_does_not_pass_for_the_hangers_when_they_are_missing_by_turns(tmp_path):
    gone = during(5, 20, (HANGERS, HANGERS + DECK)) | during(20, 50, (0, SLACK), (SLACK + 1, HANGERS))
    assert list(Played(tmp_path, hidden_in_the_deck(50), named=[SLACK], gone=gone).active) == [SLACK]


def test_an_earlier_value_moves_with_its_crowd(tmp_path):
    rows = hidden_in_the_deck(40)
    rows[5:] += 4500
    assert Played(tmp_path, rows, named=[SLACK]).active == {SLACK: "moved"}


def test_a_new_zero_for_every_gauge_is_not_also_taken_for_temperature(tmp_path):
    rows = bridge(60, deck=0)
    rows[5:, SLACK] = 5000
    zeros = with_cells("zero", **{f"S{sensor}": "-1000" for sensor in range(HANGERS)})
    rows[40:, SLACK] = 6050
    assert list(Played(tmp_path, rows, named=[SLACK], edits={20: {"sensors": zeros}}).cleared) == [SLACK]


def test_a_new_zero_alone_accuses_no_sensor_that_was_never_listed(tmp_path):
    rows = bridge(40, deck=0)
    rows[5:, FIVE] = 5000
    played = Played(tmp_path, rows, named=[25], edits={20: {"sensors": with_cells("zero", S25="1050")}})
    assert [sensor for _, sensor in played.rises] == FIVE


def test_a_hanger_with_a_new_zero_still_alarms_when_it_later_fails_like_others(tmp_path):
    rows = bridge(50, deck=0)
    rows[5:, FIVE], rows[10:, 20], rows[20:, SLACK], rows[30:, SLACK] = 4000, 4300, 6556, 4500
    edits = {20: {"sensors": with_cells("zero", S8="500")}}
    assert Played(tmp_path, rows, named=[SLACK], edits=edits).active[SLACK] == "hides"


def test_a_crowd_that_shrinks_away_from_a_sensor_does_not_show_that_it_has_moved(tmp_path):
    rows = np.column_stack([bridge(50, deck=0), np.tile(np.arange(6100.0, 6950, 25), (50, 1))])
    rows[:, -7:] = 7000 + np.array([-160, -40, -20, 0, 20, 40, 160])
    rows[10:, HANGERS:-7], rows[20:, [-7, -1]] = 6050, [6900, 7100]
    played = Played(tmp_path, rows, named=range(64))
    assert {sensor for _, sensor in played.rises} <= {57, 63}


def with_dead_gauges(rounds):
    return np.column_stack([bridge(rounds, deck=0)] * 2 + [np.full((rounds, 6), np.nan)])


@pytest.mark.parametrize("named", [FIVE, [*FIVE, SLACK, 25]], ids=["unnamed", "named"])
def test_a_sensor_that_returns_elsewhere_excuses_no_hanger_though_dead_gauges_leave_it_unproved(
    tmp_path, named
):
    rows = with_dead_gauges(50)
    rows[:, FIVE], rows[20:, SLACK], rows[19, 25] = 5550, 5550, np.nan
    assert Played(tmp_path, rows, named=named).cleared == {}


def test_a_sixth_hanger_that_comes_back_slack_excuses_none_that_failed_before_it_went_missing(tmp_path):
    rows = with_dead_gauges(50)
    rows[5:, FIVE], rows[10:20, SLACK], rows[20:, SLACK], rows[5, 25] = 4500, np.nan, 4500, np.nan
    assert Played(tmp_path, rows, named=[SLACK]).cleared.keys().isdisjoint(FIVE)


def test_gauges_that_stay_dead_keep_no_alarm_of_a_lone_crowd_from_clearing(tmp_path):
    rows = with_dead_gauges(80)
    rows[:20, SLACK] = 8000
    assert Played(tmp_path, rows).cleared == {SLACK: None}


def test_dead_gauges_that_return_as_a_crowd_of_their_own_are_not_accused(tmp_path):
    rows = with_dead_gauges(120)
    rows[70:, -6:], rows[80:, SLACK], rows[90:, SLACK] = 1500, 4000, 1500
    assert {sensor for _, sensor in Played(tmp_path, rows, named=range(66)).rises} == {SLACK}


def test_an_alarm_that_was_reset_is_not_raised_anew_until_its_sensor_moves(tmp_path):
    rows = bridge(110, deck=0)
    rows[5:, FIVE], rows[15:, SLACK], rows[70:90, SLACK] = 5000, 5000, 6000
    played = Played(tmp_path, rows, named=[*FIVE, SLACK], resets=[(30, SLACK)])
    assert [number for number, sensor in played.rises if sensor == SLACK] == [17, 92]


def after_a_lorry(folder, then=0):
    rows = bridge(70)
    rows[19, :15] += 700
    rows[20:35, SLACK] += 3000
    rows[35:, SLACK] += then
    return Played(folder, rows, named=[SLACK])


def test_a_value_that_was_read_under_a_lorry_is_no_home(tmp_path):
    played = after_a_lorry(tmp_path)
    assert played.rises == [(22, SLACK)]
    assert played.active.get(SLACK) in ("unknown", None)


def test_a_gauge_that_failed_just_after_a_lorry_clears_when_it_is_mended(tmp_path):
    assert after_a_lorry(tmp_path).active == {}


def test_one_that_then_snaps_keeps_its_alarm(tmp_path):
    assert after_a_lorry(tmp_path, -4500).active == {SLACK: "moved"}


def mended_after_an_upgrade(folder):
    rows = bridge(70)
    rows[5:45, FIVE], rows[15:45, SLACK] = 4000, 4000
    return Played(folder, rows, named=[*FIVE, SLACK], old=30)


def test_a_hanger_that_has_left_those_that_it_hid_is_not_said_to_hide_sound_ones(tmp_path):
    assert mended_after_an_upgrade(tmp_path).active.get(SLACK) in ("unknown", None)


def test_a_hanger_that_hid_others_before_an_upgrade_clears_when_it_is_mended(tmp_path):
    assert mended_after_an_upgrade(tmp_path).active == {}


def test_one_that_snaps_after_the_upgrade_keeps_its_alarm(tmp_path):
    rows = bridge(70)
    rows[5:45, FIVE], rows[15:45, SLACK], rows[45:, SLACK] = 4000, 4000, 1550
    assert Played(tmp_path, rows, named=[*FIVE, SLACK], old=30).active == {SLACK: "moved"}


@pytest.mark.parametrize("rounds", [1, 5])
def test_an_outage_of_the_crowd_that_hides_a_hanger_raises_nothing(tmp_path, rounds):
    gone = during(40, 40 + rounds, (HANGERS, HANGERS + DECK))
    played = Played(tmp_path, hidden_in_the_deck(70), named=range(50), gone=gone)
    assert (played.active, played.rises[-1]) == ({SLACK: "moved"}, (17, SLACK))


def test_a_load_that_brings_a_whole_crowd_to_a_stuck_gauge_accuses_nobody(tmp_path):
    rows = bridge(50)
    rows[20:, :HANGERS] += 1000
    rows[5:, SLACK] = 7050
    assert {sensor for _, sensor in Played(tmp_path, rows, named=range(50)).rises} == {SLACK}


def test_a_saved_leap_straight_into_the_deck_is_remembered_when_an_outage_lists_the_hanger(tmp_path):
    rows = bridge(60)
    rows[5:, SLACK] = 1550
    played = Played(tmp_path, rows, named=[SLACK], gone=during(20, 25, (HANGERS, HANGERS + DECK)))
    assert list(played.active) == [SLACK]


def test_five_hangers_that_lose_little_do_not_clear_when_a_sixth_joins_them(tmp_path):
    rows = bridge(50, deck=0)
    rows[:, [*FIVE, SLACK]] = 5990
    rows[5:, FIVE], rows[20:, SLACK] = 5700, 5700
    assert Played(tmp_path, rows, named=FIVE).cleared == {}


def test_a_hanger_that_leaves_the_only_crowd_to_hide_others_alarms_though_their_distance_was_short(tmp_path):
    rows = bridge(60, deck=0)
    rows[5:, FIVE], rows[10:, 20], rows[30:, SLACK] = 4000, 4300, 4000
    assert Played(tmp_path, rows, named=[SLACK]).active[SLACK] == "hides"


def test_lone_spikes_do_not_raise_a_hidden_alarm_again(tmp_path):
    rows = hidden_in_the_deck(80)
    rows[40::10, SLACK] = 1900
    assert Played(tmp_path, rows, named=[SLACK]).rises[-1] == (17, SLACK)


def test_an_outage_that_takes_one_crowd_and_splits_another_moves_no_home(tmp_path):
    deck = [*range(500, 1350, 50), *[250, 350, 440] * 40, *[1350, 1450, 1540] * 40]
    rows = np.tile(np.array([6000] * 9 + deck, float), (70, 1))
    rows[5:, 3], rows[20:, 3] = 5000, 1500
    assert list(Played(tmp_path, rows, named=[3], gone=during(40, 70, (0, 3), (4, 26))).active) == [3]


@pytest.mark.parametrize("loaded", [slice(HANGERS), slice(HANGERS, None)], ids=["the hangers", "the deck"])
def test_a_load_that_lists_a_hidden_hanger_for_a_round_accuses_none_of_its_hiders(tmp_path, loaded):
    rows = hidden_in_the_deck(60)
    rows = np.column_stack([rows[:, :HANGERS], np.tile(np.arange(1150.0, 1950, 10), (60, 1))])
    rows[40, loaded] += 1000
    assert {sensor for _, sensor in Played(tmp_path, rows, named=range(110)).rises} == {SLACK}


@pytest.mark.parametrize("touching", [0, 120])
def test_crowds_that_once_touched_are_not_taken_for_one(tmp_path, touching):
    rows = bridge(190, deck=60)
    rows[touching, HANGERS:] += 4400
    rows[150:, SLACK], rows[160:, SLACK] = 4000, 1550
    gone = during(145, 190, (0, SLACK), (SLACK + 1, HANGERS))
    assert list(Played(tmp_path, rows, gone=gone).active) == [SLACK]


def test_an_excuse_does_not_outlast_a_move(tmp_path):
    rows = bridge(130)
    rows[:, HANGERS:] += 3300
    rows[30:, SLACK], rows[40:, SLACK] = 5450, 4850
    rows += (20 * (np.arange(130) - 45)).clip(0, 1200)[:, None]
    others = (0, SLACK), (SLACK + 1, HANGERS)
    gone = during(10, 20, *others) | during(23, 130, *others)
    assert SLACK not in Played(tmp_path, rows, named=[SLACK], gone=gone).cleared


def test_gauges_that_were_listed_beside_a_slack_hanger_are_not_accused_later(tmp_path):
    rows = bridge(150, deck=10)
    rows[12:, SLACK], rows[20:, SLACK] = 5000, 1520
    played = Played(tmp_path, rows, named=range(40), gone=during(10, 30, (HANGERS + 2, HANGERS + 10)))
    assert list(played.active) == [SLACK]


def test_a_warm_outage_from_which_some_never_return_keeps_no_mended_gauge_in_alarm(tmp_path):
    rows = bridge(90, deck=0)
    rows[5:70, SLACK] -= 1500
    rows[20:40], rows[30:, 22:] = np.nan, np.nan
    rows[40:] += 600
    assert SLACK in Played(tmp_path, rows).cleared


def test_a_small_crowd_with_outliers_at_its_edges_is_not_taken_for_damage(tmp_path):
    rows = bridge(40, deck=7)
    rows[:, HANGERS:] = 1500 + np.array([-160, -40, -20, 0, 20, 40, 160])
    rows[10:, [HANGERS, -1]] += [20, -20]
    played = Played(tmp_path, rows, named=range(37))
    assert [sensor for _, sensor in played.rises] == [HANGERS, HANGERS + 6]


def test_more_than_k_hangers_that_are_all_listed_from_the_start_have_no_home_in_the_deck(tmp_path):
    rows = bridge(40)[:, HANGERS - 8 :]
    rows[:, :8], rows[15:, 0] = np.arange(5700, 6400, 90), 1550
    assert 0 in Played(tmp_path, rows).active


def test_a_value_under_a_load_is_no_home_once_a_later_one_gainsays_it(tmp_path):
    rows, gauge = bridge(60), HANGERS + 5
    rows[20:22, HANGERS:] += 4500
    rows[25:, gauge], rows[40:, gauge] = 3750, 6050
    assert list(Played(tmp_path, rows, named=[gauge]).active) == [gauge]


def mass_revision(rows):
    """Every sensor gets a new zero in round 10. Three have their letters at once, and the rest take turns."""
    sensors = rows.shape[1]
    zeros = with_cells("zero", **{f"S{sensor}": "5" for sensor in range(sensors)})
    gone = {10 + turn: [(3, sensors - 2 * turn)] for turn in range(6)}
    return {"edits": {10: {"sensors": zeros}}, "gone": gone}


def test_the_few_that_have_their_letters_raise_no_alarm_for_looking_sparse(tmp_path):
    rows = bridge(30)
    assert Played(tmp_path / "letters", rows, **mass_revision(rows)).rises == []
    assert len(Played(tmp_path / "outage", rows, gone=mass_revision(rows)["gone"]).rises) >= 3


def test_damage_during_a_large_revision_alarms_once_the_letters_are_through_or_have_stopped(tmp_path):
    rows = bridge(30)
    rows[10:, 0] = 9000
    assert Played(tmp_path / "through", rows, **mass_revision(rows)).rises == [(16, 0)]
    stopped = mass_revision(rows) | {"gone": during(10, 30, (10, HANGERS + DECK))}
    assert Played(tmp_path / "stopped", rows, **stopped).rises == [(13, 0)]


def test_an_incomplete_round_that_heard_a_sensor_ends_its_absence(tmp_path):
    site, tracker = small_site(tmp_path), Tracker()
    tracker.take(decide(site, 0, unreached=[(4, 5)]), site)
    (run,) = tracker.take(decide(site, 1, status="incomplete"), site).ended
    assert run == ("unreached", 4, 5, 0, 0)


RENAMED = {
    "toml": {'"strain"': '"force"'},
    "sensors": lambda rows: [row | {"channel": "force"} for row in rows],
}


@pytest.mark.parametrize(
    "edit",
    [
        {"sensors": with_cells("zero", S40="5")},
        {"toml": {"k = 5": "k = 4"}},
        {"toml": {"threshold = 200": "threshold = 1200"}},
        RENAMED,
    ],
    ids=["another zero", "k", "threshold", "name"],
)
def test_a_revision_does_not_excuse_a_hanger_that_snaps_while_it_is_unreached(tmp_path, edit):
    played = Played(tmp_path, hidden_in_the_deck(50), [SLACK], during(12, 20, (SLACK, SLACK + 1)), {14: edit})
    assert played.active == {SLACK: "moved"}


def test_a_distance_that_absent_sensors_lengthen_hides_no_later_growth(tmp_path):
    rows = bridge(60)
    rows[5:, SLACK], rows[40:, SLACK] = 5400, 4300
    edits, gone = (
        {20: {"sensors": with_cells("zero", S0="5")}},
        during(20, 25, (0, SLACK), (SLACK + 1, HANGERS)),
    )
    assert Played(tmp_path, rows, gone=gone, edits=edits).rises == [(7, SLACK), (42, SLACK)]


def test_growth_in_the_round_of_the_sensors_own_new_zero_is_not_lost(tmp_path):
    rows = bridge(40)
    rows[5:, SLACK], rows[20:, SLACK] = 5400, 4000
    edits = {20: {"sensors": with_cells("zero", S8="5")}}
    assert Played(tmp_path, rows, edits=edits).rises == [(7, SLACK), (22, SLACK)]


@pytest.mark.parametrize("threshold", ["0.2", "0.25"])
def test_a_new_unit_is_no_growth_and_keeps_no_alarm_from_clearing(tmp_path, threshold):
    rows, toml = bridge(60, deck=0), {'"a"': '"b"', "n = 1": "n = 0.001", "= 200": f"= {threshold}"}
    rows[5:40, SLACK] = 5000
    played = Played(tmp_path, rows, edits={20: {"toml": toml}})
    assert (played.rises, played.cleared) == ([(7, SLACK)], {SLACK: None})


def test_a_threshold_that_is_put_right_ends_the_alarms_that_it_would_not_have_raised(tmp_path):
    rows = bridge(80) + np.random.default_rng(0).integers(-40, 40, (80, HANGERS + DECK))
    edits = {5: {"toml": {"threshold = 200": "threshold = 6"}}, 40: {"toml": {"= 6": "= 200"}}}
    played = Played(tmp_path, rows, edits=edits)
    assert len(played.cleared) > 40
    assert (played.active, [rise for rise in played.rises if rise[0] >= 40]) == ({}, [])


def test_the_revision_that_ended_an_alarm_is_named_and_none_is_for_a_recovery(tmp_path):
    rows = bridge(50, deck=0)
    rows[5:, SLACK], rows[5:22, 20] = 5600, 8000
    edits = {20: {"toml": {"= 200": "= 500"}}, 25: {"sensors": with_cells("zero", S0="5")}}
    cleared = Played(tmp_path, rows, edits=edits).cleared
    assert (cleared[SLACK][:2], cleared[20]) == ((1, "threshold"), None)


def test_without_watching_the_verdict_clears_though_other_values_come_by_name(tmp_path):
    rows = bridge(40)
    rows[5:15, SLACK] = 5000
    assert Played(tmp_path, rows, named=[0], watched_sensors=0).cleared == {SLACK: None}


def test_the_neighbours_of_pins_do_not_keep_an_alarm_from_its_value(tmp_path):
    rows = bridge(40, deck=0)
    rows[:, FIVE], rows[5:15, SLACK] = [1000, 2000, 3000, 8000, 9000], 5500
    assert Played(tmp_path, rows, pins=[22, 27], watched_sensors=12).cleared == {SLACK: None}


def test_an_alarm_for_which_pins_leave_no_room_says_so(tmp_path):
    rows = bridge(20 + STARVED_ROUNDS, deck=0)
    rows[5:15, SLACK] = 5000
    assert Played(tmp_path, rows, pins=[0, 1], watched_sensors=2).active == {SLACK: "unwatched"}


@pytest.mark.parametrize(("then", "active"), [(1550, {SLACK: "moved"}), (6050, {})], ids=["snaps", "mended"])
def test_an_alarm_that_an_earlier_version_raised_comes_under_the_present_rules(tmp_path, then, active):
    rows = bridge(50)
    rows[5:, SLACK], rows[30:, SLACK] = 7000, then
    assert Played(tmp_path / "upgraded", rows, named=[SLACK], old=20).active == active
    assert Played(tmp_path / "old", rows, named=[SLACK], old=50).active == {}


@pytest.mark.parametrize(
    ("edit", "active"),
    [(RENAMED, [SLACK]), ({"sensors": with_cells("zero", S8="-4500")}, [])],
    ids=["a channel's new name", "its new zero"],
)
def test_a_revision_just_before_the_upgrade_ends_an_alarm_only_if_it_changed_that_sensor(
    tmp_path, edit, active
):
    played = Played(tmp_path, hidden_in_the_deck(60), named=[SLACK], edits={30: edit}, old=35)
    assert [*played.active] == active


def test_an_operator_can_reset_a_hidden_alarm_and_no_other(tmp_path):
    with served(small_site(tmp_path), tmp_path) as cluster:
        url, body = f"{cluster.urls[0]}/api", {"alarms": ["outlier-4-2"], "operator": "day shift"}
        cluster.save(outliers={4: (4000, 100)}, times=3)
        assert http.post(f"{url}/alarms/reset", json=body).status_code == 409
        cluster.save(values=[Value(4, 5000, None)], times=30)
        (alarm,) = answered(f"{url}/alarms")["alarms"]
        assert "reset the alarm" in alarm["reason"]
        assert alarm["escalated"]["reading"] == {
            "sensor": "S4",
            "value": 500,
            "distance": None,
            "certain": False,
        }
        http.post(f"{url}/alarms/reset", json=body).raise_for_status()
        cluster.save(values=[Value(4, 5000, None)], times=10)
        assert [each["change"] for each in answered(f"{url}/events")][-3:] == ["hidden", "reset", "cleared"]
        assert answered(f"{url}/alarms")["alarms"] == []


def test_rounds_may_skip_more_revisions_than_python_can_recurse(tmp_path):
    site = small_site(tmp_path)
    for number in range(1, 1200):
        previous, site = site, copy(site)
        site.previous, site.revision = previous, number
    tracker = Tracker()
    tracker.take(decide_exactly(site, 0, np.zeros(40)), site)
    assert tracker.revision == 1199


def test_a_rehearsal_has_a_verdict_for_each_channel_of_the_site(tmp_path, monkeypatch):
    site, take, shapes = small_site(tmp_path), Tracker.take, []

    def spy(tracker, decision, site):
        shapes.append([[each.sensor for each in channel.threshold] for channel in decision.channels])
        return take(tracker, decision, site)

    monkeypatch.setattr(Tracker, "take", spy)
    assert alarmed_sensors(site, np.array([5]), np.full((3, 1), 99, np.float32), 50) == [5]
    assert shapes == [[[], [5]]] * 3


def test_another_channels_missing_readings_do_not_blur_the_crowd_that_a_hanger_has_left(tmp_path):
    rows, sensors = np.column_stack([bridge(40), np.zeros((40, 10))]), HANGERS + DECK + 10
    rows[5:20, SLACK], rows[::2, -1] = 7000, np.nan
    channels = {name: {"k": 5, "threshold": 200} for name in ("strain", "tilt")}
    links, channel_of = [(s, sensors) for s in range(sensors)], np.arange(sensors) // (HANGERS + DECK)
    site, tracker = write_site(tmp_path, rows, links, channels=channels, channel_of=channel_of), Tracker()
    for number, row in enumerate(rows):
        decision = as_watched(site, decide_exactly(site, number, row), row, wanted(site, tracker, ()).sensors)
        tracker.take(decision, site)
        assert (SLACK in tracker.outliers.courses) == (7 <= number < 29)


def test_a_hanger_that_leapt_into_the_decks_readings_keeps_the_alarm_that_their_outage_raises(tmp_path):
    rows = bridge(60)
    rows[10:, SLACK] = 1550
    played = Played(tmp_path, rows, gone=during(20, 30, (HANGERS, HANGERS + DECK)))
    if [sensor for _, sensor in played.rises] != [SLACK]:
        pytest.fail("the outage raised no alarm")
    assert SLACK not in played.cleared


def test_a_sound_deck_gauge_that_an_outage_leaves_alone_gives_the_same_log_as_that_hanger(tmp_path):
    """So no rule can keep the one's alarm, and clear the other's. Here it is an unheard sensor that leapt."""
    damaged = bridge(60)
    damaged[10:, SLACK] = 1550
    sound, other = damaged.copy(), HANGERS + 10
    sound[:, [SLACK, other]] = damaged[:, [other, SLACK]]
    assert len({*sound[:, SLACK]}) == 1 < len({*damaged[:, SLACK]})
    gone = during(20, 30, (HANGERS, HANGERS + DECK))
    one, two = (
        Played(tmp_path / name, rows, gone=gone, counted=True)
        for name, rows in (("a", damaged), ("b", sound))
    )
    assert [each.encode() for each in one.saved] == [each.encode() for each in two.saved]
    assert ([sensor for _, sensor in two.rises], two.active) == ([SLACK], {SLACK: "unknown"})


def test_with_a_value_from_hours_before_that_gauge_clears(tmp_path):
    rows = bridge(300)
    rows[5:250, HANGERS], rows[250:260, HANGERS + 1 :] = np.nan, np.nan
    played = Played(tmp_path, rows, named=[HANGERS])
    assert (played.rises, played.active) == ([(252, HANGERS)], {})


@known_issue("with no value from before the leap, it reads like a deck gauge that failed and was mended")
def test_a_hanger_whose_first_saved_value_is_among_the_decks_readings_has_no_home_there(tmp_path):
    rows = bridge(60)
    rows[:10, SLACK], rows[10:, SLACK], rows[20:30, SLACK] = np.nan, 1550, 500
    played = Played(tmp_path, rows, named=[SLACK], unreached_rounds=20)
    if played.rises[0] != (22, SLACK):
        pytest.fail("it raised no alarm")
    assert SLACK not in played.cleared


def with_unseen_damage():
    """Seven hangers fail alike in round 10, and no verdict lists them."""
    rows = bridge(90)
    rows[10:, [*FIVE, SLACK, 20]] -= 2000
    return rows


@pytest.mark.parametrize("way", [1, 12], ids=["leaps", "creeps"])
@pytest.mark.parametrize(("unheard", "why"), [(True, "unsure"), (False, "torn")], ids=["unsaved", "saved"])
def test_a_hanger_that_leaves_unseen_damage_and_falls_back_into_it_keeps_its_alarm(
    tmp_path, way, unheard, why
):
    rows = with_unseen_damage()
    rows[: 10 * unheard, SLACK] = np.nan
    rows[20:50, SLACK] -= np.minimum(np.arange(1, 31) / way, 1) * 600
    played = Played(tmp_path, rows, pins=[SLACK], unreached_rounds=20)
    assert (played.cleared, played.active) == ({}, {SLACK: why})


@pytest.mark.parametrize("saved", [True, False], ids=["saved", "unsaved"])
@pytest.mark.parametrize("upgrade", [20, 31, 40], ids=["before its alarm", "on the way to it", "during it"])
def test_so_does_one_whose_damage_came_before_the_upgrade(tmp_path, upgrade, saved):
    rows = with_unseen_damage()
    rows[30:50, SLACK] -= 600
    rows[: 0 if saved else 10, SLACK] = np.nan
    assert [*Played(tmp_path, rows, old=upgrade, pins=[SLACK], unreached_rounds=20).active] == [SLACK]


@pytest.mark.parametrize(("then", "active"), [(1550, {SLACK: "moved"}), (6056, {})], ids=["snaps", "mended"])
def test_a_sensor_that_is_on_its_way_to_an_alarm_at_the_upgrade_keeps_its_earlier_value(
    tmp_path, then, active
):
    rows = bridge(60)
    rows[19:, SLACK], rows[30:, SLACK] = 1900, then
    assert Played(tmp_path, rows, old=20, named=[SLACK]).active == active


def test_a_hanger_that_began_slack_among_the_cables_and_was_mended_has_no_home_there(tmp_path):
    rows = bridge(90)
    rows[:, HANGERS:] += 2800
    rows[:20, SLACK], rows[40:60, SLACK], rows[60:, SLACK] = 4340, 5150, 4340
    assert [*Played(tmp_path, rows, pins=[SLACK]).active] == [SLACK]


def test_nor_has_one_that_fails_again_just_after_its_repair(tmp_path):
    rows = np.tile(np.linspace(5500, 6500, HANGERS), (90, 1))
    rows[:, SLACK] = 5600
    rows[28:30, SLACK], rows[30:60, SLACK] = 6300, 2000
    assert [*Played(tmp_path, rows, pins=[SLACK]).active] == [SLACK]


def test_a_gauge_that_is_back_in_a_channel_with_unseen_damage_clears_once_that_is_mended(tmp_path):
    rows = with_unseen_damage()
    rows[20:30, 25] += 600
    rows[60:] = bridge(30)
    assert Played(tmp_path / "a", rows[:60], pins=[25]).active == {25: "unsure"}
    assert Played(tmp_path / "b", rows, pins=[25]).active == {}


def test_a_home_from_before_the_unseen_damage_still_counts(tmp_path):
    rows = with_unseen_damage()
    rows[5:30, 25] += 600
    assert [*Played(tmp_path, rows, pins=[25]).cleared] == [25]


def wide_crowd(rounds):
    return np.tile(np.linspace(5550, 6450, 61), (rounds, 1))


@pytest.mark.parametrize("cause", ["go missing", "fail"])
def test_a_gauge_that_never_moved_clears_when_those_that_read_like_it_are_back(tmp_path, cause):
    rows = wide_crowd(60)
    rows[20:32, 40:60] += np.nan if cause == "go missing" else 2000 + 300 * np.arange(20)
    played = Played(tmp_path, rows, named=range(61))
    assert (22, 60) in played.rises
    assert played.active == {}


def mended_in_a_wide_crowd(folder, before, then=0, beside=0):
    """`before` is added to its readings in the ten rounds before it fails, and to so many on each side."""
    rows, moved = wide_crowd(70), range(SLACK - beside, SLACK + beside + 1)
    rows[10:20, moved] += np.reshape(before, (-1, 1))
    rows[20:40, SLACK] -= 2000
    rows[40:, SLACK] += then
    return Played(folder, rows, named=moved)


@pytest.mark.parametrize(("load", "beside"), [(350, 0), (350, 2), (450, 2), (700, 2)])
def test_a_hanger_that_fails_under_a_lorry_clears_when_it_is_mended(tmp_path, load, beside):
    played = mended_in_a_wide_crowd(tmp_path, [0] * 9 + [load], beside=beside)
    assert (played.rises, played.active) == ([(22, SLACK)], {})


def test_a_leap_that_no_neighbour_is_known_to_have_shared_is_not_taken_for_a_lorry(tmp_path):
    played = mended_in_a_wide_crowd(tmp_path, [0] * 9 + [450])
    assert (played.rises, played.active) == ([(22, SLACK)], {SLACK: "aside"})


@pytest.mark.parametrize("rounds", [1, 2, 10])
def test_a_hanger_that_read_low_before_it_failed_does_not_clear_there(tmp_path, rounds):
    rows = wide_crowd(70)
    rows[20 - rounds :, 55], rows[20:40, 55] = 5600, 3000
    assert Played(tmp_path, rows, named=[55]).active == {55: "aside"}


def test_an_overshoot_past_home_is_no_repair(tmp_path):
    assert mended_in_a_wide_crowd(tmp_path, 0, then=750).active == {SLACK: "aside"}


@pytest.mark.parametrize("way", [1, 4, 200], ids=["at once", "in four rounds", "slowly"])
def test_a_loss_that_temperature_makes_up_for_does_not_move_home(tmp_path, way):
    rows = bridge(70 + way)
    rows[:, HANGERS:] += 3800
    rows += np.interp(range(70 + way), (20, 20 + way), (0, 700))[:, None]
    rows[21:, SLACK] = rows[21:, HANGERS + 10]
    rows[30 + way : 45 + way, SLACK] -= 800
    played = Played(tmp_path, rows, named=[SLACK])
    assert (played.cleared, played.active) == ({}, {SLACK: "torn"})


def test_a_hanger_that_was_mended_for_a_while_has_no_home_at_its_damage_before_and_after(tmp_path):
    rows = bridge(90)
    rows[:, SLACK] = 1550
    rows[10:20, SLACK], rows[40:60, SLACK] = 6050, 500
    assert Played(tmp_path, rows, pins=[SLACK]).active == {SLACK: "torn"}


@pytest.mark.parametrize("hangers", [1, 6], ids=["alone", "with all the others"])
def test_a_hanger_that_leaves_no_crowd_behind_has_no_home_where_it_went(tmp_path, hangers):
    rows = bridge(150)[:, HANGERS - 6 :]
    rows[10:, :hangers], rows[100:120, 0] = 1550, 500
    assert Played(tmp_path, rows, pins=[0]).active[0] == "torn"


@pytest.mark.parametrize(("stays", "active"), [(0, {}), (50, {SLACK: "aside"})], ids=["a jam", "they stay"])
def test_a_long_move_that_its_neighbours_share_leaves_one_home_if_they_return_too(tmp_path, stays, active):
    rows, beside = wide_crowd(90), [SLACK - 2, SLACK - 1, SLACK + 1, SLACK + 2]
    rows[10:20, SLACK] += 450
    rows[10 : 20 + stays, beside] += 450
    rows[40:50, SLACK] -= 2000
    assert Played(tmp_path, rows, named=range(61)).active == active


def test_a_gauge_may_be_listed_under_a_higher_threshold_just_after_a_load_has_swayed(tmp_path):
    rows = wide_crowd(40)
    rows[20:, SLACK - 2 : SLACK + 3] += 450
    rows[21, SLACK - 2 : SLACK + 3] += 300
    rows[23:, SLACK] = 9000
    edits = {23: {"toml": {"threshold = 200": "threshold = 300"}}}
    assert Played(tmp_path, rows, named=range(61), edits=edits).rises == [(25, SLACK)]


@pytest.mark.parametrize("missing", [1, 100], ids=["for a round", "for good"])
def test_an_old_anchor_is_not_moved_onto_damage_while_others_are_missing(tmp_path, missing):
    rows = bridge(240)
    rows[10:140, SLACK], rows[140:, SLACK], rows[210:220, SLACK] = np.nan, 1550, 500
    rows[140 : 140 + missing, 15:HANGERS] = np.nan
    assert Played(tmp_path, rows, named=[SLACK]).active == {SLACK: "torn"}


def test_a_value_from_hours_before_shows_that_a_hanger_which_an_outage_lists_is_no_deck_gauge(tmp_path):
    rows = bridge(300)
    rows[5:250, SLACK], rows[250:, SLACK] = np.nan, 1550
    rows[250:260, HANGERS:] = np.nan
    played = Played(tmp_path, rows, named=[SLACK])
    assert (played.rises, played.active) == ([(252, SLACK)], {SLACK: "torn"})


def test_a_load_that_had_passed_adds_nothing_to_home(tmp_path):
    rows = wide_crowd(70)
    rows[18, 50] -= 600
    rows[20:, 50], rows[40:, 50] = 4000, rows[18, 50]
    assert Played(tmp_path, rows, named=[50]).active == {50: "aside"}


def test_a_repair_to_elsewhere_in_the_only_crowd_is_no_growth_and_asks_for_a_reset(tmp_path):
    played = mended_in_a_wide_crowd(tmp_path, 450)
    assert (played.rises, played.active) == ([(22, SLACK)], {SLACK: "aside"})


def test_an_earlier_value_moves_with_the_only_crowd(tmp_path):
    rows = wide_crowd(70) - np.interp(range(70), (10, 20), (0, 500))[:, None]
    rows[10:20, SLACK] = np.nan
    rows[20:40, SLACK] -= 2000
    played = Played(tmp_path, rows, named=[SLACK])
    assert (played.rises, played.active) == ([(22, SLACK)], {})


def damaged_from_the_start():
    rows = bridge(70)
    rows[:, SLACK], rows[40:, SLACK] = 4000, 1550
    return rows


def test_a_hanger_that_was_damaged_from_the_start_is_raised_again_when_it_goes_slack(tmp_path):
    assert Played(tmp_path, damaged_from_the_start()).rises == [(2, SLACK), (42, SLACK)]


@pytest.mark.parametrize("snaps", [True, False])
def test_a_hanger_that_snaps_just_after_a_reset_is_raised_again(tmp_path, snaps):
    rows = damaged_from_the_start()
    rows[20 : 40 if snaps else None, SLACK] = 6050
    played = Played(tmp_path, rows, resets=[(35, SLACK)])
    assert played.rises == [(2, SLACK), (22, SLACK), (42, SLACK)][: 2 + snaps]
    assert (SLACK in played.active) == snaps


def test_after_a_reset_the_old_place_is_home_no_more(tmp_path):
    rows = hidden_in_the_deck(90)
    rows[60:66, SLACK] += 1500
    played = Played(tmp_path, rows, named=[SLACK], resets=[(30, SLACK)])
    assert ([rise for rise in played.rises if rise[0] > 30], played.active) == ([(62, SLACK)], {})


def test_a_hanger_that_goes_slack_again_just_after_a_reset_does_not_clear_at_its_old_home(tmp_path):
    rows = bridge(90)
    rows[:, SLACK], rows[10:20, SLACK], rows[20:40, SLACK] = 1550, 4000, 6050
    played = Played(tmp_path, rows, named=[SLACK], resets=[(35, SLACK)])
    assert (played.rises[-1], played.active) == ((42, SLACK), {SLACK: "moved"})


def test_the_value_that_a_reset_declared_right_outlives_its_alarm(tmp_path):
    rows = bridge(100)
    rows[:, SLACK], rows[:20, SLACK], rows[20:46, SLACK], rows[60:70, SLACK] = 1550, 4000, 6050, 500
    played = Played(tmp_path, rows, named=[SLACK], resets=[(35, SLACK)])
    assert ((62, SLACK) in played.rises, [*played.active]) == (True, [SLACK])


@pytest.mark.parametrize("reset", range(30, 54, 4))
def test_a_reset_ends_an_alarm_though_its_neighbours_feel_the_days_heat_more(tmp_path, reset):
    """The records are hourly, and the gauge has been moved to the deck."""
    rows, day = hidden_in_the_deck(reset + 11), np.sin(np.arange(reset + 11) * np.pi / 12)
    rows += day[:, None] * np.where(rows > 4000, 700, 300)
    assert SLACK in Played(tmp_path, rows, named=[SLACK], resets=[(reset, SLACK)]).cleared


def retired_and_put_back(folder, rows, times=((30, 40),), old=0, edits=None, **zero):
    whole = {}

    def retire(table):
        return lambda rows: [
            each for each in whole.setdefault(table, rows) if f"S{SLACK}" not in each.values()
        ]

    out = {table: retire(table) for table in ("sensors", "links")}
    back = {
        "sensors": lambda _: with_cells("zero", **zero)(whole["sensors"]),
        "links": lambda _: whole["links"],
    }
    edits = dict(edits or {})
    for first, stop in times:
        rows[first:stop, SLACK] = np.nan
        edits |= {first: out, stop: back}
    return Played(folder, rows, named=[SLACK], edits=edits, old=old, unreached_rounds=20)


@pytest.mark.parametrize("upset", ["a lorry", "a listing", "retired again", "the upgrade", "a later upgrade"])
def test_nothing_that_meets_it_as_it_is_put_back_keeps_that_alarm_from_rising(tmp_path, upset):
    rows = hidden_in_the_deck(80)
    rows[41] += 450 * (upset == "a lorry")
    rows[40:42, SLACK] += 1000 * (upset == "a listing")
    times = [(30, 40), (42, 50)][: 1 + (upset == "retired again")]
    old = {"the upgrade": 35, "a later upgrade": 50}.get(upset, 0)
    assert [*retired_and_put_back(tmp_path, rows, times, old).active] == [SLACK]


def test_a_home_that_may_be_unseen_damage_is_no_better_once_its_sensor_is_put_back(tmp_path):
    rows = with_unseen_damage()
    rows[:12, SLACK] = np.nan
    rows[15:20, SLACK] -= 1000
    assert [*retired_and_put_back(tmp_path, rows).active] == [SLACK]


def test_a_slack_hanger_that_is_retired_and_put_back_alarms_again(tmp_path):
    played = retired_and_put_back(tmp_path, hidden_in_the_deck(70))
    assert (played.cleared[SLACK].cause, played.active) == ("retired", {SLACK: "restored"})


@pytest.mark.parametrize("cure", ["mended", "a new zero"])
def test_one_that_comes_back_mended_or_with_a_new_zero_does_not(tmp_path, cure):
    rows = hidden_in_the_deck(70)
    rows[40:, SLACK] = 6056 if cure == "mended" else 1550
    played = retired_and_put_back(tmp_path, rows, **({} if cure == "mended" else {"S8": "-4500"}))
    assert ([rise for rise in played.rises if rise[0] >= 30], played.active) == ([], {})


@pytest.mark.parametrize("alone", [False, True], ids=["beside the deck", "while all others are missing"])
def test_one_unlisted_round_after_a_leap_does_not_make_the_deck_a_hangers_home(tmp_path, alone):
    rows = bridge(60)
    rows[:, HANGERS:] += 2900
    rows[20:, SLACK], rows[20, SLACK], rows[35:, SLACK] = 4800, 4800 if alone else 4600, 4450
    gone = during(20, 20 + alone, (0, SLACK), (SLACK + 1, HANGERS + DECK))
    assert Played(tmp_path, rows, named=[SLACK], gone=gone).active == {SLACK: "torn"}


def test_a_hanger_that_steps_unlisted_to_beside_a_near_crowd_does_not_clear_in_it(tmp_path):
    rows = bridge(60)
    rows[:, HANGERS:] += 3800
    rows[18:, SLACK], rows[19:, SLACK], rows[20:, SLACK], rows[35:, SLACK] = 5860, 5550, 5620, 5350
    played = Played(tmp_path, rows, named=[SLACK])
    if (22, SLACK) not in played.rises:
        pytest.fail("it raised no alarm")
    assert SLACK not in played.cleared


@pytest.mark.parametrize("upset", ["an outage", "a revision"])
def test_an_old_anchor_that_cannot_be_placed_lets_no_alarm_clear(tmp_path, upset):
    rows, edits = bridge(185), {}
    rows[10:140, SLACK], rows[140:, SLACK], rows[150:160, SLACK] = np.nan, 1550, 500
    if upset == "an outage":
        rows[140:, 15:HANGERS] = np.nan
    else:
        edits[100] = {"sensors": with_cells("zero", **{f"S{each}": "-150" for each in range(20, 26)})}
    assert Played(tmp_path, rows, named=[SLACK], edits=edits).active == {SLACK: "torn"}


@pytest.mark.parametrize("at_home", [[29], [40, 41], range(40, 49)], ids=["before", "after", "nine rounds"])
def test_a_few_values_at_home_beside_its_retirement_do_not_end_a_slack_hangers_alarm(tmp_path, at_home):
    rows = hidden_in_the_deck(70)
    rows[at_home, SLACK] = 6056
    assert [*retired_and_put_back(tmp_path, rows).active] == [SLACK]


def test_a_sensor_that_is_put_back_is_forgotten_after_off_rounds_at_home(tmp_path):
    rows = hidden_in_the_deck(50)
    rows[40:, SLACK] = 6056
    assert retired_and_put_back(tmp_path, rows).tracker.outliers.retired == {}


@pytest.mark.parametrize("mended", [False, True])
def test_a_new_resolution_while_it_is_retired_changes_nothing(tmp_path, mended):
    def sizes(folder, scale, edit):
        rows = hidden_in_the_deck(70)
        rows[40:, SLACK] = 6056 if mended else 1550
        rows[35:] *= scale
        courses = retired_and_put_back(folder, rows, edits=edit).tracker.outliers.courses
        return [each.size / scale for each in courses.values()]

    finer = {35: {"toml": {"resolution = 1": "resolution = 0.1"}}}
    assert sizes(tmp_path / "finer", 10, finer) == sizes(tmp_path / "same", 1, {})


def test_an_alarm_that_awaits_its_value_cannot_be_reset(tmp_path):
    rows = bridge(20 + STARVED_ROUNDS, deck=0)
    rows[5:15, SLACK] = 5000
    played = Played(tmp_path, rows, pins=[0, 1], watched_sensors=2)
    assert (played.active, played.tracker.hidden()) == ({SLACK: "unwatched"}, {})


def test_a_reset_alarm_does_not_clear_without_its_value(tmp_path):
    pins, no_room = [0], {30: {"toml": {"watched_sensors = 9": "watched_sensors = 1"}}}
    rows = hidden_in_the_deck(70)
    played = Played(tmp_path, rows, pins=pins, edits=no_room, resets=[(40, SLACK)], watched_sensors=9)
    assert [*played.active] == [SLACK]


def test_gauges_that_a_revision_adds_clear_once_the_rest_of_their_kind_report(tmp_path):
    rows, first = np.column_stack([bridge(70), np.tile(3300.0 + np.arange(12), (70, 1))]), HANGERS + DECK
    rows[:30, first:], rows[:40, first + 4 :] = np.nan, np.nan
    channels, tracker, raised = {"strain": {"k": 5, "threshold": 200}}, Tracker(), []
    before, after = (
        write_site(tmp_path / str(n) / "site", rows[:1, :n], [(s, n) for s in range(n)], channels=channels)
        for n in (first, first + 12)
    )
    log = Log(before)
    for number, row in enumerate(np.insert(rows, first, np.nan, axis=1)):  # The gateway keeps its number.
        if number == 20:
            log.revise(after.files)
        site, row = log.site, row[: log.site.sensors]
        decision = as_watched(site, decide_exactly(site, number, row), row, wanted(site, tracker, ()).sensors)
        step = tracker.take(structs.replace(decision, revision=site.revision), site)
        raised += [rise.alarm.sensor for rise in step.raised if rise.reading]
    assert (raised, tracker.outliers.courses) == ([*range(first + 1, first + 5)], {})


@known_issue("with no saved value of its neighbours, a jam reads like a move of its own")
def test_a_jam_leaves_one_home_though_no_neighbour_was_saved(tmp_path):
    rows = wide_crowd(90)
    rows[10:15, SLACK - 2 : SLACK + 3] += 450
    rows[40:50, SLACK] -= 2000
    played = Played(tmp_path, rows, named=[SLACK])
    if played.rises[0] != (42, SLACK):
        pytest.fail("it raised no alarm")
    assert played.active == {}


def new_zeros(zero, sensors):
    return {"sensors": with_cells("zero", **{f"S{each}": str(zero) for each in sensors})}


@pytest.mark.parametrize("warmth", [0, 900])
def test_a_sound_gauge_that_goes_unsaved_across_a_large_revision_keeps_its_one_home(tmp_path, warmth):
    rows = bridge(185) + np.interp(range(185), (20, 130), (0, warmth))[:, None]
    rows[10:140, SLACK] = np.nan
    rows[150:160, SLACK] += 1000
    played = Played(tmp_path, rows, named=[SLACK], edits={100: new_zeros(-150, range(20, 26))})
    assert (played.rises, played.active) == ([(152, SLACK)], {})


def test_its_anchor_does_not_follow_crowds_that_the_revision_has_moved(tmp_path):
    rows, others = bridge(185), {*range(HANGERS + DECK)} - {SLACK}
    rows[10:140, SLACK], rows[140:, SLACK], rows[150:160, SLACK] = np.nan, 1550, 500
    played = Played(tmp_path, rows, named=[SLACK], edits={100: new_zeros(4500, others)})
    assert played.active == {SLACK: "torn"}


@pytest.mark.parametrize(("zero", "mended"), [(4500, False), (150, False), (150, True)])
def test_new_zeros_of_others_while_it_is_retired_do_not_move_its_home(tmp_path, zero, mended):
    rows, others = hidden_in_the_deck(70), {f"S{each}": str(zero) for each in range(50) if each != SLACK}
    rows[40:, SLACK] = 6056 if mended else 1550
    played = retired_and_put_back(tmp_path, rows, **others)
    assert [*played.active] == [SLACK][mended:]


def test_a_mended_gauge_is_put_back_without_an_alarm_after_a_few_new_zeros_and_a_warm_spell(tmp_path):
    rows = hidden_in_the_deck(70)
    rows[40:, SLACK] = 6056
    rows += np.interp(range(70), (16, 28), (0, 900))[:, None]
    played = retired_and_put_back(tmp_path, rows, **{f"S{each}": "-150" for each in range(20, 26)})
    assert played.active == {}


@pytest.mark.parametrize(("lower", "mended"), [(0, False), (0, True), (4500, False)])
def test_a_sensor_that_is_put_back_in_another_channel_is_not_placed_by_the_old_ones_crowds(
    tmp_path, lower, mended
):
    rows = np.column_stack([hidden_in_the_deck(70), bridge(70) - lower])
    rows[30:40, SLACK], rows[40:, SLACK] = np.nan, 6056 if mended else 1550
    channels = {name: {"k": 5, "threshold": 200} for name in ("north", "south")}
    links, channel_of = [(s, 100) for s in range(100)], np.arange(100) // 50
    log = Log(write_site(tmp_path, rows[:1], links, channels=channels, channel_of=channel_of))
    tracker, files = Tracker(), log.history.revisions[-1].files
    for number, row in enumerate(rows):
        if number == 30:
            log.edit(**without(f"S{SLACK}"))
        elif number == 40:
            log.revise(files)
            log.edit(sensors=with_cells("channel", S8="south"))
        site = log.site
        decision = as_watched(site, decide_exactly(site, number, row), row, range(100))
        tracker.take(structs.replace(decision, revision=site.revision), site)
    assert [*tracker.outliers.courses] == [SLACK][mended:]


def test_an_added_sensor_is_no_newcomer_to_another_channel_once_it_has_been_heard(tmp_path):
    channels, tracker = {name: {"k": 5, "threshold": 200} for name in ("north", "south")}, Tracker()
    before, after = (
        write_site(
            tmp_path / str(n) / "site",
            np.zeros((1, n)),
            [(s, n) for s in range(n)],
            channels=channels,
            channel_of=np.arange(n) % 2,
        )
        for n in (40, 41)
    )
    log = Log(before)
    for number in range(3):
        if number == 1:
            log.revise(after.files)
        site, row = log.site, np.zeros(log.site.sensors)
        row[40 : 40 + 3 - number] = np.nan
        decision = as_watched(site, decide_exactly(site, number, row), row, ())
        tracker.take(structs.replace(decision, revision=site.revision), site)
        unheard = [is_among(41, each.unheard) for each in tracker.outliers.origins.censuses.values()]
        assert unheard == [number == 1] * 2


def aside_in_a_wide_crowd(rounds, listed):
    """It is saved at 6,450, is listed in those rounds, and settles 4 d from there."""
    rows = wide_crowd(rounds)
    rows[:, SLACK], rows[listed, SLACK], rows[listed.stop :, SLACK] = 6450, 3000, 5650
    return rows


@pytest.mark.parametrize("mended", [False, True])
def test_a_hanger_that_is_put_back_in_an_outage_has_its_alarm_unless_it_is_at_its_anchor(tmp_path, mended):
    rows = aside_in_a_wide_crowd(90, slice(10, 16))
    rows[40:45, SLACK], rows[45:, SLACK], rows[43:65, 11::4] = np.nan, 6450 if mended else 5650, np.nan
    assert [*retired_and_put_back(tmp_path, rows).active] == [SLACK][mended:]


@pytest.mark.parametrize("mended", [False, True])
def test_an_old_anchor_counts_in_an_outage_though_the_first_value_after_it_is_listed(tmp_path, mended):
    rows = aside_in_a_wide_crowd(195, slice(140, 150))
    rows[10:140, SLACK], rows[100:175, 11::4], rows[150:, SLACK] = np.nan, np.nan, 6450 if mended else 5650
    assert [*Played(tmp_path, rows, named=[SLACK]).active] == [SLACK][mended:]


@pytest.mark.parametrize(
    ("then", "zero", "active"), [(1550, {}, {SLACK: "torn"}), (6056, {}, {}), (6056, {"S8": "4500"}, {})]
)
def test_a_hanger_that_is_retired_while_it_is_sound_keeps_its_anchor_with_its_zero(
    tmp_path, then, zero, active
):
    rows = bridge(90)
    rows[40:, SLACK] = then
    rows[60:70, SLACK] -= 1000
    played = retired_and_put_back(tmp_path, rows, **zero)
    assert (played.rises[0], played.active, played.tracker.outliers.retired) == ((62, SLACK), active, {})


def test_a_zero_that_is_converted_with_the_unit_is_the_one_that_it_had(tmp_path):
    unit = {'"a"': '"b"', "n = 1": "n = 10", "= 200": "= 2000"}
    edits = {0: new_zeros(100, range(50)), 35: {"toml": unit} | new_zeros(1000, range(50))}
    zeros = {f"S{each}": "1000" for each in range(50)}
    assert [*retired_and_put_back(tmp_path, hidden_in_the_deck(70), edits=edits, **zeros).active] == [SLACK]


@pytest.mark.parametrize("toml", [{"k = 5": "k = 4"}, {"= 200": "= 1200"}], ids=["k", "threshold"])
def test_a_milder_query_clears_no_alarm_that_awaits_its_value(tmp_path, toml):
    rows, edits = hidden_in_the_deck(50), {30: {"toml": toml}}
    assert [*Played(tmp_path, rows, pins=[0, 1], edits=edits, watched_sensors=2).active] == [SLACK]


def test_a_flood_that_a_threshold_ends_does_not_await_its_values(tmp_path):
    rows, edits = np.tile(np.arange(300) * 100.0, (25, 1)), {10: {"toml": {"= 200": "= 900"}}}
    played = Played(tmp_path, rows, edits=edits, watched_sensors=2)
    assert (len(played.cleared), played.active) == (300, {})


@pytest.mark.parametrize("later", [30, 150])
@pytest.mark.parametrize(
    "stay",
    [pytest.param(False, marks=known_issue("their return could as well be a second jam")), True],
    ids=["a jam", "its neighbours stay"],
)
def test_a_shared_move_whose_end_was_not_saved_leaves_one_home_if_its_neighbours_are_back(
    tmp_path, later, stay
):
    rows, beside = wide_crowd(later + 50), [SLACK - 2, SLACK - 1, SLACK + 1, SLACK + 2]
    rows[10:15, SLACK] += 450
    rows[10 : None if stay else 15, beside] += 450
    rows[15:later, SLACK], rows[15 : later + 5, beside] = np.nan, np.nan
    rows[later : later + 15, SLACK] -= 2000
    played = Played(tmp_path, rows, named=range(61))
    assert (played.rises[0], [*played.active]) == ((later + 2, SLACK), [SLACK] * stay)


@pytest.mark.parametrize(("zero", "then", "active"), [(4500, 1550, [SLACK]), (150, 6000, [])])
def test_home_does_not_follow_the_only_crowd_where_new_zeros_move_that(tmp_path, zero, then, active):
    rows, edits = bridge(60, deck=0), {20: new_zeros(zero, {*range(HANGERS)} - {SLACK})}
    rows[5:, SLACK], rows[30:, SLACK] = 4000, then
    assert [*Played(tmp_path, rows, edits=edits).active] == active


def test_the_proofs_of_a_flood_grow_with_its_outliers_and_not_with_their_square(tmp_path):
    """One dead gauge makes each listing need a proof."""

    def calls(sensors):
        rows, count = np.tile(np.arange(sensors) * 100.0, (2, 1)), itertools.count()
        rows[:, 0] = np.nan
        played = Played(tmp_path / str(sensors), rows)
        site, tracker = load_site(tmp_path / str(sensors)), Tracker()
        sys.setprofile(lambda *_: next(count))
        try:
            tracker.take(played.saved[0], site)
        finally:
            sys.setprofile(None)
        return next(count)

    assert calls(800) < 5 * calls(200)


@pytest.mark.parametrize("each", [15, 10, 5])
def test_nor_where_they_come_in_several_revisions(tmp_path, each):
    rows, others = bridge(110, deck=0), [sensor for sensor in range(HANGERS) if sensor != SLACK]
    rows[5:, SLACK] = 4000
    edits = {20 + 12 * n: new_zeros(2000, others[: each * (n + 1)]) for n in range(HANGERS // each)}
    assert SLACK in Played(tmp_path, rows, edits=edits).active


def test_nor_where_the_sensor_is_then_retired_and_put_back(tmp_path):
    rows = bridge(70, deck=0)
    rows[:5], rows[5:, SLACK] = np.nan, 4000
    edits = {15: new_zeros(2000, {*range(HANGERS)} - {SLACK})}
    played = retired_and_put_back(tmp_path, rows, edits=edits)
    assert (played.cleared[SLACK].cause, [*played.active]) == ("retired", [SLACK])


def test_small_new_zeros_of_the_others_do_not_add_up_to_a_return(tmp_path):
    rows, others = bridge(110), {*range(HANGERS + DECK)} - {SLACK}
    rows[10:, SLACK] -= 700
    edits = {30 + 15 * n: new_zeros(180 * (n + 1), others) for n in range(4)}
    assert SLACK in Played(tmp_path, rows, named=range(HANGERS + DECK), edits=edits).active


def test_a_second_jam_does_not_make_the_first_one_s_value_home(tmp_path):
    rows, zone = np.tile(np.linspace(5200, 6800, 61), (180, 1)), range(SLACK - 4, SLACK + 5)
    rows[:, [SLACK, 20, 21, 22]] = 5300, 5250, 5350, 5400
    rows[:10, zone] += 700
    rows[140:143, zone] += 700
    rows[100:115, SLACK] += 3000
    rows[115:, SLACK] += 700
    assert SLACK in Played(tmp_path, rows, named=range(61)).active


def test_neighbours_that_are_first_saved_in_the_sun_show_no_return(tmp_path):
    rows, zone, beside = (
        bridge(280),
        range(SLACK - 4, SLACK + 5),
        [SLACK - 2, SLACK - 1, SLACK + 1, SLACK + 2],
    )
    rows[:, :HANGERS] = np.linspace(5200, 6400, HANGERS)
    rows[:, [SLACK, 20, 21, 22, 23]] = 6000, 5250, 5350, 5450, 5550
    rows[:, zone] += np.interp(range(280), (90, 160, 190, 260), (0, 700, 700, 0))[:, None]
    rows[60:75, SLACK] -= 2500
    rows[75:, SLACK] -= 700
    played = Played(tmp_path, rows, named=range(HANGERS + DECK), edits={170: new_zeros(5, beside)})
    assert SLACK in played.active


def test_nor_do_still_smaller_ones_in_a_channel_of_one_crowd(tmp_path):
    rows, others = bridge(140, deck=0), {*range(HANGERS)} - {SLACK}
    rows[10:, SLACK] -= 700
    edits = {30 + 8 * n: new_zeros(100 * (n + 1), others) for n in range(7)}
    assert SLACK in Played(tmp_path, rows, edits=edits).active


@pytest.mark.parametrize(
    "last_saved", [12, pytest.param(11, marks=known_issue("no later round brings its value up to date"))]
)
def test_a_mended_hanger_that_was_first_listed_in_an_outage_clears_by_its_saved_value(tmp_path, last_saved):
    rows, named = bridge(60), [SLACK]
    rows[20:26, SLACK] = 8200

    def forget(number):
        if number == last_saved:
            named.clear()
        return {}

    played = Played(tmp_path, rows, named=named, gone=during(20, 21, (18, 40)), fields=forget)
    assert (played.rises[0][1], played.active) == (SLACK, {})
