"""Which gateway serves the mesh of an absent one, and the deposits that let it.

A station holds all this in memory, and learns it from the Answers alone. A gateway deposits again whatever
the leader lacks. No verdict depends on it: two gateways that serve one mesh cost readings, and count none
twice.
"""

from collections import Counter
from collections.abc import Set
from typing import Final

import numpy as np
from msgspec import structs

from oddspan.api.holdings import Holding
from oddspan.mesh.wire import Answer, Custody, Deposit, Finish, Mandate
from oddspan.site.model import Site
from oddspan.station.conductor import Word

_SILENT_ROUNDS: Final = 3
"""A gateway that is still connected is absent once it has not answered in so many."""
_MOST_WARDS: Final = 3
"""Of one deputy. A trunk through more meshes would not fit the round."""


def _candidates(site: Site, row: int) -> list[int]:
    """The gateways around, the best first: by their own links into this mesh, then by their sensors'."""
    links = site.links(site.members(row))
    ends = np.concatenate(links.where(links.loss < 1)[:2])
    ties = Counter(site.home_of(ends).tolist())
    direct = Counter((ends[ends >= site.sensors] - site.sensors).tolist())
    return sorted(ties.keys() - {row, -1}, key=lambda each: (-direct[each], -ties[each], each))


class Deputies:
    def __init__(self) -> None:
        self._deposits: dict[int, Deposit] = {}
        """By mesh."""
        self._latest: dict[int, Deposit] = {}
        self._answered: dict[int, tuple[int, Custody]] = {}
        """These two are by gateway."""
        self._first: int | None = None
        """The round in which it began to listen."""
        self._site: Site | None = None
        self._candidates: dict[int, list[int]] = {}
        self._named: tuple[int, dict[int, int]] = -1, {}
        """A round, and each ward's deputy in it."""

    def note(self, answer: Answer) -> None:
        if not (custody := answer.custody):
            return
        row = answer.gateway
        self._first = answer.round if self._first is None else self._first
        self._answered[row] = answer.round, custody
        deposit, last = custody.deposit, self._latest.get(row)
        if not deposit or not (deposit.links or (last and last.base == deposit.base)):
            return
        deposit = structs.replace(deposit, gateway=row, links=deposit.links or self._latest[row].links)
        self._latest[row] = deposit
        for mesh in deposit.meshes:
            held = self._deposits.get(mesh, deposit)
            # One that is back knows nothing of its deputy's work until it has taken that one's deposit.
            if held.gateway == row or held.since < deposit.since:
                self._deposits[mesh] = deposit

    def holding(self, mesh: int) -> Holding:
        """For any thread."""
        deposit, own = self._deposits.get(mesh), self._answered.get(mesh)
        current = deposit is not None and self._answered[deposit.gateway][1].deposited == deposit.round
        return Holding(deposit, own[0] if own else -1, current)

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

    def _mandate(self, row: int, deputies: dict[int, int]) -> Mandate:
        held, custody = self._deposits, self._answered[row][1]
        wards = sorted(ward for ward, deputy in deputies.items() if deputy == row)
        news = [mesh for mesh in (row, *wards) if mesh in held and held[mesh].gateway != row]
        lacking = row not in self._latest or self._latest[row].round != custody.deposited
        return Mandate(wards, {mesh: held[mesh] for mesh in (*news, *custody.wants) if mesh in held}, lacking)

    def _name(self, number: int, site: Site, up: Set[int]) -> dict[int, int]:
        """A ward stays with whoever has served it last. One beyond another ward goes with that one."""
        if site is not self._site:
            self._site, self._candidates = site, {}
        elif number <= self._named[0]:
            return self._named[1]
        rows = np.flatnonzero(site.in_use(site.sensors + np.arange(site.gateways))).tolist()
        unseen = number - 1 if self._first is None else self._first - 1
        last = {row: self._answered[row][0] if row in self._answered else unseen for row in rows}
        absent = [row for row in rows if number - last[row] >= (_SILENT_ROUNDS if row in up else 1)]
        serving = {row: row for row in self._answered.keys() & last.keys() - set(absent)}
        load = Counter[int]()
        for _ in range(_MOST_WARDS):
            reached = dict(serving)
            for row in (each for each in absent if each not in serving):
                if row not in self._candidates:
                    self._candidates[row] = _candidates(site, row)
                able = [reached[each] for each in self._candidates[row] if each in reached]
                if able := [each for each in able if load[each] < _MOST_WARDS]:
                    holder = self._deposits[row].gateway if row in self._deposits else None
                    serving[row] = holder if holder in able else able[0]
                    load[serving[row]] += 1
        self._named = number, {row: deputy for row, deputy in serving.items() if row != deputy}
        return self._named[1]
