"""Alarms and their events, in names, units and times."""

import heapq
from collections.abc import Iterable
from datetime import UTC, datetime
from typing import Final, Literal

from oddspan.alarms.episodes import Charge, Deed, Episode, Episodes, Happening, Planned
from oddspan.alarms.index import AlarmIndex
from oddspan.alarms.notes import change_of
from oddspan.alarms.rules import Rise, Run, Tracker
from oddspan.alarms.severity import absence_severity
from oddspan.api import models
from oddspan.api.views import VIEW_RANGES, Views
from oddspan.mesh.battery import LOW_PARTS, PARTS
from oddspan.site.nearest import nearest

ALARM_RANGES: Final = 1_000
LOWEST_BATTERIES: Final = 10


class AlarmViews(Views):
    def alarm(self, episode: Episode) -> models.Alarm:
        alarm, ending, views = episode.origin.alarm, episode.ending, self.under(episode.revision)
        settings, reading = self._reading(episode.origin)
        return models.Alarm(
            id=str(alarm),
            kind=alarm.kind,
            state=episode.state,
            raised_round=alarm.raised,
            raised=self.time(alarm.raised),
            cleared_round=episode.cleared,
            cleared=None if episode.cleared is None else self.time(episode.cleared),
            sensors=views._set(episode.sensors, ALARM_RANGES),
            place=views.places([alarm.sensor])[0] if reading else None,
            channel=settings.name if settings else None,
            reading=reading,
            severity=episode.severity,
            escalated=self._escalation(episode.escalation),
            acknowledged=self._action(episode.acknowledged) if episode.acknowledged else None,
            shelved=self._action(episode.shelved) if episode.shelved else None,
            actions=[self._action(deed) for deed in episode.deeds],
            settings=settings,
            ended_by_revision=ending.revision if ending else None,
            reason=str(ending) if ending else None,
        )

    def change(self, happening: Happening) -> models.Change:
        origin, ending = happening.rise, happening.ending
        settings, reading = self._reading(origin)
        return models.Change(
            change=happening.change,
            alarm=str(origin.alarm),
            kind=origin.alarm.kind,
            round=happening.round,
            time=self.time(happening.round),
            shelved=happening.shelved,
            severity=happening.severity,
            escalated=origin.escalated,
            sensors=self.under(origin.revision)._set(origin.sensors, ALARM_RANGES),
            channel=settings.name if settings else None,
            reading=reading,
            action=self._action(happening.deed) if happening.deed else None,
            reason=str(ending) if ending else None,
            settings=settings,
            ended_by_revision=ending.revision if ending else None,
        )

    def event(self, happening: Happening) -> models.Event:
        deed, reading = happening.deed, happening.rise.reading
        site = self.under(happening.rise.revision)._site
        around = nearest(site, reading.sensor) if reading and happening.change == "raised" else ()
        return models.Event(
            **vars(self.change(happening)),
            number=happening.number,
            operator=deed.operator if deed else None,
            comment=deed.comment if deed else None,
            neighbours=[site.names[sensor] for sensor in around],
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

    def run(self, run: Run) -> models.Run:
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
        pins, alarmed = index.pins(), index.progress.tracker.courses
        views = self.of(index.site)
        return [
            models.Watched(
                place,
                views.channel_name(place.number),
                "pinned" if place.number in pins else "alarm" if place.number in alarmed else "neighbour",
                self._signature(pins[place.number]) if place.number in pins else None,
            )
            for place in views.places(index.wanted().sensors)
        ]

    def works(self, episodes: Episodes, listed: Iterable[Planned]) -> list[models.Works]:
        schedule, latest = episodes.progress.tracker.schedule, self.under()

        def state(works: Planned) -> Literal["planned", "active", "over"]:
            if works.id not in schedule.bookings:
                return "over"
            begun = works.booking.start_ms <= schedule.time_ms(episodes.rounds, episodes.site)
            return "active" if begun else "planned"

        return [
            models.Works(
                id=each.id,
                state=state(each),
                start=self._times.of_record(0, each.booking.start_ms),
                end=self._times.of_record(0, each.booking.end_ms),
                sensors=latest._set(each.booking.sensors, VIEW_RANGES),
                region=each.booking.region,
                planned=self._signature(each.planned),
                ended=self._signature(each.ended) if each.ended else None,
            )
            for each in listed
        ]

    def _signature(self, deed: Deed) -> models.Signature:
        return models.Signature(self.time(max(deed.round, 0)), deed.operator, deed.comment)

    def batteries(self, episodes: Episodes) -> models.Batteries:
        timers = episodes.progress.tracker.timers.get("low_battery", [])
        return models.Batteries(
            reported=episodes.progress.charged,
            low=sum(stop - start for start, stop, _ in timers),
            low_share=(PARTS - LOW_PARTS) / PARTS,
            lowest=list(map(self.of(episodes.site).battery, episodes.lowest_charges(LOWEST_BATTERIES))),
        )

    def battery(self, charge: Charge) -> models.Battery:
        share = (PARTS - charge.parts) / PARTS
        left_mah = round(share * self._site.battery.capacity_mah, 9)
        place = self.places([charge.sensor])[0]
        return models.Battery(place, share, left_mah, charge.round, self.time(charge.round))

    def _reading(self, origin: Rise) -> tuple[models.ChannelInfo, models.Outlier] | tuple[None, None]:
        if origin.reading is None:
            return None, None
        sensor, value, distance, certain = origin.reading
        then = self.under(origin.revision)
        index = int(then._site.channel_of[sensor])
        units = then._units(index, value), then._units(index, distance)
        return then.channels[index], models.Outlier(then._site.names[sensor], *units, certain)

    def _escalation(self, event: Happening | None) -> models.Escalation | None:
        if event is None:
            return None
        settings, reading = self._reading(event.rise)
        return models.Escalation(event.round, self.time(event.round), reading, settings) if reading else None

    def _action(self, deed: Deed) -> models.Action:
        round, operator, comment, rounds = deed
        until = (round + rounds, self._times.expected(round + rounds, round)) if rounds else (None, None)
        return models.Action(change_of(rounds), round, self.time(round), operator, comment, *until)
