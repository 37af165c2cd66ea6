"""Exact k-th-nearest-neighbour outliers across a battery-powered sensor mesh."""

from typing import TYPE_CHECKING

from oddspan.errors import UserError

if TYPE_CHECKING:
    from oddspan.client import ArrayVerdict, Results, follow, run, verdict
    from oddspan.web.models import Round

__all__ = ["ArrayVerdict", "Results", "Round", "UserError", "follow", "run", "verdict"]


def __getattr__(name: str) -> object:
    # Every process imports this package, and most never need the client.
    if name in __all__:
        from oddspan import client

        return getattr(client, name)
    raise AttributeError(f"module 'oddspan' has no attribute {name!r}")
