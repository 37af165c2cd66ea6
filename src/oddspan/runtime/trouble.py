"""What a station's log says of a trouble that lasts: one line when it begins, and one when it is over."""

import logging
import os
import shutil
from contextlib import suppress
from pathlib import Path
from typing import Final

log = logging.getLogger(__name__)

ROOM_BYTES: Final = 64 * 2**20
"""A disk with less than this free may be why a write failed."""


class Trouble:
    """`over` is the line that ends it."""

    def __init__(self, over: str) -> None:
        self._over = over
        self._responses: set[str] = set()

    def report(self, cause: str, response: str, bug: BaseException | None = None) -> None:
        """Call this at every failure. The cause may vary between tries, so only a new response is news."""
        if response not in self._responses:
            self._responses.add(response)
            log.error("%s; %s", cause, response, exc_info=bug)

    def end(self) -> None:
        """Call this whenever all is well."""
        if self._responses:
            self._responses.clear()
            log.info("%s", self._over)


def lacks_room(path: Path) -> bool:
    with suppress(OSError):
        return shutil.disk_usage(path.parent).free < ROOM_BYTES
    return False


def failed_write(path: Path, error: Exception) -> str:
    """SQLite often calls a full disk an I/O error."""
    said = error.strerror if isinstance(error, OSError) else error
    return f"cannot write {path}: {said}{hint(path)}"


def hint(path: Path) -> str:
    """What SQLite does not say about a file that it cannot write."""
    for each in path.parent, *sorted(path.parent.glob(f"{path.name}*")):
        with suppress(OSError):
            if (owner := each.stat().st_uid) != os.geteuid() and not os.access(each, os.R_OK | os.W_OK):
                return f" ({each} belongs to user {owner}, and this station runs as user {os.geteuid()})"
    return " (its disk has little or no room)" if lacks_room(path) else ""
