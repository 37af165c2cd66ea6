"""Exact k-th-nearest-neighbour outliers across a battery-powered sensor mesh."""

from importlib import import_module
from typing import TYPE_CHECKING

from oddspan.errors import UserError

if TYPE_CHECKING:
    from oddspan.api.exceedances import Exceedance
    from oddspan.api.models import Alarm, Event, Revision, Round, SensorValue
    from oddspan.arrays import ArrayVerdict, verdict
    from oddspan.client import follow
    from oddspan.remote import Remote
    from oddspan.results import Results, run

__all__ = [
    "Alarm",
    "ArrayVerdict",
    "Event",
    "Exceedance",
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
        homes = "api.models", "api.exceedances", "arrays", "client", "results", "remote"
        modules = (import_module(f"oddspan.{home}") for home in homes)
        return next(getattr(module, name) for module in modules if hasattr(module, name))
    raise AttributeError(f"module 'oddspan' has no attribute {name!r}")
