"""What a start takes to place a long past of fed rounds, and to serve the last round's values."""

import argparse
import resource
import time
from contextlib import closing
from pathlib import Path
from tempfile import TemporaryDirectory

import numpy as np
from msgspec import structs

from harness.archives import write_store
from harness.side_trials import START_MS, two_sided, verdict
from oddspan.exports.stored import StoreSource
from oddspan.log.late import id_of, late_body, verdict_digest
from oddspan.log.record import Unchained
from oddspan.log.store import Store, Write
from oddspan.site.history import History


def write_log(folder, site, rounds, lead):
    """Both sides have a round every 30 s, and the fed side is so many rounds ahead."""
    mesh, fed = (verdict(site, side, 0, np.full(9, 600.0)) for side in (False, True))

    def records(number):
        own = structs.replace(fed, round=number + lead, time_ms=START_MS + 30_000 * (number + lead))
        yield Unchained(structs.replace(mesh, round=number, time_ms=START_MS + 30_000 * number).encode())
        yield Unchained(late_body(own.encode()), id_of(verdict_digest(own), own.encode()))

    with closing(Store(write_store(folder, History.begin(site), []))) as store:
        identity, state = store.open()
        for first in range(0, rounds, 1000):
            chain = state.saved.chained(each for n in range(rounds)[first:][:1000] for each in records(n))
            state = structs.replace(state, saved=state.saved.after(chain))
            store.write(Write(identity, state, chain))


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--rounds", type=int, default=1_051_200)
    parser.add_argument("--lead", type=int, default=1, help="rounds by which the feed is ahead of the mesh")
    options = parser.parse_args()
    with TemporaryDirectory() as scratch:
        Path(scratch, "a").mkdir()
        write_log(Path(scratch, "a"), two_sided(Path(scratch, "site")), options.rounds, options.lead)
        began_s, before_kb = time.process_time(), resource.getrusage(resource.RUSAGE_SELF).ru_maxrss
        assert [*StoreSource(Path(scratch, "a"), None).values(range(options.rounds)[-1:])]
        added_kb = resource.getrusage(resource.RUSAGE_SELF).ru_maxrss - before_kb
        print(f"{options.rounds:,} rounds: {time.process_time() - began_s:.1f} CPU-s, +{added_kb // 1000} MB")


if __name__ == "__main__":
    main()
