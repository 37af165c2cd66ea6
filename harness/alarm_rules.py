"""Made-up rounds, played through the alarm rules alone."""

from harness.web.fake import decide
from oddspan.alarms.rules import Tracker


def play(site, rounds, kind="outlier"):
    """The rounds in which alarms of one kind were raised, and were cleared or became resettable."""
    tracker, raised, cleared = Tracker(), [], []
    for number, made_up in enumerate(rounds):
        step = tracker.take(decide(site, number, **made_up), site)
        raised += [number for rise in step.raised if rise.alarm.kind == kind]
        cleared += [number for alarm in step.cleared if alarm.kind == kind]
        cleared += [number for change, alarm in step.remarked if (change, alarm.kind) == ("hidden", kind)]
        assert all(alarm.kind != "outlier" for alarm in step.cleared)
    return raised, cleared
