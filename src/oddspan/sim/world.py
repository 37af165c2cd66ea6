"""Setting a site, or one host's share of it, up for the medium."""

import random
from collections.abc import Callable, Iterable, Mapping

import numpy as np
from numpy.typing import NDArray

from oddspan.mesh.radio import Firmware
from oddspan.mesh.settings import Settings
from oddspan.sim.links import Links
from oddspan.sim.medium import World
from oddspan.sim.meter import Meters
from oddspan.site.model import Event, Site

Boot = Callable[[int, bytes], Firmware]


def build_world(
    site: Site,
    settings: Settings,
    nodes: NDArray[np.int64],
    boot: Boot,
    flash: Mapping[int, bytes],
    *,
    seed: int = 0,
    rounds: int | None = None,
    warmup: int = 0,
    events: Iterable[Event] = (),
) -> World:
    """`events` are added to the site's own. Their slots, like the site's, are those of unstretched rounds."""

    def stretched(slots: int) -> int:
        return -(-slots * settings.round_slots // site.round_slots)

    sensors = nodes[nodes < site.sensors]
    sample_uc = np.array([channel.sample_uc for channel in site.channels], np.float64)
    drift_ppm = 0 if settings.protocol == "raw" else site.drift_ppm
    timeline = sorted([*site.events, *events], key=lambda event: event.slot)
    return World(
        nodes=nodes.tolist(),
        first_gateway=site.sensors,
        links=Links(*site.links(nodes), seed, site.burst_slots or 0),
        round_slots=settings.round_slots,
        rounds=min(rounds or site.rounds, site.rounds),
        meters=Meters(sample_uc[site.channels_of(sensors)], site.round_seconds, site.battery, warmup),
        readings=site.readings(nodes),
        boot=boot,
        flash=flash,
        drift_ppm=lambda node: random.Random(seed << 32 | node).uniform(-drift_ppm, drift_ppm),
        events=[event._replace(slot=stretched(event.slot)) for event in timeline],
    )


def hosts_around(site: Site, world: World, hosts: int, cut_across: bool = False) -> dict[int, int]:
    """The host of each node that has a link into `world` from outside it."""
    outside = sorted(world.links.peers.keys() - set(world.nodes))
    return dict(
        zip(outside, site.owner(hosts, np.array(outside, np.int64), cut_across).tolist(), strict=True)
    )
