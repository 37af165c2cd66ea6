"""One station's rounds with many model gateways, in one process. Every verdict is checked.

    python -m benchmarks.station_rounds [--spans 1000] [--rounds 20]

There are no sockets and no log. The clock is simulated, and the conductor's CPU time moves it on.
"""

import argparse
import tempfile
import time
from heapq import heappop, heappush
from itertools import count
from pathlib import Path
from statistics import median

import tomlkit

from benchmarks.model_gateway import ModelGateway
from benchmarks.oracle import Oracle
from benchmarks.tables import print_table
from oddspan.protocol.wire import Ask
from oddspan.settings.schema import SLOTS_PER_SECOND, Bridge
from oddspan.site.bridge.write import write_generated
from oddspan.site.load import load_site
from oddspan.station.setup import conductor_for, settings_for


def play_round(conductor, gateways, number, round_slots):
    """Returns the decision, when it was made, the conductor's CPU-seconds and the number of Asks."""
    flying, order, slot, cpu_s, asks, decided = [], count(), 0.0, 0.0, 0, None
    asked = {}

    def post(answers):
        for answer in answers:
            heappush(flying, (answer.slot, next(order), answer))

    for gateway in gateways:
        post(gateway.begin(number))
    while slot < round_slots or not decided:
        started_s = time.process_time()
        conductor.tick(number * round_slots + int(slot))
        while flying and flying[0][0] <= slot:
            _, posted, answer = heappop(flying)
            if posted > asked.get(answer.gateway, -1):
                conductor.receive(answer)
        words, decisions = conductor.drain()
        cpu_s += (spent_s := time.process_time() - started_s)
        slot += max(1, spent_s * SLOTS_PER_SECOND)
        decided = (decisions[0], slot / SLOTS_PER_SECOND) if decisions else decided
        for row, _, word in words:
            if isinstance(word, Ask):
                asks, asked[row] = asks + 1, next(order)
            post(gateways[row].hear(word, int(slot)))
    return *decided, cpu_s, asks


def main():
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawTextHelpFormatter)
    parser.add_argument("--spans", type=int, default=1000)
    parser.add_argument("--rounds", type=int, default=20)
    parser.add_argument("--seed", type=int, default=0)
    parser.add_argument("--new-leaders", type=int, nargs="*", default=(), help="take over in these rounds")
    parser.add_argument("--threshold-factor", type=float, default=1)
    parser.add_argument("--k", type=int, help="with a large one and low thresholds, outliers are many")
    options = parser.parse_args()
    with tempfile.TemporaryDirectory() as scratch:
        write_generated(Path(scratch), Bridge(options.spans, seed=options.seed))
        settings_file = Path(scratch, "site.toml")
        settings = tomlkit.parse(settings_file.read_text())
        for channel in settings["channels"].values():
            channel["threshold"] = max(channel["resolution"], channel["threshold"] * options.threshold_factor)
            channel["k"] = options.k or channel["k"]
        settings_file.write_text(tomlkit.dumps(settings))
        site = load_site(scratch)
    settings, oracle, rows = settings_for(site, "detector"), Oracle(site), []
    gateways = [ModelGateway(site, row, settings.first_plan, options.seed) for row in range(site.gateways)]
    for number in range(options.rounds):
        if not number or number in options.new_leaders:
            conductor = conductor_for(site, settings, lockstep=False)
            conductor.lead(1 + number, number)
        held = gateways[0].plan
        decision, after_s, cpu_s, asks = play_round(conductor, gateways, number, settings.round_slots)
        first = decision.explanation.passes[0]
        rows.append(
            {
                "round": number,
                "status": decision.status,
                "unreached": sum(stop - start for start, stop in decision.unreached),
                "queries": len(decision.explanation.passes),
                "asks": asks,
                "outliers": sum(len(channel.threshold) for channel in decision.channels),
                "plan, bytes down / up": f"{first.query_bytes} / {first.summary_bytes // site.gateways}",
                "new plan": "yes" * (gateways[0].plan != held),
                "decided after, s": round(after_s, 1),
                "CPU-s": round(cpu_s, 1),
                "verdict": oracle.decision_fault(decision) or "right",
            }
        )
    print_table(rows)
    for column in "decided after, s", "CPU-s":
        warm = [row[column] for row in rows[2:] or rows]
        print(f"{column}, after round 1: median {median(warm):.1f}, most {max(warm):.1f}")
    raise SystemExit(any(row["verdict"] != "right" for row in rows))


if __name__ == "__main__":
    main()
