"""One bug each, as a patch of the product. A simulation that cannot find these proves nothing.

Most need a fault to show, and none breaks a rule of the medium.
"""

from functools import partial
from unittest.mock import patch

from harness.log.planted import SkipsASync, VotesBeforeCatchingUp
from harness.log.stations import Stations
from harness.patches import overridden, rewritten
from harness.soak import simulation
from oddspan.log import node as log_node
from oddspan.mesh.collect import reports
from oddspan.mesh.collect.parent import Parent
from oddspan.mesh.gateway.contributions import Contributions
from oddspan.mesh.gateway.trees import Aggregators
from oddspan.mesh.mac import beacons
from oddspan.protocol.hostlink import Heard
from oddspan.sim.host.paced import PacedHost
from oddspan.sim.installer import Installer
from oddspan.station.clock import Clock, ClockState
from oddspan.station.coverage import GatewayRosters
from oddspan.station.evidence import Evaluation


def double_count():
    """The gateway adds a named value to a summary that has already counted it."""
    answer = Contributions.answer

    def adding(files, file, queries):
        return answer(files, file._replace(contributors=file.contributors._replace(sensors=set())), queries)

    return patch.object(Contributions, "answer", adding)


def mixed_files():
    """The gateway takes the summaries of different passes to be of the same readings."""
    add = Contributions.add

    def mixing(files, contributors, queries, parts):
        before = files.latest.summaries
        add(files, contributors, queries, parts)
        files.latest.summaries.update(before | files.latest.summaries)

    return patch.object(Contributions, "add", mixing)


def counted_by_both_gateways():
    return patch.object(GatewayRosters, "doubles", lambda roster, answers, fixed=(): {})


def stale_plan_merged():
    """An aggregator takes each child's summary for an answer to its own question."""
    return rewritten(reports.combine, "report.question == question.name", "True")


def stale_contributors():
    """A gateway takes a cluster's report to count all of its members."""
    contributors = Aggregators.contributors

    def trusting(aggregators, label):
        return contributors(aggregators, label._replace(missing=frozenset()))

    return patch.object(Aggregators, "contributors", trusting)


def dropped_subtree():
    """An aggregator whose own cluster is not whole lists its children's, and leaves out their summaries."""
    return rewritten(
        reports.combine, "question.queries, parts)", "question.queries, parts * (not label.missing))"
    )


def silence_means_unchanged():
    """A parent fills in a silent child's values from the round before. The counts still add up."""
    sweep, held = Parent.sweep, {}

    def filling_in(parent, family, shift, cargo, *more):
        outcome = yield from sweep(parent, family, shift, cargo, *more)
        if not shift:
            cargo.values.update(held.get(parent, {}) | cargo.values)
            held[parent] = dict(cargo.values)
        return outcome

    return overridden(Parent, sweep=filling_in)


def always_certain():
    """The station forgets that unreached sensors could crowd an outlier."""
    decision = Evaluation.decision

    def certain(evaluation, *arguments):
        made = decision(evaluation, *arguments)
        for verdict in made.channels:
            verdict.threshold[:] = [entry._replace(certain=True) for entry in verdict.threshold]
        return made

    return patch.object(Evaluation, "decision", certain)


def gives_up_on_the_absent():
    """Every verdict stays right, but the mesh never recovers."""
    return patch.multiple(beacons, invite=lambda *_: iter(()), wake_up=lambda *_: iter(()))


def replayed_slots():
    """A restarted host boots at the cluster's clock, whatever its neighbours have already heard from it."""
    meet = PacedHost._meet
    return patch.object(PacedHost, "_meet", lambda host, neighbour, heard: meet(host, neighbour, Heard(0)))


def lives_share_names():
    """A gateway that lives a round again gives the names of its earlier life."""
    return patch.object(Installer, "begin_life", lambda installer, life: None)


def lost_frames_counted():
    """A host counts frames as delivered that it sent while its neighbour was away."""
    meet = PacedHost._meet

    def counting(host, index, heard):
        neighbour = host._border.neighbours[index]
        sent = neighbour.last_frame_to
        meet(host, index, heard)
        neighbour.last_frame_to = sent

    return patch.object(PacedHost, "_meet", counting)


def hosts_draw_clocks():
    """A start gives the hosts' rounds a new clock, so their ticks need not stay the rounds' numbers."""
    end_waiting = Clock._end_waiting

    def drawing(clock, log_view, now_s):
        end_waiting(clock, log_view, now_s)
        if clock.state is ClockState.STARTING and clock.start:
            clock.id = clock.start

    return patch.object(Clock, "_end_waiting", drawing)


def hosts_lag_behind_the_log():
    """Hosts start from their own checkpoints, and are not moved up to the log's end."""
    return patch.multiple(
        Clock,
        _first_slot=lambda clock: max(clock._peers.ready.values()) // clock.round_slots * clock.round_slots,
        _catch_up=lambda clock, next_round, log_view: None,
    )


def skipped_sync():
    return patch.object(simulation, "Stations", partial(Stations, replica_node=SkipsASync))


def vote_before_catching_up():
    return patch.object(log_node, "Replica", VotesBeforeCatchingUp)


BUGS = [
    double_count,
    mixed_files,
    counted_by_both_gateways,
    stale_plan_merged,
    stale_contributors,
    dropped_subtree,
    silence_means_unchanged,
    always_certain,
    gives_up_on_the_absent,
    replayed_slots,
    lives_share_names,
    lost_frames_counted,
    hosts_draw_clocks,
    hosts_lag_behind_the_log,
    skipped_sync,
    vote_before_catching_up,
]
