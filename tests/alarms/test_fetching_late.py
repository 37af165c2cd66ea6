"""What a late verdict's alarm fetches."""

from msgspec.structs import replace

from harness.sites import random_site
from harness.web.fake import START, decide_exactly, served
from harness.web.helpers import answered, eventually


def test_a_late_strike_takes_a_snapshot_of_its_own_round(tmp_path):
    site = random_site(tmp_path, sensors=20, channels={"cables": {"high": 100, "high_high": 1000}})

    def verdict(tick, unreached):
        decision = decide_exactly(site, tick, [0] * 19 + [5000 * (tick == 3)], unreached)
        return replace(decision, time_ms=1000 * (int(START.timestamp()) + 30 * tick))

    with served(site, tmp_path) as cluster:
        cluster.backends[0].offered = []
        for tick in range(9):
            cluster.save(verdict(tick, [(10, 20)]))
        cluster.save_late(verdict(3, []))
        (snapshot,) = eventually(lambda: answered(f"{cluster.urls[0]}/api/snapshots"))
    assert snapshot["round"] == 3
