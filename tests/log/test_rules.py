"""One test for each rule at the head of replica.py, with every report delivered by hand."""

from itertools import count

import pytest

from oddspan.log.replica import Replica, Role, State

_starts = count(1)


def restarted(replica, state=None):
    return Replica(replica.name, replica.founders, state or replica.state, next(_starts))


def wiped(replica):
    return restarted(replica, State(lost=True))


def tell(sender, receiver):
    receiver.receive(sender.name, sender.report(receiver.name))


def ask(asker, *others):
    for other in others:
        tell(asker, other)
        tell(other, asker)


def elect(candidate, voter):
    candidate.resign()
    candidate.campaign()
    ask(candidate, voter)
    assert candidate.role is Role.LEADER


def propose(leader, *bodies):
    records = ()
    for body in bodies:
        records += (leader.state.saved.after(records).next_round(body),)
    leader.propose(records)
    return records


def proposed(replica):
    return [record.body for record in replica.state.proposal.records] if replica.state.proposal else []


def caught_up(stations):
    replicas = [Replica(name, tuple("abc"[:stations]), State(), next(_starts)) for name in "abc"[:stations]]
    for replica in replicas:
        ask(replica, *(other for other in replicas if other is not replica))
    return replicas


@pytest.fixture
def abc():
    return caught_up(3)


def test_no_two_stations_campaign_under_one_term(abc):
    terms = []
    for _ in range(3):
        for replica in abc:
            replica.resign()
            replica.campaign()
            terms.append(replica.state.term)
    assert len(set(terms)) == 9
    assert min(terms) >= 3, "the terms below are for stations without a pair"


def test_a_higher_term_unseats_a_leader_and_a_lower_one_changes_nothing(abc):
    a, b, c = abc
    elect(a, b)
    elect(c, b)
    tell(a, c)
    assert c.role is Role.LEADER
    tell(b, a)
    assert (a.role, a.state.term) == (Role.FOLLOWER, c.state.term)


def test_a_promise_made_to_an_earlier_start_elects_nobody(abc):
    a, b, c = abc
    before = a.state
    a.campaign()
    late_request = a.report(b.name)
    a = restarted(a, before)
    ask(a, b, c)
    b.receive(a.name, late_request)
    tell(a, b)
    late_promise = b.report(a.name)
    a.campaign()
    assert late_promise.state.term == a.state.term
    a.receive(b.name, late_promise)
    assert a.role is Role.CANDIDATE


def test_a_candidate_leads_only_once_it_has_saved_what_its_voter_has(abc):
    a, b, c = abc
    elect(a, b)
    records = propose(a, b"x")
    ask(a, b)
    c.campaign()
    ask(c, a)
    assert c.role is Role.CANDIDATE
    c.learn(records)
    tell(a, c)
    assert c.role is Role.LEADER


def test_a_new_leader_first_proposes_the_newest_proposal_again(abc):
    a, b, c = abc
    elect(a, b)
    propose(a, b"old")
    elect(c, b)
    propose(c, b"new")
    tell(c, b)
    tell(b, a)
    elect(a, b)
    assert (proposed(a), a.state.proposal.term, a.can_propose) == ([b"new"], a.state.term, False)


def test_a_proposal_of_a_past_term_is_not_accepted(abc):
    a, b, c = abc
    elect(a, b)
    elect(c, b)
    propose(a, b"x")
    tell(a, b)
    assert proposed(b) == []


def test_a_proposal_that_leaves_a_gap_is_not_accepted(abc):
    a, b, c = abc
    elect(a, b)
    propose(a, b"x")
    ask(a, b)
    propose(a, b"y")
    tell(a, c)
    assert proposed(c) == []


def test_a_round_is_saved_once_a_second_station_holds_it_and_the_leader_knows(abc):
    a, b, _ = abc
    elect(a, b)
    records = propose(a, b"x")
    tell(b, a)
    tell(a, b)
    assert a.drain() == b.drain() == []
    tell(b, a)
    tell(a, b)
    assert a.drain() == b.drain() == list(records)


def test_the_same_round_held_under_an_older_term_saves_nothing(abc):
    a, b, _ = abc
    elect(a, b)
    propose(a, b"x")
    tell(a, b)
    elect(a, b)
    tell(b, a)
    assert proposed(a) == proposed(b) == [b"x"]
    assert a.drain() == []


def test_the_rest_of_a_proposal_survives_learning_its_beginning(abc):
    a, b, c = abc
    elect(a, b)
    records = propose(a, b"x", b"y")
    ask(a, b)
    c.learn(records[:1])
    elect(c, b)
    assert proposed(c) == [b"y"]


def test_links_that_do_not_continue_the_log_are_not_learnt(abc):
    a, b, c = abc
    elect(a, b)
    first, second = propose(a, b"x", b"y")
    c.learn((second, type(first)(first.round, first.previous, first.digest, b"changed")))
    assert c.drain() == []


def test_a_started_station_neither_votes_nor_accepts_nor_campaigns(abc):
    a, b, c = abc
    b = restarted(b)
    a.campaign()
    ask(a, b)
    assert a.role is Role.CANDIDATE
    ask(a, c)
    propose(a, b"x")
    ask(a, b)
    b.campaign()
    assert (b.role, proposed(b), b.unanswered, a.drain()) == (Role.RECOVERING, [], [c.name], [])


def test_an_answer_from_before_the_start_does_not_count(abc):
    a, b, c = abc
    old_answer = c.report(a.name)
    a = restarted(a)
    ask(a, b)
    a.receive(c.name, old_answer)
    assert a.unanswered == [c.name]


def test_catching_up_restores_a_forgotten_promise_and_acceptance(abc):
    a, b, c = abc
    elect(a, b)
    propose(a, b"x")
    tell(a, b)
    remembered = b.state
    b = wiped(b)
    ask(b, a, c)
    assert (b.role, b.state) == (Role.FOLLOWER, remembered)


def test_catching_up_waits_for_the_longest_saved_log(abc):
    a, b, c = abc
    elect(a, b)
    records = propose(a, b"x")
    ask(a, b)
    b = wiped(b)
    ask(b, a, c)
    assert b.role is Role.RECOVERING
    b.learn(records)
    assert b.role is Role.FOLLOWER


@pytest.mark.parametrize("stations", [2, 3])
def test_recovering_stations_answer_each_other(stations):
    assert [replica.role for replica in caught_up(stations)] == [Role.FOLLOWER] * stations


def test_two_stations_that_know_they_lost_data_do_not_catch_up(abc):
    a, b, c = abc
    elect(b, a)
    b, c = wiped(b), wiped(c)
    ask(b, a, c)
    assert (b.role, b.beyond_bound) == (Role.RECOVERING, ["b", "c"])


def test_a_new_log_reaches_two_empty_stations(abc):
    a, b, c = abc
    b, c = wiped(b), wiped(c)
    ask(b, a, c)
    assert (b.role, b.state.lost) == (Role.FOLLOWER, False)
