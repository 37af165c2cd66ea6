"""Putting firmware on nodes: their first flash, and each boot from flash."""

from collections.abc import Container
from typing import Final

import msgspec

from oddspan.errors import DecodeError
from oddspan.mesh import gateway, raw, sensor, timing
from oddspan.mesh.radio import EXCHANGE_SLOTS, SAMPLE, Firmware, Steps
from oddspan.mesh.route import Settings
from oddspan.mesh.routing.router import Router
from oddspan.site.survey import Survey

_OTHER_DOORS: Final = 4


def commission(survey: Survey, settings: Settings) -> dict[int, bytes]:
    """What the installer writes to a gateway and its own sensors, from the survey."""
    if settings.protocol == "raw":
        return raw.commission(survey, settings)
    router = Router(survey, settings)
    shape = timing.Shape.of(router.route, survey.gateway)
    reply_slot = shape.standing_slot(0)
    call_slot = timing.call_after(reply_slot, EXCHANGE_SLOTS)
    flash: dict[int, msgspec.Struct] = {
        survey.gateway: gateway.Flash(router.save(), [], reply_slot, call_slot)
    }
    for node in router.parent:
        later, earlier = shape.offsets.get(node, (0, 0))
        nearer = tuple(router.nearer(node))
        others = [peer for peer in survey.neighbours(node) if peer not in nearer and peer in router.own]
        flash[node] = sensor.Flash(
            router.route(node), nearer, tuple(others[:_OTHER_DOORS]), reply_slot - earlier, call_slot + later
        )
    return {node: msgspec.msgpack.encode(content) for node, content in flash.items()}


def boot_sensor(node: int, channel: int, flash: bytes, settings: Settings) -> Firmware:
    if not flash:
        return _Unrouted(settings.round_slots)
    if settings.protocol == "raw":
        return raw.boot_sensor(node, channel, flash, settings)
    try:
        return sensor.Sensor(node, channel, msgspec.msgpack.decode(flash, type=sensor.Flash), settings)
    except msgspec.DecodeError as error:
        raise DecodeError(f"damaged flash: {error}") from error


def boot_gateway(survey: Survey, flash: bytes, settings: Settings) -> Firmware:
    if settings.protocol == "raw":
        return raw.boot_gateway(survey, flash, settings)
    try:
        return gateway.Gateway(survey, msgspec.msgpack.decode(flash, type=gateway.Flash), settings)
    except msgspec.DecodeError as error:
        raise DecodeError(f"damaged flash: {error}") from error


class _Unrouted:
    """A sensor to which the survey found no path. Links are never created, so its radio stays off."""

    time_sources: Container[int] = ()

    def __init__(self, round_slots: int) -> None:
        self._round_slots = round_slots

    def run(self, slot: int | None) -> Steps[None]:
        yield SAMPLE, self._round_slots << 40

    def flash(self) -> bytes:
        return b""
