"""Exact k-th-nearest-neighbour outliers across a battery-powered sensor mesh."""

from importlib import import_module
from typing import TYPE_CHECKING

from oddspan.errors import UserError

if TYPE_CHECKING:
    from oddspan.api.models import Alarm, Event, Revision, Round, SensorValue
    from oddspan.client import ArrayVerdict, follow, verdict
    from oddspan.remote import Remote
    from oddspan.results import Results, run

__all__ = [
    "Alarm",
    "ArrayVerdict",
    "Event",
    "Remote",
    "Results",
    "Revision",
    "Round",
    "SensorValue",
    "UserError",
    "follow",
    "run",
    "verdict",
]


def __getattr__(name: str) -> object:
    # Every process imports this package, and most never need the client.
    if name in __all__:
        modules = map(
            import_module, ("oddspan.api.models", "oddspan.client", "oddspan.results", "oddspan.remote")
        )
        return next(getattr(module, name) for module in modules if hasattr(module, name))
    raise AttributeError(f"module 'oddspan' has no attribute {name!r}")
