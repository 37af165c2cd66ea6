"""Questions about a mesh with poor links, a sensor without power, and a group behind a blocked link."""

import csv
import json

import numpy as np
import pytest

from harness.charts import BOXED, DOOR, UNPOWERED, charted, show, troubled_site
from harness.processes import assert_refused, oddspan
from harness.scenes import event
from harness.sites import edit_site, random_site
from harness.web.fake import served
from harness.web.helpers import bridge, http, small_site, with_sensor
from oddspan import Remote, UserError
from oddspan.api.holdings import Holding
from oddspan.site.load import load_site


@pytest.fixture(scope="module")
def cluster(tmp_path_factory):
    folder = tmp_path_factory.mktemp("troubled")
    site, poor = troubled_site(folder / "site")
    with served(site, folder) as cluster:
        show(cluster, *charted(site))
        cluster.poor = {(f"S{a}", f"S{b}") for a, b in poor}
        yield cluster


@pytest.fixture
def remote(cluster):
    return Remote(cluster.urls[0])


def test_the_links_that_lose_most_frames_are_named_and_no_others(cluster, remote):
    found = remote.links(poor=True)
    assert {(each.a, each.b) for each in found.links} == cluster.poor
    assert found.poor == found.newly_poor == len(cluster.poor)
    assert {(each.basis, each.surveyed, each.measured) for each in found.links} == {
        ("census", 0.05, "2027-03-02T08:30:00Z")
    }


def test_pages_of_links_give_each_once(remote):
    pages = [remote.links(offset=offset, limit=150).links for offset in range(0, 600, 150)]
    assert [link for page in pages for link in page] == remote.links().links


def test_every_route_leads_over_links_in_use_to_the_gateway(remote):
    routes = remote.routes().routes
    in_use = {frozenset((each.a, each.b)) for each in remote.links().links if each.in_use}
    assert {frozenset((each.sensor, each.parent)) for each in routes} == in_use
    way = remote.routes(sensor="S0").routes
    assert [each.sensor for each in way] + ["G0"] == ["S0"] + [each.parent for each in way]
    assert [each.hops for each in way] == list(range(len(way), 0, -1))


def test_a_sensor_without_power_went_alone_among_neighbours_that_are_heard(remote):
    (group,) = remote.missing(sensor=f"S{UNPOWERED}").groups
    (sensor,), (way,) = group.sensors, group.ways_out
    assert (sensor.last_heard_round, sensor.last_heard) == (39, "2027-03-02T08:49:30Z")
    assert (way.parent, way.parent_heard, group.neighbours_heard) == (sensor.parent, True, group.neighbours)
    assert "missing alone" in group.summary


def test_a_blocked_group_went_together_and_shares_one_link(remote):
    found = remote.missing()
    group, _ = found.groups
    assert (found.count, [each.place.number for each in group.sensors]) == (len(BOXED) + 1, list(BOXED))
    assert [(way.sensor, way.parent, way.sensors) for way in group.ways_out] == [("S60", f"S{DOOR}", 6)]
    assert f"All their routes led over one link, from S60 to S{DOOR}, which is still heard." in group.summary
    assert remote.missing(sensor="S63", limit=1).groups[0].sensors[0].place.name == "S63"
    assert remote.missing(sensor="S0").groups == []


def test_the_exported_links_serve_a_site_and_a_revision_as_they_are(cluster, remote, tmp_path):
    assert oddspan("links", cluster.urls[0], "--out", tmp_path / "links.csv").returncode == 0
    folder = edit_site(cluster.site.folder, tmp_path / "site")
    (tmp_path / "links.csv").replace(folder / "links.csv")
    site = load_site(folder, need_readings=False)
    assert site.check() == []
    loaded = {
        (site.names[a], site.names[b]): loss for a, b, loss in zip(*site.links(np.arange(67)), strict=True)
    }
    assert loaded == {(each.a, each.b): each.loss for each in remote.links().links}
    assert cluster.history.draft(site.files).changes[0].endswith("with another loss")


def test_an_export_keeps_the_links_that_no_gateway_reaches(tmp_path):
    site = small_site(tmp_path)
    with served(site, tmp_path) as cluster:
        cluster.edit(links=lambda rows: [*rows, {"a": "S5", "b": "S6", "loss": 0.125}])
        cluster.save()
        rows = http.get(f"{cluster.urls[0]}/api/links.csv").text.splitlines()[1:]
    assert [row[:4] for row in csv.reader(rows)] == [
        ["S0", "G0", "0.0", "survey"],
        ["S5", "S6", "0.125", "survey"],
    ]


def test_each_command_prints_its_findings(cluster):
    url = cluster.urls[0]
    assert f"poor: {len(cluster.poor)}." in oddspan("links", url).stdout
    assert "6 linked sensors are missing together" in oddspan("missing", url).stdout
    assert oddspan("routes", url, "--sensor", "S0").stdout.splitlines()[-1].split()[1] == "G0"
    assert "unreached since" in oddspan("batteries", url, "--sensor", "S60").stdout
    assert json.loads(oddspan("batteries", url, "--json").stdout)["count"] == 66
    assert_refused(oddspan("links", url, "--out", cluster.site.folder / "links.csv"), "a file of the site")


@pytest.mark.parametrize(
    ("query", "status"),
    [
        ("sensor=S99", 404),
        ("sensor=G0", 404),
        ("gateway=S1", 404),
        ("sensor=S1&gateway=G0", 422),
        ("name=S1", 422),
    ],
)
def test_a_question_about_nothing_is_refused(cluster, query, status):
    for what in "links", "routes", "missing", "batteries":
        assert http.get(f"{cluster.urls[0]}/api/{what}?{query}").status_code == status


def test_a_dead_gateway_is_named_and_its_deputy_gives_the_routes(tmp_path):
    site = random_site(tmp_path / "site", "strip", 120, gateways=2, rounds=70, degree=14)
    with served(site, tmp_path) as cluster:
        show(cluster, *charted(site, event(site, 45, 0, "gateway_off", site.sensors)))
        found = Remote(cluster.urls[0]).routes(sensor="S0")
    assert [(each.gateway, each.answering, each.served_by) for each in found.sources] == [("G0", False, "G1")]
    assert found.routes[-1].parent == "G1"


def test_a_sensor_that_was_added_and_never_heard_has_no_last_round(tmp_path):
    with served(small_site(tmp_path), tmp_path) as cluster:
        cluster.save(times=5)
        cluster.edit(**with_sensor("new"))
        cluster.save(unreached=[(41, 42)], times=3)
        (group,) = Remote(cluster.urls[0]).missing().groups
    assert (group.sensors[0].last_heard, "never been heard" in group.summary) == (None, True)


def test_before_the_first_round_nothing_is_missing_or_measured(tmp_path):
    with served(small_site(tmp_path), tmp_path) as cluster:
        remote = Remote(cluster.urls[0])
        assert (remote.missing().round, remote.links().measured, remote.routes().routes) == (None, 0, [])
        assert {each.due for each in remote.batteries().batteries} == {None}


def test_a_vast_site_is_answered_for_one_gateway_at_a_time(tmp_path):
    site = bridge(tmp_path, 1000)
    with served(site, tmp_path) as cluster:
        cluster.save(unreached=[(6000, 6001)])
        remote = Remote(cluster.urls[0])
        with pytest.raises(UserError, match="name a gateway or a sensor"):
            remote.links()
        assert remote.batteries(gateway=site.names[site.sensors + 1]).count == 6000
        assert remote.missing(sensor=site.names[6000]).count == 1


def test_each_gateway_gives_its_own_part_of_a_site(tmp_path):
    site = random_site(tmp_path / "site", "strip", 120, gateways=2, rounds=15)
    with served(site, tmp_path) as cluster:
        show(cluster, *charted(site))
        remote = Remote(cluster.urls[0])
        parts = [remote.routes(gateway=name).routes for name in ("G0", "G1")]
        assert [len(part) for part in parts] == [len(site.members(row)) for row in range(2)]
        assert {*parts[0], *parts[1]} == set(remote.routes().routes)
        unmeasured = [(each.a, each.b) for each in remote.links().links if each.basis == "survey"]
    assert {len(set(site.home_of(site.named(ends)))) for ends in unmeasured} == {2}


def test_a_mesh_whose_only_gateway_has_died_says_so(tmp_path):
    site = random_site(tmp_path / "site", "strip", 40, rounds=45)
    with served(site, tmp_path) as cluster:
        show(cluster, *charted(site, event(site, 40, 0, "gateway_off", site.sensors)))
        (group,) = Remote(cluster.urls[0]).missing().groups
        assert (group.count, "The gateway G0 is not answering." in group.summary) == (40, True)
        assert {(way.parent, way.parent_heard) for way in group.ways_out} == {("G0", False)}
        cluster.holding = lambda mesh: Holding()  # All stations have restarted.
        assert Remote(cluster.urls[0]).missing().groups[0].neighbours_heard == 0


def test_a_name_like_a_formula_is_text_in_both_exports(tmp_path):
    with served(small_site(tmp_path), tmp_path) as cluster:
        cluster.edit(**with_sensor("=1+1"))
        cluster.save()
        links, batteries = (
            http.get(f"{cluster.urls[0]}/api/{what}.csv").text for what in ("links", "batteries")
        )
    assert ('\n"\'=1+1",' in links, '\n"\'=1+1",' in batteries) == (True, True)


def test_exported_links_stay_text_in_a_spreadsheet_and_still_serve_a_site(tmp_path):
    names = {"S1": "=1+2", "S2": "0012", "S3": "'0012"}

    def renamed(rows):
        return [{key: names.get(value, value) for key, value in row.items()} for row in rows]

    links = [{"a": a, "b": "G0", "loss": loss / 8} for loss, a in enumerate(names.values())]
    folder = edit_site(
        small_site(tmp_path).folder, tmp_path / "named", sensors=renamed, links=lambda _: links
    )
    (folder / "readings.csv").unlink(missing_ok=True)
    site = load_site(folder, need_readings=False)
    with served(site, tmp_path) as cluster:
        cluster.save()
        (folder / "links.csv").write_text(text := http.get(f"{cluster.urls[0]}/api/links.csv").text)
    assert {row[0] for row in csv.reader(text.splitlines()[1:])} == {"'=1+2", "''0012", "'0012"}
    again = load_site(folder, need_readings=False).links(np.arange(41))
    assert np.array_equal(again, site.links(np.arange(41))) and len(again.a) == 3
