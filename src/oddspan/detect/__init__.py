"""Queries, summaries, bounds, plans and verdicts: arithmetic only."""

from oddspan import compiled

__path__.insert(0, compiled.path_of(__name__))
