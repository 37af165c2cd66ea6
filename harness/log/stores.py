"""Real stores: filling them, damaging them, and running stations on them."""

import random
import resource
import signal
import sqlite3
from contextlib import closing, contextmanager

from harness.log.disk import RealDisk
from harness.log.stations import Stations
from harness.log.workload import Rounds
from oddspan.log import tools
from oddspan.log.database import FILE
from oddspan.log.record import Identity, LogHead
from oddspan.log.replica import State
from oddspan.log.store import Store, Write, initialise

IDENTITY = Identity("log", 1_800_000_000, "site", ("a", "b", "c"))


def fill(folder, rounds, body_bytes=1500):
    """A closed store with a note after every tenth round. Returns its records."""
    initialise(folder, IDENTITY)
    tip, records, rng = LogHead.origin(IDENTITY), [], random.Random(0)
    for number in range(rounds):
        records.append(tip.next_round(rng.randbytes(body_bytes)))
        tip = tip.after(records[-1:])
        if number % 10 == 0:
            records.append(tip.next_note(f"id{number}", b"note"))
            tip = tip.after(records[-1:])
    with closing(Store(folder)) as store:
        store.open()
        store.write(Write(IDENTITY, State(3, tip), records))
    return records


def execute(folder, statement, *parameters):
    with closing(sqlite3.connect(folder / FILE)) as db, db:
        return db.execute(statement, parameters).fetchall()


def real_stations(tmp_path):
    disks = {name: RealDisk(tmp_path / name) for name in "abc"}
    stations = Stations(disks=disks)
    disks["a"].initialise(stations.identity)
    rounds = Rounds(stations, 0.1)
    stations.run(3, rounds)
    assert len(stations.rounds) > 20
    return stations, rounds


def all_sound(stations, rounds, tmp_path):
    stations.run(0.5, rounds)
    rounds.limit = rounds.due
    assert stations.run_until(stations.settled, 10, rounds) is not None
    return [tools.verify(tmp_path / name).faults for name in "abc"] == [[]] * 3


@contextmanager
def no_file_may_grow():
    limits, handler = resource.getrlimit(resource.RLIMIT_FSIZE), signal.signal(signal.SIGXFSZ, signal.SIG_IGN)
    resource.setrlimit(resource.RLIMIT_FSIZE, (0, limits[1]))
    try:
        yield
    finally:
        resource.setrlimit(resource.RLIMIT_FSIZE, limits)
        signal.signal(signal.SIGXFSZ, handler)
