"""One bug each in the naming and numbering of real gateways' rounds, as a patch of the product."""

from unittest.mock import patch

from msgspec import structs

from oddspan.gateway import Port
from oddspan.log import order
from oddspan.log.ledger import Ledger
from oddspan.log.order import End
from oddspan.log.patience import GracePeriod
from oddspan.log.queue import Queue
from oddspan.protocol.names import follows, merged
from oddspan.station import clock
from oddspan.station.clock import Clock


def stopped_clock_resumed():
    return patch.object(clock, "draw_clock_id", lambda: 1)


def start_awaits_a_station():
    end_waiting = Clock._end_waiting
    return patch.object(Clock, "_end_waiting", lambda own, *given: own._unsure or end_waiting(own, *given))


def gateway_keeps_its_own_clock():
    is_fresh = Port._is_fresh
    return patch.object(Port, "_is_fresh", lambda port, reply: port._zero_s is None and is_fresh(port, reply))


def answers_of_any_clock_joined():
    fits = Clock._fits
    return patch.object(Clock, "_fits", lambda own, *given: len(own._peers.running) > 0 or fits(own, *given))


def stations_tell_no_names():
    return patch.object(Clock, "names", lambda own, log_view: ())


def station_adds_what_it_knows_by_now():
    drain = Clock.drain

    def adding(own, log_view, now_s):
        words, decisions = drain(own, log_view, now_s)
        return words, [structs.replace(each, after=merged(each.after, log_view.names)) for each in decisions]

    return patch.object(Clock, "drain", adding)


def equal_tick_follows():
    return patch.object(
        order, "follows", lambda name, after, last: name == last or follows(name, after, last)
    )


def any_tick_of_the_clock_is_proof():
    def loosely(name, after, last):
        return follows(name, [(clock, last.tick) for clock, _ in after], last)

    return patch.object(order, "follows", loosely)


def verdict_deleted_once_the_log_has_passed_it():
    settle = Queue.settle

    def early(queue, end, settles):
        settle(queue, end, lambda draft: not end.admits(draft) or settles(draft))

    return patch.object(Queue, "settle", early)


def any_revision_fits():
    return patch.object(order, "revision_of", lambda body: 0)


def second_verdict_of_a_name_dropped():
    find = Ledger._find

    def by_name(ledger, name, digest):
        is_passed = name.clock == ledger.end.name.clock and name <= ledger.end.name
        return is_passed or find(ledger, name, digest)

    return patch.object(Ledger, "_find", by_name)


def late_verdict_saved_again():
    candidate = Ledger.candidate
    return patch.object(Ledger, "candidate", lambda ledger, draft: candidate(ledger, draft) or draft)


def gaps_between_clocks_filled():
    skipped = End.skipped

    def filled(end, name):
        return skipped(end, name) if name.clock == end.name.clock else range(name.tick)

    return patch.object(End, "skipped", filled)


def no_gap_filled():
    return patch.object(End, "skipped", lambda end, name: range(0))


def wait_without_end():
    return patch.object(GracePeriod, "_awaits", lambda patience, horizon: patience._absent)


BUGS = [
    stopped_clock_resumed,
    start_awaits_a_station,
    gateway_keeps_its_own_clock,
    answers_of_any_clock_joined,
    stations_tell_no_names,
    station_adds_what_it_knows_by_now,
    equal_tick_follows,
    any_tick_of_the_clock_is_proof,
    verdict_deleted_once_the_log_has_passed_it,
    any_revision_fits,
    second_verdict_of_a_name_dropped,
    late_verdict_saved_again,
    gaps_between_clocks_filled,
    no_gap_filled,
    wait_without_end,
]
