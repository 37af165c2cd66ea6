"""Rounds are shown under their own revisions."""

import pytest
from msgspec.structs import replace

from harness.web.fake import decide, served
from harness.web.helpers import answered, get, http, small_site, with_sensor, without


@pytest.fixture
def cluster(tmp_path):
    with served(small_site(tmp_path), tmp_path, stations=2) as cluster:
        yield cluster


def test_each_round_keeps_the_channels_and_steps_of_its_own_revision(cluster):
    url = cluster.urls[0]
    cluster.save(outliers={4: (1000, 50)})
    before = [get(f"{url}/api/rounds/0{view}") for view in ("", "/view")]
    sensors = lambda rows: [row | {"channel": row["channel"].replace("strain", "deck")} for row in rows]  # noqa: E731
    cluster.edit(toml={'"strain"]\nresolution = 0.1': '"deck"]\nresolution = 0.5'}, sensors=sensors)
    cluster.save(outliers={4: (1000, 50)})
    # The other station has rendered nothing yet.
    assert [get(f"{cluster.urls[1]}/api/rounds/0{view}") for view in ("", "/view")] == before
    after = get(f"{url}/api/rounds/1")
    assert (after["revision"], list(after["channels"])) == (1, ["deck", "vibration"])
    assert after["channels"]["deck"]["threshold"][0]["value"] == 500
    assert [get(f"{url}/api/site", revision=n)["channels"][0]["name"] for n in (0, 1)] == ["strain", "deck"]
    values = answered(f"{url}/api/sensor/values", name="S4")
    assert [(each["channel"], each["value"]) for each in values] == [("strain", 100), ("deck", 500)]
    assert get(f"{url}/api/site")["revision"] == 1
    assert http.get(f"{url}/api/site?revision=2").status_code == 404


def test_a_trend_holds_only_the_values_in_the_unit_of_its_last_round(cluster):
    cluster.save(outliers={4: (1000, 50)})
    cluster.edit(toml={"resolution = 0.1": "resolution = 0.5"})
    cluster.save(outliers={4: (202, 10)})
    cluster.edit(toml={"resolution = 0.5": 'resolution = 0.001\nunit = "mm/m"'})
    cluster.save(outliers={4: (102, 10)})
    trends = [get(f"{cluster.urls[0]}/api/sensor/trend", name="S4", last=last) for last in (1, 2)]
    assert [trend["series"][0]["values"] for trend in trends] == [[100, 101], [None, None, 0.102]]


def test_a_round_lists_the_sensors_of_its_own_roster_in_its_order(cluster):
    url = cluster.urls[0]
    cluster.save(status="refused")
    cluster.edit(**without("S1"))
    cluster.edit(**with_sensor("N1"))
    cluster.edit(sensors=lambda rows: rows[::-1])
    cluster.save(status="refused")
    cluster.save(outliers=[2, 4, cluster.site.number("N1")])
    old, new = [f"S{n}" for n in range(40)], ["N1", *(f"S{n}" for n in range(39, -1, -1) if n != 1)]
    assert [get(f"{url}/api/rounds/{n}")["unreached"] for n in (0, 1)] == [old, new]
    assert [tally["unreached"] for tally in get(f"{url}/api/timeline")] == [40, 40, 0]
    flags = get(f"{url}/api/rounds/2/view")["channels"]["strain"]["flags"]
    assert [flag["sensor"] for flag in flags] == ["N1", "S4", "S2"]
    assert [set(get(f"{url}/api/layout", revision=n)["names"]) for n in (0, 3)] == [set(old), set(new)]
    assert [get(f"{url}/api/site", revision=n)["sensors"] for n in range(4)] == [40, 39, 40, 40]


def test_pending_rounds_and_their_alarms_go_by_their_own_revisions(cluster):
    cluster.save(outliers={4: (1000, 50)}, times=2)
    cluster.pending = [decide(cluster.site, 2, {4: (1000, 50), 6: (1000, 50)})]
    cluster.edit(toml={"resolution = 0.1": "resolution = 1", "[alarms]": "[alarms]\non_rounds = 2"})
    cluster.pending.append(replace(decide(cluster.site, 3, {6: (101, 5)}), revision=1))
    cluster.saving = False
    cluster.wake()
    pending = get(f"{cluster.urls[0]}/api/pending")
    assert [each["channels"]["strain"]["threshold"][0]["value"] for each in pending] == [100, 101]
    raised = answered(f"{cluster.urls[0]}/api/pending/alarms")
    assert [(each["round"], each["reading"]["value"]) for each in raised] == [(2, 100), (3, 101)]


def test_a_round_whose_revision_cannot_be_read_is_answered_with_503(cluster):
    """As when a damaged store is set aside just after the round was read from it."""
    cluster.save(replace(decide(cluster.site, 0), revision=1))
    assert http.get(f"{cluster.urls[0]}/api/rounds/0").status_code == 503
