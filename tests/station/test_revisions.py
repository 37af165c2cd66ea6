"""Revisions in the replicated log."""

import time
from itertools import chain, repeat
from types import SimpleNamespace

import pytest
from msgspec.structs import replace

from harness.log.stations import Stations
from harness.sites import edit_site, random_site
from oddspan.api.backend import Conflict
from oddspan.errors import UserError
from oddspan.log import revisions as records
from oddspan.log.decision import Decision, dated, refused, revision_of, time_of
from oddspan.site.load import load_site
from oddspan.station.backend import StationBackend
from oddspan.station.revisions import Revisions


@pytest.fixture
def site(tmp_path):
    return random_site(tmp_path / "site", sensors=30)


def started(site, seed=0):
    """Stations that have saved revision 0."""
    stations = Stations(seed, site=site.fingerprint)
    each = {name: Revisions(machine.replica_node, site) for name, machine in stations.machines.items()}

    def tend():
        for revisions in each.values():
            revisions.tend(0)

    assert stations.run_until(lambda: all(revisions.saved for revisions in each.values()), 30, tend)
    return stations, each


def with_threshold(site, threshold):
    folder = edit_site(site.folder, site.folder.parent / str(threshold), toml={"= 40": f"= {threshold}"})
    return load_site(folder, need_readings=False).files


@pytest.mark.parametrize("seed", range(5))
def test_of_two_operators_who_revise_at_once_exactly_one_succeeds(site, seed):
    stations, each = started(site, seed)
    futures = {name: each[name].propose(with_threshold(site, ord(name)), 0, name) for name in "bc"}
    assert stations.run_until(lambda: all(f.done() for f in futures.values()) and stations.settled(), 30)
    (winner,) = (name for name, future in futures.items() if not future.exception())
    (loser,) = futures.keys() - {winner}
    with pytest.raises(Conflict, match=rf"revision 1 \({winner}\)"):
        futures[loser].result()
    assert {revisions.history().site.channels[0].threshold_steps for revisions in each.values()} == {
        ord(winner)
    }
    with pytest.raises(Conflict):
        each[loser].propose(with_threshold(site, 7), 0, "late")
    with pytest.raises(UserError, match="nothing differs"):
        each[loser].propose(with_threshold(site, ord(winner)), 1, "again")


def test_files_are_saved_in_pieces_and_only_once(site, monkeypatch):
    monkeypatch.setattr(records, "PIECE_BYTES", 200)
    stations, each = started(site)
    first = len(stations.notes)
    future = each["a"].propose(files := with_threshold(site, 9), 0, "")
    assert stations.run_until(lambda: future.done() and stations.settled(), 30)
    assert first > 5 and len(stations.notes) == first + 2
    history = records.read_history(stations.machines["c"].replica_node.reader, site)
    assert [revision.files for revision in history.revisions] == [site.files, files]


def test_a_revision_that_two_stations_are_asked_for_is_saved_with_one_time(site):
    (stations, each), before_ms = started(site), int(1000 * time.time())
    files = with_threshold(site, 9)
    futures = [each[name].propose(files, 0, "") for name in "bc"]
    assert stations.run_until(lambda: all(f.done() for f in futures) and stations.settled(), 30)
    saved = each["a"].history().revisions[1]
    assert [f.result() for f in futures] == [
        saved
    ] * 2 and before_ms <= saved.saved_ms <= 1000 * time.time() + 1


def test_a_station_with_an_edited_folder_goes_by_the_log_and_says_so(site):
    stations, each = started(site)
    files = with_threshold(site, 9)
    edited = Revisions(
        stations.machines["c"].replica_node, load_site(site.folder.parent / "9", need_readings=False)
    )
    assert edited.tend(0).site.channels[0].threshold_steps == 40
    assert "edits that are not in force" in edited.warning and each["a"].warning is None
    future = each["a"].propose(files, 0, "")
    assert stations.run_until(lambda: future.done() and stations.settled(), 30)
    assert edited.tend(0).site.channels[0].threshold_steps == 9 and edited.warning is None


@pytest.mark.parametrize("looks", range(1, 4))
def test_a_station_whose_log_arrives_while_it_looks_takes_its_revised_folder_for_no_other_site(site, looks):
    stations, _ = started(site)
    real = stations.machines["c"].replica_node
    empty = replace(real.status, notes=0, serving=False)
    statuses = chain([empty] * looks, repeat(real.status))

    class Arriving:
        reader, status = real.reader, property(lambda _: next(statuses))

    with_threshold(site, 9)
    folder = load_site(site.folder.parent / "9", need_readings=False)
    assert folder.fingerprint != site.fingerprint
    revisions = Revisions(Arriving(), folder)
    *_, history = (revisions.tend(0) for _ in range(looks + 1))
    assert history.site.channels[0].threshold_steps == 40


def test_saved_rounds_never_go_back_to_an_earlier_revision(site):
    stations, _ = started(site)
    notes = [stations.submit(stations.leader(), records.revision_id(number)) for number in (1, 2)]
    assert stations.run_until(lambda: all(each.done() for each in notes), 30)
    for number, revision in enumerate([0, 2, 1, 2]):
        stations.decide(stations.leader(), replace(refused(number, "judged"), revision=revision))
    assert stations.run_until(lambda: len(stations.rounds) == 4, 30)
    saved = [(each.revision, each.reason == "judged") for each in stations.decisions()]
    assert saved == [(0, True), (2, True), (2, False), (2, True)]
    firsts = [records.first_round(n, lambda first, _: stations.rounds[first:], 4) for n in range(4)]
    assert firsts == [0, None, 1, None]


@pytest.mark.parametrize("revision", [0, 1, 70_000])
def test_a_round_keeps_its_revision_when_it_is_dated(revision):
    decision = replace(refused(5, "why", 3, 1), revision=revision)
    body = dated(decision.encode(), 12345)
    assert (revision_of(decision.encode()), revision_of(body), time_of(body)) == (revision, revision, 12345)
    assert Decision.decode(body) == replace(decision, time_ms=12345)


def test_a_station_s_slow_clock_does_not_date_a_revision(site):
    stations, each = started(site)
    pair = SimpleNamespace(replica_node=stations.machines["b"].replica_node, revisions=each["b"])
    StationBackend(pair, None, clocks=SimpleNamespace(error_s=lambda: -3600))
    before_s, future = time.time() + 3600, each["b"].propose(with_threshold(site, 50), 0, "")
    assert stations.run_until(future.done, 30) and future.result().saved_ms >= int(1000 * before_s)
