"""What a gateway leaves at the stations, for its deputy and for the engineers.

A *whole* deposit takes about 100 bytes a sensor, and is due with each new schedule. In between, a deposit
holds only the routes that differ from the last whole one's.
"""

import zlib
from collections.abc import Iterable
from typing import Final, NamedTuple, TypeVar

import msgspec
import numpy as np
from msgspec.structs import replace

from oddspan.errors import DecodeError
from oddspan.mesh.gateway.shifts import GatewayFlash, Schedule, Shifts
from oddspan.mesh.routes import UNDECIDED, Fallback
from oddspan.protocol.wire import Custody, Deposit

T = TypeVar("T")
_AT_ONCE: Final = 32
_MOST_TURNS: Final = 32
"""Gateways that began together plan together. Beyond so many at once, their whole deposits take turns over up
to so many rounds."""


class DepositedRoutes(NamedTuple):
    ledger: GatewayFlash
    absent: dict[int, int]
    unheard: list[int]
    """The adopted meshes that have never answered it."""


class DepositedLinks(NamedTuple):
    fallbacks: dict[int, Fallback]
    estimates: bytes
    wear: bytes
    census: int


class _Whole(NamedTuple):
    links: DepositedLinks
    edges: int
    """The bytes of so many estimates are laid out by columns, in which they shrink twice as much."""
    schedules: list[Schedule]


class _Changes(NamedTuple):
    routes: DepositedRoutes
    dropped: list[list[int]]
    """For each of its schedules, the nodes that have a route only in the whole deposit."""


def _pack(value: object) -> bytes:
    return zlib.compress(msgspec.msgpack.encode(value), 1)


def _transposed(data: bytes, rows: int, columns: int) -> bytes:
    return data and np.frombuffer(data, np.uint8).reshape(rows, columns).T.tobytes()


def _schedules(ledger: GatewayFlash) -> list[Schedule]:
    return [each for each in (ledger.current, ledger.coming) if each]


def _base(schedule: Schedule, bases: list[Schedule]) -> Schedule:
    named = (each for each in bases if each.name == schedule.name)
    return next(named, replace(schedule, routes={}, load_uc={}))


def _beyond(held: dict[int, T], base: dict[int, T]) -> dict[int, T]:
    return {node: each for node, each in held.items() if base.get(node) != each}


def opened(deposit: Deposit) -> tuple[DepositedRoutes, DepositedLinks]:
    try:
        routes, dropped = msgspec.msgpack.decode(zlib.decompress(deposit.routes), type=_Changes)
        links, edges, bases = msgspec.msgpack.decode(zlib.decompress(deposit.links), type=_Whole)
        for schedule, gone in zip(_schedules(routes.ledger), dropped, strict=True):
            base = _base(schedule, bases)
            schedule.routes, schedule.load_uc = base.routes | schedule.routes, base.load_uc | schedule.load_uc
            for node in gone:
                schedule.routes.pop(node, None)
        return routes, links._replace(estimates=_transposed(links.estimates, -1, edges))
    except (zlib.error, msgspec.DecodeError, ValueError) as error:
        raise DecodeError(f"damaged deposit: {error}") from error


class Depositor:
    def __init__(self, row: int) -> None:
        self._row, self._round, self._base = row, -1, -1
        self._unsent: Deposit | None = None
        self._served: object = (), 0
        """Its adopted meshes and `since` in its last whole deposit. A change of those waits for no turn."""
        self.forget()

    def forget(self) -> None:
        """The next deposit is a whole one."""
        self._routes: object = None
        self._links: object = None
        """These two tell whether either part has changed since the last deposit."""
        self._bases: list[Schedule] = []

    def prepare(
        self, shifts: Shifts, absent: dict[int, int], unheard: list[int], number: int, gateways: int
    ) -> None:
        """Call this at a round's end, so that no verdict waits for it."""
        ledger, latest, book = shifts.ledger, shifts.latest, shifts.ledger.logbook
        served, whole = (ledger.adopted_meshes, ledger.since), self._unsent.links if self._unsent else b""
        has_turn = not (number + self._row) % min(-(-gateways // _AT_ONCE), _MOST_TURNS)
        links = latest.name, served, book.census
        if links != self._links and (has_turn or served != self._served):
            self._links, self._served, self._base, whole = links, served, number, self._whole(shifts)
        news = {*ledger.unmended}, {*absent}, unheard, book.news
        routes = self._links, ledger.current.name, latest.start, news
        if self._bases and routes != self._routes:
            changes, meshes = self._changes(ledger, absent, unheard), [self._row, *ledger.adopted_meshes]
            self._unsent = Deposit(self._row, meshes, ledger.since, number, changes, whole, self._base)
            self._round, self._routes = number, routes

    def _whole(self, shifts: Shifts) -> bytes:
        ledger = shifts.save()
        self._bases = [replace(s, routes={**s.routes}, load_uc={**s.load_uc}) for s in _schedules(ledger)]
        estimates = _transposed(ledger.estimates, edges := len(shifts.graph.keys), -1)
        links = DepositedLinks(ledger.fallbacks, estimates, ledger.wear, ledger.logbook.census)
        return _pack(_Whole(links, edges, self._bases))

    def _changes(self, ledger: GatewayFlash, absent: dict[int, int], unheard: list[int]) -> bytes:
        coming = replace(ledger.coming) if ledger.coming and ledger.coming.start != UNDECIDED else None
        bare, dropped = replace(ledger, current=replace(ledger.current), coming=coming, medians=None), []
        bare.fallbacks, bare.estimates, bare.wear, bare.spent = {}, b"", b"", b""
        for schedule in _schedules(bare):
            base = _base(schedule, self._bases)
            dropped.append(sorted(base.routes.keys() - schedule.routes.keys()))
            schedule.routes = _beyond(schedule.routes, base.routes)
            schedule.load_uc = _beyond(schedule.load_uc, base.load_uc)
        return _pack(_Changes(DepositedRoutes(bare, absent, unheard), dropped))

    def custody(self, wants: Iterable[int]) -> Custody:
        deposit, self._unsent = self._unsent, None
        return Custody(self._round, deposit, sorted(wants))
