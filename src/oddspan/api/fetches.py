"""Snapshots and fetched histories, read from the log."""

from bisect import bisect_left
from collections import Counter
from collections.abc import Iterable, Sequence
from dataclasses import asdict
from functools import cache, lru_cache
from typing import Any, Final, Protocol, cast

import numpy as np
from numpy.typing import ArrayLike, NDArray

from oddspan.api.backend import Unavailable
from oddspan.api.fetched import (
    WHY,
    Asked,
    FetchedHistory,
    Lack,
    PastValue,
    Reason,
    Snapshot,
    SnapshotReading,
    State,
)
from oddspan.api.views import Views
from oddspan.log.decision import Decision, Ranges, members, revision_of, time_of
from oddspan.log.fetches import Pieces, Request, fetch_in, pieces_of
from oddspan.log.late import LATE, verdict_of
from oddspan.log.record import Note, RoundRecord
from oddspan.log.values import Value, values_of
from oddspan.protocol.recorded import NoValue, RecordedSample, RecordedSpan, decode_samples, hour_rounds
from oddspan.site.model import Site, within

_USUAL_ROUNDS: Final = 19
"""For so long it waits for a sensor that has gone out of reach since the round, and for the last few."""
_FEW_PART: Final = 200
"""One in so many may still deliver its readings while neither its parent nor a parcel gets through to it."""
_RETURN_ROUNDS: Final = 10
"""After the round, for one that was unreached in it. Most are back by then."""
_STALLED_ROUNDS: Final = 30
"""After so many without a reply, all that have yet to answer count as out of reach."""


class FetchLog(Protocol):
    def rounds(self, first: int, limit: int) -> Sequence[RoundRecord]: ...

    def notes(self, first: int, limit: int) -> Sequence[Note]: ...

    def notes_named(self, prefix: str) -> Sequence[int]: ...


def _lacks(reasons: Iterable[Reason | None]) -> tuple[State, list[Lack]]:
    counts = Counter(reasons)
    state: State = "fetching" if counts["pending"] else "waiting" if counts["unreached"] else "done"
    return state, [Lack(reason, counts[reason], why) for reason, why in WHY.items() if counts[reason]]


def _among(sensors: ArrayLike, some: Ranges) -> NDArray[np.bool_]:
    return within(np.array(some, np.int64).ravel(), sensors)


def _regauged(sites: Sequence[Site], sensors: list[int], revisions: tuple[int, int]) -> set[int]:
    """Those that read otherwise under one of these revisions than under the other."""
    changed = set[int]()
    for site in sites[min(revisions) + 1 : max(revisions) + 1]:
        known = np.array([each for each in sensors if each < site.sensors], np.int64)
        changed.update(known[site.regauged(known)].tolist())
    return changed


def _judged(sample: RecordedSample, is_outdated: bool) -> int | Reason:
    """Whether a gauge gives a reading depends on its calibration, as its value does."""
    if is_outdated and (sample.value is NoValue.NO_READING or not isinstance(sample.value, NoValue)):
        return "outdated"
    return cast(Reason, sample.value.name.lower()) if isinstance(sample.value, NoValue) else sample.value


class FetchViews:
    """Of a log with so many saved `rounds`. For worker threads."""

    def __init__(self, log: FetchLog, views: Views, sites: Sequence[Site], rounds: int) -> None:
        self._log, self._views, self._sites, self._newest = log, views, sites, rounds - 1
        self._decision = lru_cache(2)(self._read_decision)

    def requests(self, prefix: str, part: slice = slice(None)) -> list[Request]:
        """Those whose ids begin so, in the order of their ids."""
        return [each for each in self._fetches(prefix, part) if isinstance(each, Request)]

    def _fetches(self, prefix: str, part: slice = slice(None)) -> list[Request | Pieces | None]:
        numbers = self._log.notes_named(prefix)[part]
        return [fetch_in(note) for number in numbers for note in self._log.notes(number, 1)]

    def _entries(self, first: int, count: int) -> Sequence[RoundRecord]:
        if len(entries := self._log.rounds(first, count)) < count:
            raise Unavailable("this station is copying its log again")
        return entries

    def _read_decision(self, round: int) -> Decision:
        return Decision.decode(self._entries(round, 1)[0].body, explained=False)

    def asked(self, request: Request) -> Asked:
        time, who = self._views.time, (request.alarm, request.operator, request.comment)
        return Asked(request.round, time(request.round), request.asked, time(request.asked), *who)

    def _replies(self, request: Request) -> tuple[dict[tuple[int, int], bytes], dict[int, Reason]]:
        """What has come, by span and sensor; and for each sensor, why the rest has not."""
        came, last = dict[tuple[int, int], bytes](), request.asked
        notes = (each for each in self._fetches(pieces_of(request.id)) if isinstance(each, Pieces))
        for pieces in sorted(notes, key=lambda each: -each.round):
            came |= {(code, s): body for code, own in pieces.spans.items() for s, body in own.items()}
            last = max(last, pieces.round)
        is_overdue, asked = self._newest >= request.asked + _USUAL_ROUNDS, [*members(request.sensors)]
        left = len(request.spans) * np.count_nonzero(~_among(asked, request.known)) - len(came)
        is_stalled = self._newest >= last + _STALLED_ROUNDS or (is_overdue and left * _FEW_PART <= len(asked))
        usual: Reason = "unreached" if is_stalled else "pending"
        usual = "not_saved" if not request.spans else "unheard" if self._newest > request.until else usual
        reasons = dict.fromkeys(asked, usual)
        if usual == "pending" and self._newest >= request.round + _RETURN_ROUNDS:
            sensors = np.array(asked, np.int64)
            for round in (self._newest,) if is_overdue else (self._newest, request.round):
                sensors = sensors[_among(sensors, self._decision(round).unreached)]
            reasons.update(dict.fromkeys(sensors.tolist(), "unreached"))
        return came, reasons

    def _late_values(self, decision: Decision) -> dict[int, Value]:
        """Those that late verdicts on this round have saved, under its revision."""
        found, numbers = dict[int, Value](), sorted(self._log.notes_named(LATE))

        def follows(number: int) -> bool:
            return any(note.rounds_before > decision.round for note in self._log.notes(number, 1))

        for number in numbers[bisect_left(numbers, True, key=follows) :]:
            for late in map(verdict_of, self._log.notes(number, 1)):
                if (late.name, late.revision) == (decision.name, decision.revision):
                    found = values_of(late) | found
                    if late.status == "complete":
                        return found
        return found

    def snapshot(self, request: Request) -> Snapshot:
        """What the round itself has saved of a sensor stands, whatever has become of the sensor since."""
        decision, (came, reasons) = self._decision(request.round), self._replies(request)
        site, views = self._sites[decision.revision], self._views.under(decision.revision)
        sensors, saved, code = [*reasons], values_of(decision), RecordedSpan(request.round).code
        if not request.spans and decision.status != "complete":
            saved = self._late_values(decision) | saved
        if (order := site.order) is not None:
            sensors.sort(key=order.item)
        outdated = cache(lambda revision: _regauged(self._sites, sensors, (revision, decision.revision)))
        unreached, blank = (
            _among(sensors, own).tolist() for own in (decision.unreached, decision.no_reading)
        )
        readings = []
        for sensor, is_unreached, is_blank in zip(sensors, unreached, blank, strict=True):
            found: int | Reason = "no_reading" if is_blank else reasons[sensor]
            if sensor in saved:
                found = saved[sensor].value
            elif not is_blank and (body := came.get((code, sensor))):
                (sample,) = decode_samples(body, 1)
                found = _judged(sample, sensor in outdated(sample.version))
            steps, reason = (0, found) if isinstance(found, str) else (found, None)
            channel, value, _ = views.in_units(Value(sensor, steps, None))
            lacked = is_unreached or decision.status == "refused"
            readings.append(
                SnapshotReading(site.names[sensor], None if reason else value, channel, lacked, reason)
            )
        state, lacking = _lacks(each.reason for each in readings)
        valued = [each.unreached for each in readings if not each.reason]
        return Snapshot(
            **self._head(request),
            revision=decision.revision,
            state=state,
            sensors=len(readings),
            values=len(valued),
            recovered=sum(valued),
            lacking=lacking,
            readings=readings,
        )

    def history(self, request: Request) -> FetchedHistory:
        (came, reasons), sensor = self._replies(request), request.sensors[0][0]
        hour, lacks = hour_rounds(self._sites[0].round_slots), list[Reason]()
        outdated = cache(lambda *revisions: bool(_regauged(self._sites, [sensor], revisions)))
        values: tuple[list[PastValue], list[PastValue]] = [], []
        for span in sorted(map(RecordedSpan.of, request.spans)):
            if not (body := came.get((span.code, sensor))):
                lacks += [reasons[sensor]] * span.length
                continue
            middles = range(span.first * hour + hour // 2, (span.first + span.length) * hour, hour)
            entries = [self._entries(n, 1)[0] for n in middles] if span.hourly else self._entries(*span[:2])
            for entry, sample in zip(entries, decode_samples(body, span.length), strict=True):
                revision = revision_of(entry.body)
                is_outdated = sensor >= self._sites[revision].sensors or outdated(revision, sample.version)
                if isinstance(found := _judged(sample, is_outdated), str):
                    lacks.append(found)
                    continue
                each = self._views.sensor_value(
                    entry.round, time_of(entry.body), revision, Value(sensor, found, None)
                )
                values[span.hourly].append(
                    PastValue(each.round, each.time, revision, each.channel, each.value)
                )
        state, lacking = _lacks(lacks)
        return FetchedHistory(
            **self._head(request),
            sensor=self._sites[-1].names[sensor],
            state=state,
            hour_rounds=hour,
            lacking=lacking,
            readings=values[False],
            medians=values[True],
        )

    def _head(self, request: Request) -> dict[str, Any]:
        return asdict(self.asked(request))
