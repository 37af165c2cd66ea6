"""A station's part in revisions: following those of its log, and proposing the next."""

import logging
import threading
import time
from collections.abc import Callable
from concurrent.futures import Future, InvalidStateError
from contextlib import suppress
from typing import Final

from msgspec import structs

from oddspan.api.backend import Conflict, Unavailable
from oddspan.errors import LastingError, UserError
from oddspan.log.database import StoreError
from oddspan.log.node import ReplicaNode
from oddspan.log.record import ANOTHER_SITE
from oddspan.log.revisions import notes_of, read_revisions
from oddspan.net.config import Cluster
from oddspan.site.files import SiteFiles
from oddspan.site.history import AT_A_START, History, SiteRevision
from oddspan.site.load import settings_of
from oddspan.site.model import Site
from oddspan.station.setup import follows_revisions

log = logging.getLogger(__name__)

SCRIPT_LEAD_ROUNDS: Final = 4
"""A `revisions/ROUND/` is proposed this early, so that every host has it in time."""


class Revisions:
    """Any thread may use it, but only `known` is sure not to block."""

    def __init__(self, node: ReplicaNode, local: Site, cluster: Cluster | None = None) -> None:
        self.known = History.begin(local)
        """As last read. Until the log's revision 0 is, the folder stands in for it."""
        self.saved = 0
        """How many revisions have been read from the log."""
        self.behind = False
        """When it was last tended, the log could not be read, and may have had more."""
        self.warning: str | None = None
        """That the folder has edits which no revision holds, or the cluster file too few gateways."""
        self.clock_error_s: Callable[[], float] = lambda: 0
        """How far this machine's clock is ahead of the other stations'."""
        self._node, self._cluster = node, cluster
        self._notes = 0
        self._lock = threading.Lock()
        self._own: Future[SiteRevision] | None = None
        self._faulty_script = self._compared = self._matched = False

    def history(self) -> History:
        """With the revision of every round that this station has saved or holds. Raises StoreError."""
        return self._read(self._node.status.notes)

    def _read(self, notes: int) -> History:
        with self._lock:
            if notes > self._notes:
                for revision in read_revisions(self._node.reader, self.saved):
                    known = self.known
                    self.known = known.then(revision) if self.saved else History.begin(known.local, revision)
                    self.saved += 1
                    self._compared = False
                self._notes = notes
            return self.known

    def propose(
        self,
        files: SiteFiles,
        base: int,
        comment: str,
        operator: str = "",
        bar: str | None = None,
        saved_ms: int | None = None,
    ) -> Future[SiteRevision]:
        """Save these files as the revision after `base`. One whose future is cancelled may still be saved.

        Raises UserError if they are unfit or change nothing. Conflict comes at once or from the future.
        The future raises Barred if the note with the id `bar` is saved first.
        With `saved_ms` it is one that a restore has lost. That keeps its time, and need change nothing.
        """
        history = self.history()
        if base >= self.saved:
            raise Unavailable(f"this station does not have revision {base}")
        if base < self.saved - 1:
            raise _conflict(history.revisions[base + 1])
        self._require_playable()
        revision = structs.replace(history.draft(files, comment), operator=operator)
        if settings_of(files).has_fed_channels and self._cluster and not self._cluster.feed:
            raise UserError(
                "this cluster has no feed beside a mesh, so no channel can be fed; set feed = true in the"
                " cluster file and restart the stations, or stop `up` and start it with the edited site"
            )
        if not revision.changes and saved_ms is None:
            raise UserError(f"nothing differs from revision {base}")
        revision = self._dated(revision)
        if saved_ms is not None:
            revision = structs.replace(revision, saved_ms=min(saved_ms, revision.saved_ms or 0))
        return self._save(revision, bar)

    def tend(self, horizon: int, folder_as: int | None = None) -> History | None:
        """Propose what is due, and return the history if rounds may be judged under it.

        Due are revision 0, the folder as revision `folder_as`, and each of its `revisions/` before round
        `horizon`. Every station proposes them, and the log keeps one. Raises UserError for a wrong folder.
        """
        status = self._node.status  # Only once: a later one may serve with notes that have not been read.
        try:
            history, self.behind = self._read(status.notes), False
        except StoreError:
            history, self.behind = self.known, True
        else:
            if status.serving and not (self._own and not self._own.done()):
                revision = self._next(history, horizon, folder_as)
                self._own = self._save(revision) if revision else None
        if self.saved <= (folder_as or 0):
            return None
        if not self._compared:
            self._compare(history)
        return history

    def _next(self, history: History, horizon: int, folder_as: int | None) -> SiteRevision | None:
        local, identity = history.local, self._node.status.identity
        if not self.saved:
            if identity and identity.site != local.fingerprint:
                raise LastingError(f"{self._node.reader.path.parent} {ANOTHER_SITE}")
            return history.revisions[0]
        if self.saved <= (folder_as or 0):
            self._require_playable()
            return self._dated(history.draft(history.folder_files(), AT_A_START))
        if next(history.unplayed(), horizon) < horizon and not self._faulty_script:
            try:
                self._require_playable()
                return history.next_scripted()
            except UserError as error:
                log.warning("%s; neither it nor a later one is played", error)
                self._faulty_script = True
        return None

    def _compare(self, history: History) -> None:
        history.require_round(history.local)
        self._compared, self._matched = True, self._matched or history.has_folder()
        self.warning = None
        if not self._matched:
            self.warning = f"{history.local.folder} has edits that are not in force; see `oddspan revise`"

    def _require_playable(self) -> None:
        if (cluster := self._cluster) and not (cluster.gateways or follows_revisions(cluster.protocol)):
            raise UserError(f"this cluster plays the protocol {cluster.protocol}, which follows no revisions")

    def _dated(self, revision: SiteRevision) -> SiteRevision:
        return structs.replace(revision, saved_ms=round(1000 * (time.time() - self.clock_error_s())))

    def _save(self, revision: SiteRevision, bar: str | None = None) -> Future[SiteRevision]:
        outcome: Future[SiteRevision] = Future()
        notes = notes_of(revision)

        def submit(index: int) -> None:
            step = self._node.submit(*notes[index], bar)
            outcome.add_done_callback(lambda _: step.cancel())
            step.add_done_callback(
                lambda _: None if step.cancelled() else proceed(index + 1, step.exception())
            )

        def proceed(index: int, error: BaseException | None) -> None:
            if index < len(notes) and not error:
                return submit(index)
            with suppress(InvalidStateError):
                if error:
                    return outcome.set_exception(error)
                try:
                    saved = next(read_revisions(self._node.reader, revision.number))
                except (StoreError, StopIteration):
                    return outcome.set_exception(Unavailable("this station cannot read its log"))
                if saved == structs.replace(revision, saved_ms=saved.saved_ms):
                    return outcome.set_result(saved)
                return outcome.set_exception(_conflict(saved))

        submit(0)
        return outcome


def _conflict(winner: SiteRevision) -> Conflict:
    comment = f" ({winner.comment})" if winner.comment else ""
    return Conflict(f"someone else has saved revision {winner.number}{comment}; compare with that first")
