"""Whether the value of an alarm that can be reset is back. The dialog, the command and HTTP all show this.

An alarm can be reset once it is no longer listed, which also happens when others fail alike or a revision
hides the damage. So only the sensor's own values count, under the settings that were in force at the rise.

1. An outlier is back within a threshold of its value from `before`. If it had moved, it must also be nearer
   to that than to the value that raised it.
2. `before` is a value from just before a leap. Without a leap, it is the oldest known value, provided that
   the sensor has been known to stay within a threshold for a day, or since the log began.
3. A limit alarm is back, unless a revision may be what has brought its sensors within the limits.
4. Whatever these rules cannot tell is unknown.
"""

from collections.abc import Sequence
from typing import Final, NamedTuple

from oddspan.api.models import AlarmValues, Back, ChannelInfo, Sample

LEAP_ROUNDS: Final = 32
"""A move within so many rounds is too fast for heat."""


class BackAnswer(NamedTuple):
    back: Back
    reason: str


_NOT_BACK: Final = BackAnswer("not back", "its value has not come back")
_MOVED: Final = BackAnswer("not back", "it has moved only since it rose, by damage or by a repair")
_REBASED: Final = BackAnswer("unknown", "its baseline or unit has changed, which can hide damage")
DRIFTED: Final = BackAnswer("not back", "read its past first, as a reset takes its present level for sound")
DISPROVED: Final = BackAnswer("back", "a fuller verdict has shown that it was no outlier")


def _move(since: Sample, to: Sample) -> float | None:
    """Of the gauge itself. A new zero is no move, and no station knows what a new slope adds."""
    if (since.settings.unit, since.per_kelvin) != (to.settings.unit, to.per_kelvin):
        return None
    return to.value + to.zero - since.value - since.zero


def before_of(raised: Sample, earlier: Sequence[Sample], far_round: int) -> Sample | None:
    """Rule 2. The `earlier` values rise by round, and reach back far enough if one is from `far_round`."""
    threshold = raised.settings.threshold or 0
    moves = [(each, abs(move)) for each in (*earlier, raised) if (move := _move(each, raised)) is not None]
    recent, leap = next((each, move) for each, move in moves if each.round >= raised.round - LEAP_ROUNDS)
    if leap >= threshold / 2 and recent is not raised:
        return recent
    oldest = moves[0][0]
    return oldest if oldest.round <= far_round and all(move < threshold for _, move in moves) else None


def of_outlier(values: AlarmValues, is_fresh: bool) -> BackAnswer:
    """The latest value `is_fresh` if it is newer than the last listing."""
    before, raised, latest = values.before, values.raised, values.latest
    if before is None:
        return BackAnswer("unknown", "no value shows where it lay before")
    threshold, rise = raised.settings.threshold or 0, _move(before, raised)
    if rise is None or latest.settings.unit != before.settings.unit:
        return _REBASED
    had_moved = abs(rise) >= threshold / 2

    def is_back(move: float | None) -> bool:
        return move is not None and abs(move) < min(threshold, abs(move - rise) if had_moved else threshold)

    if not is_back(_move(before, latest)):
        return _REBASED if is_back(latest.value - before.value) else _NOT_BACK if had_moved else _MOVED
    if not is_fresh:
        return BackAnswer("unknown", "no value has been saved since it was last listed")
    return BackAnswer("back", "it is back at its value from before" if had_moved else "it has not moved")


def of_limit(values: AlarmValues | None, sensors: int, revised: str | None) -> BackAnswer:
    """`revised` says what a revision has changed for its `sensors`. The `values` are those of one of them."""
    within = BackAnswer("back", "all are within the limits that they passed")
    if revised is None:
        return within
    if values and values.latest.settings.unit == values.raised.settings.unit:
        raised, latest = values.raised, values.latest
        move = _move(raised, latest)
        if move is not None and _is_within(raised.value + move, raised.settings):
            if sensors == 1:
                return within
        elif not _is_within(latest.value, raised.settings):
            return _NOT_BACK
    return BackAnswer("unknown", f"{revised}, which can hide damage")


def _is_within(value: float, settings: ChannelInfo) -> bool:
    beyond = (at - value if name.startswith("low") else value - at for name, at in settings.limits.items())
    return all(each < settings.resolution / 2 for each in beyond)
