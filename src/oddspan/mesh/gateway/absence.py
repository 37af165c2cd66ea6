"""Whom a gateway lacks, and which of their neighbours it asks to reach them.

It never guesses why a sensor is missing. One that went missing lately may still have the clock, and gets
offers. One that has been missing for longer has lost it, and gets beacons.
"""

from collections import Counter
from collections.abc import Collection, Iterable, Set
from itertools import product
from random import Random
from typing import Final

import numpy as np

from oddspan.mesh.collect.messages import Errand, Means
from oddspan.mesh.mac.hopping import draw
from oddspan.mesh.mac.ports import port_bit
from oddspan.mesh.routing.beacons import HELPED_ROUNDS
from oddspan.mesh.routing.commission import Graph

OFFERED_ROUNDS: Final = 12
"""For so long a sensor that is cut off listens for offers."""
_HELPERS: Final = 6
"""For a sensor that holds what is missing. On poor links only half of the errands get through."""
_FEW_HELPERS: Final = 3
_MOST_ERRANDS: Final = 128
"""In one window: about 1% of raw."""
_MOST_NAMED: Final = 96
"""If more go missing in a round, an aggregator is. Then offers are open, and spread by themselves."""
_OPEN_ROUNDS: Final = 5
_PARENTS_ROUNDS: Final = 10
"""For so long a missing sensor gets a train of beacons from its parent in every round."""
_MOST_TRAINS: Final = 16
"""From helpers in one round: for those missing for less than _RECENT_ROUNDS, and as many for the rest."""
_RECENT_ROUNDS: Final = 24
_WAKING_SENSORS: Final = 4
"""So many that come back together, after more than a round away, mean that an outage has ended."""


class Absence:
    def __init__(self, graph: Graph) -> None:
        self._graph, self._nodes = graph, graph.survey.nodes
        self.own = frozenset(self._nodes[graph.survey.own].tolist())
        self.has_neighbours = len(self.own) < graph.root
        """Its sensors may turn to other gateways."""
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

    def newly_missing(self, heard: Set[int]) -> Set[int]:
        return self._expected - heard

    def lately_missing(self, heard: Set[int], number: int, rounds: int = OFFERED_ROUNDS) -> list[int]:
        return [each for each, since in self._since.items() if number - since < rounds and each not in heard]

    def close_round(self, number: int, heard: Set[int], unreached: list[tuple[int, int]] | None) -> None:
        """`unreached` are the verdict's ranges of sensors, if a station has sent them."""
        absent: Iterable[int] = self._since.keys() | self._expected
        if unreached is not None:
            edges = np.array(unreached, np.int64).ravel()
            sensors = self._nodes[:-1]
            absent = sensors[np.searchsorted(edges, sensors, "right") % 2 == 1].tolist()
        if sum(number - self._since[each] > 1 for each in self._since.keys() & heard) >= _WAKING_SENSORS:
            self._waking = number + 1
        self._since = {each: self._since.get(each, number) for each in absent if each not in heard}
        self._expected, self._leaving = heard, self._leaving & heard
        self._parents = {each: parent for each, parent in self._parents.items() if each in self._since}

    def note_silent(self, parents: dict[int, int]) -> None:
        self._parents |= parents

    def offers(self, targets: Collection[int], heard: Set[int], again: bool, number: int) -> list[Errand]:
        """A helper's offer names all of its missing neighbours, in a slot in which they hear no other.

        Mostly a link has failed, and its lower end holds all that is missing. If a sensor has failed, any of
        the others may hold it, so they hear a few offers too, and as many once a first try has missed them.
        """
        if not targets:
            return []
        rng = Random(2 * number + again)
        helpers = self._helpers(list(targets), heard, rng)
        age = {each: number - self._since.get(each, number) for each in targets}
        order = sorted(rng.sample(list(helpers), len(helpers)), key=lambda each: each not in self._parents)
        recent = {each for each in targets if age[each] < _OPEN_ROUNDS}
        many = [*age.values()].count(0) > _MOST_NAMED or len(recent) > _OPEN_ROUNDS * _MOST_NAMED
        beyond_helpers = many or not recent <= helpers.keys()
        means = Means.OPEN_OFFER if beyond_helpers else Means.OFFER
        taken: dict[int, set[int]] = {each: set() for each in helpers}
        errands: dict[int, Errand] = {}
        # The longer a sensor has been missing the more likely it is dead, so the new ones are served first.
        turns = sorted(product(range(1, _HELPERS + 1), order), key=lambda turn: min(2, age[turn[1]]))
        for wanted, target in turns:
            enough = _HELPERS if (again or target in self._parents) and age[target] < 2 else _FEW_HELPERS
            while (
                len(taken[target]) < min(wanted, enough) and helpers[target] and len(errands) < _MOST_ERRANDS
            ):
                if (helper := helpers[target].pop()) in errands:
                    continue
                ports = self._graph.ports_of(self._graph.survey.position(helper))
                named = {peer: port for port, at in ports if (peer := int(self._nodes[at])) in taken}
                clashes = Counter(place for peer in named for place in taken[peer])
                place = min({*range(_HELPERS)} - taken[target], key=clashes.__getitem__)
                others = sum({port_bit(port) for peer, port in named.items() if peer != target})
                errands[helper] = Errand(helper, target, place, means, others)
                for peer in {target, *named}:
                    taken[peer].add(place)
        return list(errands.values())

    def beacons(self, heard: Set[int], number: int) -> list[Errand]:
        errands = [
            Errand(parent, each, 0, Means.PARENTS_BEACONS)
            for each, parent in sorted(self._parents.items(), key=lambda pair: -self._since.get(pair[0], 0))
            if each not in heard and number - self._since.get(each, -_PARENTS_ROUNDS) < _PARENTS_ROUNDS
        ]
        # A helper's turn is the rarer, so it wins where one sensor has both.
        helped = [Errand(*pair, 0, Means.BEACONS) for pair in self._helped(heard, number).items()]
        return [*{errand.helper: errand for errand in errands[: 2 * _MOST_TRAINS] + helped}.values()]

    def _helped(self, heard: Set[int], number: int) -> dict[int, int]:
        """The helpers that send a train in this round, each with its target. No target hears two.

        All helpers share their frequencies and their time, so each gateway draws its own round for them.
        """
        graph, nodes, gateway = self._graph, self._nodes, int(self._nodes[-1])
        turn = draw(HELPED_ROUNDS, gateway, number // HELPED_ROUNDS)
        if number % HELPED_ROUNDS != turn and number > self._waking:
            return {}
        rng, helpers, served, barred = Random(number), dict[int, int](), set[int](), set[int]()
        due = [each for each, since in self._since.items() if since < number and each not in heard]
        for recent in True, False:
            targets = [each for each in due if (number - self._since[each] < _RECENT_ROUNDS) == recent]
            most = len(helpers) + _MOST_TRAINS
            for target in np.searchsorted(nodes[:-1], rng.sample(targets, len(targets))).tolist():
                if len(helpers) == most:
                    break
                peers = graph.peers(target).tolist()
                able = [at for at in peers if at not in barred and (nodes[at] in heard or at == graph.root)]
                if able and target not in served:
                    helper = rng.choice(able)
                    helpers[int(nodes[helper])] = int(nodes[target])
                    served.update(graph.peers(helper).tolist())
                    barred.update(peers)
        return helpers

    def _helpers(self, targets: list[int], heard: Set[int], rng: Random) -> dict[int, list[int]]:
        """For each target that has any, its neighbours that the gateway can reach, shuffled."""
        graph, nodes = self._graph, self._nodes
        gateway, helpers = int(nodes[-1]), {}
        for position in np.flatnonzero(np.isin(nodes, targets)).tolist():
            if able := [
                peer for peer in nodes[graph.peers(position)].tolist() if peer in heard or peer == gateway
            ]:
                helpers[int(nodes[position])] = rng.sample(able, len(able))
        return helpers
