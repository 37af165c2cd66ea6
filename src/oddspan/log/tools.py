"""An operator's work on a store: checking it, copying it, and preparing one to replace a lost station."""

import shutil
import sqlite3
from collections.abc import Callable, Iterator, Mapping, Sequence
from contextlib import closing, contextmanager
from dataclasses import dataclass
from itertools import combinations
from pathlib import Path
from tempfile import TemporaryDirectory
from typing import Final, get_args

from msgspec import structs

from oddspan.errors import UserError
from oddspan.log import wal
from oddspan.log.database import (
    FILE,
    BrokenStoreError,
    DamagedRecordError,
    StoreError,
    connect,
    reading,
    stores_within,
    sync,
    translated,
)
from oddspan.log.decision import Decision, revision_of
from oddspan.log.disks import WHOLE, Disks
from oddspan.log.late import encoded_verdict, is_verdict
from oddspan.log.membership import ANOTHER_CLUSTER, Membership
from oddspan.log.messages import Heartbeat, Offer
from oddspan.log.order import End, ordered
from oddspan.log.prospect import Prospect
from oddspan.log.reader import StoreReader
from oddspan.log.record import Chain, Identity, LogHead, Note
from oddspan.log.replica import Role, State
from oddspan.log.revisions import read_revisions, revision_id
from oddspan.log.salvage import Ask, Salvage
from oddspan.log.schema import read_head, set_head
from oddspan.log.store import UNFINISHED, Store, Write
from oddspan.runtime.files import exclusive

MAX_FAULTS: Final = 20
_PARTIAL: Final = ".partial-"
_EMPTY: Final = State(lost=True)
_PAGE_RECORDS: Final = 4096
"""Read in one transaction. A longer one would keep a running station from trimming its write-ahead log."""

Progress = Callable[[int, int], None]
"""Is told how many records are done, and of how many."""


@dataclass(frozen=True)
class Verification:
    saved: LogHead
    faults: list[str]
    late: int = 0
    """How many of the notes are late verdicts."""


def pending(reader: StoreReader) -> list[Decision]:
    """A store's pending verdicts, in order, under the numbers that they would get if no others came."""
    end, rounds = End(), reader.head()[1].saved.rounds
    for entry in reader.rounds(rounds - 1, 1):
        end = End(rounds, Decision.decode(entry.body, explained=False).name, entry.body)
    steps = ordered(end, [Offer(tuple(reader.drafts()))])
    return [Decision.decode(draft.body).numbered(number) for number, draft in steps if number is not None]


def verify(folder: Path, progress: Progress = lambda done, total: None, unsaved: bool = True) -> Verification:
    """Checks every digest, both chains from their origin to the stored tip, and SQLite's own structure.

    A station can do without `unsaved` records, so a backup does not check them.
    """
    reader = StoreReader(folder)
    if not reader.path.is_file():
        raise UserError(
            f"{folder} is not a station's folder or a backup: it has no {FILE}{stores_within(folder)}"
        )
    saved, faults, late = LogHead(), [], 0
    try:
        with translated():
            faults += [wal.CUT_SHORT] * wal.is_cut_short(reader.path)
        identity, state = reader.head()
        if identity is None:
            raise UserError(f"{folder} holds no log: its station has not yet had a copy from another")
        saved = state.saved
        reader.disks()
        reader.gaps()
        if reader.unfinished():
            faults.append(f"it {UNFINISHED}")
        for chain in get_args(Chain):
            for fault in _chain_faults(reader, chain, LogHead.origin(identity), saved, progress):
                faults.append(fault)
                if len(faults) == MAX_FAULTS:
                    return Verification(saved, [*faults, f"the check stopped at {MAX_FAULTS} faults"])
        with translated(), reading(reader.path) as db:
            lines = db.execute(f"PRAGMA integrity_check({MAX_FAULTS})").fetchall()
        faults += (line for (line,) in lines if line != "ok")
        if unsaved:
            faults += (f"{each} is damaged" for each in reader.damaged_unsaved()[:MAX_FAULTS])
        late = reader.late_count()
    except BrokenStoreError as error:
        faults.append(str(error))
    except StoreError as error:
        if not faults:
            raise UserError(f"cannot read {reader.path}, so it was not checked: {error}") from None
        faults.append(f"the check stopped: {error}")
    return Verification(saved, faults, late)


def _chain_faults(
    reader: StoreReader, chain: Chain, origin: LogHead, saved: LogHead, progress: Progress
) -> Iterator[str]:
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


def backup(folder: Path, target: Path, progress: Progress = lambda done, total: None) -> LogHead:
    """Copies a store, running or not, as it is at one moment. The copy appears once checked and synced."""
    if not (folder / FILE).is_file():
        raise UserError(f"{folder} is not a station's folder: it has no {FILE}{stores_within(folder)}")
    if target.exists() and (not target.is_dir() or {*target.iterdir()} - {*target.glob(f"{_PARTIAL}*")}):
        raise UserError(f"{target} exists, and is not an empty folder")
    with exclusive(target), _afresh(target) as partial, _refusing(f"cannot back up {folder}"):
        if wal.is_cut_short(folder / FILE):
            raise UserError(f"{folder} is damaged, so back up another station: {wal.CUT_SHORT}")
        copy = Path(partial, FILE)
        with closing(connect(copy, "rwc")) as db:
            with reading(folder / FILE) as source:
                # A read gives up on a locked file, whereas the copy would wait for ever.
                source.execute("BEGIN")
                source.execute("SELECT 1 FROM sqlite_master").fetchall()
                source.backup(db)
            _seal(db, folder / FILE)
        findings = verify(copy.parent, progress, False)
        if findings.faults:
            raise UserError(f"{folder} is damaged, so back up another station: {findings.faults[0]}")
        sync(copy)
        copy.rename(target / FILE)
        sync(target)
        sync(target.parent)
    return findings.saved


def _afresh(target: Path) -> TemporaryDirectory[str]:
    """Deletes what a backup that was killed has left."""
    for left in target.glob(f"{_PARTIAL}*"):
        shutil.rmtree(left)
    return TemporaryDirectory(dir=target, prefix=_PARTIAL)


def _seal(db: sqlite3.Connection, source: Path) -> None:
    """Makes the copy one file, which says that it is old, so that restoring it counts as a loss of data."""
    db.execute("PRAGMA journal_mode = DELETE")
    identity, state = read_head(db)
    if identity is None:
        raise UserError(f"{source.parent} holds no log: its station has not yet had a copy from another")
    set_head(db, identity, structs.replace(state, lost=True))


def unproved(survivors: Mapping[str, Heartbeat]) -> list[str]:
    """Those that have restarted or stalled, and cannot yet show that their disks are current.

    They are believed, as they are when the lost station simply starts with an empty folder.
    """
    return sorted(name for name, beat in survivors.items() if beat.report.role is Role.RECOVERING)


def next_steps(name: str, survivors: Mapping[str, Heartbeat]) -> str:
    """After that station's folder is prepared. Two that have lost data would both go on waiting."""
    steps = f"Start station {name}, and it will copy the rest from the others."
    if lost := _prospect(name, survivors).still_lost:
        steps += f" Nothing is saved until you then stop {' or '.join(lost)}, and replace it too."
    return steps


def _prospect(
    name: str, survivors: Mapping[str, Heartbeat], identity: Identity | None = None, own: State = _EMPTY
) -> Prospect:
    identity = identity or next((beat.identity for beat in survivors.values() if beat.identity), None)
    states = {other: beat.report.state for other, beat in survivors.items()}
    return Prospect(name, identity.stations if identity else (name, *survivors), own, states)


def is_enough(name: str, survivors: Mapping[str, Heartbeat]) -> bool:
    """Whether these are all the other voters, and sound, so that a replacement need not meet any more."""
    prospect, has_log = _prospect(name, survivors), any(beat.identity for beat in survivors.values())
    return has_log and not prospect.lost and prospect.members.voters.isdisjoint(prospect.silent)


def prepare_replacement(
    folder: Path,
    name: str,
    survivors: Mapping[str, Heartbeat],
    accept_loss: bool,
    ask: Ask | None = None,
) -> list[str]:
    """Readies `folder` to take a lost station's place. Returns the doubts that the operator has accepted.

    Given `ask`, it copies the log. That shows any damage, and lets the station page even if it starts alone.
    """
    with _refusing(f"cannot prepare {folder}"), closing(Store(folder)) as store:
        try:
            own, state = store.open()
        except BrokenStoreError as error:
            raise UserError(
                f"{folder} holds a damaged store: {error}. Start its station once, which keeps what is"
                " sound in it. If saving does not resume then, stop it, and repeat this"
            ) from None
        if not state.lost:
            raise UserError(f"{folder} holds a station's own log: start that station, or use an empty folder")
        for other, beat in survivors.items():
            if beat.stalled and beat.identity is None:
                raise UserError(
                    f"{other} cannot use its store, which may hold saved rounds: see to its disk first"
                )
        logs = {str(folder): own} | {name: beat.identity for name, beat in survivors.items()}
        identity = _agreed(logs)
        prospect = _prospect(name, survivors, identity, state)
        if {*(members := prospect.members.stations)}.isdisjoint((name, *survivors)):
            advice = "If the present ones have taken their places, see `oddspan promote`"
            raise UserError(f"this is {ANOTHER_CLUSTER} {', '.join(members)}. {advice}")
        disks = _merged({str(folder): store.disks()} | {name: beat.disks for name, beat in survivors.items()})
        states = {name: (beat.disks, beat.report.state) for name, beat in survivors.items()}
        for other, held in ({str(folder): (store.disks(), state)} | states).items():
            if disks.gave_up(*held):
                raise UserError(f"{other} holds rounds whose loss was accepted earlier: empty its folder")
        found, lost, silent = prospect.doubts, prospect.lost, prospect.silent
        if silent and any(beat.pair for beat in survivors.values()):
            raise UserError(f"rounds are being saved, and {' and '.join(silent)} must answer too")
        if found and not accept_loss:
            most = max(state.saved.rounds, *(beat.report.state.saved.rounds for beat in survivors.values()))
            raise UserError(
                f"a loss of saved rounds cannot be ruled out: {'; '.join(found)}. The first {most:,} rounds"
                " are at hand. To go on from there, repeat this with --accept-loss"
            )
        state = state if own else State(saved=LogHead.origin(identity), lost=True)
        state = structs.replace(state, term=prospect.term)
        tips = {name: beat.report.state.saved for name, beat in survivors.items() if beat.identity}
        lacks_notes = False
        if ask and tips:
            store.write(Write(identity, state, disks=disks))  # Or half a copy could look like an old backup.
            salvage = Salvage(store, identity, state, tips, ask)
            found += _salvaged(salvage, store, accept_loss)
            state, lacks_notes = salvage.state, any(chain == "note" for chain, _ in salvage.gaps)
        is_loss = bool(lost or silent)
        # A note that is given up may have been any action, just as one in a lost end may.
        kept = WHOLE if lacks_notes else None
        if is_loss:
            kept = max(each.size for each in (state.saved, *tips.values()))
        disks = disks.replacing(name, *lost, *silent, kept=kept).adopted_by(name).claimed_by(name, 0)
        disks = disks.sparing({each: survivors[each].report.start for each in lost})
        records = prospect.without_the_silent(state.saved) if silent else []
        state = structs.replace(state.after(records), lost=not is_loss)
        unfinished = False if store.unfinished() else None
        store.write(Write(identity, state, records, disks=disks, unfinished=unfinished))
        return found


def promote(
    folder: Path, name: str, stations: Sequence[str], confirm: Callable[[int, tuple[str, ...]], None]
) -> None:
    """Makes a copy or a backup the log of these stations, whose other folders are empty.

    All that the former stations saved beyond it is given up, and their disks are never heard again.
    `confirm` is told its rounds and those stations first.
    """
    if faults := verify(folder, unsaved=False).faults:
        raise UserError(f"{folder} is damaged, so nothing was changed: {faults[0]}")
    with _refusing(f"cannot promote {folder}"), closing(Store(folder)) as store:
        identity, state = store.open()
        assert identity is not None
        former = (state.members or Membership(identity.stations)).stations
        confirm(state.saved.rounds, former)
        disks = store.disks().replacing(*{*former, *stations}, kept=state.saved.size)
        # Two empty members would not catch up, so the pair adds a third station afterwards.
        third = [other for other in stations if other != name][1:]
        note = Membership(tuple("" if each in third else each for each in stations)).note(state.saved)
        promoted = State(max(state.term, 1), state.saved).after([note])
        store.write(Write(identity, promoted, [note], disks=disks.adopted_by(name).claimed_by(name, 0)))


def _salvaged(salvage: Salvage, store: Store, accept_loss: bool) -> list[str]:
    def give_up(chain: Chain, number: int) -> None:
        if not accept_loss:
            raise UserError(
                f"no station has a sound copy of {chain} {number}. Put a backup that holds it in this"
                " folder, and repeat this. Or go on without what is damaged, with --accept-loss"
            )

    for left, span in salvage.gaps:
        give_up(left, span[0])
    while chain := salvage.copy():
        give_up(chain, salvage.state.saved.length(chain))
        salvage.bridge(chain)
    if any(chain == "note" for chain, _ in salvage.gaps) and not _has_its_revisions(
        store, salvage.state.saved
    ):
        store.set_aside()
        raise UserError(
            "no station has a sound copy of one of the site's revisions, without which the rounds cannot be"
            " read. Put any backup that was made since that revision in this folder, and repeat this"
        )
    return [
        f"every copy of {chain}{f's {span[0]} to' * (len(span) > 1)} {span[-1]} is damaged"
        for chain, span in salvage.gaps
    ]


def _has_its_revisions(store: Store, saved: LogHead) -> bool:
    try:
        revisions = sum(1 for _ in read_revisions(store))
    except StoreError:
        return False
    needed = {revision_of(entry.body) + 1 for entry in store.rounds(saved.rounds - 1, 1)}
    for first in range(0, saved.notes, _PAGE_RECORDS):
        verdicts = filter(is_verdict, store.notes(first, _PAGE_RECORDS))
        needed |= {revision_of(encoded_verdict(note)) + 1 for note in verdicts}
    # The rounds of an earlier release need no revision 0.
    return max(revisions, 1) >= max(needed, default=0) and not store.has_note(revision_id(revisions + 1))


def _agreed(logs: Mapping[str, Identity | None]) -> Identity:
    known = list({identity for identity in logs.values() if identity is not None})
    if not known:
        raise UserError(
            "no station holds a log: put a backup in this folder, or begin anew with `oddspan init`"
        )
    if len(known) > 1:
        held = "; ".join(f"{name} holds {identity.title}" for name, identity in logs.items() if identity)
        raise UserError(f"these logs were initialised apart: {held}. Empty the folder of the wrong one")
    return known[0]


def _merged(known: Mapping[str, Disks]) -> Disks:
    for one, other in combinations(known, 2):
        if known[one].parted_from(known[other]):
            raise UserError(
                f"{one} and {other} know of different replacements, as after a rebuild from a backup, and may"
                " hold different rounds. Empty the folder of the one from before"
            )
    return Disks.merged(*known.values())


@contextmanager
def _refusing(what: str) -> Iterator[None]:
    try:
        with translated():
            yield
    except StoreError as error:
        raise UserError(f"{what}: {error}") from None
