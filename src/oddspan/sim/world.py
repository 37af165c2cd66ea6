"""Setting a site, or one host's share of it, up for the medium."""

import hashlib
import random
from collections.abc import Callable, Iterable, Mapping

import numpy as np
from numpy.typing import NDArray

from oddspan.protocol.radio import Firmware
from oddspan.protocol.settings import Settings
from oddspan.settings.relays import RELAY
from oddspan.sim.links import LossyLinks
from oddspan.sim.medians import HostMedians, SiteMedians
from oddspan.sim.medium import World
from oddspan.sim.meter import Meters
from oddspan.site.model import FaultEvent, Site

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
    events: Iterable[FaultEvent] = (),
    medians: HostMedians | None = None,
) -> World:
    """`events` are added to the site's own. Their slots, like the site's, are those of unstretched rounds."""

    def stretched(slots: int) -> int:
        return -(-slots * settings.round_slots // site.round_slots)

    sensors = nodes[nodes < site.sensors]
    drift_ppm = 0 if settings.protocol == "raw" else site.drift_ppm
    own = (_addressed(site, event) for event in site.events) if site.renumbered else site.events
    timeline = sorted([*own, *events], key=lambda event: event.slot)
    addresses, (a, b, loss) = site.addresses(nodes), site.links(nodes)
    values, temperatures = site.values(nodes), site.temperatures(nodes)
    return World(
        nodes=addresses.tolist(),
        gateways={int(node) - site.sensors: int(site.addresses([node])[0]) for node in nodes[len(sensors) :]},
        links=LossyLinks(site.addresses(a), site.addresses(b), loss, seed, site.burst_slots or 0),
        round_slots=settings.round_slots,
        rounds=min(rounds or site.rounds, site.rounds),
        meters=Meters(
            site.sample_uc(sensors), site.round_seconds, site.battery, warmup, site.batteries(sensors)
        ),
        readings=site.lineage()[0].measured(nodes, values, lambda: temperatures)
        if site.revision
        else site.readings(nodes),
        boot=boot,
        flash=flash,
        drift_ppm=lambda node: random.Random(seed << 32 | node).uniform(-drift_ppm, drift_ppm),
        events=[event._replace(slot=stretched(event.slot)) for event in timeline],
        values=values,
        temperatures=temperatures,
        resolutions=site.resolutions(nodes.clip(max=site.sensors - 1)),
        manner=_manner(site),
        retired=frozenset(addresses[~site.side().in_use(nodes)].tolist()),
        medians=SiteMedians(site.side(), medians) if medians else None,
    )


def _manner(site: Site) -> str:
    """A sensor's value is sifted by its channel on its own host, whichever letter the sensor has had."""
    nodes = site.typical_nodes() if site.settings.bridge else np.arange(site.sensors)  # Also the retired.
    ranges = sorted({each.range for each in site.channels if each.range})
    sensors = nodes[nodes < site.sensors]
    sifted, earlier, unplaced = np.zeros(len(sensors), np.int8), site, np.arange(len(sensors))
    while len(unplaced):  # A retired sensor keeps its range, or its host would differ for having missed that.
        places = [1 + ranges.index(each.range) if each.range in ranges else 0 for each in earlier.channels]
        sifted[unplaced] = np.array([*places, RELAY], np.int8)[earlier.channels_of(sensors[unplaced])]
        unplaced = unplaced[~earlier.in_use(sensors[unplaced]) & bool(earlier.previous)]
        earlier = earlier.previous or earlier
        unplaced = unplaced[sensors[unplaced] < earlier.sensors]  # A gateway leaves a gap in the numbers.
    digest = hashlib.sha256(sifted.tobytes().rstrip(b"\0")).hexdigest()
    return ascii((site.gauges.manner if site.gauges else "", site.settings.bridge, ranges, digest))


def _addressed(site: Site, event: FaultEvent) -> FaultEvent:
    a, b = (node if node < 0 else int(site.addresses([node])[0]) for node in (event.a, event.b))
    return event._replace(a=a, b=b)


def hosts_around(site: Site, world: World, hosts: int, cut_across: bool = False) -> dict[int, int]:
    """The host of each node that has a link into `world` from outside it."""
    outside = sorted(world.links.peers.keys() - set(world.nodes))
    gateways = site.sensors + np.arange(site.gateways)
    number = dict(zip(site.addresses(gateways).tolist(), gateways.tolist(), strict=True))
    nodes = np.array([number.get(address, address) for address in outside], np.int64)
    return dict(zip(outside, site.owner(hosts, nodes, cut_across).tolist(), strict=True))
