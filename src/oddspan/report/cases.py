"""A period's alarms as an owner reads them: a case for each outlying sensor, and for each other alarm."""

from collections import defaultdict
from collections.abc import Iterable
from dataclasses import dataclass
from functools import cached_property

from oddspan.api.models import Event


@dataclass
class Case:
    events: list[Event]
    """Up to the period's end, of the alarms that were active in it or changed in it."""

    @cached_property
    def rises(self) -> list[Event]:
        return [each for each in self.events if each.change == "raised"]

    @property
    def alarms(self) -> int:
        return len({each.alarm for each in self.events})

    @cached_property
    def worst(self) -> Event:
        return max(self.rises, key=lambda each: each.severity)

    @cached_property
    def cleared(self) -> Event | None:
        """None if it was still active at the period's end."""
        last = [each for each in self.events if each.change in ("raised", "cleared")][-1]
        return last if last.change == "cleared" else None

    @property
    def acknowledged(self) -> bool:
        """Since it last rose."""
        last = self.rises[-1]
        return any(
            e.change == "acknowledged" and e.alarm == last.alarm and e.number > last.number
            for e in self.events
        )

    @cached_property
    def actions(self) -> list[Event]:
        """One request that named several of its alarms shows once."""
        return list({each.action: each for each in self.events if each.action}.values())


def cases(events: Iterable[Event], rounds: range) -> list[Case]:
    """The gravest first. `events` must begin at the log's start, and end with the period."""
    by_alarm: dict[str, list[Event]] = defaultdict(list)
    for each in events:
        by_alarm[each.alarm].append(each)
    by_subject: dict[tuple[str, str], list[Event]] = defaultdict(list)
    for alarm, own in by_alarm.items():
        if own[-1].round >= rounds.start or not any(each.change == "cleared" for each in own):
            by_subject[own[0].kind, own[0].reading.sensor if own[0].reading else alarm] += own
    found = [Case(sorted(own, key=lambda each: each.number)) for own in by_subject.values()]
    return sorted(found, key=lambda case: (-case.worst.severity, bool(case.cleared), case.events[0].number))
