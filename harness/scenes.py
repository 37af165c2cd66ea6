"""Playing a small site with the real firmware, and holding every round against a centralized computation."""

from collections import defaultdict
from typing import NamedTuple

import msgspec
import numpy as np

from oddspan.detect.exact import distances, verdict
from oddspan.detect.query import ChannelQuery
from oddspan.log.decision import members, ranges
from oddspan.log.values import values_of
from oddspan.mesh.gateway.shifts import GatewayFlash
from oddspan.sim.installer import Installer
from oddspan.sim.local import play
from oddspan.site.model import FaultEvent
from oddspan.station.setup import settings_for


class Place(NamedTuple):
    """A node's, among the usual ways of a schedule."""

    parent: int | None
    children: list[int]
    spine: bool
    ring: int


def routes_of(site, protocol="detector"):
    """The first tree: the `Place` of each gateway, and of each sensor with a way to one."""
    routes, children = schedule_of(site, protocol), defaultdict(list)
    for node, route in routes.items():
        children[route.parent if node < site.sensors else None].append(node)
    tree, pending = {}, [(gateway, None, 0) for gateway in routes if gateway >= site.sensors]
    for node, parent, ring in pending:
        tree[node] = Place(parent, children[node], bool(routes[node].role), ring)
        pending += [(child, node, ring + 1) for child in children[node]]
    return tree


def schedule_of(site, protocol="detector"):
    """The first one: the `Route` of each gateway, and of each sensor with a path to one."""
    installer = Installer(site, settings_for(site, protocol), np.arange(site.sensors + site.gateways))
    flash, gateways = installer.commission(), range(site.sensors, site.sensors + site.gateways)
    ledgers = (msgspec.msgpack.decode(flash[gateway], type=GatewayFlash) for gateway in gateways)
    return {node: route for ledger in ledgers for node, route in ledger.current.routes.items()}


def subtree(routes, node):
    """The node and all below it, nearest first."""
    found = [node]
    for each in found:
        found += routes[each].children
    return found


def event(site, number, second, action, a=-1, b=-1, value=0.0):
    return FaultEvent(number * site.round_slots + round(second * 100), action, a, b, value)


def power(site, nodes, number, second, state):
    kinds = ((node, "sensor" if node < site.sensors else "gateway") for node in sorted(nodes))
    return [event(site, number, second, f"{kind}_{state}", node) for node, kind in kinds]


def wrong_survey(site, seed=0):
    """Half of the links have a bad band. A tenth are dead, and nearly as many are poor or one-way."""
    rng, events, links = np.random.default_rng(seed), [], site.links(np.arange(site.sensors))
    for a, b in zip(links.a.tolist(), links.b.tolist(), strict=True):
        if rng.random() < 0.5:
            band = tuple(((rng.integers(16) + np.arange(rng.integers(1, 7))) % 16).tolist())
            events.append(FaultEvent(0, "frequency_loss", a, b, rng.uniform(0.3, 0.9), band))
        if b < site.sensors and (fate := rng.random()) < 0.18:
            action, loss = ("link_loss", 1.0 if fate < 0.1 else 0.6) if fate < 0.15 else ("one_way_loss", 0.9)
            events.append(FaultEvent(0, action, a, b, loss))
    return events


def unreached(decision):
    return set(members(decision.unreached))


def check(site, decision):
    if decision.status == "refused":
        assert not decision.covered
        return
    sensors = np.arange(site.sensors)
    steps = site.readings(sensors)(decision.round)
    blank = set(members(decision.no_reading))
    assert np.isnan(steps[sorted(blank)]).all()
    covered = site.measures(sensors) & ~np.isin(sensors, [*unreached(decision), *blank])
    assert covered.sum() == decision.covered
    saved = values_of(decision).values()
    assert all(covered[sensor] and steps[sensor] == value for sensor, value, _ in saved)
    assert all(site.readings(sensors)(decision.round - 1)[s] == value for s, value in decision.earlier)
    for index, (channel, said) in enumerate(zip(site.channels, decision.channels, strict=True)):
        chosen = sensors[covered & (site.channel_of == index)]
        query = ChannelQuery(channel.k, channel.threshold_steps, channel.top, channel.limits)
        chosen = chosen if site.order is None else chosen[np.argsort(site.order[chosen])]
        truth = verdict(steps[chosen].astype(np.int64), query)
        gaps = {} if truth.too_few else dict(zip(chosen, distances(steps[chosen], channel.k), strict=True))
        assert all(gap in (None, gaps.get(s)) for s, _, gap in saved if site.channel_of[s] == index)
        got = [[entry[:3] for entry in part] for part in said[1:3]]
        wanted = [[(chosen[row], value, gap) for row, value, gap, _ in part] for part in truth[1:3]]
        beyond = tuple(
            each._replace(
                sensors=ranges(chosen[list(members(each.sensors))].tolist()),
                furthest=[(int(chosen[row]), value) for row, value in each.furthest],
            )
            for each in truth.beyond
        )
        if decision.status == "incomplete":
            assert _breached(said.beyond) <= _breached(beyond)
            assert set(got[0]) <= set(wanted[0])
            assert got[1] == wanted[1][: len(got[1])]
        else:
            assert got == wanted, f"round {decision.round}, {channel.name}"
            assert said.beyond == beyond, f"round {decision.round}, {channel.name}"


def _breached(beyond):
    return {(breach.limit, sensor) for breach in beyond for sensor in members(breach.sensors)}


def played(site, *events, protocol="detector", **options):
    result = play(site, protocol, events=events, **options)
    assert [decision.round for decision in result.decisions] == list(range(len(result.decisions)))
    for decision in result.decisions:
        check(site, decision)
    return result
