"""What a leap in the rounds' times did to a shelf, or to works that had begun.

A leap forward counts as time that has passed, as it looks just like a standstill. A step back gives no time
back: the end moves back with it.
"""

from typing import NamedTuple

from oddspan.alarms.events import Shelf, TimeShift
from oddspan.alarms.works import Booking


class Leap(NamedTuple):
    """A round has the time `to_ms`, where `from_ms` was due."""

    from_ms: int
    to_ms: int

    @property
    def back_ms(self) -> int:
        return max(self.from_ms - self.to_ms, 0)


def shelf_after(shelf: Shelf, leap: Leap) -> Shelf:
    if shelf.until_ms is None:
        return shelf
    shift = TimeShift(shelf.shift.back_ms + leap.back_ms)
    return shelf._replace(until_ms=shelf.until_ms - leap.back_ms, shift=shift)


def booking_after(booking: Booking, leap: Leap, step_ms: float) -> Booking:
    """Works that are still to come keep their dates, and those that have begun move back.

    A step back that undoes the leap over their start may set a wrong clock right, or follow a true gap.
    They then keep their start and move their end, so that they silence only what both would.
    """
    waiting, skipped_ms = leap.from_ms < booking.start_ms, booking.skipped_ms
    if waiting and not booking.begun:
        passed = booking.start_ms <= leap.to_ms
        return booking._replace(skipped_ms=leap.from_ms if passed else None, reached_ms=leap.to_ms)
    if not (back_ms := leap.back_ms):
        return booking
    start_ms, end_ms = booking.start_ms - back_ms, booking.end_ms - back_ms
    undone = skipped_ms is not None and abs(booking.reached_ms - skipped_ms - back_ms) <= step_ms
    if waiting or (undone and leap.to_ms < booking.start_ms):
        end_ms = end_ms if booking.start_ms < end_ms else min(end_ms, leap.to_ms)
        start_ms = booking.start_ms if booking.start_ms < end_ms else min(start_ms, end_ms)
    return booking._replace(start_ms=start_ms, end_ms=end_ms, skipped_ms=None, begun=True)
