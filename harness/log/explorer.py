"""Every order of events for the real `Replica`, up to small bounds.

At any moment any station may campaign, propose a round or a change of membership, learn the next saved
record, or restart with its own disk, an empty one, or a copy made at any earlier moment. An operator may say
that a station is gone, unless another runs on an old copy. Any station's present report may reach any other,
or never. A few reports may also be held back, to arrive any number of times at any later moment. No timer is
modelled, as no rule depends on one. Resigning is left out too: it only takes moves away until the next
campaign, which is allowed here from any role.

With `choosing`, a station on an empty disk first takes a log from any peer, a copy too, by the real `Trust`.

In every state, all stations have saved beginnings of one log, however many disks were emptied. Unless two
stations have lost data and not caught up, each record of it is on the disks of two of its present voters,
less one for such a station. And wherever `replace-station` would say that nothing is lost, those that it has
heard hold the whole log.

An operator may replace a voter by the station that was left out. The voter then counts as lost, until it has
caught up with a later membership. The runbook forbids an old copy of a disk meanwhile, so the explorer tries
only empty disks and backups then, which say what they are. After such a loss the recalled station may be the
only holder.

One reduction keeps the count down. An echo is read only by a station that is recovering or campaigning, and
only to compare it with its present stamp, so echoes that can never again match are blanked.
"""

from collections import deque
from dataclasses import dataclass
from functools import cache
from itertools import combinations, permutations, product
from typing import NamedTuple

from msgspec import structs

from oddspan.log.disks import Disks
from oddspan.log.membership import Membership, last_membership
from oddspan.log.messages import Heartbeat
from oddspan.log.prospect import Prospect
from oddspan.log.record import Identity, LogHead, Note
from oddspan.log.replica import FIRST_TERM, Replica, ReplicaReport, Role, State
from oddspan.log.trust import Trust

NAMES = "abcd"
PAIR = Membership(("a", "b", "c"), left_out="c")
NEWCOMER = PAIR.with_third("c")


@dataclass(frozen=True)
class Bounds:
    stations: int = 3
    campaigns: int = 2
    records: int = 1
    restarts: int = 0
    """With the station's own disk."""
    wipes: int = 0
    rollbacks: int = 0
    backups: bool = False
    """An old disk is a backup, which says that it has lost data."""
    held: int = 0
    """Reports that are delayed past a change of their sender."""
    lost_at_once: int = 1
    changes: int = 0
    """Of membership."""
    waivers: int = 0
    unbidden: bool = False
    """A voter that has never restarted gives those by itself. This is not the product's rule."""
    first: Membership | None = None
    """A membership that all have saved at the beginning."""
    led: bool = False
    """The first station leads at the beginning, which saves a campaign."""
    choosing: bool = False
    founders: int = 3
    """A further station is a copy, until a change of membership seats it."""


class Violation(AssertionError):
    pass


class _Local(NamedTuple):
    index: int
    state: State
    role: Role
    start: int
    echoes: tuple
    answers: tuple
    waiver: object = None
    has_log: bool = True


class _Left(NamedTuple):
    campaigns: int
    restarts: int
    wipes: int
    rollbacks: int
    waivers: int


class _Recall(NamedTuple):
    gone: int
    notes: int
    is_before_a_loss: bool = False
    """Another station has lost its disk since."""


class _World(NamedTuple):
    stations: tuple
    log: int
    lost: tuple
    held: tuple
    copy: tuple | None
    left: _Left
    replaced: tuple | None = None
    """A station that an operator has replaced, and the `notes` of that waiver."""

    def spending(self, what):
        return self._replace(left=self.left._replace(**{what: getattr(self.left, what) - 1}))


class Table(list):
    """Numbers each distinct value, so that a state of the cluster is a few small integers."""

    def __init__(self):
        self._numbers = {}

    def number(self, value):
        if value not in self._numbers:
            self._numbers[value] = len(self)
            self.append(value)
        return self._numbers[value]


class Explorer:
    def __init__(self, bounds, replica=Replica, reduce=True, trust=Trust):
        self.bounds, self._class, self._reduce, self._trust = bounds, replica, reduce, trust
        self._locals, self._reports, self._logs, self._disks = Table(), Table(), Table(), Table()
        self.transitions = 0
        self.longest_log = 0
        self.memberships = set()
        """The seats and the station left out of each that was saved."""
        self._names = NAMES[: bounds.stations]
        self._founders = tuple(self._names[: bounds.founders])
        self._identity = Identity("log", 0, "site", self._founders)
        self._origin = LogHead.origin(self._identity)
        for name in (
            "_act",
            "_loses_nothing",
            "_report",
            "_blank_echo",
            "_waits_for",
            "_extend",
            "_holds",
            "_disk",
            "_proposals",
            "_changes",
            "_voters",
            "_waiver",
        ):
            setattr(self, name, cache(getattr(self, name)))

    def run(self):
        """The number of states. Raises Violation with a shortest path to a bad one."""
        b = self.bounds
        begun = (b.first.note(self._origin),) if b.first else ()
        state = State(FIRST_TERM * b.led, self._origin).after(begun)
        roles = [Role.LEADER if b.led and index == 0 else Role.FOLLOWER for index in range(b.stations)]
        stations = tuple(
            self._locals.number(_Local(index, state, role, index, (), ())) for index, role in enumerate(roles)
        )
        left = _Left(b.campaigns, b.restarts, b.wipes, b.rollbacks, b.waivers)
        first = _World(stations, self._logs.number(begun), (), (), None, left)
        parents, queue = {first: None}, deque([first])
        while queue:
            world = queue.popleft()
            for event, after in self._moves(world):
                self.transitions += 1
                if after not in parents:
                    parents[after] = world
                    queue.append(after)
                    if fault := self._fault(after):
                        raise Violation(
                            f"{fault}, after {event}:\n" + shortest_path(parents, after, self._moves)
                        )
        return len(parents)

    def _moves(self, world):
        (stations, log, lost, held, copy, left, _), b = world, self.bounds
        for sender, receiver in permutations(range(len(stations)), 2):
            if not self._locals[stations[sender]].has_log:
                continue
            letter = (sender, receiver, self._report(stations[sender], receiver))
            yield ("deliver", sender, receiver), self._after(world, receiver, ("receive", sender, letter[2]))
            if len(held) < self.bounds.held and letter not in held:
                yield ("hold", sender, receiver), world._replace(held=tuple(sorted((*held, letter))))
        for sender, receiver, report in held:
            yield (
                ("deliver late", sender, receiver),
                self._after(world, receiver, ("receive", sender, report)),
            )
        for index, local in enumerate(stations):
            known = self._locals[local]
            if known.has_log and known.state.saved.size < len(self._logs[log]):
                yield ("learn", index), self._after(world, index, ("learn", log))
            for bodies in self._proposals(local):
                yield ("propose", index, bodies), self._after(world, index, ("propose", bodies))
            for members in self._changes(local):
                yield ("change", index, members), self._after(world, index, ("change", members))
            if left.campaigns and known.role is not Role.RECOVERING:
                yield ("campaign", index), self._after(world.spending("campaigns"), index, ("campaign",))
            if left.restarts:
                restart = ("restart", self._disk(local))
                yield ("restart", index), self._after(world.spending("restarts"), index, restart)
            if known.waiver:
                yield ("end waiver", index), self._after(world, index, ("end waiver",))
                for other in range(len(stations)):
                    yield ("pass waiver", index, other), self._after(world, other, ("waive", known.waiver))
            if left.waivers:
                yield from self._waive(world.spending("waivers"), index)
            if left.rollbacks and copy is None:
                yield ("copy disk", index), world._replace(copy=(index, self._disk(local, b.backups)))
            if left.wipes or (copy and copy[0] == index):
                yield from self._lose(world._replace(lost=tuple(sorted({*lost, index}))), index)

    def _lose(self, world, index):
        if len(world.lost) > self.bounds.lost_at_once:
            return
        if len(self._lost(world)) > self.bounds.lost_at_once:
            world = world._replace(replaced=world.replaced._replace(is_before_a_loss=True))
        if world.left.wipes:
            yield ("wipe", index), self._after(world.spending("wipes"), index, ("wipe",))
        b = self.bounds
        is_allowed = b.backups or b.unbidden or len(self._lost(world)) <= b.lost_at_once
        if world.copy and world.copy[0] == index and is_allowed:
            spent = world.spending("rollbacks")._replace(copy=None)
            yield ("roll back", index), self._after(spent, index, ("restart", world.copy[1]))

    def _waive(self, world, gone):
        """The operator is right about the other disks, but the station that is gone may still run."""
        others = [index for index in range(3) if index != gone]
        known = [self._locals[world.stations[index]] for index in others]
        if not self.bounds.unbidden and any(
            each.index in world.lost and not each.state.lost for each in known
        ):
            return
        for giver, taker in permutations(others):
            own = self._thaw(world.stations[giver])
            if self.bounds.unbidden and (own.start != giver or own.name not in own.voters):
                continue
            waiver = self._waiver(world.stations[giver], gone, self._report(world.stations[taker], giver))
            after = world._replace(replaced=_Recall(gone, waiver.notes)) if waiver.recalled else world
            yield ("waive", giver, gone), self._after(after, giver, ("waive", waiver))

    def _waiver(self, local, gone, report):
        return self._thaw(local).waiver_of(NAMES[gone], self._reports[report])

    def _lost(self, world):
        return {*world.lost, world.replaced[0]} if world.replaced else world.lost

    def _after(self, world, index, action):
        stations, log, lost, held, copy, left, replaced = world
        local, records = self._act(stations[index], action)
        if local == stations[index]:
            return world
        stations = (*stations[:index], local, *stations[index + 1 :])
        if records:
            log = self._extend(log, records)
        if (known := self._locals[local]).role is not Role.RECOVERING:
            if index in lost:
                lost = tuple(other for other in lost if other != index)
            if replaced and replaced[0] == index and known.state.members:
                replaced = replaced if known.state.members.notes <= replaced[1] else None
        if self._reduce:
            waits = tuple(map(self._waits_for, stations))
            stations = tuple([self._blank_echo(each, waits) for each in stations])
        return _World(stations, log, lost, held, copy, left, replaced)

    def _act(self, local, action):
        replica, has_log = self._thaw(local), self._locals[local].has_log
        match action:
            case ("receive", sender, report) if not has_log:
                has_log = self._choose(replica, NAMES[sender], self._reports[report])
            case ("receive", sender, report):
                replica.receive(NAMES[sender], self._reports[report])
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
            case ("change", members):
                replica.change_members(members)
            case ("waive", waiver):
                replica.waive(waiver)
            case ("end waiver",):
                replica.end_waiver()
            case ("restart", disk):
                start = replica.start + len(NAMES)
                replica = self._class(replica.name, self._founders, self._disks[disk], start)
            case ("wipe",):
                start, has_log = replica.start + len(NAMES), not self.bounds.choosing
                replica = self._class(replica.name, self._founders, State(0, self._origin, lost=True), start)
        tables = (tuple(sorted(table.items())) for table in (replica.echoes, replica.answers))
        index = NAMES.index(replica.name)
        frozen = _Local(index, replica.state, replica.role, replica.start, *tables, replica.waiver, has_log)
        records = tuple(replica.drain())
        return self._locals.number(frozen), records and (self._logs.number(records),)

    def _choose(self, replica, peer, report):
        """The choice is made at a later beat, and the others have had no log at some time."""
        trust, empty = (
            self._trust(replica, None, Disks(), 0),
            ReplicaReport(State(), Role.RECOVERING, 0, None),
        )
        trust.admits(peer, Heartbeat(self._identity, report), None, 0)
        for other in {*NAMES} - {peer, replica.name}:
            if trust.identity is None:
                trust.admits(other, Heartbeat(None, empty), None, 60)
        return trust.identity is not None

    def _thaw(self, local):
        known = self._locals[local]
        replica = self._class(NAMES[known.index], self._founders, known.state, known.start)
        replica.role, replica.echoes, replica.answers = known.role, dict(known.echoes), dict(known.answers)
        replica.waiver = known.waiver
        return replica

    def _proposals(self, local):
        """A record that nobody else would propose; and, where two fit, one that every leader might."""
        replica = self._thaw(local)
        room = self.bounds.records - replica.state.saved.rounds if replica.can_propose else 0
        own = f"{replica.state.term}.{replica.start}".encode()
        return [[], [(own,)], [(own,), (b"same",), (b"same", own)]][min(room, 2)]

    def _changes(self, local):
        """Every membership in which it and another go on voting, and which moves nobody to another seat."""
        replica, b = self._thaw(local), self.bounds
        if not replica.can_propose or replica.state.saved.notes >= b.changes + bool(b.first):
            return []
        now = replica.members
        strangers = [name for name in self._names if name not in now.seats]
        choices = [{name, *strangers, ""} if strangers else {name} for name in (*now.seats, "")[:3]]
        found = (
            Membership(seats, left_out, is_new=left_out in strangers)
            for seats in sorted(product(*choices))
            if len(set(seats)) == 3
            for left_out in sorted({"", *seats})
        )
        gone = [replica.without_the_gone] if replica.without_the_gone else []
        return gone + [
            each
            for each in found
            if replica.name in each.voters
            and len(each.voters & replica.voters) > 1
            and (each.stations, each.voters) != (now.stations, now.voters)
        ]

    def _report(self, local, receiver):
        return self._reports.number(self._thaw(local).report(NAMES[receiver]))

    def _disk(self, local, is_backup=False):
        state = self._locals[local].state
        return self._disks.number(structs.replace(state, lost=state.lost or is_backup))

    def _waits_for(self, local):
        known = self._locals[local]
        if known.role is Role.CANDIDATE:
            return known.start, known.state.term
        return (known.start, None) if known.role is Role.RECOVERING else None

    def _blank_echo(self, local, waits):
        known = self._locals[local]
        echoes = tuple(
            (peer, stamp if waits[NAMES.index(peer)] == stamp else stamp._replace(term=-1))
            for peer, stamp in known.echoes
            if waits[NAMES.index(peer)] in (stamp, (stamp.start, None))
        )
        return self._locals.number(known._replace(echoes=echoes))

    def _extend(self, log, records):
        """The log with whatever part of these records is new. A fork is left for `_fault` to find."""
        old = self._logs[log]
        for record in self._logs[records[0]]:
            if self._origin.after(old).precedes(record):
                old += (record,)
                if isinstance(record, Note):
                    members = last_membership(old)
                    self.memberships.add((members.seats, members.left_out))
        self.longest_log = max(self.longest_log, self._origin.after(old).rounds)
        return self._logs.number(old)

    def _voters(self, log, is_recalled):
        members = last_membership(self._logs[log]) or Membership(self._founders)
        return [NAMES.index(name) for name in (members.eligible if is_recalled else members.voters)]

    def _holds(self, local, log):
        """How many of the log's records this station has on disk, or None if it has saved something else."""
        state, records = self._locals[local].state, self._logs[log]
        if self._origin.after(records[: state.saved.size]) != state.saved:
            return None
        proposed = state.proposal.records if state.proposal else ()
        return state.saved.size + sum(record in records for record in proposed)

    def _fault(self, world):
        stations, log, lost = world.stations, world.log, self._lost(world)
        holds = [self._holds(local, log) for local in stations]
        if None in holds:
            return f"station {holds.index(None)} has saved another log"
        if all(self._locals[stations[index]].state.lost for index in world.lost):
            for index in world.lost:
                if fault := self._false_comfort(world, index, holds):
                    return fault
        if len(world.lost) > 1:
            return None
        # An operator may replace a station beside one that has lost data, and then only that has the log.
        unsound = lost if len(lost) <= 1 else world.lost
        is_recalled = bool(world.replaced and world.replaced.is_before_a_loss and world.lost)
        sound = [index for index in self._voters(log, is_recalled) if index not in unsound]
        holders = sum(holds[index] == len(self._logs[log]) for index in sound)
        if sound and holders < max(2 - len(lost), 1):
            return f"a saved record is on {holders} sound disks of voters"
        return None

    def _false_comfort(self, world, index, holds):
        """Any of the other stations may be those that answer `replace-station`."""
        others = [each for each in range(len(holds)) if each != index]
        for count in range(1, len(others) + 1):
            for heard in combinations(others, count):
                if max(holds[each] for each in (index, *heard)) < len(self._logs[world.log]):
                    disks = tuple((NAMES[each], self._disk(world.stations[each])) for each in heard)
                    if self._loses_nothing(NAMES[index], self._disk(world.stations[index]), disks):
                        return f"replacing station {index} beside {heard} is said to lose nothing"
        return None

    def _loses_nothing(self, name, own, disks):
        states = {other: self._disks[disk] for other, disk in disks}
        return not Prospect(name, self._founders, self._disks[own], states).doubts


def shortest_path(parents, world, moves):
    events = []
    while (parent := parents[world]) is not None:
        events.append(next(event for event, after in moves(parent) if after == world))
        world = parent
    return "\n".join(" ".join(map(str, event)) for event in reversed(events))
