"""What a revision changes in a sensor's flash, and the letter that tells it so."""

from decimal import Decimal
from typing import NamedTuple

from msgspec import Struct

from oddspan.detect.bits import Reader, Writer, unzigzag, zigzag


class Calibration(Struct, frozen=True, array_like=True):
    """A sensor without one has version 0, and reads as it was installed."""

    version: int
    """How many revisions have changed anything in this sensor's flash. Each of its readings carries it."""
    lane: int
    zero: float
    resolution: float
    capacity_uc: float = 0
    """Of its battery, once a revision has changed that."""
    per_kelvin: float = 0
    learning: int = 0
    """Its `Site.learning_changes`."""


class Letter(NamedTuple):
    calibration: Calibration

    def encode(self) -> bytes:
        out, calibration = Writer(), self.calibration
        out.number(calibration.version)
        out.number(calibration.lane)
        for value in calibration.zero, calibration.resolution:
            _write_decimal(out, value)
        for value in calibration.capacity_uc, calibration.per_kelvin:
            out.flag(bool(value))
            if value:
                _write_decimal(out, value)
        out.number(calibration.learning)
        return out.to_bytes()

    @staticmethod
    def decode(data: bytes) -> "Letter":
        source = Reader(data)
        gauge = source.number(), source.number(), _read_decimal(source), _read_decimal(source)
        capacity_uc, per_kelvin = (_read_decimal(source) if source.flag() else 0 for _ in range(2))
        return Letter(Calibration(*gauge, capacity_uc, per_kelvin, source.number()))


def _write_decimal(out: Writer, value: float) -> None:
    """By its shortest digits, which give the very same float again. Most zeros were typed with few."""
    exact = Decimal(repr(value)).normalize()
    exponent = int(exact.as_tuple().exponent)
    digits = zigzag(int(exact.scaleb(-exponent)))
    out.signed(exponent, 1)
    out.number(digits.bit_length(), 2)
    out.fixed(digits, digits.bit_length())


def _read_decimal(source: Reader) -> float:
    exponent = source.signed(1)
    return float(f"{unzigzag(source.fixed(source.number(2)))}e{exponent}")
