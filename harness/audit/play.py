"""One run: a cluster, its clients and its faults, which leave `record.jsonl` in the run's folder."""

import shutil
import signal
import subprocess
import time
from concurrent.futures import ThreadPoolExecutor
from contextlib import ExitStack, suppress
from dataclasses import asdict

import httpx

from harness.audit.clients import Clients, Record
from harness.audit.cluster import Cluster, wait
from harness.audit.faults import Faults
from harness.audit.site import FED_S, LOGGERS, Loggers, Structure

AFTER_THE_LOSS_S = 45
VERDICTS = "last_saved", "late", "fed", "pending"


def start_alertmanager(cluster, stack):
    if program := shutil.which("prometheus-alertmanager") or shutil.which("alertmanager"):
        (settings := cluster.folder / "alertmanager.yml").write_text(
            "{route: {receiver: x}, receivers: [{name: x}]}"
        )
        address = f"127.0.0.1:{cluster.webhook_port + 1}"
        argv = [program, f"--config.file={settings}", f"--storage.path={cluster.folder / 'alerts'}"]
        argv += [f"--web.listen-address={address}", "--cluster.listen-address="]
        stack.callback(stack.enter_context(subprocess.Popen(argv, stderr=subprocess.DEVNULL)).kill)
        cluster.alertmanagers = [f"http://{address}"]


def take_stock(cluster, clients, loggers):
    """Brings everything to rest, and writes down all that each station serves."""
    clients.hands_off.set()
    wait("the last actions", lambda: not clients.busy)
    if loggers:
        loggers.behind.update(LOGGERS)
    time.sleep(8)
    cluster.send(signal.SIGSTOP, *cluster.peers)
    time.sleep(5)

    def marks(*keys):
        statuses = (cluster.get(name, "status") for name in cluster.keepers)
        return {tuple(each[key] for key in keys) for each in statuses}

    def at_each(read):
        with ThreadPoolExecutor() as pool:
            return dict(zip(cluster.keepers, pool.map(read, cluster.keepers), strict=True))

    def alarms_at_rest():
        before, found = marks("notes"), at_each(clients.all_alarms)
        time.sleep(3)
        alerts = [httpx.get(f"{url}/api/v2/alerts", trust_env=False).json() for url in cluster.alertmanagers]
        return len(before) == 1 and marks("notes") == before and (found, alerts)

    def all_at_rest():
        before, readings = marks(*VERDICTS), at_each(clients.all_readings)
        alarms, alerts = wait("a rest of the alarms", alarms_at_rest, 300)
        served = {name: readings[name] | alarms[name] for name in readings}
        return len(before) == 1 and marks(*VERDICTS) == before and (served, alerts)

    served, alerts = wait("a rest of the rounds", all_at_rest, 300)
    last = cluster.get(cluster.stations[0], "events", before=2**53, limit=1)[-1]
    with suppress(TimeoutError):  # The rules then name what is missing.
        wait("the webhook", lambda: (last["alarm"], last["change"], last["time"]) in clients.delivered, 90)
    verified = {
        name: cluster.oddspan("verify", cluster.disk(name), check=False).returncode for name in served
    }
    clients.record.note("stock", served=served, alerts=alerts, verified=verified)
    cluster.send(signal.SIGCONT, *cluster.peers)
    clients.hands_off.clear()
    if loggers:
        loggers.behind.clear()


def play(folder, kind, seed, length_s, command, port, released=None, only=()):
    """With `released`, the cluster begins on that program, and is upgraded after a third of the time."""
    folder.mkdir(parents=True)
    record, site = Record(folder / "record.jsonl"), folder / "site"
    structure = Structure(kind, seed, int(time.time()) // FED_S * FED_S, length_s)
    record.note("structure", fields=asdict(structure), upgraded=bool(released))
    structure.write(site, structure.settings(), {})
    if structure.has_mesh:
        structure.write_readings(site)
    with ExitStack() as stack:
        if loggers := structure.has_feed and Loggers(structure, site / "loggers", record.note):
            loggers.start()
            stack.callback(loggers.over.set)
        cluster = Cluster(structure, folder, released or command, port, bool(released))
        stack.callback(cluster.close)
        start_alertmanager(cluster, stack)
        clients, faults = Clients(cluster, record), Faults(cluster, record, loggers)
        stack.callback(clients.over.set)
        cluster.hand_out()
        cluster.oddspan("init", "--cluster", cluster.file("a"), "--name", "a")
        cluster.start(*cluster.keepers, *cluster.peers)
        faults.settle()
        clients.start()
        time.sleep(length_s / 3 if released else 15)
        if released:
            faults.upgrade(command)
        left = []
        while time.time() < structure.start_s + length_s:
            left = left or [each for each in faults.episodes() if each.func.__name__ in only or not only]
            faults.play(left.pop())
        take_stock(cluster, clients, loggers)

        def lost_work():
            time.sleep(6)
            base = cluster.get(cluster.stations[0], "revisions")[-1]["revision"]
            clients.propose(base, seed, cluster.stations)
            time.sleep(12)
            clients.stop()

        faults.lose_the_site(lost_work)
        clients.start()
        time.sleep(AFTER_THE_LOSS_S)
        take_stock(cluster, clients, loggers)
        clients.stop()
