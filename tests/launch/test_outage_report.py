"""The report of a real cluster, in an outage that has not ended."""

import oddspan
from harness.processes import kill, until
from harness.sites import random_site
from oddspan.report.page import report


def test_the_report_says_that_monitoring_has_stopped_with_the_only_host(tmp_path, processes):
    site = random_site(tmp_path / "site", "star", 10, rounds=2000)
    _, cluster = processes.up(site, tmp_path / "data", "--speed", 60)
    urls = [cluster[name]["url"] for name in "abc"]
    processes.rounds(urls[0], at_least=5)
    kill(cluster["host-0"])
    until(lambda: any(processes.status(url)["reason"] for url in urls))
    for url in urls:
        until(lambda url=url: "had not resumed" in report(oddspan.Results(url)), within_s=30)
        assert "Availability<b>100%" not in report(oddspan.Results(url))


def test_the_end_of_a_sites_readings_is_no_outage(tmp_path, processes):
    site = random_site(tmp_path / "site", "star", 10, rounds=4)
    url = processes.up(site, tmp_path / "data", "--speed", 30)[1]["a"]["url"]
    processes.rounds(url, at_least=4)
    until(lambda: "readings have ended" in (processes.status(url)["reason"] or ""))
    assert "had not resumed" not in report(oddspan.Results(url))
