"""Whom a gateway lacks, and which of their neighbours it asks to reach them.

It never guesses why a sensor is missing. One that went missing lately may still have the clock, and gets
offers. One that has been missing for longer has lost it, and gets beacons.
"""

from collections.abc import Collection, Iterable, Set
from random import Random
from typing import Final

import numpy as np

from oddspan.mesh.collect.messages import Errand, Means
from oddspan.mesh.mac.hopping import draw
from oddspan.mesh.routing.beacons import HELPED_ROUNDS
from oddspan.mesh.routing.commission import Graph

OFFERED_ROUNDS: Final = 12
"""For so long a sensor that is cut off listens for offers."""
_HELPERS: Final = 6
"""For a sensor that holds what is missing. On poor links only half of the errands get through."""
_MOST_ERRANDS: Final = 128
"""In one window: about 1% of raw."""
_MOST_NAMED: Final = 96
"""If more have gone missing within _OPEN_ROUNDS, an aggregator is. Then offers are open, and spread by themselves."""
_OPEN_ROUNDS: Final = 5
_PARENTS_ROUNDS: Final = 10
"""For so long a missing sensor gets a train of beacons from its parent in every round."""
_MOST_TRAINS: Final = 16
"""From helpers in one round: for those missing for less than _RECENT_ROUNDS, and as many for the rest."""
_RECENT_ROUNDS: Final = 24


class Absence:
    def __init__(self, graph: Graph) -> None:
        self._graph, self._nodes = graph, graph.survey.nodes
        self.own = frozenset(self._nodes[graph.survey.own].tolist())
        self.has_neighbours = len(self.own) < graph.root
        """Its sensors may turn to other gateways."""
        self._expected: Set[int] = self.own
        """Those that it heard in the last round."""
        self._since: dict[int, int] = {}
        """The sensors in its survey that no gateway is known to hear, and the first round that lacked each."""
        self._parents: dict[int, int] = {}
        """Those of them that a parent has reported silent."""

    def reboot(self) -> None:
        """Other gateways may cover its sensors by now. The next verdict says which are missing."""
        if self.has_neighbours:
            self._expected = frozenset()

    @property
    def guests(self) -> int:
        """How many sensors of other gateways it heard in the last round."""
        return len(self._expected - self.own)

    def newly_missing(self, heard: Set[int]) -> Set[int]:
        return self._expected - heard

    def lately_missing(self, heard: Set[int], number: int) -> list[int]:
        return [
            each
            for each, since in self._since.items()
            if number - since < OFFERED_ROUNDS and each not in heard
        ]

    def close_round(self, number: int, heard: Set[int], unreached: list[tuple[int, int]] | None) -> None:
        """`unreached` are the verdict's ranges of sensors, if a station has sent them."""
        absent: Iterable[int] = self._since.keys() | (self._expected or self.own)
        if unreached is not None:
            edges = np.array(unreached, np.int64).ravel()
            sensors = self._nodes[:-1]
            absent = sensors[np.searchsorted(edges, sensors, "right") % 2 == 1].tolist()
        self._since = {each: self._since.get(each, number) for each in absent if each not in heard}
        self._expected = heard
        self._parents = {each: parent for each, parent in self._parents.items() if each in self._since}

    def note_silent(self, parents: dict[int, int]) -> None:
        self._parents |= parents

    def offers(self, targets: Collection[int], heard: Set[int], again: bool, number: int) -> list[Errand]:
        """Mostly a link has failed, and its lower end holds all that is missing. If a sensor has failed, any of
        the others may hold it, so they get a few errands too, and as many once the first try has left them out.
        """
        roots = [each for each in targets if each in self._parents]
        rest, rng = sorted({*targets} - {*roots}), Random(2 * number + again)
        errands = self._errands(rest, heard, _HELPERS if again else 3, _MOST_ERRANDS, rng)
        errands += self._errands(sorted(roots), heard, _HELPERS, _MOST_ERRANDS, rng)
        means = (
            Means.OPEN_OFFER
            if sum(number - self._since.get(each, number) < _OPEN_ROUNDS for each in targets) > _MOST_NAMED
            else Means.OFFER
        )
        return list({errand.helper: errand._replace(means=means) for errand in errands}.values())

    def beacons(self, heard: Set[int], number: int) -> list[Errand]:
        errands = [
            Errand(parent, each, 0, Means.PARENTS_BEACONS)
            for each, parent in sorted(self._parents.items())
            if each not in heard and number - self._since.get(each, -_PARENTS_ROUNDS) < _PARENTS_ROUNDS
        ]
        # A helper's turn is the rarer, so it wins where one sensor has both.
        helped = [Errand(*pair, 0, Means.BEACONS) for pair in self._helped(heard, number).items()]
        return [*{errand.helper: errand for errand in errands[:_MOST_ERRANDS] + helped}.values()]

    def _helped(self, heard: Set[int], number: int) -> dict[int, int]:
        """The helpers that send a train in this round, each with its target. No target hears two.

        All helpers share their frequencies and their time, so each gateway draws its own round for them.
        """
        graph, nodes, gateway = self._graph, self._nodes, int(self._nodes[-1])
        if number % HELPED_ROUNDS != draw(HELPED_ROUNDS, gateway, number // HELPED_ROUNDS):
            return {}
        rng, helpers, served, barred = Random(number), dict[int, int](), set[int](), set[int]()
        due = [each for each, since in self._since.items() if since < number and each not in heard]
        for recent in True, False:
            targets = [each for each in due if (number - self._since[each] < _RECENT_ROUNDS) == recent]
            most = len(helpers) + _MOST_TRAINS
            for target in np.searchsorted(nodes, rng.sample(targets, len(targets))).tolist():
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

    def _errands(
        self, targets: list[int], heard: Set[int], each: int, most: int, rng: Random
    ) -> list[Errand]:
        """Up to `each` helpers for a target, and `most` in all. A helper has one errand."""
        graph, nodes = self._graph, self._nodes
        gateway, helpers = int(nodes[-1]), {}
        for position in np.flatnonzero(np.isin(nodes, targets)).tolist():
            if able := [
                peer for peer in nodes[graph.peers(position)].tolist() if peer in heard or peer == gateway
            ]:
                helpers[int(nodes[position])] = rng.sample(able, len(able))
        errands: dict[int, Errand] = {}
        order = rng.sample(list(helpers), len(helpers))
        for place in range(each):
            for target in order:
                helper = next((peer for peer in helpers[target] if peer not in errands), None)
                if helper is not None and len(errands) < most:
                    errands[helper] = Errand(helper, target, (place + target) % 6)
        return list(errands.values())
