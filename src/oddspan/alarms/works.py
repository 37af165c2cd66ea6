"""Planned works: sensors that are out of service for a set time, and whose absence then raises no alarm.

Works go by the times of the rounds, not by their numbers, since a standstill moves one against the other.
Like every action they count from their place in the log, so they never reach back into a saved round.
"""

from typing import Final, NamedTuple

import numpy as np
from msgspec import Struct, field

from oddspan.alarms.leaps import Leap
from oddspan.alarms.notes import ActionStamp, PlanWorks
from oddspan.api.models import Region
from oddspan.log.decision import Decision, Ranges, ranges
from oddspan.site.model import Site, ranges_of

_PAST_WORKS: Final = 64
_LAG_ROUNDS: Final = 2
"""A round that is dated by the true time begins up to so many rounds before it is saved."""


class Booking(NamedTuple):
    start_ms: int
    end_ms: int
    """Not included."""
    listed: Ranges
    region: Region | None
    sensors: Ranges
    """Those listed, and those in the region."""
    skipped_ms: int | None = None
    reached_ms: int = 0
    """Where the leap forward that passed over their start began, and where it ended."""
    begun: bool = False
    """They have been in force, though a step back has put their start ahead again."""

    def after(self, leap: Leap, step_ms: float) -> "Booking":
        """Works that are still to come keep their dates, and those that have begun move back.

        A step back that undoes the leap over their start may set a wrong clock right, or follow a true gap.
        They then keep their start and move their end, so that they silence only what both would.
        """
        waiting = leap.from_ms < self.start_ms
        if waiting and not self.begun:
            passed = self.start_ms <= leap.to_ms
            return self._replace(skipped_ms=leap.from_ms if passed else None, reached_ms=leap.to_ms)
        if not (back_ms := leap.back_ms):
            return self
        start_ms, end_ms = self.start_ms - back_ms, self.end_ms - back_ms
        undone = self.skipped_ms is not None and abs(self.reached_ms - self.skipped_ms - back_ms) <= step_ms
        if waiting or (undone and leap.to_ms < self.start_ms):
            end_ms = end_ms if self.start_ms < end_ms else min(end_ms, leap.to_ms)
            start_ms = self.start_ms if self.start_ms < end_ms else min(start_ms, end_ms)
        return self._replace(start_ms=start_ms, end_ms=end_ms, skipped_ms=None, begun=True)

    def placed(self, site: Site) -> "Booking":
        inside = sensors_in(self.region, site) if self.region else []
        return self._replace(sensors=ranges((), [*self.listed, *inside]))


class WorksSchedule(Struct, omit_defaults=True):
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
    past: list[Booking] = field(default_factory=list)
    """The last works that are over, as far as they went. A late verdict may lie in them."""
    behind_ms: int = 0
    """How far the rounds' times were behind the true time after the last action, as with a slow logger."""
    lag: Leap | None = None
    """By how much the last round showed that to have grown. It moves what began since the round before."""
    newly_booked: list[int] = field(default_factory=list)

    def now_ms(self, true_ms: int | None) -> int | None:
        """The true time, as the rounds would have it."""
        return true_ms and true_ms - self.behind_ms

    def date(self, stamp: ActionStamp) -> None:
        """Makes `time_ms` known, even if no round has a time of its own."""
        self.dated = self.dated or (0, stamp.first_round_ms)
        self.step_ms, self.clock_ms = stamp.step_ms, self.now_ms(stamp.now_ms)

    def book(self, works_id: int, works: PlanWorks, next_round: int, site: Site) -> Booking:
        self.date(works.stamp or ActionStamp(works.first_round_ms, None))
        period = self._period(works, next_round, site)
        booking = Booking(*period, works.sensors, works.region, []).placed(site)
        self.bookings[works_id] = booking
        self.newly_booked.append(works_id)
        return booking

    def end(self, works_id: int, end_ms: int) -> None:
        booking = self.bookings.pop(works_id)
        self.past = [*self.past[1 - _PAST_WORKS :], booking._replace(end_ms=min(booking.end_ms, end_ms))]

    def revise(self, site: Site) -> None:
        self.bookings = {works_id: booking.placed(site) for works_id, booking in self.bookings.items()}

    def take(self, decision: Decision, site: Site) -> Ranges:
        """Returns the sensors that are out of service in this round."""
        self.leap = self._leap(decision, site)
        self._mind_lag(decision, site)
        self.clock_ms, self.newly_booked = None, []
        if self.leap:
            leap, step_ms = self.leap, self.step(site)
            self.bookings = {works_id: each.after(leap, step_ms) for works_id, each in self.bookings.items()}
        if decision.time_ms is not None:
            if self.dated and self.dated[0] == decision.round - 1:
                self.gaps_ms = [*self.gaps_ms[-1:], decision.time_ms - self.dated[1]]
            self.dated = decision.round, decision.time_ms
        if not self.bookings:
            return []
        now_ms = self.time_ms(decision.round, site)
        for works_id in [works_id for works_id, each in self.bookings.items() if each.end_ms <= now_ms]:
            self.end(works_id, now_ms)
            self.over[works_id] = decision.round
        return self.out_of_service(decision.round, site)

    def out_of_service_at(self, time_ms: int | None) -> Ranges:
        """For a late verdict."""
        works = (*self.past, *self.bookings.values()) if time_ms is not None else ()
        return ranges(
            (), (span for w in works if w.start_ms <= (time_ms or 0) < w.end_ms for span in w.sensors)
        )

    def _period(self, works: PlanWorks, next_round: int, site: Site) -> tuple[int, int]:
        """Works that begin at once have no longer to run than they have by the true time.

        A stated start stays, since the lag may be a backlog, whose absences came before it.
        """
        earliest_ms = self.earliest_ms(next_round, site, self.clock_ms)
        start_ms, end_ms = works.period(earliest_ms)
        true_ms = (works.stamp.now_ms if works.stamp else None) or earliest_ms
        lag_ms = true_ms - earliest_ms
        if true_ms < start_ms or lag_ms <= _LAG_ROUNDS * self.step(site):
            return start_ms, end_ms
        end_ms = works.period(true_ms)[1] - lag_ms
        return min(start_ms, end_ms), end_ms

    def _mind_lag(self, decision: Decision, site: Site) -> None:
        """An action takes its round's lack for a standstill. The next round shows whether it was one."""
        self.lag, clock_ms, time_ms = None, self.clock_ms, decision.time_ms
        if clock_ms is None or time_ms is None or (self.leap and self.leap.back_ms):
            return
        if clock_ms - time_ms <= _LAG_ROUNDS * self.step(site):
            self.behind_ms = max(self.behind_ms + min(clock_ms - time_ms, 0), 0)
            return
        self.lag = Leap(clock_ms, time_ms)
        self.behind_ms += self.lag.back_ms
        for works_id in self.newly_booked:
            if works_id in self.bookings:
                self.bookings[works_id] = self.bookings[works_id].after(self.lag, self.step(site))

    def _leap(self, decision: Decision, site: Site) -> Leap | None:
        if decision.time_ms is None or not self.dated:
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
        return self.step_ms or 1000 * site.round_seconds


def works_name(works_id: int) -> str:
    """What their events have in place of an alarm's id."""
    return f"works-{works_id}"


def sensors_in(region: Region, site: Site) -> Ranges:
    sensors = np.arange(site.sensors)
    inside = site.in_use(sensors)
    for metres, limits in zip(site.positions(sensors).T, (region.x, region.y, region.z), strict=True):
        if limits:
            inside = inside & (min(limits) <= metres) & (metres <= max(limits))
    return ranges_of(inside)
