"""Which of a station's disks is the present one, so that no two vote under one name.

`replace-station` gives a station's new disk the next *number*. A disk with an earlier one is never heard
again, as it could hold rounds whose loss was accepted.

A station that starts with lost data may also have left a disk behind, in a machine that will wake up. But
that disk may be put back, too. So it only makes the next *claim*, and a station with an earlier claim has no
vote until it has made a later one, and caught up.

Every station keeps the highest that it has heard of, and a new disk votes only once all have answered it so.
"""

from typing import NamedTuple

from msgspec import Struct, structs

from oddspan.log.record import Count


class Claim(NamedTuple):
    turn: Count = 0
    start: int = 0
    """Two machines may take the same turn."""


class Disks(Struct, frozen=True, array_like=True):
    own: Count = 0
    """The number of this disk."""
    latest: dict[str, Count] = {}
    """By station, where it is not 0."""
    claim: Claim = Claim()
    claims: dict[str, Claim] = {}

    def outdates(self, name: str, theirs: "Disks") -> bool:
        """Whether that disk of this station is known to have been replaced."""
        return theirs.own < self.latest.get(name, 0)

    def outbids(self, name: str, theirs: "Disks") -> bool:
        """Whether another disk of this station is known to have made a later claim than that one."""
        return theirs.claim < self.claims.get(name, Claim())

    def confirms(self, name: str, theirs: "Disks") -> bool:
        return theirs.claim == self.claims.get(name, Claim())

    def merged(self, *others: "Disks") -> "Disks":
        latest, claims = dict(self.latest), dict(self.claims)
        for other in others:
            latest |= {name: max(each, latest.get(name, each)) for name, each in other.latest.items()}
            claims |= {name: max(each, claims.get(name, each)) for name, each in other.claims.items()}
        return structs.replace(self, latest=latest, claims=claims)

    def adopted_by(self, name: str) -> "Disks":
        """An empty disk or a backup says that it has lost data, so it may be any station's present one."""
        return structs.replace(self, own=self.latest.get(name, 0))

    def claimed_by(self, name: str, start: int) -> "Disks":
        claim = Claim(self.claims.get(name, Claim()).turn + 1, start)
        return structs.replace(self, claim=claim, claims=self.claims | {name: claim})

    def replacing(self, *names: str) -> "Disks":
        return structs.replace(
            self, latest=self.latest | {name: self.latest.get(name, 0) + 1 for name in names}
        )
