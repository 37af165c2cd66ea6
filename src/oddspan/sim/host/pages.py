"""Moving a host's objects to huge pages. It visits thousands of sensors in turn, each on pages of its own."""

import ctypes
from pathlib import Path
from typing import Final

_MAPS: Final = Path("/proc/self/maps")
_MADV_COLLAPSE: Final = 25
_HUGE_BYTES: Final = 2 << 20


def gather_pages() -> None:
    """Only advice, which changes no content: Linux before 6.1 declines it, as may one short of memory."""
    if not _MAPS.exists():
        return
    advise = ctypes.CDLL(None).madvise
    advise.argtypes = ctypes.c_void_p, ctypes.c_size_t, ctypes.c_int
    for line in _MAPS.read_bytes().splitlines():
        span, access, _, _, _, *name = line.split()
        if access == b"rw-p" and name in ([], [b"[heap]"]):
            start, stop = (int(address, 16) for address in span.split(b"-"))
            for page in range(start + -start % _HUGE_BYTES, stop - _HUGE_BYTES + 1, _HUGE_BYTES):
                advise(page, _HUGE_BYTES, _MADV_COLLAPSE)
