"""Telling outdated readings from current ones, and who is owed a letter.

A gateway believes nothing about a sensor but what this round's reading says, and the next shows whether a
letter has come.
"""

from typing import Final

from oddspan.mesh.collect.cargo import Notes, Topic
from oddspan.mesh.collect.values import Kinds
from oddspan.mesh.config.versions import MeshConfig
from oddspan.mesh.gateway.collector import Collector
from oddspan.mesh.gateway.fetcher import Fetcher
from oddspan.mesh.gateway.median_collector import MedianCollector

_LETTER_ROUNDS: Final = 5
"""A letter is sent again if it has shown no effect in so many rounds."""


class ConfigDelivery:
    def __init__(self, config: MeshConfig, kinds: Kinds, medians: MedianCollector) -> None:
        self.config, self._kinds = config, kinds
        self._screened: set[int] = set()
        self.behind: dict[int, int] = {}
        """The sensors that need a letter, and the version that each holds."""
        self._sent: dict[int, int] = {}
        self.lines: list[tuple[int, bytes]] = []
        """What sensors have reported to have learned in their latest period."""
        self.fetcher = Fetcher(medians)

    def open(self, number: int) -> None:
        self._screened, self.behind = set(), {}
        self._sent = {node: sent for node, sent in self._sent.items() if sent + _LETTER_ROUNDS > number}

    def screen(self, collector: Collector) -> None:
        """Have its files leave out each reading that this revision does not allow."""
        files, named = collector.files, self._kinds.marks(collector.cargo.values)
        if not (self.config.revision or named or collector.marks or collector.withheld):
            return
        if fresh := (files.heard_in_any() | collector.present | collector.withheld) - self._screened:
            outdated, behind = self.config.screen(fresh, named | collector.marks)
            files.outdate(outdated)
            self._screened, self.behind = self._screened | fresh, self.behind | behind
        files.outdate(list(collector.withheld - files.outdated))

    def keep_lines(self, notes: Notes) -> None:
        """Long notes come after the round's Answer, so these go with the next round's."""
        found = ((node, body) for (topic, node), body in notes.items() if topic == Topic.LINE and body)
        self.lines = sorted(
            (node, body[1:]) for node, body in found if body[0] == self.config.learning(node) % 256
        )

    def due(self) -> set[int]:
        return self.behind.keys() - self._sent.keys()

    def letter(self, sensor: int, number: int) -> bytes:
        self._sent[sensor] = number
        return self.config.letter(sensor)
