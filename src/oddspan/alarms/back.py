"""Whether the value of an alarm that can be reset is back. The dialog, the command and HTTP all show this.

An alarm can be reset once it is no longer listed, which also happens when others fail alike or a revision
hides the damage. So only the sensor's own values count, beside those of its channel's witnesses.

1. An outlier's *move* is how far it lies from its baseline, if it has one. Otherwise it is its change since
   before its rise, or else since its rise. Either is taken less the witnesses'.
2. *d* is the lower of its thresholds at the rise and now. After a flood it is today's, but the tolerance for
   a move widens only as far as the witnesses' noise demands.
3. It is not back if it paged at a distance of d, and its value has not changed since by d more than the
   witnesses' have. Nor is it if its move passes the tolerance, unless heat or a poor baseline may explain it,
   or if its very last value lies a threshold from the others.
4. It is back if its move is within the tolerance, and it has a baseline, or rose by a leap and heat cannot
   hide a move of d.
5. A limit alarm is back, unless a revision may be what has brought its sensors within the limits.
6. Whatever these rules cannot tell is unknown.
"""

from collections.abc import Sequence
from statistics import median, median_low
from typing import Final, NamedTuple

from oddspan.alarms.moves import Evidence, ValueTrace
from oddspan.alarms.witnesses import VALUES
from oddspan.api.models import AlarmValues, Back, ChannelInfo, Sample

LEAP_ROUNDS: Final = 32
"""A value from before is sought in so many rounds before a rise."""
_TOLERANCE: Final = 0.4
"""In thresholds. More ends alarms of damaged sensors, and less keeps those of sound ones."""
_OWN_HEAT: Final = 0.2
"""Heat can move a sound gauge by this share more, or less, than it moves its channel."""
_OLD_OFFSET: Final = 0.75
"""In tolerances. So much more may be a baseline's error."""
_SCATTERS: Final = 8
"""No sound sensor moves by so many times the witnesses' scatter."""


class BackAnswer(NamedTuple):
    back: Back
    reason: str
    move: float | None = None


class _Present(NamedTuple):
    """The medians of a sensor's last values since it was listed, or else its very last."""

    value: float
    centre: float
    """The witnesses' value, or without them its own."""
    offset: float
    """Its value less the witnesses'."""
    shift: float | None
    level: float | None
    """Less the shift. These two are None unless they can be compared with those of its rise."""
    heat: float = 0
    stray: float = 0
    """How far its very last value lies from these, beside the witnesses."""

    @classmethod
    def of(cls, evidence: Evidence, latest: Sample) -> "_Present":
        trace = evidence.trace
        recent = trace.recent[-max(trace.unlisted, 1) :] or [(latest.value, None)]
        value, level = median(each for each, _ in recent), trace.level_of(recent)
        heard = [(own, each.centre) for own, each in recent if each and each.centre is not None]
        centre = median([each for _, each in heard] or [value])
        offset = median([own - each for own, each in heard] or [value])
        last, weather = recent[-1]
        # On a mesh the witnesses change, and their centre with them.
        stray = (
            last - weather.shift - median(a - b.shift for a, b in recent if b) if weather else last - value
        )
        if level is None or not evidence.is_witnessed:
            return cls(value, centre, offset, None, None, stray=stray)
        weathers = [each for _, each in recent if each]
        shift, heat = median(each.shift for each in weathers), median(each.heat for each in weathers)
        return cls(value, centre, offset, shift, level, heat, stray)


class _Move(NamedTuple):
    size: float
    doubt: str | None = None
    """Why it does not show that the sensor is back, however small it is."""
    slack: float = 0
    """How much of it may be no damage."""
    is_since_rise: bool = False


_ON_BASELINE: Final = "it lies on its baseline"
_AS_BEFORE: Final = "it is back at its value from before"
_MOVED: Final = "it has moved since it rose, by damage or by a repair"
_STILL_APART: Final = "it lay apart, and no value shows that it has left there"
_NO_BEFORE: Final = "no value shows that it was sound before it rose"
_GRADUAL: Final = "it has moved slowly, as heat could move it"
_HOT: Final = "heat has moved its channel so far that this could hide damage"
_OFF_BASELINE: Final = "it has not moved, but lies off its baseline"
_BLIND: Final = "too few of its channel's values were saved to tell damage from heat"
_FEW: Final = "too few of its values have been saved since it was last listed"
_NOT_BACK: Final = BackAnswer("not back", "its value has not come back")
_REBASED: Final = BackAnswer("unknown", "its baseline or unit has changed, which can hide damage")
DRIFTED: Final = BackAnswer("not back", "read its past first, as a reset takes its present level for sound")
DISPROVED: Final = BackAnswer("back", "a fuller verdict has shown that it was no outlier")


def _move(since: Sample, to: Sample) -> float | None:
    """Of the gauge itself. A new zero is no move, and no station knows what a new slope adds."""
    if (since.settings.unit, since.per_kelvin) != (to.settings.unit, to.per_kelvin):
        return None
    return to.value + to.zero - since.value - since.zero


def before_of(raised: Sample, earlier: Sequence[Sample], still_rounds: int) -> Sample | None:
    """The median of the last of the `earlier` values before any leap, unless heat has had time since."""
    moves = [(move, each) for each in earlier if (move := _move(raised, each)) is not None]
    if not moves:
        return None
    first, threshold = median_low(move for move, _ in moves[:3]), raised.settings.threshold or 0
    steady = [each for each in moves if abs(each[0] - first) <= threshold / 2][-VALUES:]
    if steady[-1][1].round < raised.round - still_rounds:
        return None
    return sorted(steady, key=lambda each: each[0])[len(steady) // 2][1]


def of_outlier(values: AlarmValues, evidence: Evidence, before: Sample | None) -> BackAnswer:
    """`before` is by `before_of`. That among the `values` may be from any time."""
    trace, raised, latest = evidence.trace, values.raised, values.latest
    now = _Present.of(evidence, latest)
    is_like, today = _move(raised, latest) is not None, evidence.threshold or raised.settings.threshold or 0
    lower = min(raised.settings.threshold or today, today) if is_like else today
    d = today if trace.is_flooded else lower
    # A load that lasts moves the witnesses off their baselines, and so do members that fail alike.
    has_baseline = latest.per_kelvin != 0 and abs(now.centre) < _TOLERANCE * d
    scatter = evidence.value_scatter if has_baseline else evidence.change_scatter
    tolerance = min(max(d if scatter is None else _SCATTERS * scatter, _TOLERANCE * lower), _TOLERANCE * d)
    if not is_like:
        return _rescaled(values, now, has_baseline, tolerance)

    found = _change(values, trace, now, before, tolerance)
    is_rezeroed = raised.zero != latest.zero
    if has_baseline and not is_rezeroed:
        is_old = abs(found.size) < tolerance <= abs(now.offset)
        found = _Move(now.offset, _OFF_BASELINE, _OLD_OFFSET * tolerance) if is_old else _Move(now.offset)
    if abs(found.size) >= tolerance + found.slack:
        reason = _REBASED.reason if is_rezeroed else _MOVED if found.is_since_rise else _NOT_BACK.reason
        return BackAnswer("not back", reason, found.size)
    if abs(now.stray) >= today:  # A median is slow to show that it has failed anew.
        return _NOT_BACK._replace(move=found.size + now.stray)
    page = trace.page
    if page and page.distance >= d and abs(now.value - page.value) - _carried(values, trace, now) < d:
        return BackAnswer("not back", _STILL_APART, found.size)
    if doubt := _REBASED.reason if is_rezeroed else _FEW if trace.unlisted < VALUES else found.doubt:
        return BackAnswer("unknown", doubt, found.size)
    return BackAnswer("back", _ON_BASELINE if has_baseline else _AS_BEFORE, found.size)


def _carried(values: AlarmValues, trace: ValueTrace, now: _Present) -> float:
    """How far heat or a load may have carried it from its gravest page. The witnesses may fail too."""
    if not (trace.page and (then := trace.page.weather)) or now.shift is None:
        return 0
    shifts = [then.shift]
    if values.before and trace.before is not None:  # They may have failed with it.
        shifts.append(values.before.value + values.before.zero - trace.before)
    return max(min(abs(now.shift - each) for each in shifts), abs(now.heat - then.heat))


def _rescaled(values: AlarmValues, now: _Present, has_baseline: bool, tolerance: float) -> BackAnswer:
    """After a new slope or unit, its value can still show damage, but never that there is none."""
    if has_baseline:
        move = now.offset
    elif values.before and values.before.settings.unit == values.latest.settings.unit:
        move = now.value - values.before.value
    else:
        return _REBASED
    return (_NOT_BACK if abs(move) >= tolerance else _REBASED)._replace(move=move)


def _change(
    values: AlarmValues, trace: ValueTrace, now: _Present, before: Sample | None, tolerance: float
) -> _Move:
    """Rule 1, without a baseline."""
    if now.level is None or now.shift is None:
        since = before or values.before or values.raised
        move = now.value + values.latest.zero - since.value - since.zero
        return _Move(move, _BLIND, is_since_rise=since is values.raised)
    levels, first_shift = [a - b for a, b in trace.first], median(shift for _, shift in trace.first)
    if trace.before is not None:
        sound, is_known = trace.before, True
    elif before:
        sound, is_known = before.value + before.zero - first_shift, True
    else:
        sound, is_known = median(each for each in levels if abs(each - levels[0]) <= 2 * tolerance), False
    move, heat = now.level - sound, _OWN_HEAT * abs(now.shift - first_shift)
    if max(trace.steepest_with(now.level), abs(trace.risen - sound)) < tolerance <= abs(move):
        return _Move(move, _GRADUAL, heat, not is_known)
    # In a flood, a lorry's leap is enough for a rise, so the leap must have lasted.
    own_leap = values.before and _move(values.before, values.raised)
    leap = abs(trace.risen - sound) if trace.is_flooded else max(abs(levels[0] - sound), abs(own_leap or 0))
    if not (is_known and (leap >= 2 * tolerance or trace.is_excused)):
        return _Move(move, _NO_BEFORE, 0, not is_known)
    return _Move(move, _HOT if abs(move) + heat >= tolerance / _TOLERANCE else None)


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
