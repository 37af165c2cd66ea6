"""Planned works: sensors that are out of service for a set time, and whose absence then raises no alarm.

Works keep their dates, which are those of the site's clock. They excuse the verdicts that were taken in
them, however long those took to come. If the records' clock is slow, a `ClockNote` has said by how much.
Like every action they count from their place in the log, so they never reach back into a saved round.

Each side has a schedule of its own, with the works that have any of its sensors.
"""

from collections.abc import Iterable
from typing import Final, NamedTuple

import numpy as np
from msgspec import Struct, field

from oddspan.alarms.notes import ActionStamp, PlanWorks
from oddspan.alarms.stretches import common, without
from oddspan.api.models import Region
from oddspan.log.decision import Decision, Ranges, ranges
from oddspan.site.model import Site, ranges_of

_PAST_WORKS: Final = 64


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
    begun: bool = False
    """Earlier releases moved works with the rounds' times, and stored these three for that."""

    def placed(self, site: Site) -> "Booking":
        inside = sensors_in(self.region, site) if self.region else []
        return self._replace(sensors=ranges((), [*self.listed, *inside]))


class WorksSchedule(Struct, omit_defaults=True):
    bookings: dict[int, Booking] = field(default_factory=dict)
    """By id, the works that are not over."""
    over: dict[int, int] = field(default_factory=dict)
    """By id, the first round after those that are over."""
    dated: tuple[int, int] | None = None
    """The last round whose time is known, and that time."""
    step_ms: float | None = None
    """From one round's time to the next one's, by the last action."""
    past: list[Booking] = field(default_factory=list)
    """The last works that are over, as far as they went. A late verdict may lie in them."""
    lag_ms: int = 0
    """How far the rounds' times are behind the stations' clock."""

    def date(self, stamp: ActionStamp) -> None:
        """Makes `time_ms` known, even if no round has a time of its own."""
        self.dated, self.step_ms = self.dated or (0, stamp.first_round_ms), stamp.step_ms

    def book(self, works_id: int, works: PlanWorks, next_round: int, site: Site) -> Booking:
        self.date(stamp := works.stamp or ActionStamp(works.first_round_ms, None))
        period = works.period(self.earliest_ms(next_round, site, stamp.now_ms))
        self.bookings[works_id] = Booking(*period, works.sensors, works.region, []).placed(site)
        return self.bookings[works_id]

    def end(self, works_id: int, next_round: int, site: Site, now_ms: int | None) -> None:
        """Early. They stay booked while rounds that were taken in them are still to come."""
        booking = self.bookings[works_id]
        end_ms = min(booking.end_ms, self.earliest_ms(next_round, site, now_ms))
        self.bookings[works_id] = booking._replace(end_ms=end_ms)
        if end_ms <= max(booking.start_ms, self.earliest_ms(next_round, site, None)):
            self._close(works_id, next_round)

    def revise(self, site: Site) -> None:
        self.bookings = {works_id: booking.placed(site) for works_id, booking in self.bookings.items()}

    def take(self, decision: Decision, site: Site) -> Ranges:
        """Returns the sensors that are out of service in this round."""
        if decision.time_ms is not None:
            self.dated = decision.round, decision.time_ms
        for works_id, booking in list(self.bookings.items()):
            if booking.end_ms <= self.time_ms(decision.round, site) + self.lag_ms:
                self._close(works_id, decision.round)
        return self.out_of_service(decision.round, site)

    def out_of_service(self, round: int, site: Site) -> Ranges:
        return self._excused(self.bookings.values(), self.time_ms(round, site)) if self.bookings else []

    def out_of_service_at(self, time_ms: int | None) -> Ranges:
        """For a late verdict."""
        return [] if time_ms is None else self._excused((*self.past, *self.bookings.values()), time_ms)

    def earliest_ms(self, next_round: int, site: Site, now_ms: int | None) -> int:
        """When the next round can begin by the site's clock. In a standstill its expected time has passed."""
        expected_ms = self.time_ms(next_round, site) + self.lag_ms
        return max(expected_ms, now_ms or expected_ms)

    def time_ms(self, round: int, site: Site) -> int:
        """Of the last round, or as expected of a later one."""
        assert self.dated
        return self.dated[1] + int((round - self.dated[0]) * self.step(site) + 0.5)

    @property
    def next_round(self) -> int:
        """For a fed side, whose rounds bear the mesh's numbers."""
        return self.dated[0] + 1 if self.dated else 1

    def step(self, site: Site) -> float:
        """In milliseconds."""
        return self.step_ms or 1000 * site.round_seconds

    def _excused(self, works: Iterable[Booking], time_ms: int) -> Ranges:
        in_force = (each for each in works if each.start_ms <= time_ms + self.lag_ms < each.end_ms)
        return ranges((), (span for booking in in_force for span in booking.sensors))

    def _close(self, works_id: int, round: int) -> None:
        self.past, self.over[works_id] = [*self.past[1 - _PAST_WORKS :], self.bookings.pop(works_id)], round


def works_name(works_id: int) -> str:
    """What their events have in place of an alarm's id."""
    return f"works-{works_id}"


def sides_of(works: PlanWorks, site: Site) -> list[bool]:
    """For each side that has any of their sensors, whether it is the fed one. The mesh comes first."""
    sensors = Booking(0, 0, works.sensors, works.region, []).placed(site).sensors
    if not (site.has_sides and common(sensors, site.fed)):
        return [False]
    return [False, True] if without(sensors, site.fed) else [True]


def sensors_in(region: Region, site: Site) -> Ranges:
    sensors = np.arange(site.sensors)
    inside = site.in_use(sensors)
    for metres, limits in zip(site.positions(sensors).T, (region.x, region.y, region.z), strict=True):
        if limits:
            inside = inside & (min(limits) <= metres) & (metres <= max(limits))
    return ranges_of(inside)
