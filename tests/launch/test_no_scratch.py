"""A revision at processes that cannot write a scratch file."""

import shutil

import pytest

from harness.launches import grown, rounds_under
from harness.log.stores import no_file_may_grow
from harness.processes import assert_exact, gone, oddspan, until
from harness.sites import random_site
from oddspan.readings import cache
from oddspan.site.load import load_site


def test_stations_take_a_revision_without_scratch_files_and_a_host_waits_for_room(
    tmp_path, processes, monkeypatch
):
    site = random_site(tmp_path / "site", "disc", 30, gateways=2, rounds=1500)
    edited, scratch = grown(site, tmp_path / "edited"), tmp_path / "scratch"
    scratch.mkdir()
    # A process settles on its scratch folder for good at the first use, and a test cannot fill a disk.
    (tmp_path / "sitecustomize.py").write_text(
        f"import tempfile\ntempfile.tempdir = {str(scratch)!r}\n"
        "from oddspan.readings import cache\ncache.IN_MEMORY_BYTES = 1  # as for large tables\n"
    )
    with monkeypatch.context() as patch:
        patch.setenv("PYTHONPATH", str(tmp_path), prepend=":")
        _, cluster = processes.up(site, tmp_path / "data", "--speed", 60)
    url = cluster["a"]["url"]
    rounds_under(processes, url, 0)
    shutil.rmtree(scratch)

    done = oddspan("revise", edited.folder, "--to", url, "--yes")
    assert done.returncode == 0, done.stderr
    until(lambda: "no scratch file" in (tmp_path / "data/logs/host-0.log").read_text())
    later = len(processes.rounds(url)) + 5
    for name in "abc":
        meanwhile = processes.rounds(cluster[name]["url"], at_least=later)
    assert meanwhile[-1]["status"] in ("complete", "partial")
    assert not any(gone(each["pid"]) for each in cluster.values())

    scratch.mkdir()
    rounds = rounds_under(processes, url, 1)
    assert_exact(site, rounds, revision=0)
    assert_exact(edited, rounds, revision=1)


def test_a_station_starts_with_large_readings_where_neither_cache_nor_scratch_has_room(tmp_path, monkeypatch):
    folder = random_site(tmp_path / "site", sensors=30, rounds=100).folder
    monkeypatch.setattr(cache, "IN_MEMORY_BYTES", 1)
    with no_file_may_grow():
        assert load_site(folder, need_readings=False, lenient=True).rounds == 100


def test_without_any_room_times_give_the_same_rounds_and_no_check_passes_unmade(tmp_path, monkeypatch):
    folder = random_site(tmp_path / "site", sensors=4, rounds=1).folder
    rows = (f"2027-03-03T08:{n:02}:{s}0Z,S{s},1\n" for s in range(3) for n in range(50))
    (folder / "readings.csv").write_text("time,sensor,value\n" + "".join(rows))
    roomy = load_site(folder)
    expected = roomy.rounds, roomy.start, roomy.interval_s
    monkeypatch.setattr(cache, "IN_MEMORY_BYTES", 1)
    with no_file_may_grow():
        site = load_site(folder)
        assert (site.rounds, site.start, site.interval_s) == expected
        with pytest.raises(cache.NoScratchError):
            site.check()
    assert site.readings([0])(0) == [1]
