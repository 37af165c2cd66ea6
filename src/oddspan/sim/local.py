"""A whole run in one process, without sockets: the medium and a station's Conductor in lockstep."""

import gc
from collections.abc import Callable, Iterable, Iterator, Mapping
from contextlib import contextmanager
from dataclasses import dataclass, replace
from functools import partial
from pathlib import Path
from typing import Final

from oddspan.log.decision import Decision
from oddspan.protocol.medians import MedianBatch
from oddspan.protocol.settings import Protocol
from oddspan.sim.border import Border, Crossing
from oddspan.sim.medians import HostMedians
from oddspan.sim.medium import Medium
from oddspan.sim.outputs import MeterTotals, RadioRow, merge, radio_rows, write_outputs
from oddspan.sim.share import Share, Staging
from oddspan.sim.trace import Rows, Trace
from oddspan.sim.world import Boot
from oddspan.site.history import History
from oddspan.site.model import FaultEvent, Site
from oddspan.station.succession import Succession
from oddspan.station.turns import Turns

WARMUP_ROUNDS: Final = 20


@dataclass(frozen=True)
class Played:
    history: History
    decisions: list[Decision]
    radio: list[RadioRow]
    meters: MeterTotals
    """Of every sensor, in roster order. Also holds each round's airtime and trace."""
    medians: list[MedianBatch]

    @property
    def site(self) -> Site:
        return self.history.local

    def write(self, out: Path) -> None:
        out.mkdir(parents=True, exist_ok=True)
        write_outputs(self.history, out, self.meters, self.radio)


def play(
    site: Site,
    protocol: Protocol = "detector",
    seed: int = 0,
    rounds: int | None = None,
    trace: bool = False,
    warmup: int = WARMUP_ROUNDS,
    *,
    first_round: int = 0,
    hosts: int = 1,
    cut_across: bool = False,
    events: Iterable[FaultEvent] = (),
    boot: Boot | None = None,
    flash: Mapping[int, bytes] | None = None,
    purpose: Callable[[bytes], str] | None = None,
    on_decision: Callable[[Decision], None] = lambda decision: None,
) -> Played:
    """Play a site and its `revisions/`. The meters leave out the warm-up, if the run is longer than it.

    `events` are added to the site's. `boot` and `flash` stand in for the real firmware and its commissioning.
    `hosts` splits the site among that many media, which changes no result.
    """
    history = History.played(site)
    staging = Staging(protocol, hosts, 0, cut_across, seed, rounds, warmup, list(events), boot)
    media: list[Medium] = []
    medians = [HostMedians() for _ in range(hosts)]
    shares: list[list[Share]] = []
    traces: list[dict[int, Rows]] = [{} for _ in range(hosts)]

    def carry(source: int, target: int, crossing: Crossing) -> None:
        media[target].border.receive(source, crossing, media[target].now)

    for index in range(hosts):
        share = Share(site, replace(staging, index=index, medians=medians[index]))
        world = share.with_flash(flash if flash is not None else {} if boot else share.installer.commission())
        tracer = Trace(traces[index].__setitem__) if trace else None
        border, start = Border(share.around, partial(carry, index)), first_round * world.round_slots
        media.append(Medium(world, border, start=start, trace=tracer, purpose=purpose))
        shares.append([share])
        for later, change in share.scripted(history):
            media[-1].plan(change)
            shares[-1].append(later)

    turns = Turns(
        Succession(history, share.settings, True), history.site.gateways, share.settings.round_slots
    )
    decisions = []
    with rare_collections(site.sensors):
        for decision in _run(media, turns):
            if decision.round >= first_round:
                decisions.append(decision)
                on_decision(decision)
    whole = merge(
        [
            MeterTotals.of(
                medium.world,
                medium.closed,
                rows.__getitem__ if trace else None,
                *next(share for share in own if share.world.meters is medium.world.meters).turns,
            )
            for medium, rows, own in zip(media, traces, shares, strict=True)
        ]
    )
    batches = [batch for each in medians for batch in each.outbox.batches.values()]
    return Played(history, decisions, radio_rows(history, whole.airtime, decisions), whole, batches)


def _run(media: list[Medium], turns: Turns) -> Iterator[Decision]:
    rows = {
        medium: (medium.changes[-1].world if medium.changes else medium.world).gateways for medium in media
    }
    medium_of = {gateway: medium for medium in media for gateway in rows[medium]}
    while not all(medium.finished for medium in media):
        for medium in media:
            medium.grant = turns.grant
            medium.advance()
            for message in medium.told:
                turns.put(message)
            medium.told.clear()
            turns.reach(rows[medium], medium.now)
            words, decisions = turns.drain()
            for gateway, slot, word in words:
                medium_of[gateway].deliver(gateway, slot, word)
            yield from decisions


@contextmanager
def rare_collections(sensors: int) -> Iterator[None]:
    """Each round makes a few objects for each sensor and frees them again, with no cycles among them.

    The collector is left to run only when more have piled up than that can explain.
    """
    thresholds = gc.get_threshold()
    gc.set_threshold(100_000 + 50 * sensors)
    try:
        yield
    finally:
        gc.set_threshold(*thresholds)
