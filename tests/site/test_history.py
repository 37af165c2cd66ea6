"""Revisions of a site: their numbers, their differences, and `revisions/ROUND/`."""

import zlib

import numpy as np
import pytest
from numpy.testing import assert_array_equal

from harness.sites import edit_site, with_cells, write_site
from oddspan.errors import UserError
from oddspan.site.files import SiteFiles
from oddspan.site.history import History, SiteRevision
from oddspan.site.load import load_site

CHANNELS = {"strain": {"k": 1, "threshold": 40, "unit": "ue"}, "tilt": {"k": 1, "top": 2}}
NEW = {"sensor": "N", "channel": "tilt", "x": 9, "y": 0, "z": 0, "zero": 1}


@pytest.fixture
def site(tmp_path):
    chain = [(4, 0), (0, 1), (1, 2), (2, 3)]
    return write_site(tmp_path / "site", [[10.4, 20, 30, 40]] * 3, chain, channels=CHANNELS)


def revised(history, folder, **edits):
    files = load_site(edit_site(history.local.folder, folder, **edits), need_readings=False).files
    return history.then(history.draft(files))


def link(a, b):
    return {"a": a, "b": b, "loss": 0}


@pytest.mark.parametrize(
    ("edits", "changes"),
    [
        ({}, []),
        ({"toml": {"= 40": "= 40.0  # as before"}}, []),
        ({"toml": {"= 40": "= 55"}}, ["channel strain, threshold: from 40 to 55"]),
        ({"toml": {'"ue"': '"µε"'}}, ["channel strain, unit: from ue to µε"]),
        ({"toml": {"top = 2": "top = 2\n[alarms]\non_rounds = 5"}}, ["[alarms] on_rounds: from 3 to 5"]),
        ({"sensors": with_cells("zero", S1=2.5)}, ["1 sensor with a new zero: S1 from 0 to 2.5"]),
        (
            {"sensors": with_cells("channel", S0="tilt")},
            ["1 sensor in another channel: S0 from strain to tilt"],
        ),
        ({"sensors": with_cells("y", S2=7, S3=7)}, ["2 sensors moved: S2, S3"]),
        (
            {"sensors": lambda rows: rows[::-1]},
            ["the roster is in another order, which decides between equal distances"],
        ),
        (
            {"sensors": lambda rows: [*rows[:3], NEW], "links": lambda rows: [*rows[:3], link("S2", "N")]},
            ["1 sensor added: N", "1 sensor retired: S3", "links: 1 new, 1 gone"],
        ),
        (
            {"gateways": lambda rows: [*rows, {"gateway": "H", "x": 5, "y": 0, "z": 0}]},
            ["1 gateway added: H"],
        ),
    ],
)
def test_differences_are_said_in_plain_words(site, tmp_path, edits, changes):
    assert list(revised(History.begin(site), tmp_path / "edited", **edits).revisions[1].changes) == changes


def test_nodes_keep_their_addresses_and_hosts_whatever_the_files_say(site, tmp_path):
    grown = {
        "sensors": lambda rows: [NEW, rows[3], rows[2], rows[0]],
        "gateways": lambda rows: [{"gateway": "H", "x": 5, "y": 0, "z": 0}, *rows],
        "links": lambda rows: [link("G0", "S0"), link("S0", "S2"), link("S3", "H"), link("N", "S3")],
    }
    history = revised(revised(History.begin(site), tmp_path / "1", **grown), tmp_path / "2")
    _, first, second = history.sites
    for each in first, second:
        nodes = [each.number(name) for name in ("S0", "S1", "S2", "S3", "G0", "N", "H")]
        assert each.addresses(nodes).tolist() == list(range(7))
        assert_array_equal(each.owner(2, nodes[:5]), site.owner(2, range(5)))
        assert each.owner(2, nodes[5:]).tolist() == [site.owner(2, [3])[0]] * 2
    assert (first.roster, first.home.tolist()) == ([(0, 1), (2, 4), (5, 6)], [0, -1, 0, 1, -1, 1])
    assert [first.names[sensor] for sensor in np.argsort(first.order)[:4]] == ["N", "S3", "S2", "S0"]
    assert (second.roster, second.order) == ([(0, 4)], None)


def test_channels_keep_their_lanes_and_a_new_one_takes_a_vacant_lane(site, tmp_path):
    edits = {"toml": {'"strain"': '"hangers"'}, "sensors": with_cells("channel", S0="hangers", S2="tilt")}
    history = revised(History.begin(site), tmp_path / "1", **edits)
    assert history.site.lanes == [0, 1]
    front = {'[channels."strain"]': '[channels.wind]\nk = 1\nresolution = 1\n[channels."strain"]'}
    assert revised(History.begin(site), tmp_path / "2", toml=front).site.lanes == [2, 0, 1]


def test_revision_0_outlasts_an_edit_of_its_folder(site):
    history = History.begin(site)
    edit_site(site.folder, site.folder, links=lambda rows: rows[:2], sensors=with_cells("zero", S0=-0.2))
    assert len(history.site.links(range(5)).a) == 4
    reopened = History.begin(load_site(site.folder), history.revisions[0])
    assert reopened.site.readings([0])(0) == 10 and reopened.local.readings([0])(0) == 11
    assert history.matches(site.files) and not history.matches(reopened.local.files)


def test_readings_and_events_may_name_the_sensors_of_any_revision(site):
    (site.folder / "readings.csv").write_text("round,sensor,value\n0,S0,5\n0,N,8\n1,N,9\n")
    (site.folder / "events.csv").write_text("round,second,action,a\n1,0,sensor_off,N\n1,1,gateway_off,G0\n")
    with pytest.raises(UserError, match="'N' is not in"):
        load_site(site.folder).check()
    assert load_site(site.folder, lenient=True).rounds == 2
    edit_site(site.folder, site.folder / "revisions/1", sensors=lambda rows: [*rows, NEW])
    history = History.played(load_site(site.folder))
    history.local.check()
    assert [event.a for event in history.local.events] == [4]
    assert [event.a for event in history.site.events] == [5, 6]
    assert_array_equal(history.site.readings([0, 5, 6])(0), [5, 7, np.nan])
    assert (history.revisions[1].scripted, history.revisions[1].comment) == (1, "revisions/1")


@pytest.mark.parametrize(
    ("path", "text", "complaint"),
    [
        ("soon/site.toml", "", "named after a round"),
        ("3/readings.csv", "", "would not be read"),
        ("3/links.csv", "a,b,loss\nS0,X,0\n", r"revisions/3: links\.csv, row 2: node 'X'"),
        ("3/site.toml", "round_seconds = 9\n[channels]\nstrain = {k = 1, resolution = 1}\n"
         "tilt = {k = 1, resolution = 1}", "round_seconds cannot change from 30 to 9"),
    ],
)  # fmt: skip
def test_an_unfit_revision_is_refused_with_its_cause(site, path, text, complaint):
    (site.folder / "revisions" / path).parent.mkdir(parents=True)
    (site.folder / "revisions" / path).write_text(text)
    with pytest.raises(UserError, match=complaint):
        History.played(load_site(site.folder))


def test_a_history_may_be_longer_than_the_stack_is_deep(site, tmp_path):
    history = revised(History.begin(site), tmp_path / "1", sensors=lambda rows: rows[::-1])
    for number in range(2, 1100):
        history = history.then(SiteRevision(number, history.revisions[-1].files))
    assert_array_equal(history.site.share(2, 1), site.share(2, 1))
    assert history.site.timed is site and not history.site.installed_after(0)


def test_a_saved_revision_in_windows_1252_still_opens_and_a_new_one_is_refused(site_with, clean):
    history = History.begin(site_with())
    roster = zlib.compress(clean["sensors.csv"].replace("12.5", "13.5").encode("cp1252"))
    files = SiteFiles("site", history.local.files.packed | {"sensors.csv": roster})
    saved = history.then(SiteRevision(1, files)).site
    assert (saved.names[1], saved.zeros([0]).tolist(), len(saved.links([1]).a)) == ("Süd 2", [13.5], 2)
    with pytest.raises(UserError, match="set encoding"):
        history.draft(files)
