"""What is kept of a sensor that a revision takes out, in case it is put back."""

import math
from typing import Self

from msgspec import Struct

from oddspan.legacy.anchors import Anchor
from oddspan.legacy.homes import Home
from oddspan.legacy.judged import Judged
from oddspan.legacy.origins import Origins
from oddspan.legacy.outline import Outline
from oddspan.legacy.peers import peers_since
from oddspan.legacy.revised import RevisedTerms, known_scale, scale_between
from oddspan.legacy.versions import has_first_homes
from oddspan.site.model import Channel, Site


class Retired(Struct):
    zero: float
    channel: Channel
    """Whose unit and steps all of this has."""
    home: Home | None
    """Only if it was in alarm."""
    anchor: Anchor | None
    back: int = 0
    """How many of its values running have been at home since it was put back."""
    unsettled: Outline | None = None
    """The crowds before new zeros that may have moved them, until a round shows any."""

    @classmethod
    def of(cls, sensor: int, site: Site, home: Home | None, origins: Origins) -> Self:
        retired = cls(*_terms_of(sensor, site), home, origins.anchors.get(sensor))
        if retired.channel.name in origins.unsettled:
            retired._doubt(origins)
        return retired

    def carry_over(self, terms: RevisedTerms, origins: Origins) -> None:
        """After `origins`. Sensors that come and go move no crowd, and may be put back along with it."""
        if heir := next((each for each in terms.successions if each.before.name == self.channel.name), None):
            self._convert(heir.after)
            if heir.rezeroed > heir.after.k and not self.unsettled:
                self._doubt(origins)

    def settle(self, now: Outline) -> None:
        if self.anchor and now.crowds:
            self.anchor.cross(self.unsettled, now, self.channel.threshold_steps or 1)
            self.unsettled = None

    def put_back(self, sensor: int, round: Judged, now: Outline) -> bool:
        """Returns whether it has the zero that it had."""
        zero, channel = _terms_of(sensor, site := round.site)
        foreign = channel.name != self.channel.name
        self._convert(channel)
        if self.anchor and foreign:  # These crowds do not tell how far its own have moved.
            self.anchor.cross(self.anchor.outline, now, channel.threshold_steps or 1)
        if self.home and not has_first_homes(round.decision):
            if foreign:
                self.home.revision, self.home.plain = site.revision, None
            peers = peers_since(self.home.revision, site, sensor)
            if self.anchor and (peers.rezeroed or not peers.stayed):
                self.anchor.outline = None
        return math.isclose(zero, self.zero)

    def _doubt(self, origins: Origins) -> None:
        if self.anchor:
            self.unsettled = origins.unsettled.get(self.channel.name)
            self.anchor.outline = self.unsettled and self.anchor.outline

    def _convert(self, channel: Channel) -> None:
        if exact := known_scale(self.channel, channel):
            self.zero *= exact * channel.resolution / self.channel.resolution
        scale, self.channel = scale_between(self.channel, channel), channel
        if self.home:
            self.home.scale(scale)
        self.unsettled = self.unsettled and self.unsettled.scaled(scale)
        if self.anchor:
            self.anchor.scale(scale)


def _terms_of(sensor: int, site: Site) -> tuple[float, Channel]:
    return site.zeros([sensor]).item(), site.channels[site.channels_of([sensor])[0]]
