"""A gateway's side of the wire: which station messages to act on in a round."""

from collections.abc import Callable

from oddspan.detect.query import Query
from oddspan.errors import DecodeError
from oddspan.protocol.radio import TELL, WAIT, Steps
from oddspan.protocol.wire import Answer, Ask, Finish


def serve(base: int, first: Answer, until: int, answer: Callable[[Ask, int], Answer]) -> Steps[Finish | None]:
    """Tell `first`, then answer Asks until a Finish or slot `until`. Slots count from `base`.

    `answer` gets an Ask and the slot. Of the messages that are waiting, only the latest is served: the wire
    passes on one station's at a time, and each Ask holds every query so far.
    """
    now = first.slot
    yield TELL, base + now, first
    while True:
        chosen: Ask | Finish | None = None
        limit = max(now, until)
        while True:
            slot, message = yield WAIT, base + now, base + limit
            now = slot - base
            if message is None:
                break
            if message.round == first.round and is_legible(message):
                chosen, limit = message, now
        if not isinstance(chosen, Ask):
            return chosen
        yield TELL, base + now, answer(chosen, now)


def is_legible(message: Ask | Finish) -> bool:
    try:
        for query in message.queries if isinstance(message, Ask) else filter(None, [message.plan]):
            Query.decode(query)
    except DecodeError:
        return False
    return True
