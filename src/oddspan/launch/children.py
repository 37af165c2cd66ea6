"""The processes of a cluster on one machine: started together, watched, and never left behind."""

import os
import signal
import subprocess
import sys
import time
from collections.abc import Iterator, Sequence
from contextlib import contextmanager, suppress
from dataclasses import dataclass
from pathlib import Path
from typing import Final

from oddspan.errors import UserError
from oddspan.launch import lifeline
from oddspan.net.config import Cluster, host_index, role_of

STOP_S: Final = 8.0
"""How long the processes get to end by themselves before they are killed."""


@dataclass(frozen=True)
class ChildProcess:
    name: str
    argv: list[str]
    process: "subprocess.Popen[bytes]"
    log: Path

    def exit_reason(self) -> str:
        """How it ended, with its own last words if it had any."""
        status = self.process.returncode
        title = {"station": f"station {self.name}", "feed": "the feed"}.get(command_of(self.name), self.name)
        if status < 0:
            return f"{title} was killed by signal {-status} ({signal.strsignal(-status)})"
        if status == 0:
            return f"{title} was stopped"
        lines = self.log.read_text(errors="replace").splitlines() if self.log.exists() else []
        last = lines[-1].removeprefix("oddspan: ") if lines else f"exit status {status}"
        return f"{title} failed: {last} (see {self.log})"


def command_of(name: str) -> str:
    """The only gateway that a launcher starts is a feed."""
    return "feed" if role_of(name) == "gateway" else role_of(name)


def argv(cluster_file: Path, name: str, feed: Sequence[str] = ()) -> list[str]:
    role = role_of(name)
    which = (
        ["--name", name]
        if role == "station"
        else ["--index", str(host_index(name))]
        if role == "host"
        else feed
    )
    # -P: a folder named like a module in the working directory must not be imported in its place.
    return [sys.executable, "-P", "-m", "oddspan", command_of(name), "--cluster", str(cluster_file), *which]


@contextmanager
def started(
    cluster: Cluster, cluster_file: Path, logs: Path, feed: Sequence[str] = ()
) -> Iterator[list[ChildProcess]]:
    """Start every process, and stop them all on the way out. `feed` has the arguments of that command."""
    logs.mkdir(exist_ok=True)
    children: list[ChildProcess] = []
    reading, writing = os.pipe()
    try:
        for name in cluster.names if feed else cluster.addresses:
            command, log = argv(cluster_file, name, feed), logs / f"{name}.log"
            with log.open("ab") as output:
                process = subprocess.Popen(
                    command,
                    stdin=subprocess.DEVNULL,
                    stdout=output,
                    stderr=output,
                    pass_fds=[reading],
                    env=os.environ | {lifeline.VARIABLE: str(reading)},
                    # Ctrl-C then reaches only the launcher, and a paused child is woken if the launcher dies.
                    process_group=0,
                )
            children.append(ChildProcess(name, command, process, log))
        yield children
    finally:
        try:
            _stop([child.process for child in children])
        finally:
            os.close(reading)
            os.close(writing)


def _stop(processes: "list[subprocess.Popen[bytes]]") -> None:
    try:
        for process in processes:
            process.terminate()
            process.send_signal(signal.SIGCONT)
        deadline = time.monotonic() + STOP_S
        for process in processes:
            with suppress(subprocess.TimeoutExpired):
                process.wait(max(0.0, deadline - time.monotonic()))
    finally:
        for process in processes:
            process.kill()
        for process in processes:
            process.wait()


def require_alive(children: list[ChildProcess], *, hosts_finish: bool = False) -> None:
    """Raise if a process has ended. With `hosts_finish`, a host may end once its work is done."""
    dead = [
        child
        for child in children
        if (status := child.process.poll()) is not None
        and not (status == 0 and hosts_finish and role_of(child.name) == "host")
    ]
    if dead:
        # One death brings others, which only report that they lost a peer, so a kill or a crash comes first.
        raise UserError(min(dead, key=lambda child: child.process.returncode).exit_reason())
