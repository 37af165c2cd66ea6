"""Which neighbours' radios a paced host may hear, when they play other revisions, files or logs. No I/O.

Letters cross between hosts, and a sensor's stamp is only a number. So a host keeps track of every revision
that may have written to its sensors' flash, though it may not know them all. If the log turns out to lack
one, as after a restore, its nodes are installed afresh, and until then no better informed host hears them.
"""

from collections.abc import Iterable, Sequence

from msgspec import structs

from oddspan.protocol.hostlink import Mark, Plays


class Marks:
    """`digests` are always those of the revisions that the host knows."""

    def __init__(self) -> None:
        self.held: list[Mark] = []
        """The last of its own history's, and all that are not."""
        self._neighbours: dict[int, Plays] = {}

    def add(self, marks: Iterable[Mark], digests: Sequence[bytes]) -> bool:
        """Returns whether the neighbours must be told."""
        before, every = self.held, sorted({*self.held, *marks})
        own = [mark for mark in every if mark.among(digests)]
        self.held = [*own[-1:], *(mark for mark in every if mark not in own)]
        return self.held != before

    def foreign(self, digests: Sequence[bytes]) -> bool:
        return not all(mark.among(digests) for mark in self.held)

    def note(self, host: int, plays: Plays) -> None:
        self._neighbours[host] = plays

    def admit(self, host: int, own: Plays, digests: Sequence[bytes], informed: bool) -> list[Mark] | None:
        """The neighbour's marks, or None if it must not be heard.

        The two must play the same. A host that is not `informed` by a station may be behind.
        """
        if (plays := self._neighbours.get(host)) is None:
            return []
        fitting = (
            mark.among(digests) or (mark.revision >= len(digests) and not informed) for mark in plays.marks
        )
        return plays.marks if structs.replace(plays, marks=own.marks) == own and all(fitting) else None
