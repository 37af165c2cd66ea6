"""The summaries that a gateway has gathered in a round.

Each is filed under the coverage that it was made with, and an Answer is always taken from a single file, so
counts of different sets of readings are never mixed.
"""

from typing import Final, NamedTuple

from oddspan.mesh.census import Coverage

_NOBODY: Final = Coverage(frozenset(), frozenset(), {}, {})


class Filed(NamedTuple):
    coverage: Coverage
    summaries: dict[bytes, bytes]
    """By query."""
    answered: int
    """How many of the queries that were asked, from the first on; -1 if there is no file."""


class Files:
    def __init__(self) -> None:
        self._files: list[tuple[Coverage, dict[bytes, bytes]]] = []

    def folder(self, coverage: Coverage) -> dict[bytes, bytes]:
        for filed, folder in self._files:
            if filed is coverage or (filed.heard == coverage.heard and filed.blank == coverage.blank):
                return folder
        self._files.append((coverage, {}))
        return self._files[-1][1]

    def best(self, queries: list[bytes], excluded: frozenset[int]) -> Filed:
        """The file without `excluded` that answers the longest beginning of `queries`, then the fullest."""
        best = Filed(_NOBODY, {}, -1)
        for coverage, folder in self._files:
            answered = next((at for at, query in enumerate(queries) if query not in folder), len(queries))
            better = (answered, len(coverage.heard)) > (best.answered, len(best.coverage.heard))
            if better and excluded.isdisjoint(coverage.heard):
                best = Filed(coverage, folder, answered)
        return best

    def answers(self, queries: list[bytes], excluded: frozenset[int]) -> bool:
        return self.best(queries, excluded).answered == len(queries)

    def __len__(self) -> int:
        return len(self._files)
