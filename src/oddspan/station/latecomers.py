"""What the gateways' repairs have lately brought, which says whether a verdict should wait for them."""

from typing import Final, NamedTuple

from oddspan.protocol.wire import Answer

LATE_ROUNDS: Final = 6
"""A sensor that has needed a repair in so many rounds in a row is waited for. A reboot takes fewer."""


class _Repair(NamedTuple):
    round: int
    missing: list[int]
    guests: list[int]
    """These two are as the repair began."""
    earlier: dict[int, int]
    brought: dict[int, int]
    """Each sensor with the number of rounds in a row in which a repair has brought it: before, and now."""


class Latecomers:
    def __init__(self) -> None:
        self._repairs: dict[int, _Repair] = {}
        self._settled: dict[int, tuple[list[int], list[int]]] = {}
        """By gateway: its latest repair, and its missing and guests when it had last ceased to look."""

    def note(self, answer: Answer) -> None:
        repair = self._repairs.get(answer.gateway)
        if not answer.mending:
            self._settled[answer.gateway] = answer.missing, answer.guests
        if repair and repair.round == answer.round:
            found = {*repair.missing}.difference(answer.missing) | {*answer.guests}.difference(repair.guests)
            repair.brought.update({sensor: repair.earlier.get(sensor, 0) + 1 for sensor in found})
        elif answer.mending and not (repair and repair.round > answer.round):
            earlier = repair.brought if repair and repair.round == answer.round - 1 else {}
            self._repairs[answer.gateway] = _Repair(answer.round, answer.missing, answer.guests, earlier, {})

    def sought(self, answer: Answer) -> int:
        """How many sensors it has newly lost."""
        missing, guests = self._settled.get(answer.gateway, ([], []))
        return len({*answer.missing}.difference(missing)) + len({*guests}.difference(answer.guests))

    def lacks_a_regular(self, gateway: int) -> bool:
        """One that is always late would else be in no verdict."""
        repair = self._repairs.get(gateway)
        return repair is not None and max(repair.earlier.values(), default=0) >= LATE_ROUNDS
