"""Verdicts that cannot reach the replica's queue, kept in memory so that their damage pages all the same.

While the replica waits for its disk, they lie in its inbox, and are queued once the disk answers. A station
without a log cannot tell whose they are, so they are never saved: the log hears only of their pages.
"""

from collections.abc import Iterable
from concurrent.futures import Future

from oddspan.log.decision import Decision
from oddspan.log.draft import Draft, draft_of
from oddspan.log.node import ReplicaNode
from oddspan.log.order import End
from oddspan.log.queue import Queue
from oddspan.protocol.names import RoundName


class UnqueuedVerdicts:
    def __init__(self) -> None:
        self.queue: Queue | None = None
        """It stands for the replica's, unless it is None. Any thread may read it."""

    def follow(self, node: ReplicaNode, is_hung: bool, handed: Iterable[Decision]) -> None:
        """`handed` are those that the node has got since the last call. A step may have taken them since."""
        if not is_hung:
            self.queue = None
            return
        waiting = () if self.queue else node.unqueued()  # Read first, as a step moves them to the queue.
        queue = self.queue or node.copy_of_queue()
        for each in *waiting, *handed:
            queue.add(each if isinstance(each, Draft) else draft_of(each))
        self.queue = queue

    def keep(self, decision: Decision, last_loss: int | None = None) -> Future[bool]:
        """Without a log. As `Receipts.offer`, but no receipt ever comes. Its tick stands for its number."""
        before = End(decision.tick, RoundName(decision.clock, decision.tick - 1))
        self.queue = self.queue or Queue((), before)
        self.queue.add(draft_of(decision))
        return Future()
