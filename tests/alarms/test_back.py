"""Whether a value is back, held against what has truly happened to each sensor."""

import re

import numpy as np
import pytest
from msgspec.structs import replace

from harness.known import cases, known_issue, symptom
from harness.processes import oddspan
from harness.sites import edit_site, random_site, with_cells
from harness.weathered_resets import KINDS, outcomes
from harness.web.fake import START, as_watched, decide, decide_exactly, served
from harness.web.helpers import eventually, http, small_site
from oddspan.alarms.moves import Moves
from oddspan.feed.judge import CentralJudge
from oddspan.log.values import Value
from oddspan.site.load import load_site

D, ROUNDS, REVISED = 20, 260, 230
FATES = "mended", "stays", "fails further", "half mended", "creeps", "apart from the start", "moves later"
SOUND = "mended", "apart from the start"
SETTLED = 80


def course(fate, level, rng):
    """A sensor's true values. Each fate leaves it apart until the threshold is revised."""
    rounds, start, size = np.arange(ROUNDS), rng.integers(40, 120), rng.integers(3 * D, 8 * D)
    failed, later = rounds >= start, rounds >= rng.integers(170, REVISED - 5)
    return (
        level
        + {
            "mended": size * (failed & ~later),
            "stays": size * failed,
            "fails further": size * failed + 3 * size * later,
            "half mended": size * failed - size // 2 * later,
            "creeps": np.minimum(rounds, 170) * 3 * D // 170,
            "apart from the start": size + 0 * rounds,
            "moves later": size + rng.integers(D + 5, 3 * D) * later,
        }[fate]
    )


def resettable(cluster):
    def listed():
        answer = http.get(f"{cluster.urls[0]}/api/alarms?resettable=true&limit=1000")
        return answer.is_success and answer.json()["round"] == cluster.tip.rounds - 1 and answer.json()

    return {each["place"]["name"]: each for each in eventually(listed)["alarms"]}


def played_fates(tmp_path, seed):
    """Each sensor's fate, whether its value from before was saved, and its alarm.

    Each sensor has two twins. The values of half of the sensors are saved only while they are listed.
    """
    rng, fates = np.random.default_rng(seed), FATES * 4
    channels = {"strain": {"k": 1, "threshold": D}}
    site = random_site(tmp_path / "site", sensors=3 * len(fates), channels=channels)
    steps = np.repeat(5000 * np.arange(len(fates)), 3) + rng.integers(-2, 3, (ROUNDS, site.sensors))
    for group, fate in enumerate(fates):
        steps[:, 3 * group] += course(fate, 0, rng)
    known = range(3 * len(fates) // 2)
    with served(site, tmp_path) as cluster:
        for number, row in enumerate(steps):
            if number == REVISED:
                cluster.edit(toml={f"threshold = {D}": "threshold = 3000"})
            watched = known if number < 170 else range(site.sensors)
            made = as_watched(cluster.site, decide_exactly(cluster.site, number, row), row, watched)
            cluster.save(replace(made, revision=cluster.site.revision))
        alarms = resettable(cluster)
    assert len(alarms) == len(fates)
    return [(fate, 3 * group in known, alarms[f"S{3 * group}"]) for group, fate in enumerate(fates)]


@pytest.mark.parametrize("seed", range(6))
def test_no_damage_is_called_back_and_no_sound_sensor_is_called_damaged(tmp_path, seed):
    for group, (fate, is_known, alarm) in enumerate(played_fates(tmp_path, seed)):
        said, truth = alarm["back"], "back" if fate in SOUND else "not back"
        is_told = fate == "moves later" or (is_known and fate != "creeps")
        allowed = ["unknown"] if fate == "apart from the start" else [truth] + ["unknown"] * (not is_told)
        if fate == "mended" and not is_known and "or by a repair" in alarm["back_reason"]:
            allowed.append("not back")  # The next test's known issue.
        assert said in allowed, (fate, group)


@known_issue("without a value from before, a repair reads like a further failure")
@pytest.mark.parametrize("seed", range(6))
def test_a_mended_sensor_without_a_value_from_before_is_not_called_damaged(tmp_path, seed):
    played = played_fates(tmp_path, seed)
    said = [alarm["back"] for fate, is_known, alarm in played if fate == "mended" and not is_known]
    assert len(said) == 2
    with symptom():
        assert "not back" not in said


@pytest.fixture
def three(tmp_path):
    """S4 is back, S5 is not, and S6 has no value from before, but a new zero."""
    with served(small_site(tmp_path), tmp_path) as cluster:
        cluster.save(values=[Value(4, 3000, 1), Value(5, 3000, 1)])
        cluster.save(outliers=dict.fromkeys((4, 5, 6), (4000, 100)), times=3)
        cluster.edit(sensors=with_cells("zero", S6="-100"))
        cluster.save(values=[Value(4, 3002, 1), Value(5, 4001, 1), Value(6, 5001, 1)], times=10)
        assert len(resettable(cluster)) == 3
        yield cluster


def left_after(cluster, *options):
    done = oddspan("reset", cluster.urls[0], "--yes", "--operator", "day shift", *options)
    return done, sorted(resettable(cluster))


def test_the_command_shows_which_values_are_back(three):
    done, left = left_after(three)
    shown = sorted(re.findall(r"^(S\d):.* \[([a-z ]+):", done.stdout, re.MULTILINE))
    assert (shown, len(left)) == ([("S4", "back"), ("S5", "not back"), ("S6", "unknown")], 3)


def test_resetting_all_leaves_what_is_not_known_to_be_back(three):
    done, left = left_after(three, "--all")
    assert (done.returncode, left) == (0, ["S5", "S6"])
    assert "Not back, and left active: 1" in done.stdout and "Unknown, and left active: 1" in done.stdout
    done, left = left_after(three, "--all")
    assert (done.returncode, left) == (2, ["S5", "S6"])
    assert left_after(three, "--all", "--unknown")[1] == ["S5"]
    assert left_after(three, "S5")[1] == []


def test_a_value_that_is_older_than_the_last_listing_is_not_called_back(tmp_path):
    with served(small_site(tmp_path), tmp_path) as cluster:
        cluster.save(values=[Value(4, 3000, 1)])
        cluster.save(outliers=[4], times=3)
        cluster.save(values=[Value(4, 3000, 1)], times=9)
        cluster.save(outliers=[4])
        cluster.save(times=10)
        assert resettable(cluster)["S4"]["back"] == "not back"
        cluster.save(values=[Value(4, 3000, 1)])
        assert resettable(cluster)["S4"]["back"] == "unknown"
        cluster.save(values=[Value(4, 3000, 1)], times=8)
        assert resettable(cluster)["S4"]["back"] == "back"


@pytest.mark.parametrize("latest", [4027, 3000], ids=["it stands", "it has moved"])
def test_a_sensor_that_lay_apart_from_the_start_is_not_back(tmp_path, latest):
    with served(small_site(tmp_path), tmp_path) as cluster:
        cluster.save(outliers=[4], times=3)
        cluster.save(values=[Value(4, latest, 1)], times=10)
        assert resettable(cluster)["S4"]["back"] == "not back"


def test_a_sensor_that_only_lacked_its_twins_is_back(tmp_path):
    with served(small_site(tmp_path), tmp_path) as cluster:
        cluster.save(values=[Value(4, 4026, 1)])
        cluster.save(outliers=[4], unreached=[(6, 20)], certain=False, times=3)
        cluster.save(values=[Value(4, 4027, 1)], times=10)
        assert resettable(cluster)["S4"]["back"] == "back"


@pytest.mark.parametrize(("is_witnessed", "said"), [(True, "back"), (False, "unknown")])
def test_hours_later_only_witnesses_can_show_that_a_value_is_back(tmp_path, is_witnessed, said):
    with served(small_site(tmp_path), tmp_path) as cluster:
        others = [Value(each, 2000, 1) for each in range(6, 40, 2) if is_witnessed]
        cluster.save(values=[Value(4, 3000, 1)])
        cluster.save(outliers=[4], values=others, times=200)
        cluster.save(values=[Value(4, 3001, 1), *others], times=10)
        assert resettable(cluster)["S4"]["back"] == said


def test_a_gauge_that_is_read_hourly_is_back_though_its_page_showed_an_older_reading(tmp_path):
    folder, hours = small_site(tmp_path).folder, np.arange(24)
    (folder / "links.csv").unlink()
    site = load_site(edit_site(folder, folder, toml={"round_seconds = 30": "round_seconds = 3600"}))
    steps = np.tile(4000.0 + 30 * hours[:, None], site.sensors)
    steps[5:8, 4] += 1000, 900, 1100
    with served(site, tmp_path) as cluster:
        for hour, row in enumerate(steps):
            judge = CentralJudge(site)
            cluster.save(judge.decision(hour, row, judge.distances(row[None])[0], None))
        assert resettable(cluster)["S4"]["move"] == 0


def fed_backs(tmp_path, steps):
    site = random_site(
        tmp_path / "site", sensors=steps.shape[1], channels={"strain": {"k": 3, "threshold": D}}
    )
    judge = CentralJudge(site)
    with served(site, tmp_path) as cluster:
        for number, row in enumerate(steps):
            cluster.save(judge.decision(number, row, judge.distances(row[None])[0], None))
        return [each["back"] for each in resettable(cluster).values()]


@pytest.mark.parametrize("top", [None, 7], ids=["no revision", "a revision"])
def test_a_revision_of_something_else_keeps_the_value_from_before_a_leap(tmp_path, top):
    """The first leap is too small for an alarm, and only the second is mended."""
    site = random_site(tmp_path / "site", sensors=40, channels={"strain": {"k": 3, "threshold": D, "top": 5}})
    steps = np.full((55, 40), 600.0)
    steps[5:, 0] += 0.7 * D
    steps[35:40, 0] += 5 * D
    with served(site, tmp_path) as cluster:
        for number, row in enumerate(steps):
            if number == 10 and top:
                cluster.edit(toml={"top = 5": f"top = {top}"})
            judge = CentralJudge(cluster.site)
            made = judge.decision(number, row, judge.distances(row[None])[0], None)
            cluster.save(replace(made, revision=cluster.site.revision))
        assert resettable(cluster)["S0"]["back"] == "not back"


def test_sensors_are_back_though_most_witnesses_had_failed_with_them(tmp_path):
    steps = np.full((20, 40), 600.0)
    steps[3:6, :33] += 1000 + 100 * np.arange(33)
    assert fed_backs(tmp_path, steps) == ["back"] * 33


@pytest.mark.parametrize("readings", [1, 4])
def test_a_mended_sensor_that_has_just_failed_anew_with_others_is_not_back(tmp_path, readings):
    steps = np.full((40, 40), 600.0)
    steps[10:15, 0] = steps[-readings:, :4] = 600 + 12 * D
    assert fed_backs(tmp_path, steps) == ["not back"]


@known_issue("nine witnesses stand for a channel, and which they are depends on its roster")
def test_a_mended_sensor_is_back_though_five_witnesses_of_forty_sensors_have_stepped(tmp_path):
    steps = np.full((45, 40), 600.0)
    steps[10:15, 0] += 12 * D
    steps[20:, [2, 6, 11, 15, 20]] += 0.7 * D
    said = fed_backs(tmp_path, steps)
    with symptom():
        assert said == ["back"]


def test_heat_that_undoes_the_fall_of_most_of_a_channel_brings_no_sensor_back(tmp_path):
    steps = np.full((110, 40), 600.0) + np.clip(np.arange(110) - 30, 0, 3 * D)[:, None]
    steps[5:, 0] -= 3 * D
    steps[25:, 1:30] -= 3 * D
    assert fed_backs(tmp_path, steps) == ["not back"]


def test_a_mended_sensor_is_back_though_its_sound_readings_came_after_its_rise(tmp_path):
    site, steps = small_site(tmp_path), np.full((30, 40), 4000.0)
    steps[5:15, 4] += 1000
    judge = CentralJudge(site)
    made = [judge.decision(n, row, judge.distances(row[None])[0], None) for n, row in enumerate(steps)]
    with served(site, tmp_path) as cluster:
        for number in range(30):
            cluster.save(made[number] if number >= 5 else decide(site, number, unreached=[(0, 40)]))
            for late in made[:5] if number == 10 else ():
                cluster.save_late(replace(late, time_ms=int(1000 * START.timestamp()) + 30_000 * late.round))
        assert resettable(cluster)["S4"]["back"] == "back"


@pytest.mark.parametrize(
    ("edit", "said"),
    [({"toml": {"top = 5": "top = 7"}}, "back"), ({"sensors": with_cells("zero", S4="1")}, "unknown")],
)
def test_a_mended_sensor_is_back_though_its_failure_came_late_and_after_a_revision(tmp_path, edit, said):
    site = random_site(tmp_path / "site", sensors=40, channels={"strain": {"k": 3, "threshold": D, "top": 5}})
    steps = np.full((40, 40), 600.0)
    steps[5:12, 4] += 10 * D
    judge = CentralJudge(site)
    made = [judge.decision(n, row, judge.distances(row[None])[0], None) for n, row in enumerate(steps)]
    with served(site, tmp_path) as cluster:
        for number in range(40):
            if number == 15:
                cluster.edit(**edit)
            own = decide(site, number, unreached=[(0, 40)]) if 5 <= number < 12 else made[number]
            cluster.save(replace(own, revision=cluster.site.revision))
            for late in made[5:12] if number == 17 else ():
                cluster.save_late(replace(late, time_ms=int(1000 * START.timestamp()) + 30_000 * late.round))
        assert resettable(cluster)["S4"]["back"] == said


@pytest.mark.parametrize(
    "is_late", cases([False, True], known_issue("a late rise takes the usual value of today"), True)
)
def test_a_sensor_that_has_settled_off_is_not_back_though_its_failure_came_late(tmp_path, is_late):
    site = random_site(tmp_path / "site", sensors=40, channels={"strain": {"k": 3, "threshold": D}})
    steps = np.full((60, 40), 600.0)
    steps[5:12, 4], steps[12:, 4] = 600 + 10 * D, 600 + 0.45 * D
    judge, late = CentralJudge(site), range(5, 12) if is_late else ()
    made = [judge.decision(n, row, judge.distances(row[None])[0], None) for n, row in enumerate(steps)]
    with served(site, tmp_path) as cluster:
        for number in range(60):
            cluster.save(decide(site, number, unreached=[(0, 40)]) if number in late else made[number])
            for n in late if number == 35 else ():
                cluster.save_late(replace(made[n], time_ms=int(1000 * START.timestamp()) + 30_000 * n))
        said = resettable(cluster)["S4"]["back"]
    with symptom():
        assert said == "not back"


def test_alarms_of_a_release_that_kept_no_moves_are_never_called_back_without_a_baseline(
    tmp_path, monkeypatch
):
    with served(small_site(tmp_path), tmp_path) as cluster:
        with monkeypatch.context() as earlier:
            earlier.setattr(Moves, "take", lambda *_: None)
            cluster.save(values=[Value(4, 3000, 1), Value(6, 3000, 1)])
            cluster.save(outliers=[4, 6], times=3)
            cluster.save(values=(later := [Value(4, 3001, 1), Value(6, 4026, 1)]), times=10)
            first = resettable(cluster)
        cluster.save(values=later, times=10)
        for alarms in first, resettable(cluster):
            assert (alarms["S4"]["back"], alarms["S6"]["back"]) == ("unknown", "not back")


def test_the_command_lists_a_flood_by_how_far_each_has_moved(tmp_path):
    moves = dict.fromkeys(range(0, 24, 2), 0) | {8: 70, 14: -300, 20: 5}
    with served(small_site(tmp_path), tmp_path) as cluster:
        cluster.save(outliers=[*moves], times=12)
        cluster.edit(toml={"threshold = 4.0": "threshold = 400"})
        cluster.save(values=[Value(sensor, 4026 + move, 1) for sensor, move in moves.items()], times=10)
        listed = re.findall(r"^(S\d+):.*off by (\S+)", left_after(cluster)[0].stdout, re.MULTILINE)
    assert listed[:3] == [("S14", "-30"), ("S8", "+7"), ("S20", "+0.5")]


def test_a_gauge_that_heat_moves_less_than_its_channel_is_not_back_for_that(tmp_path):
    """It steps by 1.2 d, and the day's warming then takes most of that back."""
    found = [each for each in outcomes(tmp_path, 274) if each.damage == 25]
    assert [each.back for each in found] == ["unknown"]


@pytest.mark.parametrize("seed", range(32))
def test_under_the_bridges_weather_a_bulk_reset_ends_no_damage_and_nearly_all_of_a_flood(tmp_path, seed):
    """Each story, with and without baselines, on a mesh and behind a feed."""
    found = outcomes(tmp_path, seed, longest_h=4)
    marks = {kind: [each.back for each in found if each.kind == kind] for kind in KINDS}
    assert {*marks["damaged"], *marks["under a far threshold"]} <= {"not back"}
    assert "back" not in marks["damaged before it rose in a flood"]
    assert marks["repaired"].count("back") >= len(marks["repaired"]) - 1
    assert marks["sound, in a flood"].count("not back") <= 0.02 * len(marks["sound, in a flood"])


@pytest.mark.parametrize("seed", [30082, 30146], ids=["lorries pass the threshold", "the witnesses change"])
def test_a_raw_flood_on_a_mesh_leaves_few_sound_sensors(tmp_path, seed):
    sound = [each.back for each in outcomes(tmp_path, seed) if each.kind == "sound, in a flood"]
    assert len(sound) > 30 and sound.count("not back") <= 0.02 * len(sound)


@known_issue("without a baseline or a value from before its damage, it reads like a sound sensor")
def test_a_reset_of_a_flood_s_unknown_alarms_ends_none_of_a_sensor_that_was_damaged_before(tmp_path):
    found = [each for each in outcomes(tmp_path, 30050) if each.kind == "damaged before it rose in a flood"]
    assert found and "back" not in [each.back for each in found]
    with symptom():
        assert {each.back for each in found} == {"not back"}


@known_issue("on a mesh, the only witnesses of the heat are the neighbours")
def test_a_sensor_whose_neighbours_have_crept_with_it_on_a_mesh_is_not_back(tmp_path):
    with served(small_site(tmp_path, 400), tmp_path) as cluster:
        cluster.save(values=[Value(each, 3000, 1) for each in (2, 4, 6, 8)])
        for step in range(-12, 21):
            near = [Value(each, 3000 + SETTLED * max(step, 0) // 20, 1) for each in (2, 6, 8)]
            cluster.save(outliers={4: (3000 + 4 * SETTLED, 3 * SETTLED)}, values=near)
        cluster.save(values=[Value(4, 3000 + SETTLED, 1), *near], times=12)
        said = resettable(cluster)["S4"]["back"]
    with symptom():
        assert said == "not back"


def test_a_sensor_that_settles_off_with_its_neighbours_on_a_mesh_is_not_back(tmp_path):
    with served(small_site(tmp_path, 400), tmp_path) as cluster:
        sound, off = ([Value(each, steps, 1) for each in (2, 6, 8)] for steps in (3000, 3000 + SETTLED))
        cluster.save(values=[Value(4, 3000, 1), *sound])
        cluster.save(outliers={4: (3000 + 3 * SETTLED, 3 * SETTLED)}, values=sound, times=20)
        cluster.save(values=[Value(4, 3000 + SETTLED, 1), *off], times=12)
        assert resettable(cluster)["S4"]["back"] == "not back"


@known_issue("a sound value can lie just outside the band that counts as back")
def test_a_flood_on_a_mesh_leaves_no_sound_sensor(tmp_path):
    sound = [each.back for each in outcomes(tmp_path, 41258) if each.kind == "sound, in a flood"]
    assert len(sound) > 200 and sound.count("not back") < len(sound) / 8
    with symptom():
        assert "not back" not in sound
