"""The index's database, and the copy of it that spares a start from reading the whole log.

The index works in a private database of SQLite's own, which lives in memory and spills into a nameless
temporary file. So nothing that happens to the station's folder can change an answer, or stop one. The copy is
believed only if it has the digest that was stored beside it: a search in a damaged table just finds less.
"""

import hashlib
import sqlite3
from contextlib import closing
from pathlib import Path
from typing import Final

CACHE_KIB: Final = 32_000
"""So much of the index stays in memory."""


class Untrusted(Exception):
    """The copy is damaged, or was made from something else."""


def load(path: Path | None) -> sqlite3.Connection:
    """A private database with the copy's content, or an empty one if there is no copy."""
    db = sqlite3.connect("")
    db.executescript(f"PRAGMA cache_size = -{CACHE_KIB}; PRAGMA journal_mode = OFF")
    if path is None or not path.exists():
        return db
    try:
        if _digest(path) != _digest_path(path).read_bytes():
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
    """A failure leaves the earlier copy. A power cut may leave one that fails its check.

    The temporary file has no digest, so its structure is checked before a digest vouches for it.
    """
    draft, digest = path.with_suffix(".new"), path.with_suffix(".new-sha256")
    db.commit()
    try:
        draft.unlink(missing_ok=True)
        with closing(sqlite3.connect(draft)) as copy:
            copy.execute("PRAGMA journal_mode = OFF")
            db.backup(copy)
            if copy.execute("PRAGMA integrity_check(1)").fetchall() != [("ok",)]:
                raise Untrusted("the temporary file from which it is made is damaged")
        digest.write_bytes(_digest(draft))
        draft.replace(path)
        digest.replace(_digest_path(path))
    finally:
        draft.unlink(missing_ok=True)
        digest.unlink(missing_ok=True)


def _digest(path: Path) -> bytes:
    with path.open("rb") as file:
        return hashlib.file_digest(file, "sha256").hexdigest().encode()


def _digest_path(path: Path) -> Path:
    return path.with_suffix(".sha256")
