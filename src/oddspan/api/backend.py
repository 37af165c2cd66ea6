"""The seam between a station and its HTTP interface."""

from collections.abc import Callable, Sequence
from dataclasses import dataclass, field
from datetime import datetime
from pathlib import Path
from threading import Event
from typing import NamedTuple, Protocol

from oddspan.api.holdings import Holding
from oddspan.api.models import Status
from oddspan.api.revocations import Revocations
from oddspan.log.decision import Decision
from oddspan.log.record import Note, RoundRecord
from oddspan.protocol.health import HostHealth
from oddspan.protocol.wire import Fetched, Wants
from oddspan.site.files import SiteFiles
from oddspan.site.history import History, SiteRevision
from oddspan.site.load import Site


class Unavailable(Exception):
    """The station cannot answer now. Another one may."""


class Conflict(Exception):
    """Another revision was saved first."""


class Wanted(NamedTuple):
    """The sensors that should be watched."""

    sensors: tuple[int, ...] = ()
    """The most wanted first."""
    pressing: frozenset[int] = frozenset()
    """Those of them that are worth sending a new list for."""
    pinned: frozenset[int] = frozenset()
    outdated: bool = False
    """It is from a log that had not caught up, which may lack pins and alarms."""
    failed: tuple[tuple[int, int], ...] = ()
    """The failed members that may hide others, each with the value at which it last lay far apart."""


class LateVerdict(NamedTuple):
    """One that cannot take a round's number, and how many rounds come before it."""

    rounds_before: int
    verdict: Decision


class Backend(Protocol):
    """A station as the web sees it.

    `rounds`, `notes`, `note`, `late`, `history`, `time_ms` and `start_time` are called from several threads
    at once. The rest is called on the event loop, and must not block. Reads may raise `StoreError`.
    """

    @property
    def site(self) -> Site:
        """Under the latest revision that the station has read. It may lag `history`."""

    def history(self) -> History:
        """The saved revisions, with that of every round that has been saved or is pending here."""

    def known_history(self) -> History:
        """As last read, which covers every pending verdict. It neither blocks nor fails."""

    async def revise(
        self,
        files: SiteFiles,
        base: int,
        comment: str,
        operator: str = "",
        bar: str | None = None,
        saved_ms: int | None = None,
    ) -> SiteRevision:
        """Saves the files as the revision after `base`. The caller cancels this when it has waited enough.

        Raises Conflict if there is one already, and UserError if the files are unfit or change nothing.
        `bar` is as in `submit`. `saved_ms` is the time of one that a restore has lost.
        """

    def status(self) -> Status:
        """`last_saved` and `notes` must describe one and the same moment of the log."""

    def start_time(self) -> datetime:
        """When the log was made. Asked only of a station that is serving or has pending rounds."""

    def rounds(self, first: int, limit: int) -> Sequence[RoundRecord]:
        """Up to `limit` consecutive entries from round `first`. Only saved rounds are asked for."""

    def time_ms(self, round: int) -> int | None:
        """The time that is stored in a saved round, if any."""

    def notes(self, first: int, limit: int) -> Sequence[Note]:
        """Up to `limit` consecutive notes, counted from 0. Only saved notes are asked for."""

    def note(self, note_id: str) -> Note | None:
        """The saved note with this id."""

    def notes_named(self, prefix: str) -> Sequence[int]:
        """The numbers of the saved notes whose ids begin so, in the order of those ids. For any thread."""

    def late(self, first: int, limit: int) -> Sequence[Note]:
        """Up to `limit` of the notes that are late verdicts, counted from 0."""

    def fed(self, after: str, limit: int) -> Sequence[Note]:
        """Up to `limit` of the notes that are fed rounds, from after that id, in the order of their times."""

    def borrowed(self, seal: bytes) -> History | None:
        """The revisions of a pending round's withheld verdict, if a gateway has lent them since the start."""

    def recounts(self) -> int:
        """How often the forecast numbers of the pending rounds have changed."""

    def first_unsaved(self) -> int:
        """Pending rounds before it may be saved, in a part of the log that this station's disk has lost."""

    async def pending(self, limit: int, first: int = 0) -> Sequence[Decision]:
        """The oldest `limit` rounds from `first` on that are decided but not saved."""

    async def pending_late(self, limit: int, first: int) -> Sequence[LateVerdict | None]:
        """Up to `limit` pending verdicts that will be late, counted from 0 at each recount.

        None stands for one that cannot be read.
        """

    def has_run_before(self) -> bool:
        """Whether the log knows of an earlier start of this station. For any thread."""

    async def submit(self, note: bytes, bar: str | None = None) -> None:
        """Appends a note, and returns once it is saved. The caller cancels this when it has waited enough.

        A note that is saved twice does no harm. Raises Barred if the note with the id `bar` is saved first.
        """

    async def submit_as(self, note_id: str, note: bytes, bar: str | None = None) -> None:
        """As `submit`, but the log saves an id only once. So the note that it has then may be another's."""

    async def most_saved(self) -> int:
        """No more rounds than this were saved before the call, at any station. It has their notes by then.

        It may need another station's answer. The caller cancels this when it has waited enough.
        """

    async def go_on_without(self, gone: str) -> None:
        """An operator vouches for the two other stations' disks. Raises UserError if that cannot help."""

    def last_loss(self) -> int | None:
        """A mark of the last time that the log went on without its end, or 0 if it never has.

        None if the station cannot tell: its store is not open, or is a backup that has not caught up.
        """

    def kept_at_loss(self) -> tuple[int, int]:
        """That mark as the disk has it, and how many rounds and notes were left then. For any thread."""

    @property
    def revocations(self) -> Revocations:
        """The station passes on its `own`, and adds to what is `heard`."""

    def is_proposed(self, note_id: str) -> bool:
        """Whether this station holds such a note, and cannot tell yet if it is saved."""

    def clock_error_s(self) -> float:
        """How far ahead this machine's clock is, if the others have outvoted it. For any thread."""

    def health(self) -> Sequence[HostHealth]:
        """The latest report of each host."""

    async def holdings(self, meshes: Sequence[int]) -> dict[int, Holding]:
        """What the gateways in these rows have deposited, here or at another station."""

    def set_wanted(self, wanted: Wanted) -> None:
        """Whom the saved alarms and pins want watched."""

    @property
    def recorded(self) -> bool:
        """Whether the sensors keep histories. For any thread."""

    def offers(self) -> Sequence[Fetched] | None:
        """What each gateway has fetched from them. None in a `run`, whose port server saves that itself."""

    def set_wants(self, wants: dict[int, Wants]) -> None:
        """What each gateway should fetch."""

    def set_fit(self, fit: bool) -> None:
        """Whether the web could do its share of a leader's job. If not, the station gives way."""

    def subscribe(self, wake: Callable[[], None]) -> None:
        """From now on, calls `wake` on the event loop after `status()` has changed. Extra calls are cheap."""


@dataclass(frozen=True)
class WebOptions:
    folder: Path
    """Holds `derived.sqlite`, the alarms and histories worked out from the logs. It can be deleted."""
    host: str = "127.0.0.1"
    port: int = 8400
    stations: dict[str, str] = field(default_factory=dict)
    """Every station's and copy's name and URL, this one's included. It follows the cluster file."""
    token: str | None = None
    """The cluster's own, which is an administrator's. All its stations share it."""
    local: bool = False
    """No station can be reached from another machine, so only actions can need a token."""
    certificate: Path | None = None
    key: Path | None = None
    """With `certificate`, PEM files that turn on HTTPS."""
    webhook: str | None = None
    """The URL to which the leader posts changes of alarms."""
    real_time: bool = False
    """Rounds go by the wall clock."""
    alertmanagers: Sequence[str] = ()
    """The URLs of those that get each alarm that awaits acknowledgement."""
    exposed: Event = field(default_factory=Event)
    """Set for good once an edit of the cluster file has ended `local`."""

    @property
    def is_local(self) -> bool:
        return (self.local and not self.exposed.is_set()) or self.token is None
