"""A rated test is excused for so many misses, and for nothing else."""

import pytest

from harness.chance import rated, usually
from harness.known import Symptom, symptom


def scenario(wrong=(), missing=(), showing=(), **bounds):
    """Plays it on seeds 0 to 3, and returns those that were played."""
    seeds = []

    def check_the_verdict(seed):
        assert seed not in wrong

    @rated("seed", range(4), **bounds)
    def test(seed):
        seeds.append(seed)
        with usually():
            check_the_verdict(seed)
            assert seed not in missing
        with symptom():
            assert seed not in showing

    test()
    return seeds


def test_every_seed_is_played_and_so_many_may_miss():
    assert scenario(missing=[0, 2], misses=2) == [0, 1, 2, 3]
    assert scenario(missing=[0, 4], misses=1, retrials=[4, 5, 6]) == [0, 1, 2, 3, 4, 5]


@pytest.mark.parametrize(
    "fails",
    [
        {"missing": [0, 2], "misses": 1},
        {"missing": [3], "showing": [0]},
        {"showing": [0, 1, 2], "symptoms": 2},
        {"missing": [0], "showing": [1, 2], "misses": 1, "symptoms": 2},
        {"wrong": [3], "showing": [0], "misses": 4},
        {"wrong": [5], "further": [4, 5]},
        {"missing": [0, 4, 5], "misses": 1, "retrials": [4, 5]},
    ],
    ids=str,
)
def test_a_wrong_verdict_or_one_bad_play_too_many_is_no_known_issue(fails):
    with pytest.raises(AssertionError) as caught:
        scenario(**fails)
    assert caught.type is AssertionError


@pytest.mark.parametrize(
    "fails",
    [
        {"showing": [3], "wrong": [4]},
        {"missing": [3], "misses": 1, "wrong": [4]},
        {"showing": [5], "wrong": [6]},
    ],
    ids=str,
)
def test_a_known_issue_is_sought_on_further_seeds_only_until_one_shows_it(fails):
    with pytest.raises(Symptom):
        scenario(further=range(4, 8), **fails)


def test_a_known_issue_is_cured_only_if_no_seed_shows_it():
    assert scenario(symptoms=2, further=[4, 5]) == [0, 1, 2, 3, 4, 5]


@pytest.mark.parametrize("name", ["site"])
@rated(("size", "seed"), [(1, 0), (1, 1), (2, 0)])
def test_each_play_has_a_folder_of_its_own(tmp_path, name, size, seed):
    assert not any(tmp_path.iterdir())
    (tmp_path / name).write_text(f"{size} {seed}")
