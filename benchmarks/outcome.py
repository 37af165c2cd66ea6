"""One site played in one process, checked, and reduced to the figures that the docs quote."""

from collections import Counter
from contextlib import ExitStack
from dataclasses import dataclass
from unittest.mock import patch

import numpy as np

from benchmarks.ledger.accounts import Accounts
from benchmarks.oracle import Oracle
from oddspan.mesh.gateway.gateway import Gateway
from oddspan.mesh.sensor import Sensor
from oddspan.protocol.life import years_of
from oddspan.protocol.radio import SLOTS_PER_SECOND
from oddspan.sim.local import play


@dataclass(frozen=True)
class Outcome:
    """`statuses`, `wrong` and `coverage` count every round. The rest leave out the warm-up."""

    statuses: Counter
    wrong: list
    coverage: float
    """Readings that took part in an exact verdict."""
    share: float
    worst_share: float
    purposes: dict
    """Air bytes a round."""
    radio_uc: np.ndarray
    """Each sensor's charge a round."""
    years: np.ndarray
    p99_s: float
    rounds: list
    """A line about each."""

    @property
    def status_text(self):
        return ", ".join(f"{count} {status}" for status, count in self.statuses.most_common())


def measure(site, protocol, seed, rounds, warmup, by_purpose=False):
    """`warmup` must be less than `rounds`."""
    accounts = Accounts()

    def metering(run):
        return lambda node, slot: accounts.metered(run(node, slot), node.link.node, False, lambda: None)

    def decided(decision):
        if decision.round == warmup - 1:
            accounts.clear()

    with ExitStack() as patches:
        for firmware in (Sensor, Gateway) * by_purpose:
            patches.enter_context(patch.object(firmware, "run", metering(firmware.run)))
        played = play(site, protocol, seed, rounds, warmup=warmup, on_decision=decided)
    decisions, meters, oracle = played.decisions, played.meters, Oracle(site)
    air, raw = np.array([(row.air_bytes, row.raw_bytes) for row in played.radio], float).T
    shares = air / np.where(raw, raw, np.nan)
    purposes = accounts.air_bytes or {"all": air[warmup:].sum()}
    exact = [each for each in decisions if each.status in ("complete", "partial")]
    heard = sum(each.covered + sum(stop - start for start, stop in each.no_reading) for each in exact)
    after_s = np.array([each.decided_slot for each in decisions]) / SLOTS_PER_SECOND
    return Outcome(
        Counter(each.status for each in decisions),
        [f"round {each.round}: {fault}" for each in decisions if (fault := oracle.decision_fault(each))],
        heard / len(decisions) / site.sensors,
        air[warmup:].sum() / (raw[warmup:].sum() or np.nan),
        np.fmax.reduce(shares[warmup:]),
        {name: count / len(air[warmup:]) for name, count in purposes.items()},
        meters.radio_uc / meters.rounds,
        years_of(meters.total_uc / meters.rounds, site),
        np.percentile(after_s[warmup:], 99),
        [
            f"round {each.round}: {each.status}, {each.covered:,} covered, "
            f"{len(each.explanation.passes)} passes, {after_s[each.round]:.1f} s, "
            f"{shares[each.round]:.1%} of raw {each.reason or ''}"
            for each in decisions
        ],
    )
