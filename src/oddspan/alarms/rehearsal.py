"""The alarms that the stations would raise from known distances, if every sensor were reached."""

import numpy as np
from numpy.typing import NDArray

from oddspan.alarms.rules import Tracker
from oddspan.log.decision import ChannelVerdict, Decision, Outlier, ranges
from oddspan.site.model import Site


def alarmed_sensors(
    site: Site, sensors: NDArray[np.int64], distances: NDArray[np.float32], threshold: int
) -> list[int]:
    """The sensor of each outlier alarm, if each is reset as soon as it can be.

    `distances` has a row a round, with NaN where there is none.
    """
    tracker, alarmed = Tracker(), list[int]()
    listed = (distances >= threshold).any(axis=0)
    sensors = sensors[listed]
    for number, row in enumerate(distances[:, listed]):
        over = row >= threshold
        outliers = [
            Outlier(sensor, 0, int(distance))
            for sensor, distance in zip(sensors[over].tolist(), row[over].tolist(), strict=True)
        ]
        silent = ranges(sensors[np.isnan(row)].tolist())
        channels = [
            ChannelVerdict(False, [each for each in outliers if site.channel_of[each.sensor] == index], [])
            for index in range(len(site.channels))
        ]
        decision = Decision(number, "complete", None, 0, 0, [], silent, channels)
        step = tracker.take(decision, site)
        alarmed += [rise.alarm.sensor for rise in step.raised if rise.reading and not rise.escalated]
        for change, alarm in step.remarked:
            if change == "hidden":
                tracker.reset(alarm)
    return alarmed
