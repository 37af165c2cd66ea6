"""The way up: from a reading, through its cluster and the trunk, to the gateway."""

from oddspan import compiled

__path__.insert(0, compiled.path_of(__name__))
