"""`up` on the same data, after the site's folder has moved on or gone back."""

from datetime import UTC, datetime, timedelta

import pytest

from harness.known import known_issue
from harness.processes import until
from harness.sites import edit_site, random_site


def download(site, day):
    times = (datetime(2027, 3, day, tzinfo=UTC) + timedelta(seconds=30 * n) for n in range(2000))
    header = ",".join(["time", *site.names[: site.sensors]])
    (site.folder / "readings.csv").write_text(header + "".join(f"\n{t}" + ",1" * site.sensors for t in times))


def play(processes, site, data, enough):
    launcher, cluster = processes.up(site, data, "--no-spare", "--speed", 60)
    rounds = until(lambda: (saved := processes.rounds(cluster["a"]["url"])) and enough(saved[-1]) and saved)
    launcher.terminate()
    launcher.wait(60)
    return rounds


@pytest.fixture
def two_days(tmp_path, processes):
    site = random_site(tmp_path / "site", "star", 10)
    download(site, 1)
    play(processes, site, tmp_path / "data", bool)
    download(site, 2)
    return play(processes, site, tmp_path / "data", lambda last: last["time"] > "2027-03-02")


def test_up_says_that_it_skips_the_next_downloads_first_records(two_days, processes):
    assert processes.log.read_text().count("UTC, are not played") == 1


@known_issue("rounds go on by number, whatever the times of the file")
def test_the_next_download_is_played_from_its_first_record(two_days):
    assert any(each["time"].startswith("2027-03-02T00:00:00") for each in two_days)


def test_up_says_that_an_edit_back_is_not_in_force(tmp_path, processes):
    site, data = random_site(tmp_path / "site", "star", 10, rounds=2000), tmp_path / "data"
    play(processes, site, data, bool)
    edit_site(site.folder, site.folder, toml={"k = 3": "k = 2"})
    play(processes, site, data, lambda last: last["revision"])
    assert "stays in force" not in processes.log.read_text()
    edit_site(site.folder, site.folder, toml={"k = 2": "k = 3"})
    play(processes, site, data, bool)
    assert "1 stays in force; to go back, use `oddspan revise`" in processes.log.read_text()
