"""The lines that sensors have learned, as `calibrate --from` takes them from saved results."""

import math
from dataclasses import astuple

import numpy as np
from numpy.typing import NDArray

from oddspan.errors import UserError
from oddspan.log.decision import members
from oddspan.results import Results
from oddspan.site.lines import Lines
from oddspan.site.model import Site

Figures = tuple[float | None, ...]


def learned_lines(results: Results, site: Site, channels: list[int]) -> tuple[NDArray[np.int64], Lines, str]:
    """The sensors of these channels whose period was closed last, their lines, and some words on those.

    An earlier period counts only for a sensor without a baseline, as another's gauge may have been replaced.
    """
    closed_by, found = _periods(results)
    names, closings = np.array([*closed_by]), np.array([*closed_by.values()])
    sensors = site.named([*closed_by])
    asked = np.isin(sensors, np.flatnonzero(np.isin(site.channel_of, channels)))
    if not asked.any():
        raise UserError(
            "no period of learning has been closed in these channels: "
            "revise the site with [learning], then without"
        )
    names, closings, sensors = names[asked], closings[asked], sensors[asked]
    chosen = (closings == closings.max()) | ((site.zeros(sensors) == 0) & (site.per_kelvin(sensors) == 0))
    none, numbers = (None,) * len(Lines._fields), np.unique(closings[chosen]).tolist()
    lines = Lines(*np.array([found.get(name, none) for name in names[chosen]], np.float64).T)
    told = len(found.keys() & names[chosen].tolist())
    who = f"Revision{'s' * (len(numbers) > 1)} {', '.join(map(str, numbers))}"
    basis = f"{who} closed {chosen.sum():,} sensors' periods, and {told:,} have reported."
    basis += " The others may yet do so." * bool(told < chosen.sum())
    if kept := np.count_nonzero(~chosen):
        basis += f" Earlier periods are passed over for the {kept:,} with a baseline."
    return sensors[chosen], lines, basis


def _periods(results: Results) -> tuple[dict[str, int], dict[str, Figures]]:
    """By sensor, the revision that closed its last period, and the line that it has reported since."""
    revisions, closed_by, firsts = results.revisions(), dict[str, int](), dict[int, float]()
    for closing in (each for each in revisions if each.learned):
        later = (each.round for each in revisions[closing.revision :] if each.round is not None)
        firsts[closing.revision] = next(later, math.inf)
        layout, numbers = results.layout(closing.revision), set(members(closing.learned))
        listed = zip(layout.numbers, layout.names, strict=True) if layout else ()
        closed_by |= {name: closing.revision for number, name in listed if number in numbers}
    found, start = dict[str, Figures](), min(firsts.values(), default=math.inf)
    for each in results.round_values(results.select(int(start))) if start < math.inf else ():
        latest = max(number for number, first in firsts.items() if first <= each.round)
        for line in each.lines:
            # The layout of a vast site is a sample, and so lacks some names.
            if each.round >= firsts[closed_by.setdefault(line.sensor, latest)]:
                found[line.sensor] = astuple(line)[1:]
    return closed_by, found
