"""What the archive tells the alarms of slow damage. `archive/drift.py` has the rule.

These classes are stored: add fields at the end, with defaults.
"""

from typing import NamedTuple

from msgspec import Struct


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


class DriftCheck(Struct, frozen=True, array_like=True, tag="drift"):
    """What the drift rule has found in the medians of the first so many `notes`, before the day `today`."""

    notes: int
    today: int
    first_day: int
    """Weeks are counted from this day, which is the archive's first."""
    drifts: list[StoredDrift]
