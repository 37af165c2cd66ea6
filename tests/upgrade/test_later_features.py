"""What later releases have added works on the data of each earlier one, which other modules describe."""

import pytest

import oddspan
from harness.upgrade.archives import unpack
from oddspan.log.tools import backup, promote, verify

RELEASES = "06183f1", "5b05740", "aa77a72", "91df9bd", "36f3acb1", "1ce651b1"


@pytest.mark.parametrize("release", RELEASES)
def test_a_releases_store_verifies_and_its_promoted_backup_keeps_every_record(tmp_path, release):
    store = unpack(f"{release}.tar.xz", tmp_path) / "data/a"
    before, asked = verify(store), []
    backup(store, promoted := tmp_path / "promoted")
    promote(promoted, "x", ["x", "y"], lambda rounds, former: asked.append((rounds, former[:2])))
    after, rounds = verify(promoted), before.saved.rounds
    assert (before.faults, after.faults, asked) == ([], [], [(rounds, ("a", "b"))])
    assert (after.saved.rounds, after.saved.notes, after.late) == (
        rounds,
        before.saved.notes + 1,
        before.late,
    )


@pytest.mark.parametrize("release", RELEASES)
def test_a_releases_store_gives_its_exceedances_and_an_empty_archive(tmp_path, release):
    results = oddspan.Results(unpack(f"{release}.tar.xz", tmp_path) / "data/b")
    verdicts = [*results.rounds(), *results.late()]
    passings = (one for each in verdicts for channel in each.channels.values() for one in channel.beyond)
    beyond = {name for each in passings for name in each.sensors}
    assert bool(beyond) == (release in RELEASES[-2:])
    assert set(results.frame("members")["sensor"]) == beyond
    assert results.frame("archive").is_empty()
