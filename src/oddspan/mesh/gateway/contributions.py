"""What a gateway has gathered in a round: summaries, and values that came by name.

Summaries are filed under their contributors, and an Answer is always taken from a single file, so counts of
different sets of readings are never mixed. A named value is added only to a file that lacks its sensor.
"""

from typing import Final, NamedTuple

from oddspan.detect.query import Query
from oddspan.detect.summary import Summary, decode_summary, encode_summary, merge, summarize
from oddspan.mesh.collect.values import Kinds, Values


class Contributors(NamedTuple):
    """The sensors that a summary accounts for."""

    sensors: frozenset[int]
    blank: frozenset[int]
    """Those of them that had no reading."""
    marks: frozenset[int] = frozenset()
    """The versions of those that a revision has touched, as in values.py."""


NOBODY: Final = Contributors(frozenset(), frozenset())
_LEAST_PART: Final = 4
"""With under one in so many of its sensors, a file that decides is worth less than the fullest one's doubts.
The values that came by name need to be half."""


class Contribution(NamedTuple):
    contributors: Contributors
    summaries: dict[bytes, list[Summary]]
    """By query, one for each branch."""

    def answered(self, queries: list[bytes]) -> int:
        """How many of them, from the first on."""
        if not self.contributors.sensors:
            return len(queries)
        return next((at for at, query in enumerate(queries) if query not in self.summaries), len(queries))


class Contributions:
    verdict_calls = 1
    """Time is kept for so many, as the stations may ask what no file answers."""

    def __init__(self, kinds: Kinds) -> None:
        self._kinds = kinds
        self._files = [Contribution(NOBODY, {})]
        self.latest = self._files[0]
        """That of the last pass."""
        self.named: Values = {}
        self.excluded: frozenset[int] = frozenset()
        """Sensors that another gateway has counted, or that are outdated."""
        self.outdated: frozenset[int] = frozenset()
        """Those whose readings the revision does not allow. They count as heard, and are in no Answer."""

    def values(self) -> Values:
        """All that it holds by name."""
        return self.named

    def on_air(self, queries: list[bytes]) -> list[bytes]:
        """What the mesh must be asked, for it to answer these."""
        return queries

    def outdate(self, sensors: list[int]) -> None:
        self.excluded, self.outdated = self.excluded.union(sensors), self.outdated.union(sensors)

    def add(self, contributors: Contributors, queries: list[bytes], parts: list[list[bytes]]) -> None:
        """Raises DecodeError, and files nothing, if a summary is damaged."""
        decoded = {
            query: [decode_summary(Query.decode(query), part[row]) for part in parts]
            for row, query in enumerate(queries)
        }
        self.latest = next(
            (each for each in self._files if each.contributors == contributors),
            Contribution(contributors, {}),
        )
        self.latest.summaries.update(decoded)
        if not any(self.latest is each for each in self._files):
            self._files.append(self.latest)

    def heard(self, file: Contribution) -> frozenset[int]:
        return file.contributors.sensors.union(
            self._kinds.sensors(self.values()) - self.excluded, self.outdated
        )

    def heard_in_any(self) -> frozenset[int]:
        return frozenset[int]().union(*map(self.heard, self._files))

    @property
    def fullest(self) -> Contribution:
        return max(self._files, key=lambda each: len(each.contributors.sensors))

    def is_whole(self, file: Contribution, queries: list[bytes]) -> bool:
        """Whether it answers them all, and counts nobody who is to be left out."""
        return file.answered(queries) == len(queries) and self.excluded.isdisjoint(file.contributors.sensors)

    def best(self, queries: list[bytes]) -> Contribution:
        """The fullest file that answers them all, unless it lacks most of what the fullest of any has."""
        files = [file for file in self._files if self.excluded.isdisjoint(file.contributors.sensors)]
        sizes = [len(self.heard(file)) for file in files]
        ranks = [
            (
                size * (_LEAST_PART if file.contributors.sensors else 2) > max(sizes),
                file.answered(queries),
                size,
            )
            for file, size in zip(files, sizes, strict=True)
        ]
        return files[ranks.index(max(ranks))]

    def answer(self, file: Contribution, queries: list[bytes]) -> tuple[list[bytes], set[int]]:
        """The summaries for the station, and the sensors without a reading."""
        count, counted = self._kinds.count, file.contributors.sensors
        named = {
            key: value
            for key, value in self.values().items()
            if key // count not in counted and key // count not in self.excluded
        }
        readings, summaries = self._kinds.readings(named), []
        for raw in queries:
            query = Query.decode(raw)
            merged = merge(query, [summarize(query, readings), *file.summaries.get(raw, ())])
            summaries.append(encode_summary(query, merged, wired=True))
        return summaries, self._kinds.blanks(named) | file.contributors.blank
