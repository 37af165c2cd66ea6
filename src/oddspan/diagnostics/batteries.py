"""When each battery is due for a change, from what a real mesh can know: no simulator's meter is read.

A sensor reports after each step of charge. So even if a report is lost, it has spent at most two steps
more than the log says. That bounds its mean drain. While the bound is loose, the gateway's reckoning caps it.
"""

from dataclasses import replace
from datetime import UTC, datetime
from math import ceil, floor
from typing import Final

import numpy as np

from oddspan.alarms.judge import ChargeReport
from oddspan.api.mesh import Basis, BatteryForecast
from oddspan.api.models import Place
from oddspan.detect.exact import Ints
from oddspan.diagnostics.atlas import Atlas
from oddspan.diagnostics.log_facts import LogFacts
from oddspan.mesh.planner.wear import SHIFT_ROUNDS
from oddspan.protocol.battery import LOW_PARTS, PARTS, report_step_uc, spent_between
from oddspan.settings.schema import MAINS_MAH, UC_PER_MAH

MOST_SURPRISE: Final = 8
"""No sensor is taken to spend over so many times what is known of it. A new gateway's reckoning has been
6.5 times too low: see journal/mesh-diagnostics.md."""
_LAST_S: Final = datetime(9999, 1, 1, tzinfo=UTC).timestamp()


def drain_of(
    charge: ChargeReport | None, installed: int, round: int, reckoned_uc: float, capacity_uc: float
) -> tuple[float, Basis]:
    """A sensor's charge a round, erring on the high side. `reckoned_uc` is its gateway's figure, or 0."""
    step_uc = report_step_uc(capacity_uc)
    since, began = installed, (0.0, 0.0)
    # Unless the battery's first report is that of its first step, it was not new when the sensor came.
    if charge and (charge.changed or spent_between(charge.first[1], capacity_uc)[0] > step_uc):
        since, began = charge.first[0], spent_between(charge.first[1], capacity_uc)
    spent = spent_between(charge.parts, capacity_uc) if charge else began
    most_uc = (spent[1] + 2 * step_uc - began[0]) / max(1, round - since)
    least_uc = (spent[0] - began[1]) / max(1, charge.round - since) if charge else 0
    known_uc = max(reckoned_uc, least_uc)
    drain_uc = min(max(most_uc, known_uc), MOST_SURPRISE * known_uc)
    is_reported = charge and charge.round > since and drain_uc in (most_uc, least_uc)
    return drain_uc, "reported" if is_reported else "reckoned"


def forecasts(atlas: Atlas, facts: LogFacts, sensors: Ints) -> list[BatteryForecast]:
    """Of whole meshes. The soonest due come first, and those without a date last."""
    if atlas.site.wired:
        sensors = sensors[np.isin(sensors, list(facts.charges))]
    site, round, numbers = atlas.site, max(facts.round, 0), sensors.tolist()
    now_s = atlas.views.time_ms(round) / 1000
    installed, missing = facts.installed(sensors).tolist(), facts.missing_since(sensors).tolist()
    reckoned = (
        each.drain_uc.get(n, 0) if each else 0
        for n, each in zip(numbers, atlas.charts_of(sensors), strict=True)
    )
    drains = [
        drain_of(facts.charges.get(sensor), first, round, reckoned_uc, site.capacity_mah(sensor) * UC_PER_MAH)
        for sensor, first, reckoned_uc in zip(numbers, installed, reckoned, strict=True)
    ]
    homes, hardest_uc = atlas.meshes_of(sensors), np.zeros(site.gateways + 1)
    drains_uc = np.array([drain_uc for drain_uc, _ in drains])
    shares = np.maximum(site.batteries(sensors), 1)  # A large battery gets more work, but any may get some.
    np.maximum.at(hardest_uc, homes, drains_uc / shares)
    shifts_uc = hardest_uc[homes] * shares

    def forecast(
        place: Place, first: int, since: int, drain: tuple[float, Basis], shift_uc: float
    ) -> BatteryForecast:
        charge, (drain_uc, basis) = facts.charges.get(place.number), drain
        share, reported = (charge.left_share, atlas.time(charge.round)) if charge else (None, None)
        due = reported if charge and charge.parts >= LOW_PARTS else None
        bare = BatteryForecast(
            place.name, due, None, None, None, None, None, share, reported, None, *place.position
        )
        if (capacity_mah := site.capacity_mah(place.number)) == MAINS_MAH:
            return replace(bare, due=None, remark="it has mains power")
        if 0 <= since <= round + 1 - site.alarms.unreached_rounds:
            # One that has power scans for the mesh, which drains it at a rate that nobody hears of.
            return replace(bare, remark=f"unreached since {atlas.in_words(since)}")
        if not drain_uc:
            return replace(bare, remark="its drain has been neither reported nor reckoned")
        capacity_uc = capacity_mah * UC_PER_MAH
        spent_uc = spent_between(charge.parts, capacity_uc)[1] if charge else 0
        left_uc = capacity_uc - spent_uc - (round - (charge.round if charge else first)) * drain_uc

        def when_spent(charge_uc: float) -> str:
            """The next shift may give it the hardest work of its mesh."""
            on_shift_uc = min(charge_uc, SHIFT_ROUNDS * shift_uc)
            rounds = max(0, on_shift_uc / shift_uc + (charge_uc - on_shift_uc) / drain_uc)
            return f"{datetime.fromtimestamp(min(now_s + rounds * site.round_seconds, _LAST_S), UTC):%FT%TZ}"

        return replace(
            bare,
            due=due or when_spent(left_uc - capacity_uc * (1 - LOW_PARTS / PARTS)),
            empty=when_spent(left_uc),
            left_share=max(0, floor(1000 * left_uc / capacity_uc)) / 1000,
            left_basis="reported" if charge else "reckoned",
            drain_uc=ceil(drain_uc),
            drain_basis=basis,
        )

    found = map(forecast, atlas.views.places(numbers), installed, missing, drains, shifts_uc.tolist())
    return sorted(found, key=lambda each: (each.due is None, each.due or ""))
