"""Getting a call from parent to child. The child listens on every beat, and acknowledges each part."""

from typing import Final

from oddspan.mesh.mac.frames import CALL, KIND, Assembly
from oddspan.mesh.mac.hopping import cells, frequency
from oddspan.mesh.mac.jobs import PAUSE
from oddspan.mesh.mac.link import Link
from oddspan.mesh.mac.uplink import Feed
from oddspan.mesh.radio import LISTEN, SEND, TAKE_TIME, Steps

CALL_BEATS: Final = 10
"""After so many beats without an acknowledgement a child is given up."""
_SILENT_PERIODS: Final = 3
_RUN_SLOTS: Final = 4
"""Between parts, both ends go on slot by slot through this many losses."""


def _next_beat(link: Link, slot: int, earliest: int = 0) -> int:
    """For the node whose first slot this is. A call that no loss holds up rides one beat all the way down."""
    timeline, earliest = link.timeline, max(earliest, link.now)
    return earliest + (link.origin + timeline.lag(slot) - earliest) % timeline.beat


def deliver(link: Link, child: int, slot: int, parts: list[bytes], feed: Feed | None) -> Steps[None]:
    """With `feed`, the child's reply is the proof of delivery. A radio also acknowledges by chance."""
    sent = 0
    for _ in range(CALL_BEATS):
        at, tries = _next_beat(link, slot), 2
        yield PAUSE, at
        if feed and feed.heard:
            return
        while tries and sent < len(parts):
            acknowledged = yield SEND, at, frequency(child, at), child, parts[sent], True
            at, tries = at + 1, _RUN_SLOTS if acknowledged else tries - 1
            sent += bool(acknowledged)
        if sent == len(parts):
            if feed is None:
                return
            yield PAUSE, feed.cell + _SILENT_PERIODS * link.timeline.period
            sent = 0


def receive(link: Link, earliest: int, last_tag: int) -> Steps[tuple[int, bytes]]:
    """The parent's next call, with its tag. One with `last_tag` is a repeat. It ends only with its job."""
    assembly, tag, count = Assembly(), last_tag, 0
    while True:
        at = link.now if count else _next_beat(link, link.route.slot, earliest)
        frame = yield LISTEN, at, cells(link.node, at, count or 1)
        count = 0
        if not frame or frame[1:3] != (link.route.parent, link.node):
            continue
        if not frame[3] or frame[3][0] & KIND != CALL:
            continue
        link.synced = frame[0]
        yield (TAKE_TIME,)
        if frame[3][0] == last_tag:
            continue
        if frame[3][0] != tag:
            assembly, tag = Assembly(), frame[3][0]
        if body := assembly.add(frame[3]):
            # The parent tries again at once if this acknowledgement is lost.
            yield LISTEN, link.now, cells(link.node, link.now, 1)
            return tag, body
        count = _RUN_SLOTS
