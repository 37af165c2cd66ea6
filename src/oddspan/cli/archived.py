"""What `calibrate --from` and `tune --from` take from a cluster's archive and rounds."""

from bisect import bisect_left
from collections import deque
from collections.abc import Iterator
from datetime import UTC, datetime, time, timedelta
from functools import lru_cache
from itertools import chain
from typing import Final

import numpy as np
import polars as pl
from numpy.typing import ArrayLike, NDArray

from oddspan.api.archive import ArchiveQuery
from oddspan.api.models import Revision, Round
from oddspan.cli.text import listed
from oddspan.errors import UserError
from oddspan.log.decision import members
from oddspan.readings.units import differ
from oddspan.results import Results, moment, span_ms
from oddspan.settings.values import baselines
from oddspan.site.model import Site
from oddspan.tuning.calibrate import MOST_MEDIANS
from oddspan.tuning.saved import SavedAdvice, SavedMedians, tune_saved

USUAL_PERIOD: Final = timedelta(days=28)
MOST_ROUNDS: Final = 20_160
"""A week of usual rounds."""
SOUND_IN_TOP: Final = 10
_INTERVALS: Final = {"4h": timedelta(hours=4), "1d": timedelta(1), "1w": timedelta(7)}


class SavedPeriod:
    """By default its last four weeks. A sensor counts only since its baseline or unit was last revised."""

    def __init__(self, results: Results, site: Site, start: str | None, end: str | None) -> None:
        if any(each and each.isdecimal() for each in (start, end)):
            raise UserError("the archive has no rounds: name the sound period by dates, such as 2027-03-02")
        newest = next(results.rounds(results.select()[-1:]), None)
        if not (newest := next(iter(deque(results.fed(newest.time if newest else None), 1)), newest)):
            raise UserError("no round has been saved")
        last = moment(end or newest.time, time.max)
        first = moment(start, time.min) if start else last - USUAL_PERIOD
        self._results, self._site, self._is_sound = results, site, bool(start or end)
        self._saved = results.revisions()
        self._revisions = self._saved[: newest.revision + 1]
        fitting = (
            name for name, own in _INTERVALS.items() if (last - first) / own * site.sensors <= MOST_MEDIANS
        )
        self._query = ArchiveQuery((), None, *span_ms(first, last), next(fitting, "1mo"))
        self._span = first, last
        self._rows = self._read()
        if self._rows.is_empty():
            raise UserError(
                f"the archive has no medians from {first:%F} to {last:%F} that are younger than the last"
                " revision of their sensors' baselines"
            )
        self._ends = self._rows["time"][0], self._rows["time"][-1]

    @property
    def words(self) -> str:
        return "the archive's medians from {:%F %H:%M} to {:%F %H:%M} UTC".format(*self._ends)

    def medians(self, channels: list[int], without: ArrayLike = ()) -> SavedMedians:
        """Of the sensors that the folder has in these channels."""
        require_saved_units(self._results, self._revisions[-1], self._site, channels)
        sensors = np.flatnonzero(np.isin(self._site.channel_of, channels))
        sensors = sensors[~np.isin(sensors, without)]
        columns = {self._site.names[sensor]: column for column, sensor in enumerate(sensors.tolist())}
        rows, times = (
            self._rows.filter(pl.col("sensor").is_in([*columns])),
            self._rows["time"].unique().sort(),
        )
        table = np.full((2, len(times), len(sensors)), np.nan)
        places = (
            times.search_sorted(rows["time"]),
            rows["sensor"].replace_strict(columns, return_dtype=pl.Int64),
        )
        table[:, *places] = rows.select("value", "temperature").to_numpy().T
        return SavedMedians(sensors, *table)

    def advice(self) -> list[SavedAdvice | None]:
        """By channel."""
        site, found = self._site, list[SavedAdvice | None]()
        start, end = self._ends[0], self._ends[1] + _INTERVALS["4h"]
        numbered = self._results.rounds(self._results.select(start=start, end=end)[-MOST_ROUNDS:])
        rounds = chain(numbered, deque(self._results.fed(start, end), MOST_ROUNDS))
        exact = [each for each in rounds if each.status in ("complete", "partial")]
        for index, channel in enumerate(site.channels):
            alike = self._alike(index)
            judged = (each for each in exact if each.revision in alike and channel.name in each.channels)
            verdicts = (each.channels[channel.name] for each in judged)
            lists = ({e.sensor: e.distance for e in (*own.threshold, *own.top)} for own in verdicts)
            distances = [dict(zip(site.named([*own]).tolist(), own.values(), strict=True)) for own in lists]
            top = min(alike.values(), default=0)
            found.append(tune_saved(site, index, self.medians([index]), distances, top, self._is_sound))
        return found

    def _read(self) -> pl.DataFrame:
        since = dict(self._regauged())
        began = pl.col("sensor").replace_strict(since, default=None, return_dtype=pl.Datetime("ms", "UTC"))
        parts = self._results.archive_parts(self._query)
        return pl.concat(part.filter((pl.col("time") >= began).fill_null(True)) for part in parts)

    def _regauged(self) -> Iterator[tuple[str, datetime]]:
        """The sensors that may be other gauges from some time on, each with those times in their order."""
        units = lru_cache(2)(lambda number: _units(self._results, self._saved[number]))
        fed = {self._site.names[each] for each in members(self._site.fed)}
        for revision in self._saved[1:]:
            times = (each.time for each in self._saved[revision.revision :] if each.time)
            sides = next(times, None), self._first_fed(revision.revision) if fed else None
            first, last = self._span  # A side that has not reached it has only the old gauges' medians.
            whens = [datetime.fromisoformat(each).astimezone(UTC) if each else last for each in sides]
            if max(whens[: 1 + bool(fed)]) > first:
                were, rebased = units(revision.revision - 1), set(members(revision.rebased))
                for (number, name), unit in units(revision.revision).items():
                    if number in rebased or differ(were.get((number, name), unit), unit):
                        yield name, whens[name in fed]

    def _first_fed(self, revision: int) -> str | None:
        """The time from which the fed side's rounds are under it. Its `time` is only the mesh's."""
        first, last = self._span

        def after(second: int) -> Round | None:
            return next(self._results.fed(first + timedelta(seconds=second)), None)

        def is_under(second: int) -> bool:
            return not (own := after(second)) or own.revision >= revision

        found = after(
            0 if is_under(0) else bisect_left(range(int((last - first).total_seconds())), True, key=is_under)
        )
        return found.time if found else None

    def _alike(self, index: int) -> dict[int, int]:
        """The last revisions, which give its distances as the folder would, each with its `top`."""
        channel, found = self._site.channels[index], dict[int, int]()
        for revision in reversed(self._revisions) if self._has_baselines(index) else ():
            own = next((each for each in revision.channels if each.name == channel.name), None)
            if own is None or (own.k, own.unit) != (channel.k, channel.unit):
                break
            found[revision.revision] = own.top or 0
            if revision.rebased:
                break
        return found

    def _has_baselines(self, index: int) -> bool:
        """Whether the channel's last medians were taken under those of the folder."""
        site, last = self._site, self._ends[1]
        raw, compensated = (self._results.archive(start=last, compensated=each) for each in (False, True))
        rows = raw.join(compensated.select("sensor", "time", rest="value"), ["sensor", "time"])
        rows = rows.filter(pl.col("time") == pl.col("time").max())
        sensors = site.named(rows["sensor"].to_list())
        own = np.isin(sensors, np.flatnonzero(site.channel_of == index))
        expected = baselines(
            site.zeros(sensors[own]), site.per_kelvin(sensors[own]), rows["temperature"].filter(own)
        )
        subtracted = (rows["value"] - rows["rest"]).filter(own)
        return np.allclose(subtracted, expected, 0, site.channels[index].resolution / 2)


def _units(results: Results, revision: Revision) -> dict[tuple[int, str], str]:
    """By each sensor's number and name."""
    layout = results.layout(revision.revision)
    sensors = zip(layout.numbers, layout.names, layout.channel, strict=True) if layout else ()
    channels = revision.channels
    return {(number, name): channels[own].unit for number, name, own in sensors if 0 <= own < len(channels)}


def require_saved_units(results: Results, revision: Revision, site: Site, channels: list[int]) -> None:
    """Units are never converted, so what was saved under that revision must be in those of the folder."""
    saved = {name: unit for (_, name), unit in _units(results, revision).items()}
    for index in channels:
        channel = site.channels[index]
        for name in (site.names[sensor] for sensor in np.flatnonzero(site.channel_of == index).tolist()):
            if differ(unit := saved.get(name, channel.unit), channel.unit):
                raise UserError(
                    f"the saved values of {name} are in {unit}, but site.toml gives {channel.name} the unit"
                    f" {channel.unit}. Units are never converted: first revise the site, and let it run"
                )


def drifting(results: Results, site: Site) -> NDArray[np.int64]:
    """The folder's sensors that have an active drift alarm."""
    active = [each for each in results.alarms() if each.kind == "drift" and each.cleared is None]
    if not (active and (layout := results.layout(results.revisions()[-1].revision))):
        return np.zeros(0, np.int64)
    # An event names more sensors than its alarm.
    events = (
        each
        for alarm in active
        for each in results.events(range(alarm.raised_round, alarm.raised_round + 1))
        if each.alarm == alarm.id
    )
    numbers = {number for each in events for number in members(each.sensors.ranges)}
    found = site.named(
        [name for number, name in zip(layout.numbers, layout.names, strict=True) if number in numbers]
    )
    return found[np.isin(found, np.arange(site.sensors))]


def advice_lines(site: Site, index: int, advice: SavedAdvice | None) -> Iterator[str]:
    channel = site.channels[index]
    if advice is None:
        yield "  No threshold is suggested, as too few of its sensors have medians."
        return
    if advice.odd:
        yield f"  These stand apart, and are taken for damaged: {listed(advice.odd, site.names)}."
    yield f"  Sound sensors' medians lie up to {channel.in_units(advice.by_medians_steps)} from the rest."
    if advice.by_rounds_steps:
        reach = channel.in_units(advice.by_rounds_steps)
        yield f"  In the rounds, none lay further out than {reach} for long enough to raise an alarm."
    else:
        top = len(advice.odd) + SOUND_IN_TOP
        yield "  Warning: medians leave out lorries and noise, and no rounds list sound sensors under these"
        yield f"  settings. So the threshold is not lowered. Revise with top = {top}, and tune after a day."
    if advice.threshold_steps is None:
        yield f"  No threshold is suggested until then. That top goes with k = {advice.k}."
    else:
        yield f"  Suggested: k = {advice.k}, threshold = {channel.in_units(advice.threshold_steps)}"
