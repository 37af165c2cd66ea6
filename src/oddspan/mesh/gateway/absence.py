"""Whom a gateway lacks, and which of their neighbours it asks to reach them.

It never guesses why a sensor is missing. One that went missing lately may still have the clock, and gets
offers. One that has been missing for longer has lost it, and gets beacons.
"""

from collections import Counter, defaultdict
from collections.abc import Collection, Iterable, Iterator, Set
from itertools import islice, product
from random import Random
from typing import Final

import numpy as np

from oddspan.mesh.collect.messages import Errand, Means
from oddspan.mesh.mac.hopping import draw
from oddspan.mesh.mac.ports import port_bit
from oddspan.mesh.routing.beacons import HELPED_ROUNDS
from oddspan.mesh.routing.commission import Graph

OFFERED_ROUNDS: Final = 6
"""For so long a sensor that is cut off listens for offers."""
_HELPERS: Final = 6
"""For a sensor that holds what is missing. On poor links only half of the errands get through."""
_FEW_HELPERS: Final = 3
_MOST_ERRANDS: Final = 128
"""In one window: about 1% of raw."""
_SEARCHERS: Final = 14
"""A search spreads by itself, and a call of one frame gets down the spine soonest."""
_FEW_BEYOND: Final = 24
"""If more have stayed beyond every helper since the last round, the break may be far away."""
_PARENTS_ROUNDS: Final = 10
"""For so long a missing sensor gets a train of beacons from its parent in every round."""
_MOST_TRAINS: Final = 16
"""From helpers in one round: for those missing for less than _RECENT_ROUNDS, and as many for the rest."""
_RECENT_ROUNDS: Final = 24
_HOPEFUL_ROUNDS: Final = 240
"""It may have only one link left that works. So until then, one such sensor gets a train in each round."""
_WAKING_SENSORS: Final = 4
"""So many that come back together, after more than a round away, mean that an outage has ended."""


class Absence:
    def __init__(self, graph: Graph) -> None:
        self._graph, self._nodes = graph, graph.survey.nodes
        self.own = frozenset(self._nodes[graph.survey.own].tolist())
        self._surveyed = frozenset(self._nodes[:-1].tolist())
        self.has_neighbours = len(self.own) < graph.root
        """Its sensors may turn to other gateways."""
        self._spared = {*np.flatnonzero(graph.spared).tolist(), *graph.peers(graph.root).tolist()}
        self._expected: Set[int] = self.own
        """Those that it heard in the last round."""
        self._since: dict[int, int] = {}
        """The surveyed sensors that no gateway is known to hear, and the first round that lacked each."""
        self._waking = -1
        """While a region is waking up, helpers send trains in every round: up to this one."""
        self._parents: dict[int, int] = {}
        """Those of them that a parent has reported silent."""
        self._leaving: Set[int] = frozenset()
        """Those that a revision has given to another gateway. They need a change of tree to go."""
        self._aggregators: set[int] = set()
        """Those of these that were aggregators."""

    def resurveyed(self, graph: Graph, newcomers: dict[int, int]) -> "Absence":
        """Under a new survey. The newcomers' parents send them beacons."""
        new = Absence(graph)
        known = frozenset(new._nodes[:-1].tolist()) - newcomers.keys()
        new._expected, new._waking = self._expected & known, self._waking
        new._since = {each: since for each, since in self._since.items() if each in known}
        new._parents, new._leaving = self._parents | newcomers, (self.own | self._leaving) - new.own
        return new

    def expect_nobody(self) -> None:
        """Other gateways may cover its sensors by now. The next verdict says which are missing."""
        if self.has_neighbours:
            self._expected = frozenset()

    @property
    def guests(self) -> int:
        """How many sensors of other gateways it heard in the last round."""
        return len(self._expected - self.own - self._leaving)

    @property
    def has_a_new_cut(self) -> bool:
        return not self._since.keys() >= self._aggregators

    def newly_missing(self, heard: Set[int]) -> Set[int]:
        return self._expected - heard

    def lately_missing(self, heard: Set[int], number: int, rounds: int = OFFERED_ROUNDS) -> list[int]:
        return [each for each, since in self._since.items() if number - since < rounds and each not in heard]

    def close_round(self, number: int, heard: Set[int], unreached: list[tuple[int, int]] | None) -> None:
        """`unreached` are the verdict's ranges of sensors, if a station has sent them."""
        absent: Iterable[int] = self._since.keys() | (self._expected & self._surveyed)
        if unreached is not None:
            edges = np.array(unreached, np.int64).ravel()
            sensors = self._nodes[:-1]
            absent = sensors[np.searchsorted(edges, sensors, "right") % 2 == 1].tolist()
        if sum(number - self._since[each] > 1 for each in self._since.keys() & heard) >= _WAKING_SENSORS:
            self._waking = number + 1
        self._since = {each: self._since.get(each, number) for each in absent if each not in heard}
        self._expected, self._leaving = heard, self._leaving & heard
        self._parents = {each: parent for each, parent in self._parents.items() if each in self._since}
        self._aggregators &= self._since.keys()

    def note_silent(self, notes: dict[int, tuple[int, bool]]) -> None:
        self._parents |= {each: parent for each, (parent, _) in notes.items()}
        self._aggregators.update(each for each, (_, aggregator) in notes.items() if aggregator)

    def offers(
        self, targets: Collection[int], heard: Set[int], again: bool, number: int, has_time: bool = True
    ) -> list[Errand]:
        """Mostly a link has failed, and its lower end holds all that is missing. If a sensor has failed, its
        missing neighbours may hold it. The rest hear offers only once a first try has missed them.
        """
        if not targets:
            return []
        rng = Random(2 * number + again)
        helpers = self._helpers(list(targets), heard, rng)
        age = {each: number - self._since.get(each, number) for each in targets}
        silent = self._parents.keys() & targets
        hops = self._hops(silent, targets)
        sought = {each for each in targets if again or age[each] or hops.get(each, 1) < 2}
        beyond, cuts = sought - helpers.keys(), {each for each in self._aggregators & sought if age[each] < 2}
        means, most, order = Means.OFFER, _MOST_ERRANDS, [each for each in helpers if each in sought]
        if beyond or cuts:
            wide = has_time and sum(age[each] > 0 for each in beyond) > _FEW_BEYOND
            means = Means.WIDE_SEARCH if wide else Means.SEARCH
            new = {each for each in silent if not age[each]}
            most, order = min(most, _SEARCHERS + _HELPERS * len(new)), list(helpers)
            hops = self._hops(new | cuts | (beyond if again or not cuts else set()), targets)
        order = sorted(rng.sample(order, len(order)), key=lambda each: hops.get(each, 2))
        # The longer a sensor has been missing the more likely it is dead, so the new ones are served first.
        turns = [
            (wanted, each)
            for wanted, each in sorted(
                product(range(1, _HELPERS + 1), order), key=lambda turn: min(2, age[turn[1]]) * (not beyond)
            )
            if wanted <= _FEW_HELPERS or ((again or each in self._parents) and age[each] < 2)
        ]
        return list(islice(self._errands(turns, helpers, sought, means), most))

    def _errands(
        self, turns: list[tuple[int, int]], helpers: dict[int, list[int]], sought: set[int], means: Means
    ) -> Iterator[Errand]:
        """Each turn is how many offers a sensor should hear by then, and that sensor.

        A helper's offer names all of its neighbours that are sought, in a slot in which they hear no other.
        """
        taken, busy = defaultdict[int, set[int]](set), set[int]()
        for wanted, target in turns:
            while len(taken[target]) < wanted and helpers[target]:
                if (helper := helpers[target].pop()) in busy:
                    continue
                busy.add(helper)
                ports = self._graph.ports_of(self._graph.survey.position(helper))
                peers = {int(self._nodes[at]): port for port, at in ports}
                clashes = Counter(place for peer in peers for place in taken.get(peer, ()))
                place = min({*range(_HELPERS)} - taken[target], key=clashes.__getitem__)
                for peer in {target, *helpers.keys() & peers}:
                    taken[peer].add(place)
                yield Errand(
                    helper,
                    means,
                    place,
                    sum({port_bit(peers[peer]) for peer in sought & peers.keys()}),
                )

    def _hops(self, sources: Set[int], targets: Collection[int]) -> dict[int, int]:
        """From the nearest of these, by way of other targets."""
        graph, nodes = self._graph, self._nodes
        missing = set(np.flatnonzero(np.isin(nodes, list(targets))).tolist())
        rings = [{at for at in missing if nodes[at] in sources}]
        while rings[-1]:
            missing -= rings[-1]
            rings.append({peer for at in rings[-1] for peer in graph.peers(at).tolist()} & missing)
        return {int(nodes[at]): hops for hops, ring in enumerate(rings) for at in ring}

    def beacons(self, heard: Set[int], number: int, sought: bool) -> list[Errand]:
        """Those that went silent in this round get trains too, once a rescue has `sought` them in vain.

        An aggregator gets one at once, as the round may have no time for another call.
        """
        errands = [
            Errand(parent, Means.PARENTS_BEACONS)
            for each, parent in sorted(self._parents.items(), key=lambda pair: -self._since.get(pair[0], 0))
            if each not in heard
            and (sought or each in self._since or each in self._aggregators)
            and number - self._since.get(each, number) < _PARENTS_ROUNDS
        ]
        # A helper's turn is the rarer, so it wins where one sensor has both.
        helped = [Errand(helper, Means.BEACONS) for helper in self._helped(heard, number)]
        return [*{errand.helper: errand for errand in errands[: 2 * _MOST_TRAINS] + helped}.values()]

    def _helped(self, heard: Set[int], number: int) -> dict[int, int]:
        """The helpers that send a train in this round, each with its target. No target hears two.

        All helpers share their frequencies and their time, so each gateway draws its own round for them.
        """
        graph, nodes, gateway = self._graph, self._nodes, int(self._nodes[-1])
        turn = draw(HELPED_ROUNDS, gateway, number // HELPED_ROUNDS)
        rng, helpers, served, barred = Random(number), dict[int, int](), set[int](), set[int]()
        due = [each for each, since in self._since.items() if since < number and each not in heard]
        if number % HELPED_ROUNDS != turn and number > self._waking:
            sought = [each for each in due if _PARENTS_ROUNDS <= number - self._since[each] < _HOPEFUL_ROUNDS]
            due = [each for each in rng.sample(sought, min(1, len(sought))) if self._is_inland(each)]
        calling = set(self._parents.values())  # They have trains of their own to send.
        for recent in True, False:
            targets = [each for each in due if (number - self._since[each] < _RECENT_ROUNDS) == recent]
            most = len(helpers) + _MOST_TRAINS
            for target in np.searchsorted(nodes[:-1], rng.sample(targets, len(targets))).tolist():
                if len(helpers) == most:
                    break
                peers = graph.peers(target).tolist()
                able = [at for at in peers if at not in barred and (nodes[at] in heard or at == graph.root)]
                if able and target not in served:
                    helper = rng.choice([at for at in able if nodes[at] not in calling] or able)
                    helpers[int(nodes[helper])] = int(nodes[target])
                    served.update(graph.earshot(helper).tolist())
                    barred.update(graph.earshot(target).tolist())
        return helpers

    def _is_inland(self, sensor: int) -> bool:
        """Other gateways' helpers cannot reach it, so a train for it jams none of theirs."""
        survey, at = self._graph.survey, self._graph.survey.position(sensor)
        return sensor in self.own and all(
            survey.own[peer] or peer == self._graph.root for peer in self._graph.earshot(at)
        )

    def _helpers(self, targets: list[int], heard: Set[int], rng: Random) -> dict[int, list[int]]:
        """For each target that has any, its neighbours that the gateway can reach. The best come last."""
        graph, nodes = self._graph, self._nodes
        helpers = {}
        for position in np.flatnonzero(np.isin(nodes, targets)).tolist():
            if able := [
                at for at in graph.peers(position).tolist() if nodes[at] in heard or at == graph.root
            ]:
                able = sorted(rng.sample(able, len(able)), key=self._spared.__contains__, reverse=True)
                helpers[int(nodes[position])] = nodes[able].tolist()
        return helpers
