"""A long deck with its gateway in the middle, whose far end is cut off in rounds that need a call."""

import numpy as np
from scipy.spatial import KDTree

from harness.scenes import event
from harness.sites import write_site

_ROWS, _RANGE_M = 5, 33


class LoadedDeck:
    """Sensors stand in columns 10 m apart. A heavy load moves every reading in the `loaded` rounds."""

    def __init__(self, folder, columns, loaded, loss, seed, burst_slots=None):
        rng, sensors, self._loss = np.random.default_rng(seed), columns * _ROWS, loss
        self._places = [(node // _ROWS * 10, node % _ROWS * 12, 0) for node in range(sensors)]
        self._places.append((columns * 5 - 5, 24, 0))
        self._links = sorted(KDTree(self._places).query_pairs(_RANGE_M))
        readings = (rng.normal(0, 150, sensors) + rng.normal(0, 2, (loaded[-1] + 1, sensors))).round()
        for turn, number in enumerate(loaded):
            readings[number] += 700 * (-1) ** turn
        self.site = write_site(
            folder,
            readings,
            self._links,
            loss=loss,
            positions=self._places,
            burst_slots=burst_slots,
            channels={"strain": {"k": 5, "threshold": 30}},
        )

    def cut(self, column, number, second, until=30):
        """Between these seconds of the round, no link crosses the deck just before this column."""
        before = [x < column * 10 for x, *_ in self._places]
        return [
            event(self.site, *when, "link_loss", a, b, loss)
            for a, b in self._links
            if before[a] != before[b]
            for when, loss in (((number, second), 1.0), ((number, until), self._loss))
        ]
