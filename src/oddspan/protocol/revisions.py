"""Revisions on the gateway port. No I/O.

Each report says how far its peer knows the site's revisions, with a digest of them all. A station sends what
the peer lacks, or everything if the digest is not its log's. So a peer's own folder is only a first guess.
One that has more than the log, as after a restore, is told to forget the rest. A station that is alone cannot
tell that from having missed some, so it borrows them.
"""

import math
from collections.abc import Iterator, Mapping, Sequence
from dataclasses import dataclass
from itertools import accumulate
from typing import Final

from msgspec import structs

from oddspan.errors import DecodeError, UserError
from oddspan.protocol.messages import GatewayToStation, Notice, StationToGateway
from oddspan.site.files import FileName, SiteFiles
from oddspan.site.history import History, SiteRevision
from oddspan.site.model import Site

BATCH_BYTES: Final = 1 << 20
BATCH_REVISIONS: Final = 10
"""A reply takes no further revision once it has reached either."""
AHEAD_S: Final = 2.0
"""The leader's partner may tell a peer of a revision a moment before the leader has read it."""
LENDING_S: Final = 5.0
"""After so long without a batch, a station asks whichever peer is next."""
FROM_THE_START: Final = 0, b"none"
"""What a station without a log `wants`. No digest is so short."""


def slim(revisions: Sequence[SiteRevision], number: int) -> SiteRevision:
    """Without the files that are as in the one before."""
    files, before = revisions[number].files, revisions[number - 1].files.packed if number else {}
    packed = {name: b"" if before.get(name) == data else data for name, data in files.packed.items()}
    return structs.replace(revisions[number], files=SiteFiles(files.folder_name, packed))


def whole(revision: SiteRevision, before: Mapping[FileName, bytes]) -> SiteRevision:
    """Undoes `slim`, given the packed files of the one before."""
    packed = {name: data or before.get(name, b"") for name, data in revision.files.packed.items()}
    return structs.replace(revision, files=SiteFiles(revision.files.folder_name, packed))


def _batch(revisions: Sequence[SiteRevision], first: int) -> Iterator[SiteRevision]:
    """As many as fit in a message."""
    size = 0
    for number in range(first, min(first + BATCH_REVISIONS, len(revisions))):
        revision = slim(revisions, number)
        size += sum(map(len, revision.files.packed.values())) + len(revision.effect)
        if number > first and size > BATCH_BYTES:
            return
        yield revision


def _taken(history: History, revision: SiteRevision) -> History:
    """With this one of a batch as its last, unless it has that already. Raises DecodeError."""
    number = revision.number
    revision = whole(revision, history.revisions[number - 1].files.packed if number else {})
    if number < len(history.revisions) and revision.files.packed == history.revisions[number].files.packed:
        return history
    try:
        return history.first(number).then(revision) if number else History.begin(history.local, revision)
    except UserError as error:
        raise DecodeError(f"an unfit revision: {error}") from error


def lent(history: History, reply: StationToGateway) -> list[SiteRevision]:
    """What a peer with this history owes that station."""
    if reply.wants and history.has(*reply.wants):
        return list(_batch(history.revisions, reply.wants[0] + 1))
    return [history.revisions[0]] if reply.wants == FROM_THE_START else []


def beginning(history: History, report: GatewayToStation) -> History | None:
    """Revision 0 of that peer's log, if it has lent that or has this history's. Raises DecodeError."""
    if report.revisions and report.revisions[0].number == 0:
        return _taken(history, report.revisions[0])
    return history if report.revision == 0 and history.has(0, report.digest) else None


@dataclass
class _Peer:
    knows: int
    told: int
    """How many revisions it last reported, and how many it has or has been sent."""
    busy: bool = False
    """It has not reported since the last batch."""
    corrected: bool = False
    forgot: bool = False
    """Another station has had it forget some."""
    ahead_s: float | None = None
    """Since when it has had more than a log that is known to be whole."""
    cut: bool = False


class RevisionPush:
    """A station's side."""

    def __init__(self, history: History) -> None:
        self._history, self._due = history, [0] * len(history.revisions)
        self._peers: dict[int, _Peer] = {}

    def follow(self, history: History, earliest: int) -> None:
        """The new revisions are due in round `earliest`, unless their own is later."""
        self._due += [max(earliest, each.scripted or 0) for each in history.revisions[len(self._due) :]]
        self._history = history

    def extend(self, history: History) -> None:
        """By any further revisions, which are due at once."""
        if len(history.revisions) > len(self._due):
            self.follow(history, 0)

    def in_force(self, revision: int) -> None:
        """A saved round has it. So a peer that starts may install it at once, though it has no clock yet."""
        self._due[: revision + 1] = [0] * len(self._due[: revision + 1])

    def due_at_once(self, judged: int) -> None:
        """But for those that a script puts off, and that no saved round has."""
        self._due = [each.scripted or 0 for each in self._history.revisions]
        self.in_force(judged)

    def hear(self, index: int, report: GatewayToStation, now_s: float, whole: bool) -> bool:
        """Whether the peer's revisions are this log's, as far as both know them.

        Only a station that leads a pair knows that its log is `whole`, so it alone has the last word.
        """
        saved, knows = len(self._due), report.revision + 1
        peer, ahead = self._peers.setdefault(index, _Peer(knows, knows)), knows > saved
        sound = ahead or self._history.has(report.revision, report.digest)
        peer.forgot |= knows < peer.knows
        if whole and sound and not ahead:
            peer.corrected = False
            peer.told, peer.forgot = knows if peer.forgot else peer.told, False
        if not sound and not peer.corrected:
            peer.corrected, peer.told = True, 0
        elif sound:
            peer.told = min(max(peer.told, knows), saved)
        peer.ahead_s = (now_s if peer.ahead_s is None else peer.ahead_s) if ahead and whole else None
        if peer.ahead_s is not None and now_s - peer.ahead_s >= AHEAD_S:
            peer.cut, peer.ahead_s = True, None
        peer.knows, peer.busy = knows, False
        return sound

    def lacks(self, report: GatewayToStation) -> bool:
        return report.revision + 1 < len(self._due)

    def drop(self, index: int) -> None:
        self._peers.pop(index, None)

    def fill(self, index: int, reply: StationToGateway) -> None:
        """With what the peer is owed."""
        if (peer := self._peers.get(index)) is None:
            return
        revisions = self._history.revisions
        if peer.cut and peer.knows > len(revisions):
            reply.kept = len(revisions)
        batch = () if peer.busy else _batch(revisions, peer.told)
        reply.revisions = [Notice(each, self._due[each.number]) for each in batch]
        peer.told, peer.cut = peer.told + len(reply.revisions), False
        reply.more = peer.told < len(revisions)
        peer.busy = reply.more


class RevisionPull:
    """The revisions that a station without a pair has from its peers."""

    def __init__(self, logged: History) -> None:
        self.logged = self.history = logged
        """Those of its log; and those followed by the borrowed ones."""
        self.deposit_exchange: int | None = None
        self.last_loss: int | None = None
        """The deposit exchange's."""
        self._asking: int | None = None
        self._asked_s = -math.inf

    def follow(self, logged: History) -> None:
        self.logged = logged
        if not self.history.has(logged.site.revision, logged.digests[-1]) or not self.is_open:
            self.end()

    @property
    def is_open(self) -> bool:
        return self.history.site.revision > self.logged.site.revision

    def end(self) -> None:
        self.history, self.deposit_exchange, self.last_loss = self.logged, None, None

    def hear(self, index: int, report: GatewayToStation, now_s: float) -> None:
        """Raises DecodeError."""
        for revision in report.revisions:
            if revision.number == len(self.history.revisions):
                self.history, self.deposit_exchange, self._asked_s = (
                    _taken(self.history, revision),
                    index,
                    -math.inf,
                )
                self.last_loss = report.last_loss
        last = self.history.site.revision
        if report.revision > last:
            if report.running and now_s - self._asked_s > LENDING_S:
                self._asking, self._asked_s = index, now_s
        elif index == self.deposit_exchange and not (
            report.revision == last and self.history.has(last, report.digest)
        ):
            self.end()  # Other stations may have taken them back.

    def fill(self, index: int, reply: StationToGateway) -> None:
        if index == self._asking:
            reply.wants, self._asking = (self.history.site.revision, self.history.digests[-1]), None


class Follower:
    """A gateway's or a host's side."""

    def __init__(self, local: Site) -> None:
        self.history = History.begin(local)
        self.due = [0]
        """By revision, the round in which it takes effect."""

    def take(self, reply: StationToGateway) -> bool:
        """Returns whether that replaces revisions that it had. Raises DecodeError."""
        if replaced := reply.kept is not None and reply.kept < len(self.due):
            self.history, self.due = self.history.first(reply.kept or 1), self.due[: reply.kept]
        for notice in reply.revisions:
            if not 0 <= (number := notice.revision.number) <= len(self.due):
                break  # Another station has had it forget some. They come again once it has reported that.
            before, self.history = self.history, _taken(self.history, notice.revision)
            if self.history is before:
                continue
            replaced |= number < len(self.due)
            self.due[number:] = [max([notice.due, *self.due[:number]]) if number else 0]
        return replaced

    def due_by(self, tick: int) -> None:
        """For revisions whose rounds another clock may have counted. Only a script's hold under any."""
        pairs = zip(self.due, self.history.revisions, strict=True)
        self.due = list(accumulate((min(due, max(tick, each.scripted or 0)) for due, each in pairs), max))

    def in_force(self, number: int) -> Site:
        """In this round."""
        return self.history.sites[sum(due <= number for due in self.due) - 1]
