"""A sensor's history: its latest readings in RAM, and a week of hourly medians in flash.

It costs no radio until it is asked. An *order* comes in a parcel, and names spans. A *summons* asks all
sensors for one round: it comes down the trunk in final calls, and on from parent to child in confirmations.
Each reply is a note whose topic names its span, so one that is held up cannot be taken for another round's.
"""

from array import array
from collections.abc import Iterable, Sequence
from typing import Final

from oddspan.detect.bits import unzigzag, zigzag
from oddspan.mesh.mac.hopping import draw
from oddspan.mesh.unordered import PACKED_BYTES, pack_unordered, unpack_unordered
from oddspan.protocol.recorded import (
    FETCHING_ROUNDS,
    GAPS,
    KEPT_HOURS,
    Archive,
    NoValue,
    RecordedSample,
    RecordedSpan,
    encode_samples,
    hour_rounds,
    recent_rounds,
)

FIRST_TOPIC: Final = 64
"""A reply's topic is this and its span's code."""
SUMMONS_BYTES: Final = 6
_AGE_BITS: Final = 16
_TURN_SENSORS: Final = 16
"""So many in a row answer a summons in the same round, which makes their names short."""
_MOST_VERSIONS: Final = 16
"""What it read under an older calibration counts as overwritten."""
_MOST_ORDERS: Final = 32
_WIDER: Final = {"H": "I", "I": "Q"}
"""Nearly all sensors need two bytes for a reading, and a host holds millions of sensors."""
_BLANK: Final = NoValue.NO_READING.value


def summons_for(number: int, last: int) -> int:
    """For the readings of one round, which are to be sent by the round `last`."""
    return last << _AGE_BITS | min(last - number, (1 << _AGE_BITS) - 1)


def _median(codes: Sequence[int]) -> int:
    values = sorted([unzigzag(code - GAPS) for code in codes if code >= GAPS])
    return GAPS + zigzag(values[(len(values) - 1) // 2]) if values else codes[-1]


class Recorder:
    """A reading is held as its zigzag code above the codes of the gaps."""

    __slots__ = (
        "_booted",
        "_hour_rounds",
        "_hours",
        "_medians",
        "_next",
        "_parts",
        "_ring",
        "_turns",
        "_version",
        "_versions",
        "orders",
        "summons",
    )

    def __init__(self, round_slots: int, archive: Archive) -> None:
        self._hour_rounds = hour_rounds(round_slots)
        self._ring = array("H", [NoValue.RESTARTED.value]) * (recent_rounds(round_slots) + FETCHING_ROUNDS)
        self._medians = array(archive.typecode, archive.medians)
        self._hours, self._versions = archive.hours, archive.versions
        self._booted = self._next = self._version = -1
        self._turns: tuple[tuple[int, int], ...] = ()
        """For each summons that it has yet to answer: in which round it will, and the span."""
        self._parts: bytes | None = b""
        """The open hour's readings that have left the ring. None if they did not fit."""
        self.summons = 0
        """The one that it passes on."""
        self.orders: tuple[int, ...] = ()
        """The codes of the spans that it has yet to send."""

    @property
    def size(self) -> int:
        """In bytes."""
        readings = len(self._ring) * self._ring.itemsize + len(self._parts or b"")
        return readings + len(self._medians) * self._medians.itemsize + 6 * len(self._versions)

    def archive(self) -> Archive:
        return Archive(self._hours, self._medians.typecode, self._medians.tobytes(), self._versions)

    def take(self, number: int, reading: int | None, version: int) -> None:
        if number != self._next or version != self._version:
            self._go_to(number, version)
        self._put(_BLANK if reading is None else GAPS + (2 * reading if reading >= 0 else ~(2 * reading)))

    def _put(self, code: int) -> None:
        number, ring = self._next, self._ring
        try:
            ring[number % len(ring)] = code
        except OverflowError:
            self._ring = array(_WIDER[ring.typecode], ring)
            return self._put(code)
        self._next = number = number + 1
        if not number % self._hour_rounds % len(ring):
            self._close_part()

    def _go_to(self, number: int, version: int) -> None:
        """Rounds go back only when a log is restored from a backup, and are then played again."""
        if not 0 <= self._next <= number:
            self._booted = self._next = number
            hour = number // self._hour_rounds
            del self._medians[max(0, len(self._medians) + hour - self._hours) :]
            self._add_hours([NoValue.RESTARTED.value] * min(hour - self._hours, KEPT_HOURS))
            self._hours = hour
        while self._next < number:
            self._put(NoValue.NO_CLOCK.value)
        versions = tuple(each for each in self._versions if each[0] < number)
        if not versions or versions[-1][1] != version:
            versions += ((number if versions else 0, version),)
            if number % self._hour_rounds <= self._hour_rounds // 2:
                self._parts = b""
        self._version, self._versions = version, versions[-_MOST_VERSIONS:]

    def _close_part(self) -> None:
        """An hour of very short rounds overfills the ring, so its readings are packed as it fills.

        The median is of the readings since its boot under the version of the hour's middle. Under half
        an hour of those gives none.
        """
        ring, stop, hour = self._ring, self._next, self._hour_rounds
        start = (stop - 1) // hour * hour
        changes = [since for since, _ in self._versions]
        since = max(self._booted, start, *(each for each in changes if each <= start + hour // 2))
        until = min([stop, *(each for each in changes if each > start + hour // 2)])
        first = max(stop - 1 - (stop - 1) % hour % len(ring), since)
        latest = (ring * 2)[first % len(ring) :][: max(until - first, 0)]
        codes = None if self._parts is None else [*unpack_unordered(self._parts), *latest]
        if not stop % hour:
            cut = NoValue.RESTARTED if self._booted > start else NoValue.OVERWRITTEN
            self._add_hours([_median(codes) if codes and 2 * (until - since) >= hour else cut.value])
            self._parts = b""
        elif codes:
            self._parts = packed if len(packed := pack_unordered(codes)) <= PACKED_BYTES else None

    def _add_hours(self, codes: list[int]) -> None:
        self._medians = array(max(self._medians.typecode, self._ring.typecode), [*self._medians, *codes])
        del self._medians[: -KEPT_HOURS - 1]  # One more, as an hour may end while the week is fetched.
        self._hours += len(codes)

    def order(self, codes: Iterable[int]) -> None:
        """A snapshot's single reading goes ahead of long spans."""
        due = sorted(dict.fromkeys((*self.orders, *codes)), key=lambda code: RecordedSpan.of(code).length > 1)
        self.orders = tuple(due[:_MOST_ORDERS])

    def summon(self, summons: int, node: int) -> None:
        """It draws its turn from the rounds that are left, as no relay could hold all replies at once."""
        last, age = divmod(summons, 1 << _AGE_BITS)
        if summons > self.summons and (left := last + 1 - self._next) > 0:
            turn = self._next + draw(left, node // _TURN_SENSORS, self._next)
            self.summons, self._turns = summons, (*self._turns, (turn, RecordedSpan(last - age).code))

    def reply(self, node: int) -> dict[tuple[int, int], bytes]:
        """This round's note, if one is due."""
        self.order(code for turn, code in self._turns if turn < self._next)
        self._turns = tuple(each for each in self._turns if each[0] >= self._next)
        if self.summons >> _AGE_BITS < self._next:
            self.summons = 0
        if not self.orders:
            return {}
        code, self.orders = self.orders[0], self.orders[1:]
        first, length, hourly = RecordedSpan.of(code)
        samples = [self._sample(place, hourly) for place in range(first, first + length)]
        return {(FIRST_TOPIC + code, node): encode_samples(samples)}

    def _sample(self, place: int, hourly: bool) -> RecordedSample:
        if hourly:
            age, number = self._hours - place, place * self._hour_rounds + self._hour_rounds // 2
            code = self._medians[-age] if 0 < age <= len(self._medians) else NoValue.OVERWRITTEN.value
        elif 0 < self._next - (number := place) <= len(self._ring):
            code = self._ring[place % len(self._ring)] if place >= self._booted else NoValue.RESTARTED.value
        else:
            code = NoValue.OVERWRITTEN.value
        for since, version in reversed(self._versions):
            if since <= number:
                return RecordedSample(unzigzag(code - GAPS) if code >= GAPS else NoValue(code), version)
        return RecordedSample(NoValue.OVERWRITTEN)
