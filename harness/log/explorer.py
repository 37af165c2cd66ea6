"""Every order of events for the real `Replica`, up to small bounds.

At any moment any station may campaign, propose, learn the next saved record, or restart with its own disk, an
empty one, or a copy made at any earlier moment. Any station's present report may reach any other, or never.
A few reports may also be held back, to arrive any number of times at any later moment. No timer is modelled,
as no rule depends on one. Resigning is left out too: it only takes moves away until the next campaign, which
is allowed here from any role.

In every state, all stations have saved beginnings of one log, and each record of it is on two disks, less one
for a station that has lost data and not caught up.

One reduction keeps the count down. An echo is read only by a station that is recovering or campaigning, and
only to compare it with its present stamp, so echoes that can never again match are blanked.
"""

from collections import deque
from dataclasses import dataclass
from functools import cache
from itertools import permutations
from typing import NamedTuple

from oddspan.log.record import LogHead
from oddspan.log.replica import Replica, Role, State


@dataclass(frozen=True)
class Bounds:
    stations: int = 3
    campaigns: int = 2
    records: int = 1
    restarts: int = 0
    """With the station's own disk."""
    wipes: int = 0
    rollbacks: int = 0
    held: int = 0
    """Reports that are delayed past a change of their sender."""
    lost_at_once: int = 1


class Violation(AssertionError):
    pass


class _Local(NamedTuple):
    index: int
    state: State
    role: Role
    start: int
    echoes: tuple
    answers: tuple


class _Table(list):
    """Numbers each distinct value, so that a state of the cluster is a few small integers."""

    def __init__(self):
        self._numbers = {}

    def number(self, value):
        if value not in self._numbers:
            self._numbers[value] = len(self)
            self.append(value)
        return self._numbers[value]


class Explorer:
    def __init__(self, bounds, replica=Replica, reduce=True):
        self.bounds, self._class, self._reduce = bounds, replica, reduce
        self._locals, self._reports, self._logs, self._disks = _Table(), _Table(), _Table(), _Table()
        self.transitions = 0
        self.longest_log = 0
        for name in (
            "_act",
            "_report",
            "_blank_echo",
            "_waits_for",
            "_extend",
            "_holds",
            "_disk",
            "_proposals",
        ):
            setattr(self, name, cache(getattr(self, name)))

    def run(self):
        """The number of states. Raises Violation with a shortest path to a bad one."""
        b = self.bounds
        stations = tuple(
            self._locals.number(_Local(index, State(), Role.FOLLOWER, 0, (), ()))
            for index in range(b.stations)
        )
        left = (b.campaigns, b.restarts, b.wipes, b.rollbacks)
        first = (stations, self._logs.number(()), (), (), None, left)
        parents, queue = {first: None}, deque([first])
        while queue:
            world = queue.popleft()
            for event, after in self._moves(world):
                self.transitions += 1
                if after not in parents:
                    parents[after] = world
                    queue.append(after)
                    if fault := self._fault(after):
                        raise Violation(f"{fault}, after {event}:\n" + self._path(parents, after))
        return len(parents)

    def _moves(self, world):
        stations, log, lost, held, copy, left = world
        campaigns, restarts, wipes, rollbacks = left
        for sender, receiver in permutations(range(len(stations)), 2):
            letter = (sender, receiver, self._report(stations[sender], receiver))
            yield ("deliver", sender, receiver), self._after(world, receiver, ("receive", sender, letter[2]))
            if len(held) < self.bounds.held and letter not in held:
                yield (
                    ("hold", sender, receiver),
                    (stations, log, lost, tuple(sorted((*held, letter))), copy, left),
                )
        for sender, receiver, report in held:
            yield (
                ("deliver late", sender, receiver),
                self._after(world, receiver, ("receive", sender, report)),
            )
        for index, local in enumerate(stations):
            known = self._locals[local]
            if known.state.saved.size < len(self._logs[log]):
                yield ("learn", index), self._after(world, index, ("learn", log))
            for bodies in self._proposals(local):
                yield ("propose", index, bodies), self._after(world, index, ("propose", bodies))
            if campaigns and known.role is not Role.RECOVERING:
                spent = (*world[:5], (campaigns - 1, restarts, wipes, rollbacks))
                yield ("campaign", index), self._after(spent, index, ("campaign",))
            if restarts:
                spent = (*world[:5], (campaigns, restarts - 1, wipes, rollbacks))
                yield ("restart", index), self._after(spent, index, ("restart", self._disk(local)))
            if rollbacks and copy is None:
                yield ("copy disk", index), (stations, log, lost, held, (index, self._disk(local)), left)
            also_lost = tuple(sorted({*lost, index}))
            if len(also_lost) > self.bounds.lost_at_once:
                continue
            if wipes:
                spent = (stations, log, also_lost, held, copy, (campaigns, restarts, wipes - 1, rollbacks))
                yield (
                    ("wipe", index),
                    self._after(spent, index, ("restart", self._disks.number(State(lost=True)))),
                )
            if copy and copy[0] == index:
                spent = (stations, log, also_lost, held, None, (campaigns, restarts, wipes, rollbacks - 1))
                yield ("roll back", index), self._after(spent, index, ("restart", copy[1]))

    def _after(self, world, index, action):
        stations, log, lost, held, copy, left = world
        local, records = self._act(stations[index], action)
        if local == stations[index]:
            return world
        stations = (*stations[:index], local, *stations[index + 1 :])
        if records:
            log = self._extend(log, records)
        if index in lost and self._locals[local].role is not Role.RECOVERING:
            lost = tuple(other for other in lost if other != index)
        if self._reduce:
            waits = tuple(map(self._waits_for, stations))
            stations = tuple([self._blank_echo(each, waits) for each in stations])
        return stations, log, lost, held, copy, left

    def _act(self, local, action):
        replica = self._thaw(local)
        match action:
            case ("receive", sender, report):
                replica.receive(sender, self._reports[report])
            case ("learn", log):
                replica.learn((self._logs[log][replica.state.saved.size],))
            case ("campaign",):
                replica.resign()
                replica.campaign()
            case ("propose", bodies):
                records = ()
                for body in bodies:
                    records += (replica.state.saved.after(records).next_round(body),)
                replica.propose(records)
            case ("restart", disk):
                replica = self._class(replica.index, replica.stations, self._disks[disk], replica.start + 1)
        tables = (tuple(sorted(table.items())) for table in (replica.echoes, replica.answers))
        frozen = _Local(replica.index, replica.state, replica.role, replica.start, *tables)
        records = tuple(replica.drain())
        return self._locals.number(frozen), records and (self._logs.number(records),)

    def _thaw(self, local):
        known = self._locals[local]
        replica = self._class(known.index, self.bounds.stations, known.state, known.start)
        replica.role, replica.echoes, replica.answers = known.role, dict(known.echoes), dict(known.answers)
        return replica

    def _proposals(self, local):
        """A record that nobody else would propose; and, where two fit, one that every leader might."""
        replica = self._thaw(local)
        room = self.bounds.records - replica.state.saved.size if replica.can_propose else 0
        own = f"{replica.state.term}.{replica.start}".encode()
        return [[], [(own,)], [(own,), (b"same",), (b"same", own)]][min(room, 2)]

    def _report(self, local, receiver):
        return self._reports.number(self._thaw(local).report(receiver))

    def _disk(self, local):
        return self._disks.number(self._locals[local].state)

    def _waits_for(self, local):
        known = self._locals[local]
        if known.role is Role.CANDIDATE:
            return known.start, known.state.term
        return (known.start, None) if known.role is Role.RECOVERING else None

    def _blank_echo(self, local, waits):
        known = self._locals[local]
        echoes = tuple(
            (peer, stamp if waits[peer] == stamp else stamp._replace(term=-1))
            for peer, stamp in known.echoes
            if waits[peer] in (stamp, (stamp.start, None))
        )
        return self._locals.number(known._replace(echoes=echoes))

    def _extend(self, log, records):
        """The log with whatever part of these records is new. A fork is left for `_fault` to find."""
        old = self._logs[log]
        new = tuple(record for record in self._logs[records[0]] if record.round >= len(old))
        self.longest_log = max(self.longest_log, len(old + new))
        return self._logs.number(old + new)

    def _holds(self, local, log):
        """How many of the log's records this station has on disk, or None if it has saved something else."""
        state, records = self._locals[local].state, self._logs[log]
        if LogHead().after(records[: state.saved.size]) != state.saved:
            return None
        proposed = state.proposal.records if state.proposal else ()
        return state.saved.size + sum(record in records for record in proposed)

    def _fault(self, world):
        stations, log, lost = world[:3]
        holds = [self._holds(local, log) for local in stations]
        if None in holds:
            return f"station {holds.index(None)} has saved another log"
        holders = sum(held == len(self._logs[log]) for index, held in enumerate(holds) if index not in lost)
        if holders < max(2 - len(lost), 1) and len(lost) < len(stations):
            return f"a saved record is on {holders} sound disks"
        return None

    def _path(self, parents, world):
        events = []
        while (parent := parents[world]) is not None:
            events.append(next(event for event, after in self._moves(parent) if after == world))
            world = parent
        return "\n".join(" ".join(map(str, event)) for event in reversed(events))
