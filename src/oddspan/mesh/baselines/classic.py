"""The `classic` baseline's part in the mesh: every sensor aggregates, so each query floods the whole tree."""

from oddspan.mesh.collect import relay
from oddspan.mesh.collect.values import Kinds


class Counts(relay.Counts):
    def __init__(self, kinds: Kinds) -> None:
        super().__init__(kinds)
        self.most_forwarded = self.most_planless = 0
