"""The feed's own copy of the site's revisions, from which a log gets back those that a restore has lost.

The gauges are still those of the lost revisions, so under the log's they would get wrong baselines. While the
log lacks any revision that the copy has, the feed therefore only spools. `oddspan recover-revisions` ends
that: it saves them all again with their own times, or gives them all up. See journal/lost-revisions.md.
"""

from collections.abc import Sequence
from itertools import takewhile

from msgspec import Struct, msgpack, structs

from oddspan.feed.spool import FeedSpool
from oddspan.protocol.kept import KeptRevisions
from oddspan.protocol.revisions import slim, whole
from oddspan.site.history import History, SiteRevision, digest_after
from oddspan.site.model import SiteSide
from oddspan.site.revised import RevisedSite


class Loss(Struct, frozen=True):
    """How a leader's log differs from the copy. The feed leaves this in its spool for the command."""

    base: int
    digest: bytes
    """These two are of the log's latest revision."""
    in_force: bytes
    """The digest of that one's files."""
    lost: list[SiteRevision]
    """Those that are yet to be saved again."""
    newer: list[SiteRevision]
    """Those that have been saved since the restore, without them."""

    def to_save(self, with_newer: bool) -> list[SiteRevision]:
        """The newer ones follow only if they differ from where the lost ones end."""
        last = self.lost[-1].files.digest if self.lost else self.in_force
        differs = self.newer and self.newer[-1].files.digest != last
        return [*self.lost, *(self.newer if with_newer and differs else ())]

    def settle(self, spool: FeedSpool, saved: Sequence[SiteRevision]) -> None:
        """Lets the feed go on once the log has these further revisions. Call it before they are saved."""
        digest = self.digest
        for revision in saved:
            digest = digest_after(digest, revision)
        with spool.transaction():
            spool.remember("settled", digest)


class RevisionCopy:
    """Change it only within a transaction."""

    def __init__(self, spool: FeedSpool) -> None:
        self._spool, self._db = spool, spool.db
        self._digests = [
            digest for (digest,) in self._db.execute("SELECT digest FROM revisions ORDER BY number")
        ]
        self._told = b""
        self.standstill: str | None = None
        if spool.state.log and not self._digests:
            self._take_over(KeptRevisions(spool.path.parent))

    def _take_over(self, kept: KeptRevisions) -> None:
        """Up to 0.4.1 only the link kept them. Its file is as old as the last, which 0.4.0 did not date."""
        state, content = self._spool.state, kept.content
        if content.log != state.log or not content.revisions:
            return
        *earlier, last = content.revisions
        if last.saved_ms is None and not state.intervals:
            last = structs.replace(last, saved_ms=round(1000 * kept.written_s))
            self._spool.remember("last saved", (last.saved_ms, content.digests[-1]))
        self._store(content.digests, [None, *earlier, last])

    def admits(self, history: History, leads: bool) -> bool:
        """Whether the feed may go by that history, which the copy then becomes."""
        pairs = takewhile(lambda pair: pair[0] == pair[1], zip(self._digests, history.digests, strict=False))
        common = sum(1 for _ in pairs)
        if 0 < common < len(self._digests):
            if not (leads and self._is_settled(history, common)):
                self._stand_still(common)
                return False
            self._rename(history, common)
        if self.standstill or tuple(self._digests) != history.digests:
            self._db.execute("DELETE FROM memory WHERE name IN ('loss', 'settled')")
            self._store(
                history.digests, [slim(history.revisions, n) for n in range(common, len(history.digests))]
            )
        self.standstill, self._told = None, b""
        return True

    def _store(self, digests: Sequence[bytes], last: Sequence[SiteRevision | None]) -> None:
        first, self._digests = len(digests) - len(last), [*digests]
        self._db.execute("DELETE FROM revisions WHERE number >= ?", (first,))
        rows = ((n, digests[n], msgpack.encode(each)) for n, each in enumerate(last, first))
        self._db.executemany("INSERT INTO revisions VALUES (?, ?, ?)", rows)

    def _twins(self, history: History, common: int) -> list[tuple[SiteRevision, int | None]]:
        """Each lost revision, and the number of the log's next one with the same files, if there is any."""
        found = list[tuple[SiteRevision, int | None]]()
        revision = history.revisions[common - 1]
        first = common
        sql = "SELECT body FROM revisions WHERE number >= ? ORDER BY number"
        for (body,) in self._db.execute(sql, (common,)).fetchall():
            revision = whole(msgpack.decode(body, type=SiteRevision), revision.files.packed)
            same = (
                each.number
                for each in history.revisions[first:]
                if each.files.packed == revision.files.packed
            )
            found.append((revision, twin := next(same, None)))
            first = first if twin is None else twin + 1
        return found

    def _stand_still(self, common: int) -> None:
        last = len(self._digests) - 1
        which = f"revision {last}" if common == last else f"revisions {common} to {last}"
        self.standstill = (
            f"the feed judges nothing, as the log lacks the site's {which}; its records wait in the spool."
            f" After a restore, run `oddspan recover-revisions {self._spool.path.parent} --to URL` on the"
            " feed's machine"
        )

    def _is_settled(self, history: History, common: int) -> bool:
        """By the command, or as a leader's log has the very revisions again. Otherwise it notes the loss."""
        if self._spool.recall("settled", bytes) in history.digests:
            return True
        if self._told != history.digests[-1]:
            self._told, twins = history.digests[-1], self._twins(history, common)
            back = [*takewhile(lambda number: number is not None, (twin for _, twin in twins))]
            lost = [revision for revision, _ in twins[len(back) :]]
            newer = [each for each in history.revisions[common:] if each.number not in back]
            latest = history.revisions[-1]
            self._spool.remember("loss", Loss(latest.number, self._told, latest.files.digest, lost, newer))
            return not (lost or newer)
        return False

    def _rename(self, history: History, common: int) -> None:
        """The rounds of a lost revision go by its twin. Without one, the revision before it goes on."""
        names, number, site = {}, common - 1, history.sites[common - 1]
        site, successions = site.whole if isinstance(site, SiteSide) else site, {}
        for revision, twin in self._twins(history, common):
            number = twin or number
            site = RevisedSite(revision.files, site, history.local, effect=revision.effect)
            successions[revision.number] = site, history.sites[number]
            names[self._digests[revision.number]] = history.digests[number]
            if twin:
                renamed = history.digests[twin], self._digests[revision.number]
                self._db.execute("UPDATE OR REPLACE labels SET digest = ? WHERE digest = ?", renamed)
        self._spool.medians.pass_on(names.keys(), successions, history)
        state = self._spool.state
        state.intervals = [(first, names.get(digest, digest)) for first, digest in state.intervals]
