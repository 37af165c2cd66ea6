"""What an aggregator makes of its members' values and its children's reports.

The rest of a sensor treats the result as opaque bytes, so a baseline brings its own Digest, and its own
Files for the gateway, and shares everything else.
"""

from oddspan.detect.query import Query
from oddspan.detect.summary import decode_summary, encode_summary, merge, summarize
from oddspan.mesh.collect.values import Kinds, Values

Summaries = tuple[bytes, ...]
"""One for each query."""


class Digest:
    __slots__ = ("kinds",)
    builds_on_earlier = True
    """Whether a call's answer is of use only beside the same sensors' earlier ones."""

    def __init__(self, kinds: Kinds) -> None:
        self.kinds = kinds

    def summaries(self, kept: Values, queries: list[bytes], parts: list[Summaries]) -> Summaries:
        """Raises DecodeError if a query or a part is damaged."""
        readings, summaries = self.kinds.readings(kept), []
        for row, query in enumerate(map(Query.decode, queries)):
            children = [decode_summary(query, part[row]) for part in parts]
            summaries.append(encode_summary(query, merge(query, [summarize(query, readings), *children])))
        return tuple(summaries)
