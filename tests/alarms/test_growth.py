"""A backlog's growth is judged from where the damage stood, however much has been forgotten or revised."""

import pytest
from msgspec.structs import replace

from harness.hangers import acknowledge_all
from harness.known import known_issue, symptom
from harness.sites import with_cells
from harness.web.fake import Log, decide
from harness.web.helpers import small_site
from oddspan.alarms.events import AlarmId, Rise, StoredReading
from oddspan.alarms.panel import Panel


def values(events):
    return [each.rise.reading.value for each in events if each.change == "raised" and each.rise.reading]


def at(site, tick, distance, **more):
    made_up = decide(site, tick, {4: (4000 + distance, distance)} if distance else [], **more)
    return replace(made_up, revision=site.revision)


@pytest.mark.parametrize(("distance", "paged"), [(100, []), (3000, [7000])])
def test_a_backlog_grows_from_its_own_spell_though_many_listings_have_come_since(tmp_path, distance, paged):
    site, panel = small_site(tmp_path), Panel()
    course = [20_000] * 10 + [0] * 10 + [100] * 10 + [None] * 10 + [100, 100, 100, 0] * 40
    for tick, each in enumerate(course):
        gone = [(4, 5)] * (each is None or tick == 5)
        panel.take_round(at(site, tick, not gone and each, unreached=gone), site)
    events = [e for tick in range(30, 40) for e in panel.take_late(at(site, tick, distance), site, {}.get)]
    assert values(events) == paged


@pytest.mark.parametrize(("distance", "paged"), [(100, []), (3000, [7000])])
def test_a_backlog_from_before_an_alarm_was_taken_over_pages_only_if_it_is_worse(tmp_path, distance, paged):
    site, panel = small_site(tmp_path), Panel()
    for tick in range(8):
        panel.take_round(at(site, tick, 0, unreached=[(4, 5)]), site)
    panel.adopt(Rise(AlarmId("outlier", 4, 7), [(4, 5)], StoredReading(4, 4100, 100, True), 2), site)
    events = [e for tick in range(7) for e in panel.take_late(at(site, tick, distance), site, {}.get)]
    assert values(events) == paged


def test_a_late_proof_of_the_listing_that_paged_is_no_news_after_a_new_resolution(tmp_path):
    first, panel, events = (log := Log(small_site(tmp_path))).site, Panel(), []
    for tick in range(3):
        events += panel.take_round(at(first, tick, 1001, unreached=[(10, 40)], certain=False), first)
    log.edit(toml={"resolution = 0.1": "resolution = 0.2"})
    listed = replace(decide(log.site, 3, {4: (2500, 500)}), revision=1)
    events += panel.take_round(listed, log.site)
    for tick in range(3):
        events += panel.take_late(at(first, tick, 1001), first, {}.get, latest=log.site)
    assert values(events) == [5001]


@pytest.mark.parametrize("is_seen", [False, True], ids=["new", "acknowledged"])
def test_a_second_spell_grows_from_what_its_first_page_showed(tmp_path, is_seen):
    site, panel, events = small_site(tmp_path), Panel(), []
    course = [(-6000, 10_000)] * 3 + [None] * 10 + [(-6000, 10_000)] + [(4600, 600)] * 6
    course += [(16_000, 12_000)] * 3
    for tick, each in enumerate(course):
        events += panel.take_round(decide(site, tick, {4: each} if each else []), site)
        if is_seen:
            acknowledge_all(panel)
    assert values(events) == [-6000] * (1 + is_seen) + [4600, 16_000]


def test_an_unacknowledged_alarm_pages_no_value_that_it_has_shown(tmp_path):
    site, panel, events = small_site(tmp_path), Panel(), []
    for tick, each in enumerate(([(-6000, 10_000)] * 4 + [(5000, 1000)] * 4) * 10):
        events += panel.take_round(decide(site, tick, {4: each}), site)
    assert values(events) == [-6000, 5000]


def test_a_value_that_was_acknowledged_pages_again_though_a_later_page_is_not(tmp_path):
    site, panel, events = small_site(tmp_path), Panel(), []
    for tick, distance in enumerate([9000] * 5 + [100] * 5 + [9000] * 5 + [100] * 5):
        events += panel.take_round(at(site, tick, distance), site)
        if tick == 3:
            acknowledge_all(panel)
    assert values(events) == [13_000, 4100, 13_000]


def distances_paged(tmp_path, course):
    site, panel = small_site(tmp_path), Panel()
    events = (e for tick, each in enumerate(course) for e in panel.take_round(at(site, tick, each), site))
    return [each - 4000 for each in values(events)]


@pytest.mark.parametrize(
    ("onset", "paged"),
    [([9000, 9000, 100, 9000], [9000]), ([9000, 100, 100], [100]), ([9000, 9000, 100, 100], [9000, 100])],
)
def test_a_page_shows_the_median_of_the_readings_that_raised_it(tmp_path, onset, paged):
    assert distances_paged(tmp_path, onset + onset[-1:] * 9) == paged


@pytest.mark.parametrize(
    ("spike", "paged"),
    [
        ([1000, 1000, 50_000], [1000]),
        ([1000, 50_000, 50_000], [50_000, 1000]),
        ([1000, 1000, 50_000, 50_000], [1000]),
    ],
)
@pytest.mark.parametrize("before", [[], [100] * 5], ids=["first rise", "further rise"])
def test_a_spike_in_the_round_of_a_rise_hides_no_later_growth(tmp_path, before, spike, paged):
    course = before + spike + [1000] * 100 + [1499] * 20 + [1500] * 20
    assert distances_paged(tmp_path, course) == [*before[:1], *paged, 1500]


@pytest.mark.parametrize("onset", [[9000] * 3, [100, 7000, 9000, 9000, 9000]], ids=["sudden", "gradual"])
def test_a_distance_that_has_lasted_is_no_spike_though_loads_then_hide_it(tmp_path, onset):
    assert distances_paged(tmp_path, onset + [100, 9000, 9000, 9000] * 20) == [sorted(onset[:3])[1]]


@pytest.mark.parametrize(
    ("blow", "grown", "paged"),
    [
        ([(54_000, 50_000), (24_000, 20_000), (12_000, 8000)], 9000, [5000, 24_000, 13_000]),
        ([(54_000, 50_000)], 1000, [5000, 13_000]),
    ],
    ids=["it rings down", "towards others"],
)
def test_growth_after_a_blow_pages_however_either_goes(tmp_path, blow, grown, paged):
    site, panel = small_site(tmp_path), Panel()
    course = [(5000, 1000)] * 2 + blow + [(5000, 1000)] * 50 + [(13_000, grown)] * 9
    verdicts = (decide(site, tick, {4: each}) for tick, each in enumerate(course))
    assert values(event for each in verdicts for event in panel.take_round(each, site)) == paged


def test_growth_pages_after_a_blow_that_went_past_other_members(tmp_path):
    site, panel = small_site(tmp_path), Panel()
    course = [(5000, 1000)] * 2 + [(54_000, 40_000)] + [(5000, 1000)] * 50 + [(13_000, 1000)] * 9
    verdicts = (decide(site, tick, {4: each}) for tick, each in enumerate(course))
    assert values(event for each in verdicts for event in panel.take_round(each, site)) == [5000, 13_000]


def test_a_gauge_that_swings_from_the_start_soon_stops_paging(tmp_path):
    assert len(distances_paged(tmp_path, [9000, 100] * 100)) <= 2


@pytest.mark.parametrize(("grown", "pages"), [(0, 1), (9000, 1), (11_000, 2)])
def test_a_revision_that_lowers_a_distance_leaves_the_deadband_as_it_was(tmp_path, grown, pages):
    first, panel, events = (log := Log(small_site(tmp_path))).site, Panel(), []
    for tick in range(3):
        events += panel.take_round(decide(first, tick, {4: (24_000, 20_000)}), first)
    log.edit(sensors=with_cells("zero", S6="1"))
    for tick in range(1001):
        more = grown * tick // 1000
        made_up = decide(log.site, 3 + tick, {4: (24_000 + more, 2000 + more)})
        events += panel.take_round(replace(made_up, revision=1), log.site)
    assert len(values(events)) == pages


EDITS = {
    "delay": {"toml": {"[alarms]": "[readings]\ndue_seconds = {strain = 90}\n[alarms]"}},
    "zero": {"sensors": with_cells("zero", S6="1")},
}


def revised_amid(tmp_path, edit, distances):
    """The pages of a sensor that does not move. The revision takes effect at the first of the distances."""
    log, panel, events = Log(small_site(tmp_path)), Panel(), []
    for tick, distance in enumerate([20_000] * 3 + distances):
        if tick == 3:
            log.edit(**EDITS[edit])
        made_up = decide(log.site, tick, {4: (24_000, distance)})
        events += panel.take_round(replace(made_up, revision=log.site.revision), log.site)
    return len(values(events))


@pytest.mark.parametrize("edit", EDITS)
def test_a_revision_under_a_passing_load_does_not_page_unchanged_damage(tmp_path, edit):
    assert revised_amid(tmp_path, edit, [7000] + [20_000] * 9) == 1


def test_a_revision_that_leaves_distances_alone_hides_no_growth_in_its_first_round(tmp_path):
    assert revised_amid(tmp_path, "delay", [45_000] * 9) == 2


@known_issue(
    "a certain listing is sure to be an outlier's, but missing peers can still lengthen its distance"
)
def test_an_outlier_that_has_not_moved_does_not_page_again_when_its_peers_give_no_reading(tmp_path):
    site, panel, events = small_site(tmp_path), Panel(), []
    for tick in range(12):
        distance, silent = (2000, []) if tick < 4 else (40_000, [(6, 14)])
        events += panel.take_round(decide(site, tick, {4: (24_000, distance)}, no_reading=silent), site)
    with symptom():
        assert len(values(events)) == 1
