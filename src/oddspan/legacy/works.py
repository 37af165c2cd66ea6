"""Planned works: sensors that are out of service for a set time, and whose absence then raises no alarm.

Works go by the times of the rounds, not by their numbers, since a standstill moves one against the other.
Like every action they count from their place in the log, so they never reach back into a saved round.
"""

import math
from collections.abc import Callable

from msgspec import Struct, field

from oddspan.alarms.notes import ActionStamp, PlanWorks
from oddspan.alarms.works import Booking
from oddspan.legacy.leaps import Leap, booking_after
from oddspan.legacy.versions import keeps_stated_ends
from oddspan.log.decision import Decision, Ranges, ranges
from oddspan.site.model import Site


class LegacySchedule(Struct, omit_defaults=True):
    bookings: dict[int, Booking] = field(default_factory=dict)
    """By id, the works that are not over."""
    over: dict[int, int] = field(default_factory=dict)
    """By id, the first round after those that have run out."""
    dated: tuple[int, int] | None = None
    """The last round whose time is known, and that time."""
    step_ms: float | None = None
    """From one round's time to the next one's, by the last action."""
    gaps_ms: list[int] = field(default_factory=list)
    """Between the last three rounds that have a time."""
    clock_ms: int | None = None
    """The true time of the last action, if no round has come since."""
    leap: Leap | None = None
    """The one that the last round made."""
    timed: bool = False
    """The last round has a time of its own."""
    former_rounds: int = 0
    """Up to the last that an earlier version saved."""

    def change_clock(self, stamp: ActionStamp, site: Site) -> Callable[[int], int] | None:
        """Earlier versions counted untimed rounds by the readings' interval, which is not how they are shown.

        The first action with a step ends that, and open works keep their rounds. Returns how times move.
        """
        new_ms, old_ms = stamp.step_ms, self.step(site)
        if not (self.dated and new_ms) or self.timed or self.step_ms or new_ms == old_ms:
            return None
        origin_ms = self.dated[1]

        def moved(time_ms: int) -> int:
            return origin_ms + math.ceil((time_ms - origin_ms) * new_ms / old_ms)

        self.bookings = {
            works_id: each._replace(start_ms=moved(each.start_ms), end_ms=moved(each.end_ms))
            for works_id, each in self.bookings.items()
        }
        return moved

    def date(self, first_round_ms: int, stamp: ActionStamp | None, site: Site) -> None:
        """Makes `time_ms` known, even if no round has a time of its own.

        Earlier versions saved no step, and took it from the readings' own times. The file may have changed
        since, so the rounds count where they show it.
        """
        self.dated = self.dated or (0, first_round_ms)
        self.step_ms, self.clock_ms = (stamp.step_ms, stamp.now_ms) if stamp else (None, None)
        by_readings = len(set(self.gaps_ms)) == 1 and not (stamp and stamp.now_ms)
        # Rounds that are `round_seconds` apart may hide the interval of readings without dates.
        undated = not site.start and site.interval_s != site.round_seconds
        hidden = undated and self.gaps_ms[:1] == [round(1000 * site.round_seconds)]
        if self.step_ms is None and by_readings and not hidden:
            self.step_ms = self.gaps_ms[0]
        elif self.step_ms is None and site.numbered:
            self.step_ms = 1000 * site.round_seconds

    def book(self, works_id: int, works: PlanWorks, next_round: int, site: Site) -> Booking:
        self.date(works.first_round_ms, works.stamp, site)
        period = works.period(self.earliest_ms(next_round, site, works.stamp and works.stamp.now_ms))
        booking = Booking(*period, works.sensors, works.region, []).placed(site)
        self.bookings[works_id] = booking
        return booking

    def revise(self, site: Site) -> None:
        self.bookings = {works_id: booking.placed(site) for works_id, booking in self.bookings.items()}

    def take(self, decision: Decision, site: Site) -> Ranges:
        """Returns the sensors that are out of service in this round."""
        self.leap, self.clock_ms = self._leap(decision, site), None
        self.timed = decision.time_ms is not None
        if keeps_stated_ends(decision):
            self.former_rounds = decision.round + 1
        if self.leap:
            leap, step_ms = self.leap, self.step(site)
            self.bookings = {
                works_id: booking_after(each, leap, step_ms) for works_id, each in self.bookings.items()
            }
        if decision.time_ms is not None:
            if self.dated and self.dated[0] == decision.round - 1:
                self.gaps_ms = [*self.gaps_ms[-1:], decision.time_ms - self.dated[1]]
            self.dated = decision.round, decision.time_ms
        if not self.bookings:
            return []
        now_ms = self.time_ms(decision.round, site)
        for works_id in [works_id for works_id, each in self.bookings.items() if each.end_ms <= now_ms]:
            del self.bookings[works_id]
            self.over[works_id] = decision.round
        return self.out_of_service(decision.round, site)

    def _leap(self, decision: Decision, site: Site) -> Leap | None:
        if decision.time_ms is None or not self.dated or keeps_stated_ends(decision):
            return None
        due_ms = self.earliest_ms(decision.round, site, self.clock_ms)
        if decision.time_ms >= self.time_ms(decision.round - 1, site):
            return Leap(due_ms, decision.time_ms) if decision.time_ms > due_ms else None
        # The records may have become slower since the last action.
        paced_ms = self.dated[1] + min(self.gaps_ms) if len(self.gaps_ms) > 1 else due_ms
        return Leap(max(due_ms, paced_ms), decision.time_ms)

    def out_of_service(self, round: int, site: Site) -> Ranges:
        in_force = (each for each in self.bookings.values() if each.start_ms <= self.time_ms(round, site))
        return ranges((), (span for booking in in_force for span in booking.sensors))

    def earliest_ms(self, next_round: int, site: Site, now_ms: int | None) -> int:
        """When the next round can begin. In a standstill its expected time has passed."""
        expected_ms = self.time_ms(next_round, site)
        return max(expected_ms, now_ms or expected_ms)

    def time_ms(self, round: int, site: Site) -> int:
        """Of the last round, or as expected of a later one."""
        assert self.dated
        return self.dated[1] + int((round - self.dated[0]) * self.step(site) + 0.5)

    def step(self, site: Site) -> float:
        """In milliseconds."""
        return self.step_ms or 1000 * site.interval_s


def works_name(works_id: int) -> str:
    """What their events have in place of an alarm's id."""
    return f"works-{works_id}"
