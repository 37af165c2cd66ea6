"""What a branch that is lost between two passes costs: python -m benchmarks.lost_branches --seeds 40"""

import argparse
import tempfile
from collections import Counter

from harness.mesh.lost_branches import FAULTS, round_with_a_lost_branch
from harness.scenes import unreached


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--first", type=int, default=100)
    parser.add_argument("--seeds", type=int, default=40)
    options, outcomes = parser.parse_args(), Counter()
    for seed in range(options.first, options.first + options.seeds):
        with tempfile.TemporaryDirectory() as folder:
            decision, branch = round_with_a_lost_branch(folder, seed)
        status = decision.status if unreached(decision) <= branch else "lacks others too"
        outcomes[FAULTS[seed % len(FAULTS)], status] += 1
    for (fault, status), count in sorted(outcomes.items()):
        print(f"{fault:12}{status:18}{count:4}")


if __name__ == "__main__":
    main()
