"""Alarms and their events, in names, units and times."""

import heapq
import math
from collections.abc import Iterable
from dataclasses import replace
from datetime import UTC, datetime
from itertools import islice
from typing import Final, Literal, TypedDict

import msgspec

from oddspan.alarms.absences import absence_severity
from oddspan.alarms.drifts import DAY_MS, StoredDrift
from oddspan.alarms.events import BY_FED_TIME, Rise, StoredAction, StoredAlarm, StoredSample
from oddspan.alarms.judge import ChargeReport, Planned
from oddspan.alarms.limits import Incident
from oddspan.alarms.notes import Pin
from oddspan.alarms.panel import is_fed
from oddspan.alarms.rules import Tracker
from oddspan.alarms.runs import ListRun
from oddspan.alarms.stretches import is_among, overlay, union
from oddspan.alarms.watched import witnesses_for
from oddspan.alarms.works import works_name
from oddspan.api import models
from oddspan.api.fetched import PastValue
from oddspan.api.long import whole
from oddspan.api.times import iso, unix_ms
from oddspan.api.views import NAMED, VIEW_RANGES, Views
from oddspan.history.episodes import (
    Episode,
    Episodes,
    NumberedEvent,
    NumberedWorksEvent,
)
from oddspan.history.index import AlarmIndex
from oddspan.history.outlines import StoredOutline
from oddspan.log.decision import Ranges, count_of, members
from oddspan.log.record import RoundRecord
from oddspan.protocol.battery import LOW_PARTS, PARTS
from oddspan.settings.schema import MAINS_MAH
from oddspan.site.model import Site
from oddspan.site.nearest import nearest

ALARM_RANGES: Final = 1_000
LOWEST_BATTERIES: Final = 10
ALL_BACK: Final = "all of its sensors are back, and it clears if they stay"


class _Outcome(TypedDict):
    """The fields that alarms and their changes share."""

    ended_by_revision: int | None
    reason: str | None
    value: float | None
    value_settings: models.ChannelInfo | None
    uncertain: bool
    hidden_by: list[str]
    late: bool
    disproved: bool
    beyond: models.Excursion | None
    drifts: list[models.SensorDrift]
    fed: bool


class AlarmViews(Views):
    def alarm(self, episode: Episode) -> models.Alarm:
        alarm, origin = episode.alarm, episode.alarm.origin
        views = self.under(max(episode.revision, origin.revision, alarm.last_rise.revision))
        settings, reading = self._reading(alarm.last_rise if origin.excursion else origin)
        outcome = self._outcome(alarm)
        if not episode.sensors:
            outcome["reason"] = ALL_BACK
        return models.Alarm(
            id=alarm.id,
            kind=origin.alarm.kind,
            state=alarm.state,
            raised_round=origin.alarm.raised,
            raised=self._when(origin.alarm.raised, origin.time_ms),
            cleared_round=alarm.cleared,
            cleared=None if alarm.cleared is None else self._when(alarm.cleared, _cleared_ms(episode)),
            sensors=views._set(episode.sensors, ALARM_RANGES),
            place=views.places([origin.alarm.sensor])[0] if reading else None,
            channel=self._channel(origin, settings),
            reading=reading,
            severity=alarm.severity,
            escalated=self._escalation(*alarm.escalation) if alarm.escalation else None,
            acknowledged=self._action(episode.acknowledged) if episode.acknowledged else None,
            shelved=self._action(episode.shelved) if episode.shelved else None,
            actions=[self._action(deed) for deed in episode.deeds],
            settings=settings,
            raised_for=count_of(alarm.last_rise.sensors),
            resettable=alarm.resettable,
            values=self._alarm_values(alarm),
            beyond_now=self._beyond_now(episode.incident) if episode.incident else None,
            **outcome,
        )

    def change(self, happening: NumberedEvent | NumberedWorksEvent) -> models.Change:
        if isinstance(happening, NumberedWorksEvent):
            return self._change_of_works(happening)
        event, deed = happening.event, happening.deed
        rise = event.alarm.last_rise if event.rise.excursion else event.rise
        settings, reading = self._reading(rise)
        places = self.under(rise.revision)._named_places(rise.sensors)
        return models.Change(
            change=event.change,
            alarm=event.alarm.id,
            kind=rise.alarm.kind,
            round=event.round,
            time=self._when(event.round, deed.time_ms if deed else event.time_ms),
            shelved=event.alarm.shelf is not None,
            severity=event.alarm.severity,
            escalated=event.rise.escalated,
            sensors=self.under(rise.revision)._set(rise.sensors, ALARM_RANGES),
            channel=self._channel(rise, settings),
            reading=reading,
            action=self._action(deed) if deed and event.change != "cleared" else None,
            settings=settings,
            place=places[0] if reading else None,
            places=places,
            same_as=event.alarm.same_as,
            **self._outcome(event.alarm),
        )

    def _change_of_works(self, happening: NumberedWorksEvent) -> models.Change:
        action, (start_ms, end_ms, *_) = self._action(happening.deed), happening.booking
        if action.change == "works_ended":
            end_ms = max(start_ms, min(end_ms, unix_ms(datetime.fromisoformat(action.time))))
        # Works may name a sensor whose revision is saved, but not yet in force.
        sensors, sites = happening.booking.sensors, self._history().sites[happening.revision :]
        then = self.of(next(site for site in sites if not sensors or sensors[-1][1] <= site.sensors))
        return models.Change(
            change=action.change,
            alarm=works_name(happening.id),
            kind="works",
            round=happening.round,
            time=action.time,
            shelved=False,
            severity=0,
            escalated=False,
            sensors=then._set(sensors, ALARM_RANGES),
            channel=None,
            reading=None,
            action=action,
            reason=None,
            places=then._named_places(sensors),
            works=models.Period(happening.id, self.moment(start_ms), self.moment(end_ms)),
        )

    def _named_places(self, sensors: Ranges) -> list[models.Place]:
        return self.places(list(islice(members(sensors), NAMED)))

    def _outcome(self, alarm: StoredAlarm) -> _Outcome:
        latest = self.sample(_shown(alarm), alarm.latest) if alarm.latest else None
        return _Outcome(
            ended_by_revision=alarm.ended_by,
            reason=alarm.reason,
            value=latest.value if latest else None,
            value_settings=latest.settings if latest else None,
            uncertain=alarm.uncertain,
            hidden_by=[self.under()._site.names[sensor] for sensor in alarm.hiders],
            late=alarm.origin.late or alarm.last_rise.late,
            disproved=alarm.disproved,
            beyond=self._excursion(alarm),
            drifts=[*map(self._drift, alarm.drifts)],
            fed=is_fed(alarm.origin, self._history().site),
        )

    def _drift(self, drift: StoredDrift) -> models.SensorDrift:
        site = self.under(drift.revision)._site
        channel, day = site.channels[site.channels_of([drift.sensor])[0]], iso(drift.day * DAY_MS)[:10]
        digits = 1 - math.floor(math.log10(channel.resolution))
        return models.SensorDrift(
            sensor=site.names[drift.sensor],
            channel=channel.name,
            unit=channel.unit,
            day=day,
            value=round(drift.value, digits),
            expected=round(drift.expected, digits),
            allowed=round(drift.allowed, digits),
            temperature=drift.celsius and round(drift.celsius, 2),
            per_kelvin=round(drift.per_kelvin, digits + 2),
        )

    def _excursion(self, alarm: StoredAlarm) -> models.Excursion | None:
        round, rise = alarm.escalation or (alarm.origin.alarm.raised, alarm.origin)
        if rise.excursion is None:
            return None
        _, sensors, shown, sample = rise.excursion
        counts = {limit: count_of(own) for limit, own in sensors.items()}
        newest = self._named_reading((shown, sample) if shown is not None and sample else None)
        furthest = self._named_reading(alarm.furthest) or newest
        return models.Excursion(round, self._when(round, rise.time_ms), counts, furthest, newest)

    def _beyond_now(self, incident: Incident) -> models.BeyondNow:
        now = incident.now
        counts = {limit: count_of(own) for limit, own in now.items()}
        sensors, furthest = union(*now.values()), incident.furthest
        named = self._named_reading(furthest if furthest and is_among(furthest[0], sensors) else None)
        return models.BeyondNow(self.under()._set(sensors, ALARM_RANGES), counts, named)

    def _named_reading(self, reading: tuple[int, StoredSample] | None) -> models.NamedReading | None:
        return reading and models.NamedReading(
            self.under()._site.names[reading[0]], self.sample(*reading).value
        )

    def _alarm_values(self, alarm: StoredAlarm) -> models.AlarmValues | None:
        origin, sensor, excursion = alarm.origin, _shown(alarm), alarm.last_rise.excursion
        if origin.reading:
            raised = StoredSample(origin.reading.value, origin.alarm.raised, origin.revision, origin.time_ms)
        elif excursion and excursion.sample:
            raised = alarm.furthest[1] if alarm.furthest else excursion.sample
        else:
            return None
        before = self.sample(sensor, alarm.before) if alarm.before else None
        latest = self.sample(sensor, alarm.latest or raised)
        return models.AlarmValues(before, self.sample(sensor, raised), latest)

    def sample(self, sensor: int, sample: StoredSample) -> models.Sample:
        then, time = self.under(sample.revision), self._when(sample.round, sample.time_ms)
        index, zero = int(then._site.channel_of[sensor]), then._site.zeros([sensor]).item()
        value, per_kelvin = then._units(index, sample.value), then._site.per_kelvin([sensor]).item()
        return models.Sample(sample.round, time, value, zero, then.channels[index], per_kelvin)

    def past_sample(self, sensor: int, past: PastValue) -> models.Sample:
        sample = self.sample(sensor, StoredSample(0, past.round, past.revision))
        return replace(sample, value=past.value)

    def _when(self, round: int, time_ms: int | None) -> str:
        return self.time(max(round, 0)) if time_ms is None else self.moment(time_ms)

    def event(self, happening: NumberedEvent | NumberedWorksEvent) -> models.Event:
        change, around = self.change(happening), []
        if isinstance(happening, NumberedEvent) and change.place and change.change == "raised":
            site = self.under(happening.event.rise.revision)._site
            around = [site.names[sensor] for sensor in nearest(site, change.place.number)]
        return models.Event(
            **vars(change),
            number=happening.number,
            operator=change.action.operator if change.action else None,
            comment=change.action.comment if change.action else None,
            neighbours=around,
        )

    def notice(self, name: str, round: int, outage: str | None) -> models.Change:
        """That no rounds are saved, or are again. Its time is the true one, as it may have no round."""
        return models.Change(
            change="not_saving" if outage else "saving_again",
            alarm=name,
            kind="saving",
            round=round,
            time=f"{datetime.now(UTC):%Y-%m-%dT%H:%M:%SZ}",
            shelved=False,
            severity=absence_severity(self.sensors),
            escalated=False,
            sensors=self._set([], 0),
            channel=None,
            reading=None,
            action=None,
            reason=outage,
        )

    def outline(self, outline: StoredOutline, last: RoundRecord) -> bytes:
        """The JSON of a `models.RoundsOutline`."""
        then = self.under(outline.revision)
        names, channels = then._site.names, then._site.channels_of([*outline.listed]).tolist()
        listed = {
            names[sensor]: (
                then.channels[own].name,
                round,
                then._units(own, value),
                then._units(own, distance),
            )
            for own, (sensor, (round, value, distance)) in zip(channels, outline.listed.items(), strict=True)
        }
        return msgspec.json.encode(
            {
                "first": outline.first,
                "time": self.time(outline.first),
                "last": msgspec.Raw(whole(self.round(last))),
                "complete": outline.complete,
                "missed": {names[sensor]: count for sensor, count in outline.missed.items()},
                "thinnest": outline.thinnest[0],
                "most_missed": outline.thinnest[1],
                "listed": listed,
            }
        )

    def run(self, run: ListRun) -> models.Run:
        return models.Run(run.kind, run.first, run.last, self.time(run.first), self.time(run.last))

    def absences(self, tracker: Tracker) -> models.Absences:
        def longest(stretches: list[tuple[int, int, int]]) -> list[models.Absence]:
            kept = sorted(heapq.nsmallest(VIEW_RANGES, stretches, key=lambda stretch: stretch[2]))
            return [models.Absence(start, stop, first, self.time(first)) for start, stop, first in kept]

        unreached, no_reading = tracker.listed("unreached"), tracker.listed("no_reading")
        whole = max(len(unreached), len(no_reading)) <= VIEW_RANGES
        round = tracker.rounds - 1 if tracker.rounds else None
        return models.Absences(round, longest(unreached), longest(no_reading), whole)

    def watched(self, index: AlarmIndex) -> list[models.Watched]:
        pins, trackers = index.pins(), index.memory.panel.trackers
        incidents = [each for tracker in trackers for each in tracker.limits.incidents.values()]
        alarmed = {
            *(s for tracker in trackers for s in tracker.outliers.cases),
            *(x.shown for x in incidents),
        }
        views, latest, wanted = self.of(index.site), self.under(), index.wanted().sensors
        alarmed |= {s for each in incidents for s in wanted if is_among(s, each.beyond)}

        witnesses = {
            s for each in trackers for s in witnesses_for(index.site.side(each is not index.tracker), each)
        }

        def why(sensor: int) -> Literal["pinned", "alarm", "neighbour", "witness"]:
            if sensor in pins:
                return "pinned"
            return "alarm" if sensor in alarmed else "witness" if sensor in witnesses else "neighbour"

        def lists(site: Site, sensor: int) -> bool:
            return sensor < site.sensors and bool(site.in_use([sensor])[0])

        # A pin may name a sensor whose revision is saved, but not yet in force.
        coming = [each for each in pins if lists(latest._site, each) and not lists(index.site, each)]
        return [
            models.Watched(
                place,
                under.channel_name(place.number),
                why(place.number),
                self._signature(pins[place.number]) if place.number in pins else None,
            )
            for under, sensors in ((latest, coming), (views, wanted))
            for place in under.places(sensors)
        ]

    def pinning(self, pin: Pin, deed: StoredAction) -> models.PinChange:
        return models.PinChange(
            self.under()._site.names[pin.sensor], pin.pinned, **vars(self._signature(deed))
        )

    def works(
        self, episodes: Episodes, listed: Iterable[Planned], now_ms: int | None, fed_ms: int | None = None
    ) -> list[models.Works]:
        """`now_ms` and `fed_ms` are the true time, for each side that goes by it."""
        panel, latest = episodes.memory.panel, self.under()
        sides = [(panel.tracker.schedule, episodes.rounds, now_ms)]
        if panel.fed:
            sides.append((panel.fed.schedule, panel.fed.schedule.next_round, fed_ms))

        def state(works: Planned) -> Literal["planned", "active", "over"]:
            have_begun = [
                own.start_ms <= schedule.earliest_ms(next_round, episodes.site, true_ms)
                for schedule, next_round, true_ms in sides
                if (own := schedule.bookings.get(works.id)) and not (true_ms and own.end_ms <= true_ms)
            ]
            return "over" if works.ended or not have_begun else "active" if any(have_begun) else "planned"

        def over_round(works: Planned) -> int | None:
            rounds = [each.over[works.id] for each, _, _ in sides if works.id in each.over]
            if rounds and works.id not in panel.booked:
                return max(rounds)
            return works.ended.round + 1 if works.ended else None

        return [
            models.Works(
                id=each.id,
                state=state(each),
                start=self.moment(each.booking.start_ms),
                end=self.moment(each.booking.end_ms),
                sensors=latest._set(each.booking.sensors, VIEW_RANGES),
                region=each.booking.region,
                planned=self._signature(each.planned),
                ended=self._signature(each.ended) if each.ended else None,
                over_round=over_round(each),
            )
            for each in listed
        ]

    def _signature(self, deed: StoredAction) -> models.Signature:
        return models.Signature(self._when(deed.round, deed.time_ms), deed.operator, deed.comment)

    def moment(self, time_ms: int) -> str:
        return self._times.of_record(0, time_ms)

    def batteries(self, episodes: Episodes) -> models.Batteries:
        timers, views = episodes.tracker.timers.get("low_battery", []), self.of(episodes.site)
        cut = overlay([(start, stop, True) for start, stop, _ in timers], views._fallen_silent(episodes))
        lowest, mah = episodes.lowest_charges(LOWEST_BATTERIES), episodes.site.capacity_mah
        return models.Batteries(
            reported=len(episodes.memory.charges),
            low=sum(stop - start for start, stop, _ in timers),
            low_share=(PARTS - LOW_PARTS) / PARTS,
            lowest=[views.battery(each, episodes) for each in lowest if mah(each.sensor) != MAINS_MAH],
            dead=sum(stop - start for start, stop, low, since in cut if low and since is not None),
        )

    def battery(self, charge: ChargeReport, episodes: Episodes) -> models.Battery:
        firsts = (
            first for start, stop, first in self._fallen_silent(episodes) if start <= charge.sensor < stop
        )
        return self.battery_at(self.places([charge.sensor])[0], charge, next(map(self.time, firsts), None))

    def battery_at(self, place: models.Place, charge: ChargeReport, since: str | None) -> models.Battery:
        """Its sensor has been unreached `since` then."""
        share = charge.left_share
        left_mah = round(share * self._site.capacity_mah(place.number), 9)
        dead = since is not None and charge.parts >= LOW_PARTS
        return models.Battery(place, share, left_mah, charge.round, self.time(charge.round), since, dead)

    def _fallen_silent(self, episodes: Episodes) -> list[tuple[int, int, int]]:
        """The unreached stretches, and since which round. An outage of all says nothing of any one sensor."""
        unreached = episodes.tracker.listed("unreached")
        if sum(stop - start for start, stop, _ in unreached) < count_of(self._site.side().roster):
            return unreached
        outage = max(first for _, _, first in unreached)
        return [(start, stop, first) for start, stop, first in unreached if first < outage]

    def _reading(self, origin: Rise) -> tuple[models.ChannelInfo | None, models.Reading | None]:
        if origin.excursion:
            channels = self.under(origin.revision).channels
            return next((each for each in channels if each.name == origin.excursion.channel), None), None
        if origin.reading is None:
            return None, None
        sensor, value, distance, certain = origin.reading
        then = self.under(origin.revision)
        index = int(then._site.channel_of[sensor])
        units = then._units(index, value), None if distance is None else then._units(index, distance)
        return then.channels[index], models.Reading(then._site.names[sensor], *units, certain)

    def _escalation(self, round: int, rise: Rise) -> models.Escalation | None:
        settings, reading = self._reading(rise)
        return (
            models.Escalation(round, self._when(round, rise.time_ms), reading, settings) if reading else None
        )

    def _action(self, deed: StoredAction) -> models.Action:
        assert deed.change
        until_round = until = None
        if deed.shelf:
            until_round, until_ms = deed.shelf.until_round, deed.shelf.until_ms
            until = (
                self._times.expected(until_round, deed.round) if until_ms is None else self.moment(until_ms)
            )
        signed = self._signature(deed).time, deed.operator, deed.comment
        until_round = None if until_round == BY_FED_TIME else until_round
        return models.Action(deed.change, max(deed.round, 0), *signed, until_round, until)

    def _channel(self, rise: Rise, settings: models.ChannelInfo | None) -> str | None:
        if rise.excursion:
            return rise.excursion.channel
        if rise.alarm.kind == "drift":
            names = {*self.under(rise.revision)._site.channel_names([*members(rise.sensors)]).tolist()}
            return names.pop() if len(names) == 1 else None
        return settings.name if settings else None


def _shown(alarm: StoredAlarm) -> int:
    """The sensor whose values it has."""
    if alarm.furthest:
        return alarm.furthest[0]
    excursion = alarm.last_rise.excursion
    return excursion.shown if excursion and excursion.shown is not None else alarm.origin.alarm.sensor


def _cleared_ms(episode: Episode) -> int | None:
    return next((deed.time_ms for deed in episode.deeds if deed.change == "reset"), episode.alarm.cleared_ms)
