"""The `oddspan` command. Each command imports what it needs only when it runs."""

import os
import sys
from importlib import import_module
from typing import Annotated, Final

import typer

from oddspan.cluster import lifeline
from oddspan.errors import UserError

COMMANDS: Final[dict[str, dict[str, tuple[str, ...]]]] = {
    "Play a site": {"cluster": ("demo", "run", "up")},
    "Prepare a site": {"sites": ("new", "check", "tune", "import_toa5")},
    "Read results": {"client": ("watch", "export")},
    "Several machines": {"cluster": ("keys", "init", "station"), "host": ("host",)},
    "Look after a store": {"store": ("verify", "backup", "replace_station")},
}

app = typer.Typer(add_completion=False, no_args_is_help=True, pretty_exceptions_enable=False)

for panel, modules in COMMANDS.items():
    for module, names in modules.items():
        for name in names:
            try:
                app.command(rich_help_panel=panel)(getattr(import_module(f"oddspan.cli.{module}"), name))
            except (ModuleNotFoundError, AttributeError):
                continue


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
    # Nothing here multiplies matrices, and OpenBLAS spins up a thread for each core when NumPy is imported.
    os.environ.setdefault("OPENBLAS_NUM_THREADS", "1")
    try:
        app(prog_name="oddspan")
    except UserError as error:
        _refuse(str(error))
    except OSError as error:
        if error.filename is None:
            raise
        _refuse(f"{error.filename}: {error.strerror}")


def _refuse(message: str) -> None:
    print(f"oddspan: {message}", file=sys.stderr)
    sys.exit(2)
