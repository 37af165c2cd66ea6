"""No stack or process grows with the tables of a long history, and nothing is forgotten for that."""

import asyncio
import gc
import pickle
import zlib
from functools import reduce

import numpy as np
import pytest
from numpy.testing import assert_array_equal

from harness.sites import write_site
from oddspan.readings.table import Table
from oddspan.sim.local import rare_collections
from oddspan.site import revised
from oddspan.site.files import SiteFiles
from oddspan.site.history import History, SiteRevision
from oddspan.site.tables import TableSite
from oddspan.web import previews


def edited(files, old, new):
    packed = {name: zlib.compress(files.content(name).replace(old, new)) for name in files.packed}
    return SiteFiles(files.folder_name, packed)


@pytest.fixture(scope="module")
def history(tmp_path_factory):
    """S0 is replaced in revision 1, and S3 in every tenth. The others change a threshold."""
    links, channels = [(4, 0), (0, 1), (5, 2), (2, 3)], {"strain": {"k": 1, "threshold": 1}}
    site = write_site(tmp_path_factory.mktemp("site"), [[1, 2, 3, 4]], links, gateways=2, channels=channels)
    history, first = History.begin(site), edited(site.files, b"Test site", b"Long history")
    history = history.then(SiteRevision(1, first := edited(first, b"S0", b"N")))
    for number in range(2, 1100):
        files = edited(edited(first, b"S3", b"R%d" % (number // 10)), b"old = 1", b"old = %d" % number)
        history = history.then(SiteRevision(number, files))
    return history


def test_only_a_few_revisions_hold_their_tables(history):
    def alive(kind):
        return [each for each in gc.get_objects() if type(each) is kind]

    gc.collect()
    tables = alive(Table)
    with rare_collections(6000):
        for site in history.sites[::20]:
            assert len(site.links([1]).a) == 1
        assert len(alive(Table)) == len(tables)
        own = [site for site in alive(TableSite) if site.name == "Long history"]  # Caches hold other tests'.
        assert 0 < sum("N" in site.names for site in own) <= revised.OPEN_REVISIONS + 2


def labels(site):
    return site.names[1], site.channels_of([1]).tolist(), site.positions([1]).tolist(), *site.zeros([1])


def test_labels_under_many_revisions_in_turn_read_each_one_s_tables_once(history, monkeypatch):
    """As a page of events does. It took minutes, and the station's alarms stood still."""
    opened, open_files = [], revised.open_files
    monkeypatch.setattr(revised, "open_files", lambda files: opened.append(files) or open_files(files))
    sites = history.sites[101:400:10]
    for site in sites * 5:
        assert labels(site) == labels(history.local)
    assert len(opened) <= len(sites)


def test_the_labels_that_are_held_are_bounded(history, monkeypatch):
    monkeypatch.setattr(revised, "LABELLED_SENSORS", 200)
    for site in history.sites[502:1000:5]:
        assert labels(site) == labels(history.local)
    holding = [site.sensors for site in history.sites[1:] if "_positions" in vars(site)]
    assert sum(holding) <= 200 + (revised.OPEN_REVISIONS + 2) * history.site.sensors


def test_a_sensor_that_was_retired_long_ago_is_still_known(history):
    site = history.site
    assert site.last_with(0) is history.local and site.number("S0") == 0
    number = site.number("R7")
    assert site.last_with(number).revision == 79 and site.names[number] == "R7"
    assert_array_equal(site.positions([0, number]), history.local.positions([0, 3]))
    assert_array_equal(site.owner(2, [site.number("N"), number]), history.local.owner(2, [0, 3]))


def test_an_edited_folder_is_compared_with_few_of_them(history, monkeypatch):
    opened, open_files = [], revised.open_files
    monkeypatch.setattr(revised, "open_files", lambda files: opened.append(files) or open_files(files))
    files = history.revisions[555].files
    assert history.matches(edited(files, b"\n", b"\n\n")) and not history.matches(edited(files, b"R55", b"X"))
    assert len(opened) < 5


def test_a_start_reads_no_table_of_a_revision_that_was_saved_with_its_effect(history, monkeypatch):
    drafted = history.first(1)
    for revision in history.revisions[1:32]:
        drafted = drafted.then(drafted.draft(revision.files))
    monkeypatch.delattr(revised, "open_files")
    started = reduce(History.then, drafted.revisions[1:], History.begin(history.local))
    for site, own in zip(started.sites, history.sites, strict=False):
        nodes = np.arange(len(own.names))
        assert (site.names, site.roster, site.resurveyed) == (own.names, own.roster, own.resurveyed)
        assert_array_equal(
            [site.owner(2, nodes), site.home_of(nodes)], [own.owner(2, nodes), own.home_of(nodes)]
        )


def test_the_capped_reader_is_sent_no_history(history, monkeypatch):
    jobs, in_a_child = [], previews._in_a_child
    monkeypatch.setattr(previews, "_in_a_child", lambda job: jobs.append(job) or in_a_child(job))
    files = edited(history.revisions[-1].files, b"old = 1099", b"old = 7")
    changes = asyncio.run(previews.Previews().changes(history, files))
    assert changes == ("channel strain, threshold: from 1099 to 7",) and len(pickle.dumps(jobs)) < 2000


def test_only_the_revisions_that_touch_a_sensor_regauge_it(history):
    sensors = np.array([1, history.site.number("R7")])
    touched = [(site.revision, *np.flatnonzero(site.regauged(sensors))) for site in history.sites]
    assert [each for each in touched if each[1:]] == [(70, 1)]
