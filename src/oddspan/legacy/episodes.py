"""The tables of 0.3.0's alarms and events. Its own `derived.sqlite` has these, and more."""

from typing import Final

from msgspec import Struct, field

from oddspan.alarms.events import Shelf
from oddspan.legacy.leaps import shelf_after
from oddspan.legacy.rules import LegacyTracker
from oddspan.site.model import Site

UNFOUNDED: Final = 0
"""The severity of an action's event, if the rounds do not raise the alarm that it names."""

SCHEMA: Final = """
CREATE TABLE progress (basis TEXT PRIMARY KEY, body BLOB);
CREATE TABLE acts (
    note INTEGER PRIMARY KEY, nonce BLOB UNIQUE, body BLOB,
    deed BLOB,             -- its Deed, if it took effect
    refusal TEXT           -- why it took none
);
CREATE TABLE alarms (
    id TEXT PRIMARY KEY, tag TEXT, raised INTEGER, cleared INTEGER, severity INTEGER,
    origin BLOB,           -- its first Rise
    escalation INTEGER,    -- the event that last raised it again
    acknowledged INTEGER,  -- the first act to acknowledge it since then
    shelf INTEGER,         -- the act that holds it now
    ending BLOB,           -- its Ending, if a revision ended it
    ended_by INTEGER,      -- that revision
    remarks BLOB,          -- its last Remarks, once it has cleared
    replaced DEFAULT 0     -- the next alarm took its place, so it awaits no acknowledgement
);
CREATE INDEX by_tag ON alarms (tag, raised);
CREATE INDEX by_shelf ON alarms (shelf) WHERE shelf NOT NULL;
CREATE TABLE events (
    number INTEGER PRIMARY KEY, sequence INTEGER, round INTEGER, change TEXT, alarm TEXT,
    shelved INTEGER, severity INTEGER, act INTEGER,
    escalation BLOB,       -- the Rise, if it was raised again or is not among the alarms
    remarks BLOB,
    works INTEGER,         -- those that it is about, in place of an alarm
    time_ms INTEGER,       -- if that is not its round's
    revision INTEGER       -- its round's
);
CREATE TABLE works (
    id INTEGER PRIMARY KEY,
    planned INTEGER, ended INTEGER,  -- by these acts
    booking BLOB,          -- as it was planned
    placed BLOB            -- the same, under the last revision that it met
);
CREATE TABLE charges (sensor INTEGER PRIMARY KEY, round INTEGER, parts INTEGER);  -- the latest reports
"""


def holds(shelf: Shelf, tracker: LegacyTracker, site: Site) -> bool:
    """In the last round that the tracker has taken."""
    if shelf.until_ms is None:
        return tracker.rounds <= shelf.until_round
    return tracker.schedule.time_ms(tracker.rounds - 1, site) < shelf.until_ms


def follow_shelves(shelves: dict[str, Shelf], tracker: LegacyTracker, site: Site) -> list[str]:
    """Takes them into the tracker's last round. Returns the tags of those that have run out, in order."""
    if leap := tracker.schedule.leap:
        shelves.update({tag: shelf_after(shelf, leap) for tag, shelf in shelves.items()})
    return sorted(tag for tag, shelf in shelves.items() if not holds(shelf, tracker, site))


class LegacyProgress(Struct):
    """How far the log has been taken, and what must be remembered to go on."""

    tracker: LegacyTracker = field(default_factory=LegacyTracker)
    round_digest: bytes = b""
    notes: int = 0
    note_digest: bytes = b""
    shelves: dict[str, Shelf] = field(default_factory=dict)
    """By tag."""
    sequence: int = -1
    """The number that a delivery of the last record would have."""
    numbered: bool = False
    """The log has a `DeliveryFloor`."""
    delivered: int | None = None
    inexact: int = 0
    """How many rounds were incomplete or refused."""
    pins: dict[int, int] = field(default_factory=dict)
    """By sensor, the act that pinned it."""
    saved_revision: int = 0
    """The latest among the notes that have been taken. It may not be in force yet."""
