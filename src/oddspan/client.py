"""The Python interface to a running cluster."""

import logging
import re
import socket
import sys
import threading
import time
from bisect import bisect_left
from collections.abc import Generator, Iterator, Sequence
from contextlib import ExitStack, contextmanager, suppress
from itertools import cycle
from pathlib import Path
from tempfile import TemporaryDirectory
from typing import TYPE_CHECKING, Any, Final, TypeVar

import httpx
import msgspec

from oddspan.api.archive import ArchiveQuery
from oddspan.api.exceedances import Exceedance
from oddspan.api.fetched import Asked
from oddspan.api.headers import STALE
from oddspan.api.models import (
    Alarm,
    AlarmList,
    Event,
    Intervals,
    MeshHealth,
    Overview,
    Problem,
    RangedRound,
    Revision,
    Round,
    RoundsOutline,
    SensorValue,
    SiteInfo,
    Status,
    Works,
)
from oddspan.api.periods import EVER_MS, NEVER_MS, period_parameters
from oddspan.api.served import decode, round_of
from oddspan.api.times import iso, time_ms_of
from oddspan.api.trends import with_histograms
from oddspan.errors import UserError
from oddspan.net.outbound import UNUSABLE, route_to

if TYPE_CHECKING:
    import polars as pl

T = TypeVar("T")
log = logging.getLogger(__name__)

SILENCE_S: Final = 5.0
"""A station sends a keep-alive every 2 s, so one that says nothing for this long is gone."""
WORKING_S: Final = 10.0
"""A station that works on a round for this long is left for the next, which gets twice as long."""
_PAGE_TIMEOUT_S: Final = 60.0
_FILING_S: Final = 60.0
_RETRY_S: Final = 0.5
_PAGE: Final = 1000
_LISTED_STATES: Final = ("new", "standing", "shelved", "returned")
_ANOTHER_LOG: Final = "it holds another log, which `after` = -1 follows from its start"


def follow(
    urls: str | Sequence[str],
    *,
    after: int | None = -1,
    digest: str | None = None,
    token: str | None = None,
    ranges: bool = False,
) -> Generator[Round, None, None]:
    """Each round after `after`, once and in order, for ever, moving between stations as they fail.

    With `after=None` it begins at the newest saved round. `digest` is that of round `after`, and lets it tell
    a new log that has already grown past that round. With `ranges`, each is a `RangedRound`.
    """
    urls = [_checked(url) for url in ([urls] if isinstance(urls, str) else urls)]
    if not urls:
        raise UserError("name at least one station")
    troubles: dict[str, str] = {}
    short_since_s: dict[str, float] = {}
    working_s = WORKING_S
    with ExitStack() as stack:
        clients = [stack.enter_context(_client(url, token, SILENCE_S)) for url in urls]
        for url, client in cycle(zip(urls, clients, strict=True)):
            since_s = short_since_s.pop(url, time.monotonic())
            try:
                status = _status(client, url)
                if after is None:
                    after = (status.last_saved or 0) - 1
                if after >= (saved := _saved(status)):
                    lack = f"has saved only {saved:,} rounds, and not round {after}"
                    # A station that is saving seldom trails the others for more than a moment.
                    lasting = status.saving and time.monotonic() - since_s > SILENCE_S
                    # It answers 404 only once it has made sure that no other station has the round.
                    if (
                        lasting
                        and client.get(f"{url}/api/rounds/{after}").status_code == httpx.codes.NOT_FOUND
                    ):
                        raise UserError(f"{_shown(url)} {lack}: {_ANOTHER_LOG}")
                    short_since_s[url] = since_s if status.saving else time.monotonic()
                    raise httpx.HTTPError(f"it {lack}")
                query = {"after": after} | ({"ranges": True} if ranges else {})
                with client.stream("GET", f"{url}/api/stream", params=query) as response:
                    _require_success(response, url)
                    troubles.pop(url, None)
                    short_since_s.clear()
                    for body in _events(response, working_s if urls[1:] else None):
                        round = decode(body, RangedRound if ranges else Round)
                        if round.round != after + 1 or digest not in (None, round.previous):
                            raise UserError(f"{_shown(url)} does not continue round {after}: {_ANOTHER_LOG}")
                        after, digest, working_s = round.round, round.digest, WORKING_S
                        yield round
            except httpx.HTTPError as error:
                working_s *= 2 if isinstance(error, _Stuck) else 1
                if url not in troubles:
                    troubles[url] = str(error) or type(error).__name__
                    log.warning("%s: %s", _shown(url), troubles[url])
            if url == urls[-1]:
                time.sleep(_RETRY_S)


def revision_at(urls: Sequence[str], number: int, token: str | None) -> Revision | None:
    """From the first station that gives it. None if none does just now."""
    for url in map(_checked, urls):
        with suppress(httpx.HTTPError, msgspec.DecodeError), _client(url, token, SILENCE_S) as client:
            body = client.get(f"{url}/api/revisions").raise_for_status().content
            if found := msgspec.json.decode(body, type=list[Revision])[number:]:
                return found[0]
    return None


class StationSource:
    """What one station has saved, each item as JSON. A refused page is retried for `patience_s`."""

    def __init__(self, url: str, token: str | None = None, patience_s: float = 0) -> None:
        self._url = _checked(url)
        self._token = token
        self._patience_s = patience_s
        self._has_warned = False

    def status(self) -> Status:
        with self._reading() as client:
            return _status(client, self._url)

    def saved(self) -> int:
        return _saved(self.status())

    def catch_up(self) -> None:
        """A station gives an empty page only once it has all that is saved anywhere."""
        self._get("rounds", list[msgspec.Raw], after=sys.maxsize)

    def period(self, since_ms: int, until_ms: int) -> list[range]:
        spans = self._get("period", list[tuple[int, int]], since_ms=since_ms, until_ms=until_ms)
        return [range(*span) for span in spans]

    def rounds(self, wanted: range) -> Iterator[bytes]:
        return self._pages("rounds", wanted.start - 1, len(wanted))

    def outlines(self, wanted: range) -> Iterator[bytes]:
        """A station of an earlier release has none."""
        with self._reading() as client:
            if not client.get(f"{self._url}/api/outlines?limit=0").is_success:
                return
            while wanted and (
                page := self._page(client, "outlines", list[msgspec.Raw], after=wanted.start - 1)
            ):
                yield from map(bytes, page)
                wanted = range(decode(bytes(page[-1]), RoundsOutline).last.round + 1, wanted.stop)

    def values(self, wanted: range, span_ms: tuple[int, int] = EVER_MS) -> Iterator[bytes]:
        """A station of an earlier release gives those of all times."""
        with self._reading() as client:
            period = self._period(client, "values", span_ms)
            while wanted:
                limit = min(len(wanted), _PAGE) if wanted.step == 1 else 1
                page = self._page(
                    client, "values", list[msgspec.Raw], after=wanted.start - 1, limit=limit, **period
                )
                if not page:
                    return
                yield from map(bytes, page[: bisect_left(page, wanted.stop, key=round_of)])
                wanted = wanted[round_of(page[-1]) + 1 - wanted.start :]

    def histograms(self, wanted: range) -> Iterator[bytes]:
        with self._reading() as client:
            for number in with_histograms(wanted):
                yield bytes(self._page(client, f"rounds/{number}/view", msgspec.Raw))

    def values_of(self, sensor: str, first: int, span_ms: tuple[int, int] = EVER_MS) -> Iterator[SensorValue]:
        """From round `first` on. The station finds them without decoding every round."""
        with self._reading() as client:
            if self._lacks(client, "sensor/values", name=sensor, limit=0):
                return
            period = self._period(client, "sensor/values", span_ms, name=sensor)
            while page := self._page(
                client, "sensor/values", list[SensorValue], name=sensor, after=first - 1, **period
            ):
                yield from page
                first = page[-1].round + 1

    def late(self, values: bool = False) -> Iterator[bytes]:
        self.catch_up()
        return self._pages("late/values" if values else "late", -1, self.status().late)

    def late_rounds(self) -> Iterator[int]:
        """A station of an earlier release has none."""
        with self._reading() as client:
            if self._lacks(client, "late/rounds", limit=0):
                return iter(())
        return map(int, self._pages("late/rounds", -1, self.status().late))

    def fed(self, since_ms: int, until_ms: int, values: bool = False) -> Iterator[bytes]:
        self.catch_up()
        with self._reading() as client:
            path, is_fed = "fed/values" if values else "fed", bool(self.status().fed)
            while is_fed and (
                page := self._page(
                    client, path, list[msgspec.Raw], since_ms=since_ms, until_ms=until_ms, limit=_PAGE
                )
            ):
                yield from map(bytes, page)
                since_ms = time_ms_of(bytes(page[-1])) + 1

    def events(self, first_round: int = 0, open_in: int = 0) -> Iterator[bytes]:
        with self._reading() as client:

            def is_wanted(after: int) -> bool:
                return self._page(client, "events", list[Event], after=after, limit=1)[0].round >= first_round

            newest = self._page(client, "events", list[Event], before=2**62, limit=1) if first_round else []
            after = bisect_left(range(newest[0].number if newest else 0), True, key=is_wanted)
            only = {"open_in": open_in} if open_in else {}
            while page := self._page(client, "events", list[msgspec.Raw], after=after, limit=_PAGE, **only):
                yield from map(bytes, page)
                after = decode(bytes(page[-1]), Event).number

    def alarms(self) -> Iterator[bytes]:
        """They are fetched by id, as an action between two pages would shift the list's own order."""
        found: list[Alarm] = []
        with self._reading() as client:
            while page := self._page(
                client, "alarms", AlarmList, after=found[-1].id if found else "", limit=_PAGE
            ).alarms:
                if found and min(each.id for each in page) <= found[-1].id:
                    raise httpx.HTTPError("it runs an earlier version; export the alarms from its folder")
                found += page
        found.sort(key=lambda each: (_LISTED_STATES.index(each.state), -each.raised_round))
        return map(msgspec.json.encode, found)

    def exceedances(self, since_ms: int = -NEVER_MS, until_ms: int = NEVER_MS) -> list[bytes] | None:
        """It waits for a station that is still filing them, as after an upgrade."""
        patient, found = StationSource(self._url, self._token, _FILING_S), list[bytes]()
        query = period_parameters(since_ms, until_ms)
        with self._reading() as client:
            if self._lacks(client, "exceedances", limit=0):
                return None
            while page := patient._page(client, "exceedances", list[msgspec.Raw], limit=_PAGE, **query):
                found += map(bytes, page)
                query["until"] = decode(found[-1], Exceedance).time
        return found

    def archive(self, query: ArchiveQuery) -> Iterator["pl.DataFrame"]:
        """It waits for a station that is still filing it, as after a restore."""
        from oddspan.archive.query import read_answer

        patient, url = StationSource(self._url, self._token, _FILING_S), f"{self._url}/api/archive"
        with self._reading() as client, TemporaryDirectory(prefix="oddspan-archive-") as scratch:
            if self._lacks(client, "archive", since=iso(0), until=iso(0)):
                raise UserError(f"{_shown(self._url)} runs an earlier release, which has no archive")
            patient._page(client, "archive", msgspec.Raw, since=iso(0), until=iso(0))
            with client.stream("GET", url, params=query.parameters | {"format": "csv"}) as response:
                _require_success(response, self._url)
                with (path := Path(scratch, "answer.csv")).open("wb") as out:
                    out.writelines(response.iter_bytes())
            yield from read_answer(path, query)

    def revisions(self) -> Iterator[bytes]:
        return map(bytes, self._get("revisions", list[msgspec.Raw]))

    def histories(self, sensor: str | None = None) -> Iterator[bytes]:
        return self._listed("histories", **({} if sensor is None else {"name": sensor}))

    def snapshots(self) -> Iterator[bytes]:
        with self._reading() as client:
            for each in self._listed("snapshots"):
                yield bytes(self._page(client, f"snapshots/{decode(each, Asked).round}", msgspec.Raw))

    def _listed(self, path: str, **query: str) -> Iterator[bytes]:
        """An unknown sensor has none, nor has an earlier release. A new item shifts the pages by one."""
        found: list[bytes] = []
        with self._reading() as client:
            if self._lacks(client, path, limit=0, **query):
                return
            while page := self._page(client, path, list[msgspec.Raw], offset=len(found), **query):
                found += map(bytes, page)
        yield from dict.fromkeys(found)

    def overview(self) -> bytes:
        with self._reading() as client:
            # The health of the mesh lacks its batteries until the alarms can be served.
            self._page(client, "alarms", AlarmList, limit=1)
            if (batteries := self._page(client, "health", MeshHealth).batteries) is None:
                raise httpx.HTTPError("its alarms are behind its log")
            works: list[Works] = []
            while page := self._page(client, "works", list[Works], offset=len(works)):
                works += page
            intervals = self._page(client, "intervals", Intervals)
            site = self._page(client, "site", SiteInfo)
            return msgspec.json.encode(Overview.of(site, batteries, works, intervals))

    def layout(self, revision: int) -> bytes:
        return bytes(self._get("layout", msgspec.Raw, revision=revision))

    def _pages(self, path: str, after: int, count: int) -> Iterator[bytes]:
        with self._reading() as client:
            while count and (
                page := self._page(client, path, list[msgspec.Raw], after=after, limit=min(count, _PAGE))
            ):
                yield from map(bytes, page)
                after, count = after + len(page), count - len(page)

    def _get(self, path: str, kind: type[T], **query: int | str | None) -> T:
        """One answer, on a connection of its own."""
        given = {key: each for key, each in query.items() if each is not None}
        with self._reading() as client:
            return self._page(client, path, kind, **given)

    def _lacks(self, client: httpx.Client, path: str, **query: int | str) -> bool:
        return client.get(f"{self._url}/api/{path}", params=query).status_code == httpx.codes.NOT_FOUND

    def _period(
        self, client: httpx.Client, path: str, span_ms: tuple[int, int], **query: str
    ) -> dict[str, str]:
        """Its parameters, or none if the station refuses them, as one of 0.5.0 does."""
        if period := period_parameters(*span_ms):
            answer = client.get(f"{self._url}/api/{path}", params={"limit": 0, **query, **period})
            if answer.status_code == httpx.codes.UNPROCESSABLE_ENTITY:
                return {}
        return period

    def _page(self, client: httpx.Client, path: str, kind: type[T], **query: int | str) -> T:
        return self._send(client, client.build_request("GET", f"{self._url}/api/{path}", params=query), kind)

    def _download(self, path: str, file: Path) -> None:
        with self._reading() as client, client.stream("GET", f"{self._url}/api/{path}") as response:
            _require_success(response, self._url)
            if STALE in response.headers:
                self._warn_of_stale()
            with file.open("wb") as out:
                out.writelines(response.iter_bytes())

    def _send(self, client: httpx.Client, request: httpx.Request, kind: type[T]) -> T:
        until_s = time.monotonic() + self._patience_s
        while _may_pass(response := _answer(client, request)):
            if time.monotonic() >= until_s:
                break
            time.sleep(_RETRY_S)
        if STALE in response.headers:
            response = self._in_place_of_stale(client, response)
        _require_success(response, self._url)
        return msgspec.json.decode(response.content, type=kind)

    def _in_place_of_stale(self, client: httpx.Client, response: httpx.Response) -> httpx.Response:
        self.catch_up()
        return _answer(client, response.request)

    def _warn_of_stale(self) -> None:
        if not self._has_warned:
            log.warning("%s may be behind the other stations, so this may be out of date", _shown(self._url))
        self._has_warned = True

    @contextmanager
    def _reading(self, failure: str = "cannot read from") -> Iterator[httpx.Client]:
        try:
            with _client(self._url, self._token, _PAGE_TIMEOUT_S) as client:
                yield client
        except msgspec.ValidationError as error:
            cause = "if it runs another release, upgrade it, or use that release's command"
            raise UserError(f"{failure} {_shown(self._url)}: {error}; {cause}") from None
        except (httpx.HTTPError, msgspec.DecodeError) as error:
            raise UserError(f"{failure} {_shown(self._url)}: {error}") from None


def _checked(url: str) -> str:
    try:
        parsed = httpx.URL(url)
    except httpx.InvalidURL as error:
        raise UserError(f"{_shown(url)!r} is not a URL: {error}") from None
    if parsed.scheme not in ("http", "https") or not parsed.host or parsed.query or parsed.fragment:
        raise UserError(f"{_shown(url)!r} is not a station's URL, such as http://127.0.0.1:8400")
    return url.rstrip("/")


def _shown(url: str) -> str:
    """Without its login."""
    return re.sub(r"(?<=//)[^/]*@", "", url)


class _Stuck(httpx.HTTPError):
    pass


class _SocksWatch:
    """httpx gives a SOCKS handshake no time limit, and lets its failure through as none of its own errors."""

    def __init__(self, timeout_s: float) -> None:
        self._timeout_s = timeout_s

    def __call__(self, event: str, info: dict[str, Any]) -> None:
        step, _, outcome = event.rpartition(".")
        if not step.endswith("setup_socks5_connection"):
            return
        if outcome == "started":
            self._socket = info["stream"].get_extra_info("socket")
            self._timer = threading.Timer(self._timeout_s, self._hang_up)
            return self._timer.start()
        self._timer.cancel()
        if outcome == "failed":
            self._socket.close()
            if isinstance(error := info["exception"], Exception):
                raise httpx.ProxyError(f"the proxy did not connect to it: {error}")

    def _hang_up(self) -> None:
        with suppress(OSError):
            self._socket.shutdown(socket.SHUT_RDWR)


def _client(url: str, token: str | None, timeout_s: float) -> httpx.Client:
    headers = {b"Authorization": f"Bearer {token.strip()}".encode()} if token else {}
    try:
        hooks = {"request": [lambda request: request.extensions.update(trace=_SocksWatch(timeout_s))]}
        return httpx.Client(headers=headers, timeout=timeout_s, event_hooks=hooks, **route_to(httpx.URL(url)))
    except (OSError, ValueError) as error:
        raise UserError(f"{_shown(url)}: {UNUSABLE}: {error}") from None


def _answer(client: httpx.Client, request: httpx.Request) -> httpx.Response:
    """A station may close an idle connection just as it is used again. Every request is safe to repeat."""
    with suppress(httpx.RemoteProtocolError, httpx.ReadError, httpx.WriteError):
        return client.send(request)
    return client.send(request)


def _may_pass(response: httpx.Response) -> bool:
    """Whether it asks for another try, as a proxy in front of a station may."""
    later = httpx.codes.REQUEST_TIMEOUT, httpx.codes.TOO_MANY_REQUESTS
    return response.is_server_error or response.status_code in later


def _require_success(response: httpx.Response, url: str) -> None:
    """Raises HTTPError if waiting may help, and UserError if it cannot."""
    if response.is_success:
        return
    try:
        detail = msgspec.json.decode(response.read(), type=Problem).detail
    except msgspec.DecodeError:
        detail = f"it answers {response.status_code} {response.reason_phrase}"
    if _may_pass(response):
        raise httpx.HTTPError(detail)
    raise UserError(f"{_shown(url)}: {detail}")


def _status(client: httpx.Client, url: str) -> Status:
    response = client.get(f"{url}/api/status")
    _require_success(response, url)
    try:
        status = msgspec.json.decode(response.content, type=Status)
    except msgspec.DecodeError:
        raise UserError(f"{_shown(url)} is not a station") from None
    if not (status.serving or status.indexing):
        raise httpx.HTTPError("this station has not caught up")
    return status


def _saved(status: Status) -> int:
    return 0 if status.last_saved is None else status.last_saved + 1


def _events(response: httpx.Response, working_s: float | None) -> Iterator[bytes]:
    """Each whole event's data. Given `working_s`, it ends when the station is not saving, or works longer.

    A station that is cut off from the others stays up, so its silence alone would never move a client on.
    httpx's own line reader would also break at the Unicode line separators that a name may hold.
    """
    pieces: list[bytes] = []
    since_s = time.monotonic()
    for chunk in response.iter_bytes():
        *ends, rest = chunk.split(b"\n")
        for end in ends:
            line = b"".join([*pieces, end])
            pieces.clear()
            if line.startswith(b"data: "):
                yield line[6:]
            elif working_s and line == b": not saving":
                return
            elif working_s and line == b": working" and time.monotonic() - since_s > working_s:
                raise _Stuck(f"it has not found the next round in {working_s:.0f} s")
            if line not in (b"", b": working"):
                since_s = time.monotonic()
        pieces.append(rest)
