"""What the generated bridge's sensors read: dead load, temperature, traffic, and a few cracked hangers.

A span's values in a round depend only on the seed, the span and the round. So any host can compute any
part of any round, in any order.
"""

import math
from typing import Final, NamedTuple

import numpy as np
from numpy.typing import NDArray

from oddspan.site.bridge.span import HANGER, LENGTH_M, TOWER_X_M, TOWER_Z_M, BridgeSpan

# By member: deck, hanger, cable, tower. Strains are in microstrain.
DEAD_STRAIN: Final = np.array([110.0, 610.0, 920.0, -330.0])
GAUGE_SPREAD: Final = np.array([35.0, 40.0, 30.0, 20.0])
"""Healthy gauges read within this much of what their place on the member predicts."""
STRAIN_PER_KELVIN: Final = np.array([3.5, 6.0, 7.5, 2.0])
STRAIN_PER_LORRY: Final = np.array([6.0, 5.0, 1.5, -1.0])
QUIET_VIBRATION_MG: Final = np.array([5.0, 7.0, 3.5, 2.0])
STRAIN_NOISE: Final = 0.4
VIBRATION_NOISE: Final = 0.03

MEAN_CELSIUS: Final = 12.0
SOUTH_WARMER_K: Final = 0.5
"""A thermometer reads so much more on the south side, and less on the north."""
USUAL_TRAFFIC: Final = 0.45
"""In lorries: the median, which a gauge's `zero` takes in."""

DAY_S: Final = 86_400
LORRY_REACH_M: Final = 70.0
TRAFFIC_POINTS: Final = np.linspace(0, LENGTH_M, 101)

CRACK_ROUNDS: Final = (0, 0, 12, 45, 100)
"""When each crack opens. They are few on a bridge of any length: many would make a population."""
CRACK_RELIEF: Final = (150.0, 300.0)
"""The least and most strain that a cracked hanger sheds. It then reads between the deck and the hangers."""

_GAUGES: Final = 2
_ROUND: Final = 3
_CRACKS: Final = 4


class Crack(NamedTuple):
    span: int
    sensor: int
    """Numbered within the span."""
    round: int
    relief: float


def draw_cracks(layout: BridgeSpan, spans: int, seed: int) -> list[Crack]:
    rng, count = np.random.default_rng([seed, 0, _CRACKS]), len(CRACK_ROUNDS)
    gauges = rng.choice(np.flatnonzero((layout.member == HANGER) & ~layout.vibration), count, replace=False)
    relief = rng.permutation(np.linspace(*CRACK_RELIEF, count))
    columns = rng.integers(spans, size=count).tolist(), gauges.tolist(), CRACK_ROUNDS, relief.tolist()
    return list(map(Crack, *columns))


class SpanLoads:
    def __init__(
        self, layout: BridgeSpan, seed: int, span: int, round_seconds: float, cracks: list[Crack]
    ) -> None:
        self._layout, self._key, self._round_seconds = layout, [seed, span], round_seconds
        self._cracks = [crack for crack in cracks if crack.span == span]
        rng, member = np.random.default_rng([seed, span, _GAUGES]), layout.member
        x, y, z = layout.positions[:-1].T
        from_tower = np.abs(np.abs(x - LENGTH_M / 2) - (LENGTH_M / 2 - TOWER_X_M)) / (
            LENGTH_M / 2 - TOWER_X_M
        )
        # The deck sags away from the towers, cables pull hardest at them, and towers bear most at the foot.
        by_place = np.choose(member, [90 * from_tower, 0 * x, 70 * (1 - from_tower), 80 * z / TOWER_Z_M])
        fit, warmth, liveliness = rng.triangular(-1, 0, 1, (3, layout.sensors))
        self._dead = DEAD_STRAIN[member] + by_place + GAUGE_SPREAD[member] * fit
        self._per_kelvin = STRAIN_PER_KELVIN[member] * (1 + 0.15 * warmth + 0.05 * np.sign(y))
        self._quiet = QUIET_VIBRATION_MG[member] * (1 + 0.4 * liveliness)
        self._celsius = np.where(layout.vibration, np.nan, MEAN_CELSIUS - SOUTH_WARMER_K * np.sign(y))

    def baselines(self) -> NDArray[np.float64]:
        """Rows of `zero` and `per_kelvin`, as calibrated before any crack. Vibration has none."""
        level = self._dead + STRAIN_PER_LORRY[self._layout.member] * USUAL_TRAFFIC
        per_kelvin = self._per_kelvin.round(2)
        zero = (level - per_kelvin * self._celsius).round(1)
        return np.where(self._layout.vibration, 0, [zero, per_kelvin])

    def temperatures(self, number: int) -> NDArray[np.float64]:
        return (self._celsius + round(self._kelvin(number), 1)).round(1)

    def _kelvin(self, number: int) -> float:
        """Round 0 is mid-morning, when the steel warms fastest. Weather adds a slower swing."""
        days = number * self._round_seconds / DAY_S
        return 6 * math.sin(math.tau * days) + 3 * math.sin(math.tau * days / 6.3)

    def values(self, number: int) -> NDArray[np.float64]:
        """Microstrain to one decimal, and mg to two."""
        layout, rng = self._layout, np.random.default_rng([*self._key, _ROUND, number])
        days, kelvin = number * self._round_seconds / DAY_S, self._kelvin(number)
        lorries = rng.uniform(0, LENGTH_M, rng.poisson(9 + 6 * math.cos(math.tau * (days - 0.1))))
        bearing = np.maximum(1 - np.square((TRAFFIC_POINTS[:, None] - lorries) / LORRY_REACH_M), 0)
        traffic = np.interp(layout.positions[:-1, 0], TRAFFIC_POINTS, np.sqrt(np.square(bearing).sum(axis=1)))
        noise = rng.standard_normal(layout.sensors)
        strain = self._dead + self._per_kelvin * kelvin + STRAIN_PER_LORRY[layout.member] * traffic
        for crack in self._cracks:
            strain[crack.sensor] -= crack.relief * (number >= crack.round)
        vibration = self._quiet * (1 + 0.15 * traffic + VIBRATION_NOISE * noise)
        strain += STRAIN_NOISE * noise
        return np.asarray(np.where(layout.vibration, vibration.round(2), strain.round(1)))
