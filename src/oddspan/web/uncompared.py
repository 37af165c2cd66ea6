"""Finds, in the saved verdicts, the sensors that keep reporting but are never compared with any others.

Unless a feed saves every value, a reading is compared only within its own round. So where slow sensors report
in turn, their channel can be `too_few` for ever, and `due_seconds` excuses those that are missing.

A late logger may yet bring the others. So a sensor is named only once more than k of its channel have
reported since its first reading that was not compared.
"""

import asyncio
from collections.abc import Iterator
from contextlib import suppress
from functools import lru_cache
from typing import Final, NamedTuple

import numpy as np

from oddspan.alarms.chronology import Covered
from oddspan.alarms.peers import has_every_value
from oddspan.alarms.stretches import is_among, value_at, without
from oddspan.api.backend import Backend
from oddspan.api.following import follow_log
from oddspan.api.watch import StatusWatch
from oddspan.log.database import StoreError
from oddspan.log.decision import Decision, members
from oddspan.log.late import verdict_of
from oddspan.log.values import sensors_with_values
from oddspan.site.due import slow_stretches
from oddspan.site.model import Site
from oddspan.words import first_few

_INTERVALS: Final = 3
"""Of a channel's slowest sensor. An outage that takes one of its readings leaves a shorter wait than this."""
_LOOK_BACK: Final = 12_000
"""The most verdicts of each kind that a start reads. With rounds of 30 s, that serves daily readings."""
_AT_ONCE: Final = 32
_NAMED: Final = 6


class _Uncompared(NamedTuple):
    """A sensor's readings since it was last compared."""

    clock: int
    tick: int
    """Of the newest."""
    waited: int
    """The rounds between them. A gap counts as no more than the sensor's interval."""
    saved_at: int
    """The log's length in rounds at the last."""
    since: int
    """How many verdicts had been taken before the first."""


class UncomparedSensors:
    def __init__(self, backend: Backend, watch: StatusWatch) -> None:
        self._backend, self._watch = backend, watch
        self._rounds = self._late = 0
        self._sensors: dict[int, _Uncompared] = {}
        self._taken, self._read_in = 0, np.zeros(0, np.int64)
        """How many verdicts it has taken; and by sensor, how many up to the last with its reading."""
        self._waited: dict[int, int] = {}
        """As of the last time that it had read the whole log. The event loop reads only this."""

    def warnings(self, site: Site) -> dict[str, str]:
        """By channel."""
        found = {}
        for index, patience in _patience(site).items() if self._waited else ():
            channel = site.channels[index]
            names = [
                site.names[sensor]
                for sensor, waited in sorted(self._waited.items())
                if waited >= patience
                and is_among(sensor, site.measuring)
                and site.channel_of[sensor] == index
            ]
            if names:
                found[channel.name] = (
                    f"channel {channel.name} cannot alarm by its threshold on {first_few(names, _NAMED)}: "
                    "their latest readings were all in rounds with too few readings to compare. "
                    f"Have more than k = {channel.k} of its sensors record at the same times"
                )
        return found

    async def run(self) -> None:
        await follow_log(self._watch, "find the sensors that go uncompared", self._catch_up)

    async def _catch_up(self) -> None:
        if not self._backend.site.settings.readings.due_seconds:
            return
        rounds, late = self._watch.rounds, self._watch.status.late
        while (self._rounds, self._late) != (rounds, late):
            await asyncio.to_thread(self._advance, self._backend.site, rounds, late)
        self._waited = await asyncio.to_thread(self._waited_in_vain, self._backend.site)

    def _waited_in_vain(self, site: Site) -> dict[int, int]:
        found, read_in = {}, self._read_in[: site.sensors]
        for index in _patience(site):
            sensors = np.flatnonzero(site.channel_of[: len(read_in)] == index)
            enough = np.sort(read_in[sensors])[::-1][site.channels[index].k :].max(initial=0)
            for sensor in self._sensors.keys() & sensors.tolist():
                found[sensor] = self._sensors[sensor].waited * (self._sensors[sensor].since < enough)
        return found

    def _advance(self, site: Site, rounds: int, late: int) -> None:
        """Takes one batch, on the way to so many rounds and late verdicts."""
        memory = 2 * max(_patience(site).values(), default=0)
        back = min(memory, _LOOK_BACK)
        if not (0 <= rounds - self._rounds <= back and 0 <= late - self._late <= back):
            self._rounds, self._late, self._sensors = max(rounds - back, 0), max(late - back, 0), {}
        sites = self._backend.history().sites
        for saved_at, verdict in self._verdicts(rounds, late):
            if verdict is None:
                self._sensors = {}  # It may have compared any of them.
            elif saved_at >= rounds - back and not verdict.fed:
                self._take(verdict, sites[verdict.revision].side(), saved_at)
        self._sensors = {n: each for n, each in self._sensors.items() if each.saved_at >= rounds - memory}

    def _verdicts(self, rounds: int, late: int) -> Iterator[tuple[int, Decision | None]]:
        """The next few in the log's order, each with the rounds before it. None is an unreadable one."""
        for _ in range(_AT_ONCE):
            if self._late < late:
                saved_at, verdict = self._rounds, None
                with suppress(StoreError):
                    for note in self._backend.late(self._late, 1):
                        saved_at, verdict = note.rounds_before, verdict_of(note)
                if saved_at <= self._rounds or self._rounds == rounds:
                    self._late += 1
                    yield saved_at, verdict
                    continue
            if self._rounds < rounds:
                verdict = None
                with suppress(StoreError):
                    for entry in self._backend.rounds(self._rounds, 1):
                        verdict = Decision.decode(entry.body, explained=False)
                self._rounds += 1
                yield self._rounds - 1, verdict

    def _take(self, verdict: Decision, site: Site, saved_at: int) -> None:
        covered, slow = Covered.by(verdict, site), slow_stretches(site)
        if has_every_value(verdict, len(sensors_with_values(verdict)), site):
            covered = covered._replace(judged=covered.read)
        self._sensors = {n: each for n, each in self._sensors.items() if not is_among(n, covered.judged)}
        for sensor in members(without(covered.read, covered.judged)):
            tick, waited, since = verdict.tick, 0, self._taken
            if before := self._sensors.get(sensor):
                waited, since = before.waited, before.since
                if before.clock == verdict.clock:
                    tick = max(tick, before.tick)
                    waited += min(tick - before.tick, value_at(sensor, slow) or 1)
            self._sensors[sensor] = _Uncompared(verdict.clock, tick, waited, saved_at, since)
        self._taken += 1
        self._read_in = np.pad(self._read_in, (0, max(site.sensors - len(self._read_in), 0)))
        for start, stop in covered.read:
            self._read_in[start:stop] = self._taken


@lru_cache(4)
def _patience(site: Site) -> dict[int, int]:
    """The rounds to wait, for each channel that has slow sensors, a threshold and more than k sensors."""
    slowest = np.zeros(len(site.channels), np.int64)
    for start, stop, pace in slow_stretches(site.side()):
        np.maximum.at(slowest, site.channel_of[start:stop], pace)
    return {
        index: max(_INTERVALS * pace, site.alarms.unreached_rounds)
        for index, (channel, pace) in enumerate(zip(site.channels, slowest.tolist(), strict=True))
        if pace and channel.threshold_steps is not None and site.channel_sizes[channel.name] > channel.k
    }
