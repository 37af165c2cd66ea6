"""A site of hangers whose strain follows their own temperatures, under passing lorries."""

import numpy as np

from harness.sites import random_site
from oddspan.readings.writing import write_csv
from oddspan.site.load import load_site


class Hangers:
    """`strain` and `celsius` have a row a round, and may be edited before `write`."""

    def __init__(self, sensors=60, rounds=2880, mean_celsius=8.0, swing_k=6.0, weather=0, day_rounds=2880):
        fitted, rng = np.random.default_rng(0), np.random.default_rng([1, weather])
        self.zero, self.per_kelvin = fitted.normal(570, 25, sensors), fitted.normal(3, 0.3, sensors)
        air = mean_celsius + swing_k * np.sin(2 * np.pi * np.arange(rounds) / day_rounds)
        self.celsius = air[:, None] + fitted.uniform(-1, 1, sensors)
        lorries = rng.lognormal(3, 0.5, self.celsius.shape) * (rng.random(self.celsius.shape) < 0.05)
        self.strain = self.zero + self.per_kelvin * self.celsius + lorries + rng.normal(0, 0.5, lorries.shape)

    def write(self, folder):
        sensors, query = self.strain.shape[1], {"resolution": 0.1, "k": 3, "threshold": 20}
        names = random_site(folder, "strip", sensors, degree=12, channels={"hangers": query}).names[:sensors]
        for file, table in ("readings", self.strain), ("temperatures", self.celsius):
            rows = ((number, *row) for number, row in enumerate(table.round(1).tolist()))
            write_csv(folder / f"{file}.csv", ["round", *names], rows)
        return load_site(folder)
