"""What stations tell each other of ended tokens beside the log, which a failed disk cannot take."""

import time
from collections.abc import Callable
from dataclasses import dataclass, field
from typing import Final

from oddspan.log.messages import TokenMark

_MARK_BYTES: Final = 8


def mark_of(change: int, secret_digest: bytes) -> TokenMark:
    return change, secret_digest[:_MARK_BYTES]


@dataclass
class Revocations:
    """Use it from the event loop's thread only."""

    changes: int | None = None
    """None while this station cannot tell who its users are."""
    own: tuple[TokenMark, ...] = ()
    """The tokens that have ended in this station's list of users, which has had so many `changes`."""
    heard: set[TokenMark] = field(default_factory=set)
    wall_s: Callable[[], float] = time.time
    answered_s: dict[str, float] = field(default_factory=dict)
    """By station, when the last question that it has answered was asked. The answer may be of any age."""
    told_s: dict[str, float] = field(default_factory=dict)
    """The same for an answer that says which tokens have ended."""

    def news_for(self, changes: int | None) -> tuple[TokenMark, ...]:
        """For a station whose list has had so many."""
        return self.own if changes is not None and changes < (self.changes or 0) else ()
