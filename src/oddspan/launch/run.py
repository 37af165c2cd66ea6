"""`oddspan run`: a cluster in lockstep plays a site once, and what it saved and metered goes into files."""

import shutil
import time
from collections.abc import Callable, Iterator
from pathlib import Path
from typing import Final

from msgspec import structs

from oddspan.client import StationSource
from oddspan.errors import UserError
from oddspan.exports.sources import RUN_FILES, write_run
from oddspan.exports.stored import StoreSource
from oddspan.launch.children import require_alive
from oddspan.launch.cluster import STATIONS, Running, launched, place, polling
from oddspan.launch.ports import Ports
from oddspan.launch.summary import summarize
from oddspan.log.decision import Decision
from oddspan.log.reader import StoreReader
from oddspan.net.config import Cluster, role_of
from oddspan.protocol.settings import Protocol
from oddspan.runtime.files import exclusive
from oddspan.sim.medians import START_TIME
from oddspan.sim.outputs import OUTPUT_FILES, MeterTotals, merge, radio_rows, write_outputs
from oddspan.site.history import History
from oddspan.site.model import Site
from oddspan.station.setup import follows_revisions

WARMUP_ROUNDS: Final = 20
PROGRESS_S: Final = 1.0
"""How often the station is asked while the hosts play."""
STALLED_S: Final = 60.0
"""A run is given up when its stations have been unable to save for this long."""


def run_site(
    site: Site,
    out: Path,
    *,
    rounds: int,
    seed: int,
    hosts: int,
    protocol: Protocol,
    warmup: int | None,
    trace: bool,
    progress: Callable[[int], None],
) -> str:
    """Returns the summary. `progress` is told how many rounds are saved."""
    if warmup is None:
        warmup = WARMUP_ROUNDS if rounds > WARMUP_ROUNDS else 0
    if warmup >= rounds:
        raise UserError(f"--warmup {warmup} leaves nothing to meter in a run of {rounds} rounds")
    history = History.played(site)
    history.require_sound_k()
    if site.script and not follows_revisions(protocol):
        raise UserError(f"only the detector follows revisions: play {protocol} without the site's revisions/")
    folder = out / ".cluster"
    results = folder / "results"
    with exclusive(out), Ports() as ports:
        if folder.exists():
            shutil.rmtree(folder)
        results.mkdir(parents=True)
        cluster = structs.replace(
            place(ports, site, [None] * len(STATIONS), hosts),
            lockstep=True,
            rounds=rounds,
            seed=seed,
            protocol=protocol,
            warmup=warmup,
            trace=trace,
        )
        try:
            with launched(folder, site, cluster, START_TIME) as running:
                parts = _await_end(running, rounds, progress)
                _await_drift_check(running, site)
                write_run(StationSource(running.cluster.stations[0].local_url, patience_s=STALLED_S), results)
            StoreSource(running.cluster.folder(STATIONS[0]), site).write_archive(results)
            summary = _write_figures(history, running.cluster, merge(parts), results)
            publish(results, out)
        except KeyboardInterrupt:
            shutil.rmtree(folder)
            raise
        # After a failure the folder stays, for the logs that the message names.
        shutil.rmtree(folder)
        return summary


def publish(results: Path, out: Path) -> None:
    """At no moment does `out` hold files of two runs. Ctrl-C takes effect once all are replaced.

    The earlier run's files go first, but for its rounds: a program may poll those, so they are swapped.
    """

    def move() -> None:
        if (rounds := results / RUN_FILES["rounds"]).exists():
            for name in {*OUTPUT_FILES, *RUN_FILES.values()} - {rounds.name}:
                (out / name).unlink(missing_ok=True)
            rounds.replace(out / rounds.name)
        for path in list(results.iterdir()):
            path.replace(out / path.name)

    try:
        move()
    finally:
        move()


def _await_end(running: Running, rounds: int, progress: Callable[[int], None]) -> list[MeterTotals]:
    hosts = [child for child in running.children if role_of(child.name) == "host"]
    parts: dict[str, MeterTotals] = {}
    saved, sound_s, ask_s = 0, None, 0.0
    for now_s in polling():
        require_alive(running.children, hosts_finish=True)
        for host in hosts:
            if host.process.returncode is not None and host.name not in parts:
                try:
                    parts[host.name] = MeterTotals.load(running.cluster.folder(host.name))
                except FileNotFoundError:
                    raise UserError(host.exit_reason()) from None
        playing = len(parts) < len(hosts)
        if playing and now_s < ask_s:
            continue
        status, ask_s = running.status(running.cluster.stations[0]), now_s + PROGRESS_S
        if status is not None:
            before, saved = saved, 0 if status.last_saved is None else status.last_saved + 1
            progress(saved)
            if saved >= rounds and not playing:
                return [parts[host.name] for host in hosts]
            if sound_s is None or saved > before or (playing and status.saving):
                sound_s = now_s
        if sound_s is not None and now_s - sound_s > STALLED_S:
            break
    reason = status.reason or "the hosts have ended" if status else "the first station is silent"
    raise UserError(f"the run is stuck after {saved} of {rounds} rounds: {reason}")


def _await_drift_check(running: Running, site: Site) -> None:
    until_s = time.monotonic() + STALLED_S
    while StoreSource(running.cluster.folder(STATIONS[0]), site).awaits_drift_check():
        require_alive(running.children, hosts_finish=True)
        if time.monotonic() > until_s:
            raise UserError("the run is stuck: its station has not checked the last medians for drift")
        time.sleep(PROGRESS_S)


def _write_figures(history: History, cluster: Cluster, whole: MeterTotals, out: Path) -> str:
    def decisions() -> Iterator[Decision]:
        entries = StoreReader(cluster.folder(cluster.stations[0].name)).records(
            "round", 0, len(whole.airtime)
        )
        return (Decision.decode(entry.body) for entry in entries)

    radio = radio_rows(history, whole.airtime, decisions())
    write_outputs(history, out, whole, radio)
    return summarize(history, decisions(), radio[cluster.warmup :], whole)
