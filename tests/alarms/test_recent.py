"""What a station tells while it has not yet worked out its saved alarms."""

import asyncio

from harness.side_trials import two_sided, verdict
from harness.web.alarms import history_to_lend, withheld
from harness.web.fake import FakeBackend, Log, decide
from harness.web.helpers import small_site
from oddspan.api.times import Times
from oddspan.history.views import AlarmViews
from oddspan.paging.unsaved import RecentAlarms


def test_a_station_whose_alarms_are_behind_pages_verdicts_under_a_borrowed_revision(tmp_path):
    log = Log(site := small_site(tmp_path))
    backend = FakeBackend(log)
    backend.lent[b"seal"] = history_to_lend(log, tmp_path)
    log.pending += [decide(site, number, [2]) for number in range(3)]
    log.pending += [withheld(site, number, [4]) for number in range(3, 7)]
    recent = RecentAlarms(backend, AlarmViews(site, Times(backend, lambda: 0), backend.history))
    told = asyncio.run(recent.raised(backend.status(), 0, pending=True))
    assert [each.change.alarm for each in told] == ["outlier-2-2", "outlier-4-5"]


def test_a_station_whose_alarms_are_behind_pages_a_saved_fed_round_while_the_mesh_is_down(tmp_path):
    log = Log(site := two_sided(tmp_path))
    backend = FakeBackend(log)
    recent = RecentAlarms(backend, AlarmViews(site, Times(backend, lambda: 1), backend.history))
    log.save(verdict(site, False, 0, [600] * 9))
    for tick in range(3):
        assert not asyncio.run(recent.raised(backend.status(), 1, pending=False))
        log.save_late(verdict(site, True, tick, [400, *[600] * 8]))
    told = asyncio.run(recent.raised(backend.status(), 1, pending=False))
    assert [(each.change.reading.sensor, each.change.fed) for each in told] == [("S1", True)]
