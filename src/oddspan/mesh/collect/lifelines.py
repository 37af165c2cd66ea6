"""A sensor whose ways have all failed searches for a neighbour that takes its cargo.

Invites alone could take hours to show it one, as the neighbours send them in turn, and only if the gateway
can reach them. So meanwhile it tries its *contacts*, the best neighbours as installed, a few in
each round. One that works is its *lifeline*: one more way, until its route works again.
"""

from typing import Final

from msgspec import msgpack

from oddspan.mesh.routes import Neighbour

MOST_CONTACTS: Final = 32
SEARCH_ROUNDS: Final = 2
"""It searches once its value has been taken in none of so many."""
_ROUND_CONTACTS: Final = 6
"""More would not fit the sweeps in which all listen."""


def pack_contacts(neighbours: list[Neighbour]) -> bytes:
    """Few sensors ever need them, and unpacked they would take much of a host's memory."""
    return msgpack.encode(neighbours)


def contacts_to_try(packed: bytes, number: int) -> list[Neighbour]:
    """In that round. Each has its turn within a few."""
    contacts = msgpack.decode(packed, type=list[Neighbour]) if packed else []
    turns = max(1, -(-len(contacts) // _ROUND_CONTACTS))
    return contacts[number % turns :: turns]
