"""Whom a process talks to, as its cluster file is edited."""

import asyncio
import time

import pytest
from msgspec import structs

from oddspan.net.admission import Admission
from oddspan.net.config import Cluster, Station
from oddspan.net.edits import ADDRESSES, LINGER_S, Contacts, MemberContacts


def station(name, at=None):
    return Station(name, f"{at or name}:7400")


def file(names, copies=""):
    return Cluster("site", (*map(station, names),), gateways=1, copies=(*map(station, copies),))


def settled(contacts, listed, up):
    for now_s in 0, 1, 2 + LINGER_S:
        contacts.take(listed, up, now_s)
    return "".join(contacts.cluster.station_names)


EDITS = [
    ("ab", "de", "ab", "abde"),
    ("ab", "de", "", "abde"),
    ("ab", "de", "abde", "abde"),
    ("abc", "ade", "abc", "abcde"),
    ("abc", "ab", "ac", "abc"),
    ("abc", "ab", "abc", "ab"),
    ("abc", "abd", "ab", "abd"),
    ("abc", "xy", "xy", "xy"),
]


@pytest.mark.parametrize(("before", "listed", "up", "kept"), EDITS)
def test_a_host_drops_a_station_only_where_the_others_can_do_without_it(before, listed, up, kept):
    assert settled(Contacts(file(before)), file(listed), up) == kept


def test_a_host_counts_on_no_new_station_that_it_has_not_reached():
    contacts = Contacts(file("ab"))
    contacts.take(file("abd"), "ab", 0)
    assert settled(contacts, file("ad"), "ab") == "abd"


def test_a_host_keeps_a_station_through_a_short_cut():
    contacts = Contacts(file("ab"))
    for up, now_s in ("abde", 0), ("abde", 100), ("de", 99 + LINGER_S):
        contacts.take(file("de"), up, now_s)
    assert contacts.cluster.station_names == [*"abde"]


@pytest.mark.parametrize("had_taken_it", [False, True])
@pytest.mark.parametrize(("before", "listed", "up", "kept"), EDITS)
def test_a_restart_changes_nothing_in_which_stations_a_host_keeps(
    tmp_path, had_taken_it, before, listed, up, kept
):
    before, listed = (structs.replace(file(names), file="cluster.toml") for names in (before, listed))
    contacts = Contacts(before, tmp_path / "host")
    for each in (before, listed)[: 1 + had_taken_it]:
        contacts.take(each, up, time.monotonic())
        asyncio.run(contacts._remember())
    contacts, started_s = Contacts(listed, tmp_path / "host"), time.monotonic()
    for later_s in 1, 2 + LINGER_S:
        contacts.take(listed, up, started_s + later_s)
    assert contacts.cluster.station_names == [*kept]


@pytest.mark.parametrize("order", ["ad", "da"])
@pytest.mark.parametrize(("shown", "kept"), [("new", "de"), ("old", "abde"), ("", "abde")])
def test_a_host_forgets_its_former_stations_once_the_listed_ones_show_another_log(
    tmp_path, order, shown, kept
):
    asyncio.run(Contacts(structs.replace(file("ab"), file="cluster.toml"), tmp_path)._remember())
    contacts = Contacts(file("de"), tmp_path)
    for name in order:
        contacts.forsakes_former(name, {"a": "old", "d": shown}[name])
    assert contacts.cluster.station_names == Contacts(file("de"), tmp_path).cluster.station_names == [*kept]


def test_a_former_station_is_not_dialled_where_its_successor_answers():
    contacts = Contacts(file("abc"))
    contacts.take(structs.replace(file("ab"), stations=(*file("ab").stations, station("d", "c"))), "abd", 0)
    assert contacts.cluster.station_names == [*"abd"]


@pytest.mark.parametrize(("members", "kept"), [("abc", "abcd"), ("acd", "acd")])
def test_a_station_on_an_empty_folder_learns_from_another_of_a_member_that_its_file_lacks(
    tmp_path, members, kept
):
    knowing = MemberContacts(file("abc"), tmp_path / "a", "abc".__contains__, lambda listed: None)
    assert not knowing.told
    knowing.take(file("acd"), "", time.monotonic())
    empty = MemberContacts(file("acd"), tmp_path / "c", members.__contains__, lambda listed: None)
    empty.hear(knowing.told)
    assert empty.take(file("acd"), "a", time.monotonic()) == (kept != "acd")
    assert [(each.name, each.address) for each in empty.cluster.stations] == [(n, f"{n}:7400") for n in kept]


def test_a_gateway_hangs_up_on_a_copy_but_a_station_does_not():
    gateway, peer = (Admission(file("ab", copies="c"), name, 0) for name in ("gateway_0", "a"))
    assert gateway.objection("c", 1) and not peer.objection("c", 1)


def test_a_station_keeps_every_member_in_its_place_over_a_restart_until_the_log_drops_it(tmp_path):
    def started(cluster):
        return MemberContacts(cluster, tmp_path, lambda name: name in members, lambda listed: None)

    async def remember(contacts):
        following = asyncio.ensure_future(anext(contacts.follow(())))
        while not (tmp_path / ADDRESSES).exists():
            await asyncio.sleep(0.01)
        following.cancel()

    members = "abc"
    asyncio.run(remember(started(structs.replace(file("abc"), file=str(tmp_path / "cluster.toml")))))
    contacts = started(file("ac", copies="b"))
    assert settled(contacts, file("ac", copies="b"), "") == "abc" and not contacts.cluster.copies
    members = "ac"
    contacts.take(file("ac", copies="b"), "abc", 3 + 2 * LINGER_S)
    assert contacts.cluster == file("ac", copies="b")


@pytest.mark.parametrize(
    ("members", "up", "stations"), [("bc", "c", "bc"), ("abc", "c", "abc"), ("bc", "ac", "abc")]
)
def test_a_removed_station_that_is_away_is_dialled_as_a_copy_at_once(tmp_path, members, up, stations):
    """On an empty folder it does not know that it came first, and waits to be dialled."""
    contacts = MemberContacts(file("abc"), tmp_path, members.__contains__, lambda listed: None)
    for now_s in 0, 1:
        contacts.take(file("bc", copies="a"), up, now_s)
    assert contacts.cluster == file(stations, copies="" if "a" in stations else "a")
