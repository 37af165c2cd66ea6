"""How long the router takes, and how many routes a repair changes: python benchmarks/routing.py SITE"""

import argparse
import random
import time
from pathlib import Path
from statistics import median

from oddspan.mesh.routing.router import Router
from oddspan.sim.world import settings_for
from oddspan.site.load import load_site

SAMPLES = 20


def timed(action, *args):
    start = time.process_time()
    result = action(*args)
    return result, 1000 * (time.process_time() - start)


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("site", type=Path)
    site = load_site(parser.parse_args().site)
    survey, settings = site.survey(0), settings_for(site, "detector")
    router, build_ms = timed(Router, survey, settings)
    saved, save_ms = timed(router.save)
    load_ms = timed(Router, survey, settings, saved)[1]
    print(f"build {build_ms:.0f} ms, save {save_ms:.1f} ms ({len(saved)} bytes), load {load_ms:.0f} ms")
    print(f"trunk height {router.trunk_height}, twig phase {router.twig_slots} slots")

    limbs = router.route(survey.gateway).limbs
    routes = {node: router.route(node) for node in sorted(router.own)}
    victims = {
        "gateway's limb": list(limbs),
        "trunk node": [node for node, route in routes.items() if route.trunk],
        "twig with children": [node for node, route in routes.items() if route.twigs and not route.trunk],
    }
    for kind, nodes in victims.items():
        costs = []
        for node in random.Random(0).sample(nodes, min(SAMPLES, len(nodes))):
            fresh = Router(survey, settings, saved)
            costs.append((timed(fresh.bypass, {node}, ())[1], len(fresh.take_changes())))
        if costs:
            ms, orders = zip(*costs, strict=True)
            print(f"bypass a {kind}: median {median(ms):.0f} ms and {median(orders):.0f} routes, ", end="")
            print(f"most {max(ms):.0f} ms and {max(orders)} routes")

    upkeep_ms = 0.0
    for _ in range(SAMPLES):
        for _ in range(16):
            upkeep_ms += timed(router.account, 2, dict.fromkeys(router.route(survey.gateway).limbs, 500))[1]
        upkeep_ms += timed(router.improve, (), 40)[1]
    print(f"account and improve under a busy trunk: {upkeep_ms / SAMPLES / 16:.1f} ms a round")


if __name__ == "__main__":
    main()
