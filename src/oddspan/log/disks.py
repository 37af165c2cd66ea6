"""Which of a station's disks is the present one.

`replace-station` gives a station's new disk the next number. Every station stores the highest that it has
heard of, and the new disk votes only once all have answered it. From then on an earlier disk is not heard.
It could hold rounds whose loss was accepted, or vote beside its replacement under the same name.
"""

from collections.abc import Iterable

from msgspec import Struct

from oddspan.log.record import Count


class Disks(Struct, frozen=True, array_like=True):
    own: Count = 0
    """The number of this disk."""
    latest: dict[str, Count] = {}
    """By station, where it is not 0."""

    def outdates(self, name: str, theirs: "Disks") -> bool:
        """Whether that disk of this station is known to have been replaced."""
        return theirs.own < self.latest.get(name, 0)

    def merged(self, others: Iterable["Disks"]) -> "Disks":
        latest = dict(self.latest)
        for other in others:
            latest |= {name: number for name, number in other.latest.items() if number > latest.get(name, 0)}
        return Disks(self.own, latest)

    def adopted_by(self, name: str) -> "Disks":
        """An empty disk or a backup says that it has lost data, so it may be any station's present one."""
        return Disks(self.latest.get(name, 0), self.latest)

    def replacing(self, names: Iterable[str]) -> "Disks":
        return Disks(self.own, self.latest | {name: self.latest.get(name, 0) + 1 for name in names})
