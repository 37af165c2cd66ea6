"""A played site, with what a station holds of its gateways at the end."""

from unittest.mock import patch

from harness.scenes import played
from oddspan.station import succession
from oddspan.station.deputies import Deputies


def charted(site, *events, **options):
    deputies = Deputies()
    with patch.object(succession, "Deputies", lambda: deputies):
        return played(site, *events, protocol="planned", **options), deputies
