"""When an action is dated, how long it lasts, and whether it may take effect."""

import asyncio
from concurrent.futures import ThreadPoolExecutor

import pytest
from msgspec.structs import replace

from harness.web.alarms import ALARM, hourly_site, mend, post, set_clock, states
from harness.web.fake import START, decide, indexed, served
from harness.web.helpers import answered, eventually, get, http, small_site, without
from oddspan.site.history import History
from oddspan.site.load import load_site

NEXT_NOON_S = START.timestamp() + 27.5 * 3600


@pytest.fixture
def cluster(tmp_path):
    with served(small_site(tmp_path, alarms={"watched_sensors": 2}), tmp_path, stations=2) as cluster:
        cluster.save(outliers=[4], times=3)
        yield cluster


@pytest.fixture
def standstill(tmp_path, monkeypatch):
    """In real time, the last round was yesterday."""
    set_clock(monkeypatch, NEXT_NOON_S)
    with served(small_site(tmp_path), tmp_path, real_time=True) as cluster:
        cluster.save(outliers=[4], times=3)
        yield cluster


def save_at(cluster, unix_s, **made_up):
    cluster.save(
        replace(decide(cluster.site, cluster.tip.rounds, [4], **made_up), time_ms=int(1000 * unix_s))
    )


def test_an_action_in_a_standstill_has_the_true_time_and_is_found_by_it(standstill):
    url = standstill.urls[0]
    (alarm,) = post(url, "acknowledge").json()["alarms"]
    assert alarm["acknowledged"]["time"] == "2027-03-03T12:00:00Z"
    for query, change in ({"since": "2027-03-03"}, "acknowledged"), ({"until": "2027-03-03"}, "raised"):
        assert [each["change"] for each in get(f"{url}/api/events", **query)] == [change]


def test_works_that_are_planned_in_a_standstill_begin_then(standstill):
    url = standstill.urls[0]
    works = http.post(f"{url}/api/works", json={"sensors": ["S5"], "seconds": 3600}).json()
    assert (works["state"], works["start"], works["end"]) == (
        "active",
        "2027-03-03T12:00:00Z",
        "2027-03-03T13:00:00Z",
    )
    assert (
        http.post(f"{url}/api/works", json={"sensors": ["S5"], "end": "2027-03-03T11:00"}).status_code == 422
    )
    for number in range(20):
        save_at(standstill, NEXT_NOON_S + 600 + 30 * number, unreached=[(5, 6)])
    assert states(url) == {ALARM: "new"}


def test_a_shelf_ends_at_its_stated_time_however_few_rounds_there_were(standstill):
    url = standstill.urls[0]
    assert post(url, "shelve", seconds=3600).json()["alarms"][0]["shelved"]["until"] == "2027-03-03T13:00:00Z"
    save_at(standstill, NEXT_NOON_S + 3599)
    assert states(url) == {ALARM: "shelved"}
    save_at(standstill, NEXT_NOON_S + 3600)
    assert states(url) == {ALARM: "new"}


def test_on_hourly_readings_a_shelf_of_eight_hours_lasts_eight_rounds(tmp_path):
    site = hourly_site(tmp_path)
    with served(site, tmp_path, real_time=True) as cluster:
        for round in range(11):
            save_at(cluster, site.time_of(round).timestamp())
            if round == 2:
                shelf = post(cluster.urls[0], "shelve", seconds=8 * 3600).json()["alarms"][0]["shelved"]
            if round >= 2:
                assert states(cluster.urls[0]) == {ALARM: "shelved" if round < 10 else "new"}
    assert (shelf["until"], shelf["until_round"]) == ("2027-03-01T10:00:00Z", 10)


@pytest.mark.parametrize(("action", "more"), [("acknowledge", {}), ("shelve", {"seconds": 600})])
def test_an_alarm_that_was_raised_again_after_it_was_seen_is_not_silenced(cluster, action, more):
    url = cluster.urls[0]
    seen = answered(f"{url}/api/alarms")["round"]
    cluster.save(outliers={4: (12026, 9632)}, times=3)
    for station in cluster.urls:
        refusal = post(station, action, key="one press", round=seen, **more)
        assert (refusal.status_code, states(url)) == (409, {ALARM: "new"})
    assert "was raised again" in refusal.json()["detail"]
    assert [each["change"] for each in get(f"{url}/api/events")] == ["raised", "raised"]
    assert post(url, action, round=seen + 3, **more).json()["alarms"][0]["state"] != "new"


def pin(url, name):
    return http.post(f"{url}/api/sensor/pin", json={"name": name})


def test_of_six_pins_at_once_only_as_many_as_are_watched_are_confirmed(cluster):
    waiting, names = [], [f"S{sensor}" for sensor in range(10, 16)]

    async def together(note):
        waiting.append(note)
        await asyncio.to_thread(eventually, lambda: len(waiting) == len(names))
        cluster.save_note(note)

    for backend in cluster.backends:
        backend.submit_action = together
    with ThreadPoolExecutor(len(names)) as pool:
        codes = [each.status_code for each in pool.map(pin, cluster.urls * 3, names)]
    assert sorted(codes) == [200] * 2 + [422] * 4
    watched = {each["place"]["name"] for each in get(f"{cluster.urls[0]}/api/watched")}
    assert watched == {name for name, code in zip(names, codes, strict=True) if code == 200}


def test_a_retired_sensor_cannot_be_pinned(cluster):
    cluster.edit(**without("S9"))
    cluster.save()
    assert pin(cluster.urls[0], "S9").status_code == 422


@pytest.mark.parametrize("pinned", [["S9", "S10"], ["S10", "S9"]])
@pytest.mark.parametrize("later", [[], ["S11"]], ids=["its place is free", "another has taken it"])
def test_a_sensor_that_is_put_back_has_its_pin_again_only_if_that_ousts_no_other(cluster, pinned, later):
    url, files = cluster.urls[0], cluster.history.revisions[-1].files
    for name in pinned:
        pin(url, name).raise_for_status()
    cluster.edit(**without("S9"))
    cluster.save()
    for name in later:
        pin(url, name).raise_for_status()
    cluster.revise(files)
    cluster.save()
    assert {each["place"]["name"] for each in answered(f"{url}/api/watched")} == {"S10", *(later or ["S9"])}
    assert pin(url, "S9").status_code == (422 if later else 200)


@pytest.mark.parametrize("between", [False, True], ids=["at once", "while another revision takes force"])
def test_a_pin_of_a_sensor_that_is_being_put_back_keeps_its_place(cluster, between):
    url, files = cluster.urls[0], cluster.history.revisions[-1].files
    pin(url, "S10").raise_for_status()
    cluster.edit(**without("S9"))
    if not between:
        cluster.save()
    cluster.revise(files)
    pin(url, "S9").raise_for_status()
    if between:
        cluster.save(replace(decide(cluster.site, cluster.tip.rounds), revision=1))
    assert pin(url, "S11").status_code == 422
    cluster.save()
    assert {each["place"]["name"] for each in answered(f"{url}/api/watched")} == {"S9", "S10"}


def test_a_station_that_restarts_and_cannot_catch_up_still_wants_the_pinned_sensors(cluster):
    pin(cluster.urls[0], "S9").raise_for_status()
    cluster.stop(0)
    backend, cluster.pending, cluster.saving = cluster.backends[0], [decide(cluster.site, 3)], False
    backend.serving, backend.wanted = False, None
    cluster.start(0)
    assert eventually(lambda: backend.wanted).pinned == {9}


def test_a_group_alarm_names_only_the_sensors_that_are_still_missing(cluster):
    def group():
        return next(
            each for each in answered(f"{cluster.urls[0]}/api/alarms")["alarms"] if not each["reading"]
        )

    cluster.save(unreached=[(10, 13)], times=10)
    cluster.save(unreached=[(12, 13)])
    assert (group()["sensors"]["names"], group()["reason"]) == (["S12"], None)
    cluster.save()
    assert (group()["state"], group()["sensors"]["count"]) == ("new", 0)
    assert "are back" in group()["reason"]


@pytest.mark.parametrize("rounds", [1, 3])
def test_works_and_shelves_on_hourly_readings_are_the_same_without_the_readings(tmp_path, rounds):
    site = hourly_site(tmp_path)
    with served(site, tmp_path) as cluster:
        for round in range(24):
            if round == rounds:
                works = {"sensors": ["S5"], "seconds": 4.5 * 3600}
                http.post(f"{cluster.urls[0]}/api/works", json=works).raise_for_status()
            save_at(cluster, site.time_of(round).timestamp(), unreached=[(5, 6)] * (round >= rounds))
        post(cluster.urls[0], "shelve", f"unreached-{rounds + 14}", seconds=7200).raise_for_status()
    events = indexed(cluster).events(0, 99)
    (site.folder / "readings.csv").unlink()
    history = History.begin(load_site(site.folder, need_readings=False))
    assert indexed(cluster, history=history).events(0, 99) == events
    assert not indexed(cluster, history=history).progress.overruled
    assert events[-1].deed.shelf.until_round == 25


def overtaken(cluster, meanwhile):
    """The next action at the first station is saved only after that has happened."""
    submit = cluster.backends[0].submit_action

    async def late(note):
        cluster.backends[0].submit_action = submit
        await asyncio.to_thread(meanwhile)
        await submit(note)

    cluster.backends[0].submit_action = late


def test_an_acknowledgement_without_a_round_covers_no_rise_that_overtakes_it(cluster):
    overtaken(cluster, lambda: cluster.save(outliers={4: (12026, 9632)}, times=3))
    assert post(cluster.urls[0], "acknowledge").status_code == 409
    assert states(cluster.urls[0]) == {ALARM: "new"}


def test_a_shelving_replaces_no_shelf_that_overtakes_it(cluster):
    first, second = cluster.urls
    overtaken(cluster, lambda: post(second, "shelve", seconds=60, comment="first").raise_for_status())
    assert post(first, "shelve", seconds=600, notes=0).status_code == 409
    assert answered(f"{first}/api/alarms")["alarms"][0]["shelved"]["comment"] == "first"


@pytest.mark.parametrize("ended", [True, False], ids=["ended", "runs out"])
def test_an_alarm_that_rose_under_a_shelf_pages_when_that_ends(cluster, ended):
    url, worse = cluster.urls[0], {4: (12026, 9632)}
    post(url, "shelve", seconds=150)
    cluster.save(outliers=worse, times=3)
    if ended:
        post(url, "shelve", seconds=0)
    cluster.save(outliers=worse, times=9)
    assert states(url) == {ALARM: "new"}
    events = [(each["change"], each["shelved"]) for each in get(f"{url}/api/events")[1:]]
    assert events == [("shelved", True), ("raised", True), ("unshelved", False), ("raised", False)]


@pytest.mark.parametrize(("action", "more"), [("acknowledge", {"round": 12}), ("shelve", {"seconds": 600})])
def test_an_action_on_an_alarm_that_a_colleague_has_reset_is_refused(cluster, action, more):
    mend(cluster)
    assert post(cluster.urls[0], action, **more).status_code == 409
    cluster.save(outliers=[4], times=3)
    assert states(cluster.urls[0]) == {"outlier-4-15": "new"}


def test_an_acknowledgement_covers_no_second_failure_that_its_operator_has_not_seen(cluster):
    url = cluster.urls[0]
    cluster.save(times=10)
    seen = answered(f"{url}/api/alarms")["round"]
    cluster.save(outliers=[4], times=3)
    assert (post(url, "acknowledge", round=seen).status_code, states(url)) == (409, {ALARM: "new"})
    assert post(url, "acknowledge", round=seen + 3).is_success


def test_works_that_ran_out_in_a_standstill_cannot_be_ended(standstill, monkeypatch):
    url = f"{standstill.urls[0]}/api/works"
    http.post(url, json={"sensors": ["S5"], "seconds": 60}).raise_for_status()
    set_clock(monkeypatch, NEXT_NOON_S + 60)
    assert http.post(f"{url}/end", json={"id": 1}).status_code == 409
    assert [(each["state"], each["ended"]) for each in get(url)] == [("over", None)]


def test_works_that_were_planned_before_the_first_round_are_shown_and_can_be_sent_again_after_it(tmp_path):
    request = {"json": {"sensors": ["S5"], "seconds": 3600}, "headers": {"Idempotency-Key": "once"}}
    with served(small_site(tmp_path), tmp_path) as cluster:
        http.post(f"{cluster.urls[0]}/api/works", **request).raise_for_status()
        assert [each["change"] for each in get(f"{cluster.urls[0]}/api/events")] == ["works_planned"]
        save_at(cluster, START.timestamp() + 7)
        assert http.post(f"{cluster.urls[0]}/api/works", **request).json()["id"] == 1


def test_rounds_that_no_scrape_saw_are_counted_if_they_are_not_exact(cluster):
    cluster.save(status="refused", times=7)
    cluster.save(status="incomplete")
    cluster.save()
    eventually(lambda: "oddspan_inexact_rounds_total 8.0" in http.get(f"{cluster.urls[0]}/metrics").text)


def test_a_shelf_of_ten_minutes_ends_though_the_logs_times_go_back(cluster):
    post(cluster.urls[0], "shelve", seconds=600).raise_for_status()
    for number in range(40):
        save_at(cluster, START.timestamp() - 86_400 + 30 * number)
    assert [each["state"] for each in answered(f"{cluster.urls[0]}/api/alarms")["alarms"]] == ["new"]


def test_unshelving_what_is_not_shelved_is_no_event(cluster):
    post(cluster.urls[0], "shelve", seconds=0).raise_for_status()
    assert [each["change"] for each in get(f"{cluster.urls[0]}/api/events")] == ["raised"]


def test_a_sensor_that_is_off_again_during_works_is_not_said_to_be_back(cluster):
    cluster.save(no_reading=[(9, 10)], times=10)
    http.post(f"{cluster.urls[0]}/api/works", json={"sensors": ["S9"], "seconds": 3600}).raise_for_status()
    cluster.save()
    cluster.save(no_reading=[(9, 10)])
    alarms = answered(f"{cluster.urls[0]}/api/alarms")["alarms"]
    assert [(each["sensors"]["names"], each["reason"]) for each in alarms if not each["reading"]] == [
        (["S9"], None)
    ]
