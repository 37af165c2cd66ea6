"""Gathering values where links fade for seconds, so that no value waits for another.

The forwarders' slots repeat, a *sweep* at a time. In each sweep a node passes on what is new, and its parent
listens until it says that this was the last. Its frames begin with a bit for each child that it has heard.

Most reports are *whole*: complete in the first sweep, and one frame long. They ask for no acknowledgement,
and are repeated if the parent is overheard to lack them. All other news is repeated until it is acknowledged.
An aggregator only says that it is one. Its summary follows when the sweeps are over.
"""

from itertools import islice
from operator import attrgetter
from typing import Final

from oddspan.errors import DecodeError
from oddspan.mesh.collect import values
from oddspan.mesh.collect.relay import Relay
from oddspan.mesh.collect.values import Values
from oddspan.mesh.mac.frames import AGGREGATOR, FOLLOWS, LAST, POLL, SWEEP, is_sweep
from oddspan.mesh.mac.hopping import frequency
from oddspan.mesh.mac.link import Link, Standing
from oddspan.mesh.mac.uplink import CONFIRM_BYTES, Feed, Receipt
from oddspan.mesh.radio import BROADCAST, LISTEN, MAX_PAYLOAD, SEND, TAKE_TIME, Steps
from oddspan.mesh.timeline import MOST_PORTS

_HEAD_BYTES: Final = 1 + CONFIRM_BYTES
_UNASKED_SWEEPS: Final = 4
"""Once in so many, a whole report is repeated though the parent is not heard. Both ways may have faded."""


class Sweeps:
    """One node's part in them. Afterwards `Feed.long` marks the aggregators among its children."""

    def __init__(
        self, link: Link, relay: Relay, feeds: list[Feed], most_forwarded: int | None = None
    ) -> None:
        """Without `most_forwarded`, it is an aggregator and passes no value on."""
        self._link, self._relay, self._feeds, self._pending = link, relay, feeds, feeds.copy()
        self._most_forwarded = most_forwarded
        self.aggregator = most_forwarded is None
        """A forwarder becomes one if it meets too many values, or has one as a child."""
        self._passed: set[int] = set()
        """The keys of the values that its parent has acknowledged."""
        self._whole, self._confirmed, self._tag = False, link.route.parent < 0, 0

    def run(self, own: bytes = b"", ask_ack: bool = False) -> Steps[Receipt]:
        """`own` is its report, if it has nothing but its reading to send."""
        link, route, timeline = self._link, self._link.route, self._link.timeline
        # A forwarder goes on for as long as its parent listens.
        lead = 0 if self.aggregator else max(0, route.parent_slot - route.slot - 1)
        lacked, sweeps = False, timeline.sweeps + lead // timeline.sweep
        for sweep in range(sweeps):
            cell, final = link.origin + route.slot + sweep * timeline.sweep, sweep == sweeps - 1
            yield from self._hear_children(cell + sweep % 2)  # A child that shares its cell gets it in turn.
            for feed in self._pending.copy():
                proven = feed.heard or route.children[feed.node].standing >= Standing.NEW
                if final or not (proven or sweep < feed.polls):
                    self._finish(feed)
            if not sweep and not ask_ack and route.port < MOST_PORTS:
                self._whole = bool(self._frame()[0][0] & LAST)
            yield from self._speak(cell, own, lacked or sweep % _UNASKED_SWEEPS == 0, not sweep)
            if self._whole and not self._confirmed and not final:
                lacked = yield from self._overhear(cell)
            if self._confirmed and not self._pending:
                break
        return Receipt(self._confirmed, self._tag, True)

    def _hear_children(self, until: int) -> Steps[None]:
        link = self._link
        while self._pending and (feed := min(self._pending, key=attrgetter("cell"))).cell < until:
            slot, feed.cell = feed.cell, feed.cell + link.timeline.sweep
            while link.now <= slot < link.end:
                frame = yield LISTEN, slot, (frequency(feed.node, slot),)
                link.now = slot = slot + 1
                if not (frame and frame[2] == link.node and self._take(frame[1], frame[3])):
                    break

    def _take(self, sender: int, payload: bytes) -> bool:
        """Returns whether another frame follows."""
        relay, kinds = self._relay, self._relay.kinds.count
        feed = next((each for each in self._pending if each.node == sender), None)
        leaf = bool(payload) and payload[0] < POLL
        if feed is None or not (leaf or is_sweep(payload)):
            return False
        try:
            if leaf:
                tag, named = SWEEP | LAST, dict([values.decode_own(sender, payload, kinds)])
            else:
                tag, named = payload[0], values.decode(payload[_HEAD_BYTES:], sender * kinds)
        except DecodeError:
            return False
        relay.add(sender, named)
        feed.heard, feed.long = True, bool(tag & AGGREGATOR)
        self.aggregator = self.aggregator or len(relay.named) > (self._most_forwarded or 0)
        if tag & LAST:
            self._finish(feed)
        return bool(tag & FOLLOWS)

    def _finish(self, feed: Feed) -> None:
        self._pending.remove(feed)
        self._link.route.children[feed.node].aggregator = feed.long
        self.aggregator |= feed.long
        if not feed.long:
            self._relay.judge(feed, feed.heard)

    def _frame(self) -> tuple[bytes, Values]:
        """Its next, with as many new values as fit; and those."""
        relay, keeps = self._relay, self._most_forwarded is None
        news = {} if keeps else {key: value for key, value in relay.named.items() if key not in self._passed}
        tag, room = SWEEP | LAST * (keeps or not self._pending), MAX_PAYLOAD - _HEAD_BYTES
        while len(body := values.encode(news, self._link.node * relay.kinds.count)) > room:
            tag, news = SWEEP | FOLLOWS, dict(islice(news.items(), len(news) * room // len(body)))
        heard = sum({1 << each.port for each in self._feeds if each.heard and each.port < MOST_PORTS})
        return bytes((tag | AGGREGATOR * self.aggregator,)) + heard.to_bytes(CONFIRM_BYTES) + body, news

    def _speak(self, cell: int, own: bytes, repeats: bool, first: bool) -> Steps[None]:
        """Send if its parent is owed something, or its children need to know whom it has heard."""
        link = self._link
        to = link.route.parent if link.route.parent >= 0 else BROADCAST
        for slot in range(cell, link.end if cell >= link.now else cell):
            payload, news = self._frame()
            tag = payload[0]
            owed = not self._confirmed and (repeats if self._whole else bool(news or tag & LAST))
            if not (owed or first or any(not each.heard for each in self._pending)):
                return
            payload = own if len(news) == 1 and not self._feeds and not self._passed else payload
            acknowledged = yield SEND, slot, frequency(link.node, slot), to, payload, owed and not self._whole
            link.now = slot + 1
            if not acknowledged:
                return
            link.synced, self._confirmed = slot, bool(tag & LAST)
            yield (TAKE_TIME,)
            self._passed.update(news)
            if not tag & FOLLOWS:
                return

    def _overhear(self, cell: int) -> Steps[bool]:
        """Listen in its parent's next cell. Returns whether that lacks its report."""
        link, parent = self._link, self._link.route.parent
        first = link.origin + link.route.parent_slot
        slot = cell + (first - cell) % link.timeline.sweep
        yield from self._hear_children(slot)
        if not max(first, link.now) <= slot < link.end:
            return False
        frame = yield LISTEN, slot, (frequency(parent, slot),)
        link.now = slot + 1
        if not (frame and frame[1] == parent and is_sweep(frame[3])):
            return False
        link.synced, self._tag = slot, frame[3][0]
        yield (TAKE_TIME,)
        self._confirmed = bool(int.from_bytes(frame[3][1:_HEAD_BYTES]) >> link.route.port & 1)
        return not self._confirmed
