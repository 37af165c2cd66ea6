"""The sensors' batteries, and the bytes on air.

Charge is counted in whole hundredths of a µC, so that a sum does not depend on its order.
"""

from dataclasses import dataclass, field
from typing import Final

import numpy as np
from numpy.typing import NDArray

from oddspan.protocol import radio
from oddspan.protocol.life import ChargeRecord
from oddspan.settings.schema import BatterySettings

PER_UC: Final = 100
SEND: Final = round(radio.SEND_UC * PER_UC)
SEND_BYTE: Final = round(radio.SEND_BYTE_UC * PER_UC)
RECEIVE: Final = round(radio.RECEIVE_UC * PER_UC)
RECEIVE_BYTE: Final = round(radio.RECEIVE_BYTE_UC * PER_UC)
AWAIT_ACK: Final = radio.AWAIT_ACK_UC * PER_UC
SEND_ACK: Final = radio.SEND_ACK_UC * PER_UC
IDLE_LISTEN: Final = radio.IDLE_LISTEN_UC * PER_UC
SCAN: Final = radio.SCAN_UC * PER_UC


@dataclass(slots=True)
class Airtime:
    """What the radios of one medium sent in one round."""

    round: int
    frames: int = 0
    payload_bytes: int = 0
    acks: int = 0
    purposes: dict[str, int] = field(default_factory=dict)
    """Air bytes by purpose, if the medium was told how to find a payload's."""

    @property
    def air_bytes(self) -> int:
        return radio.FRAME_BYTES * self.frames + self.payload_bytes + radio.ACK_BYTES * self.acks


class Meters:
    """Each sensor's charge so far: by radio, and at rest, which is sampling and sleep."""

    def __init__(
        self,
        sample_uc: NDArray[np.float64],
        round_seconds: float,
        battery: BatterySettings,
        warmup: int = 0,
        batteries: NDArray[np.float64] | float = 1,
    ) -> None:
        """`batteries` is as `Site.batteries`."""
        self.radio = np.zeros(len(sample_uc), np.int64)
        self.rest = np.zeros(len(sample_uc), np.int64)
        self.earlier = np.zeros(len(sample_uc), np.int64)
        """The part of both that came from batteries since replaced."""
        self.last_change_slot = -1
        """Battery changes up to this slot are in `earlier`, so a restarted medium must not repeat them."""
        self.rounds = 0
        self.record = ChargeRecord(len(sample_uc))
        """Since this process started."""
        self._sample = np.rint(sample_uc * PER_UC).astype(np.int64)
        self._sleep = round(battery.sleep_ua * round_seconds * PER_UC)
        self.batteries = batteries
        self._battery = np.rint(battery.capacity_uc * PER_UC * batteries).astype(np.int64)
        self._warmup = warmup
        self._open_rest = self.rest.copy()
        self._last_radio, self._last_rest = self.radio.copy(), self.rest.copy()
        self._before = (0, self.radio.copy(), self.rest.copy())

    def take_over(self, old: "Meters") -> None:
        """Carry on from the meters of its first sensors."""

        def grown(charges: NDArray[np.int64]) -> NDArray[np.int64]:
            return np.pad(charges, (0, len(self.radio) - len(charges)))

        self.radio, self.rest, self.earlier = grown(old.radio), grown(old.rest), grown(old.earlier)
        self._last_radio, self._last_rest = grown(old._last_radio), grown(old._last_rest)
        self.rounds, self.last_change_slot, self.record = old.rounds, old.last_change_slot, old.record
        self.record.grow(len(self.radio))
        self._before = old._before[0], grown(old._before[1]), grown(old._before[2])

    def open_round(self, powered: NDArray[np.bool_]) -> None:
        """A powered sensor takes its reading whether or not its firmware has a use for it."""
        self._open_rest = powered * (self._sample + self._sleep)
        self.rest += self._open_rest

    def switch(self, row: int, on: bool, share_of_round: float) -> None:
        """Power came or went with this much of an open round left to sleep through."""
        self.rest[row] += (1 if on else -1) * round(self._sleep * share_of_round)

    def change_battery(self, row: int, slot: int, radio_charge: int = 0, share_of_round: float = 0) -> None:
        """Of an open round, the old one gave `radio_charge`; the new one gives this share of its sleep."""
        sleep_left = round(self._sleep * share_of_round)
        self.earlier[row] = self.radio[row] + radio_charge + self.rest[row] - sleep_left
        self.last_change_slot = slot

    def close_round(self, radio_charge: NDArray[np.int64]) -> None:
        self.radio += radio_charge
        self._last_radio, self._last_rest = radio_charge, self._open_rest
        self.record.add(*self.last_round())
        self.rounds += 1
        if self.rounds == self._warmup:
            self._before = (self.rounds, self.radio.copy(), self.rest.copy())

    def spent_uc(self, row: int, radio_charge: int) -> int:
        """From the present battery, with `radio_charge` in the open round, and all of that round's sleep."""
        spent: int = self.radio.item(row) + radio_charge + self.rest.item(row) - self.earlier.item(row)
        return max(0, spent // PER_UC)

    def empty(self) -> NDArray[np.bool_]:
        return self.radio + self.rest - self.earlier >= self._battery

    def left_shares(self) -> NDArray[np.float64]:
        return np.asarray(1 - (self.radio + self.rest - self.earlier) / self._battery).clip(0)

    def last_round(self) -> tuple[NDArray[np.float64], NDArray[np.float64]]:
        """Radio µC in the round last closed, and that with its charge at rest, if it began with power."""
        return self._last_radio / PER_UC, (self._last_radio + self._last_rest) / PER_UC

    def read(self) -> tuple[int, NDArray[np.float64], NDArray[np.float64]]:
        """Rounds, radio µC and total µC since the warm-up; or since the start, until a round follows it."""
        rounds, by_radio, at_rest = self._before if self.rounds > self._warmup else (0, 0, 0)
        spent = self.radio - by_radio
        return self.rounds - rounds, spent / PER_UC, (spent + self.rest - at_rest) / PER_UC
