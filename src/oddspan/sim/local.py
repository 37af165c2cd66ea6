"""A whole run in one process, without sockets: the medium and a station's Conductor in lockstep."""

import gc
from collections.abc import Callable, Iterable, Iterator, Mapping
from contextlib import contextmanager
from dataclasses import dataclass
from functools import partial
from pathlib import Path
from typing import Final

import numpy as np

from oddspan.log.decision import Decision
from oddspan.mesh.settings import Protocol
from oddspan.sim.border import Border, Crossing
from oddspan.sim.installer import Installer
from oddspan.sim.medium import Medium
from oddspan.sim.outputs import Part, RadioRow, merge, radio_rows, write_outputs
from oddspan.sim.trace import Rows, Trace
from oddspan.sim.world import Boot, build_world, hosts_around
from oddspan.site.model import Event, Site
from oddspan.station.setup import conductor_for, settings_for
from oddspan.station.turns import Turns

WARMUP_ROUNDS: Final = 20


@dataclass(frozen=True)
class Played:
    site: Site
    decisions: list[Decision]
    radio: list[RadioRow]
    meters: Part
    """Of every sensor, in roster order. Also holds each round's airtime and trace."""

    def write(self, out: Path) -> None:
        out.mkdir(parents=True, exist_ok=True)
        write_outputs(self.site, out, self.meters, self.radio)


def play(
    site: Site,
    protocol: Protocol = "detector",
    seed: int = 0,
    rounds: int | None = None,
    trace: bool = False,
    warmup: int = WARMUP_ROUNDS,
    *,
    hosts: int = 1,
    cut_across: bool = False,
    events: Iterable[Event] = (),
    boot: Boot | None = None,
    flash: Mapping[int, bytes] | None = None,
    purpose: Callable[[bytes], str] | None = None,
    on_decision: Callable[[Decision], None] = lambda decision: None,
) -> Played:
    """Play a site. The warm-up is left out of the meters, unless the run is no longer than it.

    `events` are added to the site's. `boot` and `flash` stand in for the real firmware and its commissioning.
    `hosts` splits the site among that many media, which changes no result.
    """
    settings, events = settings_for(site, protocol), list(events)
    installer = Installer(site, settings, np.arange(site.sensors + site.gateways))
    if flash is None:
        flash = {} if boot else installer.commission()
    media: list[Medium] = []
    traces: list[dict[int, Rows]] = [{} for _ in range(hosts)]

    def carry(source: int, target: int, crossing: Crossing) -> None:
        media[target].border.receive(source, crossing, media[target].now)

    for index in range(hosts):
        world = build_world(
            site,
            settings,
            site.share(hosts, index, cut_across),
            boot or installer.boot,
            flash,
            seed=seed,
            rounds=rounds,
            warmup=warmup,
            events=events,
        )
        border = Border(hosts_around(site, world, hosts, cut_across), partial(carry, index))
        tracer = Trace(traces[index].__setitem__) if trace else None
        media.append(Medium(world, border, trace=tracer, purpose=purpose))

    turns = Turns(conductor_for(site, settings, lockstep=True), site.gateways, settings.round_slots)
    decisions = []
    with rare_collections(site.sensors):
        for decision in _run(media, turns):
            decisions.append(decision)
            on_decision(decision)
    whole = merge(
        [
            Part.of(
                medium.world,
                medium.closed,
                rows.__getitem__ if trace else None,
                installer.rings(np.array([each for each in medium.world.nodes if each < site.sensors], int)),
                installer.shift_rounds,
            )
            for medium, rows in zip(media, traces, strict=True)
        ]
    )
    return Played(site, decisions, radio_rows(site, whole.airtime, decisions), whole)


def _run(media: list[Medium], turns: Turns) -> Iterator[Decision]:
    medium_of = {gateway: medium for medium in media for gateway in medium.gateways}
    while not all(medium.finished for medium in media):
        for medium in media:
            medium.grant = turns.grant
            medium.advance()
            for message in medium.told:
                turns.put(message)
            medium.told.clear()
            turns.reach(medium.gateways, medium.now)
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
