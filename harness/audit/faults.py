"""What is done to the cluster. An episode stays within the fault bound, and ends with all running."""

import random
import resource
import shutil
import signal
import time
from concurrent.futures import ThreadPoolExecutor
from contextlib import contextmanager, nullcontext
from functools import partial
from itertools import permutations, product

from harness.audit.cluster import COPY, KEEPERS, wait

OUTAGES = "kill", "pause", "cut", "deaf", "mute", "full"
DISKS = "empty", "old", "backup", "corrupt"


def between(some, others):
    return [*product(some, others), *product(others, some)]


class Faults:
    def __init__(self, cluster, record, loggers):
        self.cluster, self.record, self.loggers = cluster, record, loggers
        self.dice = random.Random(cluster.structure.seed)

    @contextmanager
    def noted(self, how, names):
        self.record.note("fault", how=how, names=names)
        yield
        self.record.note("mended", how=how, names=names)

    @contextmanager
    def suffering(self, how, *names):
        cluster, others = (
            self.cluster,
            [x for x in self.cluster.keepers + self.cluster.peers if x not in names],
        )
        ways = {"cut": between(names, others), "deaf": product(others, names), "mute": product(names, others)}
        saved = self._earlier_disk(how, names[0]) if how in ("old", "backup") else None
        with self.noted(how, names):
            if how in ways:
                with cluster.wires.cut(ways[how]):
                    yield
            elif how == "pause":
                cluster.send(signal.SIGSTOP, *names)
                yield
                cluster.send(signal.SIGCONT, *names)
            elif how == "full":
                self._limit_files(names, 0)
                yield
                self._limit_files(names, resource.RLIM_INFINITY)
            else:
                cluster.kill(*names)
                yield
                if how == "corrupt":
                    self._scribble(cluster.disk(names[0]))
                elif how != "kill":
                    cluster.put_disk(names[0], saved)
                cluster.start(*names)

    def _limit_files(self, names, size):
        for name in names:
            resource.prlimit(
                self.cluster.running[name].pid, resource.RLIMIT_FSIZE, (size, resource.RLIM_INFINITY)
            )

    def _earlier_disk(self, how, name):
        """The first that was taken of that process, or else one of a few seconds ago."""
        if not (saved := self.cluster.folder / how / name).exists():
            if how == "backup":
                self.cluster.oddspan("backup", self.cluster.disk(name), saved)
            else:
                with self.suffering("pause", name):
                    time.sleep(0.1)
                    shutil.copytree(self.cluster.disk(name), saved)
            time.sleep(6)
        return saved

    def _scribble(self, folder):
        for path in sorted(folder.glob("*.sqlite*")):
            if size := path.stat().st_size:
                with path.open("r+b") as file:
                    for _ in range(4):
                        file.seek(self.dice.randrange(size))
                        file.write(self.dice.randbytes(64))

    def suffer(self, how, *names, seconds=None):
        with self.suffering(how, *names):
            time.sleep(seconds or self.dice.uniform(6, 12))

    def settle(self):
        wait("the cluster's recovery", lambda: self.cluster.crashed() or self.cluster.is_whole(), 180)
        if crashed := self.cluster.crashed():
            raise RuntimeError(f"{crashed} ended unasked")

    def play(self, episode):
        name = " ".join([episode.func.__name__, *episode.args])
        print(time.strftime("%X"), name, flush=True)
        self.record.note("episode", name=name)
        if self.loggers and self.dice.random() < 0.4:
            self.dice.choice((self.loggers.rotates, self.loggers.repeats)).add(
                self.dice.choice(("north", "south"))
            )
        episode()
        self.settle()
        self.record.note("whole")
        time.sleep(self.dice.uniform(3, 6))

    def episodes(self):
        """Each kind once, in a drawn order."""
        every = [partial(self.one_station, how) for how in OUTAGES + DISKS]
        every += [partial(self.left_out, how) for how in ("kill", "cut", "old")]
        every += [partial(self.the_copy, how) for how in ("cut", "empty", "old")]
        every += [partial(self.second_fault, how) for how in DISKS]
        every += [partial(self.two_stations, how) for how in ("kill", "pause")]
        every += [
            partial(self.the_feed, how) for how in ("kill", "cut", "empty", "old") if self.cluster.feeds
        ]
        every += [partial(self.a_host, how) for how in ("kill", "pause", "cut") if self.cluster.hosts]
        others = [self.apart, self.power_cut, self.one_never_returns, self.pair_loses_one, self.storm]
        others += [self.exchange, self.shrink_and_grow, self.move, self.storm, self.gateways_return_first]
        others += [self.logger_behind] * len(self.cluster.feeds)
        every += map(partial, others)
        return self.dice.sample(every, len(every))

    def _anyone(self):
        roles = self.cluster.roles()
        return self.dice.choice(roles[:1] + roles)

    def _meanwhile(self):
        """Half of the time, a fault of a host, the feed or the copy."""
        name = self.dice.choice(self.cluster.peers + self.cluster.copies)
        how = self.dice.choice(("kill", "pause", "cut"))
        return self.suffering(how, name) if self.dice.random() < 0.5 else nullcontext()

    def one_station(self, how):
        self.suffer(how, self._anyone())

    def the_copy(self, how):
        self.suffer(how, COPY, seconds=20 if how == "cut" else 3)

    def the_feed(self, how):
        self.suffer(how, *self.cluster.feeds)

    def a_host(self, how):
        self.suffer(how, self.dice.choice(self.cluster.hosts), seconds=self.dice.uniform(8, 25))

    def logger_behind(self):
        self.loggers.behind.add("south")
        with self.noted("behind", ["south"]):
            self.suffer("kill", self._anyone(), seconds=25)
        self.loggers.behind.clear()

    def second_fault(self, how):
        """While one station catches up on what its disk has lost, another fails."""
        first, second = self.dice.sample(self.cluster.stations, 2)
        with self._meanwhile():
            self.suffer(how, first, seconds=3)
            time.sleep(self.dice.uniform(0, 4))
            self.suffer(self.dice.choice(OUTAGES), second)

    def two_stations(self, how):
        self.suffer(how, *self.dice.sample(self.cluster.stations, 2), seconds=30)

    def apart(self):
        """No two stations meet, and then only one has the gateways."""
        stations = self.dice.sample(self.cluster.stations, 3)
        with self.noted("apart", stations), self.cluster.wires.cut(permutations(stations, 2)):
            time.sleep(20)
        ways = between(stations[1:], [stations[0], *self.cluster.peers])
        with self.noted("apart", stations), self.cluster.wires.cut(ways):
            time.sleep(20)

    def gateways_return_first(self):
        """A station that was cut off hears of the rounds that it missed before it learns their verdicts."""
        cluster, name = self.cluster, self._anyone()
        with self.noted("cut", [name]), cluster.wires.cut(between([name], cluster.keepers)):
            with cluster.wires.cut(between([name], cluster.peers)):
                time.sleep(66 / cluster.structure.speed)
            time.sleep(8)

    def power_cut(self):
        self.suffer("kill", *self.cluster.stations, *self.cluster.peers)

    def _await_leaving_out(self, name):
        other = next(each for each in self.cluster.stations if each != name)
        wait("leaving a station out", lambda: self.cluster.get(other, "status")["left_out"] == name)

    def _await_saving(self, names):
        get = self.cluster.get
        wait("the saving of two stations", lambda: all(get(x, "status")["saving"] for x in names), 60)

    def left_out(self, how):
        gone = self._anyone()
        pair = [each for each in self.cluster.stations if each != gone]
        with self.suffering(how, gone):
            self._await_leaving_out(gone)
            self.suffer("kill", *self.dice.sample(pair, self.dice.randint(1, 2)), seconds=2)
            self._await_saving(pair)
            time.sleep(5)

    def _go_on_without(self, gone, pair):
        url = self.cluster.urls[pair[0]]
        wait(
            "the wait for it",
            lambda: all(gone in self.cluster.get(x, "status")["awaiting"] for x in pair[:1]),
        )
        words = "go-on-without", url, gone, "--yes"
        wait("going on without it", lambda: not self.cluster.oddspan(*words, check=False).returncode, 60)
        self._await_saving(pair)
        time.sleep(5)

    def one_never_returns(self):
        gone, *pair = self.dice.sample(self.cluster.stations, 3)
        with self.suffering("kill", gone):
            self.suffer("kill", *pair, seconds=3)
            self._go_on_without(gone, pair)

    def pair_loses_one(self):
        """One of the pair dies before the station that was left out has been taken in again."""
        first, second, survivor = self.dice.sample(self.cluster.stations, 3)
        with self.noted("kill", [first, second]):
            self.cluster.kill(first)
            self._await_leaving_out(first)
            time.sleep(3)
            self.cluster.kill(second)
            self.cluster.start(first)
            self._go_on_without(second, [first, survivor])
            self.cluster.start(second)

    def storm(self):
        """Every process fails by itself, three times over. One station loses its disk in its first fault."""
        loser = self.dice.choice(self.cluster.stations)

        def fail(name, seed):
            dice = random.Random(seed)
            for turn in range(3):
                time.sleep(dice.uniform(0, 12))
                how = "empty" if (name, turn) == (loser, 0) else dice.choice(OUTAGES[:5])
                self.suffer(how, name, seconds=dice.uniform(0.5, 7))

        names = self.cluster.keepers + self.cluster.peers
        with ThreadPoolExecutor(len(names)) as pool:
            list(pool.map(fail, names, [self.dice.random() for _ in names]))

    def _retire(self, name):
        wait("saving its pending verdicts", lambda: not self.cluster.get(name, "status")["pending"])
        self.cluster.kill(name, number=signal.SIGTERM)
        self.cluster.stations = [each for each in self.cluster.stations if each != name]
        for folder in "data", "old", "backup":
            shutil.rmtree(self.cluster.folder / folder / name, ignore_errors=True)

    def _take_in(self, new):
        """Another station fails in the middle of the change."""
        others = self.cluster.stations
        self.cluster.stations = [*others, new]
        self.cluster.hand_out(gap_s=self.dice.uniform(0, 0.5))
        self.cluster.start(new)
        time.sleep(self.dice.uniform(0, 5))
        self.suffer(self.dice.choice(("kill", "pause", "cut")), self.dice.choice(others), seconds=4)

    def _unused(self):
        return [name for name in KEEPERS if name not in (*self.cluster.stations, COPY)]

    def exchange(self):
        old, new = self._anyone(), self.dice.choice(self._unused())
        with self.noted("exchange", [old, new]):
            self._retire(old)
            self._take_in(new)
            # A restart before the change is saved leaves two stations waiting for the one that has gone.
            url, words = self.cluster.urls[self.cluster.stations[0]], (old, "--yes")
            wait(
                "the exchange",
                lambda: (
                    self.cluster.is_whole()
                    or not self.cluster.oddspan("go-on-without", url, *words, check=False).returncode
                ),
                180,
            )

    def shrink_and_grow(self):
        with self.noted("remove", [old := self._anyone()]):
            self._retire(old)
            self.cluster.hand_out()
            self.settle()
        self.suffer("kill", self._anyone())
        self.settle()
        with self.noted("add", [new := self.dice.choice(self._unused())]):
            self._take_in(new)

    def move(self):
        with self.suffering(self.dice.choice(("kill", "empty")), name := self._anyone()):
            self.cluster.move(name)
            self.cluster.hand_out(gap_s=0.3)

    def upgrade(self, command):
        """As the manual says: each station in turn, and then the feed and the hosts."""
        cluster = self.cluster
        cluster.command = command
        for names in *([each] for each in self.dice.sample(cluster.stations, 3)), cluster.peers:
            self.record.note("episode", name=f"upgrade {' '.join(names)}")
            with self.noted("upgrade", names):
                cluster.kill(*names, number=signal.SIGTERM)
                cluster.start(*names)
            self.settle()
            self.record.note("whole")
            time.sleep(30)
        cluster.copies, cluster.released = [COPY], False
        cluster.hand_out()
        cluster.start(COPY)
        self.settle()

    def lose_the_site(self, meanwhile):
        """The copy is cut off, the stations save more, and then it is all that is left."""
        cluster, new = self.cluster, self._unused()[:2]
        with self.suffering("cut", COPY):
            meanwhile()
            cluster.kill(*cluster.stations, COPY)
        cluster.stations, cluster.copies = [COPY, *new], []
        cluster.hand_out()
        self.record.note("promoted")
        cluster.oddspan("promote", COPY, "--cluster", cluster.file(COPY), "--yes")
        cluster.start(*cluster.stations)
        self.settle()
        for feed in cluster.feeds:
            said = partial(cluster.get, COPY, "status")
            wait("the feed's missing the revision", lambda said=said: "recover-revisions" in str(said()))
            cluster.oddspan("recover-revisions", cluster.disk(feed), "--to", cluster.urls[COPY], "--yes")
