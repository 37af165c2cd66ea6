"""What an operator saves at a running cluster."""

import secrets
from collections.abc import Iterable
from typing import Final, TypeVar

import msgspec

from oddspan.api.models import MOST_RESET, Alarm, AlarmList, Preview, Revision, Works
from oddspan.api.users import NewUser, Role, User
from oddspan.client import StationSource
from oddspan.site.files import SiteFiles

T = TypeVar("T")

PATIENCE_S: Final = 20.0
"""Long enough for a change of leader."""
_LISTED: Final = 1000


class Remote(StationSource):
    """Any one station. Each request is safe to repeat, and is repeated while the station answers 503."""

    def __init__(self, url: str, token: str | None = None) -> None:
        super().__init__(url, token, PATIENCE_S)

    def preview(self, files: SiteFiles) -> Preview:
        return self._post("revisions/preview", Preview, folder=files.folder_name, files=files.packed)

    def revise(self, files: SiteFiles, base: int, comment: str, operator: str | None = None) -> Revision:
        body = {"folder": files.folder_name, "files": files.packed, "base": base, "comment": comment}
        return self._post("revisions", Revision, **body, operator=operator)

    def works(self) -> list[Works]:
        with self._reading() as client:
            return self._page(client, "works", list[Works], limit=_LISTED)

    def plan_works(self, **planning: object) -> Works:
        return self._post("works", Works, **planning)

    def end_works(self, **ending: object) -> Works:
        return self._post("works/end", Works, **ending)

    def resettable(self) -> AlarmList:
        """All the alarms that can be reset. Give the list's `round` to `reset`."""
        with self._reading() as client:

            def page(after: str) -> AlarmList:
                return self._page(client, "alarms", AlarmList, resettable=True, after=after, limit=_LISTED)

            first = page("")
            while first.alarms and (more := page(first.alarms[-1].id).alarms):
                first.alarms.extend(more)
        return first

    def reset(
        self,
        alarms: Iterable[Alarm | str],
        round: int | None,
        *,
        operator: str | None = None,
        comment: str = "",
    ) -> list[str]:
        """Ends alarms that were seen in the list of that `round`. Each 10,000 are one action.

        Returns the ids of those that stay active, as they have been listed since. If all do, it raises.
        """
        ids, left = [each if isinstance(each, str) else each.id for each in alarms], []
        request = {"round": round, "partial": True, "operator": operator, "comment": comment}
        for start in range(0, len(ids), MOST_RESET):
            left += self._post(
                "alarms/reset", AlarmList, alarms=ids[start : start + MOST_RESET], **request
            ).not_reset
        return left

    def users(self) -> list[User]:
        with self._reading() as client:
            return self._page(client, "users", list[User])

    def add_user(self, name: str, role: Role = "viewer") -> NewUser:
        return self._post("users", NewUser, name=name, role=role)

    def revoke_user(self, name: str) -> User:
        return self._post("users/revoke", User, name=name)

    def _post(self, path: str, kind: type[T], **body: object) -> T:
        headers = {"Content-Type": "application/json", "Idempotency-Key": secrets.token_hex(16)}
        with self._reading("no confirmation from") as client:
            content = msgspec.json.encode({key: value for key, value in body.items() if value is not None})
            request = client.build_request(
                "POST", f"{self._url}/api/{path}", content=content, headers=headers
            )
            return self._send(client, request, kind)
