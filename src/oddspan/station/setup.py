"""What a station works out from its site and its cluster file before the first round."""

from collections.abc import Callable
from dataclasses import replace

import numpy as np

from oddspan.detect.plan import blind
from oddspan.detect.query import ChannelQuery, Query
from oddspan.mesh.baselines import raw
from oddspan.net.config import Cluster
from oddspan.protocol.settings import Protocol, Settings
from oddspan.settings.relays import RELAY
from oddspan.settings.schema import UC_PER_MAH
from oddspan.site.model import Site
from oddspan.station.conductor import Conductor
from oddspan.station.coverage import UNUSED
from oddspan.station.watcher import Watcher


def queries_of(site: Site) -> list[ChannelQuery]:
    """By lane. A vacant one asks nothing, and nor does that of a fed channel."""
    queries = [ChannelQuery(1)] * site.lane_count
    for lane, each in zip(site.lanes, site.channels, strict=True):
        if not each.fed:
            queries[lane] = ChannelQuery(each.k, each.threshold_steps, each.top, each.limits)
    return queries


def settings_for(site: Site, protocol: Protocol) -> Settings:
    """Those of revision 0. Only `raw` changes the round: it gets all the slots that it needs."""
    site = site.lineage()[0]
    round_slots = site.round_slots
    if protocol == "raw":
        round_slots = max(round_slots, *(raw.slots_needed(site.survey(row)) for row in range(site.gateways)))
    lanes = (replace(blind(query.within(site.sensors)), limits=query.limits) for query in queries_of(site))
    first_plan = Query(tuple(lanes)).encode()
    return Settings(
        protocol, round_slots, len(site.channels), site.sensors, first_plan, site.battery.capacity_uc
    )


def conductor_for(
    site: Site, settings: Settings, lockstep: bool, adopted: Callable[[int], list[int]] = lambda gateway: []
) -> Conductor:
    """`adopted` gives the absent gateways whose meshes a gateway serves."""

    def neighbours(gateway: int) -> list[int]:
        return [row for own in (gateway, *adopted(gateway)) for row in (own, *site.neighbour_gateways(own))]

    channels = queries_of(site)
    # The classic scheme had no watch list, so paying for one would be unfair to it.
    watcher = None if settings.protocol == "classic" else Watcher(site.side())
    lane_of, home = site.channel_of, site.home
    if site.lanes != list(range(site.lane_count)):
        lane_of = np.array([*site.lanes, RELAY], np.int32)[lane_of]
    if site.renumbered or site.has_sides:
        home = np.where(site.side().in_use(np.arange(site.sensors)), home, UNUSED)
    return Conductor(
        channels,
        lane_of,
        home,
        site.gateways,
        settings,
        lockstep,
        neighbours,
        watcher,
        site.order,
        lambda sensor: site.capacity_mah(sensor) * UC_PER_MAH,
    )


def peer_of(cluster: Cluster, site: Site) -> list[int]:
    """For each gateway, the index of the process that speaks for it."""
    if cluster.gateways:
        return site.rows
    gateways = site.sensors + np.arange(site.gateways)
    peers: list[int] = site.owner(len(cluster.host_addresses), gateways, cluster.hosts.cut_across).tolist()
    return peers


def follows_revisions(protocol: Protocol) -> bool:
    return protocol in ("detector", "planned")
