"""The alarms that sensors share, and that clear by themselves: for absence, low batteries and stuck gauges.

Sensors that become due by the same verdict share one alarm. It clears with the first round by which the last
of them is back, so never by a late verdict.
"""

import math
from collections.abc import Iterable
from typing import Final, NamedTuple

from oddspan.alarms.chronology import Placement
from oddspan.alarms.events import AlarmId
from oddspan.alarms.stretches import common, joined, marked, overlay, sensors_of, union, without
from oddspan.alarms.tracks import DOUBTFUL, Delays, Presence, Tracks
from oddspan.api.models import AlarmKind
from oddspan.log.decision import Decision, Ranges, ranges
from oddspan.protocol.battery import LOW_PARTS
from oddspan.settings.limits import MAX_ROUND_SECONDS
from oddspan.site.due import slow_stretches
from oddspan.site.model import Site

COUNTED: Final[tuple[AlarmKind, ...]] = "unreached", "no_reading"
REPORTED: Final[tuple[AlarmKind, ...]] = "low_battery", "stuck"
"""A report is rare and free of noise, so one raises an alarm, and one clears it."""


class Timer(NamedTuple):
    alarm: AlarmId | None
    """Only earlier releases kept timers without one. Their `rounds` become a track's count."""
    rounds: int
    """For which the sensor has been back."""


Timers = list[tuple[int, int, Timer]]
Back = list[tuple[int, int, int]]
"""The sensors that still have a condition, each with the rounds for which it has been back."""


def delays(kind: AlarmKind, site: Site) -> Delays:
    on, off = site.alarms.unreached_rounds, site.alarms.off_rounds
    return Delays(on, off, "heard", None) if kind == "unreached" else Delays(on, off, "read", "heard")


def count(
    kind: AlarmKind,
    tracks: Tracks,
    timers: Timers,
    decision: Decision,
    site: Site,
    at: Placement,
    excused: Ranges,
    weight: int,
) -> tuple[Ranges, Back]:
    """Returns those that are due, and how long any are back. A lacking reading counts for `weight` rounds."""
    if kind == "unreached":
        listed = site.roster if decision.status == "refused" else decision.unreached
        # A feed, which decides in slot 0, asks nobody. One logger's past says nothing of the others.
        was_asked = at.earlier is None and not (at.is_before_the_rounds and decision.decided_slot == 0)
        overdue = without(listed if was_asked else [], union(excused, decision.awaited))
        present = marked(overdue, Presence(DOUBTFUL))
    else:
        listed = decision.no_reading
        new = without(listed, union(excused, at.earlier.heard if at.earlier and at.earlier.read else []))
        usual = Presence(DOUBTFUL, instants=weight) if weight else None
        cut = overlay(marked(tracks.unseen(new, at), True), slow_stretches(site))
        present = joined(
            (a, b, Presence(DOUBTFUL, pace) if pace else usual) for a, b, lacks, pace in cut if lacks
        )
    rule = delays(kind, site)
    tracks.take(present, union(listed, excused) if at.late else listed, at, rule)
    tracks.tell(due := union([each[:2] for each in tracks.due()]))
    lasting = tracks.lasting()
    tracks.rest(at, rule)
    if not timers:
        return due, lasting
    # Only its newest verdicts bring a sensor back. So a backlog does not end the alarm of its absence.
    covered = [] if at.late and kind == "unreached" else common(sensors_of(timers), at.own.of(rule.aspect))
    heard = at.fresh(at.news(covered, rule.aspect), rule.aspect)
    gone = sensors_of(each for each in present if each[2].pace == 1)
    said = overlay(timers, sorted([*marked(heard, True), *marked(gone, False)]))
    own = [
        (a, b, 0 if is_back is False else timer.rounds + bool(is_back))
        for a, b, timer, is_back in said
        if timer
    ]
    return due, [
        (a, b, min(each for each in counts if each is not None)) for a, b, *counts in overlay(own, lasting)
    ]


def absence_severity(sensors: int) -> int:
    """1 for up to nine sensors, and one more for each power of ten."""
    return len(str(sensors))


def empty_weight(empty_rounds: int, site: Site) -> int:
    """For how many rounds a lacking reading counts, in the last of so many without any reading.

    A logger may record less often than the rounds come, so those between its records are no fault. But if the
    whole site is without a record for longer than any round may last, they all count.
    """
    overdue = min(math.ceil(MAX_ROUND_SECONDS / site.round_seconds), site.alarms.unreached_rounds)
    return 0 if empty_rounds < overdue else overdue if empty_rounds == overdue else 1


def reports(kind: AlarmKind, decision: Decision) -> tuple[Ranges, Ranges]:
    """The sensors that report its condition, and those that report its end."""
    said = decision.motions if kind == "stuck" else [(s, parts >= LOW_PARTS) for s, parts in decision.charges]
    return ranges(s for s, bad in said if bad), ranges(s for s, bad in said if not bad)


def follow_reports(kind: AlarmKind, timers: Timers, decision: Decision, at: Placement) -> tuple[Ranges, Back]:
    """As `count`."""
    bad, good = reports(kind, decision)
    lasting = union([(a, b) for a, b, timer in timers if not timer.rounds])
    return bad, marked(union(without(lasting, at.fresh(common(good, lasting))), bad), 0)


def advanced(timers: Timers, due: Ranges, lasting: Back, new: AlarmId, off: int) -> Timers:
    """Those that are due join the `new` alarm, unless they have one. The others are back for `off`."""
    alarms = [(a, b, timer.alarm if timer else new) for a, b, timer, _ in overlay(timers, marked(due, True))]
    return joined(
        (a, b, Timer(alarm, off if back is None else back))
        for a, b, alarm, back in overlay(alarms, lasting)
        if alarm
    )


def sensors_by_alarm(timers: Iterable[tuple[int, int, Timer]]) -> dict[AlarmId, Ranges]:
    found: dict[AlarmId, Ranges] = {}
    for start, stop, alarm in joined((start, stop, timer.alarm) for start, stop, timer in timers):
        found.setdefault(alarm, []).append((start, stop))
    return found
