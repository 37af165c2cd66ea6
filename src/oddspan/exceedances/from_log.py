"""Files a log's rounds and late verdicts in a register, a batch at a time."""

from collections.abc import Callable, Iterator
from fractions import Fraction
from functools import cache, lru_cache, partial
from typing import Final

import numpy as np
from msgspec import structs

from oddspan.alarms.reading import ReadableLog, first_notes, first_rounds
from oddspan.api.exceedances import Exceedance
from oddspan.api.times import Times
from oddspan.api.views import Views
from oddspan.exceedances.register import Register, packed, unpacked
from oddspan.exceedances.rule import (
    ALL,
    NO_ROUND,
    RECENT_ROUNDS,
    Burst,
    LimitVerdict,
    Overrun,
    OverrunFinder,
    Pacing,
    Passing,
    bits_of,
)
from oddspan.exceedances.shown import shown
from oddspan.log.decision import Decision, count_of, has_breaches, ranges, time_of
from oddspan.log.late import encoded_verdict, is_verdict, verdict_of
from oddspan.log.values import value_columns
from oddspan.site.due import slow_stretches
from oddspan.site.history import History
from oddspan.site.model import Site

_CACHED_REVISIONS: Final = 4


class LogExceedances:
    """For one thread at a time."""

    def __init__(self, log: ReadableLog, history: Callable[[], History], times: Times, views: Views) -> None:
        self._log, self._history, self._times, self._views = log, history, times, views
        self._pacing: Callable[[Site], Pacing] = lru_cache(_CACHED_REVISIONS)(_pacing)

    def advance(self, register: Register, rounds: int, notes: int) -> bool:
        """Takes one batch of a log that has so many rounds and notes. Returns whether all are filed."""
        if not self._is_followed_by(register, rounds, notes):
            register.clear()
        read, sites = register.read, self._history().sites
        if (read.rounds, read.notes) == (rounds, notes):
            return True
        wanted = range(read.rounds, rounds), range(read.notes, notes)
        if not any(channel.limits for site in sites for channel in site.channels):
            wanted = wanted[0][-RECENT_ROUNDS:], wanted[1][-1:]
        finder = OverrunFinder(read.times_ms, [unpacked(each, Overrun) for each in read.held])
        overruns = list[Overrun]()
        for entry in first_rounds(self._log, wanted[0]):
            if finder.held or has_breaches(entry.body):
                decision = Decision.decode(entry.body, explained=False)
                site = sites[decision.revision].side()
                overruns += finder.take_round(
                    self._limit_verdict(decision, site, entry.round), self._pacing(site)
                )
            else:
                finder.pass_over(self._times.ms(entry.round, time_of(entry.body)))
            read = structs.replace(read, rounds=entry.round + 1, round_digest=entry.digest)
        for note in first_notes(self._log, wanted[1]):
            if is_verdict(note) and has_breaches(encoded_verdict(note)):
                site = sites[(verdict := verdict_of(note)).revision].side(verdict.fed)
                overruns += finder.take_late(self._limit_verdict(verdict, site, NO_ROUND), self._pacing(site))
            read = structs.replace(read, notes=note.number + 1, note_digest=note.digest)
        held = list(map(packed, finder.held))
        register.file(overruns, structs.replace(read, times_ms=finder.times_ms, held=held))
        return (read.rounds, read.notes) == (rounds, notes)

    def shown(self, burst: Burst, most_members: int | None = None) -> Exceedance:
        name = self._history().site.names.__getitem__
        return shown(burst, name, lambda revision: self._views.under(revision).channels, most_members)

    def _is_followed_by(self, register: Register, rounds: int, notes: int) -> bool:
        """Whether that was made from a beginning of this log."""
        read = register.read
        if read.rounds > rounds or read.notes > notes:
            return False
        last_round = first_rounds(self._log, range(read.rounds)[-1:])
        last_note = first_notes(self._log, range(read.notes)[-1:])
        digests = (b"".join(each.digest for each in last) for last in (last_round, last_note))
        return [*digests] == [read.round_digest, read.note_digest]

    def _limit_verdict(self, verdict: Decision, site: Site, round: int) -> LimitVerdict:
        is_exact = verdict.status in ("complete", "partial")
        unread = bits_of(ranges((), [*verdict.unreached, *verdict.no_reading])) if is_exact else ALL
        time_ms = self._times.ms(verdict.round, verdict.time_ms)
        return LimitVerdict(time_ms, round, verdict.revision, list(_passings(verdict, site)), unread)


def _passings(verdict: Decision, site: Site) -> Iterator[Passing]:
    """A list has the values of only its furthest sensors. A feed saves the others', and so does a watch."""
    saved = cache(partial(value_columns, verdict))
    for channel, own in zip(site.channels, verdict.channels, strict=False):
        for limit, sensors, furthest in own.beyond:
            if count_of(sensors) > len(furthest):
                known, steps = saved()
                is_beyond = np.searchsorted(np.ravel(sensors), known, "right") % 2 == 1
                furthest = [*zip(known[is_beyond].tolist(), steps[is_beyond].tolist(), strict=True)]
            times, over = _step(channel.resolution)
            values = [(sensor, value * times / over) for sensor, value in furthest]
            yield Passing(channel.name, channel.unit, limit, bits_of(sensors), values)


@lru_cache
def _step(resolution: float) -> tuple[int, int]:
    return Fraction(str(resolution)).as_integer_ratio()


def _pacing(site: Site) -> Pacing:
    """Asking a site for its interval can read its whole readings file."""
    slow = slow_stretches(site)
    return Pacing.of(site.alarms.off_rounds, site.round_seconds, site.interval_s if slow else 0, slow)
