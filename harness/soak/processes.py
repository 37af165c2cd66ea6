"""The product's own paced hosts and station port servers, with time, threads, sockets and files taken out."""

import types
from contextlib import ExitStack, contextmanager
from functools import partial
from itertools import count
from pathlib import Path
from types import SimpleNamespace
from unittest.mock import patch

from harness.soak.checks import require
from oddspan.net.config import host_index, host_name
from oddspan.protocol.kept import Content, KeptRevisions
from oddspan.sim.host import host, paced
from oddspan.station import port_thread
from oddspan.station.lockstep_alarms import LockstepAlarms
from oddspan.station.median_saver import MedianSaver
from oddspan.station.revisions import Revisions


class Shelf:
    """Stands in for a host's folder, and remembers every checkpoint that it ever held."""

    def __init__(self):
        self.history = [None]
        self.revisions = Content()
        self.tallies = {}

    def load(self):
        return self.history[-1]

    def save(self, checkpoint):
        self.history.append(checkpoint)


class _ShelvedRevisions(KeptRevisions):
    def __init__(self, shelf, folder):
        self._shelf = shelf
        super().__init__(folder)

    def _load(self):
        return self._shelf.revisions

    def _store(self, content):
        self._shelf.revisions = content


class _Inline:
    """Work for a thread, done at once. It serves as the future too."""

    def __init__(self, function, *arguments, **options):
        self._result = function(*arguments, **options)

    def __await__(self):
        yield from ()
        return self._result

    def done(self):
        return True


@contextmanager
def simulated_time(clock):
    """For as long as this lasts, hosts and port servers read `clock` and start no threads."""
    time = SimpleNamespace(monotonic=clock)
    asyncio = SimpleNamespace(to_thread=_Inline, wait=lambda done: done[0])
    with ExitStack() as patches:
        for module in host, paced:
            patches.enter_context(patch.object(module, "time", time))
        patches.enter_context(patch.object(port_thread, "steady_s", clock))
        patches.enter_context(patch.object(paced, "draw_life", count(1).__next__))
        patches.enter_context(patch.multiple(paced, asyncio=asyncio, background=lambda done: done))
        yield


class SimulatedHost(paced.PacedHost):
    """Its real main loop runs as a coroutine that `turn` resumes."""

    def __init__(self, cluster, site, index, shelf, network):
        self._lives, self._shelf = {}, shelf
        tallies = SimpleNamespace(
            load=lambda placing: shelf.tallies.get(placing), save=partial(setattr, shelf, "tallies")
        )
        (folder := Path(site.folder, f".{host_name(index)}")).mkdir(exist_ok=True)  # For its medians.
        with patch.multiple(
            paced, KeptRevisions=partial(_ShelvedRevisions, shelf), FileTallies=lambda _: tallies
        ):
            super().__init__(cluster, site, index, folder)
        self._endpoint = network.attach(host_name(index), self._handlers())
        self._endpoint.stations = stations = cluster.station_names
        for peer in (*stations, *(host_name(each) for each in self._border.neighbours if each > index)):
            self._endpoint.dial(peer)
        self._loop = self._play()
        self._due_s = 0.0

    def _furnish(self, number):
        with patch.object(paced, "Checkpoints", lambda *_: self._shelf):
            super()._furnish(number)

    @property
    def slot(self):
        return self._medium.now if self._running else 0

    def _has_all_from(self, name):
        """Whether it runs, and has had all that the host sent on their present connection."""
        end = self._endpoint.ends.get(name)
        drained = end and not end.coming and end.other.owner.ends.get(self._endpoint.name) is end.other
        return bool(drained and self._running and not self._endpoint.paused)

    def awaits(self, name):
        neighbour = self._border.neighbours.get(host_index(name))
        return self._has_all_from(name) and neighbour in self._medium.awaited and not neighbour.silent

    def overcounts(self, other):
        """Whether it takes the other to have frames that were lost. The two may then await each other."""
        name, others_name = self._endpoint.name, other._endpoint.name
        if not (self._has_all_from(others_name) and other._has_all_from(name)) or self._booted < self._lived:
            return False
        sent = self._border.neighbours[host_index(others_name)].last_frame_to
        return sent > other._border.neighbours[host_index(name)].last_frame_from

    def _crossing(self, host, crossing):
        """A replay seldom shows in a verdict, so it is caught here."""
        if crossing.frames:
            life = self._endpoint.ends[host_name(host)].other.owner
            before = self._border.neighbours[host].last_frame_from
            replays = self._lives.get(host, life) is not life and life.booted <= before
            require(not replays, f"host {host} booted in slot {life.booted}, but was heard in slot {before}")
            self._lives[host] = life
        super()._crossing(host, crossing)

    async def _start(self, slot):
        await super()._start(slot)
        self._endpoint.booted = self._medium.now

    @types.coroutine
    def _change(self, within_s):
        yield within_s
        self._require_same_log()

    def turn(self, now_s):
        """Returns whether there was anything to do."""
        if self._endpoint.paused or not (self._wake.is_set() or self._due_s <= now_s):
            return False
        self._wake.clear()
        within_s = self._loop.send(None)
        self._due_s = now_s + (within_s and max(within_s, 1e-3))
        return True

    def end(self):
        """As by SIGKILL: no last checkpoint is written."""
        self._checkpoints = Shelf()
        self._loop.close()


class SimulatedPortServer(port_thread.PortThread):
    """Lives as long as one start of a station's replica node. `decide` gets every Decision."""

    def __init__(self, cluster, site, replica_node, decide, network):
        self.replica_node = replica_node
        self._front = SimpleNamespace(status=replica_node.status, decide=decide, sight=replica_node.sight)
        self._front.set_gateways, self._front.receipts = replica_node.set_gateways, replica_node.receipts
        self._front.reader, self._front.submit = replica_node.reader, replica_node.submit
        self.revisions = Revisions(replica_node, site)
        pair = SimpleNamespace(
            replica_node=self._front, revisions=self.revisions, subscribers=[], wake=lambda: None, busy_s=0
        )
        pair.alone_s = 0  # No port server here judges without its replica.
        pair.medians = MedianSaver(replica_node, pair.wake)
        super().__init__(cluster, site, pair)
        self._endpoint = network.attach(replica_node.status.name, {"host": self.handler})
        self._due_s = 0.0

    def _answer(self, replies, faults, endpoint):
        """A host that lags behind the log plays no round wrongly, so that is caught here."""
        last = self._front.status.rounds - 1
        for _, reply in replies:
            if reply.term is not None and reply.clock is not None:
                require(reply.clock // self._round_slots >= last, "a host is left behind the log's end")
        super()._answer(replies, faults, endpoint)

    def _follow_log(self, status):
        """No index runs here, to tell it whom to watch."""
        station = self.port_server._conductor
        station.alarms = station.alarms or LockstepAlarms()
        super()._follow_log(status)

    def wake(self):
        self._due_s = 0.0

    def turn(self, now_s):
        unchanged = self._front.status.duty == self.replica_node.status.duty
        if self._endpoint.paused or (unchanged and self._due_s > now_s):
            return False
        self._front.status, self._due_s = self.replica_node.status, now_s + port_thread.TICK_S
        if rest := self._step():
            rest(self._endpoint)
        return True
