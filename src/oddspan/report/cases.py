"""A period's alarms as an owner reads them: a case for each outlying sensor, and for each other alarm."""

from bisect import bisect_left
from collections import defaultdict
from collections.abc import Iterable, Sequence
from dataclasses import dataclass
from functools import cached_property
from itertools import pairwise
from math import inf
from typing import Final, NamedTuple

from oddspan.api.intervals import seconds
from oddspan.api.models import Alarm, Event, Period, Place, Round, Works
from oddspan.exceedances.rule import WIDE
from oddspan.report.listings import Listing, Listings, Overshoot, thresholds_beyond
from oddspan.report.losses import ReportRoster

_NAMED: Final = 20
ACTING_ROUNDS: Final = 2
"""An action bears one of the last so many rounds before the next that is saved."""


class Group(NamedTuple):
    """`size` sensors, with the names and places of the first."""

    size: int
    names: list[str]
    places: list[Place]


@dataclass
class Case:
    events: list[Event]
    """Up to the period's end, of the alarms that were active in it or changed in it."""
    wanting: Group | None = None
    """Of an active alarm that sensors share, those that keep it so at the period's end, if that is known."""
    listing: Listing | None = None
    """Of an outlier's active alarm, the period's last."""
    still_listed: bool = False
    furthest: tuple[str, Overshoot] | None = None
    """Of a limit's active alarm, the sensor that is furthest beyond at the period's end."""
    unread: Sequence[str] = ()
    """Of a limit's active alarm, the sensors that raised it and gave no reading in the period."""
    limits_revised: bool = False
    """Of a limit's active alarm, whether its channel has other limits than when it last rose."""
    resettable: bool | None = None
    """Known only if the period reaches the present."""

    @property
    def awaits_reset(self) -> Event | None:
        """If it is active only because nobody has reset it, the event that says why."""
        since = max(self.rises[-1].round, self.listing.round if self.listing else 0)
        hidden = [
            each
            for each in self.events
            if each.change == "hidden" and each.number > self.rises[-1].number
            if self.resettable or each.round >= since
        ]
        holds = not (self.cleared or self.still_listed) and self.resettable is not False
        return hidden[-1] if hidden and holds else None

    @property
    def about_readings(self) -> bool:
        return self.worst.kind in ("outlier", "limit", "drift")

    @property
    def excess(self) -> tuple[bool, float]:
        """Whether it is beyond a wider limit, and by how many thresholds it last lay out.

        Its last rise tells, if the period's verdicts do not.
        """
        rise = self.shown
        if self.listing:
            return False, self.listing.thresholds
        for drift in rise.drifts[:1]:
            return False, abs(drift.value - drift.expected) / (drift.allowed or 1)
        if not (rise.beyond and rise.beyond.furthest and rise.settings):
            return False, 2.0 ** (rise.severity - 1)
        wide = any(limit in WIDE for limit in rise.beyond.sensors)
        then = wide, thresholds_beyond(rise.beyond.furthest.value, rise.settings)
        now = self.furthest[1].gravity if self.furthest else (False, 0)
        return max(now, then) if self.cleared or self.unread else now

    @cached_property
    def rises(self) -> list[Event]:
        return [each for each in self.events if each.change == "raised"]

    @property
    def alarms(self) -> int:
        return len({each.alarm for each in self.events})

    @cached_property
    def worst(self) -> Event:
        return max(self.rises, key=lambda each: each.severity)

    @property
    def shown(self) -> Event:
        """The rise that gives its severity: that of the alarm that stands, if one does."""
        return self.worst if self.cleared and self.worst.reading else self.rises[-1]

    @cached_property
    def cleared(self) -> Event | None:
        """None if it was still active at the period's end."""
        last = [each for each in self.events if each.change in ("raised", "cleared")][-1]
        return last if last.change == "cleared" else None

    @property
    def acknowledged(self) -> bool:
        """Since it last rose."""
        last = self.rises[-1]
        return any(
            e.change in ("acknowledged", "reset") and e.alarm == last.alarm and e.number > last.number
            for e in self.events
        )

    @cached_property
    def latest(self) -> Event:
        """Of its newest alarm."""
        return [each for each in self.events if each.alarm == self.rises[-1].alarm][-1]

    @property
    def disproved(self) -> bool:
        return self.latest.disproved

    @property
    def shelved(self) -> bool:
        """A drift's rise says how it stood when that was saved, which can be long after its date."""
        own = (each for each in self.events if each.alarm == self.latest.alarm)
        timely = [each for each in own if not (each.kind == "drift" and each.change == "raised")]
        return bool(timely) and timely[-1].shelved

    @property
    def unheeded(self) -> bool:
        return not (self.acknowledged or self.shelved)

    @cached_property
    def uncertain(self) -> bool:
        """No round proved the alarm that stands, or else any, against what unreached sensors might read."""
        lasts = {each.alarm: each for each in self.events}.values() if self.cleared else [self.latest]
        return all(each.uncertain for each in lasts)

    @cached_property
    def since(self) -> Event:
        """The first rise of its newest alarm."""
        return next(each for each in self.rises if each.alarm == self.latest.alarm)

    def active_in(self, rounds: range, start_s: float) -> int:
        """How many of its alarms. The others were only acted on."""
        ends = (each for each in self.events if each.change == "cleared")
        return self.alarms - sum(seconds(e.time) < start_s if e.fed else e.round < rounds.start for e in ends)

    @cached_property
    def actions(self) -> list[Event]:
        """One request that named several of its alarms shows once."""
        return list({each.action: each for each in self.events if each.action}.values())

    @cached_property
    def story(self) -> list[Event]:
        """Its actions, and each rise that came next after one, and so needed a new acknowledgement."""
        told = sorted([*self.actions, *self.rises], key=lambda each: each.number)
        return [each for before, each in pairwise(told) if each.action or before.action]


def cases(events: Iterable[Event], rounds: range, selected: Sequence[int], start_s: float) -> list[Case]:
    """`events` must have the period's alarms from their first rise to the period's end.

    `selected` are the period's own among `rounds`. The others lie outside it, where the log's times go back.
    """
    by_alarm: dict[str, list[Event]] = defaultdict(list)
    for each in events:
        if each.kind != "works":
            by_alarm[each.alarm].append(each)
    by_subject: dict[tuple[str, str], list[Event]] = defaultdict(list)
    for alarm, own in by_alarm.items():
        if own[0].change != "raised":  # Only an action on it is left.
            continue
        following = bisect_left(selected, own[0].round)
        passed = not own[0].fed and 0 < following < len(selected) and own[-1].round < selected[following]
        stands = not any(each.change == "cleared" for each in own)
        if stands or (_lies_in(own[-1], rounds, start_s) and not passed):
            by_subject[own[0].kind, own[0].reading.sensor if own[0].reading else alarm] += own
    return [Case(sorted(own, key=lambda each: each.number)) for own in by_subject.values()]


def at_the_end(
    found: list[Case],
    now: Iterable[Alarm],
    listings: Listings,
    last_heard: Sequence[Round | None],
    roster: ReportRoster,
) -> list[Case]:
    """Tells the active ones how they stand at the period's end, and returns all with the gravest first.

    There are alarms `now` only if the period reaches the present. `last_heard` has the mesh's round first.
    """
    listed, beyond = {each.id: each for each in now if not each.cleared}, dict(listings.beyond)
    active = sorted((case for case in found if not case.cleared), key=lambda case: -case.since.number)
    for case in active:
        if alarm := listed.get(case.since.alarm):
            case.resettable = alarm.resettable
        if reading := case.worst.reading:
            case.listing = listings.latest.get(reading.sensor)
            case.still_listed = reading.sensor in listings.lasting
        elif case.worst.kind == "limit":
            # Only the alarm knows whether a second record came after those that bear later times.
            beyond = _beyond_now(alarm, roster) | beyond if alarm else beyond
            _take_beyond(case, active, beyond, listings, roster)
        elif case.worst.kind != "drift":
            case.wanting = _wanting(case.since, alarm, last_heard[case.since.fed], roster)
    return sorted(found, key=_gravity)


def _beyond_now(alarm: Alarm, roster: ReportRoster) -> dict[str, Overshoot]:
    now, settings = alarm.beyond_now, alarm.value_settings or alarm.settings
    if not (now and now.limits and settings):
        return {}
    over = Overshoot(min(now.limits, key=len), None, settings)
    found = {place.name: over for place in roster.within(now.sensors.ranges)}
    if now.furthest:
        found[now.furthest.sensor] = over._replace(limit=max(now.limits, key=len), value=now.furthest.value)
    return found


def _take_beyond(
    case: Case, active: list[Case], beyond: dict[str, Overshoot], listings: Listings, roster: ReportRoster
) -> None:
    """A channel's newest alarm has all that are beyond its limits, but for those of its older alarms."""

    def raised_by(each: Case) -> set[str]:
        return {place.name for rise in each.rises for place in roster.within(rise.sensors.ranges)}

    channel, own = case.latest.channel, raised_by(case)
    older = (each for each in active if each.worst.kind == "limit" and each.since.number < case.since.number)
    theirs = set[str]().union(*map(raised_by, older))
    names = [
        name
        for name, over in beyond.items()
        if name in own or (over.settings.name == channel and name not in theirs)
    ]
    names.sort(key=lambda name: beyond[name].gravity, reverse=True)
    taken = {name: beyond.pop(name) for name in names}
    case.furthest = next(iter(taken.items()), None)
    then = case.rises[-1].settings
    case.unread = sorted(
        name for name in own - taken.keys() if not listings.was_read(name, bool(then and then.fed))
    )
    case.limits_revised = bool(then and roster.limits.get(then.name, then.limits) != then.limits)
    case.still_listed, shown = bool(names), names[:_NAMED]
    case.wanting = Group(len(names), shown, [roster.places[name] for name in shown if name in roster.places])


def acted_s(event: Event, stop: int) -> float:
    """The time of an action that came just before round `stop`, or minus infinity.

    One in a standstill comes long after its round. Any other goes by its round, unless it `is_dated`,
    since the log's times may have gone back.
    """
    return seconds(event.time) if event.action and event.round >= stop - ACTING_ROUNDS else -inf


def is_dated(event: Event) -> bool:
    """It goes by its time alone. Its round says only how far the mesh had come when it was saved."""
    return event.fed or (event.kind == "drift" and not (event.action or event.late))


def _lies_in(event: Event, rounds: range, start_s: float) -> bool:
    if is_dated(event):
        return seconds(event.time) >= start_s
    return event.round >= rounds.start or acted_s(event, rounds.start) >= start_s


def _gravity(case: Case) -> tuple[float | str, ...]:
    """Active before cleared, readings before absences, and proved before doubtful. Then the furthest out.

    Among equals the order is the dashboard's: new, standing, shelved, and then the newest first.
    """
    doubt = (
        bool(case.cleared),
        case.disproved,
        not case.about_readings,
        bool(case.awaits_reset),
        case.uncertain,
    )
    heed = case.shelved, case.acknowledged
    return *doubt, *(-each for each in case.excess), *heed, -case.since.round, case.since.alarm


def _wanting(
    rise: Event, listed: Alarm | None, last_heard: Round | None, roster: ReportRoster
) -> Group | None:
    """The sensors that keep a shared alarm active. It is `listed` only if the period reaches the present."""
    if listed:
        sensors = listed.sensors
        return Group(sensors.count, sensors.names, roster.within(sensors.ranges)[: len(sensors.names)])
    if rise.kind in ("low_battery", "stuck") or not (last_heard and roster.whole and rise.sensors.exact):
        return None
    places = roster.within(rise.sensors.ranges)
    if seconds(last_heard.time) >= seconds(rise.time) if rise.fed else last_heard.round >= rise.round:
        missing = {*last_heard.unreached, *last_heard.lost_relays}
        missing.update(last_heard.no_reading if rise.kind == "no_reading" else ())
        places = [place for place in places if place.name in missing]
    places, size = places[: len(rise.sensors.names)], len(places)
    return Group(size, [place.name for place in places], places)


class Booked(NamedTuple):
    """Works, with their events up to the period's end."""

    events: list[Event]
    dates: Period
    planned: Period | None
    """Their first dates, if the log's times have gone back and moved them."""


def works_in(events: Iterable[Event], listed: Iterable[Works], rounds: range, start_s: float) -> list[Booked]:
    """Those that changed in the period, or lasted beyond its start. An earlier version's run lists none."""
    by_works: dict[int, list[Event]] = defaultdict(list)
    for each in events:
        if each.works:
            by_works[each.works.id].append(each)
    present, found = {each.id: each for each in listed}, []
    for works_id, own in by_works.items():
        planned, dates, now = own[0].works, own[-1].works, present.get(works_id)
        assert planned and dates
        if now and own[-1].change == "works_planned":
            dates = Period(works_id, now.start, now.end)
        # Rounds decide, as times may have gone back. Only in a standstill before the period do times.
        if now is None or now.over_round == rounds.start:
            lasted = seconds(dates.end) > start_s
        elif now.over_round is None:
            lasted = now.state != "over" or seconds(dates.end) > start_s
        else:
            lasted = now.over_round > rounds.start
        moved = planned.start != dates.start or (len(own) == 1 and planned != dates)
        if lasted or _lies_in(own[-1], rounds, start_s):
            found.append(Booked(own, dates, planned if moved else None))
    return found
