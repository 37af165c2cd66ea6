"""A page can bring an id into the log before the round that the id names."""

import pytest
from msgspec import msgpack
from msgspec.structs import replace

from harness.hangers import acknowledge_all, new_zeros, reset
from harness.sites import random_site
from harness.web.alarms import history_to_lend
from harness.web.fake import Log, decide_exactly, save_findings, served
from harness.web.helpers import answered, small_site, with_sensor
from oddspan.alarms.events import AlarmId, Rise, Shelf, StoredReading
from oddspan.alarms.findings import Paged
from oddspan.alarms.notes import Act, encode_note
from oddspan.alarms.panel import Panel
from oddspan.paging.early import EarlyPage, EarlyPages

SENSORS = 20


@pytest.mark.parametrize("is_closed", [False, True], ids=["shelved", "closed"])
@pytest.mark.parametrize("name", ["limit-29", "unreached-29", "outlier-5-29"])
def test_no_round_raises_an_id_that_a_page_has_already_brought_into_the_log(tmp_path, name, is_closed):
    site = random_site(tmp_path, sensors=SENSORS, channels={"cables": {"k": 3, "threshold": 50, "high": 100}})

    def rises(panel, rounds, sensor):
        events = []
        for round in rounds:
            steps = [200 * (each == sensor and round >= 27) for each in range(SENSORS)]
            unreached = [(sensor + 10, sensor + 11)] * (round >= 20)
            events += panel.take_round(decide_exactly(site, round, steps, unreached), site)
        return {
            each.alarm.id: each.rise for each in events if each.change == "raised" and not each.rise.escalated
        }

    paged, panel = rises(Panel(), range(30), 5)[name], Panel()
    panel.adopt(paged, site)
    if is_closed:
        rises(panel, range(20), 5)
        acknowledge_all(panel)
        reset(panel, site, *panel.alarms)
    else:
        panel.shelves[paged.alarm.tag] = Shelf(0, 1000, None)
    later = rises(panel, range(20, 30), 5 if is_closed else 6)
    assert len(later) == 3 and name not in later
    assert any(rise.alarm.tag in ("outlier-5", "outlier-6") for rise in later.values())


@pytest.mark.parametrize(("paged_round", "change"), [(3, "merged"), (14, "raised")])
def test_an_old_page_of_damage_whose_alarm_has_been_reset_raises_none(tmp_path, paged_round, change):
    log = Log(small_site(tmp_path))
    log.save(outliers=[4], times=4)
    log.save(times=10)
    log.save_note(encode_note(Act(b"1", ("outlier-4-2",), "", "", reset=True)))
    log.save(times=2)
    rise = Rise(AlarmId("outlier", 4, paged_round), [(4, 5)], StoredReading(4, 4026, 1632, True), 6)
    log.save_note(msgpack.encode(Paged([rise])))
    assert save_findings(log).events(0, 9)[-1].event.change == change


def test_an_id_that_was_paged_under_a_lost_revision_is_told_to_the_log(tmp_path):
    log, pages = Log(small_site(tmp_path)), EarlyPages(tmp_path)
    lost = history_to_lend(log, tmp_path)
    rise = Rise(AlarmId("outlier", 4, 2), [(4, 5)], StoredReading(4, 4026, 1632, True), 6, revision=1)
    pages.keep([EarlyPage(rise, lost.digests[1])])
    assert pages.notes([*pages.kept], lost)
    assert pages.notes([*pages.kept], log.history)


def test_what_was_paged_under_a_lost_revision_stands_for_the_sensors_that_the_log_still_has(tmp_path):
    channel = {"k": 3, "threshold": 50, "high": 100}
    site = random_site(tmp_path / "site", sensors=SENSORS, channels={"cables": channel})
    lost, panel, pages = Log(site), Panel(), EarlyPages(tmp_path)
    lost.edit(**new_zeros(40, [5]))
    lost.edit(**with_sensor("new", channel="cables"))
    for round in range(3):
        steps = [200 * (each in (5, 21)) for each in range(lost.site.sensors)]
        events = panel.take_round(replace(decide_exactly(lost.site, round, steps), revision=2), lost.site)
    with served(site, tmp_path) as cluster:
        pages.write(pages.keep(EarlyPage.of(each.rise, lost.history, cluster.history) for each in events))
        cluster.save(decide_exactly(site, 0, [0] * SENSORS))
        (note,) = EarlyPages(tmp_path).notes([*pages.kept], cluster.history)
        cluster.save_note(note)
        told = {each["alarm"]: each for each in answered(f"{cluster.urls[0]}/api/events")}
        standing = answered(f"{cluster.urls[0]}/api/alarms")["alarms"]
    assert {each["id"]: (each["sensors"]["names"], each["value"]) for each in standing} == dict.fromkeys(
        ("outlier-5-2", "limit-2"), (["S5"], 240)
    )
    assert told["outlier-21-2"]["change"] == "cleared" and "restore" in told["outlier-21-2"]["reason"]


@pytest.mark.parametrize("first", [[6], [4]], ids=["in its first rise", "in a further rise"])
def test_a_strike_that_was_paged_under_the_id_of_another_sensors_alarm_gets_its_own(tmp_path, first):
    def struck(round, sensors):
        return decide_exactly(site, round, [2000 * (each in sensors) for each in range(SENSORS)])

    site = random_site(tmp_path / "site", sensors=SENSORS, channels={"cables": {"high_high": 1000}})
    log, alone, pages = Log(site), Panel(), EarlyPages(tmp_path)
    for round, sensors in enumerate([first, [6]]):
        log.save(struck(round, [4]))
        events = alone.take_round(struck(round, sensors), site)
        pages.keep(EarlyPage.of(each.rise, log.history, log.history) for each in events)
    for note in pages.notes([*pages.kept], log.history) * 2:
        log.save_note(note)
    alarms = {each.id: each.last_rise.sensors for each in save_findings(log).open_alarms()}
    assert alarms == {"limit-0": [(4, 5)], "limit-0.1": [(6, 7)]}
