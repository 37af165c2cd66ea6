"""What a revision changes in a sensor's flash, and the letter that tells it so."""

from contextlib import suppress
from decimal import Decimal
from typing import Any, Final, NamedTuple

import msgspec
from msgspec import Struct, structs

from oddspan.detect.bits import Reader, Writer
from oddspan.errors import DecodeError
from oddspan.mesh.routing.offers import Neighbourhood

_FIELDS: Final = {field.name: field.type for field in structs.fields(Neighbourhood)}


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
    around: dict[str, Any]
    """The fields of its Neighbourhood that have changed at any time since the version that it holds."""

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
        out.flag(bool(self.around))
        for name in _FIELDS if self.around else ():
            out.flag(name in self.around)
            if name in self.around:
                out.blob(msgspec.msgpack.encode(self.around[name]))
        return out.to_bytes()

    @staticmethod
    def decode(data: bytes) -> "Letter":
        source, around = Reader(data), {}
        gauge = source.number(), source.number(), _read_decimal(source), _read_decimal(source)
        capacity_uc, per_kelvin = (_read_decimal(source) if source.flag() else 0 for _ in range(2))
        calibration = Calibration(*gauge, capacity_uc, per_kelvin, source.number())
        for name, kind in _FIELDS.items() if source.flag() else ():
            if source.flag():
                try:
                    around[name] = msgspec.msgpack.decode(source.blob(), type=kind)
                except (msgspec.DecodeError, UnicodeDecodeError) as error:
                    raise DecodeError(f"a letter's {name} is damaged") from error
        return Letter(calibration, around)


def _write_decimal(out: Writer, value: float) -> None:
    """By its shortest digits, which give the very same float again. Most zeros were typed with few."""
    exact = Decimal(repr(value)).normalize()
    exponent = int(exact.as_tuple().exponent)
    out.signed(exponent, 1)
    out.signed(int(exact.scaleb(-exponent)), 4)


def _read_decimal(source: Reader) -> float:
    exponent = source.signed(1)
    return float(f"{source.signed(4)}e{exponent}")


class Mailbox:
    """The part of a sensor's flash that letters write."""

    __slots__ = ("_around", "calibration")

    def __init__(self, calibration: Calibration | None, around: Neighbourhood) -> None:
        self.calibration, self._around = calibration, around

    def take(self, data: bytes) -> None:
        with suppress(DecodeError):
            letter = Letter.decode(data)
            if letter.calibration.version > (self.calibration.version if self.calibration else 0):
                self.calibration = letter.calibration
                for name, value in letter.around.items():
                    setattr(self._around, name, value)
