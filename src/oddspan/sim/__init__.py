"""The simulated medium, its meters and its faults."""

from oddspan import compiled

__path__.insert(0, compiled.path_of(__name__))
