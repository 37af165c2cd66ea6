"""On paper: a forest that lasts half a day, under a trunk of relays that rotates by itself.

python -m benchmarks.alternatives.lasting_forest SITE

It lost to whole schedules, which it prints beside it. Both get their routes for nothing, and know the links
only from the survey. See journal/rations-and-side-aggregators.md.
"""

import sys
from itertools import pairwise
from pathlib import Path

import numpy as np

from benchmarks.tables import print_table
from oddspan.mesh.planner import backups, cells, foresight, schedule, trunk
from oddspan.mesh.planner.clusters import Forest
from oddspan.mesh.planner.estimates import Estimates
from oddspan.mesh.planner.foresight import finish
from oddspan.mesh.planner.graph import Graph
from oddspan.mesh.planner.wear import IDLE_UC, USUAL_SHIFT_ROUNDS, Wear
from oddspan.mesh.timetable import Timetable
from oddspan.site.load import load_site

SHIFTS, FOREST_SHIFTS = 12, 6
CLUSTER_SENSORS, REACH_HOPS, NEAR_HOPS = 300, 5.5, 2.5
TRAFFIC = trunk.Traffic(1.1, 0.7)


def aggregators(graph, tries, excess):
    """Each is the cheapest sensor near the one that is furthest from all so far."""
    reach = np.maximum(1, tries / (1.35 * np.median(tries))) ** 4
    reach[graph.needed(tries)] = 1
    costs = np.exp(excess) + 30 / (1 + np.bincount(graph.tails, tries < 1.3, graph.size))
    chosen = [graph.root]
    while True:
        distance, nearer = graph.search(reach, chosen)
        nearest = trunk.roots(nearer)
        crowded = np.bincount(nearest, minlength=graph.size)[nearest] > CLUSTER_SENSORS
        need = np.where((distance > REACH_HOPS) | (crowded & (distance > 1.5)), distance, 0)
        if not (need := np.nan_to_num(need, posinf=0)).any():
            return chosen
        around = graph.search(reach, int(need.argmax()), NEAR_HOPS)[0] <= NEAR_HOPS
        around[chosen] = False
        chosen.append(int(np.where(around, costs, np.inf).argmin()))


def relays(graph, tries, excess, sizes):
    """The load of a trunk that joins these clusters, the furthest first."""
    further = graph.size - np.searchsorted(np.sort(graph.ranks), graph.ranks)
    tree, left = {}, set(np.flatnonzero(sizes).tolist()) - {graph.root}
    while left:
        distance = graph.search(tries**2, [graph.root, *tree])[0]
        target = max(left, key=distance.__getitem__)
        carried = further / 2 if distance[target] > REACH_HOPS else np.full(graph.size, float(sizes[target]))
        costs = trunk._hop_costs(graph, tries, np.exp(excess), np.add(*trunk.hop_uc(carried, TRAFFIC)), False)
        for child, parent in tree.items():
            costs[graph.edges(child)] = np.where(graph.heads[graph.edges(child)] == parent, 0.2, np.inf)
        way = trunk._way(graph, costs, np.array([target]), graph.timetable.ranks / 25)
        tree, left = dict(pairwise(way)) | tree, left - {target, *way}
    return trunk.time(graph, tree, graph.root, sizes, tries, TRAFFIC).load_uc


def lasting_forest(graph, tries, wear):
    able, rng = np.ones(graph.size, bool), np.random.default_rng(0)
    for shift in range(SHIFTS):
        if not shift % FOREST_SHIFTS:
            finish(foresight.rehearse(graph, wear, np.zeros(graph.size), tries, able, TRAFFIC))
            heads = aggregators(graph, tries, wear.ahead)
            finish((forest := Forest(graph, tries, wear.ahead, heads)).improve(rng))
            seats = cells.seat(forest, rng)[1]
            forest_uc = forest.load_uc + backups.choose(forest, seats, tries, heads, {}, False, False, rng)[1]
            sizes = np.bincount(trunk.roots(forest.parents()), minlength=graph.size)
        excess = wear.after(forest_uc, USUAL_SHIFT_ROUNDS * (FOREST_SHIFTS - shift % FOREST_SHIFTS)).excess()
        yield forest_uc + relays(graph, tries, excess, sizes)


def whole_schedules(graph, tries, wear):
    able = np.ones(graph.size, bool)
    for shift in range(SHIFTS):
        givens = schedule.PlannerInputs(tries, able, ~able, TRAFFIC, {}, shift)
        yield finish(schedule.draft(graph, wear, givens)).load_uc


def day(graph, design):
    wear, total_uc = Wear(graph), graph.sample_uc + IDLE_UC
    for load_uc in design(graph, Estimates(graph).tries(), wear):
        wear.serve(load_uc, USUAL_SHIFT_ROUNDS)
        total_uc = total_uc + load_uc / SHIFTS
    worst = np.sort(total_uc[:-1])[::-1]
    return {"design": design.__name__, "worst µC": f"{worst[0]:.0f}", "20 worst": f"{worst[:20].mean():.0f}"}


if __name__ == "__main__":
    site = load_site(Path(sys.argv[1]))
    mesh = Graph(site.survey(0), Timetable.of(site.round_slots, site.extent))
    print_table([day(mesh, each) for each in (whole_schedules, lasting_forest)])
