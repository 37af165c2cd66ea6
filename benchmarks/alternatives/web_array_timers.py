"""The rival to alarms/rules.py: the same timers, as arrays with an entry for every sensor."""

import numpy as np


class ArrayTimers:
    def __init__(self, sensors):
        self.count = np.zeros((3, sensors), np.int16)
        self.active = np.zeros((3, sensors), bool)
        self.size = self.count.nbytes + self.active.nbytes

    def take(self, decision, site):
        present = np.zeros_like(self.active)
        present[0, [outlier.sensor for channel in decision.channels for outlier in channel.threshold]] = True
        for row, ranges in (1, decision.unreached), (2, decision.no_reading):
            for start, stop in ranges:
                present[row, start:stop] = True
        absent = ~present & (decision.status in ("complete", "partial"))
        absent[0] &= ~(present[1] | present[2])
        absent[2] &= ~present[1]
        self.count += (self.active & absent) | (~self.active & present)
        self.count[(self.active & present) | (~self.active & absent)] = 0
        delays = site.alarms
        on = np.array([[delays.on_rounds], [delays.unreached_rounds], [delays.unreached_rounds]])
        turned = (self.active & (self.count >= delays.off_rounds)) | (~self.active & (self.count >= on))
        self.active ^= turned
        self.count[turned] = 0
