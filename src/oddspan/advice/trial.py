"""A short run of the real firmware on one gateway's mesh, which shows what a round costs there.

A formula could not see a query's second pass or a deep mesh's late rounds, and it would go stale with each
change of the protocol.

It begins after the first census. That, and the installer's wary schedule, cost far more than a lasting round.
Where links fade, the lasting schedule depends on what the mesh measures, so a small site plays the whole
start as its warm-up. A large one has no time for that, and is installed as if it had met the fades.
"""

from collections.abc import Callable, Iterator
from dataclasses import dataclass, replace
from itertools import count
from typing import Final, cast

import numpy as np

from oddspan.advice.lives import Lives, lives_of
from oddspan.advice.rehearsal import Tariff, graph_of, rehearse, tariff_of
from oddspan.log.decision import Decision, count_of
from oddspan.mesh.boot import read_flash
from oddspan.mesh.gateway.gateway import Gateway
from oddspan.mesh.gateway.shifts import UPDATES_A_ROUND, GatewayFlash
from oddspan.mesh.planner.trunk import Traffic
from oddspan.mesh.timetable import CENSUS_ROUNDS
from oddspan.protocol.life import LEAST_YEARS, life_words, years_of
from oddspan.protocol.radio import GUARD_SLOTS, SLOTS_PER_SECOND, Firmware
from oddspan.settings.schema import DRIFT_PPM
from oddspan.sim.installer import Installer
from oddspan.sim.local import Played, play, rare_collections
from oddspan.site.excerpt import Excerpt
from oddspan.site.model import Site
from oddspan.site.reach import most_loaded, wired_gateways
from oddspan.station.setup import settings_for

OnRound = Callable[[Decision], None]

MOST_SHARE: Final = 0.2
LEAST_COVERAGE: Final = 0.99
_FEWEST_ROUNDS: Final = 13
_MOST_ROUNDS: Final = 60
_READINGS: Final = 42_000
"""Sensors times rounds, in all trials. A small site is quicker, and needs more rounds to even out."""
_SETTLING_ROUNDS: Final = 8
"""A trial's warm-up. The first plans have wide margins, and can cost the trunk four times as much."""
_START_ROUNDS: Final = 50
"""The first measured schedule has settled after so many, and those that it takes to send out its routes."""
_DEAR_BREAKS: Final = 1.5
"""A long and lossy trunk breaks about as often as a fading one. If so many times its breaks would make the
gateway guard against fades, it will do that for much of the day, and the trial is played again on guard."""
_MOST_SENSORS: Final = 60_000
_MOST_MESHES: Final = 100
"""Of a larger site, only the most loaded meshes are tried."""
_LONG_LIST: Final = 200
"""Naming so many readings can cost the relays more than all else that they carry."""
_DEARER: Final = 1.15
"""A list, or the clocks' drift, is blamed for a cost that it raises by this factor."""


@dataclass(frozen=True)
class MeshTrial:
    mesh: Site
    row: int
    """Its gateway's, in the whole site."""
    rounds: int
    """With the warm-up."""
    tariff: Tariff
    lives: Lives
    """By the whole site's numbers."""
    share: float
    raw_bytes: float
    """In a round. `share` is of these."""
    coverage: float
    """The part of the sensors that exact verdicts account for."""
    listed: float
    """Readings in a verdict."""
    brief: "MeshTrial | None" = None
    """The same mesh with the shortest of lists, if a long one may be the cause of a warning."""
    punctual: "MeshTrial | None" = None
    """The same mesh with the usual clocks, if worse ones may be."""

    def warnings(self) -> Iterator[str]:
        def cure(cost: Callable[[MeshTrial], float], other: str) -> str:
            if cost(self) > _DEARER * cost(self.punctual or self):
                return _clock_advice(self.mesh.drift_ppm)
            shorter = f"a verdict lists {self.listed:,.0f} readings: raise the thresholds, or lower k or top"
            return shorter if cost(self) > _DEARER * cost(self.brief or self) else other

        if self.lives.years < LEAST_YEARS:
            other, rest_uc = "`oddspan advise` says what would help", float(self.lives.rest_uc.max())
            if years_of(rest_uc or 1e-9, self.mesh) < 2 * LEAST_YEARS:
                other = f"sampling and sleep alone empty one in {life_words(rest_uc, self.mesh)}"
            said = cure(lambda trial: 1 / trial.lives.years, other)
            unless = ", unless nothing ever fails" * (self.lives.calm_years >= LEAST_YEARS)
            yield f"the worst battery will not last {LEAST_YEARS} years{unless}; {said}"
        if self.share > MOST_SHARE and (said := cure(lambda trial: trial.share, "")):
            yield f"the radios will send over {MOST_SHARE:.0%} of raw collection's bytes; {said}"
        if self.coverage < LEAST_COVERAGE:
            other = "add a gateway, improve the links, or make the rounds longer"
            said = cure(lambda trial: 1 - trial.coverage, other)
            yield f"exact verdicts covered only {self.coverage:.1%} of the sensors, with no fault; {said}"


def _clock_advice(drift_ppm: float) -> str:
    """Two clocks may err in opposite ways, and must stay in step though one round's time is missed."""
    seconds = GUARD_SLOTS / SLOTS_PER_SECOND / (4 * drift_ppm * 1e-6)
    rounds = f", or rounds of at most {int(seconds)} s" * (seconds >= 1)
    return f"clocks that drift by {drift_ppm:g} ppm lose step: use clocks within {DRIFT_PPM:g} ppm{rounds}"


def trials_of(site: Site, on_step: Callable[[str], None] = lambda step: None) -> list[MeshTrial]:
    """The worst battery first. There is none for a gateway whose sensors are wired, or that has none."""
    wired, rows, sensors = wired_gateways(site), list[int](), 0
    for row in most_loaded(site):
        if row not in wired and sensors < _MOST_SENSORS and len(rows) < _MOST_MESHES:
            rows.append(row)
            sensors += len(site.members(row))
    trials, rounds = (
        list[MeshTrial](),
        int(np.clip(_READINGS / max(1, sensors), _FEWEST_ROUNDS, _MOST_ROUNDS)),
    )
    played = count(1)

    def on_round(_: Decision) -> None:
        on_step(f"Playing a trial of mesh {len(trials) + 1} of {len(rows)}: round {next(played)}")

    for row in rows:
        trial = _trial(site, row, rounds, on_round)
        is_dear = trial.share > MOST_SHARE or any(trial.warnings())
        if is_dear and trial.listed >= _LONG_LIST:
            trial = replace(trial, brief=_trial(site, row, rounds, on_round, brief=True))
        if is_dear and site.drift_ppm > DRIFT_PPM:
            trial = replace(trial, punctual=_trial(site, row, rounds, on_round, punctual=True))
        trials.append(trial)
    return sorted(trials, key=lambda trial: trial.lives.years)


def _trial(
    site: Site, row: int, rounds: int, on_round: OnRound, brief: bool = False, punctual: bool = False
) -> MeshTrial:
    first, warmup, settled = CENSUS_ROUNDS, _SETTLING_ROUNDS, Traffic(breaks=bool(site.burst_slots))
    if from_start := bool(site.burst_slots) and rounds >= _START_ROUNDS:
        first, warmup = 0, _START_ROUNDS + len(site.members(row)) // UPDATES_A_ROUND
        rounds += warmup
    mesh = Excerpt(site, row, first + rounds, brief)
    if punctual:
        mesh.drift_ppm = DRIFT_PPM
    result, gateway = _played(mesh, first, warmup, on_round, None if from_start else settled)
    coverage = _coverage(mesh, result.decisions[warmup:])
    if not site.burst_slots and Traffic(breaks=_DEAR_BREAKS * gateway.collector.traffic.breaks).fading:
        result, gateway = _played(mesh, first, warmup, on_round, Traffic(breaks=1))
        coverage = min(coverage, _coverage(mesh, result.decisions[warmup:]))
    graph, routes = graph_of(mesh, 0), read_flash(gateway.flash(), GatewayFlash).current.routes
    tariff = tariff_of(graph, routes, result.meters.radio_uc / result.meters.rounds)
    decisions, radio = result.decisions[warmup:], result.radio[warmup:]
    listed = sum(max(len(said.threshold), len(said.top)) for each in decisions for said in each.channels)
    # Raw collection is of the covered sensors, if there are any.
    raw_bytes = np.mean([each.raw_bytes for each in radio]) or mesh.raw_bytes(np.arange(mesh.sensors)).sum()
    return MeshTrial(
        mesh,
        row,
        rounds,
        tariff,
        lives_of(site, site.members(row), rehearse(graph, tariff)),
        float(np.mean([each.air_bytes for each in radio]) / raw_bytes),
        float(raw_bytes),
        coverage,
        listed / len(decisions),
    )


def _coverage(mesh: Site, decisions: list[Decision]) -> float:
    exact = [each for each in decisions if each.status in ("complete", "partial")]
    heard = sum(mesh.sensors - count_of(each.unreached) for each in exact)
    return heard / len(decisions) / mesh.sensors


def _played(
    mesh: Site, first: int, warmup: int, on_round: OnRound, settled: Traffic | None
) -> tuple[Played, Gateway]:
    installer = Installer(mesh, settings_for(mesh, "detector"), np.arange(mesh.sensors + 1), settled=settled)
    booted = dict[int, Firmware]()

    def boot(node: int, flash: bytes) -> Firmware:
        booted[node] = installer.boot(node, flash)
        return booted[node]

    with rare_collections(mesh.sensors):
        flash = installer.commission()
        result = play(mesh, warmup=warmup, first_round=first, boot=boot, flash=flash, on_decision=on_round)
    return result, cast(Gateway, booted[mesh.sensors])
