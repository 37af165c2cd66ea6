"""Where `export` and `report` may write."""

import os
from fnmatch import fnmatch
from pathlib import Path
from typing import Final

from oddspan.errors import UserError
from oddspan.exports.sources import RUN_FILES
from oddspan.log import database
from oddspan.site.files import SCRIPT
from oddspan.site.load import FILES

_OF_A_RUN: Final = (*RUN_FILES.values(), "meters.csv", "radio.csv", "trace.parquet")
_OWNERS: Final = (
    ("a file of the site", ("site.toml", f"../../{SCRIPT}/../site.toml"), FILES),
    ("a file that the run wrote", (RUN_FILES["site"], "meters.csv"), _OF_A_RUN),
    ("a file of the store", (database.FILE,), ("*.sqlite*", "*.sha256", RUN_FILES["rounds"])),
    ("a file of the cluster", ("cluster.toml",), ("cluster.*", "site.txt")),
    ("one of the cluster's keys", ("authority.crt",), ("*.crt", "*.key", "*.pem", "token")),
)
"""What a file is, the files that mark its folder, and its names."""


def target(out: Path, source: str) -> Path:
    """The file to replace, which is where a link leads. Raises UserError if oddspan reads or keeps it."""
    real = Path(os.path.realpath(out))
    if os.path.exists(out) and not out.is_file():
        raise UserError(f"cannot write {out}: it is no plain file; choose another name")
    for path in (out, real):
        for what, marks, names in _OWNERS:
            read = names is _OF_A_RUN and os.path.realpath(path.parent) == os.path.realpath(source)
            marked = read or any(os.path.exists(path.parent / mark) for mark in marks)
            if marked and any(fnmatch(path.name.lower(), name) for name in names):
                raise UserError(f"{out} is {what}, or would be taken for one; choose another name")
    return real
