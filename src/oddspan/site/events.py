"""events.csv: faults in the mesh."""

import math
import re
from collections.abc import Callable
from contextlib import suppress
from decimal import Decimal
from functools import cache
from pathlib import Path
from typing import Final, get_args

import numpy as np

from oddspan.readings.numerals import is_empty
from oddspan.readings.roster import Index
from oddspan.readings.sheet import Rows
from oddspan.readings.table import Table
from oddspan.settings import limits
from oddspan.settings.schema import FREQUENCIES, SLOTS_PER_SECOND
from oddspan.site.model import Action, FaultEvent, Site

ACTIONS: Final[tuple[Action, ...]] = get_args(Action)
_COLUMNS: Final = ("round", "second", "action", "a", "b", "value", "frequencies")
_FREQUENCY_LIST: Final = f"numbers from 0 to {FREQUENCIES - 1}, with spaces between"


def _table(path: Path, site: Site) -> tuple[Table, list[str]]:
    table = Table(path, _COLUMNS[:3], site.settings.readings.encoding)
    return table, table.unused(_COLUMNS)


def _refuse_unread_names(rows: Rows, site: Site) -> None:
    """A loss without its ends is one for every link."""
    for column, name in enumerate(rows.table.headings):
        for cell in dict.fromkeys(rows.at(column) if name not in _COLUMNS and name else ()):
            with suppress(LookupError):
                if cell.strip() and site.find(cell.strip()) >= 0:
                    cause = (
                        f"the column {name!r} names {cell.strip()!r}, and would not be read; head it a or b"
                    )
                    raise rows.error(rows.at(column).index(cell), cause)


def read_events(
    path: Path, site: Site, find: Callable[[str], int], folder: Site | None = None
) -> list[FaultEvent]:
    """An event is left out if `find` gives -1 for one of its names. The file is in `folder`'s encoding."""
    table, _ = _table(path, folder or site)
    actions = Index(ACTIONS, "action", f"the list {', '.join(ACTIONS)}")
    timed: list[tuple[Decimal, FaultEvent]] = []
    for rows in table.batches(limits.MAX_EVENTS):
        rounds, seconds = rows.floats("round", "second")
        starts = rows.rounds(rounds) * site.round_slots
        rows.require(
            "second", (seconds >= 0) & (seconds <= site.round_seconds), f"from 0 to {site.round_seconds}"
        )
        action = rows.look_up("action", lambda cell: actions.find(re.sub(r"[ -]", "_", cell)))
        if not (table.has("a") and table.has("b")):
            _refuse_unread_names(rows, site)
        a, b = (rows.look_up(column, lambda cell: find(cell) if cell else -1) for column in "ab")
        strange = [
            np.array(rows.text(column), bool) & (nodes < 0)
            for column, nodes in zip("ab", (a, b), strict=True)
        ]
        known = ~(strange[0] | strange[1])
        value = rows.shares("value")
        bands = rows.look_up("frequencies", _frequency_bits)
        of_link, one_way, by_frequency, of_sensor, of_gateway = (
            np.array([re.search(kind, name) is not None for name in ACTIONS])[action] & known
            for kind in ("_loss", "one_way", "frequency", "sensor|battery", "gateway")
        )
        rows.require("a", ~of_sensor | ((a >= 0) & (a < site.sensors)), "a sensor for this action")
        rows.require("a", ~of_gateway | (a >= site.sensors), "a gateway for this action")
        rows.require("b", of_link | (b < 0) | ~known, "empty for this action")
        rows.require("a", ~one_way | (a >= 0), "the sender for this action")
        rows.require("b", ~one_way | (b >= 0), "the listener for this action")
        rows.require("frequencies", ~by_frequency | (bands > 0), _FREQUENCY_LIST)
        rows.require("frequencies", by_frequency | (bands == 0) | ~known, "empty for this action")
        rows.require("b", (b < 0) | (a != b), "another node than a")
        rows.require("value", ~of_link | ((value >= 0) & (value <= 1)), "a loss from 0 to 1")
        for index, second in zip(np.flatnonzero(known).tolist(), seconds[known].tolist(), strict=True):
            # In binary, 0.07 * 100 is just above 7, and would round up to the wrong slot.
            moment = int(starts[index]) + Decimal(str(second)) * SLOTS_PER_SECOND
            slot = max(math.ceil(moment), int(starts[index]) + (second > 0))
            ends = (int(a[index]), int(b[index])) if a[index] >= 0 else (int(b[index]), -1)
            loss = float(value[index]) if of_link[index] else 0.0
            band = _frequencies(int(bands[index]))
            timed.append((moment, FaultEvent(slot, ACTIONS[action[index]], *ends, loss, band)))
    return [event for _, event in sorted(timed, key=lambda pair: (pair[1].slot, pair[0]))]


def _frequency_bits(cell: str) -> int:
    """-1 if the cell is not a list of frequencies."""
    bits = {str(frequency): 1 << frequency for frequency in range(FREQUENCIES)}
    words = set(cell.split())
    return sum(bits[word] for word in words) if words <= bits.keys() else -1


@cache
def _frequencies(bits: int) -> tuple[int, ...]:
    return tuple(frequency for frequency in range(FREQUENCIES) if bits >> frequency & 1)


def event_notices(path: Path, site: Site) -> tuple[list[str], list[str]]:
    """What is not read, and events that can have no effect; and the table's doubts."""
    table, notices = _table(path, site)
    idle = [
        number
        for rows in table.batches()
        for number, action, value in zip(rows.numbers, rows.text("action"), rows.text("value"), strict=True)
        if not is_empty(value) and "loss" not in action.lower()
    ]
    notices += [f"{path}: not read: the value in row {number}, as only a loss has one" for number in idle[:1]]
    notices += [f"{path}: {notice}" for notice in table.notices]
    if (end := site.rounds * site.round_slots) and (late := sum(event.slot >= end for event in site.events)):
        notices.append(f"{path}: events after the last round, which never apply: {late:,}")
    pairs = {(min(event.a, event.b), max(event.a, event.b)) for event in site.events if event.b >= 0}
    if pairs:
        links = site.links([a for a, _ in pairs])
        if absent := sorted(pairs.difference(zip(links.a.tolist(), links.b.tolist(), strict=True))):
            example = " and ".join(site.names[node] for node in absent[0])
            notices.append(f"{path}: a loss for nodes without a link, such as {example}: {len(absent):,}")
    return notices, table.doubts
