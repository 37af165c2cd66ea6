"""What gateways and stations say to each other by wire.

A gateway opens each round with an Answer to its standing plan, unasked. A station sends Asks until it can
decide, then a Finish. Every Answer goes to every station and stands alone, so any station can take a round
over at any point.
"""

from collections.abc import Collection
from typing import Final

import numpy as np
from msgspec import Struct, field
from numpy.typing import ArrayLike, NDArray

FEW_GATEWAYS: Final = 50
"""With more, nearly every round has a repair somewhere. A verdict then does not wait for a few sensors, so a
gateway tells what it has before it looks for any."""
Fetched = dict[int, dict[int, bytes]]
"""Parts of sensors' histories, by the span's code and the sensor, as `recorded.encode_samples` packs them."""
Wants = dict[int, list[int]]
"""By a span's code, the sensors whose histories are wanted for it."""


def rolls_of_ranges(starts: ArrayLike, stops: ArrayLike) -> NDArray[np.uint64]:
    """The roll of each range of sensors. Rolls add up modulo 2**64, so a long range costs no more work."""
    mixed = (np.array([starts, stops]).astype(np.uint64) + 1) * 0x9E3779B97F4A7C15
    for shift, factor in (30, 0xBF58476D1CE4E5B9), (27, 0x94D049BB133111EB), (31, 1):
        mixed = (mixed ^ mixed >> shift) * factor
    return np.asarray(mixed[1] - mixed[0])


def roll_of(sensors: Collection[int]) -> int:
    """A checksum of a set of sensors."""
    numbers = np.fromiter(sensors, np.int64, len(sensors))
    return int(rolls_of_ranges(numbers, numbers + 1).sum())


class Deposit(Struct, frozen=True):
    """What another gateway needs in order to serve a mesh. No verdict depends on it."""

    gateway: int
    meshes: list[int]
    """Those that it serves, by their gateways' rows."""
    since: int
    """The round in which it last took over another's deposit."""
    round: int
    routes: bytes
    links: bytes
    """Empty but in a whole deposit."""
    base: int
    """The round of the whole one that its routes are to be read with."""


class Custody(Struct, frozen=True, omit_defaults=True):
    """From a gateway that can serve another's mesh."""

    deposited: int
    """The round of its latest deposit."""
    deposit: Deposit | None = None
    wants: list[int] = []
    """The meshes whose deposits it asks for."""


class Mandate(Struct, frozen=True, omit_defaults=True):
    """The stations' reply to a Custody."""

    adopted_meshes: list[int] = field(default_factory=list, name="wards")
    """The absent gateways whose meshes it is to serve."""
    deposits: dict[int, Deposit] = {}
    """By mesh: those that it wants, and those of its meshes that another gateway has served last."""
    lacking: bool = False
    """The station lacks its latest deposit."""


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
    """It is looking for missing sensors, and will follow this with another Answer before the round ends."""
    charges: list[tuple[int, int]] = []
    """This round's battery reports: the sensor, and the µC that it has spent."""
    revision: int = 0
    """Of the site. Every reading that it counts was taken under the zero and channel which that gives."""
    outdated: int = 0
    """How many sensors it heard whose readings were not. It lists them as not heard."""
    roll: int | None = None
    """`roll_of` all that it heard, which shows that a station reads its lists as they were meant."""
    digest: bytes = b""
    """Of all revisions up to its own, as a restored log gives numbers out again. Its port fills this in."""
    room_bytes: int = 0
    """The longest summary of one branch that its standing pass can carry in time. 0 if it knows no limit."""
    plan_slots: int = 0
    """How much of the round must be left for a new standing plan to reach its mesh."""
    pass_uc: int = 0
    """What it costs its busiest relay to rely on a further pass, beside the bytes. 0 for the usual."""
    motions: list[tuple[int, bool]] = []
    """This round's reports of gauges: the sensor, and whether it is stuck or moves."""
    lines: list[tuple[int, bytes]] = []
    """This round's reports of what sensors have learned, as `site.learning` packs them."""
    custody: Custody | None = None
    passes: int | None = None
    """How many it has time for, if it can tell better than `pass_slots` does."""
    fetched: Fetched | None = None
    """All that it has of what the last Finish wanted. None if its sensors keep no histories."""
    medians: dict[int, bytes] = {}
    """Sensors' notes of their medians. A host takes them out, and makes batches of them."""


class Ask(Struct, frozen=True, tag="ask"):
    round: int
    term: int
    queries: list[bytes]
    """Every query of the round so far. Only those without a current summary cost radio bytes."""
    exclude: list[int] = []
    """Sensors that another gateway has counted, to be treated as not heard."""
    until: int | None = None
    """The slot of the round after which the station will not wait for the Answer."""


class Finish(Struct, frozen=True, tag="finish"):
    round: int
    term: int
    plan: bytes
    """The query to answer unasked from the next round on. Changing it costs radio bytes."""
    unreached: list[tuple[int, int]] | None = None
    """The sensors in and around its meshes that no gateway covered: rising ranges, each without its stop."""
    mandate: Mandate | None = None
    wanted: Wants = {}
