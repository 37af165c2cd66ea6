"""The rules of earlier versions, which the rounds that those saved keep.

Stored actions name alarms by the round in which they rose, and receivers hold events by number. Newer rules
would move both.
"""

import math
from typing import Final

from oddspan.alarms.notes import ActionStamp
from oddspan.detect.exact import StepOutlier
from oddspan.legacy.severity import LegacyCourse
from oddspan.log.decision import Decision

_LEAST_GROWTH: Final = 4
"""In thresholds."""


def has_first_rules(decision: Decision) -> bool:
    """One absence restarted the delay, nothing escalated, and an alarm replaced the one before."""
    return decision.version == 1


def has_former_rules(decision: Decision) -> bool:
    """The verdict alone cleared an alarm, and its course went as in `former_course`."""
    return decision.version < 3


def guesses_homes(decision: Decision) -> bool:
    """The rules of `former/` hold for it, and not those of `outliers.py`."""
    return decision.version < 4


def has_first_homes(decision: Decision) -> bool:
    """Each revision counted by itself, and a channel's only crowd was home whatever had made it so."""
    return decision.version < 5


def has_former_actions(stamp: ActionStamp | None) -> bool:
    """Only the alarms that an action named had an event, and works ended only with a round.

    A pin went by the last round's roster. Now the station that takes it goes by the latest revision's.
    """
    return stamp is None or stamp.step_ms is None


def names_one_unshelved(decision: Decision) -> bool:
    """Only the latest alarm on a shelf that ran out had an event."""
    return decision.version < 4


def keeps_stated_ends(decision: Decision) -> bool:
    """Shelves and works awaited their ends, however far its time had gone back."""
    return decision.version < 4


def former_course(
    course: LegacyCourse, outlier: StepOutlier, decision: Decision, threshold: int, delay: int
) -> tuple[LegacyCourse, bool]:
    least: float = _LEAST_GROWTH * threshold
    baseline = outlier.value if course.revised == "value" else course.baseline
    if course.revised and abs(outlier.value - baseline) < least:
        course = course._replace(size=max(course.size, outlier.distance), baseline=baseline)
    least = math.inf if has_first_rules(decision) else least
    return course.after(outlier, decision.round, threshold, delay, None, least=least)
