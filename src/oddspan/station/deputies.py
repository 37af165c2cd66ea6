"""Which gateway serves the mesh of an absent one, and the deposits that let it.

A station saves none of this, and learns it from the Answers alone. A gateway deposits again whatever
the leader lacks. No verdict depends on it: two gateways that serve one mesh cost readings, and count none
twice.
"""

from collections import Counter
from collections.abc import Set
from typing import Final, NamedTuple

import numpy as np
from msgspec import structs

from oddspan.api.holdings import Holding
from oddspan.mesh.timetable import Timetable
from oddspan.protocol.wire import Answer, Custody, Deposit, Finish, Mandate
from oddspan.site.model import Site
from oddspan.station.conductor import Word
from oddspan.station.spill import Spilled, SpillFile

_SILENT_ROUNDS: Final = 3
"""A gateway that is still connected is absent once it has not answered in so many."""
_TRIED_MESHES: Final = 3
"""A deputy is given so many whatever their size. It serves as much of them as its trunk has time for."""
_MOST_ADOPTED_SENSORS: Final = 18_000
"""A deputy plans for all of its sensors together, and its neighbours carry all their reports."""
_MOST_RANKED: Final = 100
"""Newly absent gateways in one round. Ranking one's candidates takes 30 ms, so any others wait their turn."""
_RESIDENT_GATEWAYS: Final = 50
"""The deposits of any further ones are kept in a scratch file, as each takes half a megabyte."""


def _candidates(site: Site, row: int) -> list[int]:
    """The gateways around, the best first: by their own links into this mesh, then by their sensors'."""
    links = site.links(site.members(row))
    ends = np.concatenate(links.where(links.loss < 1)[:2])
    homes = site.home_of(ends)
    ties = Counter(homes[homes != row].tolist())
    direct = Counter((ends[ends >= site.sensors] - site.sensors).tolist())
    return sorted(ties.keys() - {-1}, key=lambda each: (-direct[each], -ties[each], each))


def most_adopted_meshes(site: Site) -> int:
    """Of one deputy: as many as a trunk can cross in time, were they all in a row and of the deepest kind."""
    extent = site.timed.extent
    crossed = Timetable.of(site.round_slots, extent).longest_trunk_hops // (2 * extent.hops)
    return max(_TRIED_MESHES, min(crossed, _MOST_ADOPTED_SENSORS * site.gateways // site.sensors))


class _Deposited(NamedTuple):
    deposit: Deposit
    """Without its links."""
    links: Spilled


class Deputies:
    def __init__(self) -> None:
        self._spill = SpillFile()
        self._deposits: dict[int, _Deposited] = {}
        """By mesh."""
        self._latest: dict[int, _Deposited] = {}
        self._answered: dict[int, tuple[int, Custody]] = {}
        """These two are by gateway."""
        self._first: int | None = None
        """The round in which it began to listen."""
        self._site: Site | None = None
        self._candidates: dict[int, list[int]] = {}
        self._named: tuple[int, dict[int, list[int]]] = -1, {}
        """A round, and each deputy's adopted meshes in it."""

    def note(self, answer: Answer) -> None:
        if not (custody := answer.custody):
            return
        row = answer.gateway
        self._first = answer.round if self._first is None else self._first
        self._answered[row] = answer.round, custody
        deposit, last = custody.deposit, self._latest.get(row)
        if deposit and deposit.links:
            links = Spilled(deposit.links)
            if row >= _RESIDENT_GATEWAYS:
                self._spill.move(links)
        elif deposit and last and not last.links.is_lost and last.deposit.base == deposit.base:
            links = last.links
        else:
            return
        new = self._latest[row] = _Deposited(structs.replace(deposit, gateway=row, links=b""), links)
        for mesh in deposit.meshes:
            held = self._deposits.get(mesh, new).deposit
            # One that is back knows nothing of its deputy's work until it has taken that one's deposit.
            if held.gateway == row or held.since < deposit.since:
                self._deposits[mesh] = new

    def _whole(self, mesh: int) -> Deposit | None:
        """If its links cannot be read, its gateway is asked for them again."""
        if (held := self._deposits.get(mesh)) and (links := self._spill.read(held.links)):
            return structs.replace(held.deposit, links=links)
        return None

    def holding(self, mesh: int) -> Holding:
        """For any thread that may wait for the disk. It changes nothing here."""
        deposit, own = self._whole(mesh), self._answered.get(mesh)
        current = deposit is not None and self._answered[deposit.gateway][1].deposited == deposit.round
        return Holding(deposit, own[0] if own else -1, current)

    def adopted_by(self, row: int) -> list[int]:
        """The meshes that it has last named for that gateway."""
        return self._named[1].get(row, [])

    def instruct(self, words: list[Word], site: Site, up: Set[int]) -> list[Word]:
        """Adds a Mandate to each Finish for a gateway that takes one."""
        if not self._answered:
            return words
        return [
            (row, slot, structs.replace(word, mandate=self._mandate(row, self._name(word.round, site, up))))
            if isinstance(word, Finish) and row in self._answered
            else (row, slot, word)
            for row, slot, word in words
        ]

    def _mandate(self, row: int, adopted_meshes_of: dict[int, list[int]]) -> Mandate:
        held, custody, adopted_meshes = self._deposits, self._answered[row][1], adopted_meshes_of.get(row, [])
        news = [mesh for mesh in (row, *adopted_meshes) if mesh in held and held[mesh].deposit.gateway != row]
        deposits = {mesh: whole for mesh in (*news, *custody.wants) if (whole := self._whole(mesh))}
        latest = self._latest.get(row)
        is_held = latest and not latest.links.is_lost and latest.deposit.round == custody.deposited
        return Mandate(adopted_meshes, deposits, not is_held)

    def _name(self, number: int, site: Site, up: Set[int]) -> dict[int, list[int]]:
        """An adopted mesh stays with whoever has served it last. One beyond another adopted mesh goes with
        that one.
        """
        if site is not self._site:
            self._site, self._candidates = site, {}
        elif number <= self._named[0]:
            return self._named[1]
        rows = np.flatnonzero(site.in_use(site.sensors + np.arange(site.gateways))).tolist()
        unseen = number - 1 if self._first is None else self._first - 1
        last = {row: self._answered[row][0] if row in self._answered else unseen for row in rows}
        absent = [row for row in rows if number - last[row] >= (_SILENT_ROUNDS if row in up else 1)]
        serving = {row: row for row in self._answered.keys() & last.keys() - set(absent)}
        load, most_ranked = Counter[int](), len(self._candidates) + _MOST_RANKED
        most, reached = most_adopted_meshes(site) if absent else 0, dict[int, int]()
        for _ in range(most):
            if reached == serving:
                break
            reached = dict(serving)
            for row in (each for each in absent if each not in serving):
                if row not in self._candidates:
                    beyond_reach = reached.keys().isdisjoint(site.neighbour_gateways(row))
                    if beyond_reach or len(self._candidates) == most_ranked:
                        continue
                    self._candidates[row] = _candidates(site, row)
                able = [reached[each] for each in self._candidates[row] if each in reached]
                if able := [each for each in able if load[each] < most]:
                    holder = self._deposits[row].deposit.gateway if row in self._deposits else None
                    serving[row] = holder if holder in able else able[0]
                    load[serving[row]] += 1
        self._named = number, {}
        for row in filter(serving.__contains__, absent):
            self._named[1].setdefault(serving[row], []).append(row)
        return self._named[1]
