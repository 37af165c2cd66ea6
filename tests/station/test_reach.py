"""Which gateways count for a station, and when it refuses a round that it did not hear."""

from datetime import UTC, datetime
from itertools import pairwise

import pytest
from msgspec import structs

from harness.interleaving import interleavings
from harness.log.stations import Stations, idle
from harness.sites import edit_site, random_site
from harness.station.port import ROUND, answer, connect, port_server_for, report, revised, tell, wired
from oddspan.detect.query import Query
from oddspan.detect.summary import encode_summary, summarize
from oddspan.log.decision import LACKS_REVISION, Decision
from oddspan.log.revisions import notes_of
from oddspan.protocol.fed import Fed
from oddspan.protocol.messages import GatewayToStation
from oddspan.protocol.names import FIRST_CLOCK, RoundName
from oddspan.protocol.revisions import Follower, lent
from oddspan.site.history import History
from oddspan.site.load import load_site
from oddspan.station.peers import LogView
from oddspan.station.setup import settings_for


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


def test_a_retired_gateway_does_not_count_towards_a_station_s_reach(history):
    port_server = wired(history)
    report(port_server, 1, 0, 0, revision=1)
    assert port_server.gateways_up == 0
    report(port_server, 0, 0, 0, revision=1)
    assert port_server.gateways_up == 1


@pytest.mark.parametrize(("term", "claimed"), [(2, None), (3, 3)])
def test_a_station_that_lacks_a_gateway_s_revision_leaves_it_to_the_others(history, term, claimed):
    port_server = wired(history.first(1), term)
    assert (report(port_server, 0, 0, 0)[0].term, port_server.gateways_up) == (term, 1)
    assert (report(port_server, 0, 1, 100, revision=1)[0].term, port_server.gateways_up) == (claimed, 0)


@pytest.mark.parametrize("running", [False, True])
def test_no_revision_stays_due_in_a_tick_of_a_clock_that_has_stopped(history, running):
    port_server = wired(history.first(1), term=0)
    report(port_server, 0, 0, 80 * ROUND, clock_id=7)
    port_server.follow(history, 0)
    assert [each.due for each in report(port_server, 0, 1, 80 * ROUND + 100, clock_id=7)[0].revisions] == [82]
    port_server.peer_down(0)
    (notice,) = report(port_server, 0, 2, 20 * ROUND * running, running=running, clock_id=8)[0].revisions
    assert notice.due <= 20


def borrowing(history):
    """A lone station that has its revisions from its gateway alone, that one's stamp, and the last reply."""
    port_server, stamp = (
        wired(history.first(1), term=2),
        {"revision": history.site.revision, "digest": history.digests[-1]},
    )
    reply, _ = report(port_server, 0, 0, 0, **stamp)
    reply, _ = report(port_server, 0, 1, 100, revisions=lent(history, reply), **stamp)
    return port_server, stamp, reply


def judged_alone(history, borrowed=None):
    port_server, stamp, _ = borrowed or borrowing(history)
    plan = settings_for(history.site, "detector").first_plan
    query, sensors = Query.decode(plan), range(history.site.sensors)
    summary = encode_summary(query, summarize(query, [(each, 0, 5) for each in sensors]), wired=True)
    told = structs.replace(answer(0, 0), queries=[plan], summaries=[summary], **stamp)
    (decision,) = report(port_server, 0, 4, 400, told=[told], **stamp)[1]
    return decision


def saved_by_a_log_with(history, decision):
    stations = Stations()
    saves = [stations.submit("a", *note) for each in history.revisions for note in notes_of(each)]
    assert stations.run_until(lambda: all(each.done() for each in saves) and stations.leader(), 30)
    stations.decide(next(name for name in "abc" if name != stations.leader()), decision)
    assert stations.run_until(lambda: stations.verdicts and stations.settled(), 30)
    return stations


def test_a_lone_station_judges_under_a_revision_that_only_its_gateway_has(history):
    (saved,) = saved_by_a_log_with(history, judged_alone(history)).decisions()
    assert (saved.revision, saved.status, saved.covered, saved.withheld) == (1, "complete", 8, None)


def test_a_restarted_station_still_knows_the_first_of_two_borrowed_revisions(history, tmp_path):
    before, later = judged_alone(history), revised(history, tmp_path / "other", {"k = 3": "k = 2"})
    port_server, *_ = borrowed = borrowing(later)
    assert judged_alone(later, borrowed).withheld.seal != before.withheld.seal
    assert port_server.config.borrowed[before.withheld.seal].has(1, history.digests[1])


def test_a_lone_station_dates_a_verdict_by_the_borrowed_revision(tmp_path):
    site = random_site(tmp_path / "site", "star", 8)
    with (site.folder / "site.toml").open("a") as file:
        file.write("\n[readings]\nstart_time = 2026-03-02T12:00:00Z\n")
    history = revised(History.begin(load_site(site.folder)), tmp_path / "other", {"T12:": "T11:"})
    verdict = Decision.decode(judged_alone(history).withheld.body)
    assert verdict.time_ms == 1000 * datetime(2026, 3, 2, 11, tzinfo=UTC).timestamp()


@pytest.mark.parametrize("revised_again", [False, True])
def test_a_verdict_under_a_revision_that_a_restore_has_lost_is_saved_only_as_late(
    history, tmp_path, revised_again
):
    restored, site = history.first(1), history.sites[0]
    if revised_again:
        edited = edit_site(site.folder, tmp_path / "other", toml={"k = 3": "k = 2"})
        restored = restored.then(restored.draft(site.files.replacing({"site.toml": edited / "site.toml"})))
    stations = saved_by_a_log_with(restored, judged_alone(history))
    (late,) = stations.late()
    assert (late.revision, late.status, late.reason, late.opened().revision) == (
        0,
        "refused",
        LACKS_REVISION,
        1,
    )
    assert all(each.status == "refused" for each in stations.decisions())


def test_a_lone_station_covers_a_gateway_that_has_missed_the_borrowed_revision_too(history, tmp_path):
    port_server, stamp, _ = borrowing(revised(history.first(1), tmp_path / "other", {"k = 3": "k = 2"}))
    assert (
        report(port_server, 1, 2, 200, digest=history.digests[0])[0].revisions == []
    )  # It may not be due yet.
    report(port_server, 0, 3, 300, told=[structs.replace(answer(0, 0), **stamp)], **stamp)
    reply, _ = report(port_server, 1, 3, 300, digest=history.digests[0])
    assert [each.revision.number for each in reply.revisions] == [1]


def test_a_lone_station_covers_no_gateway_that_was_told_to_forget_the_borrowed_revision(history):
    port_server, stamp, _ = borrowing(history)
    report(port_server, 0, 2, 200, told=[structs.replace(answer(0, 0), **stamp)], **stamp)
    report(port_server, 1, 2, 200, **stamp)
    assert report(port_server, 1, 3, 300, digest=history.digests[0])[0].revisions == []


@pytest.mark.parametrize("on_a_backup_first", [False, True])
@pytest.mark.parametrize(
    ("last_loss", "kept", "revision"), [(0, 1, 0), (5, 1, 0), (7, None, 1), (9, None, 1)]
)
def test_a_lone_station_borrows_no_revision_from_before_a_restore(
    history, on_a_backup_first, last_loss, kept, revision
):
    port_server, revisions, replies = wired(history.first(1), term=2), [], []
    stamp = {"revision": 1, "digest": history.digests[1], "last_loss": last_loss}
    for now_s in range(6):
        port_server.log_view = LogView(
            lost=on_a_backup_first and now_s < 3, last_loss=7, earlier_losses=(0, 5)
        )
        replies.append(report(port_server, 0, now_s, 100 * now_s, revisions=revisions, **stamp)[0])
        revisions = lent(history, replies[-1])
    assert (replies[-1].kept, port_server.config.history.site.revision) == (kept, revision)


@pytest.mark.parametrize(("last_loss", "vouched"), [(0, True), (9, False)])
def test_a_lone_station_vouches_for_a_revision_that_it_passes_to_a_new_gateway(history, last_loss, vouched):
    port_server, stamp = wired(history.first(1), term=2), {"revision": 1, "digest": history.digests[1]}
    port_server.log_view = LogView(last_loss=7, earlier_losses=(0,))
    reply, _ = report(port_server, 0, 0, 0, last_loss=7, **stamp)
    report(port_server, 0, 1, 100, revisions=lent(history, reply), last_loss=7, **stamp)
    reply, _ = report(port_server, 1, 2, 200, last_loss=last_loss, **stamp)
    assert (reply.digest == history.digests[1]) == vouched


def test_a_lone_station_does_not_take_back_what_another_station_gives_a_gateway(history):
    port_server = wired(history.first(1), term=2)
    port_server.log_view = LogView(last_loss=7, earlier_losses=(0,))
    report(port_server, 0, 0, 0, digest=history.digests[0], last_loss=0)
    stamp = {"revision": 1, "digest": history.digests[1], "last_loss": 0}
    assert not any(report(port_server, 0, now_s, 100 * now_s, **stamp)[0].kept for now_s in range(1, 6))


def test_a_station_that_has_borrowed_a_revision_ranks_below_one_that_has_saved_it(history):
    port_server, stamp, reply = borrowing(history)
    assert reply.rank < report(wired(history, term=0), 0, 0, 0, **stamp)[0].rank
    assert (reply.term, port_server.gateways_up) == (2, 0)


@pytest.mark.parametrize(("lenders", "others", "passed"), [(0, 7, []), (5, 7, []), (7, 7, [1]), (7, 0, [1])])
def test_a_backup_passes_no_revision_to_a_gateway_that_knows_of_a_restore_that_the_source_missed(
    history, tmp_path, lenders, others, passed
):
    history = revised(history.first(1), tmp_path / "other", {"k = 3": "k = 2"})
    port_server, stamp = wired(history.first(1), term=2), {"revision": 1, "digest": history.digests[1]}
    port_server.log_view = LogView(lost=True)
    reply, _ = report(port_server, 0, 0, 0, last_loss=lenders, **stamp)
    report(port_server, 0, 1, 100, revisions=lent(history, reply), last_loss=lenders, **stamp)
    report(port_server, 0, 4, 400, told=[structs.replace(answer(0, 0), **stamp)], last_loss=lenders, **stamp)
    reply, _ = report(port_server, 1, 4, 400, digest=history.digests[0], last_loss=others)
    assert [each.revision.number for each in reply.revisions] == passed


def test_a_backup_covers_a_gateway_that_has_missed_a_saved_revision(history, tmp_path):
    port_server, stamp, _ = borrowing(revised(history.first(1), tmp_path / "other", {"k = 3": "k = 2"}))
    port_server.log_view = LogView(lost=True)
    report(port_server, 1, 2, 200, digest=history.digests[0])
    report(port_server, 0, 3, 300, told=[structs.replace(answer(0, 0), **stamp)], **stamp)
    reply, _ = report(port_server, 1, 3, 300, digest=history.digests[0])
    assert [each.revision.number for each in reply.revisions] == [1]


def test_a_lost_revision_that_is_borrowed_after_a_second_rebuild_from_one_backup_reaches_no_round(history):
    """The backup does not know the first restore's mark, which could as well be a later one."""
    stations = Stations()
    stations.run_until(stations.leader, 30)
    first, second = (stations.machines["a"].disk.synced.disks.replacing("b", kept=1) for _ in range(2))
    port_server = wired(history.first(1), term=2)
    port_server.log_view = LogView(last_loss=second.last_loss, earlier_losses=second.earlier_losses)
    stamp = {"revision": 1, "digest": history.digests[1]}
    reply, _ = report(port_server, 0, 0, 0, last_loss=first.last_loss, **stamp)
    reply, _ = report(
        port_server, 0, 1, 100, revisions=lent(history, reply), last_loss=first.last_loss, **stamp
    )
    restored = saved_by_a_log_with(history.first(1), judged_alone(history, (port_server, stamp, reply)))
    assert [each.opened().revision for each in restored.late()] == [1]
    assert all(each.status == "refused" for each in restored.decisions())


def test_a_source_that_has_restarted_gets_the_borrowed_revision_back(history):
    port_server, stamp, _ = borrowing(history)
    port_server.peer_down(0)
    follower = Follower(history.sites[0])
    follower.take(report(port_server, 0, 2, 0, running=False, digest=history.digests[0])[0])
    assert follower.in_force(0).revision == 1
    report(port_server, 0, 3, 0, running=False, **stamp)  # It waits a while for the other gateway.
    reply, _ = report(port_server, 0, 40, 0, running=False, **stamp)
    assert port_server.receive(0, GatewayToStation(reply.clock, clock_id=reply.clock_id, **stamp), 40)
    assert port_server.config.history.site.revision == 1


def test_a_source_that_was_told_to_forget_its_revision_does_not_get_it_back(history):
    port_server, _, _ = borrowing(history)
    assert report(port_server, 0, 2, 0, running=False, digest=history.digests[0])[0].revisions == []


def test_a_scripted_revision_that_is_given_back_is_still_due_in_its_own_round(history):
    history = history.first(1).then(structs.replace(history.revisions[1], scripted=8))
    port_server, _, _ = borrowing(history)
    port_server.peer_down(0)
    follower = Follower(history.sites[0])
    follower.take(report(port_server, 0, 2, 0, running=False, digest=history.digests[0])[0])
    assert [follower.in_force(number).revision for number in (7, 8)] == [0, 1]


@pytest.mark.parametrize("paired", [False, True])
def test_a_station_goes_back_to_its_log_when_a_borrowed_revision_is_taken_back(history, paired):
    port_server, stamp, _ = borrowing(history)
    report(port_server, 0, 4, 400, told=[structs.replace(answer(0, 0), **stamp)], **stamp)
    if paired:
        port_server.log_view = LogView(saving=True)
        port_server.lead(3, 1)
    told = [structs.replace(answer(0, 1), digest=history.digests[0])]
    report(port_server, 0, 33, ROUND + 300, told=told, digest=history.digests[0])
    last = report(port_server, 0, 60, 2 * ROUND, digest=history.digests[0])[1][-1]
    assert (last.round, last.revision, last.withheld) == (1, 0, None) and "counted" in last.reason


def test_a_station_with_a_pair_borrows_nothing(history):
    assert report(wired(history.first(1)), 0, 0, 0, revision=1, digest=history.digests[1])[0].wants is None


def test_a_station_that_lacks_its_gateways_revision_says_so_as_it_refuses(history):
    port_server = wired(history.first(1), term=2)
    told = [structs.replace(answer(0, 0), revision=1, digest=history.digests[1])]
    report(port_server, 0, 0, 300, told=told, revision=1, digest=history.digests[1])
    (decision,) = report(port_server, 0, 30, ROUND, revision=1, digest=history.digests[1])[1]
    assert decision.reason == LACKS_REVISION


def test_a_retired_gateway_s_program_ends_no_round_while_a_station_is_away(history):
    port_server = wired(history)
    port_server.follow_log(0, 0, True)
    for number in range(5):
        assert report(port_server, 1, 30 * number, number * ROUND, revision=1)[1] == []
    assert "a station that is away" in port_server.standstill
    assert len(report(port_server, 0, 121, 4 * ROUND + 100, revision=1)[1]) == 4


def test_the_cause_of_a_standstill_can_be_read_while_a_gateway_connects(history):
    """The station's status asks for it on another thread, and a failure there ends the station."""

    def prepare():
        port_server = wired(history)
        port_server.follow_log(0, 0, True)
        port_server.peer_down(0)
        report(port_server, 1, 0, 0, revision=1)
        return lambda: port_server.standstill, lambda: report(port_server, 0, 1, 100, revision=1)

    causes = {cause and cause.partition(";")[0] for cause, _ in interleavings(prepare)}
    assert causes - {"no gateway reaches this station"} == {None}


def test_a_host_without_a_gateway_ends_no_round_while_a_station_is_away(tmp_path):
    site = random_site(tmp_path, "chain", 8, rounds=100)
    port_server, (home,) = port_server_for(site, 2), site.owner(2, [site.sensors]).tolist()
    connect(port_server, 0)
    port_server.peer_down(home)
    port_server.follow_log(0, 0, True)
    for number in range(5):
        assert tell(port_server, 1 - home, number, number * ROUND)[1] == []
    port_server.follow_log(0, 0, False)
    assert (len(tell(port_server, 1 - home, 5, 5 * ROUND)[1]), port_server.standstill) == (5, None)


def gone_on_and_back(history, told):
    """The Decisions of a port server that began round 3 under revision 1, and must then lead from round 1."""
    port_server, stamp = wired(history.first(1), term=2), {"revision": 1, "digest": history.digests[1]}
    for gateway in 0, 1:
        report(port_server, gateway, 0, 0)
    port_server.follow(history, 0)
    port_server.log_view = LogView(names=(RoundName(FIRST_CLOCK, 2),))
    port_server.lead(2, 3)
    report(port_server, 0, 90, 3 * ROUND + 300, told=[*told, structs.replace(answer(0, 3), **stamp)], **stamp)
    port_server.log_view = LogView(names=(RoundName(FIRST_CLOCK, 0),))
    port_server.lead(3, 1)
    return report(port_server, 0, 120, 4 * ROUND, **stamp)[1]


def test_a_refusal_never_names_a_revision_that_was_not_yet_due(history):
    decisions = gone_on_and_back(history, [])
    assert [(each.round, each.revision) for each in decisions] == [(1, 0), (2, 0), (3, 1)]


def test_a_station_that_goes_back_to_a_round_still_has_its_answers(history):
    decisions = gone_on_and_back(history, [structs.replace(answer(0, 2), digest=history.digests[0])])
    assert ["no gateway's answer" in each.reason for each in decisions] == [True, False, False]


def beside_a_feed(history, gateways, standstill=None, has_feed=True):
    port_server = wired(history.first(1))
    for row in range(gateways):
        report(port_server, row, 0, 0)
    port_server._cluster = structs.replace(port_server._cluster, feed=True)
    port_server.intake.fed = Fed(1, 0, standstill=standstill) if has_feed else None
    return port_server


def leader_among(history, **connected):
    """Each station is given with its number of gateways, and whether it has the feed."""
    stations = idle()
    for name, (gateways, has_feed) in connected.items():
        own = beside_a_feed(history, gateways, has_feed=has_feed)
        stations.machines[name].replica_node.set_gateways(own.gateways_up, None, own.has_feed)
    stations.run(8)
    return stations.leader()


def test_a_feed_beside_a_mesh_breaks_a_tie_for_the_lead_and_outweighs_no_gateway(history):
    ranks = [(0, True), (1, False), (1, True), (2, False), (2, True)]
    assert [leader_among(history, a=lower, b=higher) for lower, higher in pairwise(ranks)] == ["b"] * 4
    assert beside_a_feed(history, 0).gateways_up == 0


def test_a_station_with_the_feed_is_preferred_for_the_lead_while_the_mesh_is_down(history):
    assert leader_among(history, a=(0, False), b=(0, False), c=(0, True)) == "c"


def test_a_feeds_standstill_is_told_though_the_log_has_no_fed_channel(history):
    assert beside_a_feed(history, 1, "a revision is lost").status().feed_standstill == "a revision is lost"


def test_a_host_that_is_connected_but_mute_is_a_standstill_until_its_time_moves(history):
    port_server = port_server_for(history.sites[0], 2)
    connect(port_server, 100)
    port_server.drain(50)
    assert not port_server.standstill
    port_server.drain(70)
    assert "time stands still" in port_server.standstill
    tell(port_server, 0, 71, 200)
    assert not port_server.standstill
