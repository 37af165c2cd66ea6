"""The predicted lives of some sensors' batteries, on calm days and with the trouble that a real mesh has."""

from collections.abc import Iterable
from dataclasses import dataclass
from typing import Final

import numpy as np

from oddspan.mesh.planner.graph import Floats, Ints
from oddspan.protocol.life import years_of
from oddspan.site.model import Site

TROUBLE: Final = 1.5
"""A wrong survey, bad frequencies, rain, reboots and deaths are assumed to multiply the radio's charge by
this. No file of a planned site can tell. journal/predicting-and-advising.md has the days behind it."""
ERROR: Final = 0.25
"""A simulated day's life is seldom further from the prediction than this part."""


@dataclass(frozen=True)
class Lives:
    """Charges are for a round, and are scaled to the site's battery: on mains power they are all but 0."""

    site: Site
    sensors: Ints
    rest_uc: Floats
    """For sampling and sleep."""
    radio_uc: Floats
    """If all links stay as surveyed, and nothing fails."""

    def charges_uc(self, trouble: float = TROUBLE) -> Floats:
        return self.rest_uc + trouble * self.radio_uc

    def each_years(self, trouble: float = TROUBLE) -> Floats:
        return years_of(1, self.site) / self.charges_uc(trouble)

    @property
    def years(self) -> float:
        return float(self.each_years().min())

    @property
    def calm_years(self) -> float:
        return float(self.each_years(1).min())

    def worst(self) -> list[int]:
        """All its sensors, the worst off first."""
        found: list[int] = self.sensors[np.argsort(self.each_years(), kind="stable")].tolist()
        return found


def lives_of(site: Site, sensors: Ints, radio_uc: Floats) -> Lives:
    rest_uc = site.sample_uc(sensors) + site.battery.sleep_ua * site.round_seconds
    return Lives(site, sensors, rest_uc / site.batteries(sensors), radio_uc / site.batteries(sensors))


def together(site: Site, parts: Iterable[Lives]) -> Lives:
    columns = zip(*((each.sensors, each.rest_uc, each.radio_uc) for each in parts), strict=True)
    return Lives(site, *map(np.concatenate, columns))
