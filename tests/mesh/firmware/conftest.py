from unittest.mock import patch

import pytest

from oddspan.mesh.collect.carrier import Carrier
from oddspan.mesh.install import Kit


@pytest.fixture
def firmware():
    """Each node's latest, by its address."""
    nodes, boot_sensor, boot_gateway = {}, Kit.boot_sensor, Kit.boot_gateway

    def keep(booted):
        if hasattr(booted, "link"):
            nodes[booted.link.node] = booted
        return booted

    with (
        patch.object(Kit, "boot_sensor", lambda *arguments: keep(boot_sensor(*arguments))),
        patch.object(Kit, "boot_gateway", lambda *arguments: keep(boot_gateway(*arguments))),
    ):
        yield nodes


@pytest.fixture
def hops():
    """Each hand-over that was taken: its round, its sender, and whose values it held."""
    taken, hand_over = [], Carrier.hand_over

    def watched(carrier, *arguments):
        sensors = carrier._kinds.sensors(carrier.cargo.values)
        if result := (yield from hand_over(carrier, *arguments)):
            taken.append((carrier._link.round, carrier._link.node, sensors))
        return result

    with patch.object(Carrier, "hand_over", watched):
        yield taken
