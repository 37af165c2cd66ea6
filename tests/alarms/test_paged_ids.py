"""A page can bring an id into the log before the round that the id names."""

import pytest

from harness.hangers import acknowledge_all, reset
from harness.sites import random_site
from harness.web.fake import decide_exactly
from oddspan.alarms.events import Shelf
from oddspan.alarms.panel import Panel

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
        return {each.alarm.id: each.rise for each in events if each.change == "raised"}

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
