"""What the stations say of a site whose logger has fallen silent."""

import time

from harness.feeds import Fed, Logger, append, wired_site
from harness.processes import oddspan, until
from oddspan import Remote


def test_a_silent_logger_s_sensors_go_together_and_have_no_links_or_batteries(tmp_path, processes):
    site, path = wired_site(tmp_path / "site", round_seconds=1), tmp_path / "pier.csv"
    logger = Logger(site, int(time.time()))
    append(path, logger.header + logger.lines([0]))
    processes.rounds(url := Fed(processes, site, "--feed", path).url, 3)
    (group,) = until(lambda: Remote(url).missing().groups)
    assert group.summary.startswith("8 linked sensors are missing together") and "batter" not in group.summary
    assert group.summary.endswith("Nothing comes through the gateway logger.")
    assert (Remote(url).links().count, Remote(url).batteries().count) == (0, 0)
    assert "no batteries" in oddspan("batteries", url).stdout
