"""Putting firmware on nodes: their first flash, and each boot from flash."""

from collections.abc import Callable
from typing import Final, NamedTuple

import msgspec

from oddspan.errors import DecodeError
from oddspan.mesh.baselines import classic, raw, rotation
from oddspan.mesh.baselines.packed import firmware as packed
from oddspan.mesh.collect.relay import Counts, Digest
from oddspan.mesh.collect.values import Kinds
from oddspan.mesh.gateway.gateway import Gateway
from oddspan.mesh.mac.link import Route
from oddspan.mesh.radio import Firmware, Steps
from oddspan.mesh.routing import commission as paper
from oddspan.mesh.routing.flash import Flash
from oddspan.mesh.routing.offers import Neighbourhood
from oddspan.mesh.sensor import Sensor
from oddspan.mesh.settings import Settings
from oddspan.mesh.timeline import Timeline
from oddspan.site.survey import Extent, Survey


class _Parts(NamedTuple):
    """The detector's, unless a baseline brings its own. `raw` shares none of them."""

    sensor: type[Sensor] = Sensor
    gateway: type[Gateway] = Gateway
    digest: Callable[[Kinds], Digest] = Counts
    fit: Callable[[Timeline], Timeline] = lambda timeline: timeline
    first_tree: Callable[[paper.Graph, dict[int, Neighbourhood], Timeline], dict[int, Route]] = (
        paper.first_tree
    )


_BASELINES: Final = {
    "classic": _Parts(
        classic.ClassicSensor, classic.ClassicGateway, classic.Counts, first_tree=rotation.first_tree
    ),
    "packed": _Parts(
        packed.PackedSensor, packed.PackedGateway, Counts, rotation.stretch, rotation.first_tree
    ),
}


class Kit:
    """All that is the same for every node of a site."""

    def __init__(self, settings: Settings, extent: Extent) -> None:
        self.settings = settings
        self._parts = _BASELINES.get(settings.protocol, _Parts())
        self.timeline = self._parts.fit(Timeline.of(settings, extent))
        self._kinds = Kinds(settings.channels)
        self._digest = self._parts.digest(self._kinds)

    def commission(self, survey: Survey) -> dict[int, bytes]:
        """What the installer writes to a gateway and its own sensors, from the survey."""
        if self.settings.protocol == "raw":
            return raw.commission(survey, self.settings)
        graph = paper.Graph(survey)
        around = paper.neighbourhoods(graph, survey.gateway - self.settings.sensors)
        routes = self._parts.first_tree(graph, around, self.timeline)
        return {int(survey.nodes[at]): msgspec.msgpack.encode(Flash(around[at], routes[at])) for at in routes}

    def boot_sensor(self, node: int, channel: int, flash: bytes) -> Firmware:
        if not flash:
            return _Unrouted()
        if self.settings.protocol == "raw":
            return raw.boot_sensor(node, channel, flash, self.settings)
        return self._parts.sensor(
            node, channel, _read(flash), self.timeline, self._kinds, self._digest, self.settings
        )

    def boot_gateway(self, survey: Survey, flash: bytes) -> Firmware:
        if self.settings.protocol == "raw":
            return raw.boot_gateway(survey, flash, self.settings)
        return self._parts.gateway(
            paper.Graph(survey), _read(flash), self.timeline, self._kinds, self.settings.first_plan
        )


def _read(flash: bytes) -> Flash:
    try:
        return msgspec.msgpack.decode(flash, type=Flash)
    except msgspec.DecodeError as error:
        raise DecodeError(f"damaged flash: {error}") from error


class _Unrouted:
    """A sensor to which the survey found no path. Links are never created, so its radio stays off."""

    def run(self, slot: int | None) -> Steps[None]:
        yield from ()

    def flash(self) -> bytes:
        return b""
