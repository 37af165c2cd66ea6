"""The `oddspan` command. Each command imports what it needs only when it runs."""

import atexit
import errno
import gc
import io
import os
import sys
from collections.abc import Callable
from typing import Annotated, Final

import typer

from oddspan.cli import (
    alarms,
    calibration,
    client,
    cluster,
    feed,
    host,
    layouts,
    mesh,
    operate,
    sites,
    snapshots,
    sources,
    spool,
    stations,
    store,
    tuning,
    users,
)
from oddspan.cli.text import printable
from oddspan.errors import UserError
from oddspan.launch import lifeline

COMMANDS: Final[dict[str, list[Callable[..., None]]]] = {
    "Play a site": [cluster.demo, cluster.run, cluster.up],
    "Prepare a site": [
        sites.new,
        sites.check,
        layouts.advise,
        sites.import_toa5,
        sources.add_source,
        calibration.calibrate,
        tuning.tune,
    ],
    "Read results": [client.watch, client.export, client.report, snapshots.snapshot],
    "Look into the mesh": [mesh.links, mesh.routes, mesh.missing, mesh.batteries],
    "Change a running site": [
        operate.revise,
        operate.plan_works,
        operate.works,
        operate.end_works,
        alarms.reset,
    ],
    "Users": [users.add_user, users.users, users.revoke_user],
    "Several machines": [cluster.keys, cluster.init, cluster.station, host.host, feed.feed],
    "Look after a feed": [spool.held, spool.recover_revisions],
    "Look after a store": [store.verify, store.backup, store.replace_station],
    "When stations are gone": [stations.go_on_without, stations.promote],
}
_COLLECT_OBJECTS: Final = 50_000
"""At Python's own 700, the collector runs hundreds of times during a command's imports."""

app = typer.Typer(add_completion=False, no_args_is_help=True, pretty_exceptions_enable=False)
for panel, commands in COMMANDS.items():
    for command in commands:
        app.command(rich_help_panel=panel)(command)


def _show_version(wanted: bool) -> None:
    if wanted:
        from importlib.metadata import version

        print(f"oddspan {version('oddspan')}")
        raise typer.Exit


@app.callback()
def _options(
    version: Annotated[
        bool, typer.Option("--version", help="Show the version.", callback=_show_version, is_eager=True)
    ] = False,
) -> None:
    """Find the readings that sit far from all others in a battery-powered sensor mesh."""


def main() -> None:
    lifeline.hold()
    gc.set_threshold(_COLLECT_OBJECTS)
    atexit.register(_collect_once)
    # Both would start a thread for each core, in every process, which costs more than their work here.
    os.environ.setdefault("OPENBLAS_NUM_THREADS", "1")
    os.environ.setdefault("POLARS_MAX_THREADS", "2")
    if isinstance(sys.stdout, io.TextIOWrapper):
        sys.stdout.reconfigure(errors="backslashreplace")
    try:
        app(prog_name="oddspan")
    except UserError as error:
        _refuse(str(error))
    except OSError as error:
        if error.filename is not None:
            _refuse(f"{error.filename}: {error.strerror}")
        if error.errno in (errno.ENOSPC, errno.EDQUOT, errno.EFBIG):
            _refuse(f"cannot write: {error.strerror}")
        raise


def _collect_once() -> None:
    """That closes what is left open. Python would go on to walk and free every module's objects."""
    gc.collect()
    gc.freeze()


def _refuse(message: str) -> None:
    print(f"oddspan: {printable(message)}", file=sys.stderr)
    sys.exit(2)
