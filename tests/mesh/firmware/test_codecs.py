"""Each message comes back as it was sent, and noise is never anything worse than a DecodeError."""

import random
from contextlib import suppress

import pytest

from oddspan.errors import DecodeError
from oddspan.mesh import census, downlink, notes
from oddspan.mesh.collect import cargo, cell_frames
from oddspan.mesh.collect.cargo import Cargo, Topic
from oddspan.mesh.collect.feeders import Reach
from oddspan.mesh.collect.reports import Label, Question, Report
from oddspan.mesh.collect.trunk import Call, TrunkPass
from oddspan.mesh.downlink import Heading, Parcel
from oddspan.mesh.mac.detours import Envelope
from oddspan.mesh.routes import (
    Backup,
    Branch,
    Detour,
    Fallback,
    Family,
    Neighbour,
    Route,
    ScheduleNotice,
    Seat,
    SensorCluster,
    TrunkRole,
    Way,
)
from oddspan.mesh.updates import Invite, NestedUpdate, Update

NODE, KINDS, ROUND = 700, 4, 5000
HEADING = Heading((1, 4900), 5003)
ROLE = TrunkRole(650, 80, 12, 200, (Branch(731, 11), Branch(690, 23)))


def test_an_update_decodes_as_it_was_encoded():
    route = Route(
        HEADING.schedule,
        HEADING.start,
        Seat(710, Family(120, 7, 6), 4, 2),
        (Family(30, 12, 5),),
        Backup(40, 3, 4, (Way(699, 60), Way(701, 9), Way(12, 8, True))),
        8,
        ROLE,
        SensorCluster(9, frozenset({3, NODE, 5999})),
        True,
    )
    fallback = Fallback(200, True, (Neighbour(6000, 0), Neighbour(702, 230)))
    mend = Route(
        (0, -1),
        backup=route.backup,
        role=ROLE,
        mended=300,
        detours=(Detour(650, (5, 9, 650), (700, 703)), Detour(731, (8, 4), (1710,))),
        watches=(700, 826, 1710),
    )
    update = Update(route, fallback, Invite(3, 17, 8, True), mend, Question((0, 4800, 0), [b"ab"]))
    assert Update.decode(update.encode(NODE), HEADING, NODE) == update


def test_a_child_s_route_takes_half_the_bytes_inside_its_parent_s_update():
    def route(seat, *families):
        return Route(HEADING.schedule, HEADING.start, seat, families, Backup(), 8)

    first, second, low = Family(30, 12, 5), Family(95, 3, 6), Family(4, 1, 6)
    below = NestedUpdate(650, 40, Update(route(Seat(690, low, 0, 1))))
    bundle = (
        NestedUpdate(690, -8, Update(route(Seat(NODE, first, 0, 2), low), letter=b"x", bundle=(below,))),
        NestedUpdate(720, 30, Update(route(Seat(NODE, first, 5, 1)))),
        NestedUpdate(730, 31, leaf := Update(route(Seat(NODE, second, 0, 1)))),
    )
    update = Update(route(None, first, second), bundle=bundle)
    assert Update.decode(update.encode(NODE), HEADING, NODE) == update
    parcels = update.parcels(100)
    assert [each.to for each in parcels] == [(690, 92), (720, 130), (730, 131)]
    assert Update.decode(parcels[0].update, HEADING, 690) == bundle[0].update
    added = len(update.encode(NODE)) - len(update._replace(bundle=bundle[:2]).encode(NODE))
    alone = Parcel(Neighbour(NODE, 100), b"", parcels[2:])
    assert leaf.route and 2 * added <= len(downlink.encode(HEADING, alone, ROUND)) - 4


def test_a_parcel_holds_an_update_once_that_many_are_to_get():
    onward = [Parcel(Neighbour(node, 70), bytes(range(200)), []) for node in range(710, 730)]
    parcel = Parcel(Neighbour(NODE, 40), b"own", onward)
    assert len(body := downlink.encode(HEADING, parcel, ROUND)) < 300
    assert downlink.decode(body, parcel.to, ROUND) == (HEADING, parcel)


def test_receipts_for_one_schedule_take_under_a_byte_each():
    sent = Cargo({}, {(Topic.RECEIPT, node): b"7" for node in range(600, 900, 3)}, [])
    assert len(body := cargo.encode(sent, NODE, KINDS, ROUND)) < 50
    assert cargo.decode(body, NODE, KINDS, ROUND).notes == sent.notes


def test_a_parcel_decodes_as_it_was_encoded():
    below = [Parcel(Neighbour(2, 90), b"\0ab", []), Parcel(Neighbour(900, 30), b"c", [])]
    parcel = Parcel(Neighbour(NODE, 40), b"", [Parcel(Neighbour(720, 70), b"d" * 300, below)])
    assert downlink.decode(downlink.encode(HEADING, parcel, ROUND), parcel.to, ROUND) == (HEADING, parcel)


def test_a_ranked_parcel_is_read_alike_in_either_of_its_receivers_cells():
    heading = HEADING._replace(ranked=True, rousing=True)
    parcel = Parcel(Neighbour(NODE, 40), b"a", [Parcel(Neighbour(720, 70), b"d", [])])
    body = downlink.encode(heading, parcel, ROUND)
    assert downlink.decode(body, Neighbour(NODE, 300), ROUND) == (heading, parcel)


def test_a_late_parcel_s_routes_give_way_only_to_a_schedule_that_is_newer_and_fresh():
    assert HEADING.is_overtaken((1, 4903), 4910)
    assert not any(HEADING.is_overtaken(*each) for each in [((1, 4900), 4910), ((2, 4903), 4950)])


def test_a_call_decodes_as_it_was_encoded():
    question, times = Question((1, ROUND, 2), [b"ab", b"c"]), TrunkPass(1800, 2100, 5, 7)
    call = Call(
        3, question, False, times, frozenset({8}), frozenset({731}), lead=80, gap=12, reach=Reach.STRAYS
    )
    call = call._replace(plan=Question((1, ROUND - 1, 0), [b"p"]))
    final = Call(
        0,
        None,
        True,
        TrunkPass(0, 0, 5),
        notice=ScheduleNotice(9, ROUND + 4),
        unread=frozenset({0, 17}),
        eager=True,
    )
    for each in call, final:
        assert Call.decode(each.encode(NODE, ROUND), NODE, ROUND) == each


def test_cargo_decodes_as_it_was_encoded():
    label = Label((0, -1), frozenset({2, 3, 7}), frozenset({40}), frozenset({41, 900}))
    sent = Cargo(
        {12: -5, 2801: 2**30},
        {(Topic.RECEIPT, 3): b"7", (Topic.CENSUS, 9): b"\0\1"},
        [Report(label, (0, ROUND - 30, 0), (b"sum",), 690, 75)],
    )
    got = cargo.decode(cargo.encode(sent, NODE, KINDS, ROUND), NODE, KINDS, ROUND)
    assert (got.values, got.notes, got.reports) == (sent.values, sent.notes, sent.reports)


@pytest.mark.parametrize(
    "held", [{4: 100, 9: -7}, {4: 103, 9: 2**30}, {4: 100}, {1: 0, 4: 99, 9: -7}, {2: 5}], ids=str
)
@pytest.mark.parametrize("known", [None, {4: 100}, {4: 100, 9: -7}], ids=str)
def test_a_cell_decodes_as_it_was_encoded(held, known):
    assert cell_frames.decode(cell_frames.encode(held, {}, known, NODE, KINDS), known, NODE, KINDS)[0] == held


def test_a_leaf_s_small_change_takes_one_byte():
    assert len(cell_frames.encode({4: 130}, {}, {4: 100}, NODE, KINDS)) == 1


@pytest.mark.parametrize("held", [{4: 101}, {4: 10**6}, {4: 101, 9: 3}], ids=str)
def test_changes_mean_nothing_to_a_parent_that_lacks_the_last_round(held):
    with pytest.raises(DecodeError):
        cell_frames.decode(cell_frames.encode(held, {}, {4: 100}, NODE, KINDS), None, NODE, KINDS)


@pytest.mark.parametrize(
    "decode",
    [
        lambda body: Update.decode(body, HEADING, NODE),
        lambda body: downlink.decode(body, Neighbour(NODE, 40), ROUND),
        lambda body: Call.decode(body, NODE, ROUND),
        lambda body: cargo.decode(body, NODE, KINDS, ROUND),
        lambda body: cell_frames.decode(body, {4: 100, 9: -7}, NODE, KINDS),
        lambda body: census.read_report(body, (1, 2, 3)),
        lambda body: notes.ClusterRoster.decode(body, NODE),
        notes.SeatTrouble.decode,
        lambda body: Envelope.decode(body, NODE),
    ],
    ids=["update", "parcel", "call", "cargo", "cell", "census", "roster", "trouble", "envelope"],
)
def test_noise_is_refused_or_read(decode):
    rng, read = random.Random(0), 0
    for _ in range(2000):
        with suppress(DecodeError):
            decode(rng.randbytes(rng.randrange(40)))
            read += 1
    assert read < 2000
