"""What `oddspan check` predicts of a site, against the meters of a simulated day.

    oddspan run SITE --out RUN --warmup 240     # a site of 3,120 rounds
    python -m benchmarks.prediction SITE RUN [SITE RUN ...]

A site with events is held against the prediction with trouble, and one without against that for calm days.
"""

import argparse
import time
from pathlib import Path

import numpy as np
import polars as pl
from scipy.stats import spearmanr

from benchmarks.tables import print_table
from oddspan.advice.lives import TROUBLE, together
from oddspan.advice.trial import trials_of
from oddspan.protocol.life import years_of
from oddspan.site.load import load_site


def compared(folder, run):
    site, began = load_site(folder), time.process_time()
    lives = together(site, (each.lives for each in trials_of(site)))
    seconds, predicted = time.process_time() - began, lives.each_years(TROUBLE if site.events else 1)
    meters = pl.read_csv(run / "meters.csv", schema_overrides={"sensor": pl.String})[lives.sensors]
    charges_uc = (meters["total_uc"] / meters["rounds"]).to_numpy() / site.batteries(lives.sensors)
    metered = years_of(1, site) / charges_uc.clip(1e-9)  # One that is off all day spends nothing.
    return {
        "site": folder,
        "events": len(site.events),
        "predicted, years": f"{predicted.min():.1f}",
        "the day's": f"{metered.min():.1f}",
        "error": f"{predicted.min() / metered.min() - 1:+.0%}",
        "at the median sensor": f"{np.median(predicted) / np.median(metered) - 1:+.0%}",
        "rank correlation": f"{spearmanr(predicted, metered)[0]:.2f}",
        "the day's ten worst among the 50 predicted": np.isin(
            metered.argsort()[:10], predicted.argsort()[:50]
        ).sum(),
        "CPU-s": f"{seconds:.0f}",
    }


def main():
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawTextHelpFormatter)
    parser.add_argument("folders", type=Path, nargs="+", metavar="SITE RUN")
    folders = parser.parse_args().folders
    print_table([compared(*pair) for pair in zip(folders[::2], folders[1::2], strict=True)])


if __name__ == "__main__":
    main()
