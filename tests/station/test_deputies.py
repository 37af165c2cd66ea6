"""The stations name a deputy for an absent gateway, and hand the deposits on."""

import tracemalloc
from unittest.mock import patch

import pytest

from harness.interleaving import interleavings
from harness.log.stores import no_file_may_grow
from harness.processes import until
from harness.sites import random_site
from oddspan.protocol.wire import Answer, Custody, Deposit, Finish
from oddspan.settings.schema import Bridge
from oddspan.site.bridge.write import write_generated
from oddspan.site.load import load_site
from oddspan.station.deputies import Deputies
from oddspan.station.spill import Spilled, SpillFile


@pytest.fixture(scope="module")
def site(tmp_path_factory):
    return random_site(tmp_path_factory.mktemp("spans"), "strip", 300, gateways=3, rounds=1, degree=14)


def deposit(row, number, *adopted_meshes, since=0, links=b"links"):
    return Deposit(row, [row, *adopted_meshes], since, number, b"routes", links, 0)


def mandates(deputies, site, number, custodies, up=None):
    """Of a round in which these gateways answer."""
    for row, custody in custodies.items():
        deputies.note(Answer(row, number, 0, [], [], [], [], [], 0, 0, custody=custody))
    words = [(row, 0, Finish(number, 1, b"")) for row in custodies]
    return {row: word.mandate for row, _, word in deputies.instruct(words, site, up or custodies.keys())}


@pytest.fixture
def deputies(site):
    deputies = Deputies()
    mandates(deputies, site, 0, {row: Custody(0, deposit(row, 0)) for row in range(3)})
    return deputies


def test_the_neighbour_of_an_absent_gateway_gets_its_deposit(deputies, site):
    said = mandates(deputies, site, 1, {1: Custody(0), 2: Custody(0)})
    assert (said[1].adopted_meshes, said[1].deposits, said[2].adopted_meshes) == ([0], {0: deposit(0, 0)}, [])


def test_a_mesh_beyond_an_adopted_mesh_goes_with_it(deputies, site):
    assert mandates(deputies, site, 1, {2: Custody(0)})[2].adopted_meshes == [0, 1]


def test_a_gateway_that_is_still_connected_may_be_silent_for_two_rounds(deputies, site):
    said = [
        mandates(deputies, site, number, {1: Custody(0), 2: Custody(0)}, {0, 1, 2}) for number in (1, 2, 3)
    ]
    assert [each[1].adopted_meshes for each in said] == [[], [], [0]]


def test_a_gateway_that_is_back_cannot_overwrite_its_deputys_deposit(deputies, site):
    theirs = deposit(1, 4, 0, since=3)
    said = mandates(deputies, site, 5, {0: Custody(4, deposit(0, 4)), 1: Custody(4, theirs), 2: Custody(0)})
    assert (said[0].deposits, said[1].adopted_meshes) == ({0: theirs}, [])


def test_a_station_that_has_restarted_asks_for_a_whole_deposit(site):
    assert mandates(Deputies(), site, 9, {0: Custody(8, deposit(0, 8, links=b""))})[0].lacking


def test_a_gateway_that_deposits_nothing_gets_no_mandate(site):
    assert mandates(Deputies(), site, 1, {0: None}) == {0: None}


@pytest.fixture(scope="module")
def fleet(tmp_path_factory):
    write_generated(folder := tmp_path_factory.mktemp("fleet"), Bridge(500, 100))
    return load_site(folder)


def links_of(row, number=0):
    return (row + number).to_bytes(2) * 50_000


def deposit_all(deputies, fleet, number):
    """The next Answers take the place of those that brought the deposits, and all writes have ended."""
    whole = {row: Custody(number, deposit(row, number, links=links_of(row, number))) for row in range(500)}
    mandates(deputies, fleet, number, whole)
    mandates(deputies, fleet, number + 1, dict.fromkeys(range(500), Custody(number)))
    until(deputies._spill._writer.submit(int).done)


def test_a_fleets_deposits_leave_memory_and_come_back_whole(fleet):
    deputies = Deputies()
    tracemalloc.start()
    try:
        deposit_all(deputies, fleet, 0)
        assert tracemalloc.get_traced_memory()[0] < 500 * len(links_of(0)) / 5
    finally:
        tracemalloc.stop()
    assert all(deputies.holding(row).deposit.links == links_of(row) for row in range(500))
    said = mandates(deputies, fleet, 2, dict.fromkeys(range(499), Custody(0)))
    assert said[498].deposits[499].links == links_of(499)


def test_new_deposits_take_the_room_of_those_that_they_replace(fleet):
    deputies, pages = Deputies(), []
    for number in 0, 2, 4, 6:
        deposit_all(deputies, fleet, number)
        pages += deputies._spill._db.execute("PRAGMA page_count").fetchone()
    assert pages[-1] < 1.1 * pages[0]
    assert all(deputies.holding(row).deposit.links == links_of(row, 6) for row in range(500))


def test_deposits_stay_in_memory_while_the_scratch_file_has_no_room(fleet, caplog):
    deputies = Deputies()
    deputies._spill._db.execute("PRAGMA max_page_count = 1000")
    deposit_all(deputies, fleet, 0)
    assert all(deputies.holding(row).deposit.links == links_of(row) for row in range(500))
    assert caplog.text.count("deposits stay in memory") == 1


def test_no_deposit_is_lost_to_a_scratch_disk_that_is_full_from_the_start(fleet):
    with no_file_may_grow():
        deposit_all(deputies := Deputies(), fleet, 0)
        held = [deputies.holding(row).deposit for row in range(500)]
    assert [row for row, each in enumerate(held) if not each or each.links != links_of(row)] == []


@pytest.mark.parametrize("size", [1000, 5000, 9000])
def test_the_first_small_deposits_can_be_read_while_the_scratch_disk_is_full(size):
    spill, sent = SpillFile(), [bytes([each]) * size for each in range(30)]
    values = [Spilled(data) for data in sent]
    with no_file_may_grow():
        for value in values:
            spill.move(value)
        spill._writer.submit(int).result()
        found = [spill.read(value) for value in values]
    assert found == sent
    spill.move(values[-1])
    spill._writer.submit(int).result()
    assert (values[-1].data, spill.read(values[-1])) == (None, sent[-1])


def test_a_deposit_that_the_scratch_file_has_damaged_is_asked_for_again(fleet):
    deposit_all(deputies := Deputies(), fleet, 0)
    deputies._spill._db.execute("UPDATE kept SET data = zeroblob(9)")
    assert deputies.holding(400).deposit is None
    said = mandates(deputies, fleet, 2, dict.fromkeys(range(500), Custody(0)))
    assert [row for row, mandate in said.items() if mandate.lacking] == [400]


def test_a_wide_outage_reads_the_links_of_only_the_meshes_that_a_deputy_can_reach(fleet):
    with patch.object(fleet, "links", wraps=fleet.links) as links:
        said = mandates(Deputies(), fleet, 0, dict.fromkeys(range(10), Custody(0)))
    assert (said[9].adopted_meshes, links.call_count) == ([10, 11, 12, 13, 14, 15], 6)


def test_scattered_outages_get_their_deputies_a_hundred_in_each_round(fleet):
    deputies, even = Deputies(), dict.fromkeys(range(0, 500, 2), Custody(0))
    rounds = (mandates(deputies, fleet, number, even).values() for number in range(3))
    assert [sum(len(each.adopted_meshes) for each in said) for said in rounds] == [100, 200, 250]


def test_a_reader_of_a_damaged_deposit_cannot_discard_the_one_that_replaces_it(site):
    def prepare():
        mandates(deputies := Deputies(), site, 0, {0: Custody(0, deposit(0, 0))})
        deputies._latest[0].links.data = None
        read.append(deputies)
        return lambda: deputies.holding(0), lambda: mandates(
            deputies, site, 1, {0: Custody(1, deposit(0, 1))}
        )

    read = []
    for _ in interleavings(prepare):
        assert not mandates(read[-1], site, 2, {0: Custody(1)})[0].lacking
