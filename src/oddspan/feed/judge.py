"""The verdict on a round whose values are all at hand, as in a feed or a backtest."""

from collections.abc import Sequence
from typing import Final

import numpy as np
from msgspec import structs
from numpy.typing import NDArray

from oddspan.detect.crowds import MOST_FAILED, HiddenReadings, WholeSpan, hidden_among
from oddspan.detect.distances import distance_table
from oddspan.detect.exact import StepOutlier, StepVerdict, ranked
from oddspan.detect.limits import StepBreach, breach_of, excess_of
from oddspan.log.decision import LACKS_RECORDS, PEAKS, Band, Decision, Explanation, Status
from oddspan.log.values import encode_columns
from oddspan.site.model import Channel, Site, ranges_of

BANDS: Final = 96

Floats = NDArray[np.float64]


class CentralJudge:
    """For one revision. Arrays go by sensor, with NaN where there is no reading."""

    def __init__(self, site: Site) -> None:
        sensors = np.arange(site.sensors)
        self._site, self._in_use = site, site.measures(sensors)
        self._order = sensors if site.order is None else site.order
        self._members = [sensors[self._in_use & (site.channel_of == n)] for n in range(len(site.channels))]
        self._apart: list[int] = []
        """The last verdict's outliers and hidden sensors. In a backlog, the watched ones lag far behind."""

    def distances(self, steps: Floats) -> Floats:
        """Of many rounds at once."""
        distance = np.full_like(steps, np.nan)
        for channel, members in zip(self._site.channels, self._members, strict=True):
            distance[:, members] = distance_table(steps[:, members], channel.k)
        return distance

    def decision(
        self,
        number: int,
        steps: Floats,
        distance: Floats,
        watched: Sequence[int] | None,
        unreached: NDArray[np.bool_] | None = None,
        explained: bool = True,
    ) -> Decision:
        """It keeps the values of the `watched` sensors, or with None of all.

        Any of them may have failed, so it also keeps the readings that they may hide.
        """
        site, covered = self._site, ~np.isnan(steps)
        unreached = np.zeros_like(covered) if unreached is None else unreached
        verdicts = [
            self._verdict(channel, own[covered[own]], steps, distance, int(np.count_nonzero(unreached[own])))
            for channel, own in zip(site.channels, self._members, strict=True)
        ]
        kept = np.full(site.sensors, watched is None)
        kept[[sensor for sensor in watched or () if sensor < site.sensors]] = True
        hidden = [] if watched is None else self._hidden(steps, watched)
        kept[[sensor for each in hidden for sensor in each.around]] = True
        kept[[entry.sensor for verdict in verdicts for entry in (*verdict.threshold, *verdict.top)]] = False
        kept[unlisted := [sensor for each in hidden for sensor in each.sensors]] = True
        self._apart = [*unlisted, *(entry.sensor for verdict in verdicts for entry in verdict.threshold)]
        whole = [span for each in hidden for span in each.whole]
        blank, is_partial = self._in_use & ~covered & ~unreached, unreached.any()
        return Decision(
            number,
            "partial" if is_partial else "complete",
            LACKS_RECORDS if is_partial else None,
            0,
            int(np.count_nonzero(covered)),
            ranges_of(unreached) if is_partial else [],
            ranges_of(blank) if blank.any() else [],
            verdicts,
            Explanation([_bands(steps[each]) for each in self._members if explained]),
            revision=site.revision,
            values=_encoded(np.flatnonzero(kept & covered), steps, distance, whole),
        )

    def peaks(self, steps: Floats) -> Decision:
        """These readings were taken at different times, so it holds them only against the limits."""
        covered, nothing = ~np.isnan(steps), np.full_like(steps, np.nan)
        verdicts = [
            StepVerdict(True, [], [], self._breaches(channel, own[covered[own]], steps))
            for channel, own in zip(self._site.channels, self._members, strict=True)
        ]
        unreached = ranges_of(self._in_use & ~covered)
        status: Status = "partial" if unreached else "complete"
        count, values = int(np.count_nonzero(covered)), _encoded(np.flatnonzero(covered), steps, nothing)
        decision = Decision(0, status, PEAKS, 0, count, unreached, [], verdicts, values=values)
        return structs.replace(decision, revision=self._site.revision, rivals=ranges_of(covered))

    def _hidden(self, steps: Floats, watched: Sequence[int]) -> list[HiddenReadings]:
        """It has none in a flood, as alarms then leave nobody out."""
        found, (is_apart, is_failed) = [], np.zeros((2, len(steps)), bool)
        is_apart[self._apart] = True
        is_failed[[*self._apart, *(sensor for sensor in watched if sensor < len(steps))]] = True
        for channel, members in zip(self._site.channels, self._members, strict=True):
            own, d = members[~np.isnan(steps[members])], channel.threshold_steps
            if d and is_failed[own].any() and is_apart[own].sum() <= MOST_FAILED * len(own):
                found.append(hidden_among(own, steps[own].astype(np.int64), is_failed[own], channel.k, d))
        return found

    def _breaches(
        self, channel: Channel, sensors: NDArray[np.int64], steps: Floats
    ) -> tuple[StepBreach, ...]:
        values, beyond = steps[sensors].astype(np.int64), list[StepBreach]()
        for limit in channel.limits:
            if len(over := np.flatnonzero((values - limit.steps) * limit.sign > 0)):
                readings = zip(sensors[over].tolist(), values[over].tolist(), strict=True)
                beyond.append(breach_of(limit, excess_of(limit, readings, self._site.order), sensors[over]))
        return tuple(beyond)

    def _verdict(
        self, channel: Channel, sensors: NDArray[np.int64], steps: Floats, distance: Floats, unreached: int
    ) -> StepVerdict:
        values, beyond = steps[sensors].astype(np.int64), self._breaches(channel, sensors, steps)
        if len(sensors) <= channel.k:
            return StepVerdict(True, [], [], beyond)
        gaps = distance[sensors].astype(np.int64)
        lists = ranked(gaps, self._order[sensors], channel.threshold_steps, channel.top)
        threshold, top = (
            list(map(StepOutlier, sensors[rows].tolist(), values[rows].tolist(), gaps[rows].tolist()))
            for rows in lists
        )
        if unreached and threshold:
            # At worst, every unreached sensor reads the same as the outlier.
            others = channel.k - unreached
            least = distance_table(steps[None, sensors], others)[0] if others > 0 else np.zeros(len(sensors))
            sure = (least[lists[0]] >= (channel.threshold_steps or 0)).tolist()
            threshold = [entry._replace(certain=each) for entry, each in zip(threshold, sure, strict=True)]
        return StepVerdict(False, threshold, top, beyond)


def _encoded(
    sensors: NDArray[np.int64], steps: Floats, distance: Floats, whole: Sequence[WholeSpan] = ()
) -> bytes:
    columns = np.array([sensors, steps[sensors], np.fmax(distance[sensors], -1)]).astype(np.int64)
    numbers, values, distances = columns.tolist()
    return encode_columns(numbers, values, distances, whole)


def _bands(steps: Floats) -> list[Band]:
    ordered, width = np.sort(steps[~np.isnan(steps)]).astype(np.int64), 1
    while len(starts := np.unique(ordered // width, return_index=True)[1]) > BANDS:
        width *= 2
    parts = np.split(ordered, starts)[1:]
    return [Band(int(each[0]), int(each[-1]), len(each), False, "pulled") for each in parts]
