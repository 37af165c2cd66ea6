"""One span of the Tessaly Strait Crossing: where its sensors sit, and which of them hear each other.

Every span has the same layout, so each sensor has a twin in every other span. Its links are its own.

Sensors lie in rings around the span's gateway, and the ring is the number of hops by construction: a link
joins two sensors of one ring or of adjacent rings, every sensor has a link into the ring before its own, and
only the outermost rings link to the next span. So a sensor's cheapest path ends at its own span's gateway
and its cost is known, without a search.
"""

from typing import Final

import numpy as np
from numpy.typing import NDArray

LENGTH_M: Final = 2000.0
TOWER_X_M: Final = 400.0
"""From either end of the span."""
DECK_Z_M: Final = 60.0
TOWER_Z_M: Final = 220.0
HALF_WIDTH_M: Final = 16.0
HANGER_GAP_M: Final = 25.0
GATEWAY_POSITION: Final = (LENGTH_M / 2, 0.0, DECK_Z_M)

MEMBERS: Final = ("deck", "hanger", "cable", "tower")
DECK, HANGER, CABLE, TOWER = range(4)
MEMBER_SHARES: Final = (0.36, 0.36, 0.18, 0.10)
QUANTITIES: Final = ("strain", "vibration")
KINDS: Final = tuple(f"{member}-{quantity}" for quantity in QUANTITIES for member in MEMBERS)
"""Sensors of one kind should read alike."""
VIBRATION_SHARE: Final = 0.25

RINGS: Final = 12
INNER_RINGS: Final = (4, 28, 150)
"""Sensors on each side of the gateway at one, two and three hops. The other rings share the rest equally."""
INWARD_LINKS: Final = 4
SIDEWAYS_LINKS: Final = 4
"""Each sensor draws these, and is drawn by others about as often."""
LOSS: Final = 0.05

_LAYOUT_SEED: Final = 1887
_LINKS: Final = 0
_BORDER: Final = 1


def cable_z_m(x: NDArray[np.float64]) -> NDArray[np.float64]:
    """A parabola between the towers, and a slack backstay from each tower down to the deck."""
    out = np.abs(x - LENGTH_M / 2)
    half = LENGTH_M / 2 - TOWER_X_M
    back = (LENGTH_M / 2 - out) / TOWER_X_M
    rise = np.where(out <= half, 0.05 + 0.95 * (out / half) ** 2, 0.7 * back + 0.3 * back**2)
    return DECK_Z_M + (TOWER_Z_M - DECK_Z_M) * rise


class BridgeSpan:
    """The layout. Sensors are numbered from 0 by rising x, and the gateway follows them."""

    def __init__(self, sensors: int) -> None:
        self.sensors = sensors
        rng = np.random.default_rng(_LAYOUT_SEED)
        member = np.searchsorted(np.cumsum(MEMBER_SHARES), (np.arange(sensors) + 0.5) / sensors)
        places = np.concatenate(
            [_place(kind, int((member == kind).sum()), rng) for kind in range(len(MEMBERS))]
        )
        order = np.argsort(places[:, 0], kind="stable")
        self.member = member[order]
        self.positions = np.vstack([places[order], GATEWAY_POSITION])
        self.vibration = rng.random(sensors) < VIBRATION_SHARE
        self.kind = self.member + len(MEMBERS) * self.vibration
        self._rings = self._draw_rings()
        self.hops = np.zeros(sensors + 1, np.int64)
        for side in self._rings:
            for index, ring in enumerate(side):
                self.hops[ring] = index + 1

    def _draw_rings(self) -> list[list[NDArray[np.int64]]]:
        """For the west and east sides, the rings from the gateway outwards."""
        distance = np.square(self.positions[:-1] - GATEWAY_POSITION).sum(axis=1)
        sides = []
        for side in np.array_split(np.arange(self.sensors), 2):
            inner = np.cumsum(np.minimum(INNER_RINGS, len(side) // RINGS))
            *near, far = np.split(side[np.argsort(distance[side], kind="stable")], inner)
            sides.append(near + np.array_split(far, RINGS - len(near)))
        return sides

    def labels(self) -> list[str]:
        """Such as hanger-0412, or hanger-vib-0031. Each kind is numbered from the west."""
        counts: dict[str, int] = {}
        labels = []
        for member, vibration in zip(self.member.tolist(), self.vibration.tolist(), strict=True):
            kind = MEMBERS[member] + "-vib" * vibration
            counts[kind] = counts.get(kind, 0) + 1
            labels.append(f"{kind}-{counts[kind]:04}")
        return labels

    def links(self, seed: int, span: int) -> NDArray[np.int64]:
        """Pairs within one span. Some repeat, and some join a sensor to itself."""
        rng, pairs = np.random.default_rng([seed, span, _LINKS]), []
        west, east = self._rings
        for side, other in ((west, east), (east, west)):
            pairs.append(_draw(rng, side[0], np.array([self.sensors]), 1))
            for index, ring in enumerate(side):
                # The inner rings close around the gateway; further out the two sides are too far apart.
                level = np.concatenate([ring, other[index]]) if index < len(INNER_RINGS) else ring
                pairs.append(_draw(rng, ring, level, SIDEWAYS_LINKS))
                if index:
                    pairs.append(_draw(rng, ring, side[index - 1], INWARD_LINKS))
        return np.concatenate(pairs)

    def border_links(self, seed: int, span: int) -> NDArray[np.int64]:
        """Pairs of a sensor of this span and one of the next."""
        rng = np.random.default_rng([seed, span, _BORDER])
        return _draw(rng, self._rings[1][-1], self._rings[0][-1], INWARD_LINKS)


def _draw(
    rng: np.random.Generator, nodes: NDArray[np.int64], peers: NDArray[np.int64], each: int
) -> NDArray[np.int64]:
    return np.column_stack([np.repeat(nodes, each), peers[rng.integers(len(peers), size=each * len(nodes))]])


def _place(member: int, count: int, rng: np.random.Generator) -> NDArray[np.float64]:
    along, up = (np.arange(count) + 0.5) / count, rng.random(count)
    x, y = along * LENGTH_M, HALF_WIDTH_M * rng.choice([-1, 1], count)
    if member == DECK:
        y, z = y * rng.random(count), DECK_Z_M - 5 * up
    elif member == CABLE:
        z = cable_z_m(x)
    elif member == TOWER:
        x = np.where(along < 0.5, TOWER_X_M, LENGTH_M - TOWER_X_M) + rng.uniform(-4, 4, count)
        z = TOWER_Z_M * up
    else:
        hangers = np.arange(HANGER_GAP_M / 2, LENGTH_M, HANGER_GAP_M)
        # Longer hangers carry more gauges.
        gauges = np.cumsum(cable_z_m(hangers) - DECK_Z_M + 40)
        x = hangers[np.searchsorted(gauges / gauges[-1], along)]
        z = DECK_Z_M + (cable_z_m(x) - DECK_Z_M) * up
    return np.column_stack([x, y, z]).round(1)
