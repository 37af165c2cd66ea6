"""Putting firmware on nodes: their first flash, and each boot from flash."""

from collections.abc import Set
from typing import TypeVar

import msgspec
from msgspec.structs import replace

from oddspan.errors import DecodeError
from oddspan.mesh.baselines import raw
from oddspan.mesh.collect.relay import Counts
from oddspan.mesh.collect.values import Kinds
from oddspan.mesh.gateway.gateway import Gateway
from oddspan.mesh.post.editions import Edition, Editions
from oddspan.mesh.radio import Firmware, Steps
from oddspan.mesh.routing import commission as paper
from oddspan.mesh.routing.flash import Flash
from oddspan.mesh.sensor import Sensor
from oddspan.mesh.settings import Settings
from oddspan.mesh.timeline import Timeline
from oddspan.site.survey import Extent

T = TypeVar("T")


class Kit:
    """All that is the same for every node of a site."""

    def __init__(self, settings: Settings, extent: Extent) -> None:
        self.settings = settings
        self.timeline = Timeline.of(settings, extent)
        self._kinds = Kinds(settings.channels)
        self._digest = Counts(self._kinds)

    def lay_out(self, graph: paper.Graph) -> dict[int, Flash]:
        """The flash of a gateway and its own sensors, by address, as far as it follows from the survey."""
        survey = graph.survey
        around = paper.neighbourhoods(graph, survey.row, self.timeline.sweeps > 0)
        routes = paper.first_tree(graph, around, self.timeline)
        return {int(survey.nodes[at]): Flash(around[at], routes[at]) for at in routes}

    def commission(self, edition: Edition, row: int, only: Set[int] | None = None) -> dict[int, bytes]:
        """What the installer writes to a gateway and its own sensors, or to `only` some of them."""
        survey = edition.layout.survey(row)
        if self.settings.protocol == "raw":
            return raw.commission(survey, self.settings)
        laid = edition.layout.flash(row) if edition.revision else self.lay_out(paper.Graph(survey))
        nodes = laid.keys() if only is None else laid.keys() & only
        edition.expected(nodes if edition.revision else ())
        written = {}
        for node in nodes:
            flash, calibration = laid[node], edition.calibration(node)
            children = {child: place for child, place in flash.route.children.items() if child in nodes}
            flash = replace(flash, route=replace(flash.route, children=children), calibration=calibration)
            written[node] = msgspec.msgpack.encode(flash)
        return written

    def boot_sensor(self, node: int, channel: int, flash: bytes) -> Firmware:
        if not flash:
            return Unrouted()
        if self.settings.protocol == "raw":
            return raw.boot_sensor(node, channel, flash, self.settings)
        return Sensor(
            node, channel, read_flash(flash, Flash), self.timeline, self._kinds, self._digest, self.settings
        )

    def boot_gateway(self, editions: Editions, row: int, flash: bytes) -> Firmware:
        if self.settings.protocol == "raw":
            return raw.boot_gateway(editions.current.layout.survey(row), flash, self.settings)
        held = read_flash(flash, Flash)
        if editions.current.revision:
            editions.current.resurvey(held.around)
        return Gateway(editions, held, self.timeline, self._kinds, self.settings.first_plan)


def read_flash(flash: bytes, kind: type[T]) -> T:
    try:
        return msgspec.msgpack.decode(flash, type=kind)
    except msgspec.DecodeError as error:
        raise DecodeError(f"damaged flash: {error}") from error


class Unrouted:
    """A sensor to which the survey found no path. Links are never created, so its radio stays off."""

    def run(self, slot: int | None) -> Steps[None]:
        yield from ()

    def flash(self) -> bytes:
        return b""
