"""What an aggregator and its gateway both expect of the aggregator's next readings.

A reading is expected at its own running mean, plus its own gain times the *swing*: how far the sensors of its
channel just before it in the roster are from their means. So a lorry or a cloud is paid for once, not by each
sensor. Means, gains and spreads are learnt from the readings coded, and all in integers, so both ends agree.
"""

from collections.abc import Iterable
from typing import Final

from msgspec import Struct

from oddspan.errors import DecodeError
from oddspan.mesh.baselines.packed.ranges import SPREAD_UNIT, Coder
from oddspan.mesh.collect.values import Values

_PARTS: Final = SPREAD_UNIT
"""Means and swings are in so many parts of a step."""
_UNIT_GAIN: Final = 1024
_MOST_GAIN: Final = 4 * _UNIT_GAIN
_LEAST_WEIGHT: Final = _UNIT_GAIN**2 // 64
_MEAN_ROUNDS: Final = 4
"""A longer mean is less noisy, and lags further behind a drift."""
_GAIN_ROUNDS: Final = 64
_SPREAD_ROUNDS: Final = 32
_SWING_SENSORS: Final = 4
"""The swing rests on about so many sensors. More are less noisy, and further away."""
_LANE_SENSORS: Final = 16
_FIRST_SPREAD: Final = 256 * SPREAD_UNIT
_LIMIT: Final = 1 << 31
_GAIN_DOUBT: Final = 12
"""A gain moves freely once its swings have this many times the power of the noise."""
_LANE_PART: Final = 4
"""The channel's spread stands in for one in so many of the rounds that a sensor's own has yet to see."""
_CALM: Final = 256
_UNREST_SENSORS: Final = 12
"""A spread is scaled by the *unrest*: by how much about so many sensors before it have exceeded theirs."""


class Track(Struct, array_like=True):
    """Of one sensor."""

    mean: int
    rounds: int = 1
    gain: int = _UNIT_GAIN
    power: int = 0
    """The squares of the swings that the gain rests on, summed."""
    sizes: int = 0
    """Those of the errors that its spread rests on, summed."""


Model = dict[int, Track]
"""By key."""


def _rounded(number: int, divisor: int) -> int:
    """Rounding down would drag a running mean by half a unit for each round that it remembers."""
    return (2 * number + divisor) // (2 * divisor)


class _Lane:
    """What one block's sensors of one channel have shown so far."""

    __slots__ = ("known", "last", "new", "new_spread", "spread", "swing", "unrest", "weight")

    def __init__(self) -> None:
        self.swing = self.weight = self.known = self.new = self.last = 0
        self.spread, self.new_spread, self.unrest = 16 * SPREAD_UNIT, _FIRST_SPREAD, _CALM

    def code_new(self, coder: Coder, value: int) -> int:
        error = coder.near_zero(value - self.last, self.new_spread)
        value, self.new = self.last + error, min(self.new + 1, _LANE_SENSORS)
        self.new_spread += (abs(error) * SPREAD_UNIT - self.new_spread) // (self.new + 1)
        self.last += error // self.new
        return value

    def code(self, coder: Coder, value: int, track: Track) -> int:
        swing, gain, rounds = self.swing, track.gain, track.rounds
        expected = track.mean + swing * gain // _UNIT_GAIN
        guess = (expected + _PARTS // 2) // _PARTS
        own = min(rounds - 1, _SPREAD_ROUNDS)
        # The first two sensors come before the swing is known.
        votes, usual = (_SPREAD_ROUNDS - own) // _LANE_PART, self.spread * (4, 2, 1)[min(self.known, 2)]
        spread = (track.sizes + votes * usual) // (own + votes)
        value = guess + coder.near_zero(value - guess, spread * self.unrest // _CALM)
        error = value * _PARTS - expected

        self.known += 1
        self.weight += gain * gain - self.weight // _SWING_SENSORS
        self.swing += error * gain * _UNIT_GAIN // (self.weight + _LEAST_WEIGHT)
        size, least = min(abs(error), 4 * spread + _PARTS), _PARTS // 4
        self.unrest += _rounded((size + least) * _CALM // (spread + least) - self.unrest, _UNREST_SENSORS)
        track.sizes += size - spread * (own == _SPREAD_ROUNDS)
        if self.known > 1:
            self.spread += _rounded(size - self.spread, min(self.known, _LANE_SENSORS))
            track.power += swing * swing - track.power // _GAIN_ROUNDS
            gain += _rounded(error * swing * _UNIT_GAIN, track.power + _GAIN_DOUBT * spread * spread + 1)
            track.gain = max(-_MOST_GAIN, min(gain, _MOST_GAIN))
        track.rounds = min(rounds + 1, _SPREAD_ROUNDS + 1)
        track.mean += _rounded(value * _PARTS - track.mean, min(rounds + 1, _MEAN_ROUNDS))
        return value


def code(coder: Coder, model: Model, keys: Iterable[int], values: Values, kinds: int) -> tuple[Values, Model]:
    """Write these keys' values, or read them. Returns them and the next model, which uses this one up."""
    lanes, coded, after = [_Lane() for _ in range(kinds)], {}, {}
    for key in sorted(keys):
        lane, value = lanes[key % kinds], values.get(key, 0)
        if track := model.get(key):
            value = lane.code(coder, value, track)
        else:
            value = lane.code_new(coder, value)
            track = Track(value * _PARTS)
        if key < 0 or not -_LIMIT <= value < _LIMIT:
            raise DecodeError("a block's value is out of range")
        coded[key], after[key] = value, track
    return coded, after
