"""What an operator sees of a latched alarm, and when a reset is taken."""

import pytest
from typer.testing import CliRunner

import oddspan
from harness.sites import with_cells
from harness.web.fake import served
from harness.web.helpers import answered, eventually, http, small_site
from oddspan.alarms.panel import Panel
from oddspan.cli.main import app
from oddspan.log.values import Value

ALARM = "outlier-4-2"


@pytest.fixture
def cluster(tmp_path):
    with served(small_site(tmp_path), tmp_path) as cluster:
        yield cluster


def listed(cluster, **query):
    return answered(f"{cluster.urls[0]}/api/alarms", **query)


def alarm(cluster):
    (found,) = listed(cluster)["alarms"]
    return found


def reset(cluster, *alarms, **more):
    return http.post(f"{cluster.urls[0]}/api/alarms/reset", json={"alarms": alarms or [ALARM], **more})


def test_a_reset_ends_an_alarm_at_once_and_is_one_action(cluster):
    cluster.save(outliers=[4], times=3)
    cluster.save(times=10)
    assert reset(cluster, operator="day shift", comment="New gauge").json()["alarms"] == []
    events = answered(f"{cluster.urls[0]}/api/events", after=2)
    assert [(each["round"], each["change"], each["comment"]) for each in events] == [
        (12, "reset", "New gauge"),
        (12, "cleared", None),
    ]
    (ended,) = answered(f"{cluster.urls[0]}/api/sensor", name="S4")["alarms"]
    assert (ended["state"], ended["resettable"], ended["reason"]) == ("closed", False, "reset by day shift")
    assert [each["change"] for each in ended["actions"]] == ["reset"]
    assert reset(cluster).json()["detail"] == "nothing was changed, because the alarm of S4 has already ended"


@pytest.mark.parametrize("unlisted", [0, 9])
def test_a_reset_is_refused_until_the_sensor_has_been_unlisted_for_the_delay(cluster, unlisted):
    cluster.save(outliers=[4], times=3)
    cluster.save(times=unlisted)
    assert (reset(cluster).status_code, alarm(cluster)["state"]) == (409, "new")


@pytest.mark.parametrize("again", [{4: (4026, 1632)}, {4: (12026, 9632)}], ids=["listed", "raised"])
def test_a_reset_is_refused_if_the_sensor_was_an_outlier_again_since_the_operator_looked(cluster, again):
    cluster.save(outliers=[4], times=3)
    cluster.save(times=10)
    seen = listed(cluster)["round"]
    cluster.save(outliers=again, times=3)
    assert (reset(cluster).status_code, alarm(cluster)["reason"]) == (409, None)
    cluster.save(times=10)
    assert reset(cluster, round=seen).status_code == 409
    assert reset(cluster, round=listed(cluster)["round"]).is_success


def test_an_alarm_that_clears_by_itself_cannot_be_reset(cluster):
    cluster.save(unreached=[(4, 9)], times=10)
    assert reset(cluster, "unreached-9").status_code == 409


def test_one_refused_alarm_refuses_the_whole_reset_unless_that_may_be_partial(cluster):
    cluster.save(outliers=[4, 6], times=3)
    cluster.save(outliers=[6], times=10)
    both = ALARM, "outlier-6-2"
    assert (reset(cluster, *both).status_code, listed(cluster)["counts"]["new"]) == (409, 2)
    for ready, name in zip([True, False], both, strict=True):
        assert [each["id"] for each in listed(cluster, resettable=ready)["alarms"]] == [name]
    assert [each["id"] for each in reset(cluster, *both, partial=True).json()["alarms"]] == [both[1]]
    assert reset(cluster, *both, partial=True).status_code == 409


def test_a_flood_of_thousands_is_reset_by_one_request(tmp_path):
    with served(small_site(tmp_path, 6000), tmp_path) as cluster:
        cluster.save(outliers=range(6000), times=3)
        cluster.save(times=10)
        assert listed(cluster)["resettable"] == 6000
        answer = reset(
            cluster, *(f"outlier-{sensor}-2" for sensor in range(6000)), comment="A wrong threshold"
        )
        assert (answer.json()["alarms"], answer.json()["resettable"]) == ([], 0)


def test_an_alarm_shows_its_values_with_their_times_and_zeros_also_after_a_restart(cluster):
    cluster.save(values=[Value(4, 3000, 1)])
    cluster.save(outliers={4: (4000, 1000)}, times=3)
    cluster.edit(sensors=with_cells("zero", S4="100"))
    cluster.save(values=[Value(4, 3001, 1)], times=10)
    cluster.save(times=2)
    cluster.stop(0)
    cluster.start(0)
    shown = alarm(cluster)["values"]
    assert {name: (each["value"], each["zero"], each["time"]) for name, each in shown.items()} == {
        "before": (300, 0, "2027-03-02T08:30:00Z"),
        "raised": (400, 0, "2027-03-02T08:31:30Z"),
        "latest": (300.1, 100, "2027-03-02T08:36:30Z"),
    }


def test_a_saved_value_of_a_sensor_beyond_the_roster_stops_nothing(cluster):
    cluster.save(outliers={4: (4000, 1000)}, times=3)
    cluster.save(values=[Value(4, 4000, 1), Value(77, 4000, 1)], times=10)
    assert (alarm(cluster)["state"], alarm(cluster)["hidden_by"]) == ("new", [])
    assert answered(f"{cluster.urls[0]}/api/values")[-1]["channels"]["strain"]["sensors"] == ["S4"]


def test_an_outlier_is_marked_uncertain_until_a_round_proves_it(cluster):
    cluster.save(outliers=[4], unreached=[(10, 30)], certain=False, times=3)
    assert alarm(cluster)["uncertain"]
    cluster.save(outliers=[4])
    cluster.save(outliers=[4], unreached=[(10, 30)], certain=False)
    assert not alarm(cluster)["uncertain"]
    events = answered(f"{cluster.urls[0]}/api/events")
    assert [(each["change"], each["uncertain"]) for each in events] == [
        ("raised", True),
        ("confirmed", False),
    ]


def test_python_resets_what_it_has_seen_and_returns_what_was_listed_since(cluster, monkeypatch):
    monkeypatch.setattr("oddspan.remote._LISTED", 2)
    cluster.save(outliers=[4, 6, 8], times=3)
    cluster.save(times=10)
    station = oddspan.Remote(cluster.urls[0])
    seen = station.resettable()
    cluster.save(outliers=[4])
    assert station.reset(seen.alarms, seen.round, comment="Inspected") == [ALARM]
    assert alarm(cluster)["id"] == ALARM


def test_the_command_shows_the_values_and_resets_only_what_is_named_and_confirmed(cluster):
    def command(*arguments, answer=""):
        result = CliRunner().invoke(app, ["reset", cluster.urls[0], *arguments], input=answer)
        return result, [each["place"]["name"] for each in listed(cluster)["alarms"]]

    cluster.save(outliers=[2, 4, 6, 8], times=3)
    cluster.save(outliers=[8], values=[Value(4, 3000, 1)], times=10)
    shown, active = command()
    assert "raised at 402.6 (2027-03-02T08:31:00Z); latest 300 (" in shown.output
    assert "S4: before not saved" in shown.output
    assert active == command("S4", answer="n")[1] == ["S2", "S4", "S6", "S8"]
    refused, still = command("S4", "S8", "--yes")
    assert ("no alarm of S8 can be reset" in str(refused.exception), still) == (True, active)
    assert command("S4", answer="y")[1] == ["S2", "S6", "S8"]
    assert command("--all", "--unknown", "--yes")[1] == ["S2", "S6", "S8"]
    assert command("S2", "S6", "--yes")[1] == ["S8"]


def test_a_reset_is_confirmed_though_its_events_take_longer_than_a_question_waits(cluster, monkeypatch):
    cluster.save(outliers=[4], times=3)
    cluster.save(times=10)
    take_act = Panel.take_act

    def slow(*given):
        eventually(lambda: http.get(f"{cluster.urls[0]}/api/alarms").status_code == 503)
        return take_act(*given)

    monkeypatch.setattr(Panel, "take_act", slow)
    assert reset(cluster).status_code == 200


@pytest.mark.parametrize(
    ("missing", "title"),
    [
        ([(8, 11)], "3 sensors unreached"),
        ([(9, 10)], "S9 unreached"),
        ([], "3 sensors back after being unreached"),
    ],
)
def test_a_refusal_names_a_shared_alarm_as_the_dashboard_does(cluster, missing, title):
    cluster.save(unreached=[(8, 11)], times=10)
    cluster.save(unreached=missing)
    assert f"the alarm “{title}” clears by itself" in reset(cluster, "unreached-9").json()["detail"]


@pytest.mark.parametrize("listed_again", [4, 8], ids=["in the first action", "in the last"])
def test_a_reset_of_several_actions_goes_on_past_one_that_is_refused(cluster, monkeypatch, listed_again):
    monkeypatch.setattr("oddspan.remote.MOST_RESET", 1)
    cluster.save(outliers=[4, 6, 8], times=3)
    cluster.save(times=10)
    seen = (station := oddspan.Remote(cluster.urls[0])).resettable()
    cluster.save(outliers=[listed_again])
    assert station.reset(seen.alarms, seen.round, notes=seen.notes) == [f"outlier-{listed_again}-2"]
    assert alarm(cluster)["id"] == f"outlier-{listed_again}-2"
