"""An operator's work on a store: checking it, copying it, and preparing one to replace a lost station."""

import sqlite3
from collections.abc import Callable, Iterator, Mapping, Sequence
from contextlib import closing, contextmanager
from dataclasses import dataclass
from pathlib import Path
from tempfile import TemporaryDirectory
from typing import Final, get_args

from msgspec import structs

from oddspan.errors import UserError
from oddspan.log.decision import Decision
from oddspan.log.messages import Beat
from oddspan.log.record import Chain, Identity, Note, Tip
from oddspan.log.replica import Role, State
from oddspan.log.store import (
    FILE,
    BrokenStoreError,
    DamagedRecordError,
    Reader,
    Store,
    StoreError,
    Write,
    connect,
    read_head,
    set_head,
    sync,
    translated,
)

MAX_FAULTS: Final = 20
_PAGE_RECORDS: Final = 4096
"""Read in one transaction. A longer one would keep a running station from trimming its write-ahead log."""

Progress = Callable[[int, int], None]
"""Is told how many records are done, and of how many."""


@dataclass(frozen=True)
class Findings:
    saved: Tip
    faults: list[str]
    late: Sequence[Decision] = ()
    """What its station decided too late to be saved."""


def verify(folder: Path, progress: Progress = lambda done, total: None) -> Findings:
    """Checks every digest, both chains from their origin to the stored tip, and SQLite's own structure."""
    reader = Reader(folder)
    if not reader.path.is_file():
        raise UserError(f"{folder} is not a station's folder or a backup: it has no {FILE}")
    saved, faults, late = Tip(), [], []
    try:
        identity, state = reader.head()
        if identity is None:
            raise UserError(f"{folder} holds no log: its station has not yet had a copy from another")
        saved = state.saved
        for chain in get_args(Chain):
            for fault in _chain_faults(reader, chain, Tip.origin(identity), saved, progress):
                faults.append(fault)
                if len(faults) == MAX_FAULTS:
                    return Findings(saved, [*faults, f"the check stopped at {MAX_FAULTS} faults"])
        with translated(), closing(connect(reader.path, "ro")) as db:
            faults += (
                line for (line,) in db.execute(f"PRAGMA integrity_check({MAX_FAULTS})") if line != "ok"
            )
        late = [Decision.decode(body, explained=False) for body in reader.late()]
    except BrokenStoreError as error:
        faults.append(str(error))
    except StoreError as error:
        if not faults:
            raise UserError(f"cannot read {reader.path}, so it was not checked: {error}") from None
        faults.append(f"the check stopped: {error}")
    return Findings(saved, faults, late)


def _chain_faults(reader: Reader, chain: Chain, origin: Tip, saved: Tip, progress: Progress) -> Iterator[str]:
    previous: bytes | None = origin.round_digest
    number, length, rounds_before = 0, saved.length(chain), 0
    while number < length:
        try:
            for record in reader.records(chain, number, min(_PAGE_RECORDS, length - number)):
                if previous not in (None, record.previous):
                    yield f"{chain} {number} does not continue the chain"
                if isinstance(record, Note):
                    if not rounds_before <= record.rounds_before <= saved.rounds:
                        yield f"note {number} is out of place among the rounds"
                    rounds_before = record.rounds_before
                previous, number = record.digest, number + 1
        except DamagedRecordError as error:
            yield str(error)
            previous, number = None, number + 1
        progress(number + saved.rounds * (chain == "note"), saved.size)
    if previous not in (None, saved.round_digest if chain == "round" else saved.note_digest):
        yield f"the last {chain} is not the one that the station recorded"


def backup(folder: Path, target: Path, progress: Progress = lambda done, total: None) -> Tip:
    """Copies a store, running or not, as it is at one moment. The copy appears once checked and synced."""
    if not (folder / FILE).is_file():
        raise UserError(f"{folder} is not a station's folder: it has no {FILE}")
    if target.exists() and (not target.is_dir() or any(target.iterdir())):
        raise UserError(f"{target} exists, and is not an empty folder")
    target.mkdir(parents=True, exist_ok=True)
    with TemporaryDirectory(dir=target, prefix=".partial-") as partial, _refusing(f"cannot back up {folder}"):
        copy = Path(partial, FILE)
        with closing(connect(folder / FILE, "ro")) as source, closing(connect(copy, "rwc")) as db:
            source.backup(db)
            _seal(db, folder / FILE)
        findings = verify(copy.parent, progress)
        if findings.faults:
            raise UserError(f"{folder} is damaged, so back up another station: {findings.faults[0]}")
        sync(copy)
        copy.rename(target / FILE)
        sync(target)
        sync(target.parent)
    return findings.saved


def _seal(db: sqlite3.Connection, source: Path) -> None:
    """Makes the copy one file, which says that it is old, so that restoring it counts as a loss of data."""
    db.execute("PRAGMA journal_mode = DELETE")
    identity, state = read_head(db)
    if identity is None:
        raise UserError(f"{source.parent} holds no log: its station has not yet had a copy from another")
    set_head(db, identity, structs.replace(state, lost=True))


def unproved(survivors: Mapping[str, Beat]) -> list[str]:
    """Those that have restarted or stalled, and cannot yet show that their disks are current.

    They are believed, as they are when the lost station simply starts with an empty folder.
    """
    return sorted(name for name, beat in survivors.items() if beat.report.role is Role.RECOVERING)


def prepare_replacement(
    folder: Path, stations: Sequence[str], survivors: Mapping[str, Beat], accept_loss: bool
) -> list[str]:
    """Readies `folder` to take a lost station's place. Returns the doubts that the operator has accepted."""
    with _refusing(f"cannot prepare {folder}"), closing(Store(folder)) as store:
        own, state = store.open()
        if not state.lost:
            raise UserError(f"{folder} holds a station's own log: start that station, or use an empty folder")
        for name, beat in survivors.items():
            if beat.stalled and beat.identity is None:
                raise UserError(
                    f"{name} cannot use its store, which may hold saved rounds: see to its disk first"
                )
        identity = _agreed({own, *(beat.identity for beat in survivors.values())}, stations)
        found = [f"{name} has lost data too" for name, beat in survivors.items() if beat.report.state.lost]
        if found and not accept_loss:
            most = max(state.saved.rounds, *(beat.report.state.saved.rounds for beat in survivors.values()))
            raise UserError(
                f"a loss of saved rounds cannot be ruled out: {'; '.join(found)}. The first {most:,} rounds"
                " are at hand. To go on from there, repeat this with --accept-loss"
            )
        state = state if own else State(saved=Tip.origin(identity))
        store.write(Write(identity, structs.replace(state, lost=not found)))
        return found


def _agreed(identities: set[Identity | None], stations: Sequence[str]) -> Identity:
    known = [identity for identity in identities if identity is not None]
    if not known:
        raise UserError(
            "no station holds a log: put a backup in this folder, or begin anew with `oddspan init`"
        )
    if len(known) > 1:
        raise UserError(
            "the stations hold logs that were initialised apart: empty the folder of the wrong one"
        )
    if fault := known[0].mismatch(None, stations):
        raise UserError(f"the cluster {fault}")
    return known[0]


@contextmanager
def _refusing(what: str) -> Iterator[None]:
    try:
        with translated():
            yield
    except StoreError as error:
        raise UserError(f"{what}: {error}") from None
