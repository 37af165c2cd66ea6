"""The stations name a deputy for an absent gateway, and hand the deposits on."""

import pytest

from harness.sites import random_site
from oddspan.mesh.wire import Answer, Custody, Deposit, Finish
from oddspan.station.deputies import Deputies


@pytest.fixture(scope="module")
def site(tmp_path_factory):
    return random_site(tmp_path_factory.mktemp("spans"), "strip", 300, gateways=3, rounds=1, degree=14)


def deposit(row, number, *wards, since=0, links=b"links"):
    return Deposit(row, [row, *wards], since, number, b"routes", links, 0)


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
    assert (said[1].wards, said[1].deposits, said[2].wards) == ([0], {0: deposit(0, 0)}, [])


def test_a_mesh_beyond_a_ward_goes_with_it(deputies, site):
    assert mandates(deputies, site, 1, {2: Custody(0)})[2].wards == [0, 1]


def test_a_gateway_that_is_still_connected_may_be_silent_for_two_rounds(deputies, site):
    said = [
        mandates(deputies, site, number, {1: Custody(0), 2: Custody(0)}, {0, 1, 2}) for number in (1, 2, 3)
    ]
    assert [each[1].wards for each in said] == [[], [], [0]]


def test_a_gateway_that_is_back_cannot_overwrite_its_deputys_deposit(deputies, site):
    theirs = deposit(1, 4, 0, since=3)
    said = mandates(deputies, site, 5, {0: Custody(4, deposit(0, 4)), 1: Custody(4, theirs), 2: Custody(0)})
    assert (said[0].deposits, said[1].wards) == ({0: theirs}, [])


def test_a_station_that_has_restarted_asks_for_a_whole_deposit(site):
    assert mandates(Deputies(), site, 9, {0: Custody(8, deposit(0, 8, links=b""))})[0].lacking


def test_a_gateway_that_deposits_nothing_gets_no_mandate(site):
    assert mandates(Deputies(), site, 1, {0: None}) == {0: None}
