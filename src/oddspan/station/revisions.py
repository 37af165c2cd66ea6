"""A station's part in revisions: following those of its log, and proposing the next."""

import logging
import threading
from concurrent.futures import Future, InvalidStateError
from contextlib import suppress
from typing import Final

from oddspan.api.backend import Conflict, Unavailable
from oddspan.errors import UserError
from oddspan.log.node import ReplicaNode
from oddspan.log.revisions import notes_of, read_revisions
from oddspan.log.store import StoreError
from oddspan.site.files import SiteFiles
from oddspan.site.history import History, Revision
from oddspan.site.model import Site

log = logging.getLogger(__name__)

SCRIPT_LEAD_ROUNDS: Final = 4
"""A `revisions/ROUND/` is proposed this early, so that every host has it in time."""


class Revisions:
    """Any thread may use it, but only `known` is sure not to block."""

    def __init__(self, node: ReplicaNode, local: Site) -> None:
        self.known = History.begin(local)
        """As last read. Until the log's revision 0 is, the folder stands in for it."""
        self.saved = 0
        """How many revisions have been read from the log."""
        self._node = node
        self._notes = 0
        self._lock = threading.Lock()
        self._own: Future[Revision] | None = None
        self._faulty_script = False

    def history(self) -> History:
        """With the revision of every round that this station has saved or holds. Raises StoreError."""
        with self._lock:
            if (notes := self._node.status.notes) != self._notes:
                for revision in read_revisions(self._node.reader, self.saved):
                    known = self.known
                    self.known = known.then(revision) if self.saved else History.begin(known.local, revision)
                    self.saved += 1
                self._notes = notes
            return self.known

    def propose(self, files: SiteFiles, base: int, comment: str) -> Future[Revision]:
        """Save these files as the revision after `base`. One whose future is cancelled may still be saved.

        Raises UserError if they are unfit or change nothing. Conflict comes at once or from the future.
        """
        history = self.history()
        if base >= self.saved:
            raise Unavailable(f"this station does not have revision {base}")
        if base < self.saved - 1:
            raise _conflict(history.revisions[base + 1])
        revision = history.draft(files, comment)
        if not revision.changes:
            raise UserError(f"nothing differs from revision {base}")
        return self._save(revision)

    def tend(self, horizon: int) -> None:
        """Propose revision 0, or the next of the folder's `revisions/` whose round is before `horizon`.

        Every station does so, and the log keeps one. Raises UserError if the log is another site's.
        """
        status = self._node.status
        try:
            history = self.history()
        except StoreError:
            return
        if not (status.serving and status.identity) or (self._own and not self._own.done()):
            return
        if not self.saved:
            if fault := status.identity.mismatch(history.local.fingerprint, status.identity.stations):
                raise UserError(f"{self._node.reader.path.parent} {fault}")
            self._own = self._save(history.revisions[0])
        elif next(history.unplayed(), horizon) < horizon and not self._faulty_script:
            try:
                revision = history.next_scripted()
            except UserError as error:
                log.warning("%s; neither it nor a later one is played", error)
                self._faulty_script = True
            else:
                self._own = self._save(revision) if revision else None

    def _save(self, revision: Revision) -> Future[Revision]:
        outcome: Future[Revision] = Future()
        notes = notes_of(revision)

        def submit(index: int) -> None:
            step = self._node.submit(*notes[index])
            outcome.add_done_callback(lambda _: step.cancel())
            step.add_done_callback(lambda _: None if step.cancelled() else proceed(index + 1))

        def proceed(index: int) -> None:
            if index < len(notes):
                return submit(index)
            with suppress(InvalidStateError):
                try:
                    saved = next(read_revisions(self._node.reader, revision.number))
                except (StoreError, StopIteration):
                    return outcome.set_exception(Unavailable("this station cannot read its log"))
                if saved == revision:
                    return outcome.set_result(revision)
                return outcome.set_exception(_conflict(saved))

        submit(0)
        return outcome


def _conflict(winner: Revision) -> Conflict:
    comment = f" ({winner.comment})" if winner.comment else ""
    return Conflict(f"someone else has saved revision {winner.number}{comment}; compare with that first")
