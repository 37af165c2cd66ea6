"""A station warns of slow sensors whose readings never meet enough others in one round."""

import numpy as np
import pytest

from harness import side_trials
from harness.feeds import wired_site
from harness.web.fake import decide, decide_exactly, served
from harness.web.helpers import eventually, get, http
from oddspan.web.uncompared import UncomparedSensors

PACE = 4
ALL = range(8)


def in_turn(number):
    return ALL[number % PACE :: PACE]


def together(number):
    return () if number % PACE else ALL


def verdict(cluster, number, sensors):
    if sensors is None:
        return decide(cluster.site, number, status="refused")
    return decide_exactly(cluster.site, number, [600 if each in sensors else np.nan for each in ALL])


def play(cluster, rounds, reporting):
    for _ in range(rounds):
        cluster.save(verdict(cluster, cluster.tip.rounds, reporting(cluster.tip.rounds)))


@pytest.fixture
def begin(tmp_path):
    def begin(due=("strain",), more=""):
        paces = ", ".join(f"{name} = {30 * PACE}" for name in due)
        site = wired_site(tmp_path / "site", more=f"{more}\n[readings]\ndue_seconds = {{{paces}}}")
        return served(site, tmp_path)

    return begin


@pytest.fixture
def warnings(monkeypatch):
    """Gives the status's warnings once the station has gone through the whole log."""
    run, waiting = UncomparedSensors.run, {}

    async def observed(self):
        wait = self._watch.next_round_or_tick

        class Watch:
            def __getattr__(_, name):
                return getattr(watch, name)

            async def next_round_or_tick(_):
                waiting["at"] = self._rounds, self._late
                await wait()

        watch, self._watch = self._watch, Watch()
        try:
            await run(self)
        finally:
            waiting.clear()

    def warnings(cluster):
        eventually(lambda: waiting.get("at") == (cluster.tip.rounds, cluster.backends[0].status().late))
        return get(f"{cluster.urls[0]}/api/status")["cannot_alarm"]

    monkeypatch.setattr(UncomparedSensors, "run", observed)
    return warnings


@pytest.mark.parametrize("limit", ["", "high = 900"])
def test_slow_gauges_that_report_in_turn_are_warned_of_until_they_report_together(begin, warnings, limit):
    with begin(more=limit) as cluster:
        play(cluster, 16, in_turn)
        (warning,) = warnings(cluster)
        assert "strain cannot alarm by its threshold on H1, H2, H3, H4, H5, H6 and 2 more" in warning
        metric = f'oddspan_can_alarm{{channel="strain"}} {float(bool(limit))}'
        assert metric in http.get(f"{cluster.urls[0]}/metrics").text
        cluster.stop(0)
        play(cluster, 100, in_turn)
        cluster.start(0)
        assert warnings(cluster) == [warning]
        play(cluster, 1, together)
        assert warnings(cluster) == []


def test_gauges_that_report_apart_are_warned_of_though_the_rest_are_compared(begin, warnings):
    with begin() as cluster:
        play(cluster, 20, lambda number: [ALL[:6], ALL[6:], (), ()][number % PACE])
        (warning,) = warnings(cluster)
        assert "on H7, H8:" in warning


@pytest.mark.parametrize("fast", [0, 2])
def test_slow_gauges_that_report_together_get_no_warning_through_an_outage_and_a_restart(
    begin, warnings, fast
):
    with begin(due=[f"H{each + 1}" for each in ALL[fast:]]) as cluster:
        for number in range(50):
            play(cluster, 1, lambda n: None if 20 <= n < 37 else together(n) or ALL[:fast])
            if number == 43:
                cluster.stop(0)
                cluster.start(0)
            assert warnings(cluster) == []


@pytest.mark.parametrize(
    ("in_time", "late", "count"), [(in_turn, lambda _: ALL, 0), (lambda _: (), in_turn, 1)]
)
def test_late_verdicts_count_in_whether_a_gauge_is_compared(begin, warnings, in_time, late, count):
    with begin() as cluster:
        for number in range(40):
            play(cluster, 1, in_time)
            cluster.save_late(verdict(cluster, number, late(number)))
        assert len(warnings(cluster)) == count
        cluster.stop(0)
        cluster.start(0)
        assert len(warnings(cluster)) == count


def test_gauges_that_are_compared_at_each_upload_get_no_warning_before_the_next(begin, warnings):
    with begin() as cluster:
        play(cluster, 6 * PACE, lambda number: together(number)[:2])
        for number in range(0, 6 * PACE, PACE):
            cluster.save_late(verdict(cluster, number, ALL))
        assert warnings(cluster) == []
        play(cluster, 6 * PACE, lambda number: together(number)[:2])
        assert warnings(cluster) == []
        for number in range(6 * PACE + 1, 12 * PACE, PACE):
            cluster.save_late(verdict(cluster, number, ALL[2:]))
        (warning,) = warnings(cluster)
        assert "on H1, H2:" in warning


def test_the_meshs_rounds_warn_of_no_slow_channel_that_is_fed(tmp_path, warnings):
    site = side_trials.two_sided(tmp_path / "site", "[readings]\ndue_seconds = {pier = 360, S0 = 60}\n")
    with served(site, tmp_path) as cluster:
        for number in range(50):
            cluster.save(side_trials.verdict(site, False, number, [600] * 9))
        assert warnings(cluster) == []
