from unittest.mock import patch

import pytest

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
