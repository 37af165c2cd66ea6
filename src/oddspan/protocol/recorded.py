"""What a sensor records of its own readings, and the form in which a part of that is fetched and saved."""

from enum import Enum
from itertools import groupby
from typing import Final, NamedTuple

from msgspec import Struct

from oddspan.detect.bits import Reader, Writer, unzigzag, zigzag
from oddspan.errors import DecodeError
from oddspan.protocol.radio import SLOTS_PER_SECOND

KEPT_HOURS: Final = 168
FETCHING_ROUNDS: Final = 60
"""A reading is kept for so many rounds beyond its two hours, so that there is time to fetch it."""
SPAN_SAMPLES: Final = 40
"""The most in a span. So many fit a cell beside the round's values, and need no frame of their own."""
_MOST_RECENT: Final = 720
"""Two hours of 10 s rounds. More would not fit the sensor."""


def hour_rounds(round_slots: int) -> int:
    return -(-3600 * SLOTS_PER_SECOND // round_slots)


def recent_rounds(round_slots: int) -> int:
    """How many of the latest rounds' readings may be asked for."""
    return min(2 * hour_rounds(round_slots), _MOST_RECENT)


class NoValue(Enum):
    """Why a sensor has no value to give."""

    NO_READING = 0
    NO_CLOCK = 1
    """It was looking for the time, and took none."""
    RESTARTED = 2
    """It was off, or has been since."""
    OVERWRITTEN = 3


GAPS: Final = len(NoValue)


class RecordedSpan(NamedTuple):
    """Consecutive rounds or, if `hourly`, hours. Both count from the start of round 0."""

    first: int
    length: int = 1
    hourly: bool = False

    @property
    def code(self) -> int:
        return (2 * self.first + self.hourly) * SPAN_SAMPLES + self.length - 1

    @staticmethod
    def of(code: int) -> "RecordedSpan":
        place, last = divmod(code, SPAN_SAMPLES)
        return RecordedSpan(place // 2, last + 1, bool(place % 2))


class RecordedSample(NamedTuple):
    value: int | NoValue
    """In steps."""
    version: int = 0
    """Of the sensor's calibration. The gateway puts the revision that made that version in its place."""


def encode_samples(samples: list[RecordedSample]) -> bytes:
    """Runs of versions, and then each value as its change since the one before."""
    out, symbols, last = Writer(), [], 0
    for version, run in groupby(each.version for each in samples):
        out.number(version)
        out.fixed(len(list(run)) - 1, (len(samples) - 1).bit_length())
    for value, _ in samples:
        if isinstance(value, NoValue):
            symbols.append(value.value)
        else:
            symbols.append(GAPS + zigzag(value - last))
            last = value
    out.number(symbols[0], 12)
    out.rice(symbols[1:])
    return out.to_bytes()


def decode_samples(body: bytes, length: int) -> list[RecordedSample]:
    source, versions, samples, last = Reader(body), list[int](), [], 0
    while len(versions) < length:
        versions += [source.number()] * (source.fixed((length - 1).bit_length()) + 1)
    if len(versions) > length:
        raise DecodeError("a run of versions is longer than its span")
    for version, symbol in zip(versions, [source.number(12), *source.rice(length - 1)], strict=True):
        if symbol >= GAPS:
            last += unzigzag(symbol - GAPS)
        samples.append(RecordedSample(last if symbol >= GAPS else NoValue(symbol), version))
    return samples


class Archive(Struct, frozen=True, array_like=True):
    """The part of a sensor's history that is in flash."""

    hours: int = 0
    """The hour after that of the last median."""
    typecode: str = "H"
    medians: bytes = b""
    versions: tuple[tuple[int, int], ...] = ()
    """Of its calibration, each after the first round in which it served."""
