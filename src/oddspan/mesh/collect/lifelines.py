"""A sensor that hears many neighbours, and is heard by few, searches for one that takes its cargo.

Invites alone would take hours to show it that one, as the neighbours send them in turn, and ever more rarely.
So once several have invited it in vain, it tries its *contacts*, the best neighbours as installed, a few in
each round. It stays with one that works, its *lifeline*, until its route or a planned way does again.
"""

from collections.abc import Collection, Sequence
from typing import Final

from msgspec import msgpack

from oddspan.mesh.routes import Neighbour

MOST_CONTACTS: Final = 32
_VAIN_INVITERS: Final = 5
"""It searches once so many have invited it since any cargo was last taken."""
_ROUND_WAYS: Final = 3
"""A neighbour listens in so many sweeps."""
_TRUSTED_ROUNDS: Final = 3
"""It searches on once its lifeline has failed in so many running."""


def pack_contacts(neighbours: list[Neighbour]) -> bytes:
    """Few sensors ever need them, and unpacked they would take much of a host's memory."""
    return msgpack.encode(neighbours)


class LifelineSearch:
    __slots__ = ("_contacts", "_lifeline", "_trusted_rounds", "_turns")

    def __init__(self, contacts: bytes) -> None:
        self._contacts = contacts
        self.end()

    def end(self) -> None:
        self._turns: tuple[Neighbour, ...] = ()
        """The senders of invites, and once it searches all others too. The next to be tried come first."""
        self._lifeline: tuple[Neighbour, ...] = ()
        self._trusted_rounds = 0

    def note_invite(self, sender: Neighbour) -> None:
        if sender not in self._turns and len(self._turns) < 2 * MOST_CONTACTS:
            self._turns = sender, *self._turns

    def ways(self, planned: Sequence[Neighbour]) -> list[Neighbour]:
        """For this round, if it searches. The planned ways have their turns too, as they may be back."""
        if len(self._turns) < _VAIN_INVITERS:
            return []
        if self._trusted_rounds:
            self._trusted_rounds -= 1
            return list(self._lifeline)
        contacts = msgpack.decode(self._contacts, type=list[Neighbour]) if self._contacts else []
        turns = tuple(dict.fromkeys([*self._turns, *contacts, *planned]))
        self._turns = turns[_ROUND_WAYS:] + turns[:_ROUND_WAYS]
        return list(turns[:_ROUND_WAYS])

    def note_takers(self, takers: Collection[int], planned: Sequence[Neighbour]) -> None:
        found = tuple(way for way in self._turns if way.node in takers and way not in planned)
        if found and len(self._turns) >= _VAIN_INVITERS:
            self._lifeline, self._trusted_rounds = found, _TRUSTED_ROUNDS
        else:
            self.end()
