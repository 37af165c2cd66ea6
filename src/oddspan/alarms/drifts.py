"""What the archive tells the alarms of slow damage. `archive/drift.py` has the rule.

These classes are stored: add fields at the end, with defaults.
"""

from collections.abc import Sequence
from typing import Final, NamedTuple

from msgspec import Struct

DAY_MS: Final = 86_400_000
SHOWN_DRIFTS: Final = 200
"""An alarm keeps the figures of so many of its sensors, as each of its events repeats them."""


class StoredDrift(NamedTuple):
    """A sensor has lain away from its own past for `drift_days`, in its channel's unit under `revision`."""

    sensor: int
    revision: int
    day: int
    """The last of those days, counted from 1970."""
    value: float
    expected: float
    """That day's raw median, and what the line gave for it."""
    allowed: float
    celsius: float | None
    """That day's, if the line goes by the sensor's own thermometer."""
    per_kelvin: float

    @property
    def distance(self) -> float:
        return abs(self.value - self.expected)

    @property
    def excess(self) -> float:
        """In multiples of `drift`."""
        return self.distance / (self.allowed or 1)


class DriftCheck(Struct, frozen=True, array_like=True, omit_defaults=True, tag=60):
    """What the drift rule has found in the medians of the first so many `notes`, before the day `today`."""

    notes: int
    today: int
    first_day: int
    """Weeks are counted from this day, which is the archive's first."""
    drifts: list[StoredDrift]
    """The furthest first."""
    is_partial: bool = False
    """The same medians are checked again, once these alarms have risen."""


def doubled(shown: Sequence[StoredDrift]) -> tuple[dict[int, float], float]:
    """The `distance` beyond which an alarm's sensors raise it again, whatever `drift` has become since.

    Those that are not `shown` lay no further out than the last that is. Theirs is an `excess`, as their
    units may differ.
    """
    bars = {each.sensor: 2 * each.distance for each in shown}
    return bars, 2 * min((each.excess for each in shown), default=1.0)
