"""Which gateways, relays or power would lengthen a site's life most.

Each kind of remedy is a *ladder*: ever more of it, each rung placed by the prediction for the rung before.
The advice is the lowest rung that reaches the aim, or else the lowest that is nearly as good as any.
"""

from collections.abc import Callable, Iterator
from itertools import islice
from typing import Final, NamedTuple

import numpy as np

from oddspan.advice.changes import links_of, with_power, with_twin
from oddspan.advice.gaps import bridge
from oddspan.advice.lives import Lives, lives_of, together
from oddspan.advice.rehearsal import graph_of, rehearse
from oddspan.advice.trial import MeshTrial, trials_of
from oddspan.site.links import hop_bytes, search
from oddspan.site.model import Site
from oddspan.site.tables import TableSite

MOST_GATEWAYS: Final = 3
MOST_RADIOS: Final = 16
"""Of new relays, or of sensors that get power."""
_BATCH_SENSORS: Final = 1500
"""A rung adds one radio for so many sensors, as a prediction takes longer for more."""
_PLACES: Final = 40
_TRIED_PLACES: Final = 3
"""Of so many places for a gateway, the few that shorten the ways most get a prediction."""
_WORST: Final = 10
"""Places are compared by the mean charge of so many. The very worst may lie on the mesh's other arm."""
_CONFIRMED_SENSORS: Final = 2000
"""Up to so many, a layout with more gateways gets a trial of its own. Short trunks change the tariff."""
_NEARLY: Final = 0.95
"""A life of this part of another is as good."""


class Remedy(NamedTuple):
    site: TableSite
    lives: Lives


class Adviser:
    def __init__(self, site: Site, trials: list[MeshTrial], on_step: Callable[[str], None]) -> None:
        self._tariffs, self._usual = {each.row: each.tariff for each in trials}, trials[0].tariff
        self._untried = set(site.home.tolist()) - self._tariffs.keys()
        self._known = {_key(site, each.row): each.lives for each in trials}
        self._batch = min(MOST_RADIOS // 4, max(1, trials[0].mesh.sensors // _BATCH_SENSORS))
        self._on_step = on_step

    def judged(self, site: TableSite) -> Remedy:
        meshes = []
        for row in sorted(set(site.home.tolist()) - self._untried - {-1}):
            if (key := _key(site, row)) not in self._known:
                radio_uc = rehearse(graph_of(site, row), self._tariffs.get(row, self._usual))
                self._known[key] = lives_of(site, site.members(row), radio_uc)
            meshes.append(self._known[key])
        return Remedy(site, together(site, meshes))

    def remedies(self, bare: TableSite, start: Remedy, aim_years: float) -> dict[str, Remedy | None]:
        """By kind; None for one that gains nothing. If none reaches the aim alone, two are put together.

        `start` is `bare` with its gaps bridged.
        """
        found: dict[str, Remedy | None] = {}
        gateways, beside_gateways = self._confirmed(start, self._gateways(bare, start), aim_years)
        for kind, ladder in ("power", self._power), ("relays", self._relays):
            found[kind] = _chosen(start, ladder(start), aim_years)
        if gateways and all(each.lives.years < aim_years for each in (gateways, *found.values()) if each):
            found["both"] = self._confirmed(gateways, beside_gateways._power(gateways), aim_years)[0]
        return {"gateways": gateways, **found}

    def _confirmed(
        self, start: Remedy, ladder: Iterator[Remedy], aim_years: float
    ) -> tuple[Remedy | None, "Adviser"]:
        """The chosen rung, and who can best judge further changes to it."""
        rung = _chosen(start, ladder, aim_years)
        if not rung or rung.site.sensors > _CONFIRMED_SENSORS:
            return rung, self
        adviser = Adviser(rung.site, trials_of(rung.site, self._on_step), self._on_step)
        rung = adviser.judged(rung.site)
        return rung if rung.lives.years > start.lives.years else None, adviser

    def _gateways(self, bare: TableSite, now: Remedy) -> Iterator[Remedy]:
        """Gaps are bridged afterwards, as a gateway beyond one makes its relays needless."""
        for count in range(1, MOST_GATEWAYS + 1):
            self._on_step(f"Trying gateways: {count} of at most {MOST_GATEWAYS}")
            places = (
                n
                for n in _places(now.site, now.lives.worst()[0])
                if n < bare.sensors and len(bare.links([n]).a)
            )
            layouts = [with_twin(bare, sensor, is_gateway=True) for sensor in islice(places, _TRIED_PLACES)]
            if not (tried := [(self.judged(bridge(each)[0]), each) for each in layouts]):
                return
            now, bare = min(tried, key=lambda each: np.sort(each[0].lives.charges_uc())[-_WORST:].mean())
            yield now

    def _power(self, now: Remedy) -> Iterator[Remedy]:
        for count in range(self._batch, MOST_RADIOS + 1, self._batch):
            self._on_step(f"Trying mains power: {count} of at most {MOST_RADIOS}")
            yield (now := self.judged(with_power(now.site, [*islice(_unrelated(now), self._batch)])))

    def _relays(self, now: Remedy) -> Iterator[Remedy]:
        for count in range(self._batch, MOST_RADIOS + 1, self._batch):
            self._on_step(f"Trying relays: {count} of at most {MOST_RADIOS}")
            site = now.site
            for sensor in now.lives.worst()[: self._batch]:
                site = with_twin(site, sensor, is_gateway=False)
            yield (now := self.judged(site))


def _key(site: Site, row: int) -> tuple[bytes, bytes, int]:
    """Advice only ever adds links, so their number tells a changed mesh."""
    members = site.members(row)
    return members.tobytes(), site.batteries(members).tobytes(), len(site.links(members).a)


def _chosen(start: Remedy, ladder: Iterator[Remedy], aim_years: float) -> Remedy | None:
    rungs = [start]
    for rung in ladder:
        if start.lives.years < aim_years <= rung.lives.years:
            return rung
        rungs.append(rung)
    best = max(each.lives.years for each in rungs)
    lowest = next(each for each in rungs if each.lives.years >= _NEARLY * best)
    return None if lowest is start else lowest


def _unrelated(now: Remedy) -> Iterator[int]:
    """The worst off, without those that an earlier one could relieve, as they share most of their peers."""
    taken = list[set[int]]()
    for sensor in now.lives.worst():
        peers = set(links_of(now.site, sensor)[0].tolist())
        if all(2 * len(peers & other) <= len(peers) for other in taken):
            taken.append(peers)
            yield sensor


def _places(site: Site, worst: int) -> Iterator[int]:
    """Sensors of that one's mesh. A gateway beside each would shorten the ways most, after those before."""
    members, size = site.members(int(site.home[worst])), len(site.names)
    links = site.links(members)
    links = links.where(links.loss < 1)
    costs, ways = hop_bytes(links.loss), site.raw_bytes(members)
    heard = np.bincount(np.append(links.a, links.b), np.tile(1 / costs, 2), size)
    places = site.positions(members)
    slices = np.array_split(members[np.argsort(places[:, np.ptp(places, axis=0).argmax()])], _PLACES)
    pool = [int(each[heard[each].argmax()]) for each in slices if len(each)]
    others = np.array([search(links, costs, size, np.array([each]))[0][members] for each in pool])
    for _ in pool:
        best = int(np.minimum(others, ways).sum(axis=1).argmin())
        ways = np.minimum(others[best], ways)
        yield pool[best]
