"""A cluster whose processes are started one by one from a cluster file, as on several machines."""

import shutil

from harness.processes import oddspan, until
from oddspan.launch.ports import Ports
from oddspan.net.config import load_cluster

HOST = "host-0"


class Deployment:
    def __init__(self, folder, processes, site, stations="abc", speed=60, settings=None):
        """`settings` has further lines for some stations' entries in the cluster file, by name."""
        self.processes, self.stations, self.running = processes, stations, {}
        self.file = folder / "cluster.toml"
        ports = processes.enter_context(Ports())

        def address():
            return f'"{ports.prefer("127.0.0.1")}"'

        more = {name: "".join(f", {line}" for line in (settings or {}).get(name, ())) for name in stations}
        entries = (f'{{name = "{n}", address = {address()}, http = {address()}{more[n]}}}' for n in stations)
        self.file.write_text(
            f'site = "{site.folder}"\nspeed = {speed}\nstations = [{", ".join(entries)}]\n'
            f"hosts.addresses = [{address()}]\n"
        )
        self._cluster = load_cluster(self.file)
        self.folder = self._cluster.folder
        self.do("keys")
        self.do("init", "--name", stations[0])
        self.start(*stations, HOST)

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
            role = ("host", "--index", 0) if name == HOST else ("station", "--name", name)
            self.running[name] = self.processes.start(*role, "--cluster", self.file)

    def stop(self, *names):
        for name in names:
            self.running[name].terminate()
        assert [self.running[name].wait(60) for name in names] == [0] * len(names)

    def lose(self, *names):
        """The machines are gone, with their disks."""
        for name in names:
            self.running[name].kill()
        for name in names:
            self.running[name].wait()
            shutil.rmtree(self.folder(name))

    def says(self, name, text):
        return until(lambda: text in (self.status(name).get("reason") or ""))
