"""The files of two runs are never mixed."""

from pathlib import Path

import pytest

from harness.sites import random_site
from oddspan.launch import run


def contents(folder):
    return {path.name: path.read_bytes() for path in folder.iterdir() if path.is_file()}


def play(site, out, rounds=4, trace=False):
    options = {"seed": 0, "hosts": 1, "protocol": "detector", "warmup": None, "progress": print}
    run.run_site(site, out, rounds=rounds, trace=trace, **options)
    return out


@pytest.fixture
def runs(tmp_path):
    """A site, and a folder with a shorter run of it."""
    site = random_site(tmp_path / "site", sensors=8, rounds=4)
    play(site, tmp_path / "out", rounds=2, trace=True)
    return site, tmp_path / "out"


def test_a_run_that_is_interrupted_as_it_writes_leaves_the_earlier_results(runs, monkeypatch):
    def interrupt(*_):
        raise KeyboardInterrupt

    before = contents(runs[1])
    monkeypatch.setattr(run, "write_outputs", interrupt)
    with pytest.raises(KeyboardInterrupt):
        play(*runs)
    assert contents(runs[1]) == before


def test_a_run_that_is_interrupted_as_it_replaces_them_replaces_all(runs, tmp_path, monkeypatch):
    replace, moves = Path.replace, []

    def interrupt(path, target):
        moves.extend([target] * (Path(target).parent == runs[1]))
        if len(moves) == 2:
            moves.append(None)
            raise KeyboardInterrupt
        return replace(path, target)

    monkeypatch.setattr(Path, "replace", interrupt)
    with pytest.raises(KeyboardInterrupt):
        play(*runs)
    assert contents(runs[1]) == contents(play(runs[0], tmp_path / "whole"))


def test_a_kill_between_any_two_renames_leaves_the_files_of_only_one_run(runs, monkeypatch):
    replace, out, moments = Path.replace, runs[1], []

    def note(path, target):
        moments.append(contents(out))
        return replace(path, target)

    earlier = contents(out)
    monkeypatch.setattr(Path, "replace", note)
    later = contents(play(*runs))
    assert len(moments) >= len(later)
    for files in moments:
        assert "rounds.jsonl" in files
        assert files.items() <= earlier.items() or files.items() <= later.items()
