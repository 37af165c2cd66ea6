"""What a station owes the webhook about a time in which no rounds are saved."""

from contextlib import suppress
from pathlib import Path
from typing import Final

from oddspan.alarms.views import AlarmViews
from oddspan.alerting.indexer import Delay
from oddspan.api.models import Change, Status

_MARK: Final = "not-saving-"


class SavingOutage:
    """An empty file, which needs no room on a full disk, carries an open `not_saving` over a restart."""

    def __init__(self, folder: Path, views: AlarmViews) -> None:
        self._folder = folder
        self._views = views
        self._delay = Delay()
        self._cause: str | None = None
        marks = (path.name.removeprefix(_MARK) for path in folder.glob(f"{_MARK}*"))
        self._round = max((int(mark) for mark in marks if mark.isdecimal()), default=None)
        """The first that was not saved, from the first try of `not_saving` until `saving_again` is taken."""
        self._inherited = self._round is not None
        self._told = False

    @property
    def begun(self) -> bool:
        return self._cause is not None

    @property
    def lasting(self) -> bool:
        return self._delay.stall is not None

    def follow(self, status: Status, leads: bool) -> None:
        """Only the leader tells of a standstill, and goes on until it is over."""
        self._cause = None
        if not status.saving:
            self._cause = f"station {status.name} cannot save rounds: {status.reason}"
        elif (standstill := status.stalls.get("rounds")) and (leads or self._round is not None):
            self._cause = f"station {status.name} has no rounds to save: {standstill}"
        if self._cause:
            self._delay.begin(self._cause)
        else:
            self._delay.end()

    def notice(self, station: str, rounds: int) -> Change | None:
        """What is due, when so many rounds are saved."""
        if self.lasting and not self._told:
            self._round = rounds if self._round is None else self._round
            with suppress(OSError):  # A station whose disk has failed must still call for help.
                self._folder.mkdir(exist_ok=True)
                (self._folder / f"{_MARK}{self._round}").touch()
        # A station that has just started knows of no standstill yet, so only a new round proves the end.
        elif self._round is None or self._cause or (self._inherited and rounds <= self._round):
            return None
        return self._views.notice(f"saving-{station}-{self._round}", rounds, self._cause)

    def accepted(self, notice: Change) -> None:
        self._told = notice.change == "not_saving"
        if not self._told:
            self._round, self._inherited = None, False
            with suppress(OSError):
                for path in self._folder.glob(f"{_MARK}*"):
                    path.unlink()
