"""Ends a launcher's children when the launcher ends, even by SIGKILL.

The launcher holds the writing end of a pipe, and never writes. The kernel closes it when the launcher dies.
"""

import os
import threading
from typing import Final

VARIABLE: Final = "ODDSPAN_LIFELINE"


def hold() -> None:
    """Does nothing in a process that no launcher started."""
    descriptor = os.environ.pop(VARIABLE, None)
    if descriptor is not None:
        threading.Thread(target=_wait, args=(int(descriptor),), name="lifeline", daemon=True).start()


def _wait(descriptor: int) -> None:
    os.read(descriptor, 1)
    # Every process is safe against a crash, and a quick end frees its folder for the next launcher.
    os._exit(1)
