"""Turns sensor numbers, steps and round numbers into names, units and times."""

from collections.abc import Callable, Iterable, Mapping, Sequence
from fractions import Fraction
from functools import cached_property, lru_cache
from itertools import compress, islice
from typing import Any, Final, Self

import msgspec
import numpy as np

from oddspan.api import models
from oddspan.api.backend import Unavailable
from oddspan.api.long import Body
from oddspan.api.readings import Brought
from oddspan.api.rosters import Rosters
from oddspan.api.times import Times
from oddspan.detect import spans
from oddspan.detect.limits import LimitName
from oddspan.log.decision import ChannelVerdict, Decision, Ranges, count_of, members
from oddspan.log.late import verdict_of
from oddspan.log.record import Note, RoundRecord
from oddspan.log.values import Value, value_table, values_of
from oddspan.protocol.health import (
    BUSIEST,
    NAMED_SINGLE_PARENTS,
    HostHealth,
    SensorLoad,
    basis_of,
    median_radio_uc,
    projected_uc,
)
from oddspan.protocol.life import cautious_uc, hopeful_uc, is_too_short, years_of
from oddspan.protocol.radio import SLOTS_PER_SECOND
from oddspan.site import alarming
from oddspan.site.due import slow_stretches
from oddspan.site.history import History
from oddspan.site.learning import read_line
from oddspan.site.load import Site
from oddspan.site.model import Channel, ranges_of

LAYOUT_SENSORS: Final = 100_000
VIEW_RANGES: Final = 20_000
VIEW_FLAGS: Final = 2_000
NAMED: Final = 20
_CACHED_NAMES: Final = 8192
_CACHED_REVISIONS: Final = 16


class Views:
    """The site under one revision. Whatever has a revision of its own, as a round does, is shown under that.

    Safe to use from several threads.
    """

    def __init__(
        self,
        site: Site,
        times: Times,
        history: Callable[[], History],
        of: Callable[[Site], Self] | None = None,
    ) -> None:
        self._site = site
        self._times = times
        self._history = history
        self.of: Callable[[Site], Self] = of or lru_cache(_CACHED_REVISIONS)(
            lambda other: type(self)(other, times, history, self.of)
        )
        """The views of another revision's site."""
        # A generated site spells a name each time that it is asked, and the same few are flagged for hours.
        self._flagged_name: Callable[[int], str] = lru_cache(_CACHED_NAMES)(lambda n: site.names[n])
        # Through the decimal, so that 4026 steps of 0.1 are 402.6 and not 402.60000000000002.
        self._steps = [Fraction(str(channel.resolution)).as_integer_ratio() for channel in site.channels]

    def under(self, revision: int = -1) -> Self:
        """By default the latest. It may block."""
        sites = self._history().sites
        if revision >= len(sites):  # The store may have been set aside since a round was read from it.
            raise Unavailable(f"this station cannot read revision {revision} yet")
        return self.of(sites[revision])

    def by(self, history: History) -> Self:
        """For other revisions than the log's."""
        return type(self)(history.site, self._times, lambda: history)

    def round(self, entry: RoundRecord, ranges: bool = False) -> Body:
        """The JSON of a `models.Round`, or of a `models.RangedRound`."""
        chain = {"previous": entry.previous.hex(), "digest": entry.digest.hex()}
        decision = Decision.decode(entry.body, explained=False)
        return self.under(decision.revision)._record(decision, ranges, chain)

    def late(self, number: int, note: Note, ranges: bool = False) -> Body:
        """As `round`, for the late verdict that has so many before it."""
        decision = verdict_of(note)
        own = {"round": number, "time": self.pending_time(decision)}
        if decision.withheld:
            own["reason"] = "it was judged under a revision that was lost in a restore, and cannot be read"
        chain = {"previous": note.previous.hex(), "digest": note.digest.hex()}
        return self.under(decision.revision)._record(decision, ranges, own | chain)

    def fed(self, note: Note, ranges: bool = False) -> Body:
        """The same for a fed round, whose number is its tick."""
        return self.late(verdict_of(note).tick, note, ranges)

    def fed_values(self, note: Note) -> bytes:
        return self.late_values(verdict_of(note).tick, note)

    def fed_view(self, note: Note) -> bytes:
        decision = verdict_of(note)
        return msgspec.json.encode(self.under(decision.revision)._round_view(decision, note.digest))

    def pending(self, decision: Decision, ranges: bool = False) -> Body:
        return self.under(decision.revision)._record(decision, ranges, {"time": self.pending_time(decision)})

    def pending_time(self, decision: Decision) -> str:
        if decision.time_ms is None:
            return self.time(decision.round)
        return self._times.of_record(decision.round, decision.time_ms)

    def tally(self, entry: RoundRecord) -> bytes:
        decision = Decision.decode(entry.body, explained=False)
        outliers = sum(len(channel.threshold) for channel in decision.channels)
        unreached = count_of(self.under(decision.revision)._unreached(decision))
        time = self._times.of_record(entry.round, decision.time_ms)
        return msgspec.json.encode(models.Tally(entry.round, time, decision.status, outliers, unreached))

    def round_view(self, entry: RoundRecord) -> bytes:
        decision = Decision.decode(entry.body)
        return msgspec.json.encode(self.under(decision.revision)._round_view(decision, entry.digest))

    def _round_view(self, decision: Decision, digest: bytes) -> models.RoundView:
        return models.RoundView(
            **self._head(decision),
            unreached=self._set(self._unreached(decision), VIEW_RANGES),
            no_reading=self._set(decision.no_reading, VIEW_RANGES),
            passes=len(decision.explanation.passes),
            channels={
                channel.name: self._channel_view(decision, index)
                for index, channel in self._channels_of(decision)
            },
            digest=digest.hex(),
            lost_relays=self._set(self._lost_relays(decision), VIEW_RANGES),
        )

    def values(self, brought: Sequence[Brought]) -> list[bytes]:
        """Of one moment, the JSON of a `models.RoundValues` for each revision."""
        alike: dict[int, list[Brought]] = {}
        for each in brought:
            alike.setdefault(each.verdict.revision, []).append(each)
        return [self._values(each) for each in alike.values()]

    def late_values(self, number: int, note: Note) -> bytes:
        """All the values of the late verdict that has so many before it, be they new or not."""
        verdict = verdict_of(note)
        time_ms = self.time_ms(verdict.round) if verdict.time_ms is None else verdict.time_ms
        return self._values([Brought(number, time_ms, verdict, value_table(verdict))])

    def _values(self, alike: Sequence[Brought]) -> bytes:
        number, time_ms, first, *_ = alike[0]
        then = self.under(first.revision)
        sides = {each.verdict.fed for each in alike}
        channels = {x.name: models.ChannelValues([], [], []) for x in then._site.channels if x.fed in sides}
        table = np.concatenate([each.values for each in alike], axis=1)
        table = table[:, np.argsort(table[0], kind="stable")]
        table = table[:, (table[0] >= 0) & (table[0] < then._site.sensors)]
        table = table[:, then._site.in_use(table[0])]
        indices = then._site.channels_of(table[0])
        for index in np.unique(indices).tolist():
            sensors, values, distances = table[:, indices == index].tolist()
            times, over = then._steps[index]
            channels[then._site.channels[index].name] = models.ChannelValues(
                [*map(then._flagged_name, sensors)],
                [steps * times / over for steps in values],
                [None if steps < 0 else steps * times / over for steps in distances],
            )
        lines = [models.Line(then._site.names[sensor], *read_line(line)) for sensor, line in first.lines]
        time = self._times.of_record(number, time_ms)
        return msgspec.json.encode(models.RoundValues(number, time, channels, lines, first.revision))

    def sensor_value(
        self, round: int, time_ms: int | None, revision: int, saved: Value
    ) -> models.SensorValue:
        time = self._times.of_record(round, time_ms)
        return models.SensorValue(round, time, *self.under(revision).in_units(saved))

    def site_info(self, stations: Mapping[str, str]) -> models.SiteInfo:
        site = self._site
        rows = np.arange(site.sensors, site.sensors + site.gateways)
        gateways = self.places(rows[site.in_use(rows)].tolist())
        return models.SiteInfo(
            site.name,
            site.round_seconds,
            self.sensors,
            self.channels,
            gateways,
            dict(stations),
            site.revision,
            site.interval_s,
            self.slow,
            site.side(True).round_seconds if site.has_sides else None,
            count_of(site.fed),
            site.wired,
        )

    @cached_property
    def channels(self) -> list[models.ChannelInfo]:
        channels = []
        for index, each in enumerate(self._site.channels):
            threshold = None if each.threshold_steps is None else self._units(index, each.threshold_steps)
            limits = {name: self._units(index, steps) for name, steps in each.limits}
            query = each.k, threshold, each.top, limits, self._site.values_are[index], each.fed
            channels.append(models.ChannelInfo(each.name, each.unit, each.resolution, *query))
        return channels

    @property
    def sensors(self) -> int:
        """How many the roster has, without the relays."""
        return count_of(self._site.measuring)

    @property
    def channel_sensors(self) -> dict[str, int]:
        return self._site.channel_sizes

    @cached_property
    def learned(self) -> Ranges:
        """The sensors whose period of learning this revision has closed."""
        site, before = self._site, self._site.previous
        if not (before and before.settings.learning):
            return []
        sensors = np.arange(before.sensors)
        return ranges_of(before.learning(sensors) & ~site.learning(sensors) & site.in_use(sensors))

    @cached_property
    def learning(self) -> Ranges:
        site = self._site
        return ranges_of(site.learning(np.arange(site.sensors))) if site.settings.learning else []

    @cached_property
    def rebased(self) -> Ranges:
        """Of a site with tables, the sensors whose baseline this revision has changed."""
        site, before = self._site, self._site.previous
        if not before or site.settings.bridge:
            return []
        sensors = np.arange(before.sensors)
        return ranges_of(site.subtracts_otherwise(before, sensors)) if site.regauged(sensors).any() else []

    @property
    def slow(self) -> list[tuple[int, int, int]]:
        return sorted(each for side in self._site.sides for each in slow_stretches(side))

    @cached_property
    def dead_limits(self) -> dict[str, list[LimitName]]:
        return {
            each.channel: [*each.dead_limits] for each in alarming.criteria_of(self._site) if each.dead_limits
        }

    @cached_property
    def drift(self) -> dict[str, str]:
        return {
            each.name: f"{drift.as_written} {'' if drift.is_share else each.unit}".strip()
            + f" for {drift.days} days"
            for each in self._site.channels
            if (drift := each.drift)
        }

    @cached_property
    def value_ranges(self) -> dict[str, tuple[float, float] | None]:
        return alarming.value_ranges(self._site)

    @cached_property
    def cannot_alarm(self) -> tuple[str, ...]:
        return tuple(alarming.cannot_alarm(alarming.criteria_of(self._site)))

    @cached_property
    def layout(self) -> bytes:
        site = self._site
        numbers = _sample(site.sensors, LAYOUT_SENSORS)
        in_use = site.in_use(numbers)
        retired = [site.names[number] for number in compress(numbers, ~in_use)]
        numbers = list(compress(numbers, in_use))
        names = [site.names[number] for number in numbers]
        x, y, z = site.positions(numbers).round(1).T.tolist()
        return msgspec.json.encode(
            models.Layout(numbers, names, site.channel_of[numbers].tolist(), x, y, z, retired)
        )

    def health(self, reports: Sequence[HostHealth]) -> models.MeshHealth:
        # A host may have a revision before this station does.
        reports = [report for report in reports if _last_named(report) < self._site.sensors]
        raw = sum(report.raw_bytes_total for report in reports)
        busiest = sorted(
            (load for report in reports for load in report.busiest), key=lambda load: -load.radio_uc
        )[:BUSIEST]
        rows = [*busiest, *(load for report in reports for load in (*report.worst, *report.worst_unrelieved))]
        batteries = self._site.batteries([load.sensor for load in rows])
        least_uc, basis = projected_uc(rows, reports, hopeful_uc) / batteries, basis_of(reports)
        projected = list(
            zip(rows, (projected_uc(rows, reports, cautious_uc) / batteries).tolist(), strict=True)
        )
        worst = min(projected, key=lambda each: each[0].left_share / each[1], default=None)
        single_parents = sorted(sensor for report in reports for sensor in report.single_parents)
        return models.MeshHealth(
            round=max((report.round for report in reports), default=None),
            metered_rounds=basis.rounds,
            assumes_turns=basis.own_weight < 1,
            life_too_short=bool(rows) and is_too_short(least_uc.max(), self._site),
            empty=sum(report.empty for report in reports),
            hosts=len(reports),
            sensors=sum(report.sensors for report in reports),
            share_of_raw=sum(report.air_bytes_total for report in reports) / raw if raw else None,
            recent_shares=[],
            median_radio_uc=median_radio_uc(reports),
            busiest=[self._load(*each) for each in projected[: len(busiest)]],
            worst=self._load(*worst) if worst else None,
            single_parent_count=sum(report.single_parent_count for report in reports),
            single_parents=self.places(single_parents[:NAMED_SINGLE_PARENTS]),
        )

    def places(self, nodes: Sequence[int]) -> list[models.Place]:
        positions = self._site.positions(nodes).round(2).tolist() if nodes else []
        return [
            models.Place(self._site.names[node], node, (x, y, z))
            for node, (x, y, z) in zip(nodes, positions, strict=True)
        ]

    def channel_name(self, sensor: int) -> str:
        """A retired sensor's is the last that it had."""
        return str(self._site.last_with(sensor).channel_names([sensor])[0])

    def time(self, round: int) -> str:
        return self._times.of_round(round)

    def time_of(self, round: int, time_ms: int) -> str:
        return self._times.of_record(round, time_ms)

    def time_ms(self, round: int) -> int:
        return self._times.ms_of_round(round)

    def _head(self, decision: Decision) -> dict[str, Any]:
        return {
            "round": decision.round,
            "time": self._times.of_record(decision.round, decision.time_ms),
            "status": decision.status,
            "reason": decision.reason,
            "decided_after_s": decision.decided_slot / SLOTS_PER_SECOND,
            "covered": decision.covered,
            "revision": decision.revision,
        }

    def _record(self, decision: Decision, ranges: bool, more: Mapping[str, object]) -> Body:
        """Plain dictionaries, which are quicker to make than the models. A page has thousands."""
        name, channels, rosters = self._flagged_name, {}, Rosters(self._site, ranges)
        missing = {"unreached": rosters.of(self._unreached(decision))}
        missing["no_reading"] = rosters.of(decision.no_reading)
        for index, channel in self._channels_of(decision):
            verdict, (times, over) = _verdict(decision, index), self._steps[index]
            channels[channel.name] = {
                "too_few": verdict.too_few,
                "threshold": [
                    {
                        "sensor": name(n),
                        "value": value * times / over,
                        "distance": gap * times / over,
                        "certain": sure,
                    }
                    for n, value, gap, sure in verdict.threshold
                ],
                "top": [
                    {"sensor": name(n), "value": value * times / over, "distance": gap * times / over}
                    for n, value, gap, _ in verdict.top
                ],
                "beyond": [
                    {"limit": limit, "sensors": rosters.of(sensors), "furthest": self._named(index, far)}
                    for limit, sensors, far in verdict.beyond
                ],
            }
        named = {"channels": channels, "clock": decision.clock, "tick": decision.tick}
        named["lost_relays"] = rosters.of(self._lost_relays(decision))
        named["fed"] = decision.fed
        return rosters.encode({**self._head(decision), **missing, **named, **more})

    def _channels_of(self, decision: Decision) -> list[tuple[int, Channel]]:
        """Those of its side, with their places among all."""
        return [(index, each) for index, each in enumerate(self._site.channels) if each.fed == decision.fed]

    def _unreached(self, decision: Decision) -> Ranges:
        site = self._site.side(decision.fed)
        return site.measuring if decision.status == "refused" else _without(decision.unreached, site.relays)

    def _lost_relays(self, decision: Decision) -> Ranges:
        site = self._site.side(decision.fed)
        if decision.status == "refused" or not site.relays:
            return site.relays
        return _without(decision.unreached, site.measuring)

    def _set(self, ranges: Ranges, most: int) -> models.SensorSet:
        names = [self._site.names[number] for number in islice(members(ranges), NAMED)]
        exact = len(ranges) <= most
        shown = ranges if exact else [ranges[index] for index in _sample(len(ranges), most)]
        return models.SensorSet(count_of(ranges), shown, exact, names)

    def _channel_view(self, decision: Decision, index: int) -> models.ChannelView:
        verdict = _verdict(decision, index)
        certain = {outlier.sensor: outlier.certain for outlier in verdict.threshold}
        ranks = {outlier.sensor: rank for rank, outlier in enumerate(verdict.top, 1)}
        flagged = {outlier.sensor: outlier for outlier in (*verdict.threshold, *verdict.top)}
        order = range(self._site.sensors) if self._site.order is None else self._site.order
        shown = sorted(flagged.values(), key=lambda each: (-each.distance, order[each.sensor]))[:VIEW_FLAGS]
        flags = [
            models.Flag(
                sensor=place.name,
                number=sensor,
                position=place.position,
                value=self._units(index, value),
                distance=self._units(index, distance),
                threshold=sensor in certain,
                certain=certain.get(sensor),
                rank=ranks.get(sensor),
            )
            for (sensor, value, distance, _), place in zip(
                shown, self.places([o.sensor for o in shown]), strict=True
            )
        ]
        histograms = decision.explanation.histograms
        buckets = [
            models.Bucket(self._units(index, b.low), self._units(index, b.high), b.count, b.at_least, b.fate)
            for b in (histograms[index] if index < len(histograms) else [])
        ]
        counts = len(verdict.threshold), len(flagged)
        beyond = [
            models.BreachView(limit, self._set(sensors, VIEW_RANGES), self._named(index, furthest))
            for limit, sensors, furthest in verdict.beyond
        ]
        return models.ChannelView(verdict.too_few, *counts, flags, buckets, self.channels[index], beyond)

    def _named(self, channel: int, readings: Iterable[tuple[int, int]]) -> list[models.NamedReading]:
        return [
            models.NamedReading(self._flagged_name(n), self._units(channel, value)) for n, value in readings
        ]

    def _load(self, load: SensorLoad, lasting_uc: float) -> models.Load:
        place, total_uc = self.places([load.sensor])[0], load.radio_uc + load.rest_uc
        life_years = years_of(lasting_uc, self._site)
        return models.Load(place, load.radio_uc, total_uc, life_years, life_years * load.left_share)

    def in_units(self, saved: Value) -> tuple[str, float, float | None]:
        index = int(self._site.channel_of[saved.sensor])
        distance = None if saved.distance is None else self._units(index, saved.distance)
        return self._site.channels[index].name, self._units(index, saved.value), distance

    def _units(self, channel: int, steps: int) -> float:
        times, over = self._steps[channel]
        return steps * times / over


def values_in_roster(decision: Decision, site: Site) -> dict[int, Value]:
    """An earlier version could save another sensor's value, and a saved round never changes."""
    saved = values_of(decision)
    numbers = [sensor for sensor in saved if 0 <= sensor < site.sensors]
    return {sensor: saved[sensor] for sensor in compress(numbers, site.in_use(numbers).tolist())}


def _verdict(decision: Decision, channel: int) -> ChannelVerdict:
    """An earlier version could save a refusal with the channels of another site."""
    return ChannelVerdict(False, [], []) if decision.status == "refused" else decision.channels[channel]


def _last_named(report: HostHealth) -> int:
    return max(
        [
            0,
            *report.single_parents,
            *(load.sensor for load in (*report.busiest, *report.worst, *report.worst_unrelieved)),
        ]
    )


def _without(these: Ranges, those: Ranges) -> Ranges:
    if not (these and those):
        return these
    left = spans.without(*(np.array(each, np.int64) - (0, 1) for each in (these, those)))
    return [(low, high + 1) for low, high in left.tolist()]


def _sample(size: int, most: int) -> list[int]:
    """A stride could fall in step with the roster, and miss a whole kind of sensor."""
    if size <= most:
        return list(range(size))
    chosen: list[int] = np.sort(np.random.default_rng(0).choice(size, most, replace=False)).tolist()
    return chosen
