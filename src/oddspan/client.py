"""The Python interface: run a site, follow a cluster, and compute the centralized verdict of an array."""

import logging
import math
import os
import subprocess
import sys
import time
from collections.abc import Generator, Iterator, Sequence
from dataclasses import dataclass
from fractions import Fraction
from itertools import cycle
from pathlib import Path
from typing import TYPE_CHECKING, Final, Literal, NamedTuple

import httpx
import msgspec

from oddspan.errors import UserError
from oddspan.web.models import Problem, Round, Status

if TYPE_CHECKING:
    from numpy.typing import ArrayLike

log = logging.getLogger(__name__)

SILENCE_S: Final = 5.0
"""A station sends a keep-alive every 2 s, so one that says nothing for this long is gone."""
_PAGE_TIMEOUT_S: Final = 60.0
_RETRY_S: Final = 0.5


class Entry(NamedTuple):
    """A place in the array, its value in whole steps of the resolution, and its distance."""

    row: int
    value: float
    distance: float


class ArrayVerdict(NamedTuple):
    too_few: bool
    threshold: list[Entry]
    top: list[Entry]


def verdict(
    values: "ArrayLike",
    k: int,
    *,
    threshold: float | None = None,
    top: int | None = None,
    resolution: float = 1,
) -> ArrayVerdict:
    """What the mesh would report if these were one channel's covered readings. NaN is no reading."""
    import numpy as np

    from oddspan.detect import exact
    from oddspan.detect.query import ChannelQuery
    from oddspan.site.model import to_steps

    readings = np.asarray(values, np.float64)
    if readings.ndim != 1:
        raise UserError(f"the values must have one dimension, not {readings.ndim}")
    if k < 1 or (top is not None and top < 1):
        raise UserError("k and top must be at least 1")
    if not 0 < resolution < math.inf or not (threshold is None or 0 <= threshold < math.inf):
        raise UserError("the resolution must be above 0, and the threshold at least 0")
    step = Fraction(str(resolution))
    query = ChannelQuery(k, None if threshold is None else math.ceil(Fraction(str(threshold)) / step), top)
    found = exact.verdict(to_steps(readings, 0, np.asarray(resolution, np.float64)), query)

    def entries(outliers: list[exact.Outlier]) -> list[Entry]:
        return [
            Entry(each.sensor, float(each.value * step), float(each.distance * step)) for each in outliers
        ]

    return ArrayVerdict(found.too_few, entries(found.threshold), entries(found.top))


@dataclass(frozen=True)
class Results:
    """The files of a finished run."""

    folder: Path

    def rounds(self) -> Iterator[Round]:
        return map(decode_round, stored_rounds(self.folder))


def run(
    site: str | os.PathLike[str],
    out: str | os.PathLike[str],
    *,
    rounds: int | None = None,
    seed: int | None = None,
    hosts: int | None = None,
    protocol: Literal["detector", "classic", "packed", "raw"] | None = None,
    warmup: int | None = None,
    trace: bool = False,
) -> Results:
    """Does what `oddspan run` does, quietly."""
    options = {"rounds": rounds, "seed": seed, "hosts": hosts, "protocol": protocol, "warmup": warmup}
    command = [sys.executable, "-m", "oddspan", "run", str(Path(site).absolute()), f"--out={os.fspath(out)}"]
    command += [f"--{name}={value}" for name, value in options.items() if value is not None]
    done = subprocess.run(command + ["--trace"] * trace, capture_output=True, text=True, errors="replace")
    if done.returncode:
        raise (UserError if done.returncode == 2 else RuntimeError)(done.stderr.strip())
    return Results(Path(out))


def follow(
    urls: str | Sequence[str], *, after: int | None = -1, token: str | None = None
) -> Generator[Round, None, None]:
    """Each round after `after`, once and in order, for ever, moving between stations as they fail.

    With `after=None` it begins at the newest saved round.
    """
    urls = [_checked(url) for url in ([urls] if isinstance(urls, str) else urls)]
    if not urls:
        raise UserError("name at least one station")
    digest = None
    troubles: dict[str, str] = {}
    with _client(token, SILENCE_S) as client:
        for url in cycle(urls):
            try:
                if after is None:
                    after = _newest(client, url) - 1
                with client.stream("GET", f"{url}/api/stream", params={"after": after}) as response:
                    _require_success(response, url)
                    troubles.pop(url, None)
                    for body in _events(response, patient=len(urls) == 1):
                        round = decode_round(body)
                        if round.round != after + 1 or digest not in (None, round.previous):
                            raise UserError(f"{url} does not continue round {after}: it holds another log")
                        after, digest = round.round, round.digest
                        yield round
            except httpx.HTTPError as error:
                if url not in troubles:
                    troubles[url] = str(error) or type(error).__name__
                    log.warning("%s: %s", url, troubles[url])
            if url == urls[-1]:
                time.sleep(_RETRY_S)


def saved_rounds(url: str, after: int | None = None, token: str | None = None) -> Iterator[bytes]:
    """The JSON of each round that one station has saved."""
    url, after = _checked(url), -1 if after is None else after
    with _client(token, _PAGE_TIMEOUT_S) as client:
        while True:
            try:
                response = client.get(f"{url}/api/rounds", params={"after": after, "limit": 1000})
                _require_success(response, url)
                page = msgspec.json.decode(response.content, type=list[msgspec.Raw])
            except (httpx.HTTPError, msgspec.DecodeError) as error:
                raise UserError(f"cannot read rounds from {url}: {error}") from None
            if not page:
                return
            yield from map(bytes, page)
            after += len(page)


def stored_rounds(folder: Path) -> Iterator[bytes]:
    """The JSON of each round in a run's folder."""
    path = folder / "rounds.jsonl"
    try:
        with path.open("rb") as lines:
            yield from filter(None, map(bytes.strip, lines))
    except OSError as error:
        raise UserError(f"cannot read {path}: {error.strerror}") from None


def decode_round(body: bytes) -> Round:
    try:
        return msgspec.json.decode(body, type=Round)
    except (msgspec.DecodeError, UnicodeDecodeError) as error:
        raise UserError(f"not a round: {error}") from None


def _checked(url: str) -> str:
    try:
        parsed = httpx.URL(url)
    except httpx.InvalidURL as error:
        raise UserError(f"{url!r} is not a URL: {error}") from None
    if parsed.scheme not in ("http", "https") or not parsed.host or parsed.query or parsed.fragment:
        raise UserError(f"{url!r} is not a station's URL, such as http://127.0.0.1:8400")
    return url.rstrip("/")


def _client(token: str | None, timeout_s: float) -> httpx.Client:
    headers = {b"Authorization": f"Bearer {token.strip()}".encode()} if token else {}
    # A proxy that is set for the internet cannot reach this machine's loopback.
    direct = dict.fromkeys(("all://127.0.0.1", "all://localhost", "all://[::1]"))
    return httpx.Client(headers=headers, timeout=timeout_s, mounts=direct)


def _require_success(response: httpx.Response, url: str) -> None:
    """Raises HTTPError if waiting may help, and UserError if it cannot."""
    if response.is_success:
        return
    try:
        detail = msgspec.json.decode(response.read(), type=Problem).detail
    except msgspec.DecodeError:
        detail = f"it answers {response.status_code} {response.reason_phrase}"
    if response.is_server_error:
        raise httpx.HTTPError(detail)
    raise UserError(f"{url}: {detail}")


def _newest(client: httpx.Client, url: str) -> int:
    response = client.get(f"{url}/api/status")
    _require_success(response, url)
    try:
        status = msgspec.json.decode(response.content, type=Status)
    except msgspec.DecodeError:
        raise UserError(f"{url} is not a station") from None
    if not status.serving:
        raise httpx.HTTPError("this station has not caught up")
    return status.last_saved or 0


def _events(response: httpx.Response, patient: bool) -> Iterator[bytes]:
    """Each whole event's data. Unless `patient`, it ends when the station says that it is not saving.

    A station that is cut off from the others stays up, so its silence alone would never move a client on.
    httpx's own line reader would also break at the Unicode line separators that a name may hold.
    """
    pieces: list[bytes] = []
    for chunk in response.iter_bytes():
        *ends, rest = chunk.split(b"\n")
        for end in ends:
            line = b"".join([*pieces, end])
            pieces.clear()
            if line.startswith(b"data: "):
                yield line[6:]
            elif line == b": not saving" and not patient:
                return
        pieces.append(rest)
