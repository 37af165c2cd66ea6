"""A question to the archive, as the command, Python and HTTP put it."""

import math
import re
from dataclasses import dataclass
from typing import Any, Final, Literal, get_args

from oddspan.api.periods import NEVER_MS, period_parameters
from oddspan.errors import UserError
from oddspan.protocol.medians import BLOCK_MS

Form = Literal["long", "wide", "gaps"]

_UNITS_MS: Final = {"ms": 1, "s": 1000, "m": 60_000, "h": 3_600_000, "d": 86_400_000}
_INTERVAL: Final = re.compile(r"([1-9][0-9]{0,3})(ms|s|m|h|d|w|mo|y|D|W)")
"""The last two are pandas' spellings."""


@dataclass(frozen=True)
class ArchiveQuery:
    """Without `sensors` or a `channel`, it asks for every sensor. `until_ms` is not included."""

    sensors: tuple[str, ...] = ()
    channel: str | None = None
    since_ms: int = -NEVER_MS
    until_ms: int = NEVER_MS
    interval: str = "4h"
    form: Form = "long"
    compensated: bool = False

    def __post_init__(self) -> None:
        if self.form not in get_args(Form):
            raise UserError(f"the forms are {', '.join(get_args(Form))}; there is no {self.form!r}")
        if self.sensors and self.channel is not None:
            raise UserError("name either sensors or a channel")
        if self.every != "4h" and self.form == "gaps":
            raise UserError("gaps are listed for each four hours, so they take no interval")

    @property
    def parameters(self) -> dict[str, Any]:
        """Those of `/api/archive`."""
        found: dict[str, Any] = period_parameters(self.since_ms, self.until_ms)
        found |= {"sensor": self.sensors} if self.channel is None else {"channel": self.channel}
        return found | {"interval": self.interval, "form": self.form, "compensated": self.compensated}

    @property
    def blocks(self) -> range:
        """Those that begin in its period."""
        return range(-(-self.since_ms // BLOCK_MS), -(-self.until_ms // BLOCK_MS))

    @property
    def every(self) -> str:
        """The interval in whole blocks, or in the calendar's units. Grafana asks for any length."""
        if not (parts := _INTERVAL.fullmatch(self.interval)):
            raise UserError(f"the interval {self.interval[:60]!r} is not such as 4h, 1d, 1w, 1mo or 1y")
        if (unit := parts[2].lower()) not in _UNITS_MS:
            return parts[1] + unit
        return f"{4 * math.ceil(int(parts[1]) * _UNITS_MS[unit] / BLOCK_MS)}h"
