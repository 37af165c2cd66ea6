"""The structure as SVG: a panel for each layout, with its sensors coloured by their batteries' lives."""

from collections.abc import Mapping
from typing import Final

import jinja2
import numpy as np

from oddspan.advice.changes import added
from oddspan.advice.lives import ERROR
from oddspan.advice.remedies import Remedy
from oddspan.site.model import Site

_WIDTH: Final = 1000
_HEIGHTS: Final = 130, 420
"""The least and the most. Between them both axes have one scale."""
_COLOURS: Final = "#b2182b", "#f08c2e", "#7fb3d5", "#cfd8dc"
_STEPS: Final = np.array([1, 1 + ERROR, 2])
"""The colours change at these multiples of the goal."""
_NEAR_WORST: Final = 1.1
"""A goal that all layouts meet gives way to this multiple of the shortest life, which shows the worst off."""
_MOST_DOTS: Final = 6000
"""In a panel. Of more sensors, the worst-off half of this is drawn, and a sample of the rest."""


def picture(site: Site, layouts: Mapping[str, Remedy], goal_years: float) -> str:
    """`layouts` are by their titles. They are seen along the axis in which the site is smallest."""
    places = np.vstack([each.site.positions(np.arange(len(each.site.names))) for each in layouts.values()])
    axes = np.argsort(-np.ptp(places, axis=0), kind="stable")[:2]
    low, high = places.min(axis=0)[axes], places.max(axis=0)[axes]
    span = (high - low).clip(1)
    height = float(np.clip(_WIDTH * span[1] / span[0], *_HEIGHTS))
    width = min(_WIDTH, height * span[0] / span[1])
    shortest_years = min(each.lives.years for each in layouts.values())
    steps, panels = _STEPS * max(goal_years, _NEAR_WORST * shortest_years), []
    for title, (own, lives) in layouts.items():
        shown = (own.positions(np.arange(len(own.names)))[:, axes] - low) / span * (width, -height)
        at = (shown + np.array([0, height])).round(1).tolist()
        order = np.argsort(years := lives.each_years())
        order = np.append(
            order[: _MOST_DOTS // 2], order[_MOST_DOTS // 2 :: len(order) // _MOST_DOTS * 2 or 1]
        )
        bands, (gateways, relays, powered) = np.searchsorted(steps, years[order]), added(own, site)
        kinds = ("relay", relays), ("power", powered), ("gateway", range(own.sensors, len(own.names)))
        panels.append(
            {
                "title": title,
                "bands": [[at[n] for n in lives.sensors[order[bands == b]]] for b in range(len(_COLOURS))],
                "unreached": [at[node] for node in np.flatnonzero(own.stranded)[:_MOST_DOTS]],
                "marks": [
                    (kind, own.names[n], n in gateways, *at[n]) for kind, nodes in kinds for n in nodes
                ],
            }
        )
    environment = jinja2.Environment(
        loader=jinja2.PackageLoader("oddspan.advice", ""),
        autoescape=True,
        trim_blocks=True,
        lstrip_blocks=True,
    )
    ticks = [np.linspace(*each).round().astype(int) for each in zip(low, high, (5, 2), strict=True)]
    return environment.get_template("picture.svg").render(
        name=site.name,
        panels=panels,
        width=width,
        height=height,
        colours=_COLOURS,
        steps=steps,
        axes=["xyz"[each] for each in axes],
        ticks=ticks,
    )
