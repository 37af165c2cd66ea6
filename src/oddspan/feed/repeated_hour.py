"""Telling autumn's two hours apart in live records whose times name no offset.

This is the one place where a line's meaning depends on the lines before it. A time has its second meaning if
the first would be a step back for its sensors, or if they have had other values at the first. A line that
comes again, in another file or because it was held, keeps its meaning.
"""

import zlib
from datetime import UTC, timedelta, tzinfo
from typing import Final, NamedTuple

from oddspan.feed.ahead import AHEAD_US
from oddspan.feed.spool import FeedSpool
from oddspan.readings.times import SECOND_US, as_datetime

_DAY_US: Final = 86_400 * SECOND_US
_KEPT_US: Final = 300 * _DAY_US


def nears_autumn(time_us: int, zone: tzinfo | None) -> bool:
    """Whether summer time ends within hours of it."""
    around = (as_datetime(time_us) + timedelta(hours=hours) for hours in (-2, 4))
    before, after = (each.astimezone(zone or UTC).utcoffset() or timedelta() for each in around)
    return before > after


class Passage(NamedTuple):
    """A line, and where it came."""

    writer: str
    """Stands for its sensors."""
    text: str
    run: str
    """Its file, or its message. A line that steps back within one is no repeat."""
    row: int
    came_us: int
    is_again: bool
    """It has been held, and so does not follow its writer's latest."""
    is_sound: bool
    """Otherwise it may be damaged, and decides nothing for a sound one."""


class AutumnHours:
    """Call `save` in each transaction."""

    def __init__(self, spool: FeedSpool) -> None:
        self._spool, self._is_saved = spool, True
        self._lasts = spool.recall("autumn", dict[str, tuple[int, str]]) or {}
        """For each writer and each run: the time of its last line, and that line's run."""

    def time_us(self, first_us: int, second_us: int, line: Passage) -> int:
        db, time_us = self._spool.db, first_us
        if first_us != second_us:
            own = zlib.crc32(line.text.encode(errors="replace")), f"{line.run} {line.row}"
            sql = "SELECT line, place, time_us, sound FROM autumn WHERE first_us = ? AND writer = ?"
            known = db.execute(sql, (first_us, line.writer)).fetchall()
            if kept := [each[2] for each in known if line.is_again and each[:2] == own]:
                time_us = kept[0]
            else:
                had = [(text == own[0], at_us) for text, _, at_us, is_sound in known if is_sound]
                time_us = second_us if self._is_later(first_us, second_us, line, had) else first_us
            row = first_us, line.writer, *own, time_us, line.is_sound
            db.execute("REPLACE INTO autumn VALUES (?, ?, ?, ?, ?, ?)", row)
        if line.is_sound and (last := self._last(line.writer, line))[0] != time_us:
            self._lasts[f"{line.is_again} before {line.writer}"] = last
        for whose in line.writer, line.run:
            if line.is_again:  # New lines follow it too, also once the held ones begin anew.
                key = f"False {line.is_sound} {whose}"
                self._lasts[key] = max(self._lasts.get(key, (0, "")), (time_us, line.run))
            self._lasts[f"{line.is_again} {line.is_sound} {whose}"] = time_us, line.run
        self._is_saved = False
        return time_us

    def _last(self, whose: str, line: Passage) -> tuple[int, str]:
        keys = (f"{line.is_again} {is_sound} {whose}" for is_sound in (True, line.is_sound))
        return max(self._lasts.get(key, (0, "")) for key in keys)

    def _is_later(self, first_us: int, second_us: int, line: Passage, had: list[tuple[bool, int]]) -> bool:
        """`had` has the writer's lines of this time: whether each was the same as this one, and its time."""
        (own_us, own_run), (above_us, _) = self._last(line.writer, line), self._last(line.run, line)
        if second_us > line.came_us + AHEAD_US:
            return False
        if abs(above_us - second_us) <= AHEAD_US:
            return True
        if own_us == first_us:  # That is a step back only for a logger that writes about once an hour.
            step_us = first_us - self._lasts.get(f"{line.is_again} before {line.writer}", (0, ""))[0]
            if 0 < step_us < (second_us - first_us if (True, first_us) in had else AHEAD_US):
                return False
        if own_us >= first_us and own_run == line.run:
            return True
        if (True, first_us) in had:
            return (True, second_us) in had and abs(above_us - first_us) > AHEAD_US
        if max(own_us, above_us) > first_us - _DAY_US:
            return own_us >= first_us or (False, first_us) in had or (True, second_us) in had
        return line.came_us - second_us <= AHEAD_US

    def begin_anew(self) -> None:
        """The held lines are read again from their first."""
        self._lasts = {key: each for key, each in self._lasts.items() if not key.startswith("True")}

    def save(self, now_us: int) -> None:
        if not self._is_saved:
            self._lasts = {key: each for key, each in self._lasts.items() if each[0] > now_us - _KEPT_US}
            self._spool.remember("autumn", self._lasts)
            self._spool.db.execute("DELETE FROM autumn WHERE first_us < ?", (now_us - _KEPT_US,))
            self._is_saved = True
