"""A feed's end of the gateway port: revisions come in, and the outbox goes out until it is saved."""

import time
from collections.abc import Callable, Sequence
from typing import Final

from msgspec import structs

from oddspan.errors import UserError
from oddspan.feed.recall import Recalls
from oddspan.feed.spool import FeedSpool, draw_id
from oddspan.net.config import Cluster
from oddspan.net.transport import Handler
from oddspan.net.uplink import Uplink
from oddspan.protocol.client import PortClient
from oddspan.protocol.fed import Fed, FedVerdict
from oddspan.protocol.kept import KeptRevisions
from oddspan.protocol.messages import GatewayToStation, StationToGateway
from oddspan.protocol.names import Names
from oddspan.protocol.revisions import lent
from oddspan.site.history import History, SiteRevision
from oddspan.site.model import Site

BATCH_VERDICTS: Final = 256
BATCH_BYTES: Final = 1 << 18
WINDOW: Final = 4
"""While the stations save, so many batches may be unsaved. Otherwise they get all, for its alarms."""
STALLED_S: Final = 10.0
"""Stations that save nothing for so long do not save, whatever they say."""
REPEAT_S: Final = 2.0
HUNG_S: Final = 20.0
_HUNG: Final = "the feed is held up; its disk or one of its sources may not answer"


class FeedLink:
    def __init__(self, cluster: Cluster, site: Site, spool: FeedSpool, wake: Callable[[], None]) -> None:
        self._spool, self._wake = spool, wake
        self._client = PortClient[StationToGateway](site, KeptRevisions(spool.path.parent))
        self._is_beside = cluster.feed
        self._fed = Fed(draw_id(), self._first())
        self._saved_s = time.monotonic()
        """When a verdict was last saved, or none was unsaved."""
        self._sent: dict[str, tuple[int, float]] = {}
        """By station, the first verdict of the last batch, and when that went."""
        self._archived: list[bytes] = []
        self._beat, self._delivered_s = self._report(), time.monotonic()
        handler = Handler(StationToGateway, self._receive, lambda _: self._send_beat(), self._forget)
        folder = spool.path.parent
        self.uplink = Uplink(cluster, cluster.feed_name, folder, site.round_slots, handler, self._send_beat)

    def _first(self) -> int:
        (first,) = self._spool.db.execute("SELECT min(serial) FROM outbox").fetchone()
        return self._spool.state.serial if first is None else int(first)

    @property
    def voice(self) -> StationToGateway | None:
        """The last reply of the station that it obeys, once it has all of that station's revisions."""
        reply = self._client.replies.get(self._client.voice or "")
        informed = reply and not reply.more and reply.digest in (b"", *self.history.digests)
        return reply if informed else None

    @property
    def history(self) -> History:
        """Beside a mesh, it has only the fed channels' sensors."""
        whole = self._client.follower.history
        return whole.of_feed if self._is_beside else whole

    @property
    def known(self) -> Names:
        return self._client.known

    @property
    def unsaved(self) -> int:
        return self._spool.state.serial - self._first()

    @property
    def room(self) -> int:
        """For further verdicts."""
        if (
            self.unsaved
            and time.monotonic() - self._saved_s < STALLED_S
            and (voice := self.voice)
            and voice.leads
        ):
            sql = "SELECT length(body) FROM outbox ORDER BY serial DESC LIMIT 1"
            (size,) = self._spool.db.execute(sql).fetchone()
            if self.unsaved >= WINDOW * min(BATCH_VERDICTS, BATCH_BYTES // size + 1):
                return 0
        return BATCH_VERDICTS

    def deliver(
        self, standstill: str | None, warning: str | None, recalls: Recalls | None, pins: Sequence[str] = ()
    ) -> None:
        """Forgets what is saved, and sends each station the next verdicts that it wants."""
        replies, before = self._client.replies.items(), self._fed
        receipts = {name: r.receipt for name, r in replies if r.receipt and r.receipt.start == before.start}
        first = max([self._first(), *(receipt.unsaved for receipt in receipts.values())])
        if first > before.first or first == self._spool.state.serial:
            self._saved_s = time.monotonic()
        if first > before.first:
            with self._spool.transaction():
                self._spool.db.execute("DELETE FROM outbox WHERE serial < ?", (first,))
        state, (from_ms, late) = self._spool.state, recalls or (None, [])
        self._fed = Fed(
            before.start, first, [], standstill, warning, state.asks, from_ms, late, state.last_loss, [*pins]
        )
        self._beat = self._report()
        self._delivered_s = now_s = time.monotonic()
        if (self._fed.asks, from_ms, late) != (before.asks, before.recalls, before.recalls_late):
            self._send_beat()
        for station, receipt in receipts.items():
            wanted, (sent, sent_s) = max(receipt.wanted, first), self._sent.get(station, (-1, 0.0))
            if wanted < self._spool.state.serial and (receipt.wanted != sent or now_s - sent_s > REPEAT_S):
                self._sent[station] = receipt.wanted, now_s
                self.uplink.send(self._report(self._batch(wanted)), [station])
        self._deliver_medians()

    def _deliver_medians(self) -> None:
        if (voice := self.voice) and voice.leads:
            archived, self._archived = self._archived, []
            with self._spool.transaction():
                due = self._spool.medians.exchange(self.history, voice, archived, time.time())
            if due:
                self.uplink.send(structs.replace(self._report(), medians=due), [self._client.voice or ""])

    def _batch(self, first: int) -> list[FedVerdict]:
        sql = "SELECT serial, digest, body FROM outbox WHERE serial >= ? ORDER BY serial LIMIT ?"
        batch, size = [], 0
        for row in self._spool.db.execute(sql, (first, BATCH_VERDICTS)):
            batch.append(FedVerdict(*row))
            if (size := size + len(batch[-1].body)) >= BATCH_BYTES:
                break
        return batch

    def _report(
        self, verdicts: Sequence[FedVerdict] = (), revisions: Sequence[SiteRevision] = ()
    ) -> GatewayToStation:
        fed = structs.replace(self._fed, verdicts=[*verdicts])
        return self._client.stamped(GatewayToStation(0, fed=fed, revisions=[*revisions]), self.history)

    def _send_beat(self) -> None:
        """On the uplink's thread, so that a long step is not taken for the feed's death."""
        beat = self._beat
        if beat.fed and time.monotonic() - self._delivered_s > HUNG_S:
            beat = structs.replace(beat, fed=structs.replace(beat.fed, standstill=_HUNG))
        self.uplink.send(beat)

    def _receive(self, station: str, reply: StationToGateway) -> None:
        client = self._client
        if not reply.is_of(self._spool.state.log or client.log):
            if not reply.leads:
                return
            if self._spool.state.log:
                raise UserError(
                    f"{self._spool.path} has fed another log than the stations have. To feed this one, move"
                    " that folder away"
                )
            client.change_log(reply.log)
        client.hear(station, reply)
        self._archived += reply.archived
        client.follower.take(reply)
        if not client.awaits_revisions and (missed := client.missed_revisions()):
            client.follower.take(missed)
        client.keep_revisions()
        self._beat = self._report()
        if (revisions := lent(self.history, reply)) or reply.revisions or reply.kept:
            self.uplink.send(self._report(revisions=revisions))
        self._wake()

    def _forget(self, station: str) -> None:
        self._client.drop(station)
        self._sent.pop(station, None)
