import os
from concurrent.futures import ThreadPoolExecutor

import pytest

from oddspan.errors import UserError
from oddspan.readings import cache, recording
from oddspan.site import graph
from oddspan.site.load import load_site


@pytest.fixture(autouse=True)
def cache_small_tables(monkeypatch):
    monkeypatch.setattr(cache, "WORTHWHILE_BYTES", 0)


def facts(site):
    return site.readings([0])(0).tolist(), site.links([3]).loss.tolist()


def test_a_second_process_reads_neither_links_nor_readings(site_with, monkeypatch):
    first = site_with()
    notices = first.check()
    monkeypatch.delattr(graph, "read_links")
    monkeypatch.delattr(recording, "SpoolWriter")
    second = load_site(first.folder)
    assert (second.check(), facts(second)) == (notices, ([6000], [0.5]))


@pytest.mark.parametrize(
    ("file", "old", "new", "wanted"),
    [
        ("readings.csv", "612.5", "712.5", ([7000], [0.5])),
        ("sensors.csv", "12.5", "22.5", ([5900], [0.5])),
        ("site.toml", "= 0.1", "= 0.2", ([3000], [0.5])),
        ("links.csv", "007,0.5", "007,0.7", ([6000], [0.7])),
    ],
)
def test_an_edit_is_seen_even_if_size_and_time_stay_the_same(site_with, file, old, new, wanted):
    site = site_with()
    site.check()
    path, before = site.folder / file, (site.folder / file).stat()
    path.write_bytes(path.read_bytes().replace(old.encode(), new.encode()))
    os.utime(path, ns=(before.st_atime_ns, before.st_mtime_ns))
    assert facts(load_site(site.folder)) == wanted


def test_a_roster_that_is_saved_while_a_command_runs_leaves_no_stale_mesh(site_with, clean):
    far = clean["sensors.csv"].replace("1325", "100000")
    site = site_with(
        site_toml=clean["site.toml"] + "[radio]\nrange_m = 60\nloss = 0\n", sensors_csv=far, links_csv=None
    )
    (site.folder / "sensors.csv").write_text(clean["sensors.csv"], "utf-8")
    assert site.home[3] < 0
    assert load_site(site.folder).home[3] == 0


def test_sites_load_without_a_writable_cache(site_with, tmp_path, monkeypatch):
    (tmp_path / "file").touch()
    monkeypatch.setenv("XDG_CACHE_HOME", str(tmp_path / "file"))
    assert facts(site_with()) == ([6000], [0.5])


def test_processes_that_start_together_build_once(tmp_path):
    (table := tmp_path / "table").touch()
    builds = []

    def read(_):
        with cache.cached([table], None, lambda file: builds.append(file.write(b"built"))) as file:
            return file.read()

    with ThreadPoolExecutor(8) as pool:
        assert list(pool.map(read, range(8))) == [b"built"] * 8
    assert len(builds) == 1


def test_a_table_that_changes_while_it_is_read_leaves_no_entry(tmp_path, cache_folder):
    (table := tmp_path / "table").touch()
    with pytest.raises(UserError, match="changed while"):
        cache.cached([table], None, lambda _: table.write_text("more"))
    assert [path.suffix for path in cache_folder.iterdir()] == [".lock"]


def test_the_entries_used_longest_ago_make_room(tmp_path, cache_folder, monkeypatch):
    monkeypatch.setattr(cache, "KEPT_BYTES", 150)
    (table := tmp_path / "table").touch()
    entries = []
    for number in range(3):
        cache.cached([table], number, lambda file: file.write(bytes(100))).close()
        entries += {path for path in cache_folder.iterdir() if not path.suffix} - set(entries)
        os.utime(entries[-1], (number, number))
    assert [os.path.exists(entry) for entry in entries] == [False, True, True]


def test_the_time_of_round_0_is_kept_in_the_cache(site_with, monkeypatch):
    assert site_with().start is None
    first = site_with(readings_csv="time,H1\n2027-07-02T08:00:30+02:00,1\n2027-07-02T08:00:00+02:00,2\n")
    first.check()
    monkeypatch.delattr(recording, "SpoolWriter")
    assert load_site(first.folder).start.isoformat() == "2027-07-02T06:00:00+00:00"


def damage(cache_folder, change):
    for entry in (path for path in cache_folder.iterdir() if not path.suffix):
        entry.write_bytes(change(entry.read_bytes()))


DAMAGE = {
    "a bit": lambda data: data[:7] + bytes([data[7] ^ 1]) + data[8:],
    "zeros": lambda data: bytes(40) + data[40:],
    "cut": lambda data: data[: len(data) // 2],
    "emptied": lambda data: b"",
}


@pytest.mark.parametrize("kind", DAMAGE)
def test_a_damaged_entry_is_built_again_even_while_it_is_in_use(site_with, cache_folder, kind):
    site = site_with()
    notices = site.check()
    damage(cache_folder, DAMAGE[kind])
    assert facts(site) == ([6000], [0.5])
    damage(cache_folder, DAMAGE[kind])
    later = load_site(site.folder)
    assert (later.check(), facts(later)) == (notices, ([6000], [0.5]))


def test_a_damaged_entry_is_not_mended_from_other_readings(site_with, cache_folder):
    site = site_with()
    site.check()
    damage(cache_folder, DAMAGE["a bit"])
    (site.folder / "readings.csv").write_text("round,H1\n0,1\n")
    with pytest.raises(UserError, match="damaged, and they have changed since"):
        site.readings([0])(0)
