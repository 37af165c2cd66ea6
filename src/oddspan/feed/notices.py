"""What a feed tells its operator, in its log and through the stations' status."""

import logging
import re
import time
from typing import Final

log = logging.getLogger(__name__)

SHOWN_S: Final = 3600.0
"""A warning stays in the status for so long, and its like is not logged again meanwhile."""
MOST_SHOWN: Final = 3
MOST_KEPT: Final = 200
MOST_CHARS: Final = 2000


def brief(text: str) -> str:
    """It may quote a damaged line of any length, and each report to the stations has it."""
    return text if len(text) <= MOST_CHARS else f"{text[: MOST_CHARS // 2]}…{text[-MOST_CHARS // 2 :]}"


def gist_of(text: str) -> str:
    """Texts that differ only in their figures count as one."""
    return re.sub(r"\d+", "", text)


class Notices:
    def __init__(self) -> None:
        self.held: str | None = None
        """What is held, and why. No other warning takes its place."""
        self._losses: set[str] = set()
        self._lasting: dict[object, str] = {}
        self._recent: dict[str, tuple[float, str]] = {}

    def warn(self, text: str) -> None:
        """Of something that has happened."""
        now_s, gist = time.monotonic(), gist_of(text := brief(text))
        if gist not in self._recent or now_s - self._recent[gist][0] > SHOWN_S:
            log.warning("%s", text)
            self._recent.pop(gist, None)
            self._recent = dict([*self._recent.items(), (gist, (now_s, text))][-MOST_KEPT:])

    def report(self, text: str) -> None:
        """Warns of a loss, which no new setting undoes."""
        self.warn(text)
        self._losses = {*self._losses & self._recent.keys(), gist_of(brief(text))}

    def state(self, subject: object, trouble: str | None) -> None:
        """Of something that lasts until it is stated as None."""
        before = self._lasting.pop(subject, None)
        if trouble:
            self._lasting[subject] = trouble
        if trouble != before:
            log.warning("%s", trouble or f"no longer so: {before}")

    def forget(self) -> None:
        """The warnings, as new settings may have ended their causes."""
        self._recent = {gist: each for gist, each in self._recent.items() if gist in self._losses}

    @property
    def summary(self) -> str | None:
        oldest_s = time.monotonic() - SHOWN_S
        recent = (text for at_s, text in reversed(self._recent.values()) if at_s >= oldest_s)
        texts = [*map(brief, self._lasting.values()), *recent]
        if len(texts) > MOST_SHOWN:
            texts[MOST_SHOWN:] = [f"{len(texts) - MOST_SHOWN:,} more warnings are in its log"]
        texts += [self.held] if self.held else []
        return f"the feed says: {'. '.join(texts)}" if texts else None
