"""What a gateway believes of each edge's loss: the survey at first, then the census and the sensors'
troubles.

A few probes cannot tell a good link from a fair one, so the survey goes on counting. For how much is measured
too, for each *class* of links that it found alike: their mean loss, and how far they stray from that.
"""

from collections.abc import Container
from typing import Final

import numpy as np

from oddspan.mesh.census import GRADES
from oddspan.mesh.planner.graph import Floats, Graph, Ints

COUNTS: Final = 5
"""For each edge. The last is for engineers alone: its grade in the latest report, counted from 1."""
_SURVEY_PROBES: Final = 2, 6, 16
"""The survey counts as so many probes: at least, until a census shows more, and at most. With more, the few
poor links among even ones would hide."""
_CLASS_LOSSES: Final = np.geomspace(0.012, 0.7, 12)
_FEW_LINKS: Final = 40
"""What so many edges show of their class counts as much as the survey's word."""
_REVERSE_WEIGHT: Final = 0.5
"""Of what was measured in the other direction. One link in eight differs much between the two."""
_UNMEASURED_LOSS: Final = 0.2
"""Added once there has been a census, where a report is lacking. It may hide a link that works one way."""
_KEPT_PROBES: Final = 34
"""Earlier censuses count as at most so many. It takes three to tell 10% of loss from none."""
_TROUBLE_TRIES: Final = 48
"""A trouble counts as at most so many probes."""
_TROUBLE_MEMORY: Final = 0.6
"""The weight that it keeps from one schedule to the next. Most links that fail come back."""
_HEARD_MEMORY: Final = 0.95
"""The same for each round in which the gateway hears that link."""
_CUT_TRIES: Final = 300
"""A link that is taken to be cut counts as so many that all failed."""
_DEAD_PROBES: Final = 4
"""A dead link counts as so many that were all lost. The next census outweighs them."""


class Estimates:
    def __init__(self, graph: Graph) -> None:
        self._graph = graph
        self.counts: Floats = np.zeros((COUNTS, len(graph.heads)))
        """By edge: probes and those lost, then the same for the tries of a seat."""
        self.dead: list[int] = []
        """The edges that are so just now."""
        self.suspect: dict[int, float] = {}
        """For edges that are not in use: how likely each is to be dead too."""

    def note_census(self, listener: int, probes: int, grades: list[int]) -> None:
        edges = self._graph.reverse[self._graph.edges(listener)]
        tried = probes * (np.array(grades) < len(GRADES))
        lost = tried * np.array([*GRADES, 0])[grades] / 16
        memory = _KEPT_PROBES / self.counts[0, edges].clip(_KEPT_PROBES)
        self.counts[:2, edges] = memory * self.counts[:2, edges] + [tried, lost]
        self.counts[-1, edges] = np.where(tried, np.add(grades, 1), self.counts[-1, edges])

    def note_trouble(self, child: int, parent: int, failing: float) -> None:
        """`failing` is the part of its first tries that were not confirmed."""
        if (edge := self._graph.edge(child, parent)) is not None:
            each_way = 1 - (1 - min(1, failing)) ** 0.5
            self.counts[2:4, [edge, self._graph.reverse[edge]]] = [
                [_TROUBLE_TRIES],
                [_TROUBLE_TRIES * each_way],
            ]

    def note_cut(self, edges: list[int]) -> None:
        self.counts[2:4, edges] = _CUT_TRIES

    def note_sound(self, edges: list[int]) -> None:
        self.counts[2:4, [*edges, *self._graph.reverse[edges]]] = 0

    def note_deaf(self, sensor: int) -> None:
        """It no longer hears the gateway. That holds until the next census."""
        graph = self._graph
        if (edge := graph.edge(graph.root, graph.positions.get(sensor, -1))) is not None:
            self.counts[:2, edge] = _DEAD_PROBES

    def note_heard(self, senders: Container[int]) -> None:
        """By the gateway itself, in one round. It has too few links to shun one that is back for long."""
        graph = self._graph
        for edge, node in enumerate(graph.neighbours(graph.root), graph.starts[graph.root]):
            if node in senders:
                self.counts[2:4, [edge, graph.reverse[edge]]] *= _HEARD_MEMORY

    def failing(self) -> Ints:
        """The edges that, by the complaints about seats, lose most frames."""
        return np.flatnonzero(2 * self.counts[3] > self.counts[2])

    def uncounted(self) -> set[int]:
        """The sensors, by address, from which no census has come."""
        graph = self._graph
        return set(graph.nodes[np.bincount(graph.heads, self.counts[0], graph.size) == 0].tolist())

    def is_vague(self) -> bool:
        """Whether most of the links that have been probed would gain by a further census."""
        probes = self.counts[0][self.counts[0] > 0]
        return bool(2 * np.count_nonzero(probes < _KEPT_PROBES) > len(probes))

    def age(self) -> None:
        self.counts[2:4] *= _TROUBLE_MEMORY

    def _priors(self) -> tuple[Floats, Floats]:
        """By edge: the loss of its class, and for how many probes that counts.

        What a link's two directions have in common is the link's own. The rest is the noise of its probes,
        which is greater where links fade.
        """
        graph, (probes, lost) = self._graph, self.counts[:2]
        classes, (least, usual, most) = np.searchsorted(_CLASS_LOSSES, graph.surveyed), _SURVEY_PROBES

        def ratio(parts: Floats, wholes: Floats) -> Floats:
            ratios: Floats = np.bincount(classes, parts) / np.bincount(classes, wholes).clip(1)
            return ratios[classes]

        mean = ratio(lost, probes)
        surplus = lost - mean * probes
        spread = ratio(surplus * surplus[graph.reverse], probes * probes[graph.reverse]).clip(1e-9)
        weight = (ratio(surplus**2 - spread * probes**2, probes) / spread).clip(least, most)
        doubt = _FEW_LINKS / (_FEW_LINKS + np.bincount(classes, probes > 0)[classes])
        return mean + doubt * (graph.surveyed - mean), weight + doubt * (usual - weight)

    def loss(self) -> Floats:
        graph, (probes, lost, tries, failures, _) = self._graph, self.counts
        (expected, weight), suspect = self._priors(), list(self.suspect)
        probed, lost = (each + _REVERSE_WEIGHT * each[graph.reverse] for each in (probes, lost))
        measured = (weight * expected + lost) / (weight + probed)
        # A trouble tells of a change, of which the survey knows nothing however good it was.
        before = _SURVEY_PROBES[1] + probed
        loss = (before * measured + failures) / (before + tries)
        # Probes that nearly all failed overrule the survey and the other direction.
        loss = np.maximum(loss, self.counts[1] / probes.clip(1) - 0.2)
        loss[suspect] += (1 - loss[suspect]) * np.array([*self.suspect.values()])
        clipped: Floats = (loss + _UNMEASURED_LOSS * (probes == 0) * probes.any()).clip(0, 0.98)
        clipped[self.dead] = 0.98
        return clipped

    def tries(self) -> Floats:
        """ETX: how often a frame is sent until its acknowledgement comes."""
        passing = 1 - self.loss()
        tries: Floats = 1 / (passing * passing[self._graph.reverse])
        return tries
