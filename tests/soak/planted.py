"""One bug each, as a patch of the product. A simulation that cannot find these proves nothing.

Most need a fault to show, and none breaks a rule of the medium.
"""

from contextlib import contextmanager
from dataclasses import replace
from functools import partial
from unittest.mock import patch

from msgspec import structs

from oddspan.cluster.hostlink import Heard
from oddspan.cluster.hostpaced import PacedHost
from oddspan.mesh.absence import Absence
from oddspan.mesh.census import Census
from oddspan.mesh.link import LinkLayer
from oddspan.mesh.relay import Relay
from oddspan.station import replica_keeper
from oddspan.station.coverage import Roster
from oddspan.station.evidence import Case
from tests.harness.planted import SkipsASync, VotesBeforeCatchingUp
from tests.harness.stations import Stations
from tests.soak import simulation


@contextmanager
def double_count():
    """A summary that had to be sent again is added twice."""
    settle, take_reply, repeated = LinkLayer.settle, Relay._take_reply, {}

    def noting_polls(relay, link, accept):
        repeated[link.child] = link.polls > 0
        return settle(relay, link, accept)

    def twice(relay, child, body, queries, outcome):
        take_reply(relay, child, body, queries, outcome)
        if repeated.get(child) and child in relay.limbs:
            for below in outcome.summaries or ():
                below.append(below[-1])

    with patch.object(LinkLayer, "settle", noting_polls), patch.object(Relay, "_take_reply", twice):
        yield


def counted_under_both_parents():
    """The gateway misses that a subtree which changed parent in mid-round is held in two places."""
    walk = Census._walk
    return patch.object(
        Census, "_walk", lambda census: (found := walk(census)) and replace(found, repeats={})
    )


def counted_by_both_gateways():
    return patch.object(Roster, "doubles", lambda roster, answers, fixed=(): {})


def old_plan_merged():
    """A plan's version number is one bit long, and wraps."""
    return patch.object(Relay, "stamp", property(lambda relay: relay.plan and (0, relay.plan[1] % 2)))


def dropped_subtree():
    """A relay lists every limb as counted, also one that it did not hear."""
    summarize = Relay.summarize

    def all_limbs(relay, queries, outcome):
        summaries, roll = summarize(relay, queries, outcome)
        return summaries, structs.replace(roll, limbs=frozenset(relay.route.limbs))

    return patch.object(Relay, "summarize", all_limbs)


def silence_means_unchanged():
    """A relay fills in a silent twig's values from the round before. The counts still add up."""
    gather = Relay.gather

    def filling_in(relay, busy):
        on_time = yield from gather(relay, busy)
        relay.parts = relay.before | relay.parts
        return on_time

    return patch.object(Relay, "gather", filling_in)


def always_certain():
    """The station forgets that unreached sensors could crowd an outlier."""
    decision = Case.decision

    def certain(case, *arguments):
        made = decision(case, *arguments)
        for verdict in made.channels:
            verdict.threshold[:] = [entry._replace(certain=True) for entry in verdict.threshold]
        return made

    return patch.object(Case, "decision", certain)


def gives_up_on_the_absent():
    """Every verdict stays right, but the mesh never recovers."""
    return patch.object(Absence, "retry_due", lambda absence, round_: None)


def replayed_slots():
    """A restarted host boots at the cluster's clock, whatever its neighbours have already heard from it."""
    meet = PacedHost._meet
    return patch.object(PacedHost, "_meet", lambda host, neighbour, heard: meet(host, neighbour, Heard(0)))


def lost_frames_counted():
    """A host counts frames as delivered that it sent while its neighbour was away."""
    meet = PacedHost._meet

    def counting(host, index, heard):
        neighbour = host._border.neighbours[index]
        sent = neighbour.last_frame_to
        meet(host, index, heard)
        neighbour.last_frame_to = sent

    return patch.object(PacedHost, "_meet", counting)


def skipped_sync():
    return patch.object(simulation, "Stations", partial(Stations, keeper=SkipsASync))


def vote_before_catching_up():
    return patch.object(replica_keeper, "Replica", VotesBeforeCatchingUp)


BUGS = [
    double_count,
    counted_under_both_parents,
    counted_by_both_gateways,
    old_plan_merged,
    dropped_subtree,
    silence_means_unchanged,
    always_certain,
    gives_up_on_the_absent,
    replayed_slots,
    lost_frames_counted,
    skipped_sync,
    vote_before_catching_up,
]
