"""The checker works out just the stations' alarms, and takes no event on trust."""

import os
import random

import numpy as np
import pytest
from msgspec.structs import replace

from harness.hangers import with_doubts
from harness.promises.alarms import episodes, of_late_verdicts, refusals
from harness.promises.history import History
from harness.promises.truth import Truth
from harness.promises.webhook import _of_rounds
from harness.sites import edit_site, with_cells, write_site
from harness.web.fake import as_watched, decide_exactly, served
from harness.web.helpers import answered, get, http, without
from oddspan.feed.judge import CentralJudge
from oddspan.log.decision import members
from oddspan.site.load import load_site

ROUNDS, SENSORS = 120, 40
SEEDS = int(os.environ.get("CHECKER_SEEDS", 6))
EDITS = {
    25: without("S6"),
    45: {},
    60: {"sensors": with_cells("zero", S7="900")},
    80: {"toml": {"resolution = 1": "resolution = 0.5"}},
}


def readings():
    """S0 slides into the deck, S1 to S3 go slack in turn, S4 is mended and fails again, and S5 flickers."""
    rng = np.random.default_rng(0)
    rows = np.rint(np.repeat([6000, 1500], 20) + rng.normal(0, 20, (ROUNDS, SENSORS)))
    rows[5:, 0], rows[15:, 0], rows[5:30, 4], rows[70:, 4] = 5000, 1500, 7000, 7000
    rows[10:, 1], rows[20:, 2], rows[30:, 3] = 3000, 3000, 3000
    rows[:, 5] += 400 * (rng.random(ROUNDS) < 0.4)
    rows[:, 6], rows[:, 7] = 9000, 1000 - 60 * np.arange(ROUNDS)
    return rows


@pytest.fixture(scope="module")
def record(tmp_path_factory):
    """With a reset after round 50, an outage, and a run of late verdicts in which S30 is far out."""
    folder, rows = tmp_path_factory.mktemp("hiding"), readings()
    links, channels = [(s, SENSORS) for s in range(SENSORS)], {"strain": {"k": 2, "threshold": 200}}
    site = write_site(folder / "site", rows, links, channels=channels)
    drafts = {n: edit_site(site.folder, folder / str(n) / "site", **edit) for n, edit in EDITS.items()}
    with served(site, folder) as cluster:
        url = f"{cluster.urls[0]}/api"

        def verdict(number, row, gone=()):
            now, sensors = cluster.site, np.arange(SENSORS)
            steps = np.rint((row - now.zeros(sensors)) / now.channels[0].resolution)
            steps[~now.in_use(sensors)] = np.nan
            decision = with_doubts(now, decide_exactly(now, number, steps, gone), steps)
            return replace(decision, revision=now.revision, no_reading=[])

        for number, row in enumerate(rows):
            if number in drafts:
                cluster.revise(load_site(drafts[number], need_readings=False).files)
            cluster.save(verdict(number, row, [(9, 20)] * (85 <= number < 100)))
            if number == 50:
                http.post(f"{url}/alarms/reset", json={"alarms": ["outlier-4-7"], "comment": "sent"})
            if 52 <= number < 55:
                cluster.save_late(
                    replace(verdict(number, row + 20_000 * (np.arange(SENSORS) == 30)), clock=7)
                )
        events = answered(f"{url}/events", limit=1000)
        rounds, late = get(f"{url}/rounds", limit=ROUNDS), get(f"{url}/late")
    return Truth(site.folder, revised=[*drafts.values()]), rounds, late, events


def history_of(record, events, *more):
    _, rounds, late, _ = record
    lines = [{"kind": "body", "hash": each["round"], "body": each} for each in rounds]
    lines += [
        {"kind": "start", "stations": 1},
        {"kind": "page", "t": 0, "station": 0, "rounds": [(n, n) for n in range(ROUNDS)]},
        {"kind": "late", "verdicts": late},
        {"kind": "resetting", "alarm": "outlier-4-7", "comment": "sent", "round": 50},
        {"kind": "resetting", "alarm": "outlier-0-7", "comment": "stale", "round": 10},
        {"kind": "resetting", "alarm": "outlier-6-2", "comment": "listed", "round": 50},
        {"kind": "events", "events": [each | {"number": n} for n, each in enumerate(events)]},
        {"kind": "stop", "last": ROUNDS - 1},
    ]
    return History([*lines, *more])


def also(alarm, number, *changes, **fields):
    event = {"alarm": alarm, "round": number, "comment": None, "sensors": {"count": 1, "ranges": [[25, 26]]}}
    return lambda events: [*events, *(event | fields | {"change": change} for change in changes)]


def lacking(alarm, change):
    return lambda events: [each for each in events if (each["alarm"], each["change"]) != (alarm, change)]


def disputes(record, doctor):
    events = sorted(doctor(record[3]), key=lambda each: each["round"])
    history = history_of(record, events)
    return list(_of_rounds(history, events, episodes(history, record[0])[0]))


def test_the_checker_and_the_stations_agree_through_revisions_outages_resets_and_late_verdicts(record):
    assert disputes(record, list) == []
    seen = {(each["change"], each["escalated"], each["late"]) for each in record[3]}
    assert seen >= {("raised", True, False), ("hidden", False, True), ("reset", False, False)}


@pytest.mark.parametrize(
    "doctor",
    [
        pytest.param(also("outlier-0-7", 24, "cleared"), id="it clears in the deck"),
        pytest.param(also("outlier-1-12", 39, "cleared"), id="it clears when joined"),
        pytest.param(also("outlier-6-2", 25, "cleared"), id="it clears when retired"),
        pytest.param(also("outlier-6-47", 47, "raised"), id="it has a second alarm when put back"),
        pytest.param(also("outlier-25-40", 40, "raised"), id="a deck gauge is accused"),
        pytest.param(also("outlier-25-40", 40, "raised", late=True), id="late verdicts are blamed for that"),
        pytest.param(also("outlier-4-7", 20, "raised"), id="it rises without growth"),
        pytest.param(also("outlier-0-7", 40, "hidden"), id="it is announced twice"),
        pytest.param(also("outlier-0-7", 50, "reset", "cleared"), id="nobody sent the reset"),
        pytest.param(also("outlier-0-7", 50, "reset", "cleared", comment="stale"), id="a stale reset"),
        pytest.param(
            also("outlier-6-2", 50, "reset", "cleared", comment="listed"), id="a reset while listed"
        ),
        pytest.param(lacking("outlier-4-7", "hidden"), id="it is mended, and says nothing"),
        pytest.param(lacking("outlier-4-7", "cleared"), id="it outlasts its reset"),
    ],
)
def test_the_checker_disputes_an_event_that_the_rules_do_not_give(record, doctor):
    assert len(disputes(record, doctor)) == 1


@pytest.mark.parametrize(("alarm", "breaches"), [("outlier-0-7", 1), ("outlier-6-2", 0)])
def test_a_reset_may_be_refused_only_with_cause(record, alarm, breaches):
    history = history_of(
        record, record[3], {"kind": "reset", "t": 1, "code": 409, "alarm": alarm, "round": 50}
    )
    found, _ = episodes(history, record[0])
    history.first_s = {50: 0}
    assert len(list(refusals(history, found))) == breaches


@pytest.mark.parametrize(
    ("doctor", "breaches"),
    [
        pytest.param(list, 0, id="as saved"),
        pytest.param(
            lambda events: [each for each in events if "-30-" not in each["alarm"]], 1, id="unalarmed"
        ),
        pytest.param(also("outlier-25-40", 40, "raised", late=True), 1, id="groundless"),
    ],
)
def test_the_checker_judges_the_alarms_of_late_verdicts(record, doctor, breaches):
    assert len(list(of_late_verdicts(history_of(record, doctor(record[3])), record[0], {}))) == breaches


@pytest.mark.parametrize(
    ("doctor", "breaches"),
    [
        pytest.param(list, 0, id="as saved"),
        pytest.param(lacking("unreached-94", "raised"), 2, id="unalarmed"),
        pytest.param(also("unreached-40", 40, "raised"), 1, id="groundless"),
    ],
)
def test_a_late_verdict_that_reaches_one_sensor_excuses_no_others_absence(record, doctor, breaches):
    truth, rounds, late, events = record
    fuller = rounds[99] | {"unreached": [each for each in rounds[99]["unreached"] if each != "S9"]}
    history = history_of((truth, rounds, [*late, fuller], events), doctor(events))
    assert len(list(of_late_verdicts(history, truth, {}))) == breaches


def with_late(record, number, unreached=None):
    """The record, with that round's verdict as a late one. The round or else the late verdict lacks some."""
    truth, rounds, late, events = record
    own = rounds[number]
    if unreached is None:
        return truth, rounds, [*late, own | {"unreached": own["unreached"][1:]}], events
    verdict = own["channels"]["strain"]
    listed = [each for each in verdict["threshold"] if each["sensor"] != unreached]
    lacking = own | {"unreached": [unreached], "channels": {"strain": verdict | {"threshold": listed}}}
    return truth, [*rounds[:number], lacking, *rounds[number + 1 :]], [*late, own], events


def changed(alarm, change, **fields):
    return lambda events: [e | fields if (e["alarm"], e["change"]) == (alarm, change) else e for e in events]


def raised_once(events):
    again = [each for each in events if each["alarm"] == "outlier-7-2" and each["escalated"]]
    return [each for each in events if each not in again]


@pytest.mark.parametrize(
    ("late", "doctor", "words"),
    [
        ([99], changed("unreached-94", "raised", sensors={"ranges": [[10, 20]]}), "had no alarm"),
        ([99], changed("unreached-94", "cleared", round=104), "before all were back"),
        ([8, "S7"], raised_once, "did not rise again"),
        ([8, "S7"], also("outlier-25-40", 40, "raised", late=True), "in a run"),
    ],
    ids=["an absence", "an early end", "growth", "no run"],
)
def test_a_late_verdict_on_a_sensor_excuses_no_fault_of_its_own_alarm(record, late, doctor, words):
    truth, rounds, verdicts, events = with_late(record, *late)
    for number in 10, 20, 30:
        (verdict,) = rounds[number]["channels"].values()
        spike = {"threshold": [*verdict["threshold"], verdict["threshold"][0] | {"sensor": "S25"}]}
        rounds = [
            *rounds[:number],
            rounds[number] | {"channels": {"strain": verdict | spike}},
            *rounds[number + 1 :],
        ]

    def breaches(events):
        return [
            text
            for _, text in of_late_verdicts(history_of((truth, rounds, verdicts, events), events), truth, {})
        ]

    assert breaches(events) == []
    assert [words in each for each in breaches(doctor(events))] == [True]


def test_missing_readings_excuse_no_growth_that_late_verdicts_have_a_part_in(record):
    """S7 leaves its deadband in round 15, and is lost before it has gone twice as far."""
    truth, rounds, late, events = with_late(record, 8, "S7")

    def without_s7(round):
        verdict = round["channels"]["strain"]
        listed = [each for each in verdict["threshold"] if each["sensor"] != "S7"]
        channels = {"strain": verdict | {"threshold": listed}}
        return round | {"unreached": [*round["unreached"], "S7"], "channels": channels}

    rounds = [without_s7(each) if n > 24 or (n > 10 and n % 2) else each for n, each in enumerate(rounds)]
    history = history_of((truth, rounds, late, events), raised_once(events))
    assert sum("did not rise again" in text for _, text in of_late_verdicts(history, truth, {})) == 1


@pytest.mark.parametrize(
    ("alarm", "number", "may_rise"),
    [("outlier-1-12", 39, True), ("outlier-0-7", 24, True), ("outlier-0-7", 25, False)],
)
def test_an_unlisted_alarm_may_rise_again_only_as_a_serious_spell_ends(record, alarm, number, may_rise):
    events = sorted(
        also(alarm, number, "raised")(also(alarm, 13, "acknowledged")(record[3])), key=lambda e: e["round"]
    )
    assert (number in episodes(history_of(record, events), record[0])[0][alarm].escalations) == may_rise


def wandering(dice, rounds):
    """Hangers flicker at the threshold, leap, slide, fail alike and are mended, under a day's heat."""
    rng, numbers = np.random.default_rng(dice.randrange(2**32)), np.arange(rounds)
    rows = 6000 + rng.normal(0, 20, (rounds, SENSORS)) + dice.choice([0, 900]) * np.sin(numbers / 30)[:, None]
    for sensor in range(10):
        times = sorted(dice.sample(range(rounds), 8))
        levels = dice.choices([0, 0, 260, 500, -1500, -1500, 3000, 9000], k=8)
        stairs = np.array([0, *levels])[np.searchsorted(times, numbers)]
        offsets = dice.choice([stairs, stairs, np.interp(numbers, times, levels)])
        rows[:, sensor] += offsets * (rng.random(rounds) < dice.choice([1, 1, 0.8, 0.45]))
    return np.rint(rows)


def crowd(rows, dice):
    """Further hangers fail alike in turn, some are mended, and one's gauge often gives nothing."""
    for sensor in range(13, dice.choice([16, 19, 26])):
        first = dice.randrange(5, 80)
        rows[first : first + dice.choice([25, ROUNDS, ROUNDS]), sensor] -= 2500
    rows[[number for number in range(ROUNDS) if dice.random() < 0.4], 14] = np.nan


def as_fed(site, number, steps, gone):
    judge, unreached = CentralJudge(site), np.isin(range(SENSORS), [*members(gone)])
    steps = np.where(unreached, np.nan, steps)
    return judge.decision(number, steps, judge.distances(steps[None])[0], None, unreached)


@pytest.mark.parametrize("source", ["mesh", "feed"])
@pytest.mark.parametrize("seed", range(SEEDS))
def test_the_checker_and_the_stations_agree_on_random_damage_amid_operators(tmp_path, seed, source):
    dice, edits = random.Random(seed), [{"sensors": with_cells("zero", S1="300", S20="5")}, EDITS[80]]
    rows, links = wandering(dice, ROUNDS), [(s, SENSORS) for s in range(SENSORS)]
    if source == "feed":
        crowd(rows, dice)
    folder = write_site(
        tmp_path / "site", rows, links, channels={"strain": {"k": 2, "threshold": 200}}
    ).folder
    delays = "[alarms]\non_rounds = {}\noff_rounds = {}\n".format(*dice.choice([(3, 10), (2, 3), (5, 6)]))
    delays += dice.choice(["", "[feed]\ncarry_seconds = 60\n"]) if source == "feed" else ""
    site = load_site(edit_site(folder, folder, toml={"[channels": f"{delays}[channels"}))
    revised = zip(
        sorted(dice.sample(range(9, ROUNDS), 2)), dice.sample(edits, dice.randrange(3)), strict=False
    )
    drafts, sent = {n: edit_site(folder, tmp_path / str(n) / "site", **edit) for n, edit in revised}, []
    with served(site, tmp_path) as cluster:
        url = f"{cluster.urls[0]}/api"
        for number, row in enumerate(rows):
            if number in drafts:
                cluster.revise(load_site(drafts[number], need_readings=False).files)
            now, gone = cluster.site, dice.choice([[]] * 6 + [[(3, 5)], [(12, 16)]])
            steps = np.rint((row - now.zeros(np.arange(SENSORS))) / now.channels[0].resolution)
            if source == "feed":
                cluster.save(as_fed(now, number, steps, gone))
            else:
                decision = with_doubts(now, decide_exactly(now, number, steps, gone), steps)
                cluster.save(replace(as_watched(now, decision, steps, range(5)), revision=now.revision))
            for alarm in answered(f"{url}/alarms")["alarms"] if dice.random() < 0.3 else ():
                action = "reset" if alarm["resettable"] and dice.random() < 0.3 else "acknowledge"
                if alarm["kind"] == "outlier" and dice.random() < 0.7:
                    act = {"alarms": [alarm["id"]], "comment": f"act {len(sent)}"}
                    http.post(f"{url}/alarms/{action}", json=act).raise_for_status()
                    sent.append({"kind": "resetting", "alarm": alarm["id"], "round": number} | act)
        events, rounds = answered(f"{url}/events", limit=1000), get(f"{url}/rounds", limit=ROUNDS)
    truth = Truth(folder, revised=[*drafts.values()])
    history = history_of((truth, rounds, [], events), events, *sent)
    assert list(_of_rounds(history, events, episodes(history, truth)[0])) == []
    assert any(each["escalated"] for each in events)
