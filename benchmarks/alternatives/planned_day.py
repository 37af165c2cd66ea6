"""A day's charge by the planner's whole schedules, in place of `check`'s rehearsal. It takes far too long.

python -m benchmarks.alternatives.planned_day SITE
"""

import sys
import time

import numpy as np

from oddspan.advice.rehearsal import graph_of
from oddspan.mesh.planner import schedule
from oddspan.mesh.planner.estimates import Estimates
from oddspan.mesh.planner.trunk import Traffic
from oddspan.mesh.planner.wear import IDLE_UC, USUAL_SHIFT_ROUNDS, Wear
from oddspan.protocol.life import WHOLE_ROUNDS
from oddspan.site.load import load_site


def main(folder):
    graph, began = graph_of(load_site(folder, need_readings=False), 0), time.process_time()
    wear, tries, everyone, loads = Wear(graph), Estimates(graph).tries(), np.ones(graph.size, bool), []
    for shift in range(WHOLE_ROUNDS // USUAL_SHIFT_ROUNDS):
        givens = schedule.PlannerInputs(tries, everyone, ~everyone, Traffic(), {}, shift)
        loads.append(schedule.finish(schedule.draft(graph, wear, givens)).load_uc)
        wear.serve(loads[-1], USUAL_SHIFT_ROUNDS)
    charges_uc = (np.mean(loads, axis=0) + graph.sample_uc + IDLE_UC)[:-1]
    seconds = time.process_time() - began
    print(f"worst {charges_uc.max():.0f} µC, median {np.median(charges_uc):.0f} µC, {seconds:.0f} CPU-s")


if __name__ == "__main__":
    main(sys.argv[1])
