"""Watched sensors in a query, and their readings in a summary.

The list goes down with the standing plan, about once in ten rounds, and the readings come up in every round.
So the list carries all that it can. A reading goes in the list's order, without its sensor's number, as its
difference from the list's guess. One that the summary names anyway is not sent again.
"""

from collections.abc import Container, Mapping
from math import gcd

from oddspan.detect.bits import Reader, Writer, unzigzag, zigzag
from oddspan.errors import DecodeError

Watch = tuple[tuple[int, int], ...]
"""Sensors, rising, each with a guess at its reading. Round guesses are shorter, and 0 is the shortest."""


def write_watch(out: Writer, watch: Watch) -> None:
    out.rising(sensor for sensor, _ in watch)
    for _, guess in watch:
        out.flag(guess != 0)
    if guesses := [guess for _, guess in watch if guess]:
        unit, lowest = gcd(*guesses), min(guesses)
        out.number(unit - 1, 4)
        out.signed(lowest // unit, 4)
        out.rice([(guess - lowest) // unit for guess in guesses])


def read_watch(source: Reader) -> Watch:
    watch = dict.fromkeys(source.rising(), 0)
    if guessed := [sensor for sensor in watch if source.flag()]:
        unit, lowest = source.number(4) + 1, source.signed(4)
        for sensor, above in zip(guessed, source.rice(len(guessed)), strict=True):
            watch[sensor] = _checked((lowest + above) * unit)
    if not all(0 <= sensor < 2**31 for sensor in watch):
        raise DecodeError("a query watches a sensor beyond any roster")
    return tuple(watch.items())


def write_watched(out: Writer, watch: Watch, readings: Mapping[int, int], named: Container[int]) -> None:
    owed = [(sensor, guess) for sensor, guess in watch if sensor not in named]
    held = [place for place, (sensor, _) in enumerate(owed) if sensor in readings]
    if owed:
        out.flag(bool(held))
    if held:
        out.runs(held, 0)
        out.numbers([zigzag(readings[sensor] - guess) for sensor, guess in owed if sensor in readings])


def read_watched(source: Reader, watch: Watch, named: Mapping[int, int]) -> dict[int, int]:
    readings = {sensor: named[sensor] for sensor, _ in watch if sensor in named}
    owed = [(sensor, guess) for sensor, guess in watch if sensor not in named]
    if owed and source.flag():
        held = source.runs(0, len(owed))
        if not 0 <= held[0] <= held[-1] < len(owed):
            raise DecodeError("a summary has readings of sensors that are not watched")
        for place, code in zip(held, source.numbers(len(held)), strict=True):
            sensor, guess = owed[place]
            readings[sensor] = _checked(guess + unzigzag(code))
    return readings


def _checked(reading: int) -> int:
    if not -(2**31) <= reading < 2**31:
        raise DecodeError("a watched reading is beyond 32 bits")
    return reading
