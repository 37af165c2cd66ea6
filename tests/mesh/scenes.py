"""Playing a small site with the real firmware, and holding every round against a centralized computation."""

import random
from contextlib import contextmanager
from unittest.mock import patch

import numpy as np

from oddspan.detect.exact import verdict
from oddspan.detect.query import ChannelQuery
from oddspan.mesh.child import Child
from oddspan.mesh.routing.router import Router
from oddspan.sim.local import play
from oddspan.sim.world import settings_for
from oddspan.site.model import Event
from oddspan.station.decision import members


def router_of(site, protocol="detector", gateway=0):
    """The tree that the site is commissioned with."""
    return Router(site.survey(gateway), settings_for(site, protocol))


def event(site, number, second, action, a=-1, b=-1, value=0.0):
    return Event(number * site.round_slots + round(second * 100), action, a, b, value)


def power(site, nodes, number, second, state):
    kinds = ((node, "sensor" if node < site.sensors else "gateway") for node in sorted(nodes))
    return [event(site, number, second, f"{kind}_{state}", node) for node, kind in kinds]


@contextmanager
def deaf_to_notice(site, seed, relays):
    """So many of gateway 1's relays, each for over 1% of the site, miss every notice to go home.

    Yields how many each has missed.
    """
    router, mind_home = router_of(site, gateway=1), Child._mind_home
    large = [node for node in sorted(router.parent) if len(router.subtree(node)) > site.sensors // 100]
    missed = dict.fromkeys(random.Random(seed).sample(large, relays), 0)

    def mishear(child, mail):
        if mail.notice is not None and child.node in missed:
            missed[child.node] += 1
        else:
            mind_home(child, mail)

    with patch.object(Child, "_mind_home", mishear):
        yield missed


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
    covered = ~np.isin(sensors, [*unreached(decision), *blank])
    assert covered.sum() == decision.covered
    for index, (channel, said) in enumerate(zip(site.channels, decision.channels, strict=True)):
        chosen = sensors[covered & (site.channel_of == index)]
        query = ChannelQuery(channel.k, channel.threshold_steps, channel.top)
        truth = verdict(steps[chosen].astype(np.int64), query, chosen)
        got, wanted = (
            [[entry[:3] for entry in part] for part in (v.threshold, v.top)] for v in (said, truth)
        )
        if decision.status == "incomplete":
            assert set(got[0]) <= set(wanted[0])
            assert got[1] == wanted[1][: len(got[1])]
        else:
            assert got == wanted, f"round {decision.round}, {channel.name}"


def played(site, *events, protocol="detector", **options):
    result = play(site, protocol, events=events, **options)
    assert [decision.round for decision in result.decisions] == list(range(len(result.decisions)))
    for decision in result.decisions:
        check(site, decision)
    return result
