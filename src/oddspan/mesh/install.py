"""Putting firmware on nodes: their first flash, and each boot from flash."""

from collections.abc import Callable, Set
from functools import partial
from typing import Final, NamedTuple, TypeVar

import msgspec
from msgspec.structs import replace

from oddspan.errors import DecodeError
from oddspan.mesh.baselines import classic, raw, rotation
from oddspan.mesh.baselines.packed import firmware as packed
from oddspan.mesh.collect.relay import Counts, Digest
from oddspan.mesh.collect.values import Kinds
from oddspan.mesh.gateway.gateway import Gateway
from oddspan.mesh.mac.link import Route
from oddspan.mesh.post.editions import Edition, Editions
from oddspan.mesh.radio import Firmware, Steps
from oddspan.mesh.routing import commission as paper
from oddspan.mesh.routing.flash import Flash
from oddspan.mesh.routing.offers import Neighbourhood
from oddspan.mesh.sensor import Sensor
from oddspan.mesh.settings import Settings
from oddspan.mesh.timeline import Timeline
from oddspan.site.survey import Extent

T = TypeVar("T")


class _Parts(NamedTuple):
    """The detector's, unless a baseline brings its own. `raw` shares none of them."""

    sensor: type[Sensor] = Sensor
    gateway: type[Gateway] = Gateway
    digest: Callable[[Kinds], Digest] = Counts
    first_tree: Callable[[paper.Graph, dict[int, Neighbourhood], Timeline], dict[int, Route]] = (
        paper.first_tree
    )


_BASELINES: Final = {
    "classic": _Parts(
        classic.ClassicSensor,
        classic.ClassicGateway,
        classic.Counts,
        partial(rotation.first_tree, classic.ClassicGateway.spines),
    ),
    "packed": _Parts(
        packed.PackedSensor,
        packed.PackedGateway,
        Counts,
        partial(rotation.first_tree, packed.PackedGateway.spines),
    ),
}


class Kit:
    """All that is the same for every node of a site."""

    def __init__(self, settings: Settings, extent: Extent) -> None:
        self.settings = settings
        self._parts = _BASELINES.get(settings.protocol, _Parts())
        self.timeline = Timeline.of(settings, extent)
        self._kinds = Kinds(settings.channels)
        self._digest = self._parts.digest(self._kinds)

    def lay_out(self, graph: paper.Graph) -> dict[int, Flash]:
        """The flash of a gateway and its own sensors, by address, as far as it follows from the survey."""
        survey = graph.survey
        around = paper.neighbourhoods(graph, survey.row, self.timeline.sweeps > 0)
        routes = self._parts.first_tree(graph, around, self.timeline)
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
        return self._parts.sensor(
            node, channel, read_flash(flash, Flash), self.timeline, self._kinds, self._digest, self.settings
        )

    def boot_gateway(self, editions: Editions, row: int, flash: bytes) -> Firmware:
        if self.settings.protocol == "raw":
            return raw.boot_gateway(editions.current.layout.survey(row), flash, self.settings)
        held = read_flash(flash, Flash)
        if editions.current.revision:
            editions.current.resurvey(held.around)
        return self._parts.gateway(editions, held, self.timeline, self._kinds, self.settings.first_plan)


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
