"""The outline of a site around imported readings: a channel for each unit, and one gateway."""

import json
import math
from collections import Counter
from pathlib import Path
from typing import Final

import numpy as np
from numpy.typing import NDArray

from oddspan.errors import UserError
from oddspan.readings.logger_file import FP2_LIMIT
from oddspan.readings.writing import write_csv
from oddspan.runtime.files import written_whole
from oddspan.settings import limits
from oddspan.settings.schema import usual_k

USUAL_EXPONENT: Final = -3
DIGITS: Final = 5
"""A finer resolution than the usual one keeps at most this many digits of a typical value."""
FEWEST_DIGITS: Final = 3
"""A typical value keeps this many, even if a wild one then passes 32 bits of steps."""
WHOLE_DIGITS: Final = 7
"""All that a logger stores. A coarser resolution than the usual one keeps them."""


def write_outline(folder: Path, name: str, units: dict[str, str], values: NDArray[np.float64]) -> None:
    """`units` is by sensor, and `values` has a column for each."""
    spellings = Counter(unit.lower() for unit in set(units.values()))
    # mV and MV must not share a channel.
    names = {
        unit: (unit if spellings[unit.lower()] > 1 else unit.lower()) or "other" for unit in units.values()
    }
    if len(names) > limits.MAX_CHANNELS:
        raise UserError(
            f"the fields have {len(names)} units, and a site at most {limits.MAX_CHANNELS} channels"
        )
    lines = [f"name = {_quoted(name)}", "round_seconds = 30"]
    if kept := [limit for limit in (FP2_LIMIT, -FP2_LIMIT) if limit in values]:
        lines += ["", "[readings]", f"not_missing = {kept}"]
    lines += ["", "[radio]", "range_m = 90", "loss = 0.05"]
    for channel, unit in {channel: unit for unit, channel in names.items()}.items():
        own = [names[each] == channel for each in units.values()]
        lines += ["", f"[channels.{_quoted(channel)}]", f"unit = {_quoted(unit)}"]
        lines += [f"resolution = {_resolution(values[:, own]):g}", f"k = {usual_k(sum(own))}"]
        lines += ["top = 3"]
    roster = ((sensor, names[unit], row, 0, 0) for row, (sensor, unit) in enumerate(units.items()))
    # No file takes its place until all are written, as part of a site would stop the next import.
    with (
        written_whole(folder / "site.toml") as toml,
        written_whole(folder / "sensors.csv") as sensors,
        written_whole(folder / "gateways.csv") as gateways,
    ):
        marked = not "".join([*units, *names]).isascii()
        write_csv(sensors, ["sensor", "channel", *"xyz"], roster, marked=marked)
        write_csv(gateways, ["gateway", *"xyz"], [("gateway 1", len(units) / 2, 5, 0)])
        toml.write_text("\n".join(lines) + "\n", encoding="utf-8")


def _resolution(values: NDArray[np.float64]) -> float:
    sizes = np.abs(values[np.isfinite(values) & (values != 0)])
    if not len(sizes):
        return 10.0**USUAL_EXPONENT
    leading = max(math.floor(math.log10(np.median(sizes))), -25)
    exponent = USUAL_EXPONENT
    while exponent > leading + 1 - DIGITS and not np.allclose(sizes, sizes.round(-exponent), 1e-9, 0):
        exponent -= 1
    coarsest = min(leading + 1 - FEWEST_DIGITS, max(leading + 1 - WHOLE_DIGITS, USUAL_EXPONENT), 30)
    needed = np.ceil(np.log10(sizes) - math.log10(2**30))
    return 10.0 ** int(needed[needed <= coarsest].max(initial=exponent))


def _quoted(text: str) -> str:
    return json.dumps(text, ensure_ascii=False)
