"""What an operator saves at a running cluster, and asks about its mesh."""

import os
import secrets
import time
from collections import deque
from collections.abc import Callable, Iterable
from datetime import datetime
from pathlib import Path
from typing import Final, Literal, TypeVar

import httpx
import msgspec

from oddspan.api.fetched import FetchedHistory, Snapshot
from oddspan.api.mesh import BatteryForecasts, MeshLinks, MeshRoutes, Missing
from oddspan.api.models import (
    MOST_RESET,
    PLAYED_OUT,
    Alarm,
    AlarmList,
    Preview,
    Revision,
    SiteInfo,
    Status,
    Works,
)
from oddspan.api.users import NewUser, Role, User
from oddspan.client import StationSource
from oddspan.errors import UserError
from oddspan.exports.tables import write_whole
from oddspan.site.files import SiteFiles

T = TypeVar("T")

PATIENCE_S: Final = 20.0
"""Long enough for a change of leader."""
_POLL_S: Final = 0.5
_GO_ON_S: Final = 120.0
_STILL_ROUNDS: Final = 4
"""A snapshot is awaited no longer once the time of so many rounds has passed without one."""
_LISTED: Final = 1000
_MESH_ROWS: Final = 100_000


class Remote(StationSource):
    """Any one station. Each request is safe to repeat, and is repeated while the station answers 503."""

    def __init__(self, url: str, token: str | None = None) -> None:
        super().__init__(url, token, PATIENCE_S)
        self._site: SiteInfo | None = None
        """As before its last snapshot. It names the other stations, in case this one dies at once."""

    def preview(self, files: SiteFiles) -> Preview:
        return self._post("revisions/preview", Preview, folder=files.folder_name, files=files.packed)

    def revise(
        self,
        files: SiteFiles,
        base: int,
        comment: str,
        operator: str | None = None,
        first_saved: datetime | None = None,
    ) -> Revision:
        """`first_saved` is for a revision that a restore has lost."""
        body = {"folder": files.folder_name, "files": files.packed, "base": base, "comment": comment}
        return self._post("revisions", Revision, **body, operator=operator, first_saved=first_saved)

    def works(self) -> list[Works]:
        return self._get("works", list[Works], limit=_LISTED)

    def plan_works(self, **planning: object) -> Works:
        return self._post("works", Works, **planning)

    def end_works(self, **ending: object) -> Works:
        return self._post("works/end", Works, **ending)

    def resettable(self) -> AlarmList:
        """All the alarms that can be reset. Give the list's `round` and `notes` to `reset`."""
        return self._all_alarms(resettable=True)

    def _all_alarms(self, **query: bool) -> AlarmList:
        with self._reading() as client:

            def page(after: str) -> AlarmList:
                return self._page(client, "alarms", AlarmList, after=after, limit=_LISTED, **query)

            first = page("")
            while first.alarms and (more := page(first.alarms[-1].id).alarms):
                first.alarms.extend(more)
        return first

    def reset(
        self,
        alarms: Iterable[Alarm | str],
        round: int | None,
        *,
        notes: int | None = None,
        operator: str | None = None,
        comment: str = "",
    ) -> list[str]:
        """Ends alarms that were seen in the list with that `round` and `notes`. Each 10,000 are one action.

        Returns the ids of those that stay active, as they have been listed since. If all do, it raises.
        """
        ids, left = [each if isinstance(each, str) else each.id for each in alarms], list[str]()
        request = {"round": round, "notes": notes, "partial": True, "operator": operator, "comment": comment}
        failed, errors = list[str](), list[UserError]()
        for start in range(0, len(ids), MOST_RESET):
            batch = ids[start : start + MOST_RESET]
            try:
                left += self._post("alarms/reset", AlarmList, alarms=batch, **request).not_reset
            except UserError as error:
                failed += batch
                errors.append(error)
        if errors and len(failed) == len(ids):
            raise errors[0]
        try:
            active = (
                {each.id for each in self._all_alarms().alarms if each.cleared is None} if failed else set()
            )
        except UserError as error:
            done = len(ids) - len(failed) - len(left)
            raise UserError(f"{done:,} alarms were reset, but {len(failed):,} may not be: {error}") from None
        return left + [each for each in failed if each in active]

    def take_snapshot(
        self,
        round: int | None = None,
        *,
        near: str | None = None,
        operator: str | None = None,
        comment: str = "",
    ) -> Snapshot:
        """Asks for every reading of a recent round, by default the newest. It returns before they come."""
        round = self._newest() if round is None else round
        with self._reading() as client:  # A viewer may read one that is there.
            self._site = self._page(client, "site", SiteInfo)
            if client.get(f"{self._url}/api/snapshots/{round}?readings=false").is_success:
                return self.snapshot(round, readings=False)
        return self._post("snapshots", Snapshot, round=round, near=near, operator=operator, comment=comment)

    def snapshot(self, round: int, readings: bool = True) -> Snapshot:
        """As far as it is saved now."""
        return self._get(f"snapshots/{round}", Snapshot, readings=readings)

    def await_snapshot(self, round: int, progress: Callable[[Snapshot], object] = bool) -> Snapshot:
        """Returns it once it is no longer `fetching`, or rounds have stopped. It outlasts its station."""
        site = self._site or self._get("site", SiteInfo)
        stations = deque([self, *(Remote(url, self._token) for url in site.stations.values())])
        saved, saved_s, round_s = None, time.monotonic(), site.round_seconds
        while True:
            is_still = time.monotonic() - saved_s > PATIENCE_S + _STILL_ROUNDS * round_s
            try:
                status = stations[0].status()
                round_s = max(round_s, status.pace_s or 0)
                if (status.last_saved, status.notes) != saved or is_still or status.reason == PLAYED_OUT:
                    progress(now := stations[0].snapshot(round, readings=False))
                    if now.state != "fetching" or (status.last_saved, status.notes) == saved:
                        return stations[0].snapshot(round)
                    saved, saved_s = (status.last_saved, status.notes), time.monotonic()
            except UserError:
                if is_still:
                    raise
                stations.rotate(-1)
            time.sleep(_POLL_S)

    def fetch_history(self, sensor: str, *, operator: str | None = None, comment: str = "") -> FetchedHistory:
        """Asks a sensor for its history up to the newest round. `Results.histories` has it as it comes."""
        wish = {"name": sensor, "round": self._newest(), "operator": operator, "comment": comment}
        return self._post("histories", FetchedHistory, **wish)

    def _newest(self) -> int:
        if not (saved := self.saved()):
            raise UserError("no round has been saved yet")
        return saved - 1

    def any_status(self) -> Status:
        """Also of a station that has not caught up."""
        return self._get("status", Status)

    def go_on_without(self, name: str) -> Status:
        """Vouches that no disk of the two other stations is an old copy, and returns once they save."""
        status, until_s = self._post("stations/go-on-without", Status, name=name), time.monotonic() + _GO_ON_S
        while not (status.saving and (status.left_out == name or name not in status.stations)):
            if time.monotonic() > until_s:
                raise UserError(f"the stations took the order, but do not save yet: {status.reason}")
            time.sleep(_POLL_S)
            status = self.any_status()
        return status

    def users(self) -> list[User]:
        return self._get("users", list[User])

    def add_user(self, name: str, role: Role = "viewer") -> NewUser:
        return self._post("users", NewUser, name=name, role=role)

    def revoke_user(self, name: str) -> User:
        return self._post("users/revoke", User, name=name)

    def links(
        self,
        *,
        sensor: str | None = None,
        gateway: str | None = None,
        poor: bool = False,
        offset: int = 0,
        limit: int = _MESH_ROWS,
    ) -> MeshLinks:
        """The site's, or one sensor's or one gateway's mesh's, the poor ones first."""
        return self._get(
            "links", MeshLinks, sensor=sensor, gateway=gateway, poor=poor, offset=offset, limit=limit
        )

    def routes(self, *, sensor: str | None = None, gateway: str | None = None) -> MeshRoutes:
        return self._get("routes", MeshRoutes, sensor=sensor, gateway=gateway)

    def missing(
        self, *, sensor: str | None = None, gateway: str | None = None, limit: int = _MESH_ROWS
    ) -> Missing:
        return self._get("missing", Missing, sensor=sensor, gateway=gateway, limit=limit)

    def batteries(
        self,
        *,
        sensor: str | None = None,
        gateway: str | None = None,
        offset: int = 0,
        limit: int = _MESH_ROWS,
    ) -> BatteryForecasts:
        return self._get(
            "batteries", BatteryForecasts, sensor=sensor, gateway=gateway, offset=offset, limit=limit
        )

    def export(self, what: Literal["links", "batteries"], path: str | os.PathLike[str]) -> None:
        """Writes all of them as CSV. The links can serve as a site's `links.csv`."""
        write_whole(Path(path), lambda draft: self._download(f"{what}.csv", draft))

    def _in_place_of_stale(self, client: httpx.Client, response: httpx.Response) -> httpx.Response:
        """In an outage, operators need whatever their station knows."""
        self._warn_of_stale()
        return response

    def _post(self, path: str, kind: type[T], **body: object) -> T:
        headers = {"Content-Type": "application/json", "Idempotency-Key": secrets.token_hex(16)}
        with self._reading("no confirmation from") as client:
            content = msgspec.json.encode({key: value for key, value in body.items() if value is not None})
            request = client.build_request(
                "POST", f"{self._url}/api/{path}", content=content, headers=headers
            )
            return self._send(client, request, kind)
