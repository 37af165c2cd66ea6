"""Meshes that are deep enough for a trunk, their schedules, and cuts in them."""

from unittest.mock import patch

import msgspec
import numpy as np

from harness.scenes import event
from harness.sites import random_site
from oddspan.mesh.gateway.shifts import GatewayFlash, Shifts
from oddspan.sim.installer import Installer
from oddspan.station.setup import settings_for

SENSORS = 400


def long_strip(folder, rounds, **more):
    """Deep enough for a trunk."""
    return random_site(folder, "strip", SENSORS, rounds=rounds, degree=12, **more)


def installed(site):
    installer = Installer(site, settings_for(site, "detector"), np.arange(site.sensors + 1))
    return msgspec.msgpack.decode(installer.commission()[site.sensors], type=GatewayFlash).current.routes


def schedule_of(firmware):
    return firmware[SENSORS].shifts.ledger.current


def cut(site, number, a, b):
    return event(site, number, 0, "link_loss", a, b, 1.0)


def busiest_aggregator(routes):
    """That is not the gateway's neighbour."""
    inner = [node for node, route in routes.items() if route.cluster and route.role.parent != SENSORS]
    return min(inner, key=lambda node: routes[node].role.lead)


def no_new_schedule():
    return patch.object(Shifts, "_is_due", return_value=False)


def named(firmware):
    """How many values of the last round came past their aggregators."""
    collector = firmware[SENSORS].collector
    return len(collector.cargo.values) - len(collector.direct)
