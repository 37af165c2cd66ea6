"""What is fetched from sensors' histories, within which budgets, and what is still lacking. No I/O."""

from collections import defaultdict
from collections.abc import Iterable, Iterator, Sequence
from itertools import chain, islice
from typing import Final

from msgspec.structs import replace

from oddspan.alarms.events import Rise
from oddspan.alarms.growth import WIDER
from oddspan.alarms.stretches import common, is_among, without
from oddspan.errors import DecodeError, UserError
from oddspan.log.decision import Decision, count_of, members, ranges
from oddspan.log.fetches import HISTORY, OPERATOR, SNAPSHOT, Pieces, Request, histories_of, snapshot_id
from oddspan.log.values import sensors_with_values
from oddspan.protocol.recorded import (
    FETCHING_ROUNDS,
    KEPT_HOURS,
    SPAN_SAMPLES,
    RecordedSpan,
    decode_samples,
    hour_rounds,
    recent_rounds,
)
from oddspan.protocol.wire import Fetched, Wants
from oddspan.site.model import Site

BUDGETS: Final = {
    (HISTORY, "outlier"): (16, 32),
    (HISTORY, "limit"): (8, 16),
    (HISTORY, "stuck"): (4, 8),
    (HISTORY, OPERATOR): (60, 200),
    (SNAPSHOT, "limit"): (2, 4),
    (SNAPSHOT, OPERATOR): (12, 24),
}
"""The most in any hour, and in any day. Each cause has its own, so that a flood of one starves no other."""
_SLIGHT_SHARE: Final = 1 / 2
"""Of the outliers' budget, for those of severity 1. Too low a threshold must leave room for real damage."""
SNAPSHOT_SENSORS: Final = 60_000
"""The most in one. More replies in a round would keep a station from judging it."""
_GROUP_SENSORS: Final = 4
"""So many of those that share an alarm have their histories fetched."""
_SAME_EVENT_ROUNDS: Final = 20
"""An alarm fetches nothing that was asked for so few rounds before."""


def _until(round: int, site: Site) -> int:
    return round + recent_rounds(site.round_slots) + FETCHING_ROUNDS


def _spans(first: int, stop: int, hourly: bool) -> list[int]:
    """The newest first."""
    ends = range(stop, first, -SPAN_SAMPLES)
    return [RecordedSpan(start := max(first, end - SPAN_SAMPLES), end - start, hourly).code for end in ends]


def snapshot_request(
    decision: Decision, site: Site, newest: int, near: int | None, recorded: bool
) -> Request:
    """`site` is that round's. One that is too large gives the meshes around the sensor `near`."""
    sensors = site.side().measuring
    if count_of(sensors) > SNAPSHOT_SENSORS:
        if near is None or near >= site.sensors or (home := int(site.home_of([near])[0])) < 0:
            raise UserError(
                f"a snapshot holds at most {SNAPSHOT_SENSORS:,} sensors, so on this site it needs `near`:"
                " a sensor of the part that it is to show"
            )
        meshes = (site.members(row).tolist() for row in (home, *site.neighbour_gateways(home)))
        sensors = common(sensors, ranges(islice(chain.from_iterable(meshes), SNAPSHOT_SENSORS)))
    round, known = decision.round, ranges(sensors_with_values(decision), decision.no_reading)
    spans = [RecordedSpan(round).code] * recorded
    return Request(snapshot_id(round), round, sensors, spans, newest, _until(round, site), known)


def _is_grave(rise: Rise) -> bool:
    """Whether a sensor has newly passed `high_high` or `low_low`. If one has, the alarm shows it."""
    if not (excursion := rise.excursion):
        return False
    beyond = ranges((), (each for limit in WIDER for each in excursion.sensors.get(limit, ())))
    return (
        is_among(excursion.shown, beyond) if rise.escalated and excursion.shown is not None else bool(beyond)
    )


def _subjects(rise: Rise) -> list[int]:
    shown = [] if not rise.excursion or rise.excursion.shown is None else [rise.excursion.shown]
    others = () if rise.escalated else islice(members(rise.sensors), _GROUP_SENSORS)
    return [*dict.fromkeys([*shown, *others])][:_GROUP_SENSORS]


def _is_legible(code: int, body: bytes, site: Site) -> bool:
    try:
        return all(
            each.version <= site.revision for each in decode_samples(body, RecordedSpan.of(code).length)
        )
    except DecodeError:
        return False


class Fetches:
    def __init__(self) -> None:
        self._requests: dict[str, Request] = {}
        """Those of the last day, and a little more."""
        self._lacking: dict[str, dict[int, set[int]]] = {}
        """For each that is still open, the sensors by span."""
        self._given_up: set[str] = set()
        """Also the histories that have left out what such a one was to bring."""

    def take(self, note: Request | Pieces) -> None:
        """A note that it has had before changes nothing."""
        if isinstance(note, Pieces):
            before = self._lacking.get(note.request, {})
            left = {code: own.difference(note.spans.get(code, ())) for code, own in before.items()}
            self._lacking[note.request] = {code: own for code, own in left.items() if own}
        elif note.id not in self._requests:
            self._requests[note.id] = note
            asked = without(note.sensors, note.known)
            self._lacking[note.id] = {code: set(members(asked)) for code in note.spans if asked}
        self._lacking = {name: spans for name, spans in self._lacking.items() if spans}

    def expire(self, newest: int, site: Site) -> None:
        for name in [name for name in self._lacking if self._requests[name].until < newest]:
            self._given_up.add(name)
            if name.startswith(HISTORY):
                prefix = histories_of(self._requests[name].sensors[0][0])
                self._given_up.update(
                    each for each in self._requests if each.startswith(prefix) and each > name
                )
            del self._lacking[name]
        oldest = newest - 24 * hour_rounds(site.round_slots)
        self._requests = {name: each for name, each in self._requests.items() if each.until >= oldest}
        self._given_up &= self._requests.keys()

    def spent(self, kind: str, cause: str, round: int, site: Site, share: float = 1) -> str | None:
        """Which budget has no room for one more in that round, within that share of it, in words."""
        alike = (each for each in [*self._requests.values()] if each.cause == cause)
        rounds = [
            each.asked if cause == OPERATOR else each.round for each in alike if each.id.startswith(kind)
        ]
        for most, hours, words in zip(BUDGETS[kind, cause], (1, 24), ("an hour", "a day"), strict=True):
            if sum(each > round - hours * hour_rounds(site.round_slots) for each in rounds) >= share * most:
                return f"{most} in {words}"
        return None

    def _last(self, prefix: str) -> int:
        """The latest round of such a request, or one long before round 0."""
        alike = (each for each in [*self._requests.values()] if each.id.startswith(prefix))
        return max((each.round for each in alike if each.id not in self._given_up), default=-(2**40))

    def history_request(self, sensor: int, round: int, site: Site, newest: int) -> Request:
        """It leaves out what the last one asked for."""
        hour, known = hour_rounds(site.round_slots), max(0, self._last(histories_of(sensor)) + 1)
        spans = _spans(max(known, round + 1 - recent_rounds(site.round_slots)), round + 1, False)
        spans += _spans(max(known // hour, (round + 1) // hour - KEPT_HOURS), (round + 1) // hour, True)
        name = f"{histories_of(sensor)}{round:013}"
        return Request(name, round, [(sensor, sensor + 1)], spans, newest, _until(round, site))

    def requests_for(
        self, rises: Iterable[Rise], decision: Decision, site: Site, newest: int, recorded: bool
    ) -> Iterator[Request]:
        """For the alarms of one round, the worst first. `take` each request before the next is drawn."""
        round = decision.round
        for rise in sorted(rises, key=lambda rise: -rise.severity):
            cause, alarm = rise.alarm.kind, str(rise.alarm)
            if (HISTORY, cause) not in BUDGETS:
                continue
            is_taken = snapshot_id(round) in self._requests or any(
                each.alarm and each.id.startswith(SNAPSHOT) and abs(each.round - round) < _SAME_EVENT_ROUNDS
                for each in self._requests.values()
            )
            if _is_grave(rise) and not (is_taken or self.spent(SNAPSHOT, cause, round, site)):
                request = snapshot_request(
                    decision, site, newest, (*_subjects(rise), rise.sensors[0][0])[0], recorded
                )
                yield replace(request, cause=cause, alarm=alarm)
            share = _SLIGHT_SHARE if rise.reading and rise.severity == 1 else 1
            for sensor in _subjects(rise) if recorded else ():
                is_fresh = self._last(histories_of(sensor)) > round - _SAME_EVENT_ROUNDS
                if not (is_fresh or self.spent(HISTORY, cause, round, site, share)):
                    yield replace(self.history_request(sensor, round, site, newest), cause=cause, alarm=alarm)

    def pieces(self, offers: Sequence[Fetched], newest: int, site: Site) -> list[Pieces]:
        """What the gateways offer and the log lacks."""
        found = []
        for name, lacking in self._lacking.items():
            spans = defaultdict[int, dict[int, bytes]](dict)
            for offer in offers:
                for code in sorted(offer.keys() & lacking.keys()):
                    for sensor in sorted(offer[code].keys() & lacking[code]):
                        if _is_legible(code, body := offer[code][sensor], site):
                            spans[code][sensor] = body
            found += [Pieces(name, newest, dict(spans))] * bool(spans)
        return found

    def wants(self, site: Site) -> dict[int, Wants]:
        """By gateway."""
        found = defaultdict[int, Wants](dict)
        for lacking in self._lacking.values():
            for code, own in lacking.items():
                sensors = sorted(sensor for sensor in own if sensor < site.sensors)
                for sensor, row in zip(sensors, site.home_of(sensors).tolist(), strict=True):
                    found[row].setdefault(code, []).append(sensor)
        return dict(found)
