"""A station's side of a feed: its verdicts go into the queue in order, and receipts go back. No I/O."""

from collections import deque
from collections.abc import Callable
from concurrent.futures import Future

from oddspan.api.backend import Wanted
from oddspan.errors import DecodeError
from oddspan.log.decision import Decision
from oddspan.port.fed import Fed, Receipt
from oddspan.station.config_sync import ConfigSync


class Intake:
    def __init__(self, config: ConfigSync) -> None:
        self.fed: Fed | None = None
        """The last report, while a feed is connected. Any thread may read it."""
        self.receipt: Receipt | None = None
        self._config, self._peer, self._wanted = config, 0, 0
        self._offered: deque[Future[bool]] = deque()
        self._taken: list[Decision] = []
        """These two are the unsaved verdicts just before the wanted one."""

    def hear(self, peer: int, fed: Fed) -> None:
        """Raises DecodeError. A verdict under a revision that this station lacks will come again."""
        if self.fed is None or fed.start != self.fed.start or fed.first > self._wanted:
            self._forget()
            self._wanted = fed.first
        self.fed, self._peer, history = fed, peer, self._config.history
        for verdict in (each for each in fed.verdicts if each.serial == self._wanted):
            decision = Decision.decode(verdict.body)
            if not history.has(decision.revision, verdict.digest):
                return
            if len(decision.channels) != len(history.sites[decision.revision].channels):
                raise DecodeError("a verdict on other channels than its revision has")
            self._taken.append(self._config.vouched(decision))
            self._wanted += 1

    def drop(self, peer: int) -> None:
        if peer == self._peer:
            self._forget()
            self.fed = self.receipt = None

    def tend(self, offer: Callable[[Decision], Future[bool]]) -> bool:
        """`offer` is that of `Receipts`. Returns whether it was called."""
        taken, self._taken = self._taken, []
        self._offered.extend(map(offer, taken))
        return bool(taken)

    def owed(self, wanted: Wanted | None) -> list[int]:
        """The feed's peer, if the `receipt` has changed."""
        if self.fed is None:
            return []
        while self._offered and self._offered[0].done():
            if self._offered[0].result():
                self._offered.popleft()
            else:
                self._forget()
        before, unsaved = self.receipt, self._wanted - len(self._offered) - len(self._taken)
        self.receipt = Receipt(self.fed.start, self._wanted, unsaved, wanted.sensors if wanted else ())
        return [self._peer] * (self.receipt != before)

    def _forget(self) -> None:
        """It wants all again that is not known to be saved."""
        self._wanted, self._taken = self._wanted - len(self._offered) - len(self._taken), []
        while self._offered:
            self._offered.pop().cancel()
