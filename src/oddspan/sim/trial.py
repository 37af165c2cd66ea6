"""What `oddspan check` predicts: a short run of the real firmware, on each gateway's mesh.

A formula would be quicker, but it could not see a query's second pass, a deep mesh's late rounds or the
planner's choices, and it would go stale with each change of the protocol.

It begins after the first census. That, and the installer's wary schedule, cost far more than a lasting round.
Where links fade, the lasting schedule depends on what the mesh measures, so there it plays all of the start
as its warm-up.
"""

from collections.abc import Callable, Iterator
from dataclasses import dataclass, replace
from math import ceil
from typing import Final

import numpy as np

from oddspan.mesh.gateway.shifts import UPDATES_A_ROUND
from oddspan.mesh.timetable import CENSUS_ROUNDS
from oddspan.protocol.life import LEAST_YEARS, cautious_uc, is_too_short, life_words, projected_uc, years_of
from oddspan.protocol.radio import GUARD_SLOTS, SLOTS_PER_SECOND
from oddspan.settings.schema import DRIFT_PPM
from oddspan.sim.local import play
from oddspan.site.excerpt import Excerpt
from oddspan.site.model import Site
from oddspan.site.reach import most_loaded, wired_gateways

MOST_SHARE: Final = 0.2
LEAST_COVERAGE: Final = 0.99
_FEWEST_ROUNDS: Final = 7
_MOST_ROUNDS: Final = 100
_READINGS: Final = 42_000
"""Sensors times rounds, in one trial. A small mesh is quicker, and needs more rounds to even out."""
_CONFIRMING_ROUNDS: Final = 24
"""A warning rests on at least so many, as the first plans have wide margins."""
_UNSEEN_PART: Final = 0.25
"""Faults and new schedules, which no trial sees, are taken to add so much to the radio's charge."""
_SETTLING_PART: Final = 3
"""One part in so many of the trial is its warm-up."""
_START_ROUNDS: Final = 50
"""The first measured schedule has settled after so many, and those that it takes to send out its routes."""
_MOST_READINGS: Final = 600_000
"""Sensors times rounds, in all trials: 14 meshes of 6,000, or twenty of 300. The most loaded go first."""
_LONG_LIST: Final = 200
"""Naming so many readings can cost the relays more than all else that they carry."""
_DEARER: Final = 1.15
"""A list, or the clocks' drift, is blamed for a cost that it raises by this factor."""


@dataclass(frozen=True)
class MeshTrial:
    mesh: Site
    rounds: int
    """With the warm-up."""
    worst_uc: float
    """The worst-off sensor's projected charge a round, if relays take exactly even turns."""
    unrelieved_uc: float
    """The same, if no relay is ever relieved, and with a margin."""
    rest_uc: float
    """The most that a sensor spends on sampling and sleep."""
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

        if is_too_short(self.worst_uc, self.mesh):
            other = "add a gateway, or links to this one, or make the rounds longer"
            if years_of(self.rest_uc or 1e-9, self.mesh) < 2 * LEAST_YEARS:
                other = f"sampling and sleep alone empty one in {life_words(self.rest_uc, self.mesh)}"
            said = cure(lambda trial: trial.worst_uc, other)
            yield f"the worst battery will not last {LEAST_YEARS} years; {said}"
        if self.share > MOST_SHARE:
            other = "each sensor must be heard in every round, which is most of raw in a shallow mesh"
            said = cure(lambda trial: trial.share, other)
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


def trials_of(site: Site) -> list[MeshTrial]:
    """The worst battery first. There is none for a gateway whose sensors are wired, or that has none."""
    trials, readings, wired = list[MeshTrial](), 0, wired_gateways(site)
    fewest = _CONFIRMING_ROUNDS if site.burst_slots else _FEWEST_ROUNDS  # Fades make rounds uneven.
    for row in most_loaded(site):
        if row in wired:
            continue
        sensors = len(site.members(row))
        rounds = int(np.clip(_READINGS / sensors, fewest, _MOST_ROUNDS))
        if trials and readings + sensors * rounds > _MOST_READINGS:
            break
        trial = _trial(site, row, rounds)
        if rounds < _CONFIRMING_ROUNDS and any(trial.warnings()):
            trial = _trial(site, row, _CONFIRMING_ROUNDS)
        if trial.listed >= _LONG_LIST and any(trial.warnings()):
            trial = replace(trial, brief=_trial(site, row, rounds, brief=True))
        if site.drift_ppm > DRIFT_PPM and any(trial.warnings()):
            trial = replace(trial, punctual=_trial(site, row, max(rounds, _CONFIRMING_ROUNDS), punctual=True))
        trials.append(trial)
        readings += sensors * trial.rounds
    return sorted(trials, key=lambda trial: -trial.unrelieved_uc)


def _trial(site: Site, row: int, rounds: int, brief: bool = False, punctual: bool = False) -> MeshTrial:
    first, warmup = CENSUS_ROUNDS, ceil(rounds / _SETTLING_PART)
    if site.burst_slots:
        first, warmup = 0, _START_ROUNDS + len(site.members(row)) // UPDATES_A_ROUND
        rounds += warmup
    mesh = Excerpt(site, row, first + rounds, brief)
    if punctual:
        mesh.drift_ppm = DRIFT_PPM
    result = play(mesh, warmup=warmup, first_round=first)
    decisions, meters = result.decisions[warmup:], result.meters
    settled_uc = meters.radio_uc[meters.loads.sensor] / meters.rounds
    loads = meters.loads._replace(radio_uc=np.minimum(meters.loads.radio_uc, settled_uc))
    burdened = loads._replace(radio_uc=loads.radio_uc * (1 + _UNSEEN_PART))
    exact = [each for each in decisions if each.status in ("complete", "partial")]
    heard = sum(mesh.sensors - sum(stop - start for start, stop in each.unreached) for each in exact)
    listed = sum(max(len(said.threshold), len(said.top)) for each in decisions for said in each.channels)
    radio = result.radio[warmup:]
    # Raw collection is of the covered sensors, if there are any.
    raw_bytes = np.mean([each.raw_bytes for each in radio]) or mesh.raw_bytes(np.arange(mesh.sensors)).sum()
    # A battery that ran out in the trial leaves no load behind.
    emptied_uc = mesh.battery.capacity_uc / mesh.rounds if meters.empty else 0
    batteries = mesh.batteries(loads.sensor)
    return MeshTrial(
        mesh,
        rounds,
        float((projected_uc(loads, meters.basis, margin=0) / batteries).max(initial=emptied_uc)),
        float((cautious_uc(burdened, meters.basis) / batteries).max(initial=emptied_uc)),
        float((loads.rest_uc / batteries).max(initial=0)),
        float(np.mean([each.air_bytes for each in radio]) / raw_bytes),
        float(raw_bytes),
        heard / len(decisions) / mesh.sensors,
        listed / len(decisions),
    )
