"""Revisions on the gateway port. No I/O.

Each report says how far its peer knows the site's revisions, with a digest of them all. A station sends what
the peer lacks, or everything if the digest is not its log's. So a peer's own folder is only a first guess.
"""

from dataclasses import replace

from msgspec import structs

from oddspan.errors import DecodeError, UserError
from oddspan.net.port import GatewayToStation, Notice
from oddspan.site.files import SiteFiles
from oddspan.site.history import History
from oddspan.site.model import Site


class Dispatch:
    """A station's side."""

    def __init__(self, history: History) -> None:
        self._history, self._due = history, [0] * len(history.revisions)
        self._told: dict[int, int] = {}
        """How many revisions each connected peer has, or has been sent."""
        self._corrected: set[int] = set()

    def follow(self, history: History, earliest: int) -> None:
        """The new revisions are due in round `earliest`, unless their own is later."""
        self._due += [max(earliest, each.scripted or 0) for each in history.revisions[len(self._due) :]]
        self._history = history

    def hear(self, peer: int, report: GatewayToStation) -> bool:
        """Whether the peer's revisions are this log's, as far as both know them."""
        digests = self._history.digests
        sound = report.revision >= len(digests) or report.digest in (b"", digests[report.revision])
        if not sound and peer not in self._corrected:
            self._corrected.add(peer)
            self._told[peer] = 0
        self._told.setdefault(peer, report.revision + 1)
        return sound

    def lacks(self, report: GatewayToStation) -> bool:
        return report.revision + 1 < len(self._due)

    def drop(self, peer: int) -> None:
        self._told.pop(peer, None)
        self._corrected.discard(peer)

    def owed(self, peer: int) -> list[Notice]:
        revisions, first = self._history.revisions, self._told.get(peer, len(self._due))
        notices = []
        for revision in revisions[first:]:
            before = revisions[revision.number - 1].files.packed if revision.number else {}
            packed = {
                name: b"" if before.get(name) == data else data
                for name, data in revision.files.packed.items()
            }
            files = SiteFiles(revision.files.folder_name, packed)
            notices.append(Notice(structs.replace(revision, files=files), self._due[revision.number]))
            self._told[peer] = revision.number + 1
        return notices


class Follower:
    """A gateway's or a host's side."""

    def __init__(self, local: Site) -> None:
        self.history = History.begin(local)
        self.due = [0]
        """By revision, the round in which it takes effect."""

    def take(self, notices: list[Notice]) -> bool:
        """Returns whether they replace revisions that it had. Raises DecodeError."""
        replaced = False
        for notice in notices:
            history, revision, number = self.history, notice.revision, notice.revision.number
            if not 0 <= number <= len(self.due):
                raise DecodeError("a revision that does not follow the last")
            before = history.revisions[number - 1].files.packed if number else {}
            packed = {name: data or before.get(name, b"") for name, data in revision.files.packed.items()}
            if number < len(self.due) and packed == history.revisions[number].files.packed:
                continue
            revision = structs.replace(revision, files=SiteFiles(revision.files.folder_name, packed))
            earlier = replace(history, revisions=history.revisions[:number], sites=history.sites[:number])
            try:
                self.history = earlier.then(revision) if number else History.begin(history.local, revision)
            except UserError as error:
                raise DecodeError(f"an unfit revision: {error}") from error
            replaced |= number < len(self.due)
            self.due[number:] = [max([notice.due, *self.due[:number]]) if number else 0]
        return replaced

    def in_force(self, number: int) -> Site:
        """In this round."""
        return self.history.sites[sum(due <= number for due in self.due) - 1]
