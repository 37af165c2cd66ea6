"""The readings of the round before, which a node keeps in case a station asks where an outlier was."""

from oddspan.detect.query import Query
from oddspan.detect.watch import EARLIER
from oddspan.mesh.collect.values import Kinds, Values


def recalled(earlier: Values, queries: list[bytes], kinds: Kinds) -> Values:
    """Those that these queries watch, under their numbers there."""
    if not earlier:
        return {}
    count, lanes = kinds.count, (lane for query in queries for lane in Query.decode(query).lanes)
    wanted = (lane.watch for lane in lanes if lane.watch and lane.watch[-1][0] >= EARLIER)
    keys = (each * count + kind for watch in wanted for each, _ in watch for kind in range(kinds.channels))
    return {key: earlier[own] for key in keys if (own := key - EARLIER * count) in earlier}
