"""Which absent gateways' meshes, or *adopted meshes*, a gateway serves. The stations name them.

An adopted mesh's sensors may have lost their power with its gateway. A trunk that waited for them would
only delay the verdicts, so an adopted mesh that does not answer is set aside, and tried again now and then.
Its trial lasts for as long as the deputy hears ever more adopted sensors, since it may lie beyond those.
"""

from collections.abc import Container, Iterable, Mapping
from typing import Final

_TRIAL_ROUNDS: Final = 16
_RETRY_ROUNDS: Final = 64
_POLITE_ROUNDS: Final = 3
"""For so long a sensor stays with a gateway that it still hears. It may have the stations back soon."""
_PARTING_ROUNDS: Final = 6
"""For so long it goes on collecting from an adopted mesh whose gateway is back. Its last mends may yet
arrive.
"""


class AdoptedMeshes:
    """A mesh goes by its gateway's row."""

    def __init__(self, served: Iterable[int], number: int) -> None:
        self._named = dict.fromkeys(served, number)
        self.parting: dict[int, int] = {}
        """Each of these two says since which round."""
        self._heard: dict[int, int] = {}
        """The last round in which each has answered."""
        self._tried: dict[int, int] = {}
        """The round from which each one's trials count."""
        self._most_sensors = 0
        """That it has heard of them all in one round, since they were named."""

    def review(self, number: int, named: list[int], served: Container[int], heard: Mapping[int, int]) -> None:
        """`heard` says how many sensors have answered in each mesh that has any."""
        if self._named.keys() != {*named}:
            self._most_sensors = 0
        parting = dict.fromkeys(self._named, number) | self.parting
        self.parting = {
            row: since
            for row, since in parting.items()
            if row not in named and row in served and number < since + _PARTING_ROUNDS
        }
        self._named = {row: self._named.get(row, number) for row in named}
        self._heard = {row: self._heard[row] for row in named if row in self._heard}
        self._heard |= dict.fromkeys(heard.keys() & named, number)
        sensors = sum(heard.get(row, 0) for row in named)
        advances, self._most_sensors = sensors > self._most_sensors, max(sensors, self._most_sensors)
        self._tried = {
            row: number if row in heard or (advances and row in served) else self._tried.get(row, since)
            for row, since in self._named.items()
        }

    def served(self, number: int) -> tuple[int, ...]:
        tried = (row for row in self._named if self._silence(row, number) % _RETRY_ROUNDS < _TRIAL_ROUNDS)
        return tuple(sorted((*tried, *self.parting)))

    def on_trial(self, number: int) -> bool:
        return any(self._heard.get(row) != number for row in self.served(number))

    def unheard(self) -> list[int]:
        return sorted(self._named.keys() - self._heard.keys())

    def polite(self, number: int) -> list[int]:
        return [row for row, since in self._named.items() if number < since + _POLITE_ROUNDS]

    def _silence(self, row: int, number: int) -> int:
        return number - self._tried.get(row, self._named[row])
