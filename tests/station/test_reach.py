"""Which gateways count for a station, and when it refuses a round that it did not hear."""

import pytest
from msgspec import structs

from harness.known import known_issue
from harness.sites import edit_site, random_site
from oddspan.log.decision import LACKS_REVISION
from oddspan.net.config import Cluster, Station
from oddspan.site.history import History
from oddspan.station.pacing import gateway_desk
from tests.station.test_clocks import report
from tests.station.test_desk import ROUND, answer, connect, desk_for, tell

STATIONS = tuple(Station(name, f"{name}:1") for name in "abc")


@pytest.fixture
def history(tmp_path):
    """Revision 1 retires the second of two gateways."""
    site = random_site(tmp_path / "site", "star", 8, gateways=2)
    history = History.begin(site)
    edit_site(
        site.folder,
        tmp_path / "edited",
        gateways=lambda rows: rows[:1],
        links=lambda rows: [{key: cell.replace("G1", "G0") for key, cell in row.items()} for row in rows],
    )
    return history.then(
        history.draft(site.files.replacing({path.name: path for path in (tmp_path / "edited").iterdir()}))
    )


def wired(history, term=3):
    desk = gateway_desk(Cluster("", STATIONS, gateways=2), history.sites[0])
    desk.follow(history, history.site.revision)
    desk.lead(term, 0)
    return desk


def test_a_retired_gateway_does_not_count_towards_a_station_s_reach(history):
    desk = wired(history)
    report(desk, 1, 0, 0, revision=1)
    assert desk.gateways_up == 0
    report(desk, 0, 0, 0, revision=1)
    assert desk.gateways_up == 1


@pytest.mark.parametrize(("term", "claimed"), [(2, None), (3, 3)])
def test_a_station_that_lacks_a_gateway_s_revision_leaves_it_to_the_others(history, term, claimed):
    desk = wired(history.first(1), term)
    assert (report(desk, 0, 0, 0)[0].term, desk.gateways_up) == (term, 1)
    assert (report(desk, 0, 1, 100, revision=1)[0].term, desk.gateways_up) == (claimed, 0)


@known_issue("a station learns of revisions only from other stations")
def test_a_lone_station_judges_under_a_revision_that_only_its_gateway_has(history):
    desk = wired(history.first(1), term=2)
    told = [structs.replace(answer(0, 0), revision=1, digest=history.digests[1])]
    report(desk, 0, 0, 300, told=told, revision=1, digest=history.digests[1])
    (decision,) = report(desk, 0, 30, ROUND, revision=1, digest=history.digests[1])[1]
    assert decision.revision == 1


def test_a_station_that_lacks_its_gateways_revision_says_so_as_it_refuses(history):
    desk = wired(history.first(1), term=2)
    told = [structs.replace(answer(0, 0), revision=1, digest=history.digests[1])]
    report(desk, 0, 0, 300, told=told, revision=1, digest=history.digests[1])
    (decision,) = report(desk, 0, 30, ROUND, revision=1, digest=history.digests[1])[1]
    assert decision.reason == LACKS_REVISION


def test_a_retired_gateway_s_program_ends_no_round_while_a_station_is_away(history):
    desk = wired(history)
    desk.follow_log(0, 0, True)
    for number in range(5):
        assert report(desk, 1, 30 * number, number * ROUND, revision=1)[1] == []
    assert "a station that is away" in desk.standstill
    assert len(report(desk, 0, 121, 4 * ROUND + 100, revision=1)[1]) == 4


def test_a_host_without_a_gateway_ends_no_round_while_a_station_is_away(tmp_path):
    site = random_site(tmp_path, "chain", 8, rounds=100)
    desk, (home,) = desk_for(site, 2), site.owner(2, [site.sensors]).tolist()
    connect(desk, 0)
    desk.peer_down(home)
    desk.follow_log(0, 0, True)
    for number in range(5):
        assert tell(desk, 1 - home, number, number * ROUND)[1] == []
    desk.follow_log(0, 0, False)
    assert (len(tell(desk, 1 - home, 5, 5 * ROUND)[1]), desk.standstill) == (5, None)


def gone_on_and_back(history, told):
    """The Decisions of a desk that began round 3 under revision 1, and must then lead from round 1."""
    desk, stamp = wired(history.first(1), term=2), {"revision": 1, "digest": history.digests[1]}
    for gateway in 0, 1:
        report(desk, gateway, 0, 0)
    desk.follow(history, 0)
    desk.lead(2, 3)
    report(desk, 0, 90, 3 * ROUND + 300, told=[*told, structs.replace(answer(0, 3), **stamp)], **stamp)
    desk.lead(3, 1)
    return report(desk, 0, 120, 4 * ROUND, **stamp)[1]


def test_a_refusal_never_names_a_revision_that_was_not_yet_due(history):
    decisions = gone_on_and_back(history, [])
    assert [(each.round, each.revision) for each in decisions] == [(1, 0), (2, 0), (3, 1)]


def test_a_station_that_goes_back_to_a_round_still_has_its_answers(history):
    decisions = gone_on_and_back(history, [structs.replace(answer(0, 2), digest=history.digests[0])])
    assert ["no gateway's answer" in each.reason for each in decisions] == [True, False, False]
