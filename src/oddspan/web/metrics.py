"""Prometheus metrics, read afresh at each scrape. A figure that is not known is left out, never zero."""

import asyncio
from collections import Counter
from collections.abc import Iterable, Mapping
from contextlib import suppress
from functools import partial
from typing import Final, get_args

import msgspec
from prometheus_client import generate_latest
from prometheus_client.core import CounterMetricFamily, GaugeMetricFamily, Metric

from oddspan.alarms.events import StoredAlarm
from oddspan.alarms.rules import LATCHED
from oddspan.api.backend import Unavailable
from oddspan.api.long import whole
from oddspan.api.models import Batteries, Part, RoundStatus, RoundValues, RoundView
from oddspan.history.index import AlarmIndex
from oddspan.history.views import AlarmViews
from oddspan.log.database import StoreError
from oddspan.log.decision import count_of
from oddspan.protocol.life import YEAR_S
from oddspan.site.alarming import criteria_of
from oddspan.web.service import WebService

CONTENT_TYPE: Final = "text/plain; version=0.0.4; charset=utf-8"


class _Scrape:
    def __init__(self) -> None:
        self.metrics: list[Metric] = []

    def collect(self) -> Iterable[Metric]:
        return self.metrics

    def gauge(self, name: str, meaning: str, value: float | None) -> None:
        if value is not None:
            self.metrics.append(GaugeMetricFamily(f"oddspan_{name}", meaning, value))

    def gauges(self, name: str, meaning: str, label: str, values: Mapping[str, float]) -> None:
        self.labelled(name, meaning, [label], {(key,): value for key, value in values.items()})

    def labelled(
        self, name: str, meaning: str, labels: list[str], values: Mapping[tuple[str, ...], float]
    ) -> None:
        family = GaugeMetricFamily(f"oddspan_{name}", meaning, labels=labels)
        for key, value in values.items():
            family.add_metric(key, value)
        self.metrics.append(family)

    def counter(self, name: str, meaning: str, value: int) -> None:
        self.metrics.append(CounterMetricFamily(f"oddspan_{name}", meaning, value))


async def exposition(station: WebService) -> bytes:
    scrape, status, site = _Scrape(), station.alerting.stalls.status(), station.backend.site
    scrape.gauge("serving", "1 if this station has caught up", status.serving)
    scrape.gauge("saving", "1 if the cluster can save rounds, as this station sees it", status.saving)
    stalled = {part: part in status.stalls for part in get_args(Part)}
    scrape.gauges("stalled", "1 for each part of this station that is stuck or damaged", "part", stalled)
    scrape.gauge("leader", "1 if this station leads", status.leader == status.name)
    voters = len(status.stations) - bool(status.left_out)
    scrape.gauge("voters", "Stations that vote. With two, saving needs both", voters or None)
    if disk := status.disk:
        scrape.gauge("disk_free_bytes", "Free space on the disk of this station's folder", disk.free_bytes)
        scrape.gauge("disk_full_seconds", "Until that is full, at its present growth", disk.days * 86_400)
        scrape.gauge("disk_low", "1 from four weeks before that", disk.is_low)
    scrape.gauge("term", "The leader's term", status.term)
    scrape.gauge("last_saved_round", "The last saved round's number", status.last_saved)
    scrape.gauge("pending_rounds", "Rounds decided but not saved", status.pending)
    scrape.gauge(
        "feed_stalled", "1 if fed channels beside a mesh get no rounds", bool(status.feed_standstill)
    )
    scrape.counter("fed_rounds", "The saved rounds of such channels", status.fed)
    scrape.gauge("round_seconds", "The length of a round", site.round_seconds)
    scrape.gauge("sensors", "Sensors in the roster of the rounds", count_of(site.side().measuring))
    scrape.gauge("revision", "The latest saved revision of the site", site.revision)
    uncompared = station.uncompared.warnings(site)
    able = {
        each.channel: each.has_limit or not (each.obstacle or each.channel in uncompared)
        for each in criteria_of(site)
        if each.sensors
    }
    scrape.gauges("can_alarm", "1 for each channel whose readings can raise an alarm", "channel", able)
    feeds = station.rounds, station.ranged_rounds, station.round_views
    scrape.gauge("stream_clients", "Open streams", sum(feed.clients for feed in feeds))
    if status.serving and status.last_saved is not None:
        with suppress(Unavailable, StoreError):
            (body,) = await station.round_views.page(status.last_saved, 1)
            _add_round(scrape, msgspec.json.decode(whole(body), type=RoundView))
    with suppress(Unavailable):
        station.require_serving()  # No figure can be marked as stale.
        scrape.gauges("alarms", "Alarms by state", "state", await station.ask(AlarmIndex.counts))
        excused = await station.ask(lambda index: index.tracker.excused(index.site))
        scrape.gauge(
            "excused_sensors", "The last round's unreached sensors that were out of service", excused
        )
        inexact = await station.ask(lambda index: index.memory.inexact)
        scrape.counter("inexact_rounds", "The log's incomplete and refused rounds", inexact)
        _add_batteries(scrape, await station.ask(station.views.batteries))
        kinds = await station.ask(partial(_alarm_kinds, station.views))
        scrape.labelled(
            "open_alarms",
            "Alarms that are active or not acknowledged",
            ["state", "kind", "channel", "severity"],
            kinds,
        )
        with suppress(StoreError):
            await _add_watched(scrape, station)
    reached = {each.name: each.is_up for each in station.alerting.alertmanagers if each.is_up is not None}
    scrape.gauges("alertmanager_up", "1 if it took this station's last alerts", "alertmanager", reached)
    if webhook := station.alerting.webhook:
        scrape.counter("webhook_deliveries", "Deliveries that the webhook accepted", webhook.deliveries)
        scrape.counter("webhook_failures", "Deliveries that failed, and were tried again", webhook.failures)
    health = await station.health()
    scrape.gauge("hosts_reporting", "Hosts whose meters are reported", health.hosts)
    scrape.gauge("share_of_raw_ratio", "Air bytes over raw collection's", health.share_of_raw)
    if health.worst:
        life_s = min(each.life_years for each in (health.worst, *health.busiest)) * YEAR_S
        scrape.gauge("worst_life_seconds", "The shortest life, if no relay is ever relieved", life_s)
        scrape.gauge("life_too_short", "1 once a life is known to be under 3 years", health.life_too_short)
        scrape.gauge(
            "single_parent_sensors", "Sensors with only one possible parent", health.single_parent_count
        )
    return generate_latest(scrape)


def _alarm_kinds(views: AlarmViews, index: AlarmIndex) -> Counter[tuple[str, ...]]:
    def labels(alarm: StoredAlarm) -> tuple[str, ...]:
        rise = alarm.origin
        channel = (
            views.under(rise.revision).channel_name(rise.sensors[0][0]) if rise.alarm.kind in LATCHED else ""
        )
        return alarm.state, rise.alarm.kind, channel, str(alarm.severity)

    return index.tally(labels)


async def _add_watched(scrape: _Scrape, station: WebService) -> None:
    watched = {each.place.name for each in await station.ask(station.views.watched)}
    if not watched or (last := station.watch.status.last_saved) is None:
        return
    body = await asyncio.to_thread(station.sensor_values.own, last)
    units = {channel.name: channel.unit for channel in station.backend.site.channels}
    values: dict[tuple[str, ...], float] = {
        (sensor, name, units.get(name, "")): value
        for name, channel in msgspec.json.decode(body, type=RoundValues).channels.items()
        for sensor, value in zip(channel.sensors, channel.values, strict=True)
        if sensor in watched
    }
    scrape.labelled(
        "watched_value", "A watched sensor's value in the last round", ["sensor", "channel", "unit"], values
    )


def _add_batteries(scrape: _Scrape, batteries: Batteries) -> None:
    scrape.gauge("batteries_reported", "Sensors that have reported their charge", batteries.reported)
    scrape.gauge("batteries_low", "Sensors whose last report was of a low battery", batteries.low)
    scrape.gauge("batteries_dead", "Those of them that are no longer heard", batteries.dead)
    least = batteries.lowest[0].left_share if batteries.lowest else None
    scrape.gauge("least_charge_ratio", "The least charge left in any sensor's last report", least)


def _add_round(scrape: _Scrape, last: RoundView) -> None:
    statuses = {status: status == last.status for status in get_args(RoundStatus)}
    scrape.gauges("round_status", "1 for the last round's status", "status", statuses)
    coverage = {
        "covered": last.covered,
        "unreached": last.unreached.count,
        "no_reading": last.no_reading.count,
    }
    scrape.gauges("round_sensors", "The last round's sensors by coverage", "coverage", coverage)
    judged = last.channels if last.status in ("complete", "partial") else {}
    outliers = {name: channel.outliers for name, channel in judged.items() if not channel.too_few}
    scrape.gauges("round_outliers", "The last round's threshold outliers", "channel", outliers)
    scrape.gauge("round_decided_after_seconds", "Radio time to the last verdict", last.decided_after_s)
    scrape.gauge("round_passes", "Queries that the last round needed", last.passes)
