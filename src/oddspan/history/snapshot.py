"""The index's database, and the copy of it that spares a start from reading the whole log.

The index works in memory, so nothing that happens to a disk can change an answer, or stop one. The copy is
believed only if it has a digest that was stored beside it: a search in a damaged table just finds less.
"""

import hashlib
import shutil
import sqlite3
from contextlib import closing, suppress
from pathlib import Path
from typing import Final

from oddspan.history import segments
from oddspan.log.database import sync

FILE: Final = "derived.sqlite"
_KEPT_DIGESTS: Final = 8
"""The last sound copy stays believed through so many snapshots in a row that fail at their last step."""


class Untrusted(Exception):
    """The copy is damaged, or was made from something else."""


def load(path: Path | None) -> sqlite3.Connection:
    """A private database with the copy's content, or an empty one if there is no copy."""
    db = sqlite3.connect(":memory:", check_same_thread=False)
    db.executescript("PRAGMA temp_store = MEMORY; PRAGMA journal_mode = OFF; PRAGMA auto_vacuum = FULL")
    if path is None or not path.exists():
        return db
    try:
        if _digest(path) not in _digest_path(path).read_bytes().split():
            raise Untrusted("it is damaged")
        with closing(sqlite3.connect(f"{path.absolute().as_uri()}?immutable=1", uri=True)) as copy:
            copy.backup(db)
    except BaseException as error:
        db.close()
        if isinstance(error, OSError):
            raise Untrusted(f"it cannot be checked: {error.strerror}") from error
        raise
    return db


def save(db: sqlite3.Connection, path: Path) -> None:
    """A failure or a power cut leaves this copy or the earlier one, and the digests of both."""
    draft, digest = path.with_suffix(".new"), path.with_suffix(".new-sha256")
    db.commit()
    try:
        draft.unlink(missing_ok=True)
        with closing(sqlite3.connect(draft)) as copy:
            copy.execute("PRAGMA journal_mode = OFF")
            db.backup(copy)
            if copy.execute("PRAGMA integrity_check(1)").fetchall() != [("ok",)]:
                raise Untrusted("the database from which it is made is damaged")
        earlier = []
        with suppress(OSError):
            earlier = _digest_path(path).read_bytes().split()[:_KEPT_DIGESTS]
        digest.write_bytes(b"\n".join([_digest(draft), *earlier]))
        for new, old in (digest, _digest_path(path)), (draft, path):
            sync(new)
            new.replace(old)
            sync(path.parent)
    finally:
        draft.unlink(missing_ok=True)
        digest.unlink(missing_ok=True)


def copy(folder: Path, target: Path) -> None:
    """Into a backup, if it can be. The digests come last, so that they include that of the copy."""
    with suppress(OSError):
        shutil.copyfile(folder / FILE, target / FILE)
        shutil.copyfile(_digest_path(folder / FILE), _digest_path(target / FILE))
        with suppress(OSError):  # Segments that are lacking are filed again.
            shutil.copytree(folder / segments.FOLDER, target / segments.FOLDER)
        return
    (target / FILE).unlink(missing_ok=True)


def _digest(path: Path) -> bytes:
    with path.open("rb") as file:
        return hashlib.file_digest(file, "sha256").hexdigest().encode()


def _digest_path(path: Path) -> Path:
    return path.with_suffix(".sha256")
