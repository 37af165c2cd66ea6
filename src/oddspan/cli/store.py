"""The commands that look after a station's store."""

import signal
import sys
from contextlib import closing
from pathlib import Path
from typing import TYPE_CHECKING, Annotated

import typer

from oddspan.cli.progress import bar

if TYPE_CHECKING:
    from oddspan.log.record import LogHead

Folder = Annotated[Path, typer.Argument(help="A station's folder, or a backup.", show_default=False)]


def verify(folder: Folder) -> None:
    """Check every saved round and note against the hash chain. Exits with 1 if anything is damaged."""
    from oddspan.log import tools

    with bar("Checking") as progress:
        findings = tools.verify(folder, progress)
    if findings.faults:
        print(f"{folder} is damaged:", *findings.faults, sep="\n  ")
        raise typer.Exit(1)
    print(f"{folder} is sound: {_contents(findings.saved)}")
    if findings.late:
        print(f"Late verdicts among the notes: {findings.late:,}. `oddspan export --late` writes them.")


def backup(
    folder: Folder, target: Annotated[Path, typer.Argument(help="A new or empty folder.", show_default=False)]
) -> None:
    """Copy a station's store, also while it runs, and check the copy."""
    from oddspan.archive import notes as archive
    from oddspan.exceedances import register
    from oddspan.history import snapshot
    from oddspan.log import database, tools

    signal.signal(signal.SIGTERM, lambda number, _: sys.exit(128 + number))  # It then deletes its half copy.
    with bar("Copying and checking") as progress:
        saved = tools.backup(folder, target, progress)
        snapshot.copy(folder, target)
        for cache in register.FILE, archive.FILE:
            database.copy_cache(folder / cache, target)
    print(f"{target} holds a checked copy: {_contents(saved)}")


def replace_station(
    name: Annotated[str, typer.Argument(help="The station that is gone for good.", show_default=False)],
    cluster: Annotated[Path, typer.Option(help="The cluster file.", show_default=False)],
    data: Annotated[Path | None, typer.Option(help="Its new folder, if not the cluster file's.")] = None,
    site: Annotated[Path | None, typer.Option(help="The site's folder, if not the cluster file's.")] = None,
    keys: Annotated[Path | None, typer.Option(help="The keys' folder, if not the cluster file's.")] = None,
    accept_loss: Annotated[
        bool, typer.Option("--accept-loss", help="Go on even if saved rounds may have been lost.")
    ] = False,
    wait: Annotated[float, typer.Option(min=0, max=3600, help="Seconds to wait for the others.")] = 10.0,
) -> None:
    """Prepare a new folder for a lost station. Run it on the new machine, while all the others run."""
    import asyncio

    from oddspan.cli.survivors import Survivors
    from oddspan.log.tools import next_steps, prepare_replacement, unproved
    from oddspan.net.config import load_cluster
    from oddspan.runtime.files import exclusive
    from oddspan.site.load import load_settings

    config = load_cluster(cluster, site=site, keys=keys)
    folder = data or config.folder(config.station(name).name)
    round_slots = load_settings(Path(config.site)).round_slots
    with (
        exclusive(folder),
        asyncio.Runner() as runner,
        closing(Survivors(config, config.station(name).name, round_slots, wait, runner)) as others,
    ):
        survivors = others.hear()
        accepted = prepare_replacement(folder, name, survivors, accept_loss, others.ask)
    for survivor, beat in sorted(survivors.items()):
        print(f"{survivor} has saved {beat.report.state.saved.rounds:,} rounds.")
    if accepted:
        print(f"A loss cannot be ruled out: {'; '.join(accepted)}.")
    elif provisos := unproved(survivors):
        print(
            f"No saved round is lost, unless the disk of {' or '.join(provisos)} was put back to an old copy."
        )
    else:
        print("No saved round is lost.")
    print(f"{folder} is ready. {next_steps(name, survivors)}")


def _contents(saved: "LogHead") -> str:
    last = f"; round {saved.rounds - 1} has the digest {saved.round_digest.hex()}" if saved.rounds else ""
    return f"{saved.rounds:,} rounds and {saved.notes:,} notes{last}"
