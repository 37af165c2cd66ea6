"""Whose readings a pass counted, worked out from the trunk nodes' rolls and from nothing else.

A trunk node sends its roll until the gateway confirms it, and after that only what changes. So a healthy
round spends no bytes on coverage, yet silence about a roll is trusted only while both ends are known to
hold the same one.
"""

from collections.abc import Iterable
from dataclasses import dataclass

from oddspan.mesh.messages import News, Roll


@dataclass(frozen=True)
class Coverage:
    heard: frozenset[int]
    blank: frozenset[int]
    """Those of `heard` that had no reading."""
    keepers: dict[int, Roll]
    repeats: dict[int, frozenset[int]]
    """For a trunk node, the sensors that another has counted too. The pass's summaries are then useless."""

    def holders(self, sensors: frozenset[int]) -> dict[int, frozenset[int]]:
        if sensors.isdisjoint(self.heard):
            return {}
        found = {keeper: sensors & (roll.held | roll.blank) for keeper, roll in self.keepers.items()}
        return {keeper: own for keeper, own in found.items() if own}


class Census:
    def __init__(self, gateway: int) -> None:
        self._gateway = gateway
        self._rolls: dict[int, Roll] = {}
        self._last: Coverage | None = None

    def count(self, own: Roll, news: Iterable[News]) -> Coverage | None:
        """None if a roll is unknown or in doubt, so that all must be sent whole."""
        rolls, changed, doubtful = self._rolls, set(), False
        for item in news:
            if item.keeper in changed or not (item.whole or item.keeper in rolls):
                doubtful = True
            else:
                rolls[item.keeper] = item.roll if item.whole else rolls[item.keeper] ^ item.roll
            changed.add(item.keeper)
        if doubtful:
            rolls.clear()
        if changed or self._last is None or own != rolls.get(self._gateway):
            rolls[self._gateway] = own
            self._last = None if doubtful else self._walk()
        return self._last

    def _walk(self) -> Coverage | None:
        heard: set[int] = set()
        blank: set[int] = set()
        keepers: dict[int, Roll] = {}
        repeats: dict[int, frozenset[int]] = {}
        queue = [self._gateway]
        for keeper in queue:
            if keeper in keepers or keeper not in self._rolls:
                return None
            keepers[keeper] = roll = self._rolls[keeper]
            members = roll.held | roll.blank
            if not heard.isdisjoint(members):
                repeats[keeper] = members & heard
            heard |= members
            blank |= roll.blank
            queue += sorted(roll.limbs)
        return Coverage(frozenset(heard), frozenset(blank), keepers, repeats)
