"""Work on a site's large tables, done once for all the processes of a machine.

An entry is named by a digest of the tables' bytes and of the code that reads them, so it cannot be stale, and
it appears whole or not at all. Every read is checked, and a damaged entry is built again. Deleting any entry
at any time is safe. Small tables, and machines without a writable cache, use a nameless scratch file instead.
"""

import fcntl
import hashlib
import os
import tempfile
import time
from collections.abc import Callable, Iterable
from contextlib import suppress
from functools import partial
from pathlib import Path
from typing import IO, Any, Final

from oddspan.errors import UserError
from oddspan.readings.sealed import SealedFile, seal

WORTHWHILE_BYTES: Final = 500_000
KEPT_BYTES: Final = 1_000_000_000
"""Beyond this, the entries used longest ago are deleted."""
IN_USE_S: Final = 600
"""An entry used this recently is kept in any case, as its cluster may still be starting."""
IN_MEMORY_BYTES: Final = 16 * 2**20
"""A scratch file needs no disk until it is larger, so a process with small tables starts on a full one."""


class NoScratchError(UserError):
    """It may work later."""


class Scratch(tempfile.SpooledTemporaryFile[bytes]):
    def __init__(self) -> None:
        super().__init__(IN_MEMORY_BYTES)

    def write(self, data: Any) -> int:
        if self.tell() > IN_MEMORY_BYTES:  # In memory, the hole before it would be filled.
            self.rollover()
        return super().write(data)


def cached(
    tables: list[Path],
    settings: object,
    build: Callable[[IO[bytes]], None],
    scratch: Callable[[], IO[bytes]] = Scratch,
) -> SealedFile:
    """A file that holds what `build` writes, which must depend only on `tables` and `settings`."""

    def sealed(file: IO[bytes]) -> None:
        build(file)
        seal(file)

    return SealedFile(partial(_opened, tables, settings, sealed, scratch))


def _opened(
    tables: list[Path],
    settings: object,
    build: Callable[[IO[bytes]], None],
    scratch: Callable[[], IO[bytes]],
    anew: bool,
) -> IO[bytes]:
    with suppress(OSError, RuntimeError):  # the second: this user has no home
        if sum(table.stat().st_size for table in tables) >= WORTHWHILE_BYTES:
            return _shared(tables, settings, build, anew)
    try:
        file = scratch()
        try:
            build(file)
            file.seek(0)
        except BaseException:
            file.close()
            raise
    except OSError as error:
        raise NoScratchError(f"no scratch file: {error.strerror}; set TMPDIR to a folder with room") from None
    return file


def _shared(
    tables: list[Path], settings: object, build: Callable[[IO[bytes]], None], anew: bool
) -> IO[bytes]:
    folder = Path(os.environ.get("XDG_CACHE_HOME") or Path.home() / ".cache", "oddspan", "sites")
    folder.mkdir(mode=0o700, parents=True, exist_ok=True)
    code = sorted(Path(__file__).parents[1].rglob("*.py"))
    key = _digest([*code, *tables], settings)
    entry = folder / key
    with entry.with_suffix(".lock").open("w") as lock:
        fcntl.flock(lock, fcntl.LOCK_EX)
        if anew:
            entry.unlink(missing_ok=True)
        if not entry.exists():
            _evict(folder)
            with tempfile.NamedTemporaryFile(dir=folder) as file:
                build(file)
                file.flush()
                os.fsync(file)
                if _digest([*code, *tables], settings) != key:
                    raise UserError(f"{tables[-1].parent} changed while it was being read; try again")
                os.link(file.name, entry)
        os.utime(entry)
        return entry.open("rb", buffering=0)


def _digest(paths: Iterable[Path], settings: object) -> str:
    whole = hashlib.sha256(ascii(settings).encode())
    for path in paths:
        with path.open("rb") as file:
            whole.update(hashlib.file_digest(file, "sha256").digest())
    return whole.hexdigest()[:40]


def _evict(folder: Path) -> None:
    total = 0
    with suppress(FileNotFoundError):
        for path in sorted(folder.iterdir(), key=lambda path: -path.stat().st_mtime):
            status = path.stat()
            total += status.st_size
            if total > KEPT_BYTES and status.st_mtime < time.time() - IN_USE_S:
                path.unlink()
