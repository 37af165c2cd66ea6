"""Holding a log to the sensors' zeros with which it began, as another `zero` changes what a value means.

They are not in the site's fingerprint, which is fixed in every stored log. So each station keeps them in a
file beside its log, and processes with other zeros refuse each other.
"""

import hashlib
import logging
from pathlib import Path
from typing import Final

import msgspec
import numpy as np

from oddspan.errors import UserError
from oddspan.net.files import write_whole
from oddspan.site.model import Site

log = logging.getLogger(__name__)

FILE: Final = "zeros.json"
NAMED: Final = 3


class _Record(msgspec.Struct):
    site: str
    zeros: dict[str, float]


def fingerprint_with_zeros(site: Site) -> str:
    """What two processes must agree on."""
    zeros = _zeros(site)
    return site.fingerprint + (hashlib.sha256(msgspec.json.encode(zeros)).hexdigest() if zeros else "")


def require_same_zeros(site: Site, folder: Path) -> None:
    """`folder` is a station's. One that has no record yet, or that is of another site, passes."""
    record, now = _read(folder), _zeros(site)
    if record is None or record.site != site.fingerprint or record.zeros == now:
        return
    changes = [
        f"{name} from {record.zeros.get(name, 0.0)} to {now.get(name, 0.0)}"
        for name in sorted(record.zeros.keys() | now.keys())
        if record.zeros.get(name) != now.get(name)
    ]
    more = f", and {len(changes) - NAMED:,} more" if len(changes) > NAMED else ""
    raise UserError(
        f"sensors.csv changes the zero of {', '.join(changes[:NAMED])}{more}. The saved rounds and alarms"
        f" rest on the old values, which are in {folder / FILE}: put them back, or use a new data folder"
    )


def record_zeros(site: Site, folder: Path) -> None:
    """Call this once the other stations have accepted this one, and so its zeros."""
    record = _Record(site.fingerprint, _zeros(site))
    try:
        if _read(folder) != record:
            write_whole(folder / FILE, msgspec.json.encode(record))
    except OSError as error:
        log.warning("cannot write %s (%s); carrying on", folder / FILE, error.strerror)


def _zeros(site: Site) -> dict[str, float]:
    """Those that are not 0. A generated site has none."""
    zero = site.zero
    return {site.names[sensor]: float(zero[sensor]) for sensor in np.flatnonzero(zero).tolist()}


def _read(folder: Path) -> _Record | None:
    """The other stations have copies, so a damaged one is only written again."""
    try:
        return msgspec.json.decode((folder / FILE).read_bytes(), type=_Record)
    except (OSError, msgspec.DecodeError, UnicodeDecodeError):
        return None
