"""A served revision's criteria, for a client that has no site."""

from collections.abc import Mapping

from oddspan.api.models import Revision
from oddspan.site.alarming import Criteria


def criteria_in(revision: Revision, counts: Mapping[str, int] | None) -> dict[str, Criteria]:
    """By channel. `counts` has each one's sensors, if they are known."""
    return {
        each.name: Criteria(
            each.name,
            counts[each.name] if counts else None,
            each.k,
            each.threshold is not None,
            len(each.limits) > len(dead := revision.dead_limits.get(each.name, ())),
            tuple(dead),
            each.name in revision.drift,
        )
        for each in revision.channels
    }
