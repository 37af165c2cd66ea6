"""Each sensor's charge a round, as the gateway knows it, and the price of asking for more.

A price rises e-fold with every `PRICE_UC` of charge, so a schedule spares whoever is nearest to being the
worst off. Charge is remembered for about a day, so the next schedule gives the heavy roles to others. Between
two of a sensor's own reports, the gateway reckons with what it has asked of it.

Parcels, detours, the fallback, mends and invites are *errands*. They weigh a price only gently, and so would
stay with whoever has the best links, however worn. So in a calm mesh they all *spare* the very worst off.
"""

from copy import copy
from math import exp, expm1
from typing import Final

import numpy as np

from oddspan.mesh.meter import HORIZON_ROUNDS
from oddspan.mesh.planner.graph import Floats, Graph

PRICE_UC: Final = 15
"""With less, schedules go far round a worn sensor on poor links. With more, the worst off wear faster."""
_MOST_FOLDS: Final = 70
GENTLE: Final = PRICE_UC / 35
"""Ways for parcels, mends, backups, detours and the fallback weigh only this part of a price's logarithm.
They carry less or not for long, and a sure way matters more."""
_SPARING_HOPS: Final = 25
"""An errand goes so much further to spare the very worst-off sensor. A link of over three tries is dearer."""
_SPARING_UC: Final = 50
"""And e times less far for one that spends so much less."""
_SPARED_EXCESS: Final = 5
"""The very worst-off is taken to have at least this, as below it many spend alike."""
SHIFT_ROUNDS: Final = 360
"""The longest that a schedule serves."""
USUAL_SHIFT_ROUNDS: Final = 240
"""The planner expects it to serve so long."""
_RATION_UC: Final = 160
"""A shift may add so much to the mean of one of the worst off. With less they wear more evenly, and pay for
more schedules."""
_RATION_DOWNLINKS: Final = 3
"""Or so many times its mean in the downlink. Unevenness costs it about a third of a ration, and the sum of
the two is least where they are equal."""
_WORST_OFF_UC: Final = 20
"""They spend so much more than a sensor whose price is 1."""
_NEAR_WORST_UC: Final = 70
"""And at most so much less than the very worst, who would else pay for schedules that spare others."""
IDLE_UC: Final = 125
"""Sleep, and the cells of the fallback and the downlink."""
_LEAF_UC: Final = 55
_ROOT_UC: Final = 1400
"""What the gateway's neighbours are expected to pay between them for 6,000 sensors, before any schedule
shows it. Those with the cheapest readings pay most, so that all come to one level."""
_LEFT_ROUNDS: Final = 5_000_000
"""What one battery has spent more than another is to be made up in so many, which is about five years."""
_LEAST_LEAD_UC: Final = 75
"""The worst off are expected to spend so much more than the median, as a shift on the trunk adds that. Else
a mesh in which all spend alike would make nearly everyone a parent."""
_WORST_PART: Final = 120
"""The price is 1 for the sensor of which one in so many is worse off."""


def lasting() -> float:
    """What a µC in each round of one shift adds to the logarithm of a sensor's price."""
    return USUAL_SHIFT_ROUNDS / HORIZON_ROUNDS / PRICE_UC


class Wear:
    def __init__(self, graph: Graph) -> None:
        self._batteries = graph.batteries[:-1]
        self._base_uc = graph.sample_uc + IDLE_UC
        foreseen, first_ring = self._base_uc + _LEAF_UC, graph.heads[graph.edges(graph.root)]
        levels_uc = np.sort(foreseen[first_ring]).cumsum() + _ROOT_UC * min(1, graph.size / 6000) ** 0.6
        level_uc = np.min(levels_uc / np.arange(1, len(levels_uc) + 1), initial=np.inf)
        foreseen[first_ring] = foreseen[first_ring].clip(level_uc)
        self._foreseen_uc = foreseen
        """Stands for the rounds before the first."""
        self.mean_uc: Floats = foreseen.copy()
        self.spent_uc: Floats = np.full(graph.size, np.nan)
        """From each battery, where its sensor has said."""
        self.ahead: Floats = np.full(graph.size, -np.inf)
        """As `excess`: the highest that the last rehearsal has foreseen. Its copies share this."""
        self._downlink_uc, self._rounds = np.zeros(graph.size), 0
        """What each has spent on parcels, and in how many rounds."""
        self.is_calm = False
        """Whether the mesh is. Else links may be far worse than they seem, and the surest way comes first."""

    def serve(self, load_uc: Floats, rounds: int) -> None:
        """A schedule has asked this of each sensor, in each of so many rounds."""
        self._rounds += rounds
        self.mean_uc = self.mean_uc - expm1(-rounds / HORIZON_ROUNDS) * (
            self._base_uc + load_uc - self.mean_uc
        )

    def after(self, load_uc: Floats, rounds: int) -> "Wear":
        later = copy(self)
        later.serve(load_uc, rounds)
        return later

    def spend(self, position: int, charge_uc: float) -> None:
        """On a parcel."""
        self.mean_uc[position] += charge_uc / HORIZON_ROUNDS
        self._downlink_uc[position] += charge_uc

    def note_meter(self, position: int, mean_uc: float, number: int) -> None:
        self.mean_uc[position] = mean_uc + self._foreseen_uc[position] * exp(-number / HORIZON_ROUNDS)

    def has_used_a_ration(self, before_uc: Floats) -> bool:
        """Whether one of the worst off has, since the means were these."""
        rations_uc = np.maximum(_RATION_UC, _RATION_DOWNLINKS * self._downlink_uc / max(1, self._rounds))
        excess_uc = self.excess() * PRICE_UC
        worst_off = excess_uc > max(_WORST_OFF_UC, excess_uc.max() - _NEAR_WORST_UC)
        used_uc = (self.mean_uc - before_uc)[:-1]
        return bool(np.any(worst_off[:-1] & (used_uc > rations_uc[:-1] * self._batteries)))

    def outlook(self) -> Floats:
        """As `excess`, for an errand: the highest that each has or is foreseen to reach, and `sparing`."""
        highest: Floats = np.maximum(self.excess(), self.ahead) + self.sparing()
        return highest

    def sparing(self) -> Floats:
        """What an errand adds to `excess`. It goes by the meters, since no rehearsal foresees errands."""
        if not self.is_calm:
            return np.zeros(len(self.mean_uc))
        excess = self.excess()
        less_uc = (max(excess.max(), _SPARED_EXCESS) - excess) * PRICE_UC
        added: Floats = _SPARING_HOPS / GENTLE * np.exp(-less_uc / _SPARING_UC)
        return added

    def excess(self) -> Floats:
        """The logarithm of each node's price."""
        level, spent_uc = self.mean_uc[:-1] / self._batteries, self.spent_uc[:-1] / self._batteries
        if 2 * np.isfinite(spent_uc).sum() > len(level):
            level = level + np.nan_to_num(spent_uc - np.nanmedian(spent_uc)) / _LEFT_ROUNDS
        if not len(level):
            return np.array([-np.inf])
        worst = max(np.sort(level)[-1 - len(level) // _WORST_PART], np.median(level) + _LEAST_LEAD_UC)
        return np.append(((level - worst) / PRICE_UC).clip(-_MOST_FOLDS, _MOST_FOLDS), -np.inf)
