"""The lines that sensors have learned, as `calibrate --from` takes them from saved results."""

import math
import re
from collections.abc import Iterable, Iterator
from dataclasses import astuple, replace
from typing import Final

import numpy as np
from numpy.typing import NDArray

from oddspan.api.models import Layout, Revision
from oddspan.cli.text import listed
from oddspan.errors import UserError
from oddspan.log.decision import members
from oddspan.results import Results
from oddspan.site.lines import Lines
from oddspan.site.model import Site

Figures = tuple[float | None, ...]

_LEARNING: Final = re.compile(r"learning baselines: from (.+?) to (.+)")
_REBASED: Final = re.compile(r"[\d,]+ sensors? with a new (?:zero|per_kelvin): (.+)")


def learned_lines(
    results: Results, site: Site, channels: list[int]
) -> tuple[NDArray[np.int64], Lines, str] | None:
    """The sensors of these channels whose period was closed last, their lines, and some words on those.

    An earlier period counts only for a sensor without a baseline, as another's gauge may have been replaced.
    So may one whose baseline a revision has changed since its period opened. None means that none of
    these channels' sensors is learning, or has a line that is still to be put in force.
    """
    revisions = list(_completed(results.revisions(), results, site))
    closed_by, found, rebased = _periods(results, revisions)
    wanted = np.flatnonzero(np.isin(site.channel_of, channels))
    layout, learning = results.layout(revisions[-1].revision), set(members(revisions[-1].learning))
    named = zip(layout.numbers, layout.names, strict=True) if layout else ()
    unfinished = [*(closed_by.keys() - rebased), *(name for number, name in named if number in learning)]
    if not np.isin(site.named(unfinished), wanted).any():
        return None
    names, closings = np.array([*closed_by]), np.array([*closed_by.values()])
    sensors = site.named([*closed_by])
    asked = np.isin(sensors, wanted)
    if not asked.any():
        raise UserError(
            "no period of learning has been closed in these channels: "
            "revise the site with [learning], then without"
        )
    names, closings, sensors = names[asked], closings[asked], sensors[asked]
    chosen = (closings == closings.max()) | ((site.zeros(sensors) == 0) & (site.per_kelvin(sensors) == 0))
    none, numbers = (None,) * len(Lines._fields), np.unique(closings[chosen]).tolist()
    figures = [none if name in rebased else found.get(name, none) for name in names[chosen]]
    lines = Lines(*np.array(figures, np.float64).T)
    told = len(found.keys() & names[chosen].tolist())
    who = f"Revision{'s' * (len(numbers) > 1)} {', '.join(map(str, numbers))}"
    basis = f"{who} closed {chosen.sum():,} sensors' periods, and {told:,} have reported."
    basis += " The others may yet do so." * bool(told < chosen.sum())
    if kept := np.count_nonzero(~chosen):
        basis += f" Earlier periods are passed over for the {kept:,} with a baseline."
    if others := listed(sensors[chosen & np.isin(names, [*rebased])].tolist(), site.names):
        basis += (
            "\nThe lines of these are passed over, as a revision of baselines came after they began to"
            f" learn, so they may be other gauges: {others}."
        )
    return sensors[chosen], lines, basis


def _periods(
    results: Results, revisions: list[Revision]
) -> tuple[dict[str, int], dict[str, Figures], set[str]]:
    """By sensor, the revision that closed its last period, and the line that it has reported since.

    And the sensors whose baseline has changed since that period opened.
    """
    closed_by, firsts = dict[str, int](), dict[int, float]()
    outdated, rebased = _rebased(revisions), set[str]()
    for closing in (each for each in revisions if each.learned):
        later = (each.round for each in revisions[closing.revision :] if each.round is not None)
        firsts[closing.revision] = next(later, math.inf)
        layout, numbers = results.layout(closing.revision), set(members(closing.learned))
        named = zip(layout.numbers, layout.names, strict=True) if layout else ()
        for number, name in (each for each in named if each[0] in numbers):
            closed_by[name] = closing.revision
            (rebased.add if number in outdated else rebased.discard)(name)
    found, start = dict[str, Figures](), min(firsts.values(), default=math.inf)
    for each in results.round_values(results.select(int(start))) if start < math.inf else ():
        latest = max(number for number, first in firsts.items() if first <= each.round)
        for line in each.lines:
            # The layout of a vast site is a sample, and so lacks some names.
            if each.round >= firsts[closed_by.setdefault(line.sensor, latest)]:
                found[line.sensor] = astuple(line)[1:]
    return closed_by, found, rebased


def _completed(revisions: list[Revision], results: Results, site: Site) -> Iterator[Revision]:
    """0.4.0 tells who is `learning` and `rebased` only in the words of its changes.

    Where those name only the first few, any sensor with a baseline may be among the rest.
    """
    if revisions[0].value_ranges:
        yield from revisions
        return
    sensors = np.arange(site.sensors)
    based = {site.names[n] for n in sensors[(site.zeros(sensors) != 0) | (site.per_kelvin(sensors) != 0)]}
    learners = next((found[1] for each in revisions for found in _lines(_LEARNING, each)), "")
    for each in revisions:
        learners = next((found[2] for found in _lines(_LEARNING, each)), learners)
        layout, told = results.layout(each.revision), [f", {found[1]}" for found in _lines(_REBASED, each)]
        named = zip(layout.numbers, layout.names, strict=True) if layout else ()
        rebased = [
            (number, number + 1)
            for number, name in named
            if any(f", {name} from " in line or (line.endswith(" more") and name in based) for line in told)
        ]
        yield replace(each, learning=_learning(learners, each, layout) if layout else [], rebased=rebased)


def _lines(form: re.Pattern[str], revision: Revision) -> Iterator[re.Match[str]]:
    return filter(None, map(form.fullmatch, revision.changes))


def _learning(learners: str, revision: Revision, layout: Layout) -> list[tuple[int, int]]:
    channels, words = [f"channel {each.name}" for each in revision.channels], f", {learners}, "
    return [
        (number, number + 1)
        for number, name, channel in zip(layout.numbers, layout.names, layout.channel, strict=True)
        if any(f", {each}, " in words for each in ("all sensors", channels[channel], name))
    ]


def _rebased(revisions: Iterable[Revision]) -> set[int]:
    """Those whose baseline has changed after the opening of the last period that they have closed."""
    learning, since_opening, outdated = set[int](), set[int](), set[int]()
    for each in revisions:
        now, closed, changed = (set(members(own)) for own in (each.learning, each.learned, each.rebased))
        outdated = (outdated - closed) | (since_opening & closed) | changed
        since_opening, learning = (since_opening | changed) - (now - learning), now
    return outdated
