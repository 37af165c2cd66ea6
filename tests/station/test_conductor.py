"""The conductor against gateways that are late, silent, out of step or wrong."""

import contextlib
import itertools

import numpy as np
import pytest
from msgspec.structs import replace

from harness.paper_mesh import FIRST_SLOT, PASS_SLOTS, ROUND_SLOTS, PaperMesh
from harness.station.rounds import EACH, STEPS, cold, mend, paced, three_gateways, warm
from oddspan.detect.plan import blind
from oddspan.detect.query import ChannelQuery, Query
from oddspan.detect.summary import encode_summary, summarize
from oddspan.errors import DecodeError
from oddspan.log.decision import Decision, Explanation, members, refused
from oddspan.log.values import values_of
from oddspan.protocol.radio import EXCHANGE_SLOTS
from oddspan.protocol.wire import Ask, Finish


def asked(said):
    return [row for row, _, word in said if isinstance(word, Ask)]


def test_a_planned_round_is_decided_one_exchange_after_the_last_answer():
    decision, said = paced(warm())
    assert (decision.status, decision.decided_slot) == ("complete", FIRST_SLOT + EXCHANGE_SLOTS)
    assert [(row, slot) for row, slot, _ in said] == [(row, ROUND_SLOTS + 905) for row in range(3)]


def test_in_lockstep_the_order_of_arrival_changes_nothing():
    outcomes = []
    for order in itertools.permutations(range(3)):
        mesh, log = three_gateways(lockstep=True), []
        mesh.begin(STEPS)
        asks = dict.fromkeys(order)
        for gateway in mesh.gateways:
            gateway.slot += 7 * gateway.row
        while asks:
            for row in order:
                assert row in mesh.conductor.awaited()
                mesh.conductor.receive(mesh.gateways[row].answer(asks[row]))
                words, decisions = mesh.conductor.drain()
                log += words + decisions
            asks = {row: word for row, _, word in words if isinstance(word, Ask)}
        outcomes.append(log)
    assert outcomes[0][-1].status == "complete"
    assert all(outcome == outcomes[0] for outcome in outcomes)


def test_a_silent_gateway_is_waited_for_once_and_rejoins_when_it_returns():
    mesh = warm()
    first, second = (paced(mesh, lambda gateway, ask: gateway.row != 1)[0] for _ in range(2))
    assert first.unreached == second.unreached == [(EACH, 2 * EACH)]
    assert first.status == second.status == "partial"
    assert first.decided_slot == 0.84 * ROUND_SLOTS + EXCHANGE_SLOTS
    assert second.decided_slot < 0.4 * ROUND_SLOTS
    assert paced(mesh)[0].status == "complete"


def test_a_gateway_that_turns_slow_keeps_its_mesh_in_every_round():
    mesh = warm()
    rounds = [paced(mesh, before=lambda: setattr(mesh.gateways[2], "slot", 2500))[0] for _ in range(3)]
    assert [decision.status for decision in rounds] == ["complete"] * 3


@pytest.mark.parametrize("lockstep", [False, True])
@pytest.mark.parametrize("needs_a_pass", [False, True])
def test_a_mending_gateway_is_told_at_once_whether_what_it_has_needs_a_pass(lockstep, needs_a_pass):
    mesh = PaperMesh([ChannelQuery(5, 20, 10)], np.zeros(len(STEPS), int), lockstep=lockstep)
    mesh.play(STEPS)
    if needs_a_pass:
        mesh.gateways[0].plan = Query((blind(mesh.channels[0]),)).encode()
    mesh.begin(STEPS)
    mesh.conductor.receive(interim := replace(mesh.gateways[0].answer(), mending=True))
    words, decisions = mesh.conductor.drain()
    assert ([word.queries for *_, word in words], decisions) == ([interim.queries] * needs_a_pass, [])
    assert mesh.conductor.drain() == ([], [])


def test_a_late_repair_is_waited_for_while_the_answers_in_hand_decide():
    decision = mend(warm(), [1500], 2800)
    assert (decision.status, decision.decided_slot) == ("complete", 2800 + EXCHANGE_SLOTS)


def test_a_repair_that_never_ends_costs_only_the_sensors_that_it_sought():
    decision = mend(warm(), [1500], 2 * ROUND_SLOTS)
    assert (decision.status, decision.unreached) == ("partial", [(1500, 1501)])
    assert decision.decided_slot < ROUND_SLOTS


def test_with_a_thousand_gateways_the_wait_for_a_repair_leaves_four_seconds_for_saving():
    home = np.arange(len(STEPS)) % 1000
    mesh = PaperMesh([ChannelQuery(5, 20, 10)], np.zeros(len(STEPS), int), home, lockstep=False)
    paced(mesh)
    decision = mend(mesh, [2, 1002], 2 * ROUND_SLOTS)
    assert (decision.status, decision.unreached) == ("partial", [(2, 3), (1002, 1003)])
    assert 0.8 * ROUND_SLOTS < decision.decided_slot <= ROUND_SLOTS - 400


def test_a_repair_that_never_ends_leaves_its_readings_in_doubt_and_its_mesh_covered():
    mesh = warm()
    for gateway in mesh.gateways:
        gateway.plan = next(iter(gateway.known))
    decision = mend(mesh, [1500], 2 * ROUND_SLOTS)
    assert (decision.status, decision.unreached) == ("incomplete", [(1500, 1501)])


def test_a_repair_that_has_just_begun_is_asked_with_the_others_and_awaited_once_it_ends():
    mesh = warm()
    for gateway in mesh.gateways:
        gateway.plan = next(iter(gateway.known))
    conductor, late = mesh.conductor, mesh.gateways[2]
    mesh.begin(STEPS)
    for gateway in mesh.gateways:
        conductor.receive(replace(gateway.answer(), mending=gateway is late))
    words, _ = conductor.drain()
    assert {gateway: ask for gateway, _, ask in words} == dict.fromkeys(range(3), words[0][2])
    assert conductor.awaited() == {0, 1}
    late.slot += 10
    conductor.receive(late.answer())
    assert (conductor.drain(), conductor.awaited()) == (([], []), {0, 1, 2})


@pytest.mark.parametrize("breaks_off", [False, True])
def test_a_long_repair_is_asked_with_the_others_and_only_once(breaks_off):
    mesh = warm()
    for gateway in mesh.gateways:
        gateway.plan = next(iter(gateway.known))
    conductor, late = mesh.conductor, mesh.gateways[2]
    mesh.begin(STEPS)
    for gateway in mesh.gateways:
        conductor.receive(replace(gateway.answer(), mending=gateway is late))
    conductor.tick(ROUND_SLOTS + FIRST_SLOT + PASS_SLOTS)
    words, _ = conductor.drain()
    assert {gateway: ask for gateway, _, ask in words} == dict.fromkeys(range(3), words[0][2])
    assert conductor.awaited() == {0, 1}
    late.slot += PASS_SLOTS + 10
    conductor.receive(late.answer(words[0][2] if breaks_off else None))
    assert conductor.drain() == ([], [])
    assert conductor.awaited() == ({0, 1} if breaks_off else {0, 1, 2})


def test_a_repair_that_ends_just_before_the_others_pass_gets_each_query_when_they_do():
    steps = np.rint(np.random.default_rng(0).normal(0, 3000, 60_000))
    mesh = cold(np.arange(len(steps)) % 12, steps)
    gateway, early = mesh.gateways[2], []

    def before():
        early.append(replace(gateway.answer(), mending=True))
        gateway.slot = FIRST_SLOT + PASS_SLOTS - 20

    decision, said = paced(mesh, before=before, early=early, steps=steps)
    assert decision.status == "complete"
    own, others = ([word for row, _, word in said if row == each] for each in (2, 3))
    assert own == others
    assert [len(word.queries) for word in own[:2]] == [2, 3]


def test_a_repair_that_leaves_time_for_a_pass_is_refined_with_the_other_gateways():
    mesh = warm()
    for gateway in mesh.gateways:
        gateway.plan = next(iter(gateway.known))
    decision = mend(mesh, range(2 * EACH, 3 * EACH, 2), 1400)
    assert (decision.status, decision.covered) == ("complete", 3 * EACH)
    assert len(decision.explanation.passes) > 1


CROWD = np.append(STEPS[: 2 * EACH], np.arange(EACH) % 40)
"""No reading of the third gateway is near one that could be an outlier."""


def test_a_query_goes_only_to_the_gateways_that_may_hold_what_it_asks_for():
    decision, said = paced(cold(np.arange(3 * EACH) // EACH, CROWD), steps=CROWD)
    assert (decision.status, set(asked(said))) == ("complete", {0, 1})


def test_a_gateway_with_no_time_for_a_pass_costs_nothing_if_it_holds_no_reading_in_doubt():
    mesh = cold(np.arange(3 * EACH) // EACH, CROWD)
    decision, _ = paced(mesh, before=lambda: setattr(mesh.gateways[2], "last_slot", 0), steps=CROWD)
    assert decision.status == "complete"


def test_a_gateway_with_no_time_for_a_pass_leaves_a_doubt_only_near_its_own_readings():
    steps = np.append(STEPS[: 2 * EACH] + 5000, STEPS[2 * EACH :])
    steps[7] = 9000
    mesh = cold(np.arange(3 * EACH) // EACH, steps)
    decision, _ = paced(mesh, before=lambda: setattr(mesh.gateways[2], "last_slot", 0), steps=steps)
    assert (decision.status, decision.covered) == ("incomplete", 3 * EACH)
    assert [entry.sensor for entry in decision.channels[0].top[:1]] == [7]


@pytest.mark.parametrize("seed", range(40))
def test_whichever_gateways_run_out_of_time_every_mesh_is_covered_and_every_entry_true(seed):
    rng = np.random.default_rng(seed)
    home = np.sort(rng.choice(5, 3000, p=[0.4, 0.3, 0.2, 0.05, 0.05]))
    steps = np.rint(
        rng.choice([0, 300, 4000], 5)[home] + rng.standard_t(4, 3000) * rng.choice([2, 30, 200], 5)[home]
    )
    mesh = cold(home, steps)

    def before():
        for gateway in mesh.gateways:
            gateway.last_slot = rng.choice([0, FIRST_SLOT + 1, ROUND_SLOTS])

    assert paced(mesh, before=before, steps=steps)[0].covered == len(steps)


@pytest.mark.parametrize(("gateways", "lost", "awaited"), [(50, 1, True), (51, 5, False), (51, 6, True)])
def test_with_many_gateways_the_verdict_waits_only_for_repairs_of_one_sensor_in_1000(gateways, lost, awaited):
    steps = np.append(STEPS, np.arange(6000 - len(STEPS)) % 40)
    mesh = cold(np.arange(len(steps)) % gateways, steps)
    paced(mesh, steps=steps)
    decision = mend(mesh, np.flatnonzero(mesh.home == 2)[-lost:].tolist(), 2000, steps=steps)
    assert (decision.covered, decision.decided_slot > 2000) == (6000 - lost * (not awaited), awaited)


def test_the_answer_before_a_repair_stands_if_the_one_after_it_cannot_be_settled():
    mesh = PaperMesh([ChannelQuery(5, 20, 10)], np.zeros(len(STEPS), int))
    (gateway,) = mesh.gateways
    gateway.plan = Query((blind(mesh.channels[0]),)).encode()
    mesh.begin(STEPS)
    gateway.heard = set(range(40))
    mesh.conductor.receive(replace(gateway.answer(), mending=True))
    assert (mesh.conductor.drain(), mesh.conductor.awaited()) == (([], []), {0})
    gateway.heard, gateway.slot = gateway.own, 2900
    mesh.conductor.receive(gateway.answer())
    _, (decision,) = mesh.conductor.drain()
    assert (decision.status, decision.covered) == ("partial", 40)


def test_a_repair_that_spoils_its_gateways_answer_costs_only_the_sensors_that_it_sought():
    def alter(answer):
        spoilt = answer.gateway == 2 and not answer.mending
        return replace(answer, queries=[], summaries=[], last=True) if spoilt else answer

    decision = mend(warm(), [1500], 2000, alter=alter)
    assert (decision.status, decision.unreached) == ("partial", [(1500, 1501)])
    assert decision.decided_slot < ROUND_SLOTS


@pytest.mark.parametrize("noticed", [False, True])
def test_a_gateway_that_dies_between_passes_is_taken_out_of_every_count(noticed):
    mesh = three_gateways()

    def answers(gateway, ask):
        dead = gateway.row == 0 and ask is not None and len(ask.queries) > 1
        if dead and noticed:
            mesh.conductor.gateway_down(0, gateway.slot)
        return not dead

    decision, _ = paced(mesh, answers)
    assert (decision.status, decision.unreached) == ("partial", [(0, EACH)])


def test_one_late_gateway_with_another_plan_does_not_displace_those_that_have_ended_their_round():
    mesh = three_gateways(lockstep=True)
    mesh.begin(STEPS)
    *sound, late = mesh.gateways
    for gateway in sound:
        gateway.plan = warm().gateways[0].plan
        mesh.conductor.receive(gateway.answer())
    late.plan, late.slot = Query((blind(mesh.channels[0]),)).encode(), 2900
    mesh.conductor.receive(late.answer())
    assert asked(mesh.conductor.drain()[0]) == [0, 1]
    for gateway in sound:
        mesh.conductor.gateway_down(gateway.row, ROUND_SLOTS)
    _, (decision,) = mesh.conductor.drain()
    assert decision.unreached == [(2 * EACH, 3 * EACH)]


def test_the_others_take_the_plan_of_a_deputy_that_has_no_time_for_theirs():
    mesh = warm()
    _, deputy, other = mesh.gateways
    other.plan = next(iter(other.known))
    mesh.conductor.gateway_down(0, ROUND_SLOTS)

    def before():
        deputy.heard.update(range(EACH))
        deputy.last_slot = 0

    decision, said = paced(mesh, lambda gateway, ask: gateway.row, before)
    assert (decision.status, asked(said)) == ("complete", [2])


def test_when_every_gateway_falls_silent_what_they_proved_is_kept():
    decision, _ = paced(three_gateways(), lambda gateway, ask: ask is None or len(ask.queries) == 1)
    assert (decision.status, decision.covered) == ("incomplete", 3 * EACH)
    assert decision.decided_slot < ROUND_SLOTS


@pytest.mark.parametrize("other_plan", [False, True])
def test_only_the_gateway_that_lacks_the_plan_is_asked_again(other_plan):
    mesh = warm()
    mesh.gateways[1].plan = next(iter(mesh.gateways[1].known)) if other_plan else None
    decision, said = paced(mesh)
    assert (decision.status, asked(said)) == ("complete", [1])


def test_one_gateway_of_many_that_lacks_the_plan_does_not_put_off_the_others_next_query():
    steps = np.rint(np.random.default_rng(0).normal(0, 3000, 20_000))
    mesh = cold(np.arange(len(steps)) % 10, steps)
    mesh.gateways[4].plan = None
    decision, said = paced(mesh, steps=steps)
    assert decision.status == "complete"
    assert {4} < {row for row, slot, _ in said if slot == said[0][1]}


def test_a_gateway_that_answers_after_the_verdict_gets_the_plan_that_the_others_got(monkeypatch):
    mesh = warm()
    _, said = paced(mesh)
    monkeypatch.setattr(mesh.conductor._planner, "plan", Query((blind(mesh.channels[0]),)))
    mesh.conductor.receive(mesh.gateways[2].answer())
    ((_, _, finish),), _ = mesh.conductor.drain()
    assert finish.plan == said[-1][2].plan


def test_a_sensor_heard_by_three_gateways_stays_with_its_home():
    mesh, lonely = warm(), int(np.argmax(STEPS[:EACH]))
    decision, said = paced(mesh, before=lambda: [gateway.heard.add(lonely) for gateway in mesh.gateways])
    assert (decision.status, decision.covered) == ("complete", 3 * EACH)
    assert [(row, word.exclude) for row, _, word in said[:2]] == [(1, [lonely]), (2, [lonely])]


def test_a_sensor_counted_twice_with_no_time_left_costs_a_gateway_and_not_the_truth():
    mesh = warm()

    def before():
        mesh.gateways[2].heard.add(5)
        for gateway in mesh.gateways:
            gateway.last_slot = 0

    assert paced(mesh, before=before)[0].unreached == [(2 * EACH, 3 * EACH)]


def test_guests_are_covered_while_their_home_is_down():
    mesh = warm()
    mesh.conductor.gateway_down(0, ROUND_SLOTS)
    decision, _ = paced(mesh, lambda gateway, ask: gateway.row, lambda: mesh.gateways[1].heard.update([3, 4]))
    assert decision.unreached == [(0, 3), (5, EACH)]


@pytest.mark.parametrize(
    "damage",
    [
        {"summaries": [b""]},
        {"summaries": []},
        {"queries": [b"\x00"]},
        {"missing": [0]},
        {"guests": [10**9]},
        {"no_reading": [-1]},
    ],
)
def test_a_damaged_answer_costs_only_its_own_sensors(damage):
    decision, _ = paced(
        warm(), alter=lambda answer: replace(answer, **damage) if answer.gateway == 2 else answer
    )
    assert (decision.status, decision.unreached) == ("partial", [(2 * EACH, 3 * EACH)])


def test_an_answer_that_names_sensors_outside_the_roster_costs_only_its_own_sensors():
    def renumbered(answer):
        if answer.gateway != 2:
            return answer
        readings = [(EACH + sensor, 0, int(STEPS[sensor])) for sensor in range(2 * EACH, 3 * EACH)]
        queries = map(Query.decode, answer.queries)
        summaries = [encode_summary(query, summarize(query, readings), wired=True) for query in queries]
        return replace(answer, summaries=summaries)

    decision, _ = paced(warm(), alter=renumbered)
    assert (decision.status, decision.unreached) == ("partial", [(2 * EACH, 3 * EACH)])
    assert max(values_of(decision), default=0) < 2 * EACH


def test_counts_that_exceed_the_listed_sensors_give_no_verdict():
    mesh = warm()
    overstated = list(range(EACH - 1))
    decision, _ = paced(mesh, alter=lambda a: replace(a, missing=overstated) if a.gateway == 0 else a)
    assert decision.status == "refused"


def test_rounds_that_pass_unseen_are_refused_in_order():
    mesh = warm()
    mesh.conductor.tick(4 * ROUND_SLOTS + 1)
    _, decisions = mesh.conductor.drain()
    assert [(each.round, each.status, each.covered) for each in decisions] == [
        (r, "refused", 0) for r in (1, 2, 3)
    ]
    assert decisions[0].unreached == [(0, 3 * EACH)]


def test_a_new_leader_finishes_the_round_that_it_overheard_and_keeps_the_plan():
    mesh = warm()
    plan, heir = mesh.gateways[0].plan, mesh.station()
    for _ in range(2):
        mesh.begin(STEPS)
        for gateway in mesh.gateways:
            heir.receive(gateway.answer())
    assert heir.drain() == ([], [])
    heir.lead(5, 0)
    words, decisions = heir.drain()
    assert [decision.status for decision in decisions] == ["refused", "complete", "complete"]
    assert [word for _, _, word in words] == [Finish(2, 5, plan, unreached=[])] * 3


def test_a_new_leader_carries_on_from_a_pass_that_reached_only_some_gateways():
    mesh = three_gateways()
    heir, asks = mesh.station(), dict.fromkeys(range(3))
    mesh.begin(STEPS)
    for rows in range(3), range(3), [1]:
        for row in rows:
            answer = mesh.gateways[row].answer(asks[row])
            mesh.conductor.receive(answer)
            heir.receive(answer)
        asks |= {row: word for row, _, word in mesh.conductor.drain()[0]}
    heir.lead(2, 0)
    assert [(row, word.queries) for row, _, word in heir.drain()[0]] == [
        (row, asks[1].queries) for row in (0, 2)
    ]


def told_unreached(said):
    return {row: word.unreached for row, _, word in said if isinstance(word, Finish)}


def test_unreached_sensors_are_named_to_their_home_and_its_neighbours_until_they_are_covered():
    mesh, lost = warm(), [(7, 8), (9, 10)]
    for _ in range(3):
        _, said = paced(mesh, before=lambda: mesh.gateways[0].heard.difference_update([7, 9]))
        assert told_unreached(said) == {0: lost, 1: lost, 2: []}
    assert told_unreached(paced(mesh)[1]) == {0: [], 1: [], 2: []}


def test_a_silent_gateways_sensors_are_named_to_its_neighbours_at_once_less_their_guests():
    mesh = warm()
    _, said = paced(mesh, lambda gateway, ask: gateway.row, lambda: mesh.gateways[1].heard.update([3, 4]))
    assert told_unreached(said) == {1: [(0, 3), (5, EACH)], 2: []}
    assert told_unreached(paced(mesh)[1]) == {0: [], 1: [], 2: []}


def test_a_refused_round_tells_the_gateways_nothing_of_who_is_unreached():
    decision, said = paced(warm(), alter=lambda answer: replace(answer, summaries=[b""]))
    assert (decision.status, told_unreached(said)) == ("refused", dict.fromkeys(range(3)))


def test_the_explanation_holds_every_reading_and_shows_outliers_as_pulled():
    decision, _ = paced(warm())
    (bands,) = decision.explanation.histograms
    held = [int(((band.low <= STEPS) & (band.high >= STEPS)).sum()) for band in bands]
    assert sum(held) == len(STEPS)
    assert all(
        band.count == n or (band.at_least and band.count < n) for band, n in zip(bands, held, strict=True)
    )
    assert "pruned" in {band.fate for band in bands}
    for entry in decision.channels[0].top:
        assert [band.fate for band in bands if band.low <= entry.value <= band.high] == ["pulled"]


def test_a_million_unreached_sensors_take_a_few_bytes():
    decision = refused(3_200_000, "the Größe", 6_000_000, 2)
    assert len(decision.encode()) < 50
    assert Decision.decode(decision.encode()) == decision
    assert list(members([(2, 4), (9, 10)])) == [2, 3, 9]


def test_a_damaged_decision_is_refused_or_harmless():
    data, rng = paced(warm())[0].encode(), np.random.default_rng(0)
    with pytest.raises(DecodeError, match="version"):
        Decision.decode(b"\x09" + data[1:])
    for cut in range(len(data)):
        with pytest.raises(DecodeError):
            Decision.decode(data[:cut])
        with contextlib.suppress(DecodeError):
            Decision.decode(data[:cut] + rng.bytes(200))


def test_a_decision_can_be_read_without_its_explanation():
    decision, _ = paced(warm())
    assert Decision.decode(decision.encode(), explained=False) == replace(decision, explanation=Explanation())
