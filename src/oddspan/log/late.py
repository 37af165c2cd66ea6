"""The verdicts that take no round's number: late ones, and a feed's rounds beside a mesh. Each is a note.

The note's id holds the verdict's digest. The log saves an id only once, so any number of stations may offer
the same verdict any number of times. A *fed round's* id begins with its time, so the index finds it by that.
"""

import hashlib
from typing import Final

import msgspec
from msgspec import Struct, structs

from oddspan.log.decision import Decision, Explanation, is_fed_round, time_of
from oddspan.log.record import SEAL_BYTES, Note

LATE: Final = "late-"
FED: Final = "fed-"
_DIGEST_VERSION: Final = 6
"""Saved ids depend on this stored form, whichever a verdict itself has."""


class _Late(Struct, frozen=True, array_like=True, tag="late"):
    decision: bytes


def verdict_digest(decision: Decision) -> bytes:
    """Of its name and of what it says of the sensors. It leaves out who judged it, when and how.

    A second record may change nothing but its values. Those count only if its feed says so, as the stations
    of two releases must give one digest to a verdict of the earlier.
    """
    verdict = decision.opened()
    essence = structs.replace(
        verdict.numbered(verdict.tick),
        reason=None,
        decided_slot=0,
        explanation=Explanation(),
        version=_DIGEST_VERSION,
        time_ms=None,
        charges=[],
        motions=[],
        lines=[],
        rivals=[],
        awaited=[],
        values=verdict.values if verdict.by_values else b"",
        earlier=[],
        after=(),
        bookmark=b"",
    )
    return hashlib.sha256(essence.encode()).digest()


def late_id(digest: bytes) -> str:
    return f"{LATE}{digest.hex()}"


def fed_id(time_ms: int) -> str:
    """How the ids of that time begin. They sort by it."""
    return f"{FED}{min(max(time_ms, 0), 10**15 - 1):015}"


def id_of(digest: bytes, encoded_decision: bytes) -> str:
    """Its head is enough."""
    if is_fed_round(encoded_decision):
        return f"{fed_id(time_of(encoded_decision) or 0)}-{digest.hex()}"
    return late_id(digest)


def late_body(encoded_decision: bytes) -> bytes:
    return msgspec.msgpack.encode(_Late(encoded_decision))


def unsealed_late_body(encoded_decision: bytes) -> bytes:
    """For a placeholder, whose seal completes a further field. Every release reads past that."""
    fields = *msgspec.to_builtins(_Late(encoded_decision), builtin_types=[bytes]), bytes(SEAL_BYTES)
    return msgspec.msgpack.encode(fields)[:-SEAL_BYTES]


def is_late(note: Note) -> bool:
    return note.id.startswith(LATE)


def is_verdict(note: Note) -> bool:
    return note.id.startswith((LATE, FED))


def encoded_verdict(note: Note) -> bytes:
    return msgspec.msgpack.decode(note.body, type=_Late).decision


def verdict_of(note: Note) -> Decision:
    """Its `round` is its tick. One under a revision that the log has lost is withheld in a refusal."""
    return Decision.decode(encoded_verdict(note))
