"""The real firmware against a station that goes by the slot clock and its cut-offs, in one process."""

from msgspec.structs import replace

from harness.scenes import check
from oddspan.protocol.radio import EXCHANGE_SLOTS
from oddspan.sim.local import rare_collections
from oddspan.sim.medium import Medium
from oddspan.sim.share import Share, Staging
from oddspan.site.history import History
from oddspan.station.lockstep_alarms import LockstepAlarms
from oddspan.station.succession import Succession


def played_by_the_clock(site, *events, seed=0):
    """Returns the checked decisions, and the gateways' Answers."""
    history = History.begin(site)
    share = Share(site, Staging("detector", 1, 0, False, seed, None, 0, list(events)))
    medium = Medium(share.with_flash(share.installer.commission()))
    station, decisions, answers = Succession(history, share.settings, lockstep=False), [], []
    station.alarms = LockstepAlarms()  # No index runs here.
    station.lead(1, 0)
    with rare_collections(site.sensors):
        while not medium.finished:
            medium.grant = medium.now + EXCHANGE_SLOTS
            medium.advance(medium.grant)
            station.tick(medium.now)
            told, medium.told = medium.told, []
            for answer in told:
                station.receive(replace(answer, digest=history.digests[0]))
            words, decided = station.drain()
            for word in words:
                medium.deliver(*word)
            answers += told
            decisions += decided
    for decision in decisions:
        check(site, decision)
    return decisions, answers
