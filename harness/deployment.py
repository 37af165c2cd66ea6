"""A cluster whose processes are started one by one from a cluster file, as on several machines."""

import shutil

from harness.processes import oddspan, until
from oddspan.launch.ports import Ports
from oddspan.net.config import FEED, load_cluster

HOST = "host-0"
NEVER_S = 10**9


class Deployment:
    def __init__(
        self,
        folder,
        processes,
        site,
        stations="abc",
        speed=60,
        settings=None,
        leave_out_s=NEVER_S,
        webhook=None,
    ):
        """`settings` has further lines for some stations' entries in the cluster file, by name.

        By default no station is ever left out, so what waits for an absent one does so at any speed.
        """
        self.processes, self.stations, self.running = processes, stations, {}
        self.file = folder / "cluster.toml"
        self._ports, self._settings, self._entries = processes.enter_context(Ports()), settings or {}, {}
        self._head = f'site = "{site.folder}"\nspeed = {speed}\nhosts.addresses = [{self._address()}]\n'
        self._head += f"leave_out_seconds = {leave_out_s}\n" * (leave_out_s is not None)
        self._head += f'webhook = "{webhook}"\n' * (webhook is not None)
        self.edit(stations)
        self.folder = self._cluster.folder
        self.do("keys")
        self.do("init", "--name", stations[0])
        self.start(*stations, HOST)

    def edit(self, stations, copies="", moved=""):
        """Writes the cluster file. Each name keeps its addresses, unless it has `moved`."""
        for name in *stations, *copies:
            if name in moved or name not in self._entries:
                more = "".join(f", {line}" for line in self._settings.get(name, ()))
                addresses = f"address = {self._address()}, http = {self._address()}"
                self._entries[name] = f'{{name = "{name}", {addresses}{more}}}'
        lists = {"stations": stations} | ({"copies": copies} if copies else {})
        lines = (f"{key} = [{', '.join(map(self._entries.get, names))}]\n" for key, names in lists.items())
        self.file.write_text(self._head + "".join(lines))
        self.stations, self._cluster = stations, load_cluster(self.file)

    def admit_a_feed(self):
        self._head += "feed = true\n"
        self.file.write_text("feed = true\n" + self.file.read_text())
        self.do("keys")

    def _address(self):
        return f'"{self._ports.prefer("127.0.0.1")}"'

    def command(self, *arguments):
        return oddspan(*arguments, "--cluster", self.file)

    def do(self, *arguments):
        done = self.command(*arguments)
        assert done.returncode == 0, done.stderr
        return done.stdout

    def url(self, name="a"):
        return self._cluster.station(name).local_url

    def status(self, name="a"):
        return self.processes.status(self.url(name))

    def start(self, *names):
        for name in names:
            role = {HOST: ("host", "--index", 0), FEED: ("feed",)}.get(name, ("station", "--name", name))
            self.running[name] = self.processes.start(*role, "--cluster", self.file)

    def stop(self, *names):
        for name in names:
            self.running[name].terminate()
        assert [self.running[name].wait(60) for name in names] == [0] * len(names)

    def kill(self, *names):
        for name in names:
            self.running[name].kill()
        for name in names:
            self.running[name].wait()

    def lose(self, *names):
        """The machines are gone, with their disks."""
        self.kill(*names)
        for name in names:
            shutil.rmtree(self.folder(name))

    def says(self, name, text):
        return until(lambda: text in (self.status(name).get("reason") or ""))
