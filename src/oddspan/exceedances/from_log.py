"""Files a log's rounds and late verdicts in a register, a batch at a time."""

from collections.abc import Callable, Iterator, Sequence
from fractions import Fraction
from functools import cache, lru_cache, partial
from typing import Final

import numpy as np
from msgspec import structs

from oddspan.alarms.chronology import Covered
from oddspan.alarms.reading import ReadableLog, first_notes, first_rounds
from oddspan.api.exceedances import Exceedance
from oddspan.api.times import Times
from oddspan.api.views import Views
from oddspan.exceedances.register import Register
from oddspan.exceedances.rule import NO_ROUND, RECENT_STEPS, Burst, LimitVerdict, Pacing, Passing, bits_of
from oddspan.exceedances.shown import shown
from oddspan.log.decision import Decision, count_of
from oddspan.log.late import is_verdict, verdict_of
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
        limited = [any(channel.limits for channel in site.channels) for site in sites]
        if not any(limited):
            wanted = wanted[0][-RECENT_STEPS - 1 :], wanted[1][-1:]
        verdicts = list[LimitVerdict]()
        for entry in first_rounds(self._log, wanted[0]):
            verdict = Decision.decode(entry.body, explained=False)
            steps = read.steps.then(self._times.ms(entry.round, verdict.time_ms), verdict.tick)
            verdicts.append(self._limit_verdict(verdict, sites, entry.round, steps.shortest_ms))
            read = structs.replace(read, rounds=entry.round + 1, round_digest=entry.digest, steps=steps)
        for note in first_notes(self._log, wanted[1]):
            if is_verdict(note):
                verdicts.append(self._limit_verdict(verdict_of(note), sites, NO_ROUND))
            read = structs.replace(read, notes=note.number + 1, note_digest=note.digest)
        # Those from before the first limit count nowhere, as a station passes over them until it has one.
        register.file((each for each in verdicts if any(limited[: each.revision + 1])), read)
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

    def _limit_verdict(
        self, verdict: Decision, sites: Sequence[Site], round: int, step_ms: int = 0
    ) -> LimitVerdict:
        site = (whole := sites[verdict.revision]).side(verdict.fed)
        lanes = {channel.name: lane for channel, lane in zip(whole.channels, whole.lanes, strict=True)}
        passings, read = list(_passings(verdict, site, lanes)), bits_of(Covered.by(verdict, site).read)
        time_ms = self._times.ms(verdict.round, verdict.time_ms)
        return LimitVerdict(time_ms, round, verdict.revision, passings, read, self._pacing(site), step_ms)


def _passings(verdict: Decision, site: Site, lanes: dict[str, int]) -> Iterator[Passing]:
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
            yield Passing(channel.name, lanes[channel.name], channel.unit, limit, bits_of(sensors), values)


@lru_cache
def _step(resolution: float) -> tuple[int, int]:
    return Fraction(str(resolution)).as_integer_ratio()


def _pacing(site: Site) -> Pacing:
    """Asking a site for its interval can read its whole readings file."""
    slow = slow_stretches(site)
    return Pacing.of(site.alarms.off_rounds, site.round_seconds, site.interval_s if slow else 0, slow)
