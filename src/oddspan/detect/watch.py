"""The sensors that a query lists, and their readings in a summary.

A list goes down with the standing plan, about once in twenty rounds, and the readings come up in every round.
So the list carries all that it can. A reading goes in the list's order, without its sensor's number, as its
difference from the list's guess: about 8 bits, where a name with its value takes 20.
"""

from collections.abc import Mapping
from math import gcd

from oddspan.detect.bits import Reader, Writer, unzigzag, zigzag
from oddspan.errors import DecodeError

Watch = tuple[tuple[int, int], ...]
"""Sensors, rising, each with a guess at its reading, or 0 for none. Round guesses are shorter."""


def write_watch(out: Writer, watch: Watch) -> None:
    out.rising(sensor for sensor, _ in watch)
    if guesses := sorted({guess for _, guess in watch}):
        unit, places = gcd(*guesses) or 1, {guess: place for place, guess in enumerate(guesses)}
        out.number(unit - 1, 4)
        out.runs([guess // unit for guess in guesses], 0)
        for _, guess in watch:
            out.fixed(places[guess], (len(guesses) - 1).bit_length())


def read_watch(source: Reader) -> Watch:
    if not (sensors := source.rising()):
        return ()
    unit = source.number(4) + 1
    guesses = [_checked(each * unit) for each in source.runs(0, len(sensors))]
    places = [source.fixed((len(guesses) - 1).bit_length()) for _ in sensors]
    if sensors[0] < 0 or sensors[-1] >= 2**31 or max(places) >= len(guesses):
        raise DecodeError("a query lists a sensor beyond any roster, or one without a guess")
    return tuple((sensor, guesses[place]) for sensor, place in zip(sensors, places, strict=True))


def write_listed(out: Writer, listed: Watch, readings: Mapping[int, int]) -> None:
    held = [place for place, (sensor, _) in enumerate(listed) if sensor in readings] if readings else []
    out.flag(bool(held))
    if not held:
        return
    out.runs(held, 0)
    errors, unguessed, bias = [], [], 0
    for sensor, guess in map(listed.__getitem__, held):
        if guess:
            errors.append(zigzag(error := readings[sensor] - guess - bias))
            bias = _next_bias(bias, error)
        else:
            unguessed.append(zigzag(readings[sensor]))
    out.rice(errors)
    out.numbers(unguessed)


def read_listed(source: Reader, listed: Watch) -> dict[int, int]:
    if not source.flag():
        return {}
    held = source.runs(0, len(listed))
    if not 0 <= held[0] <= held[-1] < len(listed):
        raise DecodeError("a summary has readings of sensors that are not listed")
    guessed = [listed[place] for place in held if listed[place][1]]
    unguessed = [listed[place][0] for place in held if not listed[place][1]]
    readings, bias = {}, 0
    for (sensor, guess), error in zip(guessed, map(unzigzag, source.rice(len(guessed))), strict=True):
        readings[sensor], bias = _checked(guess + bias + error), _next_bias(bias, error)
    for sensor, code in zip(unguessed, source.numbers(len(unguessed)), strict=True):
        readings[sensor] = _checked(unzigzag(code))
    return readings


def _next_bias(bias: int, error: int) -> int:
    """Neighbours in the roster share their weather and their load, so their guesses err alike."""
    return bias + (error + 1) // 3


def _checked(reading: int) -> int:
    if not -(2**31) <= reading < 2**31:
        raise DecodeError("a listed reading is beyond 32 bits")
    return reading
