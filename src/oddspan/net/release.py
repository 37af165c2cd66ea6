"""What tells one release's processes from another's, with no number for anyone to forget to raise."""

import hashlib
from pathlib import Path
from typing import Final


def digest_of(package: Path) -> bytes:
    """Of its Python sources, wherever they are installed."""
    digest = hashlib.sha256()
    for source in sorted(package.rglob("*.py")):
        digest.update(source.relative_to(package).as_posix().encode())
        digest.update(hashlib.sha256(source.read_text("utf-8").encode()).digest())
    return digest.digest()


RELEASE: Final = digest_of(Path(__file__).parents[1])
"""Taken at the start, so that a process is not mistaken for one of a release that is installed later."""
