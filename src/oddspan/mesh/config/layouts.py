"""A site's surveys, from revision to revision. A layout is large, so only those in use are kept."""

import threading
from collections.abc import Callable
from weakref import WeakValueDictionary

import numpy as np
from numpy.typing import NDArray

from oddspan.site.model import Site
from oddspan.site.survey import Survey

Ints = NDArray[np.int64]


def homes_of(site: Site, sensors: Ints) -> Ints:
    known = sensors.clip(0, site.sensors - 1)
    return np.where(sensors == known, site.home_of(known), -1)


class MeshLayout:
    """It serves from its site's revision until the next that has another survey."""

    def __init__(self, layouts: "MeshLayouts", index: int) -> None:
        self.site, self._layouts, self.index = layouts.sites[index], layouts, index
        self.earlier = layouts.sites[index - 1] if index else None
        self._surveys: dict[int, Survey] = {}

    def survey(self, row: int) -> Survey:
        return self._surveys.get(row) or self._surveys.setdefault(row, self.site.survey(row))

    def retrace(
        self,
        row: int,
        done: Callable[[tuple[int, int]], bool],
        step: Callable[["MeshLayout", int, int], None],
    ) -> None:
        """Take a step for this row, and before that for the rows of earlier surveys that it rests on.

        `done` and `step` are given a layout's index and a row.
        """
        sites, rows, owed = self._layouts.sites, {row}, list[tuple[int, set[int]]]()
        with self._layouts.lock:
            for index in range(self.index, -1, -1):
                if not (rows := {each for each in rows if not done((index, each))}):
                    break
                owed.append((index, rows))
                if index:
                    members = np.concatenate([sites[index].members(each) for each in rows])
                    rows = set(np.unique(homes_of(sites[index - 1], members)).tolist()) - {-1}
            for index, rows in reversed(owed):
                layout = self._layouts.at(index)
                for each in sorted(rows):
                    step(layout, index, each)


class MeshLayouts:
    """Of every survey so far, by index."""

    def __init__(self) -> None:
        self.sites, self.lock = list[Site](), threading.RLock()
        self._alive: WeakValueDictionary[int, MeshLayout] = WeakValueDictionary()

    def at(self, index: int) -> MeshLayout:
        return self._alive.get(index) or self._alive.setdefault(index, MeshLayout(self, index))
