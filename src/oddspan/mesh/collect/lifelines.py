"""A sensor whose ways have all failed searches for a neighbour that takes its cargo.

Invites alone could take hours to show it one, as the neighbours send them in turn, and only if the gateway
can reach them. So meanwhile it tries its *contacts*, the best neighbours as installed, a few in
each round. One that works is its *lifeline*: one more way, until its route works again.

A search tries each way as soon as its cell comes. So two that search alike collide in every cell, and one
that has tried all its contacts in vain leaves some rounds to the others.
"""

from typing import Final

from msgspec import msgpack

from oddspan.mesh.mac.hopping import draw
from oddspan.mesh.routes import Neighbour

MOST_CONTACTS: Final = 32
SEARCH_ROUNDS: Final = 2
"""It searches once its value has been taken in none of so many."""
_ROUND_CONTACTS: Final = 6
"""More would not fit the sweeps in which all listen."""
_TRIED_ROUNDS: Final = SEARCH_ROUNDS + -(-MOST_CONTACTS // _ROUND_CONTACTS)
_MOST_RIVALS: Final = 4
"""In the end it searches in one round of so many. With more, a lone sensor would find its way late."""


def pack_contacts(neighbours: list[Neighbour]) -> bytes:
    """Few sensors ever need them, and unpacked they would take much of a host's memory."""
    return msgpack.encode(neighbours)


def contacts_to_try(packed: bytes, number: int) -> list[Neighbour]:
    """In that round. Each has its turn within a few."""
    contacts = msgpack.decode(packed, type=list[Neighbour]) if packed else []
    turns = max(1, -(-len(contacts) // _ROUND_CONTACTS))
    return contacts[number % turns :: turns]


def gives_way(sensor: int, number: int, missed: int) -> bool:
    """Whether it sits out that round's fallback, if its value was taken in none of the last `missed`."""
    return bool(draw(min(_MOST_RIVALS, 1 + missed // _TRIED_ROUNDS), sensor, number, missed))
