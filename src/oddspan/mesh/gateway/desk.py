"""A gateway's side of the wire: which station messages to act on in a round."""

from collections.abc import Callable
from typing import Final, NamedTuple

from oddspan.detect.query import Query
from oddspan.errors import DecodeError
from oddspan.mesh.radio import TELL, WAIT, Steps
from oddspan.mesh.wire import Answer, Ask, Finish

_LEAST_WAIT_SLOTS: Final = 100


class Served(NamedTuple):
    slot: int
    finish: Finish | None


def serve(
    base: int, first: Answer, until: int, answer: Callable[[Ask, int], Steps[Answer]], end: int = 0
) -> Steps[Served]:
    """Tell `first`, then answer Asks until a Finish or slot `until`. Slots count from `base`.

    Up to slot `end`, the stations get a moment to reply to an Answer, however late it is.

    `answer` gets an Ask and the slot. Of the messages that are waiting, only the latest is served: the wire
    passes on one station's at a time, and each Ask holds every query so far.
    """
    now = first.slot
    yield TELL, base + now, first
    while True:
        chosen: Ask | Finish | None = None
        limit = max(now, until, min(end, now + _LEAST_WAIT_SLOTS))
        while True:
            slot, message = yield WAIT, base + now, base + limit
            now = slot - base
            if message is None:
                break
            if message.round == first.round and is_legible(message):
                chosen, limit = message, now
        if not isinstance(chosen, Ask):
            return Served(now, chosen)
        reply = yield from answer(chosen, now)
        now = reply.slot
        yield TELL, base + now, reply


def is_legible(message: Ask | Finish) -> bool:
    try:
        for query in message.queries if isinstance(message, Ask) else filter(None, [message.plan]):
            Query.decode(query)
    except DecodeError:
        return False
    return True
