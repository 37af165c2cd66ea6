"""Which of a station's disks is the present one, so that no two vote under one name.

`replace-station` gives a station's new disk the next *number*. A disk with an earlier one is never heard
again, as it could hold rounds whose loss was accepted.

A rebuild from a backup forgets the later replacements, and gives their numbers out again. So each replacement
also adds a random mark to the *lineage*. Disks whose lineages have parted believe nothing of each other.
A backup has no number, nor has a station that the restored log never knew. But the lineage also tells whether
any disk holds records whose loss was accepted.

Any station that starts may have left a disk behind, in a machine that will wake up. But that disk may be put
back, too. So each start only makes the next *claim*, and a station with an earlier claim has no vote until it
has made a later one, and caught up.

Every station keeps the highest that it has heard of, and a new disk votes only once all voters answer it so.
"""

import secrets
from typing import Final, NamedTuple

from msgspec import Struct, structs

from oddspan.log.record import Count
from oddspan.log.replica import State

WHOLE: Final = 2**62
"""What is `kept` of a log that has lost only damaged notes. The other stations may be saving on."""


class Claim(NamedTuple):
    turn: Count = 0
    start: int = 0
    """Two machines may take the same turn."""


class Replacement(NamedTuple):
    mark: int
    kept: Count | None
    """If a loss was accepted, the size of the log that was left."""


class Disks(Struct, frozen=True, array_like=True):
    own: Count = 0
    """The number of this disk."""
    latest: dict[str, Count] = {}
    """By station, where it is not 0."""
    claim: Claim = Claim()
    claims: dict[str, Claim] = {}
    renewed: int | None = None
    """The last start in which this disk had lost data."""
    spared: dict[str, tuple[Count, int]] = {}
    """By station: a number, and the `renewed` of the disk it is for, which may catch up before it hears."""
    lineage: tuple[Replacement, ...] = ()
    rejected: bool = False
    """This disk has lost data, and the last stations that it met held a log that does not go with its own."""
    upgraded: tuple[str, ...] = ()
    """The stations that have run a release which follows a change of membership."""

    @property
    def last_loss(self) -> int:
        """The mark of the last replacement that accepted a loss, or 0."""
        return next((each.mark for each in reversed(self.lineage) if each.kept is not None), 0)

    @property
    def earlier_losses(self) -> tuple[int, ...]:
        """What `last_loss` has been before."""
        return (0, *(each.mark for each in self.lineage if each.kept is not None))[:-1]

    def parted_from(self, theirs: "Disks") -> bool:
        return any(mine != other for mine, other in zip(self.lineage, theirs.lineage, strict=False))

    def gave_up(self, theirs: "Disks", state: State, votes: bool = True) -> bool:
        """Whether that log goes on beyond a loss that it knows nothing of.

        That of a sound voter may: it was heard when the loss was accepted, or else its disk was replaced.
        """
        kept = (each.kept for each in self.lineage[len(theirs.lineage) :] if each.kept is not None)
        return (state.lost or not votes) and any(size < state.saved.size for size in kept)

    def outdates(self, name: str, theirs: "Disks", lost: bool = False) -> bool:
        """Whether that disk cannot be this station's present one. It may say that it has `lost` data."""
        latest = self.latest.get(name, 0)
        earlier = theirs.own < latest and self.spared.get(name) != (latest, theirs.renewed)
        return self.parted_from(theirs) or (earlier and not lost)

    def outbids(self, name: str, theirs: "Disks") -> bool:
        """Whether another disk of this station is known to have made a later claim than that one."""
        return theirs.claim < self.claims.get(name, Claim())

    def confirms(self, name: str, theirs: "Disks") -> bool:
        return theirs.claim == self.claims.get(name, Claim())

    def merged(self, *others: "Disks") -> "Disks":
        latest, claims, spared = dict(self.latest), dict(self.claims), dict(self.spared)
        for other in others:
            latest |= {name: max(each, latest.get(name, each)) for name, each in other.latest.items()}
            claims |= {name: max(each, claims.get(name, each)) for name, each in other.claims.items()}
            spared |= {name: max(each, spared.get(name, each)) for name, each in other.spared.items()}
        lineage = max((each.lineage for each in (self, *others)), key=len)
        upgraded = tuple(sorted({name for each in (self, *others) for name in each.upgraded}))
        return structs.replace(
            self, latest=latest, claims=claims, spared=spared, lineage=lineage, upgraded=upgraded
        )

    def adopted_by(self, name: str) -> "Disks":
        """An empty disk or a backup says that it has lost data, so it may be any station's present one."""
        return structs.replace(self, own=self.latest.get(name, 0))

    def claimed_by(self, name: str, start: int) -> "Disks":
        claim = Claim(self.claims.get(name, Claim()).turn + 1, start)
        upgraded = tuple(sorted({*self.upgraded, name}))
        return structs.replace(self, claim=claim, claims=self.claims | {name: claim}, upgraded=upgraded)

    def sparing(self, starts: dict[str, int]) -> "Disks":
        spared = {name: (self.latest[name], start) for name, start in starts.items()}
        return structs.replace(self, spared=self.spared | spared)

    def replacing(self, *names: str, kept: int | None = None) -> "Disks":
        latest = self.latest | {name: self.latest.get(name, 0) + 1 for name in names}
        lineage = *self.lineage, Replacement(secrets.randbits(62), kept)
        return structs.replace(self, latest=latest, lineage=lineage)
