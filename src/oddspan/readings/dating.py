"""How a readings file dates the rounds."""

from datetime import datetime, timedelta
from typing import Annotated

from msgspec import Meta, Struct

from oddspan.settings.limits import MAX_ROUNDS

FirstRound = Annotated[int, Meta(ge=-MAX_ROUNDS, le=2**40)]
"""The round of a file's first record. It is negative if the file begins before the log."""


class Dating(Struct, frozen=True, array_like=True):
    first_round: FirstRound
    start: Annotated[datetime, Meta(tz=True)] | None
    """The time of the first record, or None if the file has no dates."""
    interval_s: Annotated[float, Meta(ge=1e-6, le=1e12)]

    def time_of(self, round: int) -> datetime | None:
        return self.start and self.start + timedelta(seconds=(round - self.first_round) * self.interval_s)
