"""Whom a process talks to, as its cluster file is edited."""

import asyncio

import pytest
from msgspec import structs

from oddspan.net.config import Cluster, Station
from oddspan.net.edits import LINGER_S, MemberRoster, Roster


def station(name, at=None):
    return Station(name, f"{at or name}:7400")


def file(names, copies=""):
    return Cluster("site", (*map(station, names),), gateways=1, copies=(*map(station, copies),))


def settled(roster, listed, up):
    for now_s in 0, 1, 2 + LINGER_S:
        roster.take(listed, up, now_s)
    return "".join(roster.cluster.station_names)


@pytest.mark.parametrize(
    ("before", "listed", "up", "kept"),
    [
        ("ab", "de", "ab", "abde"),
        ("ab", "de", "", "abde"),
        ("ab", "de", "abde", "abde"),
        ("abc", "ade", "abc", "abcde"),
        ("abc", "ab", "ac", "abc"),
        ("abc", "ab", "abc", "ab"),
        ("abc", "abd", "ab", "abd"),
        ("abc", "xy", "xy", "xy"),
    ],
)
def test_a_host_drops_a_station_only_where_the_others_can_do_without_it(before, listed, up, kept):
    assert settled(Roster(file(before)), file(listed), up) == kept


def test_a_host_counts_on_no_new_station_that_it_has_not_reached():
    roster = Roster(file("ab"))
    roster.take(file("abd"), "ab", 0)
    assert settled(roster, file("ad"), "ab") == "abd"


def test_a_host_keeps_a_station_through_a_short_cut():
    roster = Roster(file("ab"))
    for up, now_s in ("abde", 0), ("abde", 100), ("de", 99 + LINGER_S):
        roster.take(file("de"), up, now_s)
    assert roster.cluster.station_names == [*"abde"]


def test_a_former_station_is_not_dialled_where_its_successor_answers():
    roster = Roster(file("abc"))
    roster.take(structs.replace(file("ab"), stations=(*file("ab").stations, station("d", "c"))), "abd", 0)
    assert roster.cluster.station_names == [*"abd"]


def test_a_station_keeps_every_member_in_its_place_over_a_restart_until_the_log_drops_it(tmp_path):
    def started(cluster):
        return MemberRoster(cluster, tmp_path / "memory", lambda name: name in members, lambda listed: None)

    async def remember(roster):
        following = asyncio.ensure_future(anext(roster.follow(())))
        while not (tmp_path / "memory").exists():
            await asyncio.sleep(0.01)
        following.cancel()

    members = "abc"
    asyncio.run(remember(started(structs.replace(file("abc"), file=str(tmp_path / "cluster.toml")))))
    roster = started(file("ac", copies="b"))
    assert settled(roster, file("ac", copies="b"), "") == "abc" and not roster.cluster.copies
    members = "ac"
    roster.take(file("ac", copies="b"), "abc", 3 + 2 * LINGER_S)
    assert roster.cluster == file("ac", copies="b")
