"""The simulated medium, its meters and its faults."""

from oddspan.sim import compiled

__path__.insert(0, str(compiled.folder()))
