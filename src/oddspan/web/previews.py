"""Comparing a request's files with the latest revision, once a process of its own has read them.

A few bytes of site.toml can ask for gigabytes, in more ways than a list of limits would foresee. So the files
are first read by a child with a cap on its memory and time. It is killed when its client leaves, and it takes
no turn at the station's interpreter. A station itself reads only files that have passed here.
"""

import asyncio
import os
import pickle
import resource
import signal
import sys
import traceback
from asyncio.subprocess import PIPE
from contextlib import suppress
from typing import Final, NamedTuple

import numpy as np

from oddspan.api.backend import Unavailable
from oddspan.errors import UserError
from oddspan.site.files import SiteFiles
from oddspan.site.history import History
from oddspan.site.load import open_files

MOST_ADDED_SENSORS: Final = 100_000
MEMORY_BYTES: Final = 512 * 2**20
"""For any site. It is enough for the most sensors that may be added."""
ROW_BYTES: Final = 4096
"""More for each row of sensors.csv in force, so that a large site can still be revised."""
TIME_S: Final = 40
MOST_WAITING: Final = 4
"""One comparison runs at a time. More than these behind it are refused at once."""
_STOPS: Final = signal.SIGTERM, signal.SIGINT, signal.SIGHUP, signal.SIGKILL
"""Somebody ended the child. Its own limits never do so by these."""


class _Job(NamedTuple):
    files: SiteFiles
    sensors: int
    """Of the latest revision."""
    memory_bytes: int
    time_s: int


class Previews:
    def __init__(self) -> None:
        self._turn = asyncio.Lock()
        self._asking = 0

    async def check(self, history: History, files: SiteFiles) -> None:
        """Raises UserError unless a station can safely read these files."""
        if self._asking > MOST_WAITING:
            raise Unavailable("this station is busy comparing other revisions")
        rows = 0 if history.site.settings.bridge else history.site.sensors
        job = _Job(files, history.site.sensors, MEMORY_BYTES + ROW_BYTES * rows, TIME_S)
        self._asking += 1
        try:
            async with self._turn:
                if fault := await _in_a_child(job):
                    raise fault
        finally:
            self._asking -= 1

    async def changes(self, history: History, files: SiteFiles) -> tuple[str, ...]:
        """Raises UserError if the files cannot be the next revision."""
        await self.check(history, files)
        return (await asyncio.to_thread(history.draft, files)).changes


async def _in_a_child(job: _Job) -> Exception | None:
    # Each thread of the maths library would reserve memory that counts against the cap.
    command, threads = (sys.executable, "-P", "-m", __name__), {"OPENBLAS_NUM_THREADS": "1"}
    try:
        child = await asyncio.create_subprocess_exec(
            *command, stdin=PIPE, stdout=PIPE, env=os.environ | threads
        )
    except OSError as error:
        raise Unavailable(f"this station cannot start a process: {error.strerror}") from None
    try:
        async with asyncio.timeout(job.time_s):
            answer, _ = await child.communicate(pickle.dumps(tuple(job)))
    except TimeoutError:
        return UserError(f"reading these files takes longer than the limit of {job.time_s} s")
    finally:
        with suppress(ProcessLookupError):
            child.kill()
        await child.wait()
    if -(child.returncode or 0) in _STOPS:
        return Unavailable("this station's check of the files was stopped")
    # Not every library survives a failed allocation, so any other end without an answer counts as one.
    limit = f"{job.memory_bytes >> 20:,} MiB of memory"
    unread = UserError(f"these files cannot be read within the limit of {limit}")
    return unread if child.returncode else pickle.loads(answer)


def _read(job: _Job) -> Exception | None:
    try:
        site = open_files(job.files, saved=False)
        if (added := site.sensors - job.sensors) > MOST_ADDED_SENSORS:
            return UserError(f"this adds {added:,} sensors; the limit is {MOST_ADDED_SENSORS:,} a revision")
        site.check()
        # A comparison needs these too.
        site.links(np.arange(len(site.names)) if site.gauges else site.typical_nodes())
        _ = site.extent
    except UserError as error:
        return UserError(str(error))
    except (MemoryError, ImportError):  # A library that cannot be mapped into memory fails to import.
        raise MemoryError from None
    except Exception:
        return RuntimeError(f"the reader of a revision failed:\n{traceback.format_exc()}")
    return None


def _lower(limit: int, value: int) -> None:
    soft, hard = resource.getrlimit(limit)
    resource.setrlimit(limit, (value if soft == resource.RLIM_INFINITY else min(soft, value), hard))


def _main() -> None:
    signal.signal(signal.SIGINT, signal.SIG_DFL)
    try:
        job = _Job(*pickle.load(sys.stdin.buffer))
    except (EOFError, pickle.UnpicklingError):  # The station died while it sent the job.
        os._exit(1)
    _lower(resource.RLIMIT_DATA, job.memory_bytes)
    # These end it quietly if the station has died meanwhile.
    _lower(resource.RLIMIT_CPU, job.time_s + 1)
    _lower(resource.RLIMIT_CORE, 0)
    try:
        pickle.dump(_read(job), sys.stdout.buffer)
        sys.stdout.flush()
    except (MemoryError, BrokenPipeError):
        os._exit(1)


if __name__ == "__main__":
    _main()
