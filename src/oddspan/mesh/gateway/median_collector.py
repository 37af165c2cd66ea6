"""A gateway's part in the archive: it hands its sensors' medians on, and orders those that have not come.

A sensor *owes* from its turn on, until a note of it joins up with the medians that the gateway has had, and
leaves none behind. A turn that the gateway has missed counts too. So one rule mends a lost note, a sensor
that was cut off, and an outage of the gateway.
"""

from collections.abc import Container, Iterable, Set
from contextlib import suppress
from itertools import islice
from typing import Final

from msgspec import Struct

from oddspan.errors import DecodeError
from oddspan.mesh.collect.cargo import Notes, Topic
from oddspan.mesh.config.versions import MeshConfig
from oddspan.mesh.median_notes import DailyTurns, MedianRun, order_for

_PATIENT_ROUNDS: Final = 8
"""A note is awaited for so long after its turn or its order, and twice as long after each order in vain."""
_MOST_DOUBLINGS: Final = 4
_ORDERS_A_DAY: Final = 4
"""For each sensor, at most. So all have caught up within a day of a week's outage."""


class MedianLedger(Struct, array_like=True):
    """In the gateway's flash."""

    through: dict[int, int] = {}
    """By sensor, the block up to which it has handed on all."""
    owing: set[int] = set()
    round: int | None = None
    """The last whose turns it has noted."""


class MedianCollector:
    def __init__(self, ledger: MedianLedger | None, round_slots: int) -> None:
        """A rival protocol's gateway has no ledger, as its sensors take no medians."""
        self._ledger, self._turns = ledger or MedianLedger(), DailyTurns.of(round_slots)
        self._is_on = ledger is not None
        self.came: dict[int, bytes] = {}
        """By sensor, the notes for its next Answer."""
        self._told: dict[int, bytes] = {}
        """Those of this round."""
        self._awaited: dict[int, tuple[int, int]] = {}
        """By sensor: until which round, and how many orders have brought nothing."""
        self._answered: set[int] = set()
        """The sensors that have come up to date in this round."""

    def take(self, notes: Notes, config: MeshConfig) -> None:
        for (topic, sensor), body in notes.items():
            if topic == Topic.MEDIANS and self._told.get(sensor) != body:
                with suppress(DecodeError):
                    versions = [each.version + each.letters for each in MedianRun.decode(body).medians]
                    # A version that it does not know came from a gateway that learnt of its revision sooner.
                    want = config.expected([sensor])[sensor]
                    if want and max(versions, default=0) <= want.calibration.version:
                        self.came[sensor] = body

    def note_told(self) -> None:
        """What has come is now with its host, which keeps it until the stations have saved it."""
        ledger = self._ledger
        for sensor, body in self.came.items():
            medians, since, more = MedianRun.decode(body)
            joins = since is None or since <= ledger.through.get(sensor, since - 1)
            if joins and medians:
                ledger.through[sensor] = medians[-1].block
            self._awaited.pop(sensor, None)
            if joins and not more:
                ledger.owing.discard(sensor)
                self._answered.add(sensor)
            else:
                ledger.owing.add(sensor)
        self._told, self.came = self._told | self.came, {}

    def review(self, number: int, own: Set[int], config: MeshConfig) -> None:
        """At the end of each round."""
        ledger, turns = self._ledger, self._turns
        first = number if ledger.round is None else min(ledger.round + 1, number)
        if self._is_on and number >= turns.first:
            passed = [
                sensor
                for sensor in own
                if (number - turns.first - sensor) % turns.day_rounds <= number - first
            ]
            gauges = config.resolutions(each for each in passed if turns.next(each, first) <= number)
            owing = gauges.keys() - self._answered
            self._awaited |= dict.fromkeys(owing - ledger.owing, (number + _PATIENT_ROUNDS, 0))
            ledger.owing = {sensor for sensor in ledger.owing | owing if sensor in own}
        ledger.round, self._told, self._answered = number, {}, set()

    def due(self, number: int, own: Set[int], missing: Container[int]) -> set[int]:
        """The sensors that should get an order now. One that is missing gets it when it is back."""
        reached = (sensor for sensor in sorted(self._ledger.owing) if sensor in own and sensor not in missing)
        overdue = (sensor for sensor in reached if self._is_overdue(sensor, number))
        return set(islice(overdue, 1 + _ORDERS_A_DAY * len(own) // self._turns.day_rounds))

    def _is_overdue(self, sensor: int, number: int) -> bool:
        return sensor not in self.came and self._awaited.get(sensor, (0, 0))[0] <= number

    def order(self, sensor: int) -> int:
        return order_for(self._ledger.through.get(sensor))

    def note_sent(self, number: int, sensors: Iterable[int]) -> None:
        for sensor in sensors:
            tries = self._awaited.get(sensor, (0, 0))[1]
            self._awaited[sensor] = number + (_PATIENT_ROUNDS << min(tries, _MOST_DOUBLINGS)), tries + 1
