"""The verdict on a round whose values are all at hand."""

import numpy as np

from harness.sites import edit_site, random_site
from oddspan.feed.judge import CentralJudge
from oddspan.site.history import History
from oddspan.site.load import load_site


def test_a_feed_s_ties_among_the_furthest_go_by_the_rows_of_the_revision(tmp_path):
    random_site(tmp_path, "disc", 32, channels={"strain": {"high": 500}})
    edit_site(tmp_path, tmp_path / "revisions/1", sensors=lambda rows: rows[::-1])
    judge, steps = CentralJudge(History.played(load_site(tmp_path)).site), np.array([1e3] * 10 + [0] * 22)
    (verdict,) = judge.decision(1, steps, judge.distances(steps[None])[0], ()).channels
    assert [sensor for sensor, _ in verdict.beyond[0].furthest] == [*range(9, 1, -1)]
