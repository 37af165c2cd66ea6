"""Every order of events around an accepted loss, for the real tools, `Trust`, `Disks` and `Replica`.

It adds to explorer.py what an operator does once rounds may be gone. At any moment a station may be backed
up, or restart on an empty folder or on that backup. An operator may run `replace-station --accept-loss`
beside any stations that the command would be content with, or `promote` the backup or the copy. The stations
that the command did not hear run on, and one disk that it shut out may be started again.

The *truth* is the log that the stations serve. Only a command that says so may cut it, and never by a record
that it had at hand. A station that the command did not hear may go on serving what it has until it learns of
the loss, but it must save nothing new. No timer, delayed report, waiver or damage is modelled.
"""

from collections import deque
from functools import cache
from itertools import combinations, permutations
from pathlib import Path
from types import SimpleNamespace
from typing import NamedTuple
from unittest.mock import patch

from msgspec import Struct, msgpack, structs

from harness.log.explorer import Table, Violation, shortest_path
from oddspan.errors import LastingError, UserError
from oddspan.log import disks as disk_rules
from oddspan.log import tools
from oddspan.log.disks import Claim, Disks
from oddspan.log.election import Election
from oddspan.log.membership import Membership
from oddspan.log.messages import Chunk, Heartbeat
from oddspan.log.node import ReplicaNode
from oddspan.log.record import Identity, LogHead, LogRecord, Note
from oddspan.log.replica import FIRST_TERM, Replica, Role, Stamp, State
from oddspan.log.status import ReplicaStatus
from oddspan.log.store import Write
from oddspan.log.trust import Trust

COPY = "x"
_MET_S = 60
_CAMPAIGN = ("campaign",)


class RestoreBounds(NamedTuple):
    stations: str = "abc"
    has_copy: bool = False
    left_out: str = ""
    records: int = 2
    """Proposed in all, before and after a loss."""
    campaigns: int = 1
    backups: int = 0
    losses: int = 0
    """Of disks, one after another or at once."""
    replacements: int = 0
    promoted: str = ""
    """The stations that a promotion lists. The first gets the backup, unless it is the copy."""
    returns: int = 0
    """Of a disk that was shut out."""


class _Station(Struct, frozen=True, array_like=True):
    name: str
    start: int
    has_log: bool = False
    log: tuple[LogRecord, ...] = ()
    state: State = State(lost=True)
    disks: Disks = Disks()
    role: Role = Role.RECOVERING
    echoes: dict[str, Stamp] = {}
    answers: dict[str, State] = {}
    forked: frozenset[tuple[str, int]] = frozenset()
    is_unheard: bool = False
    """By the command that accepted the last loss."""

    def started(self, start, **more):
        return _Station(self.name, start, self.has_log, self.log, self.state, self.disks, **more)


class _World(NamedTuple):
    stations: tuple
    """By name, its number in the table, or None while it is off."""
    listed: str
    left: RestoreBounds
    truth: int
    last_loss: int = 0
    backup: int | None = None
    taken_out: int | None = None
    """The disk that may return."""

    def spending(self, what):
        return self._replace(left=self.left._replace(**{what: getattr(self.left, what) - 1}))


class _Folder:
    """What the tools and `Trust` ask of a store."""

    path = Path("folder", "log")

    def __init__(self, station, identity):
        self.station, self._identity = station, identity

    def open(self):
        return self._identity if self.station.has_log else None, self.station.state

    def disks(self):
        return self.station.disks

    def write(self, write):
        log, disks = (*self.station.log, *write.records), write.disks or self.station.disks
        self.station = structs.replace(self.station, has_log=True, log=log, state=write.state, disks=disks)

    def check(self, span):
        chain = [each for each in self.station.log if isinstance(each, Note) == (span.chain == "note")]
        return chain[span.first : span.first + span.limit]

    def may_continue(self, tip):
        return LogHead.origin(self._identity).after(self.station.log[: tip.size]) == tip

    def gaps(self):
        return ()

    def unfinished(self):
        return False

    def close(self):
        pass


class _Node(ReplicaNode):
    """It hears beats and takes chunks as a station does, but has no disk, queue or timer."""

    def __init__(self, station, identity, listed, trust):
        self.status, self._store = ReplicaStatus(station.name), _Folder(station, identity)
        self.set_stations(listed, {COPY} - {*listed})
        founders = identity.stations if station.has_log else tuple(listed)
        self._replica = replica = Replica(station.name, founders, station.state, station.start)
        replica.role, replica.echoes, replica.answers = station.role, {**station.echoes}, {**station.answers}
        self._trust = trust(replica, identity if station.has_log else None, station.disks, 0)
        self._trust.forked = {*station.forked}
        self._election, self._open = Election(replica, 0, lambda: 0), True
        self._repair = SimpleNamespace(transfer=self._store, gaps_of={}, lacking_placeholders=lambda _: None)

    def beat(self, peer):
        return Heartbeat(
            self._trust.identity, self._replica.report(peer), disks=self._trust.disks, listed=self._listed
        )

    def synced(self):
        """None if the station ends, as it has learnt that it was replaced."""
        replica, trust, before = self._replica, self._trust, self._store.station
        self._synced = Write(trust.identity, replica.state)
        try:
            self._refuse_if_replaced()
        except LastingError:
            return None
        held = trust.identity is not None, (*before.log, *replica.drain()), replica.state, trust.disks
        volatile = replica.role, replica.echoes, replica.answers, frozenset(trust.forked)
        return _Station(before.name, before.start, *held, *volatile, before.is_unheard)


class RestoreExplorer:
    def __init__(self, bounds, trust=Trust):
        self.bounds, self._trust = bounds, trust
        self.transitions = 0
        self.most_given_up = self.most_saved_anew = 0
        """Of records. With both above 0, a number has been used again."""
        self._names = "".join(sorted({*bounds.stations, *bounds.promoted, *COPY * bounds.has_copy}))
        self._identity = Identity("log", 0, "site", tuple(bounds.stations))
        self._encoded, self._logs, self._stations = Table(), Table(), []
        for name in "_act", "_waits_for", "_blank_echoes", "_restarted", "_replaced", "_agreed":
            setattr(self, name, cache(getattr(self, name)))

    def run(self):
        """The number of states. Raises Violation with a shortest path to a bad one."""
        first = self._first()
        parents, queue = {first: None}, deque([first])
        while queue:
            world = queue.popleft()
            for event, after in self._moves(world):
                self.transitions += 1
                if isinstance(after, str):
                    raise Violation(
                        f"{after}, at {event} after:\n{shortest_path(parents, world, self._moves)}"
                    )
                if after not in parents:
                    parents[after] = world
                    queue.append(after)
        return len(parents)

    def _first(self):
        """All have caught up, and the first station leads."""
        b, origin = self.bounds, LogHead.origin(self._identity)
        log = (Membership(tuple(b.stations), b.left_out).note(origin),) if b.left_out else ()
        running = b.stations + COPY * b.has_copy
        state, claims = State(FIRST_TERM, origin).after(log), {name: Claim(1, ord(name)) for name in running}

        def station(name):
            disks = Disks(claim=claims[name], claims=claims, upgraded=tuple(self._names))
            role = Role.LEADER if name == running[0] else Role.FOLLOWER
            return self._number(_Station(name, ord(name), True, log, state, disks, role))

        stations = tuple(station(name) if name in running else None for name in self._names)
        return _World(stations, b.stations, b, self._logs.number(log))

    def _number(self, station):
        number = self._encoded.number(msgpack.encode(station, order="deterministic"))
        self._stations += [station] * (number == len(self._stations))
        return number

    def _moves(self, world):
        """Each with the next world, or with what it has broken."""
        left, listed = world.left, world.listed
        running = {
            name: each for name, each in zip(self._names, world.stations, strict=True) if each is not None
        }
        empty = "".join(name for name, each in running.items() if not self._stations[each].has_log)
        for sender, receiver in permutations(running, 2):
            for verb in ("deliver", "fetch") * (sender not in empty):
                action = verb, running[sender], empty * (receiver in empty)
                yield (verb, sender, receiver), self._after(world, receiver, action)
        for name, number in running.items():
            station = self._stations[number]
            if left.records and station.role is Role.LEADER and not station.state.proposal:
                body = b"%d" % left.records
                yield ("propose", name), self._after(world.spending("records"), name, ("propose", body))
            if (
                left.campaigns
                and station.role is Role.FOLLOWER
                and self._act(number, listed, _CAMPAIGN) != number
            ):
                yield ("campaign", name), self._after(world.spending("campaigns"), name, _CAMPAIGN)
            if left.backups and station.has_log and (left.losses or left.promoted):
                sealed = structs.replace(station.started(0), state=structs.replace(station.state, lost=True))
                yield ("back up", name), world.spending("backups")._replace(backup=self._number(sealed))
            if left.losses and name in listed:
                yield from self._lose(world.spending("losses"), name, number)
            if left.replacements and name in listed and station.state.lost:
                yield from self._replace(world.spending("replacements"), name, running)
        if left.promoted:
            yield from self._promote(world._replace(left=left._replace(promoted="")), left.promoted, running)
        if (disk := world.taken_out) is not None and self._is_shut_out(
            world, name := self._stations[disk].name
        ):
            after = world.spending("returns")._replace(taken_out=None)
            yield ("return", name), self._with(after, name, self._restarted(disk, name, _start(after), True))

    def _is_shut_out(self, world, name):
        """Another station must know of the command, or no rule could tell this disk from the right one."""
        running = (self._stations[each] for each in world.stations if each is not None)
        known = [each.disks for each in running if each.name != name]
        return any(each.lineage if self.bounds.promoted else name in each.latest for each in known)

    def _lose(self, world, name, number):
        backup, start = world.backup, _start(world)
        if not (world.left.losses or world.left.promoted):
            world = world._replace(backup=None)
        for after in self._taking_out(world, number):
            yield ("wipe", name), self._with(after, name, self._number(_Station(name, start)))
            if backup is not None:
                yield ("restore", name), self._with(after, name, self._restarted(backup, name, start))

    def _taking_out(self, world, *numbers):
        """The world as it is, and with each of these disks as the one that may return."""
        yield world
        for number in numbers if world.left.returns and world.taken_out is None else ():
            if not (station := self._stations[number]).state.lost:
                yield world._replace(taken_out=self._restarted(number, station.name, 0))

    def _restarted(self, disk, name, start, is_unheard=False):
        return self._number(
            structs.replace(self._stations[disk].started(start, is_unheard=is_unheard), name=name)
        )

    def _replace(self, world, name, running):
        others = [each for each in world.listed if each != name and each in running]
        for heard in (each for count in (1, 2) for each in combinations(others, count)):
            survivors = tuple(running[each] for each in heard)
            if found := self._replaced(running[name], survivors, world.listed, _start(world)):
                yield ("replace", name, "beside", *heard), self._after_command(world, name, *found, heard)

    def _replaced(self, own, survivors, listed, start):
        """The prepared station, and whether the command said that rounds may be lost."""
        station, others = self._stations[own], {(s := self._stations[each]).name: s for each in survivors}
        beats = {name: self._node(each, listed).beat(station.name) for name, each in others.items()}
        if len(beats) < len(listed) - 1 and not tools.is_enough(station.name, beats):
            return None

        def ask(name, request):
            if not hasattr(request, "after"):
                return Chunk("log", station.state.saved, ())
            return Chunk("log", request.after, others[name].log[request.after.size :])

        return self._by_tool(
            station, start, lambda path: tools.prepare_replacement(path, station.name, beats, True, ask)
        )

    def _promote(self, world, listed, running):
        """The former stations go off, and the other new ones are empty."""
        name, start = listed[0], _start(world)
        if (disk := running.get(COPY) if name == COPY else world.backup) is None:
            return
        source = structs.replace(self._stations[disk], name=name)
        found = self._by_tool(
            source, start, lambda path: tools.promote(path, name, listed, lambda *_: None) or True
        )
        former = [running[each] for each in world.listed if each in running]
        after = world._replace(listed=listed, backup=world.backup if world.left.losses else None)
        for each in {*world.listed, *listed}:
            after = self._with(after, each, self._number(_Station(each, start)) if each in listed else None)
        for each in self._taking_out(after, *former):
            yield ("promote", name), self._after_command(each, name, *found, listed[1:])

    def _by_tool(self, station, start, tool):
        folder = _Folder(station, self._identity)
        with (
            patch.object(tools, "Store", lambda path: folder),
            patch.object(tools, "verify", lambda *_, **__: tools.Verification(station.state.saved, [])),
            patch.object(disk_rules, "secrets", SimpleNamespace(randbits=lambda bits: start)),
        ):
            try:
                doubts = tool(folder.path.parent)
            except UserError:
                return None
        return self._number(folder.station.started(start)), bool(doubts)

    def _after_command(self, world, name, prepared, gives_up, heard):
        station, truth = self._stations[prepared], self._logs[world.truth]
        at_hand = [station, *(self._stations[world.stations[self._names.index(each)]] for each in heard)]
        world = self._with(world, name, prepared)
        if not gives_up:
            held = (
                each.log + (each.state.proposal.records if each.state.proposal else ()) for each in at_hand
            )
            is_true = any(each[: len(truth)] == truth for each in held)
            return world if is_true else f"replacing {name} is wrongly said to lose nothing"
        if any(station.log[: len(each.log)] != each.log for each in at_hand):
            return "the command has given up a record that it had at hand"
        self.most_given_up = max(self.most_given_up, len({*truth} - {*station.log}))
        for other, number in zip(self._names, world.stations, strict=True):
            if number is not None and other not in (name, *heard):
                world = self._with(
                    world, other, self._number(structs.replace(self._stations[number], is_unheard=True))
                )
        return world._replace(truth=self._logs.number(station.log), last_loss=station.disks.last_loss)

    def _with(self, world, name, number):
        stations = [
            number if each == name else old for each, old in zip(self._names, world.stations, strict=True)
        ]
        waits = tuple(map(self._waits_for, stations))
        return world._replace(stations=tuple([self._blank_echoes(each, waits) for each in stations]))

    def _waits_for(self, number):
        if number is None or (station := self._stations[number]).role not in (
            Role.RECOVERING,
            Role.CANDIDATE,
        ):
            return None
        return station.start, station.state.term if station.role is Role.CANDIDATE else None

    def _blank_echoes(self, number, waits):
        """As in explorer.py."""
        if number is None:
            return None
        station, waiting = self._stations[number], dict(zip(self._names, waits, strict=True))
        echoes = {
            peer: stamp if waiting[peer] == stamp else stamp._replace(term=-1)
            for peer, stamp in station.echoes.items()
            if waiting[peer] in (stamp, (stamp.start, None))
        }
        return self._number(structs.replace(station, echoes=echoes))

    def _after(self, world, name, action):
        before = world.stations[self._names.index(name)]
        if (number := self._act(before, world.listed, action)) == before:
            return world
        truth = world.truth if number is None else self._agreed(before, number, world.truth, world.last_loss)
        return truth if isinstance(truth, str) else self._with(world._replace(truth=truth), name, number)

    def _agreed(self, before, number, truth, last_loss):
        """The truth with all that this station now serves."""
        old, station, records = self._stations[before], self._stations[number], self._logs[truth]
        if station.is_unheard and station.disks.last_loss != last_loss:
            has_saved = station.role is Role.LEADER and len(station.log) > len(old.log)
            return f"{station.name} saves though it was shut out" if has_saved else truth
        if station.role is Role.RECOVERING or station.log == records[: len(station.log)]:
            return truth
        if station.log[: len(records)] != records:
            return f"{station.name} serves another log"
        self.most_saved_anew = max(self.most_saved_anew, bool(last_loss) * (len(station.log) - len(records)))
        return self._logs.number(station.log)

    def _node(self, station, listed):
        return _Node(station, self._identity, listed, self._trust)

    def _act(self, number, listed, action):
        node = self._node(station := self._stations[number], listed)
        replica = node._replica
        match action:
            case ("propose", body):
                replica.propose((replica.state.saved.next_round(body),))
            case ("campaign",):
                replica.campaign()
            case (verb, sender, empty) if (peer := self._stations[sender]).name in node._peers:
                for other in {*empty} - {station.name}:
                    node._take(other, self._node(_Station(other, 0), listed).beat(station.name), 0)
                node._take(peer.name, self._node(peer, listed).beat(station.name), _MET_S)
                if verb == "fetch" and peer.name in node._election.beats:
                    tip = replica.state.saved
                    node._take(peer.name, Chunk("log", tip, peer.log[tip.size : tip.size + 1]), _MET_S)
        return None if (synced := node.synced()) is None else self._number(synced)


def _start(world):
    """Each step that starts a station spends something, so this is new."""
    left = world.left
    return 1000 - 2 * (left.losses + left.replacements + left.returns + bool(left.promoted))
