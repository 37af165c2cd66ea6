"""What gateways and stations say to each other by wire.

A gateway opens each round with an Answer to its standing plan, unasked. A station sends Asks until it can
decide, then a Finish. Every Answer goes to every station and stands alone, so any station can take a round
over at any point.
"""

from msgspec import Struct


class Answer(Struct, frozen=True, tag="answer"):
    """Summaries of one and the same set of readings, which may differ from the last Answer's."""

    gateway: int
    """Its row in the site's list of gateways."""
    round: int
    slot: int
    """When it was sent, counted from the start of the round."""
    queries: list[bytes]
    """Encoded queries: those of the last Ask, or the standing plan. Empty if there is no plan yet."""
    summaries: list[bytes]
    missing: list[int]
    """The gateway's own sensors that it did not hear."""
    guests: list[int]
    """Other gateways' sensors that it heard."""
    no_reading: list[int]
    """Sensors that it heard, and that had no reading."""
    branches: int
    """Neighbours through which it must ask by radio. With none, every query is free."""
    pass_slots: int
    """How long it expects one more Ask to take."""
    last: bool = False
    """It will answer no further Ask that needs the radio in this round; `queries` may be an older list."""
    mending: bool = False
    """It is repairing its mesh, and will follow this with another Answer before the round ends."""
    recall: bool = False
    """It has a place ready for the sensors that other gateways took in while it was away."""
    ready: bytes = b""
    """The wide query, if it can answer that too without the radio, or will once it has mended."""
    needed: list[int] = []
    """The recall holds only if other gateways heard these in this round. An unheard one would stay behind."""
    parting: list[int] = []
    """The guests that go home after this round."""
    hopeful: bool = False
    """It has time for a repair that would bring in many sensors, but not for any queries after it."""


class Ask(Struct, frozen=True, tag="ask"):
    round: int
    term: int
    queries: list[bytes]
    """Every query of the round so far. Only those without a current summary cost radio bytes."""
    exclude: list[int] = []
    """Sensors that another gateway has counted, to be treated as not heard."""
    wide: bytes = b""
    """A query that should decide a round whatever its coverage, if there is a cheap one."""
    mend: bool = False
    """The round is decided, so a repair risks nothing."""


class Finish(Struct, frozen=True, tag="finish"):
    round: int
    term: int
    plan: bytes
    """The query to answer unasked from the next round on. Changing it costs radio bytes."""
    adopt: list[int] = []
    """Sensors that no gateway has heard for some rounds, which this one may try for until the next Finish."""
    hosted: list[int] = []
    """This gateway's own sensors that another has covered, so that it need not hurry to get them back."""
    dismiss: list[int] = []
    """Guests whose own gateway recalls them."""
    wide: bytes = b""
    """As in an Ask, for the next round."""
    returning: list[int] = []
    """Guests whose own gateway has answered, and so may soon recall them."""
    homing: list[int] = []
    """Those of `hosted` that are due home in the next round."""
