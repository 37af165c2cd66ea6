"""Alarms across revisions of the site."""

import pytest
from msgspec.structs import replace
from typer.testing import CliRunner

from harness.sites import edit_site, random_site, with_cells
from harness.web.fake import decide_exactly, served
from harness.web.helpers import answered, get, http, small_site, with_sensor, without
from oddspan.cli.main import app
from oddspan.protocol.battery import LOW_PARTS

ON, OFF, GONE = 3, 10, 10
MILD = {4: (1000, 50)}


@pytest.fixture
def cluster(tmp_path):
    with served(small_site(tmp_path), tmp_path) as cluster:
        yield cluster


def alarms(cluster):
    return answered(f"{cluster.urls[0]}/api/alarms")["alarms"]


def events(cluster):
    return answered(f"{cluster.urls[0]}/api/events")


def acknowledge(cluster):
    body = {"alarms": [alarm["id"] for alarm in alarms(cluster)], "operator": "day shift"}
    http.post(f"{cluster.urls[0]}/api/alarms/acknowledge", json=body).raise_for_status()


@pytest.mark.parametrize(
    ("edit", "then"),
    [
        ({"toml": {"threshold = 4.0": "threshold = 4.5"}}, (1000, 50)),
        ({"toml": {"resolution = 0.1": "resolution = 0.001"}}, (100_000, 5000)),
        ({"toml": {"k = 3": "k = 9"}}, (1000, 900)),
        ({"sensors": with_cells("zero", S4="-500")}, (6000, 5050)),
        ({"sensors": with_cells("channel", S4="vibration")}, (10_000, 7000)),
        (without("S2", "S6"), (1000, 900)),
    ],
)
def test_known_damage_stays_acknowledged_through_a_revision(cluster, edit, then):
    cluster.save(outliers=MILD, times=ON)
    acknowledge(cluster)
    cluster.edit(**edit)
    cluster.save(outliers={4: then}, times=2 * OFF)
    assert [(alarm["id"], alarm["state"]) for alarm in alarms(cluster)] == [("outlier-4-2", "standing")]
    assert [event["change"] for event in events(cluster)] == ["raised", "acknowledged"]


def test_damage_that_worsens_just_as_its_peers_are_revised_is_raised_again(cluster):
    cluster.save(outliers=MILD, times=ON)
    acknowledge(cluster)
    cluster.edit(**without("S2"), toml={"resolution = 0.1": 'resolution = 0.01\nunit = "mm"'})
    cluster.save(outliers={4: (50_000, 40_500)}, times=ON)
    (alarm,) = alarms(cluster)
    assert alarm["state"] == "new"
    first, again = (
        (each["reading"]["value"], each["settings"]["unit"]) for each in (alarm, alarm["escalated"])
    )
    assert (first, again) == ((100, ""), (500, "mm"))


def test_another_sensors_new_zero_hides_no_growth(cluster):
    for number in range(40):
        if number == 20:
            cluster.edit(sensors=with_cells("zero", S6="0.1"))
        cluster.save(outliers={4: (1000 - 8 * number, 160 + 8 * number)})
    assert [(event["round"], event["severity"]) for event in events(cluster)] == [(2, 3), (23, 4)]


def test_a_revision_has_its_author_and_lists_the_alarms_that_it_ended(cluster, tmp_path):
    cluster.save(outliers=[6], unreached=[(4, 5)], times=GONE)
    folder = edit_site(cluster.site.folder, tmp_path / "edited", **without("S4"))
    command = ["revise", str(folder), "--to", cluster.urls[0], "--yes", "--operator", "Zoë"]
    CliRunner().invoke(app, command, catch_exceptions=False)
    cluster.save(times=OFF + 1)
    revisions = answered(f"{cluster.urls[0]}/api/revisions")
    assert [(each["operator"], each["ended_alarms"]) for each in revisions] == [
        ("", []),
        ("Zoë", ["unreached-9"]),
    ]


@pytest.mark.parametrize(
    ("edit", "after"),
    [
        ({"toml": {"threshold = 4.0": "threshold = 9"}}, 1 + OFF),
        ({"toml": {"threshold = 4.0": ""}}, 0),
        ({"toml": {"k = 3": "k = 1"}}, 1 + OFF),
        ({"sensors": with_cells("zero", S4="100")}, 1 + OFF),
        ({"sensors": with_cells("channel", S4="vibration")}, 1 + OFF),
        ({"sensors": with_cells("zero", S6="-100")}, 1 + OFF),
    ],
)
def test_a_revision_makes_an_outlier_alarm_resettable_and_never_ends_it(cluster, edit, after):
    cluster.save(outliers=MILD, times=ON)
    cluster.edit(**edit)
    cluster.save(unreached=[(4, 5)], times=2)
    cluster.save(times=3 * OFF)
    (alarm,), (_, hidden) = alarms(cluster), events(cluster)
    assert (alarm["state"], alarm["resettable"], alarm["ended_by_revision"]) == ("new", True, None)
    assert (hidden["change"], hidden["round"]) == ("hidden", ON + after)
    assert (hidden["channel"], hidden["settings"]["threshold"]) == ("strain", 4)


def test_a_sensor_that_is_retired_and_put_back_still_has_its_alarm(cluster):
    files = cluster.history.revisions[-1].files
    cluster.save(outliers=MILD, times=ON)
    cluster.edit(**without("S4"))
    cluster.save(times=2 * OFF)
    cluster.revise(files)
    cluster.save(unreached=[(4, 5)])
    assert [(alarm["id"], alarm["resettable"]) for alarm in alarms(cluster)] == [("outlier-4-2", False)]


def test_retiring_sensors_makes_an_outlier_resettable_and_ends_their_other_alarms(cluster):
    trouble = {"outliers": MILD, "unreached": [(7, 9)], "no_reading": [(9, 10)], "charges": [(5, LOW_PARTS)]}
    cluster.save(**trouble, times=GONE)
    cluster.edit(**without("S4", "S5", "S7", "S9"))
    # No round is judged under the revision that retired them.
    cluster.edit(toml={"top = 5": "top = 6"})
    cluster.save(unreached=[(8, 9)])
    active, latched = (alarm for alarm in alarms(cluster) if alarm["cleared"] is None)
    assert (latched["id"], latched["resettable"]) == ("outlier-4-2", True)
    assert active["sensors"]["names"] == ["S8"]
    cluster.save(times=OFF)
    cleared = {each["kind"]: (each["round"], each["reason"]) for each in events(cluster) if each["reason"]}
    assert cleared == {
        **dict.fromkeys(["no_reading", "low_battery"], (GONE, "retired by revision 1")),
        "outlier": (GONE, "its sensor is retired; check it, and reset the alarm if it is sound"),
        "unreached": (GONE + OFF, "revision 1 retired some of its sensors, and the rest have recovered"),
    }
    batteries = get(f"{cluster.urls[0]}/api/health")["batteries"]
    assert (batteries["reported"], batteries["low"], batteries["lowest"]) == (0, 0, [])
    history = get(f"{cluster.urls[0]}/api/sensor", name="S7")
    assert (history["retired"], history["channel"]) == (True, "vibration")
    assert [(run["kind"], run["last_round"]) for run in history["runs"]] == [("unreached", GONE - 1)]


def test_a_low_battery_that_a_larger_capacity_ends_says_so_and_one_that_stays_low_does_not(cluster):
    for sensor in 5, 6:
        cluster.save(charges=[(sensor, LOW_PARTS)])
    cluster.edit(toml={"[alarms]": "[battery]\ncapacity_mah = 2100\n[alarms]"})
    cluster.save(charges=[(5, LOW_PARTS - 1), (6, LOW_PARTS)])
    cluster.save(charges=[(6, 0)])
    reasons = [event["reason"] for event in events(cluster) if event["change"] == "cleared"]
    assert reasons == ["no longer low since revision 1 raised the batteries' capacity", None]


def test_refused_rounds_raise_no_alarm_for_retired_sensors(cluster):
    cluster.edit(**without("S1", "S7"))
    cluster.save(status="refused", times=GONE)
    assert [alarm["sensors"]["ranges"] for alarm in alarms(cluster)] == [[[0, 1], [2, 7], [8, 40]]]


def test_revised_delays_hold_from_their_first_round_and_leave_older_alarms_alone(cluster):
    cluster.save(outliers=MILD, times=ON)
    cluster.edit(toml={"[alarms]": "[alarms]\non_rounds = 1"})
    cluster.save(outliers=[4, 6])
    listed = alarms(cluster)
    assert [alarm["id"] for alarm in listed] == ["outlier-6-3", "outlier-4-2"]
    cluster.stop(0)
    (cluster.options[0].folder / "derived.sqlite").unlink()
    cluster.start(0)
    assert alarms(cluster) == listed


def with_delay(setting):
    return {"toml": {"[alarms]": f"[alarms]\n{setting}"}}


def rises(cluster, kind):
    return [each for each in events(cluster) if (each["change"], each["kind"]) == ("raised", kind)]


@pytest.mark.parametrize("sound", [0, 40])
def test_a_longer_off_rounds_hides_no_second_failure_of_a_mended_sensor(cluster, sound):
    cluster.save(outliers=MILD, certain=False, times=ON)
    cluster.save(outliers=MILD, times=ON)
    acknowledge(cluster)
    cluster.save(times=OFF)
    cluster.edit(**with_delay("off_rounds = 12"))
    cluster.save(times=sound)
    cluster.save(outliers=MILD, times=ON)
    assert len(rises(cluster, "outlier")) == 2


def test_a_longer_off_rounds_hides_no_second_absence_of_a_sensor_that_was_back(cluster):
    cluster.save(unreached=[(4, 5)], times=GONE)
    cluster.save(status="incomplete")
    cluster.save(times=4 * OFF)
    cluster.edit(**with_delay("off_rounds = 30"))
    cluster.save(unreached=[(4, 5)], times=GONE)
    assert len(rises(cluster, "unreached")) == 2


def test_a_shorter_on_rounds_makes_no_alarm_of_listings_that_are_long_over(cluster):
    cluster.save(outliers=MILD, times=ON - 1)
    cluster.save(unreached=[(4, 5)])
    cluster.save(times=2 * OFF)
    cluster.edit(**with_delay("on_rounds = 2"))
    cluster.save(outliers=MILD)
    assert rises(cluster, "outlier") == []


@pytest.mark.parametrize(
    "is_reset", [True, False], ids=["after its reset", "before the revision's first round"]
)
def test_a_limit_alarm_that_an_added_sensor_has_joined_is_served(tmp_path, is_reset):
    def verdict(round, struck):
        steps = [2000 * (each in struck) for each in range(cluster.site.sensors)]
        return replace(decide_exactly(cluster.site, round, steps), revision=cluster.site.revision)

    site = random_site(tmp_path / "site", sensors=20, channels={"cables": {"high_high": 1000}})
    with served(site, tmp_path) as cluster:
        cluster.save(verdict(0, [4]))
        cluster.edit(**with_sensor("new", channel="cables"))
        both = [4, cluster.site.sensors - 1]
        if is_reset:
            for round in range(1, OFF + 2):
                cluster.save(verdict(round, both * (round == 1)))
            assert alarms(cluster)[0]["resettable"]
            http.post(f"{cluster.urls[0]}/api/alarms/reset", json={"alarms": ["limit-0"]}).raise_for_status()
        else:
            cluster.save_late(verdict(0, both))
        assert "new" in events(cluster)[1]["sensors"]["names"]
        listed = answered(f"{cluster.urls[0]}/api/sensor", name="S4")["alarms"]
        assert [each["sensors"]["names"] for each in listed] == [["S4", "new"]]
        assert len(alarms(cluster)) == (not is_reset)
