"""Slots, frequencies and frames: getting a message to a neighbour."""

from oddspan import compiled

__path__.insert(0, compiled.path_of(__name__))
