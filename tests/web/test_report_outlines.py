"""A long report reads stretches of alike rounds in outline, and says what every round would."""

import random
import re
from unittest.mock import patch

import pytest
from msgspec.structs import replace

import oddspan
from harness.overloads import limited_site
from harness.web.fake import START, decide, served
from harness.web.helpers import answered, eventually
from oddspan.api.models import RoundsOutline
from oddspan.detect.limits import StepBreach
from oddspan.history import histories
from oddspan.log.decision import ranges
from oddspan.report import facts
from oddspan.report.page import report

SENSORS, ROUNDS = 400, 2500


def eventful_rounds(cluster, seed):
    """Outliers flap, sensors die and return, parts go blind, rounds fail, time stands still and goes back."""
    rng, time_ms = random.Random(seed), 1000 * int(START.timestamp())
    dead, outliers, beyond, blind = set(), set(), set(), 0
    for number in range(ROUNDS):
        for own, rate in (dead, 0.01), (outliers, 0.02), (beyond, 0.004):
            own ^= {rng.randrange(0, 24, 2)} if rng.random() < rate else set()
        if rng.random() < 0.001:
            blind = rng.randrange(1, 60)
        if rng.random() < 0.0005:
            cluster.edit(toml={"Test site": "Test site "})
        blind, start = max(blind - 1, 0), 100 + 20 * (number // 500)
        missing = {*dead, *rng.sample(range(SENSORS), rng.choice([0, 0, 0, 1, 3]))}
        missing.update(range(start, start + 60) if blind else ())
        status = "incomplete" if rng.random() < 0.002 else None
        decision = decide(cluster.site, number, outliers - missing, unreached=ranges(missing), status=status)
        if over := sorted(beyond - missing):
            breach = StepBreach("high", ranges(over), [(each, 50 + number % 7) for each in over[:8]])
            decision = replace(
                decision, channels=[decision.channels[0]._replace(beyond=(breach,)), decision.channels[1]]
            )
        time_ms += rng.choices([30_000, 31_500, 900_000, -600_000], [1000, 1, 1, 0.5])[0]
        cluster.save(decision := replace(decision, time_ms=time_ms, revision=cluster.site.revision))
        if rng.random() < 0.002:
            cluster.save_late(
                replace(decide(cluster.site, number, [30]), time_ms=time_ms, revision=decision.revision)
            )


def without_coverage_bars(page):
    return re.sub(r'aria-label="Amber is readings.*?<div class="times">', "", page, flags=re.DOTALL)


@pytest.mark.parametrize("seed", range(4))
def test_a_report_from_outlines_is_that_from_every_round(tmp_path, monkeypatch, seed):
    monkeypatch.setattr(histories, "SEGMENT_ROWS", 500)
    (tmp_path / "station-a").mkdir()
    with served(limited_site(tmp_path, SENSORS), tmp_path) as cluster:
        eventful_rounds(cluster, seed)
        eventually(lambda: answered(f"{cluster.urls[0]}/api/sensor", name="S0")["round"] == ROUNDS - 1)
        results = oddspan.Results(cluster.urls[0])
        outlines = [each for each in results.outlined(results.select()) if isinstance(each, RoundsOutline)]
        assert sum(each.rounds for each in outlines) > ROUNDS / 2
        ends = [each.time for each in results.rounds(range(300, 1900, 1500))]
        for period in (None, None), sorted(ends):
            with patch.object(oddspan.Results, "status", lambda _: None):
                whole = report(results, *period)
                with patch.object(facts, "OUTLINED_ROUNDS", 0):
                    assert without_coverage_bars(report(results, *period)) == without_coverage_bars(whole)
